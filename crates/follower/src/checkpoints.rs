//! When to write a checkpoint.

use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::{Block, meter::Work};
use kestrel_net::blocking;
use tokio::sync::{broadcast, watch};
use tokio::time::{Instant, sleep, timeout};

use super::store::Store;

/// A checkpoint is due once a restart would replay this many records or this much heavy work, or
/// after this many block intervals.
const DUE_RECORDS: u64 = 100_000;
const DUE_WORK: Work = 1_000_000_000;
const DUE_INTERVALS: f64 = 15.0;
/// The rest after each. Blocks change many of the same nodes, so one delta for three is cheaper.
const REST_INTERVALS: f64 = 2.5;
/// Whoever waits for a certain block gives up if it falls this far behind the offers.
const OFFERS_AT_ONCE: usize = 16;

/// Takes a role's finalized blocks, for its checkpoints and for the snapshots that peers ask for.
/// Writing stops when the last clone is dropped.
#[derive(Clone)]
pub struct Checkpoints {
    newest: watch::Sender<Arc<Block>>,
    /// It keeps a block only while somebody is waiting for one.
    each: broadcast::Sender<Arc<Block>>,
    saved: watch::Sender<Option<Saved>>,
}

/// The block that a start from the node's files would reach, and the bytes that it would read.
#[derive(Clone, Copy, Debug)]
pub struct Saved {
    pub number: u64,
    pub bytes: u64,
}

/// Reads what a role offers.
#[derive(Clone)]
pub(super) struct Offered {
    newest: watch::Receiver<Arc<Block>>,
    each: broadcast::Sender<Arc<Block>>,
}

impl Offered {
    pub fn newest(&self) -> Arc<Block> {
        self.newest.borrow().clone()
    }

    /// Waits for a block to be offered from now on. `None` if the role skips it.
    pub fn coming(&self, number: u64) -> impl Future<Output = Option<Arc<Block>>> + use<> {
        let mut each = self.each.subscribe();
        async move {
            loop {
                let block = each.recv().await.ok().filter(|block| block.header.number <= number)?;
                if block.header.number == number {
                    return Some(block);
                }
            }
        }
    }
}

impl Checkpoints {
    pub(super) fn spawn(store: Store, head: &Arc<Block>, block_interval: Duration) -> Self {
        let checkpoints = Self::unsaved(head.clone());
        let (newest, saved) = (checkpoints.newest.subscribe(), checkpoints.saved.clone());
        let number = head.header.number;
        saved.send_replace(store.has_base().then(|| Saved { number, bytes: store.bytes() }));
        tokio::spawn(keep_saving(store, newest, saved, block_interval));
        checkpoints
    }

    pub(super) fn unsaved(head: Arc<Block>) -> Self {
        let (each, saved) = (broadcast::Sender::new(OFFERS_AT_ONCE), watch::Sender::new(None));
        Self { newest: watch::Sender::new(head), each, saved }
    }

    /// `None` until a node that started from a snapshot has written it.
    pub fn saved(&self) -> Option<Saved> {
        *self.saved.borrow()
    }

    /// Says that the node may restart from this committed block. It returns at once; the newest
    /// block offered is written in the background when one is due.
    pub fn offer(&self, mut block: Arc<Block>) {
        self.each.send(block.clone()).ok();
        self.newest.send_if_modified(|newest| {
            let is_newer = block.header.number > newest.header.number;
            if is_newer {
                std::mem::swap(newest, &mut block);
            }
            is_newer
        });
    }

    #[cfg(test)]
    pub(super) fn is_awaited(&self) -> bool {
        self.each.receiver_count() > 0
    }

    pub(super) fn offered(&self) -> Offered {
        Offered { newest: self.newest.subscribe(), each: self.each.clone() }
    }
}

async fn keep_saving(
    mut store: Store,
    mut newest: watch::Receiver<Arc<Block>>,
    saved: watch::Sender<Option<Saved>>,
    block_interval: Duration,
) {
    // Each wait is drawn afresh, so that nodes drift apart.
    let about = |intervals: f64| block_interval.mul_f64(intervals * rand::random_range(0.5..1.5));
    let mut saved_end = newest.borrow().manifest.end();
    let mut saved_work = newest.borrow().heavy_work();
    loop {
        if store.has_base() {
            let is_due = |block: &Arc<Block>| {
                block.manifest.end().0 - saved_end.0 >= DUE_RECORDS
                    || block.heavy_work().wrapping_sub(saved_work) >= DUE_WORK
            };
            let _ = timeout(about(DUE_INTERVALS), newest.wait_for(is_due)).await;
            let _ = newest.wait_for(|block| block.manifest.end() > saved_end).await;
        }
        if newest.has_changed().is_err() {
            return;
        }
        let (block, began) = (newest.borrow().clone(), Instant::now());
        let (number, end, work) = (block.header.number, block.manifest.end(), block.heavy_work());
        metrics::gauge!("kestrel_tombstones").set(block.tombstone_count() as f64);
        let result;
        (result, store) = blocking(move || (store.save(&block), store)).await;
        match result {
            Ok(()) => {
                (saved_end, saved_work) = (end, work);
                saved.send_replace(Some(Saved { number, bytes: store.bytes() }));
                metrics::gauge!("kestrel_checkpoint_block").set(number as f64);
                metrics::histogram!("kestrel_checkpoint_seconds").record(began.elapsed());
            }
            Err(error) => {
                tracing::warn!(number, %error, "cannot write a checkpoint; a restart will replay more");
                metrics::counter!("kestrel_checkpoint_failures_total").increment(1);
            }
        }
        sleep(about(REST_INTERVALS)).await;
    }
}
