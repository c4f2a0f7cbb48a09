//! Which parts and blocks the history consists of, and how that is kept.
//!
//! The catalog is the root of all trust, so a node takes one from the archive only if it wrote it
//! itself, which a keyed hash shows. Another node's could leave transactions out.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use kestrel_protocol::BlockHash;
use serde::{Deserialize, Serialize};

use crate::{
    Changes, History, HistoryError, Part, Reach, Setup, StoredBlock, Times,
    block::BlockKeys,
    error::Result,
    part::FAN_OUT,
    storage::{Hash, Object, Storage},
};

pub(crate) const FORMAT_VERSION: u32 = 2;
pub(crate) const FILE: &str = "catalog";
/// Far more than the parts of any chain take.
const MOST_BYTES: u64 = 16 << 20;
/// The blocks whose keys stay in memory, for wallets that ask for a receipt as soon as there is one.
/// The end of a stall commits many at once, so there are up to the most, while they have so few entries.
const LEAST_RECENT_BLOCKS: usize = 8;
const MOST_RECENT_BLOCKS: usize = 128;
const RECENT_ENTRIES: usize = 1 << 20;

#[derive(Clone, Default)]
pub(crate) struct Contents {
    /// In order, and with no overlap.
    pub parts: Vec<Arc<Part>>,
    /// The blocks that no part covers yet.
    pub loose: BTreeMap<u64, Arc<BlockKeys>>,
    /// The last blocks that were stored, the newest first.
    pub recent: VecDeque<Arc<BlockKeys>>,
    /// The archive has had every block below this.
    pub archived_below: u64,
    /// The IDs of the parts that were made on this disk, and that the archive may lack.
    pub unarchived: Vec<Hash>,
    pub complete_below: u64,
    pub is_one_chain: bool,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Catalog {
    pub parts: Vec<Arc<Part>>,
    pub archived_below: u64,
    pub scrubbed_to: u64,
    /// See [`History::is_one_chain`]. It follows the rest, and release 0.2.0 did not write it.
    #[serde(skip)]
    pub is_one_chain: bool,
    /// See [`Contents::unarchived`]. It comes last, and release 0.2.0 did not write it either.
    #[serde(skip)]
    pub unarchived: Vec<Hash>,
}

/// What a node last recorded in the archive.
#[derive(Default)]
pub struct Recalled {
    /// From block 0 on.
    pub parts: Vec<Part>,
    /// Whether the last of their blocks vouches for the rest.
    pub is_one_chain: bool,
}

impl Recalled {
    pub(crate) fn read(storage: &Storage, setup: &Setup) -> Result<Self> {
        let Some(remote) = &storage.remote else { return Ok(Self::default()) };
        let sealed =
            Reach::Archive.wait(remote.fetch(&setup.archived_catalog_name(), MOST_BYTES))?;
        let Some(sealed) = sealed else { return Ok(Self::default()) };
        let catalog = Catalog::unseal(&sealed, &setup.secret)?.unwrap_or_else(|| {
            tracing::warn!("this node's catalog in the archive is damaged, or is not its own");
            Catalog::default()
        });
        let parts = catalog.parts.into_iter().map(Arc::unwrap_or_clone).collect();
        Ok(Self { parts, is_one_chain: catalog.is_one_chain })
    }
}

impl Setup {
    pub(crate) fn archived_catalog_name(&self) -> String {
        format!("catalogs/{}", self.node)
    }
}

impl Catalog {
    pub fn seal(&self, key: &Hash) -> Result<Vec<u8>> {
        let bytes =
            postcard::to_stdvec(&(FORMAT_VERSION, self, self.is_one_chain, &self.unarchived))?;
        Ok([&bytes[..], blake3::keyed_hash(key, &bytes).as_bytes()].concat())
    }

    /// `None` if it is damaged, or was sealed with another key.
    pub fn unseal(sealed: &[u8], key: &Hash) -> Result<Option<Self>> {
        let is_true = |(bytes, mac): &(&[u8], &Hash)| blake3::keyed_hash(key, bytes) == **mac;
        let Some((bytes, _)) = sealed.split_last_chunk().filter(is_true) else { return Ok(None) };
        match postcard::take_from_bytes(bytes)? {
            (FORMAT_VERSION, rest) => {
                let (catalog, added) = postcard::take_from_bytes(rest)?;
                let (is_one_chain, unarchived) = match added {
                    [] | [_] => (added == [1], Vec::new()),
                    _ => postcard::from_bytes(added)?,
                };
                Ok(Some(Self { is_one_chain, unarchived, ..catalog }))
            }
            (other, _) => Err(HistoryError::Version(other)),
        }
    }
}

impl Contents {
    pub fn part_with(&self, number: u64) -> Option<&Arc<Part>> {
        let part = self.parts.get(self.parts.partition_point(|part| part.blocks.end <= number));
        part.filter(|part| part.blocks.contains(&number))
    }

    pub fn contains(&self, number: u64) -> bool {
        self.loose.contains_key(&number) || self.part_with(number).is_some()
    }

    pub fn known_hash(&self, number: u64) -> Option<BlockHash> {
        let ending = self.part_with(number).filter(|part| part.blocks.end == number + 1);
        let loose = self.loose.get(&number).map(|block| block.tail.block_hash);
        loose.or(ending.map(|part| part.last_hash))
    }

    pub fn last(&self) -> Option<u64> {
        self.loose.keys().last().copied().max(self.parts.last().map(|part| part.blocks.end - 1))
    }

    /// The timestamp of the last block. The window is measured from it, and so needs no clock.
    pub fn now(&self) -> u64 {
        let loose = self.loose.values().last().map(|block| block.tail.timestamp);
        loose.max(self.parts.last().map(|part| part.last_timestamp)).unwrap_or(0)
    }

    /// The parts from block 0 on, as far as they leave no gap.
    pub fn prefix(&self) -> &[Arc<Part>] {
        let mut end = 0;
        let follows =
            |part: &&Arc<Part>| std::mem::replace(&mut end, part.blocks.end) == part.blocks.start;
        &self.parts[..self.parts.iter().take_while(follows).count()]
    }

    /// Adds a part in place of all that it covers, and returns the parts that are left out.
    /// Ranges are aligned, so of two that overlap one covers the other.
    pub fn insert(&mut self, part: Arc<Part>) -> Vec<Arc<Part>> {
        if self.parts.iter().any(|other| other.covers(&part)) {
            return vec![part];
        }
        self.loose.retain(|number, _| !part.blocks.contains(number));
        let covered = self.parts.extract_if(.., |other| part.covers(other)).collect();
        let at = self.parts.partition_point(|other| other.blocks.start < part.blocks.start);
        self.parts.insert(at, part);
        covered
    }

    /// As [`Self::insert`], for a part that has been written to this disk.
    pub fn insert_local(&mut self, part: Arc<Part>) -> Vec<Arc<Part>> {
        self.unarchived.push(part.id);
        self.insert(part)
    }

    fn forget_old_keys(&mut self) {
        let mut entries = 0;
        let fits = |block: &&Arc<BlockKeys>| {
            entries += block.entries.len();
            entries <= RECENT_ENTRIES
        };
        let kept = self.recent.iter().take_while(fits).count();
        self.recent.truncate(kept.clamp(LEAST_RECENT_BLOCKS, MOST_RECENT_BLOCKS));
    }

    fn close_gap(&mut self) {
        while self.contains(self.complete_below) {
            let part = self.part_with(self.complete_below);
            self.complete_below = part.map_or(self.complete_below + 1, |part| part.blocks.end);
        }
    }
}

impl History {
    /// Changes the contents. Readers see a change of the catalog only once it is synced.
    pub(crate) fn update(
        &self,
        changes: &mut Changes,
        change: impl FnOnce(&mut Contents) -> Vec<Arc<Part>>,
    ) -> Result<()> {
        let old = self.contents();
        let mut new = Contents::clone(&old);
        let retired = change(&mut new);
        new.close_gap();
        new.unarchived.retain(|id| new.parts.iter().any(|part| part.id == *id));
        if (&new.parts, new.archived_below, new.is_one_chain, &new.unarchived)
            != (&old.parts, old.archived_below, old.is_one_chain, &old.unarchived)
        {
            let (parts, archived_below) = (new.parts.clone(), new.archived_below);
            let (scrubbed_to, is_one_chain) = (self.scrubbed_to.load(Relaxed), new.is_one_chain);
            let unarchived = new.unarchived.clone();
            let sealed = Catalog { parts, archived_below, scrubbed_to, is_one_chain, unarchived }
                .seal(&self.setup.chain.0)?;
            self.storage.write(&self.storage.folder.join(FILE), &sealed)?;
        }
        metrics::gauge!("kestrel_rpc_history_parts").set(new.parts.len() as f64);
        *self.contents.write() = Arc::new(new);
        changes.retired.extend(retired);
        Ok(())
    }

    /// Takes in a block whose file is synced. The last of its run makes a part, so that the keys in
    /// memory stay few whatever becomes of the merges.
    pub(crate) fn add_block(&self, changes: &mut Changes, block: BlockKeys) -> Result<()> {
        let (number, block) = (block.tail.record.number, Arc::new(block));
        self.update(changes, |contents| {
            contents.loose.insert(number, block.clone());
            let at = contents.recent.partition_point(|other| other.tail.record.number > number);
            contents.recent.insert(at, block);
            contents.forget_old_keys();
            Vec::new()
        })?;
        let first = number - number % FAN_OUT;
        let contents = self.contents();
        let run =
            Vec::from_iter(contents.loose.range(first..first + FAN_OUT).map(|it| it.1.clone()));
        if run.len() as u64 == FAN_OUT {
            let store =
                |object: Object, _, bytes: Bytes| Ok(self.storage.write(&object.path, &bytes)?);
            let part = Part::of_blocks(&self.storage, &run, &store)?;
            self.update(changes, |contents| contents.insert_local(Arc::new(part)))?;
        }
        Ok(())
    }

    /// Whether each stored block is known to be an ancestor of the last. Whoever stores blocks
    /// keeps it so, once it is [marked](Self::mark_one_chain).
    pub fn is_one_chain(&self) -> bool {
        self.contents.read().is_one_chain
    }

    pub fn mark_one_chain(&self) -> Result<()> {
        self.update(&mut *self.changes()?, |contents| {
            contents.is_one_chain = true;
            Vec::new()
        })
    }

    /// A restore or a forced recovery may have undone some of these blocks, so check them before
    /// you [adopt](Self::adopt) them.
    pub fn recall(&self) -> Result<Recalled> {
        Recalled::read(&self.storage, &self.setup)
    }

    pub fn has_part(&self, part: &Part) -> bool {
        self.contents.read().parts.iter().any(|own| own.id == part.id)
    }

    /// The hash of one of a recalled part's blocks. It waits for the archive.
    pub fn hash_in(&self, part: &Part, number: u64) -> Result<BlockHash> {
        let (storage, reach) = (&self.storage, Reach::Archive);
        let record = reach.wait(part.record(storage, number, reach))?;
        let block = reach.wait(StoredBlock::read(storage, record, Times::default(), reach))?;
        Ok(block.summary.header.hash())
    }

    /// The parts that `part` was merged from, as far as the archive has them. One that was merged
    /// as soon as it was made has never been there.
    pub fn children(&self, part: &Part) -> Result<Vec<Part>> {
        let Some(remote) = &self.storage.remote else { return Ok(Vec::new()) };
        let mut found = Vec::new();
        let gathered = part.read_outline(&self.storage).and_then(|outline| {
            for child in outline.children {
                for (object, whole) in child.objects(&self.storage)? {
                    if !Reach::Archive.wait(remote.has(&object.name, whole))? {
                        return Ok(());
                    }
                }
                found.push(child);
            }
            Ok(())
        });
        match gathered {
            Err(HistoryError::Archive(error)) if error.is_loss() => Ok(found),
            gathered => gathered.map(|()| found),
        }
    }

    /// Takes in recalled parts, whose blocks are all committed. Only from then on does this node
    /// replace its catalog in the archive.
    pub fn adopt(&self, parts: Vec<Part>) -> Result<()> {
        let mut changes = self.changes()?;
        self.update(&mut changes, |contents| {
            let end = parts.last().map_or(0, |last| last.blocks.end);
            contents.archived_below = contents.archived_below.max(end);
            parts.into_iter().flat_map(|part| contents.insert(Arc::new(part))).collect()
        })?;
        changes.has_recalled = true;
        Ok(())
    }
}
