//! Why a call failed, and why a node could not start.

use std::{io, net::SocketAddr, path::PathBuf};

use serde::{Deserialize, Serialize};

/// Why a call has no reply. Handlers return these too, and the caller gets them unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    /// Not applied. `hint` names the node that this replica takes for the leader.
    #[error("not the leader")]
    NotLeader { hint: Option<String> },
    /// Not applied. Another node, or this one later, may serve it.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// It may have been applied, or may yet be.
    #[error("outcome unknown: {0}")]
    InDoubt(String),
    /// Not applied: the caller's role may not make this call.
    #[error("denied: {0}")]
    Denied(String),
    /// Not applied, and asking again will not help.
    #[error("invalid request: {0}")]
    Invalid(String),
}

impl CallError {
    pub fn may_have_applied(&self) -> bool {
        matches!(self, Self::InDoubt(_))
    }
}

/// A mistake in a node's files or surroundings.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("{}: has format version {found}, and this release reads version {known}", path.display())]
    Version { path: PathBuf, found: u32, known: u32 },
    #[error("port {} is taken: another program listens on {address} (`{key}`)", address.port())]
    PortTaken { address: SocketAddr, key: &'static str },
    #[error("cannot listen on {address} (`{key}`): {cause}")]
    Listen { address: SocketAddr, key: &'static str, cause: io::Error },
    #[error("the data folder {} is in use by another process", .0.display())]
    DataDirInUse(PathBuf),
    #[error("the data folder {} is from another chain: its genesis is {found}, not {expected}", path.display())]
    OtherChain { path: PathBuf, found: String, expected: String },
    #[error("the data folder {} belongs to {found}, not to {expected}", path.display())]
    OtherNode { path: PathBuf, found: String, expected: String },
    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("cannot use the certificate and key: {0}")]
    Tls(String),
    #[error("this node's config has no [public] section")]
    NoPublicListener,
    #[error("cannot start a thread: {0}")]
    Thread(std::io::Error),
}

impl SetupError {
    pub fn io(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::Io { path: path.into(), cause }
    }

    pub fn file(path: impl Into<PathBuf>, problem: impl ToString) -> Self {
        Self::File { path: path.into(), problem: problem.to_string() }
    }
}
