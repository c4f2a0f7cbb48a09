//! Gathers single requests into batches, with no timer: whatever arrives while every lane is
//! occupied forms the next batch. A lone request leaves at once, and batches grow with the load.

use std::future::Future;

use futures::{StreamExt, stream};
use tokio::sync::{mpsc, oneshot};

/// The bounds of one [`Batcher`].
pub struct Shape {
    /// Requests that may wait for a lane.
    pub queue: usize,
    /// Requests in one batch.
    pub batch: usize,
    /// Batches in flight.
    pub lanes: usize,
}

/// The request was not started, because too many are waiting.
#[derive(Debug, PartialEq, Eq)]
pub struct Full;

pub struct Batcher<Request, Reply> {
    queue: mpsc::Sender<(Request, oneshot::Sender<Reply>)>,
}

impl<Request: Send + 'static, Reply: Send + 'static> Batcher<Request, Reply> {
    /// `run` gives one reply for each request, in order. Batches start in the order of arrival and
    /// are answered in that order.
    pub fn spawn<Run, Running>(shape: Shape, run: Run) -> Self
    where
        Run: Fn(Vec<Request>) -> Running + Send + 'static,
        Running: Future<Output = Vec<Reply>> + Send + 'static,
    {
        let (queue, waiting) = mpsc::channel(shape.queue);
        let batches = stream::unfold(waiting, move |mut waiting| async move {
            let mut batch = Vec::new();
            (waiting.recv_many(&mut batch, shape.batch).await > 0).then_some((batch, waiting))
        });
        let answered = batches.map(move |batch| {
            let (requests, callers): (Vec<Request>, Vec<oneshot::Sender<Reply>>) =
                batch.into_iter().unzip();
            let running = run(requests);
            async move { (callers, running.await) }
        });
        tokio::spawn(answered.buffered(shape.lanes).for_each(|(callers, replies)| async move {
            assert_eq!(callers.len(), replies.len(), "a batch has one reply for each request");
            for (caller, reply) in callers.into_iter().zip(replies) {
                // The caller may have hung up.
                let _ = caller.send(reply);
            }
        }));
        Self { queue }
    }

    pub async fn submit(&self, request: Request) -> Result<Reply, Full> {
        let (caller, reply) = oneshot::channel();
        self.queue.try_send((request, caller)).map_err(|_| Full)?;
        match reply.await {
            Ok(reply) => Ok(reply),
            // The runtime is shutting down. The request may have run, so `Full` would be a lie.
            Err(_) => std::future::pending().await,
        }
    }
}
