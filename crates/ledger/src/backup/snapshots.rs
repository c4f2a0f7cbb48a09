//! Copies of the tables, named `snapshots/LINEAGE_INDEX_TIME`. Release 0.2.0 named them 0, 1 and 2.
//!
//! Each is a label and then a backup's file, less the segments that the archive has already.

use std::{
    io::{self, Read, Write},
    sync::{Arc, OnceLock},
};

use alloy_primitives::B128;
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_archive::{Archive, Error, PART_BYTES};
use kestrel_net::blocking;
use kestrel_protocol::Position;
use kestrel_raft::{
    BackupId, Bytes, Replica, Table,
    admin::{AdminError, Contents, Export, Origin},
    segment_key,
};
use kestrel_retention::{Lineage, SEGMENTS, seal, unseal};
use serde::{Deserialize, Serialize};
use tokio::{sync::mpsc, task::spawn_blocking};
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::lineage_of;
use crate::rules::Ledger;

const FOLDER: &str = "snapshots";
const LABEL_BYTES: usize = 128;
const NAMES_OF_RELEASE_0_2: [&str; 3] = ["0", "1", "2"];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Label {
    pub lineage: Lineage,
    /// The last entry that it includes, and the group's time there.
    pub index: u64,
    pub now_ms: u64,
}

impl Label {
    fn name(&self) -> String {
        format!("{FOLDER}/{}_{:020}_{}", self.lineage, self.index, self.now_ms)
    }

    fn named(name: &str) -> Option<Self> {
        let [lineage, index, now_ms] = Vec::from_iter(name.split('_')).try_into().ok()?;
        let (index, now_ms) = (index.parse().ok()?, now_ms.parse().ok()?);
        Some(Self { lineage: lineage.parse().ok()?, index, now_ms })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub name: String,
    pub(super) bytes: u64,
    pub(super) label: Label,
}

impl Snapshot {
    /// Those of every lineage.
    pub(super) async fn all(archive: &Archive) -> Result<Vec<Self>, Error> {
        let (listed, old) = tokio::try_join!(archive.list(FOLDER), Self::of_release_0_2(archive))?;
        Ok(listed.into_iter().filter_map(Self::named).chain(old).collect())
    }

    /// Those of one lineage, the newest first, back to `known` if one is given. That one may be lost.
    pub(super) async fn since(
        archive: &Archive,
        of: Lineage,
        known: Option<Self>,
    ) -> Result<Vec<Self>, Error> {
        let next = known.as_ref().map_or(0, |it| it.label.index + 1);
        let mut found = match known {
            Some(known) => vec![known],
            None => Self::of_release_0_2(archive).await?,
        };
        let (after, before) = (format!("{of}_{next:020}"), format!("{of}_~"));
        let listed = archive.list_between(FOLDER, &after, &before).await?;
        found.extend(listed.into_iter().filter_map(Self::named));
        found.retain(|it| it.label.lineage == of);
        found.sort_by_key(|it| std::cmp::Reverse((it.label.now_ms, it.label.index)));
        Ok(found)
    }

    fn named((name, bytes): (String, Option<u64>)) -> Option<Self> {
        Some(Self { label: Label::named(&name)?, name: format!("{FOLDER}/{name}"), bytes: bytes? })
    }

    /// Only their labels say what these are, so one whose label is lost is left out.
    async fn of_release_0_2(archive: &Archive) -> Result<Vec<Self>, Error> {
        let mut found = Vec::new();
        for name in NAMES_OF_RELEASE_0_2.map(|name| format!("{FOLDER}/{name}")) {
            let read = async {
                let Some(bytes) = archive.find(&name).await? else { return Ok(None) };
                let label = archive.fetch_range(&name, 0..LABEL_BYTES as u64, |it| unseal(&it));
                Ok::<_, Error>(Some(Self { label: label.await?, name: name.clone(), bytes }))
            };
            match read.await {
                Err(error) if error.is_loss() => {}
                read => found.extend(read?),
            }
        }
        Ok(found)
    }

    pub(super) async fn store(
        archive: Archive,
        replica: Replica<Ledger>,
        origin: Origin,
    ) -> anyhow::Result<Self> {
        // This comes first, so the tables know those segments to be archived too.
        let archived_end =
            replica.read(|ledger, _| ledger.retention().unwrap_or_default().archived_end);
        let lineage = lineage_of(&replica);
        replica.barrier().await?;
        let export = replica.export().await?;
        if lineage_of(&replica) != lineage {
            return Err(kestrel_raft::Error::Recovering.into());
        }
        let label = Label { lineage, index: export.index, now_ms: export.now_ms };
        let measure = move || (write(Counter(0), &export, label, origin, archived_end), export);
        let (measured, export) = blocking(measure).await;
        let (Counter(size), (sender, mut parts)) = (measured?, mpsc::channel(1));
        spawn_blocking(move || {
            let parts = Parts { sender: sender.clone(), part: Vec::new() };
            let written = write(parts, &export, label, origin, archived_end);
            if let Err(error) = written.and_then(|mut parts| parts.flush()) {
                sender.blocking_send(Err(error)).ok();
            }
        });
        let (name, parts) = (label.name(), stream::poll_fn(|cx| parts.poll_recv(cx)));
        let bytes = archive.store_parts(&name, size, parts).await?;
        tracing::info!(index = label.index, bytes, "archived a snapshot of the ledger");
        Ok(Self { name, bytes, label })
    }

    /// The backup's file, for a thread that may block.
    pub(super) async fn open(&self, archive: &Archive) -> Result<impl Read + use<>, Error> {
        self.open_noting(archive, Arc::default()).await
    }

    async fn open_noting(
        &self,
        archive: &Archive,
        failure: Arc<OnceLock<Error>>,
    ) -> Result<impl Read + use<>, Error> {
        let mut skipped = LABEL_BYTES;
        // The second store has its own snapshots of the time when the first was away.
        let parts = match (archive.read_parts(&self.name).await, archive.second()) {
            (Err(lost), Some(second)) if lost.is_loss() => second.read_parts(&self.name).await?,
            (parts, _) => parts?,
        };
        let parts =
            parts.map_err(move |error| io::Error::other(failure.get_or_init(|| error).clone()));
        let parts =
            parts.map_ok(move |part| part.slice(std::mem::take(&mut skipped).min(part.len())..));
        Ok(SyncIoBridge::new(StreamReader::new(parts.boxed())))
    }

    /// Reads and checks all of it, as [`Contents::scan`] does. The inner error is its damage.
    pub(super) async fn scan(
        &self,
        archive: &Archive,
        origin: Origin,
        keep: impl FnMut(Table, &Bytes, &Bytes) -> bool + Send + 'static,
    ) -> anyhow::Result<Result<Contents, String>> {
        let (failure, name) = (Arc::<OnceLock<Error>>::default(), self.name.clone());
        let input = match self.open_noting(archive, failure.clone()).await {
            Err(lost) if lost.is_loss() => return Ok(Err(lost.to_string())),
            input => input?,
        };
        let scan = move || Contents::scan::<Ledger>((input, name.as_ref()), origin, keep);
        match (blocking(scan).await, failure.get()) {
            (_, Some(lost)) if lost.is_loss() => Ok(Err(lost.to_string())),
            // An archive that is only away must not cost what it holds.
            (_, Some(failure)) => Err(failure.clone().into()),
            (Err(damage @ AdminError::Backup { .. }), None) => Ok(Err(damage.to_string())),
            (scanned, None) => Ok(Ok(scanned?)),
        }
    }
}

fn write<W: Write>(
    mut out: W,
    export: &Export,
    label: Label,
    origin: Origin,
    archived_end: Position,
) -> io::Result<W> {
    let mut front = seal(&label).to_vec();
    front.resize(LABEL_BYTES, 0);
    out.write_all(&front)?;
    let id = BackupId { id: B128::ZERO, of: label.lineage.identity };
    export.write(out, (origin, id), (SEGMENTS, &segment_key(archived_end.0, 0)))
}

/// Finds a snapshot's size, on which that of its parts depends.
struct Counter(u64);

impl Write for Counter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Cuts what is written into the parts of an upload. Only the last may be flushed.
struct Parts {
    sender: mpsc::Sender<io::Result<Bytes>>,
    part: Vec<u8>,
}

impl Write for Parts {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.part.len() == PART_BYTES {
            self.flush()?;
        }
        let taken = bytes.len().min(PART_BYTES - self.part.len());
        self.part.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        let part = std::mem::take(&mut self.part).into();
        self.sender.blocking_send(Ok(part)).or(Err(io::ErrorKind::BrokenPipe.into()))
    }
}
