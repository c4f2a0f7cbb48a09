//! The source's side of a copy. Only proven damage stops the source: any other trouble is an error
//! for the member that asked, which then waits or goes elsewhere.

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
    descriptors::check_enough_for_copy,
    store::disk::Disk,
    wire::{calls::Holdings, server::stopped},
};

/// A pin ends when its member has neither taken anything nor said that it goes on for this long.
const IDLE: Duration = Duration::from_secs(30);

pub async fn holdings<M: Machine>(replica: &Replica<M>) -> Result<Holdings, CallError> {
    let applier = replica.0.applier.clone();
    let (leading, applied) = (replica.0.raft.is_leader(), applier.applied.borrow().index);
    let term = replica.0.quorum.last_applied().map(|last| last.leader_id.term);
    let files = if_affordable(move || Ok(applier.disk().files()?.ids().collect())).await?;
    Ok(Holdings { leading, applied, files, term, synced: replica.0.quorum.last_synced() })
}

/// Runs `work` off the runtime, unless it could leave this replica short of descriptors.
async fn if_affordable<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, CallError> + Send + 'static,
) -> Result<T, CallError> {
    spawn_blocking(|| check_enough_for_copy().and_then(|()| work())).await.map_err(stopped)?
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
        let (snapshot, disk) = if_affordable(move || Ok((disk.file_snapshot()?, disk))).await?;
        let pin = Pin { files: snapshot.files, disk, used: Instant::now().into() };
        let earlier = self.0.lock().insert(member, Arc::new(pin));
        // Ending a pin can delete files, which the group's thread must not wait for.
        spawn_blocking(|| drop(earlier));
        Ok(snapshot.listing)
    }

    /// Streams a file. If it no longer matches its checksum, this replica stops.
    pub async fn send(
        self,
        member: Arc<str>,
        id: FileId,
    ) -> Result<impl Stream<Item = Result<Bytes, CallError>>, CallError> {
        let ended = || stopped("the file is not pinned");
        let pin = self.0.lock().get(&member).cloned().ok_or_else(ended)?;
        let open = move || Ok((pin.disk.or_decline(pin.files.read(id))?.ok_or_else(ended)?, pin));
        let (mut file, pin) = if_affordable(open).await?;
        let (sender, pieces) = mpsc::channel(PIECES_AHEAD);
        spawn_blocking(move || {
            while let Some(piece) = pin.disk.or_decline(file.next_piece()).transpose() {
                let has_failed = piece.is_err();
                if sender.blocking_send(piece.map(Bytes::from)).is_err() || has_failed {
                    break;
                }
                *pin.used.lock() = Instant::now();
            }
        });
        Ok(ReceiverStream::new(pieces))
    }

    /// Megabytes may be on their way, so a copy can move for minutes while nothing more is taken.
    pub fn keep(&self, member: &str) {
        if let Some(pin) = self.0.lock().get(member) {
            *pin.used.lock() = Instant::now();
        }
    }

    pub fn end_idle(&self) {
        let is_idle = |_: &Arc<str>, pin: &mut Arc<Pin>| pin.used.lock().elapsed() >= IDLE;
        let ended: Vec<_> = self.0.lock().extract_if(is_idle).collect();
        if !ended.is_empty() {
            spawn_blocking(|| drop(ended));
        }
    }
}
