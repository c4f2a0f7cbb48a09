//! Another node's index in the archive, which tells a new node that a hash is in no old block.
//!
//! A manifest's [digest](kestrel_protocol::hashes) covers the keys of all transactions, so one pass
//! over a part shows that it lacks none. Nothing vouches for the places or for the other keys. So a
//! borrowed part can only rule a hash out, and never gives an answer.

use std::collections::BTreeMap;

use alloy_primitives::{B256, map::HashMap};
use futures::future::try_join_all;
use kestrel_protocol::{TxHash, hashes::BlockDigest};

use crate::{
    History, Key, Part, Reach,
    error::Result,
    keys::digested,
    tree::{Builder, KEY_BYTES, Packs},
};

impl History {
    /// The parts that another node can read in the archive.
    pub fn archived_parts(&self) -> Vec<Part> {
        let contents = self.contents();
        let parts = contents.prefix().iter().filter(|part| {
            part.blocks.end <= contents.archived_below && !contents.unarchived.contains(&part.id)
        });
        parts.map(|part| Part::clone(part)).collect()
    }

    /// Reads all the keys of a part that nobody vouches for, and gives the digest to which they lead
    /// from `before`. `None` if a search could miss one of them. It waits for the archive.
    pub fn digest_after(&self, part: &Part, before: B256) -> Result<Option<B256>> {
        let tree = part.keys(&self.storage, Reach::Archive);
        let (root, mut discarded) = (tree.root, Packs::new(&|_, _| Ok(())));
        // The pages above the leaves are true if they come out the same when they are made again.
        let mut again = Builder::new(&mut discarded, KEY_BYTES);
        let (mut blocks, mut last) = (HashMap::<u64, BlockDigest>::default(), None);
        for leaf in tree.leaves() {
            for bytes in leaf?.as_chunks().0 {
                let entry = u128::from_be_bytes(*bytes);
                if last.replace(entry) >= Some(entry) {
                    return Ok(None);
                }
                again.push(bytes)?;
                if let Some((prefix, number)) =
                    digested(entry).filter(|it| part.blocks.contains(&it.1))
                {
                    blocks.entry(number).or_default().push(prefix);
                }
            }
        }
        let after =
            BTreeMap::from_iter(&blocks).values().fold(before, |parent, it| it.after(parent));
        Ok((again.finish()? == root).then_some(after))
    }

    /// Whether any of these parts has an entry that may be for this transaction.
    pub fn may_have(&self, parts: &[Part], hash: TxHash, reach: Reach) -> Result<bool> {
        let key = Key::tx(hash);
        let searches =
            parts.iter().map(|part| part.ceiling(&self.storage, key.least_entry(), reach));
        let found = reach.wait(try_join_all(searches))?;
        Ok(found.into_iter().flatten().any(|entry| key.place(entry).is_some()))
    }
}
