//! Works out which blocks are undone, and which of them nobody has an entry for. It does no I/O.
//!
//! An entry is made before its block's fate is known. Keeping the refusals of a block that never
//! committed is allowed, since those transactions were told `refusing`. But a rebuilt block may have
//! included them for good, so a block is left out if a rival is known to have replaced it.

#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
};

use kestrel_protocol::{
    BlockHash, Position, TxHash,
    ledger::Recovery,
    undone::{BlockLink, Gap},
};

use crate::{Entry, Sealed, archived::Object};

/// How far a block's timestamp can be ahead of the time at which it opens.
const MOST_AHEAD_S: u64 = 2;

/// The chain that is under review.
pub trait Restored {
    fn head(&self) -> BlockLink;

    /// Whether it has committed this block.
    fn has(&self, number: u64, hash: BlockHash) -> bool;

    /// Whether it is another history than the present one, and its wallets were this chain's.
    fn has_lost(&self, history: Recovery) -> bool;

    /// Whether a history that ran until this time is none of this review's business.
    fn ignores(&self, history: Recovery, last_ms: u64) -> bool;
}

/// A block's refusals, or where to find them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusals {
    Known(Vec<TxHash>),
    Archived(Object),
}

impl Refusals {
    pub fn count(&self) -> usize {
        match self {
            Self::Known(hashes) => hashes.len(),
            Self::Archived(object) => object.count,
        }
    }

    /// The lowest is the best.
    fn rank(&self) -> (usize, bool) {
        (self.count(), matches!(self, Self::Archived(_)))
    }
}

/// All that the archive and the surviving nodes have shown of other histories.
#[derive(Default)]
pub struct Evidence {
    blocks: HashMap<BlockHash, (BlockLink, Refusals)>,
    histories: BTreeMap<Recovery, History>,
    /// The numbers and hashes of blocks that were final in some history.
    stored: BTreeSet<(u64, BlockHash)>,
}

#[derive(Default)]
struct History {
    /// The blocks that have entries, by epoch, number and hash.
    sealed: BTreeSet<(u64, u64, BlockHash)>,
    /// Blocks that are known to have committed.
    heads: BTreeSet<(u64, BlockHash)>,
    /// The furthest that a block with an entry reaches.
    sealed_to: Position,
    /// The latest timestamp of such a block.
    sealed_s: u64,
    /// Where the last block starts that is known to have opened. Its parent may have committed.
    opened_at: Position,
    last_ms: u64,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Undone<'a> {
    /// The newest first.
    pub blocks: Vec<&'a (BlockLink, Refusals)>,
    pub gaps: Vec<Gap>,
}

impl Evidence {
    pub fn add_entry(&mut self, Entry { sealed, refused }: Entry) {
        self.add_sealed(sealed, Refusals::Known(refused));
    }

    pub fn add_object(&mut self, object: Object) {
        self.add_sealed(object.sealed, Refusals::Archived(object));
    }

    /// A final block, of a history that is not known.
    pub fn add_stored(&mut self, block: BlockLink, refused: Vec<TxHash>) {
        // An entry also has what the block's amendment lists, so this never takes the place of one.
        self.blocks.entry(block.hash).or_insert_with(|| {
            self.stored.insert((block.number, block.hash));
            (block, Refusals::Known(refused))
        });
    }

    /// `history` had committed this block by `time_ms`.
    pub fn add_head(&mut self, history: Recovery, number: u64, hash: BlockHash, time_ms: u64) {
        self.history(history, time_ms).heads.insert((number, hash));
    }

    /// `history` had opened a block at `position`.
    pub fn add_opening(&mut self, history: Recovery, position: Position) {
        self.history(history, 0).opened_at = position;
    }

    fn add_sealed(&mut self, Sealed { block, history, epoch }: Sealed, refusals: Refusals) {
        let history = self.history(history, block.timestamp_s.saturating_mul(1000));
        history.sealed.insert((epoch, block.number, block.hash));
        history.sealed_to = history.sealed_to.max(block.end);
        history.sealed_s = history.sealed_s.max(block.timestamp_s);
        let is_stored = self.stored.remove(&(block.number, block.hash));
        if is_stored || self.blocks.get(&block.hash).is_none_or(|it| refusals.rank() < it.1.rank())
        {
            self.blocks.insert(block.hash, (block, refusals));
        }
    }

    fn history(&mut self, history: Recovery, time_ms: u64) -> &mut History {
        let history = self.histories.entry(history).or_default();
        history.last_ms = history.last_ms.max(time_ms);
        history
    }

    /// Notes that the archive cannot give this block's refusals after all.
    pub fn forget(&mut self, block: BlockHash) {
        self.blocks.remove(&block);
    }

    /// The lost histories whose end no review has judged, the oldest first, each with the last time at
    /// which it is known to have run. `chain` was cut from the history `own`.
    pub fn open_ends(&self, chain: &impl Restored, own: Recovery) -> Vec<(Recovery, u64)> {
        let mut ends = BTreeMap::from([(own, chain.head().timestamp_s * 1000)]);
        let mut reopened_s = 0;
        for (id, history) in &self.histories {
            if chain.has_lost(*id) && !chain.ignores(*id, history.last_ms) {
                let last_ms = ends.entry(*id).or_default();
                *last_ms = history.last_ms.max(*last_ms);
                if history.sealed_s > id.forced_s.saturating_add(MOST_AHEAD_S) {
                    reopened_s = reopened_s.max(id.forced_s);
                }
            }
        }
        // A history that made blocks of its own had passed its review of the earlier ones.
        let mut ends = Vec::from_iter(ends.into_iter().filter(|(id, _)| id.forced_s >= reopened_s));
        ends.sort_by_key(|(id, _)| id.forced_s);
        ends
    }

    pub fn undone(&self, chain: &impl Restored) -> Undone<'_> {
        let (mut blocks, mut missing, mut gaps) = (HashMap::new(), BTreeSet::new(), Vec::new());
        let mut take = |walk: Walk<'_, _>| {
            missing.extend(walk.missing());
            blocks.extend(walk.chosen.values().filter_map(|hash| self.blocks.get_key_value(hash)));
        };
        // A block that is said to have been final counts even if it has a rival that is said so too.
        let mut finals = Vec::from_iter(self.stored.iter().rev().copied());
        let histories = self.histories.iter().filter(|(id, it)| !chain.ignores(**id, it.last_ms));
        for (_, history) in histories {
            let mut walk = Walk::new(self, chain);
            finals.extend(walk.follow_all(history));
            let last = walk.last_block();
            if last.end.max(history.sealed_to) < history.opened_at {
                gaps.push(Gap::InFlight { after: last.number });
            }
            take(walk);
        }
        finals.retain(|&(number, hash)| !chain.has(number, hash));
        while !finals.is_empty() {
            let mut walk = Walk::new(self, chain);
            finals.retain(|&(number, hash)| !walk.follow(number, hash));
            take(walk);
        }
        let mut blocks = Vec::from_iter(blocks.into_values());
        blocks.sort_by_key(|(block, _)| Reverse((block.timestamp_s, block.number, block.hash)));
        let missing = missing.into_iter().map(|(first, last)| Gap::Blocks(first..=last));
        Undone { blocks, gaps: missing.chain(gaps).collect() }
    }
}

/// Finds one history's undone blocks, by following parents back to a block that the chain has.
struct Walk<'a, Chain> {
    evidence: &'a Evidence,
    chain: &'a Chain,
    /// The history's undone block of each number, whether or not it has an entry.
    chosen: BTreeMap<u64, BlockHash>,
    replaced: HashSet<BlockHash>,
    /// The last block that the history is known to share with the chain.
    shared: Option<u64>,
}

impl<'a, Chain: Restored> Walk<'a, Chain> {
    fn new(evidence: &'a Evidence, chain: &'a Chain) -> Self {
        Self { evidence, chain, chosen: BTreeMap::new(), replaced: HashSet::new(), shared: None }
    }

    /// Of two rivals, the one that is followed first wins. It returns the heads that lost.
    fn follow_all(&mut self, history: &History) -> Vec<(u64, BlockHash)> {
        let sealed = || history.sealed.iter().rev().map(|&(_, number, hash)| (number, hash));
        let mut by_number = Vec::from_iter(sealed());
        by_number.sort_by_key(|(number, _)| Reverse(*number));
        let shared = by_number.into_iter().find(|&(number, hash)| self.chain.has(number, hash));
        self.shared = shared.map(|(number, _)| number);
        let mut heads = Vec::from_iter(history.heads.iter().rev().copied());
        heads.retain(|&(number, hash)| !self.follow(number, hash));
        sealed().for_each(|(number, hash)| _ = self.follow(number, hash));
        heads
    }

    /// Chooses this block and its ancestors, unless one of them has lost to a rival.
    fn follow(&mut self, mut number: u64, mut hash: BlockHash) -> bool {
        let mut path = Vec::new();
        let is_chosen = loop {
            if let Some(chosen) = self.chosen.get(&number) {
                break *chosen == hash;
            } else if self.replaced.contains(&hash)
                || (path.is_empty() && Some(number) < self.shared)
            {
                break false;
            } else if self.chain.has(number, hash) {
                let is_current = Some(number) >= self.shared;
                self.shared = self.shared.max(Some(number));
                break is_current;
            } else if Some(number) <= self.shared {
                break false;
            }
            path.push((number, hash));
            let block = self.evidence.blocks.get(&hash).filter(|_| number > 0);
            let Some((block, _)) = block else { break true };
            (number, hash) = (number - 1, block.parent);
        };
        match is_chosen {
            true => self.chosen.extend(path),
            false => self.replaced.extend(path.into_iter().map(|(_, hash)| hash)),
        }
        is_chosen
    }

    /// The last that has an entry, or else the chain's head.
    fn last_block(&self) -> BlockLink {
        let mut blocks = self.chosen.values().rev().filter_map(|it| self.evidence.blocks.get(it));
        blocks.next().map_or_else(|| self.chain.head(), |(block, _)| *block)
    }

    /// The first and last numbers of each run of undone blocks that have no entry.
    fn missing(&self) -> Vec<(u64, u64)> {
        let (mut runs, mut first) = (Vec::<(u64, u64)>::new(), None);
        for (&number, hash) in &self.chosen {
            if self.evidence.blocks.contains_key(hash) {
                first = Some(number + 1);
            } else {
                let first = *first.get_or_insert(number.min(self.chain.head().number + 1));
                runs.pop_if(|run| run.0 == first);
                runs.push((first, number));
            }
        }
        runs
    }
}
