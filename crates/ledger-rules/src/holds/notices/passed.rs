//! What the latest notices did, so that their banks are answered with no read of the tables.

use std::collections::VecDeque;

use crate::{Done, Ledger, Write};

/// A tenth of a second's worth at the highest rate. A caller that is slower finds its result on record.
const KEPT: usize = 4_096;

/// In the order of their versions.
#[derive(Clone, Debug, Default)]
pub(crate) struct Passed {
    versions: VecDeque<u64>,
    results: VecDeque<(Write, Done)>,
}

impl Passed {
    pub(super) fn add(&mut self, version: u64, write: Write, done: Done) {
        if self.versions.len() == KEPT {
            self.versions.pop_front();
            self.results.pop_front();
        }
        self.versions.push_back(version);
        self.results.push_back((write, done));
    }
}

impl Ledger {
    /// What this very write did when its notice passed, if that was lately and it succeeded.
    pub fn done_on_notice(&self, version: u64, write: &Write) -> Option<&Done> {
        let Passed { versions, results } = &self.seen.passed;
        let (noticed, done) = &results[versions.binary_search(&version).ok()?];
        // A write that reuses a waiting one's command ID is given that one's version.
        (noticed == write).then_some(done)
    }
}
