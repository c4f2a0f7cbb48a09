//! How the calls of one request share its turn in a budget, and its thread.

use std::{
    cell::Cell,
    collections::VecDeque,
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Poll, Waker},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Budget, Permit};

/// The calls of one request that run at once, for each budget.
const RUNNING_CALLS: usize = 1_024;
/// A request lets other tasks have the thread once its calls have computed for this long.
const SLICE: Duration = Duration::from_millis(2);

tokio::task_local! {
    /// The running call's share in its request's turn, which ends when no call has one.
    static TURN: Cell<Option<Arc<Option<Permit>>>>;
    static PROGRESSED_AT: Cell<Option<Instant>>;
    static BATCH_BEGAN: Option<Instant>;
}

/// Runs calls of the batch that `began` then, or of none.
pub fn as_batch<F: Future>(began: Option<Instant>, calls: F) -> impl Future<Output = F::Output> {
    BATCH_BEGAN.scope(began, calls)
}

/// When the running call's batch began, if it is in one.
pub fn batch_began() -> Option<Instant> {
    BATCH_BEGAN.try_with(|at| *at).ok().flatten()
}

/// The running call no longer counts against its method's budget. It is for a call that is about
/// to wait for long, and has taken a unit of another budget for that.
pub fn leave_turn() {
    let _ = TURN.try_with(Cell::take);
}

/// Runs a request's calls, within which [`note_progress`] and [`last_progress`] have a meaning.
pub(crate) fn as_one_request<F: Future>(calls: F) -> impl Future<Output = F::Output> {
    PROGRESSED_AT.scope(Cell::new(None), calls)
}

pub(crate) fn note_progress() {
    let _ = PROGRESSED_AT.try_with(|at| at.set(Some(Instant::now())));
}

/// When a call of the running request last got a turn or a result.
pub(crate) fn last_progress() -> Option<Instant> {
    PROGRESSED_AT.try_with(Cell::get).ok().flatten()
}

/// As [`run_all`] for a request's only call, which has nobody to share with. False if it found no room.
pub(crate) async fn run_alone<F: Future<Output = ()>>(
    budget: Option<&Budget>,
    call: impl FnOnce() -> F,
) -> bool {
    let turn = match budget {
        Some(budget) => match budget.take(1).await {
            Ok(permit) => Some(Arc::new(Some(permit))),
            Err(_) => return false,
        },
        None => None,
    };
    TURN.scope(Cell::new(turn), call()).await;
    true
}

/// Starts the jobs in order, and runs them together, so that writes can share a sync. They make
/// `calls` calls in all. Returns those that found no room in `budget`.
pub(crate) async fn run_all<Job, F: Future<Output = ()>>(
    budget: Option<&Budget>,
    (mut jobs, calls): (VecDeque<Job>, usize),
    run: impl Fn(Job) -> F,
) -> VecDeque<Job> {
    let thread = Thread::default();
    while !jobs.is_empty() {
        let mut first = Some(Arc::new(match budget {
            Some(budget) => match budget.take(calls.min(RUNNING_CALLS)).await {
                Ok(permit) => Some(permit),
                Err(_) => break,
            },
            None => None,
        }));
        let turn = first.as_ref().map(Arc::downgrade).unwrap_or_default();
        let mut running = FuturesUnordered::new();
        loop {
            while running.len() < RUNNING_CALLS
                && let Some(turn) = first.take().or_else(|| turn.upgrade())
                && let Some(job) = jobs.pop_front()
            {
                running.push(TURN.scope(Cell::new(Some(turn)), thread.share(&run, job)));
            }
            if running.is_empty() {
                break;
            }
            poll_fn(|context| match running.poll_next_unpin(context) {
                Poll::Pending if !thread.is_spent() => Poll::Pending,
                _ => Poll::Ready(()),
            })
            .await;
            if thread.is_spent() {
                tokio::task::yield_now().await;
                thread.renew();
            }
        }
    }
    jobs
}

/// How long the calls have computed, and those that have since been made to wait, in order.
#[derive(Default)]
struct Thread(Mutex<(Duration, Vec<Waker>)>);

impl Thread {
    fn is_spent(&self) -> bool {
        self.0.lock().0 >= SLICE
    }

    fn renew(&self) {
        let (_, waiting) = std::mem::take(&mut *self.0.lock());
        waiting.into_iter().for_each(Waker::wake);
    }

    async fn share<Job, F: Future<Output = ()>>(&self, run: &impl Fn(Job) -> F, job: Job) {
        let mut call = pin!(run(job));
        poll_fn(|context| {
            if self.is_spent() {
                self.0.lock().1.push(context.waker().clone());
                return Poll::Pending;
            }
            let (start, polled) = (std::time::Instant::now(), call.as_mut().poll(context));
            self.0.lock().0 += start.elapsed();
            polled
        })
        .await
    }
}
