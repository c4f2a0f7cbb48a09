//! Makes a trie's next version.

use std::marker::PhantomData;
use std::sync::Arc;

use alloy_primitives::B256;
use alloy_trie::EMPTY_ROOT_HASH;
use rayon::prelude::*;

use super::hashing::{Subtree, encode_slots, references};
use super::leaves::{Keys, Leaves, order, push_with};
use super::shard::Version;
use super::{Fork, Kind, Part, Trie};
use crate::encoding::{Reference, nibble, runs};

/// Fewer changes than this stay on one thread: handing them out would cost more than they do.
pub(crate) const PARALLEL_CHANGES: usize = 512;
/// Neighbouring shards are written together until they have this many changes, to fill the vector lanes.
const CHANGES_AT_ONCE: usize = 128;
/// About what a leaf takes.
const LEAF_BYTES: usize = 44;

/// A shard that an update could make larger than this is first copied into 16.
///
/// The shards of a small trie are small, so that it too is written by many threads. Those of a large one
/// are limited by the time to prove an old version, which hashes again what has changed in one shard.
/// Neighbours differ, or all would be copied in the same block.
fn most_bytes(depth: usize, key: &B256) -> usize {
    let least = match depth {
        60.. => return usize::MAX,
        _ if cfg!(test) => 2 << 10,
        0 | 1 => 128 << 10,
        2 => 512 << 10,
        _ => 2 << 20,
    };
    least + least / 16 * depth.checked_sub(1).map_or(0, |last| nibble(&key.0, last))
}

/// How an update writes a shard. See [`Side`](crate::Side).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    /// It first copies any shard that another owner has made.
    InPlace { owner: u64 },
    /// It leaves the shard alone, and hashes a sparse copy.
    Draft,
    /// The same, but it makes up the hashes.
    Unhashed,
}

impl Default for Mode {
    fn default() -> Self {
        Self::InPlace { owner: 0 }
    }
}

pub(crate) trait Keyed: Sync {
    fn key(&self) -> &B256;
}

impl Keyed for B256 {
    fn key(&self) -> &B256 {
        self
    }
}

impl<T: Sync> Keyed for (B256, T) {
    fn key(&self) -> &B256 {
        &self.0
    }
}

impl Trie {
    /// The version in which each change's key has what `pack` appends for it. The keys must rise strictly.
    pub fn update<C: Keyed>(
        &self,
        (kind, mode): (Kind, Mode),
        changes: &[C],
        pack: impl Fn(&C, &mut Vec<u8>) + Sync,
    ) -> Self {
        let rises = |pair: &[C]| order(pair[0].key()) < order(pair[1].key());
        let is_sorted = match changes.len() {
            0 => return self.clone(),
            1..100_000 => changes.windows(2).all(rises),
            _ => changes.par_windows(2).all(rises),
        };
        assert!(is_sorted, "trie changes are out of order");
        let update = Update { kind, mode, pack, changes: PhantomData };
        let (top, reference) = update.parts(0, &[(&self.top, changes)]).remove(0);
        Self { top, root: if reference.is_blank() { EMPTY_ROOT_HASH } else { reference.root() } }
    }
}

struct Update<C, P> {
    kind: Kind,
    mode: Mode,
    pack: P,
    changes: PhantomData<fn(&C)>,
}

/// A part, and the reference to it, which is blank if it is empty.
type Made = (Part, Reference);

fn made((version, reference): (Arc<Version>, Reference)) -> Made {
    (if reference.is_blank() { Part::Empty } else { Part::Shard(version) }, reference)
}

impl<C: Keyed, P: Fn(&C, &mut Vec<u8>) + Sync> Update<C, P> {
    /// What each of some neighbours becomes.
    fn parts(&self, depth: usize, all: &[(&Part, &[C])]) -> Vec<Made> {
        let count = all.iter().map(|(_, changes)| changes.len()).sum::<usize>();
        if all.len() > 1 && count >= 2 * CHANGES_AT_ONCE {
            let (left, right) = all.split_at(all.len() / 2);
            let (left, right) =
                rayon::join(|| self.parts(depth, left), || self.parts(depth, right));
            return [left, right].into_iter().flatten().collect();
        }
        let (mut versions, mut packed) = (Vec::new(), Vec::new());
        let others = all.iter().map(|&(part, changes)| match part {
            Part::Empty => Some(self.build(depth, &[], changes)),
            Part::Fork(fork) => Some(self.fork(depth, fork, changes)),
            Part::Shard(version) if self.owner().is_none() => Some(self.draft(version, changes)),
            Part::Shard(version) if self.must_copy(depth, version, changes) => Some(self.build(
                depth,
                &version.leaves(Keys::around(depth, changes[0].key())),
                changes,
            )),
            Part::Shard(version) => {
                versions.push(&**version);
                packed.push(self.packed(changes));
                None
            }
        });
        let others = Vec::from_iter(others);
        let writes = Vec::from_iter(packed.iter().map(|it| Vec::from_iter(Leaves(it))));
        let in_place = Vec::from_iter(versions.into_iter().zip(writes.iter().map(Vec::as_slice)));
        let mut in_place = Version::update_all(self.kind, &in_place).into_iter().map(made);
        others.into_iter().filter_map(|other| other.or_else(|| in_place.next())).collect()
    }

    fn owner(&self) -> Option<u64> {
        if let Mode::InPlace { owner } = self.mode { Some(owner) } else { None }
    }

    fn must_copy(&self, depth: usize, version: &Version, changes: &[C]) -> bool {
        self.owner() != version.owner()
            || version.bytes() + changes.len() * LEAF_BYTES > most_bytes(depth, changes[0].key())
    }

    fn draft(&self, version: &Arc<Version>, changes: &[C]) -> Made {
        let packed = self.packed(changes);
        let writes = Vec::from_iter(Leaves(&packed));
        made(match self.mode {
            Mode::Unhashed => (version.draft(&writes), Keys::MAX.into()),
            _ => version.hashed_draft(self.kind, &writes),
        })
    }

    fn packed(&self, changes: &[C]) -> Vec<u8> {
        let mut leaves = Vec::with_capacity(128 + changes.len() * (LEAF_BYTES + 4));
        changes.iter().for_each(|it| push_with(it.key(), &mut leaves, |out| (self.pack)(it, out)));
        leaves
    }

    fn fork(&self, depth: usize, old: &Fork, changes: &[C]) -> Made {
        let slot = |change: &C| nibble(&change.key().0, depth);
        let below = Vec::from_iter(runs(changes, slot).map(|it| (&old.children[slot(&it[0])], it)));
        let mut new: [Option<Made>; 16] = Default::default();
        for ((_, changes), made) in below.iter().zip(self.parts(depth + 1, &below)) {
            new[slot(&changes[0])] = Some(made);
        }
        let kept = |slot: usize| (old.children[slot].clone(), old.references[slot]);
        self.join(depth, std::array::from_fn(|slot| new[slot].take().unwrap_or_else(|| kept(slot))))
    }

    /// New shards, with these leaves after the changes.
    fn build(&self, depth: usize, leaves: &[u8], changes: &[C]) -> Made {
        let key = changes.first().map(C::key).or(Leaves(leaves).next().map(|leaf| leaf.key));
        let Some(key) = key else { return (Part::Empty, Reference::BLANK) };
        if leaves.len() + changes.len() * LEAF_BYTES <= most_bytes(depth, key) {
            let (writes, mut all) = (self.packed(changes), Vec::new());
            all.reserve(leaves.len() + writes.len());
            Leaves(leaves).merge(&Vec::from_iter(Leaves(&writes)), &mut all, |_, _| {});
            return made(Version::new(self.kind, self.owner(), depth, &all));
        }
        let start = |slot| changes.partition_point(|it| nibble(&it.key().0, depth) < slot);
        let cells = Leaves(leaves).by_slot(depth).into_par_iter().enumerate();
        let build =
            |(slot, cell)| self.build(depth + 1, cell, &changes[start(slot)..start(slot + 1)]);
        let mut children = Vec::from_par_iter(cells.map(build)).into_iter();
        self.join(depth, std::array::from_fn(|_| children.next().expect("there are 16")))
    }

    fn join(&self, depth: usize, children: [Made; 16]) -> Made {
        let (references_to, children) =
            (children.each_ref().map(|it| it.1), children.map(|it| it.0));
        let fork = Fork { children, references: references_to };
        let reference = match fork.references.iter().filter(|it| !it.is_blank()).count() {
            0 => return (Part::Empty, Reference::BLANK),
            // Ethereum has no branch here, so the child is hashed again from this nibble.
            1 => references(self.kind, &[(Subtree::Node(&fork.sparse(depth, &[])), depth)])[0],
            _ => Reference::to(|out| encode_slots(&fork.references, out)),
        };
        (Part::Fork(Arc::new(fork)), reference)
    }
}
