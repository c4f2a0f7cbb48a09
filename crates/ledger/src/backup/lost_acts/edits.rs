//! Finds what banks took back, in a lost history, of the allocations and deposits that are open here.
//!
//! Tables cannot tell a reduction from a draw, and a draw that was undone must be possible again. So
//! the commands say what was asked for, and the replayed tables limit that to what took effect.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use alloy_primitives::{B256, map::B256Map};
use futures::TryStreamExt;
use kestrel_archive::Archive;
use kestrel_net::blocking;
use kestrel_protocol::Amount;
use kestrel_raft::Replica;

use super::{Lost, acts_in, record::Record};
use crate::{
    backup::{History, entries::Piece},
    rules::{Action, Allocation, Closure, Edit, Entry, Ledger, Party, Payee, Restriction, Write},
};

pub(super) type Allocations = B256Map<Allocation>;

/// What one history was asked to take back.
#[derive(Default)]
pub(super) struct Asked {
    /// Closures and withdrawn acceptances.
    ends: BTreeSet<(B256, Edit)>,
    /// By their command IDs, since a command may be sent many times.
    pub reductions: BTreeMap<(Party, String), Write>,
    /// The reductions that this history had itself carried over.
    carried: Vec<(B256, Amount)>,
    /// Whether some of its commands could not be read.
    pub has_gap: bool,
}

impl Asked {
    /// Reads the commands from `since_ms` on that `own` has not applied, before or during its review.
    pub async fn read(
        archive: &Archive,
        history: &History,
        since_ms: u64,
        (own, open): (&Replica<Ledger>, &Arc<Allocations>),
    ) -> anyhow::Result<Self> {
        let mut asked = Self::default();
        if open.is_empty() {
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
            let (own, open, after) = (own.clone(), open.clone(), reached);
            reached = reached.max(piece.last);
            let add = move || {
                let tables = own.view();
                let is_new = |it: &Write| edit_in(it, &open).is_some() && !it.is_repeat(&tables);
                for (_, command) in entries.commands_after(after).filter(|it| it.0 >= since_ms) {
                    if let Entry::V2(command) = postcard::from_bytes(command)? {
                        acts_in(command, is_new).into_iter().for_each(|it| asked.add(it, &open));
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

    fn add(&mut self, lost: Lost, open: &Allocations) {
        let (edit, write) = match lost {
            Lost::Write(write) => (edit_in(&write, open), Some(*write)),
            Lost::CarriedOver(Restriction::Edit(id, edit)) => (Some((id, edit)), None),
            Lost::CarriedOver(_) => return,
        };
        match (edit.filter(|(id, _)| open.contains_key(id)), write) {
            (Some((_, Edit::Reduce(_))), Some(write)) => {
                self.reductions.entry((write.party, write.command_id.clone())).or_insert(write);
            }
            (Some((id, Edit::Reduce(amount))), None) => self.carried.push((id, amount)),
            (end, _) => self.ends.extend(end),
        }
    }

    /// How much it asked back of each allocation, leaving out the commands that were `refused`.
    fn sums(&self, refused: &BTreeSet<(Party, String)>) -> BTreeMap<B256, Amount> {
        let asked = self.reductions.iter().filter(|(key, _)| !refused.contains(key));
        let asked = asked.filter_map(|(_, write)| match write.action {
            Action::Edit(id, Edit::Reduce(amount)) => Some((id, amount)),
            _ => None,
        });
        let mut sums = BTreeMap::<B256, Amount>::new();
        for (id, amount) in asked.chain(self.carried.iter().copied()) {
            let sum = sums.entry(id).or_default();
            *sum = sum.saturating_add(amount);
        }
        sums
    }

    pub fn needs_replay(&self) -> bool {
        self.has_gap
            || !self.ends.is_empty()
            || !self.reductions.is_empty()
            || !self.carried.is_empty()
    }

    /// The record has the same allocations as that history had them. Unless that `is_its_end`, a later
    /// command may have taken effect, and so every one counts.
    pub fn taken_back(
        mut self,
        open: &Allocations,
        Record { allocations: replayed, refused, .. }: &Record,
        is_its_end: bool,
    ) -> impl Iterator<Item = (B256, Edit)> {
        let mut sums = self.sums(refused);
        // The missing commands may have asked for all that is gone, even what legs drew.
        for (id, it) in replayed.iter().filter(|(_, it)| self.has_gap && it.closure.is_none()) {
            let gone = open[id].amount.saturating_sub(it.amount - it.reducing);
            sums.entry(*id).and_modify(|sum| *sum = gone.max(*sum)).or_insert(gone);
            if open[id].accepted && (!it.accepted || it.withdrawing_acceptance) {
                self.ends.insert((*id, Edit::WithdrawAcceptance));
            }
        }
        let last = move |id: &B256| replayed.get(id).filter(|_| is_its_end);
        let revoked = replayed.iter().filter(|(_, it)| it.closure == Some(Closure::Revoke));
        let revoked = revoked.map(|(id, it)| match it.payee {
            Payee::Backing => (*id, Edit::CancelDeposit),
            Payee::Bank(_) => (*id, Edit::Revoke),
        });
        let ends = self.ends.into_iter().filter(move |(id, edit)| match (edit, last(id)) {
            (Edit::WithdrawAcceptance, Some(last)) => !last.accepted || last.withdrawing_acceptance,
            (_, last) => last.is_none(),
        });
        let reductions = sums.into_iter().filter_map(move |(id, asked)| {
            let left = |it: &Allocation| it.amount - it.reducing;
            let excess = left(&open[&id]).saturating_sub(last(&id).map_or(0, left));
            Some(asked.min(excess)).filter(|it| *it > 0).map(|it| (id, Edit::Reduce(it)))
        });
        revoked.chain(ends).chain(reductions)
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
    /// The largest, since one history may have redone another's.
    reductions: BTreeMap<B256, Amount>,
}

impl TakenBack {
    pub fn add(&mut self, (id, edit): (B256, Edit)) {
        match edit {
            Edit::Reduce(amount) => {
                let most = self.reductions.entry(id).or_default();
                *most = amount.max(*most);
            }
            _ => _ = self.ends.insert((id, edit)),
        }
    }

    /// `carried` is what earlier tries have carried over. No reduction is made twice.
    pub fn restrictions(&self, carried: &BTreeSet<Restriction>) -> Vec<Restriction> {
        let reduced = BTreeSet::from_iter(carried.iter().filter_map(|it| match it {
            Restriction::Edit(id, Edit::Reduce(_)) => Some(id),
            _ => None,
        }));
        let reductions = self.reductions.iter().filter(|(id, _)| !reduced.contains(id));
        let all =
            reductions.map(|(id, it)| (*id, Edit::Reduce(*it))).chain(self.ends.iter().copied());
        all.map(|(id, edit)| Restriction::Edit(id, edit)).collect()
    }
}
