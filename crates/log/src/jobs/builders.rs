//! What the table knows of one builder.

use std::collections::BTreeSet;

use kestrel_protocol::jobs::{MAX_BLOCKS, PostBlocks, Wants};
use kestrel_protocol::{BlockHash, BlockHeader};

/// No job starts for a builder that has been silent for this long. Those that are running go on, or
/// a hostile builder could void the work of one that is slow.
const PRESENT_MS: u64 = 2_000;

pub struct Post {
    pub wants: Wants,
    /// What it last heard to be leased.
    pub leased: BTreeSet<BlockHash>,
    /// Blocks of its earlier posts that it may yet seal again.
    undecided: Vec<BlockHeader>,
    /// The hashes of those, and of the blocks that it wants.
    needed: BTreeSet<BlockHash>,
    sent_ms: u64,
    pub heard_ms: u64,
    /// The number of the last job that was assigned for it.
    pub turn: u64,
    /// When a job last left none of its blocks waiting.
    pub served_ms: Option<u64>,
}

impl Post {
    pub fn after(last: Option<Self>, now_ms: u64, call: PostBlocks) -> Self {
        let PostBlocks { sent_ms, wants, leased, .. } = call;
        let (turn, served_ms, undecided) = match last {
            Some(last) if last.is_present(now_ms) && sent_ms < last.sent_ms => return last,
            Some(last) => (last.turn, last.served_ms, last.left_undecided_by(&wants)),
            None => Default::default(),
        };
        let needed = wants.blocks.iter().chain(&undecided).map(BlockHeader::hash).collect();
        Self { wants, leased, undecided, needed, sent_ms, heard_ms: now_ms, turn, served_ms }
    }

    /// Once another block has taken one's place, no later one can come back.
    fn left_undecided_by(self, wants: &Wants) -> Vec<BlockHeader> {
        let is_replaced = |old: &BlockHeader| {
            wants.blocks.iter().any(|new| new.number == old.number && new.hash() != old.hash())
        };
        let old = self.wants.blocks.into_iter().chain(self.undecided);
        let possible = old.take_while(|old| !is_replaced(old));
        possible.filter(|old| old.number > wants.through).take(MAX_BLOCKS).collect()
    }

    pub fn is_present(&self, now_ms: u64) -> bool {
        now_ms < self.heard_ms + PRESENT_MS
    }

    pub fn may_need(&self, block: &BlockHash) -> bool {
        self.needed.contains(block)
    }

    pub fn trusts(&self, prover: &str) -> bool {
        !self.wants.distrusted.contains(prover)
    }
}
