//! Nodes of Ethereum's trie that wait to be hashed together.
//!
//! A node is written as soon as it is found, with a hole for the hash of each child that is still
//! waiting. Nodes of one height then fill the vector lanes, and their hashes fill the holes of the next.

use std::cell::Cell;
use std::ops::Range;

use alloy_primitives::B256;
use alloy_rlp::{EMPTY_LIST_CODE, EMPTY_STRING_CODE};
use kestrel_crypto::{SLACK_BYTES, keccak_all};

use super::Kind;
use super::leaves::{KEY_NIBBLES, Leaf};
use super::node::Hashes;
use crate::account::{self, WALLETS_HASHES};
use crate::encoding::{HASH_CODE, HASH_LENGTH, Path, Reference};

/// More than any node takes, and than its writer may overrun it by.
const WINDOW: usize = 640;
/// Leaves are hashed once they have this many bytes, so that they stay in the nearest cache.
const LEAF_BYTES: usize = if cfg!(test) { 1 << 10 } else { 12 << 10 };
/// All nodes are hashed once one height has this many.
const HEIGHT_BYTES: usize = if cfg!(test) { 4 << 10 } else { 128 << 10 };
/// A thread keeps its batch for the next update, unless that has had more nodes.
const KEPT_NODES: usize = 1 << 14;

const _: () = assert!(SLACK_BYTES <= WINDOW);

thread_local!(static SPARE: Cell<Batch> = Cell::default());

/// A node that has been added to a batch.
#[derive(Clone, Copy, Default)]
pub(super) struct Made {
    number: u32,
    /// The least height that a parent of it can have.
    height: u8,
    /// What it takes in its parent.
    length: u8,
}

impl Made {
    pub fn is_hashed(&self) -> bool {
        self.length == HASH_LENGTH
    }
}

/// The nodes of one height.
#[derive(Default)]
struct Level {
    /// The nodes end to end, and then scrap.
    bytes: Vec<u8>,
    len: usize,
    ends: Vec<usize>,
    numbers: Vec<u32>,
    /// Where each starts, and the number of the node whose hash goes there.
    holes: Vec<(u32, u32)>,
}

impl Level {
    /// The room for the next node, and the list for its holes.
    #[inline(always)]
    fn window(&mut self) -> (&mut [u8; WINDOW], &mut Vec<(u32, u32)>) {
        if self.bytes.len() < self.len + 2 * WINDOW {
            self.bytes.resize(self.len + 2 * WINDOW, 0);
        }
        (self.bytes[self.len..].first_chunk_mut().expect("it has room"), &mut self.holes)
    }

    fn hash(&mut self, results: &mut [B256]) {
        for (at, number) in self.holes.drain(..) {
            self.bytes[at as usize..][..32].copy_from_slice(&results[number as usize].0);
        }
        for (number, hash) in self.numbers.drain(..).zip(keccak_all(&self.bytes, &self.ends)) {
            results[number as usize] = hash;
        }
        self.ends.clear();
        self.len = 0;
    }
}

#[derive(Default)]
pub(super) struct Batch {
    levels: Vec<Level>,
    /// Each node's hash once it has one, or its RLP if that lies inside its parent.
    results: Vec<B256>,
}

impl Batch {
    pub fn take() -> Self {
        SPARE.take()
    }

    /// All must have been hashed.
    pub fn give_back(mut self) {
        if self.results.len() <= KEPT_NODES {
            self.results.clear();
            SPARE.set(self);
        }
    }

    pub fn hash_all(&mut self) {
        let waiting = self.levels.iter_mut().filter(|level| !level.ends.is_empty());
        waiting.for_each(|level| level.hash(&mut self.results));
    }

    /// Of a node that has been hashed.
    #[inline]
    pub fn reference(&self, made: Made) -> Reference {
        Reference::from_parts(self.results[made.number as usize], made.length)
    }

    /// A node whose reference is known already.
    pub fn known(&mut self, reference: &Reference) -> Made {
        let (bytes, length) = reference.parts();
        self.results.push(bytes);
        Made { number: self.results.len() as u32 - 1, height: 0, length }
    }

    #[inline(always)]
    fn level(&mut self, height: u8) -> &mut Level {
        if self.levels.len() <= height.into() {
            self.levels.resize_with(usize::from(height) + 1, Level::default);
        }
        &mut self.levels[usize::from(height)]
    }

    /// Takes the node of this many bytes that has been written in a level's window. One with a hole is
    /// never short enough to lie inside its parent.
    #[inline(always)]
    fn add(&mut self, height: u8, bytes: usize) -> Made {
        let (number, level) = (self.results.len() as u32, &mut self.levels[usize::from(height)]);
        if bytes < 32 {
            let short = Reference::short(&level.bytes[level.len..][..bytes]);
            return self.known(&short);
        }
        self.results.push(B256::ZERO);
        level.len += bytes;
        level.ends.push(level.len);
        level.numbers.push(number);
        match height {
            0 if level.len >= LEAF_BYTES => level.hash(&mut self.results),
            _ if level.len >= HEIGHT_BYTES => self.hash_all(),
            _ => {}
        }
        Made { number, height: height + 1, length: HASH_LENGTH }
    }

    /// The leaf that starts at nibble `start` of its key.
    #[inline(always)]
    pub fn leaf(&mut self, kind: Kind, leaf: Leaf, start: usize) -> Made {
        let (out, _) = self.level(0).window();
        let bytes = match usual_leaf(kind, leaf, start, out) {
            Some(bytes) => bytes,
            None => any_leaf(kind, leaf, start, out),
        };
        self.add(0, bytes)
    }

    /// `children` are the occupied slots, in order.
    #[inline(always)]
    pub fn branch(&mut self, children: impl Iterator<Item = (usize, Made)> + Clone) -> Made {
        let sum = |(length, height): (usize, u8), (_, it): (usize, Made)| {
            (length + usize::from(it.length) - 1, height.max(it.height))
        };
        let (length, height) = children.clone().fold((17, 0), sum);
        self.level(height);
        let level = &mut self.levels[usize::from(height)];
        let (start, (out, holes)) = (level.len, level.window());
        let (mut at, mut next) = (list_header(length, out), 0);
        for (slot, child) in children {
            out[at..][..16].fill(EMPTY_STRING_CODE);
            at += slot - next;
            if child.is_hashed() {
                out[at] = HASH_CODE;
                holes.push(((start + at + 1) as u32, child.number));
            } else {
                out[at..][..32].copy_from_slice(&self.results[child.number as usize].0);
            }
            (at, next) = (at + usize::from(child.length), slot + 1);
        }
        out[at..][..17].fill(EMPTY_STRING_CODE);
        self.add(height, at + 17 - next)
    }

    /// The same for a branch that keeps the `hashes` of some children, and whose `new` ones are all hashed.
    #[inline(always)]
    pub fn kept_branch(&mut self, (hashes, kept): (&Hashes, u16), new: &[(u8, Made)]) -> Made {
        let occupied = new.iter().fold(kept, |all, (slot, _)| all | 1 << slot);
        let height = new.iter().map(|(_, it)| it.height).max().unwrap_or(0);
        let level = self.level(height);
        let (start, (out, holes)) = (level.len, level.window());
        let mut at = list_header(17 + 32 * occupied.count_ones() as usize, out);
        let mut starts = [0; 16];
        // No step depends on a guess at which slots are empty.
        for (slot, own) in starts.iter_mut().enumerate() {
            let (bytes, child) = (usize::from(occupied >> slot & 1) * 32, &mut out[at..][..33]);
            child[0] = EMPTY_STRING_CODE + bytes as u8;
            child[1..].copy_from_slice(&hashes.bytes(slot));
            (*own, at) = (start + at + 1, at + 1 + bytes);
        }
        out[at] = EMPTY_STRING_CODE;
        holes.extend(new.iter().map(|(slot, it)| (starts[usize::from(*slot)] as u32, it.number)));
        self.add(height, at + 1)
    }

    /// `branch` from the start of these `nibbles` of `key`, which lead to it.
    #[inline(always)]
    pub fn behind(&mut self, branch: Made, key: &B256, nibbles: Range<usize>) -> Made {
        if nibbles.is_empty() {
            branch
        } else {
            self.extension(branch, &Path { key: &key.0, nibbles })
        }
    }

    fn extension(&mut self, branch: Made, path: &Path) -> Made {
        let mut rlp = Vec::with_capacity(72);
        path.encode_extension(&self.reference(branch), &mut rlp);
        let level = self.level(branch.height);
        let (start, (out, holes)) = (level.len, level.window());
        out[..rlp.len()].copy_from_slice(&rlp);
        holes.extend(branch.is_hashed().then(|| ((start + rlp.len() - 32) as u32, branch.number)));
        self.add(branch.height, rlp.len())
    }
}

/// Writes it at the start of `out`, and returns its length.
#[inline(always)]
fn list_header(length: usize, out: &mut [u8; WINDOW]) -> usize {
    let [high, low] = (length as u16).to_be_bytes();
    let (bytes, count) = match length {
        ..56 => ([EMPTY_LIST_CODE + low % 64, 0, 0], 1),
        56..256 => ([EMPTY_LIST_CODE + 56, low, 0], 2),
        _ => ([EMPTY_LIST_CODE + 57, high, low], 3),
    };
    out[..3].copy_from_slice(&bytes);
    count
}

/// Writes a wallet or a slot that lies in the upper half of the trie, with copies of fixed sizes, and
/// returns its length.
#[inline(always)]
fn usual_leaf(kind: Kind, leaf: Leaf, start: usize, out: &mut [u8; WINDOW]) -> Option<usize> {
    let (Leaf { key, value }, whole_bytes) = (leaf, (KEY_NIBBLES - start) / 2);
    (start <= KEY_NIBBLES / 2 && value.len() < 56).then_some(())?;
    let (len, fields) = (value.len() as u8, (value.len() + WALLETS_HASHES.len()) as u8);
    let (before, before_bytes, after_bytes) = match (kind, value) {
        (Kind::Accounts, _) => (account::headers(fields), 4, WALLETS_HASHES.len()),
        (Kind::Plain, [..EMPTY_STRING_CODE]) => ([0; 4], 0, 0),
        (Kind::Plain, _) => ([EMPTY_STRING_CODE + len, 0, 0, 0], 1, 0),
    };
    let at = list_header(2 + whole_bytes + before_bytes + value.len() + after_bytes, out);
    out[at] = EMPTY_STRING_CODE + 1 + whole_bytes as u8;
    out[at + 1] = if start % 2 == 1 { 0x30 | key[start / 2] & 15 } else { 0x20 };
    out[at + 2..][..16].copy_from_slice(&key[32 - whole_bytes..][..16]);
    let at = at + 2 + whole_bytes;
    out[at - 16..][..16].copy_from_slice(&key[16..]);
    out[at..][..4].copy_from_slice(&before);
    let (at, end) = (at + before_bytes, at + before_bytes + value.len());
    match (value.first_chunk::<8>(), value.last_chunk::<8>()) {
        (Some(first), Some(last)) if value.len() <= 16 => {
            out[at..][..8].copy_from_slice(first);
            out[end - 8..][..8].copy_from_slice(last);
        }
        _ => out[at..end].copy_from_slice(value),
    }
    if after_bytes > 0 {
        out[end..][..WALLETS_HASHES.len()].copy_from_slice(&WALLETS_HASHES);
    }
    Some(end + after_bytes)
}

#[cold]
fn any_leaf(kind: Kind, leaf: Leaf, start: usize, out: &mut [u8; WINDOW]) -> usize {
    let mut rlp = Vec::new();
    kind.encode_leaf(leaf.key, start, leaf.value, &mut rlp);
    out[..rlp.len()].copy_from_slice(&rlp);
    rlp.len()
}
