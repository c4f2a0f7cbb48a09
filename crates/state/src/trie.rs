//! A Merkle-Patricia trie with 32-byte keys. Its versions never change, yet share one copy of the leaves.
//!
//! | Module | Job |
//! | --- | --- |
//! | this one | the top few levels, which each version copies, and which end in shards |
//! | `update` | makes the next version, and splits shards that have grown |
//! | `shard` | one copy of a subtree of a few megabytes at most, and its versions |
//! | `undo` | what one update replaced in one shard |
//! | `node` | a shard's pages of leaves, and the hashes that are kept above them |
//! | `hashing` | references and proofs |
//! | `batch` | encodes nodes, and hashes them together |
//! | `leaves` | leaves as bytes, and ranges of keys |

mod batch;
mod hashing;
mod leaves;
mod node;
mod shard;
#[cfg(test)]
mod tests;
mod undo;
mod update;

use std::sync::Arc;

use alloy_primitives::{B256, Bytes};
use alloy_trie::EMPTY_ROOT_HASH;
use kestrel_crypto::prefetch;

use self::leaves::Leaves;
pub(crate) use self::leaves::{Keys, Leaf, order};
use self::node::{Cursor, Hashes, Node};
use self::shard::{READS_AT_ONCE, Reader, Version};
pub(crate) use self::update::{Keyed, Mode, PARALLEL_CHANGES};
use crate::encoding::{Reference, nibble};

/// How a value in a page becomes the bytes that its leaf commits to.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    /// It is those bytes.
    Plain,
    /// See [`crate::account`].
    Accounts,
}

/// One version. An empty value stands for none.
#[derive(Clone)]
pub(crate) struct Trie {
    top: Part,
    root: B256,
}

#[derive(Clone, Default)]
enum Part {
    #[default]
    Empty,
    Shard(Arc<Version>),
    Fork(Arc<Fork>),
}

#[derive(Clone)]
struct Fork {
    children: [Part; 16],
    references: [Reference; 16],
}

impl Default for Trie {
    fn default() -> Self {
        Self { top: Part::Empty, root: EMPTY_ROOT_HASH }
    }
}

impl Trie {
    pub fn is_empty(&self) -> bool {
        matches!(self.top, Part::Empty)
    }

    pub fn root(&self) -> B256 {
        self.root
    }

    #[inline]
    fn shard(&self, key: &B256) -> Option<&Version> {
        let (mut part, mut depth) = (&self.top, 0);
        loop {
            match part {
                Part::Empty => return None,
                Part::Shard(version) => return Some(version),
                Part::Fork(fork) => {
                    (part, depth) = (&fork.children[nibble(&key.0, depth)], depth + 1)
                }
            }
        }
    }

    /// `read` runs under a lock.
    #[inline]
    pub fn get<R>(&self, key: &B256, read: impl FnOnce(&[u8]) -> R) -> R {
        match self.shard(key).map(Version::read) {
            Some(reader) => {
                reader.prefetch_tags(key);
                read(reader.value(&reader.cursor(key)))
            }
            None => read(&[]),
        }
    }

    /// [`Trie::get`] for many keys. They descend together, so that their cache misses overlap.
    pub fn get_each<R>(&self, keys: &[B256], read: impl Fn(&[u8]) -> R) -> Vec<R> {
        let (mut found, mut later) = (Vec::with_capacity(keys.len()), Vec::new());
        for keys in keys.chunks(READS_AT_ONCE) {
            let shards =
                Vec::from_iter(keys.iter().map(|key| self.shard(key).inspect(|it| prefetch(*it))));
            shards.iter().flatten().for_each(|it| it.prefetch_shard());
            let readers = Vec::from_iter(shards.iter().map(|it| (*it)?.try_read()));
            readers.iter().flatten().for_each(Reader::prefetch_lists);
            let locked =
                keys.iter().zip(&readers).filter_map(|(key, it)| Some((key, it.as_ref()?)));
            locked.clone().for_each(|(key, reader)| reader.prefetch_tags(key));
            let mut cursors = Vec::with_capacity(keys.len());
            cursors.extend(locked.map(|(key, reader)| reader.cursor(key)));
            Cursor::prefetch_all(&mut cursors, false);
            let mut cursors = cursors.iter();
            for reader in &readers {
                let value = reader.as_ref().and_then(|it| Some(it.value(cursors.next()?)));
                later.extend(value.is_none().then_some(found.len()));
                found.push(read(value.unwrap_or_default()));
            }
        }
        // These shards were being written, or do not exist.
        later.into_iter().for_each(|index| found[index] = self.get(&keys[index], &read));
        found
    }

    /// The nodes from the root toward `key`, as `eth_getProof` lists them. They prove its value,
    /// or that it has none.
    pub fn proof(&self, kind: Kind, key: &B256) -> Vec<Bytes> {
        self.proofs(kind, &[*key]).remove(0)
    }

    /// The same for each key. An old version is hashed again only once in each shard.
    pub fn proofs(&self, kind: Kind, keys: &[B256]) -> Vec<Vec<Bytes>> {
        let mut proofs = vec![Vec::new(); keys.len()];
        let mut sorted = Vec::from_iter(keys.iter().zip(&mut proofs).filter(|_| !self.is_empty()));
        sorted.sort_by_key(|(key, _)| order(key));
        let shard_of = |key| self.shard(key).map(std::ptr::from_ref);
        for some in sorted.chunk_by_mut(|a, b| shard_of(a.0) == shard_of(b.0)) {
            let copy = self.top.sparse(0, &Vec::from_iter(some.iter().map(|(key, _)| **key)));
            some.iter_mut().for_each(|(key, proof)| **proof = hashing::proof(kind, &copy, key));
        }
        proofs
    }

    /// Visits the leaves that have these keys, in order.
    pub fn each_in<E>(
        &self,
        keys: Keys,
        mut visit: impl FnMut(Leaf) -> Result<(), E>,
    ) -> Result<(), E> {
        if keys.first > keys.last {
            return Ok(());
        }
        self.top
            .each_shard(0, keys, &mut |it, keys| Leaves(&it.leaves(keys)).try_for_each(&mut visit))
    }

    /// Visits [`Version::sizes`] of all its shards, in order.
    pub fn each_size(&self, mut visit: impl FnMut(&B256, usize)) {
        let Ok(()) = self.top.each_shard(0, Keys::ALL, &mut |version, keys| {
            version.sizes(keys).iter().for_each(|(key, bytes)| visit(key, *bytes));
            Ok::<_, std::convert::Infallible>(())
        });
    }

    /// Visits, in order, each leaf whose value is not that in `base`. Between versions of one trie, the
    /// work is in proportion to what was written.
    pub fn diff<E>(
        &self,
        base: &Self,
        mut visit: impl FnMut(Leaf) -> Result<(), E>,
    ) -> Result<(), E> {
        diff([&base.top, &self.top], 0, Keys::ALL, &mut visit)
    }
}

impl Part {
    /// What has the keys under one of its slots.
    fn toward(&self, slot: usize) -> &Self {
        if let Self::Fork(fork) = self { &fork.children[slot] } else { self }
    }

    fn each_shard<E>(
        &self,
        depth: usize,
        keys: Keys,
        visit: &mut impl FnMut(&Version, Keys) -> Result<(), E>,
    ) -> Result<(), E> {
        match self {
            Self::Empty => Ok(()),
            Self::Shard(version) => visit(version, keys),
            Self::Fork(fork) => keys.by_slot(depth).try_for_each(|(slot, keys)| {
                fork.children[slot].each_shard(depth + 1, keys, visit)
            }),
        }
    }

    /// A copy in which any of the sorted `keys` can be proved.
    fn sparse(&self, depth: usize, keys: &[B256]) -> Node {
        match self {
            Self::Empty => Node::default(),
            Self::Shard(version) => version.sparse(keys),
            Self::Fork(fork) => fork.sparse(depth, keys),
        }
    }
}

impl Fork {
    fn sparse(&self, depth: usize, keys: &[B256]) -> Node {
        let hashes = Hashes::default();
        for (slot, reference) in self.references.iter().enumerate() {
            reference.hash().iter().for_each(|hash| hashes.set(slot, hash));
        }
        Node::sparse_fork(depth, keys, hashes, |slot, keys| {
            self.children[slot].sparse(depth + 1, keys)
        })
    }
}

/// Compares the old part with the new within `keys`. A shard may reach further than those.
fn diff<E>(
    parts: [&Part; 2],
    depth: usize,
    keys: Keys,
    visit: &mut impl FnMut(Leaf) -> Result<(), E>,
) -> Result<(), E> {
    let both = match parts {
        [Part::Fork(old), Part::Fork(new)] if Arc::ptr_eq(old, new) => return Ok(()),
        [Part::Shard(old), Part::Shard(new)] if Arc::ptr_eq(old, new) => return Ok(()),
        [Part::Fork(_), _] | [_, Part::Fork(_)] => {
            return keys.by_slot(depth).try_for_each(|(slot, keys)| {
                diff(parts.map(|part| part.toward(slot)), depth + 1, keys, visit)
            });
        }
        [Part::Shard(old), Part::Shard(new)] => old.differences(new),
        _ => None,
    };
    let all = |part: &Part| if let Part::Shard(it) = part { it.leaves(keys) } else { Vec::new() };
    let [old, new] = both.unwrap_or_else(|| parts.map(all));
    let mut old = Leaves(&old);
    let gone = |leaves| Leaves(leaves).map(|leaf| Leaf { value: &[], ..leaf });
    for leaf in Leaves(&new) {
        let (before, value) = old.take_through(leaf.key);
        gone(before).chain((value != leaf.value).then_some(leaf)).try_for_each(&mut *visit)?;
    }
    gone(old.0).try_for_each(visit)
}
