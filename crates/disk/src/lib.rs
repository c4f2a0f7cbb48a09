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
mod buffers;
mod error;
mod file_snapshot;
mod files;
mod pool;
mod reclaim;
mod reopen;
mod segments;
mod small_files;
mod table;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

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
pub use reopen::{SECTOR_BYTES, rewrite, sync_folder};
pub use segments::Loan;
use segments::{Changes, Readers, Segments};
use small_files::Settings;
pub use table::{Kind, Table};

/// Bounds what a start has to read back.
const JOURNAL_BYTES: u64 = 128 << 20;
/// fjall's first worker only flushes, and spins for as long as a compaction waits for another.
const WORKERS: usize = 4;
/// What one batch takes of the rows that are ingested into a segmented table.
const INGESTED_BATCH_BYTES: usize = 16 << 20;

/// Tables are named by their place in the list given to [`Store::open`]. A key must not start with
/// 40 bytes of 0xff.
pub struct Store {
    /// Taken between two batches. fjall lets a snapshot into the batch that it is applying if a
    /// flush or a compaction ends meanwhile.
    latest: RwLock<Snapshot>,
    tables: Vec<Keyspace>,
    segments: BTreeMap<usize, Segments>,
    batch_marks: BatchMarks,
    settings: Settings,
    db: Database,
}

/// Every table as it was at one moment.
#[derive(Clone)]
pub struct Snapshot {
    rows: fjall::Snapshot,
    readers: Arc<Readers>,
}

pub struct Batch<'a> {
    store: &'a Store,
    writes: OwnedWriteBatch,
    segments: BTreeMap<usize, Changes>,
    is_touched: Vec<bool>,
}

impl Store {
    /// Opens or makes the store. A later release may add tables at the end of the list.
    pub fn open(path: &Path, tables: &[Table], cache_bytes: u64) -> Result<Self, Error> {
        Self::open_with_journal(path, tables, cache_bytes, JOURNAL_BYTES)
    }

    /// Makes a store at a new path, which must never be opened again unless this has returned.
    ///
    /// fjall makes one table after another, with about twenty syncs each. Those are left out, and
    /// the finished files are synced side by side.
    pub fn create(path: &Path, tables: &[Table], cache_bytes: u64) -> Result<Self, Error> {
        if path.try_exists()? {
            return Err(Error::Io(std::io::ErrorKind::AlreadyExists.into()));
        }
        let store = kestrel_faults::without_syncs(|| Self::open(path, tables, cache_bytes))?;
        reopen::sync_tree(path)?;
        Ok(store)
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
        let recover = || {
            Database::builder(path)
                .cache_size(cache_bytes)
                .max_journaling_size(journal_bytes)
                // Large rows are mostly hashes and signatures.
                .journal_compression(fjall::CompressionType::None)
                .worker_threads(WORKERS)
                .open()
        };
        let db = match recover() {
            Err(fjall::Error::JournalRecovery(_)) if reopen::cut_torn_batch(path)? => recover(),
            recovered => recovered,
        }?;
        let open = |table: &Table| db.keyspace(table.name, || table.options());
        let segmented = (0..tables.len()).filter(|index| tables[*index].kind == Kind::Segmented);
        let tables: Vec<_> = tables.iter().map(open).collect::<fjall::Result<_>>()?;
        let batch_marks = BatchMarks::check(open(&Table::plain(batch_marks::TABLE))?, &tables)?;
        let latest = Snapshot { rows: db.snapshot(), readers: Arc::default() };
        let open = |index: usize| Ok((index, Segments::open(tables[index].clone(), &latest.rows)?));
        let segments = segmented.map(open).collect::<Result<_, Error>>()?;
        reopen::sync_new_folders(path)?;
        let settings = Settings::read(path)?;
        Ok(Self { latest: RwLock::new(latest), tables, segments, batch_marks, settings, db })
    }

    /// The named tables, and the batch marks'.
    fn keyspaces(&self) -> impl Iterator<Item = &Keyspace> {
        self.tables.iter().chain([&self.batch_marks.record])
    }

    pub fn size_bytes(&self) -> u64 {
        let segments = self.segments.values().map(Segments::size_bytes);
        self.tables.iter().map(Keyspace::disk_space).chain(segments).sum()
    }

    /// What one table's files take, unless it is segmented.
    pub fn table_bytes(&self, table: usize) -> u64 {
        self.tables[table].disk_space()
    }

    /// The memory of the blocks that have been read and kept.
    pub fn cached_bytes(&self) -> u64 {
        self.db.cache_size()
    }

    /// The memory of the rows that are yet to be written to the tables' files.
    pub fn buffered_bytes(&self) -> u64 {
        self.db.write_buffer_size()
    }

    pub fn snapshot(&self) -> Snapshot {
        self.latest.read().clone()
    }

    pub fn get(&self, at: &Snapshot, table: usize, key: &[u8]) -> Result<Option<Slice>, Error> {
        Ok(at.rows.get(&self.tables[table], key)?)
    }

    pub fn range(
        &self,
        at: &Snapshot,
        table: usize,
        (from, to): (Bound<&[u8]>, Bound<&[u8]>),
    ) -> impl DoubleEndedIterator<Item = Result<(Slice, Slice), Error>> + use<> {
        // A bound may be made from a client's input, and must not reach the marks.
        let end = KEYS_END.as_slice();
        let from = from.map(|key| key.min(end));
        let to =
            if to == Bound::Unbounded { Bound::Excluded(end) } else { to.map(|key| key.min(end)) };
        at.rows.range::<&[u8], _>(&self.tables[table], (from, to)).map(|row| Ok(row.into_inner()?))
    }

    /// As [`Store::range`], forwards only, for a table of any kind.
    pub fn rows(
        &self,
        at: &Snapshot,
        table: usize,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
    ) -> Box<dyn Iterator<Item = Result<(Slice, Slice), Error>> + '_> {
        match self.segments.get(&table) {
            Some(segments) => Box::new(segments.range(at, bounds)),
            None => Box::new(self.range(at, table, bounds)),
        }
    }

    pub fn batch(&self) -> Batch<'_> {
        let writes = self.db.batch().durability(Some(PersistMode::SyncData));
        let is_touched = vec![false; self.tables.len()];
        Batch { store: self, writes, segments: BTreeMap::new(), is_touched }
    }

    /// Writes to one table, whole or not at all, much faster than batches would. The rows come in
    /// order of key, and `None` deletes one. A segmented table takes them in several batches.
    pub fn ingest(
        &self,
        table: usize,
        rows: impl Iterator<Item = (Slice, Option<Slice>)>,
    ) -> Result<(), Error> {
        if self.segments.contains_key(&table) {
            return self.ingest_in_batches(table, rows);
        }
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

    fn ingest_in_batches(
        &self,
        table: usize,
        rows: impl Iterator<Item = (Slice, Option<Slice>)>,
    ) -> Result<(), Error> {
        let (mut batch, mut bytes) = (self.batch(), 0);
        for (key, value) in rows {
            bytes += value.as_ref().map_or(0, |value| value.len());
            match value {
                Some(value) => batch.insert(table, key, value),
                None => batch.remove(table, key),
            }
            if bytes >= INGESTED_BATCH_BYTES {
                std::mem::replace(&mut batch, self.batch()).commit()?;
                bytes = 0;
            }
        }
        batch.commit()
    }
}

impl Batch<'_> {
    pub fn insert(&mut self, table: usize, key: Slice, value: Slice) {
        self.is_touched[table] = true;
        match self.store.segments.contains_key(&table) {
            true => self.segments.entry(table).or_default().append(&key, value, None),
            false => self.writes.insert(&self.store.tables[table], key, value),
        }
    }

    /// Adds a row to a segmented table, without writing the end of it that `loan` has.
    pub fn insert_lent(&mut self, table: usize, key: &[u8], value: Slice, loan: Loan) {
        self.is_touched[table] = true;
        self.segments.entry(table).or_default().append(key, value, Some(loan));
    }

    pub fn remove(&mut self, table: usize, key: Slice) {
        self.is_touched[table] = true;
        match self.store.segments.contains_key(&table) {
            true => self.segments.entry(table).or_default().drop_segment(&key),
            false => self.writes.remove(&self.store.tables[table], key),
        }
    }

    /// Batches that write to one segmented table must commit one after another.
    pub fn commit(mut self) -> Result<(), Error> {
        let Store { latest, tables, segments, batch_marks, db, .. } = self.store;
        let mut dropped = Vec::new();
        for (table, changes) in self.segments {
            dropped.extend(segments[&table].write(changes, &mut self.writes)?);
        }
        let _paused = batch_marks.commit(self.writes, tables, &self.is_touched)?;
        let mut latest = latest.write();
        *latest = Snapshot { rows: db.snapshot(), readers: latest.readers.after_dropping(dropped) };
        drop(latest);
        self.store.keyspaces().try_for_each(buffers::flush_if_outgrown)
    }
}
