//! Where each row lies in an archived segment, so that one can be fetched and checked by itself.

use bytes::Bytes;
use kestrel_archive::{Archive, Error};
use kestrel_machine::{
    Segment,
    index::{Place, places},
    segments::row_hash,
};
use kestrel_protocol::Position;

#[derive(Debug)]
pub struct Index {
    name: String,
    rows: Vec<Place>,
}

impl Index {
    /// The index of a segment that [has one](Segment::indexed).
    pub async fn fetch(archive: &Archive, segment: Segment) -> Result<Self, Error> {
        let (name, place) = (segment.name(), segment.bytes..segment.object_bytes());
        let rows = archive.fetch_range(&name, place, move |bytes| places(&segment, &bytes)).await?;
        Ok(Self { name, rows })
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
