//! Ordered tables on disk that open whole or not at all.
//!
//! # Invariants
//!
//! - A batch is atomic across tables, and synced before [`Batch::commit`] returns.
//! - [`Store::open`] gives the state after some batch, with every earlier batch in every table, or
//!   fails with [`Error::Damaged`].
//! - A copy, made by [`Store::file_snapshot`], a [`Pool`] and [`Blank::fill`], is such a state too.
//!   Each of its bytes is checked against a checksum from when the source first wrote it.
//!
//! # Crash recovery
//!
//! A start trusts nothing in the page cache: see `reopen`.
//!
//! fjall replays its journals, and takes anything that it cannot parse for a torn end, even in the
//! middle of an old journal. Tables are flushed at different times, so damage could leave a hole in
//! one, or leave one ahead of the rest. The marks in `batch_marks` show both.

mod batch_marks;
mod error;
mod file_snapshot;
mod files;
mod pool;
mod reopen;
mod table;
#[cfg(test)]
mod tests;

use std::ops::Bound;
use std::path::Path;

use fjall::{Database, Keyspace, OwnedWriteBatch, PersistMode, Readable};
use parking_lot::RwLock;

use batch_marks::{BatchMarks, KEYS_END};
pub use error::Error;
pub use file_snapshot::{Blank, FileSnapshot, Listing};
pub use files::{FileId, FileReader, Files};
/// A key or a value. Up to 20 bytes lie inline, so a small row costs no allocation, and most
/// comparisons follow no pointer.
pub use fjall::Slice;
pub use pool::{Arriving, Pool};
pub use reopen::{rewrite, sync_folder};
pub use table::Table;

/// Bounds what a start has to read back.
const JOURNAL_BYTES: u64 = 128 << 20;
/// fjall's first worker only flushes, and spins for as long as a compaction waits for another.
const WORKERS: usize = 4;

/// Tables are named by their place in the list given to [`Store::open`]. A key must not start with
/// 40 bytes of 0xff.
pub struct Store {
    /// Taken between two batches. fjall lets a snapshot into the batch that it is applying if a
    /// flush or a compaction ends meanwhile.
    latest: RwLock<fjall::Snapshot>,
    tables: Vec<Keyspace>,
    batch_marks: BatchMarks,
    db: Database,
}

/// Every table as it was at one moment.
#[derive(Clone)]
pub struct Snapshot(fjall::Snapshot);

pub struct Batch<'a> {
    store: &'a Store,
    writes: OwnedWriteBatch,
    is_touched: Vec<bool>,
}

impl Store {
    /// Opens or makes the store. A later release may add tables at the end of the list.
    pub fn open(path: &Path, tables: &[Table], cache_bytes: u64) -> Result<Self, Error> {
        Self::open_with_journal(path, tables, cache_bytes, JOURNAL_BYTES)
    }

    /// A smaller journal, down to 64 MiB, means a quicker start and more flushes.
    pub fn open_with_journal(
        path: &Path,
        tables: &[Table],
        cache_bytes: u64,
        journal_bytes: u64,
    ) -> Result<Self, Error> {
        reopen::prepare(path)?;
        file_snapshot::check_versions(path)?;
        let db = Database::builder(path)
            .cache_size(cache_bytes)
            .max_journaling_size(journal_bytes)
            // Large rows are mostly hashes and signatures.
            .journal_compression(fjall::CompressionType::None)
            .worker_threads(WORKERS)
            .open()?;
        let open = |table: &Table| db.keyspace(table.name, || table.options());
        let tables: Vec<_> = tables.iter().map(open).collect::<fjall::Result<_>>()?;
        let batch_marks = BatchMarks::check(open(&Table::plain(batch_marks::TABLE))?, &tables)?;
        reopen::sync_new_folders(path)?;
        Ok(Self { latest: RwLock::new(db.snapshot()), tables, batch_marks, db })
    }

    /// The named tables, and the batch marks'.
    fn keyspaces(&self) -> impl Iterator<Item = &Keyspace> {
        self.tables.iter().chain([&self.batch_marks.record])
    }

    pub fn size_bytes(&self) -> u64 {
        self.tables.iter().map(Keyspace::disk_space).sum()
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.latest.read().clone())
    }

    pub fn get(&self, at: &Snapshot, table: usize, key: &[u8]) -> Result<Option<Slice>, Error> {
        Ok(at.0.get(&self.tables[table], key)?)
    }

    pub fn range(
        &self,
        at: &Snapshot,
        table: usize,
        (from, to): (Bound<&[u8]>, Bound<&[u8]>),
    ) -> impl DoubleEndedIterator<Item = Result<(Slice, Slice), Error>> + use<> {
        let to = if to == Bound::Unbounded { Bound::Excluded(KEYS_END.as_slice()) } else { to };
        at.0.range::<&[u8], _>(&self.tables[table], (from, to)).map(|row| Ok(row.into_inner()?))
    }

    pub fn batch(&self) -> Batch<'_> {
        let writes = self.db.batch().durability(Some(PersistMode::SyncData));
        Batch { store: self, writes, is_touched: vec![false; self.tables.len()] }
    }

    /// Writes to one table, whole or not at all, much faster than batches would. The rows come in
    /// order of key, and `None` deletes one.
    pub fn ingest(
        &self,
        table: usize,
        rows: impl Iterator<Item = (Slice, Option<Slice>)>,
    ) -> Result<(), Error> {
        let mut ingestion = self.tables[table].start_ingestion()?;
        rows.chain([self.batch_marks.ingestion_mark()]).try_for_each(
            |(key, value)| match value {
                Some(value) => ingestion.write(key, value),
                None => ingestion.write_tombstone(key),
            },
        )?;
        if self.tables[table].is_kv_separated() {
            // Every blob file has its name by now. fjall would sync the files, and not their folder.
            sync_folder(&self.tables[table].path().join(file_snapshot::BLOBS))?;
        }
        ingestion.finish()?;
        let mut marks = self.batch();
        // Further marks would show nothing more, and each would become a file to compact.
        marks.is_touched[table] = !self.batch_marks.has_marked(table);
        marks.commit()
    }
}

impl Batch<'_> {
    pub fn insert(&mut self, table: usize, key: Slice, value: Slice) {
        self.is_touched[table] = true;
        self.writes.insert(&self.store.tables[table], key, value);
    }

    pub fn remove(&mut self, table: usize, key: Slice) {
        self.is_touched[table] = true;
        self.writes.remove(&self.store.tables[table], key);
    }

    pub fn commit(self) -> Result<(), Error> {
        let Store { latest, tables, batch_marks, db } = self.store;
        let _paused = batch_marks.commit(self.writes, tables, &self.is_touched)?;
        *latest.write() = db.snapshot();
        Ok(())
    }
}
