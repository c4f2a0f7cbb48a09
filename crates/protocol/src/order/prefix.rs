//! Finds how many orders can be joined within a size, without joining each prefix in turn.
//!
//! One more part can make a join smaller, since it may place what earlier ones left unrun. So a
//! binary search could miss the longest prefix that fits, which old Raft entries must still give.

use std::collections::BTreeMap;

use super::RunOrder;
use crate::Position;

impl RunOrder {
    /// The largest count of leading `parts` whose [join](Self::join) has at most the size `room`.
    ///
    /// It sorts their items once, and again for each recovery of the log that lies between them.
    pub(super) fn most_that_fit(parts: &[&Self], room: usize) -> usize {
        if parts.iter().map(|part| part.size() + 1).sum::<usize>() <= room {
            return parts.len();
        }
        let mut count = parts.len();
        while count > 0 {
            let (sizes, fewest) = sizes_of_joins(&parts[..count]);
            match (fewest..=count).rfind(|count| sizes[*count] <= room) {
                Some(found) => return found,
                None => count = fewest - 1,
            }
        }
        0
    }
}

/// The size of each prefix's join, by its count of parts, and the least count for which that holds.
/// A shorter prefix lacks a part that shows some records of an earlier one to be lost.
fn sizes_of_joins(parts: &[&RunOrder]) -> (Vec<usize>, usize) {
    let mut first_part = BTreeMap::new();
    for (index, part) in parts.iter().enumerate() {
        part.newer_records.iter().for_each(|it| _ = first_part.entry(*it).or_insert(index));
    }
    let records = Vec::from_iter(first_part.keys().copied());
    let cutting = parts.iter().enumerate().filter_map(|(index, part)| {
        Some(first_part[&part.first_reused(&records)?]).filter(|by| *by > index)
    });
    let fewest = cutting.max().unwrap_or(0) + 1;

    // Each item is in the joins that end with a run of parts, so this notes where those begin and end.
    let mut changes = vec![0_isize; parts.len() + 1];
    let mut count_in = |first: usize, end: usize| {
        if first < end {
            changes[first] += 1;
            changes[end] -= 1;
        }
    };
    // The first record is free.
    let mut firsts = Vec::from_iter(first_part.into_values());
    firsts.sort_unstable();
    firsts.into_iter().skip(1).for_each(|index| count_in(index, parts.len()));

    let parts = Vec::from_iter(parts.iter().map(|part| part.without_lost(&records)));
    let (mut items, mut cover) = (Vec::new(), Cover::default());
    for (index, part) in parts.iter().enumerate() {
        items.extend(part.unrun.iter().map(|position| (*position, index, Item::Unrun)));
        items.extend(part.late.iter().map(|run| (run.tx, index, Item::Late)));
        if part.start < part.end {
            cover.edges.extend([(part.start, index), (part.end, index)]);
        }
    }
    items.sort_unstable();
    cover.edges.sort_unstable_by(|a, b| b.cmp(a));
    for same in items.chunk_by(|a, b| a.0 == b.0) {
        let of = |kind| same.iter().filter(move |it| it.2 == kind).map(|it| it.1);
        let placed = of(Item::Late).next().unwrap_or(parts.len());
        count_in(placed, parts.len());
        // It stays unrun until a part places it, or more parts cover it than have called it unrun.
        let covering = cover.move_to(same[0].0);
        let next_calls = of(Item::Unrun).skip(1).chain([parts.len()]);
        for (calls, (index, next)) in (1..).zip(of(Item::Unrun).zip(next_calls)) {
            let outnumbered = covering.get(calls).copied().unwrap_or(parts.len());
            count_in(index, next.min(placed).min(outnumbered));
        }
    }
    let sizes = changes.iter().scan(0, |size, change| {
        let before = *size as usize;
        *size += change;
        Some(before)
    });
    (sizes.collect(), fewest)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Unrun,
    Late,
}

/// Which parts' ranges hold a position, as that rises.
#[derive(Default)]
struct Cover {
    /// The starts and ends that lie ahead, with their parts. The nearest is last.
    edges: Vec<(Position, usize)>,
    /// In ascending order.
    parts: Vec<usize>,
}

impl Cover {
    fn move_to(&mut self, position: Position) -> &[usize] {
        while let Some((_, part)) = self.edges.pop_if(|(edge, _)| *edge <= position) {
            match self.parts.binary_search(&part) {
                Ok(at) => _ = self.parts.remove(at),
                Err(at) => self.parts.insert(at, part),
            }
        }
        &self.parts
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::order::LateRun;

    /// No execution makes most of these, but a verifier could report any of them.
    fn any_order(rng: &mut StdRng) -> RunOrder {
        let positions = |rng: &mut StdRng, most: usize| {
            let count = rng.random_range(0..=most);
            Vec::from_iter((0..count).map(|_| Position(rng.random_range(1..14))))
        };
        let run = |tx| LateRun { tx, after: tx };
        RunOrder {
            start: Position(rng.random_range(0..10)),
            end: Position(rng.random_range(0..16)),
            last_ms: rng.random_range(0..6),
            unrun: positions(rng, 8),
            late: positions(rng, 2).into_iter().map(run).collect(),
            newer_records: positions(rng, 2).into_iter().map(|at| (at, at.0 % 4)).collect(),
        }
    }

    #[test]
    fn it_finds_what_joining_every_prefix_would() {
        let (mut rng, mut shrunk) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..5_000 {
            let parts = Vec::from_iter((0..rng.random_range(0..9)).map(|_| any_order(&mut rng)));
            let parts = Vec::from_iter(&parts);
            let size = |count| RunOrder::join(&parts[..count]).size();
            let sizes = Vec::from_iter((0..=parts.len()).map(size));
            shrunk += usize::from(!sizes.is_sorted());
            for room in 0..24 {
                let expected = sizes.iter().rposition(|size| *size <= room).unwrap();
                assert_eq!(RunOrder::most_that_fit(&parts, room), expected, "{room}: {parts:?}");
            }
        }
        assert!(shrunk > 100, "only {shrunk} joins were smaller than a shorter one");
    }

    /// Joining each prefix in turn would sort 20 billion items, and this test would not end.
    #[test]
    fn one_pass_gives_the_size_of_every_prefix_of_many_blocks() {
        let block = |number: u64| {
            let (start, end) = (Position(100 * number), Position(100 * (number + 1)));
            let unrun = (start.0..end.0).map(Position).collect();
            RunOrder { start, end, unrun, ..RunOrder::default() }
        };
        let parts = Vec::from_iter((0..20_000).map(block));
        let parts = Vec::from_iter(&parts);
        let (sizes, fewest) = sizes_of_joins(&parts);
        assert!(sizes.into_iter().eq((0..=parts.len()).map(|count| 100 * count)) && fewest == 1);
        assert_eq!(RunOrder::most_that_fit(&parts, 350), 3);
    }
}
