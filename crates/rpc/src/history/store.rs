//! The tables. One atomic batch stores a block's summary and whatever else leads to it, so a reader
//! finds all of it or none. A large block's outcomes are synced just before, and are unreachable
//! until then. After a crash in between, the block is missing, and is stored again over them.

use std::{
    ops::{Bound::Unbounded, Range},
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use kestrel_disk::{Slice, Store, Table};
use kestrel_protocol::{BlockHash, TxHash};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use super::{Outcome, Summary};

const FORMAT_VERSION: u32 = 1;
const CACHE_BYTES: u64 = 64 << 20;
/// Under load it holds mostly rows of the index, which are slow to read back at a start.
const JOURNAL_BYTES: u64 = 64 << 20;
/// Outcomes of this size are worth a file of their own, which spares writing them to the journal.
const OWN_FILE_BYTES: usize = if cfg!(test) { 50_000 } else { 8 << 20 };
const VERSION_KEY: &[u8] = b"version";
const COMPLETE_KEY: &[u8] = b"complete_below";

const TABLES: [Table; 5] = [
    Table::plain("meta"),
    Table::plain("blocks"),
    Table::plain("numbers"),
    Table::append_only("outcomes"),
    Table::plain("index"),
];
/// Format version and completeness.
const META: usize = 0;
/// Block number to [`Summary`].
const BLOCKS: usize = 1;
/// Block hash to number.
const NUMBERS: usize = 2;
/// Block number and chunk number to [`CHUNK`] outcomes.
const OUTCOMES: usize = 3;
/// Transaction hash to block number and index among the block's outcomes.
const INDEX: usize = 4;

/// Outcomes under one key: few enough to decode for one receipt, enough to make keys cheap.
pub const CHUNK: u32 = 64;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("this node does not have block {0} yet; ask another node")]
    Missing(u64),
    #[error("the history has format version {0}, and this program reads version {FORMAT_VERSION}")]
    Version(u32),
    #[error("the history store failed: {0}")]
    Store(#[from] kestrel_disk::Error),
    #[error("a history record is damaged: {0}")]
    Damaged(#[from] postcard::Error),
}

type Result<T> = std::result::Result<T, HistoryError>;

pub struct History {
    store: Store,
    /// Every block below this is stored. Later ones may be too, after a gap.
    complete_below: AtomicU64,
    /// The writer and the backfill both move `complete_below`.
    closing_gap: Mutex<()>,
}

impl History {
    /// A damaged history is thrown away, since all of it can be fetched or derived again.
    pub fn open(folder: &Path) -> Result<Self> {
        let open = || Store::open_with_journal(folder, &TABLES, CACHE_BYTES, JOURNAL_BYTES);
        let store = match open() {
            Err(kestrel_disk::Error::Damaged(cause)) => {
                tracing::warn!(cause, "the history is damaged, and will be fetched again");
                std::fs::remove_dir_all(folder).map_err(kestrel_disk::Error::Io)?;
                open()?
            }
            opened => opened?,
        };
        let mut history = Self { store, complete_below: 0.into(), closing_gap: Mutex::new(()) };
        match history.read::<u32>(META, VERSION_KEY)? {
            None => history.write_meta(VERSION_KEY, &FORMAT_VERSION)?,
            Some(FORMAT_VERSION) => {}
            Some(other) => return Err(HistoryError::Version(other)),
        }
        history.complete_below = history.read(META, COMPLETE_KEY)?.unwrap_or(0).into();
        history.close_gap()?;
        Ok(history)
    }

    /// The first block that is not stored.
    pub fn complete_below(&self) -> u64 {
        self.complete_below.load(Ordering::Acquire)
    }

    /// The highest block that is stored.
    pub fn last(&self) -> Result<Option<u64>> {
        let mut blocks = self.store.range(&self.store.snapshot(), BLOCKS, (Unbounded, Unbounded));
        let last = blocks.next_back().transpose()?;
        let summary = last.map(|(_, bytes)| postcard::from_bytes::<Summary>(&bytes)).transpose()?;
        Ok(summary.map(|summary| summary.header.number))
    }

    pub fn contains(&self, number: u64) -> Result<bool> {
        Ok(self.store.get(&self.store.snapshot(), BLOCKS, &number.to_be_bytes())?.is_some())
    }

    /// Stores and syncs a block with all its outcomes.
    pub fn put(&self, summary: &Summary, outcomes: impl Iterator<Item = Outcome>) -> Result<()> {
        let number = summary.header.number;
        let mut batch = self.store.batch();
        let mut places = Vec::with_capacity(summary.outcomes() as usize);
        let (mut outcomes, mut rows) = (outcomes.peekable(), Vec::new());
        while outcomes.peek().is_some() {
            let first = places.len() as u32;
            let chunk: Vec<Outcome> = outcomes.by_ref().take(CHUNK as usize).collect();
            places.extend(chunk.iter().map(|outcome| outcome.hash).zip(first..));
            rows.push((owned(chunk_key(number, first / CHUNK)), encode(&chunk)));
        }
        assert_eq!(places.len(), summary.outcomes() as usize, "a block is stored whole");
        if rows.iter().map(|(_, chunk)| chunk.len()).sum::<usize>() >= OWN_FILE_BYTES {
            self.store.ingest(OUTCOMES, rows.into_iter().map(|(key, chunk)| (key, Some(chunk))))?;
        } else {
            rows.into_iter().for_each(|(key, chunk)| batch.insert(OUTCOMES, key, chunk));
        }
        // In key order, each insert finds its path through the memtable already in the cache.
        places.sort_unstable();
        for (hash, index) in places {
            batch.insert(INDEX, owned(hash), encode(&(number, index)));
        }
        batch.insert(NUMBERS, owned(summary.header.hash()), encode(&number));
        batch.insert(BLOCKS, owned(number.to_be_bytes()), encode(summary));
        batch.commit()?;
        self.close_gap()
    }

    fn close_gap(&self) -> Result<()> {
        let _only_one = self.closing_gap.lock();
        let before = self.complete_below();
        let mut next = before;
        while self.contains(next)? {
            next += 1;
        }
        if next > before {
            // It only shortens the next start's search, so it need not be written every time.
            if next / 64 > before / 64 {
                self.write_meta(COMPLETE_KEY, &next)?;
            }
            self.complete_below.store(next, Ordering::Release);
        }
        Ok(())
    }

    /// The summary of a block that is known to be final.
    pub fn summary(&self, number: u64) -> Result<Summary> {
        self.read(BLOCKS, number.to_be_bytes())?.ok_or(HistoryError::Missing(number))
    }

    pub fn number_of(&self, block: BlockHash) -> Result<Option<u64>> {
        self.read(NUMBERS, block)
    }

    /// The block that ended a transaction, and its index among that block's outcomes.
    pub fn place_of(&self, tx: TxHash) -> Result<Option<(u64, u32)>> {
        self.read(INDEX, tx)
    }

    /// The outcomes at these indices of a block.
    pub fn outcomes(&self, number: u64, indices: Range<u32>) -> Result<Vec<Outcome>> {
        let mut found = Vec::with_capacity(indices.len());
        for chunk in indices.start / CHUNK..indices.end.div_ceil(CHUNK) {
            let outcomes: Vec<Outcome> = self
                .read(OUTCOMES, chunk_key(number, chunk))?
                .ok_or(HistoryError::Missing(number))?;
            let wanted = (chunk * CHUNK..).zip(outcomes).filter(|(at, _)| indices.contains(at));
            found.extend(wanted.map(|(_, outcome)| outcome));
        }
        Ok(found)
    }

    fn read<T: DeserializeOwned>(&self, table: usize, key: impl AsRef<[u8]>) -> Result<Option<T>> {
        let row = self.store.get(&self.store.snapshot(), table, key.as_ref())?;
        Ok(row.map(|bytes| postcard::from_bytes(&bytes)).transpose()?)
    }

    fn write_meta(&self, key: &'static [u8], value: &impl Serialize) -> Result<()> {
        let mut batch = self.store.batch();
        batch.insert(META, key.into(), encode(value));
        Ok(batch.commit()?)
    }
}

fn owned(key: impl AsRef<[u8]>) -> Slice {
    Slice::new(key.as_ref())
}

fn chunk_key(number: u64, chunk: u32) -> [u8; 12] {
    let mut key = [0; 12];
    key[..8].copy_from_slice(&number.to_be_bytes());
    key[8..].copy_from_slice(&chunk.to_be_bytes());
    key
}

fn encode(value: &impl Serialize) -> Slice {
    let bytes = postcard::to_stdvec(value);
    bytes.expect("history records have no maps or sequences of unknown length").into()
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
    fn a_large_block_cut_off_by_a_crash_is_missing_until_it_is_stored_again() {
        let folder = tempfile::tempdir().unwrap();
        let history = History::open(folder.path()).unwrap();
        put(&history, 0, 1);
        put(&history, 1, 2_000);
        drop(history);
        let journal = folder.path().join("0.jnl");
        let written = std::fs::read(&journal).unwrap();
        let hash = block(1, 1).1[0].hash;
        let mut mentions = (0..written.len()).filter(|at| written[*at..].starts_with(&hash[..]));
        let (in_the_index, again) = (mentions.next().unwrap(), mentions.next());
        assert_eq!(again, None, "the outcomes went through the journal");
        std::fs::write(journal, &written[..in_the_index]).unwrap();

        let history = History::open(folder.path()).unwrap();
        let (summary, outcomes) = block(1, 2_000);
        assert_eq!(history.complete_below(), 1);
        assert_eq!(history.place_of(outcomes[0].hash).unwrap(), None);
        assert_eq!(history.number_of(summary.header.hash()).unwrap(), None);
        put(&history, 1, 2_000);
        put(&history, 2, 100);
        drop(history);

        let history = History::open(folder.path()).unwrap();
        assert_eq!(history.complete_below(), 3);
        assert_eq!(history.place_of(outcomes[1_999].hash).unwrap(), Some((1, 1_999)));
        assert_eq!(history.outcomes(1, 0..2_000).unwrap(), outcomes);
        assert_eq!(history.outcomes(2, 0..100).unwrap(), block(2, 100).1);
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
        history.write_meta(VERSION_KEY, &2u32).unwrap();
        drop(history);
        assert!(matches!(History::open(folder.path()), Err(HistoryError::Version(2))));
    }
}
