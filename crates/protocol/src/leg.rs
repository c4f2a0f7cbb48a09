//! Legs: the part of a Kestrel transaction that settles on Harrowgate.

use alloy_primitives::{Address, B256, Keccak256, U256, keccak256};
use serde::{Deserialize, Serialize};

use crate::{Position, TxHash};

/// Cash, in the coin's base unit (18 decimals). All the cash there is fits in one `Amount`.
pub type Amount = u128;

/// Which way cash moves. The numbers are the gateway's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LegKind {
    /// Cash leaves Kestrel, and an allocation pays its recipient.
    Withdrawal = 1,
    /// A bank's deposit moves into the backing account, and the gateway pays the wallet.
    Deposit = 2,
}

/// A leg's whole terms. A deposit has a zero `allocation` and an empty `recipient`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leg {
    pub kind: LegKind,
    /// The withdrawal ID or the deposit ID.
    pub id: B256,
    /// The address that called the gateway.
    pub sender: Address,
    pub allocation: B256,
    pub recipient: String,
    #[serde(with = "alloy_serde::quantity")]
    pub amount: Amount,
}

impl Leg {
    /// The gateway's running hash after this leg:
    /// `keccak256(abi.encode(running, kind, id, sender, allocation, keccak256(recipient), amount))`.
    pub fn fold(&self, running: B256) -> B256 {
        let mut hasher = Keccak256::new();
        hasher.update(running);
        hasher.update(B256::with_last_byte(self.kind as u8));
        hasher.update(self.id);
        hasher.update(self.sender.into_word());
        hasher.update(self.allocation);
        hasher.update(keccak256(&self.recipient));
        hasher.update(B256::from(U256::from(self.amount)));
        hasher.finalize()
    }

    /// The running hash after each of `legs`, in order.
    pub fn fold_all<'a>(running: B256, legs: impl IntoIterator<Item = &'a Leg>) -> B256 {
        legs.into_iter().fold(running, |running, leg| leg.fold(running))
    }
}

/// The legs that one transaction made. They are held, or denied, all together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TxLegs {
    pub tx: TxHash,
    /// Where in the log it executes: later than where it was accepted, if it was queued.
    /// Its holds end once the committed head's end is past this.
    pub position: Position,
    pub legs: Vec<Leg>,
}

impl TxLegs {
    /// Names these terms in a [`Denial`](crate::Denial).
    pub fn digest(&self) -> B256 {
        Leg::fold_all(B256::ZERO, &self.legs)
    }
}
