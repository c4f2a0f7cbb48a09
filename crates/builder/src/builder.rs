//! The builder: a pipeline from the log to Harrowgate, in which every builder may take any step.

mod commit;
mod holds;
mod io;
mod mode;
mod outbox;
mod provers;
mod screen;
mod seal;
mod turn;

use kestrel_chain::{Chain, Decoded, Diverged, Event};
use kestrel_protocol::ledger::{CommitBatch, Rejection, Verdict};
use kestrel_protocol::log::ControlRecord;
use kestrel_protocol::proving::Cancel;
use kestrel_protocol::{BlockHash, Denial, Position};

pub use io::{Peers, Place, Reply, Request, Settings, WaitingFor};
pub use mode::BuilderMode;

use commit::Committer;
use holds::Holds;
use outbox::Outbox;
use provers::Provers;
use screen::Screener;
use turn::{Task, Turn};

pub struct Builder {
    settings: Settings,
    mode: BuilderMode,
    chain: Chain,
    /// Where the log was last heard to end.
    log_target: Position,
    turn: Turn,
    screener: Screener,
    holds: Holds,
    /// The parent of a pending block that cannot be sealed until Harrowgate's next answer.
    awaits_holds_on: Option<BlockHash>,
    provers: Provers,
    committer: Committer,
    outbox: Outbox,
    waiting_for: WaitingFor,
    requests: Vec<Request>,
}

impl Builder {
    /// `chain` must be one that [speculates](kestrel_chain::Mode::Speculate).
    pub fn new(chain: Chain, settings: Settings, peers: &Peers) -> Self {
        let params = chain.params();
        let mut builder = Self {
            mode: BuilderMode::Cooperate,
            log_target: chain.log_end(),
            turn: Turn::new(&settings.name),
            screener: Screener::default(),
            holds: Holds::new(params),
            awaits_holds_on: None,
            provers: Provers::new(params),
            committer: Committer::new(params.chain_id),
            outbox: Outbox::default(),
            waiting_for: WaitingFor::Transactions,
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
    /// `now_ms` is any clock that does not go back; only the order of steps depends on it.
    pub fn step(&mut self, now_ms: u64) -> Result<(Vec<Request>, Vec<Event>), Diverged> {
        // Execute the log. A denial or a rival's commit shows up here as blocks superseded.
        let events = self.chain.advance()?;
        events.iter().for_each(|event| self.observe(now_ms, event));
        if !self.chain.is_behind_ledger() {
            self.turn.update(now_ms, &self.chain, self.mode.is_in_the_ring());
            self.hold_legs(now_ms);
            self.seal_block(now_ms);
            self.screen_legs(now_ms);
            self.order_proofs(now_ms);
            self.order_late_copies(now_ms);
            self.commit_blocks(now_ms);
        }
        self.holds.send(now_ms, &mut self.requests);
        self.outbox.send(now_ms, &mut self.requests);
        Ok((std::mem::take(&mut self.requests), events))
    }

    /// `end` is where the log ended when the batch was sent.
    pub fn on_log(&mut self, first: Position, records: Vec<Decoded>, end: Position) {
        self.log_target = self.log_target.max(end);
        self.chain.on_log(first, records);
    }

    pub fn on_commits(&mut self, batch: CommitBatch) {
        self.chain.on_commits(batch);
        self.holds.on_heartbeat(self.chain.ledger());
    }

    /// Every request must get exactly one reply.
    pub fn on_reply(&mut self, now_ms: u64, reply: Reply) {
        match reply {
            Reply::Screened(denials) => {
                self.deny(denials);
                self.screener.on_reply(now_ms);
            }
            Reply::Held(answers) => {
                self.awaits_holds_on = None;
                let denials = self.holds.on_answers(now_ms, answers);
                self.deny(denials);
            }
            Reply::Published(done) => self.outbox.on_reply(now_ms, done),
            Reply::Proving { prover, block, answer } => {
                if let Some(proof) = self.provers.on_answer(now_ms, &prover, block, answer) {
                    let is_good = self.chain.prove(block, proof);
                    if !is_good && self.chain.uncommitted_block(block).is_some() {
                        self.provers.distrust(now_ms, &prover);
                        // Otherwise it would give the same bad proof each time that it is asked.
                        self.requests.push(Request::Cancel { prover, call: Cancel { block } });
                    }
                }
            }
            Reply::Cancelled => {}
            Reply::Job { prover, answer } => self.provers.on_job(now_ms, &prover, answer),
            Reply::Confirmers { epoch, confirmers } => {
                self.committer.on_confirmers(now_ms, epoch, confirmers);
            }
            Reply::Confirmed { verifier, block, answer } => {
                self.committer.on_confirmation(now_ms, &verifier, block, answer);
            }
            Reply::Submitted { block, verdict } => {
                if let Some(Verdict::Rejected(Rejection::LegFailed { .. })) = verdict {
                    self.holds.doubt_all(&self.chain);
                }
                self.committer.on_verdict(now_ms, block, verdict.as_ref());
            }
        }
    }

    pub fn set_peers(&mut self, peers: &Peers) {
        self.turn.set_builders(&peers.builders);
        self.provers.set_provers(&peers.provers);
        self.committer.set_verifiers(&peers.verifiers);
    }

    pub fn set_mode(&mut self, mode: BuilderMode) {
        self.mode = mode;
        self.chain.prefer_own_blocks(!mode.is_in_the_ring());
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// How many builders get to take a step before this one does.
    pub fn rank(&self) -> u64 {
        self.turn.rank()
    }

    /// What the oldest unfinished work waits for.
    pub fn waiting_for(&self) -> WaitingFor {
        let Some(first) = self.chain.uncommitted_on_branch().next() else {
            return self.waiting_for.clone();
        };
        let hash = first.hash();
        match first.proof {
            Some(_) => self.committer.waiting_for(hash),
            None if self.provers.is_proving(hash) => WaitingFor::Proof,
            None if self.holds.is_asking() && !first.block.legs.is_empty() => WaitingFor::Holds,
            None => WaitingFor::FreeProver,
        }
    }

    fn observe(&mut self, now_ms: u64, event: &Event) {
        match event {
            Event::Ordered { block, prover } => self.provers.on_order(now_ms, prover, *block),
            Event::Proposed(block) => self.provers.want(block.header.hash()),
            Event::Proved(block) => self.provers.finish(*block),
            Event::Superseded(block) => {
                // A rival may still be working on a block that is valid but not preferred here.
                // That goes for one sealed here too, unless every builder prefers the same branch.
                let (hash, agrees) = (block.header.hash(), self.mode.is_in_the_ring());
                if self
                    .chain
                    .uncommitted_block(hash)
                    .is_none_or(|uncommitted| uncommitted.is_own && agrees)
                {
                    self.provers.abandon(hash);
                }
            }
            Event::Finalized(block) => {
                self.provers.finish(block.header.hash());
                self.holds.forget_settled(&self.chain);
            }
            Event::Accepted(_) | Event::Refusing(_) | Event::Reopened(_) => {}
        }
    }

    /// Acts on denials, and tells every follower of those that are new.
    fn deny(&mut self, denials: Vec<Denial>) {
        for denial in denials {
            if self.chain.deny(denial.clone()) {
                self.outbox.push(ControlRecord::Denial(denial));
            }
        }
    }

    /// The leading builder gets denials ahead of its pending block. The others trail it.
    fn screen_legs(&mut self, now_ms: u64) {
        if self.turn.rank() == 0 {
            let is_sealing = self.waiting_for == WaitingFor::Holds;
            self.screener.lead(now_ms, &mut self.chain, is_sealing, &mut self.requests);
        } else {
            self.chain.stop_pending_at(None);
        }
    }

    /// Asks for holds on new legs, and keeps the holds of blocks in flight alive.
    fn hold_legs(&mut self, now_ms: u64) {
        // Asking for time to prove a block can get it denied. That is only for a builder that would
        // start the proof now: one that was away may have missed it.
        let can_start = self.provers.has_trusted_free(now_ms) && !self.is_replaying();
        for uncommitted in self.chain.uncommitted_on_branch() {
            let is_started = !can_start || self.provers.has_started(uncommitted);
            if !self.holds.is_covered(now_ms, uncommitted, is_started)
                && self.turn.is_due(Task::Cover(uncommitted.hash()))
            {
                self.holds.cover(now_ms, &uncommitted.block, is_started);
            }
        }
        let fresh = self.chain.fresh_legs();
        if self.turn.rank() == 0 {
            self.holds.secure(now_ms, fresh, false);
        }
    }

    /// Finds a prover for each block that has none, oldest first, and watches those at work.
    fn order_proofs(&mut self, now_ms: u64) {
        let copies = self.mode.copies(self.settings.provers_per_block);
        for uncommitted in
            self.chain.uncommitted_on_branch().filter(|uncommitted| uncommitted.proof.is_none())
        {
            let (hash, block) = (uncommitted.hash(), &uncommitted.block);
            if self.provers.is_proving(hash) {
                self.provers.watch(now_ms, &block.header, self.turn.rank(), &mut self.requests);
            } else if !self.holds.is_covered(now_ms, uncommitted, false) {
                break;
            } else if uncommitted.is_own || self.turn.is_due(Task::Prove(hash)) {
                self.provers.order(now_ms, &block.header, copies, &mut self.requests);
            }
        }
        self.provers.tidy(now_ms, &mut self.requests);
        self.provers.probe(now_ms, &self.chain, &mut self.requests);
    }

    /// Gives a spare prover to a block that is short of one: the newest, which has most to lose.
    fn order_late_copies(&mut self, now_ms: u64) {
        let copies = self.mode.copies(self.settings.provers_per_block);
        if !self.provers.can_spare_one(now_ms) {
            return;
        }
        let mut newest = None;
        for uncommitted in self.chain.uncommitted_on_branch() {
            if !self.provers.has_started(uncommitted) {
                return; // A first prover comes before any copy.
            }
            if uncommitted.proof.is_none()
                && self.provers.lacks_a_copy(now_ms, uncommitted.hash(), copies)
            {
                newest = Some(uncommitted)
                    .filter(|uncommitted| self.holds.is_covered(now_ms, uncommitted, false));
            }
        }
        if let Some(uncommitted) =
            newest.filter(|uncommitted| self.turn.is_due(Task::Copy(uncommitted.hash())))
        {
            self.provers.order(now_ms, &uncommitted.block.header, copies, &mut self.requests);
        }
    }

    /// Gathers confirmations for proved blocks, and submits the first when it has them all.
    fn commit_blocks(&mut self, now_ms: u64) {
        self.committer.refresh(now_ms, &self.chain, &mut self.requests);
        for (depth, uncommitted) in self.chain.uncommitted_on_branch().enumerate() {
            let Some(proof) = uncommitted.proof else { continue };
            let (hash, is_next) = (uncommitted.hash(), depth == 0);
            if (is_next || self.turn.rank() == 0) && self.turn.is_due(Task::Commit(hash)) {
                self.committer.gather(now_ms, hash, proof, &mut self.requests);
                if is_next {
                    self.committer.submit(now_ms, &uncommitted.block, &mut self.requests);
                }
            }
        }
        if self.committer.should_propose_again(now_ms) && self.outbox.is_empty() {
            for uncommitted in self.chain.uncommitted_on_branch() {
                let (builder, cover) = (self.settings.name.clone(), uncommitted.cover);
                self.outbox.push(ControlRecord::Proposal {
                    proposal: uncommitted.block.proposal(),
                    builder,
                    cover,
                });
            }
        }
    }
}
