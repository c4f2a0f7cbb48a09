//! The lock and identity file that tie a data folder to one process, node and chain.

use std::{
    fs::{self, File, TryLockError},
    path::Path,
};

use kestrel_net::{
    SetupError,
    files::{self, Access},
};
use kestrel_protocol::{BlockHash, Role};
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;
const DAMAGED: &str =
    "is damaged; move the data folder aside, and the node will copy what it needs";

#[derive(Serialize, Deserialize)]
struct IdentityFile {
    version: u32,
    name: String,
    role: Role,
    genesis: BlockHash,
}

/// Makes and locks the folder, and writes its identity file. The lock lasts as long as the
/// returned file.
pub(crate) fn claim(
    path: &Path,
    name: &str,
    role: Role,
    genesis: BlockHash,
) -> Result<File, SetupError> {
    fs::create_dir_all(path).map_err(SetupError::io(path))?;
    let lock = File::open(path).map_err(SetupError::io(path))?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => SetupError::DataDirInUse(path.into()),
        TryLockError::Error(cause) => SetupError::Io { path: path.into(), cause },
    })?;

    let identity_path = path.join("stamp.json");
    if !identity_path.exists() {
        let identity = IdentityFile { version: VERSION, name: name.into(), role, genesis };
        files::write_json(&identity_path, &identity, Access::Everyone)?;
    }
    let identity: IdentityFile =
        files::read_versioned(&identity_path, VERSION).map_err(|error| match error {
            SetupError::File { .. } => SetupError::file(&identity_path, DAMAGED),
            other => other,
        })?;
    if identity.genesis != genesis {
        let (found, expected) = (identity.genesis.to_string(), genesis.to_string());
        return Err(SetupError::OtherChain { path: path.into(), found, expected });
    }
    // A replica's folder holds its votes, so it is its own. A follower's may seed another.
    let is_replica = matches!(role, Role::Ledger | Role::Log);
    if identity.role != role || (is_replica && identity.name != name) {
        return Err(SetupError::OtherNode {
            path: path.into(),
            found: identity.name,
            expected: name.into(),
        });
    }
    Ok(lock)
}
