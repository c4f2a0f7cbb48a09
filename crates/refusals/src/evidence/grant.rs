//! Which undone blocks are proved to have been final, so that their transactions may run again.
//!
//! A review refuses every other record of the lost period. So evidence that is missing only shortens
//! the answer, and each step here needs something to be shown.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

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
    fn spared(&self) -> Spared {
        Spared { end: self.end, before_ms: self.by_ms.saturating_add(CLOCK_SKEW_MS) }
    }
}

/// The records that may run again.
pub struct Granted<'a> {
    /// The last block whose records are all among them.
    pub number: u64,
    pub spared: Spared,
    /// What these had postponed lies among those records, and must be refused.
    pub last_blocks: Vec<&'a Block>,
}

/// The blocks to which an unbroken run leads from the head, and how far the log that each rests on has
/// the same records as the present one.
type Reached = BTreeMap<Id, Position>;
const ALL: Position = Position(u64::MAX);

impl Evidence {
    /// Each block of the run must be one whose refusals are all on the list, as `is_listed` says.
    /// `is_own_log` says whether the present log descends from one of the log's histories.
    ///
    /// Any other history may have lost records that a backup has brought back, and given their positions
    /// to others. So a run that ends on one counts only as far as the two are known to agree, or final
    /// blocks had covered the present log.
    pub fn granted(
        &self,
        chain: &impl Restored,
        is_listed: impl Fn(&BlockHash) -> bool,
        is_own_log: impl Fn(u64) -> bool,
    ) -> Option<Granted<'_>> {
        let reached = self.reached(chain, is_listed, is_own_log);
        let (commit, block) = self.last_proved(chain, &reached)?;
        let mut granted =
            Granted { number: commit.number, spared: commit.spared(), last_blocks: vec![block] };
        let shared_end = reached[&commit.id()];
        if shared_end >= commit.end {
            return Some(granted);
        }
        if let Some(own) = self.last_on_own_log(chain, &reached).filter(|it| it.end >= shared_end) {
            if own.end < commit.end {
                (granted.number, granted.spared.end) = (own.number.min(commit.number), own.end);
            }
            granted.last_blocks.push(own);
        } else {
            let run = self.ancestry(chain, [commit.id()]).into_iter();
            let within =
                run.filter(|id| self.blocks.get(id).is_some_and(|it| it.end <= shared_end));
            granted.number = within.map(|id| id.0).max().unwrap_or(chain.head().number);
            granted.spared.end = shared_end;
        }
        Some(granted).filter(|it| it.spared.end > chain.head().end)
    }

    /// How far this history of the log has the records of the one that the present log went on from.
    fn shared_end(&self, forced_s: u64) -> Position {
        let (mut history, mut end) = (forced_s, ALL);
        while Some(history) != self.source_log {
            let mut forks = self.forks.iter().filter(|it| it.forced_s == history);
            // Two accounts of one fork prove nothing.
            match (forks.next().filter(|it| it.before_s < history), forks.next()) {
                (Some(fork), None) => (history, end) = (fork.before_s, end.min(fork.end)),
                _ => return Position(0),
            }
        }
        end
    }

    fn reached(
        &self,
        chain: &impl Restored,
        is_listed: impl Fn(&BlockHash) -> bool,
        is_own_log: impl Fn(u64) -> bool,
    ) -> Reached {
        let head = chain.head();
        let are_own = |logs: &BTreeSet<u64>| logs.iter().all(|it| is_own_log(*it));
        let shared = |log: &u64| if is_own_log(*log) { ALL } else { self.shared_end(*log) };
        let mut reached = Reached::from([((head.number, head.hash), ALL)]);
        for (id, block) in self.blocks.range((head.number + 1, BlockHash::ZERO)..) {
            let parents = self.parents(id).filter_map(|parent| reached.get(&parent).copied());
            let Some(parents) = parents.min().filter(|_| is_listed(&id.1)) else { continue };
            // A stored block does not say which log it names, but the node that has it heard of that.
            let is_in_doubt = block.is_stored && !self.has_entry(id) && !are_own(&self.heard_logs);
            let inherited = if is_in_doubt { Position(0) } else { parents };
            reached.insert(*id, block.logs.iter().map(shared).min().unwrap_or(inherited));
        }
        reached
    }

    /// A stored block has none, and does not say what it had postponed.
    fn has_entry(&self, id: &Id) -> bool {
        self.histories.values().any(|it| it.sealed.contains(id))
    }

    /// Of the blocks that were final in any lost history, the one that reaches furthest in the present log.
    fn last_on_own_log(&self, chain: &impl Restored, reached: &Reached) -> Option<&Block> {
        let histories = self.histories.iter().filter(|(id, it)| !chain.ignores(**id, it.last_ms));
        let proved = histories.flat_map(|(_, it)| &it.commits).map(Commit::id);
        let mut own = self.ancestry(chain, proved);
        own.retain(|id| reached.get(id) == Some(&ALL) && self.has_entry(id));
        own.iter().map(|id| &self.blocks[id]).max_by_key(|block| block.end)
    }

    /// The last of those blocks whose commit the last open history proves.
    fn last_proved(&self, chain: &impl Restored, reached: &Reached) -> Option<(Commit, &Block)> {
        let head = chain.head();
        let commits = self.last_open(chain)?.commits.iter().filter(|it| it.number > head.number);
        let granted =
            commits.filter(|it| reached.contains_key(&it.id()) && self.has_entry(&it.id()));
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
