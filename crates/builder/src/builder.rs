//! The builder: a pipeline from the log to Harrowgate, in which every builder may take any step.

mod backlog;
mod book;
mod commit;
mod ends;
mod holds;
mod io;
mod lead;
mod old_notices;
mod pace;
mod predictor;
mod presence;
mod provers;
mod retry;
mod turn;

use kestrel_chain::{Chain, Decoded, Diverged, Event};
use kestrel_protocol::judge::SourceBatch;
use kestrel_protocol::{BlockHash, Position, Proof, Question};

pub use book::Fingerprints;
pub(crate) use ends::end_ms;
pub use io::{Confirmers, Peers, Reply, Request, Settings, WaitingFor};

use backlog::Backlog;
use book::Book;
use commit::Committer;
use ends::{Ends, LostEnds};
use holds::{Holds, Leave};
use pace::Pace;
use predictor::Predictions;
use provers::{Provers, Wanted};
use turn::{Task, Turn};

/// With more of the log than this unread, a builder knows too little of the time and the proofs.
const UNREAD_RECORDS: u64 = 10_000;
/// It waits this long to read that. Behind a link that is below the load it would wait for ever.
const UNREAD_WAIT_MS: u64 = 5_000;

pub struct Builder {
    settings: Settings,
    chain: Chain,
    /// Where the log was last heard to end.
    log_target: Position,
    /// When it first had every commit, while too much of the log has been unread.
    unread_since_ms: Option<u64>,
    turn: Turn,
    backlog: Backlog,
    book: Book,
    holds: Holds,
    lost_ends: LostEnds,
    pace: Pace,
    provers: Provers,
    committer: Committer,
    /// The last block whose proof started late.
    reported_late: Option<BlockHash>,
    requests: Vec<Request>,
}

impl Builder {
    /// `chain` must be one that [speculates](kestrel_chain::Mode::Speculate).
    pub fn new(
        chain: Chain,
        settled: Box<dyn Fingerprints>,
        settings: Settings,
        peers: &Peers,
    ) -> Self {
        let mut builder = Self {
            log_target: chain.log_end(),
            unread_since_ms: None,
            turn: Turn::new(&settings.name),
            backlog: Backlog::default(),
            book: Book::new(chain.head().header.number, settled),
            holds: Holds::default(),
            lost_ends: LostEnds::new(),
            pace: Pace::default(),
            provers: Provers::default(),
            committer: Committer::new(chain.params().chain_id),
            reported_late: None,
            requests: Vec::new(),
            chain,
            settings,
        };
        builder.set_peers(peers);
        builder
    }

    /// Moves every block in flight as far as it can go. Call it after each input, again at once
    /// while the chain has work, and at least every few tens of milliseconds.
    ///
    /// `now_ms` is any clock that does not go back; no promise depends on it.
    pub fn step(&mut self, now_ms: u64) -> Result<(Vec<Request>, Vec<Event>), Diverged> {
        self.turn.update(now_ms, &self.chain, &self.holds, &self.provers, &mut self.requests);
        let extends_list = self.is_turn_to_extend_list(now_ms);
        self.unread_since_ms = match self.has_read_log() {
            true => None,
            false => self.unread_since_ms.or((!self.chain.is_behind_ledger()).then_some(now_ms)),
        };

        // Execute the log as far as the hold list answers, and in its turn on predictions. The
        // chain seals each block that the list has whole. A list cut back shows as blocks superseded.
        let events = self.execute(now_ms, extends_list)?;
        events.iter().for_each(|event| self.observe(now_ms, event));
        let copy = self.book.version().map(|version| (version, self.book.newest_notice()));
        let leave = Leave { is_due: extends_list, holds_lead: self.turn.holds_lead(), copy };
        self.holds.send(now_ms, &self.chain, leave, &mut self.requests);

        self.post_blocks(now_ms);
        if !self.holds.is_barred() && !self.chain.is_behind_ledger() {
            self.commit_blocks(now_ms);
            self.book.fetch_settled(now_ms, &mut self.requests);
        }
        Ok((std::mem::take(&mut self.requests), events))
    }

    /// `end` is where the log ended when the batch was sent.
    pub fn on_log(&mut self, first: Position, records: Vec<Decoded>, end: Position) {
        self.log_target = self.log_target.max(end);
        self.chain.on_log(first, records);
    }

    pub fn on_sources(&mut self, batch: SourceBatch) {
        self.turn.on_notices(batch.notices);
        self.book.on_sources(batch);
    }

    pub fn on_proof(&mut self, now_ms: u64, prover: &str, block: BlockHash, proof: Proof) {
        if !self.chain.prove(block, proof) && self.chain.uncommitted_block(block).is_some() {
            tracing::warn!(prover, %block, "a proof does not verify");
            self.provers.distrust(now_ms, prover);
        }
    }

    /// Every request must get exactly one reply.
    pub fn on_reply(&mut self, now_ms: u64, reply: Reply) {
        match reply {
            Reply::Continued(call, answer) => {
                self.holds.on_reply(now_ms, &mut self.chain, &call, answer)
            }
            Reply::SettledIds(answer) => self.book.on_settled(now_ms, answer),
            Reply::Posted { sent_ms, answer } => {
                let (leased, proofs) = answer.map(|it| (it.leased, it.proofs)).unzip();
                self.provers.on_posted(now_ms, sent_ms, leased);
                for (prover, block, proof) in proofs.into_iter().flatten() {
                    self.on_proof(now_ms, &prover, block, proof);
                }
            }
            Reply::Pinged { builder, is_answered } => {
                self.turn.on_ping(now_ms, &builder, is_answered)
            }
            Reply::Draining { builder } => self.turn.on_draining(now_ms, &builder),
            Reply::ProvingLate => {}
            Reply::Confirmers { epoch, confirmers } => {
                self.committer.on_confirmers(now_ms, epoch, confirmers);
            }
            Reply::Confirmed { verifier, sent_ms, block, answer } => {
                self.committer.on_confirmation(now_ms, &verifier, sent_ms, block, answer);
            }
            Reply::Submitted { block, verdict } => {
                self.committer.on_verdict(now_ms, block, verdict.as_ref());
            }
        }
    }

    pub fn set_peers(&mut self, peers: &Peers) {
        self.turn.set_builders(&peers.builders);
        self.provers.count = peers.provers.len();
        self.committer.set_verifiers(&peers.verifiers);
    }

    /// In how long it wants a step even with no input, if that is sooner than usual.
    pub fn next_step_in_ms(&self, now_ms: u64) -> Option<u64> {
        Some(self.holds.spacing_left_ms(now_ms)).filter(|ms| *ms > 0)
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// For feeding it everything but the log. Only [`Builder::step`] may advance it.
    pub fn chain_mut(&mut self) -> &mut Chain {
        &mut self.chain
    }

    /// How many builders get to take a step before this one does. A barred builder has no rank.
    pub fn rank(&self) -> Option<u64> {
        self.turn.rank()
    }

    /// From now on it lets every other builder go first.
    pub fn drain(&mut self) {
        self.turn.drain();
    }

    /// Whether it wrote the end of the hold list, so that the others count their turns from it.
    pub fn holds_lead(&self) -> bool {
        self.turn.holds_lead()
    }

    /// Whether it could take over: it has a copy of Harrowgate's sources, and is not barred.
    pub fn can_lead(&self) -> bool {
        self.book.version().is_some() && !self.holds.is_barred()
    }

    /// What the oldest unfinished work waits for.
    pub fn waiting_for(&self) -> WaitingFor {
        if self.holds.is_barred() {
            return WaitingFor::LiftedBar;
        } else if self.chain.has_lost_blocks() {
            return WaitingFor::LostOrder;
        }
        if let Some(first) = self.chain.branch().first() {
            return match first.proof {
                Some(_) => self.committer.waiting_for(first.hash()),
                None if self.provers.is_proving(first.hash()) => WaitingFor::Proof,
                None => WaitingFor::FreeProver,
            };
        }
        match self.chain.question() {
            Some(_) if self.chain.objection().is_some() => WaitingFor::Objection,
            Some((_, Question::Open { timestamp_ms, .. }))
                if ends::is_past_ledger_clock(&self.chain, *timestamp_ms) =>
            {
                WaitingFor::LedgerClock
            }
            Some(_) => WaitingFor::Holds,
            None if !self.chain.predictions().is_empty() => WaitingFor::Holds,
            None if self.chain.is_busy() => WaitingFor::Execution,
            None => WaitingFor::Transactions,
        }
    }

    /// The lead always may. A standby does once the list has not grown for a stagger, while
    /// execution had something to ask, or while the list falls behind the log.
    fn is_turn_to_extend_list(&mut self, now_ms: u64) -> bool {
        let (epoch, end) = self.chain.holds();
        let asks = self.chain.question().is_some_and(|(index, _)| index >= end.len);
        let is_needed = asks || !self.chain.predictions().is_empty() || self.turn.is_lead();
        let is_slow =
            self.turn.rank().is_some_and(|rank| self.backlog.is_growing(now_ms, rank, &self.chain));
        let is_due = is_needed && self.turn.is_due(Task::Extend(epoch, end.len));
        (is_due || is_slow) && !self.chain.is_behind_ledger()
    }

    fn has_read_log(&self) -> bool {
        self.log_target.0 <= self.chain.log_end().0 + UNREAD_RECORDS || !self.chain.has_capacity()
    }

    fn waits_for_log(&self, now_ms: u64) -> bool {
        !self.has_read_log()
            && self.unread_since_ms.is_none_or(|since_ms| now_ms < since_ms + UNREAD_WAIT_MS)
    }

    fn execute(&mut self, now_ms: u64, predicts: bool) -> Result<Vec<Event>, Diverged> {
        let opens_block =
            predicts && self.chain.pending().end_ms().is_none() && !self.waits_for_log(now_ms);
        let ends = opens_block
            .then(|| Ends::new(&self.chain, &self.provers, &self.pace, &self.lost_ends))
            .flatten();
        let is_copy_stale = self.holds.awaits_fresher_copy(now_ms, self.book.version());
        let judges_legs = predicts && self.book.can_judge() && !is_copy_stale;
        let amendment = predictor::due_amendment(&self.chain);
        self.chain.advance_with(&mut Predictions {
            book: &mut self.book,
            predicted: &mut self.holds.predicted,
            judges_legs,
            closes_block: predicts,
            ends,
            amendment,
        })
    }

    fn observe(&mut self, now_ms: u64, event: &Event) {
        match event {
            Event::Ordered { block, timestamp_ms, .. } => {
                self.provers.on_order(now_ms);
                self.report_late_proof(*block, *timestamp_ms);
            }
            Event::Proposed(_) | Event::Proved(_) => {}
            Event::Superseded(block) => {
                self.lost_ends.insert(block.start, ends::end_ms(block));
            }
            Event::Finalized(block) => {
                self.book.on_finalized(block);
                self.pace.on_commit(now_ms, &self.chain);
                self.lost_ends = self.lost_ends.split_off(&block.end());
            }
            Event::Refusing(_) | Event::Reopened(_) | Event::Voided { .. } => {}
            Event::Ran(_) | Event::Undone(_) => {}
        }
    }

    /// After an outage of the provers, a lapse that is about to come should not wait for a proof
    /// that it would waste.
    fn report_late_proof(&mut self, block: BlockHash, started_ms: u64) {
        let Some(first) = self.chain.branch().first().filter(|first| first.hash() == block) else {
            return;
        };
        let is_late = started_ms > ends::end_ms(&first.block) + first.block.params.floor_ms();
        if is_late && self.turn.is_lead() && self.reported_late.replace(block) != Some(block) {
            self.requests.push(Request::ProvingLate);
        }
    }

    fn post_blocks(&mut self, now_ms: u64) {
        let wanted = if self.holds.is_barred() {
            Wanted::None
        } else if self.chain.is_behind_ledger() || self.waits_for_log(now_ms) {
            Wanted::CannotTell
        } else {
            Wanted::Unproved
        };
        self.requests.extend(self.provers.post(now_ms, &self.chain, &self.settings, wanted));
    }

    /// Gathers confirmations for proved blocks, and submits the first when it has enough.
    fn commit_blocks(&mut self, now_ms: u64) {
        self.committer.refresh(now_ms, &self.chain, &mut self.requests);
        for (depth, sealed) in self.chain.branch().iter().enumerate() {
            let Some(proof) = sealed.proof else { continue };
            let (hash, is_next) = (sealed.hash(), depth == 0);
            if (is_next || self.turn.is_lead()) && self.turn.is_due(Task::Commit(hash)) {
                self.committer.gather(now_ms, hash, proof, &mut self.requests);
                let between_sites_ms = self.holds.round_trip_ms();
                if is_next
                    && let Some(submission) =
                        self.committer.submit(now_ms, &sealed.block, between_sites_ms)
                {
                    self.pace.on_submit(now_ms);
                    self.requests.push(submission);
                }
            }
        }
    }
}
