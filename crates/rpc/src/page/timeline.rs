//! What became of recent blocks, in a few numbers each. It follows the published views, so the
//! driver does nothing for it. Its numbers are plain JSON numbers.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use kestrel_history::Times;
use kestrel_protocol::{BlockHash, TxHash};
use kestrel_view::{
    follow::progress::Progress,
    read::{
        blocks::Blocks,
        live_block::{BlockStage, LiveBlock},
        view::View,
    },
};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};

const FINALIZED_KEPT: usize = 150;
const DISCARDED_KEPT: usize = 64;
/// A block's waits are measured on this many of its transactions, evenly spaced.
const SAMPLES: usize = 1_024;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Timestamps {
    proposed_at: Option<u64>,
    proved_at: Option<u64>,
    finalized_at: Option<u64>,
}

impl From<Times> for Timestamps {
    fn from(Times { proposed_ms, proved_ms, finalized_ms, .. }: Times) -> Self {
        Self { proposed_at: proposed_ms, proved_at: proved_ms, finalized_at: finalized_ms }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Row {
    number: u64,
    hash: BlockHash,
    stage: BlockStage,
    transactions: usize,
    legs: usize,
    refusals: usize,
    /// When the log accepted its first transaction.
    opened_at: Option<u64>,
    #[serde(flatten)]
    stamps: Timestamps,
    discarded_at: Option<u64>,
    /// The median and 99th percentile of the time from accepted to final.
    wait_ms: Option<[u64; 2]>,
}

impl Row {
    fn new(live: &LiveBlock) -> Self {
        let (block, times) = (&live.block, *live.times.lock());
        Self {
            number: block.header.number,
            hash: block.hash(),
            stage: *live.proving.lock(),
            transactions: block.txs.len(),
            legs: live.leg_count(),
            refusals: live.first_refusal_count(),
            opened_at: live.txs().find(|tx| tx.position >= block.start).map(|tx| tx.timestamp_ms),
            stamps: times.into(),
            discarded_at: None,
            wait_ms: times.finalized_ms.and_then(|at_ms| waits(live, at_ms)),
        }
    }
}

fn waits(live: &LiveBlock, finalized_ms: u64) -> Option<[u64; 2]> {
    let txs = &live.block.txs;
    let sample = txs.iter().step_by(txs.len().div_ceil(SAMPLES).max(1));
    let mut waits: Vec<_> = sample.map(|tx| finalized_ms.saturating_sub(tx.timestamp_ms)).collect();
    waits.sort_unstable();
    Some([*waits.get(waits.len() / 2)?, waits[waits.len() * 99 / 100]])
}

#[derive(Serialize)]
struct RefusalCount {
    count: u64,
    message: &'static str,
    latest: TxHash,
}

#[derive(Default)]
pub struct Timeline {
    head: u64,
    /// It has a row for every transaction that has become final after this time.
    since_ms: u64,
    in_flight: Vec<Row>,
    finalized: VecDeque<Row>,
    discarded: VecDeque<Row>,
    /// Final refusals since this node began to serve, by reason.
    refusals: BTreeMap<&'static str, RefusalCount>,
}

impl Timeline {
    pub fn spawn(blocks: &Blocks, progress: Arc<Progress>) -> Arc<Mutex<Self>> {
        let timeline = Arc::new(Mutex::new(Self {
            head: blocks.head_number(),
            since_ms: progress.unix_ms(),
            ..Self::default()
        }));
        let (mut views, kept) = (blocks.views.subscribe(), timeline.clone());
        tokio::spawn(async move {
            while views.changed().await.is_ok() {
                // The view is read under the lock, so the timeline never goes back to an older one.
                let mut timeline = kept.lock();
                let view = views.borrow_and_update().clone();
                timeline.follow(&view, progress.unix_ms());
            }
        });
        timeline
    }

    fn follow(&mut self, view: &View, now_ms: u64) {
        for live in (self.head + 1..=view.head_number()).filter_map(|n| view.finalized(n)) {
            // Empty blocks would soon push out all the others, so only the head may be one.
            self.finalized.pop_back_if(|row| row.transactions + row.refusals == 0);
            let dropped = keep(&mut self.finalized, Row::new(live), FINALIZED_KEPT);
            self.since_ms =
                dropped.and_then(|row| row.stamps.finalized_at).unwrap_or(self.since_ms);
            for refusal in live.first_refusals() {
                let (reason, latest) = (refusal.reason, refusal.tx.hash);
                let first = RefusalCount { count: 0, message: reason.message(), latest };
                let counted = self.refusals.entry(reason.code()).or_insert(first);
                (counted.count, counted.latest) = (counted.count + 1, latest);
            }
        }
        self.head = view.head_number();
        let in_flight = view.in_flight.iter().map(|live| Row::new(live)).collect();
        for row in std::mem::replace(&mut self.in_flight, in_flight) {
            let is_kept = view.uncommitted(row.hash).or(view.finalized_by_hash(row.hash)).is_some();
            if !is_kept && row.number >= view.oldest_number() {
                let row = Row { discarded_at: Some(now_ms), ..row };
                keep(&mut self.discarded, row, DISCARDED_KEPT);
            }
        }
    }

    pub fn render(&mut self, blocks: &Blocks, progress: &Progress) -> Value {
        // A proof changes a block without publishing a view.
        let now_ms = progress.unix_ms();
        self.follow(&blocks.view(), now_ms);
        json!({
            "now": now_ms,
            "since": self.since_ms,
            "inFlight": self.in_flight,
            "finalized": self.finalized,
            "discarded": self.discarded,
            "refusals": self.refusals,
        })
    }
}

/// Returns the row that has made room.
fn keep(rows: &mut VecDeque<Row>, row: Row, most: usize) -> Option<Row> {
    rows.push_back(row);
    (rows.len() > most).then(|| rows.pop_front())?
}
