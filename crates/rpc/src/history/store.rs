//! The tables. One atomic batch stores a whole block, so a reader finds all of it or none.

use std::{
    ops::Range,
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, config::PartitioningPolicy};
use kestrel_protocol::{BlockHash, TxHash};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use super::{Outcome, Summary};

const FORMAT_VERSION: u32 = 1;
const VERSION_KEY: &str = "version";
const COMPLETE_KEY: &str = "complete_below";

/// Outcomes under one key: few enough to decode for one receipt, enough to make keys cheap.
pub const CHUNK: u32 = 64;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("this node does not have block {0} yet; ask another node")]
    Missing(u64),
    #[error("the history has format version {0}, and this program reads version {FORMAT_VERSION}")]
    Version(u32),
    #[error("the history store failed: {0}")]
    Store(#[from] fjall::Error),
    #[error("a history record is damaged: {0}")]
    Damaged(#[from] postcard::Error),
}

type Result<T> = std::result::Result<T, HistoryError>;

pub struct History {
    database: Database,
    /// Format version and completeness.
    meta: Keyspace,
    /// Block number to [`Summary`].
    blocks: Keyspace,
    /// Block hash to number.
    numbers: Keyspace,
    /// Block number and chunk number to [`CHUNK`] outcomes.
    outcomes: Keyspace,
    /// Transaction hash to block number and index among the block's outcomes.
    index: Keyspace,
    /// Every block below this is stored. Later ones may be too, after a gap.
    complete_below: AtomicU64,
    /// The writer and the backfill both move `complete_below`.
    closing_gap: Mutex<()>,
}

impl History {
    pub fn open(folder: &Path) -> Result<Self> {
        let database = Database::builder(folder)
            .cache_size(64 << 20)
            .max_journaling_size(128 << 20)
            .manual_journal_persist(true)
            .worker_threads(2)
            .open()?;
        let table = |name| database.keyspace(name, table_options);
        let meta = table("meta")?;
        match read::<u32>(&meta, VERSION_KEY)? {
            None => meta.insert(VERSION_KEY, encode(&FORMAT_VERSION))?,
            Some(FORMAT_VERSION) => {}
            Some(other) => return Err(HistoryError::Version(other)),
        }
        let history = Self {
            complete_below: AtomicU64::new(read(&meta, COMPLETE_KEY)?.unwrap_or(0)),
            blocks: table("blocks")?,
            numbers: table("numbers")?,
            outcomes: table("outcomes")?,
            index: table("index")?,
            closing_gap: Mutex::new(()),
            meta,
            database,
        };
        history.close_gap()?;
        Ok(history)
    }

    /// The first block that is not stored.
    pub fn complete_below(&self) -> u64 {
        self.complete_below.load(Ordering::Acquire)
    }

    /// The highest block that is stored.
    pub fn last(&self) -> Result<Option<u64>> {
        let last = self.blocks.last_key_value().map(|entry| entry.value()).transpose()?;
        let summary = last.map(|bytes| postcard::from_bytes::<Summary>(&bytes)).transpose()?;
        Ok(summary.map(|summary| summary.header.number))
    }

    pub fn contains(&self, number: u64) -> Result<bool> {
        Ok(self.blocks.contains_key(number.to_be_bytes())?)
    }

    /// Stores a block with all its outcomes. It is durable after the next [`History::sync`].
    pub fn put(&self, summary: &Summary, outcomes: impl Iterator<Item = Outcome>) -> Result<()> {
        let number = summary.header.number;
        let mut batch = self.database.batch();
        let mut places = Vec::with_capacity(summary.outcomes() as usize);
        let mut outcomes = outcomes.peekable();
        while outcomes.peek().is_some() {
            let first = places.len() as u32;
            let chunk: Vec<Outcome> = outcomes.by_ref().take(CHUNK as usize).collect();
            places.extend(chunk.iter().map(|outcome| outcome.hash).zip(first..));
            batch.insert(&self.outcomes, chunk_key(number, first / CHUNK), encode(&chunk));
        }
        assert_eq!(places.len(), summary.outcomes() as usize, "a block is stored whole");
        // In key order, each insert finds its path through the memtable already in the cache.
        places.sort_unstable();
        let mut scratch = [0; 16];
        for (hash, index) in places {
            let place = postcard::to_slice(&(number, index), &mut scratch)?;
            batch.insert(&self.index, hash.as_slice(), &*place);
        }
        batch.insert(&self.numbers, summary.header.hash().as_slice(), encode(&number));
        batch.insert(&self.blocks, number.to_be_bytes(), encode(summary));
        batch.commit()?;
        self.close_gap()
    }

    pub fn sync(&self) -> Result<()> {
        Ok(self.database.persist(PersistMode::SyncData)?)
    }

    fn close_gap(&self) -> Result<()> {
        let _only_one = self.closing_gap.lock();
        let before = self.complete_below();
        let mut next = before;
        while self.contains(next)? {
            next += 1;
        }
        if next > before {
            self.meta.insert(COMPLETE_KEY, encode(&next))?;
            self.complete_below.store(next, Ordering::Release);
        }
        Ok(())
    }

    /// The summary of a block that is known to be final.
    pub fn summary(&self, number: u64) -> Result<Summary> {
        read(&self.blocks, number.to_be_bytes())?.ok_or(HistoryError::Missing(number))
    }

    pub fn number_of(&self, block: BlockHash) -> Result<Option<u64>> {
        read(&self.numbers, block)
    }

    /// The block that ended a transaction, and its index among that block's outcomes.
    pub fn place_of(&self, tx: TxHash) -> Result<Option<(u64, u32)>> {
        read(&self.index, tx)
    }

    /// The outcomes at these indices of a block.
    pub fn outcomes(&self, number: u64, indices: Range<u32>) -> Result<Vec<Outcome>> {
        let mut found = Vec::with_capacity(indices.len());
        for chunk in indices.start / CHUNK..indices.end.div_ceil(CHUNK) {
            let outcomes: Vec<Outcome> = read(&self.outcomes, chunk_key(number, chunk))?
                .ok_or(HistoryError::Missing(number))?;
            let wanted = (chunk * CHUNK..).zip(outcomes).filter(|(at, _)| indices.contains(at));
            found.extend(wanted.map(|(_, outcome)| outcome));
        }
        Ok(found)
    }
}

/// Unless they are partitioned, a large table's filter and index outgrow the cache, and every
/// lookup reads them from the disk again.
fn table_options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .max_memtable_size(32 << 20)
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
}

fn chunk_key(number: u64, chunk: u32) -> [u8; 12] {
    let mut key = [0; 12];
    key[..8].copy_from_slice(&number.to_be_bytes());
    key[8..].copy_from_slice(&chunk.to_be_bytes());
    key
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("history records have no maps or sequences of unknown length")
}

fn read<T: DeserializeOwned>(table: &Keyspace, key: impl AsRef<[u8]>) -> Result<Option<T>> {
    Ok(table.get(key)?.map(|bytes| postcard::from_bytes(&bytes)).transpose()?)
}

#[cfg(test)]
mod tests {
    use alloy_consensus::Header;
    use alloy_primitives::{Address, keccak256};
    use kestrel_protocol::{Position, Reason};

    use super::*;
    use crate::{
        history::{Ending, Times},
        status::Grounds,
    };

    fn block(number: u64, refused: u32) -> (Summary, Vec<Outcome>) {
        let summary = Summary {
            header: Header { number, ..Header::default() }.into(),
            end: Position(number),
            included: 0,
            refused,
            size_bytes: 0,
            times: Times::default(),
        };
        let outcome = |index: u32| Outcome {
            hash: keccak256(format!("{number} {index}")),
            sender: Address::with_last_byte(1),
            raw: index.to_be_bytes().into(),
            ending: Ending::Refused(Grounds { reason: Reason::NonceGap, next_nonce: index.into() }),
        };
        (summary, (0..refused).map(outcome).collect())
    }

    fn put(history: &History, number: u64, refused: u32) {
        let (summary, outcomes) = block(number, refused);
        history.put(&summary, outcomes.into_iter()).unwrap();
    }

    #[test]
    fn a_block_reads_back_by_number_hash_and_range_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let history = History::open(folder.path()).unwrap();
        put(&history, 0, 3 * CHUNK + 1);
        history.sync().unwrap();
        drop(history);

        let history = History::open(folder.path()).unwrap();
        let (summary, outcomes) = block(0, 3 * CHUNK + 1);
        assert_eq!(history.summary(0).unwrap(), summary);
        assert_eq!(history.number_of(summary.header.hash()).unwrap(), Some(0));
        assert_eq!(history.place_of(outcomes[130].hash).unwrap(), Some((0, 130)));
        assert_eq!(history.place_of(TxHash::ZERO).unwrap(), None);
        for range in [0..0, 0..1, 63..65, 64..128, 5..193] {
            let expected = &outcomes[range.start as usize..range.end as usize];
            assert_eq!(history.outcomes(0, range).unwrap(), expected);
        }
    }

    #[test]
    fn a_gap_is_reported_until_it_is_filled() {
        let folder = tempfile::tempdir().unwrap();
        let history = History::open(folder.path()).unwrap();
        for number in [0, 2, 3] {
            put(&history, number, 1);
        }
        assert_eq!(history.complete_below(), 1);
        assert!(matches!(history.summary(1), Err(HistoryError::Missing(1))));
        put(&history, 1, 1);
        assert_eq!(history.complete_below(), 4);
    }

    #[test]
    fn an_unknown_format_version_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let history = History::open(folder.path()).unwrap();
        history.meta.insert(VERSION_KEY, encode(&2u32)).unwrap();
        history.sync().unwrap();
        drop(history);
        assert!(matches!(History::open(folder.path()), Err(HistoryError::Version(2))));
    }
}
