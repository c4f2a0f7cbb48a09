//! The verifier's process: one thread derives what is proposed, and calls read its findings.

use std::sync::Arc;

use anyhow::Context;
use kestrel_chain::follower::{self, Follower, Options};
use kestrel_chain::{Chain, Event, Mode};
use kestrel_net::Node;
use kestrel_protocol::proving::Confirm;
use parking_lot::RwLock;

use super::on_own_thread;
use crate::Verifier;

pub async fn run_verifier(node: Node) -> anyhow::Result<()> {
    let participant = node.secrets.participant.clone().context("a verifier needs a participant")?;
    let params = Arc::new(node.genesis.params.clone());
    let options = Options { mode: Mode::Verify, latest_start: None };
    let Follower { head, mut inputs, checkpoints } = follower::start(&node, options).await?;
    let mut chain = Chain::new(params.clone(), head, Mode::Verify);
    let verifier = Arc::new(RwLock::new(Verifier::new(params, participant.name, participant.key)));

    let findings = verifier.clone();
    node.net.handle(move |_, call: Confirm| std::future::ready(Ok(findings.read().confirm(&call))));

    on_own_thread(async move {
        loop {
            if !chain.has_work() {
                inputs.next(&chain).await.feed(&mut chain);
            }
            for event in chain.advance()? {
                if let Event::Finalized(block) = event {
                    node.health.set("head", block.header.number);
                    metrics::gauge!("kestrel_head_number").set(block.header.number as f64);
                    checkpoints.offer(block);
                }
            }
            verifier.write().learn(&chain);
            node.health.set_ready(inputs.has_caught_up(&chain));
        }
    })
    .await
}
