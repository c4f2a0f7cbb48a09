//! Rebuilds a part of the log's manifest from the segments' names, each of which has the hash that
//! it goes on from. This converts the archives of earlier releases, and replaces what a manifest has
//! lost. It lists only the part in question.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    ops::Range,
};

use kestrel_archive::{Archive, Error};
use kestrel_protocol::Position;

use crate::{
    Segment,
    segments::{Hash, Point, follows},
    tail,
};

/// Listed segments, of any history.
pub(super) struct Names {
    by_end: BTreeMap<Point, Segment>,
    /// For each position at which a segment starts, its end, unless another segment has that position.
    sole_ends: BTreeMap<Position, Option<Point>>,
}

impl Names {
    /// Lists the segments that start at these positions.
    pub async fn list(archive: &Archive, firsts: Range<Position>) -> Result<Self, Error> {
        if firsts.is_empty() {
            return Ok(Self::of([]));
        }
        let [after, before] = [firsts.start, firsts.end].map(|it| format!("{:020}", it.0));
        let listed = archive.list_between("", &after, &before).await?.into_iter();
        Ok(Self::of(listed.filter_map(|(name, size)| Segment::named(&name, size?))))
    }

    fn of(segments: impl IntoIterator<Item = Segment>) -> Self {
        let mut segments = Vec::from_iter(segments);
        segments.sort_by_key(|segment| segment.first);
        let (mut sole_ends, mut covered) = (BTreeMap::new(), Position(0));
        for segment in &segments {
            sole_ends.insert(segment.first, (covered <= segment.first).then(|| segment.point()));
            covered = covered.max(segment.end);
        }
        Self { by_end: segments.into_iter().map(|it| (it.point(), it)).collect(), sole_ends }
    }

    /// Where segments end that no other follows, the furthest first.
    pub fn leaves(&self) -> Vec<Point> {
        let followed = self.by_end.values().filter_map(|it| Some(self.before(it.start())?.point()));
        let followed = BTreeSet::from_iter(followed);
        self.by_end.keys().rev().filter(|end| !followed.contains(end)).copied().collect()
    }

    /// Whether the segments before `point` lead to a `known` point or to the oldest of all, over no
    /// gap whose other side is in doubt.
    pub fn leads_back(&self, point: Point, known: &BTreeSet<Point>) -> bool {
        let step = |at: &Point| {
            self.before(*at).map(|segment| segment.start()).or_else(|| self.gap_start(*at, &[]))
        };
        successors(Some(point), step)
            .any(|at| known.contains(&at) || self.sole_ends.range(..at.0).next().is_none())
    }

    /// The segments that lead from one point to another, with a span over each gap. `None` if the
    /// two points are of different histories.
    pub async fn link(
        &self,
        archive: &Archive,
        from: Point,
        to: Point,
    ) -> Result<Option<Vec<Segment>>, Error> {
        let (mut entries, mut at, mut passed) = (Vec::new(), to, None);
        while at.0 > from.0 {
            let entry = match (self.before(at), &passed) {
                (Some(segment), _) => segment,
                (None, None) => {
                    passed = Some(passed_points(archive, from.0).await?);
                    continue;
                }
                (None, Some(passed)) => {
                    let start = self.gap_start(at, passed).filter(|start| start.0 >= from.0);
                    Segment::span(start.unwrap_or(from), at)
                }
            };
            entries.push(entry);
            at = entry.start();
        }
        entries.reverse();
        Ok(follows(at, from).then_some(entries))
    }

    /// The hashes start anew after the records of release 0.1.0, so there only the position says
    /// which segment comes before. If two of that release end there, neither is taken.
    fn before(&self, start: Point) -> Option<Segment> {
        if start.1 != Hash::default() {
            return self.by_end.get(&start).copied();
        }
        let is_of_first_release = |last: &&Segment| {
            let earlier = successors(Some(*last), |it| self.by_end.get(&it.start()));
            earlier.last().is_some_and(|it| it.first.0 == 0 || it.start().1 != Hash::default())
        };
        let ending =
            self.by_end.range(start..=(start.0, [u8::MAX; 32])).map(|(_, segment)| segment);
        only(ending.filter(is_of_first_release).copied())
    }

    /// The last point before a gap that is known to be of the same history as its `end`.
    ///
    /// The names of pieces' folders show points that one lineage has `passed`. Once those have been
    /// removed, the gap starts where the last segment before it ends, unless another history differs.
    fn gap_start(&self, end: Point, passed: &[Vec<Point>]) -> Option<Point> {
        let witnesses = passed.iter().filter(|points| points.contains(&end));
        let witnessed = witnesses.filter_map(|points| points.iter().rfind(|it| it.0 < end.0));
        let witnessed = BTreeSet::from_iter(witnessed.copied());
        if !witnessed.is_empty() {
            return only(witnessed.into_iter());
        }
        let (_, before) = self.sole_ends.range(..end.0).next_back()?;
        before.filter(|before| before.0 < end.0)
    }
}

async fn passed_points(archive: &Archive, from: Position) -> Result<Vec<Vec<Point>>, Error> {
    let mut all = Vec::new();
    for lineage in tail::lineages(archive).await? {
        all.push(tail::starts(archive, lineage, from).await?);
    }
    Ok(all)
}

fn only<T>(mut items: impl Iterator<Item = T>) -> Option<T> {
    items.next().filter(|_| items.next().is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn point((position, tag): (u64, u8)) -> Point {
        (Position(position), [tag; 32])
    }

    fn names<const N: usize>(segments: [[(u64, u8); 2]; N]) -> Names {
        Names::of(segments.map(|[start, end]| Segment::span(point(start), point(end))))
    }

    #[test]
    fn of_two_histories_of_release_0_1_that_end_together_neither_is_taken_for_a_later_ones_start() {
        let (old, rival, later) = ([(0, 0), (10, 1)], [(0, 0), (10, 2)], [(10, 0), (20, 3)]);
        let before = |names: Names| names.before(point((10, 0))).map(|it| it.point());
        assert_eq!(before(names([old, later])), Some(point((10, 1))));
        assert_eq!(before(names([old, [(4, 0), (10, 5)], later])), Some(point((10, 1))));
        assert_eq!(before(names([old, rival, later])), None);
    }

    #[test]
    fn a_gap_is_not_joined_to_a_segment_that_may_be_of_another_history() {
        let (shared, end) = ([(0, 0), (10, 1)], point((30, 3)));
        assert_eq!(names([shared]).gap_start(end, &[]), Some(point((10, 1))));
        let passes_over = names([shared, [(10, 1), (20, 8)], [(20, 8), (40, 9)]]);
        assert_eq!(passes_over.gap_start(end, &[]), None);
        let forks = names([shared, [(10, 1), (20, 8)], [(10, 1), (15, 9)]]);
        assert_eq!(forks.gap_start(end, &[]), None);
        let passed = [vec![point((20, 8))], vec![point((10, 1)), point((15, 9)), end]];
        assert_eq!(forks.gap_start(end, &passed), Some(point((15, 9))));
    }
}
