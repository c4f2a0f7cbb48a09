//! Leaves as bytes, and ranges of their keys.

use alloy_primitives::B256;

use crate::encoding::{append, nibble};

/// Nibbles in a key.
pub(crate) const KEY_NIBBLES: usize = 64;
/// A leaf's key, and the byte for its value's length.
pub(crate) const HEAD_BYTES: usize = 33;

/// Keys compare faster as two integers than as bytes, and in the same order.
#[inline]
pub(crate) fn order(key: &B256) -> [u128; 2] {
    [0, 1].map(|half| u128::from_be_bytes(key.as_chunks().0[half]))
}

/// An empty value means that the key has none.
#[derive(Clone, Copy)]
pub(crate) struct Leaf<'a> {
    pub key: &'a B256,
    pub value: &'a [u8],
}

impl Leaf<'_> {
    #[inline]
    pub fn push(&self, out: &mut Vec<u8>) {
        push_with(self.key, out, |out| append(self.value, out));
    }

    /// What it takes in a page.
    pub fn bytes(&self) -> usize {
        if self.value.is_empty() { 0 } else { HEAD_BYTES + self.value.len() }
    }
}

/// Appends a leaf whose value is what `pack` appends.
#[inline]
pub(crate) fn push_with(key: &B256, out: &mut Vec<u8>, pack: impl FnOnce(&mut Vec<u8>)) {
    out.extend_from_slice(&key.0);
    out.push(0);
    let start = out.len();
    pack(out);
    out[start - 1] = (out.len() - start).try_into().expect("a value is under 256 bytes");
}

/// Leaves end to end, in the order of their keys: each a key, a byte for its value's length, and the value.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leaves<'a>(pub &'a [u8]);

impl<'a> Iterator for Leaves<'a> {
    type Item = Leaf<'a>;

    #[inline]
    fn next(&mut self) -> Option<Leaf<'a>> {
        let (key, rest) = self.0.split_first_chunk::<32>()?;
        let (value, rest) = rest[1..].split_at(rest[0].into());
        self.0 = rest;
        Some(Leaf { key: key.into(), value })
    }
}

impl<'a> Leaves<'a> {
    /// Takes the first leaves, for as long as their keys pass.
    #[inline]
    pub fn take_while(&mut self, passes: impl Fn(&B256) -> bool) -> &'a [u8] {
        let (all, mut rest) = (self.0, *self);
        while rest.next().is_some_and(|leaf| passes(leaf.key)) {
            *self = rest;
        }
        &all[..all.len() - self.0.len()]
    }

    /// Takes the leaves before `key`, and its own. It returns the former, and the value of the latter.
    #[inline]
    pub fn take_through(&mut self, key: &B256) -> (&'a [u8], &'a [u8]) {
        let wanted = order(key);
        let (before, mut rest) = (Self::take_while(self, |own| order(own) < wanted), *self);
        let Some(own) = rest.next().filter(|own| order(own.key) == wanted) else {
            return (before, &[]);
        };
        *self = rest;
        (before, own.value)
    }

    /// Those under each slot of a branch at `depth`.
    pub fn by_slot(mut self, depth: usize) -> [&'a [u8]; 16] {
        std::array::from_fn(|slot| Self::take_while(&mut self, |key| nibble(&key.0, depth) == slot))
    }

    /// Appends these leaves as `writes` leave them, and tells `replace` each write's old value.
    pub fn merge(
        mut self,
        writes: &[Leaf],
        out: &mut Vec<u8>,
        mut replace: impl FnMut(&Leaf, &[u8]),
    ) {
        for write in writes {
            let (before, old) = self.take_through(write.key);
            out.extend_from_slice(before);
            replace(write, old);
            if !write.value.is_empty() {
                write.push(out);
            }
        }
        out.extend_from_slice(self.0);
    }
}

/// The first leaf that is given for each key, in the keys' order. It is quick if they come in sorted runs.
pub(crate) fn first_of_each<'a>(leaves: impl IntoIterator<Item = Leaf<'a>>) -> Vec<Leaf<'a>> {
    let mut leaves = Vec::from_iter(leaves);
    leaves.sort_by_key(|leaf| order(leaf.key));
    leaves.dedup_by_key(|leaf| order(leaf.key));
    leaves
}

/// A range of one trie's keys, with both of its ends.
#[derive(Clone, Copy)]
pub(crate) struct Keys {
    pub first: B256,
    pub last: B256,
}

impl Keys {
    pub const MAX: B256 = B256::repeat_byte(0xff);
    pub const ALL: Self = Self { first: B256::ZERO, last: Self::MAX };

    /// All that share `depth` nibbles with `key`.
    pub fn around(depth: usize, key: &B256) -> Self {
        Self { first: under(*key, depth, 0, 0), last: under(*key, depth, 15, 0xff) }
    }

    /// Those of `sorted` that have these keys.
    pub fn among<'a, T>(&self, sorted: &'a [(B256, T)]) -> &'a [(B256, T)] {
        let rest = &sorted[sorted.partition_point(|(key, _)| order(key) < order(&self.first))..];
        &rest[..rest.partition_point(|(key, _)| order(key) <= order(&self.last))]
    }

    pub fn of<'a>(&self, mut leaves: Leaves<'a>) -> &'a [u8] {
        let (first, last) = (order(&self.first), order(&self.last));
        Leaves::take_while(&mut leaves, |key| order(key) < first);
        Leaves::take_while(&mut leaves, |key| order(key) <= last)
    }

    /// Its part under each slot of a branch at `depth`. Both ends must lie under that branch.
    pub fn by_slot(self, depth: usize) -> impl Iterator<Item = (usize, Self)> {
        let (low, high) = (nibble(&self.first.0, depth), nibble(&self.last.0, depth));
        (low..=high).map(move |slot| {
            let first = if slot == low { self.first } else { under(self.first, depth, slot, 0) };
            let last = if slot == high { self.last } else { under(self.last, depth, slot, 0xff) };
            (slot, Self { first, last })
        })
    }
}

/// The key that starts as `key` does, has `slot` at `depth`, and then only the bits of `filler`.
pub(crate) fn under(mut key: B256, depth: usize, slot: usize, filler: u8) -> B256 {
    let (at, slot) = (depth / 2, slot as u8);
    key[at] = if depth.is_multiple_of(2) { slot << 4 | filler & 15 } else { key[at] & 0xf0 | slot };
    key[at + 1..].fill(filler);
    key
}
