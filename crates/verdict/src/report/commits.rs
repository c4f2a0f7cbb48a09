//! When the head moved.

use std::{fmt, time::Duration};

use serde::Serialize;

use super::Event;
use crate::history::{Block, Heads, History, Time};

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct FaultFigures {
    #[serde(flatten)]
    pub event: Event,
    /// Until the next commit, if one followed.
    pub head_moved_after_s: Option<f64>,
}

impl FaultFigures {
    pub fn new(event: Event, zero: Time, commits: &[Time]) -> Self {
        let at = zero + Duration::from_secs_f64(event.at_s);
        let next = commits.iter().find(|heard| **heard >= at);
        Self { event, head_moved_after_s: next.map(|heard| (*heard - at).as_secs_f64()) }
    }
}

impl fmt::Display for FaultFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.event.fmt(f)?;
        self.head_moved_after_s.map_or(Ok(()), |s| write!(f, "; the head moved {s:.2} s later"))
    }
}

/// When each commit was first heard of, from either ledger. They run from time `zero` to the last
/// block with one of the run's transactions.
pub fn first_heard(history: &History, zero: Time) -> Vec<Time> {
    let last_busy = history.blocks.iter().rposition(|block| block.ours().next().is_some());
    let heads = Heads::of(history);
    let heard =
        |block: &Block| heads.first_showing(block.number).unwrap_or(Time::MAX).min(block.seen);
    let blocks = &history.blocks[..last_busy.map_or(0, |last| last + 1)];
    blocks.iter().map(heard).filter(|&heard| heard >= zero).collect()
}

pub fn longest_gap(commits: &[Time]) -> Duration {
    commits.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_is_timed_to_the_first_commit_after_it() {
        let commits = [12_000, 26_500, 28_000].map(Time::from_ms);
        let moved_after = |at_s| {
            let event = Event { at_s, action: "cut_off".into(), nodes: vec![], undone: true };
            FaultFigures::new(event, Time::from_ms(10_000), &commits).head_moved_after_s
        };
        assert_eq!([1.0, 3.0, 19.0].map(moved_after), [Some(1.0), Some(13.5), None]);
    }
}
