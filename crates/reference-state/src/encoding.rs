//! The RLP of trie nodes, and the references by which a parent names its children.

use std::ops::Range;

use alloy_primitives::{B256, keccak256};
use alloy_rlp::{EMPTY_LIST_CODE, EMPTY_STRING_CODE, Encodable};
use kestrel_crypto::Messages;

#[inline]
pub(crate) fn nibble(key: &[u8], depth: usize) -> usize {
    let byte = key[depth / 2];
    usize::from(if depth.is_multiple_of(2) { byte >> 4 } else { byte & 0xf })
}

/// How many nibbles two keys share at their start.
#[inline]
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

/// A node as its parent's RLP has it: its hash as a string, or its own RLP if that is shorter.
///
/// A hash lies at the start, as it was stored: a copy that straddles a recent store stalls.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Reference {
    bytes: [u8; 32],
    /// What it takes in its parent.
    length: u8,
}

const HASH_CODE: u8 = EMPTY_STRING_CODE + 32;
const HASH_LENGTH: u8 = 33;

impl Reference {
    /// Stands in until a new node is hashed.
    pub const BLANK: Self = Self { bytes: [0; 32], length: 0 };

    pub const BYTES: usize = 33;

    pub fn from_bytes([bytes @ .., length]: &[u8; Self::BYTES]) -> Self {
        Self { bytes: *bytes, length: *length }
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        B256::new(self.bytes).concat_const([self.length].into()).0
    }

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

    #[inline]
    fn new(rlp: &[u8], hash: impl FnOnce() -> B256) -> Self {
        match rlp.len() {
            ..32 => Self::short(rlp),
            _ => Self { bytes: hash().0, length: HASH_LENGTH },
        }
    }

    #[cold]
    fn short(rlp: &[u8]) -> Self {
        Self { bytes: B256::right_padding_from(rlp).0, length: rlp.len() as u8 }
    }

    /// The reference to this branch from the start of `path`, which leads to it.
    #[inline]
    pub fn behind(self, path: &Path) -> Self {
        if path.nibbles.is_empty() {
            self
        } else {
            Self::to(|out| path.encode_extension(&self, out))
        }
    }

    pub fn is_blank(&self) -> bool {
        self.length == 0
    }

    /// The trie's root, if this refers to its top node, which is hashed however short it is.
    pub fn root(&self) -> B256 {
        match self.length {
            HASH_LENGTH => self.bytes.into(),
            _ => keccak256(&self.bytes[..self.length()]),
        }
    }

    fn length(&self) -> usize {
        self.length.into()
    }

    /// Fills the start of `out`.
    #[inline]
    fn write(&self, out: &mut [u8]) {
        if self.length == HASH_LENGTH {
            out[0] = HASH_CODE;
            // A copy of a known size needs no call.
            out[1..33].copy_from_slice(&self.bytes);
        } else {
            out[..self.length()].copy_from_slice(&self.bytes[..self.length()]);
        }
    }
}

/// Appends `len` empty strings, to be written over.
#[inline]
fn make_room(len: usize, out: &mut Vec<u8>) -> &mut [u8] {
    let start = out.len();
    out.resize(start + len, EMPTY_STRING_CODE);
    &mut out[start..]
}

/// A run of a key's nibbles.
pub(crate) struct Path<'a> {
    pub key: &'a [u8],
    pub nibbles: Range<usize>,
}

impl Path<'_> {
    /// Writes a leaf at the end of this path, which runs to the end of its key.
    #[inline]
    pub fn encode_leaf(&self, value: &[u8], out: &mut Vec<u8>) {
        encode_header(EMPTY_LIST_CODE, self.length() + value.length(), out);
        let mut rest = self.encode_flags(0x20, out);
        out.extend_from_slice(&self.key[rest.next().map_or(self.key.len(), |at| at / 2)..]);
        encode_string(value, out);
    }

    pub fn encode_extension(&self, branch: &Reference, out: &mut Vec<u8>) {
        encode_header(EMPTY_LIST_CODE, self.length() + branch.length(), out);
        for at in self.encode_flags(0x00, out).step_by(2) {
            out.push((nibble(self.key, at) << 4 | nibble(self.key, at + 1)) as u8);
        }
        branch.write(make_room(branch.length(), out));
    }

    /// Starts the hex-prefix string, and returns the even run of nibbles that is left to write.
    #[inline]
    fn encode_flags(&self, flags: u8, out: &mut Vec<u8>) -> Range<usize> {
        let Range { start, end } = self.nibbles;
        if self.nibbles.len() > 1 {
            encode_header(EMPTY_STRING_CODE, 1 + self.nibbles.len() / 2, out);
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

/// `children` are the occupied slots, in order.
pub(crate) fn encode_branch<'a>(
    children: impl Iterator<Item = (usize, &'a Reference)> + Clone,
    value: &[u8],
    out: &mut Vec<u8>,
) {
    let length = 16 + children.clone().map(|(_, child)| child.length() - 1).sum::<usize>();
    encode_header(EMPTY_LIST_CODE, length + value.length(), out);
    let (slots, mut extra) = (make_room(length, out), 0);
    for (slot, child) in children {
        child.write(&mut slots[slot + extra..]);
        extra += child.length() - 1;
    }
    encode_string(value, out);
}

/// alloy's encoders write through a trait object, which cost more than hashing the node.
#[inline]
fn encode_header(code: u8, len: usize, out: &mut Vec<u8>) {
    match len {
        ..56 => out.push(code + len as u8),
        56..256 => out.extend_from_slice(&[code + 56, len as u8]),
        _ => {
            let digits = &len.to_be_bytes()[len.leading_zeros() as usize / 8..];
            out.push(code + 55 + digits.len() as u8);
            digits.iter().for_each(|digit| out.push(*digit));
        }
    }
}

#[inline]
fn encode_string(bytes: &[u8], out: &mut Vec<u8>) {
    if !matches!(bytes, [..EMPTY_STRING_CODE]) {
        encode_header(EMPTY_STRING_CODE, bytes.len(), out);
    }
    out.extend_from_slice(bytes);
}
