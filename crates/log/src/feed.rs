//! Streams the log to followers.
//!
//! Each follower pulls its next batch when its connection has room, so a slow one costs the others
//! nothing: it falls out of the tail and reads the disk. Followers wait in one of two streams, whose
//! pace decides how many small appends share a message.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, stream};
use kestrel_protocol::{Position, Role};
use kestrel_raft::Status;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use crate::{history::Frame, reader::Reader, tail::Tail};

const HEARTBEAT: Duration = Duration::from_millis(100);

/// Verifiers have a whole proof's time to execute a block. But so many records are sent without waiting
/// for the rest of their gap, once this long has passed, or they would leave in bursts.
const RELAXED_RECORDS: u64 = 1024;
const SHORTEST_RELAXED_GAP: Duration = Duration::from_millis(50);

/// Keeps the prompt stream to about 4,000 messages a second, until [`LONGEST_PROMPT_GAP`].
const PROMPT_GAP_PER_FOLLOWER: Duration = Duration::from_micros(250);
const LONGEST_PROMPT_GAP: Duration = Duration::from_millis(20);

/// The tail can be a moment ahead of the tables, and the archive can be away.
const READ_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub(crate) struct Feed {
    tail: Arc<Tail>,
    reader: Arc<Reader>,
    status: watch::Receiver<Status>,
    generation: u64,
    /// The position up to which each stream's followers have been told to read.
    prompt: watch::Sender<Position>,
    relaxed: watch::Sender<Position>,
}

impl Feed {
    pub fn new(
        tail: Arc<Tail>,
        reader: Arc<Reader>,
        status: watch::Receiver<Status>,
        generation: u64,
    ) -> Self {
        let (prompt, relaxed) = Default::default();
        Self { tail, reader, status, generation, prompt, relaxed }
    }

    pub fn status(&self) -> watch::Ref<'_, Status> {
        self.status.borrow()
    }

    pub fn followers(&self) -> usize {
        self.prompt.receiver_count() + self.relaxed.receiver_count()
    }

    /// Wakes followers as the log grows. Never returns.
    pub async fn pace(self: Arc<Self>) {
        tokio::join!(self.pace_prompt(), self.pace_relaxed());
    }

    async fn pace_prompt(&self) {
        let mut progress = self.tail.progress();
        loop {
            let end = self.release(&self.prompt).await;
            let followers = self.prompt.receiver_count() as u32;
            let gap = (PROMPT_GAP_PER_FOLLOWER * followers).min(LONGEST_PROMPT_GAP);
            let due = Instant::now() + gap;
            // The gap has mostly passed before there is more, and then no timer has to fire.
            drop(progress.wait_for(|now| now.end != end).await);
            if Instant::now() < due {
                drop(timeout_at(due, progress.wait_for(|now| now.urgent_end > end)).await);
            }
        }
    }

    fn relaxed_gap(&self) -> Duration {
        Duration::from_millis(self.tail.progress().borrow().verifier_feed_ms)
    }

    async fn pace_relaxed(&self) {
        loop {
            let (end, began) = (self.release(&self.relaxed).await, Instant::now());
            while began.elapsed() < self.relaxed_gap() {
                sleep(SHORTEST_RELAXED_GAP.min(self.relaxed_gap())).await;
                if self.tail.end().0 >= end.0 + RELAXED_RECORDS {
                    break;
                }
            }
        }
    }

    /// Waits for records that the stream has not been told of, and tells it.
    async fn release(&self, stream: &watch::Sender<Position>) -> Position {
        let released = *stream.borrow();
        let mut progress = self.tail.progress();
        let end = progress.wait_for(|now| now.end != released).await.expect("the tail lives").end;
        stream.send_replace(end);
        end
    }

    /// Encoded batches from `from` on, without end.
    pub fn follow(
        self: Arc<Self>,
        role: Role,
        from: Position,
    ) -> impl Stream<Item = Bytes> + Send + use<> {
        let (stream, heartbeat) = match role {
            // Just after the gap, so that a heartbeat is sent only when no records are.
            Role::Verifier => {
                (&self.relaxed, HEARTBEAT.max(self.relaxed_gap() + SHORTEST_RELAXED_GAP))
            }
            _ => (&self.prompt, HEARTBEAT),
        };
        let (stream, heartbeat_at) = (stream.subscribe(), Instant::now());
        let follower = Follower { feed: self, stream, next: from, heartbeat, heartbeat_at };
        stream::unfold(follower, |mut follower| async {
            Some((follower.next_batch().await, follower))
        })
    }

    async fn frame_from_disk(&self, from: Position) -> Option<Frame> {
        let batches = self.reader.batches(from).await.ok().filter(|batches| !batches.is_empty())?;
        Some(Frame::join(from, &batches, self.tail.end(), self.generation))
    }
}

struct Follower {
    feed: Arc<Feed>,
    stream: watch::Receiver<Position>,
    next: Position,
    heartbeat: Duration,
    heartbeat_at: Instant,
}

impl Follower {
    async fn next_batch(&mut self) -> Bytes {
        loop {
            let next = self.next;
            let _idle = timeout_at(self.heartbeat_at, self.stream.wait_for(|end| *end > next))
                .await
                .is_err();
            let frame = self.frame().await;
            self.heartbeat_at = Instant::now() + self.heartbeat;
            match frame {
                Some(frame) => {
                    if frame.next == next {
                        // Idle followers are all told at once.
                        self.heartbeat_at = kestrel_net::next_tick(self.heartbeat).deadline();
                    }
                    self.next = frame.next;
                    return frame.bytes;
                }
                None if next < *self.stream.borrow() => sleep(READ_AGAIN_AFTER).await,
                None => {}
            }
        }
    }

    /// Records are committed, so they are always safe to send. A heartbeat also says that there
    /// are no more, which a replica cannot know if it is out of touch or behind its follower.
    async fn frame(&self) -> Option<Frame> {
        let end = self.feed.tail.end();
        if self.next >= end {
            let current = self.next == end && self.feed.status().in_touch;
            return current.then(|| Frame::join(end, &[], end, self.feed.generation));
        }
        match self.feed.tail.frame(self.next, self.feed.generation) {
            Some(frame) => Some(frame),
            None => self.feed.frame_from_disk(self.next).await,
        }
    }
}

#[cfg(test)]
mod tests;
