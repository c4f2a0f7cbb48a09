//! A table whose rows are written once, to files that hold nothing else.
//!
//! A row's key is its segment's number and then its own, each in eight big-endian bytes. Rows are
//! only ever added at the end of their segment. So a file's bytes depend on its rows alone, and not
//! on which batches wrote them.
//!
//! A batch appends to the files and syncs them before it commits. What it commits, in the table's
//! own keyspace, is each file's new length and checksum, and the place and checksum of each new
//! *extent*, which is the unit of reading. Bytes past a file's committed length are never read.
//!
//! The end of a row may lie in another file, and the segment then has a pointer: see `links`.

mod appender;
mod links;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::{Bound, RangeBounds, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use fjall::{Keyspace, OwnedWriteBatch, Readable};
use kestrel_machine::{parse_segment, push_segment_row, segment_key};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, FileId, Slice, Snapshot, sync_folder};
use appender::Appender;
pub(crate) use links::FOLDER as LINKS;
pub use links::Loan;
use links::{Linking, Links};

pub(crate) const FOLDER: &str = "segments";
/// The keyspace's kinds of key: a segment's number, the key of an extent's last row, and a link's number.
const FILE: u8 = 0;
const EXTENT: u8 = 1;
const LINK: u8 = 2;
/// Added to the number of a row whose value starts with a pointer to its end. Rows' own are lower.
const HAS_POINTER: u64 = 1 << 63;

#[derive(Serialize, Deserialize)]
struct Extent {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

/// A row's key and value as its segment has them, and whether that starts with a pointer.
type Stored = (Slice, Slice, bool);

/// What one batch does to a segmented table.
#[derive(Default)]
pub(crate) struct Changes {
    appended: BTreeMap<u64, Vec<(u64, Slice, Option<Loan>)>>,
    dropped: Vec<u64>,
}

impl Changes {
    pub fn append(&mut self, key: &[u8], value: Slice, loan: Option<Loan>) {
        let key = u128::from_be_bytes(key.try_into().expect("a row's key is two numbers"));
        assert!((key as u64) < HAS_POINTER, "a row's number has 63 bits");
        self.appended.entry((key >> 64) as u64).or_default().push((key as u64, value, loan));
    }

    pub fn drop_segment(&mut self, key: &[u8]) {
        self.dropped.push(u64::from_be_bytes(key.try_into().expect("a segment's key is a number")));
    }
}

pub(crate) struct Segments {
    folder: PathBuf,
    index: Keyspace,
    links: Links,
    /// The highest segment that this process has appended to.
    newest: Mutex<Option<Appender>>,
    bytes: AtomicU64,
}

impl Segments {
    /// Checks that every committed file is there, and deletes any other.
    pub fn open(index: Keyspace, at: &fjall::Snapshot) -> Result<Self, Error> {
        let folders = [FOLDER, LINKS].map(|name| index.path().join(name));
        folders.iter().try_for_each(fs::create_dir_all)?;
        sync_folder(index.path())?;
        let (folder, links) =
            (folders[0].clone(), Links { folder: folders[1].clone(), index: index.clone() });
        let segments = Self { folder, index, links, newest: Mutex::default(), bytes: 0.into() };
        let mut kept = std::collections::HashSet::new();
        for (id, path) in segments.paths(&segments.files(at)?) {
            if path.metadata().map_err(naming(&path))?.len() < id.bytes {
                return Err(Error::Damaged(format!("{} is cut short", path.display())));
            }
            segments.bytes.fetch_add(id.bytes, Relaxed);
            kept.insert(path);
        }
        for folder in folders {
            for entry in fs::read_dir(folder)? {
                let path = entry?.path();
                if !kept.contains(&path) {
                    remove(&path)?;
                }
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

    /// The segments, and then the files that they point into.
    pub fn files(&self, at: &fjall::Snapshot) -> Result<[Vec<(u64, FileId)>; 2], Error> {
        let file = |row: fjall::Guard| {
            let (key, id) = row.into_inner()?;
            Ok((number_in(&key), decode(&id)?))
        };
        let segments = at.prefix(&self.index, [FILE]).map(file).collect::<Result<_, Error>>()?;
        Ok([segments, self.links.files(at)?])
    }

    pub fn paths(&self, [segments, links]: &[Vec<(u64, FileId)>; 2]) -> Vec<(FileId, PathBuf)> {
        let segments = segments.iter().map(|(number, id)| (*id, self.path(*number)));
        segments.chain(links.iter().map(|(number, id)| (*id, self.links.path(*number)))).collect()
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
            move |row: &Result<Stored, Error>| {
                row.as_ref().map_or(true, |(key, ..)| bounds.contains(key))
            }
        };
        let rows = rows.filter(within((from.map(Slice::from), Bound::Unbounded)));
        rows.take_while(within((Bound::Unbounded, to.map(Slice::from)))).map(|row| match row? {
            (key, value, false) => Ok((key, value)),
            (key, value, true) => {
                let (pointer, head) = postcard::take_from_bytes(&value).map_err(undecodable)?;
                Ok((key, self.links.read(head, pointer)?))
            }
        })
    }

    fn read(&self, extent: fjall::Guard) -> Result<Vec<Stored>, Error> {
        let (key, extent) = extent.into_inner()?;
        let (segment, extent): (_, Extent) = (number_in(&key), decode(&extent)?);
        let (path, mut bytes) = (self.path(segment), vec![0; extent.bytes]);
        let read = File::open(&path).and_then(|file| file.read_exact_at(&mut bytes, extent.offset));
        read.map_err(naming(&path))?;
        let rows = (xxh3_64(&bytes) == extent.checksum).then(|| parse_segment(&bytes)).flatten();
        let rows = rows.ok_or_else(|| Error::checksum(&path))?.into_iter();
        let key = |row| segment_key(segment, row & !HAS_POINTER).into();
        Ok(rows.map(|(row, value)| (key(row), value.into(), row >= HAS_POINTER)).collect())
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
        let (mut newest, mut linking) = (self.newest.lock(), self.links.begin()?);
        for (segment, rows) in appended {
            let rows = rows.into_iter().map(|row| with_pointer(segment, row, &mut linking));
            let rows = rows.collect::<Result<Vec<_>, Error>>()?;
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
        let is_any_left = |segments: RangeInclusive<u64>| {
            let keys = prefixed(FILE, *segments.start())..=prefixed(FILE, *segments.end());
            let is_left = |file: fjall::Guard| Ok(!dropped.contains(&number_in(&file.key()?)));
            self.index
                .range(keys)
                .map(is_left)
                .find(|left| !matches!(left, Ok(false)))
                .unwrap_or(Ok(false))
        };
        let (mut files, growth) =
            linking.finish(dropped.iter().max().copied(), is_any_left, writes)?;
        // It wraps round if they have shrunk.
        self.bytes.fetch_add(growth as u64, Relaxed);
        files.extend(dropped.iter().map(|segment| self.path(*segment)));
        Ok(files)
    }

    fn committed(&self, segment: u64) -> Result<Option<FileId>, Error> {
        self.index.get(prefixed(FILE, segment))?.map(|id| decode(&id)).transpose()
    }
}

/// A row as its segment is to have it.
fn with_pointer(
    segment: u64,
    (row, value, loan): (u64, Slice, Option<Loan>),
    linking: &mut Linking,
) -> Result<(u64, Slice), Error> {
    let Some(loan) = loan else { return Ok((row, value)) };
    let (head, lent) = value.split_at(value.len() - (loan.place.end - loan.place.start) as usize);
    let pointer = encode(&linking.point(segment, &loan, lent)?);
    Ok((row | HAS_POINTER, [&pointer, head].concat().into()))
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

fn number_in(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key[1..].first_chunk().expect("each key has a number"))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("numbers encode")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes).map_err(undecodable)
}

fn undecodable(error: postcard::Error) -> Error {
    Error::Damaged(error.to_string())
}
