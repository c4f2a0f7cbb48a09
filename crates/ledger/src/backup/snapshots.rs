//! Copies of the tables, named `snapshots/SLOT`. A new one replaces the oldest, once it is whole.
//!
//! Each is a label and then a backup's file, less the segments that the archive has already.

use std::io::{self, Read, Write};

use alloy_primitives::B128;
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_archive::{Archive, Error, PART_BYTES};
use kestrel_protocol::Position;
use kestrel_raft::{
    BackupId, Bytes, Replica,
    admin::{Export, Origin},
    segment_key,
};
use kestrel_retention::SEGMENTS;
use serde::{Deserialize, Serialize};
use tokio::{sync::mpsc, task::spawn_blocking};
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::{Lineage, seal, unseal};
use crate::rules::Ledger;

const FOLDER: &str = "snapshots";
/// One may be damaged, and another past the end of the archived log.
const SLOTS: usize = 3;
const LABEL_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Label {
    pub lineage: Lineage,
    /// The last entry that it includes, and the group's time there.
    pub index: u64,
    now_ms: u64,
}

#[derive(Clone, Debug)]
pub(super) struct Snapshot {
    pub name: String,
    pub bytes: u64,
    pub label: Label,
}

impl Snapshot {
    /// Those whose labels are whole, the newest first.
    pub async fn list(archive: &Archive) -> Result<Vec<Self>, Error> {
        let mut found = Vec::new();
        for (slot, size) in archive.list(FOLDER).await? {
            let name = format!("{FOLDER}/{slot}");
            let label = archive.read_start(&name, LABEL_BYTES as u64).await?;
            let whole = label.and_then(|label| unseal(&label)).zip(size);
            found.extend(whole.map(|(label, bytes)| Self { name, bytes, label }));
        }
        found.sort_by_key(|it: &Self| std::cmp::Reverse((it.label.now_ms, it.label.index)));
        Ok(found)
    }

    pub async fn store(
        archive: Archive,
        replica: Replica<Ledger>,
        origin: Origin,
    ) -> anyhow::Result<Self> {
        let held = Self::list(&archive).await?;
        let mut names = (0..SLOTS).map(|slot| format!("{FOLDER}/{slot}"));
        let free = names.find(|name| held.iter().all(|it| it.name != *name));
        let name = free.unwrap_or_else(|| held[held.len() - 1].name.clone());

        // This comes first, so the tables know those segments to be archived too.
        let archived_end =
            replica.read(|ledger, _| ledger.retention().unwrap_or_default().archived_end);
        let export = replica.export().await?;
        let lineage = Lineage { identity: replica.identity(), forced_s: export.forced_s };
        let label = Label { lineage, index: export.index, now_ms: export.now_ms };
        let (sender, mut parts) = mpsc::channel(1);
        spawn_blocking(move || {
            let parts = Parts { sender: sender.clone(), part: Vec::new() };
            if let Err(error) = write(parts, &export, label, origin, archived_end) {
                sender.blocking_send(Err(error)).ok();
            }
        });
        let bytes = archive.store_parts(&name, stream::poll_fn(|cx| parts.poll_recv(cx))).await?;
        tracing::info!(index = label.index, bytes, "archived a snapshot of the ledger");
        Ok(Self { name, bytes, label })
    }

    /// The backup's file, for a thread that may block.
    pub async fn open(&self, archive: &Archive) -> Result<impl Read + use<>, Error> {
        let mut skipped = LABEL_BYTES;
        let parts = archive.read_parts(&self.name).await?.map_err(io::Error::other);
        let parts =
            parts.map_ok(move |part| part.slice(std::mem::take(&mut skipped).min(part.len())..));
        Ok(SyncIoBridge::new(StreamReader::new(parts.boxed())))
    }
}

fn write(
    mut parts: Parts,
    export: &Export,
    label: Label,
    origin: Origin,
    archived_end: Position,
) -> io::Result<()> {
    parts.part.extend(seal(&label));
    parts.part.resize(LABEL_BYTES, 0);
    let id = BackupId { id: B128::ZERO, of: label.lineage.identity };
    export.write(parts, (origin, id), (SEGMENTS, &segment_key(archived_end.0, 0)))?.flush()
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
