//! Whether this node has stopped keeping up, which `/ready` and `eth_syncing` tell a balancer.

use std::{sync::atomic::Ordering, time::Instant};

use alloy_primitives::U64;
use kestrel_node::Health;
use serde_json::{Value, json};

use crate::{follow::driver::TICK, shared::Shared};

/// Keeps the node's readiness current. It is no part of the pipeline, which a stuck disk can block.
pub async fn watch(shared: &Shared, health: &Health) -> ! {
    loop {
        let (now, head) = (Instant::now(), shared.head_number());
        // Harrowgate's absence does not count, or a balancer would drop every send in an outage.
        let is_behind = health.note_heads(head, shared.progress.heartbeat().number);
        let is_cut_off = !shared.progress.log_reachable(now);
        shared
            .is_syncing
            .store(is_behind || is_cut_off || health.is_disk_stuck(), Ordering::Relaxed);
        shared.is_disk_stuck.store(health.is_disk_stuck(), Ordering::Relaxed);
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
