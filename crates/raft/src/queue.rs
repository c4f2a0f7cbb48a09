//! Group commit: gathers commands into batches, and keeps several batches in flight.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{Instant, timeout_at},
};

use crate::{Error, types::LogId};

/// The largest encoded command. A commit carries no legs, but its manifest may list millions of denials.
pub const MAX_COMMAND_BYTES: usize = 48 << 20;
/// With this much unanswered, further commands get [`Error::Busy`].
const MAX_WAITING_BYTES: usize = 128 << 20;
/// What a waiting request costs beyond its commands.
const REQUEST_BYTES: usize = 512;
/// The size at which a batch is closed. A slow connection carries that in 8 ms.
const BATCH_BYTES: usize = 256 << 10;
const MAX_BATCHES_IN_FLIGHT: usize = 128;
/// How far apart batches start, however urgent. A command that finds the queue idle does not wait.
const URGENT_SPACING: Duration = Duration::from_millis(1);

/// A batch is crowded if it has more than one routine request, or more than this many routine bytes.
/// The next one then waits this many times as long. A batch costs much the same whatever its size,
/// and a lone caller, who waits for each answer, never makes a crowd.
const CROWDED_BYTES: usize = 2 << 10;
const CROWDED_SPREAD: u32 = 3;

/// How soon a command must be in an entry, and be applied by the followers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// It waits for the queue's spacing, and followers hear of its commit with the next entry.
    Routine,
    Urgent,
}

/// A reply to each command, and the entry that held them.
#[derive(Serialize, Deserialize)]
pub struct Done<R> {
    pub entry: LogId,
    pub replies: Vec<R>,
}

impl<R> Done<R> {
    pub fn map<T>(self, convert: impl FnMut(R) -> T) -> Done<T> {
        Done { entry: self.entry, replies: self.replies.into_iter().map(convert).collect() }
    }
}

struct Request<R> {
    commands: Vec<Bytes>,
    priority: Priority,
    answer: oneshot::Sender<Result<Done<R>, Error>>,
    room: OwnedSemaphorePermit,
}

pub struct Queue<R> {
    requests: mpsc::UnboundedSender<Request<R>>,
    room: Arc<Semaphore>,
}

impl<R: Send + 'static> Queue<R> {
    /// Starts a queue whose batches go to `send`, until the queue is dropped.
    pub fn start<F>(
        routine_spacing: Duration,
        send: impl Fn(Vec<Bytes>, Priority) -> F + Send + 'static,
    ) -> Self
    where
        F: Future<Output = Result<Done<R>, Error>> + Send + 'static,
    {
        let (requests, waiting) = mpsc::unbounded_channel();
        tokio::spawn(send_batches(waiting, routine_spacing, send));
        Self { requests, room: Arc::new(Semaphore::new(MAX_WAITING_BYTES)) }
    }

    /// Sends `commands` in one batch. With none, it still waits for an entry to commit.
    pub async fn push(&self, commands: Vec<Bytes>, priority: Priority) -> Result<Done<R>, Error> {
        let bytes = REQUEST_BYTES + commands.iter().map(Bytes::len).sum::<usize>();
        let bytes = u32::try_from(bytes).map_err(|_| Error::Busy)?;
        let room = self.room.clone().try_acquire_many_owned(bytes).map_err(|_| Error::Busy)?;
        let (answer, answered) = oneshot::channel();
        self.requests
            .send(Request { commands, priority, answer, room })
            .map_err(|_| Error::NoQuorum)?;
        answered.await.unwrap_or(Err(Error::InDoubt))
    }
}

async fn send_batches<R: Send + 'static, F>(
    mut waiting: mpsc::UnboundedReceiver<Request<R>>,
    routine_spacing: Duration,
    send: impl Fn(Vec<Bytes>, Priority) -> F,
) where
    F: Future<Output = Result<Done<R>, Error>> + Send + 'static,
{
    let in_flight = Arc::new(Semaphore::new(MAX_BATCHES_IN_FLIGHT));
    let (mut last_sent, mut spread) = (Instant::now(), 1);
    while let Ok(slot) = in_flight.clone().acquire_owned().await
        && let Some(first) = waiting.recv().await
    {
        let (mut bytes, mut priority) = (first.room.num_permits(), first.priority);
        let mut requests = vec![first];
        let routine_spacing = routine_spacing * spread;
        while bytes < BATCH_BYTES {
            let spacing =
                if priority == Priority::Routine { routine_spacing } else { URGENT_SPACING };
            let Some(request) = next_before(last_sent + spacing, &mut waiting).await else { break };
            (bytes, priority) =
                (bytes + request.room.num_permits(), priority.max(request.priority));
            requests.push(request);
        }
        spread = if is_crowded(&requests) { CROWDED_SPREAD } else { 1 };
        last_sent = Instant::now();
        let commands = requests.iter().flat_map(|request| request.commands.iter().cloned());
        let sent = send(commands.collect(), priority);
        tokio::spawn(async move {
            answer(requests, sent.await);
            drop(slot);
        });
    }
}

fn is_crowded<R>(requests: &[Request<R>]) -> bool {
    let routine = || requests.iter().filter(|request| request.priority == Priority::Routine);
    let bytes: usize = routine().flat_map(|request| &request.commands).map(Bytes::len).sum();
    routine().count() > 1 || bytes > CROWDED_BYTES
}

/// A timer fires up to a millisecond late, so none is set for a deadline that has passed.
async fn next_before<T>(deadline: Instant, waiting: &mut mpsc::UnboundedReceiver<T>) -> Option<T> {
    match waiting.try_recv() {
        Err(_) if Instant::now() < deadline => timeout_at(deadline, waiting.recv()).await.ok()?,
        ready => ready.ok(),
    }
}

fn answer<R>(requests: Vec<Request<R>>, outcome: Result<Done<R>, Error>) {
    let mut outcome = outcome.map(|done| (done.entry, done.replies.into_iter()));
    for Request { commands, answer, .. } in requests {
        let own = match &mut outcome {
            Ok((entry, replies)) => {
                Ok(Done { entry: *entry, replies: replies.take(commands.len()).collect() })
            }
            Err(error) => Err(error.clone()),
        };
        // The caller may have stopped waiting.
        answer.send(own).ok();
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use futures::future::join_all;
    use openraft::vote::RaftLeaderId;

    use super::*;
    use crate::types::LeaderId;

    const SPACING: Duration = Duration::from_millis(3);

    #[tokio::test(start_paused = true)]
    async fn batches_spread_out_only_after_a_crowd_and_never_for_an_urgent_command() {
        let queue = Queue::start(SPACING, |commands, _| {
            let entry = LogId::new(LeaderId::new(1, 1), 1);
            ready(Ok(Done { entry, replies: vec![(); commands.len()] }))
        });
        let wait = async |callers: usize, bytes: usize, priority| {
            let began = Instant::now();
            join_all((0..callers).map(|_| queue.push(vec![vec![0; bytes].into()], priority))).await;
            began.elapsed()
        };
        for (callers, bytes) in [(2, 1), (1, CROWDED_BYTES + 1)] {
            assert_eq!(wait(1, 1, Priority::Routine).await, SPACING);
            assert_eq!(wait(callers, bytes, Priority::Routine).await, SPACING);
            assert_eq!(wait(callers, bytes, Priority::Routine).await, SPACING * CROWDED_SPREAD);
            assert_eq!(wait(1, 1, Priority::Urgent).await, URGENT_SPACING);
        }
    }
}
