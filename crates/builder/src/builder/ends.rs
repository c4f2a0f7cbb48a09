//! Naming the cut at which the pending block will end.
//!
//! The end is named when the block opens, because it sets the block's timestamp. Every time here is
//! on the log's clock, which is the one that ends blocks.

use std::collections::BTreeMap;

use kestrel_chain::{Block, Chain, MAX_DEPTH, next_cut_ms};
use kestrel_protocol::Position;
use kestrel_protocol::deadline::{Cutoff, Deadlines};
use kestrel_protocol::holds::latest_end_ms;

use super::pace::Pace;
use super::provers::Provers;

/// The most blocks that wait for a prover. As many can then be in flight with one.
const MOST_WAITING: usize = MAX_DEPTH / 2;

/// The ends of the lost blocks past the head, by where each started. Harrowgate gives the rebuilt
/// blocks the same, so naming others would cost a round trip for each.
pub type LostEnds = BTreeMap<Position, u64>;

/// What bounds the end of the pending block.
#[derive(Clone, Copy, Debug)]
pub struct Ends {
    interval_ms: u64,
    /// The log's last cut. A later one than the next would give the block a time that has not come.
    /// Harrowgate goes by its own clock, so this is never past the next cut on that.
    wanted_ms: u64,
    least_span_ms: u64,
    lost_ms: Option<u64>,
    /// The last cut that Harrowgate allows.
    latest_ms: u64,
    parent_end_ms: u64,
    parent_timestamp: u64,
    deadlines: Option<Deadlines>,
    /// Harrowgate's time at its last heartbeat.
    ledger_ms: u64,
}

impl Ends {
    /// `None` while no block should be opened.
    pub fn new(chain: &Chain, provers: &Provers, pace: &Pace, lost: &LostEnds) -> Option<Self> {
        let (params, parent, log_ms) =
            (chain.pending().params(), chain.pending().start(), chain.log_time_ms());
        let interval_ms = params.block_interval_ms;
        // Each block takes a second of its own, so full ones would outrun the clock.
        let is_too_soon = interval_ms >= 1000 && parent.timestamp * 1000 > log_ms;
        if is_too_soon || are_provers_swamped(chain, provers) {
            return None;
        }
        let last_cut = |time_ms| time_ms - time_ms % interval_ms;
        Some(Self {
            interval_ms,
            wanted_ms: last_cut(log_ms).min(next_cut_ms(params, chain.ledger().time_ms)),
            least_span_ms: pace.least_span_ms(chain),
            lost_ms: lost.get(&parent.position).copied(),
            latest_ms: last_cut(latest_end_ms(params, chain.ledger().time_ms)),
            parent_end_ms: parent.end_ms,
            parent_timestamp: parent.timestamp,
            deadlines: chain.ledger().deadlines,
            ledger_ms: chain.ledger().time_ms,
        })
    }

    /// The end for a block whose first record has this timestamp. There is none while the log's
    /// clock is too far ahead of Harrowgate's, or a block that has to be long has yet to arrive.
    pub fn name(&self, first_ms: u64) -> Option<u64> {
        if self.lost_ms.is_some() {
            return self.lost_ms;
        }
        let next_cut_ms = (first_ms + 1).next_multiple_of(self.interval_ms);
        let mut end_ms = self.wanted_ms.max(next_cut_ms);
        // Full blocks leave the timestamp ahead, and blocks of about a second would keep it there.
        let is_ahead = self.parent_timestamp * 1000 >= end_ms - self.interval_ms;
        let was_parent_full = first_ms < self.parent_end_ms;
        // It opens late, since naming a far end would date it ahead.
        let is_too_short = self.wanted_ms < self.parent_end_ms + self.least_span_ms;
        if self.least_span_ms > 0 && is_too_short && !was_parent_full {
            return None;
        }
        if (1000..2000).contains(&self.interval_ms) && is_ahead && !was_parent_full {
            end_ms += self.interval_ms;
        }
        (next_cut_ms <= self.latest_ms).then(|| end_ms.min(self.latest_ms))
    }

    /// What Harrowgate should name for a block with this first timestamp and this end.
    pub fn cutoff(&self, first_ms: u64, end_ms: u64) -> Option<Cutoff> {
        Some(self.deadlines?.cutoff(first_ms, end_ms, self.ledger_ms))
    }
}

/// The end that was named for a block. Block 0 and those of protocol version 1 have none.
pub fn end_ms(block: &Block) -> u64 {
    block.manifest.v2().map_or(0, |manifest| manifest.end_ms)
}

/// Whether Harrowgate would refuse even the first cut after this timestamp.
pub fn is_past_ledger_clock(chain: &Chain, first_ms: u64) -> bool {
    next_cut_ms(chain.params(), first_ms) > latest_end_ms(chain.params(), chain.ledger().time_ms)
}

/// Whether so much waits for a prover that a further block would only lengthen the queue.
fn are_provers_swamped(chain: &Chain, provers: &Provers) -> bool {
    let waiting = chain.branch().iter().filter(|sealed| provers.is_waiting(sealed));
    let gas = Vec::from_iter(waiting.map(|sealed| sealed.block.header.gas_used));
    let blocks = gas.len() + usize::from(chain.is_sealing());
    let room = chain.params().limits.block_gas.saturating_mul(provers.count as u64);
    let fits_one_round = blocks < MOST_WAITING && gas.iter().sum::<u64>() < room;
    blocks > provers.count && !fits_one_round
}
