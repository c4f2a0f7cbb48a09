//! Forced recovery, on a stopped replica's folder.

use std::{fmt, path::Path};

use kestrel_net::SetupError;
use kestrel_node::{Alarm, data_dir};
use serde::{Deserialize, Serialize};

use super::AdminError;
use crate::{
    Bytes, Fatal, Identity, Machine, Table, forced,
    order::{Moment, Order},
    quorum::QuorumTracker,
    rejoin::BootId,
    store::{disk::fatal, folder::Folder, log::Log},
    types::LogId,
};

/// How far a replica got. Of several survivors, the greatest has lost the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holding {
    pub term: u64,
    pub index: u64,
}

impl From<LogId> for Holding {
    fn from(entry: LogId) -> Self {
        Self { term: entry.leader_id.term, index: entry.index }
    }
}

impl fmt::Display for Holding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "term {}, entry {}", self.term, self.index)
    }
}

/// The data that a forced recovery would go on from.
#[derive(Clone, Copy, Debug)]
pub struct Survivor {
    pub holding: Holding,
    /// None in a folder of release 0.1.0, or one that waits for `kestrel bootstrap`.
    pub identity: Option<Identity>,
    /// The group's time at the last entry that it has applied.
    pub time_ms: u64,
}

impl Survivor {
    /// As [`Replica::forced_s`](crate::Replica::forced_s).
    pub fn forced_s(&self) -> u64 {
        forced::unix_s(self.holding.term)
    }
}

/// Reads how far the stopped replica in `data_dir` got, and changes nothing.
pub fn survivor<M: Machine>(data_dir: &Path) -> Result<Survivor, AdminError> {
    let folder = Folder::of::<M>(data_dir);
    if !folder.is_used() {
        return Err(AdminError::Empty(data_dir.to_owned()));
    }
    let _lock = match data_dir::lock(data_dir) {
        Err(SetupError::DataDirInUse(_)) => Err(fatal(data_dir, kestrel_disk::Error::InUse))?,
        locked => locked?,
    };
    let (last, time_ms) = folder.with_twin(|twin| {
        let disk = twin.open()?;
        let log = Log::open(twin.wal(), QuorumTracker::new(0, BootId(0)))?;
        let checkpoint = disk.checkpoint(&disk.snapshot());
        Ok((log.last().max(checkpoint.applied), checkpoint.now_ms))
    })?;
    match last {
        Some(last) if last.index > 0 => {
            Ok(Survivor { holding: last.into(), identity: folder.identity()?, time_ms })
        }
        _ => Err(AdminError::Empty(data_dir.to_owned())),
    }
}

/// Makes the stopped replica in `data_dir` bootstrap its group anew, once the others run on empty
/// folders. The group goes on without whatever only they held. It lifts any alarm.
pub fn force_recovery<M: Machine>(data_dir: &Path) -> Result<Holding, AdminError> {
    let holding = survivor::<M>(data_dir)?.holding;
    let folder = Folder::of::<M>(data_dir);
    // A restored backup has no other way to start.
    if !folder.is_forced()? || folder.order()?.is_some() {
        folder.set_order(Some(Order::Given(Moment::now())))?;
    }
    Alarm::clear(data_dir).map_err(|error| Fatal::io(data_dir, &error))?;
    Ok(holding)
}

/// Adds rows, in the order of their keys, to a stopped replica. Only a test that ages a chain may.
#[doc(hidden)]
pub fn add_rows<M: Machine>(
    data_dir: &Path,
    table: Table,
    rows: impl Iterator<Item = (Bytes, Bytes)>,
) -> Result<(), AdminError> {
    let _lock = data_dir::lock(data_dir)?;
    let disk = Folder::of::<M>(data_dir).open()?;
    Ok(disk.ingest(disk.schema.place(table), rows)?)
}
