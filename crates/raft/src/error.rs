//! Why a replica could not answer.

use serde::{Deserialize, Serialize};

/// Every variant but [`Error::InDoubt`] means that the command was not applied and never will be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("this replica is not the leader")]
    NotLeader {
        /// The name of the node that seems to lead.
        hint: Option<String>,
    },
    #[error("this replica has restarted and is still catching up")]
    Recovering,
    #[error("no leader with a quorum can be reached")]
    NoQuorum,
    #[error("too many commands are waiting to be replicated")]
    Busy,
    #[error("a command of {bytes} bytes is over the limit of {limit}")]
    TooLarge { bytes: usize, limit: usize },
    #[error("the leader changed, and the command may or may not have been applied")]
    InDoubt,
}

/// Why a replica could not start, or had to stop.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fatal {
    #[error("replication stopped: {0}")]
    Raft(String),
}
