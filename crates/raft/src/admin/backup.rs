//! Copies a running group's tables to a file, checks such a file, and fills a folder from one.

use std::{
    fs::File,
    io::{self, BufReader, Read},
    path::Path,
    sync::Arc,
    time::Duration,
};

use alloy_primitives::B128;
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use kestrel_net::{CallError, Net, Replies};
use kestrel_node::{Health, data_dir};
use tokio::{sync::mpsc, task::spawn_blocking};
use tokio_stream::wrappers::ReceiverStream;

use super::{
    AdminError, Origin, Place,
    backup_file::{Reader, Writer},
};
use crate::{
    BackupId, Identity, Machine, MemoryTables, ReadTables, Table, Tables,
    identity::Identify,
    store::{
        disk::{Checkpoint, Chunk, Disk},
        folder::{Folder, Schema},
    },
    wire::calls::FetchTables,
};

const CHUNKS_AHEAD: usize = 4;
/// A backup that is silent for this long has broken off.
const SILENCE: Duration = Duration::from_secs(15);

/// A replica's side of a backup.
pub(crate) fn rows(disk: Arc<Disk>) -> impl Stream<Item = Chunk> {
    let (sender, chunks) = mpsc::channel(CHUNKS_AHEAD);
    spawn_blocking(move || {
        disk.export(&disk.snapshot(), None, |chunk| sender.blocking_send(chunk).map_err(drop))
    });
    ReceiverStream::new(chunks)
}

/// Writes and syncs all that the running group had acknowledged, as its file of the backup `id`.
/// Each replica is tried once, and one that fails midway leaves the next to begin the file anew.
pub async fn backup<M: Machine>(
    net: &Net,
    origin: Origin,
    id: B128,
    path: &Path,
) -> Result<(), AdminError> {
    let mut last_error = CallError::Unavailable(format!("the topology lists no {}", origin.role));
    for node in net.topology().of_role(origin.role) {
        match copy_from::<M>(net, &node.name, (origin, id), path).await {
            Err(AdminError::Call(error)) => last_error = error,
            ended => return ended,
        }
    }
    Err(last_error.into())
}

async fn copy_from<M: Machine>(
    net: &Net,
    name: &str,
    (origin, id): (Origin, B128),
    path: &Path,
) -> Result<(), AdminError> {
    let (failed, schema) = (|error| AdminError::backup(path, error), Schema::of::<M>());
    let (peer, fetch) = (net.peer(name), FetchTables { formats: schema.formats() });
    let mut chunks: Replies<Chunk> = peer.for_bulk().download(&fetch, SILENCE).await?;
    let of = peer.call(&Identify, SILENCE).await?.identity();
    let of = of.ok_or_else(|| CallError::Unavailable(format!("{name} has lost its data")))?;
    let mut file = Writer::create(path, schema, origin, BackupId { id, of }).map_err(failed)?;
    while let Some(chunk) = chunks.try_next().await? {
        file.frame(&chunk).map_err(failed)?;
        if let Chunk::End(_) = chunk {
            return file.sync().map_err(failed);
        }
    }
    Err(CallError::Unavailable(format!("the copy from {name} broke off")).into())
}

/// What a whole file of a backup holds.
pub struct Contents {
    /// The last entry that it includes, and the group's time there.
    pub place: Place,
    /// The rows that were asked for.
    pub tables: MemoryTables,
    id: Option<BackupId>,
    origin: Origin,
    digest: u128,
}

impl Contents {
    /// Reads and checks the whole file, and keeps the rows of `wanted`, which must be small.
    pub fn read<M: Machine>(
        path: &Path,
        origin: Origin,
        wanted: Table,
    ) -> Result<Self, AdminError> {
        Self::scan::<M>((Self::open(path)?, path), origin, |table, _, _| table == wanted)
    }

    pub fn open(path: &Path) -> Result<BufReader<File>, AdminError> {
        File::open(path).map(BufReader::new).map_err(|error| AdminError::backup(path, error))
    }

    /// Reads and checks all of `input`, which errors call `source`. `keep` sees each table's rows in
    /// the order of their keys, and says which to keep in memory.
    pub fn scan<M: Machine>(
        (input, source): (impl Read, &Path),
        origin: Origin,
        mut keep: impl FnMut(Table, &Bytes, &Bytes) -> bool,
    ) -> Result<Self, AdminError> {
        let (schema, mut tables) = (Schema::of::<M>(), MemoryTables::default());
        let mut file = Reader::new(input, source, schema, origin)?;
        loop {
            match file.chunk().map_err(|error| AdminError::backup(source, error))? {
                Chunk::Rows { table, rows } => {
                    let table = M::TABLES.iter().find(|it| schema.place(**it) == table);
                    let Some(&table) = table else { continue };
                    let kept = rows.into_iter().filter(|(key, value)| keep(table, key, value));
                    kept.for_each(|(key, value)| tables.put(table, &key, value));
                }
                Chunk::End(at) => {
                    let (id, digest) = (file.id, file.digest());
                    return Ok(Self { place: Place::from(&at), tables, id, origin, digest });
                }
            }
        }
    }

    /// The backup that both files are of, unless they are of different ones. Files from before
    /// identities do not say, so a pair of them is named by its contents.
    pub fn pair_with(&self, other: &Self) -> Option<BackupId> {
        let by_contents = BackupId {
            id: (self.digest ^ other.digest).into(),
            of: Identity::migrated(self.origin.genesis),
        };
        (self.id == other.id).then(|| self.id.unwrap_or(by_contents))
    }
}

/// Fills the empty `data_dir` of the node `name` from its group's file of the backup `id`. At its
/// next start the replica waits for [`Bootstrap`](super::Bootstrap).
pub fn restore<M: Machine>(
    path: &Path,
    (origin, id): (Origin, BackupId),
    name: &str,
    data_dir: &Path,
) -> Result<(), AdminError> {
    let mut file = Reader::new(Contents::open(path)?, path, Schema::of::<M>(), origin)?;
    let mut read_error = None;
    let chunks = std::iter::from_fn(|| file.chunk().map_err(|e| read_error = Some(e)).ok());
    if !fill::<M>(chunks.fuse(), (origin, id), name, data_dir)? {
        let error = read_error.unwrap_or_else(|| io::Error::other("chunks are out of order"));
        return Err(AdminError::backup(path, error));
    }
    Ok(())
}

/// As [`restore`], from `tables` as they were at the group's time `now_ms`.
pub fn restore_tables<M: Machine>(
    (tables, now_ms): (&MemoryTables, u64),
    of: (Origin, BackupId),
    name: &str,
    data_dir: &Path,
) -> Result<(), AdminError> {
    let chunks = M::TABLES.iter().map(|table| Chunk::Rows {
        table: Schema::of::<M>().place(*table),
        rows: tables.range(*table, &[], None).collect(),
    });
    let end = Chunk::End(Checkpoint { now_ms, ..Checkpoint::default() });
    fill::<M>(chunks.chain([end]), of, name, data_dir).map(drop)
}

/// Fails if `data_dir` has anything of a replica. A folder that has lost its manifest still has the
/// tables and the log, which may be the only copy of what a restore would undo.
pub fn check_unused<M: Machine>(data_dir: &Path) -> Result<(), AdminError> {
    let folder = Folder::of::<M>(data_dir).path;
    match folder.read_dir().map(|mut entries| entries.next().is_none()) {
        Ok(true) => Ok(()),
        Ok(false) => Err(AdminError::NotEmpty(data_dir.to_owned())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(AdminError::backup(&folder, error)),
    }
}

/// False, with the folder left unused, if the chunks break off.
fn fill<M: Machine>(
    chunks: impl Iterator<Item = Chunk>,
    (origin, id): (Origin, BackupId),
    name: &str,
    data_dir: &Path,
) -> Result<bool, AdminError> {
    check_unused::<M>(data_dir)?;
    let folder = Folder::of::<M>(data_dir);
    let _claim = data_dir::claim(data_dir, origin.genesis, &Health::new(name, origin.role))?;
    let disk = folder.stage()?;
    if disk.import(chunks)?.is_none() {
        return Ok(false);
    }
    folder.select_restored(&disk, id, origin.genesis)?;
    Ok(true)
}
