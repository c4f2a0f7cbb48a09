//! Which segments a history consists of, and how far they have been archived and dropped.

use bytes::Bytes;
use kestrel_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::{
    ReadTables, Table, Tables, decode, encode, index, parse_segment, push_segment_row, segment_key,
};

/// Each segment's number is its first position, and each row's is the position after it.
pub const SEGMENTS: Table = Table("segments");
/// Each sealed [`Segment`] by its end, for good, and the open one as it began, under [`OPEN`].
pub const SEGMENT_LIST: Table = Table("segment_list");
const OPEN: u64 = u64::MAX;

pub type Hash = [u8; 32];
/// A position, and the hash chained over the rows before it.
pub type Point = (Position, Hash);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub first: Position,
    pub end: Position,
    /// The size of its file. If a listing gave it, it may be that of a copy which was cut short.
    pub bytes: u64,
    /// The size of the [`index`] that follows the file in the archive, if one does.
    pub index_bytes: Option<u64>,
    /// The times of its first row and its last.
    pub first_ms: u64,
    pub last_ms: u64,
    /// The hash chained over the rows before it, and over its own too.
    pub hash_before: Hash,
    pub hash: Hash,
    /// Whether it is only in the archive.
    pub is_dropped: bool,
}

impl Segment {
    /// The first of a chain of segments that are only ever fetched whole.
    pub fn starting(first: Position) -> Self {
        Self { first, end: first, ..Self::default() }
    }

    /// The first of a chain of segments whose rows can be fetched one at a time.
    pub fn indexed() -> Self {
        Self { index_bytes: Some(0), ..Self::default() }
    }

    /// The [span](Segment::is_span) of the rows between two points.
    pub fn span((first, hash_before): Point, (end, hash): Point) -> Self {
        Self { first, end, hash_before, hash, is_dropped: true, ..Self::default() }
    }

    /// Whether this stands for several archived segments, which a page of the manifest lists. Only a
    /// restored log has such entries in its list, until its leader has had each [`expand`]ed.
    pub fn is_span(&self) -> bool {
        self.is_dropped && self.bytes == 0
    }

    /// Whether `entries` are consecutive, cover just this span's rows, and say more than it does.
    pub fn is_made_of(&self, entries: &[Self]) -> bool {
        let step =
            |at, it: &Self| (follows(it.start(), at) && it.end > it.first).then(|| it.point());
        let is_itself = matches!(entries, [only] if only.is_span());
        let end = entries.iter().try_fold(self.start(), step);
        !is_itself && end.is_some_and(|end| follows(self.point(), end))
    }

    /// Adds the row that ends at `end`.
    pub fn add(&mut self, end: Position, row: Bytes, time_ms: u64, tables: &mut dyn Tables) {
        if self.bytes == 0 {
            self.first_ms = time_ms;
        }
        self.bytes += row_header_bytes(end, row.len()) + row.len() as u64;
        self.index_bytes = self.index_bytes.map(|bytes| bytes + index::ENTRY_BYTES as u64);
        (self.end, self.last_ms) = (end, time_ms);
        self.hash = chained(self.hash, end, &row_hash(&row));
        tables.put(SEGMENTS, &segment_key(self.first.0, end.0), row);
    }

    /// Records it as sealed, and returns the next.
    pub fn seal(&self, tables: &mut dyn Tables) -> Self {
        self.store(self.end.0, tables);
        self.next()
    }

    fn store(&self, key: u64, tables: &mut dyn Tables) {
        tables.put(SEGMENT_LIST, &key.to_be_bytes(), encode(self));
    }

    /// Its rows on this disk, each with its end, from the one that holds `from`.
    pub fn rows<'a>(
        &self,
        tables: &'a dyn ReadTables,
        from: Position,
    ) -> impl Iterator<Item = (Position, Bytes)> + use<'a> {
        let [from, to] =
            [from.0.saturating_add(1), u64::MAX].map(|row| segment_key(self.first.0, row));
        tables.range(SEGMENTS, &from, Some(&to)).map(|(key, row)| {
            (Position(u64::from_be_bytes(*key.last_chunk().expect("a row has a number"))), row)
        })
    }

    /// What the archive keeps of it, made from this disk: its file, and then any index.
    pub fn object(&self, tables: &dyn ReadTables) -> Vec<u8> {
        let (mut object, mut index) = (Vec::with_capacity(self.object_bytes() as usize), vec![]);
        for (end, row) in self.rows(tables, self.first) {
            push_segment_row(&mut object, end.0, &row);
            if self.index_bytes.is_some() {
                index::push_entry(&mut index, end, &row);
            }
        }
        object.append(&mut index);
        object
    }

    pub fn object_bytes(&self) -> u64 {
        self.bytes + self.index_bytes.unwrap_or(0)
    }

    /// The rows in `object`, unless it is not this segment's.
    pub fn check(&self, object: &Bytes) -> Option<Vec<(Position, Bytes)>> {
        if self.index_bytes.is_none() {
            // The hash covers every byte, whatever size was recorded.
            return Self { bytes: object.len() as u64, ..*self }
                .rows_after(&self.emptied(), object);
        }
        let (file, index) = object.split_at_checked(usize::try_from(self.bytes).ok()?)?;
        index::places(self, index)?;
        self.rows_after(&self.emptied(), &object.slice_ref(file))
    }

    /// The rows in `file`, unless they are not what this segment has gained since it was `earlier`.
    pub fn rows_after(&self, earlier: &Self, file: &Bytes) -> Option<Vec<(Position, Bytes)>> {
        let fits =
            earlier.start() == self.start() && earlier.bytes + file.len() as u64 == self.bytes;
        let rows = fits.then(|| parse_segment(file))??.into_iter();
        let rows: Vec<_> = rows.map(|(end, row)| (Position(end), file.slice_ref(row))).collect();
        let chain = |hash, (end, row): &(Position, Bytes)| chained(hash, *end, &row_hash(row));
        (rows.iter().fold(earlier.hash, chain) == self.hash).then_some(rows)
    }

    /// The position and the hash that it goes on from.
    pub fn start(&self) -> Point {
        (self.first, self.hash_before)
    }

    /// The position and the hash that it leads to.
    pub fn point(&self) -> Point {
        (self.end, self.hash)
    }

    /// The size that its object must have, if that was recorded.
    pub fn known_size(&self) -> Option<u64> {
        self.index_bytes.map(|_| self.object_bytes())
    }

    /// Its name in the archive. With the hash, a restored group overwrites nothing of the lost one.
    /// With the rest, a list of names is enough to rebuild a manifest.
    pub fn name(&self) -> String {
        let [before, hash] = [self.hash_before, self.hash].map(blake3::Hash::from);
        format!("{:020}-{}-{before}-{hash}", self.first.0, self.end.0)
    }

    /// The dropped segment, with no index, whose object has this name and size. Its times are lost.
    pub fn named(name: &str, bytes: u64) -> Option<Self> {
        let [first, end, before, hash] = Vec::from_iter(name.split('-')).try_into().ok()?;
        let [first, end] = [first, end].map(|number| number.parse().ok().map(Position));
        let [before, hash] = [before, hash].map(|hex| blake3::Hash::from_hex(hex).ok());
        let (hash_before, hash) = (before?.into(), hash?.into());
        let rows = Self::span((first?, hash_before), (end?, hash));
        // A copy that was cut to nothing is still a segment, and no span.
        (rows.first < rows.end).then_some(Self { bytes: bytes.max(1), ..rows })
    }

    /// The empty segment that follows it.
    pub fn next(&self) -> Self {
        let (hash, index_bytes) = (self.hash, self.index_bytes.and(Some(0)));
        Self { hash_before: hash, hash, index_bytes, ..Self::starting(self.end) }
    }

    /// Itself before it had any row.
    pub fn emptied(&self) -> Self {
        Self { end: self.first, hash: self.hash_before, ..*self }.next()
    }
}

/// Whether a segment that starts at `start` may follow one that ends at `end`. The hashes start anew
/// after the records of release 0.1.0.
pub fn follows(start: Point, end: Point) -> bool {
    start == end || start == (end.0, Hash::default())
}

pub fn row_hash(row: &[u8]) -> Hash {
    blake3::hash(row).into()
}

/// The chain is over the rows' hashes, so that an index can be checked without the rows.
pub fn chained(before: Hash, end: Position, row_hash: &Hash) -> Hash {
    let mut hasher = blake3::Hasher::new_keyed(&before);
    hasher.update(&end.0.to_be_bytes()).update(row_hash).finalize().into()
}

/// What a file has in front of a row of this length.
pub fn row_header_bytes(end: Position, length: usize) -> u64 {
    postcard::experimental::serialized_size(&(end.0, length)).expect("numbers encode") as u64
}

/// The segment that holds `position`, or would. There is none before the first of all.
pub fn holding(tables: &dyn ReadTables, position: Position) -> Option<Segment> {
    let (_, row) =
        tables.range(SEGMENT_LIST, &position.0.saturating_add(1).to_be_bytes(), None).next()?;
    Some(decode::<Segment>(&row)).filter(|segment| segment.first <= position)
}

/// The sealed segments from the one that starts at `first`, as far as they leave no gap.
pub fn sealed(tables: &dyn ReadTables, first: Position) -> impl Iterator<Item = Segment> {
    let starting = move |at| holding(tables, at).filter(|it| it.first == at && it.end > at);
    std::iter::successors(starting(first), move |last| starting(last.end))
}

/// Replaces a span in the list with the `entries` that it stands for. A repeat does nothing.
pub fn expand(entries: &[Segment], tables: &mut dyn Tables) {
    let span = entries.first().and_then(|entry| holding(tables, entry.first));
    if span.is_some_and(|span| span.is_span() && span.is_made_of(entries)) {
        entries.iter().for_each(|entry| entry.store(entry.end.0, tables));
    }
}

/// What the leader asks of the machine. Each names a segment by its first position, and does
/// nothing a second time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Seal(Position),
    Archived(Position),
    Drop(Position),
}

/// The machine's part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub open: Segment,
    /// The segments before this have been read back from the archive.
    pub archived_end: Position,
    /// The segments before this are only there.
    pub kept_from: Position,
}

impl Progress {
    pub fn begin(open: Segment, tables: &mut dyn Tables) -> Self {
        open.store(OPEN, tables);
        Self { open, ..Self::default() }
    }

    /// Returns the segment that the step dropped, if it dropped one.
    pub fn apply(&mut self, step: Step, tables: &mut dyn Tables) -> Option<Segment> {
        match step {
            Step::Seal(first) if first == self.open.first => self.seal(tables),
            Step::Archived(first) if first == self.archived_end => {
                self.archived_end = sealed(tables, first).next()?.end;
            }
            Step::Drop(first) if first == self.kept_from => return self.drop_oldest(tables),
            Step::Seal(_) | Step::Archived(_) | Step::Drop(_) => {}
        }
        None
    }

    /// Marks as dropped the oldest archived segments, as far as these tables have no rows of them.
    /// The rest may be the only good copies, so they wait for the leader to read the archive's back.
    pub fn drop_absent(&mut self, tables: &mut dyn Tables) {
        let is_absent = |tables: &dyn ReadTables, first| {
            holding(tables, first).is_some_and(|it| it.rows(tables, first).next().is_none())
        };
        while is_absent(tables, self.kept_from) && self.drop_oldest(tables).is_some() {}
    }

    /// Drops and returns the oldest segment on this disk, if it has been archived.
    fn drop_oldest(&mut self, tables: &mut dyn Tables) -> Option<Segment> {
        let oldest = sealed(tables, self.kept_from).next().filter(|it| it.end <= self.archived_end);
        let segment = Segment { is_dropped: true, ..oldest? };
        segment.store(segment.end.0, tables);
        tables.delete(SEGMENTS, &segment.first.0.to_be_bytes());
        self.kept_from = segment.end;
        Some(segment)
    }

    /// Seals the open segment, unless it is empty.
    pub fn seal(&mut self, tables: &mut dyn Tables) {
        if self.open.bytes > 0 {
            self.open = self.open.seal(tables);
            self.open.store(OPEN, tables);
        }
    }
}
