//! The record of a leg that has settled.

use alloy_primitives::{Address, B256};
use kestrel_protocol::{Amount, Leg, PaymentDetails};
use kestrel_raft::{Bytes, ReadTables, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::{
    BankId, Ledger, Payee,
    filing::Piece,
    history::{Key, Subject, records},
    hold_list::Held,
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
    pub(super) fn new(held: &Held, block_number: u64, settled_at_ms: u64) -> Self {
        let Held { ref leg, owner, payee, .. } = *held;
        let Leg { sender, amount, .. } = *leg;
        let (allocation, details) = (leg.source(), leg.details.clone());
        Self { block_number, sender, allocation, owner, payee, amount, settled_at_ms, details }
    }

    fn from_row(row: &[u8]) -> Self {
        let (settlement, rest) = postcard::take_from_bytes(row).expect("a settlement was stored");
        Self { details: (!rest.is_empty()).then(|| decode(rest)), ..settlement }
    }

    fn row(&self) -> Bytes {
        self.details.as_ref().map_or_else(|| encode(self), |details| encode(&(self, details)))
    }
}

/// How the leg with this ID settled, if it has and has been [filed](Ledger::unfiled_block_of).
pub fn read_settlement(id: B256, tables: &dyn ReadTables) -> Option<Settlement> {
    let key = Key(Subject::Settlement, id.as_slice());
    let in_segments = key.read_row(tables).and_then(|row| {
        records(&row).find_map(|(found, value)| match found {
            Key(Subject::Legs, _) => decode::<Piece>(value).settlement(id),
            _ => (found == key).then(|| Settlement::from_row(value)),
        })
    });
    in_segments.or_else(|| key.in_old_table(tables).map(|row| Settlement::from_row(&row)))
}

/// The owner and the payee of that settlement, without its row, if it settled under version 3.
pub fn read_parties(id: B256, tables: &dyn ReadTables) -> Option<(BankId, Payee)> {
    Key(Subject::Settlement, id.as_slice()).parties(tables)
}

impl Ledger {
    /// For a leg of version 1.
    pub(super) fn record_settlement(
        &mut self,
        held: &Held,
        block_number: u64,
        tables: &mut dyn Tables,
    ) {
        let row = Settlement::new(held, block_number, self.root.now_ms).row();
        self.record_history(Key(Subject::Settlement, held.leg.id.as_slice()), &row, tables);
    }
}
