//! An operator's extension of the lease, and the file `extension.json` that records it.
//!
//! It is given while the archive is away, so a takeover cannot learn of it there.

use std::{collections::BTreeMap, path::Path, time::Duration};

use kestrel_archive::LeaseLength;
use kestrel_net::{
    SetupError,
    files::{self, Access},
};
use kestrel_protocol::Role;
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

#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Record {
    version: u32,
    over_unix_ms: u64,
    /// Each group whose extensions are over sooner, and when.
    #[serde(default)]
    sooner_unix_ms: BTreeMap<Role, u64>,
}

impl Record {
    fn read(folder: &Path) -> Result<Self, SetupError> {
        let path = folder.join(FILE);
        match path.try_exists().map_err(|error| SetupError::file(&path, error))? {
            true => files::read_versioned(&path, VERSION),
            false => Ok(Self::default()),
        }
    }

    fn over_unix_ms(&self, group: Role) -> u64 {
        self.sooner_unix_ms.get(&group).copied().unwrap_or(self.over_unix_ms)
    }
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

    /// Call it before any replica of `groups` is told.
    pub fn record(self, folder: &Path, groups: &[Role]) -> Result<(), SetupError> {
        let earlier = Record::read(folder)?;
        let over_unix_ms = self.over_unix_ms().max(earlier.over_unix_ms);
        let of_group = |group| {
            let own = if groups.contains(&group) { self.over_unix_ms() } else { 0 };
            (group, own.max(earlier.over_unix_ms(group)))
        };
        let mut sooner_unix_ms = BTreeMap::from([Role::Ledger, Role::Log].map(of_group));
        sooner_unix_ms.retain(|_, it| *it < over_unix_ms);
        let record = Record { version: VERSION, over_unix_ms, sooner_unix_ms };
        files::write_json(&folder.join(FILE), &record, Access::Everyone)
    }

    /// When every extension of `group` that `folder` records is over, or 0 if it has none.
    pub fn all_over_unix_ms(folder: &Path, group: Role) -> Result<u64, SetupError> {
        Ok(Record::read(folder)?.over_unix_ms(group))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_extension_counts_only_for_its_groups_unless_an_earlier_release_recorded_it() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        let over =
            || [Role::Ledger, Role::Log].map(|it| Extension::all_over_unix_ms(folder, it).unwrap());
        let record = |given_ms, group| {
            Extension::new(given_ms, Duration::from_secs(10)).record(folder, &[group]).unwrap()
        };
        record(2000, Role::Log);
        assert_eq!(over(), [0, 13_000]);
        record(1000, Role::Ledger);
        assert_eq!(over(), [12_000, 13_000]);
        std::fs::write(folder.join(FILE), r#"{ "version": 1, "overUnixMs": 12000 }"#).unwrap();
        record(3000, Role::Log);
        assert_eq!(over(), [12_000, 14_000]);
    }
}
