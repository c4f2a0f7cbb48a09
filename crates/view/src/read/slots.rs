//! Values by their position in the log. Records arrive, are placed in blocks and are closed in about
//! that order, so each of those passes walks through memory instead of jumping about in it.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use kestrel_protocol::Position;
use kestrel_state::prefetch;
use parking_lot::RwLock;

/// The positions that share a lock. With this many, the locks and their map stay in the cache.
const CHUNK: u64 = 8_192;

type Chunk<T> = RwLock<Values<T>>;

struct Values<T> {
    slots: Vec<Option<T>>,
    filled: usize,
}

/// Whoever holds a chunk's lock never waits for the map's.
pub struct Slots<T>(RwLock<BTreeMap<u64, Arc<Chunk<T>>>>);

impl<T> Slots<T> {
    pub fn new() -> Self {
        Self(RwLock::default())
    }

    fn chunk(&self, at: Position) -> Option<Arc<Chunk<T>>> {
        self.0.read().get(&(at.0 / CHUNK)).cloned()
    }

    pub fn read<R>(&self, at: Position, read: impl FnOnce(&T) -> R) -> Option<R> {
        self.chunk(at)?.read().slots[(at.0 % CHUNK) as usize].as_ref().map(read)
    }

    /// [`Self::read`] for each position, with its index. All values are fetched first, and then whatever
    /// `prefetch_more` asks for, so that their cache misses overlap.
    pub fn read_each<R>(
        &self,
        positions: &[Option<Position>],
        prefetch_more: impl Fn(&T),
        read: impl Fn(usize, &T) -> Option<R>,
    ) -> Vec<Option<R>> {
        let chunks = self.0.read();
        let place = |at: Position| Some((chunks.get(&(at.0 / CHUNK))?, (at.0 % CHUNK) as usize));
        let places = Vec::from_iter(positions.iter().map(|at| at.and_then(place)));
        places.iter().flatten().for_each(|(chunk, at)| prefetch(&chunk.read().slots[*at]));
        for (chunk, at) in places.iter().flatten() {
            chunk.read().slots[*at].iter().for_each(&prefetch_more);
        }
        let read = |index: usize| {
            places[index].and_then(|(chunk, at)| read(index, chunk.read().slots[at].as_ref()?))
        };
        (0..places.len()).map(read).collect()
    }

    /// Reads every value, holding one chunk's lock at a time.
    pub fn read_all<R>(&self, read: impl Fn(&T) -> R) -> impl Iterator<Item = R> {
        let chunks = Vec::from_iter(self.0.read().values().cloned());
        chunks
            .into_iter()
            .flat_map(move |it| Vec::from_iter(it.read().slots.iter().flatten().map(&read)))
    }

    /// The same for the values in `range`, in order.
    pub fn read_range<R>(
        &self,
        range: Range<Position>,
        read: impl Fn(&T) -> R,
    ) -> impl Iterator<Item = R> {
        let (start, end) = (range.start.0, range.end.0.max(range.start.0));
        let chunks = self.0.read();
        let chunks = Vec::from_iter(
            chunks.range(start / CHUNK..=end / CHUNK).map(|(at, it)| (*at, it.clone())),
        );
        chunks.into_iter().flat_map(move |(number, chunk)| {
            let index = |at: u64| at.saturating_sub(number * CHUNK).min(CHUNK) as usize;
            Vec::from_iter(chunk.read().slots[index(start)..index(end)].iter().flatten().map(&read))
        })
    }

    /// How many values there are from `start` on. It reads those of one chunk at most.
    pub fn count_from(&self, start: Position) -> usize {
        let count = |(number, chunk): (&u64, &Arc<Chunk<T>>)| {
            let (values, before) = (chunk.read(), start.0.saturating_sub(number * CHUNK) as usize);
            values.filled - values.slots[..before].iter().flatten().count()
        };
        self.0.read().range(start.0 / CHUNK..).map(count).sum()
    }

    /// Positions come in order.
    pub fn insert_all(&self, values: impl Iterator<Item = (Position, T)>) {
        let chunk = |at: Position| {
            let slots = || (0..CHUNK).map(|_| None).collect();
            let empty = || Arc::new(RwLock::new(Values { slots: slots(), filled: 0 }));
            self.chunk(at)
                .or_else(|| Some(self.0.write().entry(at.0 / CHUNK).or_insert_with(empty).clone()))
        };
        in_runs(values, chunk, |slot, value| *slot = Some(value));
    }

    /// Visits the slot of each item, which is empty if it has never had a value.
    pub fn edit_all<Item>(
        &self,
        items: impl Iterator<Item = (Position, Item)>,
        edit: impl FnMut(&mut Option<T>, Item),
    ) {
        in_runs(items, |at| self.chunk(at), edit);
    }

    /// Takes out the values before `end` that do not stay, a chunk at a time. Nothing may be inserted
    /// there any more.
    pub fn take_before(
        &self,
        end: Position,
        stays: impl Fn(Position) -> bool,
    ) -> impl Iterator<Item = Vec<T>> {
        let chunks = self.0.read();
        let before =
            Vec::from_iter(chunks.range(..end.0.div_ceil(CHUNK)).map(|(at, it)| (*at, it.clone())));
        drop(chunks);
        before.into_iter().map(move |(number, chunk)| {
            let mut values = chunk.write();
            let positions = (number * CHUNK..end.0).map(Position);
            let taken = values
                .slots
                .iter_mut()
                .zip(positions)
                .filter_map(|(it, at)| it.take_if(|_| !stays(at)));
            let taken = Vec::from_iter(taken);
            values.filled -= taken.len();
            let is_spent = (number + 1) * CHUNK <= end.0 && values.filled == 0;
            drop(values);
            if is_spent {
                self.0.write().remove(&number);
            }
            taken
        })
    }
}

/// Takes a chunk's lock once for each run of items that lie in it.
fn in_runs<T, Item>(
    items: impl Iterator<Item = (Position, Item)>,
    chunk: impl Fn(Position) -> Option<Arc<Chunk<T>>>,
    mut visit: impl FnMut(&mut Option<T>, Item),
) {
    let mut items = items.peekable();
    while let Some((first, _)) = items.peek() {
        let (number, chunk) = (first.0 / CHUNK, chunk(*first));
        let mut values = chunk.as_ref().map(|chunk| chunk.write());
        while let Some((at, item)) = items.next_if(|(at, _)| at.0 / CHUNK == number) {
            match values.as_deref_mut() {
                Some(Values { slots, filled }) => {
                    let slot = &mut slots[(at.0 % CHUNK) as usize];
                    *filled -= usize::from(slot.is_some());
                    visit(slot, item);
                    *filled += usize::from(slot.is_some());
                }
                None => visit(&mut None, item),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_stays_keeps_only_its_own_chunk() {
        let slots = Slots::new();
        slots.insert_all((3..4 * CHUNK).map(|at| (Position(at), at)));
        let (end, stays) = (Position(3 * CHUNK + 1), Position(CHUNK + 7));
        let taken: Vec<_> = slots.take_before(end, |at| at == stays).flatten().collect();
        assert_eq!(taken, Vec::from_iter((3..end.0).filter(|at| *at != stays.0)));
        assert_eq!(Vec::from_iter(slots.0.read().keys().copied()), [1, 3]);
        assert_eq!(
            (slots.read(stays, |it| *it), slots.read(Position(3), |it| *it)),
            (Some(stays.0), None)
        );

        let asked = [Some(stays), None, Some(Position(3)), Some(stays.next()), Some(end)];
        let found = slots.read_each(&asked, |_| (), |_, it| Some(*it));
        assert_eq!(found, [Some(stays.0), None, None, None, Some(end.0)]);

        let mut seen = Vec::new();
        let items = [end, Position(3), stays].map(|at| (at, ()));
        slots.edit_all(items.into_iter(), |slot, ()| seen.push(slot.take()));
        let counts = [0, end.0 + 5].map(|start| slots.count_from(Position(start)) as u64);
        assert_eq!(counts, [CHUNK - 2, CHUNK - 6]);
        assert_eq!(seen, [Some(end.0), None, Some(stays.0)]);
        assert_eq!(
            slots.read_all(|it| *it).collect::<Vec<_>>(),
            Vec::from_iter(end.0 + 1..4 * CHUNK)
        );
    }
}
