//! When a node that is behind sends its subscribers elsewhere.
//!
//! A balancer stops sending new clients to a node that fails `/ready`, but moves no open socket. The
//! node must close those itself. It first waits a little, since a subscription that outlasts a brief
//! fault leaves no gap, while a stock client that subscribes again does.

use std::time::Duration;

use kestrel_rpc_types::limits::{LATE_SUBSCRIBER_TIME, SILENT_SUBSCRIBER_TIME};

use crate::sync::Freshness;

/// How the node stands at one moment.
#[derive(Clone, Copy)]
pub struct Sample {
    pub freshness: Freshness,
    pub head: u64,
    /// Whether it is overloaded, and knows of no other node that keeps up.
    pub is_overload_shared: bool,
}

#[derive(Default)]
pub struct Stranding {
    head: u64,
    silent_for: Duration,
    late_for: Duration,
}

impl Stranding {
    /// Whether subscribers should go elsewhere. `passed` is how long the node has run since the last sample.
    pub fn is_stranded(&mut self, sample: Sample, passed: Duration) -> bool {
        let Sample { freshness, head, is_overload_shared } = sample;
        let count = |so_far: Duration, goes_on: bool| match freshness.is_behind() && goes_on {
            true => so_far + passed,
            false => Duration::ZERO,
        };
        *self = Self {
            head,
            silent_for: count(self.silent_for, head == self.head),
            late_for: count(self.late_for, !is_overload_shared),
        };
        freshness == Freshness::MissedRecovery
            || self.silent_for >= SILENT_SUBSCRIBER_TIME
            || self.late_for >= LATE_SUBSCRIBER_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEHIND: Sample =
        Sample { freshness: Freshness::Behind, head: 0, is_overload_shared: false };

    /// The second, within an hour, in which the node is first stranded.
    fn stranded_at(sample: impl Fn(u64) -> Sample) -> Option<u64> {
        let mut stranding = Stranding::default();
        (1..3_600).find(|second| stranding.is_stranded(sample(*second), Duration::from_secs(1)))
    }

    #[test]
    fn a_node_that_gets_no_further_is_stranded_whatever_the_load() {
        for is_overload_shared in [false, true] {
            assert_eq!(stranded_at(|_| Sample { is_overload_shared, ..BEHIND }), Some(5));
        }
    }

    #[test]
    fn a_node_that_moves_and_stays_behind_is_stranded_only_if_another_may_do_better() {
        assert_eq!(stranded_at(|head| Sample { head, ..BEHIND }), Some(30));
        assert_eq!(stranded_at(|head| Sample { head, is_overload_shared: true, ..BEHIND }), None);
    }

    #[test]
    fn an_outage_and_brief_faults_strand_no_node() {
        assert_eq!(stranded_at(|_| Sample { freshness: Freshness::Unsure, ..BEHIND }), None);
        let current = Sample { freshness: Freshness::Current, ..BEHIND };
        assert_eq!(stranded_at(|second| if second % 5 == 0 { current } else { BEHIND }), None);
    }
}
