//! Appends a batch of checked transactions to the log.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_net::Group;
use kestrel_protocol::log::{Append, Appended, SignedTx};

use crate::shared::Shared;

/// How long sends wait behind appends that have had no answer.
pub const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// The most transaction bytes in one call, well under the log's limit for one entry.
const CALL_BYTES: usize = 4 << 20;
/// A call that takes this long may have been sent twice, with its first copy still on the way.
const RESENT_AFTER: Duration = Duration::from_secs(1);

pub struct Request {
    pub tx: SignedTx,
    /// When to stop trying.
    pub by: Instant,
}

/// `None` means in doubt. That holds even if no attempt left this node, since the bytes may be a
/// resend of what the log already has.
pub async fn append_all(
    shared: Arc<Shared>,
    log: Group,
    requests: Vec<Request>,
) -> Vec<Option<Appended>> {
    let mut answers = Vec::with_capacity(requests.len());
    let mut requests = requests.into_iter().peekable();
    while let Some(first) = requests.next() {
        let (mut bytes, mut by, mut txs) = (first.tx.raw.len(), first.by, vec![first.tx]);
        while let Some(next) = requests.next_if(|next| bytes + next.tx.raw.len() <= CALL_BYTES) {
            bytes += next.tx.raw.len();
            by = by.max(next.by);
            txs.push(next.tx);
        }
        answers.extend(append(&shared, &log, txs, by).await);
    }
    answers
}

async fn append(
    shared: &Shared,
    log: &Group,
    txs: Vec<SignedTx>,
    by: Instant,
) -> Vec<Option<Appended>> {
    let (count, started) = (txs.len(), Instant::now());
    let request = Append { txs, settled: shared.progress.heartbeat().end };
    let answers = log.call(&request, by.saturating_duration_since(started)).await;
    let now = Instant::now();
    metrics::histogram!("kestrel_rpc_append_seconds").record(now - started);
    let answers = answers.inspect_err(|error| tracing::warn!(count, %error, "sends are in doubt"));
    let Some(answers) = answers.ok().filter(|answers| answers.len() == count) else {
        return vec![None; count];
    };
    let newest = answers.iter().rev().find_map(|answer| match answer {
        Appended::New(position) => Some(position),
        _ => None,
    });
    if let Some(position) = newest {
        shared.progress.heard_log(position.next(), now);
    }
    let is_sure = |answer: &Appended| *answer != Appended::Busy || now - started < RESENT_AFTER;
    answers.into_iter().map(|answer| Some(answer).filter(is_sure)).collect()
}
