//! Calls to the development chain's applications, and the order that deferring them gives.

use alloy_primitives::{B256, U256};
use serde::{Deserialize, Serialize};

use super::{History, Payment, Time, TxId, WalletId};

/// How many wallets one payout pays.
pub const PAYEES: u32 = 200;
/// A transaction that waits this long for an earlier nonce may be deferred, even if it is light.
pub const LONG_QUEUEING: std::time::Duration = std::time::Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum AppCall {
    Swap {
        pool: u8,
    },
    Mint,
    /// It pays the wallets from this one on.
    Payout {
        first: WalletId,
    },
    Signature,
}

/// The first three slots of a pool, or of the NFT contract.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct AppState {
    pub results: B256,
    pub total_supply: U256,
    pub coin_in: U256,
}

/// An included transaction that lies after one that was sent once it was ready. It is *ready* when
/// it and its wallet's lower nonces are all accepted.
pub struct Overtaken {
    pub tx: TxId,
    pub block: u64,
    pub by: TxId,
    /// Why the chain may have deferred it.
    pub excuse: Option<Excuse>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Excuse {
    /// It is a call, or follows a call of its wallet's with nothing between that ran at once.
    Call,
    /// It waited long for an earlier nonce, or follows such a one in the same way.
    Queueing,
}

impl History {
    pub fn payees(&self, first: WalletId) -> impl Iterator<Item = usize> + use<> {
        let wallets = self.wallets.len();
        (first..first + PAYEES).map(move |payee| payee as usize % wallets)
    }

    pub fn overtaken(&self) -> Vec<Overtaken> {
        let mut wallets = vec![(Time::MIN, None); self.wallets.len()];
        let (mut last_sent, mut found) = ((Time::MIN, 0), Vec::new());
        for block in &self.blocks {
            for (id, _) in block.ours() {
                let tx = self.tx(id);
                let (ready, excuse) = &mut wallets[tx.sender as usize];
                let is_call = matches!(tx.payment, Payment::Call(_));
                if is_call {
                    *excuse = Some(Excuse::Call);
                } else if tx.sent.is_some_and(|sent| sent + LONG_QUEUEING <= *ready) {
                    excuse.get_or_insert(Excuse::Queueing);
                }
                *ready = tx.accepted_at().unwrap_or(Time::MAX).max(*ready).min(block.seen);
                if *ready < last_sent.0 {
                    let (block, by, excuse) = (block.number, last_sent.1, *excuse);
                    found.push(Overtaken { tx: id, block, by, excuse });
                } else if !is_call {
                    *excuse = None;
                }
                last_sent = last_sent.max((tx.sent.unwrap_or(Time::MIN), id));
            }
        }
        found
    }
}
