//! Whether this node has stopped keeping up, which `/ready` and `eth_syncing` tell a balancer.

use std::sync::atomic::Ordering;

use alloy_primitives::U64;
use kestrel_node::Health;
use serde_json::{Value, json};

use crate::{follow::driver::TICK, shared::Shared};

/// Keeps the node's readiness current. It is no part of the pipeline, which a stuck disk can block.
pub async fn watch(shared: &Shared, health: &Health) -> ! {
    loop {
        // One group's outage does not count, or a balancer would drop every node at once.
        let is_behind = health.note_heads(shared.head_number(), shared.progress.heartbeat().number);
        health.set_ready(!is_behind);
        shared.is_syncing.store(!health.is_ready(), Ordering::Relaxed);
        shared.is_disk_stuck.store(health.is_disk_stuck(), Ordering::Relaxed);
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
