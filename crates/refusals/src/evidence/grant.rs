//! Which undone blocks are proved to have been final, so that their transactions may run again.
//!
//! A review refuses every other record of the lost period. So evidence that is missing only shortens
//! the answer, and each step here needs something to be shown.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use kestrel_protocol::{
    BlockHash, Position, deadline::Spared, holds::CLOCK_SKEW_MS, ledger::Heartbeat,
};

use super::{Block, Evidence, History, Id, Restored};

/// Harrowgate's own word that it committed a block. Followers can withhold one, but not make one up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Commit {
    pub number: u64,
    pub hash: BlockHash,
    /// The first log position that the block does not cover.
    pub end: Position,
    /// The block had ended by this time, but for the clocks' skew.
    pub by_ms: u64,
}

impl From<&Heartbeat> for Commit {
    fn from(&Heartbeat { number, hash, end, time_ms, .. }: &Heartbeat) -> Self {
        Self { number, hash, end, by_ms: time_ms }
    }
}

impl Commit {
    fn id(&self) -> Id {
        (self.number, self.hash)
    }

    /// The records up to this block's end. A log that has lost some gives their positions to later ones.
    pub fn spared(&self) -> Spared {
        Spared { end: self.end, before_ms: self.by_ms.saturating_add(CLOCK_SKEW_MS) }
    }
}

impl Evidence {
    /// The last block with a proof of its commit, to which an unbroken run of entries leads from the head.
    /// Each block of the run must be one whose refusals are all on the list, as `is_listed` says.
    pub fn last_granted(
        &self,
        chain: &impl Restored,
        is_listed: impl Fn(&BlockHash) -> bool,
    ) -> Option<(Commit, &Block)> {
        let head = chain.head();
        let mut reached = BTreeSet::from([(head.number, head.hash)]);
        for (id, _) in self.blocks.range((head.number + 1, BlockHash::ZERO)..) {
            if is_listed(&id.1) && self.parents(id).any(|parent| reached.contains(&parent)) {
                reached.insert(*id);
            }
        }
        // A stored block does not say what it had postponed.
        let has_entry = |id: &Id| self.histories.values().any(|it| it.sealed.contains(id));
        let commits = self.last_open(chain)?.commits.iter().filter(|it| it.number > head.number);
        let granted = commits.filter(|it| reached.contains(&it.id()) && has_entry(&it.id()));
        let last = granted.min_by_key(|it| (u64::MAX - it.number, it.by_ms))?;
        // The block's own timestamp is by the log's clock, which may have been far ahead.
        let block = &self.blocks[&last.id()];
        let by_ms = last.by_ms.max(block.timestamp_s.saturating_mul(1000));
        Some((Commit { by_ms, ..*last }, block))
    }

    /// The latest history that made a block of its own. It may have refused what an earlier one had
    /// made final, so no earlier one counts. One that was lost during its review has told nobody anything.
    fn last_open(&self, chain: &impl Restored) -> Option<&History> {
        let histories = self.histories.iter().filter(|(id, it)| !chain.ignores(**id, it.last_ms));
        let mut histories = Vec::from_iter(histories);
        histories.sort_by_key(|(id, _)| (id.forced_s, id.generation));
        let (mut earlier, mut last) = (BTreeSet::new(), None);
        // A follower could invent a history, but not Harrowgate's word in it.
        for (_, history) in histories.into_iter().filter(|(_, it)| !it.commits.is_empty()) {
            let is_new = |id: &&Id| earlier.insert(**id) && !chain.has(id.0, id.1);
            if history.sealed.iter().chain(&history.heads).filter(is_new).count() > 0 {
                last = Some(history);
            }
        }
        last
    }
}
