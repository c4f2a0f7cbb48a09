//! The builder's process: one thread steps the machine, and tasks carry its requests.

use std::time::{Duration, Instant};

use kestrel_chain::{Chain, ChainOptions, Event, Mode, Step};
use kestrel_follower::{Chase, Checkpoints, Follower, Input, Inputs, Options, on_own_thread};
use kestrel_net::{Caller, Feed, Net, Topology};
use kestrel_node::Node;
use kestrel_protocol::Role;
use kestrel_protocol::jobs::{Deliver, MAX_BLOCKS};
use kestrel_protocol::judge::FollowSources;
use tokio::sync::{mpsc, watch};

use super::fingerprints::DiskFingerprints;
use super::last_post::{self, LastPost};
use super::stages::Stages;
use super::{calls::Calls, drain};
use crate::{Builder, Peers, Reply, Request, Settings, WaitingFor};

/// How often the machine is stepped with no input, for its staggers and retries.
const TICK: Duration = Duration::from_millis(20);
/// The same for a lead with nothing in flight, which has no stagger to count.
const IDLE_TICK: Duration = Duration::from_millis(100);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// The most inputs taken before a step.
const INPUTS_PER_STEP: usize = 64;

pub async fn run_builder(node: Node) -> anyhow::Result<()> {
    let mut topology = node.net.watch_topology();
    topology.mark_changed();
    run(node, move || topology.has_changed().ok()?.then(|| peers(&topology.borrow_and_update())))
        .await
}

/// `new_peers` gives the builder's peers when it is first called, and whenever they have changed.
pub(super) async fn run(
    node: Node,
    new_peers: impl FnMut() -> Option<Peers> + Send + 'static,
) -> anyhow::Result<()> {
    let settled = DiskFingerprints::open(node.data_dir.join("settled-ids"))?;
    let options = Options { mode: Mode::Speculate, latest_start: None };
    let Follower { head, inputs, checkpoints, .. } = tokio::select! {
        started = kestrel_follower::start(&node, options) => started?,
        never = last_post::repeat(&node) => never,
    };
    let settings =
        Settings { name: node.name.clone(), provers_per_block: node.provers_per_block.into() };
    let mut chain = Chain::with(head, ChainOptions { keeps_receipts: false, ..Default::default() });
    inputs.watch_seals(&mut chain);
    let holds_lead = watch::Sender::new(false);
    let replaced = drain::until_builder_is_replaced(node.net.clone(), holds_lead.subscribe());
    node.net.spawn(node.health.drain().hand_over("another builder to lead", replaced));
    let driver = Driver {
        holds_lead,
        stages: Stages::default(),
        last_post: LastPost::spawn(&node),
        builder: Builder::new(chain, Box::new(settled), settings, &Peers::default()),
        sources: node.net.sources_feed(),
        started: (Instant::now(), kestrel_net::unix_ms()),
        was_barred: false,
        chase: Chase::default(),
        node,
        inputs,
        checkpoints,
    };
    on_own_thread(driver.run(new_peers)).await
}

struct Driver {
    node: Node,
    builder: Builder,
    inputs: Inputs,
    sources: Feed<FollowSources>,
    checkpoints: Checkpoints,
    /// The machine's clock starts at the time of day, so that earlier events fit on it.
    started: (Instant, u64),
    was_barred: bool,
    chase: Chase,
    stages: Stages,
    last_post: LastPost,
    holds_lead: watch::Sender<bool>,
}

impl Driver {
    async fn run(mut self, mut new_peers: impl FnMut() -> Option<Peers>) -> anyhow::Result<()> {
        // It holds at most one reply for each request in flight, which the machine bounds.
        let (reply_to, mut replies) = mpsc::unbounded_channel::<Reply>();
        let mut deliveries = take_deliveries(&self.node.net);
        let calls = Calls::new(&self.node.net);
        let (mut reported, mut stepped_ms) = (Instant::now(), 0);
        loop {
            if !self.builder.chain().has_work() {
                let tick = match self.builder.next_step_in_ms(stepped_ms) {
                    Some(ms) => tokio::time::sleep(Duration::from_millis(ms)),
                    None => kestrel_net::next_tick(self.tick()),
                };
                tokio::select! {
                    Some(reply) = replies.recv() => self.take_reply(reply),
                    Some(delivery) = deliveries.recv() => self.take_proofs(delivery),
                    input = self.inputs.next(self.builder.chain()) => self.take(input),
                    batch = self.sources.next() => self.builder.on_sources(batch),
                    () = tick => {}
                }
            }
            while let Ok(reply) = replies.try_recv() {
                self.take_reply(reply);
            }
            for delivery in std::iter::from_fn(|| deliveries.try_recv().ok()).take(INPUTS_PER_STEP)
            {
                self.take_proofs(delivery);
            }
            for _ in 0..INPUTS_PER_STEP {
                let Some(input) = self.inputs.try_next(self.builder.chain()) else { break };
                self.take(input);
            }
            for batch in std::iter::from_fn(|| self.sources.try_next()).take(INPUTS_PER_STEP) {
                self.builder.on_sources(batch);
            }
            if let Some(peers) = new_peers() {
                self.builder.set_peers(&peers);
                self.stages.set_participants(&peers.verifiers);
            }
            if self.node.health.drain().has_begun() {
                self.builder.drain();
            }

            stepped_ms = self.now_ms();
            let (requests, events) = self.builder.step(stepped_ms)?;
            let (now_ms, chain) = (self.now_ms(), self.builder.chain());
            if self.inputs.has_caught_up(chain) {
                events.iter().for_each(|event| self.stages.on_event(now_ms, event, chain));
                self.stages.after_step(now_ms, chain, &requests);
            }
            for request in requests {
                if let Request::Post(post) = &request {
                    self.last_post.keep(&post.wants);
                }
                let (reply, reply_to) = (calls.perform(request), reply_to.clone());
                tokio::spawn(async move { reply_to.send(reply.await) });
            }
            events.into_iter().for_each(|event| self.record(event));
            let pause = if self.node.health.is_ready() { STATUS_INTERVAL } else { TICK };
            if reported.elapsed() >= pause {
                reported = Instant::now();
                self.report();
            }
        }
    }

    fn tick(&self) -> Duration {
        let is_idle = self.builder.rank() == Some(0)
            && self.builder.chain().branch().is_empty()
            && self.builder.waiting_for() == WaitingFor::Transactions;
        if is_idle { IDLE_TICK } else { TICK }
    }

    fn now_ms(&self) -> u64 {
        self.started.1 + self.started.0.elapsed().as_millis() as u64
    }

    fn take_reply(&mut self, reply: Reply) {
        self.stages.on_reply(self.now_ms(), &reply);
        self.builder.on_reply(self.now_ms(), reply);
    }

    fn take_proofs(&mut self, (prover, call): (Caller, Deliver)) {
        for (block, proof) in call.proofs.into_iter().take(MAX_BLOCKS) {
            self.builder.on_proof(self.now_ms(), &prover.name, block, proof);
        }
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Log(log) => self.builder.on_log(log.first, log.records, log.end),
            input => input.feed(self.builder.chain_mut()),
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
            chain.steps_from(chain.head().manifest.end()).find_map(|step| match step {
                Step::Tx(tx) => Some(tx.timestamp_ms),
                _ => None,
            });
        health.set("head", chain.head().header.number);
        health.set("inFlight", chain.branch().len());
        health.set("oldestOpenMs", oldest_open_ms);
        let params = &chain.tip().params;
        health.set("proversNeeded", params.proof_ms.1.div_ceil(params.block_interval_ms));
        let waiting_for = self.builder.waiting_for();
        self.stages.report(self.now_ms(), chain, &waiting_for);
        let is_barred = waiting_for == WaitingFor::LiftedBar;
        if is_barred && !self.was_barred {
            tracing::error!(
                "Harrowgate has barred this builder for a false entry of the hold list"
            );
        }
        self.was_barred = is_barred;
        health.set("waitingFor", waiting_for.to_string());
        health.set("dissenter", waiting_for.dissenter());
        health.set("barred", is_barred.then_some(true));
        health.set("rank", self.builder.rank());
        self.holds_lead.send_replace(self.builder.holds_lead());
        let keeps_up = self.inputs.has_caught_up(chain)
            && !health.note_heads(chain.head().header.number, self.inputs.heard.number())
            && self.chase.has_closed_in(chain);
        health.set_ready(keeps_up && self.builder.can_lead());
        metrics::gauge!("kestrel_builder_barred").set(u8::from(is_barred));
        metrics::gauge!("kestrel_blocks_in_flight").set(chain.branch().len() as f64);
    }
}

/// A delivery that finds the queue full is dropped. Its proofs then come from the table or the log.
fn take_deliveries(net: &Net) -> mpsc::Receiver<(Caller, Deliver)> {
    let (queue, deliveries) = mpsc::channel(INPUTS_PER_STEP);
    net.handle(move |prover, call: Deliver| {
        queue.try_send((prover, call)).ok();
        std::future::ready(Ok(()))
    });
    deliveries
}

pub(super) fn peers(topology: &Topology) -> Peers {
    let verifiers = topology.of_role(Role::Verifier);
    let names = |role| topology.of_role(role).map(|node| node.name.clone()).collect();
    Peers {
        builders: names(Role::Builder),
        provers: names(Role::Prover),
        verifiers: verifiers
            .filter_map(|n| Some((n.name.clone(), n.participant.clone()?)))
            .collect(),
    }
}
