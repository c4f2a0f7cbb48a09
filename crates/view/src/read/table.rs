//! A concurrent hash table whose places can be fetched before they are needed.
//!
//! The open transactions' tables are far larger than any cache. In a library's table each lookup waits
//! for its own cache miss, since the lock before it stops the processor from looking ahead.
//!
//! It stores 40 bits of each key's hash and no key, so a caller tells its own value from the others
//! under the same [`Tag`].

use std::{
    hash::{BuildHasher, Hash},
    num::NonZeroU32,
};

use alloy_primitives::map::DefaultHashBuilder;
use kestrel_crypto::prefetch;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

/// Enough that growing one shard never holds up the other threads for long.
const SHARDS: usize = 256;
const FEWEST_PLACES: usize = 16;

pub struct Table<T> {
    /// Its seed is secret, so nobody can choose keys that crowd together.
    hasher: DefaultHashBuilder,
    shards: Box<[Aligned<T>]>,
}

/// No two locks share a cache line.
#[repr(align(64))]
struct Aligned<T>(RwLock<Shard<T>>);

#[derive(Clone, Copy)]
pub struct Tag {
    shard: u8,
    bits: NonZeroU32,
}

/// It is probed linearly, and is at most three quarters full.
pub struct Shard<T> {
    places: Box<[Option<(NonZeroU32, T)>]>,
    len: usize,
}

impl<T: Copy> Table<T> {
    pub fn new() -> Self {
        let shard = |_| Aligned(Shard { places: vec![None; FEWEST_PLACES].into(), len: 0 }.into());
        Self { hasher: DefaultHashBuilder::default(), shards: (0..SHARDS).map(shard).collect() }
    }

    pub fn tag(&self, key: &impl Hash) -> Tag {
        let hash = self.hasher.hash_one(key);
        let bits = NonZeroU32::new(hash as u32).unwrap_or(NonZeroU32::MIN);
        Tag { shard: (hash >> 56) as u8, bits }
    }

    pub fn read(&self, tag: Tag) -> RwLockReadGuard<'_, Shard<T>> {
        self.shards[usize::from(tag.shard)].0.read()
    }

    pub fn write(&self, tag: Tag) -> RwLockWriteGuard<'_, Shard<T>> {
        self.shards[usize::from(tag.shard)].0.write()
    }

    /// Asks the processor for the first places at which this key may be.
    pub fn prefetch(&self, key: &impl Hash) {
        let tag = self.tag(key);
        let shard = self.read(tag);
        let home = shard.home(tag.bits);
        prefetch(&shard.places[home..shard.places.len().min(home + 2)]);
    }
}

impl<T: Copy> Shard<T> {
    fn home(&self, bits: NonZeroU32) -> usize {
        bits.get() as usize & (self.places.len() - 1)
    }

    fn after(&self, at: usize) -> usize {
        (at + 1) & (self.places.len() - 1)
    }

    /// The values under a tag, with their places.
    fn probe(&self, tag: Tag) -> impl Iterator<Item = (usize, &T)> {
        std::iter::successors(Some(self.home(tag.bits)), |at| Some(self.after(*at)))
            .map_while(|at| Some((at, self.places[at].as_ref()?)))
            .filter_map(move |(at, (bits, value))| (*bits == tag.bits).then_some((at, value)))
    }

    pub fn values(&self, tag: Tag) -> impl Iterator<Item = &T> {
        self.probe(tag).map(|(_, value)| value)
    }

    pub fn find_mut(&mut self, tag: Tag, is_it: impl Fn(&T) -> bool) -> Option<&mut T> {
        let (at, _) = self.probe(tag).find(|(_, value)| is_it(value))?;
        self.places[at].as_mut().map(|(_, value)| value)
    }

    pub fn insert(&mut self, tag: Tag, value: T) {
        self.len += 1;
        if 4 * self.len > 3 * self.places.len() {
            self.resize(2 * self.places.len());
        }
        self.place((tag.bits, value));
    }

    fn place(&mut self, item: (NonZeroU32, T)) {
        let mut at = self.home(item.0);
        while self.places[at].is_some() {
            at = self.after(at);
        }
        self.places[at] = Some(item);
    }

    fn resize(&mut self, places: usize) {
        let old = std::mem::replace(&mut self.places, vec![None; places].into());
        old.iter().flatten().for_each(|item| self.place(*item));
    }

    /// It moves later values back into the hole, so removals leave nothing to clean up.
    pub fn remove(&mut self, tag: Tag, is_it: impl Fn(&T) -> bool) {
        let Some((mut hole, _)) = self.probe(tag).find(|(_, value)| is_it(value)) else { return };
        let (mask, mut at) = (self.places.len() - 1, self.after(hole));
        while let Some((bits, _)) = self.places[at] {
            if at.wrapping_sub(self.home(bits)) & mask >= at.wrapping_sub(hole) & mask {
                self.places[hole] = self.places[at];
                hole = at;
            }
            at = self.after(at);
        }
        self.places[hole] = None;
        self.len -= 1;
        // A backlog's memory is given back.
        if 16 * self.len < self.places.len() && self.places.len() >= 4 * FEWEST_PLACES {
            self.resize(self.places.len() / 4);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_set_while_it_grows_and_shrinks_and_tags_collide() {
        const VALUES: u32 = 600;
        for seed in 0..20 {
            let (mut rng, table) = (SmallRng::seed_from_u64(seed), Table::<u32>::new());
            // Three values share each tag, and many homes are at the end, where probes wrap around.
            let bits = Vec::from_iter((0..VALUES / 3).map(|_| match rng.random() {
                true => rng.random_range(1..u32::MAX),
                false => rng.random::<u32>() | 0xffc,
            }));
            let tag = |it: u32| Tag { shard: 0, bits: bits[it as usize / 3].try_into().unwrap() };
            let (mut shard, mut set) = (table.write(tag(0)), BTreeSet::new());
            for filling in [0.9, 0.5, 0.0, 0.9, 0.0] {
                for _ in 0..12 * VALUES {
                    let value = rng.random_range(0..VALUES);
                    if !rng.random_bool(filling) {
                        set.remove(&value);
                        shard.remove(tag(value), |it| *it == value);
                    } else if set.insert(value) {
                        shard.insert(tag(value), value);
                    }
                }
                let count = |value| shard.values(tag(value)).filter(|it| **it == value).count();
                assert!((0..VALUES).all(|it| count(it) == usize::from(set.contains(&it))));
                assert_eq!(shard.len, set.len());
            }
            assert!(shard.places.len() <= 4 * FEWEST_PLACES);
        }
    }
}
