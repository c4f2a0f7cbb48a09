//! The record of a leg that has settled.

use alloy_primitives::{Address, B256};
use kestrel_protocol::{Amount, PaymentDetails};
use kestrel_raft::{Bytes, ReadTables, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::{
    BankId, Ledger, Payee,
    history::{Key, Subject},
};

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

/// How the leg with this ID settled, if it has.
pub fn read_settlement(id: B256, tables: &dyn ReadTables) -> Option<Settlement> {
    Key(Subject::Settlement, id.as_slice()).read(tables).map(|row| Settlement::from_row(&row))
}

impl Ledger {
    pub(super) fn has_settled(&self, id: B256, tables: &dyn ReadTables) -> bool {
        self.history.has(Key(Subject::Settlement, id.as_slice()), tables)
    }

    pub(super) fn record_settlement(
        &mut self,
        id: B256,
        settlement: &Settlement,
        tables: &mut dyn Tables,
    ) {
        self.record_history(Key(Subject::Settlement, id.as_slice()), &settlement.row(), tables);
    }
}
