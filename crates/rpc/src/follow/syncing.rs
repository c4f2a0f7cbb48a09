//! Whether this node has stopped keeping up, which `/ready` and `eth_syncing` tell a balancer.

use std::sync::atomic::Ordering;

use alloy_primitives::U64;
use kestrel_node::{Health, heard::RECOVERED};
use serde_json::{Value, json};

use crate::{follow::driver::TICK, shared::Shared};

/// Keeps the node's readiness current. It is no part of the pipeline, which a stuck disk can block.
pub async fn watch(shared: &Shared, health: &Health) -> ! {
    loop {
        // One group's outage does not count, or a balancer would drop every node at once.
        // The block that a peer names may never come, so the node awaits only its next.
        let (head, heard) = (shared.head_number(), shared.progress.heartbeat().number);
        let is_behind =
            health.note_heads(head, shared.highest_committed().min(head + 1).max(heard));
        health.set_ready(!is_behind);
        shared.readiness.get_or_init(|| health.clone());
        shared.is_disk_stuck.store(health.is_disk_stuck(), Ordering::Relaxed);
        tokio::time::sleep(TICK).await;
    }
}

/// The answer to `eth_syncing`.
pub fn report(shared: &Shared) -> Value {
    if shared.readiness.get().is_none_or(Health::is_ready) {
        return false.into();
    }
    let (head, highest) = (shared.head_number(), shared.highest_committed());
    json!({
        "startingBlock": U64::from(shared.started_from),
        "currentBlock": U64::from(head),
        "highestBlock": U64::from(if highest == RECOVERED { head } else { highest.max(head) }),
    })
}
