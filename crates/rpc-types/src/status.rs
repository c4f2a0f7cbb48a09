//! A transaction's status, as `kestrel_getTransactionStatus` and its subscription give it.

use alloy_primitives::{Address, U64};
use kestrel_chain::Refusal;
use kestrel_protocol::{
    BlockHash, Reason, TxHash,
    result::{DeniedLegs, Ending, Grounds},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Accepted,
    /// Clients see `accepted` with a `result`. Those who only list new transactions are spared it.
    #[serde(rename(serialize = "accepted"), skip_deserializing)]
    Ran,
    Proposed,
    Refusing,
    Unknown,
    Expired,
    Finalized,
    Refused,
}

impl Stage {
    pub fn is_final(self) -> bool {
        matches!(self, Self::Finalized | Self::Refused)
    }

    /// Whether it says for good whether the transaction runs.
    pub fn is_definite(self) -> bool {
        self.is_final() || self == Self::Expired
    }
}

/// How an included transaction ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TxResult {
    Success,
    Reverted,
}

impl TxResult {
    pub fn new(has_succeeded: bool) -> Self {
        if has_succeeded { Self::Success } else { Self::Reverted }
    }
}

/// What clients are told of a refusal. It names no bank and no balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Cause {
    pub reason: Reason,
    /// The nonce that the sender should sign next.
    pub next_nonce: U64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leg: Option<DeniedLeg>,
}

/// Which of a transaction's legs cannot settle, and who called the gateway for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeniedLeg {
    #[serde(with = "alloy_serde::quantity")]
    pub index: u32,
    pub caller: Address,
}

impl Cause {
    fn new(Grounds { reason, next_nonce }: Grounds, denied: Option<&DeniedLegs>) -> Self {
        let leg = denied.map(|denied| DeniedLeg { index: denied.index, caller: denied.caller });
        Self { reason, next_nonce: U64::from(next_nonce), leg }
    }

    /// `None` for an included transaction.
    pub fn of(ending: &Ending) -> Option<Self> {
        ending.refusal().map(|(grounds, denied)| Self::new(grounds, denied))
    }
}

impl From<&Refusal> for Cause {
    fn from(refusal: &Refusal) -> Self {
        Self::new(refusal.grounds(), refusal.denied.as_deref())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockRef {
    pub number: u64,
    pub hash: BlockHash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Included {
    pub block: BlockRef,
    pub result: TxResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Accepted,
    /// Accepted, and unable to run until its sender uses `next_nonce`.
    Queued {
        next_nonce: u64,
    },
    /// Accepted, and heavy or behind a heavy one of its sender's, so it runs after a later cut.
    Deferred,
    /// Accepted, and in the pending block. Harrowgate holds its legs, or it would not be there.
    Ran(TxResult),
    Proposed(Included),
    Refusing(Cause),
    Unknown,
    /// It is past its deadline and can never run. The commit that refuses it is yet to come.
    Expired,
    Finalized(Included),
    Refused(BlockRef, Cause),
}

impl Status {
    /// The status that `ending` gives once `block` is final.
    pub fn ended(block: BlockRef, ending: &Ending) -> Self {
        let result = TxResult::new(ending.executed().is_some_and(|it| it.success));
        let included = Self::Finalized(Included { block, result });
        Cause::of(ending).map_or(included, |cause| Self::Refused(block, cause))
    }

    pub fn stage(&self) -> Stage {
        match self {
            Self::Accepted | Self::Queued { .. } | Self::Deferred => Stage::Accepted,
            Self::Ran(_) => Stage::Ran,
            Self::Proposed(_) => Stage::Proposed,
            Self::Refusing(_) => Stage::Refusing,
            Self::Unknown => Stage::Unknown,
            Self::Expired => Stage::Expired,
            Self::Finalized(_) => Stage::Finalized,
            Self::Refused(..) => Stage::Refused,
        }
    }

    /// What to tell a client. While Harrowgate is silent, anything that is not definite may have been
    /// overtaken by a commit that this node has not seen.
    pub fn reported(self, harrowgate_reachable: bool) -> Self {
        if harrowgate_reachable || self.stage().is_definite() { self } else { Self::Unknown }
    }
}

/// A status with its times, in Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    pub status: Status,
    /// Blocks before protocol version 6 do not keep it.
    pub accepted_ms: Option<u64>,
    /// The last time at which it can be committed, if it is open and has a deadline.
    pub final_by_ms: Option<u64>,
}

impl Report {
    /// As [`Status::ended`].
    pub fn ended(block: BlockRef, ending: &Ending) -> Self {
        let status = Status::ended(block, ending);
        Self { status, accepted_ms: ending.accepted_ms(), final_by_ms: None }
    }

    /// As [`Status::reported`].
    pub fn reported(self, harrowgate_reachable: bool) -> Self {
        Self { status: self.status.reported(harrowgate_reachable), ..self }
    }

    /// The JSON form. Subscriptions name the hash; a reply to a query does not.
    pub fn reply(&self, hash: Option<TxHash>) -> StatusReply {
        let (block, result, cause) = match self.status {
            Status::Accepted
            | Status::Queued { .. }
            | Status::Deferred
            | Status::Unknown
            | Status::Expired => (None, None, None),
            Status::Ran(result) => (None, Some(result), None),
            Status::Proposed(it) | Status::Finalized(it) => (Some(it.block), Some(it.result), None),
            Status::Refusing(cause) => (None, None, Some(cause)),
            Status::Refused(block, cause) => (Some(block), None, Some(cause)),
        };
        let (waiting_for, missing) = match self.status {
            Status::Queued { next_nonce } => (Some("nonce"), Some(U64::from(next_nonce))),
            Status::Deferred => (Some("capacity"), None),
            _ => (None, None),
        };
        StatusReply {
            hash,
            status: self.status.stage(),
            result,
            block_number: block.map(|block| U64::from(block.number)),
            block_hash: block.map(|block| block.hash),
            reason: cause.map(|cause| cause.reason),
            message: cause.map(|cause| cause.reason.message()),
            leg: cause.and_then(|cause| cause.leg),
            waiting_for,
            next_nonce: cause.map(|cause| cause.next_nonce).or(missing),
            accepted_at: self.accepted_ms.map(U64::from),
            final_by: self.final_by_ms.map(U64::from),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct StatusReply {
    #[serde(skip_serializing_if = "Option::is_none")]
    hash: Option<TxHash>,
    status: Stage,
    #[serde(skip_serializing_if = "Option::is_none")]
    result: Option<TxResult>,
    #[serde(skip_serializing_if = "Option::is_none")]
    block_number: Option<U64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    block_hash: Option<BlockHash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<Reason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    leg: Option<DeniedLeg>,
    #[serde(skip_serializing_if = "Option::is_none")]
    waiting_for: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_nonce: Option<U64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    accepted_at: Option<U64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    final_by: Option<U64>,
}
