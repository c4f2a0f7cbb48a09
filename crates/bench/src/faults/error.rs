//! Why a fault could not be applied, which makes the run invalid.

use std::io;

use kestrel_net::SetupError;
use kestrel_protocol::Role;

#[derive(Debug, thiserror::Error)]
pub enum FaultError {
    #[error("faults need every node's files on this machine: {0}")]
    Files(#[from] SetupError),
    #[error("faults reach only nodes that listen on loopback, and {0} does not")]
    NotLocal(String),
    #[error("{0} is not running, or does not answer on its ops port")]
    NotRunning(String),
    #[error("{0} stopped, though no fault stopped it: see its log")]
    Crashed(String),
    #[error(
        "these faults need a cluster that `kestrel bench` starts itself, or one from \
         `kestrel devnet --faults`: {0} has no fault injector"
    )]
    NoInjector(String),
    #[error("`sites.count` is {wanted}, and the cluster has {found}; see `kestrel devnet --sites`")]
    OtherSites { wanted: u32, found: usize },
    #[error("the fault at {at_s} s needs {wanted} {kind} under no other fault, and found {found}")]
    TooFew { at_s: f64, kind: String, wanted: usize, found: usize },
    #[error("the fault at {at_s} s found no {role} leader under no other fault")]
    NoLeader { at_s: f64, role: Role },
    #[error("the fault at {at_s} s found no site with both groups' leaders and the lead builder")]
    LeadersApart { at_s: f64 },
    #[error("`{0}` needs Linux")]
    NeedsLinux(crate::workload::Action),
    #[error("the workload has an upgrade, so name the new binary with --upgrade-to")]
    NoUpgrade,
    #[error("the maintenance cannot go on: {0}")]
    Maintenance(String),
    #[error("cannot {doing} {node}: {cause}")]
    Io { doing: &'static str, node: String, cause: io::Error },
}
