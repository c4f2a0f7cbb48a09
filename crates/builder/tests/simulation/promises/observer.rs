//! What an rpc node would be telling wallets, and how long they wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_chain::{Block, Chain, Event, Tx};
use kestrel_protocol::{NodeTag, Position, Reason};

use super::{Count, Counts};
use crate::lies::FORGER;

/// How much had happened that may undo execution: the hold list's epoch, and the void records.
#[derive(Clone, Copy, Default)]
struct Upsets {
    epoch: u64,
    voids: u64,
}

#[derive(Default)]
pub struct Observer {
    pub counts: Counts,
    /// The longest wait to see a transaction included for good, from when it and all of its
    /// sender's earlier nonces were in the log; or to see one refused that was never queued.
    pub longest_wait_ms: u64,
    /// The longest wait to see one `refusing` that was never queued.
    pub longest_refusal_ms: u64,
    runnable_ms: BTreeMap<Address, u64>,
    /// By where the transaction was accepted.
    refusing: BTreeMap<Position, (Reason, Upsets)>,
    upsets: Upsets,
}

impl Observer {
    pub fn restart(&mut self) {
        self.refusing.clear();
        self.upsets = Upsets::default();
    }

    /// `losses` are the epochs that may have cost a block.
    pub fn hear(&mut self, now_ms: u64, chain: &Chain, events: &[Event], losses: &BTreeSet<u64>) {
        self.upsets.epoch = chain.holds().0;
        for event in events {
            match event {
                Event::Refusing(refusal) => {
                    let old =
                        self.refusing.insert(refusal.tx.position, (refusal.reason, self.upsets));
                    old.inspect(|(_, then)| self.check_was_upset(*then, losses));
                    if refusal.position == refusal.tx.position {
                        let wait_ms = now_ms.saturating_sub(refusal.tx.timestamp_ms);
                        self.longest_refusal_ms = self.longest_refusal_ms.max(wait_ms);
                    }
                }
                Event::Reopened(tx) => {
                    let (_, then) = self.refusing.remove(&tx.position).expect("it was refusing");
                    self.check_was_upset(then, losses);
                    self.counts.add(Count::Reopened, 1);
                }
                Event::Voided { tx, origin } => {
                    assert_eq!(*origin, NodeTag::of(FORGER), "P4: an honest rpc node was named");
                    self.refusing.remove(&tx.position);
                    self.upsets.voids += 1;
                }
                Event::Proposed(block) => {
                    let is_refusing = |tx: &Arc<Tx>| self.refusing.contains_key(&tx.position);
                    assert!(!block.txs.iter().any(is_refusing), "P4: proposed, yet refusing");
                }
                Event::Superseded(_) => self.counts.add(Count::Discarded, 1),
                Event::Finalized(block) => self.on_finalized(now_ms, block),
                _ => {}
            }
        }
    }

    fn check_was_upset(&self, then: Upsets, losses: &BTreeSet<u64>) {
        let was_lost =
            losses.range(then.epoch + 1..).next().is_some_and(|e| *e <= self.upsets.epoch);
        assert!(
            was_lost || self.upsets.voids > then.voids,
            "P4: refusing changed with no block lost"
        );
    }

    /// By the time that a block is final, wallets have heard exactly its outcomes.
    fn on_finalized(&mut self, now_ms: u64, block: &Block) {
        let mut oldest_ms = now_ms;
        for refusal in &block.refusals {
            let heard = self.refusing.remove(&refusal.tx.position).map(|(reason, _)| reason);
            assert_eq!(
                heard,
                Some(refusal.reason),
                "P4: refused, but not refusing for that reason"
            );
            if refusal.position == refusal.tx.position {
                oldest_ms = oldest_ms.min(refusal.tx.timestamp_ms);
            }
        }
        for tx in &block.txs {
            assert!(!self.refusing.contains_key(&tx.position), "P4: included, yet refusing");
            let runnable_ms = self.runnable_ms.entry(tx.sender).or_default();
            *runnable_ms = tx.timestamp_ms.max(*runnable_ms);
            oldest_ms = oldest_ms.min(*runnable_ms);
        }
        self.longest_wait_ms = self.longest_wait_ms.max(now_ms - oldest_ms);
    }
}
