//! An immutable Merkle-Patricia trie with 32-byte keys.

use std::borrow::Cow;

use alloy_primitives::{B256, Bytes};
use alloy_trie::EMPTY_ROOT_HASH;

use crate::bucket::MOST_LEAVES;
use crate::diff::{Pair, diff};
use crate::encoding::{nibble, runs, shared_nibbles};
use crate::leaves::{self, opened};
use crate::node::{Mask, Node, Slots, Value};

/// Fewer changes than this stay on one thread: handing them out would cost more than they do.
pub(crate) const PARALLEL_CHANGES: usize = 512;
/// More changes than this are split up. Each fetches about ten siblings on the way down, which must
/// still be in the core's cache on the way up.
const CHANGES_AT_ONCE: usize = 128;

#[derive(Clone)]
pub(crate) struct Trie<V>(Option<Node<V>>);

impl<V> Default for Trie<V> {
    fn default() -> Self {
        Self(None)
    }
}

impl<V: Value> Trie<V> {
    pub fn with_top(top: Option<Node<V>>) -> Self {
        Self(top)
    }

    pub fn top(&self) -> Option<&Node<V>> {
        self.0.as_ref()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn root(&self) -> B256 {
        self.0.as_ref().map_or(EMPTY_ROOT_HASH, |top| top.reference().root())
    }

    pub fn get(&self, key: &B256) -> Option<Cow<'_, V>> {
        let mut node = self.0.as_ref()?;
        while node.is_branch() {
            node = node.child(key)?;
            node.prefetch_toward(key);
        }
        leaves::find(Some(node), key)
    }

    /// [`Trie::get`] for many keys. They descend together, so that their cache misses overlap.
    pub fn get_each(&self, keys: &[B256]) -> impl Iterator<Item = Option<Cow<'_, V>>> {
        let mut nodes = vec![self.0.as_ref(); keys.len()];
        let mut is_descending = true;
        while std::mem::take(&mut is_descending) {
            for (node, key) in nodes.iter_mut().zip(keys) {
                if let Some(branch @ Node::Branch { .. }) = *node {
                    *node = branch.child(key).inspect(|child| child.prefetch_toward(key));
                    is_descending = true;
                }
            }
        }
        nodes.into_iter().zip(keys).map(|(node, key)| leaves::find(node, key))
    }

    /// A trie in which each changed key holds `change(old value, its change)`. The keys must
    /// rise strictly.
    pub fn update<C: Sync>(
        &self,
        changes: &[(B256, C)],
        change: impl Fn(Option<&V>, &C) -> Option<V> + Sync,
    ) -> Self {
        assert!(
            changes.is_sorted_by(|a, b| order(&a.0) < order(&b.0)),
            "trie changes are out of order"
        );
        if changes.is_empty() {
            return self.clone();
        }
        Self(update(&[Subtree { old: self.0.as_ref(), start: 0, changes }], &change).remove(0))
    }

    /// The nodes from the root toward `key`, as `eth_getProof` lists them. They prove its value,
    /// or that it has none.
    pub fn proof(&self, key: &B256) -> Vec<Bytes> {
        let mut proof = Vec::new();
        let mut next = self.0.clone();
        while let Some(node) = next {
            let node = opened(&node).unwrap_or(node);
            let (extension, own) = node.rlp();
            if let Some(extension) = extension {
                proof.push(extension);
                if shared_nibbles(&key.0, &node.any_key().0) < node.depth() {
                    break;
                }
            }
            proof.push(own);
            next = node.child(key).cloned();
        }
        // A node shorter than a hash is written out inside its parent.
        let hashed = proof.iter().skip(1).take_while(|rlp| rlp.len() >= 32).count();
        proof.truncate(1 + hashed);
        proof
    }

    /// Calls `visit(key, value in base, value here)`, in key order, for every key whose value
    /// differs.
    pub fn diff<E>(
        &self,
        base: &Self,
        mut visit: impl FnMut(&B256, Option<&V>, Option<&V>) -> Result<(), E>,
    ) -> Result<(), E> {
        diff(&Vec::from_iter(Pair::new(base.0.as_ref(), self.0.as_ref(), 0)), &mut visit)
    }
}

/// Keys compare faster as two integers than as bytes, and in the same order.
#[inline]
pub(crate) fn order(key: &B256) -> [u128; 2] {
    [0, 1].map(|half| u128::from_be_bytes(key.as_chunks().0[half]))
}

/// What lies under one slot, and the changes to it, of which there is at least one.
struct Subtree<'a, V, C> {
    old: Option<&'a Node<V>>,
    start: usize,
    changes: &'a [(B256, C)],
}

/// How a subtree is made again.
#[derive(Clone, Copy)]
enum Shape {
    /// From its few values.
    Values,
    /// From the branch that its bucket stands for, since it has too many changes.
    Opened,
    /// As a branch at this depth, from new children in these slots.
    Fork(usize, Mask),
}

impl<V: Value, C> Subtree<'_, V, C> {
    /// The nibble at which its keys, old and new, first differ.
    fn depth(&self) -> usize {
        let (first, last) = (&self.changes[0].0.0, &self.changes[self.changes.len() - 1].0.0);
        match self.old {
            Some(node) if node.depth() == self.start => self.start,
            Some(node) => shared_nibbles(first, last)
                .min(shared_nibbles(first, &node.any_key().0))
                .min(node.depth()),
            None => shared_nibbles(first, last),
        }
    }

    /// Appends its old children, with `made` in the `changed` slots, and returns their slots.
    fn children(
        &self,
        (depth, changed): (usize, Mask),
        made: &mut impl Iterator<Item = Option<Node<V>>>,
        children: &mut Vec<Node<V>>,
    ) -> Mask {
        let old = Slots::of(self.old, depth);
        let mut mask = Mask(old.mask.0 | changed.0);
        let mut nodes = old.nodes.iter();
        for slot in mask {
            let node = if old.mask.has(slot) { nodes.next() } else { None };
            match node.filter(|_| !changed.has(slot)) {
                Some(kept) => children.push(kept.placed_at(depth + 1)),
                None => match made.next().expect("each changed slot was rebuilt") {
                    Some(new) => children.push(new),
                    None => mask.0 &= !(1 << slot),
                },
            }
        }
        mask
    }
}

/// Rebuilds subtrees a level at a time, so that each level is fetched together and hashed together.
fn update<V: Value, C: Sync>(
    level: &[Subtree<V, C>],
    change: &(impl Fn(Option<&V>, &C) -> Option<V> + Sync),
) -> Vec<Option<Node<V>>> {
    if let Some(made) = in_halves(level, |tree| tree.changes.len(), |half| update(half, change)) {
        return made;
    }
    let (mut below, mut shapes) =
        (Vec::with_capacity(2 * level.len()), Vec::with_capacity(level.len()));
    let mut old_children = 0;
    for tree in level {
        if tree.changes.len() <= MOST_LEAVES && !tree.old.is_some_and(Node::is_branch) {
            shapes.push(Shape::Values);
            continue;
        } else if tree.old.is_some_and(Node::is_bucket_of_several) {
            shapes.push(Shape::Opened);
            continue;
        }
        let (depth, mut changed) = (tree.depth(), Mask(0));
        let slots = Slots::of(tree.old, depth);
        old_children += slots.nodes.len();
        slots.nodes.iter().for_each(Node::prefetch_reference);
        for changes in runs(tree.changes, |(key, _)| nibble(&key.0, depth)) {
            let slot = nibble(&changes[0].0.0, depth);
            changed.0 |= 1 << slot;
            let old = slots.get(slot).inspect(|old| old.prefetch_all());
            below.push(Subtree { old, start: depth + 1, changes });
        }
        shapes.push(Shape::Fork(depth, changed));
    }
    let mut made = update(&below, change).into_iter();
    // Counting a node's new owner waits for every earlier write, and a write to a new node is a
    // cache miss. So all the counting comes first.
    let mut children = Vec::with_capacity(old_children + below.len());
    for (tree, shape) in level.iter().zip(&mut shapes) {
        if let Shape::Fork(depth, slots) = shape {
            *slots = tree.children((*depth, *slots), &mut made, &mut children);
        }
    }
    let (mut children, mut buffer) = (children.into_iter(), Vec::new());
    let nodes =
        level.iter().zip(shapes).map(|(&Subtree { old, start, changes }, shape)| match shape {
            Shape::Values => leaves::rewrite((old, start), changes, change, &mut buffer),
            Shape::Opened => {
                let branch = old.and_then(opened);
                update(&[Subtree { old: branch.as_ref(), start, changes }], change).remove(0)
            }
            Shape::Fork(depth, mask) => {
                Node::join(start, depth, mask, children.by_ref().take(mask.len()))
            }
        });
    let mut nodes = Vec::from_iter(nodes);
    Node::hash_new(&mut nodes);
    nodes
}

/// Splits a large level, for two threads if one is idle. `None` if the caller should do it whole.
pub(crate) fn in_halves<T: Sync, R: Send>(
    level: &[T],
    keys: impl Fn(&T) -> usize,
    work: impl Fn(&[T]) -> Vec<R> + Sync,
) -> Option<Vec<R>> {
    if level.is_empty() {
        return Some(Vec::new());
    }
    if level.len() == 1 || level.iter().map(keys).sum::<usize>() < CHANGES_AT_ONCE {
        return None;
    }
    let (left, right) = level.split_at(level.len() / 2);
    let (mut made, rest) = rayon::join(|| work(left), || work(right));
    made.extend(rest);
    Some(made)
}
