//! A log in memory, and things to put in it.

use alloy_primitives::{Address, keccak256};
use kestrel_protocol::{
    BlockHash, NodeTag, Params, Position, Role, SecretKey,
    log::{Append, AppendBy, Appended, ControlRecord, Entry, Record, SignedTx},
};
use kestrel_raft::{Machine, MemoryTables, Table, Tables, decode, encode};

use crate::{Command, Config, Log};

pub const RPC: &str = "rpc-1";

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
        origin: NodeTag::of(RPC),
    }
}

pub fn order() -> ControlRecord {
    ControlRecord::Order { block: BlockHash::ZERO, prover: "prover-1".into() }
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

    /// A log that stays empty until its first append or its first grid point after 0.
    pub fn before_the_first_cut(params: Params) -> Self {
        let first_cut = encode(&params.block_interval_ms);
        let mut log = Self::new(params);
        log.tables.put(Table("state"), b"next cut", first_cut);
        log.restart();
        log
    }

    /// Applies a command as Raft would, from its encoding.
    pub fn apply(&mut self, now_ms: u64, command: Command) -> Option<Vec<Appended>> {
        self.log.apply(now_ms, decode(&encode(&command)), &mut self.tables)
    }

    pub fn append(&mut self, now_ms: u64, txs: Vec<SignedTx>, settled: u64) -> Vec<Appended> {
        let call = AppendBy { append: Append { txs, settled: Position(settled) }, by_ms: now_ms };
        self.apply(now_ms, Command::append(RPC, call)).unwrap()
    }

    pub fn publish(&mut self, now_ms: u64, control: ControlRecord) {
        self.apply(now_ms, Command::publish("prover-1", Role::Prover, vec![control]).unwrap());
    }

    pub fn restart(&mut self) {
        self.log.checkpoint(&mut self.tables);
        self.log = Log::load(&self.config, &self.tables);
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
