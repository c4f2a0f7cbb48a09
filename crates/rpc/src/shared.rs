//! What the publisher writes and request handlers read.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Instant,
};

use kestrel_admission::Budget;
use kestrel_chain::{Block, Tx};
use kestrel_history::{History, HistoryError, Times};
use kestrel_node::{
    data_dir::DataIdentity,
    heard::{HEARING_LASTS, RECOVERED},
};
use kestrel_protocol::Params;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use crate::{
    backlog::Backlog,
    follow::progress::Progress,
    health::PipelineHealth,
    history::writer,
    limits::ARCHIVE_READS,
    read::{
        live_block::{BlockStage, LiveBlock},
        open::OpenTxs,
        pending::Pending,
        view::View,
    },
    send::backoff::Backoff,
    watchers::Watchers,
    workers::Workers,
};

pub struct Shared {
    pub params: Arc<Params>,
    /// The number of the block from which this run started. Memory has its state but not its body.
    pub started_from: u64,
    /// The generation of the chain that this run follows. Only a restore raises it.
    pub generation: u64,
    pub data: DataIdentity,
    pub views: watch::Sender<Arc<View>>,
    pub open: OpenTxs,
    backlog: Backlog,
    /// The records that only the archive can tell from copies.
    pub doubts: mpsc::Sender<Arc<Tx>>,
    pub backoff: Backoff,
    pub history: Arc<History>,
    pub workers: Workers,
    pub archive_reads: Budget,
    pub pending: Pending,
    pub progress: Progress,
    pub watchers: Arc<Watchers>,
    pub health: Mutex<PipelineHealth>,
    /// What `/ready` answers from, once the node serves.
    pub readiness: OnceLock<kestrel_node::Health>,
    pub is_disk_stuck: AtomicBool,
    /// Whether this node is strained, and knows of no other that keeps up.
    pub is_overload_shared: AtomicBool,
    /// Whether that is so now, or was lately.
    pub was_overloaded: AtomicBool,
    /// While this node does not hear Harrowgate, the highest head of those that do. Otherwise 0.
    pub peers_head: AtomicU64,
}

impl Shared {
    /// The state of a node that starts from the committed block `head`.
    pub fn new(
        params: Arc<Params>,
        data: DataIdentity,
        head: Arc<Block>,
        history: Arc<History>,
        pending: Pending,
        doubts: mpsc::Sender<Arc<Tx>>,
        backlog: Backlog,
    ) -> Result<Self, HistoryError> {
        let live = LiveBlock::new(head.clone(), BlockStage::Proved, Times::default());
        if head.header.number == 0 {
            writer::store(&history, &live)?;
        }
        let open = OpenTxs::new();
        open.accept(head.queued().map(|tx| (tx, false)), Instant::now());
        head.queued().for_each(|tx| open.mark_certain(tx));
        Ok(Self {
            generation: data.generation(),
            data,
            started_from: head.header.number,
            views: watch::Sender::new(Arc::new(View::new(live))),
            progress: Progress::new(head.manifest.end()),
            watchers: Arc::default(),
            workers: Workers::new(),
            archive_reads: Budget::new(ARCHIVE_READS),
            health: Mutex::default(),
            readiness: OnceLock::new(),
            is_disk_stuck: false.into(),
            is_overload_shared: false.into(),
            was_overloaded: false.into(),
            peers_head: 0.into(),
            backoff: Backoff::new(Instant::now()),
            params,
            open,
            backlog,
            doubts,
            history,
            pending,
        })
    }

    pub fn view(&self) -> Arc<View> {
        self.views.borrow().clone()
    }

    pub fn head_number(&self) -> u64 {
        self.views.borrow().head_number()
    }

    /// The highest block that this node knows to be committed, whether or not it has it.
    pub fn highest_committed(&self) -> u64 {
        self.progress.heartbeat().number.max(self.peers_head.load(Ordering::Relaxed))
    }

    /// Whether this node has reason to think that others have a newer head, and is not about to.
    pub fn is_left_behind(&self) -> bool {
        self.peers_head.load(Ordering::Relaxed) > self.head_number()
            || self.readiness.get().is_some_and(|health| !health.is_ready())
    }

    /// Whether others hear a Harrowgate that may have undone blocks which this node holds for final.
    pub fn has_missed_recovery(&self) -> bool {
        self.peers_head.load(Ordering::Relaxed) == RECOVERED
    }

    /// Whether admission turns any share of sends away.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.overload(now, 0.0).is_some()
    }

    /// Why admission should answer `busy` to a send with this much `shed_draw`, if it should.
    pub fn overload(&self, now: Instant, shed_draw: f64) -> Option<&'static str> {
        if self.backlog.is_full(&self.open) {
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
        let reading = self.health.lock().reading;
        reading.overload(
            &self.params,
            self.progress.lag(now),
            self.progress.is_lag_light(reading.read_end),
            shed_draw,
        )
    }

    /// Whether a committed block may have ended a transaction that this node has yet to read.
    pub fn may_lack_outcomes(&self) -> bool {
        self.progress.heartbeat().end > self.progress.read()
            || !self.hears_harrowgate()
            || self.is_left_behind()
    }

    /// Stricter than [`Self::harrowgate_reachable`], which outlasts an election.
    pub fn hears_harrowgate(&self) -> bool {
        self.progress.has_heard_harrowgate(HEARING_LASTS, Instant::now())
    }

    pub fn harrowgate_reachable(&self) -> bool {
        self.progress.harrowgate_reachable(Instant::now())
    }
}
