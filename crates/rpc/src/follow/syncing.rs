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
        let is_behind = health.note_heads(shared.head_number(), shared.highest_committed());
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
    let head = shared.head_number();
    json!({
        "startingBlock": U64::from(shared.started_from),
        "currentBlock": U64::from(head),
        "highestBlock": U64::from(shared.highest_committed().max(head)),
    })
}
