//! A record of what a data folder's syncs have made durable, and the power cut that drops the rest.
//!
//! The data folder itself stands for the page cache. The record is a folder of its own, so it
//! outlives a killed process, as the page cache does.
//!
//! - A file keeps the bytes that it had at its last sync. What was added since is lost.
//! - The bytes that a failed sync should have written become zeros, whatever was synced later.
//! - A folder keeps the names that it had at its last sync, so an unsynced rename or deletion is
//!   undone. A file's first sync also keeps its name, as on ext4, XFS and btrfs.
//!
//! Only syncs are seen, and not writes. So bytes that are overwritten or cut off after their sync
//! stay changed, which a real disk may also do. The stores only ever append.

use std::{
    collections::{BTreeMap, HashSet},
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant, UNIX_EPOCH},
};

use nix::unistd::{Whence, lseek};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// How often files are let go of that no durable name leads to any more.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
const DESCRIPTOR_WAIT: Duration = Duration::from_millis(10);
const PAGE_BYTES: u64 = 4096;

/// Names a file or a folder, and no later one that gets its inode.
type Id = String;

fn id(metadata: &Metadata) -> Id {
    let born = metadata.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    format!("{}-{}", metadata.ino(), born.unwrap_or_default().as_nanos())
}

/// A folder's durable names.
type Names = BTreeMap<String, Id>;

/// A file's durable bytes.
#[derive(Default, Serialize, Deserialize)]
struct Contents {
    size: u64,
    /// From here to `size` it is all zeros, as in a file that was given its size in advance.
    written: u64,
    lost: Vec<Range<u64>>,
}

/// In the record, `ID.names` and `ID.contents` hold those, and `ID.file` is a hard link.
pub struct Durable {
    data: PathBuf,
    record: PathBuf,
    /// When it was last swept. It is held while the record is read or changed.
    swept: Mutex<Instant>,
}

impl Durable {
    /// A data folder that the record does not know, such as a copy, counts as wholly synced. So
    /// does one that returns after another has been used, since the record is of one folder only.
    pub fn open(data: &Path, record: &Path) -> io::Result<Self> {
        fs::create_dir_all(record)?;
        let (data, record) = (resolve(data)?, record.to_owned());
        let durable = Self { data, record, swept: Instant::now().into() };
        if !durable.data.exists() || !durable.path(&durable.root()?, "names").exists() {
            durable.forget()?;
            if durable.data.exists() {
                durable.note_tree(&durable.data)?;
            }
        }
        Ok(durable)
    }

    /// Empties the record in one step, since half of one would describe no disk.
    fn forget(&self) -> io::Result<()> {
        let old = self.record.with_extension("old");
        unless_gone(fs::remove_dir_all(&old))?;
        fs::rename(&self.record, &old)?;
        fs::create_dir(&self.record)?;
        fs::remove_dir_all(old)
    }

    pub fn data(&self) -> &Path {
        &self.data
    }

    /// Records a sync of the open file or folder that `handle` links to.
    pub fn note_sync(&self, handle: &Path, succeeds: bool) -> io::Result<()> {
        let mut swept = self.swept.lock();
        loop {
            match self.try_note_sync(handle, succeeds) {
                // A real sync needs no descriptor, so the lack of one must not fail it.
                Err(error) if error.raw_os_error() == Some(libc::EMFILE) => {
                    std::thread::sleep(DESCRIPTOR_WAIT);
                }
                noted => break noted?,
            }
        }
        if swept.elapsed() >= SWEEP_INTERVAL {
            *swept = Instant::now();
            // The next sweep takes whatever this one leaves.
            self.sweep().ok();
        }
        Ok(())
    }

    fn try_note_sync(&self, handle: &Path, succeeds: bool) -> io::Result<()> {
        let (path, metadata) = (fs::read_link(handle)?, fs::metadata(handle)?);
        if !path.starts_with(&self.data) {
            return Ok(());
        }
        if metadata.is_dir() {
            return if succeeds { self.note_names(handle) } else { Ok(()) };
        }
        if succeeds && !self.path(&id(&metadata), "file").exists() {
            unless_gone(self.note_first_name(&path))?;
        }
        self.note_contents(handle, succeeds)
    }

    fn note_tree(&self, folder: &Path) -> io::Result<()> {
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if path.is_dir() { self.note_tree(&path) } else { self.note_contents(&path, true) }?;
        }
        self.note_names(folder)
    }

    fn note_contents(&self, path: &Path, succeeds: bool) -> io::Result<()> {
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        let (id, size) = (id(&metadata), metadata.len());
        let written = written_bytes(&file, size)?;
        let mut contents: Contents = self.read(&id, "contents")?;
        // A file that was lost from its start, and is synced again, has been written afresh.
        contents.lost.retain(|lost| lost.start > 0 && lost.start < written);
        if !succeeds && contents.written < written {
            contents.lost.push(contents.written..written);
        }
        self.write(&id, "contents", &Contents { size, written, ..contents })
    }

    fn note_names(&self, folder: &Path) -> io::Result<()> {
        let mut names = Names::new();
        for entry in fs::read_dir(folder)? {
            unless_gone(self.add_name(&mut names, &entry?.path()))?;
        }
        self.write(&id(&fs::metadata(folder)?), "names", &names)
    }

    fn note_first_name(&self, file: &Path) -> io::Result<()> {
        let folder = id(&fs::metadata(file.parent().unwrap_or(file))?);
        let mut names = self.read(&folder, "names")?;
        self.add_name(&mut names, file)?;
        self.write(&folder, "names", &names)
    }

    fn add_name(&self, names: &mut Names, path: &Path) -> io::Result<()> {
        let mut metadata = fs::metadata(path)?;
        if metadata.is_file() && !self.path(&id(&metadata), "file").exists() {
            // The name may lead to another file by now, so the link says which one it holds.
            let link = self.record.join("new-link");
            unless_gone(fs::remove_file(&link))?;
            fs::hard_link(path, &link)?;
            metadata = fs::metadata(&link)?;
            fs::rename(link, self.path(&id(&metadata), "file"))?;
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        names.insert(name, id(&metadata));
        Ok(())
    }

    /// Replaces the data folder with what is durable, which is then all synced.
    pub fn cut_power(&self) -> io::Result<()> {
        let _alone = self.swept.lock();
        if !self.data.exists() {
            return Ok(());
        }
        let survivor = self.record.join("survivor");
        unless_gone(fs::remove_dir_all(&survivor))?;
        self.rebuild(&self.root()?, &survivor)?;
        fs::remove_dir_all(&self.data)?;
        fs::rename(survivor, &self.data)?;
        self.forget()?;
        self.note_tree(&self.data)
    }

    fn rebuild(&self, id: &Id, at: &Path) -> io::Result<()> {
        let kept = self.path(id, "file");
        if !kept.exists() {
            fs::create_dir(at)?;
            let names: Names = self.read(id, "names")?;
            return names.iter().try_for_each(|(name, id)| self.rebuild(id, &at.join(name)));
        }
        let Contents { size, written, lost } = self.read(id, "contents")?;
        let file = File::options().write(true).open(&kept)?;
        let now = file.metadata()?.len();
        let written = written.min(now);
        file.set_len(written)?;
        file.set_len(size.min(now))?;
        for Range { start, end } in lost {
            file.write_all_at(&vec![0; end.min(written).saturating_sub(start) as usize], start)?;
        }
        fs::hard_link(kept, at)
    }

    fn sweep(&self) -> io::Result<()> {
        let (mut needed, mut queue) = (HashSet::new(), Vec::new());
        present_ids(&self.data, &mut queue)?;
        while let Some(id) = queue.pop() {
            if needed.insert(id.clone()) {
                queue.extend(self.read::<Names>(&id, "names")?.into_values());
            }
        }
        for entry in fs::read_dir(&self.record)? {
            let path = entry?.path();
            // A file that was being renamed may have been missed, but it still has its own link.
            let is_present = path.with_extension("file").metadata().is_ok_and(|m| m.nlink() > 1);
            let id = path.file_stem().unwrap_or_default().to_string_lossy();
            if !needed.contains(&*id) && !is_present {
                fs::remove_file(&path)?;
            }
        }
        Ok(())
    }

    fn root(&self) -> io::Result<Id> {
        Ok(id(&fs::metadata(&self.data)?))
    }

    fn path(&self, id: &Id, kind: &str) -> PathBuf {
        self.record.join(format!("{id}.{kind}"))
    }

    /// Whatever follows the first value is left over from a longer one.
    fn read<T: DeserializeOwned + Default>(&self, id: &Id, kind: &str) -> io::Result<T> {
        let json = match fs::read(self.path(id, kind)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            json => json?,
        };
        let first = serde_json::Deserializer::from_slice(&json).into_iter().next();
        Ok(first.transpose()?.unwrap_or_default())
    }

    /// A kill cannot tear a write within one page. A rename would do for all, but ext4 then flushes.
    fn write(&self, id: &Id, kind: &str, value: &impl Serialize) -> io::Result<()> {
        let (path, json) = (self.path(id, kind), serde_json::to_vec(value)?);
        if json.len() as u64 <= PAGE_BYTES {
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            return file.write_all_at(&json, 0);
        }
        let temporary = self.record.join("new-record");
        fs::write(&temporary, json).and_then(|()| fs::rename(temporary, path))
    }
}

/// The path as the kernel reports it, though its last part may not exist yet.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.canonicalize(), path.parent(), path.file_name()) {
        (Err(_), Some(parent), Some(name)) => Ok(resolve(parent)?.join(name)),
        (resolved, ..) => resolved,
    }
}

fn present_ids(path: &Path, ids: &mut Vec<Id>) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    ids.push(id(&metadata));
    if metadata.is_dir() {
        for entry in fs::read_dir(path)? {
            unless_gone(present_ids(&entry?.path(), ids))?;
        }
    }
    Ok(())
}

/// Where the zeros begin that fill the rest of a file with a hole at its end.
fn written_bytes(file: &File, size: u64) -> io::Result<u64> {
    let mut end = 0;
    while let Ok(data) = lseek(file, end, Whence::SeekData) {
        end = lseek(file, data, Whence::SeekHole)?;
    }
    let mut end = size.min(end as u64);
    let mut page = [0; PAGE_BYTES as usize];
    // Pages that have only been read ahead count as data too.
    while end < size && end > 0 {
        let start = end.saturating_sub(PAGE_BYTES);
        let count = file.read_at(&mut page[..(end - start) as usize], start)?;
        match page[..count].iter().rposition(|byte| *byte != 0) {
            Some(last) => return Ok(start + last as u64 + 1),
            None => end = start,
        }
    }
    Ok(end)
}

pub(crate) fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests;
