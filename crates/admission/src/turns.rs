//! How the calls of one request share its turn in a budget, and its thread.

use std::{
    collections::VecDeque,
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Poll, Waker},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;

use crate::{Budget, Permit, Request};

/// The calls of one request that run at once, for each budget.
const RUNNING_CALLS: usize = 1_024;
/// A request lets other tasks have the thread once its calls have computed for this long.
const SLICE: Duration = Duration::from_millis(2);

/// One call's share in its request's turn, which ends when no call has one.
pub(crate) struct Turn(Mutex<Option<Arc<Option<Permit>>>>);

impl Turn {
    fn new(share: Arc<Option<Permit>>) -> Arc<Self> {
        Arc::new(Self(Some(share).into()))
    }

    pub fn leave(&self) {
        self.0.lock().take();
    }
}

/// As [`run_all`] for a request's only call, which has nobody to share with. False if it found no room.
pub(crate) async fn run_alone<F: Future<Output = ()>>(
    budget: Option<&Budget>,
    request: &Request,
    call: impl FnOnce(Request) -> F,
) -> bool {
    let turn = match budget {
        Some(budget) => match budget.take(request, 1).await {
            Ok(permit) => Some(Turn::new(Arc::new(Some(permit)))),
            Err(_) => return false,
        },
        None => None,
    };
    call(turn.as_ref().map_or_else(|| request.clone(), |turn| request.in_turn(turn))).await;
    true
}

/// Starts the jobs in order, and runs them together, so that writes can share a sync. They make
/// `calls` calls in all. Returns those that found no room in `budget`.
pub(crate) async fn run_all<Job, F: Future<Output = ()>>(
    budget: Option<&Budget>,
    request: &Request,
    (mut jobs, calls): (VecDeque<Job>, usize),
    run: impl Fn(Request, Job) -> F,
) -> VecDeque<Job> {
    let thread = Thread::default();
    while !jobs.is_empty() {
        let mut first = Some(Arc::new(match budget {
            Some(budget) => match budget.take(request, calls.min(RUNNING_CALLS)).await {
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
                let (turn, run) = (Turn::new(turn), &run);
                running.push(thread.share(turn, move |turn| run(request.in_turn(turn), job)));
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

    async fn share<F: Future<Output = ()>>(
        &self,
        turn: Arc<Turn>,
        run: impl FnOnce(&Arc<Turn>) -> F,
    ) {
        let mut call = pin!(run(&turn));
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
