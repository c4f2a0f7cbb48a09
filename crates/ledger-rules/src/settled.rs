//! The record of a leg that has settled.

use alloy_primitives::{Address, B256};
use kestrel_machine::{ReadTables, decode};
use kestrel_protocol::{Amount, Leg, PaymentDetails};
use serde::{Deserialize, Serialize};

use super::{
    BankId, Payee,
    filing::Piece,
    history::{Key, Subject, records},
    holds::Held,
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
    /// Only version 1 stored settlements as such, and its legs had no details.
    #[serde(skip)]
    pub details: Option<Box<PaymentDetails>>,
}

impl Settlement {
    pub(super) fn new(held: &Held, block_number: u64, settled_at_ms: u64) -> Self {
        let Held { ref leg, owner, payee, .. } = *held;
        let Leg { sender, amount, .. } = *leg;
        let (allocation, details) = (leg.source(), leg.details.clone());
        Self { block_number, sender, allocation, owner, payee, amount, settled_at_ms, details }
    }
}

/// How the leg with this ID settled, if it has and has been [filed](super::Ledger::unfiled_block_of).
pub fn read_settlement(id: B256, tables: &dyn ReadTables) -> Option<Settlement> {
    let key = Key(Subject::Settlement, id.as_slice());
    let in_segments = key.read_row(tables).and_then(|row| {
        records(&row).find_map(|(found, value)| match found {
            Key(Subject::Legs, _) => decode::<Piece>(value).settlement(id),
            _ => (found == key).then(|| decode(value)),
        })
    });
    in_segments.or_else(|| key.in_old_table(tables).map(|row| decode(&row)))
}

/// The owner and the payee of that settlement, without its row, if it settled under version 3.
pub fn read_parties(id: B256, tables: &dyn ReadTables) -> Option<(BankId, Payee)> {
    Key(Subject::Settlement, id.as_slice()).parties(tables)
}
