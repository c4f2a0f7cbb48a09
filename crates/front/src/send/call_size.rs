//! How many transaction bytes go into one call to the log.
//!
//! A call has a fixed time, and is taken whole or not at all. One that a narrow link cannot carry
//! in time would fail again on every resend, whereas some of the small ones always get through.

use std::time::Duration;

/// Well under the log's limit for one entry.
const MOST_BYTES: usize = 4 << 20;
/// About one transaction of the largest size.
const LEAST_BYTES: usize = 128 << 10;
/// Calls grow while their size costs less than this, or than half of a round trip.
const UNNOTICED: Duration = Duration::from_millis(100);

pub struct CallSize {
    bytes: usize,
    /// The quickest call since the last one that went unanswered.
    round_trip: Duration,
}

impl Default for CallSize {
    fn default() -> Self {
        Self { bytes: MOST_BYTES, round_trip: Duration::MAX }
    }
}

impl CallSize {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn unanswered(&mut self, bytes: usize) {
        self.round_trip = Duration::MAX;
        if bytes > LEAST_BYTES {
            self.bytes = LEAST_BYTES;
        }
    }

    pub fn answered(&mut self, bytes: usize, took: Duration) {
        self.round_trip = self.round_trip.min(took);
        let is_quick = took - self.round_trip < UNNOTICED.max(self.round_trip / 2);
        if is_quick && bytes > self.bytes / 2 {
            self.bytes = MOST_BYTES.min(self.bytes * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size_after_an_outage(round_trip_ms: u64, bytes_per_ms: u64) -> usize {
        let mut size = CallSize::default();
        size.unanswered(MOST_BYTES);
        for _ in 0..20 {
            let took_ms = round_trip_ms + size.bytes() as u64 / bytes_per_ms;
            size.answered(size.bytes(), Duration::from_millis(took_ms));
        }
        size.bytes()
    }

    #[test]
    fn calls_grow_back_on_a_wide_link_however_long_and_stay_small_on_a_narrow_one() {
        assert_eq!(size_after_an_outage(2, 100_000), MOST_BYTES);
        assert_eq!(size_after_an_outage(1_200, 10_000), MOST_BYTES);
        assert_eq!(size_after_an_outage(2, 800), 2 * LEAST_BYTES);
    }
}
