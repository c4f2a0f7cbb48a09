//! A run's layout.
//!
//! Its file is its objects, one after another. Each object is a series of *blocks*.
//!
//! | Object | Blocks |
//! | --- | --- |
//! | A part: consecutive rows of one table | Pages of rows, and then an index with each page's last key |
//! | The filters of several parts | See `filter` |
//! | The outline | One, with an [`Outline`] |
//!
//! The filters lie apart, since they are all that a replica needs to tell that a new ID is new.

use std::collections::BTreeMap;

use bytes::Bytes;
use kestrel_machine::{decode, runs::Object};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const CHECKSUM_BYTES: usize = 8;
/// The outline's number among the objects, for its checksum.
pub const OUTLINE: u32 = u32::MAX;

/// Where some blocks lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRange {
    pub object: u32,
    pub offset: u32,
    pub len: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    pub first: Bytes,
    pub last: Bytes,
    pub index: ObjectRange,
    pub filter: ObjectRange,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outline {
    pub objects: Vec<Object>,
    /// Each table's parts, in the order of their keys.
    pub tables: BTreeMap<String, Vec<Part>>,
}

impl Outline {
    /// `object` must have its hash.
    pub fn of_object(object: &[u8]) -> Self {
        decode(&object[..object.len() - CHECKSUM_BYTES])
    }

    /// The only part that can have this key.
    pub fn part_for(&self, table: &str, key: &[u8]) -> Option<&Part> {
        let parts = self.tables.get(table)?;
        parts.get(parts.partition_point(|it| *it.last < *key)).filter(|it| *it.first <= *key)
    }

    pub fn filters(&self) -> Vec<Object> {
        let mut numbers = Vec::from_iter(self.tables.values().flatten().map(|it| it.filter.object));
        numbers.sort_unstable();
        numbers.dedup();
        numbers.into_iter().map(|number| self.objects[number as usize]).collect()
    }
}

impl ObjectRange {
    /// Appends a block to the object with this number, in the run `id`.
    pub fn push(id: u64, (number, object): (u32, &mut Vec<u8>), content: &[u8]) -> Self {
        let len = (content.len() + CHECKSUM_BYTES) as u32;
        let span = Self { object: number, offset: object.len() as u32, len };
        object.extend_from_slice(content);
        object.extend(span.checksum(id, content));
        span
    }

    /// The content of the block at this span, unless `block` is something else.
    pub fn check(self, id: u64, block: Bytes) -> Option<Bytes> {
        self.is_block(id, &block).then(|| block.slice(..block.len() - CHECKSUM_BYTES))
    }

    pub fn is_block(self, id: u64, block: &[u8]) -> bool {
        block.split_last_chunk().is_some_and(|(content, sum)| *sum == self.checksum(id, content))
    }

    fn checksum(self, id: u64, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let place = u64::from(self.object) << 32 | u64::from(self.offset);
        // A hole reads as zeros.
        xxh3_64_with_seed(content, id ^ place).max(1).to_le_bytes()
    }
}

pub fn push_row(page: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    for field in [key, value] {
        postcard::to_io(&field.len(), &mut *page).expect("a number encodes");
        page.extend_from_slice(field);
    }
}

/// The keys and values of a page or an index.
pub fn rows(mut page: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        (!page.is_empty()).then(|| {
            let row;
            (row, page) = postcard::take_from_bytes(page).expect("a checked page decodes");
            row
        })
    })
}
