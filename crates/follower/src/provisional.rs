//! Starting from a block that is not yet committed.
//!
//! A verifier may save the last block that it has sealed, so that a start need not execute the blocks
//! in flight again. Its chain then takes that block for its head, and would not notice if it were lost.
//! So Harrowgate's updates pass through a [`Guard`] until the block has been committed.

use kestrel_protocol::ledger::LedgerUpdate;
use kestrel_protocol::{BlockHash, HoldPoint, Proposal};

/// What became of the block that a node started from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    InFlight,
    Committed,
    /// The node's chain rests on it, and gets no more of Harrowgate's updates.
    Lost,
}

pub(super) struct Guard {
    number: u64,
    hash: BlockHash,
    holds: HoldPoint,
    /// The hold list's, once an update has come.
    epoch: Option<u64>,
}

impl Guard {
    pub fn new(Proposal { header, manifest }: &Proposal) -> Self {
        Self { number: header.number, hash: header.hash(), holds: manifest.holds(), epoch: None }
    }

    /// Takes each update of a feed that starts at the block's own commit. No entry that follows
    /// another list than the block's may reach the chain, which would object to it and blame its builder.
    pub fn judge(&mut self, LedgerUpdate { commits, holds, .. }: &LedgerUpdate) -> Fate {
        if let Some(commit) = commits.iter().find(|commit| commit.header.number == self.number) {
            return if commit.header.hash() == self.hash { Fate::Committed } else { Fate::Lost };
        }
        let known = *self.epoch.get_or_insert(holds.epoch);
        let before = self.holds.len.checked_sub(holds.after.len).filter(|_| holds.epoch >= known);
        self.epoch = Some(known.max(holds.epoch));
        let is_lost = before.is_some_and(|before| match holds.entries.get(..before as usize) {
            Some(entries) => entries.iter().fold(holds.after, HoldPoint::then) != self.holds,
            None => holds.epoch > known,
        });
        if is_lost { Fate::Lost } else { Fate::InFlight }
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;
    use kestrel_protocol::Answer;
    use kestrel_protocol::holds::{HoldEntry, HoldUpdate};

    use super::*;

    fn entries(names: &str) -> Vec<HoldEntry> {
        let entry = |name| HoldEntry { question: B256::repeat_byte(name), answer: Answer::Held };
        names.bytes().map(entry).collect()
    }

    fn point(names: &str) -> HoldPoint {
        entries(names).iter().fold(HoldPoint::default(), HoldPoint::then)
    }

    /// The index of the update at which a block whose entries end with `abc` is found lost.
    fn lost_at(updates: &[(u64, &str, &str)]) -> Option<usize> {
        let mut guard = Guard { number: 9, hash: B256::ZERO, holds: point("abc"), epoch: None };
        updates.iter().position(|&(epoch, after, names)| {
            let holds = HoldUpdate { epoch, after: point(after), entries: entries(names) };
            guard.judge(&LedgerUpdate { holds, ..LedgerUpdate::default() }) == Fate::Lost
        })
    }

    #[test]
    fn a_block_stands_while_the_list_passes_through_it() {
        assert_eq!(lost_at(&[(1, "a", "b"), (1, "ab", "cd"), (1, "abcd", "e")]), None);
        assert_eq!(lost_at(&[(1, "a", "bcd"), (2, "a", "bcx"), (3, "a", "bc")]), None);
        assert_eq!(lost_at(&[(2, "a", "bcd"), (1, "a", "xyz")]), None, "a stale replica's list");
    }

    #[test]
    fn a_block_is_lost_before_any_entry_of_another_list_follows_it() {
        assert_eq!(lost_at(&[(1, "a", "bxd")]), Some(0));
        assert_eq!(lost_at(&[(1, "a", ""), (1, "a", "x"), (1, "ax", "cd")]), Some(2));
        assert_eq!(lost_at(&[(1, "a", ""), (1, "axc", "d")]), Some(1));
        assert_eq!(lost_at(&[(1, "a", "bcd"), (2, "a", "b")]), Some(1));
    }
}
