//! Appends a batch of checked transactions to the log.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_net::{CallError, Group};
use kestrel_protocol::{
    Position,
    batch::PackedTxs,
    log::{Append, AppendBy, Appended, SignedTx},
};
use parking_lot::Mutex;

use crate::shared::Shared;

/// Enough for sends to keep leaving while every reply is lost, until the oldest give up.
pub const EXTRA_SLOTS: usize = 128;
/// The most transaction bytes in one call, well under the log's limit for one entry.
const CALL_BYTES: usize = 4 << 20;
/// Clocks drift apart, so an older reading of the log's is not used.
const READING_LASTS: Duration = Duration::from_secs(60);

pub struct Request {
    pub tx: SignedTx,
    /// When to stop trying.
    pub by: Instant,
}

#[derive(Clone, Copy)]
pub enum Answer {
    Accepted(Accepted),
    /// The log's backlog is at its limit, and it has taken no copy from this request.
    Busy,
    /// The log may have the transaction, or may take it until this moment. That holds even if no
    /// attempt left this node, since the bytes may be a resend.
    InDoubt(Instant),
}

#[derive(Clone, Copy)]
pub struct Accepted {
    pub position: Position,
    /// Whether the call was sent more than once, so that it may have appended an earlier copy too.
    pub was_retried: bool,
}

impl Answer {
    pub fn position(&self) -> Option<Position> {
        match self {
            Self::Accepted(accepted) => Some(accepted.position),
            Self::Busy | Self::InDoubt(_) => None,
        }
    }
}

pub struct Appender {
    shared: Arc<Shared>,
    log: Group,
    /// What the log's clock said, and when this node heard it.
    reading: Mutex<Option<(u64, Instant)>>,
}

impl Appender {
    pub fn new(shared: Arc<Shared>, log: Group) -> Arc<Self> {
        Arc::new(Self { shared, log, reading: Mutex::default() })
    }

    pub async fn append_all(self: Arc<Self>, requests: Vec<Request>) -> Vec<Answer> {
        let mut answers = Vec::with_capacity(requests.len());
        let mut requests = requests.into_iter().peekable();
        while let Some(first) = requests.next() {
            let (mut bytes, mut by, mut txs) = (first.tx.raw.len(), first.by, vec![first.tx]);
            while txs.len() < PackedTxs::MAX_COUNT
                && let Some(next) = requests.next_if(|next| bytes + next.tx.raw.len() <= CALL_BYTES)
            {
                bytes += next.tx.raw.len();
                by = by.max(next.by);
                txs.push(next.tx);
            }
            answers.extend(self.append(txs, by).await);
        }
        answers
    }

    async fn append(&self, txs: Vec<SignedTx>, by: Instant) -> Vec<Answer> {
        let (count, started, progress) = (txs.len(), Instant::now(), &self.shared.progress);
        let append = Append { txs: PackedTxs::pack(&txs), settled: progress.heartbeat().end };
        let answer = self.call(append, by).await;
        let now = Instant::now();
        metrics::histogram!("kestrel_rpc_append_seconds").record(now - started);
        match answer.inspect_err(|error| tracing::warn!(count, %error, "sends are in doubt")) {
            Ok((Appended::At(Position(first)), was_retried)) => {
                let end = first + count as u64;
                progress.heard_log(Position(end), now);
                let accepted = |position| Answer::Accepted(Accepted { position, was_retried });
                (first..end).map(Position).map(accepted).collect()
            }
            Ok((Appended::Busy, false)) => vec![Answer::Busy; count],
            Ok((Appended::Busy, true)) | Err(_) => vec![Answer::InDoubt(by); count],
        }
    }

    /// A call that is too late on the log's clock brings back a reading with which to try again.
    async fn call(&self, append: Append, by: Instant) -> Result<(Appended, bool), CallError> {
        let mut call = AppendBy { append, by_ms: 0 };
        let mut was_retried = false;
        loop {
            call.by_ms = self.log_time_at(by);
            let limit = by.saturating_duration_since(Instant::now());
            let (reply, is_repeated) = self.log.call_noting_repeats(&call, limit).await?;
            // A call with no deadline yet only reads the clock.
            was_retried |= is_repeated && call.by_ms > 0;
            *self.reading.lock() = Some((reply.now_ms, Instant::now()));
            if let Some(answer) = reply.answer {
                return Ok((answer, was_retried));
            }
        }
    }

    /// The least that the log's clock can say at `moment`.
    fn log_time_at(&self, moment: Instant) -> u64 {
        let reading = self.reading.lock().filter(|(_, heard)| heard.elapsed() < READING_LASTS);
        reading.map_or(0, |(then_ms, heard)| {
            let elapsed_ms = moment.saturating_duration_since(heard).as_millis() as u64;
            // A group's clock runs up to 1% slow while it slews.
            then_ms + elapsed_ms - elapsed_ms / 100
        })
    }
}
