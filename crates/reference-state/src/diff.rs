//! Comparing two tries, in time that grows only with what they do not share.

use alloy_primitives::B256;

use crate::encoding::shared_nibbles;
use crate::leaves::{self, opened};
use crate::node::{KEY_NIBBLES, Mask, Node, Slots, Value};
use crate::trie::order;

/// Nodes that are fetched together.
const PAIRS_AT_ONCE: usize = 32;

/// What two tries have under one slot, where they do not share it.
#[derive(Clone)]
pub(crate) struct Pair<'a, V> {
    old: Option<&'a Node<V>>,
    new: Option<&'a Node<V>>,
    start: usize,
}

impl<'a, V: Value> Pair<'a, V> {
    pub fn new(old: Option<&'a Node<V>>, new: Option<&'a Node<V>>, start: usize) -> Option<Self> {
        if old.zip(new).map_or(old.or(new).is_none(), |(old, new)| old.is(new)) {
            return None;
        }
        old.into_iter().chain(new).for_each(Node::prefetch_all);
        Some(Self { old, new, start })
    }

    /// The nibble at which their keys first differ.
    fn depth(&self) -> usize {
        let Some((old, new)) = self.old.zip(self.new) else {
            return self.old.or(self.new).map_or(KEY_NIBBLES, Node::depth);
        };
        match old.depth().min(new.depth()) {
            depth if depth == self.start => depth,
            depth => depth.min(shared_nibbles(&old.any_key().0, &new.any_key().0)),
        }
    }
}

/// Opens a few pairs at a time, so that their children are fetched together.
pub(crate) fn diff<V: Value, E>(
    pairs: &[Pair<V>],
    visit: &mut impl FnMut(&B256, Option<&V>, Option<&V>) -> Result<(), E>,
) -> Result<(), E> {
    let mut below = Vec::new();
    for pairs in pairs.chunks(PAIRS_AT_ONCE) {
        below.clear();
        for pair in pairs {
            let mut nodes = pair.old.into_iter().chain(pair.new);
            let has_branch = nodes.clone().any(Node::is_branch);
            if has_branch && !nodes.any(Node::is_bucket_of_several) {
                let depth = pair.depth();
                let (old, new) = (Slots::of(pair.old, depth), Slots::of(pair.new, depth));
                let pair = |slot| Pair::new(old.get(slot), new.get(slot), depth + 1);
                below.extend(Mask(old.mask.0 | new.mask.0).filter_map(pair));
            } else if !below.is_empty() {
                // Values wait their turn behind the branches that come before them.
                below.push(pair.clone());
            } else if has_branch {
                let [old, new] = [pair.old, pair.new].map(|node| node.and_then(opened));
                let (old, new) = (old.as_ref().or(pair.old), new.as_ref().or(pair.new));
                diff(&Vec::from_iter(Pair::new(old, new, pair.start)), visit)?;
            } else {
                diff_values(pair, visit)?;
            }
        }
        diff(&below, visit)?;
    }
    Ok(())
}

fn diff_values<V: Value, E>(
    pair: &Pair<V>,
    visit: &mut impl FnMut(&B256, Option<&V>, Option<&V>) -> Result<(), E>,
) -> Result<(), E> {
    let (mut old, mut new) = (leaves::of(pair.old), leaves::of(pair.new));
    loop {
        old.packed.skip_shared(&mut new.packed);
        let keys = old.next_key().into_iter().chain(new.next_key());
        let Some(key) = keys.min_by_key(|key| order(key)) else { return Ok(()) };
        let both = [old.next_at(key), new.next_at(key)];
        if !matches!(&both, [Some(old), Some(new)] if old.is_same(new)) {
            let [old, new] = both.map(|stored| stored.map(leaves::Stored::value));
            visit(key, old.as_deref(), new.as_deref())?;
        }
    }
}
