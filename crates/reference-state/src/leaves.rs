//! Reading and rewriting the nodes at the bottom of a trie, which hold values.

use std::borrow::Cow;

use alloy_primitives::B256;

use crate::bucket::{self, Groups, Leaves, MOST_LEAVES};
use crate::encoding::{nibble, runs, shared_nibbles};
use crate::node::{Leaf, Mask, Node, Value};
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

/// What is left of a node's own values, in order. At most one of the two fields has any.
pub(crate) struct Values<'a, V> {
    pub packed: Leaves<'a>,
    whole: Option<&'a Leaf<V>>,
}

impl<'a, V> Iterator for Values<'a, V> {
    type Item = (&'a B256, Stored<'a, V>);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let packed = self.packed.next().map(|(key, packed)| (key, Stored::Packed(packed)));
        packed.or_else(|| self.whole.take().map(|leaf| (&leaf.key, Stored::Whole(&leaf.value))))
    }
}

impl<'a, V> Values<'a, V> {
    #[inline]
    pub fn next_key(&self) -> Option<&'a B256> {
        Self { ..*self }.next().map(|(key, _)| key)
    }

    /// Takes the next value if it is that of `key`.
    #[inline]
    pub fn next_at(&mut self, key: &B256) -> Option<Stored<'a, V>> {
        self.next_key().filter(|own| *own == key)?;
        self.next().map(|(_, stored)| stored)
    }
}

/// A branch has none.
#[inline]
pub(crate) fn of<V: Value>(node: Option<&Node<V>>) -> Values<'_, V> {
    let whole = if let Some(Node::Leaf { leaf, .. }) = node { Some(&**leaf) } else { None };
    Values { packed: node.and_then(Node::packed).unwrap_or(Leaves(&[])), whole }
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

    /// Keeps those of `old` that come before `key`, or all of them if there is none.
    fn keep_below(&mut self, old: &mut Values<V>, key: Option<&B256>) {
        let (bytes, count) = old.packed.take_below(key);
        self.packed.extend_from_slice(bytes);
        self.count += count;
        if let Some(leaf) = old.whole.take_if(|leaf| key.is_none_or(|key| leaf.key < *key)) {
            self.keep((&leaf.key, Stored::Whole(&leaf.value)));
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
    let (mut old, mut all) = (of(old), Gathered::new(buffer));
    for (key, how) in changes {
        all.keep_below(&mut old, Some(key));
        let before = old.next_at(key).map(Stored::value);
        if let Some(after) = change(before.as_deref(), how) {
            all.add(key, &after);
        }
    }
    all.keep_below(&mut old, None);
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
