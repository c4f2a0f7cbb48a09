//! How far a builder is from the rest of the system. Provers are many and answer from memory, so the
//! calls to them measure it.

use std::collections::VecDeque;

/// A round trip is the median of this many calls.
const SAMPLES: usize = 9;
/// A call to a prover is given this many round trips, within these bounds.
const ROUND_TRIPS_PER_LIMIT: u64 = 4;
const LEAST_LIMIT_MS: u64 = 750;
const LONGEST_LIMIT_MS: u64 = 3_000;

#[derive(Default)]
pub struct Distance {
    round_trips_ms: VecDeque<u64>,
    /// When the newest call that has been answered was made.
    answered_ms: u64,
}

impl Distance {
    pub fn round_trip_ms(&self) -> u64 {
        let mut sorted_ms = Vec::from(self.round_trips_ms.clone());
        sorted_ms.sort_unstable();
        sorted_ms.get(sorted_ms.len() / 2).copied().unwrap_or(0)
    }

    pub fn limit_ms(&self) -> u64 {
        (ROUND_TRIPS_PER_LIMIT * self.round_trip_ms()).clamp(LEAST_LIMIT_MS, LONGEST_LIMIT_MS)
    }

    /// Notes the end of a call. True if it timed out and no later call has been answered, so that
    /// the delay is as likely to be this builder's own.
    pub fn note(&mut self, now_ms: u64, asked_ms: u64, is_answered: bool) -> bool {
        let took_ms = now_ms - asked_ms;
        let is_own = !is_answered && took_ms >= LEAST_LIMIT_MS && self.answered_ms <= asked_ms;
        if is_answered {
            self.answered_ms = self.answered_ms.max(asked_ms);
        }
        if is_answered || is_own {
            self.round_trips_ms.truncate(if is_own { 0 } else { SAMPLES - 1 });
            self.round_trips_ms.push_front(took_ms);
        }
        is_own
    }
}
