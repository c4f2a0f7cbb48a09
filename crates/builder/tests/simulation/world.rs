//! The cluster and its clock.

mod feeds;
mod harrowgate;
mod jobs;
mod mandates;
mod network;
mod processes;

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::{Address, Keccak256, U256, keccak256};
use kestrel_builder::{Peers, StandIn};
use kestrel_chain::testing::{self, Wallet};
use kestrel_ledger::rules::Ledger;
use kestrel_log::{Command, JobTable, Log};
use kestrel_protocol::genesis::COIN;
use kestrel_protocol::{Params, SecretKey, Submission};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::clients::Clients;
use crate::faults::Weather;
use crate::nodes::Node;
use crate::promises::Promises;
use crate::stores::Store;

pub use network::Message;

pub const START_MS: u64 = testing::CREATED_MS + 2_000;
pub const TICK_MS: u64 = 20;
pub const BANKS: [&str; 3] = ["alder", "birch", "cedar"];
const PARTICIPANTS: [&str; 7] = ["alder", "birch", "cedar", "elm", "fir", "hazel", "larch"];
/// Longer than a prover that returned garbage is left alone, and then a few proofs.
const DRAIN_MS: u64 = 120_000;

pub struct Shape {
    pub builders: usize,
    pub provers: usize,
    /// With four or more, faults include whole participants, which give and end mandates.
    pub participants: usize,
    pub proof_ms: (u64, u64),
    pub interval_ms: u64,
    pub hold_ms: u64,
    /// Small enough that blocks fill up.
    pub has_small_blocks: bool,
    /// The legs at which a block is full, unless that is the usual number.
    pub full_at_legs: Option<u32>,
    /// Whether faults include a builder that lies, and an rpc node that forges.
    pub has_liar: bool,
    pub has_forger: bool,
    /// How many development wallets are funded.
    pub wallets: u64,
}

impl Shape {
    pub fn drawn(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(!seed);
        Self {
            builders: rng.random_range(1..=4),
            provers: rng.random_range(1..=12),
            participants: 2,
            proof_ms: (rng.random_range(500..=3_000), rng.random_range(3_000..=5_000)),
            interval_ms: *[500, 1_000, 1_000, 2_000].choose(&mut rng).unwrap(),
            has_small_blocks: rng.random_bool(0.3),
            full_at_legs: None,
            has_liar: rng.random_bool(0.3),
            has_forger: rng.random_bool(0.3),
            hold_ms: rng.random_range(7_000..=15_000),
            wallets: crate::clients::WALLETS,
        }
    }

    pub fn participants(&self) -> impl Iterator<Item = &'static str> + use<> {
        PARTICIPANTS.into_iter().take(self.participants)
    }

    fn params(&self) -> Params {
        let mut params = testing::params();
        (params.block_interval_ms, params.proof_ms) = (self.interval_ms, self.proof_ms);
        (params.hold_ms, params.carry_ms) = (self.hold_ms, 4_000);
        if self.has_small_blocks {
            (params.limits.tx_gas, params.limits.block_gas) = (500_000, 800_000);
        }
        if let Some(legs) = self.full_at_legs {
            params.limits.block_legs = params.limits.tx_legs + legs - 1;
        }
        params
    }

    fn peers(&self) -> Peers {
        let verifiers = self.participants().flat_map(|p| [1, 2].map(|copy| (p, copy)));
        Peers {
            builders: (0..self.builders).map(|n| format!("builder-{n}")).collect(),
            provers: (0..self.provers).map(|n| format!("prover-{n}")).collect(),
            verifiers: verifiers
                .map(|(p, n)| (format!("verifier-{p}-{n}"), p.to_string()))
                .collect(),
        }
    }
}

pub struct World {
    /// The true time, which wallets, banks and every node but the two stores keep.
    pub now_ms: u64,
    pub rng: StdRng,
    pub shape: Shape,
    pub params: Arc<Params>,
    pub log: Store<Log>,
    /// It lasts for as long as the log's leader does.
    pub jobs: JobTable,
    pub ledger: Store<Ledger>,
    pub nodes: Vec<Node>,
    pub clients: Clients,
    pub promises: Promises,
    pub weather: Weather,
    pub is_chaotic: bool,
    /// The protocol version that the operator activates at the start.
    pub version: u32,
    /// A leader of release 0.5.0 appends forged records, so every node must still cope with them.
    pub has_checking_leader: bool,
    /// If set, a follower gets at most this many records at once, and only while it asks for more.
    pub log_batch: Option<usize>,
    pub stand_in: StandIn,
    /// Everything that reached a store, with its time.
    pub trace: Keccak256,
    /// The rogue builder's submissions.
    pub hoard: Vec<Submission>,
    /// While this is `Some`, the first builder's submissions end up here, and get no answer.
    pub stuck: Option<Vec<Submission>>,
    peers: Peers,
    /// By time of arrival, then by order of sending.
    in_flight: BTreeMap<(u64, u64), Message>,
    sent: u64,
}

pub fn participant_key(name: &str) -> SecretKey {
    keccak256(name).into()
}

impl World {
    pub fn new(seed: u64, shape: Shape) -> Self {
        let wallets: Vec<Address> = (0..shape.wallets).map(|n| Wallet::new(n).address).collect();
        // Every run includes the move to the newest version.
        let (mut genesis, block) = testing::genesis_of_version(2, shape.params(), &wallets);
        genesis.banks = BANKS.map(|name| (name.to_owned(), U256::from(1000 * COIN))).into();
        genesis.confirmers =
            shape.participants().map(|p| (p.to_owned(), participant_key(p).public())).collect();
        let peers = shape.peers();
        let names = peers.builders.iter().chain(&peers.provers).chain(peers.verifiers.keys());
        let names = names.cloned().chain(["observer".to_owned()]);
        let ledger = Store::ledger(&genesis);
        Self {
            now_ms: START_MS,
            rng: StdRng::seed_from_u64(seed),
            log: Store::log(&genesis),
            jobs: JobTable::default(),
            nodes: names.map(|name| Node::new(name, block.clone())).collect(),
            clients: Clients::new(),
            promises: Promises::new(block, &ledger),
            weather: Weather::default(),
            is_chaotic: false,
            version: kestrel_protocol::VERSION,
            has_checking_leader: false,
            log_batch: None,
            stand_in: StandIn::new(&genesis.params, testing::prover_key()),
            trace: Keccak256::new(),
            params: Arc::new(genesis.params),
            in_flight: BTreeMap::new(),
            sent: 0,
            hoard: Vec::new(),
            stuck: None,
            shape,
            ledger,
            peers,
        }
    }

    pub fn run_with_load(&mut self, for_ms: u64) {
        for _ in 0..for_ms / TICK_MS {
            self.play_clients();
            self.tick();
        }
    }

    /// Appends records that take room and no time.
    pub fn pad_log(&mut self, records: u64) {
        let padding = kestrel_protocol::log::ControlRecord::Forged(Vec::new());
        self.log.apply(Command::V2(kestrel_log::Request::Publish(vec![padding; records as usize])));
    }

    /// Leaps to the time of `other`, which went on from this world, and takes its log. Every node
    /// starts again.
    pub fn take_log_of(&mut self, other: &mut Self) {
        std::mem::swap(&mut self.log, &mut other.log);
        self.now_ms = other.now_ms;
        self.ledger.clock.now_ms = other.ledger.clock.now_ms.max(self.log.clock.now_ms) + 1_000;
        self.clients.clone_from(&other.clients);
        self.promises.take_log_of(&other.promises);
        self.stop_followers();
    }

    /// Every node is down until then.
    pub fn stop_until(&mut self, time_ms: u64) {
        (self.now_ms, self.log.clock.now_ms, self.ledger.clock.now_ms) =
            (time_ms, time_ms, time_ms);
        self.stop_followers();
    }

    fn stop_followers(&mut self) {
        self.in_flight.clear();
        self.jobs = JobTable::default();
        self.nodes.iter_mut().for_each(|node| node.process = None);
    }

    pub fn run_idle(&mut self, for_ms: u64) {
        (0..for_ms / TICK_MS).for_each(|_| self.tick());
    }

    /// Runs until every accepted transaction has its outcome, and every follower has that block.
    /// By then the hold list must have no false entry.
    pub fn drain(&mut self) {
        let is_sending = |message: &Message| matches!(message, Message::Transaction { .. });
        self.run_until("P4: every accepted transaction has an outcome", |world| {
            world.promises.open() == 0 && !world.in_flight.values().any(is_sending)
        });
        let head = self.ledger.machine.record().number;
        self.run_until("P4: every follower has the head", |world| {
            let mut chains = world.nodes.iter().filter_map(Node::chain);
            chains.all(|chain| chain.head().header.number >= head)
        });
        self.run_until("P8: every hold has a transaction behind it", |world| {
            !world.promises.has_false_entry()
        });
    }

    pub fn run_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) {
        let deadline_ms = self.now_ms + DRAIN_MS;
        while !is_done(self) {
            let builders = self.nodes.iter().filter_map(Node::builder);
            assert!(
                self.now_ms < deadline_ms,
                "{what}; that never came, with {} open and builders waiting for {:?}",
                self.promises.open(),
                builders.map(|builder| builder.waiting_for()).collect::<Vec<_>>()
            );
            self.tick();
        }
    }

    pub fn node(&mut self, name: &str) -> &mut Node {
        self.nodes.iter_mut().find(|node| node.name == name).expect("a node of this name")
    }

    pub fn send(&mut self, message: Message) {
        let delay_ms = self.weather.delay_ms(self.now_ms, &mut self.rng);
        self.send_after(delay_ms + self.link_delay_ms(&message), message);
    }

    pub fn send_after(&mut self, delay_ms: u64, message: Message) {
        self.sent += 1;
        self.in_flight.insert((self.now_ms + delay_ms, self.sent), message);
    }

    fn tick(&mut self) {
        self.now_ms += TICK_MS;
        self.log.clock.tick(self.now_ms);
        self.ledger.clock.tick(self.now_ms);
        if self.is_chaotic {
            self.draw_faults();
        }
        if self.weather.log_is_up(self.now_ms) {
            self.log.apply(Command::TICK);
        }
        self.tick_ledger();
        while let Some(entry) = self.in_flight.first_entry().filter(|e| e.key().0 <= self.now_ms) {
            let message = entry.remove();
            self.deliver(message);
        }
        for index in 0..self.nodes.len() {
            if self.nodes[index].process.is_none() && self.now_ms >= self.nodes[index].until.dead_ms
            {
                self.start(index);
            }
            let until = &self.nodes[index].until;
            if self.now_ms >= until.paused_ms.max(until.slow_ms) {
                self.step(index);
                self.feed(index);
            }
        }
        self.promises.check(&self.log, &self.ledger);
    }
}
