//! The tables on disk, as of the last checkpoint.

use std::{
    ops::Bound,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use kestrel_cold::{ColdTables, Places, RunFolder};
use kestrel_disk::{
    Blank, Error, FileSnapshot, Files, Listing, Pool, Slice, Snapshot, Store, Table,
};
use kestrel_net::CallError;
use serde::{Deserialize, Serialize};

use super::{folder::Schema, log::Log, sweep::Sweep, view::Layer};
use crate::{
    Fatal, decode, encode,
    evidence::{Authors, Recoveries, Write},
    quorum::incarnations::Incarnations,
    types::{LogId, StoredMembership},
};

/// Lookups need only filters and indexes here, and the kernel caches the files. But a snapshot or a sweep
/// reads through it too, and so fills it for good: see `journal/a-step-in-the-ledgers-memory.md`.
const CACHE_BYTES: u64 = 64 << 20;
/// The size at which a chunk of a backup is closed.
const CHUNK_BYTES: usize = 1 << 20;

/// No table can have this name, since it is not lower-case letters.
const CHECKPOINT: &str = "#checkpoint";
/// The keys of further rows in that table.
const AUTHORS: &str = "#authors";
const INCARNATIONS: &str = "#incarnations";
const RECOVERIES: &str = "#recoveries";
const LAST_WRITE: &str = "#last-write";
/// The newest rows of unordered tables, as `staged` lays them out.
const PAGES: &str = "#pages";

/// The point in the Raft log that the tables stand at.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub applied: Option<LogId>,
    pub now_ms: u64,
    pub membership: StoredMembership,
    /// This and the rest have rows of their own, which older tables and backups lack.
    #[serde(skip)]
    pub authors: Authors,
    #[serde(skip)]
    pub incarnations: Incarnations,
    #[serde(skip)]
    pub recoveries: Box<Recoveries>,
    #[serde(skip)]
    pub last_write: Option<Write>,
}

/// A piece of a backup. Rows come in order, table by table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Chunk {
    Rows {
        table: usize,
        rows: Vec<(Bytes, Bytes)>,
    },
    /// The copy is whole.
    End(Checkpoint),
}

pub struct Disk {
    store: Arc<Store>,
    pub cold: Arc<ColdTables>,
    pub schema: Schema,
    sweep: Sweep,
    // Last, so that the files are closed before they are deleted.
    home: Home,
}

struct Home {
    path: PathBuf,
    keep: AtomicBool,
}

impl Drop for Home {
    fn drop(&mut self) {
        if !*self.keep.get_mut() {
            // The next start sweeps up whatever this leaves.
            std::fs::remove_dir_all(&self.path).ok();
        }
    }
}

pub fn fatal(path: &Path, error: Error) -> Fatal {
    match error {
        Error::Io(error) => Fatal::io(path, &error),
        Error::Damaged(cause) => Fatal::damaged(path, cause),
        Error::InUse | Error::WriteFailed => {
            Fatal::Disk { path: path.to_owned(), cause: error.to_string() }
        }
    }
}

fn layout(schema: Schema) -> Vec<Table> {
    let mut tables = Vec::from_iter(schema.tables.iter().map(|table| match table {
        _ if schema.append_only.contains(table) => Table::append_only(table.0),
        _ if schema.segmented.contains(table) => Table::segmented(table.0),
        _ => Table::plain(table.0),
    }));
    tables.splice(schema.own_place()..schema.own_place(), [CHECKPOINT, PAGES].map(Table::plain));
    tables
}

/// Tables that wait for another replica's files. They are deleted when dropped.
pub struct BlankDisk {
    store: Blank,
    schema: Schema,
    home: Home,
}

impl BlankDisk {
    pub fn create(path: PathBuf, schema: Schema) -> Result<Self, Error> {
        let home = Home { path, keep: false.into() };
        let store = Blank::create(&home.path, &layout(schema))?;
        Ok(Self { store, schema, home })
    }

    pub fn fill(
        self,
        listing: &Listing,
        pool: &Pool,
        runs: &Arc<RunFolder>,
    ) -> Result<Disk, Error> {
        let Self { store, schema, home } = self;
        Disk::of(store.fill(listing, pool, CACHE_BYTES), (schema, runs), home)
    }
}

impl Disk {
    pub fn open(path: PathBuf, schema: Schema, runs: &Arc<RunFolder>) -> Result<Self, Fatal> {
        let store = Store::open(&path, &layout(schema), CACHE_BYTES);
        let home = Home { path: path.clone(), keep: true.into() };
        Self::of(store, (schema, runs), home).map_err(|error| fatal(&path, error))
    }

    /// Empty tables at an unused path, which are deleted when dropped unless they are kept.
    pub fn create(path: PathBuf, schema: Schema, runs: &Arc<RunFolder>) -> Result<Self, Fatal> {
        let store = Store::create(&path, &layout(schema), CACHE_BYTES);
        let home = Home { path: path.clone(), keep: false.into() };
        Self::of(store, (schema, runs), home).map_err(|error| fatal(&path, error))
    }

    fn of(
        store: Result<Store, Error>,
        (schema, runs): (Schema, &Arc<RunFolder>),
        home: Home,
    ) -> Result<Self, Error> {
        let cold = schema.cold.iter().map(|table| (*table, schema.place(*table))).collect();
        let (store, places) = (Arc::new(store?), Places { cold, list: 0, own: schema.own_place() });
        let cold = ColdTables::open(store.clone(), runs.clone(), places).map_err(Error::Io)?.into();
        Ok(Self { store, cold, schema, sweep: Sweep::default(), home })
    }

    pub fn path(&self) -> &Path {
        &self.home.path
    }

    /// Sets whether the files outlive the last reader.
    pub fn keep(&self, keep: bool) {
        self.home.keep.store(keep, Ordering::Relaxed);
    }

    pub fn size_bytes(&self) -> u64 {
        self.store.size_bytes()
    }

    pub fn report_memory(&self) {
        metrics::gauge!("kestrel_raft_tables_cached_bytes").set(self.store.cached_bytes() as f64);
        metrics::gauge!("kestrel_raft_tables_buffered_bytes")
            .set(self.store.buffered_bytes() as f64);
    }

    pub fn snapshot(&self) -> Snapshot {
        self.store.snapshot()
    }

    pub fn files(&self) -> Result<Files, CallError> {
        self.or_decline(self.store.files())
    }

    pub fn check_journals(&self) -> Result<(), CallError> {
        self.or_decline(self.store.check_journals(self.path()))
    }

    pub fn check_last_loans(&self) -> Result<(), Fatal> {
        self.store.check_last_loans().map_err(|error| fatal(self.path(), error))
    }

    pub fn check_small_files(&self) -> Result<(), CallError> {
        self.or_decline(self.store.check_small_files())
    }

    /// The last checkpoint, as files.
    pub fn file_snapshot(&self) -> Result<FileSnapshot, CallError> {
        self.or_decline(self.store.file_snapshot())
    }

    /// For work that only a copy or a backup needs. Proven damage stops the replica, and any other
    /// error fails just that work.
    pub fn or_decline<T>(&self, result: Result<T, Error>) -> Result<T, CallError> {
        result.map_err(|error| match error {
            Error::Damaged(_) => fatal(self.path(), error).stop(),
            _ => CallError::Unavailable(format!("cannot use {}: {error}", self.path().display())),
        })
    }

    pub fn or_stop<T>(&self, result: Result<T, Error>) -> T {
        result.unwrap_or_else(|error| fatal(self.path(), error).stop())
    }

    pub fn pages(&self) -> usize {
        self.schema.own_place() + 1
    }

    /// The tables that a backup has rows of.
    fn backed_up(&self) -> impl Iterator<Item = usize> {
        (0..self.schema.tables.len() + 2).filter(|place| *place != self.schema.own_place())
    }

    pub fn checkpoint(&self, at: &Snapshot) -> Checkpoint {
        let row = |key: &str| self.get(at, self.schema.own_place(), key.as_bytes());
        let authors = row(AUTHORS).map(|row| decode(&row)).unwrap_or_default();
        let incarnations = row(INCARNATIONS).map(|row| decode(&row)).unwrap_or_default();
        let recoveries = row(RECOVERIES).map(|row| decode(&row)).unwrap_or_default();
        let rest: Checkpoint = row(CHECKPOINT).map(|row| decode(&row)).unwrap_or_default();
        let at_latest = rest.applied.map(|entry| Write { entry, clock_ms: rest.now_ms });
        let last_write = row(LAST_WRITE).map_or(at_latest, |row| decode(&row));
        Checkpoint { authors, incarnations, recoveries, last_write, ..rest }
    }

    pub fn get(&self, at: &Snapshot, table: usize, key: &[u8]) -> Option<Slice> {
        self.or_stop(self.store.get(at, table, key))
    }

    pub fn range(
        &self,
        at: &Snapshot,
        table: usize,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
    ) -> impl Iterator<Item = (Slice, Slice)> + use<'_> {
        self.store.rows(at, table, bounds).map(|row| self.or_stop(row))
    }

    /// Writes and syncs a checkpoint, whole or not at all. What the `log` has is not written again.
    pub fn write(
        &self,
        layer: &Layer,
        checkpoint: &Checkpoint,
        log: Option<&Log>,
    ) -> Result<(), Fatal> {
        let mut batch = self.store.batch();
        for (table, key, value) in layer.writes() {
            let loan = log
                .filter(|_| !layer.in_log.is_empty())
                .and_then(|log| log.lend(*layer.in_log.get(&(table, key.clone()))?));
            match (value, loan) {
                (Some(value), Some(loan)) => batch.insert_lent(table, key, value.clone(), loan),
                (Some(value), None) => batch.insert(table, key.clone(), value.clone()),
                (None, _) => batch.remove(table, key.clone()),
            }
        }
        let own = self.schema.own_place();
        batch.insert(own, CHECKPOINT.into(), Slice::new(&encode(checkpoint)));
        batch.insert(own, AUTHORS.into(), Slice::new(&encode(&checkpoint.authors)));
        batch.insert(own, INCARNATIONS.into(), Slice::new(&encode(&checkpoint.incarnations)));
        batch.insert(own, RECOVERIES.into(), Slice::new(&encode(&checkpoint.recoveries)));
        batch.insert(own, LAST_WRITE.into(), Slice::new(&encode(&checkpoint.last_write)));
        batch.commit().map_err(|error| fatal(self.path(), error))?;
        for (table, full) in &layer.full {
            let filed = self.store.ingest(*table, full.read().sorted());
            filed.map_err(|error| fatal(self.path(), error))?;
        }
        if let Some((table, end)) = &layer.expired {
            self.sweep
                .expire(&self.store, *table, end)
                .map_err(|error| fatal(self.path(), error))?;
        }
        let mut retired = layer.retired.iter();
        let swept =
            retired.try_for_each(|table| self.sweep.step(&self.store, *table, self.pages()));
        swept.map_err(|error| fatal(self.path(), error))
    }

    /// Hands `sink` a copy of the checkpoint `at`, until it returns an error. If a row cannot be read,
    /// the copy breaks off before its end. A copy that is `partly` in the archive already has one table
    /// from some key on, and only the list of the runs.
    pub fn export<E>(
        &self,
        at: &Snapshot,
        partly: Option<(usize, &[u8])>,
        mut sink: impl FnMut(Chunk) -> Result<(), E>,
    ) -> Result<(), E> {
        for table in self.backed_up() {
            let from = partly.filter(|(place, _)| *place == table);
            let from = from.map_or(Bound::Unbounded, |(_, key)| Bound::Included(key));
            let (mut rows, mut bytes) = (Vec::new(), 0);
            let stored = match partly {
                Some(_) => self.store.rows(at, table, (from, Bound::Unbounded)),
                None => self.cold.thawed(at, table),
            };
            for row in stored {
                let row = self.or_decline(row);
                let row = row.inspect_err(|error| tracing::warn!(%error, "a backup breaks off"));
                let Ok((key, value)) = row else { return Ok(()) };
                bytes += key.len() + value.len();
                rows.push((Bytes::from_owner(key), Bytes::from_owner(value)));
                if bytes >= CHUNK_BYTES {
                    bytes = 0;
                    sink(Chunk::Rows { table, rows: std::mem::take(&mut rows) })?;
                }
            }
            if !rows.is_empty() {
                sink(Chunk::Rows { table, rows })?;
            }
        }
        sink(Chunk::End(self.checkpoint(at)))
    }

    pub fn ingest(
        &self,
        table: usize,
        rows: impl Iterator<Item = (Bytes, Bytes)>,
    ) -> Result<(), Fatal> {
        let rows = rows.map(|(key, value)| (Slice::new(&key), Some(Slice::new(&value))));
        self.store.ingest(table, rows).map_err(|error| fatal(self.path(), error))
    }

    /// Fills empty tables from a copy. `None` if the copy breaks off before its end.
    pub fn import(&self, chunks: impl Iterator<Item = Chunk>) -> Result<Option<Checkpoint>, Fatal> {
        let mut chunks = chunks.peekable();
        for index in self.backed_up() {
            let of_table =
                |chunk: &Chunk| matches!(chunk, Chunk::Rows { table, .. } if *table == index);
            let rows = std::iter::from_fn(|| match chunks.next_if(of_table)? {
                Chunk::Rows { rows, .. } => Some(rows),
                Chunk::End(_) => None,
            });
            self.ingest(index, rows.flatten())?;
        }
        let Some(Chunk::End(checkpoint)) = chunks.next() else { return Ok(None) };
        self.write(&Layer::default(), &checkpoint, None)?;
        self.cold.load().map_err(|error| Fatal::io(self.path(), &error))?;
        Ok(Some(checkpoint))
    }
}
