//! A log in memory, and things to put in it.

use alloy_consensus::Header;
use alloy_primitives::{Address, keccak256};
use kestrel_protocol::{
    BlockHash, Manifest, Params, Position, Proposal, SecretKey,
    log::{Append, Appended, ControlRecord, Entry, Record, SignedTx},
};
use kestrel_raft::{Machine, MemoryTables};

use crate::{Command, Config, Log};

/// Blocks of 2 s, and a carry time of 30 s.
pub fn params() -> Params {
    let key = SecretKey::from(BlockHash::ZERO).public();
    Params::new(Address::ZERO, key, key)
}

pub fn tx(id: u64, bytes: usize) -> SignedTx {
    SignedTx {
        hash: keccak256(id.to_be_bytes()),
        sender: Address::ZERO,
        key: Default::default(),
        raw: vec![7; bytes].into(),
    }
}

pub fn order() -> ControlRecord {
    ControlRecord::Order { block: BlockHash::ZERO, prover: "prover-1".into() }
}

pub fn proposal(timestamp: u64, gas_used: u64) -> ControlRecord {
    let header = Header { timestamp, gas_used, ..Header::default() }.into();
    let proposal = Proposal { header, manifest: Manifest::default() };
    ControlRecord::Proposal { proposal, builder: "builder-1".into(), cover: Default::default() }
}

pub struct InMemory {
    pub config: Config,
    pub log: Log,
    pub tables: MemoryTables,
}

impl InMemory {
    pub fn new(params: Params) -> Self {
        let (config, tables) = (Config::new(params), MemoryTables::default());
        Self { log: Log::load(&config, &tables), config, tables }
    }

    pub fn apply(&mut self, now_ms: u64, command: Command) -> Vec<Appended> {
        self.log.apply(now_ms, command, &mut self.tables)
    }

    pub fn append(&mut self, now_ms: u64, txs: Vec<SignedTx>, settled: u64) -> Vec<Appended> {
        self.apply(now_ms, Command::Append(Append { txs, settled: Position(settled) }))
    }

    pub fn publish(&mut self, now_ms: u64, control: ControlRecord) {
        self.apply(now_ms, Command::Publish(vec![control]));
    }

    pub fn restart(&mut self) {
        self.log.checkpoint(&mut self.tables);
        self.log = Log::load(&self.config, &self.tables);
    }

    /// Ticks as a leader would.
    pub fn tick_until_silent(&mut self) {
        while let Some(now_ms) = self.log.next_cut_ms() {
            self.apply(now_ms, Command::Tick);
        }
    }

    pub fn records(&self, from: u64) -> Vec<Record> {
        let mut records = Vec::new();
        loop {
            let batch = self.log.read(Position(from + records.len() as u64), &self.tables);
            if batch.records.is_empty() {
                return records;
            }
            records.extend(batch.records);
        }
    }

    pub fn cuts(&self) -> Vec<u64> {
        let cuts = self.records(0).into_iter().filter(|record| record.entry == Entry::Cut);
        cuts.map(|record| record.timestamp_ms).collect()
    }
}
