//! Keeps whatever waits for a disk or for the archive off the threads that others need.
//!
//! Each thread has a [`Reach`], which is memory unless it is set here. A read that needs more fails
//! at once, and is run again where it may wait. So nothing touches the archive by accident.

use std::{cell::Cell, sync::Arc};

use kestrel_admission::Permit;
use kestrel_history::{HistoryError, Reach};

use crate::{
    error::{Error, Result},
    read::{blocks::Blocks, index::TxIndex},
};

thread_local!(static REACH: Cell<Reach> = const { Cell::new(Reach::Memory) });

tokio::task_local!(static SPARES_ARCHIVE: ());

/// Runs `reads` so that each one which needs the archive fails as [out of reach](is_out_of_reach).
pub async fn without_archive<T>(reads: impl Future<Output = T>) -> T {
    SPARES_ARCHIVE.scope((), reads).await
}

pub fn current() -> Reach {
    REACH.get()
}

pub fn with<T>(reach: Reach, read: impl FnOnce() -> T) -> T {
    let before = REACH.replace(reach);
    let result = read();
    REACH.set(before);
    result
}

/// A read that may be run up to four times, so it must change nothing before it fails.
pub trait Read<S, T>: Fn(&S) -> Result<T> + Send + Sync + 'static {}

impl<S, T, F: Fn(&S) -> Result<T> + Send + Sync + 'static> Read<S, T> for F {}

pub fn is_out_of_reach<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::History(HistoryError::OutOfReach)))
}

/// Something whose reads may go on from memory to the history.
pub trait Source: Send + Sync + Sized + 'static {
    fn blocks(&self) -> &Blocks;

    /// Does a brief read: at once if memory answers it, and otherwise as [`Self::work`].
    async fn read<T: Send + 'static>(self: &Arc<Self>, read: impl Read<Self, T>) -> Result<T> {
        match read(self) {
            // Boxed, so that the usual read allocates a small future.
            tried if is_out_of_reach(&tried) => Box::pin(self.work(read)).await,
            result => result,
        }
    }

    /// Does a read on a worker's thread, or on one of the archive's if it needs that.
    async fn work<T: Send + 'static>(self: &Arc<Self>, read: impl Read<Self, T>) -> Result<T> {
        beyond_memory(self, read, false).await
    }

    /// As [`Self::work`], but it waits for a worker for as long as it takes.
    async fn work_patiently<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl Read<Self, T>,
    ) -> Result<T> {
        beyond_memory(self, read, true).await
    }
}

impl Source for Blocks {
    fn blocks(&self) -> &Blocks {
        self
    }
}

impl Source for TxIndex {
    fn blocks(&self) -> &Blocks {
        &self.blocks
    }
}

async fn beyond_memory<S: Source, T: Send + 'static>(
    source: &Arc<S>,
    read: impl Read<S, T>,
    is_patient: bool,
) -> Result<T> {
    let Blocks { workers, archive_reads, large_archive_reads, history, .. } = source.blocks();
    let (source, read) = (source.clone(), Arc::new(read));
    let run = move || read(&source);
    let result = match is_patient {
        true => workers.run_patiently(run.clone()).await,
        false => workers.run(run.clone()).await,
    };
    if !is_out_of_reach(&result) || SPARES_ARCHIVE.try_with(|()| ()).is_ok() {
        return result;
    }
    let slow = || Error::Unavailable("cannot tell: too many reads wait for the archive".into());
    let wait = |turn: Permit, reach| {
        let run = run.clone();
        history.on_archive_thread(move || with(reach, run).inspect(|_| turn.note_success()))
    };
    let turn = archive_reads.take(1).await.map_err(|_| slow())?;
    let result = wait(turn, Reach::SmallArchived).await?;
    if !is_out_of_reach(&result) {
        return result;
    }
    let turn = large_archive_reads.take(1).await.map_err(|_| slow())?;
    wait(turn, Reach::Archive).await?
}
