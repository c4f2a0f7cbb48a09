//! Moving the chain from protocol version 2 to 3.
//!
//! A command begins the move, so the entries that an earlier release wrote apply as they did. The
//! next block that opens then carries the amendment, and the blocks before it commit as they are.

use kestrel_protocol::{Amendment, Answer};

use super::{Ledger, hold_list::Listed, ledger::RootV3};

impl Ledger {
    /// Whether the leader has yet to propose [`Command::BeginVersion3`](super::Command).
    pub fn awaits_version_3(&self) -> bool {
        self.v3.is_none()
    }

    pub(super) fn begin_version_3(&mut self) -> &mut RootV3 {
        self.v3.get_or_insert(RootV3::OPENING)
    }

    /// The version that the head's child inherits.
    pub(super) fn inherited_version(&self) -> u32 {
        self.v3.as_ref().map_or(2, |v3| v3.head_version)
    }

    /// The version under which the head's child is built.
    pub(super) fn child_version(&self) -> u32 {
        if self.v1.is_some() {
            return 1;
        }
        let amendment = match self.list.range(0..u64::MAX).next() {
            Some(opening) => amendment_in(opening).cloned(),
            None => self.due_amendment(),
        };
        amendment.map_or(self.inherited_version(), |amendment| amendment.version)
    }

    /// What the next block to open starts with. It follows from the head and the list, so an amendment
    /// that is cut back is issued again.
    pub(super) fn due_amendment(&self) -> Option<Amendment> {
        let is_due = self.v3.as_ref().is_some_and(|v3| v3.head_version < 3)
            && self.list.range(0..u64::MAX).all(|listed| amendment_in(listed).is_none());
        let params = || self.genesis_config.params.clone().into();
        is_due.then(|| Amendment { version: 3, params: params() })
    }
}

fn amendment_in(listed: &Listed) -> Option<&Amendment> {
    match &listed.entry.answer {
        Answer::End { amendment, .. } => amendment.as_ref(),
        Answer::Held | Answer::Denied(_) => None,
    }
}
