//! The two irreplaceable stores, each as one machine over tables in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_ledger::rules::{self, Action, Done, GenesisConfig, Ledger, Party, Write, token_hash};
use kestrel_log::{Command, Config, Log};
use kestrel_protocol::ledger::CommitBatch;
use kestrel_protocol::log::{Appended, LogBatch};
use kestrel_protocol::{Genesis, Position};
use kestrel_raft::{Machine, MemoryTables};

pub struct Store<M: Machine> {
    pub machine: M,
    pub tables: MemoryTables,
    config: M::Config,
    /// How far its clock has jumped ahead of the simulation's.
    pub skew_ms: u64,
}

impl<M: Machine> Store<M> {
    fn new(config: M::Config) -> Self {
        let tables = MemoryTables::default();
        Self { machine: M::load(&config, &tables), tables, config, skew_ms: 0 }
    }

    pub fn apply(&mut self, now_ms: u64, command: M::Command) -> M::Reply {
        self.machine.apply(now_ms + self.skew_ms, command, &mut self.tables)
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

    pub fn tick(&mut self, now_ms: u64) -> Vec<Appended> {
        self.apply(now_ms, Command::Tick)
    }

    /// Every record from `from` on.
    pub fn read(&self, from: Position) -> LogBatch {
        let mut batch = LogBatch { first: from, records: Vec::new(), end: self.machine.end() };
        loop {
            let next = Position(from.0 + batch.records.len() as u64);
            if next >= batch.end {
                return batch;
            }
            let more = self.machine.read(next, &self.tables);
            batch.records.extend(more.records.into_iter().skip((next.0 - more.first.0) as usize));
        }
    }
}

impl Store<Ledger> {
    /// Each party's token is its name.
    pub fn ledger(genesis: &Genesis) -> Self {
        let names = genesis.banks.keys().map(String::as_str).chain(["operator"]);
        let tokens: BTreeMap<_, B256> = names.map(|n| (n.to_owned(), token_hash(n))).collect();
        Self::new(Arc::new(GenesisConfig::new(genesis, &tokens).unwrap()))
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

    pub fn write(&mut self, now_ms: u64, party: Party, id: u64, action: Action) -> Option<Done> {
        let token_hash = token_hash(self.config.name(party));
        let write = Write { party, token_hash, command_id: id.to_string(), action };
        match self.apply(now_ms, rules::Command::Writes(vec![write])) {
            rules::Reply::Writes(mut results) => results.remove(0).ok(),
            reply => panic!("a write was answered with {reply:?}"),
        }
    }

    pub fn read(&self, from: u64) -> CommitBatch {
        let commits = (from..).map_while(|number| rules::read_proposal(number, &self.tables));
        CommitBatch { commits: commits.collect(), heartbeat: self.machine.heartbeat() }
    }
}
