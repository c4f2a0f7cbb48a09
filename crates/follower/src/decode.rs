//! Gathers the log's records into batches, and decodes several batches at once.

use std::{ops::Range, time::Duration};

use futures::{StreamExt, stream};
use kestrel_chain::{Decoded, Mode};
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::log::{Entry, LogBatch, Record, SignedTx};
use kestrel_protocol::{Position, terms::Timing};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::inputs::LogInput;
use super::watchdog::WitnessedLog;

/// The most records in a batch.
const BATCH_RECORDS: usize = 2048;
/// The same in a verifier. Larger ones save little, since their points leave the cache.
const BATCH_SIGNATURES: usize = 8192;
/// A batch stops growing once its transactions have this many bytes.
const BATCH_BYTES: usize = 4 << 20;
/// The batches that are decoded at once. Without AVX-512, a verifier checks 100,000 signatures a second with each.
const MOST_AT_ONCE: usize = 8;
/// Either takes about 0.2 ms, and handing it to another thread would take longer.
const FEW_RECORDS: usize = 256;
const FEW_SIGNATURES: usize = 4;
/// A verifier lets a batch grow for up to this long, or this share of a proof if that is less, since
/// signatures are cheaper together.
const GATHER_MS: u64 = 750;
const GATHER_SHARE: f64 = 0.15;

/// The longest that a verifier holds a record back before it checks the signature.
pub fn longest_gather(timing: Timing) -> Duration {
    let proof = Duration::from_millis(timing.proof_ms.0);
    proof.mul_f64(GATHER_SHARE).min(Duration::from_millis(GATHER_MS))
}

/// `missed` is what has committed without a verifier's participant, which has confirmed every block
/// before that. So the verifier checks no signature before it.
pub(super) async fn decode_log(
    feed: WitnessedLog,
    mode: Mode,
    node: Node,
    missed: Range<Position>,
    out: mpsc::Sender<LogInput>,
) {
    // Execution keeps at least half the cores.
    let at_once = node.cores.div_ceil(2).min(MOST_AT_ONCE);
    let batches = stream::unfold((feed, None), move |(mut feed, rest)| {
        // Drawn afresh, so that verifiers which share a machine do not all take its cores at once.
        let timeout = longest_gather(node.timing()).mul_f64(rand::random_range(0.5..1.0));
        async move {
            let (batch, rest) = gather(&mut feed, rest, mode, timeout).await;
            Some((batch, (feed, rest)))
        }
    });
    let Range { start: checks_from, end: committed } = missed;
    let decode = move |LogBatch { first, records, end, .. }| async move {
        let is_confirmed = first.0 + records.len() as u64 <= checks_from.0;
        let mode = if is_confirmed { Mode::Speculate } else { mode };
        let (count, work) = (records.len(), move || Decoded::batch(first, records, mode));
        // Not on rayon's threads: one that took a long batch while waiting would hold up a seal.
        let few = if mode == Mode::Verify { FEW_SIGNATURES } else { FEW_RECORDS };
        let records = match count > few {
            true if !is_confirmed && checks_from < committed && first < committed => {
                yielding(work).await
            }
            true => blocking(work).await,
            false => work(),
        };
        LogInput { first, records, end }
    };
    let inputs = batches.map(decode).buffered(at_once);
    let mut inputs = std::pin::pin!(inputs.take_until(out.closed()));
    while let Some(input) = inputs.next().await {
        let _ = out.send(input).await;
    }
}

/// A mandate covers a verifier while it checks what it missed, so on a shared machine the nodes that
/// payments wait for go first. A thread cannot take its priority back, so each batch gets a new one.
async fn yielding<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let give_way = kestrel_net::threads::yielding();
    let thread = std::thread::spawn(move || {
        give_way();
        work()
    });
    blocking(|| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))).await
}

/// Returns the next batch, and what was read beyond it.
async fn gather(
    feed: &mut WitnessedLog,
    rest: Option<LogBatch>,
    mode: Mode,
    timeout: Duration,
) -> (LogBatch, Option<LogBatch>) {
    let mut batch = match rest {
        Some(rest) => rest,
        None => feed.next().await,
    };
    let deadline = Instant::now() + timeout;
    let is_due = mode != Mode::Verify || transactions(&batch.records).next().is_none();
    let most = if mode == Mode::Verify { BATCH_SIGNATURES } else { BATCH_RECORDS };
    let (mut seen, mut bytes) = (0, 0);
    while batch.records.len() < most {
        bytes += transactions(&batch.records[seen..]).map(|tx| tx.raw.len()).sum::<usize>();
        seen = batch.records.len();
        if bytes >= BATCH_BYTES {
            break;
        }
        let more = match is_due {
            true => feed.try_next(),
            false => timeout_at(deadline, feed.next()).await.ok(),
        };
        let Some(more) = more else { break };
        batch.records.extend(more.records);
        batch.end = more.end;
    }
    let rest = (batch.records.len() > most).then(|| LogBatch {
        first: Position(batch.first.0 + most as u64),
        records: batch.records.split_off(most),
        ..batch
    });
    (batch, rest)
}

fn transactions(records: &[Record]) -> impl Iterator<Item = &SignedTx> {
    records.iter().filter_map(|record| match &record.entry {
        Entry::Transaction(tx) => Some(tx),
        Entry::Control(_) | Entry::Cut => None,
    })
}
