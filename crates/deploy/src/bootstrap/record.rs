//! The deployment's `bootstrap.json`.

use std::{collections::BTreeSet, path::Path};

use kestrel_net::files::{self, Access};
use kestrel_raft::{BackupId, Identity};
use kestrel_retention::epochs::{Epoch, Timeline};
use serde::{Deserialize, Serialize};

pub const FILE: &str = "bootstrap.json";
const VERSION: u32 = 1;

/// How far the chain has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Record {
    New,
    /// Written before an epoch is claimed or either group is told, so that an interrupted command
    /// can be finished and no generation is given out twice.
    Starting {
        identity: Identity,
        from: Option<BackupId>,
    },
    Started(Identity),
}

#[derive(Serialize, Deserialize)]
struct RecordFile {
    version: u32,
    chain: Record,
    /// The last epoch that was claimed from this folder.
    #[serde(default)]
    epoch: u64,
    /// The histories that it began.
    #[serde(default)]
    histories: BTreeSet<Timeline>,
    /// The replicas that were replaced or removed from this folder, and have not been added again.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    retired: BTreeSet<String>,
}

fn read_file(folder: &Path) -> anyhow::Result<Option<RecordFile>> {
    let path = folder.join(FILE);
    Ok(path.exists().then(|| files::read_versioned(&path, VERSION)).transpose()?)
}

fn write_file(folder: &Path, file: &RecordFile) -> anyhow::Result<()> {
    Ok(files::write_json(&folder.join(FILE), file, Access::Everyone)?)
}

impl Record {
    /// None for a deployment from before the file existed.
    pub fn read(folder: &Path) -> anyhow::Result<Option<Self>> {
        Ok(read_file(folder)?.map(|file| file.chain))
    }

    pub fn write(self, folder: &Path) -> anyhow::Result<()> {
        let (epoch, histories) = (last_epoch(folder)?, last_begun(folder)?);
        let retired = retired(folder)?;
        write_file(folder, &RecordFile { version: VERSION, chain: self, epoch, histories, retired })
    }

    /// The highest generation that it has given out.
    pub fn generation(self) -> Option<u64> {
        match self {
            Self::New => None,
            Self::Starting { identity, .. } | Self::Started(identity) => Some(identity.generation),
        }
    }
}

pub fn last_epoch(folder: &Path) -> anyhow::Result<u64> {
    Ok(read_file(folder)?.map_or(0, |file| file.epoch))
}

pub fn last_begun(folder: &Path) -> anyhow::Result<BTreeSet<Timeline>> {
    Ok(read_file(folder)?.map(|file| file.histories).unwrap_or_default())
}

/// Keeps `epoch` from being given again, even if the archive goes back to an old copy.
pub fn note_epoch(folder: &Path, epoch: &Epoch) -> anyhow::Result<()> {
    let Some(file) = read_file(folder)? else { return Ok(()) };
    write_file(folder, &RecordFile { epoch: epoch.number, histories: epoch.begins.clone(), ..file })
}

pub fn retired(folder: &Path) -> anyhow::Result<BTreeSet<String>> {
    Ok(read_file(folder)?.map(|file| file.retired).unwrap_or_default())
}

/// Keeps a restore from giving `old` its vote back, since no backup says who had one.
pub fn note_members(folder: &Path, old: Option<&str>, new: Option<&str>) -> anyhow::Result<()> {
    let Some(mut file) = read_file(folder)? else { return Ok(()) };
    file.retired.retain(|name| Some(name.as_str()) != new);
    file.retired.extend(old.map(str::to_owned));
    write_file(folder, &file)
}
