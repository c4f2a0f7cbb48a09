//! Finds what banks took back, in a lost history, of the allocations and deposits that are open here.
//!
//! Tables cannot tell a reduction from a draw, and a draw that was undone must be possible again. So
//! the commands say what was asked for, and the replayed tables limit that to what took effect.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use alloy_primitives::{B256, map::B256Map};
use futures::{TryStreamExt, future::ready};
use kestrel_archive::Archive;
use kestrel_net::blocking;
use kestrel_protocol::Amount;
use kestrel_raft::Replica;

use super::{Lost, acts_in};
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
    reductions: BTreeMap<B256, Amount>,
    /// The reductions so far, since a command may be sent many times.
    counted: BTreeSet<(Party, String)>,
    /// Whether some of its commands could not be read.
    has_gap: bool,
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
        let earlier =
            history.every_snapshot(archive).try_filter(|it| ready(it.label.now_ms < since_ms));
        let start = std::pin::pin!(earlier).try_next().await?.map(|it| it.label.index);
        let pieces = Piece::after(archive, history.life.lineage, start.unwrap_or(0)).await?;
        let mut reached = start.or(pieces.first().map(|it| it.after)).unwrap_or(0);
        let mut fetched = Piece::fetch_each(archive, pieces);
        while let Some((piece, entries)) = fetched.try_next().await? {
            asked.has_gap |= entries.is_err() || reached < piece.after;
            let Ok(entries) = entries else { continue };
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
        Ok(asked)
    }

    fn add(&mut self, lost: Lost, open: &Allocations) {
        let edit = match lost {
            Lost::Write(write) => edit_in(&write, open).filter(|(_, edit)| {
                !matches!(edit, Edit::Reduce(_))
                    || self.counted.insert((write.party, write.command_id))
            }),
            Lost::CarriedOver(Restriction::Edit(id, edit)) => Some((id, edit)),
            Lost::CarriedOver(_) => None,
        };
        match edit.filter(|(id, _)| open.contains_key(id)) {
            Some((id, Edit::Reduce(amount))) => {
                let sum = self.reductions.entry(id).or_default();
                *sum = sum.saturating_add(amount);
            }
            end => self.ends.extend(end),
        }
    }

    pub fn needs_replay(&self) -> bool {
        self.has_gap || !self.ends.is_empty() || !self.reductions.is_empty()
    }

    /// `replayed` has the same allocations as that history had them. Unless that `is_its_end`, a later
    /// command may have taken effect, and so every one counts.
    pub fn taken_back(
        self,
        open: &Allocations,
        replayed: &Allocations,
        is_its_end: bool,
    ) -> impl Iterator<Item = (B256, Edit)> {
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
        let reductions = self.reductions.into_iter().filter_map(move |(id, asked)| {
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
