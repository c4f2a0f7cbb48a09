//! A table whose rows are written once, to files that hold nothing else.
//!
//! A row's key is its segment's number and then its own, each in eight big-endian bytes. Rows are
//! only ever added at the end of their segment. So a file's bytes depend on its rows alone, and not
//! on which batches wrote them.
//!
//! A batch appends to the files and syncs them before it commits. What it commits, in the table's
//! own keyspace, is each file's new length and checksum, and the place and checksum of each new
//! *extent*, which is the unit of reading. Bytes past a file's committed length are never read.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::{Bound, RangeBounds};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use fjall::{Keyspace, OwnedWriteBatch, Readable};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::{Error, FileId, FileReader, Slice, Snapshot, sync_folder};

pub(crate) const FOLDER: &str = "segments";
/// An extent is closed by the row that takes it to this size, or by the end of its batch.
const EXTENT_BYTES: usize = 256 << 10;
/// The keyspace's two kinds of key: a segment's number, and the key of an extent's last row.
const FILE: u8 = 0;
const EXTENT: u8 = 1;

/// The key of a row of a segmented table.
pub fn segment_key(segment: u64, row: u64) -> [u8; 16] {
    (u128::from(segment) << 64 | u128::from(row)).to_be_bytes()
}

/// Adds a row as a segment's file has it: its number, its length and its value.
pub fn push_segment_row(bytes: &mut Vec<u8>, row: u64, value: &[u8]) {
    postcard::to_io(&(row, value.len()), &mut *bytes).expect("numbers encode");
    bytes.extend_from_slice(value);
}

/// The rows in the bytes of a segment, or `None` if they are not whole rows.
pub fn parse_segment(mut bytes: &[u8]) -> Option<Vec<(u64, &[u8])>> {
    let mut rows = Vec::new();
    while !bytes.is_empty() {
        let row;
        (row, bytes) = postcard::take_from_bytes(bytes).ok()?;
        rows.push(row);
    }
    Some(rows)
}

#[derive(Serialize, Deserialize)]
struct Extent {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

/// What one batch does to a segmented table.
#[derive(Default)]
pub(crate) struct Changes {
    appended: BTreeMap<u64, Vec<(u64, Slice)>>,
    dropped: Vec<u64>,
}

impl Changes {
    pub fn append(&mut self, key: &[u8], value: Slice) {
        let key = u128::from_be_bytes(key.try_into().expect("a row's key is two numbers"));
        self.appended.entry((key >> 64) as u64).or_default().push((key as u64, value));
    }

    pub fn drop_segment(&mut self, key: &[u8]) {
        self.dropped.push(u64::from_be_bytes(key.try_into().expect("a segment's key is a number")));
    }
}

pub(crate) struct Segments {
    folder: PathBuf,
    index: Keyspace,
    /// The highest segment that this process has appended to.
    newest: Mutex<Option<Appender>>,
    bytes: AtomicU64,
}

impl Segments {
    /// Checks that every committed file is there, and deletes any other.
    pub fn open(index: Keyspace, at: &fjall::Snapshot) -> Result<Self, Error> {
        let folder = index.path().join(FOLDER);
        fs::create_dir_all(&folder)?;
        sync_folder(index.path())?;
        let segments = Self { folder, index, newest: Mutex::default(), bytes: 0.into() };
        let mut kept = std::collections::HashSet::new();
        for (segment, id) in segments.files(at)? {
            let path = segments.path(segment);
            if path.metadata().map_err(naming(&path))?.len() < id.bytes {
                return Err(Error::Damaged(format!("{} is cut short", path.display())));
            }
            segments.bytes.fetch_add(id.bytes, Relaxed);
            kept.insert(path);
        }
        for entry in fs::read_dir(&segments.folder)? {
            let path = entry?.path();
            if !kept.contains(&path) {
                remove(&path)?;
            }
        }
        Ok(segments)
    }

    pub fn path(&self, segment: u64) -> PathBuf {
        self.folder.join(segment.to_string())
    }

    pub fn size_bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn files(&self, at: &fjall::Snapshot) -> Result<Vec<(u64, FileId)>, Error> {
        let file = |row: fjall::Guard| {
            let (key, id) = row.into_inner()?;
            Ok((segment_in(&key), decode(&id)?))
        };
        at.prefix(&self.index, [FILE]).map(file).collect()
    }

    pub fn range(
        &self,
        at: &Snapshot,
        (from, to): (Bound<&[u8]>, Bound<&[u8]>),
    ) -> impl Iterator<Item = Result<(Slice, Slice), Error>> + use<'_> {
        let start = match from {
            Bound::Included(key) | Bound::Excluded(key) => [&[EXTENT], key].concat(),
            Bound::Unbounded => vec![EXTENT],
        };
        let (extents, readers) =
            (at.rows.range(&self.index, start..vec![EXTENT + 1]), at.readers.clone());
        let rows = extents.flat_map(move |extent| {
            let _files_stay = &readers;
            match self.read(extent) {
                Ok(rows) => rows.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            }
        });
        let within = |bounds: (Bound<Slice>, Bound<Slice>)| {
            move |row: &Result<(Slice, Slice), Error>| {
                row.as_ref().map_or(true, |(key, _)| bounds.contains(key))
            }
        };
        let rows = rows.filter(within((from.map(Slice::from), Bound::Unbounded)));
        rows.take_while(within((Bound::Unbounded, to.map(Slice::from))))
    }

    fn read(&self, extent: fjall::Guard) -> Result<Vec<(Slice, Slice)>, Error> {
        let (key, extent) = extent.into_inner()?;
        let (segment, extent): (_, Extent) = (segment_in(&key), decode(&extent)?);
        let (path, mut bytes) = (self.path(segment), vec![0; extent.bytes]);
        let read = File::open(&path).and_then(|file| file.read_exact_at(&mut bytes, extent.offset));
        read.map_err(naming(&path))?;
        let rows = (xxh3_64(&bytes) == extent.checksum).then(|| parse_segment(&bytes)).flatten();
        let rows = rows.ok_or_else(|| Error::checksum(&path))?.into_iter();
        Ok(rows.map(|(row, value)| (segment_key(segment, row).into(), value.into())).collect())
    }

    /// Makes the new rows durable, and adds to `writes` what commits them. Returns the files that
    /// are of no use once that is done.
    pub fn write(
        &self,
        changes: Changes,
        writes: &mut OwnedWriteBatch,
    ) -> Result<Vec<PathBuf>, Error> {
        let Changes { mut appended, dropped } = changes;
        appended.retain(|segment, _| !dropped.contains(segment));
        let mut newest = self.newest.lock();
        for (segment, rows) in appended {
            let committed = self.committed(segment)?;
            let is_current =
                |file: &mut Appender| file.segment == segment && Some(file.id()) == committed;
            let mut file = match newest.take_if(is_current) {
                Some(file) => file,
                None => Appender::open(&self.path(segment), segment, committed)?,
            };
            file.append(&rows, |last_row, extent| {
                let key = [&[EXTENT][..], &segment_key(segment, last_row)].concat();
                writes.insert(&self.index, key, encode(&extent));
            })?;
            writes.insert(&self.index, prefixed(FILE, segment), encode(&file.id()));
            self.bytes.fetch_add(file.bytes - committed.map_or(0, |id| id.bytes), Relaxed);
            if newest.as_ref().is_none_or(|newest| newest.segment <= segment) {
                *newest = Some(file);
            }
        }
        for &segment in &dropped {
            self.bytes.fetch_sub(self.committed(segment)?.map_or(0, |id| id.bytes), Relaxed);
            writes.remove(&self.index, prefixed(FILE, segment));
            for extent in self.index.prefix(prefixed(EXTENT, segment)) {
                writes.remove(&self.index, extent.key()?);
            }
        }
        Ok(dropped.into_iter().map(|segment| self.path(segment)).collect())
    }

    fn committed(&self, segment: u64) -> Result<Option<FileId>, Error> {
        self.index.get(prefixed(FILE, segment))?.map(|id| decode(&id)).transpose()
    }
}

/// A file that this process made, and has synced after every write.
struct Appender {
    segment: u64,
    file: File,
    bytes: u64,
    hasher: Box<Xxh3Default>,
}

impl Appender {
    /// Replaces the file with a checked copy of what is committed of it. That sheds a torn end and
    /// the pages of a failed sync, and parts it from any link that a copy of the store has made.
    fn open(path: &Path, segment: u64, committed: Option<FileId>) -> Result<Self, Error> {
        let temporary = path.with_extension("tmp");
        let file = File::create(&temporary)?;
        let mut appender = Self { segment, file, bytes: 0, hasher: Box::default() };
        if let Some(id) = committed {
            let mut old = FileReader::open(path, id)?;
            while let Some(piece) = old.next_piece()? {
                appender.write(&piece)?;
            }
            appender.file.sync_data()?;
        }
        fs::rename(temporary, path)?;
        sync_folder(path.parent().unwrap_or(path))?;
        Ok(appender)
    }

    fn append(
        &mut self,
        rows: &[(u64, Slice)],
        mut wrote: impl FnMut(u64, Extent),
    ) -> io::Result<()> {
        let mut extent = Vec::new();
        for (index, (row, value)) in rows.iter().enumerate() {
            push_segment_row(&mut extent, *row, value);
            if extent.len() >= EXTENT_BYTES || index + 1 == rows.len() {
                wrote(
                    *row,
                    Extent { offset: self.bytes, bytes: extent.len(), checksum: xxh3_64(&extent) },
                );
                self.write(&extent)?;
                extent.clear();
            }
        }
        self.file.sync_data()
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.bytes += bytes.len() as u64;
        self.file.write_all(bytes)
    }

    fn id(&self) -> FileId {
        FileId { checksum: self.hasher.digest128(), bytes: self.bytes }
    }
}

/// Shared by all that read the store between two batches that drop segments. The later batch's files
/// are deleted once these readers, and all earlier ones, have gone.
#[derive(Default)]
pub(crate) struct Readers(OnceLock<(Vec<PathBuf>, Arc<Readers>)>);

impl Readers {
    /// The readers that come after a batch which has dropped these files.
    pub fn after_dropping(self: &Arc<Self>, files: Vec<PathBuf>) -> Arc<Self> {
        match files.is_empty() {
            true => self.clone(),
            false => self.0.get_or_init(|| (files, Arc::default())).1.clone(),
        }
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        if let Some((files, later)) = self.0.take() {
            // The last reader may be in a hurry. The next start deletes whatever this fails to.
            std::thread::spawn(move || {
                files.iter().for_each(|path| drop(remove(path)));
                drop(later);
            });
        }
    }
}

fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

fn naming(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn prefixed(kind: u8, segment: u64) -> Vec<u8> {
    [&[kind][..], &segment.to_be_bytes()].concat()
}

fn segment_in(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key[1..].first_chunk().expect("each key has a segment's number"))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("numbers encode")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes).map_err(|error| Error::Damaged(error.to_string()))
}
