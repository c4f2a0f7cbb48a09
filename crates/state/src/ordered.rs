//! Roots of tries that are hashed once and never kept: a block's transactions and receipts.

use alloy_primitives::B256;
use alloy_trie::EMPTY_ROOT_HASH;
use rayon::prelude::*;

use crate::encoding::{Path, Reference, by_nibble, encode_branch, nibble, shared_nibbles};
use crate::trie::PARALLEL_CHANGES;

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
    subtree(entries, 0, &encode, &mut Vec::new()).map_or(EMPTY_ROOT_HASH, |top| top.root())
}

/// `value` is scratch space.
fn subtree<K: AsRef<[u8]> + Sync, T: Sync>(
    entries: &[(K, T)],
    start: usize,
    encode: &(impl Fn(&T, &mut Vec<u8>) + Sync),
    value: &mut Vec<u8>,
) -> Option<Reference> {
    let ((first, item), (last, _)) = (entries.first()?, entries.last()?);
    let depth = shared_nibbles(first.as_ref(), last.as_ref());
    let path = Path { key: first.as_ref(), nibbles: start..depth };
    let ends_here = 2 * path.key.len() == depth;

    let mut children = [None; 16];
    if entries.len() > 1 {
        let groups =
            by_nibble(&entries[usize::from(ends_here)..], |(key, _)| nibble(key.as_ref(), depth));
        let child = |group, value: &mut _| subtree(group, depth + 1, encode, value);
        if entries.len() >= PARALLEL_CHANGES {
            let slots = children.par_iter_mut().zip(groups);
            slots.for_each(|(slot, group)| *slot = child(group, &mut Vec::new()));
        } else {
            children = groups.map(|group| child(group, value));
        }
    }

    value.clear();
    if ends_here {
        encode(item, value);
    }
    if entries.len() == 1 {
        return Some(Reference::to(|out| path.encode_leaf(value, out)));
    }
    let children = children.each_ref().map(Option::as_ref);
    let branch = Reference::to(|out| encode_branch(&children, value, out));
    Some(if start == depth {
        branch
    } else {
        Reference::to(|out| path.encode_extension(&branch, out))
    })
}
