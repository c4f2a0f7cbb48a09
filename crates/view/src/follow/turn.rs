//! What one turn of the driver found: all that the tracker needs to know of the chain.

use std::sync::Arc;

use alloy_primitives::map::{AddressMap, B256Map};
use kestrel_chain::{Block, Chain, Event, PendingBlock, Step, Tx};
use kestrel_protocol::{
    Position,
    ledger::{Heartbeat, Recovery},
};
use kestrel_rpc_types::{mark::Mark, status::Status};

use crate::health::Reading;

pub struct Turn {
    pub events: Vec<Event>,
    /// For each block that the events propose.
    pub proposals: B256Map<Proposed>,
    /// Transactions that have just been queued, each with a status that says what it waits for.
    pub queued: Vec<(Arc<Tx>, Status)>,
    /// Every record before this has had its events, or waits for the hold list.
    pub applied: Position,
    pub executed_to: Position,
    pub mark: Mark,
    /// Whether execution waits, and not just for the blocks that Harrowgate is known to have committed.
    pub is_at_rest: bool,
    /// The part that concerns the log and the pending block.
    pub reading: Reading,
    /// Whether the chain has reached the two stores' ends as they were after this node started.
    pub has_caught_up: bool,
    /// The last heartbeat, if the events have brought the head as far as that.
    pub heartbeat: Option<Heartbeat>,
}

#[derive(Clone, Copy)]
pub struct Proposed {
    pub is_proved: bool,
    pub cut_ms: Option<u64>,
    pub history: Recovery,
    /// The hold list's, or 0 if the block is lost already, so that it outranks no rival.
    pub epoch: u64,
}

/// Makes each turn from the chain as the driver has left it.
#[derive(Default)]
pub struct Turns {
    /// Every queued transaction before this has been reported.
    queued_to: Position,
}

impl Turns {
    pub fn next(&mut self, events: Vec<Event>, chain: &Chain, has_caught_up: bool) -> Turn {
        let mut proposals = B256Map::default();
        for event in &events {
            match event {
                Event::Proposed(block) => {
                    proposals.insert(block.hash(), proposed(block, chain));
                }
                // What was executed again may be queued this time.
                Event::Superseded(_)
                | Event::Undone(_)
                | Event::Reopened(_)
                | Event::Voided { .. } => {
                    self.queued_to = Position(0);
                }
                Event::Refusing(refusal) => self.queued_to = self.queued_to.min(refusal.position),
                _ => {}
            }
        }
        let pending = chain.pending();
        let from = std::mem::replace(&mut self.queued_to, pending.end());
        let queued = pending.queued().rev().take_while(|tx| tx.position >= from);
        Turn {
            events,
            proposals,
            queued: waits(pending, queued),
            applied: if chain.is_busy() { chain.executed_to() } else { chain.log_end() },
            executed_to: chain.executed_to(),
            mark: Mark::of(chain),
            is_at_rest: !chain.is_busy() && !chain.is_behind_ledger(),
            reading: read_pending_block(chain),
            has_caught_up,
            heartbeat: (!chain.is_behind_ledger()).then(|| *chain.ledger()),
        }
    }
}

/// Leaves out those that wait only for room in a block.
fn waits<'a>(
    pending: &PendingBlock,
    queued: impl Iterator<Item = &'a Arc<Tx>>,
) -> Vec<(Arc<Tx>, Status)> {
    let mut free_nonces = AddressMap::default();
    let wait = |tx: &Arc<Tx>| {
        let (sender, is_deferred) = (tx.sender, pending.is_deferred(tx.sender));
        let next_nonce = match is_deferred {
            true => *free_nonces.entry(sender).or_insert_with(|| pending.first_free_nonce(sender)),
            false => pending.nonce(sender),
        };
        let status = match tx.nonce > next_nonce {
            true => Some(Status::Queued { next_nonce }),
            false => is_deferred.then_some(Status::Deferred),
        };
        status.map(|status| (tx.clone(), status))
    };
    queued.filter_map(wait).collect()
}

fn read_pending_block(chain: &Chain) -> Reading {
    let start = chain.tip().manifest.end();
    // A block usually starts with a cut, which ends nothing.
    let cuts = chain.cut_ends().filter(|end| *end > start.next());
    Reading {
        read_end: chain.log_end(),
        pending_txs: chain.pending().txs().len() as u64,
        unsealed_records: chain.log_end().0 - start.0,
        unsealed_cuts: cuts.take(2).count(),
        awaits_holds: chain.question().is_some() || chain.has_lost_blocks(),
        has_expired_backlog: chain.has_expired_backlog(),
        settle_within_ms: chain.ledger().deadlines.and_then(|it| it.limit.within_ms),
        ..Reading::default()
    }
}

fn proposed(block: &Block, chain: &Chain) -> Proposed {
    let sealed = chain.uncommitted_block(block.hash());
    // A block ends just before its cut, and the chain may have let go of that part of the log.
    let end = Some(block.manifest.end()).filter(|end| *end >= chain.head().manifest.end());
    let cut_ms = match end.and_then(|end| chain.steps_from(end).next()) {
        Some(Step::Cut { timestamp_ms }) => Some(*timestamp_ms),
        _ => None,
    };
    let is_lost = sealed.is_none() && block.header.number > chain.head().header.number;
    Proposed {
        is_proved: sealed.is_some_and(|sealed| sealed.proof.is_some()),
        cut_ms,
        history: chain.ledger().recovery(),
        epoch: if is_lost { 0 } else { chain.holds().0 },
    }
}
