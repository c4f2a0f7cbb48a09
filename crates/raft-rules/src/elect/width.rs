//! Tells a leader whose link is too narrow from one whose link is full, as any other's would be.
//!
//! Megabytes on their way delay every probe, so the idle links between the followers always seem
//! quicker. A follower therefore holds the delay against the leader only after a *trial*, in which
//! another follower has sent it bytes at twice the rate that the leader's link carries.

use std::collections::VecDeque;

const BUCKET_MS: u64 = 100;
/// A rate is taken over this long, and no trial starts before the leader's has been.
pub const WINDOW_MS: u64 = 500;
/// The highest rate of this long counts, since a command pauses between arriving and leaving.
pub const MEMORY_MS: u64 = 3_000;
/// How long the result of a trial stands. So trials take at most a tenth of a link.
const RESULT_LASTS_MS: u64 = 5_000;

/// The rate at which a count of bytes has lately risen.
#[derive(Default)]
pub struct Inflow {
    total: u64,
    /// The bytes of each bucket that had any, by its start.
    buckets: VecDeque<(u64, u64)>,
}

impl Inflow {
    /// In bytes a second.
    pub fn observe(&mut self, total: u64, now_ms: u64) -> u64 {
        let (bytes, bucket_ms) = (total - self.total, now_ms - now_ms % BUCKET_MS);
        self.total = total;
        match self.buckets.back_mut() {
            Some((at_ms, sum)) if *at_ms == bucket_ms => *sum += bytes,
            _ if bytes > 0 => self.buckets.push_back((bucket_ms, bytes)),
            _ => {}
        }
        while self.buckets.pop_front_if(|(at_ms, _)| *at_ms + MEMORY_MS <= now_ms).is_some() {}
        let window = |(first, (from_ms, _)): (usize, &(u64, u64))| -> u64 {
            let later = self.buckets.range(first..);
            later.take_while(|(at_ms, _)| *at_ms < from_ms + WINDOW_MS).map(|it| it.1).sum()
        };
        self.buckets.iter().enumerate().map(window).max().unwrap_or(0) * 1_000 / WINDOW_MS
    }
}

/// A follower's trials.
#[derive(Default)]
pub struct Trials {
    loaded_since_ms: Option<u64>,
    is_running: bool,
    /// The rate that the last one showed, and when.
    result: Option<(u64, u64)>,
}

impl Trials {
    /// Notes the leader's `load`, and says whether the time that its links take counts against it.
    pub fn links_count(&mut self, load: u64, now_ms: u64) -> bool {
        self.loaded_since_ms = (load > 0).then(|| self.loaded_since_ms.unwrap_or(now_ms));
        self.result.take_if(|(_, at_ms)| *at_ms + RESULT_LASTS_MS <= now_ms);
        load == 0 || self.result.is_some_and(|(rate, _)| rate >= 2 * load)
    }

    /// Starts one, if it could tell anything new.
    pub fn start(&mut self, now_ms: u64) -> bool {
        let is_measured = self.loaded_since_ms.is_some_and(|at_ms| at_ms + WINDOW_MS <= now_ms);
        let starts = is_measured && !self.is_running && self.result.is_none();
        self.is_running |= starts;
        starts
    }

    pub fn ended(&mut self, rate: Option<u64>, now_ms: u64) {
        (self.is_running, self.result) = (false, Some((rate.unwrap_or(0), now_ms)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_shows_at_once_outlasts_a_pause_and_then_ends() {
        let mut inflow = Inflow::default();
        let steps = [(0, 0), (100, 10), (500, 400), (600, 500), (600, 2_900), (600, 3_500)];
        let rates = steps.map(|(total, now_ms)| inflow.observe(total, now_ms));
        assert_eq!(rates, [0, 200, 1_000, 1_000, 1_000, 0]);
    }
}
