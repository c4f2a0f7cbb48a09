//! An operator's extension of the lease, and the file `extension.json` that records it.
//!
//! It is given while the archive is away, so a takeover cannot learn of it there.

use std::{path::Path, time::Duration};

use kestrel_archive::LeaseLength;
use kestrel_net::{
    SetupError,
    files::{self, Access},
};
use kestrel_raft::Moment;
use serde::{Deserialize, Serialize};

use super::{holding::Left, wait_for};

const FILE: &str = "extension.json";
const VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extension {
    /// By the operator's clock.
    given_unix_ms: u64,
    length: Duration,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Record {
    version: u32,
    over_unix_ms: u64,
}

impl Extension {
    pub fn new(given_unix_ms: u64, length: Duration) -> Self {
        Self { given_unix_ms, length }
    }

    /// What a replica gets. The call may have waited for it while it was frozen.
    pub(in crate::epochs) fn left(self, now: Moment) -> Left {
        let delay = Duration::from_millis(now.unix_ms.saturating_sub(self.given_unix_ms));
        let extension = self.length.min(LeaseLength::LONGEST.0).saturating_sub(delay);
        Left { extension, ..Left::default() }
    }

    /// When no replica can hold it any more, by the operator's clock.
    pub(in crate::epochs) fn over_unix_ms(self) -> u64 {
        let length = self.length.min(LeaseLength::LONGEST.0);
        self.given_unix_ms.saturating_add(wait_for(length).as_millis() as u64)
    }

    /// Call it before any replica is told.
    pub fn record(self, folder: &Path) -> Result<(), SetupError> {
        let over_unix_ms = self.over_unix_ms().max(Self::all_over_unix_ms(folder)?);
        let record = Record { version: VERSION, over_unix_ms };
        files::write_json(&folder.join(FILE), &record, Access::Everyone)
    }

    /// When every extension that `folder` records is over, or 0 if it has none.
    pub fn all_over_unix_ms(folder: &Path) -> Result<u64, SetupError> {
        let path = folder.join(FILE);
        let record = path.exists().then(|| files::read_versioned::<Record>(&path, VERSION));
        Ok(record.transpose()?.map_or(0, |it| it.over_unix_ms))
    }
}
