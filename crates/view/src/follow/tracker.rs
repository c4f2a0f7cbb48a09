//! Turns the chain's events into what clients see. Each event updates the open transactions, then
//! the view, then the subscribers, so whoever hears of a change can already read it.

mod expiring;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_chain::{Block, Event, Refusal, Tx};
use kestrel_history::Times;
use kestrel_protocol::{BlockHash, Fork, Position};
use kestrel_refusals::Stopped;
use kestrel_rpc_types::status::{Stage, Status};

use self::expiring::Expiring;
use crate::{
    backoff::Backoff,
    follow::{
        driver::TICK,
        refusals::Refusals,
        turn::{Proposed, Turn},
    },
    health::{OutageBacklog, Reading},
    load::Load,
    parts::Parts,
    read::{
        blocks::Blocks,
        first::may_refuse_copy,
        index::TxIndex,
        live_block::{BlockStage, LiveBlock, Standing},
        novelty::Novelty,
        open::OpenTx,
        view::View,
    },
    sync::SyncState,
    watchers::{Change, Occasion, Watchers},
};

/// How many orders are remembered for blocks that have not reached the preferred branch.
const EARLY_ORDERS: usize = 256;
/// An overloaded node misses Harrowgate for some seconds at a time, which must excuse no backlog.
const OUTAGE: Duration = Duration::from_secs(15);

pub struct Tracker {
    blocks: Arc<Blocks>,
    txs: Arc<TxIndex>,
    sync: Arc<SyncState>,
    load: Arc<Load>,
    backoff: Arc<Backoff>,
    watchers: Arc<Watchers>,
    refusals: Refusals,
    view: View,
    /// It waits for the archive. What expires meanwhile goes into the next.
    expiring: Option<Expiring>,
    early_orders: VecDeque<BlockHash>,
    /// Open transactions whose refusal was not announced, since they may be later copies.
    withheld: Vec<Arc<Tx>>,
    /// The records that the pending block has lost, and whose results still show.
    undone: BTreeSet<Position>,
    /// The furthest that execution has ever got.
    furthest: Position,
    reviewed_at: Instant,
    /// What subscribers were last told.
    harrowgate_reachable: bool,
    /// The last commit. Every interval has a block, so one is always due.
    moved_at: Instant,
    is_head_too_late: bool,
    outage_backlog: OutageBacklog,
    /// Whether events are happening now, rather than being replayed after a start.
    pub is_live: bool,
}

impl Tracker {
    pub fn new(parts: &Parts, refusals: Refusals) -> Self {
        let Parts { blocks, txs, sync, load, backoff, watchers, .. } = parts.clone();
        Self {
            view: View::clone(&blocks.view()),
            expiring: None,
            early_orders: VecDeque::new(),
            withheld: Vec::new(),
            undone: BTreeSet::new(),
            furthest: Position(0),
            reviewed_at: Instant::now(),
            harrowgate_reachable: true,
            moved_at: Instant::now(),
            is_head_too_late: false,
            outage_backlog: OutageBacklog::default(),
            is_live: false,
            blocks,
            txs,
            sync,
            load,
            backoff,
            watchers,
            refusals,
        }
    }

    /// Applies events in order, and returns the blocks that they finalized.
    pub fn apply(&mut self, turn: &Turn) -> Result<Vec<Arc<LiveBlock>>, Stopped> {
        let mut finalized = Vec::new();
        // Any other change shows by itself that the record is no copy of an ended transaction.
        let refused = turn.events.iter().filter_map(|event| match event {
            Event::Refusing(refusal) if may_refuse_copy(refusal.reason) => Some(&refusal.tx),
            _ => None,
        });
        self.txs.vet(refused.chain(turn.queued.iter().map(|(tx, _)| tx)));
        for event in &turn.events {
            match event {
                Event::Voided { tx, .. } => drop(self.txs.open.remove(tx)),
                Event::Refusing(refusal) => self.set_refusing(&refusal.tx, Some(refusal)),
                Event::Reopened(tx) => self.set_refusing(tx, None),
                Event::Ran(ran) => {
                    ran.iter().for_each(|(position, _)| _ = self.undone.remove(position));
                    self.note_results(ran);
                }
                Event::Undone(positions) => self.undone.extend(positions),
                Event::Proposed(block) => self.propose(block, turn.proposals[&block.hash()]),
                Event::Superseded(block) => self.supersede(block),
                Event::Ordered { block, .. } => self.order(*block),
                Event::Proved(block) => self.prove(*block),
                Event::Finalized(block) => {
                    self.is_head_too_late = self.is_too_late(block, turn);
                    finalized.push(self.finalize(block)?);
                }
            }
        }
        self.take_back(turn);
        turn.queued.iter().rev().for_each(|(tx, status)| self.queue(tx, *status));
        self.expire(turn);
        Ok(finalized)
    }

    /// What was accepted before this shows as expired, unless it has ended.
    pub fn deadlines_mark_ms(&self) -> u64 {
        self.view.deadlines.and_then(|(deadlines, _)| deadlines.mark_ms).unwrap_or(0)
    }

    fn set_refusing(&mut self, tx: &Arc<Tx>, refusal: Option<&Refusal>) {
        let mut has_run = false;
        let edit = |open: &mut OpenTx| {
            open.refusing = refusal.cloned().map(Arc::new);
            open.result.take_if(|_| refusal.is_some());
            has_run = open.result.is_some();
        };
        if !self.txs.open.edit(tx, edit) {
            self.withheld.extend(refusal.map(|_| tx.clone()));
        } else if !has_run {
            let status = refusal.map_or(Status::Accepted, |it| Status::Refusing(it.into()));
            self.announce_one(Change::new(tx, status));
        }
    }

    fn note_results(&self, ran: &[(Position, bool)]) {
        let mut changes = Vec::with_capacity(ran.len());
        self.txs.open.set_results(ran, |tx, it| changes.push(Change::new(tx, Status::Ran(it))));
        self.announce(Stage::Ran, changes.into_iter());
    }

    /// A node that lags also starts its pending block again, and no block is lost then. So a result
    /// stands until execution has failed to bring it back. One that had waited ran long after its own place
    /// in the log, so only a rest or new ground shows that.
    fn take_back(&mut self, turn: &Turn) {
        let is_due = turn.is_at_rest || turn.executed_to > self.furthest;
        self.furthest = self.furthest.max(turn.executed_to);
        let undone = std::iter::from_fn(|| is_due.then(|| self.undone.pop_first())?);
        let (head, mut changes) = (self.view.head_number(), Vec::new());
        let note = |open: &OpenTx| {
            changes.push(Change::new(&open.tx, open.status(head)).on(Occasion::Rewind))
        };
        self.txs.open.clear_results(undone, note);
        for alike in changes.chunk_by(|a, b| a.status.stage() == b.status.stage()) {
            self.announce(alike[0].status.stage(), alike.iter().copied());
        }
    }

    /// Announces the withheld refusals that have proved to be first, unless they are final by now.
    fn review_withheld(&mut self) {
        let (mut withheld, head) = (std::mem::take(&mut self.withheld), self.view.head_number());
        withheld.retain(|tx| {
            let Some(novelty) = self.txs.open.novelty(tx) else { return false };
            if novelty != Novelty::Doubted
                && let Some(status @ Status::Refusing(_)) =
                    self.txs.open.read(tx.hash, |open| open.status(head))
            {
                self.announce_one(Change::new(tx, status));
            }
            novelty == Novelty::Doubted
        });
        self.withheld = withheld;
    }

    fn queue(&self, tx: &Arc<Tx>, status: Status) {
        let mut was_queued = false;
        let mark = |open: &mut OpenTx| was_queued = std::mem::replace(&mut open.was_queued, true);
        if self.txs.open.edit(tx, mark) && !was_queued {
            self.announce_one(Change::new(tx, status));
        }
    }

    fn propose(&mut self, block: &Arc<Block>, proposed: Proposed) {
        let Proposed { is_proved, cut_ms, .. } = proposed;
        let proving = match is_proved {
            true => BlockStage::Proved,
            false if self.early_orders.contains(&block.hash()) => BlockStage::Proving,
            false => BlockStage::Proposed,
        };
        let now_ms = self.now_ms();
        let times = Times {
            cut_ms,
            proposed_ms: now_ms,
            proved_ms: now_ms.filter(|_| proving == BlockStage::Proved),
            finalized_ms: None,
        };
        let live = LiveBlock::new(block.clone(), proving, times);
        self.txs.open.place_in(&live);
        self.refusals.on_sealed(&live, proposed);
        self.view.in_flight.push_back(live.clone());
        self.publish_view();
        let proposed = live.first_included().map(|(tx, it)| Change::new(tx, Status::Proposed(it)));
        self.announce(Stage::Proposed, proposed);
    }

    fn supersede(&mut self, block: &Block) {
        let live = self.view.in_flight.pop_back().expect("the tip is superseded first");
        assert_eq!(live.id().hash, block.header.hash(), "the view follows the preferred branch");
        self.txs.open.take_out_of(&live);
        self.refusals.on_superseded(live.id().hash);
        self.load.pipeline.lock().supersede(live.id());
        self.publish_view();
        let given_back = live.first_included().map(|(tx, _)| Change::new(tx, Status::Accepted));
        self.announce(Stage::Accepted, given_back);
        metrics::counter!("kestrel_rpc_blocks_discarded_total").increment(1);
    }

    fn order(&mut self, block: BlockHash) {
        self.load.pipeline.lock().proofs_ordered += 1;
        self.early_orders.truncate(EARLY_ORDERS - 1);
        self.early_orders.push_front(block);
        if let Some(live) = self.view.uncommitted(block) {
            let mut proving = live.proving.lock();
            *proving = BlockStage::Proving.max(*proving);
        }
    }

    fn prove(&self, block: BlockHash) {
        if let Some(live) = self.view.uncommitted(block) {
            *live.proving.lock() = BlockStage::Proved;
            live.times.lock().proved_ms = self.now_ms();
            if self.is_live {
                live.proved_at.get_or_init(Instant::now);
            }
        }
    }

    fn finalize(&mut self, block: &Block) -> Result<Arc<LiveBlock>, Stopped> {
        self.refusals.before_final(self.view.in_flight.front().expect("it was proposed first"))?;
        let live = self.view.finalize();
        let id = live.id();
        assert_eq!(id.hash, block.header.hash(), "the view follows the preferred branch");
        live.times.lock().finalized_ms = self.now_ms();
        self.publish_view();
        let is_dated = block.manifest.has(Fork::AcceptanceIsKept);
        let ended = |tx: &Tx, status| Change {
            accepted_ms: is_dated.then_some(tx.timestamp_ms),
            ..Change::new(tx, status)
        };
        let included = live.included().map(|(tx, it)| ended(tx, Status::Finalized(it)));
        self.watchers.publish(Stage::Finalized, included);
        let refused = live.refusals().map(|(refusal, standing)| {
            let change = ended(&refusal.tx, Status::Refused(id, refusal.into()));
            if standing == Standing::Doubted { change.on(Occasion::DoubtedRefusal) } else { change }
        });
        self.watchers.publish(Stage::Refused, refused);
        self.moved_at = Instant::now();
        Ok(live)
    }

    /// Lets go of old blocks. The caller frees them, which takes a while.
    pub fn evict(&mut self, written_below: u64) -> Vec<Arc<LiveBlock>> {
        let evicted = self.view.evict(written_below);
        self.publish_view();
        evicted
    }

    /// Completes the driver's reading, and tells subscribers if Harrowgate has gone or come back.
    pub fn observe(&mut self, of_pending_block: Reading, now: Instant) -> Reading {
        if now - self.reviewed_at >= TICK {
            self.reviewed_at = now;
            self.review_withheld();
        }
        let progress = &self.sync.progress;
        let oldest = self.view.in_flight.front();
        let proved_at = oldest.and_then(|live| live.proved_at.get());
        let proved = self.view.in_flight.iter().filter(|l| *l.proving.lock() == BlockStage::Proved);
        let is_outage = !progress.has_heard_harrowgate(OUTAGE, now);
        let (head_end, read_end) = (self.view.head().block.end(), of_pending_block.read_end);
        let head_ms = self.view.head().block.manifest.v2().map(|it| it.end_ms);
        let head_age_ms =
            head_ms.filter(|ms| *ms > 0).map(|ms| progress.read_ms().saturating_sub(ms));
        let reading = Reading {
            outage_records: self.outage_backlog.count(head_end, read_end, is_outage),
            oldest: oldest.map(|live| *live.proving.lock()),
            proved_for: proved_at.map_or(Duration::ZERO, |at| now.saturating_duration_since(*at)),
            proved_txs: proved.map(|live| live.outcome_count() as u64).sum(),
            stalled_for: now - self.moved_at,
            is_head_too_late: self.is_head_too_late,
            head_age: Duration::from_millis(head_age_ms.unwrap_or(0)),
            harrowgate_reachable: progress.harrowgate_reachable(now),
            log_reachable: progress.log_reachable(now),
            ..of_pending_block
        };
        let refusing: usize =
            self.view.in_flight.iter().map(|live| live.block.refusals.len()).sum();
        self.backoff.watch(refusing as u64 + self.txs.open.extra_weight());
        let is_idle = self.txs.open.is_empty() && !reading.is_stalled(&self.blocks.params());
        let reading = Reading { is_idle, ..reading };
        self.load.pipeline.lock().reading = reading;
        if std::mem::replace(&mut self.harrowgate_reachable, reading.harrowgate_reachable)
            != reading.harrowgate_reachable
        {
            self.announce_all_open();
        }
        reading
    }

    fn announce_all_open(&self) {
        let (horizon, reachable) = (self.view.horizon(), self.harrowgate_reachable);
        let stages: &[Stage] = match reachable {
            true => &[Stage::Accepted, Stage::Ran, Stage::Proposed, Stage::Refusing],
            false => &[Stage::Unknown],
        };
        for stage in stages {
            let txs = self.txs.open.read_all(|open| open.tx.clone());
            self.txs.vet(self.watchers.wanted(*stage, txs).iter());
            let change = |open: &OpenTx| {
                let status = horizon.report(open).status.reported(reachable);
                open.novelty
                    .may_be_pushed()
                    .then(|| Change::new(&open.tx, status).on(Occasion::Reminder))
            };
            let all = self.txs.open.read_all(change).flatten();
            self.watchers.publish(*stage, all.filter(|change| change.status.stage() == *stage));
        }
    }

    /// Pushes changes to a stage that is not final, unless subscribers have been told `unknown` or
    /// `expired`.
    fn announce(&self, stage: Stage, changes: impl Iterator<Item = Change>) {
        if self.harrowgate_reachable {
            let horizon = self.view.horizon();
            let has_expired =
                |it: &Change| it.accepted_ms.is_some_and(|ms| horizon.has_expired(it.position, ms));
            self.watchers.publish(stage, changes.filter(|change| !has_expired(change)));
        }
    }

    fn announce_one(&self, change: Change) {
        self.announce(change.status.stage(), [change].into_iter());
    }

    fn now_ms(&self) -> Option<u64> {
        self.is_live.then(|| self.sync.progress.unix_ms())
    }

    fn publish_view(&self) {
        self.blocks.views.send_replace(Arc::new(self.view.clone()));
    }
}
