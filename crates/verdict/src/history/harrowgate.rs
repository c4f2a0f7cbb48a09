//! What banks and the operator sent to Harrowgate, and heard from it.

use alloy_primitives::B256;
use kestrel_protocol::{Amount, BlockHash, Leg};
use serde::{Deserialize, Serialize};

use super::Time;
use crate::workload::EditKind;

/// An index into [`History::allocations`](super::History::allocations).
pub type AllocationId = u32;
/// An index into [`History::edits`](super::History::edits).
pub type EditId = u32;
/// An index into [`Setting::banks`](super::Setting::banks).
pub type BankId = u16;
/// Unix milliseconds on Harrowgate's clock.
pub type LedgerMs = u64;

/// An allocation that this run created, or tried to.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Allocation {
    /// Harrowgate's ID for it, once it is created.
    pub id: Option<B256>,
    pub owner: BankId,
    pub recipient: BankId,
    pub expires: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AllocationState {
    Offered,
    // A statement on a cluster that others have used also holds deposits, with their own names.
    #[serde(alias = "open")]
    Live,
    Closing,
    #[serde(alias = "cancelled")]
    Revoked,
    Expired,
    #[serde(alias = "claimed")]
    Spent,
}

impl AllocationState {
    /// Whether it is over for good.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Revoked | Self::Expired | Self::Spent)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edit {
    pub kind: EditKind,
    pub allocation: AllocationId,
    /// What it creates, adds or removes.
    pub units: u32,
    /// Set-up is before time 0.
    pub scheduled: Time,
    pub answer: Option<(Time, EditAnswer)>,
}

impl Edit {
    /// Whether Harrowgate took it, at once or to finish later.
    pub fn was_taken(&self) -> bool {
        matches!(self.answer, Some((_, EditAnswer::Applied(_) | EditAnswer::Delayed(_))))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum EditAnswer {
    /// With the state that it left the allocation in.
    Applied(AllocationState),
    /// It waits for holds to end, until its `closesBy` at most.
    Delayed(LedgerMs),
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpdateKind {
    Created,
    Accepted,
    AcceptanceWithdrawn,
    ToppedUp,
    Reduced,
    Revoked,
    Expired,
    Spent,
    Settled,
    Closing,
    Released,
    Restored,
    #[serde(other)]
    Other,
}

/// One line of a bank's statement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub seen: Time,
    pub seq: u64,
    pub time: LedgerMs,
    /// The line before a `restored` one, at which the numbers jump.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous: Option<u64>,
    pub kind: UpdateKind,
    #[serde(with = "alloy_serde::quantity")]
    pub amount: Amount,
    pub balance: BankBalance,
    /// The allocation and its state afterwards, if this bank owns it and this run created it.
    pub owned: Option<(AllocationId, AllocationState)>,
}

impl Update {
    /// Whether it is the next after the line with this number.
    pub fn follows(&self, seq: u64) -> bool {
        match self.kind {
            UpdateKind::Restored => self.previous == Some(seq) && self.seq > seq,
            _ => self.seq == seq + 1,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BankBalance {
    #[serde(with = "alloy_serde::quantity")]
    pub free: Amount,
    #[serde(with = "alloy_serde::quantity")]
    pub allocated: Amount,
}

impl BankBalance {
    pub fn total(self) -> Amount {
        self.free.saturating_add(self.allocated)
    }
}

/// An allocation as `harrowgate_listAllocations` showed it after the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub state: AllocationState,
    #[serde(with = "alloy_serde::quantity")]
    pub amount: Amount,
}

/// An answer to `harrowgate_getHead`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeadRead {
    pub asked: Time,
    pub answered: Time,
    pub number: u64,
    pub hash: BlockHash,
}

/// An answer to `harrowgate_getCommit`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Commit {
    #[serde(with = "alloy_serde::quantity")]
    pub number: u64,
    pub hash: BlockHash,
    pub parent_hash: BlockHash,
    pub legs: Vec<Leg>,
}
