//! The tables on disk, as of the last checkpoint.

use std::{
    ops::Bound,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use fjall::{
    Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Snapshot,
    config::PartitioningPolicy,
};
use serde::{Deserialize, Serialize};

use super::{folder::Schema, view::Layer};
use crate::{
    Fatal, decode, encode,
    types::{LogId, StoredMembership},
};

const CACHE_BYTES: u64 = 256 << 20;
/// Bounds what a start has to read back.
const JOURNAL_BYTES: u64 = 128 << 20;
const MEMTABLE_BYTES: u64 = 32 << 20;
/// The size at which a chunk of a copy is closed.
const CHUNK_BYTES: usize = 1 << 20;

/// No table can have this name, since it is not lower-case letters.
const CHECKPOINT: &str = "#checkpoint";

/// The point in the Raft log that the tables stand at.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub applied: Option<LogId>,
    pub now_ms: u64,
    pub membership: StoredMembership,
}

/// A piece of a copy of the tables. Rows come in order, table by table.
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
    tables: Vec<Keyspace>,
    checkpoint: Keyspace,
    db: Database,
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

fn fatal(path: &Path, error: fjall::Error) -> Fatal {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
            Fatal::io(path, &error)
        }
        fjall::Error::Locked => {
            Fatal::Disk { path: path.to_owned(), cause: "a running node is using it".into() }
        }
        fjall::Error::Poisoned => {
            Fatal::Disk { path: path.to_owned(), cause: "a write failed; is it full?".into() }
        }
        other => Fatal::damaged(path, other),
    }
}

/// A whole file's filter outgrows a shard of the cache at a few million keys, and is then read
/// from the file for every lookup. So filters and indexes are split below the first level.
fn options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_BYTES)
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
}

impl Disk {
    pub fn open(path: PathBuf, schema: Schema) -> Result<Self, Fatal> {
        let open = || {
            let db = Database::builder(&path)
                .cache_size(CACHE_BYTES)
                .max_journaling_size(JOURNAL_BYTES)
                .worker_threads(2)
                .open()?;

            let tables = schema.tables.iter().map(|table| db.keyspace(table.0, options));
            let tables = tables.collect::<fjall::Result<_>>()?;
            Ok((tables, db.keyspace(CHECKPOINT, options)?, db))
        };
        let (tables, checkpoint, db) = open().map_err(|error| fatal(&path, error))?;
        Ok(Self { tables, checkpoint, db, home: Home { path, keep: true.into() } })
    }

    pub fn path(&self) -> &Path {
        &self.home.path
    }

    /// Sets whether the files outlive the last reader.
    pub fn keep(&self, keep: bool) {
        self.home.keep.store(keep, Ordering::Relaxed);
    }

    pub fn size_bytes(&self) -> u64 {
        self.tables.iter().map(Keyspace::disk_space).sum()
    }

    pub fn snapshot(&self) -> Snapshot {
        self.db.snapshot()
    }

    fn or_stop<T>(&self, result: fjall::Result<T>) -> T {
        result.unwrap_or_else(|error| fatal(self.path(), error).stop())
    }

    pub fn checkpoint(&self, at: &Snapshot) -> Checkpoint {
        let record = self.or_stop(at.get(&self.checkpoint, CHECKPOINT));
        record.map(|record| decode(&record)).unwrap_or_default()
    }

    pub fn get(&self, at: &Snapshot, table: usize, key: &[u8]) -> Option<Bytes> {
        self.or_stop(at.get(&self.tables[table], key)).map(Bytes::from)
    }

    pub fn range(
        &self,
        at: &Snapshot,
        table: usize,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
    ) -> impl Iterator<Item = (Bytes, Bytes)> + use<'_> {
        at.range::<&[u8], _>(&self.tables[table], bounds).map(|row| {
            let (key, value) = self.or_stop(row.into_inner());
            (key.into(), value.into())
        })
    }

    /// Writes and syncs a checkpoint, whole or not at all.
    pub fn write(&self, layer: &Layer, checkpoint: &Checkpoint) -> Result<(), Fatal> {
        let mut batch = self.db.batch().durability(Some(PersistMode::SyncData));
        for (table, key, value) in layer.writes() {
            match value {
                Some(value) => batch.insert(&self.tables[table], key.clone(), value.clone()),
                None => batch.remove(&self.tables[table], key.clone()),
            }
        }
        batch.insert(&self.checkpoint, CHECKPOINT, encode(checkpoint));
        batch.commit().map_err(|error| fatal(self.path(), error))
    }

    /// Hands `sink` a copy of the last checkpoint, until it returns an error.
    pub fn export<E>(&self, mut sink: impl FnMut(Chunk) -> Result<(), E>) -> Result<(), E> {
        let at = self.snapshot();
        for table in 0..self.tables.len() {
            let (mut rows, mut bytes) = (Vec::new(), 0);
            for (key, value) in self.range(&at, table, (Bound::Unbounded, Bound::Unbounded)) {
                bytes += key.len() + value.len();
                rows.push((key, value));
                if bytes >= CHUNK_BYTES {
                    bytes = 0;
                    sink(Chunk::Rows { table, rows: std::mem::take(&mut rows) })?;
                }
            }
            if !rows.is_empty() {
                sink(Chunk::Rows { table, rows })?;
            }
        }
        sink(Chunk::End(self.checkpoint(&at)))
    }

    /// Fills empty tables from a copy. `None` if the copy breaks off before its end.
    pub fn import(&self, chunks: impl Iterator<Item = Chunk>) -> Result<Option<Checkpoint>, Fatal> {
        let mut chunks = chunks.peekable();
        for (index, keyspace) in self.tables.iter().enumerate() {
            let of_table =
                |chunk: &Chunk| matches!(chunk, Chunk::Rows { table, .. } if *table == index);
            let mut ingest = || {
                let mut ingestion = keyspace.start_ingestion()?;
                while let Some(Chunk::Rows { rows, .. }) = chunks.next_if(of_table) {
                    rows.into_iter().try_for_each(|(key, value)| ingestion.write(key, value))?;
                }
                ingestion.finish()
            };
            ingest().map_err(|error| fatal(self.path(), error))?;
        }
        let Some(Chunk::End(checkpoint)) = chunks.next() else { return Ok(None) };
        self.write(&Layer::default(), &checkpoint)?;
        Ok(Some(checkpoint))
    }
}
