//! Whether this node has stopped keeping up, which `/ready` and `eth_syncing` tell a balancer.

use std::{
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use alloy_primitives::U64;
use kestrel_node::{Health, Slowness};
use serde_json::{Value, json};

use crate::{follow::driver::TICK, shared::Shared};

/// A node is behind once it has known of a commit for this long without having that block.
const BEHIND_AFTER: Duration = Duration::from_secs(3);

/// Keeps the node's readiness current. It is no part of the pipeline, which a stuck disk can block.
pub async fn watch(shared: &Shared, health: &Health) -> ! {
    let mut awaited = Awaited::default();
    loop {
        let (now, head) = (Instant::now(), shared.head_number());
        // Harrowgate's absence does not count, or a balancer would drop every send in an outage.
        let is_behind = awaited.is_overdue(head, shared.progress.heartbeat().number, now);
        let is_cut_off = !shared.progress.log_reachable(now);
        shared
            .is_syncing
            .store(is_behind || is_cut_off || health.is_disk_stuck(), Ordering::Relaxed);
        shared.is_disk_stuck.store(health.is_disk_stuck(), Ordering::Relaxed);
        health.set_slow(is_behind.then_some(Slowness::Behind));
        health.set_ready(!is_behind && !is_cut_off);
        tokio::time::sleep(TICK).await;
    }
}

/// The answer to `eth_syncing`.
pub fn report(shared: &Shared) -> Value {
    if !shared.is_syncing.load(Ordering::Relaxed) {
        return false.into();
    }
    let head = shared.head_number();
    json!({
        "startingBlock": U64::from(shared.started_from),
        "currentBlock": U64::from(head),
        "highestBlock": U64::from(shared.progress.heartbeat().number.max(head)),
    })
}

/// A commit that this node has yet to reach, and when it heard of it.
#[derive(Default)]
struct Awaited {
    commit: Option<(u64, Instant)>,
    was_overdue: bool,
}

impl Awaited {
    /// Once overdue, it stays so until a commit is reached in time.
    fn is_overdue(&mut self, head: u64, committed: u64, now: Instant) -> bool {
        let is_late = self.commit.is_some_and(|(_, at)| now - at >= BEHIND_AFTER);
        let is_reached = self.commit.take_if(|(number, _)| *number <= head).is_some();
        if committed > head {
            self.commit.get_or_insert((committed, now));
        }
        self.was_overdue = committed > head && (is_late || (self.was_overdue && !is_reached));
        self.was_overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each second, given the node's head and Harrowgate's.
    fn verdicts<const N: usize>(heads: [(u64, u64); N]) -> [bool; N] {
        let (mut awaited, mut now) = (Awaited::default(), Instant::now());
        heads.map(|(head, committed)| {
            now += Duration::from_secs(1);
            awaited.is_overdue(head, committed, now)
        })
    }

    #[test]
    fn a_node_that_is_always_a_moment_late_or_has_no_new_commit_is_not_behind() {
        assert_eq!(verdicts([(0, 1), (1, 2), (2, 3), (3, 4), (4, 5)]), [false; 5]);
        assert_eq!(verdicts([(7, 7); 5]), [false; 5]);
    }

    #[test]
    fn a_node_that_falls_behind_stays_so_until_it_keeps_up() {
        let heads = [(0, 1), (0, 2), (0, 3), (0, 4), (1, 5), (2, 6), (6, 7)];
        assert_eq!(verdicts(heads), [false, false, false, true, true, true, false]);
    }
}
