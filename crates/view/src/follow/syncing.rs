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
const LONG_PAUSE: Duration = Duration::from_secs(3);

/// A node that was cut off or frozen hears of commits late, so it gets no time to reach them.
#[derive(Default)]
struct Absence {
    is_returning: bool,
    looked_at: Option<Instant>,
}

impl Absence {
    /// Whether the node has yet to be level with Harrowgate since it was last away.
    fn is_returning(&mut self, is_isolated: bool, is_level: bool, now: Instant) -> bool {
        let was_frozen = self.looked_at.replace(now).is_some_and(|at| now - at > LONG_PAUSE);
        self.is_returning = is_isolated || was_frozen || (self.is_returning && !is_level);
        self.is_returning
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
    loop {
        // One group's outage does not count, or a balancer would drop every node at once.
        // The block that a peer names may never come, so the node awaits only its next.
        let (head, heard) = (blocks.head_number(), feed.number());
        let highest = highest_committed(sync).unwrap_or(u64::MAX).max(heard);
        let (awaited, is_isolated) = (highest.min(head + 1).max(heard), health.is_isolated());
        let is_level = awaited <= head && sync.hears_harrowgate();
        let is_returning = absence.is_returning(is_isolated, is_level, Instant::now());
        // Any node lacks the newest block for a moment.
        let is_behind = health.note_heads(head, awaited) || (is_returning && highest > head + 1);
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
    fn a_node_that_was_cut_off_or_frozen_is_returning_until_it_is_level_with_harrowgate() {
        let (mut absence, start) = (Absence::default(), Instant::now());
        for (second, is_isolated, is_level, expected) in [
            (0, false, false, false),
            (1, true, true, true),
            (2, false, false, true),
            (3, false, true, false),
            (4, false, false, false),
            (14, false, true, true),
            (15, false, false, true),
            (16, false, true, false),
        ] {
            let now = start + Duration::from_secs(second);
            assert_eq!(absence.is_returning(is_isolated, is_level, now), expected, "{second} s");
        }
    }
}
