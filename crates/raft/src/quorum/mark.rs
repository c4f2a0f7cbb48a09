//! The mark: how far a replica's disk has got, kept in memory that outlives the process.
//!
//! It is one small file on tmpfs for each replica. Losing it is always safe, and only costs the
//! replica its right to vouch at once. Trusting a stale one is not, so a mark is ignored unless it
//! is from this boot, for this member of this group, and recent.

use std::{
    fs::{self, DirBuilder, DirEntry, File},
    io::{self, ErrorKind, Read},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use alloy_primitives::{B256, keccak256};
use nix::unistd::geteuid;
use serde::{Deserialize, Serialize};

use crate::{Fatal, clock::uptime_ms, encode, types::Position};

const MEMORY: &str = "/dev/shm";
/// More than the longest record.
const FILE_BYTES: u64 = 256;
/// A mark that no process has written for this much uptime is ignored and deleted. Its replica may
/// have run on another host meanwhile, and tests and devnets leave theirs behind.
const LIFETIME_MS: u64 = 60 * 60 * 1000;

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
    /// A hash of the machine's boot ID.
    boot: B256,
}

fn folder() -> PathBuf {
    Path::new(MEMORY).join(format!("kestrel-{}", geteuid()))
}

/// Half of a file's name. It tells copies of one deployment apart, which share their identity.
fn place(data_dir: &Path) -> io::Result<String> {
    let data_dir = std::path::absolute(data_dir)?;
    // The folder itself may be missing, or a link to another disk than last time.
    let parent = data_dir.parent().and_then(|parent| parent.canonicalize().ok());
    let place = parent.zip(data_dir.file_name()).map(|(parent, name)| parent.join(name));
    Ok(format!("{:x}", keccak256(place.unwrap_or(data_dir).as_os_str().as_encoded_bytes())))
}

/// The mark in a file, whole or not, and the uptime at which it was written.
fn parse(bytes: &[u8]) -> Option<(Mark, u64)> {
    postcard::from_bytes(bytes).ok()
}

/// Deletes the marks that `is_void` picks by name and contents, unless a process holds them.
fn sweep(folder: &Path, is_void: impl Fn(&str, &[u8]) -> bool) -> io::Result<()> {
    let unless_gone = |result: io::Result<()>| match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        other => other,
    };
    let delete = |entry: DirEntry| {
        let bytes = fs::read(entry.path())?;
        if is_void(&entry.file_name().to_string_lossy(), &bytes)
            && File::open(entry.path())?.try_lock().is_ok()
        {
            fs::remove_file(entry.path())?;
        }
        Ok(())
    };
    let all = fs::read_dir(folder);
    unless_gone(all.and_then(|mut all| all.try_for_each(|entry| unless_gone(delete(entry?)))))
}

/// Erases the mark of the stopped replica in `data_dir`, as a reboot would.
pub fn erase_mark(data_dir: &Path) -> io::Result<()> {
    let place = place(data_dir)?;
    sweep(&folder(), |name, _| name.ends_with(&place))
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
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        if fs::symlink_metadata(folder)?.uid() != geteuid().as_raw() {
            return Err(io::Error::other(format!("{} is another user's", folder.display())));
        }
        let member = format!("{:x}", keccak256(encode(member)));
        let own = format!("{member}-{}", place(data_dir)?);
        let is_recent = |written_ms| uptime_ms.saturating_sub(written_ms) <= LIFETIME_MS;
        let is_old = |bytes: &[u8]| parse(bytes).is_some_and(|(_, at_ms)| !is_recent(at_ms));
        // The member must not go back to a mark that it left with another data folder.
        sweep(folder, |name, bytes| is_old(bytes) || (name.starts_with(&member) && name != own))?;
        let path = folder.join(own);
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        // Shared, since the data folder's own lock keeps a second replica out.
        file.lock_shared()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let this = Self { file, path, boot: keccak256(boot) };
        let is_whole_and_of_this_boot =
            |(mark, at_ms): &(Mark, u64)| bytes.starts_with(&this.record(mark, *at_ms));
        let mark = parse(&bytes).filter(is_whole_and_of_this_boot).map(|(mark, _)| mark);
        // This takes the file's one page, so no later write can find the memory full.
        this.file.write_all_at(&[0], FILE_BYTES - 1)?;
        Ok((this, mark))
    }

    fn record(&self, mark: &Mark, uptime_ms: u64) -> Vec<u8> {
        let mut record = [&encode(&(mark, uptime_ms))[..], self.boot.as_slice()].concat();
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
        Mark { position, is_kept_up: true }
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
    fn a_member_that_has_run_in_another_folder_does_not_return_to_its_mark() {
        let memory = tempfile::tempdir().unwrap();
        open(memory.path(), "first", "log-1").0.write(&mark(5));
        assert_eq!(open(memory.path(), "first", "log-1").1, Some(mark(5)));
        open(memory.path(), "second", "log-1");
        assert_eq!(open(memory.path(), "first", "log-1").1, None);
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
    fn a_mark_outlasts_a_leap_of_the_wall_clock() {
        let memory = tempfile::tempdir().unwrap();
        let (file, _) = open(memory.path(), "data", "log-1");
        file.write(&mark(5));
        file.file.set_modified(SystemTime::now() - Duration::from_millis(2 * LIFETIME_MS)).unwrap();
        drop(file);
        assert_eq!(open(memory.path(), "data", "log-1").1, Some(mark(5)));
    }
}
