//! How much more the chain can take, as far as this node can tell.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use kestrel_admission::{Fill, SHEDDING_LASTS, Window};
use kestrel_protocol::Position;
use kestrel_rpc_types::limits::{EXECUTION_DELAY, SHEDDING_EXECUTION_DELAY};
use parking_lot::Mutex;

use crate::{
    backlog::BacklogLimit, follow::progress::Progress, health::PipelineHealth, read::index::TxIndex,
};

/// If the hold list has kept execution still for this long, the builders or Harrowgate are away.
/// Turning sends away would not bring them back.
const OUTAGE: Duration = Duration::from_millis(1_200);
/// How full a queue is when its node asks whether others keep up, and how empty when it says that
/// it does. They lie far apart, so that two nodes under the same load never excuse each other.
const STRAINED: f64 = 0.75;
const KEEPING_UP: f64 = 0.25;
/// Near the highest rate no queue is that empty. This lies as far above [`STRAINED`], so a node that
/// is past it is excused by any that is not strained.
const FAR_BEHIND: f64 = STRAINED * STRAINED / KEEPING_UP;

pub struct Load {
    txs: Arc<TxIndex>,
    progress: Arc<Progress>,
    backlog: BacklogLimit,
    pub pipeline: Mutex<PipelineHealth>,
    pub is_disk_stuck: AtomicBool,
    state: Mutex<State>,
}

/// What other rpc nodes have said. A node asks only while it is strained.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Peers {
    #[default]
    Unasked,
    KeepUp,
    Strained,
}

#[derive(Default)]
struct State {
    /// The records that wait to be executed, for this node's driver or for the lead builder's holds.
    execution: Window,
    /// Where execution stands, and since when.
    executed: Option<(Position, Instant)>,
    peers: Peers,
    shed_at: Option<Instant>,
    /// A round trip to the log, as the front last gave it. A record takes about two to be executed.
    distance: Duration,
}

/// How this node stands, taken alone.
#[derive(Debug, Default)]
struct Strain {
    queues: Option<[Fill; 2]>,
    closure: Option<&'static str>,
}

impl Load {
    pub fn new(txs: Arc<TxIndex>, progress: Arc<Progress>, backlog: BacklogLimit) -> Self {
        let (pipeline, is_disk_stuck, state) = Default::default();
        Self { txs, progress, backlog, pipeline, is_disk_stuck, state }
    }

    /// How many more transactions the chain can take without delay, or why it takes none at all.
    pub fn room(&self, now: Instant) -> Result<usize, &'static str> {
        let has_deadlines = self.pipeline.lock().reading.settle_within_ms.is_some();
        if self.backlog.is_full(&self.txs.open, has_deadlines) {
            return Err("this node holds as many open transactions as fit in its memory");
        }
        let Strain { queues, closure } = self.strain(now);
        match (self.peers(), closure) {
            (Peers::KeepUp, _) => Ok(usize::MAX),
            (Peers::Strained, Some(why)) => Err(why),
            _ => Ok(queues.into_iter().flatten().map(Fill::room).min().unwrap_or(usize::MAX)),
        }
    }

    /// While it has, no new send is taken. Copies and rejections are still answered, so the gate stays open.
    pub fn has_expired_backlog(&self) -> bool {
        self.pipeline.lock().reading.has_expired_backlog
    }

    pub fn note_shed(&self, distance: Duration, now: Instant) {
        if !self.state.lock().is_shedding(now) {
            tracing::info!(strain = ?self.strain(now), peers = ?self.peers(), "sends are being shed");
        }
        let state = &mut *self.state.lock();
        (state.shed_at, state.distance) = (Some(now), distance);
    }

    /// Whether admission is turning sends away, or would.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.why_busy(now).is_some()
    }

    pub fn why_busy(&self, now: Instant) -> Option<&'static str> {
        let is_shedding = self.state.lock().is_shedding(now);
        (self.room(now).err())
            .or(self.has_expired_backlog().then_some("expired payments wait for their block"))
            .or(is_shedding.then_some("more are offered than the chain can take"))
    }

    pub fn is_strained(&self, now: Instant) -> bool {
        self.strain(now).exceeds(STRAINED)
    }

    pub fn is_far_behind(&self, now: Instant) -> bool {
        self.strain(now).exceeds(FAR_BEHIND)
    }

    pub fn keeps_up(&self, now: Instant) -> bool {
        !self.strain(now).exceeds(KEEPING_UP)
    }

    pub fn peers(&self) -> Peers {
        self.state.lock().peers
    }

    pub fn set_peers(&self, peers: Peers) {
        self.state.lock().peers = peers;
    }

    fn strain(&self, now: Instant) -> Strain {
        // Then its lag and its last reading say nothing about the load.
        if self.is_disk_stuck.load(Ordering::Relaxed) {
            return Strain::default();
        }
        let (reading, progress) = (self.pipeline.lock().reading, &self.progress);
        let (params, state) = (&self.txs.blocks.params(), &mut *self.state.lock());
        let executed = progress.executed();
        let since = state.executed.filter(|(at, _)| *at == executed).map_or(now, |it| it.1);
        state.executed = Some((executed, since));
        let is_outage = reading.awaits_holds && now.saturating_duration_since(since) > OUTAGE;
        let served = if is_outage { progress.applied() } else { executed };
        state.execution.note(progress.log_end().0, served.0, now.into());
        let is_shedding = state.is_shedding(now);
        let delay = match is_shedding {
            true => EXECUTION_DELAY.min(SHEDDING_EXECUTION_DELAY + 2 * state.distance),
            false => EXECUTION_DELAY,
        };
        let execution = state.execution.fill(delay, is_shedding, now.into());
        Strain {
            queues: Some([execution, reading.overdue(params)]),
            closure: reading.closure(params, progress.lag(now), progress.has_read_past_lag()),
        }
    }
}

impl State {
    fn is_shedding(&self, now: Instant) -> bool {
        self.shed_at.is_some_and(|at| now.saturating_duration_since(at) < SHEDDING_LASTS)
    }
}

impl Strain {
    fn exceeds(&self, share: f64) -> bool {
        self.closure.is_some() || self.queues.iter().flatten().any(|queue| queue.share() > share)
    }
}
