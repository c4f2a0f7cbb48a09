//! The calls that move a running chain to a later protocol version.

use serde::{Deserialize, Serialize};

use crate::{Role, VERSION, call};

/// A protocol version that this release knows. A later one fails to decode, so a release that is too
/// old refuses the call, or stops at the Raft entry, and never applies it by its own rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct KnownVersion(u32);

impl KnownVersion {
    pub const NEWEST: Self = Self(VERSION);
}

#[derive(Debug, thiserror::Error)]
#[error("protocol version {0} needs a later release; this one knows up to {VERSION}")]
pub struct UnknownVersion(u32);

impl TryFrom<u32> for KnownVersion {
    type Error = UnknownVersion;

    fn try_from(version: u32) -> Result<Self, UnknownVersion> {
        if version <= VERSION { Ok(Self(version)) } else { Err(UnknownVersion(version)) }
    }
}

impl From<KnownVersion> for u32 {
    fn from(version: KnownVersion) -> Self {
        version.0
    }
}

/// Asks a node of any role what its release supports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSupport {}
call!(GetSupport => Support, "/node/GetSupport", &[Role::Ledger]);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Support {
    pub newest: u32,
}

/// Has a node record on its disk that it will never again run a release without this version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequireVersion {
    pub version: KnownVersion,
}
call!(RequireVersion => (), "/node/RequireVersion", &[Role::Ledger]);

/// Has the log, or the ledger, begin this version unless it has already. It is their Raft command too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activate {
    pub version: KnownVersion,
}
call!(Activate => (), "/group/Activate", &[Role::Ledger]);
