//! Files from outside the store that hold the ends of some rows, so that those are written once.
//!
//! The store takes a hard link to such a file, and commits the length and checksum of as much of it
//! as it uses. From then on it is checked, scrubbed and copied like any other file, and its owner may
//! append to it, replace it or delete it. The link goes with the last segment that points into it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use fjall::{Keyspace, OwnedWriteBatch, Readable};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{LINK, decode, encode, naming, number_in, prefixed};
use crate::{Error, FileId, Slice, sync_folder};

pub(crate) const FOLDER: &str = "links";

/// Says that the end of a row is in a file on the store's filesystem.
#[derive(Clone, Debug)]
pub struct Loan {
    /// Stores that are lent the same files under the same rising numbers write the same segments.
    pub number: u64,
    pub path: PathBuf,
    /// A start of the file that includes `place`. It is synced, and never changes.
    pub prefix: FileId,
    pub place: Range<u64>,
}

/// What a segment has in place of those bytes.
#[derive(Serialize, Deserialize)]
pub(super) struct Pointer {
    link: u64,
    offset: u64,
    bytes: usize,
    checksum: [u8; 8],
}

#[derive(Clone, Serialize, Deserialize)]
struct Link {
    id: FileId,
    /// Those that may point into it.
    segments: RangeInclusive<u64>,
}

pub(super) struct Links {
    pub folder: PathBuf,
    pub index: Keyspace,
}

impl Links {
    pub fn path(&self, number: u64) -> PathBuf {
        self.folder.join(number.to_string())
    }

    pub fn files(&self, at: &fjall::Snapshot) -> Result<Vec<(u64, FileId)>, Error> {
        let file = |row| parse(row).map(|(number, link)| (number, link.id));
        at.prefix(&self.index, [LINK]).map(file).collect()
    }

    /// `head`, and then the bytes that `pointer` stands for.
    pub fn read(&self, head: &[u8], pointer: Pointer) -> Result<Slice, Error> {
        let (path, mut row) = (self.path(pointer.link), vec![0; head.len() + pointer.bytes]);
        let (start, end) = row.split_at_mut(head.len());
        start.copy_from_slice(head);
        let read = File::open(&path).and_then(|file| file.read_exact_at(end, pointer.offset));
        read.map_err(naming(&path))?;
        let is_whole = xxh3_64(end).to_le_bytes() == pointer.checksum;
        is_whole.then(|| row.into()).ok_or_else(|| Error::checksum(&path))
    }

    pub fn begin(&self) -> Result<Linking<'_>, Error> {
        let newest = self.index.prefix([LINK]).next_back().map(parse).transpose()?;
        let bytes_before = newest.as_ref().map_or(0, |(_, link)| link.id.bytes);
        Ok(Linking {
            links: self,
            touched: BTreeMap::from_iter(newest),
            bytes_before,
            lender: None,
            has_new: false,
        })
    }
}

fn parse(row: fjall::Guard) -> Result<(u64, Link), Error> {
    let (key, link) = row.into_inner()?;
    Ok((number_in(&key), decode(&link)?))
}

/// One batch's changes to the links.
pub(super) struct Linking<'a> {
    links: &'a Links,
    /// The newest link that was committed, and later ones. Only the last is ever extended, and it is
    /// never dropped, so no number is used twice.
    touched: BTreeMap<u64, Link>,
    bytes_before: u64,
    /// The loan's number for which the last link has been found to be the right one.
    lender: Option<u64>,
    has_new: bool,
}

impl Linking<'_> {
    /// A pointer to `lent`, for a row of `segment`.
    pub fn point(&mut self, segment: u64, loan: &Loan, lent: &[u8]) -> Result<Pointer, Error> {
        let newest = self.touched.keys().next_back().copied();
        if self.lender.replace(loan.number) != Some(loan.number)
            && !newest.is_some_and(|newest| is_same_file(&self.links.path(newest), &loan.path))
        {
            let number = newest.map_or(0, |newest| newest + 1).max(loan.number);
            fs::hard_link(&loan.path, self.links.path(number)).map_err(naming(&loan.path))?;
            self.touched.insert(number, Link { id: loan.prefix, segments: segment..=segment });
            self.has_new = true;
        }
        let mut last = self.touched.last_entry().expect("there is a link by now");
        let Link { id, segments } = last.get_mut();
        *id = std::cmp::max_by_key(*id, loan.prefix, |id| id.bytes);
        *segments = segment.min(*segments.start())..=segment.max(*segments.end());
        let checksum = xxh3_64(lent).to_le_bytes();
        Ok(Pointer { link: *last.key(), offset: loan.place.start, bytes: lent.len(), checksum })
    }

    /// Makes the new links durable, and adds to `writes` what commits them. It drops those whose
    /// segments are all gone, and returns their files and how much the links have grown.
    pub fn finish(
        self,
        last_dropped: Option<u64>,
        is_any_left: impl Fn(RangeInclusive<u64>) -> Result<bool, Error>,
        writes: &mut OwnedWriteBatch,
    ) -> Result<(Vec<PathBuf>, i64), Error> {
        let Self { links, touched, bytes_before, lender, has_new } = self;
        if has_new {
            sync_folder(&links.folder)?;
        }
        for (number, link) in touched.iter().filter(|_| lender.is_some()) {
            writes.insert(&links.index, prefixed(LINK, *number), encode(link));
        }
        let bytes: u64 = touched.values().map(|link| link.id.bytes).sum();
        let (mut dropped, mut growth) = (Vec::new(), bytes as i64 - bytes_before as i64);
        for row in last_dropped.iter().flat_map(|_| links.index.prefix([LINK])) {
            let (number, Link { id, segments }) = parse(row)?;
            if touched.contains_key(&number) || Some(*segments.start()) > last_dropped {
                break;
            }
            if !is_any_left(segments)? {
                writes.remove(&links.index, prefixed(LINK, number));
                dropped.push(links.path(number));
                growth -= id.bytes as i64;
            }
        }
        Ok((dropped, growth))
    }
}

fn is_same_file(one: &Path, other: &Path) -> bool {
    let inode = |path: &Path| path.metadata().map(|found| (found.dev(), found.ino())).ok();
    inode(one).is_some_and(|one| Some(one) == inode(other))
}
