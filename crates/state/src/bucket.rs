//! A few neighbouring leaves, packed into one run of bytes.
//!
//! A bucket keeps no hash but its top one, so a change hashes all of it again. That costs less than
//! fetching each neighbour's hash from a node of its own, and takes a third of the memory.

use alloy_primitives::B256;

use crate::encoding::{Path, Reference, encode_branch, nibble, shared_nibbles};
use crate::node::{KEY_NIBBLES, Value};

/// Among evenly spread keys, a bucket then has about four on average.
pub(crate) const MOST_LEAVES: usize = 12;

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

impl Leaves<'_> {
    /// How many nibbles all the keys share.
    pub fn depth(mut self) -> usize {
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

/// A leaf of a bucket, or the branch over several.
struct Part<'a> {
    key: &'a B256,
    reference: Reference,
    /// Where the bucket starts.
    start: u8,
    /// The nibble just below the branch at which it forks from the next part, or 0 if it is the last.
    joins_at: u8,
    is_joined: bool,
}

/// Where part `last` starts, if it is the one after `before`.
fn place(before: Option<&Part>, last: &Part) -> usize {
    before.map_or(0, |part| part.joins_at).max(last.joins_at).max(last.start).into()
}

/// The reference to each bucket from the nibble at which it starts. All are hashed together.
pub(crate) fn references<V: Value>(buckets: &[(usize, Leaves)]) -> Vec<Reference> {
    let (mut parts, mut values) = (Vec::<Part>::new(), Vec::new());
    parts.reserve(buckets.len() * MOST_LEAVES / 2);
    values.reserve(parts.capacity());
    for &(start, leaves) in buckets {
        for (index, (key, packed)) in leaves.enumerate() {
            if let Some(before) = parts.last_mut().filter(|_| index > 0) {
                before.joins_at = 1 + shared_nibbles(&before.key.0, &key.0) as u8;
            }
            let (reference, start) = (Reference::BLANK, start as u8);
            parts.push(Part { key, reference, start, joins_at: 0, is_joined: false });
            values.push(packed);
        }
    }
    let leaves = Reference::to_each(0..parts.len(), |at, out| {
        let nibbles = place(parts[..at].last(), &parts[at])..KEY_NIBBLES;
        let path = Path { key: &parts[at].key.0, nibbles };
        V::with_packed_bytes(values[at], |bytes| path.encode_leaf(bytes, out));
    });
    parts.iter_mut().zip(leaves).for_each(|(part, own)| part.reference = own);
    while parts.len() > buckets.len() {
        join_deepest(&mut parts);
    }
    parts.into_iter().map(|part| part.reference).collect()
}

/// Replaces with one part each run that makes a branch with no unmade branch below it.
fn join_deepest(parts: &mut Vec<Part>) {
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
        parts[last].reference = own.behind(&Path { key: &parts[last].key.0, nibbles });
        parts[first..last].iter_mut().for_each(|part| part.is_joined = true);
    }
    parts.retain(|part| !part.is_joined);
}
