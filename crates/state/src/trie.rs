//! An immutable Merkle-Patricia trie with 32-byte keys.

use alloy_primitives::{B256, Bytes};
use alloy_trie::EMPTY_ROOT_HASH;

use crate::encoding::{nibble, runs, shared_nibbles};
use crate::node::{KEY_NIBBLES, Node, Slots, Unhashed, Value};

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

    /// [`Trie::get`] for many keys. They descend together, so that their cache misses overlap.
    pub fn get_each(&self, keys: &[B256]) -> Vec<Option<&V>> {
        let mut nodes = vec![self.0.as_ref(); keys.len()];
        let mut is_descending = true;
        while std::mem::take(&mut is_descending) {
            for (node, key) in nodes.iter_mut().zip(keys) {
                if let Some(branch @ Node::Branch { .. }) = *node {
                    *node = branch.child(key);
                    is_descending = true;
                }
            }
        }
        prefetch(nodes.iter().copied().flatten());
        let leaves = nodes.into_iter().map(|node| node.and_then(Node::as_leaf));
        leaves.zip(keys).map(|(leaf, key)| Some(&leaf.filter(|l| l.key == *key)?.value)).collect()
    }

    /// A trie in which each changed key holds `change(old value, its change)`. The keys must
    /// rise strictly.
    pub fn update<C: Sync>(
        &self,
        changes: &[(B256, C)],
        change: impl Fn(Option<&V>, &C) -> Option<V> + Sync,
    ) -> Self {
        assert!(changes.is_sorted_by(|a, b| a.0 < b.0), "trie changes are out of order");
        if changes.is_empty() {
            return self.clone();
        }
        Self(update(&[Subtree { old: self.0.as_ref(), start: 0, changes }], &change).remove(0))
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

/// What lies under one slot, and the changes to it, of which there is at least one.
struct Subtree<'a, V, C> {
    old: Option<&'a Node<V>>,
    start: usize,
    changes: &'a [(B256, C)],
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
}

/// Rebuilds subtrees a level at a time, so that each level is fetched together and hashed together.
fn update<V: Value, C: Sync>(
    level: &[Subtree<V, C>],
    change: &(impl Fn(Option<&V>, &C) -> Option<V> + Sync),
) -> Vec<Option<Node<V>>> {
    if let Some(made) = in_halves(level, |tree| tree.changes.len(), |half| update(half, change)) {
        return made;
    }
    let mut below = Vec::new();
    let shape = |tree: &Subtree<'_, V, C>| (tree.depth(), 0u16);
    let mut shapes: Vec<_> = level.iter().map(shape).collect();
    for (tree, (depth, changed)) in level.iter().zip(&mut shapes).filter(|(_, s)| s.0 < KEY_NIBBLES)
    {
        let slots = slots_at(tree.old, *depth);
        prefetch(slots.into_iter().flatten());
        for changes in runs(tree.changes, |(key, _)| nibble(&key.0, *depth)) {
            let slot = nibble(&changes[0].0.0, *depth);
            *changed |= 1 << slot;
            below.push(Subtree { old: slots[slot], start: *depth + 1, changes });
        }
    }
    let mut made = update(&below, change).into_iter();
    let unhashed =
        level.iter().zip(shapes).map(|(&Subtree { old, start, changes }, (depth, changed))| {
            if depth == KEY_NIBBLES {
                let (key, only) = &changes[0];
                let value = change(old.and_then(Node::as_leaf).map(|leaf| &leaf.value), only);
                return value.map_or(Unhashed::Made(None), |value| Unhashed::Leaf {
                    start,
                    key: *key,
                    value,
                });
            }
            let slots = slots_at(old, depth);
            let children = std::array::from_fn(|slot| match changed & (1 << slot) {
                0 => slots[slot].map(|node| node.placed_at(depth + 1)),
                _ => made.next().expect("each changed slot was rebuilt"),
            });
            Unhashed::join(start, depth, children)
        });
    Unhashed::hash_all(unhashed.collect())
}

/// Shares a large level between two threads. `None` if the caller should do it whole.
pub(crate) fn in_halves<T: Sync, R: Send>(
    level: &[T],
    keys: impl Fn(&T) -> usize,
    work: impl Fn(&[T]) -> Vec<R> + Sync,
) -> Option<Vec<R>> {
    if level.is_empty() {
        return Some(Vec::new());
    }
    if level.len() == 1 || level.iter().map(keys).sum::<usize>() < PARALLEL_CHANGES {
        return None;
    }
    let (left, right) = level.split_at(level.len() / 2);
    let (mut made, rest) = rayon::join(|| work(left), || work(right));
    made.extend(rest);
    Some(made)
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
