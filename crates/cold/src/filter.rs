//! A blocked Bloom filter over a part's keys. A lookup reads one block, and about one in a thousand
//! of the keys that are absent passes.

use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::format::{CHECKSUM_BYTES, ObjectRange};

pub const BLOCK_BYTES: usize = 128;
const CONTENT_BYTES: usize = BLOCK_BYTES - CHECKSUM_BYTES;
/// That is 16 bits for each.
const KEYS_PER_BLOCK: usize = CONTENT_BYTES / 2;
const BITS_SET_PER_KEY: usize = 8;

#[derive(Clone, Copy)]
pub struct KeyHash(u128);

impl KeyHash {
    /// The run's ID is not public, so nobody can choose keys that pass.
    pub fn new(id: u64, key: &[u8]) -> Self {
        Self(xxh3_128_with_seed(key, id))
    }

    fn block(self, blocks: usize) -> usize {
        ((u64::from(self.0 as u32) * blocks as u64) >> 32) as usize
    }

    /// Each as a byte of the block, and a mask.
    fn bits(self) -> impl Iterator<Item = (usize, u8)> {
        let mut rest = self.0 >> 32;
        (0..BITS_SET_PER_KEY).map(move |_| {
            let bit = ((rest as usize & 0xfff) * 8 * CONTENT_BYTES) >> 12;
            rest >>= 12;
            (bit / 8, 1 << (bit % 8))
        })
    }

    /// The block of `filter` that judges this key.
    pub fn span_in(self, filter: ObjectRange) -> ObjectRange {
        let before = self.block(filter.len as usize / BLOCK_BYTES) * BLOCK_BYTES;
        ObjectRange { offset: filter.offset + before as u32, len: BLOCK_BYTES as u32, ..filter }
    }

    pub fn passes(self, block: &[u8]) -> bool {
        self.bits().all(|(byte, mask)| block[byte] & mask != 0)
    }
}

/// Appends the filter of these keys to the object with this number.
pub fn push(id: u64, (number, object): (u32, &mut Vec<u8>), keys: &[KeyHash]) -> ObjectRange {
    let (count, offset) = (keys.len().div_ceil(KEYS_PER_BLOCK), object.len() as u32);
    let mut blocks = vec![[0; CONTENT_BYTES]; count];
    for key in keys {
        key.bits().for_each(|(byte, mask)| blocks[key.block(count)][byte] |= mask);
    }
    blocks.iter().for_each(|block| _ = ObjectRange::push(id, (number, object), block));
    ObjectRange { object: number, offset, len: (count * BLOCK_BYTES) as u32 }
}
