//! Cuts a state into ranges of keys, and joins such ranges again, so that each can have its own
//! thread or come from its own peer.

use std::cmp::Ordering;

use alloy_primitives::{B256, U256};
use serde::{Deserialize, Serialize};

use crate::account::{AccountLeaf, Storage, storage_of};
use crate::encoding::nibble;
use crate::leaves::{self, opened};
use crate::node::{Mask, Node, Slots, Value};
use crate::state::State;
use crate::trie::{Trie, order};

/// About what the leaves of one span take when they are written. That fits in a core's own cache.
pub const SPAN_BYTES: usize = 384 << 10;
/// No contract's account takes more, without its slots.
const CONTRACT_BYTES: usize = 128;

/// A place in the order of all leaves, in which an account's slots come before the next account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    pub account: B256,
    pub slot: B256,
}

/// A range of a state's leaves. A token's storage may lie in thousands of them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Span {
    pub from: Point,
    /// The first point that it leaves out.
    pub to: Option<Point>,
}

/// A range of one trie's keys, with both of its ends.
#[derive(Clone, Copy)]
pub(crate) struct Keys {
    first: B256,
    last: B256,
}

impl Span {
    /// The accounts at both ends may also belong to the neighbouring spans.
    pub(crate) fn accounts(&self) -> Keys {
        Keys { first: self.from.account, last: self.to.map_or(Keys::MAX, |to| to.account) }
    }

    pub(crate) fn slots_of(&self, account: &B256) -> Keys {
        let first = if self.from.account == *account { self.from.slot } else { B256::ZERO };
        match self.to.filter(|to| to.account == *account) {
            None => Keys { first, last: Keys::MAX },
            Some(to) if to.slot.is_zero() => Keys { first: Keys::MAX, last: B256::ZERO },
            Some(to) => Keys { first, last: (U256::from_be_bytes(to.slot.0) - U256::ONE).into() },
        }
    }
}

impl Keys {
    pub const MAX: B256 = B256::repeat_byte(0xff);

    /// Those of `sorted` that have these keys.
    pub fn among<'a, T>(&self, sorted: &'a [(B256, T)]) -> &'a [(B256, T)] {
        let rest = &sorted[sorted.partition_point(|(key, _)| order(key) < order(&self.first))..];
        &rest[..rest.partition_point(|(key, _)| order(key) <= order(&self.last))]
    }
}

impl State {
    /// Cuts the whole state into spans of about [`SPAN_BYTES`]. It reads hardly any leaves.
    pub fn spans(&self) -> Vec<Span> {
        let (mut starts, mut bytes) = (vec![Point::default()], 0);
        let mut add = |more: usize, first: &dyn Fn() -> Point| {
            if bytes >= SPAN_BYTES {
                starts.push(first());
                bytes = 0;
            }
            bytes += more;
        };
        each_bottom_node(self.0.accounts.top(), &mut |node| {
            let at = |slot| Point { account: *node.any_key(), slot };
            add(node.packed_bytes().unwrap_or(CONTRACT_BYTES), &|| at(B256::ZERO));
            if let Node::Leaf { leaf, .. } = node {
                each_bottom_node(leaf.value.storage().and_then(|it| it.0.top()), &mut |slots| {
                    add(slots.packed_bytes().unwrap_or(0), &|| at(*slots.any_key()));
                });
            }
        });
        let ends = starts[1..].iter().copied().map(Some).chain([None]);
        starts.iter().zip(ends).map(|(&from, to)| Span { from, to }).collect()
    }
}

fn each_bottom_node<V: Value>(node: Option<&Node<V>>, visit: &mut impl FnMut(&Node<V>)) {
    match node {
        Some(Node::Branch { branch, .. }) => {
            branch.slice.iter().for_each(|child| each_bottom_node(Some(child), visit));
        }
        other => other.into_iter().for_each(visit),
    }
}

impl<V: Value> Trie<V> {
    /// Visits the values that have these keys, in order.
    pub fn each_in<E>(
        &self,
        keys: Keys,
        mut visit: impl FnMut(&B256, &V) -> Result<(), E>,
    ) -> Result<(), E> {
        self.top()
            .map_or(Ok(()), |top| each_in(top, [Some(&keys.first), Some(&keys.last)], &mut visit))
    }

    /// This trie's values below `key`, and those of `high` from there on. It makes only one path.
    pub fn spliced(&self, key: &B256, high: &Self) -> Self {
        Self::with_top(splice([self.top(), high.top()], key, 0))
    }
}

impl Trie<AccountLeaf> {
    /// [`Trie::spliced`] at a point that may lie inside an account's storage.
    pub fn spliced_at(&self, Point { account, slot }: Point, high: &Self) -> Self {
        let (spliced, low) =
            (self.spliced(&account, high), storage_of(self.get(&account).as_deref()));
        if low.0.is_empty() && storage_of(high.get(&account).as_deref()).0.is_empty() {
            return spliced;
        }
        spliced.update(&[(account, ())], |high, ()| {
            let storage = Storage(low.0.spliced(&slot, &storage_of(high).0));
            high.map(|it| AccountLeaf::new(it.nonce, it.balance, it.code_hash(), storage))
        })
    }
}

/// An end is `None` once the whole node is known to lie within it.
fn each_in<V: Value, E>(
    node: &Node<V>,
    [first, last]: [Option<&B256>; 2],
    visit: &mut impl FnMut(&B256, &V) -> Result<(), E>,
) -> Result<(), E> {
    let Node::Branch { branch, .. } = node else {
        let is_in = |key| first.is_none_or(|it| it <= key) && last.is_none_or(|it| key <= it);
        let mut values = leaves::of(Some(node)).filter(|(key, _)| is_in(*key));
        return values.try_for_each(|(key, stored)| visit(key, &stored.value()));
    };
    let begun_by = |key| branch.slice.partition_point(|child| child.any_key() <= key);
    let end = last.map_or(branch.slice.len(), begun_by);
    let start = first.map_or(0, begun_by).saturating_sub(1).min(end);
    branch.slice[start..end].iter().for_each(Node::prefetch_all);
    (start..end).try_for_each(|index| {
        let ends = [first.filter(|_| index == start), last.filter(|_| index + 1 == end)];
        each_in(&branch.slice[index], ends, visit)
    })
}

/// Both nodes' keys start with the same `start` nibbles as `key`. The result is hashed.
fn splice<V: Value>(sides: [Option<&Node<V>>; 2], key: &B256, start: usize) -> Option<Node<V>> {
    let mut made = [if sides.into_iter().flatten().any(Node::is_branch) {
        let opened = sides.map(|node| node.filter(|it| it.depth() == start).and_then(opened));
        let [low, high] =
            [0, 1].map(|side| Slots::of(opened[side].as_ref().or(sides[side]), start));
        let (middle, mut mask) = (nibble(&key.0, start), Mask(0));
        let child = |slot: usize| {
            let child = match slot.cmp(&middle) {
                Ordering::Less => low.get(slot)?.placed_at(start + 1),
                Ordering::Equal => splice([low.get(slot), high.get(slot)], key, start + 1)?,
                Ordering::Greater => high.get(slot)?.placed_at(start + 1),
            };
            mask.0 |= 1 << slot;
            Some(child)
        };
        let children = Vec::from_iter((0..16).filter_map(child));
        Node::join(start, start, mask, children.into_iter())
    } else {
        let low = leaves::of(sides[0]).filter(|(own, _)| *own < key);
        leaves::gather(start, low.chain(leaves::of(sides[1]).filter(|(own, _)| *own >= key)))
    }];
    Node::hash_new(&mut made);
    made[0].take()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    /// Hashes never share long prefixes, but these keys do.
    fn key(rng: &mut StdRng) -> B256 {
        let mut key = B256::ZERO;
        [0, 1, 15, 31].iter().for_each(|&at| key[at] = *[0, 1, 0x10, 0xf3].choose(rng).unwrap());
        key
    }

    fn trie_of(values: &BTreeMap<B256, U256>) -> Trie<U256> {
        Storage::default().write(&Vec::from_iter(values.clone())).0
    }

    #[test]
    fn splices_and_ranges_agree_with_a_map() {
        for rng in &mut (0..2_000).map(StdRng::seed_from_u64).collect::<Vec<_>>() {
            let [mut low, mut high] = [1, 2].map(|value| {
                let count = rng.random_range(0..400) >> rng.random_range(0..8);
                BTreeMap::from_iter((0..count).map(|_| (key(rng), U256::from(value))))
            });
            let at = key(rng);
            let spliced = trie_of(&low).spliced(&at, &trie_of(&high));
            low.split_off(&at);
            low.extend(high.split_off(&at));
            let leaves = low.iter().map(|(key, value)| (*key, *value));
            assert_eq!(spliced.root(), alloy_trie::root::storage_root(leaves));

            let (keys, mut seen) = (Keys { first: key(rng), last: key(rng) }, Vec::new());
            let visit = |key: &B256, value: &U256| {
                seen.push((*key, *value));
                Ok::<_, ()>(())
            };
            spliced.each_in(keys, visit).unwrap();
            low.retain(|key, _| (keys.first..=keys.last).contains(key));
            assert_eq!(seen, Vec::from_iter(low));
        }
    }
}
