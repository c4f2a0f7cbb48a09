//! An immutable Merkle-Patricia trie with 32-byte keys.

use alloy_primitives::{B256, Bytes};
use alloy_trie::EMPTY_ROOT_HASH;
use rayon::prelude::*;

use crate::encoding::{by_nibble, nibble, shared_nibbles};
use crate::node::{KEY_NIBBLES, Node, Slots, Value};

/// Fewer changes than this stay on one thread: handing them out would cost more than they do.
pub(crate) const PARALLEL_CHANGES: usize = 512;

#[derive(Clone)]
pub(crate) struct Trie<V>(Option<Node<V>>);

impl<V> Default for Trie<V> {
    fn default() -> Self {
        Self(None)
    }
}

impl<V: Value> Trie<V> {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn root(&self) -> B256 {
        self.0.as_ref().map_or(EMPTY_ROOT_HASH, |top| top.reference().root())
    }

    pub fn get(&self, key: &B256) -> Option<&V> {
        let mut node = self.0.as_ref()?;
        loop {
            match node.as_leaf() {
                Some(leaf) => return (leaf.key == *key).then_some(&leaf.value),
                None => node = node.child(key)?,
            }
        }
    }

    /// A trie in which each changed key holds `change(old value, its change)`. The keys must
    /// rise strictly.
    pub fn update<C: Sync>(
        &self,
        changes: &[(B256, C)],
        change: impl Fn(Option<&V>, &C) -> Option<V> + Sync,
    ) -> Self {
        assert!(changes.is_sorted_by(|a, b| a.0 < b.0), "trie changes are out of order");
        Self(update(self.0.as_ref(), 0, changes, &change))
    }

    /// The nodes from the root toward `key`, as `eth_getProof` lists them. They prove its value,
    /// or that it has none.
    pub fn proof(&self, key: &B256) -> Vec<Bytes> {
        let mut proof = Vec::new();
        let mut next = self.0.as_ref();
        while let Some(node) = next {
            let (extension, own) = node.rlp();
            if let Some(extension) = extension {
                proof.push(extension);
                if shared_nibbles(&key.0, &node.any_key().0) < node.depth() {
                    break;
                }
            }
            proof.push(own);
            next = node.child(key);
        }
        // A node shorter than a hash is written out inside its parent.
        let hashed = proof.iter().skip(1).take_while(|rlp| rlp.len() >= 32).count();
        proof.truncate(1 + hashed);
        proof
    }

    /// Calls `visit(key, value in base, value here)`, in key order, for every leaf that the two
    /// tries do not share in memory. That includes every key whose value differs.
    pub fn diff<E>(
        &self,
        base: &Self,
        mut visit: impl FnMut(&B256, Option<&V>, Option<&V>) -> Result<(), E>,
    ) -> Result<(), E> {
        diff(base.0.as_ref(), self.0.as_ref(), 0, &mut visit)
    }
}

fn update<V: Value, C: Sync>(
    old: Option<&Node<V>>,
    start: usize,
    changes: &[(B256, C)],
    change: &(impl Fn(Option<&V>, &C) -> Option<V> + Sync),
) -> Option<Node<V>> {
    let (Some((first, only)), Some((last, _))) = (changes.first(), changes.last()) else {
        return old.map(|node| node.placed_at(start));
    };
    let depth = match old {
        Some(node) if node.depth() == start => start,
        Some(node) => shared_nibbles(&first.0, &last.0)
            .min(shared_nibbles(&first.0, &node.any_key().0))
            .min(node.depth()),
        None => shared_nibbles(&first.0, &last.0),
    };
    if depth == KEY_NIBBLES {
        let value = change(old.and_then(Node::as_leaf).map(|leaf| &leaf.value), only)?;
        return Some(Node::leaf(start, *first, value));
    }

    let slots = slots_at(old, depth);
    prefetch(slots.into_iter().flatten());
    let groups = by_nibble(changes, |(key, _)| nibble(&key.0, depth));
    let mut children = [const { None }; 16];
    let fill =
        |(i, child): (usize, &mut _)| *child = update(slots[i], depth + 1, groups[i], change);
    if changes.len() >= PARALLEL_CHANGES {
        children.par_iter_mut().enumerate().for_each(fill);
    } else {
        children.iter_mut().enumerate().for_each(fill);
    }
    Node::join(start, depth, children)
}

fn diff<V: Value, E>(
    old: Option<&Node<V>>,
    new: Option<&Node<V>>,
    start: usize,
    visit: &mut impl FnMut(&B256, Option<&V>, Option<&V>) -> Result<(), E>,
) -> Result<(), E> {
    let (node, depth) = match (old, new) {
        (None, None) => return Ok(()),
        (Some(node), None) | (None, Some(node)) => (node, node.depth()),
        (Some(old), Some(new)) if old.is(new) => return Ok(()),
        (Some(old), Some(new)) => match old.depth().min(new.depth()) {
            depth if depth == start => (new, depth),
            depth => (new, depth.min(shared_nibbles(&old.any_key().0, &new.any_key().0))),
        },
    };
    if depth == KEY_NIBBLES {
        let [old, new] =
            [old, new].map(|node| node.and_then(Node::as_leaf).map(|leaf| &leaf.value));
        return visit(node.any_key(), old, new);
    }
    let pairs = slots_at(old, depth).into_iter().zip(slots_at(new, depth));
    let mut pairs = pairs.filter(|pair| !matches!(pair, (Some(old), Some(new)) if old.is(new)));
    prefetch(pairs.clone().flat_map(|(old, new)| old.into_iter().chain(new)));
    pairs.try_for_each(|(old, new)| diff(old, new, depth + 1, visit))
}

fn slots_at<V: Value>(node: Option<&Node<V>>, depth: usize) -> Slots<'_, V> {
    node.map_or([None; 16], |node| node.slots_at(depth))
}

/// Reads a byte of each node. These cache misses overlap, whereas the work that follows would
/// wait for one after another.
fn prefetch<'a, V: Value + 'a>(nodes: impl Iterator<Item = &'a Node<V>>) {
    std::hint::black_box(nodes.filter(|node| node.reference().is_hash()).count());
}
