//! The verifier's process: one thread derives what is proposed, and calls read its findings.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use kestrel_chain::{Chain, Event, Mode};
use kestrel_follower::{Follower, Options, on_own_thread};
use kestrel_node::Node;
use kestrel_protocol::Role;
use kestrel_protocol::proving::Confirm;
use parking_lot::RwLock;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use crate::Verifier;

pub async fn run(node: Node) -> anyhow::Result<()> {
    let participant = node.secrets.participant.clone().context("a verifier needs a participant")?;
    let params = Arc::new(node.genesis.params.clone());
    let options = Options { mode: Mode::Verify, latest_start: None };
    let Follower { head, mut inputs, checkpoints } =
        kestrel_follower::start(&node, options).await?;
    let mut chain = Chain::new(params.clone(), head, Mode::Verify);
    let verifier = Arc::new(RwLock::new(Verifier::new(params, participant.name, participant.key)));
    let has_key = crate::keys::follow(&node, verifier.clone())?;

    let findings = verifier.clone();
    node.net.handle(move |_, call: Confirm| std::future::ready(Ok(findings.read().confirm(&call))));

    let mut turns = turns(&node);
    on_own_thread(async move {
        loop {
            // A commit is applied at once, since the log waits behind it.
            let is_urgent = !chain.has_capacity() || !inputs.has_caught_up(&chain);
            if !(is_urgent && chain.has_work()) {
                tokio::select! {
                    biased;
                    _ = turns.tick() => {}
                    input = inputs.next(&chain) => {
                        input.feed(&mut chain);
                        continue;
                    }
                }
            }
            for event in chain.advance()? {
                if let Event::Finalized(block) = event {
                    node.health.set("head", block.header.number);
                    metrics::gauge!("kestrel_head_number").set(block.header.number as f64);
                    checkpoints.offer(block);
                }
            }
            verifier.write().learn(&chain);
            node.health.set_ready(inputs.has_caught_up(&chain) && *has_key.borrow());
        }
    })
    .await
}

/// When this verifier derives what has been proposed. It has a whole proof time to do that, so
/// verifiers take turns through the block interval, rather than all rush a shared machine at once.
fn turns(node: &Node) -> Interval {
    let (params, topology) = (&node.genesis.params, node.net.topology());
    let period_ms = params.block_interval_ms.min(params.proof_ms.0 / 4).max(1);
    let verifiers = topology.of_role(Role::Verifier).count().max(1) as u64;
    let phase_ms = period_ms * topology.rank(&node.name).unwrap_or(0) as u64 / verifiers;
    let unix_ms = kestrel_net::unix_ms();
    let first = Duration::from_millis((phase_ms + period_ms - unix_ms % period_ms) % period_ms);
    let mut turns =
        tokio::time::interval_at(Instant::now() + first, Duration::from_millis(period_ms));
    turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
    turns
}
