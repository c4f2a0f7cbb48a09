//! The newest entries on an rpc node's disk, in files that are only appended to.
//!
//! A restore leaves the journal where it is, so it covers several lost histories in a row.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use kestrel_protocol::undone::JournalFile;
use serde::{Deserialize, Serialize};

use crate::Entry;

/// The journal's place in a node's data folder.
pub const FOLDER: &str = "refusals";
/// That is ten days of 2 s blocks, or eight times as many refusals as a review can list.
pub const MOST_BYTES: u64 = 64 << 20;
const FILE_BYTES: u64 = MOST_BYTES / 16;
/// What even the shortest file takes on a disk.
pub const LEAST_FILE_BYTES: u64 = 4 << 10;
/// Starts each file, and has the format's version.
const MAGIC: &[u8] = b"kestrel-refusals-1\n";
const CHECKSUM_BYTES: usize = 8;

/// In a file, its checksum follows it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Frame {
    /// It counts the node's entries.
    pub number: u64,
    /// No entry with a lower number was still to be uploaded.
    pub archived_below: u64,
    pub entry: Arc<Entry>,
}

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

/// Those before the first that is torn or damaged.
fn frames(file: &[u8]) -> impl Iterator<Item = Frame> {
    let mut rest = file.strip_prefix(MAGIC).unwrap_or_default();
    std::iter::from_fn(move || {
        let (frame, after) = postcard::take_from_bytes(rest).ok()?;
        let sum = checksum(&rest[..rest.len() - after.len()]);
        rest = after.strip_prefix(&sum)?;
        Some(frame)
    })
}

pub fn entries(file: &JournalFile) -> impl Iterator<Item = Entry> {
    frames(&file.bytes).map(|frame| Arc::unwrap_or_clone(frame.entry))
}

fn path(folder: &Path, id: u64) -> PathBuf {
    folder.join(format!("{id:020}"))
}

/// The oldest first.
fn ids(folder: &Path) -> io::Result<Vec<u64>> {
    let mut ids = Vec::new();
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        files => {
            for file in files? {
                ids.extend(file?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
            }
        }
    }
    ids.sort_unstable();
    Ok(ids)
}

/// The first file whose ID is at least `least_id`. It may be read while it is written.
pub fn read(folder: &Path, least_id: u64) -> io::Result<Option<JournalFile>> {
    let id = ids(folder)?.into_iter().find(|id| *id >= least_id);
    id.map(|id| Ok(JournalFile { id, bytes: fs::read(path(folder, id))?.into() })).transpose()
}

pub(crate) struct Journal {
    folder: PathBuf,
    /// Each file's ID and size, the oldest first.
    files: VecDeque<(u64, u64)>,
    /// The last of those, if this process made it. An older one may end in a torn frame.
    open: Option<File>,
}

impl Journal {
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        let sized = |id| Ok((id, fs::metadata(path(&folder, id))?.len()));
        let files = ids(&folder)?.into_iter().map(sized).collect::<io::Result<_>>()?;
        Ok(Self { folder, files, open: None })
    }

    /// The frames that the archive may lack, the newest first. They include the very last.
    pub fn unarchived(&self) -> io::Result<Vec<Frame>> {
        let mut found = Vec::<Frame>::new();
        for (id, _) in self.files.iter().rev() {
            let file = fs::read(path(&self.folder, *id))?;
            for frame in Vec::from_iter(frames(&file)).into_iter().rev() {
                if found.first().is_some_and(|last| frame.number < last.archived_below) {
                    return Ok(found);
                }
                found.push(frame);
            }
        }
        Ok(found)
    }

    /// The frames are durable when it returns.
    pub fn append(&mut self, frames: &[Frame]) -> io::Result<()> {
        for frame in frames {
            if self.open.is_none() || self.files.back().is_some_and(|it| it.1 >= FILE_BYTES) {
                self.begin_file()?;
            }
            let mut bytes = postcard::to_stdvec(frame).expect("a frame can be encoded");
            bytes.extend(checksum(&bytes));
            self.open.as_ref().expect("one has begun").write_all(&bytes)?;
            self.files.back_mut().expect("one has begun").1 += bytes.len() as u64;
        }
        self.sync()
    }

    fn sync(&self) -> io::Result<()> {
        self.open.as_ref().map_or(Ok(()), File::sync_data)
    }

    fn begin_file(&mut self) -> io::Result<()> {
        self.sync()?;
        let size = |files: &VecDeque<(u64, u64)>| -> u64 {
            files.iter().map(|(_, bytes)| LEAST_FILE_BYTES.max(*bytes)).sum()
        };
        while size(&self.files) + FILE_BYTES > MOST_BYTES
            && let Some((oldest, _)) = self.files.pop_front()
        {
            fs::remove_file(path(&self.folder, oldest))?;
        }
        // With the time in it, an ID also rises when the folder has been emptied.
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let id = self.files.back().map_or(0, |(id, _)| id + 1).max(now_ms);
        if self.files.is_empty() {
            fs::create_dir_all(&self.folder)?;
            self.folder.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())?;
        }
        let mut file = File::create_new(path(&self.folder, id))?;
        file.write_all(MAGIC)?;
        File::open(&self.folder)?.sync_all()?;
        self.files.push_back((id, MAGIC.len() as u64));
        self.open = Some(file);
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::testing::entry;

    pub fn read_all(folder: &Path) -> Vec<Entry> {
        let next = |file: &JournalFile| read(folder, file.id + 1).unwrap();
        let files = std::iter::successors(read(folder, 0).unwrap(), next);
        files.flat_map(|file| Vec::from_iter(entries(&file))).collect()
    }

    fn frame(number: u64, refused: &[u8]) -> Frame {
        Frame { number, archived_below: 0, entry: entry(0, number, refused).into() }
    }

    #[test]
    fn a_torn_or_damaged_frame_is_never_read_and_hides_nothing_of_a_later_run() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Journal::open(dir.path().join(FOLDER)).unwrap();
        open().append(&[frame(1, &[1]), frame(2, &[2])]).unwrap();
        open().append(&[frame(3, &[3])]).unwrap();
        let Journal { folder, files, .. } = open();
        let first = path(&folder, files[0].0);
        let whole = fs::read(&first).unwrap();
        for at in (MAGIC.len() + whole.len()) / 2..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for bytes in [&whole[..at], &flipped] {
                fs::write(&first, bytes).unwrap();
                assert_eq!(read_all(&folder), [entry(0, 1, &[1]), entry(0, 3, &[3])]);
            }
        }
    }

    #[test]
    fn appended_frames_outlast_a_power_cut_even_across_files() {
        let [data, record] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let injector = kestrel_faults::Injector::default();
        let machine = injector.catch_syncs(data.path(), record.path()).unwrap();
        let folder = data.path().join(FOLDER);
        let frames = [frame(1, &vec![1; FILE_BYTES as usize / 32]), frame(2, &[2])];
        Journal::open(folder.clone()).unwrap().append(&frames).unwrap();
        machine.cut_power().unwrap();
        assert!(read_all(&folder).iter().eq(frames.iter().map(|it| &*it.entry)));
    }

    #[test]
    fn a_flood_of_refusals_pushes_out_the_oldest_entries() {
        let dir = tempfile::tempdir().unwrap();
        let mut journal = Journal::open(dir.path().into()).unwrap();
        let megabyte = vec![7; (1 << 20) / 32];
        (1..=100).for_each(|number| journal.append(&[frame(number, &megabyte)]).unwrap());
        let sizes = fs::read_dir(&dir).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
        assert!(sizes.sum::<u64>() <= MOST_BYTES + (1 << 20));
        let numbers = Vec::from_iter(read_all(dir.path()).iter().map(|it| it.sealed.block.number));
        assert!(numbers[0] <= 50, "too little is kept");
        assert_eq!(numbers, Vec::from_iter(numbers[0]..=100));
    }
}
