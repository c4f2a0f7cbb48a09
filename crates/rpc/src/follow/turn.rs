//! What one turn of the driver found: all that the tracker needs to know of the chain.

use std::time::Duration;

use alloy_primitives::map::B256Map;
use kestrel_chain::{Block, CUT_WAIT_MS, Chain, Event, Step};
use kestrel_protocol::Position;

use crate::health::Reading;

pub struct Turn {
    pub events: Vec<Event>,
    /// For each block that the events propose.
    pub proposals: B256Map<Proposed>,
    /// Every record before this has had its events.
    pub executed_to: Position,
    /// The part that concerns the log and the pending block.
    pub reading: Reading,
    /// Whether the chain has reached the two stores' ends as they were after this node started.
    pub has_caught_up: bool,
}

#[derive(Clone, Copy)]
pub struct Proposed {
    pub is_proved: bool,
    pub cut_ms: Option<u64>,
}

impl Turn {
    pub fn new(events: Vec<Event>, chain: &Chain, has_caught_up: bool) -> Self {
        let proposals = events.iter().filter_map(|event| {
            let Event::Proposed(block) = event else { return None };
            let is_proved = chain
                .uncommitted_block(block.hash())
                .is_some_and(|uncommitted| uncommitted.proof.is_some());
            Some((block.hash(), Proposed { is_proved, cut_ms: cut_timestamp(block, chain) }))
        });
        let (proposals, reading) = (proposals.collect(), read_pending_block(chain));
        Self { events, proposals, executed_to: chain.executed_to(), reading, has_caught_up }
    }
}

fn read_pending_block(chain: &Chain) -> Reading {
    let pending = chain.pending();
    let past_tip = chain.log_end().0 - chain.tip().manifest.end.0;
    let last_cuts = chain.cut_ends().rev().take(2);
    Reading {
        read_end: chain.log_end(),
        paced_by: Duration::from_millis(if chain.is_load_heavy() { CUT_WAIT_MS } else { 0 }),
        pending_txs: pending.txs().len() as u64,
        unsealed_records: if pending.has_work_before(pending.end()) { past_tip.max(1) } else { 0 },
        unsealed_cuts: last_cuts.filter(|end| pending.has_work_before(*end)).count(),
        ..Reading::default()
    }
}

/// The timestamp of the cut at which a block ends, while the chain still has that part of the log.
fn cut_timestamp(block: &Block, chain: &Chain) -> Option<u64> {
    let last = Position(block.manifest.end.0.checked_sub(1)?);
    match (last >= chain.head().manifest.end).then(|| chain.steps_from(last).next())?? {
        Step::Cut { timestamp_ms } => Some(*timestamp_ms),
        _ => None,
    }
}
