//! The mark: how far a replica's disk has got, kept in memory that outlives the process.
//!
//! It is one small file on tmpfs for each data folder. Losing it is always safe, and only costs the
//! replica its right to vouch at once. A mark is ignored unless it is from this boot and for this
//! member of this group. Whether the member has since run elsewhere, only its peers can tell: see
//! `incarnations`. A mark that is deleted under a running replica is made again by `keeper`.

use std::{
    ffi::OsStr,
    fs::{self, DirEntry, File},
    io::{self, ErrorKind, Read},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
};

use alloy_primitives::{B256, keccak256};
use kestrel_net::memory;
use serde::{Deserialize, Serialize};

use crate::{Fatal, clock::uptime_ms, encode, rejoin::BootId, types::Position};

const FORMAT: u32 = 1;
/// More than the longest record. The data folder's path follows.
const RECORD_BYTES: usize = 256;
/// Tests and devnets leave their marks behind, so one whose data folder is gone is deleted once no
/// process has written it for this much uptime. No safety depends on that.
const LIFETIME_MS: u64 = 60 * 60 * 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub position: Position,
    /// `None` once a process has run without vouching. The mark then never lets a start vouch, and
    /// only shows what the disk has lost.
    pub incarnation: Option<BootId>,
}

/// One replica's mark, locked for as long as its process lives.
pub struct MarkFile {
    file: File,
    path: PathBuf,
    /// A hash of the member and of the machine's boot ID.
    owner: B256,
}

fn folder() -> PathBuf {
    memory::folder("marks", FORMAT)
}

fn file_name(data_dir: &Path) -> io::Result<String> {
    let data_dir = std::path::absolute(data_dir)?;
    // The folder itself may be missing, or a link to another disk than last time.
    let parent = data_dir.parent().and_then(|parent| parent.canonicalize().ok());
    let place = parent.zip(data_dir.file_name()).map(|(parent, name)| parent.join(name));
    Ok(format!("{:x}", keccak256(place.unwrap_or(data_dir).as_os_str().as_encoded_bytes())))
}

/// Where the replica in `data_dir` keeps its mark.
pub fn mark_path(data_dir: &Path) -> io::Result<PathBuf> {
    Ok(folder().join(file_name(data_dir)?))
}

/// The mark in a file, whole or not, and the uptime at which it was written.
fn parse(bytes: &[u8]) -> Option<(Mark, u64)> {
    postcard::from_bytes(bytes).ok()
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

/// Deletes the marks that have outlived [`LIFETIME_MS`], unless a replica may still want them.
fn sweep(folder: &Path, uptime_ms: u64) -> io::Result<()> {
    let delete = |entry: DirEntry| {
        let bytes = fs::read(entry.path())?;
        let data_dir = Path::new(OsStr::from_bytes(bytes.get(RECORD_BYTES..).unwrap_or_default()));
        let written_ms = parse(&bytes).map(|(_, at_ms)| at_ms);
        if written_ms.is_some_and(|at_ms| uptime_ms.saturating_sub(at_ms) > LIFETIME_MS)
            && !data_dir.exists()
            && File::open(entry.path())?.try_lock().is_ok()
        {
            fs::remove_file(entry.path())?;
        }
        Ok(())
    };
    fs::read_dir(folder)?.try_for_each(|entry| unless_gone(delete(entry?)))
}

/// Erases the mark of the stopped replica in `data_dir`, as a reboot would.
pub fn erase_mark(data_dir: &Path) -> io::Result<()> {
    unless_gone(fs::remove_file(mark_path(data_dir)?))
}

impl MarkFile {
    /// Opens the file for `data_dir`, and returns with it the mark that `member` left there.
    pub fn open(data_dir: &Path, member: &impl Serialize) -> io::Result<(Self, Option<Mark>)> {
        Self::open_in(&folder(), data_dir, member, kestrel_net::boot_id(), uptime_ms())
    }

    fn open_in(
        folder: &Path,
        data_dir: &Path,
        member: &impl Serialize,
        boot: &str,
        uptime_ms: u64,
    ) -> io::Result<(Self, Option<Mark>)> {
        memory::make(folder)?;
        sweep(folder, uptime_ms)?;
        let path = folder.join(file_name(data_dir)?);
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        // Shared, since the data folder's own lock keeps a second replica out.
        file.lock_shared()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let this = Self { file, path, owner: keccak256(encode(&(member, boot))) };
        let is_whole_and_own =
            |(mark, at_ms): &(Mark, u64)| bytes.starts_with(&this.record(mark, *at_ms));
        let mark = parse(&bytes).filter(is_whole_and_own).map(|(mark, _)| mark);
        // This takes the file's one page, so no later write can find the memory full.
        let place = std::path::absolute(data_dir)?.into_os_string();
        this.file.write_all_at(place.as_bytes(), RECORD_BYTES as u64)?;
        this.file.set_len((RECORD_BYTES + place.len()) as u64)?;
        Ok((this, mark))
    }

    /// Whether the next start would find this very file.
    pub fn is_in_place(&self) -> bool {
        let inode = |found: io::Result<fs::Metadata>| found.ok().map(|it| (it.dev(), it.ino()));
        inode(self.path.metadata()) == inode(self.file.metadata())
    }

    /// Empties a file that is no longer kept up, in case it was only moved and is put back.
    pub fn void(self) {
        if !self.is_in_place() {
            self.file.set_len(0).unwrap_or_else(|error| Fatal::io(&self.path, &error).stop());
        }
    }

    fn record(&self, mark: &Mark, uptime_ms: u64) -> Vec<u8> {
        let mut record = [&encode(&(mark, uptime_ms))[..], self.owner.as_slice()].concat();
        record.extend(crc32fast::hash(&record).to_le_bytes());
        record
    }

    /// Stops the process if it fails, since no answer may outrun the mark.
    pub fn write(&self, mark: &Mark) {
        if let Err(error) = self.file.write_all_at(&self.record(mark, uptime_ms()), 0) {
            Fatal::io(&self.path, &error).stop();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;
    use crate::types::{LeaderId, LogId};

    fn mark(index: u64) -> Mark {
        let ballot = LeaderId { term: 3, node_id: 7 };
        let position = Position { ballot: Some(ballot), last: Some(LogId::new(ballot, index)) };
        Mark { position, incarnation: Some(BootId(u128::MAX)) }
    }

    fn open(folder: &Path, data_dir: &str, member: &str) -> (MarkFile, Option<Mark>) {
        MarkFile::open_in(folder, data_dir.as_ref(), &member, "boot", uptime_ms()).unwrap()
    }

    #[test]
    fn a_mark_is_found_only_whole_and_by_its_member_in_its_folder_and_boot() {
        let memory = tempfile::tempdir().unwrap();
        let (file, found) = open(memory.path(), "data", "log-1");
        assert_eq!(found, None);
        file.write(&mark(u64::MAX));
        file.write(&mark(5));
        assert_eq!(open(memory.path(), "./src/../data", "log-1").1, Some(mark(5)));
        assert_eq!(open(memory.path(), "data", "log-2").1, None);
        assert_eq!(open(memory.path(), "other", "log-1").1, None);
        let rebooted = MarkFile::open_in(memory.path(), "data".as_ref(), &"log-1", "next", 0);
        assert_eq!(rebooted.unwrap().1, None);
        file.file.write_all_at(&[4], 1).unwrap();
        assert_eq!(open(memory.path(), "data", "log-1").1, None);
    }

    #[test]
    fn copies_of_one_deployment_keep_their_own_marks() {
        let memory = tempfile::tempdir().unwrap();
        open(memory.path(), "first", "log-1").0.write(&mark(5));
        open(memory.path(), "second", "log-1").0.write(&mark(6));
        assert_eq!(open(memory.path(), "first", "log-1").1, Some(mark(5)));
    }

    #[test]
    fn an_old_mark_is_deleted_unless_its_process_lives() {
        let memory = tempfile::tempdir().unwrap();
        let [living, dead] = ["living", "dead"].map(|data_dir| {
            let (file, _) = open(memory.path(), data_dir, data_dir);
            file.write(&mark(5));
            file
        });
        drop(dead);
        let later = uptime_ms() + LIFETIME_MS + 1;
        let found = MarkFile::open_in(memory.path(), "dead".as_ref(), &"dead", "boot", later);
        assert_eq!(found.unwrap().1, None);
        assert!(living.path.exists());
    }

    #[test]
    fn a_replica_that_was_stopped_for_hours_finds_its_mark() {
        let [memory, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open = |at_ms| MarkFile::open_in(memory.path(), data.path(), &"log-1", "boot", at_ms);
        open(uptime_ms()).unwrap().0.write(&mark(5));
        assert_eq!(open(uptime_ms() + 2 * LIFETIME_MS).unwrap().1, Some(mark(5)));
    }

    #[test]
    fn a_mark_outlasts_a_leap_of_the_wall_clock() {
        let memory = tempfile::tempdir().unwrap();
        let (file, _) = open(memory.path(), "data", "log-1");
        file.write(&mark(5));
        file.file.set_modified(SystemTime::now() - Duration::from_millis(2 * LIFETIME_MS)).unwrap();
        drop(file);
        assert_eq!(open(memory.path(), "data", "log-1").1, Some(mark(5)));
    }
}
