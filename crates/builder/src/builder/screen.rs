//! Under heavy load, asking Harrowgate for denials before their transactions execute, so that they
//! rewind nothing.
//!
//! Legs are read from the calldata. A denial names its legs, so a wrong guess is never used, and
//! every leg that executes is still put to [`Holds`](super::holds::Holds).

use kestrel_chain::Chain;
use kestrel_protocol::Position;
use kestrel_protocol::ledger::{MAX_HOLD_BATCH, Screen};

use super::Request;

/// A call covers what the draft executes while the next is answered, at about this speed. Screening
/// further ahead would give banks' edits more time to break legs that had passed.
const STEPS_PER_MS: u64 = 200;
const LEAST_STEPS: u64 = 3_072;
const MOST_STEPS: u64 = 12_288;
/// At the end of the log, calls are this far apart, so that the draft is let on in batches.
const SPACING_MS: u64 = 10;

/// One call is in flight at a time, and none is repeated.
#[derive(Default)]
pub struct Screener {
    asked_to: Position,
    is_asking: bool,
    answered_to: Position,
    asked_at_ms: u64,
    /// A moving average.
    round_trip_ms: u64,
}

impl Screener {
    /// Keeps the draft to what has been screened, and screens what comes next. While the builder
    /// `is_sealing`, that stops at the cut, since a seal would undo whatever ran past it.
    pub fn lead(
        &mut self,
        now_ms: u64,
        chain: &mut Chain,
        is_sealing: bool,
        requests: &mut Vec<Request>,
    ) {
        if !chain.is_load_heavy() {
            return chain.stop_draft_at(None);
        }
        if !self.is_asking {
            self.ask(now_ms, chain, is_sealing, requests);
        }
        chain.stop_draft_at(Some(self.answered_to));
    }

    /// The chain has been given the denials, if any came.
    pub fn on_reply(&mut self, now_ms: u64) {
        self.round_trip_ms = (3 * self.round_trip_ms + now_ms - self.asked_at_ms) / 4;
        (self.is_asking, self.answered_to) = (false, self.asked_to);
    }

    fn ask(&mut self, now_ms: u64, chain: &Chain, is_sealing: bool, requests: &mut Vec<Request>) {
        let executed = chain.draft().end();
        let from = self.asked_to.max(executed);
        // A cut is passed only once the draft has reached it and the builder has let it go by.
        let cut = chain
            .cut_ends()
            .find(|end| *end > from || (*end == from && (is_sealing || executed < from)));
        let batch = (self.round_trip_ms * STEPS_PER_MS).clamp(LEAST_STEPS, MOST_STEPS);
        let full = Position(from.0 + batch);
        let to = cut.map_or(full, |cut| cut.min(full));
        let is_early = to > chain.log_end() && now_ms < self.asked_at_ms + SPACING_MS;
        if is_early || from.0 - executed.0 >= batch {
            return;
        }
        let txs: Vec<_> = chain.foreseen_legs(from..to).take(MAX_HOLD_BATCH).collect();
        let last_that_fits = txs.get(MAX_HOLD_BATCH - 1);
        self.asked_to = last_that_fits.map_or(to.min(chain.log_end()), |last| last.position.next());
        self.asked_at_ms = now_ms;
        if txs.is_empty() {
            self.answered_to = self.asked_to;
        } else {
            self.is_asking = true;
            requests.push(Request::Screen(Screen(txs)));
        }
    }
}
