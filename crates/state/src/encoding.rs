//! The RLP of trie nodes, and the references by which a parent names its children.

use std::ops::Range;

use alloy_primitives::{B256, keccak256};
use alloy_rlp::{EMPTY_STRING_CODE, Encodable, Header};

use crate::keccak::Messages;

/// The most bytes in a branch with no value: a 3-byte header, 16 hashes and an empty string.
pub(crate) const MAX_BRANCH_BYTES: usize = 3 + 16 * 33 + 1;

pub(crate) fn nibble(key: &[u8], depth: usize) -> usize {
    let byte = key[depth / 2];
    usize::from(if depth.is_multiple_of(2) { byte >> 4 } else { byte & 0xf })
}

/// How many nibbles two keys share at their start.
pub(crate) fn shared_nibbles(a: &[u8], b: &[u8]) -> usize {
    match a.iter().zip(b).position(|(a, b)| a != b) {
        Some(byte) => 2 * byte + usize::from(a[byte] >> 4 == b[byte] >> 4),
        None => 2 * a.len().min(b.len()),
    }
}

/// Splits sorted items into the runs that lie under each of a branch's slots.
pub(crate) fn runs<T>(mut items: &[T], nibble: impl Fn(&T) -> usize) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let slot = nibble(items.first()?);
        items.split_off(..items.partition_point(|item| nibble(item) == slot))
    })
}

/// A node's hash, or its RLP if that is shorter than a hash.
#[derive(Clone, Copy)]
pub(crate) struct Reference {
    len: u8,
    bytes: [u8; 32],
}

impl Reference {
    /// The reference to the node that `encode` writes.
    pub fn to(encode: impl FnOnce(&mut Vec<u8>)) -> Self {
        thread_local!(static BUFFER: std::cell::Cell<Vec<u8>> = const { std::cell::Cell::new(Vec::new()) });
        let mut rlp = BUFFER.take();
        rlp.clear();
        encode(&mut rlp);
        let reference = Self::new(&rlp, || keccak256(&rlp));
        BUFFER.set(rlp);
        reference
    }

    /// [`Reference::to`] for many nodes, which are hashed together.
    pub fn to_each<T>(
        nodes: impl IntoIterator<Item = T>,
        encode: impl FnMut(T, &mut Vec<u8>),
    ) -> Vec<Self> {
        let rlps = Messages::new(nodes, encode);
        rlps.hashes()
            .into_iter()
            .zip(rlps.iter())
            .map(|(hash, rlp)| Self::new(rlp, || hash))
            .collect()
    }

    fn new(rlp: &[u8], hash: impl FnOnce() -> B256) -> Self {
        let mut reference = Self { len: rlp.len().min(32) as u8, bytes: [0; 32] };
        if reference.is_hash() {
            reference.bytes = hash().0;
        } else {
            reference.bytes[..rlp.len()].copy_from_slice(rlp);
        }
        reference
    }

    /// The reference to this branch from the start of `path`, which leads to it.
    pub fn behind(self, path: &Path) -> Self {
        if path.nibbles.is_empty() {
            self
        } else {
            Self::to(|out| path.encode_extension(&self, out))
        }
    }

    pub fn is_hash(&self) -> bool {
        self.len == 32
    }

    /// The trie's root, if this refers to its top node, which is hashed however short it is.
    pub fn root(&self) -> B256 {
        if self.is_hash() { self.bytes.into() } else { keccak256(&self.bytes[..self.len.into()]) }
    }

    fn length(&self) -> usize {
        usize::from(self.len) + usize::from(self.is_hash())
    }

    fn encode(&self, out: &mut Vec<u8>) {
        if self.is_hash() {
            out.push(EMPTY_STRING_CODE + 32);
            out.extend_from_slice(&self.bytes);
        } else {
            out.extend_from_slice(&self.bytes[..self.len.into()]);
        }
    }
}

/// A run of a key's nibbles.
pub(crate) struct Path<'a> {
    pub key: &'a [u8],
    pub nibbles: Range<usize>,
}

impl Path<'_> {
    /// Writes a leaf at the end of this path, which runs to the end of its key.
    pub fn encode_leaf(&self, value: &[u8], out: &mut Vec<u8>) {
        Header { list: true, payload_length: self.length() + value.length() }.encode(out);
        let mut rest = self.encode_flags(0x20, out);
        out.extend_from_slice(&self.key[rest.next().map_or(self.key.len(), |at| at / 2)..]);
        value.encode(out);
    }

    pub fn encode_extension(&self, branch: &Reference, out: &mut Vec<u8>) {
        Header { list: true, payload_length: self.length() + branch.length() }.encode(out);
        for at in self.encode_flags(0x00, out).step_by(2) {
            out.push((nibble(self.key, at) << 4 | nibble(self.key, at + 1)) as u8);
        }
        branch.encode(out);
    }

    /// Starts the hex-prefix string, and returns the even run of nibbles that is left to write.
    fn encode_flags(&self, flags: u8, out: &mut Vec<u8>) -> Range<usize> {
        let Range { start, end } = self.nibbles;
        if self.nibbles.len() > 1 {
            Header { list: false, payload_length: 1 + self.nibbles.len() / 2 }.encode(out);
        }
        if self.nibbles.len().is_multiple_of(2) {
            out.push(flags);
            start..end
        } else {
            out.push(flags | 0x10 | nibble(self.key, start) as u8);
            start + 1..end
        }
    }

    fn length(&self) -> usize {
        match 1 + self.nibbles.len() / 2 {
            1 => 1,
            bytes => alloy_rlp::length_of_length(bytes) + bytes,
        }
    }
}

pub(crate) fn encode_branch(children: &[Option<&Reference>; 16], value: &[u8], out: &mut Vec<u8>) {
    out.reserve(MAX_BRANCH_BYTES);
    let slots: usize = children.iter().map(|child| child.map_or(1, Reference::length)).sum();
    Header { list: true, payload_length: slots + value.length() }.encode(out);
    for child in children {
        match child {
            Some(child) => child.encode(out),
            None => out.push(EMPTY_STRING_CODE),
        }
    }
    value.encode(out);
}
