//! A cache of one kind of value, which also holds a block's writes and one transaction's accesses.

use std::hash::{BuildHasher, Hash};

use indexmap::IndexMap;

/// A value, and how many writes that have not been undone it has had. With none, it only caches the
/// parent's value, and shows in no block.
#[derive(Clone, Copy)]
struct Cached<V> {
    value: V,
    writes: u32,
}

/// What one transaction found under a key, and what it wrote there.
pub(crate) struct Access<K, V> {
    key: K,
    found: V,
    written: Option<V>,
}

pub(crate) struct Table<K, V, S> {
    /// Entries lie in the order in which they were read ahead, so execution walks memory forwards.
    /// None is ever removed, so an index stays good.
    entries: IndexMap<K, Cached<V>, S>,
    /// What the present transaction has read, and is to write, by index and with repeats.
    accesses: Vec<(usize, Option<V>)>,
    /// What each entry held before each write.
    undo: Vec<(usize, V)>,
}

impl<K, V, S: Default> Default for Table<K, V, S> {
    fn default() -> Self {
        Self { entries: IndexMap::default(), accesses: Vec::new(), undo: Vec::new() }
    }
}

impl<K: Copy + Eq + Hash, V: Copy + Eq, S: BuildHasher + Clone + Default> Table<K, V, S> {
    pub fn with_capacity(entries: usize, writes: usize) -> Self {
        let entries = IndexMap::with_capacity_and_hasher(entries, S::default());
        Self { entries, accesses: Vec::new(), undo: Vec::with_capacity(writes) }
    }

    /// A copy to read from.
    pub fn snapshot(&self) -> Self {
        Self { entries: self.entries.clone(), ..Self::default() }
    }

    pub fn peek(&self, key: &K) -> Option<V> {
        self.entries.get(key).map(|cached| cached.value)
    }

    /// The index and value of `key`'s entry, which `in_parent` fills if it is new.
    pub fn load(&mut self, key: K, in_parent: impl FnOnce() -> V) -> (usize, V) {
        let entry = self.entries.entry(key);
        (entry.index(), entry.or_insert_with(|| Cached { value: in_parent(), writes: 0 }).value)
    }

    /// Notes that the present transaction depends on an entry, and what it is to write there.
    pub fn access(&mut self, index: usize, written: Option<V>) {
        self.accesses.push((index, written));
    }

    /// Forgets the present transaction.
    pub fn discard(&mut self) {
        self.accesses.clear();
    }

    pub fn commit(&mut self) {
        for at in 0..self.accesses.len() {
            if let (index, Some(value)) = self.accesses[at] {
                self.write(index, value);
            }
        }
        self.discard();
    }

    pub fn write(&mut self, index: usize, value: V) {
        let cached = &mut self.entries[index];
        cached.writes += 1;
        self.undo.push((index, std::mem::replace(&mut cached.value, value)));
    }

    pub fn savepoint(&self) -> usize {
        self.undo.len()
    }

    pub fn rollback(&mut self, to: usize) {
        for (index, value) in self.undo.drain(to..).rev() {
            let cached = &mut self.entries[index];
            *cached = Cached { value, writes: cached.writes - 1 };
        }
    }

    pub fn written(&self) -> impl Iterator<Item = (K, V)> {
        let written = self.entries.iter().filter(|(_, cached)| cached.writes > 0);
        written.map(|(&key, cached)| (key, cached.value))
    }

    /// Adds the present transaction's accesses to `trace`, one for each key.
    pub fn record(&mut self, trace: &mut Vec<Access<K, V>>) {
        self.accesses.sort_by_key(|(index, _)| *index);
        trace.extend(self.accesses.chunk_by(|a, b| a.0 == b.0).map(|same| {
            let (&key, cached) = self.entries.get_index(same[0].0).expect("none is removed");
            let written = same.iter().rev().find_map(|(_, written)| *written);
            Access { key, found: cached.value, written }
        }));
    }

    /// Takes on accesses that were made on the parent's state, and says whether they find the same.
    pub fn replay(&mut self, accesses: &[Access<K, V>]) -> bool {
        accesses.iter().all(|&Access { key, found, written }| {
            let (index, value) = self.load(key, || found);
            if written.is_some() {
                self.access(index, written);
            }
            value == found
        })
    }
}
