//! The nodes of a shard, which are changed in place.
//!
//! A [`Page`] has a few hundred leaves in one run of bytes, as 16 *cells* by their next nibble. Above
//! the pages are [`Fork`]s, one for each nibble. Neither is a node of Ethereum's trie: extensions,
//! the branches inside a cell and the leaves' own hashes exist only [while hashing](super::hashing).
//!
//! A parent keeps its children's hashes side by side, so hashing it again touches no child. They are
//! only a cache. A write forgets those above it, and whatever is missing is worked out when it is needed.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use alloy_primitives::B256;
use kestrel_crypto::{prefetch, prefetch_line};

use super::leaves::{HEAD_BYTES, KEY_NIBBLES, Keys, Leaf, Leaves};
use crate::encoding::{nibble, runs};

// Unit tests make these small, so that a few keys reach every case.

/// A fuller page becomes a fork of 16. A write hashes its whole cell, so this bounds the usual cost.
const MOST_PAGE_BYTES: usize = if cfg!(test) { 600 } else { 12 << 10 };
/// So does a page with a fuller cell, which bounds the cost under chosen keys.
const MOST_CELL_BYTES: usize = if cfg!(test) { 300 } else { 2 << 10 };
/// A page with no more than this keeps no hashes, which would take nearly as much as its leaves.
const SMALL_PAGE_BYTES: usize = MOST_PAGE_BYTES / 16 + if cfg!(test) { 100 } else { 0 };
/// A fork with no more than this under it becomes a page again.
const LEAST_FORK_BYTES: usize = MOST_CELL_BYTES / 2;

/// The hash of each of 16 children, as a child of this very branch. One whose first word is zero is
/// missing, as is that of any child that is empty or lies inside its parent.
///
/// They are atomic only so that the one writer can store them while readers read the leaves.
#[derive(Default)]
pub(crate) struct Hashes([[AtomicU64; 4]; 16]);

impl Hashes {
    #[inline]
    pub fn has(&self, slot: usize) -> bool {
        self.0[slot][0].load(Relaxed) != 0
    }

    /// A bit for each slot that it has.
    #[inline]
    pub fn mask(&self) -> u16 {
        (0..16).fold(0, |mask, slot| mask | u16::from(self.has(slot)) << slot)
    }

    pub fn get(&self, slot: usize) -> Option<B256> {
        self.has(slot).then(|| self.bytes(slot).into())
    }

    /// They mean nothing if it lacks that slot.
    #[inline(always)]
    pub fn bytes(&self, slot: usize) -> [u8; 32] {
        let words = self.0[slot].each_ref().map(|word| word.load(Relaxed).to_ne_bytes());
        *words.as_flattened().first_chunk().expect("it has four words")
    }

    #[inline]
    pub fn set(&self, slot: usize, hash: &B256) {
        let words = self.0[slot].iter().zip(hash.as_chunks().0);
        words.for_each(|(word, bytes)| word.store(u64::from_ne_bytes(*bytes), Relaxed));
    }

    fn forget(&mut self, slot: usize) {
        *self.0[slot][0].get_mut() = 0;
    }
}

impl Clone for Hashes {
    fn clone(&self) -> Self {
        Self(self.0.each_ref().map(|hash| hash.each_ref().map(|word| word.load(Relaxed).into())))
    }
}

#[repr(align(64))]
pub(crate) enum Node {
    Page(Page),
    Fork(Box<Fork>),
    /// In a [sparse copy](Node::sparse), a subtree of which only its parent's hash is left.
    Stub,
}

const _: () = assert!(size_of::<Node>() == 64);

#[derive(Clone, Default)]
pub(crate) struct Page {
    /// Where each cell ends.
    ends: [u16; 16],
    leaves: Box<[u8]>,
    pub hashes: Option<Box<Hashes>>,
}

pub(crate) struct Fork {
    pub children: [Node; 16],
    pub hashes: Hashes,
}

/// What an edit has done.
#[derive(Default)]
pub(crate) struct Edit {
    /// The old leaves of the keys that changed.
    pub replaced: Vec<u8>,
    pub added_bytes: isize,
    buffer: Vec<u8>,
}

impl Edit {
    /// Returns whether the write changes anything.
    #[inline]
    fn note(&mut self, write: &Leaf, old: &[u8]) -> bool {
        let old = Leaf { key: write.key, value: old };
        let differs = old.value != write.value;
        if differs {
            old.push(&mut self.replaced);
            self.added_bytes += write.bytes() as isize - old.bytes() as isize;
        }
        differs
    }
}

impl Page {
    pub fn leaves(&self) -> &[u8] {
        &self.leaves
    }

    #[inline]
    fn start(&self, slot: usize) -> usize {
        slot.checked_sub(1).map_or(0, |before| self.ends[before].into())
    }

    #[inline]
    pub fn cell(&self, slot: usize) -> &[u8] {
        &self.leaves[self.start(slot)..self.ends[slot].into()]
    }

    /// Makes the first writes, for as long as they move no leaf, and returns the others.
    fn overwrite<'a>(
        &mut self,
        depth: usize,
        writes: &'a [Leaf<'a>],
        edit: &mut Edit,
    ) -> &'a [Leaf<'a>] {
        for (done, write) in writes.iter().enumerate() {
            let slot = nibble(&write.key.0, depth);
            let (before, old) = Leaves(self.cell(slot)).take_through(write.key);
            if old.len() != write.value.len() {
                return &writes[done..];
            }
            let at = self.start(slot) + before.len() + HEAD_BYTES;
            if edit.note(write, old) {
                self.leaves[at..][..write.value.len()].copy_from_slice(write.value);
                self.hashes.iter_mut().for_each(|hashes| hashes.forget(slot));
            }
        }
        &[]
    }
}

impl Default for Node {
    fn default() -> Self {
        Self::Page(Page::default())
    }
}

impl Node {
    /// The node over leaves that share `depth` nibbles. `hashes` are those that are known of its cells.
    pub fn new(depth: usize, leaves: &[u8], hashes: Option<Box<Hashes>>) -> Self {
        let cells = Leaves(leaves).by_slot(depth);
        let is_full =
            leaves.len() > MOST_PAGE_BYTES || cells.iter().any(|it| it.len() > MOST_CELL_BYTES);
        if is_full && depth + 1 < KEY_NIBBLES {
            let children = cells.map(|cell| Self::new(depth + 1, cell, None));
            let hashes = hashes.map(|it| *it).unwrap_or_default();
            return Self::Fork(Box::new(Fork { children, hashes }));
        }
        let mut end = 0;
        let ends = cells.map(|cell| {
            end += cell.len() as u16;
            end
        });
        let hashes = (leaves.len() > SMALL_PAGE_BYTES).then(|| hashes.unwrap_or_default());
        Self::Page(Page { ends, leaves: leaves.into(), hashes })
    }

    /// A bit for each of these slots that has any leaves. It looks at no other child.
    #[inline]
    pub fn occupied(&self, slots: u16) -> u16 {
        match self {
            Self::Page(page) => {
                let has_leaves = |slot: usize| usize::from(page.ends[slot]) > page.start(slot);
                (0..16).fold(0, |all, slot| all | u16::from(has_leaves(slot)) << slot) & slots
            }
            Self::Fork(fork) => {
                let is_empty = |it: &Self| matches!(it, Self::Page(page) if page.leaves.is_empty());
                let asked = (0..16).filter(|slot| slots >> slot & 1 == 1);
                asked.fold(0, |all, slot| all | u16::from(!is_empty(&fork.children[slot])) << slot)
            }
            Self::Stub => unreachable!("a stub's parent has its hash"),
        }
    }

    /// The keys must rise strictly.
    pub fn edit(&mut self, depth: usize, writes: &[Leaf], edit: &mut Edit) {
        match self {
            Self::Page(page) => {
                let rest = page.overwrite(depth, writes, edit);
                if rest.is_empty() {
                    return;
                }
                let (mut buffer, mut hashes) =
                    (std::mem::take(&mut edit.buffer), page.hashes.take());
                buffer.clear();
                Leaves(&page.leaves).merge(rest, &mut buffer, |write, old| {
                    if edit.note(write, old) {
                        hashes.iter_mut().for_each(|it| it.forget(nibble(&write.key.0, depth)));
                    }
                });
                *self = Self::new(depth, &buffer, hashes);
                edit.buffer = buffer;
            }
            Self::Fork(fork) => {
                for writes in runs(writes, |write| nibble(&write.key.0, depth)) {
                    let (slot, before) = (nibble(&writes[0].key.0, depth), edit.replaced.len());
                    fork.children[slot].edit(depth + 1, writes, edit);
                    if edit.replaced.len() > before {
                        fork.hashes.forget(slot);
                    }
                }
                if writes.iter().any(|write| write.value.is_empty())
                    && let Some(leaves) = fork.few_leaves()
                {
                    *self = Self::new(depth, &leaves, None);
                }
            }
            Self::Stub => unreachable!("a sparse copy has the paths that are written"),
        }
    }

    /// Visits the pages that may have these keys, each with the lowest key that it could have.
    pub fn each_page(&self, depth: usize, keys: Keys, visit: &mut impl FnMut(&B256, &Page)) {
        match self {
            Self::Page(page) => visit(&keys.first, page),
            Self::Fork(fork) => keys
                .by_slot(depth)
                .for_each(|(slot, keys)| fork.children[slot].each_page(depth + 1, keys, visit)),
            Self::Stub => unreachable!("a sparse copy is only hashed"),
        }
    }

    /// A copy in which any of the sorted `keys` can be written or proved.
    pub fn sparse(&self, depth: usize, keys: &[B256]) -> Self {
        match self {
            Self::Page(page) => Self::Page(page.clone()),
            Self::Fork(fork) => {
                Self::sparse_fork(depth, keys, fork.hashes.clone(), |slot, keys| {
                    fork.children[slot].sparse(depth + 1, keys)
                })
            }
            Self::Stub => unreachable!("a copy of a sparse copy needs none of its stubs"),
        }
    }

    /// The same for the subtree at a greater depth, which has the keys `within`.
    pub fn sparse_below(&self, depth: usize, (at, within): (usize, Keys), keys: &[B256]) -> Self {
        match self {
            _ if depth == at => self.sparse(depth, keys),
            Self::Page(page) => Self::new(at, within.of(Leaves(&page.leaves)), None),
            Self::Fork(fork) => {
                let child = &fork.children[nibble(&within.first.0, depth)];
                child.sparse_below(depth + 1, (at, within), keys)
            }
            Self::Stub => unreachable!("a shard has no stub"),
        }
    }

    /// Lets any of the sorted `keys` be written in this sparse copy, which has the keys `within`. `copy`
    /// gives what a stub stands for, from its depth and its keys.
    pub fn fill_in(
        &mut self,
        (depth, within): (usize, Keys),
        keys: &[B256],
        copy: &impl Fn((usize, Keys), &[B256]) -> Self,
    ) {
        match self {
            Self::Page(_) => {}
            Self::Stub => *self = copy((depth, within), keys),
            Self::Fork(fork) => {
                let by_slot = by_slot(depth, keys);
                let is_stub = fork.children.each_ref().map(|it| matches!(it, Self::Stub));
                let spare = (0..16).filter(|slot| is_stub[*slot] && by_slot[*slot].is_empty());
                let stays_a_branch = spare.count() >= 2;
                for (slot, within) in within.by_slot(depth) {
                    if !by_slot[slot].is_empty() || (is_stub[slot] && !stays_a_branch) {
                        fork.children[slot].fill_in((depth + 1, within), by_slot[slot], copy);
                    }
                }
            }
        }
    }

    /// A fork with `copy` of each child that the keys need.
    pub fn sparse_fork(
        depth: usize,
        keys: &[B256],
        hashes: Hashes,
        copy: impl Fn(usize, &[B256]) -> Self,
    ) -> Self {
        let by_slot = by_slot(depth, keys);
        let is_spare = |slot: &usize| by_slot[*slot].is_empty() && hashes.has(*slot);
        // A child that is left alone takes its parent's place, where it has another hash.
        let stays_a_branch = (0..16).filter(is_spare).count() >= 2;
        let children = std::array::from_fn(|slot| match stays_a_branch && is_spare(&slot) {
            true => Self::Stub,
            false => copy(slot, by_slot[slot]),
        });
        Self::Fork(Box::new(Fork { children, hashes }))
    }
}

fn by_slot(depth: usize, keys: &[B256]) -> [&[B256]; 16] {
    let mut by_slot = [&[][..]; 16];
    runs(keys, |key| nibble(&key.0, depth)).for_each(|it| by_slot[nibble(&it[0].0, depth)] = it);
    by_slot
}

impl Fork {
    fn few_leaves(&self) -> Option<Vec<u8>> {
        let mut leaves = Vec::new();
        for child in &self.children {
            let Node::Page(page) = child else { return None };
            (leaves.len() + page.leaves.len() <= LEAST_FORK_BYTES).then_some(())?;
            leaves.extend_from_slice(&page.leaves);
        }
        Some(leaves)
    }
}

/// A search for one key.
pub(crate) struct Cursor<'a> {
    pub node: &'a Node,
    pub depth: usize,
    pub key: &'a B256,
}

impl<'a> Cursor<'a> {
    /// Takes all to their cells a step at a time, so that their cache misses overlap. A writer also
    /// `wants_hashes` on the way.
    #[inline]
    pub fn prefetch_all(cursors: &mut [Self], wants_hashes: bool) {
        let mut is_descending = true;
        while std::mem::take(&mut is_descending) {
            for cursor in cursors.iter_mut() {
                let Node::Fork(fork) = cursor.node else { continue };
                cursor.node = &fork.children[nibble(&cursor.key.0, cursor.depth)];
                cursor.depth += 1;
                prefetch_line(std::ptr::from_ref(cursor.node).cast());
                if wants_hashes {
                    prefetch(&fork.hashes);
                }
                is_descending = true;
            }
        }
        for cursor in cursors {
            let Node::Page(page) = cursor.node else { continue };
            match &page.hashes {
                None if wants_hashes => prefetch(page.leaves()),
                _ => prefetch(page.cell(nibble(&cursor.key.0, cursor.depth))),
            }
            page.hashes.as_deref().filter(|_| wants_hashes).into_iter().for_each(prefetch);
        }
    }

    #[inline]
    pub fn value(&self) -> &'a [u8] {
        let Self { mut node, mut depth, key } = *self;
        loop {
            let slot = nibble(&key.0, depth);
            match node {
                Node::Fork(fork) => (node, depth) = (&fork.children[slot], depth + 1),
                Node::Page(page) => {
                    prefetch(page.cell(slot));
                    return Leaves(page.cell(slot)).take_through(key).1;
                }
                Node::Stub => unreachable!("a sparse copy is not read"),
            }
        }
    }
}
