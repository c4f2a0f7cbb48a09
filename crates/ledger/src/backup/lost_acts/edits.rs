//! Finds what banks took back, in a lost history, of the allocations and deposits that are open here.
//!
//! Tables cannot tell a reduction from a draw, and a draw that was undone must be possible again. So
//! this counts the reductions that applied, and of the commands that no replay reached, all. A lost
//! top-up is never made again, so reductions count only as far as they exceed the top-ups.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{B256, map::B256Map};
use futures::TryStreamExt;
use kestrel_archive::Archive;
use kestrel_net::blocking;
use kestrel_protocol::Amount;

use super::{
    Lost, acts_in,
    applied::{Applied, Difference, Own, Sums},
    record::Record,
};
use crate::{
    backup::{History, entries::Piece},
    rules::{Action, Allocation, Closure, Edit, Entry, Party, Payee, Restriction, Write},
};

pub(super) type Allocations = B256Map<Allocation>;

/// What one history was asked to take back.
#[derive(Default)]
pub(super) struct Asked {
    /// Closures and withdrawn acceptances.
    ends: BTreeSet<(B256, Edit)>,
    /// By their keys, since a command may be sent many times.
    reductions: BTreeMap<Vec<u8>, Reduction>,
    /// Those that this history had itself carried over.
    carried: Vec<Reduction>,
    /// Whether some of its commands could not be read.
    pub has_gap: bool,
}

/// An allocation, an amount, and the last entry of the piece that first asked for that.
type Reduction = (B256, Amount, u64);

/// What one history took back, or may have.
pub(super) struct Taken {
    ends: BTreeSet<(B256, Edit)>,
    sums: BTreeMap<B256, Sums>,
    /// The edits of this history that it lacks, such as those that a bank has redone under new IDs.
    own: BTreeMap<B256, Sums>,
    /// Whether it may have had other edits too.
    has_gap: bool,
}

impl Asked {
    /// Reads the lost commands that `own` has not applied, before or during its review.
    pub async fn read(archive: &Archive, history: &History, own: &Own) -> anyhow::Result<Self> {
        let (mut asked, since_ms) = (Self::default(), own.lost_ms);
        if own.open.is_empty() {
            return Ok(asked);
        }
        // The newest snapshot from before that time, or else the oldest.
        let (mut snapshots, mut start) = (std::pin::pin!(history.every_snapshot(archive)), None);
        while start.is_none_or(|(_, ms)| ms >= since_ms)
            && let Some(snapshot) = snapshots.try_next().await?
        {
            start = Some((snapshot.label.index, snapshot.label.now_ms));
        }
        let after = start.filter(|(_, ms)| *ms < since_ms).map_or(0, |(index, _)| index);
        let pieces = Piece::after(archive, history.life.lineage, after).await?;
        let starts = start.map(|it| it.0).into_iter().chain(pieces.first().map(|it| it.after));
        let (mut reached, mut first_ms) = (starts.min().unwrap_or(0), start.map(|it| it.1));
        let mut fetched = Piece::fetch_each(archive, pieces);
        while let Some((piece, entries)) = fetched.try_next().await? {
            let Ok(entries) = entries else { continue };
            let time_ms = entries.times_ms().map(|(first_ms, _)| first_ms);
            asked.has_gap |= reached < piece.after && time_ms.is_none_or(|ms| ms >= since_ms);
            first_ms = first_ms.into_iter().chain(time_ms).min();
            let (own, after) = (own.clone(), reached);
            reached = reached.max(piece.last);
            let add = move || {
                let (is_kept, open) = (own.kept(), &own.open);
                let is_new =
                    |it: &Write| edit_in(it, open).is_some() && !is_kept(&it.key(), &it.action);
                for (_, command) in entries.commands_after(after).filter(|it| it.0 >= since_ms) {
                    if let Entry::V2(command) = postcard::from_bytes(command)? {
                        acts_in(command, is_new)
                            .into_iter()
                            .for_each(|it| asked.add(it, open, piece.last));
                    }
                }
                anyhow::Ok(asked)
            };
            asked = blocking(add).await?;
        }
        // Old entries may have been removed, with their snapshots.
        asked.has_gap |= first_ms.is_some_and(|ms| ms > since_ms.max(history.life.first_ms));
        Ok(asked)
    }

    fn add(&mut self, lost: Lost, open: &Allocations, last: u64) {
        let (edit, write) = match lost {
            Lost::Write(write) => (edit_in(&write, open), Some(*write)),
            Lost::CarriedOver(Restriction::Edit(id, edit)) => (Some((id, edit)), None),
            _ => return,
        };
        match (edit.filter(|(id, _)| open.contains_key(id)), write) {
            (Some((id, Edit::Reduce(amount))), Some(write)) => {
                self.reductions.entry(write.key()).or_insert((id, amount, last));
            }
            (Some((id, Edit::Reduce(amount))), None) => self.carried.push((id, amount, last)),
            (end, _) => self.ends.extend(end),
        }
    }

    /// Takes what a replay found out, if `record` comes from one, for the entries up to `reached`.
    pub fn with_replay(mut self, record: &mut Record, since_ms: u64, reached: u64) -> Taken {
        let judged = if record.edits.is_some() { reached } else { 0 };
        let has_gap = record.edits.as_ref().map_or(self.has_gap, |it| it.lost.has_gap());
        let Difference { lost: mut edits, own } = record.edits.take().unwrap_or_default();
        if judged > 0 {
            record.carried_edits(since_ms).for_each(|(id, edit)| edits.add(id, edit));
        }
        for (id, amount, last) in self.reductions.into_values().chain(self.carried) {
            if last > judged {
                edits.add(id, Edit::Reduce(amount));
            }
        }
        self.ends.extend(edits.withdrawn.into_iter().map(|id| (id, Edit::WithdrawAcceptance)));
        Taken { ends: self.ends, sums: edits.sums, own: own.sums, has_gap }
    }
}

/// The edit, if it gives nothing, and is that bank's to make of an allocation that is open here.
fn edit_in(write: &Write, open: &Allocations) -> Option<(B256, Edit)> {
    let Action::Edit(id, edit) = write.action else { return None };
    let editor = open.get(&id)?.editor(edit)?;
    (write.action.only_restricts() && write.party == Party::Bank(editor)).then_some((id, edit))
}

/// What all the lost histories took back.
#[derive(Default)]
pub(super) struct TakenBack {
    ends: BTreeSet<(B256, Edit)>,
    /// What is still to be taken from each allocation.
    reductions: BTreeMap<B256, Amount>,
    /// What earlier tries have taken. A review can span several recoveries.
    made: Applied,
}

impl TakenBack {
    pub fn after(carried: &[(B256, Edit)]) -> Self {
        let mut made = Applied::default();
        carried.iter().for_each(|(id, edit)| made.add(*id, *edit));
        Self { made, ..Self::default() }
    }

    /// Adds a history, after the older ones. `replayed` are the `open` allocations as it had them. Unless
    /// that `is_its_end`, a later command may have taken effect, and so every one counts.
    pub fn add(
        &mut self,
        mut taken: Taken,
        open: &Allocations,
        replayed: &Allocations,
        is_its_end: bool,
    ) {
        let last = |id: &B256| replayed.get(id).filter(|_| is_its_end);
        let left = |it: &Allocation| it.amount - it.reducing;
        for (id, Sums { reduced, topped_up }) in taken.sums {
            let Some(own) = open.get(&id) else { continue };
            let made = self.made.sums.get(&id).map_or(0, |it| it.reduced);
            let redone = taken.own.get(&id).map_or(0, |it| it.reduced.saturating_sub(it.topped_up));
            let due = reduced.saturating_sub(made).saturating_sub(redone);
            // It has the older histories' reductions too, and any top-ups that came after those.
            if is_its_end && self.reductions.get(&id).is_some_and(|older| *older <= due) {
                self.reductions.remove(&id);
            }
            // It never ends with less than that history had left.
            let excess = left(own).saturating_sub(last(&id).map_or(0, left));
            self.reduce(id, due.saturating_sub(topped_up).min(excess));
        }
        // The missing commands may have asked for all that is gone, even what legs drew.
        for (id, it) in replayed.iter().filter(|(_, it)| taken.has_gap && it.closure.is_none()) {
            self.reduce(*id, left(&open[id]).saturating_sub(left(it)));
            if open[id].accepted && (!it.accepted || it.withdrawing_acceptance) {
                taken.ends.insert((*id, Edit::WithdrawAcceptance));
            }
        }
        let revoked = replayed.iter().filter(|(_, it)| it.closure == Some(Closure::Revoke));
        self.ends.extend(revoked.map(|(id, it)| match it.payee {
            Payee::Backing => (*id, Edit::CancelDeposit),
            Payee::Bank(_) => (*id, Edit::Revoke),
        }));
        self.ends.extend(taken.ends.into_iter().filter(|(id, edit)| match (edit, last(id)) {
            (Edit::WithdrawAcceptance, Some(last)) => !last.accepted || last.withdrawing_acceptance,
            (_, last) => last.is_none() && open.contains_key(id),
        }));
    }

    /// Keeps the largest, since one history may have redone another's.
    fn reduce(&mut self, id: B256, amount: Amount) {
        if amount > 0 {
            let most = self.reductions.entry(id).or_default();
            *most = amount.max(*most);
        }
    }

    pub fn ends(&self) -> impl Iterator<Item = Restriction> {
        self.ends.iter().map(|(id, edit)| Restriction::Edit(*id, *edit))
    }

    pub fn reductions(&self) -> impl Iterator<Item = Restriction> {
        self.reductions.iter().map(|(id, amount)| Restriction::Edit(*id, Edit::Reduce(*amount)))
    }
}
