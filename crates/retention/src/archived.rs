//! Reads every history of a group that the archive can prove.
//!
//! Sealed segments and the [pieces](crate::tail) of open ones each name the hash that they go on
//! from. So they form a tree, which forks at each restore and forced recovery that lost rows.

use std::{collections::HashMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_archive::{Archive, Error};
use kestrel_protocol::Position;
use kestrel_raft::Tables;

use crate::{
    Lineage, Progress, Segment, Witness,
    segments::Hash,
    tail::{FOLDER, Piece, named_start, named_time_ms, segment_folder},
};

const OBJECTS_AT_ONCE: usize = 4;

type Rows = Vec<(Position, Bytes)>;
/// A position, and the hash chained over the rows before it.
type Point = (Position, Hash);

/// What the archive holds of one group.
pub struct Survey {
    /// Each history from its first row to as far as it can be followed.
    pub histories: Vec<Archived>,
    /// The times of rows that the archive has had, and that no history reaches.
    pub stranded: Vec<(Lineage, u64)>,
    pub witnesses: Vec<(Lineage, Witness)>,
}

/// One history that the archive holds.
#[derive(Clone)]
pub struct Archived {
    /// Who stored its last piece. A sealed segment does not say.
    pub lineage: Option<Lineage>,
    /// Its last row, which ends at [`Archived::end`].
    pub last_row: Bytes,
    tree: Arc<Tree>,
    open: Segment,
    rows: Rows,
}

impl Survey {
    pub async fn take(archive: &Archive) -> Result<Self, Error> {
        let listed = archive.list("").await?.into_iter();
        let mut segments: Vec<_> =
            listed.filter_map(|(name, size)| Segment::named(&name, size?)).collect();
        loop {
            // A history whose last segment is damaged ends with whatever comes before that.
            match Self::of(archive, Arc::new(Tree::grow(&segments))).await? {
                Ok(survey) => return Ok(survey),
                Err(damaged) => segments.retain(|segment| *segment != damaged),
            }
        }
    }

    async fn of(archive: &Archive, tree: Arc<Tree>) -> Result<Result<Self, Segment>, Error> {
        let mut survey = Self { histories: vec![], stranded: vec![], witnesses: vec![] };
        let mut ends = Vec::new();
        for (folder, _) in archive.list(FOLDER).await? {
            let pieces = survey.read_pieces(archive, &tree, &folder).await?;
            ends.extend(survey.join(&tree, pieces));
        }
        let is_open = |leaf: &Segment| ends.iter().any(|(_, open, _)| open.start() == leaf.point());
        let closed = Vec::from_iter(tree.leaves().filter(|leaf| !is_open(leaf)));
        let ends = ends.into_iter().map(|(lineage, open, rows)| (Some(lineage), open, rows));
        for (lineage, open, rows) in ends.chain(closed.iter().map(|it| (None, it.next(), vec![]))) {
            let last_row = match (rows.last(), tree.before(open.start())) {
                (None, Some(segment)) => match segment.fetch(archive).await {
                    Err(Error::Damaged(_) | Error::Missing(_)) => return Ok(Err(segment)),
                    read => read?.pop(),
                },
                (row, _) => row.cloned(),
            };
            let tree = tree.clone();
            let history = |(_, last_row)| Archived { lineage, last_row, tree, open, rows };
            survey.histories.extend(last_row.map(history));
        }
        Ok(Ok(survey))
    }

    /// The whole pieces of a lineage's last segment, and of the last that the tree leads to.
    async fn read_pieces(
        &mut self,
        archive: &Archive,
        tree: &Tree,
        folder: &str,
    ) -> Result<Vec<Piece>, Error> {
        let (lineage, folder) = (folder.parse::<Lineage>().ok(), format!("{FOLDER}/{folder}"));
        let mut folders = vec![folder.clone()];
        if let Some(lineage) = lineage {
            let listed = archive.list(&folder).await?;
            let starts = Vec::from_iter(listed.iter().filter_map(|(name, _)| named_start(name)));
            let reached = starts.iter().rfind(|start| tree.reaches(**start));
            let wanted = [reached, starts.last()].map(|start| start.map(|(first, _)| *first));
            let starts = starts.iter().filter(|(first, _)| wanted.contains(&Some(*first)));
            folders = starts.map(|start| segment_folder(lineage, *start)).collect();
        }
        let mut objects = Vec::new();
        for folder in folders {
            let listed = archive.list(&folder).await?.into_iter();
            objects
                .extend(listed.flat_map(|(name, size)| Some((format!("{folder}/{name}"), size?))));
        }
        let fetch = async |(name, size): (String, u64)| {
            (Piece::fetch(archive, &name, size).await, named_time_ms(&name))
        };
        let (mut fetched, mut pieces) =
            (stream::iter(objects).map(fetch).buffered(OBJECTS_AT_ONCE), Vec::new());
        while let Some((piece, time_ms)) = fetched.next().await {
            match piece {
                Err(Error::Damaged(_) | Error::Missing(_)) => {
                    self.stranded.extend(lineage.zip(time_ms));
                }
                piece => pieces.push(piece?),
            }
        }
        self.witnesses.extend(pieces.iter().map(|piece| (piece.lineage, piece.witness)));
        Ok(pieces)
    }

    /// Links pieces by their hashes, and returns each segment that no piece takes further.
    fn join(&mut self, tree: &Tree, mut pieces: Vec<Piece>) -> Vec<(Lineage, Segment, Rows)> {
        struct Link {
            piece: Piece,
            rows: Rows,
            before: Option<usize>,
        }
        pieces.sort_by_key(|piece| piece.open.bytes);
        let mut links: Vec<Link> = Vec::new();
        for piece in pieces {
            let start = Some(piece.open.emptied()).filter(|start| tree.reaches(start.start()));
            let earlier = links.iter().enumerate().map(|(index, it)| (Some(index), it.piece.open));
            let mut candidates = earlier.rev().chain(start.map(|start| (None, start)));
            let link = candidates
                .find_map(|(before, it)| Some((before, piece.open.rows_after(&it, &piece.file)?)));
            match link {
                Some((before, rows)) => links.push(Link { piece, rows, before }),
                None => self.stranded.push((piece.lineage, piece.open.last_ms)),
            }
        }
        let is_end = |index: &usize| links.iter().all(|link| link.before != Some(*index));
        let end = |index: usize| {
            let path = std::iter::successors(Some(&links[index]), |it| Some(&links[it.before?]));
            let rows = Vec::from_iter(path).into_iter().rev().flat_map(|link| link.rows.clone());
            (links[index].piece.lineage, links[index].piece.open, rows.collect())
        };
        (0..links.len()).filter(is_end).map(end).collect()
    }
}

impl Archived {
    pub fn end(&self) -> Position {
        self.open.end
    }

    /// The hash chained over its rows.
    pub fn digest(&self) -> Hash {
        self.open.hash
    }

    /// Its sealed segments, the oldest first. Only their names have been read.
    pub fn sealed(&self) -> Vec<Segment> {
        let last = self.tree.before(self.open.start());
        let mut all =
            Vec::from_iter(std::iter::successors(last, |it| self.tree.before(it.start())));
        all.reverse();
        all
    }

    /// The rows that hold these positions.
    pub async fn rows(&self, archive: &Archive, wanted: Range<Position>) -> Result<Rows, Error> {
        let sealed = self.sealed().into_iter();
        let sealed = sealed.filter(|it| it.first < wanted.end && it.end > wanted.start);
        let fetched = stream::iter(sealed).map(|it| it.fetch(archive)).buffered(OBJECTS_AT_ONCE);
        let mut rows: Rows = fetched.try_concat().await?;
        rows.extend_from_slice(&self.rows);
        rows.retain(|(end, _)| *end > wanted.start);
        rows.truncate(rows.partition_point(|(end, _)| *end < wanted.end) + 1);
        Ok(rows)
    }

    /// Fills empty tables. They get the open segment's rows, and the rest stay in the archive.
    pub fn fill(&self, tables: &mut dyn Tables) -> Progress {
        self.sealed().iter().for_each(|segment| _ = segment.seal(tables));
        let mut open = Progress::begin(self.open.emptied(), tables).open;
        self.rows.iter().for_each(|(end, row)| open.add(*end, row.clone(), 0, tables));
        Progress { open: self.open, archived_end: open.first, kept_from: open.first }
    }
}

/// Reads every one of `segments`, and returns what is wrong with each that is missing or damaged.
pub async fn find_damage(archive: &Archive, segments: Vec<Segment>) -> Result<Vec<Error>, Error> {
    let read = async |segment: Segment| match segment.fetch(archive).await {
        Err(error @ (Error::Missing(_) | Error::Damaged(_))) => Ok(vec![error]),
        read => read.map(|_| Vec::new()),
    };
    stream::iter(segments).map(read).buffered(OBJECTS_AT_ONCE).try_concat().await
}

/// The sealed segments from which others lead back to the first row, by where they end.
#[derive(Default)]
struct Tree {
    by_end: HashMap<Point, Segment>,
    /// Those whose hashes run unbroken from the first row, by their last position alone.
    unbroken: HashMap<Position, Vec<Segment>>,
}

impl Tree {
    /// `segments` are in the order of their first positions.
    fn grow(segments: &[Segment]) -> Self {
        let mut tree = Self::default();
        for segment in segments {
            if !tree.reaches(segment.start()) {
                continue;
            }
            tree.by_end.insert(segment.point(), *segment);
            let mut earlier = tree.unbroken.get(&segment.first).into_iter().flatten();
            if segment.first == Position(0) || earlier.any(|it| it.point() == segment.start()) {
                tree.unbroken.entry(segment.end).or_default().push(*segment);
            }
        }
        tree
    }

    /// The hashes start anew after the records of release 0.1.0, so there only the position says
    /// which segment comes before. If two end there, neither is taken.
    fn before(&self, start: Point) -> Option<Segment> {
        match (start.1 == Hash::default(), self.unbroken.get(&start.0).map(Vec::as_slice)) {
            (true, Some([only])) => Some(*only),
            _ => self.by_end.get(&start).copied(),
        }
    }

    fn reaches(&self, start: Point) -> bool {
        start.0 == Position(0) || self.before(start).is_some()
    }

    /// The segments that no other follows.
    fn leaves(&self) -> impl Iterator<Item = Segment> {
        let mut leaves = self.by_end.clone();
        let followed = self.by_end.values().filter_map(|segment| self.before(segment.start()));
        followed.for_each(|segment| _ = leaves.remove(&segment.point()));
        leaves.into_values()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_histories_of_release_0_1_that_end_together_neither_is_taken_for_a_later_ones_start() {
        let segment = |first, end, tag| Segment {
            end: Position(end),
            hash: [tag; 32],
            ..Segment::starting(Position(first))
        };
        let (old, rival, later) = (segment(0, 10, 1), segment(0, 10, 2), segment(10, 20, 3));
        assert!(Tree::grow(&[old, later]).before(later.start()) == Some(old));
        assert!(!Tree::grow(&[old, rival, later]).reaches(later.start()));
    }
}
