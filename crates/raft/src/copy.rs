//! Moves a copy of the tables between a disk and the network, a few chunks at a time.

use std::{sync::Arc, time::Duration};

use futures::Stream;
use kestrel_net::{CallError, Peer, Replies};
use tokio::{sync::mpsc, task::spawn_blocking};
use tokio_stream::{StreamExt, wrappers::ReceiverStream};

use crate::{
    store::{
        disk::{Checkpoint, Chunk, Disk},
        folder::{FORMAT, Folder, Schema},
    },
    wire::{calls::FetchTables, server::stopped},
};

const CHUNKS_AHEAD: usize = 4;
/// A copy that is silent for this long has broken off.
const SILENCE: Duration = Duration::from_secs(15);

pub fn send(disk: Arc<Disk>) -> impl Stream<Item = Chunk> {
    let (sender, chunks) = mpsc::channel(CHUNKS_AHEAD);
    spawn_blocking(move || disk.export(|chunk| sender.blocking_send(chunk)));
    ReceiverStream::new(chunks)
}

pub async fn fetch(from: &Peer, schema: Schema, fresh: bool) -> Result<Replies<Chunk>, CallError> {
    let fetch = FetchTables { formats: (FORMAT, schema.format), fresh };
    let chunks = from.stream(&fetch, SILENCE).await?.timeout(SILENCE);
    Ok(Box::pin(chunks.map(|chunk| chunk.map_err(|_| stopped("the copy stalled"))?)))
}

/// Writes a copy beside the current tables, which it does not replace.
pub async fn receive(
    folder: Folder,
    mut chunks: Replies<Chunk>,
) -> Result<(Disk, Checkpoint), CallError> {
    let (sender, mut arrived) = mpsc::channel(CHUNKS_AHEAD);
    let written = spawn_blocking(move || {
        let disk = folder.stage().unwrap_or_else(|fatal| fatal.stop());
        let at = disk.import(std::iter::from_fn(|| arrived.blocking_recv()));
        at.unwrap_or_else(|fatal| fatal.stop()).map(|at| (disk, at))
    });
    while let Some(chunk) = chunks.try_next().await? {
        sender.send(chunk).await.map_err(stopped)?;
    }
    drop(sender);
    written.await.map_err(stopped)?.ok_or_else(|| stopped("the copy broke off"))
}
