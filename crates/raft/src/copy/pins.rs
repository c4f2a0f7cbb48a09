//! The source's side of a copy.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::Stream;
use kestrel_disk::{FileId, Files, Listing};
use kestrel_net::CallError;
use parking_lot::Mutex;
use tokio::{sync::mpsc, task::spawn_blocking};
use tokio_stream::wrappers::ReceiverStream;

use super::PIECES_AHEAD;
use crate::{
    Machine, Replica,
    store::disk::Disk,
    wire::{calls::Holdings, server::stopped},
};

/// A pin ends when its member has taken nothing for this long.
const IDLE: Duration = Duration::from_secs(30);

pub async fn holdings<M: Machine>(replica: &Replica<M>) -> Result<Holdings, CallError> {
    let applier = replica.0.applier.clone();
    let (leading, applied) = (replica.0.raft.is_leader(), applier.applied.borrow().index);
    let files = spawn_blocking(move || applier.disk().files().ids().collect()).await;
    Ok(Holdings { leading, applied, files: files.map_err(stopped)? })
}

struct Pin {
    files: Files,
    disk: Arc<Disk>,
    used: Mutex<Instant>,
}

/// The files that are kept for other members: one checkpoint's for each.
#[derive(Clone, Default)]
pub struct Pins(Arc<Mutex<HashMap<Arc<str>, Arc<Pin>>>>);

impl Pins {
    pub async fn pin(&self, member: Arc<str>, disk: Arc<Disk>) -> Result<Listing, CallError> {
        let taken = spawn_blocking(move || (disk.file_snapshot(), disk)).await;
        let (snapshot, disk) = taken.map_err(stopped)?;
        let pin = Pin { files: snapshot.files, disk, used: Instant::now().into() };
        let earlier = self.0.lock().insert(member, Arc::new(pin));
        // Ending a pin can delete files, which the group's thread must not wait for.
        spawn_blocking(|| drop(earlier));
        Ok(snapshot.listing)
    }

    /// Streams a file. If it no longer matches its checksum, this replica stops.
    pub fn send(
        &self,
        member: &str,
        id: FileId,
    ) -> Result<impl Stream<Item = Result<Bytes, CallError>> + use<>, CallError> {
        let ended = || stopped("the file is not pinned");
        let pin = self.0.lock().get(member).cloned().ok_or_else(ended)?;
        let mut file = pin.disk.or_stop(pin.files.read(id)).ok_or_else(ended)?;
        let (sender, pieces) = mpsc::channel(PIECES_AHEAD);
        spawn_blocking(move || {
            while let Some(piece) = pin.disk.or_stop(file.next_piece())
                && sender.blocking_send(Ok(piece.into())).is_ok()
            {
                *pin.used.lock() = Instant::now();
            }
        });
        Ok(ReceiverStream::new(pieces))
    }

    pub fn end_idle(&self) {
        let is_idle = |_: &Arc<str>, pin: &mut Arc<Pin>| pin.used.lock().elapsed() >= IDLE;
        let ended: Vec<_> = self.0.lock().extract_if(is_idle).collect();
        if !ended.is_empty() {
            spawn_blocking(|| drop(ended));
        }
    }
}
