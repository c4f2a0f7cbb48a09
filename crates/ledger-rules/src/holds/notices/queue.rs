//! The waiting notices, first in and first out, and what they add up to for each source and bank.

use std::collections::{BTreeMap, VecDeque, btree_map};

use alloy_primitives::{
    B256,
    map::{B256Map, HashMap},
};
use kestrel_protocol::Amount;
use serde::{Deserialize, Serialize};

use crate::{Action, Edit, Party, Write};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Change {
    Edit(Edit),
    Expiry,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Pending {
    /// An edit whose effect builders see.
    Shown(Write),
    /// A write whose fate depends on those before it. It is admitted afresh in its turn.
    Unshown(Write),
    Expiry(B256),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Notice {
    /// The first version of the sources that has it.
    pub version: u64,
    /// When it first began to wait, on the notices' clock.
    pub since_ms: u64,
    pub pending: Pending,
}

impl Pending {
    pub fn shown(&self) -> Option<(B256, Change)> {
        match *self {
            Self::Shown(Write { action: Action::Edit(id, edit), .. }) => {
                Some((id, Change::Edit(edit)))
            }
            Self::Expiry(id) => Some((id, Change::Expiry)),
            Self::Shown(_) | Self::Unshown(_) => None,
        }
    }

    fn write(&self) -> Option<&Write> {
        let (Self::Shown(write) | Self::Unshown(write)) = self else { return None };
        Some(write)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct OfSource {
    pub changes: VecDeque<Change>,
    /// The sum of the reductions. No amount is near the limit of its type.
    pub reducing: Amount,
    pub is_expiring: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct OfBank {
    /// Each waiting write's version, by its command ID.
    pub commands: BTreeMap<String, u64>,
    pub shown: usize,
    pub rotations: usize,
    /// The cash that its shown top-ups will take.
    pub reserved: Amount,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Queue {
    notices: VecDeque<Notice>,
    sources: B256Map<OfSource>,
    banks: HashMap<Party, OfBank>,
    /// How many notices began to wait at each time. One that is admitted afresh keeps its time.
    since_ms: BTreeMap<u64, usize>,
    expiries: usize,
}

impl Queue {
    pub fn notices(&self) -> &VecDeque<Notice> {
        &self.notices
    }

    pub fn of_source(&self, id: B256) -> Option<&OfSource> {
        self.sources.get(&id)
    }

    pub fn of_bank(&self, bank: Party) -> Option<&OfBank> {
        self.banks.get(&bank)
    }

    pub fn expiries(&self) -> usize {
        self.expiries
    }

    pub fn earliest_ms(&self) -> Option<u64> {
        self.since_ms.keys().next().copied()
    }

    pub fn push(&mut self, notice: Notice) {
        *self.since_ms.entry(notice.since_ms).or_default() += 1;
        if let Some((id, change)) = notice.pending.shown() {
            let source = self.sources.entry(id).or_default();
            source.changes.push_back(change);
            source.reducing += reduction(change);
            source.is_expiring |= change == Change::Expiry;
        }
        match notice.pending.write() {
            None => self.expiries += 1,
            Some(write) => {
                let bank = self.banks.entry(write.party).or_default();
                bank.commands.insert(write.command_id.clone(), notice.version);
                let (shown, rotations, reserved) = share(&notice.pending);
                bank.shown += shown;
                bank.rotations += rotations;
                bank.reserved += reserved;
            }
        }
        self.notices.push_back(notice);
    }

    pub fn pop_if(&mut self, is_due: impl FnOnce(&Notice) -> bool) -> Option<Notice> {
        let notice = self.notices.pop_front_if(|notice| is_due(notice))?;
        if let btree_map::Entry::Occupied(mut count) = self.since_ms.entry(notice.since_ms) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        if let Some((id, change)) = notice.pending.shown() {
            let source = self.sources.get_mut(&id).expect("it was pushed");
            source.changes.pop_front();
            source.reducing -= reduction(change);
            source.is_expiring &= change != Change::Expiry;
            if source.changes.is_empty() {
                self.sources.remove(&id);
            }
        }
        match notice.pending.write() {
            None => self.expiries -= 1,
            Some(write) => {
                let bank = self.banks.get_mut(&write.party).expect("it was pushed");
                bank.commands.remove(&write.command_id);
                let (shown, rotations, reserved) = share(&notice.pending);
                bank.shown -= shown;
                bank.rotations -= rotations;
                bank.reserved -= reserved;
                if bank.commands.is_empty() {
                    self.banks.remove(&write.party);
                }
            }
        }
        Some(notice)
    }
}

fn reduction(change: Change) -> Amount {
    if let Change::Edit(Edit::Reduce(amount)) = change { amount } else { 0 }
}

/// What it adds to its bank's `shown`, `rotations` and `reserved`.
fn share(pending: &Pending) -> (usize, usize, Amount) {
    match pending {
        Pending::Shown(Write { action: Action::Edit(_, Edit::TopUp(amount)), .. }) => {
            (1, 0, *amount)
        }
        Pending::Shown(_) => (1, 0, 0),
        Pending::Unshown(Write { action: Action::RotateOwnToken(_), .. }) => (0, 1, 0),
        Pending::Unshown(_) | Pending::Expiry(_) => (0, 0, 0),
    }
}
