//! Notices a process that is kept from running again and again, as by a cgroup's quota.
//!
//! A probe needs almost no CPU, so it waits for at most one such stop, and a heavy load excuses even
//! that as a full link. Yet a leader with a tenth of the CPU cannot carry a heavy load at all.
//! `journal/a-starved-leader.md` has the figures.

use std::collections::VecDeque;

/// The longest stop of each span this long is one sample.
const SPAN_MS: u64 = 100;
/// All but one of so many samples must show a stop, so that one pause of any length changes nothing.
const SAMPLES: usize = 5;
/// Any busy machine keeps a thread waiting for less than this.
const LEAST_STOP_MS: u64 = 35;
/// A command may meet a stop as it arrives, as it is replicated, and as it is applied.
const STOPS_PER_COMMAND: u64 = 3;

#[derive(Default)]
pub struct Starvation {
    /// When this span began, and its longest stop so far.
    span: (u64, u64),
    samples_ms: VecDeque<u64>,
}

impl Starvation {
    /// Takes the time for which a thread has just been ready and has not run. Returns what such stops
    /// add to each command.
    pub fn observe(&mut self, stop_ms: u64, now_ms: u64) -> u64 {
        let (began_ms, longest_ms) = (self.span.0, self.span.1.max(stop_ms));
        self.span = (began_ms, longest_ms);
        if now_ms >= began_ms + SPAN_MS {
            // Spans keep to the clock, so that each has a stop if those come once a span.
            self.span = (now_ms - now_ms % SPAN_MS, 0);
            self.samples_ms.truncate(SAMPLES - 1);
            self.samples_ms.push_front(longest_ms);
        }
        let stops_ms = || self.samples_ms.iter().filter(|ms| **ms >= LEAST_STOP_MS);
        let least_ms = stops_ms().min().filter(|_| stops_ms().count() >= SAMPLES - 1);
        least_ms.map_or(0, |ms| STOPS_PER_COMMAND * ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a thread that wakes every 10 ms reports in 3 s, and when, if it runs only at those times.
    fn reports(runs: impl Fn(u64) -> bool) -> Vec<(u64, u64)> {
        let (mut starvation, mut due_ms, mut reports) = (Starvation::default(), 0, Vec::new());
        for now_ms in (0..3_000).filter(|now_ms| runs(*now_ms)) {
            if now_ms >= due_ms {
                reports.push((now_ms, starvation.observe(now_ms - due_ms, now_ms)));
                due_ms = now_ms + 10;
            }
        }
        reports.retain(|(_, added_ms)| *added_ms > 0);
        reports
    }

    #[test]
    fn a_quota_shows_within_half_a_second_and_is_forgotten_as_soon() {
        for (phase_ms, share_ms) in [(0, 10), (37, 10), (95, 10), (20, 50), (70, 50)] {
            let is_free = |now_ms| !(1_000..2_000).contains(&now_ms);
            let seen = reports(|now_ms| is_free(now_ms) || (now_ms + phase_ms) % 100 < share_ms);
            let (first, last) = (seen[0], seen[seen.len() - 1]);
            assert!(first.0 <= 1_550 && last.0 <= 2_400, "{phase_ms}: {first:?} to {last:?}");
            assert!(seen.iter().all(|(_, added_ms)| *added_ms > 100));
        }
    }

    #[test]
    fn one_long_pause_rare_stops_and_short_waits_count_for_nothing() {
        assert_eq!(reports(|now_ms| !(1_000..2_500).contains(&now_ms)), []);
        assert_eq!(reports(|now_ms| now_ms % 300 < 220), []);
        assert_eq!(reports(|now_ms| now_ms % 40 < 10), []);
    }
}
