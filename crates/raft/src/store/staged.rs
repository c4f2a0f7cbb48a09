//! The newest rows of an [unordered](crate::Machine::UNORDERED) table, before they are sorted.
//!
//! A row with a random key is dear to keep in order, and the store would do that for each one as
//! it came. So rows are appended to a buffer with a hash index. A checkpoint stores the buffer's
//! new bytes as one *page*. A full buffer is sorted once and *filed* in the table as a whole, after
//! its last page is on disk, and the next checkpoint deletes its pages. Pages always count as
//! newer than the table, so a crash between those steps only makes the rows be filed again.

use std::{
    hash::{BuildHasher, RandomState},
    ops::{Bound, Range, RangeBounds},
    sync::Arc,
};

use hashbrown::{HashTable, hash_table::Entry};
use kestrel_disk::Slice;
use parking_lot::RwLock;

use super::view::Write;

/// Drawn for each buffer, so that replicas do not all file theirs at once.
const FULL_BYTES: Range<usize> = if cfg!(test) { 100..1_000 } else { 24 << 20..40 << 20 };
/// Bounds what a start reads, and a checkpoint deletes, when rows only trickle in.
const FULL_PAGES: u64 = 8_192;
/// A record is the key's length, the value's length or this, the key and the value.
const DELETED: u32 = u32::MAX;

/// Records in the order written.
pub struct Buffer {
    bytes: Vec<u8>,
    /// Each key's last record, unless the table is [read only at load](crate::Machine::READ_AT_LOAD).
    index: Option<HashTable<Slot>>,
    hasher: RandomState,
}

/// It keeps the hash, so that the index grows without reading any key.
struct Slot {
    hash: u32,
    offset: u32,
}

struct Record<'a> {
    key: &'a [u8],
    value: Option<&'a [u8]>,
}

impl<'a> Record<'a> {
    fn at(bytes: &'a [u8], offset: u32) -> Self {
        let (&[k0, k1, v0, v1, v2, v3], rest) =
            bytes[offset as usize..].split_first_chunk().expect("a record starts with its lengths");
        let (key, rest) = rest.split_at(u16::from_le_bytes([k0, k1]).into());
        let length = u32::from_le_bytes([v0, v1, v2, v3]);
        Self { key, value: (length != DELETED).then(|| &rest[..length as usize]) }
    }

    fn len(&self) -> usize {
        size_of::<u16>() + size_of::<u32>() + self.key.len() + self.value.map_or(0, <[u8]>::len)
    }
}

fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Buffer {
    fn with_room(indexed_rows: Option<usize>) -> Self {
        // Untouched room costs no memory, and growing would copy everything while commands wait.
        let bytes = Vec::with_capacity(2 * FULL_BYTES.end);
        Self {
            bytes,
            index: indexed_rows.map(HashTable::with_capacity),
            hasher: RandomState::new(),
        }
    }

    fn records(&self) -> impl Iterator<Item = (u32, Record<'_>)> {
        let at = |offset: usize| {
            (offset < self.bytes.len())
                .then(|| (offset as u32, Record::at(&self.bytes, offset as u32)))
        };
        std::iter::successors(at(0), move |(offset, record)| at(*offset as usize + record.len()))
    }

    fn get(&self, key: &[u8]) -> Option<Write> {
        let index = self.index.as_ref().expect("a table that is read by key has an index");
        let hash = self.hasher.hash_one(key) as u32;
        let is_key =
            |slot: &Slot| slot.hash == hash && Record::at(&self.bytes, slot.offset).key == key;
        let slot = index.find(spread(hash), is_key)?;
        Some(Record::at(&self.bytes, slot.offset).value.map(Slice::new))
    }

    fn push(&mut self, Record { key, value }: Record) {
        let Self { bytes, index, hasher } = self;
        let offset = u32::try_from(bytes.len()).expect("a buffer is filed long before 4 GiB");
        bytes.extend((key.len() as u16).to_le_bytes());
        bytes.extend(value.map_or(DELETED, |value| value.len() as u32).to_le_bytes());
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(value.unwrap_or_default());
        let Some(index) = index else { return };
        let hash = hasher.hash_one(key) as u32;
        let is_key = |slot: &Slot| slot.hash == hash && Record::at(bytes, slot.offset).key == key;
        match index.entry(spread(hash), is_key, |slot| spread(slot.hash)) {
            Entry::Occupied(mut slot) => slot.get_mut().offset = offset,
            Entry::Vacant(slot) => drop(slot.insert(Slot { hash, offset })),
        }
    }

    /// Each key's last write, in order of key.
    pub fn sorted(&self) -> impl Iterator<Item = (Slice, Write)> {
        let key = |offset| Record::at(&self.bytes, offset).key;
        let start = |key: &[u8]| std::array::from_fn(|i| *key.get(i).unwrap_or(&0));
        let mut order = Vec::from_iter(self.records().map(|(offset, it)| (start(it.key), offset)));
        // Most comparisons end at the copied start of the key, and miss no cache.
        order.sort_unstable_by(|(a, at_a), (b, at_b)| {
            let starts = u128::from_be_bytes(*a).cmp(&u128::from_be_bytes(*b));
            starts.then_with(|| key(*at_a).cmp(key(*at_b))).then(at_b.cmp(at_a))
        });
        order.dedup_by(|(a, at_a), (b, at_b)| a == b && key(*at_a) == key(*at_b));
        let records = order.into_iter().map(|(_, offset)| Record::at(&self.bytes, offset));
        records.map(|Record { key, value }| (key.into(), value.map(Slice::new)))
    }
}

pub type Shared = Arc<RwLock<Buffer>>;

/// One table's rows that its files may not have yet. A clone sees later writes too.
#[derive(Clone)]
pub struct Staged {
    table: u8,
    open: Shared,
    /// The numbers of its pages, and how many of its bytes they hold.
    pages: Range<u64>,
    saved_bytes: usize,
    full_bytes: usize,
    /// The buffer that the last checkpoint files, with its pages.
    filing: Option<(Shared, Range<u64>)>,
}

impl Staged {
    /// The keys between which a table's pages lie.
    pub fn page_keys(table: usize) -> [Slice; 2] {
        [0, u64::MAX].map(|page| page_key(table as u8, page))
    }

    pub fn load(
        table: usize,
        is_indexed: bool,
        stored: impl Iterator<Item = (Slice, Slice)>,
    ) -> Self {
        let (mut buffer, mut pages) = (Buffer::with_room(is_indexed.then_some(0)), 0..0);
        for (key, page) in stored {
            let number = u64::from_be_bytes(*key.last_chunk().expect("a page has a number"));
            pages = if pages.is_empty() { number } else { pages.start }..number + 1;
            let mut offset = 0;
            while offset < page.len() {
                let record = Record::at(&page, offset as u32);
                offset += record.len();
                buffer.push(record);
            }
        }
        Self {
            table: u8::try_from(table).expect("a machine has few tables"),
            saved_bytes: buffer.bytes.len(),
            full_bytes: rand::random_range(FULL_BYTES),
            open: Arc::new(RwLock::new(buffer)),
            pages,
            filing: None,
        }
    }

    pub fn get(&self, key: &[u8]) -> Option<Write> {
        let open = self.open.read().get(key);
        open.or_else(|| self.filing.as_ref()?.0.read().get(key))
    }

    /// The writes within `bounds`, for each buffer, the older first. It sorts them all.
    pub fn ranges(&self, bounds: (Bound<&[u8]>, Bound<&[u8]>)) -> Vec<Vec<(Slice, Write)>> {
        let within = |(key, _): &(Slice, Write)| RangeBounds::<[u8]>::contains(&bounds, &key[..]);
        let buffers = self.filing.iter().map(|(buffer, _)| buffer).chain([&self.open]);
        buffers.map(|buffer| buffer.read().sorted().filter(within).collect()).collect()
    }

    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.open.write().push(Record { key, value });
    }

    /// Hands `write` a checkpoint's changes to the pages, and returns the buffer that it must then
    /// file, if any. The last checkpoint must have done both.
    pub fn seal(&mut self, mut write: impl FnMut(Slice, Write)) -> Option<Shared> {
        for page in self.filing.take().map_or(0..0, |(_, pages)| pages) {
            write(page_key(self.table, page), None);
        }
        let open = self.open.read();
        let (bytes, rows) = (open.bytes.len(), open.index.as_ref().map(HashTable::len));
        if bytes > self.saved_bytes {
            let page = Slice::new(&open.bytes[self.saved_bytes..]);
            write(page_key(self.table, self.pages.end), Some(page));
            (self.pages.end, self.saved_bytes) = (self.pages.end + 1, bytes);
        }
        drop(open);
        if bytes < self.full_bytes && self.pages.end - self.pages.start < FULL_PAGES {
            return None;
        }
        let full = std::mem::replace(&mut self.open, Arc::new(Buffer::with_room(rows).into()));
        self.filing = Some((full.clone(), self.pages.clone()));
        (self.pages.start, self.saved_bytes) = (self.pages.end, 0);
        self.full_bytes = rand::random_range(FULL_BYTES);
        Some(full)
    }
}

fn page_key(table: u8, page: u64) -> Slice {
    [[table].as_slice(), &page.to_be_bytes()].concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_with_no_index_still_files_each_keys_last_write() {
        let (mut buffer, mut expected) =
            (Buffer::with_room(None), std::collections::BTreeMap::new());
        for step in 0..500_u32 {
            // Keys differ in their length, or only past the start that is compared first.
            let key = [vec![0; 15 + step as usize % 3], vec![step as u8 % 7]].concat();
            let value = (step % 5 > 0).then_some(step.to_be_bytes());
            buffer.push(Record { key: &key, value: value.as_ref().map(|value| &value[..]) });
            expected.insert(Slice::new(&key), value.map(|value| Slice::new(&value)));
        }
        assert!(buffer.sorted().eq(expected));
    }
}
