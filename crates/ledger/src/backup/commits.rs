//! Which blocks some entries commit, as far as that shows without applying them.
//!
//! An entry only asks to commit a block, and the ledger may have changed since a replica admitted it.
//! Such a block may be over records that the log has lost, so a restore must not look for those.
//! A block that is in doubt counts as committed.

use alloy_primitives::B256;
use kestrel_protocol::{Fork, ManifestV2, Proposal, ledger::LogRecovery};

use crate::rules::Ledger;

#[derive(Clone, Copy)]
pub(super) struct Link {
    number: u64,
    hash: B256,
    parent: B256,
    age: Age,
}

/// What shows whether a block was built after a recovery of the log.
#[derive(Clone, Copy)]
enum Age {
    /// Its end, before protocol version 4.
    EndMs(u64),
    /// The log's recovery that its amendment names.
    After(u64),
    /// It follows the same recovery as its parent.
    Inherited,
}

impl Link {
    pub fn of(Proposal { header, manifest }: &Proposal) -> Self {
        let age = match manifest.v2() {
            None => Age::EndMs(u64::MAX),
            Some(old) if !Fork::AmendmentsNameRecoveries.is_active_in(old.version) => {
                Age::EndMs(old.end_ms)
            }
            Some(ManifestV2 { amendment: Some(it), .. }) => Age::After(it.recoveries.log_forced_s),
            Some(_) => Age::Inherited,
        };
        Self { number: header.number, hash: header.hash(), parent: header.parent_hash, age }
    }
}

#[derive(Default)]
pub(super) struct Commits<T> {
    /// The last block that is known to have committed.
    head: u64,
    /// The log's recovery that it follows.
    head_log_forced_s: u64,
    committed: Vec<T>,
    /// Its children, one of which may have.
    children: Vec<(Link, T)>,
    log_forced_s: Option<u64>,
    earliest_end_ms: u64,
}

impl<T> Commits<T> {
    pub fn after(ledger: &Ledger) -> Self {
        Self {
            head: ledger.record().number,
            head_log_forced_s: ledger.head_recoveries().log_forced_s,
            committed: Vec::new(),
            children: Vec::new(),
            log_forced_s: ledger.log_forced_s(),
            earliest_end_ms: ledger.earliest_end_ms(),
        }
    }

    /// The ledger abandons every block from before a recovery of the log.
    pub fn note_log_recovery(&mut self, log: Option<LogRecovery>) {
        let before = std::mem::replace(&mut self.log_forced_s, log.map(|log| log.forced_s));
        if let Some(log) = log.filter(|_| before != self.log_forced_s) {
            self.earliest_end_ms = self.earliest_end_ms.max(log.now_ms + 1);
        }
    }

    pub fn ask(&mut self, block: Link, value: T) {
        // Only a child of the head is ever admitted.
        if block.number > self.head + 1 {
            let parent = self.children.drain(..).find(|(child, _)| child.hash == block.parent);
            if let Some((Link { age: Age::After(forced_s), .. }, _)) = parent {
                self.head_log_forced_s = forced_s;
            }
            self.committed.extend(parent.map(|(_, value)| value));
            self.head = block.number - 1;
        }
        let is_new = self.children.iter().all(|(child, _)| child.hash != block.hash);
        let may_commit = match block.age {
            Age::EndMs(end_ms) => end_ms >= self.earliest_end_ms,
            Age::After(forced_s) => self.log_forced_s == Some(forced_s),
            Age::Inherited => self.log_forced_s == Some(self.head_log_forced_s),
        };
        if is_new && block.number > self.head && may_commit {
            self.children.push((block, value));
        }
    }

    /// The value of the first entry that asked for each block, in order.
    pub fn finish(self) -> impl Iterator<Item = T> {
        self.committed.into_iter().chain(self.children.into_iter().map(|(_, value)| value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A block's name is ten times its number and more, and is its end too.
    fn ask(commits: &mut Commits<u8>, blocks: &[(u8, u8)]) {
        for &(name, parent) in blocks {
            ask_for(commits, (name, parent), Age::EndMs(name.into()));
        }
    }

    fn ask_for(commits: &mut Commits<u8>, (name, parent): (u8, u8), age: Age) {
        let (hash, parent) = (B256::repeat_byte(name), B256::repeat_byte(parent));
        commits.ask(Link { number: (name / 10).into(), hash, parent, age }, name);
    }

    #[test]
    fn from_version_4_on_only_blocks_that_follow_the_recovery_are_counted_after_it() {
        let mut commits = Commits { log_forced_s: Some(0), ..Commits::default() };
        ask_for(&mut commits, (10, 0), Age::Inherited);
        for forced_s in [1, 2] {
            commits.note_log_recovery(Some(LogRecovery { forced_s, now_ms: 99 }));
        }
        ask_for(&mut commits, (20, 10), Age::Inherited);
        ask_for(&mut commits, (21, 10), Age::After(1));
        assert_eq!(Vec::from_iter(commits.children.iter().map(|(_, name)| *name)), [0; 0]);
        ask_for(&mut commits, (22, 10), Age::After(2));
        ask_for(&mut commits, (30, 22), Age::Inherited);
        assert_eq!(Vec::from_iter(commits.finish()), [10, 22, 30]);
    }

    #[test]
    fn a_repeat_and_a_block_that_another_overtook_are_not_counted() {
        let mut commits = Commits::default();
        ask(&mut commits, &[(10, 0), (10, 0), (20, 10), (21, 10), (30, 21), (22, 10), (31, 21)]);
        assert_eq!(Vec::from_iter(commits.finish()), [10, 21, 30, 31]);
    }

    #[test]
    fn a_block_from_before_a_recovery_of_the_log_is_not_counted_after_it() {
        let mut commits = Commits { log_forced_s: Some(0), ..Commits::default() };
        commits.note_log_recovery(Some(LogRecovery { forced_s: 0, now_ms: 15 }));
        ask(&mut commits, &[(10, 0)]);
        commits.note_log_recovery(Some(LogRecovery { forced_s: 1, now_ms: 25 }));
        ask(&mut commits, &[(20, 10), (26, 10)]);
        assert_eq!(Vec::from_iter(commits.finish()), [10, 26]);
    }
}
