//! Getting legs held on Harrowgate, and keeping them held until their block commits.

use std::collections::{BTreeMap, VecDeque};

use alloy_primitives::map::B256Map;
use kestrel_chain::{Block, Chain, UncommittedBlock};
use kestrel_protocol::ledger::{Fallout, Heartbeat, Hold, HoldAnswer, MAX_HOLD_BATCH};
use kestrel_protocol::log::Cover;
use kestrel_protocol::{BlockHash, Denial, Params, TxLegs};

use super::Request;

/// How long an answer stands when the hold could not be renewed because an edit waits on it.
const ANSWER_STANDS_MS: u64 = 1_000;
const RETRY_MS: u64 = 50;

/// What this builder knows about one transaction's holds.
struct Grant {
    legs: TxLegs,
    /// `None` while the question is queued or in flight.
    answer: Option<Held>,
}

#[derive(Clone, Copy)]
struct Held {
    until_ms: u64,
    answered_ms: u64,
    /// Whether Harrowgate was told to deny the legs unless the hold outlasts a proof.
    for_a_proof: bool,
}

struct Question {
    legs: TxLegs,
    for_a_proof: bool,
}

pub struct Holds {
    /// How long a hold must last for a proof to start: the longest proof, and time to commit it.
    needed_ms: u64,
    ledger: Heartbeat,
    /// At most one for each transaction past the head, and likewise the questions.
    grants: B256Map<Grant>,
    queue: VecDeque<Question>,
    /// The request in flight. Its grants are void if `is_in_doubt` is set before it is answered.
    asked: Vec<Question>,
    is_in_doubt: bool,
    retry_at_ms: u64,
    /// What this builder found for blocks in flight, and when. It overrides their proposers' word.
    covers: BTreeMap<BlockHash, Option<Held>>,
}

impl Holds {
    pub fn new(params: &Params) -> Self {
        let proof_ms = params.proof_ms.1;
        Self {
            needed_ms: proof_ms + params.hold_ms.saturating_sub(proof_ms) / 8,
            ledger: Heartbeat::default(),
            grants: B256Map::default(),
            queue: VecDeque::new(),
            asked: Vec::new(),
            is_in_doubt: false,
            retry_at_ms: 0,
            covers: BTreeMap::new(),
        }
    }

    pub fn on_heartbeat(&mut self, heartbeat: &Heartbeat) {
        if heartbeat.holds_epoch != self.ledger.holds_epoch {
            self.forget_answers();
        }
        self.ledger = *heartbeat;
    }

    /// A leg failed at its commit, so no hold can be trusted until it is asked about again.
    pub fn doubt_all(&mut self, chain: &Chain) {
        self.forget_answers();
        self.covers.extend(
            chain.uncommitted_blocks().map(|uncommitted| (uncommitted.block.header.hash(), None)),
        );
    }

    fn forget_answers(&mut self) {
        self.grants.clear();
        self.queue.clear();
        self.covers.values_mut().for_each(|cover| *cover = None);
        self.is_in_doubt = true;
    }

    pub fn forget_settled(&mut self, chain: &Chain) {
        let end = chain.head().manifest.end;
        self.grants.retain(|_, grant| grant.legs.position >= end);
        self.queue.retain(|question| question.legs.position >= end);
        self.covers.retain(|hash, _| chain.uncommitted_block(*hash).is_some());
    }

    /// Whether a block's legs need no question now.
    pub fn is_covered(
        &self,
        now_ms: u64,
        uncommitted: &UncommittedBlock,
        is_started: bool,
    ) -> bool {
        let Cover { until_ms, epoch } = uncommitted.cover;
        match self.covers.get(&uncommitted.block.header.hash()) {
            _ if uncommitted.block.legs.is_empty() => true,
            Some(found) => found.is_some_and(|held| self.stands(now_ms, held, !is_started)),
            None => epoch >= self.ledger.holds_epoch && self.outlasts_a_proof(until_ms),
        }
    }

    /// Whether any question awaits Harrowgate's answer.
    pub fn is_asking(&self) -> bool {
        !self.asked.is_empty() || !self.queue.is_empty()
    }

    /// Asks again about the legs of a block in flight. Once its proof has started, a hold that
    /// cannot be renewed is left to run: the block may yet commit in time.
    pub fn cover(&mut self, now_ms: u64, block: &Block, is_started: bool) {
        if self.secure(now_ms, &block.legs, is_started).is_none() {
            let until_ms = self.deadline(&block.legs).until_ms;
            let held = Held { until_ms, answered_ms: now_ms, for_a_proof: !is_started };
            self.covers.insert(block.header.hash(), Some(held));
        }
    }

    /// Asks about each transaction that is not known to be held, and returns the first of them.
    pub fn secure<'a>(
        &mut self,
        now_ms: u64,
        txs: &'a [TxLegs],
        is_started: bool,
    ) -> Option<&'a TxLegs> {
        let mut first_unheld = None;
        for legs in txs {
            let known = self.grants.get(&legs.tx).filter(|grant| grant.legs == *legs);
            match known.map(|grant| grant.answer) {
                Some(Some(held)) if self.stands(now_ms, held, !is_started) => continue,
                Some(None) => {}
                Some(Some(_)) | None => {
                    self.grants.insert(legs.tx, Grant { legs: legs.clone(), answer: None });
                    self.queue.push_back(Question { legs: legs.clone(), for_a_proof: !is_started });
                }
            }
            first_unheld = first_unheld.or(Some(legs));
        }
        first_unheld
    }

    /// The earliest deadline among transactions that [`Holds::secure`] found held.
    pub fn deadline(&self, txs: &[TxLegs]) -> Cover {
        let answers = txs.iter().filter_map(|legs| self.grants.get(&legs.tx)?.answer);
        let until_ms = answers.map(|held| held.until_ms).min().unwrap_or(u64::MAX);
        Cover { until_ms, epoch: self.ledger.holds_epoch }
    }

    fn outlasts_a_proof(&self, until_ms: u64) -> bool {
        until_ms >= self.ledger.time_ms + self.needed_ms
    }

    fn stands(&self, now_ms: u64, held: Held, for_a_proof: bool) -> bool {
        let is_recent = now_ms < held.answered_ms + ANSWER_STANDS_MS;
        self.outlasts_a_proof(held.until_ms) || (is_recent && (held.for_a_proof || !for_a_proof))
    }

    /// One request is in flight at a time, so Harrowgate hears of legs in the order of execution.
    pub fn send(&mut self, now_ms: u64, requests: &mut Vec<Request>) {
        let Some(first) = self.queue.front() else { return };
        if !self.asked.is_empty() || now_ms < self.retry_at_ms {
            return;
        }
        let for_a_proof = first.for_a_proof;
        let alike = self.queue.iter().take_while(|question| question.for_a_proof == for_a_proof);
        let count = alike.take(MAX_HOLD_BATCH).count();
        self.asked = self.queue.drain(..count).collect();
        self.is_in_doubt = false;
        let txs = self.asked.iter().map(|question| question.legs.clone()).collect();
        let needed_ms = if for_a_proof { self.needed_ms } else { 0 };
        requests.push(Request::Hold(Hold { txs, needed_ms }));
    }

    /// Returns the denials among the answers.
    pub fn on_answers(&mut self, now_ms: u64, answers: Option<Vec<HoldAnswer>>) -> Vec<Denial> {
        let asked = std::mem::take(&mut self.asked);
        let Some(answers) = answers.filter(|answers| answers.len() == asked.len()) else {
            self.retry_at_ms = now_ms + RETRY_MS;
            if !self.is_in_doubt {
                asked.into_iter().rev().for_each(|question| self.queue.push_front(question));
            }
            return Vec::new();
        };
        let (mut denials, mut fallout) = (Vec::new(), Fallout::default());
        for (Question { legs, for_a_proof }, answer) in asked.into_iter().zip(answers) {
            let grant = self.grants.get_mut(&legs.tx).filter(|grant| grant.legs == legs);
            match (answer, grant) {
                (HoldAnswer::Held { until_ms }, Some(grant)) if !self.is_in_doubt => {
                    grant.answer = Some(Held { until_ms, answered_ms: now_ms, for_a_proof });
                }
                (HoldAnswer::Denied(denial), _) => {
                    self.grants.remove(&legs.tx);
                    fallout.add(&legs);
                    denials.push(denial);
                }
                (HoldAnswer::Deferred, Some(_)) => drop(self.grants.remove(&legs.tx)),
                // A stale leg stays unanswered until the commit that passed it arrives.
                (HoldAnswer::Held { .. } | HoldAnswer::Stale | HoldAnswer::Deferred, _) => {}
            }
        }
        if !denials.is_empty() {
            self.withdraw_questions(&fallout);
        }
        denials
    }

    /// Those whose transactions survive the rewind come back when they are executed again.
    fn withdraw_questions(&mut self, fallout: &Fallout) {
        self.queue.retain(|Question { legs, .. }| {
            let is_withdrawn = fallout.reaches(legs);
            if is_withdrawn && self.grants.get(&legs.tx).is_some_and(|grant| grant.legs == *legs) {
                self.grants.remove(&legs.tx);
            }
            !is_withdrawn
        });
    }
}
