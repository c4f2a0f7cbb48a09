//! Takes finalized blocks to the history. At the highest rates no one thread could keep up, so one
//! encodes each block while another stores the last.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::Instant,
};

use kestrel_follower::Checkpoints;
use kestrel_history::{Encoded, History, HistoryError};

use super::{committed, recorder::Offers};
use crate::{
    backoff::{Backoff, SavedDebts},
    load::Load,
    parts::Parts,
    read::{index::TxIndex, live_block::LiveBlock, open::weight},
};

/// Blocks that may always wait for the disk: one in each stage, and the next.
const LEAST_QUEUED_BLOCKS: usize = 3;
/// Up to this many may wait while they take no more than this.
const QUEUED_BLOCKS: usize = 18;
const QUEUED_BYTES: usize = 2 << 30;
/// Small blocks cost syncs rather than memory, so up to this many may wait while they take no more
/// than this, unless the disk is stuck. Past that the node lags, and admission closes.
const QUEUED_SMALL_BLOCKS: usize = 1_024;
const QUEUED_SMALL_BYTES: usize = 64 << 20;

struct Job {
    block: Arc<LiveBlock>,
    evicted: Vec<Arc<LiveBlock>>,
}

/// The publisher's end.
pub struct Writer {
    load: Arc<Load>,
    jobs: mpsc::Sender<Job>,
    /// The memory of each block that is not known to be stored, oldest first.
    queued_bytes: VecDeque<usize>,
    stored: mpsc::Receiver<()>,
    written_below: Arc<AtomicU64>,
}

pub struct Encoding {
    history: Arc<History>,
    jobs: mpsc::Receiver<Job>,
    encoded: mpsc::SyncSender<(Arc<LiveBlock>, Option<Encoded>)>,
}

pub struct Storing {
    txs: Arc<TxIndex>,
    backoff: Arc<Backoff>,
    checkpoints: Offers,
    debts: SavedDebts,
    /// With no file for a block that an earlier run stored.
    encoded: mpsc::Receiver<(Arc<LiveBlock>, Option<Encoded>)>,
    stored: mpsc::Sender<()>,
    written_below: Arc<AtomicU64>,
}

pub struct Stopped;

pub fn stages(
    parts: &Parts,
    checkpoints: Checkpoints,
    debts: SavedDebts,
) -> (Writer, Encoding, Storing) {
    let Parts { blocks, txs, load, backoff, .. } = parts.clone();
    let checkpoints = Offers::spawn(checkpoints, &blocks);
    // The writer bounds these two.
    let ((sender, jobs), (stored, done)) = (mpsc::channel(), mpsc::channel());
    let (encoded, to_store) = mpsc::sync_channel(0);
    let written_below = Arc::new(AtomicU64::new(blocks.started_from + 1));
    let writer = Writer {
        load,
        jobs: sender,
        queued_bytes: VecDeque::new(),
        stored: done,
        written_below: written_below.clone(),
    };
    let encoding = Encoding { history: blocks.history.clone(), jobs, encoded };
    (
        writer,
        encoding,
        Storing { txs, backoff, checkpoints, debts, encoded: to_store, stored, written_below },
    )
}

impl Writer {
    /// Every block finalized in this run and below this number can be read from the history.
    pub fn written_below(&self) -> u64 {
        self.written_below.load(Ordering::Acquire)
    }

    /// Waits for room in the queue.
    pub fn write(
        &mut self,
        block: Arc<LiveBlock>,
        evicted: Vec<Arc<LiveBlock>>,
    ) -> Result<(), Stopped> {
        self.queued_bytes.drain(..self.stored.try_iter().count());
        while !has_room(&self.queued_bytes, self.load.is_disk_stuck.load(Ordering::Relaxed)) {
            self.stored.recv().map_err(|_| Stopped)?;
            self.queued_bytes.pop_front();
        }
        self.queued_bytes.push_back(block.memory_bytes());
        self.jobs.send(Job { block, evicted }).map_err(|_| Stopped)
    }
}

fn has_room(queued_bytes: &VecDeque<usize>, is_disk_stuck: bool) -> bool {
    let (blocks, bytes) = (queued_bytes.len(), queued_bytes.iter().sum::<usize>());
    blocks < LEAST_QUEUED_BLOCKS
        || (blocks < QUEUED_BLOCKS && bytes < QUEUED_BYTES)
        || (blocks < QUEUED_SMALL_BLOCKS && bytes < QUEUED_SMALL_BYTES && !is_disk_stuck)
}

impl Encoding {
    /// Runs until the stage on either side stops, and leaves it to that one to report why.
    pub fn run(self) -> Result<(), HistoryError> {
        for Job { block, evicted } in self.jobs {
            let encoded = thread::scope(|scope| {
                scope.spawn(|| drop(evicted));
                encode(&self.history, &block)
            });
            if self.encoded.send((block, encoded?)).is_err() {
                break;
            }
        }
        Ok(())
    }
}

impl Storing {
    pub fn run(mut self) -> Result<(), HistoryError> {
        for (live, encoded) in self.encoded {
            if let Some(encoded) = encoded {
                self.txs.blocks.history.store(encoded)?;
                count(&live);
            }
            // A refusal becomes a debt before it stops being open, so it always counts as one.
            settle_debts(&self.backoff, &live, &mut self.debts);
            self.txs.open.close(&live.block);
            self.written_below.store(live.id().number + 1, Ordering::Release);
            self.checkpoints.offer(live.block.clone());
            let _ = self.stored.send(());
        }
        Ok(())
    }
}

/// `None` if the block is stored already.
fn encode(history: &History, live: &LiveBlock) -> Result<Option<Encoded>, HistoryError> {
    committed::check_next(history, &live.block.header)?;
    if history.contains(live.id().number) {
        return Ok(None);
    }
    history.encode(&live.summary(), live.outcomes()).map(Some)
}

/// Both stages at once, for a block that did not come through the publisher.
pub fn store(history: &History, live: &LiveBlock) -> Result<(), HistoryError> {
    encode(history, live)?.map_or(Ok(()), |encoded| history.store(encoded))
}

fn settle_debts(backoff: &Backoff, live: &LiveBlock, saved: &mut SavedDebts) {
    let number = live.id().number;
    if saved.counts(number) {
        return;
    }
    let paid = live.block.txs.iter().map(|tx| tx.sender);
    // A later copy became a debt when it was found to be one.
    let refused = live.refusals().map(|(it, _)| (it.tx.sender, weight(&it.tx), it.next_nonce));
    backoff.settle(paid, refused, Instant::now());
    if let Err(error) = saved.save(backoff, number) {
        tracing::warn!(%error, "senders' debts will not outlast a restart");
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_disk_keeps_fewer_blocks_waiting_the_larger_they_are() {
        let waiting = |block_bytes: usize, is_disk_stuck| {
            (0..).find(|count| !has_room(&vec![block_bytes; *count].into(), is_disk_stuck))
        };
        let counts = [1 << 10, 8 << 20, 400 << 20, 4 << 30].map(|it| waiting(it, false));
        assert_eq!(counts, [1_024, 18, 6, 3].map(Some));
        assert_eq!(waiting(1 << 10, true), Some(18));
    }
}
