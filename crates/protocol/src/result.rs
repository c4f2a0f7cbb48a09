//! The block result: all that executing a block found, in one record.
//!
//! Everything in it can be checked against the block's committed header and manifest, so it may
//! come from anybody. An [`Outcome`] that protocol version 1 stored reads as it is.

use alloy_eips::eip4895::Withdrawal;
use alloy_primitives::{Address, B256, Bytes, Keccak256, Log};
use serde::{Deserialize, Serialize};

use crate::{BlockHeader, Leg, Reason, TxHash};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockResult {
    pub header: BlockHeader,
    /// What the block paid the operator for burnt base fees.
    pub payout: Option<Payout>,
    /// The included transactions in order, and then the refusals in order.
    pub outcomes: Vec<Outcome>,
    /// Always `None`. Release 0.3.0 cannot read a result without the field.
    pub state_diff: Option<Bytes>,
}

/// A block's one EIP-4895 withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payout {
    pub index: u64,
    pub validator_index: u64,
    pub address: Address,
    pub gwei: u64,
}

impl From<Withdrawal> for Payout {
    fn from(Withdrawal { index, validator_index, address, amount }: Withdrawal) -> Self {
        Self { index, validator_index, address, gwei: amount }
    }
}

impl From<Payout> for Withdrawal {
    fn from(Payout { index, validator_index, address, gwei }: Payout) -> Self {
        Self { index, validator_index, address, amount: gwei }
    }
}

/// A transaction, and how its block ended it. A later copy of a transaction may be refused again,
/// and only the first outcome of a hash counts.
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
    /// Refused because Harrowgate denied a leg. Version 1 recorded these as [`Ending::Refused`].
    Denied(Grounds, DeniedLegs),
    /// Either of those from version 3 on, after this many of the block's included transactions.
    RefusedAfter(Grounds, Option<DeniedLegs>, u32),
    /// From version 6 on, these two take the others' place. They end with the time of acceptance.
    DatedInclusion(Executed, u64),
    DatedRefusal(Grounds, Option<DeniedLegs>, u32, u64),
}

impl Ending {
    pub fn executed(&self) -> Option<&Executed> {
        match self {
            Self::Included(executed) | Self::DatedInclusion(executed, _) => Some(executed),
            Self::Refused(_)
            | Self::Denied(..)
            | Self::RefusedAfter(..)
            | Self::DatedRefusal(..) => None,
        }
    }

    pub fn refusal(&self) -> Option<(Grounds, Option<&DeniedLegs>)> {
        match self {
            Self::Included(_) | Self::DatedInclusion(..) => None,
            Self::Refused(grounds) => Some((*grounds, None)),
            Self::Denied(grounds, denied) => Some((*grounds, Some(denied))),
            Self::RefusedAfter(grounds, denied, _) | Self::DatedRefusal(grounds, denied, ..) => {
                Some((*grounds, denied.as_ref()))
            }
        }
    }

    /// Where a refusal lies among its block's included transactions, if the block says.
    pub fn included_before(&self) -> Option<u32> {
        match self {
            Self::RefusedAfter(.., included) | Self::DatedRefusal(.., included, _) => {
                Some(*included)
            }
            _ => None,
        }
    }

    /// When the log accepted the transaction, if the block says.
    pub fn accepted_ms(&self) -> Option<u64> {
        match self {
            Self::DatedInclusion(_, time_ms) | Self::DatedRefusal(.., time_ms) => Some(*time_ms),
            _ => None,
        }
    }

    /// The same ending in a block that says when the log accepted its transactions.
    pub fn dated(self, accepted_ms: u64) -> Self {
        match self {
            Self::Included(executed) => Self::DatedInclusion(executed, accepted_ms),
            Self::RefusedAfter(grounds, denied, included) => {
                Self::DatedRefusal(grounds, denied, included, accepted_ms)
            }
            other => other,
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

/// Why a transaction is refused, and the nonce that its sender needed at that moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    pub reason: Reason,
    pub next_nonce: u64,
}

/// The legs that a denied transaction would have made. It leaves no event to read them from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeniedLegs {
    pub legs: Vec<Leg>,
    /// The first of them that cannot settle.
    pub index: u32,
    /// The address that called the gateway for that one. After `claimFor` it is not the leg's sender.
    pub caller: Address,
}

/// The manifest's root over a block's refusals, each with its transaction's hash and sender, and
/// from version 3 on with [its place](Ending::included_before).
pub fn refusals_root<'a>(
    refusals: impl IntoIterator<
        Item = ((TxHash, Address, Grounds, Option<&'a DeniedLegs>), Option<u32>),
    >,
) -> B256 {
    let mut hasher = Keccak256::new();
    hasher.update("kestrel/refusals/2");
    for (refusal, included_before) in refusals {
        hasher.update(postcard::to_stdvec(&refusal).expect("a refusal can be encoded"));
        included_before.into_iter().for_each(|count| hasher.update(count.to_be_bytes()));
    }
    hasher.finalize()
}

/// The manifest's digest of when the log accepted each of a block's outcomes, in their order. It is
/// zero if there are none.
pub fn acceptance_digest(times_ms: impl Iterator<Item = u64>) -> B256 {
    let bytes = Vec::from_iter(times_ms.flat_map(u64::to_be_bytes));
    if bytes.is_empty() { B256::ZERO } else { blake3::hash(&bytes).as_bytes().into() }
}
