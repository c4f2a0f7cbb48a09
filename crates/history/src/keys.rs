//! What the index maps, and to what.

use alloy_primitives::B256;
use kestrel_protocol::{BlockHash, LegKind, TxHash};
use serde::{Deserialize, Serialize};

/// The bits of an entry that hold an outcome's index. The other 36 hold its block's number.
const INDEX_BITS: u32 = 28;

/// A key's 8 bytes and a place's, in that order. Entries sort by key, and then best first.
pub(crate) type Entry = u128;

/// The highest bit of the index marks the entry of a transaction that its block's manifest
/// [commits to](kestrel_protocol::hashes). No block has so many outcomes as to need that bit.
pub(crate) const DIGESTED: Entry = 1 << (INDEX_BITS - 1);

/// A marked entry's key and block. One whose place is inverted seems to be in a block past any chain's end.
pub(crate) fn digested(entry: Entry) -> Option<(u64, u64)> {
    (entry & DIGESTED != 0).then_some(((entry >> 64) as u64, entry as u64 >> INDEX_BITS))
}

/// Where an outcome lies: its block, and its index among that block's outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub number: u64,
    pub index: u32,
}

/// The first 8 bytes of a hash. Two things may share a key, so a reader checks what it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key {
    prefix: u64,
    prefers_latest: bool,
}

impl Key {
    /// Leads to a transaction's earliest outcome.
    pub fn tx(hash: TxHash) -> Self {
        Self::of(&hash.0)
    }

    /// Leads to index 0 of a block.
    pub fn block(hash: BlockHash) -> Self {
        Self::of(&hash.0)
    }

    /// Leads to the outcome that settled a leg.
    pub fn settled(kind: LegKind, id: B256) -> Self {
        Self::of_leg(b"settled", kind, id)
    }

    /// Leads to the latest outcome that asked for a leg, and did not settle it.
    pub fn asked(kind: LegKind, id: B256) -> Self {
        Self { prefers_latest: true, ..Self::of_leg(b"asked", kind, id) }
    }

    /// Anybody can ask for any ID, so it is hashed, or one could be given another's key.
    fn of_leg(label: &[u8], kind: LegKind, id: B256) -> Self {
        let mut hasher = blake3::Hasher::new();
        Self::of(hasher.update(label).update(&[kind as u8]).update(&id.0).finalize().as_bytes())
    }

    fn of(hash: &[u8; 32]) -> Self {
        let prefix = u64::from_be_bytes(*hash.first_chunk().expect("a hash has 8 bytes"));
        Self { prefix, prefers_latest: false }
    }

    pub(crate) fn least_entry(self) -> Entry {
        Entry::from(self.prefix) << 64
    }

    pub(crate) fn entry(self, Place { number, index }: Place) -> Entry {
        assert!(Entry::from(index) < DIGESTED && number >> (64 - INDEX_BITS) == 0);
        self.least_entry() | Entry::from(self.order(number << INDEX_BITS | u64::from(index)))
    }

    /// The place in `entry`, if that is one of this key's.
    pub(crate) fn place(self, entry: Entry) -> Option<Place> {
        let value = self.order(entry as u64);
        let (number, index) = (value >> INDEX_BITS, (value % DIGESTED as u64) as u32);
        ((entry >> 64) as u64 == self.prefix).then_some(Place { number, index })
    }

    fn order(self, value: u64) -> u64 {
        if self.prefers_latest { !value } else { value }
    }
}
