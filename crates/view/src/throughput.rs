//! The rate at which the chain has shown that it can commit payments, and so how many it can commit in time.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use kestrel_protocol::Params;

/// The best rate halves in this time, so it outlasts an outage.
const HALF_LIFE: Duration = Duration::from_secs(600);
/// This many cost a verifier no time.
const LEAST_IN_TIME: u64 = 4_096;
/// Bounds the commits that are kept, whatever the block interval.
const MOST_COMMITS: usize = 1_024;

#[derive(Clone, Copy)]
pub struct Commit {
    pub at: Instant,
    /// When its block ended in the log.
    pub end_ms: u64,
    pub paid: u64,
}

#[derive(Default)]
pub struct Throughput {
    /// Those of the last payment's time, and the one before.
    commits: VecDeque<Commit>,
    best_per_s: f64,
    has_expired: bool,
}

impl Throughput {
    pub fn note(&mut self, commit: Commit, params: &Params) {
        // Blocks that commit together were verified while they were sealed, so the longer time counts.
        let since = |earlier: &Commit| {
            let sealing = Duration::from_millis(commit.end_ms.saturating_sub(earlier.end_ms));
            sealing.max(commit.at - earlier.at)
        };
        let span = Duration::from_millis(params.floor_ms());
        let passed = self.commits.back().map_or(Duration::ZERO, |last| commit.at - last.at);
        self.best_per_s *= (-passed.div_duration_f64(HALF_LIFE)).exp2();
        while self.commits.len() >= MOST_COMMITS
            || self.commits.get(1).is_some_and(|it| since(it) >= span)
        {
            self.commits.pop_front();
        }
        if let Some(first) = self.commits.front() {
            let paid: u64 = self.commits.iter().skip(1).chain([&commit]).map(|it| it.paid).sum();
            self.best_per_s =
                self.best_per_s.max(paid as f64 / since(first).max(span).as_secs_f64());
        }
        self.commits.push_back(commit);
    }

    /// Whatever took the chain so long may last. And a payment that takes an expired one's nonce costs more than usual.
    pub fn note_backlog(&mut self, has_expired: bool) {
        if !std::mem::replace(&mut self.has_expired, has_expired) && has_expired {
            self.best_per_s /= 2.0;
        }
    }

    /// How many records may be uncommitted. At the best rate they take half of the slack, so
    /// a chain that can do more soon shows it.
    pub fn most_in_time(&self, params: &Params, within_ms: u64) -> u64 {
        let time_ms = within_ms - within_ms.saturating_sub(params.floor_ms()) / 2;
        LEAST_IN_TIME.max((self.best_per_s * time_ms as f64 / 1_000.0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What may be open with 13 s of slack, after commits of these times, ends and counts of records.
    fn most_after(commits: impl IntoIterator<Item = (u64, u64, u64)>) -> u64 {
        let params = kestrel_node::testing::empty_genesis().0.params;
        let params = Params { block_interval_ms: 2_000, proof_ms: (5_000, 5_000), ..params };
        let (mut throughput, start) = (Throughput::default(), Instant::now());
        for (at_s, end_s, paid) in commits {
            let at = start + Duration::from_secs(at_s);
            throughput.note_backlog(at_s > end_s + 20);
            throughput.note(Commit { at, end_ms: end_s * 1_000, paid }, &params);
        }
        throughput.most_in_time(&params, 20_000)
    }

    #[test]
    fn blocks_that_commit_together_do_not_raise_the_rate_and_an_expired_backlog_halves_it() {
        let steady = (0..10).map(|block| (2 * block + 5, 2 * block, 4_000));
        let stalled =
            |at_s, paid| steady.clone().chain((10..15).map(move |it| (at_s, 2 * it, paid)));
        assert_eq!(most_after(steady.clone()), 27_000);
        assert_eq!(most_after(stalled(35, 4_000)) / 1_000, 26);
        assert_eq!(most_after(stalled(100, 0)) / 1_000, 12);
    }

    #[test]
    fn a_burst_counts_for_as_long_as_it_took_to_commit() {
        assert_eq!(most_after([(5, 0, 0), (20, 2, 30_000)]), 27_000);
        assert_eq!(most_after([]), LEAST_IN_TIME);
    }
}
