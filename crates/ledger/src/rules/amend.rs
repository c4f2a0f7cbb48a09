//! Which protocol version is active, and when a block opens with an amendment.
//!
//! A command activates a version, so the entries that an earlier release wrote apply as they did. The
//! next block that opens then carries the amendment, and the blocks before it commit as they are.

use kestrel_protocol::{Amendment, Answer, Manifest, Recoveries};

use kestrel_raft::Tables;

use super::{Deed, Ledger, hold_list::Listed};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Versions {
    /// The version whose rules the ledger applies. Blocks follow it from the next that opens.
    pub active: u32,
    /// The head's version, or 2 if that is older.
    pub head: u32,
    /// What the last committed amendment named.
    pub head_recoveries: Recoveries,
    /// The first block past version 1, once that version has ended.
    pub first_v2_block: u64,
}

impl Versions {
    pub fn opening(version: u32) -> Self {
        let head_recoveries = Recoveries::default();
        Self { active: version, head: version.max(2), head_recoveries, first_v2_block: 0 }
    }

    pub fn raise_to(&mut self, version: u32) {
        self.active = self.active.max(version);
    }

    pub fn move_head(&mut self, manifest: &Manifest) {
        self.head = manifest.version().max(2);
        if let Some(amendment) = manifest.v2().and_then(|it| it.amendment.as_ref()) {
            self.head_recoveries = amendment.recoveries;
        }
    }
}

impl Ledger {
    /// Whether this protocol version, or a later one, has begun.
    pub fn is_active(&self, version: u32) -> bool {
        self.versions.active >= version
    }

    pub(super) fn activate(&mut self, version: u32, tables: &mut dyn Tables) {
        if !self.is_active(version) {
            self.versions.raise_to(version);
            self.record_act(Deed::Activated { version }, tables);
        }
    }

    /// The recoveries that the head was built after.
    pub fn head_recoveries(&self) -> Recoveries {
        self.versions.head_recoveries
    }

    /// The version under which the head's child is built.
    pub(super) fn child_version(&self) -> u32 {
        match self.list.range(0..u64::MAX).next() {
            Some(opening) => amendment_in(opening).map_or(self.versions.head, |it| it.version),
            None => self.versions.active,
        }
    }

    /// What the next block to open starts with. It follows from the head and the list, so an amendment
    /// that is cut back is issued again.
    pub(super) fn due_amendment(&self) -> Option<Amendment> {
        let Versions { active, head, head_recoveries, .. } = self.versions;
        let under = |version| Amendment::new(version, self.params().clone());
        let wanted = under(active).after(self.heartbeat().recoveries());
        // The list can be long, so it is searched only while the head is out of date.
        let is_due = wanted != under(head).after(head_recoveries)
            && self.list.range(0..u64::MAX).filter_map(amendment_in).last() != Some(&wanted);
        is_due.then_some(wanted)
    }
}

fn amendment_in(listed: &Listed) -> Option<&Amendment> {
    match &listed.entry.answer {
        Answer::End { amendment, .. } => amendment.as_ref(),
        Answer::Held | Answer::Denied(_) => None,
    }
}
