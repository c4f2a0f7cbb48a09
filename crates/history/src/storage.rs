//! Checked reads of an object, from this disk if it is there and otherwise from the archive.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::{Buf, BufMut, Bytes};
use futures::FutureExt;
use kestrel_net::files::{self, Access};
use quick_cache::{Weighter, sync::Cache};
use serde::{Deserialize, Serialize};

use crate::{HistoryError, error::Result, remote::Remote};

const CACHE_BYTES: u64 = 32 << 20;
const CACHED_PAGES: usize = 4_096;
pub(crate) const BLOCKS_PER_FOLDER: u64 = 1_024;

pub(crate) type Hash = [u8; 32];

pub(crate) fn hash(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}

/// What a read may wait for. One that needs more fails with [`HistoryError::OutOfReach`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Memory,
    Disk,
    /// The archive, for outcomes of up to [`Reach::SMALL_BYTES`] at a time. Many such reads can wait
    /// at once without filling the memory.
    SmallArchived,
    Archive,
}

impl Reach {
    pub const SMALL_BYTES: usize = 4 << 20;

    /// Fails if a read with this reach may not hold so much.
    pub fn may_hold(self, bytes: usize) -> Result<()> {
        let is_too_much = self == Self::SmallArchived && bytes > Self::SMALL_BYTES;
        if is_too_much { Err(HistoryError::OutOfReach) } else { Ok(()) }
    }

    pub(crate) fn needs(self, needed: Self) -> Result<()> {
        (self >= needed).then_some(()).ok_or(HistoryError::OutOfReach)
    }

    /// Reads are futures only so that several can wait for the archive at once.
    pub(crate) fn wait<T>(self, read: impl Future<Output = T>) -> T {
        match self {
            Self::SmallArchived | Self::Archive => futures::executor::block_on(read),
            _ => read.now_or_never().expect("only the archive makes a read pend"),
        }
    }
}

/// Some bytes of an object, with their hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Page {
    /// Which of its part's objects it is in. A block has only one, and [uses this otherwise](crate::block).
    pub pack: u32,
    pub offset: u32,
    pub len: u32,
    pub hash: Hash,
}

impl Page {
    pub const BYTES: usize = 44;

    pub fn append(pack: u32, object: &mut Vec<u8>, bytes: &[u8]) -> Self {
        object.extend_from_slice(bytes);
        let end = u32::try_from(object.len()).expect("an object is under 4 GiB");
        let len = bytes.len() as u32;
        Self { pack, offset: end - len, len, hash: hash(bytes) }
    }

    pub fn whole(pack: u32, object: &[u8]) -> Self {
        Self { pack, offset: 0, len: object.len() as u32, hash: hash(object) }
    }

    pub fn range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.len)
    }

    pub fn write(&self, to: &mut Vec<u8>) {
        [self.pack, self.offset, self.len].into_iter().for_each(|field| to.put_u32(field));
        to.extend(self.hash);
    }

    pub fn parse(from: &mut &[u8]) -> Self {
        let (pack, offset, len) = (from.get_u32(), from.get_u32(), from.get_u32());
        let mut hash = Hash::default();
        from.copy_to_slice(&mut hash);
        Self { pack, offset, len, hash }
    }
}

/// Where an object is, on this disk and in the archive.
#[derive(Clone)]
pub(crate) struct Object {
    pub path: PathBuf,
    pub name: String,
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Hash, Bytes> for ByLength {
    fn weight(&self, _: &Hash, page: &Bytes) -> u64 {
        128 + page.len() as u64
    }
}

pub(crate) struct Storage {
    pub folder: PathBuf,
    pub remote: Option<Remote>,
    cache: Cache<Hash, Bytes, ByLength>,
}

impl Storage {
    pub fn new(folder: PathBuf, remote: Option<Remote>) -> Self {
        Self { folder, remote, cache: Cache::with_weighter(CACHED_PAGES, CACHE_BYTES, ByLength) }
    }

    pub fn block_path(&self, number: u64) -> PathBuf {
        self.folder.join(block_name(number))
    }

    /// The numbers of the blocks on this disk, in order.
    pub fn blocks_in(&self, range: Range<u64>) -> io::Result<impl Iterator<Item = u64> + use<>> {
        let blocks = self.folder.join("blocks");
        let (start, end) = (range.start, range.end);
        let folders = numbered(&blocks)?.into_iter();
        let folders =
            folders.filter(move |(first, _)| first + BLOCKS_PER_FOLDER > start && *first < end);
        // A folder that cannot be listed is like one that is lost.
        let files = folders.flat_map(|(_, folder)| numbered(&folder).unwrap_or_default());
        Ok(files.map(|(number, _)| number).filter(move |number| range.contains(number)))
    }

    /// Writes a file in one step, and syncs it and its folder.
    pub fn write(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let folder = path.parent().expect("a file is in a folder");
        if !folder.exists() {
            kestrel_faults::timed_as_sync(|| fs::create_dir(folder))?;
            kestrel_disk::sync_folder(&folder.join(".."))?;
        }
        files::replace(path, bytes, Access::Everyone)
    }

    /// Reads one page, through the cache.
    pub async fn page(&self, object: Object, page: Page, reach: Reach) -> Result<Bytes> {
        reach.needs(Reach::Disk)?;
        if let Some(bytes) = self.cache.get(&page.hash) {
            return Ok(bytes);
        }
        let bytes = self.pages(object, vec![page], reach).await?.remove(0);
        self.cache.insert(page.hash, bytes.clone());
        Ok(bytes)
    }

    /// Reads consecutive pages of an object at once. There must be at least one.
    pub async fn pages(
        &self,
        object: Object,
        pages: Vec<Page>,
        reach: Reach,
    ) -> Result<Vec<Bytes>> {
        reach.needs(Reach::Disk)?;
        match (read_local(&object, &pages), &self.remote) {
            (Err(local), Some(remote)) => {
                reach.needs(Reach::SmallArchived)?;
                let read = remote.read(object.name, span(&pages), move |it| split(it, &pages));
                // The archive may not have it yet, and this disk's copy may be good.
                read.await.map_err(|error| if local.is_passing() { local } else { error })
            }
            (read, _) => read,
        }
    }
}

pub(crate) fn block_name(number: u64) -> String {
    format!("blocks/{:012}/{number:012}", number - number % BLOCKS_PER_FOLDER)
}

pub(crate) fn open_local(object: &Object) -> Result<File> {
    File::open(&object.path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => HistoryError::Absent(object.name.clone()),
        _ => error.into(),
    })
}

pub(crate) fn read_local(object: &Object, pages: &[Page]) -> Result<Vec<Bytes>> {
    let bytes = read_range(&open_local(object)?, span(pages))?;
    let pages = bytes.and_then(|bytes| split(bytes.into(), pages));
    pages.ok_or_else(|| HistoryError::Damaged(object.name.clone()))
}

/// `None` if the file is too short.
pub(crate) fn read_range(file: &File, range: Range<u64>) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    match file.read_exact_at(&mut bytes, range.start) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Some(bytes)),
    }
}

fn span(pages: &[Page]) -> Range<u64> {
    pages[0].range().start..pages[pages.len() - 1].range().end
}

fn split(mut bytes: Bytes, pages: &[Page]) -> Option<Vec<Bytes>> {
    let next = |page: &Page| {
        let found = (bytes.len() >= page.len as usize).then(|| bytes.split_to(page.len as usize));
        found.filter(|found| hash(found) == page.hash)
    };
    pages.iter().map(next).collect()
}

/// A folder's entries whose names are numbers, in order.
fn numbered(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|name| name.parse().ok());
        found.extend(number.map(|number| (number, entry.path())));
    }
    found.sort_unstable();
    Ok(found)
}
