//! A log in memory, and things to put in it.

use alloy_primitives::{Address, B512, keccak256};
use kestrel_protocol::{
    BlockHash, NodeTag, Params, Position, Role, SecretKey,
    batch::PackedTxs,
    log::{Append, Appended, ControlRecord, Entry, Record, Repeats, SignedTx},
};
use kestrel_raft::{Machine, MemoryTables, Table, Tables, decode, encode};

use crate::{Command, Config, Log};

pub const RPC: &str = "rpc-1";

/// Blocks of 2 s, and a carry time of 30 s.
pub fn params() -> Params {
    let key = SecretKey::from(BlockHash::ZERO).public();
    Params::new(Address::ZERO, key, key)
}

/// Its bytes do not compress.
pub fn tx(id: u64, bytes: usize) -> SignedTx {
    let (mut raw, key) = (vec![0; bytes], B512::left_padding_from(&id.to_be_bytes()));
    blake3::Hasher::new().update(key.as_slice()).finalize_xof().fill(&mut raw);
    let (hash, sender) = (keccak256(&raw), Address::from_raw_public_key(key.as_slice()));
    SignedTx { hash, sender, key, raw: raw.into(), origin: NodeTag::of(RPC) }
}

pub fn no_repeats_from(searched_from: Position) -> Repeats {
    Repeats { searched_from, found: Vec::new() }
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
    pub fn apply(&mut self, now_ms: u64, command: Command) -> Option<Appended> {
        self.log.apply(now_ms, decode(&encode(&command)), &mut self.tables)
    }

    pub fn append(&mut self, now_ms: u64, txs: Vec<SignedTx>, settled: u64) -> Appended {
        let txs = PackedTxs::pack(&txs);
        let call = Append::new(txs, Position(settled));
        self.apply(now_ms, Command::append(RPC, call).unwrap()).unwrap()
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
            let next = from + records.len() as u64;
            let batch = self.log.read(Position(next), &self.tables);
            if batch.records.is_empty() {
                return records;
            }
            records.extend(batch.records.into_iter().skip((next - batch.first.0) as usize));
        }
    }

    pub fn cuts(&self) -> Vec<u64> {
        let cuts = self.records(0).into_iter().filter(|record| record.entry == Entry::Cut);
        cuts.map(|record| record.timestamp_ms).collect()
    }
}
