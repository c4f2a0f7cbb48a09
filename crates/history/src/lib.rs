//! The results of finalized blocks and their index, on an rpc node's disk and in the archive.
//!
//! Each block is one file, written once. Each run of 8 blocks gets a *part* of the index, which is a
//! sorted Merkle tree of their keys, and 8 parts of one size are merged into the next. The *catalog*
//! lists the few dozen parts that cover the chain, and is all that a node needs to keep.
//!
//! # Invariants
//!
//! - Every byte that is read, from the disk or the archive, is checked against a hash that this node
//!   computed from results which it had executed or verified. So damage is an error, and never a
//!   wrong answer or a false "not found".
//! - Objects depend only on the committed blocks, so rpc nodes share one copy without trusting each other.
//! - A file is dropped only just after its archived copy has been read back.
//! - Nothing waits for the archive, except a read whose caller allows [`Reach::Archive`].
//!
//! # Crash recovery
//!
//! A file gets its name only once it is synced, and the catalog is replaced after the files that it
//! gains and before those that it loses. A start deletes parts that the catalog does not list, and
//! indexes the blocks that no part covers.

mod block;
mod borrowed;
mod catalog;
mod error;
mod files;
mod filters;
mod find;
mod keys;
mod open;
mod part;
mod rebuild;
mod remote;
mod storage;
mod summary;
#[cfg(test)]
mod tests;
mod tree;
mod upkeep;
mod v1;

use std::{
    ops::Range,
    sync::{Arc, atomic::AtomicU64},
};

use block::Tail;
pub use block::{Encoded, StoredBlock};
use catalog::Contents;
pub use catalog::Recalled;
pub use error::HistoryError;
use error::Result;
pub use files::BlockFiles;
pub use find::Match;
use kestrel_protocol::{BlockHash, result::Outcome};
pub use keys::{Key, Place};
pub use open::{MoreKeys, Setup};
use parking_lot::{Mutex, MutexGuard, RwLock};
pub use part::Part;
pub use rebuild::Rebuild;
pub use remote::giving_way;
pub use storage::Reach;
use storage::Storage;
pub use summary::{Summary, Times, rlp_length};
pub use upkeep::Upkeep;

pub struct History {
    storage: Storage,
    setup: Setup,
    contents: RwLock<Arc<Contents>>,
    /// Whoever changes the contents, or deletes a file, holds this.
    changes: Mutex<Changes>,
    scrubbed_to: AtomicU64,
    filters: filters::Filters,
}

#[derive(Default)]
struct Changes {
    /// After this the folder may belong to another run of the node.
    is_closed: bool,
    /// Whether the catalog in the archive has been read, and so may be replaced.
    has_recalled: bool,
    /// Parts that have been replaced. Their files go once nobody reads them.
    retired: Vec<Arc<Part>>,
}

impl History {
    fn contents(&self) -> Arc<Contents> {
        self.contents.read().clone()
    }

    fn changes(&self) -> Result<MutexGuard<'_, Changes>> {
        Some(self.changes.lock()).filter(|changes| !changes.is_closed).ok_or(HistoryError::Closed)
    }

    /// The first block that is not stored. Later ones may be, after a gap.
    pub fn complete_below(&self) -> u64 {
        self.contents.read().complete_below
    }

    /// The highest block that is stored, if it is on this disk.
    pub fn last(&self) -> Option<u64> {
        self.contents().last().filter(|last| self.storage.block_path(*last).exists())
    }

    /// The number and hash of the highest block that is stored, wherever it is.
    pub fn newest(&self) -> Option<(u64, BlockHash)> {
        let contents = self.contents();
        contents.last().and_then(|last| Some((last, contents.known_hash(last)?)))
    }

    /// A stored block's hash, if memory has it, as it does for the last of every run of blocks.
    pub fn known_hash(&self, number: u64) -> Option<BlockHash> {
        self.contents.read().known_hash(number)
    }

    pub fn contains(&self, number: u64) -> bool {
        self.contents.read().contains(number)
    }

    /// How many blocks no part covers yet, and how many keys those keep in memory.
    pub fn loose(&self) -> (usize, usize) {
        let loose = &self.contents().loose;
        (loose.len(), loose.values().map(|block| block.entries.len()).sum())
    }

    /// Makes a block's file in memory.
    pub fn encode(
        &self,
        summary: &Summary,
        outcomes: impl Iterator<Item = Outcome>,
    ) -> Result<Encoded> {
        Encoded::new(summary, outcomes, &*self.setup.more_keys)
    }

    pub fn put(&self, summary: &Summary, outcomes: impl Iterator<Item = Outcome>) -> Result<()> {
        self.store(self.encode(summary, outcomes)?)
    }

    /// Stores and syncs a block, unless it is stored already. Blocks may come in any order.
    pub fn store(&self, Encoded { file, keys }: Encoded) -> Result<()> {
        let (mut changes, number) = (self.changes()?, keys.tail.record.number);
        if !self.contains(number) {
            self.storage.write(&self.storage.block_path(number), &file)?;
            self.add_block(&mut changes, keys)?;
        }
        Ok(())
    }

    /// A block that is known to be final.
    pub fn block(&self, number: u64, reach: Reach) -> Result<StoredBlock> {
        let contents = self.contents();
        if !contents.contains(number) {
            return Err(HistoryError::Missing(number));
        }
        reach.needs(Reach::Disk)?;
        reach.wait(async {
            let (record, times) = match Tail::read(&self.storage, number) {
                Ok(tail) => (tail.record, tail.times),
                Err(error) => {
                    let part = contents.part_with(number).ok_or(error)?;
                    (part.record(&self.storage, number, reach).await?, Times::default())
                }
            };
            StoredBlock::read(&self.storage, record, times, reach).await
        })
    }

    /// Fails unless the archive answers now, if any block has left this disk. The first leaves first.
    pub fn read_oldest_anew(&self, reach: Reach) -> Result<()> {
        let record = self.block(0, reach)?.record;
        let read = self.storage.pages(record.object(&self.storage), vec![record.head], reach);
        reach.wait(read).map(drop)
    }

    /// The outcomes at these indices of a block.
    pub fn outcomes(
        &self,
        block: &StoredBlock,
        indices: Range<u32>,
        reach: Reach,
    ) -> Result<Vec<Outcome>> {
        reach.wait(block.outcomes(&self.storage, indices, usize::MAX, reach))
    }

    /// The first of [`Self::outcomes`]: those of one chunk, or of as many as a small read may hold.
    pub fn first_outcomes(
        &self,
        block: &StoredBlock,
        indices: Range<u32>,
        reach: Reach,
    ) -> Result<Vec<Outcome>> {
        reach.wait(block.outcomes(&self.storage, indices, Reach::SMALL_BYTES, reach))
    }

    /// How many times fewer reads than usual should wait for the archive at once, from 1 to 16. More
    /// would only queue on the way to it, where nobody can put light clients first.
    pub fn archive_congestion(&self) -> usize {
        self.storage.remote.as_ref().map_or(1, |remote| remote.congestion())
    }

    /// Runs `work` where it may wait for the archive. The caller bounds how many do.
    pub async fn on_archive_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let running = match &self.storage.remote {
            Some(remote) => remote.runtime().spawn_blocking(work),
            None => tokio::task::spawn_blocking(work),
        };
        running.await.map_err(|_| HistoryError::Closed)
    }
}
