//! Works out which blocks are undone, and which of them nobody has an entry for. It does no I/O.
//!
//! An rpc node may be wrong or hostile, so what one reports only ever adds to what the others do. A
//! block has the union of its entries' hashes, and every parent that any of them names.
//!
//! An entry is made before its block's fate is known. Keeping the refusals of a block that never
//! committed is allowed, since those transactions were told `refusing`. But a rebuilt block may have
//! included them for good, so a block is left out if Harrowgate's own record shows a rival in its place.

mod grant;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashSet},
    ops::Range,
};

use alloy_primitives::B64;
pub use grant::{Commit, Granted};
use kestrel_protocol::{
    BlockHash, Position, TxHash,
    ledger::Recovery,
    log::LogFork,
    undone::{BlockLink, Gap},
};

use crate::{
    Entry, Expiry, Parts, Sealed,
    archived::{self, Object},
    split,
};

/// A block's number and hash.
type Id = (u64, BlockHash);

/// The chain that is under review.
pub trait Restored {
    fn head(&self) -> BlockLink;

    /// Whether it has committed this block.
    fn has(&self, number: u64, hash: BlockHash) -> bool;

    /// Whether that history committed these very blocks, up to the head.
    fn descends_from(&self, history: Recovery) -> bool;

    /// Whether a history that ran until this time is none of this review's business.
    fn ignores(&self, history: Recovery, last_ms: u64) -> bool;
}

/// All that the sources say of one block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Block {
    pub number: u64,
    pub timestamp_s: u64,
    pub refused: BTreeSet<TxHash>,
    pub postponed: BTreeSet<TxHash>,
    /// What an [`Expiry`] has in place of `refused`, in the log's order. One may have more than a list
    /// has room for, and the log loses its last records first.
    pub expired: Vec<TxHash>,
    /// Entries with hashes that are yet to be fetched.
    pub objects: Vec<Object>,
    /// Whether a node has read the block itself, which stands in for a damaged object.
    pub is_stored: bool,
    /// Those of the entries whose hashes are in `refused`.
    digests: BTreeSet<B64>,
    parents: BTreeSet<BlockHash>,
    /// The histories of the log that its entries name. With none, it rests on its parent's.
    logs: BTreeSet<u64>,
    end: Position,
}

/// All that the archive and the surviving nodes have shown of other histories.
#[derive(Default)]
pub struct Evidence {
    blocks: BTreeMap<Id, Block>,
    histories: BTreeMap<Recovery, History>,
    expiries: BTreeMap<Expiry, Block>,
    /// The histories of the log that Harrowgate's signed heads name.
    heard_logs: BTreeSet<u64>,
    /// Where entries say that histories of the log began.
    forks: BTreeSet<LogFork>,
    /// The history that the present log was restored or forced from.
    source_log: Option<u64>,
}

#[derive(Default)]
struct History {
    /// The blocks that have entries.
    sealed: BTreeSet<Id>,
    /// Blocks that are said to have committed.
    heads: BTreeSet<Id>,
    /// Those of them that surely have.
    commits: BTreeSet<Commit>,
    /// The last that Harrowgate's archived entries commit.
    archived_head: Option<Id>,
    /// The furthest that a block with an entry reaches.
    sealed_to: Position,
    /// Where the last block starts that is known to have opened. Its parent may have committed.
    opened_at: Position,
    last_ms: u64,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Undone<'a> {
    /// The newest first.
    pub blocks: Vec<(BlockHash, &'a Block)>,
    pub gaps: Vec<Gap>,
}

impl Evidence {
    pub fn add_entry(&mut self, Entry { sealed, refused }: Entry) {
        let (block, digest) = (self.add_sealed(sealed), archived::digest_of(&refused));
        if block.digests.insert(digest) {
            let Parts { log_forced_s, fork, refused, postponed } = split(&refused);
            block.logs.extend(log_forced_s);
            block.objects.retain(|object| object.digest != digest);
            match sealed.expiry() {
                Some(_) => block.expired.extend(refused),
                None => block.refused.extend(refused),
            }
            block.postponed.extend(postponed);
            self.forks.extend(fork);
        }
    }

    pub fn add_object(&mut self, object: Object) {
        let block = self.add_sealed(object.sealed);
        let is_known = block.digests.contains(&object.digest) || block.objects.contains(&object);
        if object.count > 0 && !is_known {
            block.objects.push(object);
        }
    }

    /// What a fetched object says of the log that its block rests on.
    pub fn add_log_of(&mut self, number: u64, hash: BlockHash, log_forced_s: u64) {
        self.blocks.entry((number, hash)).and_modify(|it| _ = it.logs.insert(log_forced_s));
    }

    pub fn add_fork(&mut self, fork: LogFork) {
        self.forks.insert(fork);
    }

    /// The log's own word on which of its histories it has gone on from.
    pub fn set_source_log(&mut self, log_forced_s: Option<u64>) {
        self.source_log = log_forced_s;
    }

    pub fn add_heard_log(&mut self, log_forced_s: u64) {
        self.heard_logs.insert(log_forced_s);
    }

    /// A final block, of a history that is not known.
    pub fn add_stored(&mut self, link: BlockLink, refused: Vec<TxHash>) {
        let block = self.block(link);
        block.is_stored = true;
        block.refused.extend(refused);
    }

    /// A follower says that `history` had committed this block by `time_ms`, or with 0 that it may have.
    pub fn add_head(&mut self, history: Recovery, number: u64, hash: BlockHash, time_ms: u64) {
        self.history(history, time_ms).heads.insert((number, hash));
    }

    /// The same, from Harrowgate's own entries. Only such a head can rule a block out.
    pub fn add_archived_head(&mut self, of: Recovery, number: u64, hash: BlockHash, time_ms: u64) {
        self.add_head(of, number, hash, 0);
        self.history(of, time_ms).archived_head = Some((number, hash));
    }

    pub fn add_commit(&mut self, of: Recovery, commit: Commit) {
        self.add_head(of, commit.number, commit.hash, 0);
        self.history(of, 0).commits.insert(commit);
    }

    /// `history` had opened a block at `position`.
    pub fn add_opening(&mut self, history: Recovery, position: Position) {
        self.history(history, 0).opened_at = position;
    }

    fn add_sealed(&mut self, sealed @ Sealed { block, history, .. }: Sealed) -> &mut Block {
        if let Some(expiry) = sealed.expiry() {
            let new = || Block { number: block.number, ..Block::default() };
            return self.expiries.entry(expiry).or_insert_with(new);
        }
        let history = self.history(history, block.timestamp_s.saturating_mul(1000));
        history.sealed.insert((block.number, block.hash));
        history.sealed_to = history.sealed_to.max(block.end);
        self.block(block)
    }

    fn block(&mut self, link: BlockLink) -> &mut Block {
        let block = self.blocks.entry((link.number, link.hash)).or_default();
        block.number = link.number;
        block.parents.insert(link.parent);
        block.timestamp_s = block.timestamp_s.max(link.timestamp_s);
        block.end = block.end.max(link.end);
        block
    }

    fn history(&mut self, history: Recovery, time_ms: u64) -> &mut History {
        let history = self.histories.entry(history).or_default();
        history.last_ms = history.last_ms.max(time_ms);
        history
    }

    pub fn undone(&self, chain: &impl Restored) -> Undone<'_> {
        let (mut undone, mut gaps) = (BTreeSet::new(), Vec::new());
        let histories = self.histories.iter().filter(|(id, it)| !chain.ignores(**id, it.last_ms));
        for (id, history) in histories {
            let lost = self.lost_blocks(chain, *id, history);
            let last = lost.iter().rev().find_map(|id| self.blocks.get(id));
            let head = chain.head();
            let (after, end) = last.map_or((head.number, head.end), |it| (it.number, it.end));
            if end.max(history.sealed_to) < history.opened_at {
                gaps.push(Gap::InFlight { after });
            }
            undone.extend(lost);
        }
        let stored = self.blocks.iter().filter(|(_, it)| it.is_stored).map(|(id, _)| *id);
        undone.extend(self.ancestry(chain, stored));

        let missing = self.missing(&undone, chain.head().number);
        let known = undone.iter().filter_map(|id| Some((id.1, self.blocks.get(id)?)));
        let mut blocks = Vec::from_iter(known);
        blocks.sort_by_key(|(hash, block)| Reverse((block.timestamp_s, block.number, *hash)));
        Undone { blocks, gaps: missing.into_iter().chain(gaps).collect() }
    }

    /// What was called expired, and which nothing but a list may now keep from running, the newest first.
    /// The log may have lost its record, unless that lies in the log's `present` history. And if Harrowgate
    /// has lost its own history, which is any but `own`, the mark that passed it may be gone too.
    /// The head was built on the log's history `at_head`.
    pub fn lost_expiries(
        &self,
        (chain, own): (&impl Restored, Recovery),
        at_head: u64,
        present: Option<u64>,
    ) -> Vec<(&Expiry, &Block)> {
        let head = chain.head();
        let is_lost = |it: &Expiry| {
            let is_past_head = (it.log_forced_s, it.end) > (at_head, head.end);
            let may_lack_record = present.is_some_and(|present| it.log_forced_s != present);
            let (number, timestamp_s) = it.head;
            let may_lack_mark =
                it.history != own && !chain.ignores(it.history, timestamp_s.saturating_mul(1000));
            // What the head had left queued or deferred lies before its end.
            (is_past_head && may_lack_record)
                || (may_lack_mark && (is_past_head || number >= head.number))
        };
        self.expiries.iter().rev().filter(|(expiry, _)| is_lost(expiry)).collect()
    }

    /// The blocks that this history may have committed and the chain lacks, with or without entries.
    fn lost_blocks(&self, chain: &impl Restored, id: Recovery, history: &History) -> BTreeSet<Id> {
        // A block that is said to have been final counts even if it has a rival that is said so too.
        let mut lost = self.ancestry(chain, history.heads.iter().copied());
        let decided = self.decided(chain, history);
        let first = if chain.descends_from(id) { chain.head().number + 1 } else { 0 };
        let is_decided = |(number, _): &Id| *number < first || decided.contains(number);
        let mut replaced = HashSet::new();
        for block in history.sealed.iter().filter(|it| !is_decided(it)) {
            if lost.contains(block) || chain.has(block.0, block.1) {
                continue;
            }
            let (kept, mut others): (Vec<_>, _) =
                self.parents(block).partition(|it| chain.has(it.0, it.1) || lost.contains(it));
            others.retain(|parent| !is_decided(parent) && !replaced.contains(parent));
            match kept.is_empty() && others.is_empty() {
                true => _ = replaced.insert(*block),
                false => lost.extend(self.ancestry(chain, others).into_iter().chain([*block])),
            }
        }
        lost
    }

    /// The numbers at which the archived head's ancestors show which block was final. The head's own
    /// is not among them, since Harrowgate may have gone on to reject that commit.
    fn decided(&self, chain: &impl Restored, history: &History) -> Range<u64> {
        let Some(head) = history.archived_head else { return 0..0 };
        let ancestry = self.ancestry(chain, [head]);
        let hole = ancestry.iter().rfind(|id| !self.blocks.contains_key(id));
        hole.map_or(0, |(number, _)| *number)..head.0
    }

    /// These blocks and their ancestors, as far as entries name those and the chain lacks them.
    fn ancestry(&self, chain: &impl Restored, of: impl IntoIterator<Item = Id>) -> BTreeSet<Id> {
        let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(of));
        while let Some(id) = next.pop() {
            if !chain.has(id.0, id.1) && found.insert(id) {
                next.extend(self.parents(&id));
            }
        }
        found
    }

    fn parents(&self, id: &Id) -> impl Iterator<Item = Id> {
        let parents = self.blocks.get(id).into_iter().flat_map(|block| &block.parents);
        let number = id.0.checked_sub(1);
        parents.filter_map(move |hash| Some((number?, *hash)))
    }

    /// Each undone block that has no entry, with the unknown ones before it.
    fn missing(&self, undone: &BTreeSet<Id>, head: u64) -> Vec<Gap> {
        let (mut runs, mut known) = (Vec::<(u64, u64)>::new(), None);
        for id @ &(number, _) in undone {
            if self.blocks.contains_key(id) {
                known = Some(number);
            } else {
                let first = known.unwrap_or(head).saturating_add(1).min(number);
                let first = runs.pop_if(|run| run.1 >= first).map_or(first, |run| run.0);
                runs.push((first, number));
            }
        }
        runs.into_iter().map(|(first, last)| Gap::Blocks(first..=last)).collect()
    }
}
