//! What stays on this disk of an allocation or deposit that has ended.
//!
//! The machine needs it for good, to say why a late edit or leg fails. It is about as small as a
//! pointer into the archive would be, and it answers every read too.

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::Amount;
use serde::{Deserialize, Serialize};

use super::{
    Allocation, BankId, Closure, Drawer, Payee,
    tables::{CLOSED, ENDED},
};

#[derive(Serialize, Deserialize)]
struct Closed {
    owner: BankId,
    terms: Terms,
    drawer: Drawer,
    closure: Option<Closure>,
}

#[derive(Serialize, Deserialize)]
enum Terms {
    Allocation { recipient: BankId, accepted: bool, expires_at_ms: Option<u64> },
    Deposit { amount: Amount },
}

impl From<&Allocation> for Closed {
    fn from(ended: &Allocation) -> Self {
        let Allocation { owner, drawer, closure, accepted, expires_at_ms, .. } = *ended;
        let terms = match ended.payee {
            Payee::Bank(recipient) => Terms::Allocation { recipient, accepted, expires_at_ms },
            Payee::Backing => Terms::Deposit { amount: ended.opening_amount },
        };
        Self { owner, terms, drawer, closure }
    }
}

impl From<Closed> for Allocation {
    fn from(Closed { owner, terms, drawer, closure }: Closed) -> Self {
        let opened = match terms {
            Terms::Allocation { recipient, accepted, expires_at_ms } => Self {
                accepted,
                ..Self::new(owner, Payee::Bank(recipient), drawer, 0, expires_at_ms)
            },
            Terms::Deposit { amount } => Self::new(owner, Payee::Backing, drawer, amount, None),
        };
        Self { amount: 0, closure, ended: true, ..opened }
    }
}

/// An ended allocation as it reads back.
pub(super) fn as_kept(ended: &Allocation) -> Allocation {
    Closed::from(ended).into()
}

/// Half of the ID would do, but anybody could then make up another ID that finds this row.
fn key(id: B256) -> [u8; 16] {
    *blake3::hash(id.as_slice()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub(super) fn put(id: B256, ended: &Allocation, tables: &mut dyn Tables) {
    tables.put(CLOSED, &key(id), encode(&Closed::from(ended)));
}

pub(super) fn get(id: B256, has_old_tables: bool, tables: &dyn ReadTables) -> Option<Allocation> {
    let old = || has_old_tables.then(|| tables.get(ENDED, id.as_slice()))?;
    let found = tables.get(CLOSED, &key(id)).map(|row| decode::<Closed>(&row).into());
    found.or_else(|| old().map(|row| as_kept(&decode(&row))))
}
