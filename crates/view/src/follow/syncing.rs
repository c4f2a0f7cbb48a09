//! Whether this node has stopped keeping up, which `/ready` and `eth_syncing` tell a balancer.

use std::sync::atomic::Ordering;

use kestrel_node::Health;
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

/// Keeps the node's readiness current. It is no part of the pipeline, which a stuck disk can block.
pub async fn watch(blocks: &Blocks, sync: &SyncState, load: &Load, health: &Health) -> ! {
    let mut stranding = Stranding::default();
    loop {
        // One group's outage does not count, or a balancer would drop every node at once.
        // The block that a peer names may never come, so the node awaits only its next.
        let (head, heard) = (blocks.head_number(), sync.progress.heartbeat().number);
        let awaited = highest_committed(sync).map_or(head + 1, |highest| highest.min(head + 1));
        let is_behind = health.note_heads(head, awaited.max(heard));
        health.set_ready(!is_behind);
        sync.readiness.get_or_init(|| health.clone());
        load.is_disk_stuck.store(health.is_disk_stuck(), Ordering::Relaxed);
        let is_overload_shared = load.peers() == Peers::Strained;
        let sample = Sample { freshness: sync.freshness(), head, is_overload_shared };
        sync.set_stranded(stranding.is_stranded(sample, TICK));
        let is_isolated = health.is_isolated();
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
