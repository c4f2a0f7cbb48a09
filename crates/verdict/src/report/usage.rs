//! What the cluster spent.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::machine::Machine;

#[derive(Clone, Debug, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Usage {
    /// The generator's, which is also the nodes' unless the cluster is elsewhere.
    pub machine: Machine,
    pub processes: usize,
    /// The participants whose every verifier ran only the reference executor and library cryptography.
    pub reference_participants: Vec<String>,
    /// Summed over each role's processes, from time 0 to the end of the drain.
    pub cpu_seconds_by_role: BTreeMap<String, f64>,
    /// Summed over each role's processes, at the round when that sum was highest.
    pub peak_rss_mib_by_role: BTreeMap<String, f64>,
    /// The same for PSS, from the samples, which cover only the nodes on this machine.
    pub peak_pss_mib_by_role: BTreeMap<String, f64>,
    /// The most that any one process of each role had.
    pub largest_rss_mib_by_role: BTreeMap<String, f64>,
    /// The longest that a restarted process of each role took until a round found it ready.
    pub slowest_restart_s_by_role: BTreeMap<String, f64>,
    /// The nodes whose process was replaced during the run, whatever ended it.
    pub restarted: BTreeSet<String>,
    pub samples: Vec<Sample>,
    pub blocks_discarded: u64,
    pub proofs_started: u64,
    /// Summed over the builders, like the next.
    pub wrong_predictions: u64,
    pub records_rewound: u64,
    /// By how many terms each Raft group moved on.
    pub elections: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Sample {
    pub at_s: f64,
    pub rss_mib_by_role: BTreeMap<String, f64>,
    pub pss_mib_by_role: BTreeMap<String, f64>,
    pub disk_mib_by_role: BTreeMap<String, f64>,
}
