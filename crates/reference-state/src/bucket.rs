//! A few neighbouring leaves, packed into one run of bytes.
//!
//! A small bucket keeps no hash but its top one, so a change hashes all of it again. That costs less than
//! fetching each neighbour's hash from a node of its own, and takes a third of the memory. A larger one
//! also keeps, after its leaves, the hash of each *group*: two or more leaves under one slot of its top branch.

use alloy_primitives::B256;

use crate::encoding::{Path, Reference, encode_branch, nibble, shared_nibbles};
use crate::node::{KEY_NIBBLES, Mask, Value};
use crate::trie::order;

/// A fuller bucket splits into 16. Each costs as much memory as two leaves, so they must get about
/// three each. See `journal/buckets-that-split-later.md`.
pub(crate) const MOST_LEAVES: usize = 48;
/// A bucket with no more leaves than this keeps no hashes of groups.
const SMALL: usize = 8;
/// A group's slot and its reference.
const GROUP_BYTES: usize = 1 + Reference::BYTES;

/// Leaves in the order of their keys: each a key, a byte for the packed value's length, and that value.
#[derive(Clone, Copy)]
pub(crate) struct Leaves<'a>(pub &'a [u8]);

impl<'a> Iterator for Leaves<'a> {
    type Item = (&'a B256, &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (key, rest) = self.0.split_first_chunk::<32>()?;
        let (packed, rest) = rest[1..].split_at(rest[0].into());
        self.0 = rest;
        Some((key.into(), packed))
    }
}

impl<'a> Leaves<'a> {
    /// Takes the leaves whose keys are below `key`, or all of them if there is none, and counts them.
    #[inline]
    pub fn take_below(&mut self, key: Option<&B256>) -> (&'a [u8], usize) {
        let (all, end, mut rest, mut count) = (self.0, key.map(order), *self, 0);
        while rest.next().is_some_and(|(own, _)| end.is_none_or(|end| order(own) < end)) {
            (*self, count) = (rest, count + 1);
        }
        (&all[..all.len() - self.0.len()], count)
    }

    /// Takes from both the leaves with which both start.
    #[inline]
    pub fn skip_shared(&mut self, other: &mut Self) {
        let mut rest = *self;
        while rest.next().is_some()
            && let Some(others) = other.0.strip_prefix(&self.0[..self.0.len() - rest.0.len()])
        {
            (*self, other.0) = (rest, others);
        }
    }

    /// How many nibbles all the keys share.
    fn depth(mut self) -> usize {
        let (first, _) = self.next().expect("a bucket is never empty");
        self.last().map_or(KEY_NIBBLES, |(last, _)| shared_nibbles(&first.0, &last.0))
    }
}

/// Appends a leaf whose key is higher than those before it.
pub(crate) fn push(key: &B256, packed: &[u8], bucket: &mut Vec<u8>) {
    bucket.extend_from_slice(&key.0);
    bucket.push(packed.len() as u8);
    bucket.extend_from_slice(packed);
}

/// What a bucket keeps of its groups. A reference is blank until it has been hashed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Groups<'a> {
    /// That of the bucket's top branch.
    pub depth: usize,
    pub bytes: &'a [u8],
}

impl Groups<'_> {
    #[inline]
    fn get(&self, slot: usize) -> Reference {
        let mut groups = self.bytes.as_chunks::<GROUP_BYTES>().0.iter();
        let group = groups.find(|group| usize::from(group[0]) == slot);
        group.map_or(Reference::BLANK, |[_, reference @ ..]| Reference::from_bytes(reference))
    }

    pub fn set(bytes: &mut [u8], slot: usize, reference: Reference) {
        let mut groups = bytes.as_chunks_mut::<GROUP_BYTES>().0.iter_mut();
        let group = groups.find(|group| usize::from(group[0]) == slot).expect("it has each group");
        group[1..].copy_from_slice(&reference.to_bytes());
    }

    /// Appends the groups of a new bucket, which is this one's with other values for the `changed`
    /// keys. Returns its depth.
    pub fn carry_over<'k>(
        &self,
        changed: impl Iterator<Item = &'k B256>,
        bucket: &mut Vec<u8>,
    ) -> usize {
        let depth = Leaves(bucket).depth();
        let (mut count, mut used, mut shared) = (0, 0, Mask(0));
        for (key, _) in Leaves(bucket) {
            let slot = 1 << nibble(&key.0, depth.min(KEY_NIBBLES - 1));
            (count, shared.0, used) = (count + 1, shared.0 | used & slot, used | slot);
        }
        if count > SMALL {
            let changed = Mask(changed.fold(0, |mask, key| mask | 1 << nibble(&key.0, depth)));
            for slot in shared {
                let is_same = depth == self.depth && !changed.has(slot);
                bucket.push(slot as u8);
                bucket.extend(if is_same { self.get(slot) } else { Reference::BLANK }.to_bytes());
            }
        }
        depth
    }
}

/// A leaf of a bucket, or the branch over several.
struct Part<'a> {
    key: &'a B256,
    reference: Reference,
    /// Where the bucket starts.
    start: u8,
    /// The nibble just below the branch at which it forks from the next part, or 0 if it is the last.
    joins_at: u8,
    is_joined: bool,
    /// The bucket's index, and where its groups start, if it keeps them.
    keeps: Option<(u32, u8)>,
}

/// Where part `last` starts, if it is the one after `before`.
fn place(before: Option<&Part>, last: &Part) -> usize {
    before.map_or(0, |part| part.joins_at).max(last.joins_at).max(last.start).into()
}

/// A group that has been hashed: its bucket's index, its slot and its reference.
type Hashed = (usize, usize, Reference);

/// The reference to each bucket from the nibble at which it starts, and to each group that it keeps
/// and that was blank. All are hashed together.
pub(crate) fn references<V: Value>(
    buckets: &[(usize, Leaves, Groups)],
) -> (Vec<Reference>, Vec<Hashed>) {
    let mut parts = Vec::<Part>::with_capacity(buckets.len() * SMALL);
    let (mut values, mut hashed) = (Vec::with_capacity(parts.capacity()), Vec::new());
    for (index, &(start, leaves, groups)) in (0..).zip(buckets) {
        let keeps = (!groups.bytes.is_empty()).then_some((index, groups.depth as u8 + 1));
        let (first, mut known_slot) = (parts.len(), None);
        for (key, packed) in leaves {
            let slot = keeps.map(|_| nibble(&key.0, groups.depth));
            if slot.is_some() && slot == known_slot {
                continue;
            }
            if let Some(before) = parts[first..].last_mut() {
                before.joins_at = 1 + shared_nibbles(&before.key.0, &key.0) as u8;
            }
            let reference = slot.map_or(Reference::BLANK, |slot| groups.get(slot));
            match reference.is_blank() {
                true => values.push((parts.len(), packed)),
                false => known_slot = slot,
            }
            parts.push(Part {
                key,
                reference,
                start: start as u8,
                joins_at: 0,
                is_joined: false,
                keeps,
            });
        }
    }
    let leaves = Reference::to_each(&values, |&(at, packed), out| {
        let nibbles = place(parts[..at].last(), &parts[at])..KEY_NIBBLES;
        let path = Path { key: &parts[at].key.0, nibbles };
        V::with_packed_bytes(packed, |bytes| path.encode_leaf(bytes, out));
    });
    values.iter().zip(leaves).for_each(|((at, _), own)| parts[*at].reference = own);
    while parts.len() > buckets.len() {
        join_deepest(&mut parts, &mut hashed);
    }
    (parts.into_iter().map(|part| part.reference).collect(), hashed)
}

/// Replaces with one part each run that makes a branch with no unmade branch below it.
fn join_deepest(parts: &mut Vec<Part>, hashed: &mut Vec<Hashed>) {
    let (mut runs, mut before) = (Vec::new(), 0);
    for (first, joins_at) in parts.iter().map(|part| part.joins_at).enumerate() {
        if joins_at > std::mem::replace(&mut before, joins_at) {
            let last =
                first + parts[first..].iter().take_while(|it| it.joins_at == joins_at).count();
            runs.extend((parts[last].joins_at < joins_at).then_some((first, last)));
        }
    }
    let depth = |first: &Part| usize::from(first.joins_at) - 1;
    let branches = Reference::to_each(&runs, |&(first, last), out| {
        let slot = |part: &Part| nibble(&part.key.0, depth(&parts[first]));
        encode_branch(parts[first..=last].iter().map(|it| (slot(it), &it.reference)), &[], out);
    });
    for ((first, last), own) in runs.into_iter().zip(branches) {
        let nibbles = place(parts[..first].last(), &parts[last])..depth(&parts[first]);
        let (Part { key, reference, keeps, .. }, start) = (&mut parts[last], nibbles.start);
        *reference = own.behind(&Path { key: &key.0, nibbles });
        if let Some((bucket, _)) = keeps.filter(|(_, at)| usize::from(*at) == start) {
            hashed.push((bucket as usize, nibble(&key.0, start - 1), *reference));
        }
        parts[first..last].iter_mut().for_each(|part| part.is_joined = true);
    }
    parts.retain(|part| !part.is_joined);
}
