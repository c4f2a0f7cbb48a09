//! The tables. One atomic batch stores a block's summary and whatever else leads to it, so a reader
//! finds all of it or none. A large block's outcomes are synced just before, and are unreachable
//! until then. After a crash in between, the block is missing, and is stored again over them.

mod migrate;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    ops::{Bound::Unbounded, Range},
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use kestrel_disk::{Batch, Slice, Store, Table};
use kestrel_protocol::{BlockHash, TxHash, result::Outcome};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Summary;
use crate::read::legs::{LegId, legs_of};

const FORMAT_VERSION: u32 = 2;
const CACHE_BYTES: u64 = 64 << 20;
/// Under load it holds mostly rows of the index, which are slow to read back at a start.
const JOURNAL_BYTES: u64 = 64 << 20;
/// Outcomes of this size are worth a file of their own, which spares writing them to the journal.
const OWN_FILE_BYTES: usize = if cfg!(test) { 50_000 } else { 8 << 20 };
const VERSION_KEY: &[u8] = b"version";
const COMPLETE_KEY: &[u8] = b"complete_below";

const TABLES: [Table; 7] = [
    Table::plain("meta"),
    Table::plain("blocks"),
    Table::plain("numbers"),
    Table::append_only("outcomes"),
    Table::plain("index"),
    Table::plain("summaries"),
    Table::plain("legs"),
];
/// Format version and completeness.
const META: usize = 0;
/// The summaries of format 1. It is empty once they have been migrated.
const OLD_SUMMARIES: usize = 1;
/// Block hash to number.
const NUMBERS: usize = 2;
/// Block number and chunk number to [`CHUNK`] outcomes.
const OUTCOMES: usize = 3;
/// Transaction hash to the [`Place`] of its earliest stored outcome.
const INDEX: usize = 4;
/// Block number to [`Summary`].
const SUMMARIES: usize = 5;
/// A leg's ID and kind to [`LegPlace`]. Anybody can claim a deposit under a withdrawal's ID.
const LEGS: usize = 6;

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

type Legs = BTreeMap<[u8; 33], LegPlace>;
type Result<T> = std::result::Result<T, HistoryError>;

/// Where an outcome lies: its block, and its index among that block's outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub number: u64,
    pub index: u32,
}

/// The outcome that settled a leg, or else the latest that asked for it. The greater one wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LegPlace {
    pub is_settled: bool,
    pub place: Place,
}

pub struct History {
    store: Store,
    /// A withdrawal's ID depends on it.
    chain_id: u64,
    /// Every block below this is stored. Later ones may be too, after a gap.
    complete_below: AtomicU64,
    /// The writer and the backfill both store blocks, and each reads index rows before it writes.
    storing: Mutex<()>,
}

impl History {
    /// A damaged history is thrown away, since all of it can be fetched or derived again.
    pub fn open(folder: &Path, chain_id: u64) -> Result<Self> {
        let open = || Store::open_with_journal(folder, &TABLES, CACHE_BYTES, JOURNAL_BYTES);
        let store = match open() {
            Err(kestrel_disk::Error::Damaged(cause)) => {
                tracing::warn!(cause, "the history is damaged, and will be fetched again");
                std::fs::remove_dir_all(folder).map_err(kestrel_disk::Error::Io)?;
                open()?
            }
            opened => opened?,
        };
        let mut history =
            Self { store, chain_id, complete_below: 0.into(), storing: Mutex::new(()) };
        match history.read::<u32>(META, VERSION_KEY)? {
            None | Some(1) => history.write_meta(VERSION_KEY, &FORMAT_VERSION)?,
            Some(FORMAT_VERSION) => {}
            Some(other) => return Err(HistoryError::Version(other)),
        }
        history.migrate()?;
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
        let mut blocks =
            self.store.range(&self.store.snapshot(), SUMMARIES, (Unbounded, Unbounded));
        let last = blocks.next_back().transpose()?;
        let summary = last.map(|(_, bytes)| postcard::from_bytes::<Summary>(&bytes)).transpose()?;
        Ok(summary.map(|summary| summary.header.number))
    }

    pub fn contains(&self, number: u64) -> Result<bool> {
        Ok(self.store.get(&self.store.snapshot(), SUMMARIES, &number.to_be_bytes())?.is_some())
    }

    /// Stores and syncs a block with all its outcomes. Blocks may come in any order.
    pub fn put(&self, summary: &Summary, outcomes: impl Iterator<Item = Outcome>) -> Result<()> {
        let _only_one = self.storing.lock();
        let number = summary.header.number;
        let mut batch = self.store.batch();
        let mut places = Vec::with_capacity(summary.outcomes() as usize);
        let (mut outcomes, mut rows, mut legs) = (outcomes.peekable(), Vec::new(), BTreeMap::new());
        while outcomes.peek().is_some() {
            let first = places.len() as u32;
            let chunk: Vec<Outcome> = outcomes.by_ref().take(CHUNK as usize).collect();
            places.extend(chunk.iter().map(|outcome| outcome.hash).zip(first..));
            self.find_legs(Place { number, index: first }, &chunk, &mut legs);
            rows.push((owned(chunk_key(number, first / CHUNK)), encode(&chunk)));
        }
        assert_eq!(places.len(), summary.outcomes() as usize, "a block is stored whole");
        if rows.iter().map(|(_, chunk)| chunk.len()).sum::<usize>() >= OWN_FILE_BYTES {
            self.store.ingest(OUTCOMES, rows.into_iter().map(|(key, chunk)| (key, Some(chunk))))?;
        } else {
            rows.into_iter().for_each(|(key, chunk)| batch.insert(OUTCOMES, key, chunk));
        }
        self.index_hashes(summary, places, &mut batch)?;
        self.index_legs(legs, &mut batch)?;
        batch.insert(NUMBERS, owned(summary.header.hash()), encode(&number));
        batch.insert(SUMMARIES, owned(number.to_be_bytes()), encode(summary));
        batch.commit()?;
        self.close_gap()
    }

    /// Keeps each hash at its earliest outcome. An included transaction has no earlier one.
    fn index_hashes(
        &self,
        summary: &Summary,
        mut places: Vec<(TxHash, u32)>,
        batch: &mut Batch,
    ) -> Result<()> {
        // In key order, each insert finds its path through the memtable already in the cache.
        places.sort_unstable();
        places.dedup_by_key(|(hash, _)| *hash);
        for (hash, index) in places {
            let place = Place { number: summary.header.number, index };
            if index < summary.included || self.place_of(hash)?.is_none_or(|old| place < old) {
                batch.insert(INDEX, owned(hash), encode(&place));
            }
        }
        Ok(())
    }

    /// Adds the legs that consecutive outcomes made or asked for.
    fn find_legs(&self, first: Place, outcomes: &[Outcome], found: &mut Legs) {
        for (index, outcome) in (first.index..).zip(outcomes) {
            let is_settled = outcome.ending.executed().is_some_and(|ran| ran.success);
            let new = LegPlace { is_settled, place: Place { index, ..first } };
            for leg in legs_of(self.chain_id, outcome) {
                found
                    .entry(leg_key((leg.kind, leg.id)))
                    .and_modify(|old| *old = new.max(*old))
                    .or_insert(new);
            }
        }
    }

    fn index_legs(&self, legs: Legs, batch: &mut Batch) -> Result<()> {
        for (key, new) in legs {
            if new.is_settled || self.read(LEGS, key)?.is_none_or(|old: LegPlace| old < new) {
                batch.insert(LEGS, owned(key), encode(&new));
            }
        }
        Ok(())
    }

    fn close_gap(&self) -> Result<()> {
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
        self.read(SUMMARIES, number.to_be_bytes())?.ok_or(HistoryError::Missing(number))
    }

    pub fn number_of(&self, block: BlockHash) -> Result<Option<u64>> {
        self.read(NUMBERS, block)
    }

    /// A transaction's earliest outcome among the stored blocks.
    pub fn place_of(&self, tx: TxHash) -> Result<Option<Place>> {
        self.read(INDEX, tx)
    }

    pub fn place_of_leg(&self, leg: LegId) -> Result<Option<LegPlace>> {
        self.read(LEGS, leg_key(leg))
    }

    pub fn outcome(&self, Place { number, index }: Place) -> Result<Outcome> {
        self.outcomes(number, index..index + 1)?.pop().ok_or(HistoryError::Missing(number))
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

fn leg_key((kind, id): LegId) -> [u8; 33] {
    let mut key = [kind as u8; 33];
    key[..32].copy_from_slice(&id.0);
    key
}

fn encode(value: &impl Serialize) -> Slice {
    let bytes = postcard::to_stdvec(value);
    bytes.expect("history records have no maps or sequences of unknown length").into()
}
