//! Group commit: gathers commands into batches, and keeps several batches in flight.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

pub use crate::types::Priority;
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
/// The next one then waits for the longer spacing. A batch costs much the same whatever its size,
/// and a lone caller, who waits for each answer, never makes a crowd.
const CROWDED_BYTES: usize = 2 << 10;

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
    forced_s: u64,
    answer: oneshot::Sender<Result<Done<R>, Error>>,
    room: OwnedSemaphorePermit,
}

struct Waiting<R> {
    requests: VecDeque<Request<R>>,
    bytes: usize,
    urgent: usize,
    /// The last batch was one read, and nothing came while it ran. Its caller probably waits for each
    /// answer, so spacing would gather nothing.
    follows_lone_read: bool,
}

impl<R> Waiting<R> {
    /// How long after the last batch the next is due, if any is.
    fn spacing(&self, routine_spacing: Duration) -> Option<Duration> {
        match self {
            Self { bytes: 0, .. } => None,
            Self { bytes: BATCH_BYTES.., .. } => Some(Duration::ZERO),
            Self { urgent: 1.., follows_lone_read: true, .. } => Some(Duration::ZERO),
            Self { urgent: 1.., .. } => Some(URGENT_SPACING),
            _ => Some(routine_spacing),
        }
    }

    /// True if the next batch is now due sooner. Only then is it worth waking the sender's thread.
    fn add(&mut self, request: Request<R>) -> bool {
        let before = self.spacing(Duration::MAX);
        self.bytes += request.room.num_permits();
        self.urgent += usize::from(request.priority == Priority::Urgent);
        self.requests.push_back(request);
        self.spacing(Duration::MAX) != before
    }

    fn take_batch(&mut self) -> Vec<Request<R>> {
        let (mut batch, left_bytes) = (Vec::new(), self.bytes.saturating_sub(BATCH_BYTES));
        self.follows_lone_read = false;
        let forced_s = self.requests.front().map(|first| first.forced_s);
        while self.bytes > left_bytes
            && let Some(request) = self.requests.pop_front_if(|it| Some(it.forced_s) == forced_s)
        {
            self.bytes -= request.room.num_permits();
            self.urgent -= usize::from(request.priority == Priority::Urgent);
            batch.push(request);
        }
        batch
    }
}

struct Shared<R> {
    waiting: Mutex<Waiting<R>>,
    is_sooner: Notify,
}

impl<R> Shared<R> {
    async fn until_due(&self, last_sent: Instant, routine_spacing: Duration) {
        loop {
            let due = self.waiting.lock().spacing(routine_spacing).map(|it| last_sent + it);
            match due {
                None => self.is_sooner.notified().await,
                // A timer fires up to a millisecond late, so none is set for a time that has passed.
                Some(due) if due <= Instant::now() => return,
                Some(due) => drop(timeout_at(due, self.is_sooner.notified()).await),
            }
        }
    }
}

pub struct Queue<R> {
    shared: Arc<Shared<R>>,
    room: Arc<Semaphore>,
    _sender: AbortOnDropHandle<()>,
}

impl<R: Send + 'static> Queue<R> {
    /// Starts a queue whose batches go to `send`, until the queue is dropped. Routine commands have the
    /// second spacing after a crowded batch.
    pub fn start<F>(
        routine_spacing: [Duration; 2],
        send: impl Fn(Vec<Bytes>, Priority, u64) -> F + Send + 'static,
    ) -> Self
    where
        F: Future<Output = Result<Done<R>, Error>> + Send + 'static,
    {
        let waiting =
            Waiting { requests: VecDeque::new(), bytes: 0, urgent: 0, follows_lone_read: false }
                .into();
        let shared = Arc::new(Shared { waiting, is_sooner: Notify::new() });
        let sender = tokio::spawn(send_batches(shared.clone(), routine_spacing, send));
        let room = Arc::new(Semaphore::new(MAX_WAITING_BYTES));
        Self { shared, room, _sender: AbortOnDropHandle::new(sender) }
    }

    /// Sends `commands` in one batch. With none, it still waits for an entry to commit.
    /// They share it only with others that were made in the same history, which `forced_s` names.
    pub async fn push(
        &self,
        commands: Vec<Bytes>,
        priority: Priority,
        forced_s: u64,
    ) -> Result<Done<R>, Error> {
        let bytes = REQUEST_BYTES + commands.iter().map(Bytes::len).sum::<usize>();
        let bytes = u32::try_from(bytes).map_err(|_| Error::Busy)?;
        let room = self.room.clone().try_acquire_many_owned(bytes).map_err(|_| Error::Busy)?;
        let (answer, answered) = oneshot::channel();
        if self.shared.waiting.lock().add(Request { commands, priority, forced_s, answer, room }) {
            self.shared.is_sooner.notify_one();
        }
        answered.await.unwrap_or(Err(Error::InDoubt))
    }
}

async fn send_batches<R: Send + 'static, F>(
    shared: Arc<Shared<R>>,
    [usual, crowded]: [Duration; 2],
    send: impl Fn(Vec<Bytes>, Priority, u64) -> F,
) where
    F: Future<Output = Result<Done<R>, Error>> + Send + 'static,
{
    let in_flight = Arc::new(Semaphore::new(MAX_BATCHES_IN_FLIGHT));
    let (mut last_sent, mut spacing) = (Instant::now(), usual);
    while let Ok(slot) = in_flight.clone().acquire_owned().await {
        shared.until_due(last_sent, spacing).await;
        let requests = shared.waiting.lock().take_batch();
        let priority = requests.iter().map(|it| it.priority).fold(Priority::Routine, Ord::max);
        spacing = if is_crowded(&requests) { crowded } else { usual };
        last_sent = Instant::now();
        let commands = requests.iter().flat_map(|request| request.commands.iter().cloned());
        let forced_s = requests.first().map_or(0, |first| first.forced_s);
        let (sent, shared) =
            (send(commands.collect(), priority, forced_s), Arc::downgrade(&shared));
        tokio::spawn(async move {
            let outcome = sent.await;
            if matches!(&requests[..], [only] if only.commands.is_empty())
                && let Some(shared) = shared.upgrade()
            {
                let mut waiting = shared.waiting.lock();
                waiting.follows_lone_read = waiting.requests.is_empty();
            }
            answer(requests, outcome);
            drop(slot);
        });
    }
}

fn is_crowded<R>(requests: &[Request<R>]) -> bool {
    let routine = || requests.iter().filter(|request| request.priority == Priority::Routine);
    let bytes: usize = routine().flat_map(|request| &request.commands).map(Bytes::len).sum();
    routine().count() > 1 || bytes > CROWDED_BYTES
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

    fn instant_queue() -> Queue<()> {
        Queue::start([SPACING, 3 * SPACING], |commands, _, _| {
            let entry = LogId::new(LeaderId::new(1, 1), 1);
            ready(Ok(Done { entry, replies: vec![(); commands.len()] }))
        })
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_reader_never_waits_and_a_crowd_of_readers_does() {
        let queue = instant_queue();
        for (callers, waits) in [(1, 1), (1, 0), (1, 0), (2, 0), (2, 1), (1, 1), (1, 0)] {
            let began = Instant::now();
            join_all((0..callers).map(|_| queue.push(Vec::new(), Priority::Urgent, 0))).await;
            assert_eq!(began.elapsed(), waits * URGENT_SPACING);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn batches_spread_out_only_after_a_crowd_and_never_for_an_urgent_command() {
        let queue = instant_queue();
        let wait = async |callers: usize, bytes: usize, priority| {
            let began = Instant::now();
            join_all((0..callers).map(|_| queue.push(vec![vec![0; bytes].into()], priority, 0)))
                .await;
            began.elapsed()
        };
        for (callers, bytes) in [(2, 1), (1, CROWDED_BYTES + 1)] {
            assert_eq!(wait(1, 1, Priority::Routine).await, SPACING);
            assert_eq!(wait(callers, bytes, Priority::Routine).await, SPACING);
            assert_eq!(wait(callers, bytes, Priority::Routine).await, 3 * SPACING);
            assert_eq!(wait(1, 1, Priority::Urgent).await, URGENT_SPACING);
        }
    }
}
