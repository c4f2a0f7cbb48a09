//! Every leg that has settled. A commit's own wait in memory, and reach the table a few at a time.

use alloy_primitives::{Address, B256, map::FbBuildHasher};
use indexmap::IndexMap;
use kestrel_protocol::{Amount, PaymentDetails};
use kestrel_raft::{Bytes, ReadTables, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::{BankId, Payee, tables::SETTLED};

/// The lasting record of a settled leg.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    pub block_number: u64,
    pub sender: Address,
    pub allocation: B256,
    pub owner: BankId,
    pub payee: Payee,
    pub amount: Amount,
    pub settled_at_ms: u64,
    /// Stored after the rest, and only if there are any, so that a row of format 1 reads the same.
    #[serde(skip)]
    pub details: Option<Box<PaymentDetails>>,
}

impl Settlement {
    fn from_row(row: &[u8]) -> Self {
        let (settlement, rest) = postcard::take_from_bytes(row).expect("a settlement was stored");
        Self { details: (!rest.is_empty()).then(|| decode(rest)), ..settlement }
    }

    fn row(&self) -> Bytes {
        self.details.as_ref().map_or_else(|| encode(self), |details| encode(&(self, details)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Settled {
    unsaved: IndexMap<B256, Settlement, FbBuildHasher<32>>,
}

impl Settled {
    pub fn find(&self, id: B256, tables: &dyn ReadTables) -> Option<Settlement> {
        let stored = || tables.get(SETTLED, id.as_slice()).map(|row| Settlement::from_row(&row));
        self.unsaved.get(&id).cloned().or_else(stored)
    }

    pub fn contains(&self, id: B256, tables: &dyn ReadTables) -> bool {
        self.unsaved.contains_key(&id) || tables.get(SETTLED, id.as_slice()).is_some()
    }

    pub fn insert(&mut self, id: B256, settlement: Settlement) {
        self.unsaved.insert(id, settlement);
    }

    pub fn unsaved(&self) -> usize {
        self.unsaved.len()
    }

    pub fn save(&mut self, most: usize, tables: &mut dyn Tables) {
        for (id, settlement) in std::iter::from_fn(|| self.unsaved.pop()).take(most) {
            tables.put(SETTLED, id.as_slice(), settlement.row());
        }
    }
}
