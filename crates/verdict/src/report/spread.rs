//! Exact percentiles.

use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;

/// The length of the windows among which the worst is found. One starts every second.
pub const WINDOW_S: usize = 10;

/// Some durations, in seconds. With none, every figure is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Spread {
    pub count: usize,
    pub mean_s: f64,
    pub p50_s: f64,
    pub p99_s: f64,
    pub max_s: f64,
}

impl FromIterator<Duration> for Spread {
    fn from_iter<I: IntoIterator<Item = Duration>>(durations: I) -> Self {
        let mut micros: Vec<_> =
            durations.into_iter().map(|time| time.as_micros() as u64).collect();
        let count = micros.len();
        if count == 0 {
            return Self::default();
        }
        let mean_s = (micros.iter().sum::<u64>() / count as u64) as f64 / 1e6;
        // The nearest rank: the least value that this percentage of all do not exceed.
        let mut percentile = |percent: usize| {
            *micros.select_nth_unstable((count * percent).div_ceil(100) - 1).1 as f64 / 1e6
        };
        Self { count, mean_s, p50_s: percentile(50), p99_s: percentile(99), max_s: percentile(100) }
    }
}

/// The window with the highest p99: its first second, and that p99.
pub fn worst_window(by_second: &[Vec<Duration>]) -> (usize, f64) {
    let windows = by_second.par_windows(WINDOW_S.min(by_second.len()).max(1)).enumerate();
    windows
        .map(|(start, window)| (start, window.iter().flatten().copied().collect::<Spread>().p99_s))
        .max_by(|a, b| a.1.total_cmp(&b.1))
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let spread: Spread = (1..=200).rev().map(Duration::from_secs).collect();
        assert_eq!((spread.p50_s, spread.p99_s, spread.max_s), (100.0, 198.0, 200.0));
    }

    #[test]
    fn the_worst_window_shows_a_stall_that_the_whole_run_hides() {
        let mut by_second = vec![vec![Duration::from_secs(1); 100]; 60];
        by_second[29][..6].fill(Duration::from_secs(9));
        by_second[38][..6].fill(Duration::from_secs(9));
        assert_eq!(by_second.concat().into_iter().collect::<Spread>().p99_s, 1.0);
        assert_eq!(worst_window(&by_second), (29, 9.0));
    }
}
