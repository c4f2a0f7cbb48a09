//! Group commit: gathers commands into batches, and keeps several batches in flight.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{Instant, sleep_until},
};

use crate::Error;

/// The largest encoded command.
pub const MAX_COMMAND_BYTES: usize = 16 << 20;
/// With this much unanswered, further commands get [`Error::Busy`].
const MAX_WAITING_BYTES: usize = 128 << 20;
/// What a waiting request costs beyond its commands.
const REQUEST_BYTES: usize = 512;
/// The size at which a batch is closed.
const BATCH_BYTES: usize = 1 << 20;
const MAX_BATCHES_IN_FLIGHT: usize = 32;
/// A batch costs every replica a sync and several messages, so batches start this far apart.
/// A command that finds the queue idle does not wait.
const BATCH_SPACING: Duration = Duration::from_millis(1);

/// A reply to each command, and the index of the entry that held them.
#[derive(Serialize, Deserialize)]
pub struct Done<R> {
    pub index: u64,
    pub replies: Vec<R>,
}

impl<R> Done<R> {
    pub fn map<T>(self, convert: impl FnMut(R) -> T) -> Done<T> {
        Done { index: self.index, replies: self.replies.into_iter().map(convert).collect() }
    }
}

struct Request<R> {
    commands: Vec<Bytes>,
    answer: oneshot::Sender<Result<Done<R>, Error>>,
    room: OwnedSemaphorePermit,
}

pub struct Queue<R> {
    requests: mpsc::UnboundedSender<Request<R>>,
    room: Arc<Semaphore>,
}

impl<R: Send + 'static> Queue<R> {
    /// Starts a queue whose batches go to `send`, until the queue is dropped.
    pub fn start<F>(send: impl Fn(Vec<Bytes>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Result<Done<R>, Error>> + Send + 'static,
    {
        let (requests, waiting) = mpsc::unbounded_channel();
        tokio::spawn(send_batches(waiting, send));
        Self { requests, room: Arc::new(Semaphore::new(MAX_WAITING_BYTES)) }
    }

    /// Sends `commands` in one batch. With none, it still waits for an entry to commit.
    pub async fn push(&self, commands: Vec<Bytes>) -> Result<Done<R>, Error> {
        let bytes = REQUEST_BYTES + commands.iter().map(Bytes::len).sum::<usize>();
        let bytes = u32::try_from(bytes).map_err(|_| Error::Busy)?;
        let room = self.room.clone().try_acquire_many_owned(bytes).map_err(|_| Error::Busy)?;
        let (answer, answered) = oneshot::channel();
        self.requests.send(Request { commands, answer, room }).map_err(|_| Error::NoQuorum)?;
        answered.await.unwrap_or(Err(Error::InDoubt))
    }
}

async fn send_batches<R: Send + 'static, F>(
    mut waiting: mpsc::UnboundedReceiver<Request<R>>,
    send: impl Fn(Vec<Bytes>) -> F,
) where
    F: Future<Output = Result<Done<R>, Error>> + Send + 'static,
{
    let in_flight = Arc::new(Semaphore::new(MAX_BATCHES_IN_FLIGHT));
    while let Ok(slot) = in_flight.clone().acquire_owned().await
        && let Some(first) = waiting.recv().await
    {
        let next_batch = Instant::now() + BATCH_SPACING;
        let mut bytes = first.room.num_permits();
        let mut requests = vec![first];
        while bytes < BATCH_BYTES
            && let Ok(request) = waiting.try_recv()
        {
            bytes += request.room.num_permits();
            requests.push(request);
        }
        let commands = requests.iter().flat_map(|request| request.commands.iter().cloned());
        let sent = send(commands.collect());
        tokio::spawn(async move {
            answer(requests, sent.await);
            drop(slot);
        });
        if bytes < BATCH_BYTES {
            sleep_until(next_batch).await;
        }
    }
}

fn answer<R>(requests: Vec<Request<R>>, outcome: Result<Done<R>, Error>) {
    let mut outcome = outcome.map(|done| (done.index, done.replies.into_iter()));
    for Request { commands, answer, .. } in requests {
        let own = match &mut outcome {
            Ok((index, replies)) => {
                Ok(Done { index: *index, replies: replies.take(commands.len()).collect() })
            }
            Err(error) => Err(error.clone()),
        };
        // The caller may have stopped waiting.
        answer.send(own).ok();
    }
}
