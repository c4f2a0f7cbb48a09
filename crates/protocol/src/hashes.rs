//! A manifest's `hashes`: a running digest of the transactions that have had an outcome.
//!
//! It covers only the first 8 bytes of each hash, sorted within each block, because an rpc node's
//! index has them in that form. A new node can therefore check that another node's index leaves out no
//! transaction, without reading any block.

use alloy_primitives::B256;

use crate::TxHash;

/// These and the digest before them fill one block of BLAKE3.
const GROUP: usize = 4;

pub fn prefix(hash: TxHash) -> u64 {
    u64::from_be_bytes(hash.as_chunks().0[0])
}

/// The digest of one block's prefixes. It is small, since a check keeps one for each of millions of blocks.
#[derive(Clone, Default)]
pub struct BlockDigest {
    digest: B256,
    count: u64,
    group: [[u8; 8]; GROUP],
}

impl BlockDigest {
    pub fn of(hashes: impl Iterator<Item = TxHash>) -> Self {
        let (mut prefixes, mut digest) = (Vec::from_iter(hashes.map(prefix)), Self::default());
        prefixes.sort_unstable();
        prefixes.into_iter().for_each(|prefix| digest.push(prefix));
        digest
    }

    /// Takes the block's prefixes in ascending order.
    pub fn push(&mut self, prefix: u64) {
        self.group[self.count as usize % GROUP] = prefix.to_be_bytes();
        self.count += 1;
        if (self.count as usize).is_multiple_of(GROUP) {
            let mut both = [self.digest.0; 2];
            both[1].copy_from_slice(self.group.as_flattened());
            self.digest = B256::new(blake3::hash(both.as_flattened()).into());
        }
    }

    /// The block's `hashes`, given its parent's. A block with no outcome leaves it as it was.
    pub fn after(&self, parent: B256) -> B256 {
        if self.count == 0 {
            return parent;
        }
        let mut hasher = blake3::Hasher::new_keyed(&parent.0);
        hasher.update(&self.count.to_be_bytes()).update(&self.digest.0);
        hasher.update(self.group[..self.count as usize % GROUP].as_flattened());
        B256::new(hasher.finalize().into())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_digest_depends_on_every_hash_and_on_the_parent_but_not_on_the_order() {
        let of = |bytes: &[u8]| BlockDigest::of(bytes.iter().map(|it| B256::repeat_byte(*it)));
        assert_eq!(of(&[1, 2, 3, 4, 5]).after(B256::ZERO), of(&[5, 3, 1, 2, 4]).after(B256::ZERO));
        let mut digests = BTreeSet::new();
        for (subset, parent) in (0..512).flat_map(|subset| [(subset, 0), (subset, 1)]) {
            let bytes = Vec::from_iter((0..9).filter(|bit| subset & (1 << bit) != 0));
            assert!(digests.insert(of(&bytes).after(B256::repeat_byte(parent))));
        }
    }
}
