//! When the log owes a cut.
//!
//! A block can only end at a cut, so whatever a block may leave unresolved needs a later one: a
//! queued nonce to be refused, a blocked sender to be freed, released transactions that did not fit.
//! The debt is kept as state, not read off the clock, so an outage of any length cannot cancel it.

use kestrel_protocol::{Params, Proposal};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cuts {
    /// The grid point at which the next cut is owed.
    next_ms: Option<u64>,
    /// The last transaction's timestamp plus the carry time: every timer has run out after this.
    carried_until_ms: u64,
}

impl Cuts {
    pub fn next_ms(&self) -> Option<u64> {
        self.next_ms
    }

    /// The timestamp of the cut that is due, if one is. Grid points missed in a stall get no cut.
    pub fn take_due(&mut self, now_ms: u64, params: &Params) -> Option<u64> {
        self.next_ms.filter(|&next_ms| next_ms <= now_ms)?;
        let interval_ms = interval_ms(params);
        let timestamp_ms = now_ms - now_ms % interval_ms;
        let more = timestamp_ms <= self.carried_until_ms.saturating_add(interval_ms);
        self.next_ms = more.then_some(timestamp_ms.saturating_add(interval_ms));
        Some(timestamp_ms)
    }

    pub fn after_transaction(&mut self, now_ms: u64, params: &Params) {
        self.carried_until_ms = now_ms.saturating_add(params.carry_ms);
        self.owe_one(now_ms, params);
    }

    /// A block sealed late, or full, can use up the last cut and still carry work to its child.
    /// One that did nothing and began after every timer ran out cannot, so the cuts come to an end.
    pub fn after_proposal(&mut self, now_ms: u64, proposal: &Proposal, params: &Params) {
        let Proposal { header, manifest } = proposal;
        let worked = header.gas_used > 0 || !manifest.denials.is_empty();
        if worked || header.timestamp <= self.carried_until_ms / 1000 {
            self.owe_one(now_ms, params);
        }
    }

    fn owe_one(&mut self, now_ms: u64, params: &Params) {
        let interval_ms = interval_ms(params);
        self.next_ms.get_or_insert((now_ms - now_ms % interval_ms).saturating_add(interval_ms));
    }
}

fn interval_ms(params: &Params) -> u64 {
    params.block_interval_ms.max(1)
}
