//! One block's file.
//!
//! | Section | Holds | Archived |
//! | --- | --- | --- |
//! | Chunks | Up to 128 outcomes each, compressed, without the hashes that their bytes give | Yes |
//! | Head | The [`Summary`], and each chunk's [`Page`] | Yes |
//! | Keys | Its entries of the index, sorted | In a part |
//! | Tail | This node's [`Times`] and the pages above; then its own length and hash | No |

use std::ops::Range;

use alloy_primitives::{Address, keccak256};
use bytes::Bytes;
use kestrel_protocol::{
    BlockHash,
    result::{Ending, Outcome},
};
use lz4_flex::block::{compress_prepend_size, decompress_size_prepended, uncompressed_size};
use postcard::Error::DeserializeBadEncoding;
use serde::{Deserialize, Serialize};

use crate::{
    HistoryError, Key, MoreKeys, Place, Reach, Summary, Times,
    error::Result,
    keys::{DIGESTED, Entry},
    storage::{Object, Page, Storage, block_name, hash, open_local, read_local, read_range},
    tree::{KEY_BYTES, key_of},
};

/// Outcomes in a chunk: few enough to unpack for one receipt, and enough to compress.
pub(crate) const CHUNK: u32 = 128;
/// From [version 7](kestrel_protocol::Fork::ShortChunks) a chunk also ends once it has this much unpacked.
/// If any of a block's does, each [`Page::pack`] is the index of its chunk's first outcome.
const CHUNK_BYTES: usize = 1 << 20;
/// About what an outcome takes in a file besides its transaction.
const EXTRA_BYTES: usize = 160;
/// More than any tail takes, with its length and its hash.
const TAIL_BYTES: u64 = 512;

/// What it takes to find a block's object, and to check any of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub number: u64,
    pub head: Page,
    pub whole: Page,
}

impl Record {
    pub const BYTES: usize = KEY_BYTES + 2 * Page::BYTES;

    pub fn to_bytes(self) -> Vec<u8> {
        let mut bytes = u128::from(self.number).to_be_bytes().to_vec();
        [self.head, self.whole].iter().for_each(|page| page.write(&mut bytes));
        bytes
    }

    pub fn parse(bytes: &[u8]) -> Self {
        let (number, pages) = (key_of(bytes) as u64, &mut &bytes[KEY_BYTES..]);
        Self { number, head: Page::parse(pages), whole: Page::parse(pages) }
    }

    /// Its name has its hash, so a restored chain, or another compressor, overwrites nothing.
    pub fn object(&self, storage: &Storage) -> Object {
        let name = format!("{}-{}", block_name(self.number), blake3::Hash::from(self.whole.hash));
        Object { path: storage.block_path(self.number), name }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Tail {
    pub record: Record,
    pub block_hash: BlockHash,
    pub timestamp: u64,
    pub times: Times,
    keys: Page,
    /// Release 0.3.0 stored a state diff here, and must still be able to read a tail.
    unused: Option<Page>,
}

/// A block's entries of the index, while they are in memory.
pub(crate) struct BlockKeys {
    pub tail: Tail,
    pub entries: Vec<Entry>,
    /// Has the bit set that each key falls on. A search visits many blocks, and most need no more than this.
    bits: Vec<u16>,
}

impl BlockKeys {
    fn new(tail: Tail, entries: Vec<Entry>) -> Self {
        let mut bits = vec![0; entries.len() + 1];
        for entry in &entries {
            let (word, bit) = bit_of(*entry, bits.len());
            bits[word] |= bit;
        }
        Self { tail, entries, bits }
    }

    /// The first entry from `least` on, or `None` if it is sure to have another key.
    pub fn ceiling(&self, least: Entry) -> Option<Entry> {
        let (word, bit) = bit_of(least, self.bits.len());
        let entries = (self.bits[word] & bit != 0).then_some(&self.entries)?;
        entries.get(entries.partition_point(|entry| *entry < least)).copied()
    }
}

fn bit_of(entry: Entry, words: usize) -> (usize, u16) {
    let key = entry >> 64;
    (((key * words as u128) >> 64) as usize, 1 << (key % 16))
}

/// A block that is ready to be stored.
pub struct Encoded {
    pub(crate) file: Vec<u8>,
    pub(crate) keys: BlockKeys,
}

impl Encoded {
    pub(crate) fn new(
        summary: &Summary,
        outcomes: impl Iterator<Item = Outcome>,
        more_keys: &MoreKeys,
    ) -> Result<Self> {
        let (header, count) = (&summary.header, summary.outcomes() as usize);
        let (number, block_hash) = (header.number, header.hash());
        let mut entries = Vec::with_capacity(1 + count + count / 4);
        entries.push(Key::block(block_hash).entry(Place { number, index: 0 }));
        let mut file = Vec::with_capacity(summary.size_bytes as usize + EXTRA_BYTES * count);
        let mut head =
            postcard::to_stdvec(&Summary { times: Times::default(), ..summary.clone() })?;
        let (mut chunk, mut pages, mut first, mut seen) = (Vec::new(), Vec::new(), 0, 0);
        let mark = if summary.is_digested { DIGESTED } else { 0 };
        for outcome in outcomes {
            let place = Place { number, index: seen };
            entries.push(Key::tx(outcome.hash).entry(place) | mark);
            entries.extend(more_keys(&outcome).into_iter().map(|key| key.entry(place)));
            chunk = postcard::to_extend(&(outcome.sender, &outcome.raw, &outcome.ending), chunk)?;
            seen += 1;
            let is_full = summary.has_short_chunks && chunk.len() >= CHUNK_BYTES;
            if is_full || seen % CHUNK == 0 || seen == summary.outcomes() {
                pages.push(Page::append(first, &mut file, &compress_prepend_size(&chunk)));
                chunk.clear();
                first = seen;
            }
        }
        let is_even = pages.iter().all(|page| page.pack % CHUNK == 0);
        for page in pages {
            Page { pack: if is_even { 0 } else { page.pack }, ..page }.write(&mut head);
        }
        assert_eq!(seen, summary.outcomes(), "a block is stored whole");
        let head = Page::append(0, &mut file, &head);
        let record = Record { number, head, whole: Page::whole(0, &file) };

        entries.sort_unstable();
        entries.dedup();
        let keys: Vec<_> = entries.iter().map(|entry| entry.to_be_bytes()).collect();
        let keys = Page::append(0, &mut file, keys.as_flattened());
        let (timestamp, times) = (header.timestamp, summary.times);
        let tail = Tail { record, block_hash, timestamp, times, keys, unused: None };
        let bytes = postcard::to_stdvec(&tail)?;
        file.extend([&bytes[..], &(bytes.len() as u16).to_be_bytes(), &hash(&bytes)].concat());
        Ok(Self { file, keys: BlockKeys::new(tail, entries) })
    }
}

impl Tail {
    pub fn read(storage: &Storage, number: u64) -> Result<Self> {
        let object = Object { path: storage.block_path(number), name: block_name(number) };
        let file = open_local(&object)?;
        let size = file.metadata()?.len();
        let parse = |end: Vec<u8>| {
            let (rest, stated) = end.split_last_chunk()?;
            let (rest, len) = rest.split_last_chunk()?;
            let bytes = rest.get(rest.len().checked_sub(u16::from_be_bytes(*len).into())?..)?;
            (hash(bytes) == *stated).then(|| postcard::from_bytes::<Self>(bytes).ok())?
        };
        let tail = read_range(&file, size.saturating_sub(TAIL_BYTES)..size)?.and_then(parse);
        tail.filter(|tail| tail.record.number == number).ok_or(HistoryError::Damaged(object.name))
    }

    /// Also checks the object, since a part is about to vouch for it.
    pub fn keys(self, storage: &Storage) -> Result<BlockKeys> {
        let read = read_local(&self.record.object(storage), &[self.record.whole, self.keys])?;
        Ok(BlockKeys::new(self, read[1].chunks(KEY_BYTES).map(key_of).collect()))
    }
}

/// A block in the history, of which only the head has been read.
#[derive(Clone)]
pub struct StoredBlock {
    pub summary: Summary,
    pub(crate) record: Record,
    chunks: Bytes,
}

impl StoredBlock {
    pub(crate) async fn read(
        storage: &Storage,
        record: Record,
        times: Times,
        reach: Reach,
    ) -> Result<Self> {
        let head = storage.page(record.object(storage), record.head, reach).await?;
        let (summary, chunks) = postcard::take_from_bytes(&head)?;
        Ok(Self { summary: Summary { times, ..summary }, record, chunks: head.slice_ref(chunks) })
    }

    fn page(&self, chunk: usize) -> Page {
        Page::parse(&mut &self.chunks[chunk * Page::BYTES..])
    }

    /// The index of a chunk's first outcome. Past the last chunk it is the number of outcomes.
    fn start_of(&self, chunk: usize) -> u32 {
        if chunk * Page::BYTES >= self.chunks.len() {
            return self.summary.outcomes();
        }
        Some(self.page(chunk).pack).filter(|it| *it > 0).unwrap_or(chunk as u32 * CHUNK)
    }

    fn chunk_with(&self, index: u32) -> usize {
        let (mut chunk, mut past) = (0, self.chunks.len() / Page::BYTES);
        while past - chunk > 1 {
            let middle = chunk.midpoint(past);
            (chunk, past) =
                if self.start_of(middle) <= index { (middle, past) } else { (chunk, middle) };
        }
        chunk
    }

    /// It leaves out the chunks that would take it past `most_bytes`, but never the first.
    pub(crate) async fn outcomes(
        &self,
        storage: &Storage,
        indices: Range<u32>,
        most_bytes: usize,
        reach: Reach,
    ) -> Result<Vec<Outcome>> {
        assert!(indices.end <= self.summary.outcomes(), "the block has these outcomes");
        let mut found = Vec::with_capacity(indices.len());
        if indices.is_empty() {
            return Ok(found);
        }
        let chunks = self.chunk_with(indices.start)..=self.chunk_with(indices.end - 1);
        let page = |chunk| self.page(chunk);
        let (object, mut pages) =
            (self.record.object(storage), Vec::from_iter(chunks.clone().map(page)));
        pages.truncate(fitting(pages.iter().map(|page| page.len as usize), most_bytes, reach)?);
        let mut read = match pages[..] {
            // An outcome is read to see that it is the one sought, and then again for the reply.
            [page] => vec![storage.page(object, page, reach).await?],
            _ => storage.pages(object, pages, reach).await?,
        };
        let sizes = read.iter().map(|it| uncompressed_size(it).map_or(0, |(size, _)| size));
        read.truncate(fitting(sizes, most_bytes, reach)?);
        for (chunk, packed) in chunks.zip(read) {
            let unpacked = decompress_size_prepended(&packed).or(Err(DeserializeBadEncoding))?;
            let mut rest = &unpacked[..];
            for index in self.start_of(chunk)..indices.end.min(self.start_of(chunk + 1)) {
                let (sender, raw, ending): (Address, alloy_primitives::Bytes, Ending);
                ((sender, raw, ending), rest) = postcard::take_from_bytes(rest)?;
                if index >= indices.start {
                    found.push(Outcome { hash: keccak256(&raw), sender, raw, ending });
                }
            }
        }
        Ok(found)
    }
}

/// How many of `sizes` to take. It fails if `reach` may not hold them.
fn fitting(
    mut sizes: impl Iterator<Item = usize>,
    most_bytes: usize,
    reach: Reach,
) -> Result<usize> {
    let (mut count, mut bytes) = (1, sizes.next().unwrap_or(0));
    while let Some(size) = sizes.next().filter(|size| bytes + size <= most_bytes) {
        (count, bytes) = (count + 1, bytes + size);
    }
    reach.may_hold(bytes).map(|()| count)
}
