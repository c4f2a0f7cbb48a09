//! Roots of tries that are hashed once and never kept: a block's transactions and receipts.

use alloy_primitives::B256;
use alloy_trie::EMPTY_ROOT_HASH;

use crate::encoding::{Path, Reference, encode_branch, nibble, runs, shared_nibbles};
use crate::trie::in_halves;

/// The root of the trie that maps each item's RLP-encoded index to what `encode` appends for it,
/// as a header's transaction and receipt roots do. A long list is hashed in parallel.
pub fn ordered_root<T: Sync>(items: &[T], encode: impl Fn(&T, &mut Vec<u8>) + Sync) -> B256 {
    // Index 0 encodes as 0x80, so it sorts after 1 to 127.
    let in_key_order =
        (0..items.len()).map(|i| alloy_trie::root::adjust_index_for_rlp(i, items.len()));
    let entries: Vec<_> =
        in_key_order.map(|index| (alloy_rlp::encode_fixed_size(&index), &items[index])).collect();
    sorted_root(&entries, |item, out| encode(item, out))
}

/// The root of the trie that maps each key to what `encode` appends for its item.
///
/// # Panics
///
/// If the keys do not rise strictly.
pub fn sorted_root<K: AsRef<[u8]> + Sync, T: Sync>(
    entries: &[(K, T)],
    encode: impl Fn(&T, &mut Vec<u8>) + Sync,
) -> B256 {
    assert!(entries.is_sorted_by(|a, b| a.0.as_ref() < b.0.as_ref()), "keys are out of order");
    if entries.is_empty() {
        return EMPTY_ROOT_HASH;
    }
    references(&[Subtree::new(entries, 0)], &encode)[0].root()
}

/// The entries under one slot, of which there is at least one.
struct Subtree<'a, K, T> {
    /// The nibbles that all its keys share.
    path: Path<'a>,
    /// The item whose key ends where the path does, and the entries that go further.
    here: Option<&'a T>,
    further: &'a [(K, T)],
}

impl<'a, K: AsRef<[u8]>, T> Subtree<'a, K, T> {
    fn new(entries: &'a [(K, T)], start: usize) -> Self {
        let (key, item) = (entries[0].0.as_ref(), &entries[0].1);
        let depth = shared_nibbles(key, entries[entries.len() - 1].0.as_ref());
        let here = (2 * key.len() == depth).then_some(item);
        let further = &entries[usize::from(here.is_some())..];
        Self { path: Path { key, nibbles: start..depth }, here, further }
    }

    fn children(&self) -> impl Iterator<Item = Self> {
        let depth = self.path.nibbles.end;
        runs(self.further, move |(key, _)| nibble(key.as_ref(), depth))
            .map(move |entries| Self::new(entries, depth + 1))
    }
}

/// Works a level at a time, so that each level is hashed together.
fn references<K: AsRef<[u8]> + Sync, T: Sync>(
    level: &[Subtree<K, T>],
    encode: &(impl Fn(&T, &mut Vec<u8>) + Sync),
) -> Vec<Reference> {
    if let Some(all) = in_halves(level, |tree| tree.further.len(), |half| references(half, encode))
    {
        return all;
    }
    let below: Vec<_> = level.iter().flat_map(Subtree::children).collect();
    let made = references(&below, encode);
    let (mut made, mut value) = (below.iter().zip(&made), Vec::new());
    let own = Reference::to_each(level, |tree, out| {
        value.clear();
        tree.here.inspect(|item| encode(item, &mut value));
        if tree.further.is_empty() {
            return tree.path.encode_leaf(&value, out);
        }
        let children = made.by_ref().take(tree.children().count());
        let slot = |child: &Subtree<K, T>| nibble(child.path.key, tree.path.nibbles.end);
        encode_branch(children.map(|(child, reference)| (slot(child), reference)), &value, out);
    });
    let placed = |(own, tree): (Reference, &Subtree<K, T>)| {
        if tree.further.is_empty() { own } else { own.behind(&tree.path) }
    };
    own.into_iter().zip(level).map(placed).collect()
}
