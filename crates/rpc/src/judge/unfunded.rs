//! The one allowance of all senders that have no coin.
//!
//! While execution waits, such a sender's funds may be among the transactions that have yet to run.
//! But any signature recovers to some new sender, so an allowance for each would bound nothing.

use std::time::Instant;

use kestrel_rpc_types::limits::{FORGIVEN_UNITS_PER_S, UNFUNDED_UNITS};
use parking_lot::Mutex;

/// The units that were left, and when.
pub struct Unfunded(Mutex<(f64, Instant)>);

impl Unfunded {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new((UNFUNDED_UNITS, now)))
    }

    /// Returns whether so many units were left.
    pub fn take(&self, units: u32, now: Instant) -> bool {
        let (left, at) = &mut *self.0.lock();
        let regained = now.saturating_duration_since(*at).as_secs_f64() * FORGIVEN_UNITS_PER_S;
        let rest = (*left + regained).min(UNFUNDED_UNITS) - f64::from(units);
        if rest >= 0.0 {
            (*left, *at) = (rest, now.max(*at));
        }
        rest >= 0.0
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn time_restores_the_allowance_slowly_and_only_to_its_size() {
        let start = Instant::now();
        let unfunded = Unfunded::new(start);
        let taken_after = |seconds| {
            let now = start + Duration::from_secs(seconds);
            (0..10_000).filter(|_| unfunded.take(1, now)).count()
        };
        assert_eq!([0, 40, 1_000_000].map(taken_after), [256, 30, 256]);
    }
}
