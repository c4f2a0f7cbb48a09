//! The denials that the head has not yet passed.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use kestrel_protocol::{Position, Reason, TxHash, TxLegs};
use kestrel_raft::{ReadTables, Tables, decode, encode};

use super::tables::{DENIALS, FIRST_KEY};

/// Denials by transaction and legs digest, each with the highest position that it was asked at.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Denials(BTreeMap<(TxHash, B256), (Reason, Position)>);

impl Denials {
    pub fn load(tables: &dyn ReadTables) -> Self {
        let rows = tables.range(DENIALS, FIRST_KEY, None);
        Self(rows.map(|(key, row)| (decode(&key), decode(&row))).collect())
    }

    pub fn get(&self, tx: &TxLegs) -> Option<Reason> {
        // Most transactions were never denied, and need no digest.
        self.0.range((tx.tx, B256::ZERO)..).next().filter(|((hash, _), _)| *hash == tx.tx)?;
        self.0.get(&(tx.tx, tx.digest())).map(|(reason, _)| *reason)
    }

    pub fn remember(&mut self, tx: &TxLegs, reason: Reason, tables: &mut dyn Tables) {
        let key = (tx.tx, tx.digest());
        let denial = self.0.entry(key).or_insert((reason, tx.position));
        denial.1 = denial.1.max(tx.position);
        tables.put(DENIALS, &encode(&key), encode(denial));
    }

    pub fn forget_before(&mut self, end: Position, tables: &mut dyn Tables) {
        for (key, _) in self.0.extract_if(.., |_, (_, position)| *position < end) {
            tables.delete(DENIALS, &encode(&key));
        }
    }
}
