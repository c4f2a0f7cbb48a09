//! The leaves that one update replaced in one shard.

use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_crypto::prefetch;

use super::leaves::{Keys, Leaf, Leaves, order};

const WORD: usize = size_of::<u32>();

/// A search walks this far from its first guess before it turns to halving. Only chosen keys are that uneven.
const LONGEST_WALK: usize = 48;

#[derive(Clone)]
pub(crate) struct Undo {
    count: usize,
    /// That many tags, as many offsets, and the leaves. A *tag* is the first bits of a key that its shard
    /// does not fix, so a search reads few keys.
    bytes: Arc<[u8]>,
}

#[inline]
fn tag(key: &B256, depth: usize) -> u32 {
    let first = (depth / 2).min(24);
    let bytes = key[first..].first_chunk().expect("the key is long enough");
    (u64::from_be_bytes(*bytes) << (4 * (depth - 2 * first)) >> 32) as u32
}

impl Undo {
    /// `depth` is the shard's. A key that had no value has an empty one.
    pub fn new(depth: usize, leaves: &[u8]) -> Self {
        let count = Leaves(leaves).count();
        let mut bytes = vec![0; 2 * WORD * count + leaves.len()];
        let (words, own) = bytes.split_at_mut(2 * WORD * count);
        own.copy_from_slice(leaves);
        let (words, mut rest) = (words.as_chunks_mut().0, Leaves(leaves));
        for index in 0..count {
            let offset =
                u32::try_from(leaves.len() - rest.0.len()).expect("shards split long before");
            words[count + index] = offset.to_ne_bytes();
            words[index] = rest.next().map_or(0, |leaf| tag(leaf.key, depth)).to_ne_bytes();
        }
        Self { count, bytes: bytes.into() }
    }

    pub fn of(depth: usize, leaves: &[Leaf]) -> Self {
        let mut bytes = Vec::new();
        leaves.iter().for_each(|leaf| leaf.push(&mut bytes));
        Self::new(depth, &bytes)
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    fn tags(&self) -> &[[u8; WORD]] {
        &self.bytes.as_chunks().0[..self.count]
    }

    pub fn leaves(&self) -> Leaves<'_> {
        Leaves(&self.bytes[2 * WORD * self.count..])
    }

    /// Keys are spread evenly, so a tag says about where it lies.
    #[inline]
    fn guess(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.count as u64) >> 32) as usize
    }

    #[inline]
    pub fn prefetch(&self, depth: usize, key: &B256) {
        let guess = self.guess(tag(key, depth));
        prefetch(&self.tags()[guess.saturating_sub(6)..self.count.min(guess + 6)]);
    }

    /// The number of tags that are below `wanted`.
    #[inline]
    fn tags_below(&self, wanted: u32) -> usize {
        let (tags, guess) = (self.tags(), self.guess(wanted));
        let is_below = |tag: &&[u8; WORD]| u32::from_ne_bytes(**tag) < wanted;
        let up = tags[guess..].iter().take(LONGEST_WALK).take_while(is_below).count();
        let down =
            tags[..guess].iter().rev().take(LONGEST_WALK).take_while(|it| !is_below(it)).count();
        if up + down < LONGEST_WALK {
            guess + up - down
        } else {
            tags.partition_point(|it| is_below(&it))
        }
    }

    /// The leaves from the first that is not below `key`, given the number of tags that are below its own.
    fn from(&self, depth: usize, key: &B256, first: usize) -> Leaves<'_> {
        let offsets = &self.bytes.as_chunks().0[self.count..][first..self.count];
        let at =
            |offset: &[u8; WORD]| Leaves(&self.leaves().0[u32::from_ne_bytes(*offset) as usize..]);
        // Only chosen keys share tags in any number.
        let (tags, wanted) = (&self.tags()[first..], tag(key, depth).to_ne_bytes());
        let same = if tags.get(1) == Some(&wanted) { tags.len() } else { tags.len().min(1) };
        let is_below = |offset: &_| at(offset).next().is_some_and(|it| order(it.key) < order(key));
        offsets.get(offsets[..same].partition_point(is_below)).map(at).unwrap_or_default()
    }

    /// The key must lie in the shard.
    #[inline]
    pub fn get(&self, depth: usize, key: &B256) -> Option<&[u8]> {
        let wanted = tag(key, depth);
        let first = self.tags_below(wanted);
        self.tags().get(first).filter(|it| **it == wanted.to_ne_bytes())?;
        self.from(depth, key, first).next().filter(|leaf| leaf.key == key).map(|leaf| leaf.value)
    }

    /// So must both ends of these.
    pub fn among(&self, depth: usize, keys: Keys) -> Leaves<'_> {
        Leaves(keys.of(self.from(depth, &keys.first, self.tags_below(tag(&keys.first, depth)))))
    }
}
