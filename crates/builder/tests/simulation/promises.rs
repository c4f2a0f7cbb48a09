//! P1 to P8, checked as things happen.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::{Address, B256, U256};
use kestrel_builder::Request;
use kestrel_chain::{Block, Chain, Event, StateView, Step, derive};
use kestrel_ledger::rules::{Ledger, State};
use kestrel_log::Log;
use kestrel_protocol::genesis::TOTAL_SUPPLY;
use kestrel_protocol::ledger::{Hold, HoldAnswer, Verdict};
use kestrel_protocol::log::Appended;
use kestrel_protocol::{Amount, LegKind, Position, Reason, Submission, TxHash, TxLegs, gateway};
use kestrel_raft::MemoryTables;

use crate::stores::Store;

/// What a run got up to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub blocks: u64,
    pub included: u64,
    pub refused: u64,
    pub legs: u64,
    pub proofs: u64,
    pub discarded: u64,
    pub rejected: u64,
}

impl std::iter::Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |a, b| Self {
            blocks: a.blocks + b.blocks,
            included: a.included + b.included,
            refused: a.refused + b.refused,
            legs: a.legs + b.legs,
            proofs: a.proofs + b.proofs,
            discarded: a.discarded + b.discarded,
            rejected: a.rejected + b.rejected,
        })
    }
}

/// Harrowgate's word that legs will settle.
struct Guarantee {
    legs: TxLegs,
    until_ms: u64,
    epoch: u64,
}

pub struct Promises {
    pub counts: Counts,
    /// From genesis, each derived here from the log and its manifest.
    pub committed: Vec<Arc<Block>>,
    /// The longest wait to see a transaction included for good, from when it and all of its
    /// sender's earlier nonces were in the log; or to see one refused that was never queued.
    pub longest_wait_ms: u64,
    runnable_ms: BTreeMap<Address, u64>,
    accepted: BTreeSet<TxHash>,
    decided: BTreeSet<TxHash>,
    settled: BTreeSet<B256>,
    /// The position at which each sender's, and anyone's, last included transaction could first run.
    ready_at: BTreeMap<Address, Position>,
    last_ready_at: Position,
    guarantees: Vec<Guarantee>,
    ever_held: BTreeSet<(TxHash, B256)>,
    cash: Amount,
    /// What the observer would be telling wallets now.
    refusing: BTreeMap<TxHash, Reason>,
}

fn cash(ledger: &Store<Ledger>) -> Amount {
    let accounts = ledger.genesis_config().banks().map(|bank| ledger.machine.account(bank));
    accounts.map(|account| account.free + account.allocated).sum::<Amount>()
        + ledger.machine.backing()
}

impl Promises {
    pub fn new(genesis: Arc<Block>, ledger: &Store<Ledger>) -> Self {
        Self {
            counts: Counts::default(),
            committed: vec![genesis],
            longest_wait_ms: 0,
            runnable_ms: BTreeMap::new(),
            accepted: BTreeSet::new(),
            decided: BTreeSet::new(),
            settled: BTreeSet::new(),
            ready_at: BTreeMap::new(),
            last_ready_at: Position(0),
            guarantees: Vec::new(),
            ever_held: BTreeSet::new(),
            cash: cash(ledger),
            refusing: BTreeMap::new(),
        }
    }

    pub fn open(&self) -> usize {
        self.accepted.len() - self.decided.len()
    }

    pub fn on_appended(&mut self, hash: TxHash, answer: Appended) {
        if answer != Appended::Busy {
            self.accepted.insert(hash);
        }
    }

    pub fn on_held(&mut self, call: &Hold, answers: &[HoldAnswer], ledger: &Store<Ledger>) {
        for (legs, answer) in call.txs.iter().zip(answers) {
            if let HoldAnswer::Held { until_ms } = *answer {
                let epoch = ledger.machine.heartbeat().holds_epoch;
                self.ever_held.insert((legs.tx, legs.digest()));
                self.guarantees.push(Guarantee { legs: legs.clone(), until_ms, epoch });
            }
        }
    }

    pub fn on_requests(&self, chain: &Chain, requests: &[Request]) {
        for request in requests {
            let Request::Prove { call, .. } = request else { continue };
            let block = chain.block(call.header.hash()).expect("a builder has what it orders");
            let was_held = |legs: &TxLegs| self.ever_held.contains(&(legs.tx, legs.digest()));
            assert!(block.legs.iter().all(was_held), "P6: a proof was ordered for an unheld leg");
        }
    }

    pub fn check_ledger(&mut self, ledger: &Store<Ledger>) {
        assert_eq!(cash(ledger), self.cash, "P8: cash on Harrowgate changed");
        let reserve = self.head().account(gateway::ADDRESS).balance;
        let backed = reserve + U256::from(ledger.machine.backing());
        assert_eq!(backed, U256::from(TOTAL_SUPPLY), "P8: the backing is not what circulates");

        let now = ledger.machine.heartbeat();
        assert_eq!(now.hash, self.head().hash(), "P2: the head moved without a commit");
        self.guarantees.retain(|Guarantee { legs, until_ms, epoch }| {
            let is_settled = legs.legs.iter().any(|leg| self.settled.contains(&leg.id));
            *epoch == now.holds_epoch
                && *until_ms > now.time_ms
                && legs.position >= now.end
                && !is_settled
        });
        for Guarantee { legs, .. } in &self.guarantees {
            let outcome = ledger.machine.test_legs(&legs.legs, &ledger.tables);
            assert_eq!(outcome, Ok(()), "P6: a held leg can no longer settle");
        }
    }

    pub fn on_submission(
        &mut self,
        submission: &Submission,
        verdict: &Verdict,
        before: &(Ledger, MemoryTables),
        ledger: &Store<Ledger>,
        log: &Store<Log>,
    ) {
        let header = &submission.header;
        if ledger.machine.record() == before.0.record() {
            assert!(ledger.saved() == *before, "P1: a submission that did not commit left a trace");
            match verdict {
                Verdict::Rejected(_) => self.counts.rejected += 1,
                Verdict::Committed => {
                    self.check_is_committed("Harrowgate", header.number, header.hash())
                }
            }
            return;
        }
        let parent = self.head().clone();
        let link = (header.number, header.parent_hash);
        assert_eq!(link, (parent.header.number + 1, parent.hash()), "P2: not the head's child");

        let batch = log.read(parent.manifest.end);
        let positions = (batch.first.0..).map(Position);
        let steps: Vec<_> =
            positions.zip(&batch.records).map(|(at, r)| Step::decode(at, r)).collect();
        let params = Arc::new(ledger.genesis_config().params().clone());
        let block =
            derive(params, parent, &steps, &submission.manifest).expect("P4: a valid block");
        assert_eq!(block.hash(), header.hash(), "P4: the log derives to another block");
        let legs: Vec<_> = block.legs.iter().flat_map(|tx| tx.legs.clone()).collect();
        assert_eq!(submission.legs, legs, "P5: the settled legs are not the block's");

        for leg in &legs {
            assert!(self.settled.insert(leg.id), "P1: a leg settled twice");
            let settled_in =
                ledger.machine.settlement(leg.id, &ledger.tables).map(|s| s.block_number);
            assert_eq!(settled_in, Some(header.number), "P1: a leg did not settle with its block");
            if leg.kind == LegKind::Withdrawal {
                let state = before.0.allocation(leg.allocation, &before.1).map(|a| a.state());
                assert!(
                    matches!(state, Some(State::Live | State::Closing)),
                    "P8: drew on {state:?}"
                );
            }
        }
        self.check_outcomes(&block);
        self.counts.blocks += 1;
        self.counts.legs += legs.len() as u64;
        self.committed.push(Arc::new(block));
    }

    fn check_outcomes(&mut self, block: &Block) {
        for tx in block.txs.iter().chain(block.refusals.iter().map(|refusal| &refusal.tx)) {
            assert!(self.accepted.contains(&tx.hash), "P4: an outcome nobody asked for");
            assert!(self.decided.insert(tx.hash), "P4: a second outcome for one hash");
        }
        for tx in &block.txs {
            let ready_at = self.ready_at.entry(tx.sender).or_default();
            *ready_at = tx.position.max(*ready_at);
            assert!(*ready_at >= self.last_ready_at, "P7: transactions were reordered");
            self.last_ready_at = *ready_at;
        }
        self.counts.included += block.txs.len() as u64;
        self.counts.refused += block.refusals.len() as u64;
    }

    pub fn on_finalized(&self, node: &str, block: &Block) {
        self.check_is_committed(node, block.header.number, block.hash());
    }

    fn check_is_committed(&self, who: &str, number: u64, hash: B256) {
        let committed = self.committed.get(number as usize).map(|block| block.hash());
        assert_eq!(committed, Some(hash), "P3: {who} calls block {number} final");
    }

    pub fn on_observer_start(&mut self) {
        self.refusing.clear();
    }

    /// By the time that a block is final, wallets have heard exactly its outcomes.
    pub fn on_observed(&mut self, now_ms: u64, events: &[Event]) {
        for event in events {
            match event {
                Event::Refusing(refusal) => {
                    self.refusing.insert(refusal.tx.hash, refusal.reason);
                }
                Event::Reopened(tx) => assert!(self.refusing.remove(&tx.hash).is_some()),
                Event::Superseded(_) => self.counts.discarded += 1,
                Event::Finalized(block) => {
                    for refusal in &block.refusals {
                        assert_eq!(self.refusing.remove(&refusal.tx.hash), Some(refusal.reason));
                        if refusal.position == refusal.tx.position {
                            let wait_ms = now_ms.saturating_sub(refusal.tx.timestamp_ms);
                            self.longest_wait_ms = self.longest_wait_ms.max(wait_ms);
                        }
                    }
                    for tx in &block.txs {
                        assert_eq!(self.refusing.get(&tx.hash), None, "P4: included, yet refusing");
                        let runnable_ms = self.runnable_ms.entry(tx.sender).or_default();
                        *runnable_ms = tx.timestamp_ms.max(*runnable_ms);
                        let wait_ms = now_ms.saturating_sub(*runnable_ms);
                        self.longest_wait_ms = self.longest_wait_ms.max(wait_ms);
                    }
                }
                _ => {}
            }
        }
    }

    fn head(&self) -> &Arc<Block> {
        self.committed.last().expect("it starts with genesis")
    }
}
