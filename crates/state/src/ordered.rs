//! Roots of tries that are hashed once and never kept: a block's transactions and receipts.

use alloy_primitives::B256;
use alloy_trie::EMPTY_ROOT_HASH;

use crate::encoding::{Path, Reference, encode_branch, nibble, runs, shared_nibbles};

/// The keys of this many items, from any multiple of it but 0, differ in exactly their last three
/// nibbles. So they make a subtree whose hash depends on nothing else in the list.
pub const RUN: usize = 1 << (4 * RUN_NIBBLES);
const RUN_NIBBLES: usize = 3;

/// More keys than this are split up, so that a level's messages stay in the core's cache.
const KEYS_AT_ONCE: usize = 128;

#[derive(Clone, Copy)]
pub struct RunRoot(Reference);

/// What lies under a key.
enum Item<'a, T> {
    One(&'a T),
    /// The run that starts at the key.
    Run(RunRoot),
}

/// The root of the trie that maps each item's RLP-encoded index to what `encode` appends for it,
/// as a header's transaction and receipt roots do. A long list is hashed in parallel.
pub fn ordered_root<T: Sync>(items: &[T], encode: impl Fn(&T, &mut Vec<u8>) + Sync) -> B256 {
    ordered_root_around(items, &[], &[], encode)
}

/// [`ordered_root`] of `first`, then `runs` and then `last`.
///
/// # Panics
/// If there are runs, and `first` is not one run long.
pub fn ordered_root_around<T: Sync>(
    first: &[T],
    runs: &[RunRoot],
    last: &[T],
    encode: impl Fn(&T, &mut Vec<u8>) + Sync,
) -> B256 {
    assert!(runs.is_empty() || first.len() == RUN, "runs start at a multiple of their length");
    let last = (first.len() + runs.len() * RUN..).zip(last.iter().map(Item::One));
    let runs = (RUN..).step_by(RUN).zip(runs.iter().copied().map(Item::Run));
    let items = first.iter().map(Item::One).enumerate().chain(runs).chain(last);
    let mut entries = Vec::from_iter(items.map(|(at, it)| (alloy_rlp::encode_fixed_size(&at), it)));
    // Index 0 encodes as 0x80, so it sorts after 1 to 127.
    let single_bytes = entries.len().min(128);
    entries[..single_bytes].rotate_left(single_bytes.min(1));
    root(&entries, &encode)
}

/// Every branch of a run is full, and no key has a nibble left at its leaf.
#[derive(Default)]
pub struct RunHasher(Vec<Reference>);

impl RunHasher {
    /// Adds the next items. A few hundred at a time stay in the processor's cache.
    pub fn add<T>(&mut self, items: &[T], encode: impl Fn(&T, &mut Vec<u8>)) {
        let mut value = Vec::new();
        self.0.extend(Reference::to_each(items, |item, out| {
            value.clear();
            encode(item, &mut value);
            Path { key: &[], nibbles: 0..0 }.encode_leaf(&value, out);
        }));
    }

    /// # Panics
    /// If it has not had [`RUN`] items.
    pub fn finish(mut self) -> RunRoot {
        assert_eq!(self.0.len(), RUN);
        for _ in 0..RUN_NIBBLES {
            self.0 = Reference::to_each(self.0.chunks(16), |children, out| {
                encode_branch(children.iter().enumerate(), &[], out);
            });
        }
        RunRoot(self.0[0])
    }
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
    root(&Vec::from_iter(entries.iter().map(|(key, item)| (key, Item::One(item)))), &encode)
}

fn root<K: AsRef<[u8]> + Sync, T: Sync>(
    entries: &[(K, Item<T>)],
    encode: &(impl Fn(&T, &mut Vec<u8>) + Sync),
) -> B256 {
    if entries.is_empty() {
        return EMPTY_ROOT_HASH;
    }
    references(&[Subtree::new(entries, 0)], encode)[0].root()
}

/// The entries under one slot, of which there is at least one.
struct Subtree<'a, K, T> {
    /// The nibbles that all its keys share.
    path: Path<'a>,
    /// The item whose key ends where the path does, and the entries that go further.
    here: Option<&'a Item<'a, T>>,
    further: &'a [(K, Item<'a, T>)],
}

impl<'a, K: AsRef<[u8]>, T> Subtree<'a, K, T> {
    fn new(entries: &'a [(K, Item<'a, T>)], start: usize) -> Self {
        let (key, item) = (entries[0].0.as_ref(), &entries[0].1);
        let depth = shared_nibbles(key, entries[entries.len() - 1].0.as_ref());
        let here = (2 * key.len() == depth).then_some(item);
        let further = &entries[usize::from(here.is_some())..];
        let depth = if let Some(Item::Run(_)) = here { depth - RUN_NIBBLES } else { depth };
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
    if level.is_empty() {
        return Vec::new();
    } else if level.len() > 1
        && level.iter().map(|it| it.further.len()).sum::<usize>() >= KEYS_AT_ONCE
    {
        let (left, right) = level.split_at(level.len() / 2);
        let (mut made, rest) =
            rayon::join(|| references(left, encode), || references(right, encode));
        made.extend(rest);
        return made;
    }
    let below: Vec<_> = level.iter().flat_map(Subtree::children).collect();
    let made = references(&below, encode);
    let (mut made, mut value) = (below.iter().zip(&made), Vec::new());
    let own = Reference::to_each(level, |tree, out| {
        value.clear();
        if let Some(Item::One(item)) = tree.here {
            encode(item, &mut value);
        }
        if tree.further.is_empty() {
            // A run's reference is known, so its message stays empty.
            let is_run = matches!(tree.here, Some(Item::Run(_)));
            return if !is_run {
                tree.path.encode_leaf(&value, out)
            };
        }
        let count = tree.children().count();
        let children = made.clone().take(count);
        made.nth(count - 1);
        let slot = |child: &Subtree<K, T>| nibble(child.path.key, tree.path.nibbles.end);
        encode_branch(children.map(|(child, reference)| (slot(child), reference)), &value, out);
    });
    let placed = |(own, tree): (Reference, &Subtree<K, T>)| match tree.here {
        Some(Item::Run(RunRoot(run))) => run.behind(&tree.path),
        _ if tree.further.is_empty() => own,
        _ => own.behind(&tree.path),
    };
    own.into_iter().zip(level).map(placed).collect()
}
