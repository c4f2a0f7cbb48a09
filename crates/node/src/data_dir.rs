//! The lock and stamp that tie a data folder to one process, node and chain.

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
struct Stamp {
    version: u32,
    name: String,
    role: Role,
    genesis: BlockHash,
}

/// Makes, locks and stamps the folder. The lock lasts as long as the returned file.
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

    let stamp_path = path.join("stamp.json");
    if !stamp_path.exists() {
        let stamp = Stamp { version: VERSION, name: name.into(), role, genesis };
        files::write_json(&stamp_path, &stamp, Access::Everyone)?;
    }
    let stamp: Stamp =
        files::read_versioned(&stamp_path, VERSION).map_err(|error| match error {
            SetupError::File { .. } => SetupError::file(&stamp_path, DAMAGED),
            other => other,
        })?;
    if stamp.genesis != genesis {
        let (found, expected) = (stamp.genesis.to_string(), genesis.to_string());
        return Err(SetupError::OtherChain { path: path.into(), found, expected });
    }
    // A replica's folder holds its votes, so it is its own. A follower's may seed another.
    let is_replica = matches!(role, Role::Ledger | Role::Log);
    if stamp.role != role || (is_replica && stamp.name != name) {
        return Err(SetupError::OtherNode {
            path: path.into(),
            found: stamp.name,
            expected: name.into(),
        });
    }
    Ok(lock)
}
