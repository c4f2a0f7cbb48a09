//! When to write a checkpoint.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::{Block, meter::Work};
use kestrel_net::blocking;
use kestrel_node::drain::Hold;
use tokio::sync::{broadcast, watch};
use tokio::time::{Instant, sleep, timeout};

use super::store::{Offer, Store};

/// A checkpoint is due once a restart would replay this many records or this much heavy work, or
/// after this many block intervals. The last one's state stays in memory until then, and with it every
/// leaf that has been replaced since.
const DUE_RECORDS: u64 = 100_000;
const DUE_WORK: Work = 1_000_000_000;
const DUE_INTERVALS: f64 = 5.0;
/// The rest after each. Blocks change many of the same leaves, so one delta for three is cheaper.
const REST_INTERVALS: f64 = 2.5;
/// After a large one the rest is an interval for each so many bytes, up to about the blocks that a
/// restart must derive anyway. On a shared disk, the log's syncs wait behind these bytes.
const BYTES_PER_INTERVAL: f64 = 8e6;
const MOST_REST_INTERVALS: f64 = 8.0;
/// Whoever waits for a certain block gives up if it falls this far behind the offers.
const OFFERS_AT_ONCE: usize = 16;

/// Takes a role's finalized blocks, for its checkpoints and for the snapshots that peers ask for.
/// Writing stops when the last clone is dropped.
#[derive(Clone)]
pub struct Checkpoints {
    newest: watch::Sender<Arc<Block>>,
    /// It keeps a block only while somebody is waiting for one.
    each: broadcast::Sender<Arc<Block>>,
    to_save: watch::Sender<Offer>,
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
    /// `head` is what `store` leads to, if anything. One is written when `last` is due, so that a node
    /// that has drained replays as little as it can.
    pub(super) fn spawn(store: Store, head: Offer, block_interval: Duration, last: Hold) -> Self {
        let checkpoints = Self::unsaved(head.block.clone());
        checkpoints.to_save.send_replace(head);
        let (to_save, saved) = (checkpoints.to_save.subscribe(), checkpoints.saved.clone());
        saved.send_replace(store.saved());
        tokio::spawn(keep_saving(store, to_save, saved, block_interval, last));
        checkpoints
    }

    pub(super) fn unsaved(head: Arc<Block>) -> Self {
        let (each, saved) = (broadcast::Sender::new(OFFERS_AT_ONCE), watch::Sender::new(None));
        let to_save = watch::Sender::new(head.clone().into());
        Self { newest: watch::Sender::new(head), each, to_save, saved }
    }

    /// `None` until a node that started from a snapshot has written it.
    pub fn saved(&self) -> Option<Saved> {
        *self.saved.borrow()
    }

    /// Says that the node may restart from this committed block. It returns at once; the newest
    /// block offered is written in the background when one is due.
    pub fn offer(&self, mut block: Arc<Block>) {
        self.each.send(block.clone()).ok();
        if block.header.number > self.to_save.borrow().block.header.number {
            self.to_save.send_replace(block.clone().into());
        }
        self.newest.send_if_modified(|newest| {
            let is_newer = block.header.number > newest.header.number;
            if is_newer {
                std::mem::swap(newest, &mut block);
            }
            is_newer
        });
    }

    /// Has the last sealed block saved in place of the committed one, which is block `committed`. A
    /// start from it is [provisional](crate::Fate), and gets `note` back.
    pub fn offer_tip(&self, tip: &Arc<Block>, committed: u64, note: impl FnOnce() -> Bytes) {
        let is_same = |old: &Offer| (old.block.hash(), old.committed) == (tip.hash(), committed);
        if !is_same(&self.to_save.borrow()) {
            self.to_save.send_replace(Offer { block: tip.clone(), committed, note: note() });
        }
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
    mut newest: watch::Receiver<Offer>,
    saved: watch::Sender<Option<Saved>>,
    block_interval: Duration,
    last: Hold,
) {
    // Each wait is drawn afresh, so that nodes drift apart.
    let about = |intervals: f64| block_interval.mul_f64(intervals * rand::random_range(0.5..1.5));
    let mut saved_end = newest.borrow().block.end();
    let mut saved_work = newest.borrow().block.heavy_work();
    let (mut rest, mut is_last) = (Duration::ZERO, false);
    while !is_last {
        let has_base = store.saved().is_some();
        let due = async {
            sleep(rest).await;
            if !has_base {
                return;
            }
            let is_due = |Offer { block, .. }: &Offer| {
                block.end().0 >= saved_end.0 + DUE_RECORDS
                    || block.heavy_work().wrapping_sub(saved_work) >= DUE_WORK
            };
            let _ = timeout(about(DUE_INTERVALS), newest.wait_for(is_due)).await;
            let _ = newest.wait_for(|offer| offer.block.end() > saved_end).await;
        };
        is_last = tokio::select! { biased; () = last.due() => true, () = due => false };
        let is_saved = has_base && newest.borrow().block.end() <= saved_end;
        if newest.has_changed().is_err() || (is_last && is_saved) {
            return;
        }
        let (offer, began) = (newest.borrow().clone(), Instant::now());
        let block = &offer.block;
        let (number, end, work) = (block.header.number, block.end(), block.heavy_work());
        metrics::gauge!("kestrel_tombstones").set(block.tombstone_count() as f64);
        let result;
        (result, store) = blocking(move || (store.save(&offer), store)).await;
        saved.send_replace(store.saved());
        rest = about(rest_intervals(*result.as_ref().unwrap_or(&0)));
        match result {
            Ok(_) => {
                (saved_end, saved_work) = (end, work);
                metrics::gauge!("kestrel_checkpoint_block").set(number as f64);
                metrics::histogram!("kestrel_checkpoint_seconds").record(began.elapsed());
            }
            Err(error) => {
                tracing::warn!(number, %error, "cannot write a checkpoint; a restart will replay more");
                metrics::counter!("kestrel_checkpoint_failures_total").increment(1);
            }
        }
    }
}

fn rest_intervals(written_bytes: u64) -> f64 {
    (written_bytes as f64 / BYTES_PER_INTERVAL).clamp(REST_INTERVALS, MOST_REST_INTERVALS)
}
