//! The blocks in memory at one moment. The tracker publishes a new view for each change, and a
//! request that reads one view sees one head.

use std::{collections::VecDeque, sync::Arc};

use kestrel_protocol::{BlockHash, Position, deadline::Deadlines};
use kestrel_rpc_types::limits::{RECENT_BLOCKS, RECENT_BLOCKS_MIN, RECENT_BYTES};

use crate::read::{horizon::Horizon, live_block::LiveBlock};

#[derive(Clone)]
pub struct View {
    /// Consecutive finalized blocks that end with the head. Every earlier block is in the history,
    /// or is being fetched for it.
    recent: VecDeque<Arc<LiveBlock>>,
    /// The preferred uncommitted branch, oldest first.
    pub in_flight: VecDeque<Arc<LiveBlock>>,
    /// Those of the last heartbeat that was not past the head, with its time.
    pub deadlines: Option<(Deadlines, u64)>,
    /// Whatever they have expired before this is on record.
    pub expired_to: Position,
}

impl View {
    pub fn new(head: Arc<LiveBlock>) -> Self {
        Self {
            recent: [head].into(),
            in_flight: VecDeque::new(),
            deadlines: None,
            expired_to: Position(0),
        }
    }

    pub fn head(&self) -> &Arc<LiveBlock> {
        self.recent.back().expect("the head is never evicted")
    }

    pub fn head_number(&self) -> u64 {
        self.head().block.header.number
    }

    pub fn horizon(&self) -> Horizon {
        let manifest = &self.head().block.manifest;
        let is_timed = manifest.v2().is_some_and(|it| it.cutoff.is_some());
        let untimed_end = if is_timed { Default::default() } else { manifest.end() };
        Horizon {
            head_number: self.head_number(),
            deadlines: self.deadlines,
            may_expire: (untimed_end, self.expired_to),
        }
    }

    pub fn tip(&self) -> &Arc<LiveBlock> {
        self.in_flight.back().unwrap_or(self.head())
    }

    /// The oldest block whose state can be read.
    pub fn oldest_number(&self) -> u64 {
        self.head_number() + 1 - self.recent.len() as u64
    }

    pub fn finalized(&self, number: u64) -> Option<&Arc<LiveBlock>> {
        self.recent.get(number.checked_sub(self.oldest_number())? as usize)
    }

    pub fn finalized_by_hash(&self, hash: BlockHash) -> Option<&Arc<LiveBlock>> {
        self.recent.iter().rfind(|live| live.block.header.hash() == hash)
    }

    pub fn uncommitted(&self, hash: BlockHash) -> Option<&Arc<LiveBlock>> {
        self.in_flight.iter().find(|live| live.block.header.hash() == hash)
    }

    /// Makes the oldest block in flight the head.
    pub fn finalize(&mut self) -> Arc<LiveBlock> {
        let head = self.in_flight.pop_front().expect("a block is proposed before it is finalized");
        self.recent.push_back(head.clone());
        head
    }

    /// Takes out the oldest blocks past the bounds, but none from `written_below` on.
    pub fn evict(&mut self, written_below: u64) -> Vec<Arc<LiveBlock>> {
        let mut bytes: usize = self.recent.iter().map(|live| live.memory_bytes()).sum();
        let mut evicted = Vec::new();
        while self.recent.len() > RECENT_BLOCKS_MIN
            && (self.recent.len() > RECENT_BLOCKS || bytes > RECENT_BYTES)
            && self.oldest_number() < written_below
        {
            bytes -= self.recent[0].memory_bytes();
            evicted.extend(self.recent.pop_front());
        }
        evicted
    }
}
