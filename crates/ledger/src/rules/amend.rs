//! Moving the chain from protocol version 2 to 3.
//!
//! A command begins the move, so the entries that an earlier release wrote apply as they did. The
//! next block that opens then carries the amendment, and the blocks before it commit as they are.

use kestrel_protocol::{Amendment, Answer};

use super::{Ledger, hold_list::Listed};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Versions {
    /// The version whose rules the ledger applies. Blocks follow it from the next that opens.
    pub active: u32,
    /// The head's version, or 2 if that is older.
    pub head: u32,
    /// The first block past version 1, once that version has ended.
    pub first_v2_block: u64,
}

impl Versions {
    pub fn opening(version: u32) -> Self {
        Self { active: version, head: version.max(2), first_v2_block: 0 }
    }

    pub fn raise_to(&mut self, version: u32) {
        self.active = self.active.max(version);
    }
}

impl Ledger {
    /// Whether this protocol version, or a later one, has begun.
    pub fn is_active(&self, version: u32) -> bool {
        self.versions.active >= version
    }

    /// The version under which the head's child is built.
    pub(super) fn child_version(&self) -> u32 {
        if !self.is_active(2) {
            return 1;
        }
        let amendment = match self.list.range(0..u64::MAX).next() {
            Some(opening) => amendment_in(opening).cloned(),
            None => self.due_amendment(),
        };
        amendment.map_or(self.versions.head, |amendment| amendment.version)
    }

    /// What the next block to open starts with. It follows from the head and the list, so an amendment
    /// that is cut back is issued again.
    pub(super) fn due_amendment(&self) -> Option<Amendment> {
        let is_due = self.versions.head < self.versions.active
            && self.list.range(0..u64::MAX).all(|listed| amendment_in(listed).is_none());
        let params = || self.params().clone().into();
        is_due.then(|| Amendment { version: self.versions.active, params: params() })
    }
}

fn amendment_in(listed: &Listed) -> Option<&Amendment> {
    match &listed.entry.answer {
        Answer::End { amendment, .. } => amendment.as_ref(),
        Answer::Held | Answer::Denied(_) => None,
    }
}
