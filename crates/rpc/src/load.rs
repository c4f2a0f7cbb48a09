//! Whether this node is overloaded, and so should turn sends away.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use parking_lot::Mutex;

use crate::{
    backlog::Backlog, follow::progress::Progress, health::PipelineHealth, read::index::TxIndex,
};

pub struct Load {
    txs: Arc<TxIndex>,
    progress: Arc<Progress>,
    backlog: Backlog,
    pub pipeline: Mutex<PipelineHealth>,
    pub is_disk_stuck: AtomicBool,
    /// Whether this node is strained, and knows of no other that keeps up.
    pub is_overload_shared: AtomicBool,
    /// Whether that is so now, or was lately.
    pub was_overloaded: AtomicBool,
}

impl Load {
    pub fn new(txs: Arc<TxIndex>, progress: Arc<Progress>, backlog: Backlog) -> Self {
        let (pipeline, is_disk_stuck, is_overload_shared, was_overloaded) = Default::default();
        Self { txs, progress, backlog, pipeline, is_disk_stuck, is_overload_shared, was_overloaded }
    }

    /// Whether admission turns any share of sends away.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.overload(now, 0.0).is_some()
    }

    /// Why admission should answer `busy` to a send with this much `shed_draw`, if it should.
    pub fn overload(&self, now: Instant, shed_draw: f64) -> Option<&'static str> {
        if self.backlog.is_full(&self.txs.open) {
            return Some("this node holds as many open transactions as fit in its memory");
        }
        let is_shared = self.is_overload_shared.load(Ordering::Relaxed);
        is_shared.then(|| self.strain(now, shed_draw))?
    }

    /// Whether this node, taken alone, finds an overload.
    pub fn is_strained(&self, now: Instant) -> bool {
        self.strain(now, 0.0).is_some()
    }

    fn strain(&self, now: Instant, shed_draw: f64) -> Option<&'static str> {
        // Then its lag and its last reading say nothing about the load.
        if self.is_disk_stuck.load(Ordering::Relaxed) {
            return None;
        }
        let reading = self.pipeline.lock().reading;
        reading.overload(
            &self.txs.blocks.params,
            self.progress.lag(now),
            self.progress.is_lag_light(reading.read_end),
            shed_draw,
        )
    }
}
