//! Under heavy load, asking Harrowgate for denials before their transactions execute, so that they
//! rewind nothing.
//!
//! Legs are read from the calldata. A denial names its legs, so a wrong guess is never used, and
//! every leg that executes is still put to [`Holds`](super::holds::Holds).

use kestrel_chain::{Chain, Step};
use kestrel_protocol::Position;
use kestrel_protocol::ledger::{MAX_HOLD_BATCH, Screen};

use super::Request;

/// Calls are at least this far apart, so that the draft is let on in batches.
const SPACING_MS: u64 = 10;
/// The most steps that one call looks through.
const MAX_STEPS: usize = 8 * MAX_HOLD_BATCH;

/// One call is in flight at a time, and none is repeated.
#[derive(Default)]
pub struct Screener {
    asked_to: Position,
    is_asking: bool,
    next_at_ms: u64,
}

impl Screener {
    pub fn send(&mut self, now_ms: u64, chain: &mut Chain, requests: &mut Vec<Request>) {
        if self.is_asking || now_ms < self.next_at_ms || !chain.is_load_heavy() {
            return;
        }
        self.next_at_ms = now_ms + SPACING_MS;
        self.asked_to = self.asked_to.max(chain.draft().end());
        let mut txs = Vec::new();
        for step in chain.steps_from(self.asked_to).take(MAX_STEPS) {
            self.asked_to = self.asked_to.next();
            if let Step::Tx(tx) = step {
                txs.extend(tx.foreseen_legs(chain.params().chain_id));
            }
            if txs.len() == MAX_HOLD_BATCH {
                break;
            }
        }
        if txs.is_empty() {
            self.on_reply(chain);
        } else {
            self.is_asking = true;
            requests.push(Request::Screen(Screen(txs)));
        }
    }

    /// The chain has been given the denials, if any came.
    pub fn on_reply(&mut self, chain: &mut Chain) {
        self.is_asking = false;
        chain.set_screened_to(self.asked_to);
    }
}
