//! Which segments the log consists of, and how far they have been archived and dropped.
//!
//! All of it follows from the commands, so every replica seals the same bytes under the same hash.

use kestrel_protocol::Position;
use kestrel_raft::{
    ReadTables, Table, Tables, decode, encode, parse_segment, push_segment_row, segment_key,
};
use serde::{Deserialize, Serialize};

use crate::{history::StoredBatch, v1::chunks};

/// Each segment's number is its first position, and each row's is the position after its batch.
pub(crate) const SEGMENTS: Table = Table("segments");
/// Each sealed [`Segment`] by its end, for good, and the open one as it began, under [`OPEN`].
pub(crate) const SEGMENT_LIST: Table = Table("segment_list");
const OPEN: u64 = u64::MAX;

/// A segment is sealed by the batch that takes it to this size.
const SEGMENT_BYTES: u64 = if cfg!(test) { 200_000 } else { 16 << 20 };
/// The same for one that is made from chunks, which is done in one command while appends wait.
const MIGRATED_SEGMENT_BYTES: u64 = if cfg!(test) { 1_000 } else { 2 << 20 };

type Hash = [u8; 32];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub first: Position,
    pub end: Position,
    /// The size of its file.
    pub bytes: u64,
    /// The times of its first batch and its last.
    pub first_ms: u64,
    pub last_ms: u64,
    /// The hash chained over the batches before it, and over its own too.
    hash_before: Hash,
    hash: Hash,
    /// Whether it is only in the archive.
    pub is_dropped: bool,
}

impl Segment {
    fn starting(first: Position, hash: Hash) -> Self {
        Self { first, end: first, hash_before: hash, hash, ..Self::default() }
    }

    fn add(&mut self, batch: &StoredBatch, time_ms: u64, tables: &mut dyn Tables) {
        if self.bytes == 0 {
            self.first_ms = time_ms;
        }
        let header = postcard::experimental::serialized_size(&(batch.end.0, batch.row.len()));
        self.bytes += (header.expect("numbers encode") + batch.row.len()) as u64;
        (self.end, self.last_ms) = (batch.end, time_ms);
        self.hash = chained(self.hash, batch.end.0, &batch.row);
        tables.put(SEGMENTS, &segment_key(self.first.0, batch.end.0), batch.row.clone());
    }

    /// Records it as sealed, and returns the next.
    fn seal(&self, tables: &mut dyn Tables) -> Self {
        self.store(self.end.0, tables);
        Self::starting(self.end, self.hash)
    }

    fn store(&self, key: u64, tables: &mut dyn Tables) {
        tables.put(SEGMENT_LIST, &key.to_be_bytes(), encode(self));
    }

    /// Its batches on this disk, from the one that holds `from`.
    pub fn batches<'a>(
        &self,
        tables: &'a dyn ReadTables,
        from: Position,
    ) -> impl Iterator<Item = StoredBatch> + use<'a> {
        let [from, to] =
            [from.0.saturating_add(1), u64::MAX].map(|row| segment_key(self.first.0, row));
        tables.range(SEGMENTS, &from, Some(&to)).map(|(key, row)| {
            let end = u64::from_be_bytes(*key.last_chunk().expect("a row has a number"));
            StoredBatch::from_row(end, row)
        })
    }

    /// Its file's bytes, from this disk.
    pub fn file(&self, tables: &dyn ReadTables) -> Vec<u8> {
        let mut file = Vec::with_capacity(self.bytes as usize);
        for batch in self.batches(tables, self.first) {
            push_segment_row(&mut file, batch.end.0, &batch.row);
        }
        file
    }

    /// The batches in `file`, unless they are not this segment's.
    pub fn check(&self, file: &bytes::Bytes) -> Option<Vec<StoredBatch>> {
        let rows = parse_segment(file)?;
        let hash = rows.iter().fold(self.hash_before, |hash, (end, row)| chained(hash, *end, row));
        let batch = |(end, row)| StoredBatch::from_row(end, file.slice_ref(row));
        (hash == self.hash).then(|| rows.into_iter().map(batch).collect())
    }

    /// Its name in the archive. With the hash, a restored log overwrites nothing of the lost one.
    pub fn name(&self) -> String {
        format!("{:020}-{}", self.first.0, blake3::Hash::from(self.hash))
    }
}

fn chained(before: Hash, end: u64, row: &[u8]) -> Hash {
    blake3::Hasher::new_keyed(&before).update(&end.to_be_bytes()).update(row).finalize().into()
}

/// The segment that holds `position`, or would. There is none for a chunk that is yet to be migrated.
pub(crate) fn holding(tables: &dyn ReadTables, position: Position) -> Option<Segment> {
    let (_, row) =
        tables.range(SEGMENT_LIST, &position.0.saturating_add(1).to_be_bytes(), None).next()?;
    Some(decode::<Segment>(&row)).filter(|segment| segment.first <= position)
}

/// The sealed segments from the one that starts at `first`, as far as they leave no gap.
pub(crate) fn sealed(tables: &dyn ReadTables, first: Position) -> impl Iterator<Item = Segment> {
    let starting = move |at| holding(tables, at).filter(|it| it.first == at && it.end > at);
    std::iter::successors(starting(first), move |last| starting(last.end))
}

/// The machine's part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segments {
    pub open: Segment,
    /// The segments before this have been read back from the archive.
    pub archived_end: Position,
    /// The segments before this are only there.
    pub kept_from: Position,
    /// Where the chunks of release 0.1.0 end, and the segment that the next of them will start.
    chunks_end: Position,
    migrating: Segment,
}

impl Segments {
    /// The chain of hashes starts anew after the chunks, whose own is not known until they have moved.
    pub fn begin(chunks_end: Position, tables: &mut dyn Tables) -> Self {
        let open = Segment::starting(chunks_end, Hash::default());
        open.store(OPEN, tables);
        Self { open, chunks_end, ..Self::default() }
    }

    pub fn append(&mut self, batch: &StoredBatch, now_ms: u64, tables: &mut dyn Tables) {
        self.open.add(batch, now_ms, tables);
        if self.open.bytes >= SEGMENT_BYTES {
            self.seal(self.open.first, tables);
        }
    }

    /// Seals the open segment, if it is the one that starts at `first` and is not empty.
    pub fn seal(&mut self, first: Position, tables: &mut dyn Tables) {
        if self.open.first == first && self.open.bytes > 0 {
            self.open = self.open.seal(tables);
            self.open.store(OPEN, tables);
        }
    }

    /// Notes that the segment which starts at `first` is in the archive, if all before it are.
    pub fn archived(&mut self, first: Position, tables: &dyn ReadTables) {
        if let Some(segment) = sealed(tables, first).next().filter(|_| first == self.archived_end) {
            self.archived_end = segment.end;
        }
    }

    /// Drops the segment that starts at `first`, if it is the oldest and has been archived.
    pub fn drop_oldest(&mut self, first: Position, tables: &mut dyn Tables) {
        let is_due = first == self.kept_from && first < self.archived_end;
        let Some(segment) = sealed(tables, first).next().filter(|_| is_due) else { return };
        Segment { is_dropped: true, ..segment }.store(segment.end.0, tables);
        tables.delete(SEGMENTS, &first.0.to_be_bytes());
        self.kept_from = segment.end;
    }

    pub fn has_chunks(&self) -> bool {
        self.migrating.end < self.chunks_end
    }

    /// Moves the oldest chunks into one sealed segment.
    pub fn migrate(&mut self, tables: &mut dyn Tables) {
        let mut bytes = 0;
        let has_room = |chunk: &chunks::Chunk| {
            let before = bytes;
            bytes += chunk.records.len() as u64;
            before < MIGRATED_SEGMENT_BYTES
        };
        let moved: Vec<_> = chunks::read(tables, self.migrating.end).take_while(has_room).collect();
        if moved.is_empty() {
            return;
        }
        for chunk in moved {
            chunk.delete(tables);
            let time_ms = chunk.timestamp_ms();
            self.migrating.add(&chunk.into(), time_ms, tables);
        }
        self.migrating = self.migrating.seal(tables);
    }
}

#[cfg(test)]
mod tests;
