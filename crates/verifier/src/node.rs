//! The verifier's process: one thread derives the blocks, and calls read which it has.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use kestrel_chain::{Chain, Event, Mode};
use kestrel_follower::{Follower, Options, on_own_thread};
use kestrel_net::Net;
use kestrel_node::Node;
use kestrel_protocol::proving::Confirm;
use kestrel_protocol::{NodeTag, Role};
use parking_lot::RwLock;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use crate::{Report, Reporter, Verifier};

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn run(node: Node) -> anyhow::Result<()> {
    let participant = node.secrets.participant.clone().context("a verifier needs a participant")?;
    let options = Options { mode: Mode::Verify, latest_start: None };
    let Follower { head, mut inputs, checkpoints } =
        kestrel_follower::start(&node, options).await?;
    let mut chain = Chain::new(head);
    let verifier = Arc::new(RwLock::new(Verifier::new(participant.name, participant.key)));
    let has_key = crate::keys::follow(&node, verifier.clone())?;

    let derived = verifier.clone();
    node.net.handle(move |_, call: Confirm| std::future::ready(Ok(derived.read().confirm(&call))));

    let (mut turns, mut reporter, started) = (turns(&node), Reporter::default(), Instant::now());
    let mut has_turn = false;
    on_own_thread(async move {
        loop {
            for report in reporter.reports(started.elapsed().as_millis() as u64, &chain) {
                tokio::spawn(send(node.net.clone(), report));
            }
            // A commit is applied at once, since the log waits behind it.
            has_turn |= !chain.has_capacity() || !inputs.has_caught_up(&chain);
            has_turn &= chain.has_work();
            if !has_turn {
                tokio::select! {
                    biased;
                    _ = turns.tick() => has_turn = true,
                    input = inputs.next(&chain) => {
                        input.feed(&mut chain);
                        continue;
                    }
                }
            }
            for event in chain.advance()? {
                match event {
                    Event::Finalized(block) => {
                        node.health.set("head", block.header.number);
                        metrics::gauge!("kestrel_head_number").set(block.header.number as f64);
                        checkpoints.offer(block);
                    }
                    Event::Voided { origin, .. } => accuse(&node.net, origin),
                    _ => {}
                }
            }
            verifier.write().learn(&chain);
            let keeps_up = inputs.has_caught_up(&chain)
                && !node.health.note_heads(chain.head().header.number, chain.ledger().number);
            node.health.set_ready(keeps_up && *has_key.borrow());
        }
    })
    .await
}

async fn send(net: Net, report: Report) {
    let sent = match report {
        Report::Forged(call) => net.group(Role::Log).call(&call, REPORT_TIMEOUT).await,
        Report::FalseEntry(call) => {
            tracing::error!(index = call.entry.len - 1, "objecting to an entry of the hold list");
            net.group(Role::Ledger).call(&call, REPORT_TIMEOUT).await
        }
    };
    if let Err(error) = sent {
        tracing::warn!(%error, "a report did not arrive, and will be made again");
    }
}

fn accuse(net: &Net, origin: NodeTag) {
    let topology = net.topology();
    let sender = topology.of_role(Role::Rpc).find(|rpc| NodeTag::of(&rpc.name) == origin);
    let name = sender.map_or("an rpc node that has been removed", |rpc| &rpc.name);
    net.accuse(name, "appended a transaction with a false hash or sender");
}

/// When this verifier executes what has arrived. It has a whole proof time to do that, so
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
