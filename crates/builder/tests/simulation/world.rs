//! The cluster and its clock.

mod network;

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::{Keccak256, U256, keccak256};
use kestrel_builder::{Builder, BuilderMode, Peers, Place, Prover, Settings, StandIn};
use kestrel_chain::{Chain, Event, Mode, testing};
use kestrel_ledger::rules::{self, Ledger};
use kestrel_log::Log;
use kestrel_protocol::genesis::COIN;
use kestrel_protocol::ledger::Verdict;
use kestrel_protocol::log::ControlRecord;
use kestrel_protocol::{Params, Proof, SecretKey, Submission};
use kestrel_verifier::Verifier;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::clients::Clients;
use crate::faults::Weather;
use crate::nodes::{Node, Process};
use crate::promises::Promises;
use crate::stores::Store;

pub use network::Message;

pub const TICK_MS: u64 = 20;
pub const BANKS: [&str; 3] = ["alder", "birch", "cedar"];
const PARTICIPANTS: [&str; 2] = ["alder", "birch"];
const DRAIN_MS: u64 = 120_000;

pub struct Shape {
    pub builders: usize,
    pub provers: usize,
    pub proof_ms: (u64, u64),
    /// Small enough that blocks fill up.
    pub has_small_blocks: bool,
    /// Whether any traffic counts as heavy, so that pending blocks trail the log and legs are
    /// screened.
    pub is_paced: bool,
}

impl Shape {
    pub fn drawn(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(!seed);
        Self {
            builders: rng.random_range(1..=4),
            provers: rng.random_range(2..=12),
            proof_ms: (rng.random_range(500..=3_000), rng.random_range(3_000..=5_000)),
            has_small_blocks: rng.random_bool(0.3),
            is_paced: seed % 4 == 2,
        }
    }

    fn params(&self) -> Params {
        let mut params = testing::params();
        (params.block_interval_ms, params.proof_ms) = (1_000, self.proof_ms);
        (params.hold_ms, params.carry_ms) = (15_000, 4_000);
        if self.has_small_blocks {
            (params.limits.tx_gas, params.limits.block_gas) = (500_000, 800_000);
        }
        params
    }
}

pub struct World {
    pub now_ms: u64,
    pub rng: StdRng,
    pub params: Arc<Params>,
    pub log: Store<Log>,
    pub ledger: Store<Ledger>,
    pub nodes: Vec<Node>,
    pub clients: Clients,
    pub promises: Promises,
    pub weather: Weather,
    pub is_chaotic: bool,
    pub stand_in: StandIn,
    /// Everything that reached a store, with its time.
    pub trace: Keccak256,
    /// The rogue builder's submissions.
    pub hoard: Vec<Submission>,
    /// While this is `Some`, the first builder's submissions end up here, and get no answer.
    pub stuck: Option<Vec<Submission>>,
    peers: Peers,
    is_paced: bool,
    /// By time of arrival, then by order of sending.
    in_flight: BTreeMap<(u64, u64), Message>,
    sent: u64,
}

fn participant_key(name: &str) -> SecretKey {
    keccak256(name).into()
}

impl World {
    pub fn new(seed: u64, shape: Shape) -> Self {
        let clients = Clients::new();
        let (mut genesis, block) = testing::genesis(shape.params(), &clients.addresses());
        genesis.banks = BANKS.map(|name| (name.to_owned(), U256::from(1000 * COIN))).into();
        genesis.confirmers =
            PARTICIPANTS.map(|p| (p.to_owned(), participant_key(p).public())).into();
        let verifiers = PARTICIPANTS.iter().flat_map(|p| [1, 2].map(|copy| (p, copy)));
        let peers = Peers {
            builders: (0..shape.builders).map(|n| format!("builder-{n}")).collect(),
            provers: (0..shape.provers)
                .map(|n| {
                    (
                        format!("prover-{n}"),
                        Place { machine: (n % 3).to_string(), ..Place::default() },
                    )
                })
                .collect(),
            verifiers: verifiers
                .map(|(p, n)| (format!("verifier-{p}-{n}"), p.to_string()))
                .collect(),
        };
        let names = peers.builders.iter().chain(peers.provers.keys()).chain(peers.verifiers.keys());
        let names = names.cloned().chain(["observer".to_owned()]);
        let ledger = Store::ledger(&genesis);
        Self {
            now_ms: testing::CREATED_MS,
            rng: StdRng::seed_from_u64(seed),
            log: Store::log(&genesis),
            nodes: names.map(|name| Node::new(name, block.clone())).collect(),
            promises: Promises::new(block, &ledger),
            weather: Weather::default(),
            is_chaotic: false,
            stand_in: StandIn::new(&genesis.params, testing::prover_key()),
            trace: Keccak256::new(),
            params: Arc::new(genesis.params),
            in_flight: BTreeMap::new(),
            sent: 0,
            is_paced: shape.is_paced,
            hoard: Vec::new(),
            stuck: None,
            ledger,
            clients,
            peers,
        }
    }

    pub fn run_with_load(&mut self, for_ms: u64) {
        for _ in 0..for_ms / TICK_MS {
            self.play_clients();
            self.tick();
        }
    }

    pub fn run_idle(&mut self, for_ms: u64) {
        (0..for_ms / TICK_MS).for_each(|_| self.tick());
    }

    /// Runs until every accepted transaction has its outcome and every follower has the head.
    pub fn drain(&mut self) {
        let deadline_ms = self.now_ms + DRAIN_MS;
        loop {
            self.run_idle(500);
            let head = self.ledger.machine.record().number;
            let mut chains = self.nodes.iter().filter_map(Node::chain);
            let is_sending = self.in_flight.values().any(|m| matches!(m, Message::Transaction(_)));
            let open = self.promises.open();
            if open == 0 && !is_sending && chains.all(|chain| chain.head().header.number == head) {
                return;
            }
            let builders = self.nodes.iter().filter_map(|node| match &node.process {
                Some(Process::Builder(builder)) => Some(builder.waiting_for()),
                _ => None,
            });
            let waiting: Vec<_> = builders.collect();
            assert!(self.now_ms < deadline_ms, "P4: {open} transactions stay open; {waiting:?}");
        }
    }

    pub fn node(&mut self, name: &str) -> &mut Node {
        self.nodes.iter_mut().find(|node| node.name == name).expect("a node of this name")
    }

    pub fn send(&mut self, message: Message) {
        let delay_ms = self.weather.delay_ms(self.now_ms, &mut self.rng);
        self.send_after(delay_ms, message);
    }

    pub fn send_after(&mut self, delay_ms: u64, message: Message) {
        self.sent += 1;
        self.in_flight.insert((self.now_ms + delay_ms, self.sent), message);
    }

    /// Hands a submission to Harrowgate, and checks what that did.
    pub fn submit(&mut self, submission: Submission) -> Verdict {
        self.ledger.apply(self.now_ms, rules::Command::Tick);
        let before = self.ledger.saved();
        let Store { machine, tables, skew_ms, .. } = &mut self.ledger;
        let verdict = machine.answer_submission(self.now_ms + *skew_ms, submission.clone(), tables);
        self.promises.on_submission(&submission, &verdict, &before, &self.ledger, &self.log);
        verdict
    }

    fn tick(&mut self) {
        self.now_ms += TICK_MS;
        if self.is_chaotic {
            self.draw_faults();
        }
        if self.weather.log_is_up(self.now_ms) {
            self.log.tick(self.now_ms);
        }
        if self.weather.ledger_is_up(self.now_ms) {
            self.ledger.apply(self.now_ms, rules::Command::Tick);
        }
        while let Some(entry) = self.in_flight.first_entry().filter(|e| e.key().0 <= self.now_ms) {
            let message = entry.remove();
            self.deliver(message);
        }
        for index in 0..self.nodes.len() {
            if self.nodes[index].process.is_none()
                && self.now_ms >= self.nodes[index].restarts_at_ms
            {
                self.start(index);
            }
            let node = &self.nodes[index];
            if self.now_ms >= node.paused_until_ms.max(node.slow_until_ms) {
                self.step(index);
                self.feed(index);
            }
        }
        self.promises.check_ledger(&self.ledger);
    }

    /// Starts a node on a disk of any age.
    fn start(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.heads.truncate(self.rng.random_range(1..=node.heads.len()));
        let (params, head) = (&self.params, node.heads[node.heads.len() - 1].clone());
        let chain = |mode| {
            let mut chain = Chain::new(params.clone(), head, mode);
            if self.is_paced && mode == Mode::Speculate {
                chain.set_rush_records(1);
            }
            chain
        };
        node.life += 1;
        node.process = Some(if self.peers.builders.contains(&node.name) {
            let settings = Settings { name: node.name.clone(), provers_per_block: 2 };
            Process::Builder(Box::new(Builder::new(chain(Mode::Speculate), settings, &self.peers)))
        } else if let Some(participant) = self.peers.verifiers.get(&node.name) {
            let verifier =
                Verifier::new(params.clone(), participant.clone(), participant_key(participant));
            Process::Verifier(Box::new(chain(Mode::Verify)), Box::new(verifier))
        } else if self.peers.provers.contains_key(&node.name) {
            Process::Prover(Prover::default(), None)
        } else {
            self.promises.on_observer_start();
            Process::Observer(Box::new(chain(Mode::Speculate)))
        });
    }

    fn step(&mut self, index: usize) {
        let (node, now_ms) = (&mut self.nodes[index], self.now_ms);
        let (mut requests, mut events, mut control_records) = (Vec::new(), Vec::new(), Vec::new());
        match &mut node.process {
            Some(Process::Builder(builder)) => loop {
                let competes = now_ms < node.competes_until_ms;
                builder.set_mode(if competes {
                    BuilderMode::Compete
                } else {
                    BuilderMode::Cooperate
                });
                let (asked, happened) = builder.step(now_ms).expect("P3: a commit is derivable");
                self.promises.on_requests(builder.chain(), &asked);
                requests.extend(asked);
                events.extend(happened);
                if !builder.chain().has_work() {
                    break;
                }
            },
            Some(Process::Verifier(chain, verifier)) if chain.has_work() => {
                events = advance_fully(chain);
                verifier.learn(chain);
            }
            Some(Process::Observer(chain)) => {
                events = advance_fully(chain);
                self.promises.on_observed(now_ms, &events);
                self.clients.hear(&events);
            }
            Some(Process::Prover(prover, job)) => {
                if let Some((header, _)) = job.take_if(|(_, done_ms)| *done_ms <= now_ms) {
                    let is_garbage = now_ms < node.garbage_until_ms;
                    let proof = if is_garbage {
                        Proof(Default::default())
                    } else {
                        self.stand_in.sign(&header)
                    };
                    prover.finish(header.hash(), proof);
                    control_records.push(ControlRecord::Proof { block: header.hash(), proof });
                }
            }
            Some(Process::Verifier(..)) | None => {}
        }
        for event in events {
            if let Event::Finalized(block) = event {
                self.promises.on_finalized(&node.name, &block);
                node.heads.push(block);
            }
        }
        if now_ms >= node.cut_off_until_ms {
            control_records.into_iter().for_each(|control| self.send(Message::Control(control)));
        }
        requests.into_iter().for_each(|request| self.request(index, request));
    }
}

fn advance_fully(chain: &mut Chain) -> Vec<Event> {
    let mut events = Vec::new();
    while chain.has_work() {
        events.extend(chain.advance().expect("P3: a commit is derivable"));
    }
    events
}
