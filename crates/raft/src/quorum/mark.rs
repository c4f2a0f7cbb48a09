//! The mark: how far a replica's disk has got, kept in memory that outlives the process.
//!
//! It is one small file on tmpfs for each data folder. Losing it is always safe, and only costs the
//! replica its right to vouch at once. Trusting a stale one is not, so a mark is ignored unless it
//! is from this boot, for this member of this group, and recent.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Read},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::Duration,
};

use alloy_primitives::{B256, keccak256};
use nix::unistd::geteuid;
use serde::{Deserialize, Serialize};

use crate::{Fatal, encode, types::Position};

const MEMORY: &str = "/dev/shm";
/// More than the longest record.
const FILE_BYTES: u64 = 256;
/// A mark that no process has written for this long is ignored and deleted. Its replica may have
/// run on another host meanwhile, and tests and devnets leave theirs behind.
const LIFETIME: Duration = Duration::from_secs(60 * 60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub position: Position,
    /// False once a process has run without vouching. The mark then never lets a start vouch, and
    /// only shows what the disk has lost.
    pub is_kept_up: bool,
}

/// One replica's mark, locked for as long as its process lives.
pub struct MarkFile {
    file: File,
    path: PathBuf,
    /// A hash of the boot, the group and the member.
    owner: B256,
}

fn folder() -> PathBuf {
    Path::new(MEMORY).join(format!("kestrel-{}", geteuid()))
}

/// The name depends on nothing inside the data folder, so a start on an empty one finds it too.
fn path_in(folder: &Path, data_dir: &Path) -> io::Result<PathBuf> {
    let data_dir = std::path::absolute(data_dir)?;
    // The folder may be missing or a link to another disk, but every spelling of its place is one.
    let parent = data_dir.parent().and_then(|parent| parent.canonicalize().ok());
    let place = parent.zip(data_dir.file_name()).map(|(parent, name)| parent.join(name));
    let hash = keccak256(place.as_ref().unwrap_or(&data_dir).as_os_str().as_encoded_bytes());
    Ok(folder.join(format!("{hash:x}")))
}

/// Erases the mark of the stopped replica in `data_dir`, as a reboot would.
pub fn erase_mark(data_dir: &Path) -> io::Result<()> {
    match fs::remove_file(path_in(&folder(), data_dir)?) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Deletes the marks that have outlived their use, unless a process holds them.
fn sweep(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)?.flatten() {
        let age = entry.metadata().and_then(|file| file.modified()).map(|at| at.elapsed());
        if matches!(age, Ok(Ok(age)) if age > LIFETIME)
            && let Ok(file) = File::open(entry.path())
            && file.try_lock().is_ok()
        {
            fs::remove_file(entry.path()).ok();
        }
    }
    Ok(())
}

impl MarkFile {
    /// Opens the file for `data_dir`, and returns with it the mark that `member` left there.
    pub fn open(data_dir: &Path, member: &impl Serialize) -> io::Result<(Self, Option<Mark>)> {
        Self::open_in(&folder(), data_dir, &(kestrel_net::boot_id(), member))
    }

    fn open_in(
        folder: &Path,
        data_dir: &Path,
        owner: &impl Serialize,
    ) -> io::Result<(Self, Option<Mark>)> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        if fs::symlink_metadata(folder)?.uid() != geteuid().as_raw() {
            return Err(io::Error::other(format!("{} is another user's", folder.display())));
        }
        sweep(folder)?;
        let path = path_in(folder, data_dir)?;
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        // Shared, since the data folder's own lock keeps a second replica out.
        file.lock_shared()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let this = Self { file, path, owner: keccak256(encode(owner)) };
        let is_whole_and_ours = |mark: &Mark| bytes.starts_with(&this.record(mark));
        let mark = postcard::from_bytes(&bytes).ok().filter(is_whole_and_ours);
        // This takes the file's one page, so no later write can find the memory full.
        this.file.write_all_at(&[0], FILE_BYTES - 1)?;
        Ok((this, mark))
    }

    fn record(&self, mark: &Mark) -> Vec<u8> {
        let mut record = [&encode(mark)[..], self.owner.as_slice()].concat();
        record.extend(crc32fast::hash(&record).to_le_bytes());
        record
    }

    /// Stops the process if it fails, since no answer may outrun the mark.
    pub fn write(&self, mark: &Mark) {
        if let Err(error) = self.file.write_all_at(&self.record(mark), 0) {
            Fatal::io(&self.path, &error).stop();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;
    use crate::types::{LeaderId, LogId};

    fn mark(index: u64) -> Mark {
        let ballot = LeaderId { term: 3, node_id: 7 };
        let position = Position { ballot: Some(ballot), last: Some(LogId::new(ballot, index)) };
        Mark { position, is_kept_up: true }
    }

    fn open(folder: &Path, data_dir: &str, owner: &str) -> (MarkFile, Option<Mark>) {
        MarkFile::open_in(folder, data_dir.as_ref(), &owner).unwrap()
    }

    #[test]
    fn a_mark_is_found_only_whole_and_by_its_owner_in_its_folder() {
        let memory = tempfile::tempdir().unwrap();
        let (file, found) = open(memory.path(), "data", "log-1");
        assert_eq!(found, None);
        file.write(&mark(u64::MAX));
        file.write(&mark(5));
        assert_eq!(open(memory.path(), "./src/../data", "log-1").1, Some(mark(5)));
        assert_eq!(open(memory.path(), "data", "log-2").1, None);
        assert_eq!(open(memory.path(), "other", "log-1").1, None);
        file.file.write_all_at(&[4], 1).unwrap();
        assert_eq!(open(memory.path(), "data", "log-1").1, None);
    }

    #[test]
    fn an_old_mark_is_deleted_unless_its_process_lives() {
        let memory = tempfile::tempdir().unwrap();
        let [living, dead] = ["living", "dead"].map(|data_dir| {
            let (file, _) = open(memory.path(), data_dir, "log-1");
            file.write(&mark(5));
            file.file.set_modified(SystemTime::now() - LIFETIME * 2).unwrap();
            file
        });
        drop(dead);
        assert_eq!(open(memory.path(), "dead", "log-1").1, None);
        assert!(living.path.exists());
    }
}
