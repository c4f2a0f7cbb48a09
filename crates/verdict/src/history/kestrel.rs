//! What wallets sent to Kestrel, and heard from it.

use alloy_primitives::B256;
use kestrel_protocol::{Amount, BlockHash, Reason, TxHash};
use serde::{Deserialize, Serialize};

use super::{AllocationId, AppCall, Time, UNIT};
use crate::workload::{BadLeg, BurstKind};

/// An index into [`History::txs`](super::History::txs).
pub type TxId = u32;
/// An index into [`History::wallets`](super::History::wallets).
pub type WalletId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Payment {
    Native {
        to: WalletId,
    },
    Token {
        to: WalletId,
    },
    /// A transfer of the token that the run itself deployed.
    UnknownToken {
        to: WalletId,
    },
    /// The deployment of that token, before time 0.
    Deployment,
    Leg {
        allocation: AllocationId,
        bad: Option<BadLeg>,
        route: Route,
    },
    Call(AppCall),
    /// One of this element of [`History::bursts`](super::History::bursts).
    Burst {
        burst: u32,
    },
}

/// Who calls the gateway for a leg, and where its `ref` comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Route {
    /// The wallet, with a `ref` of its own.
    Direct,
    /// The payout contract, with its counter.
    Counter,
    /// The payout contract, with a hash over the block number.
    BlockNumber,
}

/// Bad legs that depend on each other, one from each of `count` wallets.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Burst {
    pub kind: BurstKind,
    pub start: Time,
    pub count: u32,
    pub first_wallet: WalletId,
    /// Those that the payout contract picks from. They have one recipient.
    pub allocations: Vec<AllocationId>,
    /// The references of settled legs, if it repeats them.
    pub references: Vec<B256>,
}

impl Burst {
    /// The reference that one of its wallets repeats, if any.
    pub fn reference(&self, wallet: WalletId) -> Option<B256> {
        let turn = (wallet - self.first_wallet) as usize;
        Some(self.references[turn.checked_rem(self.references.len())?])
    }
}

impl Payment {
    /// What a leg draws. An overdrawn leg's allocation holds one unit.
    pub fn leg_amount(bad: Option<BadLeg>) -> Amount {
        if bad == Some(BadLeg::Overdrawn) { 2 * UNIT } else { UNIT }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Tx {
    pub hash: TxHash,
    pub sender: WalletId,
    pub nonce: u64,
    pub payment: Payment,
    /// What it pays for a unit of gas above the run's price, to clear its wallet's price floor.
    pub premium: u16,
    pub scheduled: Time,
    /// Just before its first copy left.
    pub sent: Option<Time>,
    /// How many times it was sent again while it had no answer, and how many copies were shed.
    pub copies: u16,
    pub times_shed: u16,
    /// The first definite answer, or a later acceptance.
    pub answer: Option<(Time, Answer)>,
    /// Some copy got no definite answer, so it may be accepted whatever another copy was told.
    pub in_doubt: bool,
    /// When it was first reported `refusing`.
    pub refusing: Option<Time>,
}

impl Tx {
    pub fn accepted_at(&self) -> Option<Time> {
        self.answer.filter(|(_, answer)| *answer == Answer::Accepted).map(|(at, _)| at)
    }
}

/// A definite answer to `eth_sendRawTransaction`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Answer {
    /// Its hash came back, or the node said that it had accepted and refused these bytes.
    Accepted,
    WrongHash,
    NotAccepted(AdmissionRefusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum AdmissionRefusal {
    /// It was shed, which speaks only for that copy.
    Overloaded,
    /// Another transaction has the nonce, finally or not.
    NonceTooLow,
    InsufficientFunds,
    Underpriced,
    PriceFloor,
    /// The message is among the history's notes.
    Other,
}

/// The answer to bytes that were sent again after they had been accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resend {
    pub tx: TxId,
    pub answer: Answer,
}

/// A finalized block, as the first rpc node to report it told it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Block {
    pub number: u64,
    pub seen: Time,
    pub included: Vec<Inclusion>,
    /// How many more it included, of senders that the run did not ask about.
    #[serde(default)]
    pub unlisted: usize,
    /// This run's transactions only.
    pub refused: Vec<(TxId, Option<Reason>)>,
    pub times: StageTimes,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Inclusion {
    /// `None` for someone else's transaction.
    pub tx: Option<TxId>,
    pub gas_used: u32,
    pub reverted: bool,
}

/// When an rpc node saw a block reach each stage, in Unix milliseconds on its own clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StageTimes {
    #[serde(with = "alloy_serde::quantity::opt")]
    pub cut: Option<u64>,
    #[serde(with = "alloy_serde::quantity::opt")]
    pub proposed: Option<u64>,
    #[serde(with = "alloy_serde::quantity::opt")]
    pub proved: Option<u64>,
    #[serde(with = "alloy_serde::quantity::opt")]
    pub finalized: Option<u64>,
}

/// One rpc node's word that a block is finalized.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockReport {
    pub node: String,
    pub seen: Time,
    pub number: u64,
    pub hash: BlockHash,
    /// A digest of the outcomes that it listed, if it listed them.
    pub outcomes: Option<B256>,
    /// Whether it listed only this run's senders. A node of release 0.5.0 lists all.
    #[serde(default)]
    pub is_filtered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Status {
    NeverAccepted,
    /// `accepted`, `proposed`, `refusing` or `unknown`.
    Open,
    Finalized {
        block: u32,
    },
    Refused {
        reason: Option<Reason>,
    },
}

/// An answer to `kestrel_getTransactionStatus`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    pub tx: TxId,
    pub asked: Time,
    pub status: Status,
}

/// What `eth_getTransactionReceipt` said after the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Receipt {
    #[serde(with = "alloy_serde::quantity")]
    pub block_number: u64,
    #[serde(with = "alloy_serde::quantity")]
    pub status: u8,
    #[serde(with = "alloy_serde::quantity")]
    pub gas_used: u32,
    pub refusal_reason: Option<Reason>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalletBalance {
    #[serde(with = "alloy_serde::quantity")]
    pub native: Amount,
    #[serde(with = "alloy_serde::quantity")]
    pub token: Amount,
}
