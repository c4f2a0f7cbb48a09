//! What the history keeps. These types go to disk and between rpc nodes through postcard, so
//! changing one means a new format version.

use alloy_primitives::{Address, Bytes, Log};
use kestrel_protocol::{BlockHeader, Position, TxHash};
use serde::{Deserialize, Serialize};

use crate::status::{BlockRef, Grounds, Status};

/// A block without its outcomes. Its included transactions have the indices `0..included`, and
/// its refusals follow them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub header: BlockHeader,
    /// The first log position that the block does not cover.
    pub end: Position,
    pub included: u32,
    pub refused: u32,
    /// The length of the block's RLP.
    pub size_bytes: u64,
    pub times: Times,
}

impl Summary {
    pub fn outcomes(&self) -> u32 {
        self.included + self.refused
    }
}

/// When a block reached each stage, in Unix milliseconds. `cut_ms` is the log's timestamp; the rest
/// are this node's clock, and are missing if it was not following at the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    pub cut_ms: Option<u64>,
    pub proposed_ms: Option<u64>,
    pub proved_ms: Option<u64>,
    pub finalized_ms: Option<u64>,
}

/// A transaction, and how its block ended it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    pub hash: TxHash,
    pub sender: Address,
    /// The EIP-2718 encoding.
    pub raw: Bytes,
    pub ending: Ending,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Included(Executed),
    Refused(Grounds),
}

impl Ending {
    pub fn executed(&self) -> Option<&Executed> {
        match self {
            Self::Included(executed) => Some(executed),
            Self::Refused(_) => None,
        }
    }

    /// The status that this ending gives once `block` is final.
    pub fn status(&self, block: BlockRef) -> Status {
        match self {
            Self::Included(_) => Status::Finalized(block),
            Self::Refused(grounds) => Status::Refused(block, *grounds),
        }
    }
}

/// A receipt, without the bloom that its logs determine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Executed {
    pub success: bool,
    pub gas_used: u64,
    pub cumulative_gas_used: u64,
    /// The index in the block of the first of `logs`.
    pub first_log: u32,
    pub logs: Vec<Log>,
}
