//! Each accepted hash's position, for ever.
//!
//! Looking a new hash up on disk costs too much for the one thread that applies commands. So the
//! leader [screens](screen) an append against its tables first, on other threads, and replicas
//! check only what was added since then, which they have in memory.

use alloy_primitives::map::FbMap;
use kestrel_protocol::{Position, TxHash};
use kestrel_raft::{ReadTables, Table, Tables, decode, encode};
use rayon::prelude::*;

pub(crate) const HASHES: Table = Table("hashes");

/// As hard to collide as an Ethereum address, and a third less for compaction to rewrite.
const KEY_BYTES: usize = 20;

/// Two seconds at the highest rate. An append that was screened longer ago is looked up again.
const GENERATION_HASHES: usize = if cfg!(test) { 8 } else { 200_000 };

/// Every hash at or after `from`.
struct Generation {
    from: Position,
    positions: FbMap<32, Position>,
}

impl Generation {
    fn new(from: Position) -> Self {
        Self { from, positions: FbMap::default() }
    }
}

/// The newest hashes. It only saves reads, so replicas need not agree on how far back it goes.
pub(crate) struct Recent {
    older: Generation,
    newer: Generation,
}

impl Recent {
    pub fn new(log_end: Position) -> Self {
        Self { older: Generation::new(log_end), newer: Generation::new(log_end) }
    }

    /// Finds a hash that is known not to lie before `absent_before`.
    pub fn find(
        &self,
        hash: &TxHash,
        absent_before: Position,
        tables: &dyn ReadTables,
    ) -> Option<Position> {
        if absent_before < self.older.from {
            return find(hash, tables);
        }
        let in_older = || (absent_before < self.newer.from).then(|| self.older.positions.get(hash));
        self.newer.positions.get(hash).or_else(|| in_older().flatten()).copied()
    }

    pub fn insert(&mut self, hash: TxHash, position: Position, tables: &mut dyn Tables) {
        if self.newer.positions.len() == GENERATION_HASHES {
            std::mem::swap(&mut self.older, &mut self.newer);
            self.newer.positions.clear();
            self.newer.from = position;
        }
        self.newer.positions.insert(hash, position);
        tables.put(HASHES, &hash[..KEY_BYTES], encode(&position.0));
    }
}

pub(crate) fn find(hash: &TxHash, tables: &dyn ReadTables) -> Option<Position> {
    tables.get(HASHES, &hash[..KEY_BYTES]).map(|row| Position(decode(&row)))
}

/// Finds many hashes, in parallel. It blocks.
pub(crate) fn screen(
    hashes: &[TxHash],
    tables: &(impl ReadTables + Sync),
) -> Vec<Option<Position>> {
    hashes.par_iter().with_min_len(256).map(|hash| find(hash, tables)).collect()
}
