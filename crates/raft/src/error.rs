//! Why a replica could not answer.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use kestrel_net::CallError;
use kestrel_node::Alarm;
use kestrel_protocol::BlockHash;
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

impl From<Error> for CallError {
    fn from(error: Error) -> Self {
        match error {
            Error::NotLeader { hint } => Self::NotLeader { hint },
            Error::InDoubt => Self::InDoubt(error.to_string()),
            Error::TooLarge { .. } => Self::Invalid(error.to_string()),
            Error::Recovering | Error::NoQuorum | Error::Busy => {
                Self::Unavailable(error.to_string())
            }
        }
    }
}

/// Why a replica could not start, or had to stop.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fatal {
    #[error("the disk that holds {path} is full: free some space and start the node again")]
    DiskFull { path: PathBuf },
    #[error("cannot use {path}: {cause}")]
    Disk { path: PathBuf, cause: String },
    #[error(
        "{path} is damaged ({cause}): move this node's data folder aside and start it again, \
         and it will copy everything from the other replicas"
    )]
    Damaged { path: PathBuf, cause: String },
    #[error("{path} has {what} format {found}, but this version reads only format {known}")]
    Format { path: PathBuf, what: &'static str, found: u32, known: u32 },
    #[error("entry {index} is of a version that needs a later release: install one")]
    UnknownCommand { index: u64 },
    #[error("stopped with the alarm {0}")]
    Alarm(Alarm),
    #[error("{path} is from another chain: its genesis is {found}, not {expected}")]
    OtherChain { path: PathBuf, found: BlockHash, expected: BlockHash },
    #[error("replication stopped: {0}")]
    Raft(String),
}

impl Fatal {
    pub(crate) fn io(path: &Path, error: &io::Error) -> Self {
        let (path, cause) = (path.to_owned(), error.to_string());
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                Self::DiskFull { path }
            }
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof => Self::Damaged { path, cause },
            _ => Self::Disk { path, cause },
        }
    }

    pub(crate) fn damaged(path: &Path, cause: impl ToString) -> Self {
        Self::Damaged { path: path.to_owned(), cause: cause.to_string() }
    }

    pub(crate) fn raft(cause: impl ToString) -> Self {
        Self::Raft(cause.to_string())
    }

    /// Ends the process. A replica whose disk has failed may not take one more step, and the
    /// machine that was reading it has no way to back out of half a command.
    pub(crate) fn stop(self) -> ! {
        tracing::error!("{self}");
        kestrel_node::output::fail(&self.to_string(), 1)
    }
}
