//! Writes finalized blocks to the history on a thread of its own, and frees old ones there too.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    time::Instant,
};

use kestrel_follower::Checkpoints;
use kestrel_history::{History, HistoryError};

use crate::{
    read::{live_block::LiveBlock, open::weight},
    shared::Shared,
};

/// Blocks that may wait for the disk. Past this the node lags, and admission closes.
const QUEUED_BLOCKS: usize = 16;

struct Job {
    block: Arc<LiveBlock>,
    _evicted: Vec<Arc<LiveBlock>>,
}

/// The publisher's end.
pub struct Writer {
    jobs: mpsc::SyncSender<Job>,
    written_below: Arc<AtomicU64>,
}

/// The thread's end.
pub struct Writing {
    shared: Arc<Shared>,
    checkpoints: Checkpoints,
    jobs: mpsc::Receiver<Job>,
    written_below: Arc<AtomicU64>,
}

pub struct Stopped;

pub fn pair(shared: Arc<Shared>, checkpoints: Checkpoints) -> (Writer, Writing) {
    let (sender, jobs) = mpsc::sync_channel(QUEUED_BLOCKS);
    let written_below = Arc::new(AtomicU64::new(shared.started_from + 1));
    let writer = Writer { jobs: sender, written_below: written_below.clone() };
    (writer, Writing { shared, checkpoints, jobs, written_below })
}

impl Writer {
    /// Every block finalized in this run and below this number can be read from the history.
    pub fn written_below(&self) -> u64 {
        self.written_below.load(Ordering::Acquire)
    }

    pub fn write(
        &self,
        block: Arc<LiveBlock>,
        evicted: Vec<Arc<LiveBlock>>,
    ) -> Result<(), Stopped> {
        self.jobs.send(Job { block, _evicted: evicted }).map_err(|_| Stopped)
    }
}

impl Writing {
    pub fn run(self) -> Result<(), HistoryError> {
        while let Ok(first) = self.jobs.recv() {
            let mut newest = first.block.block.clone();
            for job in [first].into_iter().chain(self.jobs.try_iter().take(QUEUED_BLOCKS)) {
                if store(&self.shared.history, &job.block)? {
                    count(&job.block);
                }
                // A refusal becomes a debt before it stops being open, so it always counts as one.
                settle_debts(&self.shared, &job.block);
                self.shared.open.close(&job.block.block);
                self.written_below.store(job.block.id().number + 1, Ordering::Release);
                newest = job.block.block.clone();
            }
            self.checkpoints.offer(newest);
        }
        Ok(())
    }
}

/// Stores a block, unless an earlier run did. Returns whether it was new.
pub fn store(history: &History, live: &LiveBlock) -> Result<bool, HistoryError> {
    let is_new = !history.contains(live.id().number);
    if is_new {
        let summary = live.summary();
        let outcomes = (0..summary.outcomes()).map(|index| live.outcome(index));
        history.put(&summary, outcomes, Some(&live.block.state_diff()))?;
    }
    Ok(is_new)
}

fn settle_debts(shared: &Shared, live: &LiveBlock) {
    let paid = live.block.txs.iter().map(|tx| tx.sender);
    // A later copy became a debt when it arrived.
    let refused = live.first_refusals().map(|it| (it.tx.sender, weight(&it.tx), it.next_nonce));
    shared.backoff.settle(paid, refused, Instant::now());
}

fn count(live: &LiveBlock) {
    let block = &live.block;
    metrics::counter!("kestrel_rpc_finalized_total").increment(block.txs.len() as u64);
    for refusal in live.first_refusals() {
        metrics::counter!("kestrel_rpc_refused_total", "reason" => refusal.reason.code())
            .increment(1);
    }
    // The block's first transaction, which as a rule waited longest.
    let first = block.txs.iter().find(|tx| tx.position >= block.start);
    if let Some((tx, finalized_ms)) = first.zip(live.times.lock().finalized_ms) {
        let wait_s = finalized_ms.saturating_sub(tx.timestamp_ms) as f64 / 1e3;
        metrics::histogram!("kestrel_rpc_longest_wait_seconds").record(wait_s);
    }
}
