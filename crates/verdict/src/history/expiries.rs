//! What clients heard of deadlines, on a chain that limits the time to settle.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{LedgerMs, Time, TxId};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TimeLimit {
    pub within_ms: u64,
    /// The number of the operator's last update before the run.
    pub updates_before: u64,
}

/// One status that had a `finalBy`, or was `expired`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DeadlineHeard {
    pub tx: TxId,
    pub final_by_ms: Option<LedgerMs>,
    /// When it arrived, if it was `expired`.
    pub expired: Option<Time>,
}

#[derive(Clone, Debug, Default)]
pub struct Expiries {
    pub heard: Vec<DeadlineHeard>,
    /// When Harrowgate committed each block, by its number.
    pub committed_ms: BTreeMap<u64, LedgerMs>,
    /// How often blocks were lost because they were late.
    pub misses: usize,
}
