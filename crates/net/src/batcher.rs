//! Gathers single requests into batches: whatever arrives while every slot is
//! occupied forms the next batch. A lone request leaves at once, and batches grow with the load.
//! A request whose caller has gone is left out.

mod pace;

use std::{future::Future, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    time::sleep,
};

pub use self::pace::{Pace, Paced, Plan};

/// The wait for an extra slot, while this many are taken. A round trip between distant sites keeps about
/// twenty in use. More show that replies are being lost, so the rest must last until calls give up.
fn wait_to_overtake(ahead: usize) -> Duration {
    Duration::from_millis(match ahead {
        0 => 4,
        1..24 => 8,
        _ => 50,
    })
}

/// The bounds of one [`Batcher`].
pub struct Shape {
    /// Requests that may wait for a slot.
    pub queue: usize,
    /// Requests in one batch.
    pub batch: usize,
    /// Batches in flight.
    pub slots: usize,
}

/// The request was not started, because too many are waiting.
#[derive(Debug, PartialEq, Eq)]
pub struct Full;

pub struct Batcher<Request, Reply> {
    queue: mpsc::Sender<(Request, Caller<Reply>)>,
}

struct Caller<Reply> {
    reply: oneshot::Sender<Reply>,
    _permit: Box<dyn Send>,
}

impl<Request: Send + 'static, Reply: Send + 'static> Batcher<Request, Reply> {
    /// `run` gives one reply for each request, in order. Batches start in the order of arrival and
    /// are answered in that order.
    pub fn spawn<Run, Running>(shape: impl Into<Plan>, run: Run) -> Self
    where
        Run: Fn(Vec<Request>) -> Running + Send + 'static,
        Running: Future<Output = Vec<Reply>> + Send + 'static,
    {
        let (batcher, waiting, slots) = Waiting::open(shape.into());
        let batches = stream::unfold(waiting, move |mut waiting| async move {
            Some((waiting.next_batch().await?, waiting))
        });
        let answered = batches.map(move |(requests, callers)| {
            let running = run(requests);
            async move { (callers, running.await) }
        });
        let answered = answered.buffered(slots);
        tokio::spawn(answered.for_each(async |(callers, replies)| answer(callers, replies)));
        batcher
    }

    /// As [`Batcher::spawn`], for calls whose replies can be far away or lost. While every slot is
    /// occupied, up to `extra_slots` more batches still leave, each after a wait. Each batch
    /// is answered as soon as it can be.
    pub fn spawn_overtaking<Run, Running>(
        shape: impl Into<Plan>,
        extra_slots: usize,
        run: Run,
    ) -> Self
    where
        Run: Fn(Vec<Request>) -> Running + Send + 'static,
        Running: Future<Output = Vec<Reply>> + Send + 'static,
    {
        let (batcher, mut waiting, slots) = Waiting::open(shape.into());
        let [slots, extra] = [slots, extra_slots].map(|count| Arc::new(Semaphore::new(count)));
        tokio::spawn(async move {
            loop {
                let overtake = sleep(wait_to_overtake(extra_slots - extra.available_permits()));
                let slot = tokio::select! {
                    biased;
                    slot = slots.clone().acquire_owned() => slot,
                    slot = overtake.then(|()| extra.clone().acquire_owned()) => slot,
                };
                let Some((requests, callers)) = waiting.next_batch().await else {
                    return;
                };
                let running = run(requests);
                tokio::spawn(async move {
                    answer(callers, running.await);
                    drop(slot);
                });
            }
        });
        batcher
    }

    /// As [`Batcher::spawn`], for work that computes or blocks. Each slot is a thread.
    pub fn spawn_blocking(
        shape: impl Into<Plan>,
        run: impl Fn(Vec<Request>) -> Vec<Reply> + Send + Sync + 'static,
    ) -> Self {
        let run = Arc::new(run);
        Self::spawn(shape, move |batch| {
            let run = run.clone();
            crate::blocking(move || run(batch))
        })
    }

    pub async fn submit(&self, request: Request) -> Result<Reply, Full> {
        self.submit_holding(request, ()).await
    }

    /// Keeps `permit` until the request has been run or left out, even if the caller goes first.
    pub async fn submit_holding(
        &self,
        request: Request,
        permit: impl Send + 'static,
    ) -> Result<Reply, Full> {
        let (sender, reply) = oneshot::channel();
        let caller = Caller { reply: sender, _permit: Box::new(permit) };
        self.queue.try_send((request, caller)).map_err(|_| Full)?;
        match reply.await {
            Ok(reply) => Ok(reply),
            // The runtime is shutting down. The request may have run, so `Full` would be a lie.
            Err(_) => std::future::pending().await,
        }
    }
}

/// The requests that wait for a slot.
struct Waiting<Request, Reply> {
    queue: mpsc::Receiver<(Request, Caller<Reply>)>,
    most: usize,
    pace: Pace,
    goes_last: bool,
}

impl<Request, Reply> Waiting<Request, Reply> {
    fn open(Plan { shape, gap, goes_last }: Plan) -> (Batcher<Request, Reply>, Self, usize) {
        let (sender, queue) = mpsc::channel(shape.queue);
        let waiting = Self { queue, most: shape.batch, pace: Pace::new(gap), goes_last };
        (Batcher { queue: sender }, waiting, shape.slots)
    }

    /// Requests whose callers still wait. `None` once the batcher has been dropped.
    async fn next_batch(&mut self) -> Option<(Vec<Request>, Vec<Caller<Reply>>)> {
        if self.queue.len() < self.most {
            self.pace.wait().await;
        }
        let mut batch = Vec::new();
        while batch.is_empty() {
            if self.queue.recv_many(&mut batch, self.most).await == 0 {
                return None;
            }
            if self.goes_last && batch.len() < self.most {
                tokio::task::yield_now().await;
                let later = std::iter::from_fn(|| self.queue.try_recv().ok());
                batch.extend(later.take(self.most - batch.len()));
            }
            batch.retain(|(_, caller)| !caller.reply.is_closed());
        }
        self.pace.note_batch(batch.len());
        Some(batch.into_iter().unzip())
    }
}

fn answer<Reply>(callers: Vec<Caller<Reply>>, replies: Vec<Reply>) {
    assert_eq!(callers.len(), replies.len(), "a batch has one reply for each request");
    for (caller, reply) in callers.into_iter().zip(replies) {
        // The caller may have hung up.
        let _ = caller.reply.send(reply);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use parking_lot::Mutex;

    use super::*;

    #[tokio::test]
    async fn requests_that_wait_together_share_a_batch_and_get_their_own_replies() {
        let sizes = Arc::new(Mutex::new(Vec::new()));
        let seen = sizes.clone();
        let batcher = Batcher::spawn(Shape { queue: 100, batch: 8, slots: 2 }, move |batch| {
            seen.lock().push(batch.len());
            async move { batch.into_iter().map(|n: u32| n * 2).collect() }
        });
        let replies = join_all((0..20).map(|n| batcher.submit(n))).await;
        assert_eq!(replies, (0..20).map(|n| Ok(n * 2)).collect::<Vec<_>>());
        assert_eq!(*sizes.lock(), [8, 8, 4]);
    }

    #[tokio::test]
    async fn batches_that_are_never_answered_do_not_hold_back_later_ones() {
        let shape = Shape { queue: 100, batch: 1, slots: 2 };
        let run = async |batch: Vec<u32>| match batch[0] {
            0 => std::future::pending().await,
            _ => batch,
        };
        let batcher = Batcher::spawn_overtaking(shape, 4, run);
        tokio::select! {
            biased;
            _ = join_all([0; 5].map(|lost| batcher.submit(lost))) => panic!("they have no replies"),
            reply = batcher.submit(7) => assert_eq!(reply, Ok(7)),
        }
    }

    #[tokio::test]
    async fn a_request_whose_caller_has_gone_is_not_run() {
        let shape = || Shape { queue: 100, batch: 8, slots: 1 };
        let sum = async |batch: Vec<u32>| vec![batch.iter().sum::<u32>(); batch.len()];
        for batcher in [Batcher::spawn_overtaking(shape(), 1, sum), Batcher::spawn(shape(), sum)] {
            assert_eq!(batcher.submit(1).now_or_never(), None);
            assert_eq!(batcher.submit(2).await, Ok(2));
        }
    }

    #[tokio::test]
    async fn a_caller_that_goes_does_not_free_the_permit_of_a_request_that_runs() {
        let (started, mut runs) = mpsc::unbounded_channel();
        let batcher = Batcher::spawn(Shape { queue: 8, batch: 8, slots: 1 }, move |batch| {
            let (finish, finished) = oneshot::channel::<()>();
            started.send(finish).unwrap();
            finished.map(|_| batch)
        });
        let permits = Arc::new(Semaphore::new(1));
        let permit = permits.clone().try_acquire_owned().unwrap();
        let finish = tokio::select! {
            _ = batcher.submit_holding(1, permit) => panic!("it has not finished"),
            finish = runs.recv() => finish,
        };
        assert_eq!(permits.available_permits(), 0);
        drop(finish);
        drop(permits.acquire().await);
    }

    #[tokio::test]
    async fn a_full_queue_turns_requests_away_without_running_them() {
        let batcher =
            Batcher::spawn(Shape { queue: 2, batch: 8, slots: 1 }, |batch: Vec<u32>| async {
                batch
            });
        let replies = join_all((0..3).map(|n| batcher.submit(n))).await;
        assert_eq!(replies, [Ok(0), Ok(1), Err(Full)]);
    }
}
