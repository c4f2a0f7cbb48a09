//! Forced recovery, on a stopped replica's folder.

use std::path::Path;

use super::AdminError;
use crate::{
    Machine,
    quorum::QuorumTracker,
    rejoin::BootId,
    store::{folder::Folder, log::Log},
};

/// How far a replica got. Of several survivors, the greatest has lost the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holding {
    pub term: u64,
    pub index: u64,
}

/// Reads how far the stopped replica in `data_dir` got.
pub fn holding<M: Machine>(data_dir: &Path) -> Result<Holding, AdminError> {
    let folder = Folder::of::<M>(data_dir);
    if !folder.is_used() {
        return Err(AdminError::Empty(data_dir.to_owned()));
    }
    let disk = folder.open()?;
    let log = Log::open(folder.wal(), QuorumTracker::new(0, BootId(0)))?;
    match log.last().max(disk.checkpoint(&disk.snapshot()).applied) {
        Some(last) if last.index > 0 => {
            Ok(Holding { term: last.leader_id.term, index: last.index })
        }
        _ => Err(AdminError::Empty(data_dir.to_owned())),
    }
}

/// Makes the stopped replica in `data_dir` bootstrap its group anew at its next start. Whatever
/// only other replicas held is lost for good, even if it was acknowledged.
pub fn force_recovery<M: Machine>(data_dir: &Path) -> Result<Holding, AdminError> {
    let holding = holding::<M>(data_dir)?;
    Folder::of::<M>(data_dir).set_forced(true)?;
    Ok(holding)
}
