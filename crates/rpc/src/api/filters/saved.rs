//! Keeps a filter across a restart. Stock clients give up on a filter that is gone, or install
//! another at the head, and either way miss what happened while the node was down.
//!
//! Each has a file in memory, which holds what it matches. The name says where it has got to, so a
//! poll costs one rename, and waits for nothing. Only this says exactly where a filter is, since a disk
//! may come back older than its node left it.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use alloy_primitives::{U128, keccak256};
use alloy_rpc_types_eth::Filter;
use kestrel_admission::Client;
use kestrel_net::{boot_id, memory};
use kestrel_node::Node;
use nix::sys::statvfs::statvfs;
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;
/// A start deletes any node's folder that has not changed for this long. That only ends filters.
const LIFETIME: Duration = Duration::from_secs(60 * 60);

/// One node's folder, for one boot.
pub struct Folder(PathBuf);

/// What never changes in a filter.
#[derive(Clone, Serialize, Deserialize)]
pub struct Terms {
    pub id: U128,
    /// Whose share it counts against.
    pub client: Client,
    /// Only a filter of logs has this.
    pub logs: Option<Box<Filter>>,
    /// A run before a reboot may have given it the logs of the blocks before this one.
    pub unsure_before: u64,
}

/// Where a filter has got to.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The first block that it has not been given.
    pub next: u64,
    /// Whether any poll has had changes.
    pub has_given: bool,
    /// Blocks before `next` are known to have outlasted this recovery. A later one may have undone them.
    pub recovery: u64,
}

pub struct Cursor {
    place: Place,
    /// Its file's path, up to the place.
    stem: Option<PathBuf>,
    is_in_doubt: bool,
}

impl Folder {
    pub fn open(node: &Node) -> io::Result<Self> {
        let (all, data_dir) =
            (memory::folder("filters", FORMAT), std::path::absolute(&node.data_dir)?);
        memory::make(&all)?;
        for folder in fs::read_dir(&all)?.flatten() {
            let changed_at = folder.metadata().and_then(|it| it.modified());
            if changed_at.is_ok_and(|at| at.elapsed().is_ok_and(|age| age > LIFETIME)) {
                fs::remove_dir_all(folder.path()).ok();
            }
        }
        let place = data_dir.as_os_str().as_encoded_bytes();
        let owner = [&node.genesis.hash[..], node.name.as_bytes(), boot_id().as_bytes(), place];
        Ok(Self(all.join(format!("{:x}", keccak256(owner.concat())))))
    }

    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    pub fn save(&self, terms: &Terms, place: Place) -> io::Result<Cursor> {
        self.0.parent().map_or(Ok(()), memory::make)?;
        fs::create_dir_all(&self.0)?;
        let room = statvfs(&self.0)?;
        let (blocks, files) = (room.blocks_available(), room.files_available());
        if !(is_half_free(blocks, room.blocks()) && is_half_free(files, room.files())) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let stem = self.0.join(format!("{:#x}", terms.id));
        let written = fs::write(file(&stem, place), serde_json::to_vec(terms)?);
        written.inspect_err(|_| _ = fs::remove_file(file(&stem, place)))?;
        Ok(Cursor { place, stem: Some(stem), is_in_doubt: false })
    }

    /// It deletes what it cannot read.
    pub fn load(&self) -> impl Iterator<Item = (Terms, Cursor)> {
        let read = |path: &Path| {
            let mut parts = path.extension()?.to_str()?.split('-');
            let place = Place {
                next: parts.next()?.parse().ok()?,
                has_given: parts.next()?.parse().ok()?,
                recovery: parts.next()?.parse().ok()?,
            };
            let terms = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
            Some((terms, Cursor { place, stem: Some(path.with_extension("")), is_in_doubt: false }))
        };
        fs::read_dir(&self.0).into_iter().flatten().flatten().filter_map(move |entry| {
            read(&entry.path()).or_else(|| fs::remove_file(entry.path()).ok().and(None))
        })
    }
}

/// Filters leave the other half to the replicas' marks, and to other programs. A total of 0 is no limit.
fn is_half_free<Count: Into<u64>>(free: Count, total: Count) -> bool {
    free.into() >= total.into().div_ceil(2)
}

fn file(stem: &Path, Place { next, has_given, recovery }: Place) -> PathBuf {
    stem.with_extension(format!("{next}-{has_given}-{recovery}"))
}

impl Cursor {
    /// One that ends with the process.
    pub fn unsaved(place: Place) -> Self {
        Self { place, stem: None, is_in_doubt: false }
    }

    pub fn is_saved(&self) -> bool {
        self.stem.is_some()
    }

    pub fn place(&self) -> Place {
        self.place
    }

    pub fn move_to(&mut self, place: Place) {
        self.rename(place, false);
    }

    /// Until it next moves, its client may or may not have been given more. A restart then ends it.
    pub fn put_in_doubt(&mut self) {
        self.rename(self.place, true);
    }

    fn rename(&mut self, place: Place, is_in_doubt: bool) {
        let before = self.file();
        (self.place, self.is_in_doubt) = (place, is_in_doubt);
        if let Some((before, after)) = before.zip(self.file()).filter(|(a, b)| a != b)
            && let Err(error) = fs::rename(&before, after)
        {
            tracing::warn!(%error, "a filter may not outlast a restart");
            fs::remove_file(before).ok();
            self.stem = None;
        }
    }

    fn file(&self) -> Option<PathBuf> {
        let stem = self.stem.as_ref()?;
        Some(if self.is_in_doubt { stem.with_extension("unknown") } else { file(stem, self.place) })
    }

    pub fn delete_file(&mut self) {
        self.file().map(fs::remove_file);
        self.stem = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filters_take_no_more_than_half_of_a_file_system_that_has_a_limit() {
        assert!(is_half_free(8_192u64, 16_384) && !is_half_free(8_191u64, 16_384));
        assert!(!is_half_free(0u64, 1) && is_half_free(0u64, 0));
    }
}
