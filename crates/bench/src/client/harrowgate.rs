//! Harrowgate's replies, as far as the generator reads them.

use alloy_primitives::B256;
use kestrel_protocol::{Amount, BlockHash};
use serde::{Deserialize, de::IgnoredAny};

use crate::history::{AllocationState, BankBalance, UpdateKind};

#[derive(Deserialize)]
pub struct Head {
    #[serde(with = "alloy_serde::quantity")]
    pub number: u64,
    pub hash: BlockHash,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct AllocationReply {
    pub id: B256,
    pub state: AllocationState,
    #[serde(with = "alloy_serde::quantity")]
    pub amount: Amount,
    #[serde(default)]
    pub pending: Pending,
    #[serde(default, with = "alloy_serde::quantity::opt")]
    pub closes_by: Option<u64>,
}

/// Which edits wait for holds.
#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Pending {
    pub reduce: Option<IgnoredAny>,
}

#[derive(Deserialize)]
pub struct AllocationPage {
    pub allocations: Vec<AllocationReply>,
    pub cursor: Option<serde_json::Value>,
}

#[derive(Deserialize)]
pub struct UpdateReply {
    #[serde(with = "alloy_serde::quantity")]
    pub seq: u64,
    #[serde(with = "alloy_serde::quantity")]
    pub time: u64,
    #[serde(default, with = "alloy_serde::quantity::opt")]
    pub previous: Option<u64>,
    pub kind: UpdateKind,
    #[serde(with = "alloy_serde::quantity")]
    pub amount: Amount,
    #[serde(with = "alloy_serde::quantity")]
    free: Amount,
    #[serde(with = "alloy_serde::quantity")]
    allocated: Amount,
    pub id: Option<B256>,
    pub owner: Option<Box<str>>,
    pub state: Option<AllocationState>,
}

impl UpdateReply {
    pub fn balance(&self) -> BankBalance {
        BankBalance { free: self.free, allocated: self.allocated }
    }
}

#[derive(Deserialize)]
pub struct UpdatePage {
    pub updates: Vec<UpdateReply>,
    #[serde(with = "alloy_serde::quantity")]
    pub last: u64,
}
