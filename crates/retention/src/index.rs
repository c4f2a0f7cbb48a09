//! Where each row lies in an archived segment, so that one can be fetched and checked by itself.

use std::ops::Range;

use bytes::Bytes;
use kestrel_archive::{Archive, Error};
use kestrel_protocol::Position;

use crate::{
    Segment,
    segments::{Hash, chained, row_hash, row_header_bytes},
};

/// A row's end, its length and its hash.
pub(crate) const ENTRY_BYTES: usize = 8 + 4 + 32;

pub(crate) fn push_entry(index: &mut Vec<u8>, end: Position, row: &[u8]) {
    index.extend(end.0.to_be_bytes());
    index.extend(u32::try_from(row.len()).expect("a row is far below 4 GiB").to_be_bytes());
    index.extend(row_hash(row));
}

#[derive(Debug)]
pub struct Index {
    name: String,
    rows: Vec<(Position, Range<u64>, Hash)>,
}

impl Index {
    /// The index of a segment that [has one](Segment::indexed).
    pub async fn fetch(archive: &Archive, segment: Segment) -> Result<Self, Error> {
        let (name, place) = (segment.name(), segment.bytes..segment.object_bytes());
        archive.fetch_range(&name, place, move |bytes| Self::check(&segment, &bytes)).await
    }

    /// The hash covers no length, but a row that is read from a wrong place fails its own.
    pub(crate) fn check(segment: &Segment, bytes: &[u8]) -> Option<Self> {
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
        let index = Self { name: segment.name(), rows };
        (chain == segment.hash && offset == segment.bytes).then_some(index)
    }

    /// The row that holds `position`.
    pub async fn row(&self, archive: &Archive, position: Position) -> Result<Bytes, Error> {
        let found = self.rows.get(self.rows.partition_point(|(end, ..)| *end <= position));
        let missing = || Error::Missing(format!("row {position} in {}", self.name));
        let (_, place, hash) = found.cloned().ok_or_else(missing)?;
        let check = move |row: Bytes| (row_hash(&row) == hash).then_some(row);
        archive.fetch_range(&self.name, place, check).await
    }
}

#[cfg(test)]
mod tests {
    use kestrel_archive::Location;
    use kestrel_raft::MemoryTables;

    use super::*;

    #[tokio::test]
    async fn a_row_is_fetched_by_itself_and_no_damage_gives_a_wrong_one() {
        let dir = tempfile::tempdir().unwrap();
        let archive = Archive::open(&Location::Folder(dir.path().into()), "rows").unwrap();
        let (mut tables, mut segment) = (MemoryTables::default(), Segment::indexed());
        let row = |number: u64| Bytes::from(vec![number as u8; 1 + 70 * number as usize]);
        (0..3).for_each(|number| segment.add(Position(number + 1), row(number), 0, &mut tables));
        let whole = segment.object(&tables);
        assert_eq!(segment.check(&whole.clone().into()).unwrap().len(), 3);

        for flipped in (0..whole.len()).step_by(7).chain([usize::MAX]) {
            let mut object = whole.clone();
            object.get_mut(flipped).into_iter().for_each(|byte| *byte ^= 1);
            assert_eq!(segment.check(&object.clone().into()).is_some(), object == whole);
            archive.store(&segment.name(), object.into()).await.unwrap();
            for number in 0..3 {
                let index = Index::fetch(&archive, segment).await;
                let found = async { index?.row(&archive, Position(number)).await }.await;
                let is_damaged = flipped < whole.len() && matches!(found, Err(Error::Damaged(_)));
                assert!(found == Ok(row(number)) || is_damaged, "byte {flipped}: {found:?}");
            }
        }
    }
}
