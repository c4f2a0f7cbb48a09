//! Appends a batch of checked transactions to the log.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use kestrel_net::{
    CallError, Group,
    batcher::{Batcher, Shape},
};
use kestrel_protocol::{
    Position,
    batch::PackedTxs,
    log::{Append, AppendBy, Appended, REMEMBERED_MS, SignedTx},
};
use parking_lot::Mutex;
use tokio::time::{timeout, timeout_at};

use super::{QUEUED_GROUPS, backoff::LetIn, call_size::CallSize, in_groups};
use crate::{
    follow::progress::Progress,
    limits::{CATCH_UP_TIME, LONGEST_LOOKUP_TIME, REPEAT_TIME, SEND_TIME},
};

/// Up to 1,024 groups leave for the log together.
const SHAPE: Shape = Shape { queue: QUEUED_GROUPS, batch: 1_024, slots: 4 };
/// Enough for sends to keep leaving while every reply is lost, until the oldest give up.
const EXTRA_SLOTS: usize = 128;
/// Clocks drift apart, so an older reading of the log's is not used.
const READING_LASTS: Duration = Duration::from_secs(60);

/// How far before a send's arrival the log looks for a copy. It is longer than a repeat lasts, so
/// that a client that keeps resending is judged by an old copy, and gets its hash.
const LOOK_BACK: Duration = REPEAT_TIME.saturating_mul(2);
/// The log may have forgotten the copy that a send repeats, if it takes the send this late.
const TOO_LATE_TO_TELL: Duration = Duration::from_millis(REMEMBERED_MS).saturating_sub(LOOK_BACK);

pub struct Request {
    pub tx: SignedTx,
    pub arrived_at: Instant,
    pub let_in: LetIn,
    /// Its check could not see copies from here on. `None` if it took in the whole log.
    pub unread_from: Option<Position>,
}

#[derive(Clone, Copy)]
pub enum Answer {
    Accepted,
    /// Accepted, but by this moment the log already had a copy from another send.
    Repeat(Instant),
    /// Accepted, but an earlier copy may lie where neither this node nor the log has looked.
    Unsearched,
    /// The log's backlog is at its limit, and it has taken no copy from this request.
    Busy,
    /// The log may have the transaction, or may take it until this moment. That holds even if no
    /// attempt left this node, since the bytes may be a resend.
    InDoubt(Instant),
}

struct Reply {
    answer: Appended,
    now_ms: u64,
    /// Whether another attempt of the call may have been applied too.
    was_retried: bool,
}

pub struct Appender {
    progress: Arc<Progress>,
    log: Group,
    next_id: AtomicU32,
    /// What the log's clock said, and when this node heard it.
    reading: Mutex<Option<(u64, Instant)>>,
    /// Held by the one call that only reads that clock.
    asking_time: Arc<tokio::sync::Mutex<()>>,
    call_size: Mutex<CallSize>,
}

impl Appender {
    /// Takes groups of requests, and answers each request.
    pub fn spawn(progress: Arc<Progress>, log: Group) -> Batcher<Vec<Request>, Vec<Answer>> {
        let (next_id, reading) = (rand::random::<u32>().into(), Mutex::default());
        let (asking_time, call_size) = Default::default();
        let appender = Arc::new(Self { progress, log, next_id, reading, asking_time, call_size });
        Batcher::spawn_overtaking(SHAPE, EXTRA_SLOTS, move |groups| {
            let (appender, (requests, regroup)) = (appender.clone(), in_groups(groups));
            async move { regroup(appender.append_all(requests).await) }
        })
    }

    async fn append_all(self: &Arc<Self>, requests: Vec<Request>) -> Vec<Answer> {
        let mut answers = Vec::with_capacity(requests.len());
        let mut requests = requests.into_iter().peekable();
        while let Some(first) = requests.next() {
            let mut call = Vec::with_capacity(PackedTxs::MAX_COUNT.min(requests.len() + 1));
            let (mut bytes, most_bytes) = (first.tx.raw.len(), self.call_size.lock().bytes());
            call.push(first);
            while call.len() < PackedTxs::MAX_COUNT
                && let Some(next) = requests.next_if(|next| bytes + next.tx.raw.len() <= most_bytes)
            {
                bytes += next.tx.raw.len();
                call.push(next);
            }
            answers.extend(self.append(call, bytes).await);
        }
        answers
    }

    async fn append(self: &Arc<Self>, requests: Vec<Request>, bytes: usize) -> Vec<Answer> {
        let (count, started, progress) = (requests.len(), Instant::now(), &self.progress);
        let (txs, arrivals, mut let_in, unread): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) = requests
            .into_iter()
            .map(|it| (it.tx, it.arrived_at, it.let_in, it.unread_from))
            .collect();
        let earliest = arrivals.iter().copied().min().unwrap_or(started);
        let by = arrivals.iter().copied().max().unwrap_or(started) + SEND_TIME;
        let answer = self.call(PackedTxs::pack(&txs), by - earliest + LOOK_BACK, by).await;
        let now = Instant::now();
        metrics::histogram!("kestrel_rpc_append_seconds").record(now - started);
        match answer {
            Ok(_) => self.call_size.lock().answered(bytes, now - started),
            Err(_) => self.call_size.lock().unanswered(bytes),
        }
        match answer.inspect_err(|error| tracing::warn!(count, %error, "sends are in doubt")) {
            Ok(Reply { answer: Appended::At(first, repeats), now_ms, .. }) => {
                let end = Position(first.0 + count as u64);
                progress.heard_log(end, now);
                let_in.retain(LetIn::is_counted);
                self.keep_until_read(let_in, end);
                let answer = |(arrived_at, unread_from): (Instant, Option<Position>)| {
                    if now - arrived_at >= TOO_LATE_TO_TELL {
                        Answer::InDoubt(now)
                    } else if unread_from.is_some_and(|from| from < repeats.searched_from) {
                        Answer::Unsearched
                    } else {
                        Answer::Accepted
                    }
                };
                let mut answers = Vec::from_iter(arrivals.into_iter().zip(unread).map(answer));
                for repeat in repeats.found {
                    let age = Duration::from_millis(now_ms.saturating_sub(repeat.first_ms));
                    answers[usize::from(repeat.index)] =
                        Answer::Repeat(now.checked_sub(age).unwrap_or(now));
                }
                answers
            }
            Ok(Reply { was_retried: false, .. }) => vec![Answer::Busy; count],
            Ok(_) | Err(_) => vec![Answer::InDoubt(by); count],
        }
    }

    /// Counts transactions against their senders' allowances until they show among the open ones.
    fn keep_until_read(&self, let_in: Vec<LetIn>, end: Position) {
        if !let_in.is_empty() {
            let progress = self.progress.clone();
            tokio::spawn(async move {
                progress.read_to(end, CATCH_UP_TIME).await;
                drop(let_in);
            });
        }
    }

    /// Asks for the repeats of the last `window` before `by`. A call that is too late on the log's
    /// clock brings back a reading with which to try again.
    async fn call(
        self: &Arc<Self>,
        txs: PackedTxs,
        window: Duration,
        by: Instant,
    ) -> Result<Reply, CallError> {
        let (settled, id) = (self.progress.heartbeat().end, self.next_id.fetch_add(1, Relaxed));
        let mut call = AppendBy { append: Append { txs, settled, id, since_ms: 0 }, by_ms: 0 };
        let mut was_retried = false;
        loop {
            let late = |_| CallError::InDoubt("the log has not answered in time".into());
            call.by_ms = timeout_at(by.into(), self.log_time_at(by)).await.map_err(late)??;
            call.append.since_ms = call.by_ms.saturating_sub(window.as_millis() as u64);
            let limit = by.saturating_duration_since(Instant::now());
            // A call that moves outlasts its limit, but the log takes nothing after `by`.
            let answered = timeout(limit, self.log.call_noting_repeats(&call, limit)).await;
            let (reply, is_repeated) = answered.map_err(late)??;
            was_retried |= is_repeated;
            *self.reading.lock() = Some((reply.now_ms, Instant::now()));
            if let Some(answer) = reply.answer {
                return Ok(Reply { answer, now_ms: reply.now_ms, was_retried });
            }
        }
    }

    /// The least that the log's clock can say at `moment`.
    async fn log_time_at(self: &Arc<Self>, moment: Instant) -> Result<u64, CallError> {
        let (then_ms, heard) = self.recent_reading().await?;
        let elapsed_ms = moment.saturating_duration_since(heard).as_millis() as u64;
        // A group's clock runs up to 1% slow while it slews.
        Ok(then_ms + elapsed_ms - elapsed_ms / 100)
    }

    /// If there is none it asks, by a call that outlasts the send. So even where a send has no time
    /// for two calls, its resend finds the clock read and the leader known.
    async fn recent_reading(self: &Arc<Self>) -> Result<(u64, Instant), CallError> {
        let recent = || self.reading.lock().filter(|(_, heard)| heard.elapsed() < READING_LASTS);
        if let Some(reading) = recent() {
            return Ok(reading);
        }
        let (turn, this) = (self.asking_time.clone().lock_owned().await, self.clone());
        if let Some(reading) = recent() {
            return Ok(reading);
        }
        let asking = tokio::spawn(async move {
            let reply = this.log.call(&too_late(), LONGEST_LOOKUP_TIME).await?;
            let reading = *this.reading.lock().insert((reply.now_ms, Instant::now()));
            drop(turn);
            Ok(reading)
        });
        asking.await.unwrap_or_else(|ended| Err(CallError::Unavailable(ended.to_string())))
    }
}

/// The smallest append that the log would consider. It takes nothing, since its time has passed.
fn too_late() -> AppendBy {
    let (hash, sender, key, raw, origin) = Default::default();
    let txs = PackedTxs::pack(&[SignedTx { hash, sender, key, raw, origin }]);
    AppendBy { append: Append { txs, settled: Position(0), id: 0, since_ms: 0 }, by_ms: 0 }
}
