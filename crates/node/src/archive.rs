//! Which folder of the archive a node uses.
//!
//! A chain's folder and its `history` have [marks](kestrel_archive::Move) of their own, since an rpc
//! node's keys may be limited to the second.

use std::time::Duration;

use kestrel_archive::{Archive, Error};
use kestrel_protocol::{BlockHash, Role};

use crate::Node;

/// The most that a restore from the archive loses without being told to.
pub const RESTORE_LOSS: Duration = Duration::from_secs(10);
/// The rpc nodes' part of a chain's folder.
pub const HISTORY: &str = "history";

pub fn chain_folder(genesis: BlockHash) -> String {
    format!("{genesis:x}")
}

pub fn folder_of(role: Role, genesis: BlockHash) -> String {
    match role {
        Role::Rpc => format!("{}/{HISTORY}", chain_folder(genesis)),
        _ => chain_folder(genesis),
    }
}

impl Node {
    /// Its role's folder of the archive, if it has one. All callers share what has been learnt of
    /// moves, so that none of them goes back to a place that has been given up.
    pub fn open_archive(&self) -> Result<Option<Archive>, Error> {
        let Some(settings) = &self.archive else { return Ok(None) };
        let open = || Archive::follow(settings, &folder_of(self.role, self.genesis.hash));
        self.opened_archive.get_or_init(open).clone().map(Some)
    }
}
