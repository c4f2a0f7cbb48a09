//! What stock wallets and readers asked Kestrel, one call at a time, and what they heard.

use kestrel_protocol::Amount;
use serde::{Deserialize, Serialize};

use super::{Receipt, Time, TxId, WalletId};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Traffic {
    pub calls: u32,
    /// Those that got no answer, or an error that another node or a later call might not give.
    pub failed_calls: u32,
    /// Of the replies' bodies.
    pub bytes: u64,
}

/// One payment by a stock wallet, from its first call to its last.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StockPayment {
    pub tx: TxId,
    pub traffic: Traffic,
    pub filled: Option<Filled>,
    /// When it last asked for its receipt and got a `null` that was not marked stale.
    pub last_null: Option<Time>,
    /// Where viem first threw, if it did.
    pub threw: Option<Step>,
    /// `None` if its send failed.
    pub receipt: Option<(Time, Receipt)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Step {
    Prepare,
    Send,
    Wait,
}

/// An answer to `eth_fillTransaction`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Filled {
    pub asked: Time,
    pub nonce: u64,
    pub gas: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Read {
    pub scheduled: Time,
    pub asked: Time,
    pub answered: Time,
    pub is_stale: bool,
    pub found: Found,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Found {
    /// At `latest`.
    Balance(WalletId, #[serde(with = "alloy_serde::quantity")] Amount),
    Receipt(TxId, Option<Receipt>),
}

/// The first `result` that was pushed for a transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct FirstResult {
    pub seen: Time,
    pub has_reverted: bool,
}

impl StockPayment {
    pub fn new(tx: TxId) -> Self {
        Self {
            tx,
            traffic: Traffic::default(),
            filled: None,
            last_null: None,
            threw: None,
            receipt: None,
        }
    }
}
