//! A part of the index: the keys of an aligned range of blocks, and where each of those blocks is.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use kestrel_protocol::BlockHash;
use serde::{Deserialize, Serialize};

use crate::{
    HistoryError, Reach,
    block::{BlockKeys, Record},
    error::Result,
    keys::Entry,
    storage::{Hash, Object, Page, Storage, hash},
    tree::{Builder, KEY_BYTES, Packs, Root, Tree, key_of},
};

/// The blocks in the smallest part, and the parts that are merged into one.
pub(crate) const FAN_OUT: u64 = 8;

/// Stores one of a new part's objects, which is the whole of this page.
pub(crate) type Store<'a> = &'a dyn Fn(Object, Page, Bytes) -> Result<()>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub blocks: Range<u64>,
    pub last_hash: BlockHash,
    pub(crate) last_timestamp: u64,
    /// A hash of what it was made from, which determines every byte of it.
    pub(crate) id: Hash,
    pub(crate) keys: Root,
    records: Root,
    /// Its last object, which holds its [`Outline`].
    pub(crate) outline: Page,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Outline {
    /// Each of its other objects, whole.
    pub packs: Vec<Page>,
    /// What it was merged from. After a restore, some of these are still true.
    pub children: Vec<Part>,
}

/// What a part is made from.
struct Inputs<'a> {
    blocks: Range<u64>,
    last_hash: BlockHash,
    last_timestamp: u64,
    id: Hash,
    /// Each gives sorted entries, some at a time.
    keys: Vec<Box<dyn Iterator<Item = Result<Vec<Entry>>> + 'a>>,
    records: Box<dyn Iterator<Item = Result<Bytes>> + 'a>,
    children: Vec<Part>,
}

impl Part {
    pub(crate) fn of_blocks(
        storage: &Storage,
        blocks: &[Arc<BlockKeys>],
        store: Store,
    ) -> Result<Self> {
        let records: Vec<u8> = blocks.iter().flat_map(|it| it.tail.record.to_bytes()).collect();
        let (first, last) = (blocks[0].tail, blocks[blocks.len() - 1].tail);
        let keys = blocks.iter().map(|block| {
            Box::new(block.entries.chunks(1_024).map(|entries| Ok(entries.to_vec()))) as _
        });
        let inputs = Inputs {
            blocks: first.record.number..last.record.number + 1,
            last_hash: last.block_hash,
            last_timestamp: last.timestamp,
            id: hash(&records),
            keys: keys.collect(),
            records: Box::new([Ok(records.into())].into_iter()),
            children: Vec::new(),
        };
        inputs.write(storage, store)
    }

    /// Merges consecutive parts in one pass, with a few megabytes of each in memory.
    pub(crate) fn merged(
        storage: &Storage,
        parts: &[Arc<Self>],
        reach: Reach,
        store: Store,
    ) -> Result<Self> {
        let last = &parts[parts.len() - 1];
        let entries = |leaf: Result<Bytes>| Ok(leaf?.chunks(KEY_BYTES).map(key_of).collect());
        let keys = parts.iter().map(|part| part.keys(storage, reach));
        let records = parts.iter().map(|part| part.records(storage, reach));
        let inputs = Inputs {
            blocks: parts[0].blocks.start..last.blocks.end,
            last_hash: last.last_hash,
            last_timestamp: last.last_timestamp,
            id: hash(parts.iter().map(|part| part.id).collect::<Vec<_>>().as_flattened()),
            keys: keys.map(|tree| Box::new(tree.leaves().map(entries)) as _).collect(),
            records: Box::new(records.flat_map(Tree::leaves)),
            children: parts.iter().map(|part| Self::clone(part)).collect(),
        };
        inputs.write(storage, store)
    }

    pub(crate) fn len(&self) -> u64 {
        self.blocks.end - self.blocks.start
    }

    pub(crate) fn covers(&self, other: &Self) -> bool {
        self.blocks.start <= other.blocks.start && other.blocks.end <= self.blocks.end
    }

    /// Its folder, on this disk and in the archive.
    pub(crate) fn name(&self) -> String {
        name(&self.blocks, self.id)
    }

    pub(crate) fn is_local(&self, storage: &Storage) -> bool {
        storage.folder.join(self.name()).exists()
    }

    pub(crate) fn object(&self, storage: &Storage, pack: u32) -> Object {
        object(storage, &self.name(), pack)
    }

    fn tree<'a>(
        &'a self,
        storage: &'a Storage,
        root: Root,
        width: usize,
        reach: Reach,
    ) -> Tree<'a, impl Fn(u32) -> Object> {
        Tree { storage, locate: move |pack| self.object(storage, pack), root, width, reach }
    }

    pub(crate) fn keys<'a>(
        &'a self,
        storage: &'a Storage,
        reach: Reach,
    ) -> Tree<'a, impl Fn(u32) -> Object> {
        self.tree(storage, self.keys, KEY_BYTES, reach)
    }

    fn records<'a>(
        &'a self,
        storage: &'a Storage,
        reach: Reach,
    ) -> Tree<'a, impl Fn(u32) -> Object> {
        self.tree(storage, self.records, Record::BYTES, reach)
    }

    /// The first entry that is `least` or more.
    pub(crate) async fn ceiling(
        &self,
        storage: &Storage,
        least: Entry,
        reach: Reach,
    ) -> Result<Option<Entry>> {
        let found = self.keys(storage, reach).ceiling(least).await?;
        Ok(found.map(|record| key_of(&record)))
    }

    /// `number` is one of its blocks.
    pub(crate) async fn record(
        &self,
        storage: &Storage,
        number: u64,
        reach: Reach,
    ) -> Result<Record> {
        let found = self.records(storage, reach).ceiling(number.into()).await?;
        found.map(|bytes| Record::parse(&bytes)).ok_or(HistoryError::Missing(number))
    }

    pub(crate) fn read_outline(&self, storage: &Storage) -> Result<Outline> {
        let (object, reach) = (self.object(storage, self.outline.pack), Reach::Archive);
        Ok(postcard::from_bytes(&reach.wait(storage.page(object, self.outline, reach))?)?)
    }

    /// Every object of it, whole.
    pub(crate) fn objects(&self, storage: &Storage) -> Result<Vec<(Object, Page)>> {
        let wholes = self.read_outline(storage)?.packs.into_iter().chain([self.outline]);
        Ok(wholes.map(|whole| (self.object(storage, whole.pack), whole)).collect())
    }
}

fn name(blocks: &Range<u64>, id: Hash) -> String {
    format!("index/{:012}-{:012}-{}", blocks.start, blocks.end, blake3::Hash::from(id))
}

fn object(storage: &Storage, part: &str, pack: u32) -> Object {
    let name = format!("{part}/{pack:06}");
    Object { path: storage.folder.join(&name), name }
}

impl Inputs<'_> {
    fn write(self, storage: &Storage, store: Store) -> Result<Part> {
        let Self { blocks, last_hash, last_timestamp, id, keys, records, children } = self;
        let name = name(&blocks, id);
        let store = |whole: Page, bytes| store(object(storage, &name, whole.pack), whole, bytes);
        let mut packs = Packs::new(&store);

        let mut tree = Builder::new(&mut packs, KEY_BYTES);
        merge(keys, |entry| tree.push(&entry.to_be_bytes()))?;
        let keys = tree.finish()?;
        let mut tree = Builder::new(&mut packs, Record::BYTES);
        for leaf in records {
            leaf?.chunks(Record::BYTES).try_for_each(|record| tree.push(record))?;
        }
        let records = tree.finish()?;

        let packs = packs.finish()?;
        let count = packs.len() as u32;
        let bytes = postcard::to_stdvec(&Outline { packs, children })?;
        let outline = Page::whole(count, &bytes);
        store(outline, bytes.into())?;
        Ok(Part { blocks, last_hash, last_timestamp, id, keys, records, outline })
    }
}

/// Visits the entries of sorted sources in order.
fn merge(
    sources: Vec<impl Iterator<Item = Result<Vec<Entry>>>>,
    mut visit: impl FnMut(Entry) -> Result<()>,
) -> Result<()> {
    let mut sources: Vec<_> = sources.into_iter().map(|it| (it.fuse(), Vec::new())).collect();
    let mut ready = Vec::new();
    loop {
        for (source, held) in sources.iter_mut().filter(|(_, held)| held.is_empty()) {
            *held = source.next().transpose()?.unwrap_or_default();
        }
        // No source can still bring an entry below the least of those that they have ended on.
        let Some(bound) = sources.iter().filter_map(|(_, held)| held.last().copied()).min() else {
            return Ok(());
        };
        for (_, held) in &mut sources {
            ready.extend(held.drain(..held.partition_point(|entry| *entry <= bound)));
        }
        // This sort finds the runs, and only merges them.
        ready.sort();
        ready.drain(..).try_for_each(&mut visit)?;
    }
}
