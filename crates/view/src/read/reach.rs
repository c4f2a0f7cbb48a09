//! Keeps whatever waits for a disk or for the archive off the threads that others need.
//!
//! Each thread has a [`Reach`], which is memory unless it is set here. A read that needs more fails
//! at once, and is run again where it may wait. So nothing touches the archive by accident.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
};

use kestrel_admission::{Budget, Permit, Request};
use kestrel_history::{HistoryError, Reach, giving_way};
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::BATCH_ARCHIVE_TIME,
};
use tokio::time::timeout_at;
use tokio_util::sync::CancellationToken;

use crate::read::{blocks::Blocks, index::TxIndex};

thread_local! {
    static REACH: Cell<Reach> = const { Cell::new(Reach::Memory) };
    /// Cancelled once nobody waits for this thread's read.
    static ABANDONED: RefCell<Option<CancellationToken>> = const { RefCell::new(None) };
}

pub fn current() -> Reach {
    REACH.get()
}

/// A read can take minutes in the archive, so it asks this before each block and each page.
pub fn unless_abandoned() -> Result<()> {
    match ABANDONED.with_borrow(|it| it.as_ref().is_some_and(|it| it.is_cancelled())) {
        true => Err(Error::Unavailable("nobody waits for this read".into())),
        false => Ok(()),
    }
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
#[expect(
    async_fn_in_trait,
    reason = "callers name the implementing type, and so see that it is `Send`"
)]
pub trait Source: Send + Sync + Sized + 'static {
    fn blocks(&self) -> &Blocks;

    /// Does a brief read: at once if memory answers it, and otherwise as [`Self::work`].
    async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        request: &Request,
        read: impl Read<Self, T>,
    ) -> Result<T> {
        match read(self) {
            // Boxed, so that the usual read allocates a small future.
            tried if is_out_of_reach(&tried) => Box::pin(self.work(request, read)).await,
            result => result,
        }
    }

    /// Does a read on a worker's thread, or on one of the archive's if it needs that.
    async fn work<T: Send + 'static>(
        self: &Arc<Self>,
        request: &Request,
        read: impl Read<Self, T>,
    ) -> Result<T> {
        beyond_memory(self, request, read, false).await
    }

    /// As [`Self::work`], but it waits for a worker for as long as it takes.
    async fn work_patiently<T: Send + 'static>(
        self: &Arc<Self>,
        request: &Request,
        read: impl Read<Self, T>,
    ) -> Result<T> {
        beyond_memory(self, request, read, true).await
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
    request: &Request,
    read: impl Read<S, T>,
    is_patient: bool,
) -> Result<T> {
    let Blocks { workers, archive_reads, large_archive_reads, history, .. } = source.blocks();
    let (source, read) = (source.clone(), Arc::new(read));
    let run = move || read(&source);
    let result = match is_patient {
        true => workers.run_patiently(request, run.clone()).await,
        false => workers.run(request, run.clone()).await,
    };
    if !is_out_of_reach(&result) || request.point.spares_archive {
        return result;
    }
    let abandoned = CancellationToken::new();
    let _waiting = abandoned.clone().drop_guard();
    let wait = |turn: Permit, reach| {
        let (run, abandoned) = (run.clone(), abandoned.clone());
        history.on_archive_thread(move || {
            ABANDONED.set(Some(abandoned));
            let turn = Arc::new(turn);
            let held = Arc::downgrade(&turn);
            let is_heavy = move || held.upgrade().is_some_and(|it| gives_way(&it));
            let result = giving_way(is_heavy, || with(reach, run)).inspect(|_| turn.note_success());
            ABANDONED.take();
            result
        })
    };
    let turn = take_turn(archive_reads, request, history.archive_congestion()).await?;
    let result = wait(turn, Reach::SmallArchived).await?;
    if !is_out_of_reach(&result) {
        return result;
    }
    wait(take_turn(large_archive_reads, request, 1).await?, Reach::Archive).await?
}

/// A flood's first searches would fill the way to the archive before anybody waits for a turn.
fn gives_way(turn: &Permit) -> bool {
    const MANY_TURNS: usize = 4;
    turn.is_contended() || turn.is_one_of(MANY_TURNS)
}

/// A read counts as several `units` while the archive is slow, but as one in a connection's reserve.
async fn take_turn(budget: &Budget, request: &Request, units: usize) -> Result<Permit> {
    if let Some(turn) = (units > 1).then(|| budget.claim(request, 1)).flatten() {
        return Ok(turn);
    }
    let turn = match request.deadline(BATCH_ARCHIVE_TIME) {
        Some(deadline) => timeout_at(deadline, budget.take(request, units)).await.ok(),
        None => Some(budget.take(request, units).await),
    };
    let slow = || Error::Unavailable("cannot tell: too many reads wait for the archive".into());
    turn.and_then(Result::ok).ok_or_else(slow)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use kestrel_admission::Caller;
    use kestrel_chain::testing;
    use kestrel_history::{History, Setup};
    use tokio::{sync::mpsc, time::timeout};

    use super::*;

    #[tokio::test]
    async fn a_batch_leaves_a_moving_line_in_which_a_lone_call_goes_on_waiting() {
        let (shape, second) = (kestrel_rpc_types::limits::ARCHIVE_READS, Duration::from_secs(1));
        let (budget, lone) = (Budget::new(shape), Request::default());
        let all = budget.take(&lone, shape.client_share).await.unwrap();
        let reserved = Vec::from_iter(std::iter::from_fn(|| budget.claim(&Caller::default(), 1)));
        assert_eq!(reserved.len(), shape.reserve.capacity / 2);
        let batch = Request::new(lone.caller().clone(), Some(tokio::time::Instant::now()));
        let succeeding = async {
            loop {
                all.note_success();
                tokio::time::sleep(second).await;
            }
        };
        tokio::select! {
            biased;
            _ = succeeding => {}
            _ = take_turn(&budget, &lone, 2) => panic!("the batch waited as long as a lone call"),
            turn = take_turn(&budget,&batch, 2) => assert!(turn.is_err()),
        }
    }

    #[tokio::test]
    async fn a_read_of_the_archive_stops_at_its_next_block_once_its_caller_has_gone() {
        let (folder, (_, genesis)) =
            (tempfile::tempdir().unwrap(), testing::genesis(testing::params(), &[]));
        let history = History::open(Setup {
            folder: folder.path().into(),
            chain: genesis.hash(),
            node: "rpc-1".into(),
            secret: [0; 32],
            archive: None,
            may_upload: false,
            window: Duration::from_secs(60),
            turn: (0, 1),
            check_limit: Duration::MAX,
            more_keys: Box::new(|_| Vec::new()),
        });
        let blocks = Arc::new(Blocks::new(genesis, history.unwrap().into()).unwrap());
        let (reading, mut reads) = mpsc::channel(1);
        let request = Request::default();
        let search = blocks.work(&request, move |blocks: &Blocks| -> Result<()> {
            while current() > Reach::Disk && reading.blocking_send(()).is_ok() {
                blocks.finalized(&blocks.view(), 0)?;
            }
            Err(HistoryError::OutOfReach.into())
        });
        let three_reads = async {
            for _ in 0..3 {
                reads.recv().await.unwrap();
            }
        };
        tokio::select! { ended = search => panic!("{ended:?}"), () = three_reads => {} }
        let mut more = 0;
        while timeout(Duration::from_secs(60), reads.recv()).await.unwrap().is_some() {
            more += 1;
            assert!(more <= 2, "it reads on for nobody");
        }
    }

    #[tokio::test]
    async fn a_connection_keeps_its_reserve_while_the_archive_is_slow() {
        let shape = kestrel_rpc_types::limits::ARCHIVE_READS;
        let (budget, lone) = (Budget::new(shape), Request::default());
        let _all = budget.take(&lone, shape.capacity).await.unwrap();
        assert!(
            take_turn(&budget, &Request::default(), 16)
                .now_or_never()
                .is_some_and(|turn| turn.is_ok())
        );
    }

    #[tokio::test]
    async fn a_client_with_many_turns_gives_way_before_anybody_waits() {
        let (budget, lone) =
            (Budget::new(kestrel_rpc_types::limits::ARCHIVE_READS), Request::default());
        let first = budget.try_take(&lone, 1).unwrap();
        assert!(!gives_way(&first));
        let _more = [(); 8].map(|()| budget.try_take(&lone, 1).unwrap());
        assert!(gives_way(&first));
    }
}
