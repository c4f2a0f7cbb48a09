//! A hash table that only grows, and that is quick to say that it lacks a key.
//!
//! A key is looked for in about twenty of these, most of them larger than a core's cache. So each has
//! a small filter, and every further step of a lookup can be fetched before it is needed.

use std::hash::{BuildHasher, Hash};
use std::sync::LazyLock;

use alloy_primitives::map::DefaultHashBuilder;
use kestrel_state::prefetch;

/// Places in the index for each word of the filter, which gives an entry at least 8 bits.
const PLACES_PER_WORD: usize = 16;

/// A key is hashed once. The seed is the process's own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Hashed<K> {
    hash: u64,
    pub key: K,
}

impl<K: Hash> From<K> for Hashed<K> {
    fn from(key: K) -> Self {
        static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(Default::default);
        Self { hash: HASHER.hash_one(&key), key }
    }
}

impl<K> Hashed<K> {
    /// The four bits that it sets in one word of a filter.
    #[inline]
    fn bits(&self) -> u64 {
        [40, 46, 52, 58].into_iter().fold(0, |bits, at| bits | 1 << ((self.hash >> at) % 64))
    }
}

#[derive(Clone)]
pub(crate) struct Table<K, V> {
    filter: Box<[u64]>,
    /// At most half full, and probed linearly. A place holds 0, or one more than an entry's number,
    /// and in the bits above the index's own length, part of the entry's hash.
    index: Box<[u32]>,
    /// In order of arrival.
    entries: Vec<(Hashed<K>, V)>,
}

impl<K: Copy + Eq, V> Default for Table<K, V> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl<K: Copy + Eq, V> Table<K, V> {
    pub fn with_capacity(entries: usize) -> Self {
        let places = (2 * entries).next_power_of_two().max(PLACES_PER_WORD);
        let (filter, index) = (vec![0; places / PLACES_PER_WORD].into(), vec![0; places].into());
        Self { filter, index, entries: Vec::with_capacity(entries) }
    }

    pub fn entries(&self) -> &[(Hashed<K>, V)] {
        &self.entries
    }

    #[inline]
    fn home(&self, key: &Hashed<K>) -> usize {
        key.hash as usize & (self.index.len() - 1)
    }

    /// False only if it lacks the key.
    #[inline]
    pub fn may_have(&self, key: &Hashed<K>) -> bool {
        key.bits() & !self.filter[self.home(key) / PLACES_PER_WORD] == 0
    }

    /// The number of the first entry that may be `key`'s and passes `is_it`. Or else the free place
    /// for that key, and the part of its hash to put there.
    #[inline]
    fn probe(&self, key: &Hashed<K>, is_it: impl Fn(usize) -> bool) -> Result<usize, (usize, u32)> {
        let mask = (self.index.len() - 1) as u32;
        let (mut place, tag) = (self.home(key), key.hash as u32 & !mask);
        loop {
            match self.index[place] {
                0 => return Err((place, tag)),
                held if held & !mask == tag && is_it((held & mask) as usize - 1) => {
                    return Ok((held & mask) as usize - 1);
                }
                _ => place = (place + 1) & mask as usize,
            }
        }
    }

    #[inline]
    pub fn get(&self, key: &Hashed<K>) -> Option<&V> {
        self.may_have(key).then_some(())?;
        self.probe(key, |at| self.entries[at].0 == *key).ok().map(|at| &self.entries[at].1)
    }

    pub fn prefetch_place(&self, key: &Hashed<K>) {
        prefetch(&self.index[self.home(key)]);
    }

    pub fn prefetch_entry(&self, key: &Hashed<K>) {
        self.probe(key, |_| true).into_iter().for_each(|at| prefetch(&self.entries[at]));
    }

    #[inline]
    pub fn insert(&mut self, key: Hashed<K>, value: V) {
        if 2 * self.entries.len() == self.index.len() {
            self.grow();
        }
        match self.probe(&key, |at| self.entries[at].0 == key) {
            Ok(at) => self.entries[at].1 = value,
            Err((place, tag)) => {
                self.filter[self.home(&key) / PLACES_PER_WORD] |= key.bits();
                self.entries.push((key, value));
                self.index[place] = tag | self.entries.len() as u32;
            }
        }
    }

    #[cold]
    fn grow(&mut self) {
        let old = std::mem::replace(self, Self::with_capacity(2 * self.entries.len()));
        old.entries.into_iter().for_each(|(key, value)| self.insert(key, value));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_a_map_however_many_hashes_collide() {
        for hashes in [1, 7, 1 << 20] {
            let hashed =
                |key: u64| Hashed { hash: (key % hashes).wrapping_mul(u64::MAX / 11), key };
            let (mut table, mut model) = (Table::default(), BTreeMap::new());
            for value in 0..600u64 {
                let key = value * value % 401;
                table.insert(hashed(key), value);
                model.insert(key, value);
            }
            assert_eq!(table.entries().len(), model.len());
            assert!((0..500).all(|key| table.get(&hashed(key)) == model.get(&key)));
        }
    }
}
