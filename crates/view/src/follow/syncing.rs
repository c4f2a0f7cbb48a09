//! Whether this node has stopped keeping up, which `/ready` and `eth_syncing` tell a balancer.

use std::{
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use kestrel_node::{Health, heard::Heard};
use kestrel_rpc_types::answers::sync_progress;
use serde_json::Value;

use crate::{
    follow::{
        driver::TICK,
        stranding::{Sample, Stranding},
    },
    load::{Load, Peers},
    read::blocks::Blocks,
    sync::{PeersHead, SyncState},
};

/// A node that has not run for this long has been away.
const LONG_PAUSE: Duration = Duration::from_secs(8);
/// A node that returns must also execute the log to within this, since the head is a whole proof older.
const RETURNING_LAG: Duration = Duration::from_secs(1);

/// A node that was cut off or frozen hears of commits late, so it gets no time to reach them.
#[derive(Default)]
struct Absence {
    /// When it was last away, until it has been level with both groups.
    away_at: Option<Instant>,
    looked_at: Option<Instant>,
}

impl Absence {
    fn is_returning(&mut self, is_isolated: bool, is_level: bool, now: Instant) -> bool {
        let was_frozen = self.looked_at.replace(now).is_some_and(|at| now - at > LONG_PAUSE);
        if is_isolated || was_frozen {
            self.away_at = Some(now);
        }
        // Its lag counts only from when it hears the log again.
        self.away_at.take_if(|at| is_level && now - *at > 3 * RETURNING_LAG);
        self.away_at.is_some()
    }
}

/// Keeps the node's readiness current. It is no part of the pipeline, which a stuck disk can block, and
/// it takes Harrowgate's head from `feed`, since a node whose execution lags also reads that late.
pub async fn watch(
    blocks: &Blocks,
    sync: &SyncState,
    load: &Load,
    feed: &Heard,
    health: &Health,
) -> ! {
    let (mut stranding, mut absence) = (Stranding::default(), Absence::default());
    let mut is_starting = true;
    loop {
        // One group's outage does not count, or a balancer would drop every node at once.
        // The block that a peer names may never come, so the node awaits only its next.
        let (head, heard) = (blocks.head_number(), feed.number());
        let highest = highest_committed(sync).unwrap_or(u64::MAX).max(heard);
        let (awaited, is_isolated) = (highest.min(head + 1).max(heard), health.is_isolated());
        let now = Instant::now();
        // Any node lacks the newest block for a moment.
        let lags = highest > head + 1 || sync.progress.lag(now) > RETURNING_LAG;
        let is_returning = absence.is_returning(is_isolated, !lags && sync.hears_harrowgate(), now);
        // It has only reached the head that there was at its start, and the commits since may be long overdue.
        is_starting &= heard > head + 1;
        let is_behind = health.note_heads(head, awaited) || is_starting || (is_returning && lags);
        health.set_ready(!is_behind);
        sync.readiness.get_or_init(|| health.clone());
        load.is_disk_stuck.store(health.is_disk_stuck(), Ordering::Relaxed);
        let is_overload_shared = load.peers() == Peers::Strained;
        let sample = Sample { freshness: sync.freshness(), head, is_overload_shared };
        sync.set_stranded(stranding.is_stranded(sample, TICK));
        sync.is_isolated.send_if_modified(|it| std::mem::replace(it, is_isolated) != is_isolated);
        kestrel_net::next_tick(TICK).await;
    }
}

/// The highest block that this node knows to be committed, whether or not it has it. `None` if it
/// has missed a recovery.
fn highest_committed(sync: &SyncState) -> Option<u64> {
    let heard = sync.progress.heartbeat().number.max(sync.peers_shown.load(Ordering::Relaxed));
    match *sync.peers_head.lock() {
        PeersHead::Unknown => Some(heard),
        PeersHead::At(number) => Some(number.max(heard)),
        PeersHead::Recovered => None,
    }
}

/// Whether this node is behind, and knows of a commit or a recovery that it has missed.
pub fn lacks_blocks(blocks: &Blocks, sync: &SyncState) -> bool {
    sync.freshness().is_behind()
        && highest_committed(sync).is_none_or(|highest| highest > blocks.head_number())
}

/// The answer to `eth_syncing`.
pub fn report(blocks: &Blocks, sync: &SyncState) -> Value {
    if sync.readiness.get().is_none_or(Health::is_in_service) {
        return false.into();
    }
    let head = blocks.head_number();
    let highest = highest_committed(sync).map_or(head, |highest| highest.max(head));
    sync_progress([blocks.started_from, head, highest])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_was_cut_off_or_frozen_is_returning_until_it_is_level_with_both_groups() {
        let (mut absence, start) = (Absence::default(), Instant::now());
        for (second, is_isolated, is_level, expected) in [
            (0, false, false, false),
            (1, true, true, true),
            (2, false, true, true),
            (5, false, false, true),
            (6, false, true, false),
            (7, false, false, false),
            (17, false, true, true),
            (21, false, false, true),
            (22, false, true, false),
        ] {
            let now = start + Duration::from_secs(second);
            assert_eq!(absence.is_returning(is_isolated, is_level, now), expected, "{second} s");
        }
    }
}
