//! Another node's index, which tells a new node that a hash is in no old block. It is read in the
//! archive, or with none it is copied to this disk.
//!
//! A manifest's [digest](kestrel_protocol::hashes) covers the keys of all transactions, so one pass
//! over a part shows that it lacks none. Nothing vouches for the places or for the other keys. So a
//! borrowed part can only rule a hash out, and never gives an answer.

use std::{collections::BTreeMap, fs, ops::RangeInclusive};

use alloy_primitives::{B256, map::HashMap};
use futures::future::try_join_all;
use kestrel_protocol::{TxHash, hashes::BlockDigest};

use crate::{
    History, HistoryError, Key, Part, Reach,
    error::Result,
    keys::digested,
    storage::{Hash, open_local, read_range},
    tree::{Builder, KEY_BYTES, PACK_BYTES, Packs},
};

/// Every copy has this ID, so that none shares a folder with a part of this node's own.
const COPY: Hash = [0; 32];

impl Part {
    pub const PACK_BYTES: usize = PACK_BYTES;

    /// The objects that hold its keys.
    pub fn key_packs(&self) -> RangeInclusive<u32> {
        0..=self.keys.page.pack
    }

    /// The part that reads what [`History::copy_pack`] has stored.
    pub fn as_copied(&self) -> Self {
        let mut copy = self.clone();
        copy.id = COPY;
        copy
    }
}

impl History {
    /// The parts that another node can read in the archive, or with none can copy from this one.
    pub fn lent_parts(&self) -> Vec<Part> {
        let contents = self.contents();
        let parts = contents.prefix().iter().filter(|part| {
            self.storage.remote.is_none()
                || (part.blocks.end <= contents.archived_below
                    && !contents.unarchived.contains(&part.id))
        });
        parts.map(|part| Part::clone(part)).collect()
    }

    /// Up to `most` bytes of one of a part's objects on this disk. Their receiver checks them.
    pub fn read_pack(&self, part: &Part, pack: u32, offset: u32, most: usize) -> Result<Vec<u8>> {
        let (object, start) = (part.object(&self.storage, pack), u64::from(offset));
        let file = open_local(&object)?;
        let end = file.metadata()?.len().clamp(start, start + most as u64);
        read_range(&file, start..end)?.ok_or(HistoryError::Damaged(object.name))
    }

    /// Stores an object of another node's part, until [`Self::remove_copies`] or the next start.
    pub fn copy_pack(&self, part: &Part, pack: u32, bytes: &[u8]) -> Result<()> {
        let _changes = self.changes()?;
        Ok(self.storage.write(&part.as_copied().object(&self.storage, pack).path, bytes)?)
    }

    pub fn remove_copies(&self, kept: &[Part]) -> Result<()> {
        let (_changes, folder) = (self.changes()?, &self.storage.folder);
        for entry in fs::read_dir(folder.join("index"))? {
            let path = entry?.path();
            if path.to_string_lossy().ends_with(&*blake3::Hash::from(COPY).to_hex())
                && kept.iter().all(|part| folder.join(part.name()) != path)
            {
                fs::remove_dir_all(path)?;
            }
        }
        Ok(())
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

    /// The block that these parts name for each outcome that may be this transaction's. The digests
    /// vouch for how many those are, and not for their numbers.
    pub fn outcomes_listed(&self, parts: &[Part], hash: TxHash, reach: Reach) -> Result<Vec<u64>> {
        let key = Key::tx(hash);
        let list = async |part: &Part| {
            let (mut least, mut numbers) = (Some(key.least_entry()), Vec::new());
            while let Some(from) = least
                && let Some(entry) = part.ceiling(&self.storage, from, reach).await?
                && key.place(entry).is_some()
            {
                numbers.extend(digested(entry).map(|(_, number)| number));
                least = entry.checked_add(1);
            }
            Ok::<_, HistoryError>(numbers)
        };
        Ok(reach.wait(try_join_all(parts.iter().map(list)))?.concat())
    }
}
