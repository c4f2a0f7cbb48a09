//! The index that follows a segment's file in the archive, and says where each row lies.

use std::ops::Range;

use kestrel_protocol::Position;

use crate::segments::{Hash, Segment, chained, row_hash, row_header_bytes};

/// A row's end, its bytes in the file and its hash.
pub type Place = (Position, Range<u64>, Hash);

/// A row's end, its length and its hash.
pub(crate) const ENTRY_BYTES: usize = 8 + 4 + 32;

pub(crate) fn push_entry(index: &mut Vec<u8>, end: Position, row: &[u8]) {
    index.extend(end.0.to_be_bytes());
    index.extend(u32::try_from(row.len()).expect("a row is far below 4 GiB").to_be_bytes());
    index.extend(row_hash(row));
}

/// The rows in `bytes`, unless that is not the index of `segment`.
///
/// The hash covers no length, but a row that is read from a wrong place fails its own.
pub fn places(segment: &Segment, bytes: &[u8]) -> Option<Vec<Place>> {
    let (entries, []) = bytes.as_chunks::<ENTRY_BYTES>() else { return None };
    let (mut rows, mut chain, mut offset) = (Vec::new(), segment.hash_before, 0);
    for entry in entries {
        let (end, rest) = entry.split_first_chunk()?;
        let (length, hash) = rest.split_first_chunk()?;
        let (end, length) = (Position(u64::from_be_bytes(*end)), u32::from_be_bytes(*length));
        let (start, hash) = (offset + row_header_bytes(end, length as usize), hash.try_into());
        offset = start + u64::from(length);
        rows.push((end, start..offset, hash.ok()?));
        chain = chained(chain, end, &hash.ok()?);
    }
    (chain == segment.hash && offset == segment.bytes).then_some(rows)
}
