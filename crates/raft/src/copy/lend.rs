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

/// A loan ends when its borrower has taken nothing for this long.
const IDLE: Duration = Duration::from_secs(30);

pub async fn holdings<M: Machine>(replica: &Replica<M>) -> Result<Holdings, CallError> {
    let applier = replica.0.applier.clone();
    let (leading, applied) = (replica.0.raft.is_leader(), applier.applied.borrow().index);
    let files = spawn_blocking(move || applier.disk().files().ids().collect()).await;
    Ok(Holdings { leading, applied, files: files.map_err(stopped)? })
}

struct Loan {
    files: Files,
    disk: Arc<Disk>,
    used: Mutex<Instant>,
}

/// The files that are kept for other members: one checkpoint's for each.
#[derive(Clone, Default)]
pub struct Loans(Arc<Mutex<HashMap<Arc<str>, Arc<Loan>>>>);

impl Loans {
    pub async fn lend(&self, borrower: Arc<str>, disk: Arc<Disk>) -> Result<Listing, CallError> {
        let taken = spawn_blocking(move || (disk.image(), disk)).await;
        let (image, disk) = taken.map_err(stopped)?;
        let loan = Loan { files: image.files, disk, used: Instant::now().into() };
        let earlier = self.0.lock().insert(borrower, Arc::new(loan));
        // Ending a loan can delete files, which the group's thread must not wait for.
        spawn_blocking(|| drop(earlier));
        Ok(image.listing)
    }

    /// Streams a file. If it no longer matches its checksum, this replica stops.
    pub fn send(
        &self,
        borrower: &str,
        id: FileId,
    ) -> Result<impl Stream<Item = Result<Bytes, CallError>> + use<>, CallError> {
        let ended = || stopped("the file is not on loan");
        let loan = self.0.lock().get(borrower).cloned().ok_or_else(ended)?;
        let mut file = loan.disk.or_stop(loan.files.read(id)).ok_or_else(ended)?;
        let (sender, pieces) = mpsc::channel(PIECES_AHEAD);
        spawn_blocking(move || {
            while let Some(piece) = loan.disk.or_stop(file.next_piece())
                && sender.blocking_send(Ok(piece.into())).is_ok()
            {
                *loan.used.lock() = Instant::now();
            }
        });
        Ok(ReceiverStream::new(pieces))
    }

    pub fn end_idle(&self) {
        let is_idle = |_: &Arc<str>, loan: &mut Arc<Loan>| loan.used.lock().elapsed() >= IDLE;
        let ended: Vec<_> = self.0.lock().extract_if(is_idle).collect();
        if !ended.is_empty() {
            spawn_blocking(|| drop(ended));
        }
    }
}
