//! The builder's process: one thread steps the machine, and tasks carry its requests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_chain::{Chain, Event, Mode, Step};
use kestrel_follower::{Checkpoints, Follower, Input, Inputs, Options, on_own_thread};
use kestrel_net::{NodeInfo, Topology};
use kestrel_node::Node;
use kestrel_protocol::Role;
use tokio::sync::{mpsc, watch};
use tokio::time::MissedTickBehavior;

use super::calls;
use crate::{Builder, BuilderMode, Peers, Place, Reply, Settings};

/// How often the machine is stepped with no input, for its staggers and retries.
const TICK: Duration = Duration::from_millis(20);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// The most inputs taken before a step.
const INPUTS_PER_STEP: usize = 64;

pub async fn run_builder(node: Node) -> anyhow::Result<()> {
    run_builder_with(node, watch::channel(BuilderMode::Cooperate).1).await
}

/// Runs a builder whose mode a test can change.
pub async fn run_builder_with(
    node: Node,
    mode: watch::Receiver<BuilderMode>,
) -> anyhow::Result<()> {
    let options = Options { mode: Mode::Speculate, latest_start: None };
    let Follower { head, inputs, checkpoints } = kestrel_follower::start(&node, options).await?;
    let settings =
        Settings { name: node.name.clone(), provers_per_block: node.provers_per_block.into() };
    let mut topology = node.net.watch_topology();
    let peers = peers(&topology.borrow_and_update());
    let chain = Chain::new(Arc::new(node.genesis.params.clone()), head, Mode::Speculate);
    let builder = Builder::new(chain, settings, &peers);
    let driver =
        Driver { node, builder, inputs, checkpoints, mode, topology, started: Instant::now() };
    on_own_thread(driver.run()).await
}

struct Driver {
    node: Node,
    builder: Builder,
    inputs: Inputs,
    checkpoints: Checkpoints,
    mode: watch::Receiver<BuilderMode>,
    topology: watch::Receiver<Arc<Topology>>,
    started: Instant,
}

impl Driver {
    async fn run(mut self) -> anyhow::Result<()> {
        // It holds at most one reply for each request in flight, which the machine bounds.
        let (reply_to, mut replies) = mpsc::unbounded_channel::<Reply>();
        let mut tick = tokio::time::interval(TICK);
        tick.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut reported = Instant::now();
        loop {
            if !self.builder.chain().has_work() {
                tokio::select! {
                    Some(reply) = replies.recv() => self.builder.on_reply(self.now_ms(), reply),
                    input = self.inputs.next(self.builder.chain()) => self.take(input),
                    _ = tick.tick() => {}
                }
            }
            while let Ok(reply) = replies.try_recv() {
                self.builder.on_reply(self.now_ms(), reply);
            }
            for _ in 0..INPUTS_PER_STEP {
                let Some(input) = self.inputs.try_next(self.builder.chain()) else { break };
                self.take(input);
            }
            self.reconfigure();

            let (requests, events) = self.builder.step(self.now_ms())?;
            for request in requests {
                let (net, reply_to) = (self.node.net.clone(), reply_to.clone());
                tokio::spawn(async move { reply_to.send(calls::perform(&net, request).await) });
            }
            events.into_iter().for_each(|event| self.record(event));
            if reported.elapsed() >= STATUS_INTERVAL {
                reported = Instant::now();
                self.report();
            }
        }
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Log(log) => self.builder.on_log(log.first, log.records, log.end),
            Input::Commits(batch) => self.builder.on_commits(batch),
        }
    }

    fn reconfigure(&mut self) {
        self.builder.set_mode(*self.mode.borrow());
        if self.topology.has_changed().unwrap_or(false) {
            self.builder.set_peers(&peers(&self.topology.borrow_and_update()));
        }
    }

    fn record(&self, event: Event) {
        match event {
            Event::Proposed(block) => {
                let (number, hash, txs) =
                    (block.header.number, block.header.hash(), block.txs.len());
                tracing::info!(number, %hash, txs, legs = block.legs.len(), "proposed");
            }
            Event::Superseded(block) => {
                metrics::counter!("kestrel_blocks_superseded_total").increment(1);
                tracing::info!(number = block.header.number, hash = %block.header.hash(), "superseded");
            }
            Event::Finalized(block) => {
                metrics::gauge!("kestrel_head_number").set(block.header.number as f64);
                tracing::info!(number = block.header.number, hash = %block.header.hash(), "final");
                self.checkpoints.offer(block);
            }
            _ => {}
        }
    }

    fn report(&mut self) {
        let (health, chain) = (&self.node.health, self.builder.chain());
        let oldest_open_ms =
            chain.steps_from(chain.head().manifest.end).find_map(|step| match step {
                Step::Tx(tx) => Some(tx.timestamp_ms),
                _ => None,
            });
        health.set("head", chain.head().header.number);
        health.set("inFlight", chain.branch().len());
        health.set("oldestOpenMs", oldest_open_ms);
        health.set("waitingFor", self.builder.waiting_for().to_string());
        health.set("rank", self.builder.rank());
        health.set_ready(self.inputs.has_caught_up(chain));
        metrics::gauge!("kestrel_blocks_in_flight").set(chain.branch().len() as f64);
    }
}

fn peers(topology: &Topology) -> Peers {
    let verifiers = topology.of_role(Role::Verifier);
    let place = |node: &NodeInfo| Place { site: node.site.clone(), machine: node.host.clone() };
    Peers {
        builders: topology.of_role(Role::Builder).map(|node| node.name.clone()).collect(),
        provers: topology.of_role(Role::Prover).map(|n| (n.name.clone(), place(n))).collect(),
        verifiers: verifiers
            .filter_map(|n| Some((n.name.clone(), n.participant.clone()?)))
            .collect(),
    }
}
