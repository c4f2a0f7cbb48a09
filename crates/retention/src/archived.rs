//! One history of the log, as the archive holds it.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_archive::{Archive, Error};
use kestrel_protocol::Position;
use kestrel_raft::{ReadTables, Tables};

use crate::{Lineage, Progress, Segment, holding, manifest, segments::Hash};

pub(crate) const OBJECTS_AT_ONCE: usize = 8;
/// A restore reads the newest segments, which followers need in order to start, until it has either
/// of these. So its time does not grow with the archive. The leader's scrub reads the rest.
const CHECKED_SEGMENTS: usize = 360;
const CHECKED_BYTES: u64 = 360 << 20;

pub(crate) type Rows = Vec<(Position, Bytes)>;

#[derive(Clone)]
pub struct Archived {
    /// `None` for segments of an earlier release that lead further than its pieces.
    pub lineage: Option<Lineage>,
    /// Its last row, which ends at [`Archived::end`].
    pub last_row: Bytes,
    /// Its sealed segments from the first, of which spans stand for all but the newest.
    pub sealed: Vec<Segment>,
    pub(crate) open: Segment,
    pub(crate) rows: Rows,
}

impl Archived {
    /// The history that has `earlier`, then the segment `last`, and nothing more.
    pub(crate) async fn ending_with(
        archive: &Archive,
        lineage: Option<Lineage>,
        earlier: &[Segment],
        last: Segment,
    ) -> Result<Self, Error> {
        let (_, last_row) =
            crate::fetch_segment(last, archive).await?.pop().expect("a sealed segment has a row");
        let sealed = [earlier, &[last]].concat();
        Ok(Self { lineage, last_row, sealed, open: last.next(), rows: Vec::new() })
    }

    pub fn end(&self) -> Position {
        self.open.end
    }

    /// When its last row was written. A cut in that row has the earlier time at which it was due.
    pub fn written_ms(&self) -> u64 {
        self.sealed.last().map_or(0, |last| last.last_ms).max(self.open.last_ms)
    }

    /// The hash chained over its rows.
    pub fn digest(&self) -> Hash {
        self.open.hash
    }

    /// The rows that hold these positions. If a segment of them is lost, they start after it.
    pub async fn rows(&self, archive: &Archive, wanted: Range<Position>) -> Result<Rows, Error> {
        let (mut entries, mut parts) = (self.sealed.clone(), vec![self.rows.clone()]);
        while let Some(entry) = entries.pop().filter(|it| it.end > wanted.start) {
            let read = match entry {
                _ if entry.first >= wanted.end => continue,
                _ if entry.is_span() => {
                    manifest::open(archive, entry).await.map(|below| entries.extend(below))
                }
                _ => crate::fetch_segment(entry, archive).await.map(|rows| parts.push(rows)),
            };
            match read {
                Err(error) if error.is_loss() => break,
                read => read?,
            }
        }
        // The open segment's rows must not pass for those that follow a lost segment.
        let parts = parts.into_iter().skip(usize::from(self.open.first >= wanted.end));
        let mut rows = Vec::from_iter(parts.rev().flatten().filter(|(end, _)| *end > wanted.start));
        rows.truncate(rows.partition_point(|(end, _)| *end < wanted.end) + 1);
        Ok(rows)
    }

    /// Fills empty tables. They get the open segment's rows, and the rest stay in the archive.
    pub fn fill(&self, tables: &mut dyn Tables) -> Progress {
        self.sealed.iter().for_each(|segment| _ = segment.seal(tables));
        let mut open = Progress::begin(self.open.emptied(), tables).open;
        self.rows.iter().for_each(|(end, row)| open.add(*end, row.clone(), 0, tables));
        Progress { open: self.open, archived_end: open.first, kept_from: open.first }
    }
}

/// Reads the newest segments of a history, and returns each that is lost, with what is wrong.
pub async fn find_damage(
    archive: &Archive,
    mut entries: Vec<Segment>,
) -> Result<Vec<(Segment, Error)>, Error> {
    let (mut recent, mut bytes, mut lost) = (Vec::new(), 0, Vec::new());
    while recent.len() + lost.len() < CHECKED_SEGMENTS
        && bytes < CHECKED_BYTES
        && let Some(entry) = entries.pop()
    {
        if entry.is_span() {
            match manifest::open(archive, entry).await {
                Err(error) if error.is_loss() => lost.push((entry, error)),
                below => entries.extend(below?),
            }
        } else {
            bytes += entry.object_bytes();
            recent.push(entry);
        }
    }
    let read =
        async |segment: Segment| (segment, crate::fetch_segment(segment, archive).await.map(drop));
    let mut reads = stream::iter(recent).map(read).buffered(OBJECTS_AT_ONCE);
    while let Some((segment, read)) = reads.next().await {
        match read {
            Err(error) if error.is_loss() => lost.push((segment, error)),
            read => read?,
        }
    }
    lost.sort_by_key(|(segment, _)| segment.first);
    Ok(lost)
}

/// As many of the segments before `end` as [`find_damage`] may read, the oldest first.
pub fn newest_before(tables: &dyn ReadTables, end: Position) -> Vec<Segment> {
    let before = |end: Position| holding(tables, Position(end.0.checked_sub(1)?));
    let newest = std::iter::successors(before(end), |it| before(it.first));
    let mut all = Vec::from_iter(newest.take(CHECKED_SEGMENTS));
    all.reverse();
    all
}
