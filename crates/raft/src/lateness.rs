//! Noticing that entries reach this replica late.
//!
//! A replica behind a slow link keeps applying entries, and hears of commits through the same link,
//! so Raft shows it nothing wrong. But each entry carries the time at which it was made.

use std::time::Instant;

/// A replica is late once entries take this much longer than they did, until that has halved.
const LATE_MS: f64 = 750.0;
/// The best delay is forgotten at this rate, which is above any drift or slew of the group's clock.
const FORGOTTEN_MS_PER_MS: f64 = 0.02;

/// It compares only delays with each other, so the two clocks need not agree.
#[derive(Default)]
pub struct Lateness {
    /// The least delay lately, as the time that an entry applied at this moment would then have.
    best: Option<(f64, Instant)>,
    term: u64,
    is_late: bool,
}

impl Lateness {
    /// Takes the time of an entry that has just been applied. Each term starts afresh, since its
    /// leader may be further away.
    pub fn observe(&mut self, term: u64, entry_ms: u64, now: Instant) {
        let best = self.best.filter(|_| term == self.term);
        let expected_ms = best.map_or(0.0, |(then_ms, then)| {
            then_ms + (now - then).as_secs_f64() * 1e3 * (1.0 - FORGOTTEN_MS_PER_MS)
        });
        let late_ms = expected_ms - entry_ms as f64;
        self.is_late = late_ms > if self.is_late { LATE_MS / 2.0 } else { LATE_MS };
        (self.best, self.term) = (Some((expected_ms.max(entry_ms as f64), now)), term);
    }

    pub fn is_late(&self) -> bool {
        self.is_late
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Whether it is late after each entry, given as its term, the second at which it is applied,
    /// and its delay in milliseconds.
    fn verdicts<const N: usize>(entries: [(u64, u64, u64); N]) -> [bool; N] {
        let (mut lateness, start) = (Lateness::default(), Instant::now());
        entries.map(|(term, at_s, delay_ms)| {
            let made_ms = 1_000_000 + 1_000 * at_s - delay_ms;
            lateness.observe(term, made_ms, start + Duration::from_secs(at_s));
            lateness.is_late()
        })
    }

    #[test]
    fn a_growing_delay_makes_it_late_until_most_of_that_is_gone() {
        let entries = [(1, 0, 20), (1, 1, 600), (1, 2, 900), (1, 3, 600), (1, 4, 100)];
        assert_eq!(verdicts(entries), [false, false, true, true, false]);
    }

    #[test]
    fn a_steady_delay_or_a_drifting_clock_is_not_lateness() {
        assert_eq!(verdicts([(1, 0, 60_000), (1, 1, 60_000), (1, 86_400, 90_000)]), [false; 3]);
    }

    #[test]
    fn a_new_leader_is_not_held_to_the_old_ones_delay() {
        assert_eq!(verdicts([(1, 0, 0), (1, 5, 2_000), (2, 6, 2_000)]), [false, true, false]);
    }
}
