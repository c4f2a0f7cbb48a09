//! The order in which transactions ran, which a rebuilt block must keep.
//!
//! When a transaction runs depends on its work and on others', and Harrowgate's answers can change
//! both. So each block ends by putting its order on the hold list, where verifiers check it. When
//! blocks are lost, a verifier adds the order of the one that was open. Harrowgate lists them all
//! before the first answer that differs, and execution follows that. What it has no room for is a
//! [`Forfeit`].

mod prefix;

use std::{borrow::Cow, collections::BTreeSet, sync::Arc};

use alloy_primitives::map::HashSet;
use serde::{Deserialize, Serialize};

use crate::{Answer, Position};

/// A block is full once its order has this [size](RunOrder::size).
pub const MAX_SIZE_IN_BLOCK: usize = 1 << 19;
/// The most that Harrowgate keeps of lost orders at one time, since one manifest may have to hold it.
pub const MAX_SIZE_KEPT: usize = 1 << 21;

/// Each transaction in a range of the log ran as it arrived, unless this says otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct RunOrder {
    pub start: Position,
    pub end: Position,
    /// The timestamp of the range's last record. A recovered log gives its positions to later ones.
    #[serde(with = "alloy_serde::quantity")]
    pub last_ms: u64,
    /// Those that were queued, deferred or refused without running, in ascending order.
    pub unrun: Vec<Position>,
    /// Those that ran after waiting, in the order in which they did. They may lie before `start`.
    pub late: Vec<LateRun>,
    /// Each block's first record that was newer than the order it followed, with its timestamp. If an
    /// older order goes past that position, it is about records that the log has lost.
    pub newer_records: Vec<(Position, u64)>,
}

/// The transaction at `tx` ran between the record at `after` and the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LateRun {
    pub tx: Position,
    pub after: Position,
}

/// The part of the log whose order in lost blocks Harrowgate had no room for. Execution refuses each
/// transaction in it that has no kept place, since any other place might be a reordering.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Forfeit {
    pub start: Position,
    pub end: Position,
    /// As in a [`RunOrder`].
    #[serde(with = "alloy_serde::quantity")]
    pub last_ms: u64,
}

impl Forfeit {
    pub fn covers(&self, position: Position, timestamp_ms: u64) -> bool {
        (self.start..self.end).contains(&position) && timestamp_ms <= self.last_ms
    }

    /// The least that covers them all.
    pub fn join(parts: impl IntoIterator<Item = Self>) -> Option<Self> {
        parts.into_iter().filter(|part| part.start < part.end).reduce(|a, b| Self {
            start: a.start.min(b.start),
            end: a.end.max(b.end),
            last_ms: a.last_ms.max(b.last_ms),
        })
    }
}

/// All that the hold list says of lost blocks to those that are built in their place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept {
    pub order: Arc<RunOrder>,
    pub forfeit: Option<Forfeit>,
}

impl Kept {
    /// Keeps as many of the leading `parts` as fit in `room`, and says how many. The rest is forfeit.
    pub fn join(parts: &[Self], room: usize) -> (Self, usize) {
        let orders = Vec::from_iter(parts.iter().map(|part| &*part.order));
        let (kept, dropped) = orders.split_at(RunOrder::most_that_fit(&orders, room));
        let dropped = dropped.iter().filter_map(|order| order.forfeit());
        let forfeit = Forfeit::join(dropped.chain(parts.iter().filter_map(|part| part.forfeit)));
        (Self { order: RunOrder::join(kept).into(), forfeit }, kept.len())
    }

    /// Has it bind no record that is later than `last_ms`.
    pub fn end_by(&mut self, last_ms: u64) {
        Arc::make_mut(&mut self.order).last_ms = self.order.last_ms.min(last_ms);
        self.forfeit.iter_mut().for_each(|it| it.last_ms = it.last_ms.min(last_ms));
    }
}

impl From<Kept> for Answer {
    fn from(Kept { order, forfeit }: Kept) -> Self {
        match forfeit {
            None => Self::Keep(order),
            Some(forfeit) => Self::KeepPart(order, forfeit),
        }
    }
}

impl RunOrder {
    pub fn size(&self) -> usize {
        self.unrun.len() + self.late.len() + self.newer_records.len().saturating_sub(1)
    }

    /// About how many legs would take as much room.
    pub fn size_in_legs(&self) -> usize {
        1 + self.size() / 64
    }

    /// What covers every transaction to which it gives a place.
    fn forfeit(&self) -> Option<Forfeit> {
        let late = self.late.iter().map(|run| (run.tx, Position(run.tx.0.saturating_add(1))));
        let ranges = late.chain([(self.start, self.end)]);
        Forfeit::join(ranges.map(|(start, end)| Forfeit { start, end, last_ms: self.last_ms }))
    }

    /// Joins the orders of blocks, each of which followed those before it or was built again under
    /// them. Such a block reports only what had no place yet, and ran that after whatever was due.
    pub fn join(parts: &[&Self]) -> Self {
        let newer_records = parts.iter().flat_map(|part| &part.newer_records).copied();
        let newer_records = Vec::from_iter(BTreeSet::from_iter(newer_records));
        let parts = Vec::from_iter(parts.iter().map(|part| part.without_lost(&newer_records)));
        let mut placed = HashSet::<Position>::default();
        let late = parts.iter().flat_map(|part| &part.late).filter(|run| placed.insert(run.tx));
        let mut late = Vec::from_iter(late.copied());
        late.sort_by_key(|run| run.after);
        let ranges = || parts.iter().filter(|part| part.start < part.end);
        let (starts, ends) =
            (sorted(ranges().map(|it| it.start)), sorted(ranges().map(|it| it.end)));
        let parts_over = |position: Position| {
            starts.partition_point(|it| *it <= position)
                - ends.partition_point(|it| *it <= position)
        };
        let unrun = sorted(parts.iter().flat_map(|part| &part.unrun).copied());
        let never_run = (unrun.chunk_by(Position::eq))
            .filter(|same| same.len() >= parts_over(same[0]) && !placed.contains(&same[0]));
        Self {
            start: starts.first().copied().unwrap_or_default(),
            end: ends.last().copied().unwrap_or_default(),
            last_ms: parts.iter().map(|part| part.last_ms).max().unwrap_or_default(),
            unrun: never_run.map(|same| same[0]).collect(),
            late,
            newer_records,
        }
    }

    /// The first of these records, which are in order, that has taken the position of one of its own.
    fn first_reused(&self, newer_records: &[(Position, u64)]) -> Option<(Position, u64)> {
        newer_records.iter().copied().find(|it| it.0 < self.end && it.1 > self.last_ms)
    }

    fn without_lost(&self, newer_records: &[(Position, u64)]) -> Cow<'_, Self> {
        let Some((end, _)) = self.first_reused(newer_records) else {
            return Cow::Borrowed(self);
        };
        let mut order = Self { end, ..self.clone() };
        order.unrun.retain(|position| *position < end);
        order.late.retain(|run| run.tx < end);
        order
            .late
            .iter_mut()
            .for_each(|run| run.after = run.after.min(Position(end.0.saturating_sub(1))));
        Cow::Owned(order)
    }
}

fn sorted(positions: impl Iterator<Item = Position>) -> Vec<Position> {
    let mut positions = Vec::from_iter(positions);
    positions.sort();
    positions
}

#[cfg(test)]
mod tests {
    use super::*;

    fn order(start: u64, end: u64, unrun: &[u64], late: &[(u64, u64)]) -> RunOrder {
        let run = |&(tx, after)| LateRun { tx: Position(tx), after: Position(after) };
        RunOrder {
            start: Position(start),
            end: Position(end),
            last_ms: end,
            unrun: unrun.iter().copied().map(Position).collect(),
            late: late.iter().map(run).collect(),
            newer_records: Vec::new(),
        }
    }

    #[test]
    fn a_second_loss_adds_places_and_moves_none() {
        let lost = [&order(10, 20, &[11, 12, 13, 14], &[]), &order(20, 30, &[25], &[(12, 20)])];
        let kept = RunOrder::join(&lost);
        assert_eq!(kept, order(10, 30, &[11, 13, 14, 25], &[(12, 20)]));
        let kept = RunOrder::join(&[&kept, &order(10, 22, &[11, 14], &[(11, 20)])]);
        assert_eq!(kept, order(10, 30, &[14, 25], &[(12, 20), (11, 20)]));
    }
}
