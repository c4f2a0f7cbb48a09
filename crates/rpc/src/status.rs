//! A transaction's status, as `kestrel_getTransactionStatus` and its subscription give it.

use alloy_primitives::U64;
use kestrel_protocol::{BlockHash, Reason, TxHash};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Accepted,
    Proposed,
    Refusing,
    Unknown,
    Finalized,
    Refused,
}

impl Stage {
    pub fn is_final(self) -> bool {
        matches!(self, Self::Finalized | Self::Refused)
    }
}

/// Why a transaction is refused, and the nonce that its sender should sign next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    pub reason: Reason,
    pub next_nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockRef {
    pub number: u64,
    pub hash: BlockHash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Accepted,
    Proposed(BlockRef),
    Refusing(Grounds),
    Unknown,
    Finalized(BlockRef),
    Refused(BlockRef, Grounds),
}

impl Status {
    pub fn stage(&self) -> Stage {
        match self {
            Self::Accepted => Stage::Accepted,
            Self::Proposed(_) => Stage::Proposed,
            Self::Refusing(_) => Stage::Refusing,
            Self::Unknown => Stage::Unknown,
            Self::Finalized(_) => Stage::Finalized,
            Self::Refused(..) => Stage::Refused,
        }
    }

    /// What to tell a client. While Harrowgate is silent, anything that is not final may have been
    /// overtaken by a commit that this node has not seen.
    pub fn reported(self, harrowgate_reachable: bool) -> Self {
        if harrowgate_reachable || self.stage().is_final() { self } else { Self::Unknown }
    }

    /// The JSON form. Subscriptions name the hash; a reply to a query does not.
    pub fn reply(&self, hash: Option<TxHash>) -> StatusReply {
        let (block, grounds) = match *self {
            Self::Accepted | Self::Unknown => (None, None),
            Self::Proposed(block) | Self::Finalized(block) => (Some(block), None),
            Self::Refusing(grounds) => (None, Some(grounds)),
            Self::Refused(block, grounds) => (Some(block), Some(grounds)),
        };
        StatusReply {
            hash,
            status: self.stage(),
            block_number: block.map(|block| U64::from(block.number)),
            block_hash: block.map(|block| block.hash),
            reason: grounds.map(|grounds| grounds.reason),
            message: grounds.map(|grounds| grounds.reason.message()),
            next_nonce: grounds.map(|grounds| U64::from(grounds.next_nonce)),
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
    block_number: Option<U64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    block_hash: Option<BlockHash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<Reason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_nonce: Option<U64>,
}
