//! Reading and rewriting the nodes at the bottom of a trie, which hold values.

use std::borrow::Cow;

use alloy_primitives::B256;

use crate::bucket::{self, Groups, Leaves, MOST_LEAVES};
use crate::encoding::{nibble, runs, shared_nibbles};
use crate::node::{Mask, Node, Value};
use crate::trie::order;

/// A value as a node keeps it. Which of the two it is depends on the value alone.
pub(crate) enum Stored<'a, V> {
    Packed(&'a [u8]),
    Whole(&'a V),
}

impl<'a, V: Value> Stored<'a, V> {
    pub fn value(self) -> Cow<'a, V> {
        match self {
            Self::Packed(packed) => Cow::Owned(V::unpack(packed)),
            Self::Whole(value) => Cow::Borrowed(value),
        }
    }

    pub fn is_same(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Packed(a), Self::Packed(b)) => a == b,
            (Self::Whole(a), Self::Whole(b)) => a.with_bytes(|a| b.with_bytes(|b| a == b)),
            _ => false,
        }
    }
}

/// The node's own values, in order. A branch has none.
pub(crate) fn of<V: Value>(node: Option<&Node<V>>) -> impl Iterator<Item = (&B256, Stored<'_, V>)> {
    let leaf = if let Some(Node::Leaf { leaf, .. }) = node { Some(leaf) } else { None };
    let packed = node.and_then(Node::packed).unwrap_or(Leaves(&[]));
    let packed = packed.map(|(key, packed)| (key, Stored::Packed(packed)));
    packed.chain(leaf.map(|leaf| (&leaf.key, Stored::Whole(&leaf.value))))
}

pub(crate) fn find<'a, V: Value>(node: Option<&'a Node<V>>, key: &B256) -> Option<Cow<'a, V>> {
    of(node).find(|(own, _)| order(own) == order(key)).map(|(_, stored)| stored.value())
}

/// Sorts values into those that pack and those that do not.
struct Gathered<'a, V> {
    packed: &'a mut Vec<u8>,
    count: usize,
    whole: Vec<(B256, V)>,
}

impl<'a, V: Value> Gathered<'a, V> {
    fn new(buffer: &'a mut Vec<u8>) -> Self {
        buffer.clear();
        Self { packed: buffer, count: 0, whole: Vec::new() }
    }

    fn keep(&mut self, (key, stored): (&B256, Stored<V>)) {
        self.count += 1;
        match stored {
            Stored::Packed(packed) => bucket::push(key, packed, self.packed),
            Stored::Whole(value) => self.whole.push((*key, value.clone())),
        }
    }

    fn add(&mut self, key: &B256, value: &V) {
        if value.pack(|packed| self.keep((key, Stored::Packed(packed)))).is_none() {
            self.keep((key, Stored::Whole(value)));
        }
    }

    /// The node is yet to go through [`Node::hash_new`].
    fn into_node(self, start: usize) -> Option<Node<V>> {
        self.in_place_of(start, Groups::default(), std::iter::empty())
    }

    /// The same, where only the `changed` keys differ from a bucket with the groups `old`.
    fn in_place_of<'k>(
        mut self,
        start: usize,
        old: Groups,
        changed: impl Iterator<Item = &'k B256>,
    ) -> Option<Node<V>> {
        match (self.count, self.whole.len()) {
            (0, _) => None,
            (..=MOST_LEAVES, 0) => {
                let (bytes, depth) = (self.packed.len(), old.carry_over(changed, self.packed));
                Some(Node::bucket(start, depth, bytes, self.packed))
            }
            (1, 1) => self.whole.pop().map(|(key, value)| Node::leaf(start, key, value)),
            _ => {
                let unpacked = Leaves(self.packed).map(|(key, it)| (*key, V::unpack(it)));
                self.whole.extend(unpacked);
                self.whole.sort_by_key(|(key, _)| order(key));
                fork(start, &self.whole)
            }
        }
    }
}

/// What `old`, which is no branch, becomes. It is yet to go through [`Node::hash_new`].
pub(crate) fn rewrite<V: Value, C>(
    (old, start): (Option<&Node<V>>, usize),
    changes: &[(B256, C)],
    change: &impl Fn(Option<&V>, &C) -> Option<V>,
    buffer: &mut Vec<u8>,
) -> Option<Node<V>> {
    let groups = old.map(Node::groups).unwrap_or_default();
    let (mut old, mut all) = (of(old).peekable(), Gathered::new(buffer));
    for (key, how) in changes {
        while let Some(lower) = old.next_if(|(own, _)| order(own) < order(key)) {
            all.keep(lower);
        }
        let before = old.next_if(|(own, _)| *own == key).map(|(_, stored)| stored.value());
        if let Some(after) = change(before.as_deref(), how) {
            all.add(key, &after);
        }
    }
    old.for_each(|higher| all.keep(higher));
    all.in_place_of(start, groups, changes.iter().map(|(key, _)| key))
}

/// The node over values that are in order. It is yet to go through [`Node::hash_new`].
pub(crate) fn gather<'a, V: Value + 'a>(
    start: usize,
    values: impl Iterator<Item = (&'a B256, Stored<'a, V>)>,
) -> Option<Node<V>> {
    let mut buffer = Vec::new();
    let mut all = Gathered::new(&mut buffer);
    values.for_each(|value| all.keep(value));
    all.into_node(start)
}

/// The branch over two or more values. Its children are hashed, and it is not.
fn fork<V: Value>(start: usize, values: &[(B256, V)]) -> Option<Node<V>> {
    let depth = shared_nibbles(&values[0].0.0, &values[values.len() - 1].0.0);
    let (mut mask, mut buffer) = (Mask(0), Vec::new());
    let child = |values: &[(B256, V)]| {
        mask.0 |= 1 << nibble(&values[0].0.0, depth);
        let mut all = Gathered::new(&mut buffer);
        values.iter().for_each(|(key, value)| all.add(key, value));
        all.into_node(depth + 1)
    };
    let mut children = Vec::from_iter(runs(values, |(key, _)| nibble(&key.0, depth)).map(child));
    Node::hash_new(&mut children);
    Node::join(start, depth, mask, Vec::from_iter(children.into_iter().flatten()).into_iter())
}

/// A bucket of several leaves as the branch that it stands for.
pub(crate) fn opened<V: Value>(node: &Node<V>) -> Option<Node<V>> {
    node.is_bucket_of_several().then_some(())?;
    let values = of(Some(node)).map(|(key, stored)| (*key, stored.value().into_owned()));
    let mut branch = [fork(node.start(), &Vec::from_iter(values))];
    Node::hash_new(&mut branch);
    branch[0].take()
}
