//! The two irreplaceable stores, each as one machine over tables in memory, with its own clock.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_ledger::rules::{self, Allocation, GenesisConfig, Ledger, token_hash};
use kestrel_log::{Command, Config, Log};
use kestrel_protocol::holds::ExtendHolds;
use kestrel_protocol::log::{Appended, LogBatch};
use kestrel_protocol::notices::{ContinueHolds, Continued, Named};
use kestrel_protocol::{Answer, Fork, Genesis, Position, Question};
use kestrel_raft::{Machine, MemoryTables};

use crate::world::{START_MS, TICK_MS};

/// A group's clock. It can leap ahead, and otherwise only runs fast or slow, so it never goes back.
#[derive(Clone)]
pub struct Clock {
    pub now_ms: u64,
    /// How far from the true time it is heading.
    pub skew_ms: i64,
}

impl Clock {
    pub fn tick(&mut self, true_ms: u64) {
        let wanted_ms = true_ms.saturating_add_signed(self.skew_ms);
        self.now_ms = wanted_ms.clamp(self.now_ms + TICK_MS / 2, self.now_ms + TICK_MS * 3 / 2);
    }
}

pub struct Store<M: Machine> {
    pub machine: M,
    pub tables: MemoryTables,
    pub clock: Clock,
    config: M::Config,
}

impl<M: Machine> Store<M> {
    fn new(config: M::Config) -> Self {
        let (tables, clock) = (MemoryTables::default(), Clock { now_ms: START_MS, skew_ms: 0 });
        Self { machine: M::load(&config, &tables), tables, clock, config }
    }

    /// Forgets everything that is not in the tables.
    pub fn reload(&mut self) {
        self.machine.checkpoint(&mut self.tables);
        self.machine = M::load(&self.config, &self.tables);
    }
}

impl Store<Log> {
    pub fn log(genesis: &Genesis) -> Self {
        Self::new(Config::new(genesis.params.clone()))
    }

    pub fn apply(&mut self, command: Command) -> Option<Appended> {
        self.machine.apply(self.clock.now_ms, command, &mut self.tables)
    }

    /// Every record from `from` on.
    pub fn read(&self, from: Position) -> LogBatch {
        self.read_at_most(from, usize::MAX)
    }

    pub fn read_at_most(&self, from: Position, most: usize) -> LogBatch {
        let end = self.machine.end();
        let mut batch = LogBatch { first: from, records: Vec::new(), end, generation: 0 };
        loop {
            let next = Position(from.0 + batch.records.len() as u64);
            if next >= end || batch.records.len() >= most {
                batch.records.truncate(most);
                return batch;
            }
            let more = self.machine.read(next, &self.tables);
            batch.records.extend(more.records.into_iter().skip((next.0 - more.first.0) as usize));
        }
    }
}

impl Clone for Store<Ledger> {
    fn clone(&self) -> Self {
        let Self { machine, tables, clock, config } = self;
        Self {
            machine: machine.clone(),
            tables: tables.clone(),
            clock: clock.clone(),
            config: config.clone(),
        }
    }
}

impl Store<Ledger> {
    pub fn continue_holds(&mut self, builder: &str, call: ContinueHolds) -> Continued {
        if !self.machine.has(Fork::Notices) {
            let (after, now_ms) = (call.call.after, self.clock.now_ms);
            let reply = self.machine.answer_extension(now_ms, builder, call.call, &mut self.tables);
            return Continued { after, reply };
        }
        let command =
            rules::Command::Continue { builder: builder.into(), call: Box::new(call.into()) };
        self.machine.execute(self.clock.now_ms, command, &mut self.tables).continued()
    }

    /// Passes a version, and adds entries at the list's end.
    pub fn rehearse(&mut self, predictions: Vec<(Question, Answer)>, version: Option<u64>) {
        let (epoch, after) = self.machine.holds_tip();
        let call = ExtendHolds { epoch, after, predictions, is_caught_up: false };
        let versions = Vec::from_iter(version.map(|version| Named { index: 0, version }));
        self.continue_holds("rehearsal", ContinueHolds { versions, ..call.into() });
    }

    /// Each party's token is its name. As on a devnet, the operator amends and admits alone.
    pub fn ledger(genesis: &Genesis) -> Self {
        let names = genesis.banks.keys().map(String::as_str).chain(["operator"]);
        let tokens: BTreeMap<_, B256> = names.map(|n| (n.to_owned(), token_hash(n))).collect();
        let genesis = Genesis { single_officer: true, ..genesis.clone() };
        Self::new(Arc::new(GenesisConfig::new(&genesis, &tokens).unwrap()))
    }

    /// A copy of everything that it knows, with no row still waiting to be saved.
    pub fn saved(&self) -> (Ledger, MemoryTables) {
        let (mut machine, mut tables) = (self.machine.clone(), self.tables.clone());
        machine.checkpoint(&mut tables);
        (machine, tables)
    }

    pub fn genesis_config(&self) -> &GenesisConfig {
        &self.config
    }

    pub fn allocation(&self, id: B256) -> Option<Allocation> {
        self.machine.allocation(id, &self.tables)
    }
}
