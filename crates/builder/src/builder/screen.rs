//! Under heavy load, asking Harrowgate for denials before their transactions execute, so that they
//! rewind nothing.
//!
//! Legs are read from the calldata. A denial names its legs, so a wrong guess is never used, and
//! every leg that executes is still put to [`Holds`](super::holds::Holds).

use kestrel_chain::Chain;
use kestrel_protocol::Position;
use kestrel_protocol::ledger::{MAX_HOLD_BATCH, Screen};

use super::Request;

/// A call covers what the pending block executes while the next is answered, at about this speed.
/// Screening further ahead would give banks' edits more time to break legs that had passed.
const STEPS_PER_MS: u64 = 200;
const LEAST_STEPS: u64 = 3_072;
const MOST_STEPS: u64 = 12_288;
/// At the end of the log, calls are this far apart, so that the pending block is let on in batches.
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
    /// Keeps the pending block to what has been screened, and screens what comes next. While the
    /// builder `is_sealing`, that stops at the cut, since a seal would undo whatever ran past it.
    pub fn lead(
        &mut self,
        now_ms: u64,
        chain: &mut Chain,
        is_sealing: bool,
        requests: &mut Vec<Request>,
    ) {
        if !chain.is_load_heavy() {
            return chain.stop_pending_at(None);
        }
        if !self.is_asking {
            self.ask(now_ms, chain, is_sealing, requests);
        }
        chain.stop_pending_at(Some(self.answered_to));
    }

    /// The chain has been given the denials, if any came.
    pub fn on_reply(&mut self, now_ms: u64) {
        self.round_trip_ms = (3 * self.round_trip_ms + now_ms - self.asked_at_ms) / 4;
        (self.is_asking, self.answered_to) = (false, self.asked_to);
    }

    fn ask(&mut self, now_ms: u64, chain: &Chain, is_sealing: bool, requests: &mut Vec<Request>) {
        let executed = chain.pending().end();
        let from = self.asked_to.max(executed);
        // A cut is passed only once the pending block has reached it and the builder has let it go
        // by.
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use alloy_primitives::B256;
    use kestrel_chain::testing::{self, Wallet};
    use kestrel_chain::{Decoded, Mode};
    use kestrel_protocol::log::{Entry, Record};

    use super::*;

    #[test]
    fn a_call_that_fills_up_lets_the_pending_block_on_only_as_far_as_its_last_leg() {
        let (wallet, count) = (Wallet::new(0), MAX_HOLD_BATCH as u64 + 5);
        let genesis = testing::genesis(testing::params(), &[wallet.address]).1;
        let mut chain = Chain::new(Arc::new(testing::params()), genesis, Mode::Speculate);
        chain.set_rush_records(1);
        let withdrawal = |nonce| {
            let tx = wallet.withdraw(nonce, B256::ZERO, B256::ZERO, "birch", 1);
            let record =
                Record { timestamp_ms: testing::CREATED_MS, entry: Entry::Transaction(tx) };
            Decoded::new(Position(nonce), record, Mode::Speculate)
        };
        chain.on_log(Position(0), (0..count).map(withdrawal).collect());

        let (mut screener, mut requests) = (Screener::default(), Vec::new());
        let pending_ends = [1, 2, 3].map(|round| {
            screener.lead(round * SPACING_MS, &mut chain, false, &mut requests);
            chain.advance().unwrap();
            screener.on_reply(round * SPACING_MS);
            chain.pending().end().0
        });
        assert_eq!(pending_ends, [0, MAX_HOLD_BATCH as u64, count]);
        let [Request::Screen(first), Request::Screen(rest)] = &requests[..] else { panic!() };
        assert!(first.0.iter().chain(&rest.0).map(|legs| legs.position.0).eq(0..count));
    }
}
