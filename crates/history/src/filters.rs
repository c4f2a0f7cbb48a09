//! A Bloom filter on this disk for each part of the index, so that a search skips the parts that lack
//! its key. Without them, every `null` would read a page of each part, most of them in the archive.
//!
//! A node makes a filter from keys that it has checked, and never shares it. Each block of one has a
//! checksum, which covers the part and the block's place. So a file needs no sync: a search that meets
//! damage reads the part instead, and the filter is made again.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{BufWriter, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::{
    History, HistoryError, Part, Reach,
    error::Result,
    keys::Entry,
    storage::Hash,
    tree::{KEY_BYTES, key_of},
    upkeep::ROUND,
};

const FOLDER: &str = "filters";
/// The smallest parts come first, since they are the most. This much covers 4 billion keys.
const MOST_BYTES: u64 = 8 << 30;
const BLOCK_BYTES: usize = 128;
const BITS_BYTES: usize = BLOCK_BYTES - size_of::<u64>();
/// With 16 bits for each, about one absent key in a thousand passes.
const KEYS_PER_BLOCK: u64 = BITS_BYTES as u64 / 2;
const BITS_PER_KEY: u32 = 8;
/// A part that cannot be read is left alone for this long. The scrub reports it.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(60);

/// The filters in use, by their parts' IDs.
#[derive(Default)]
pub(crate) struct Filters(RwLock<HashMap<Hash, Arc<Filter>>>);

struct Filter {
    file: File,
    shape: Shape,
}

#[derive(Clone, Copy)]
struct Shape {
    blocks: u64,
    seed: u64,
}

/// The job that keeps the folder in step with the catalog.
#[derive(Default)]
pub(crate) struct Filtering {
    /// The blocks of each part's filter.
    sizes: HashMap<Hash, u64>,
    failed_at: HashMap<Hash, Instant>,
    /// A filter that is on the disk but not in use is an earlier run's only until this is set.
    has_loaded: bool,
}

impl Shape {
    /// The seed is secret, so nobody can choose hashes that pass.
    fn new(history: &History, part: &Part, blocks: u64) -> Self {
        let hash = blake3::keyed_hash(&history.setup.secret, &part.id);
        Self { blocks, seed: xxh3_64_with_seed(hash.as_bytes(), blocks) }
    }

    /// It rises with the key, so a filter is written in one pass over its part.
    fn block_of(self, entry: Entry) -> u64 {
        (((entry >> 64) * u128::from(self.blocks)) >> 64) as u64
    }

    /// Each as a byte of the block, and a mask.
    fn bits_of(self, entry: Entry) -> impl Iterator<Item = (usize, u8)> {
        let hash = xxh3_128_with_seed(&((entry >> 64) as u64).to_le_bytes(), self.seed);
        (0..BITS_PER_KEY).map(move |index| {
            let bit = (usize::from((hash >> (16 * index)) as u16) * 8 * BITS_BYTES) >> 16;
            (bit / 8, 1 << (bit % 8))
        })
    }

    fn checksum(self, number: u64, bits: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(bits, self.seed ^ number).to_le_bytes()
    }
}

impl Filter {
    /// `None` if it cannot be read.
    fn may_have(&self, entry: Entry) -> Option<bool> {
        let (number, mut block) = (self.shape.block_of(entry), [0; BLOCK_BYTES]);
        self.file.read_exact_at(&mut block, number * BLOCK_BYTES as u64).ok()?;
        let (bits, checksum) = block.split_at(BITS_BYTES);
        (checksum == self.shape.checksum(number, bits))
            .then(|| self.shape.bits_of(entry).all(|(byte, mask)| bits[byte] & mask != 0))
    }
}

impl Filters {
    /// Whether the part is sure to lack the key of this entry. It reads the disk.
    pub fn rule_out(&self, part: &Part, entry: Entry) -> bool {
        let Some(filter) = self.0.read().get(&part.id).cloned() else { return false };
        let found = filter.may_have(entry);
        if found.is_none() && self.0.write().remove(&part.id).is_some() {
            tracing::warn!(part = part.name(), "a damaged filter will be made again");
        }
        found == Some(false)
    }

    pub fn has(&self, part: &Part) -> bool {
        self.0.read().contains_key(&part.id)
    }
}

impl History {
    fn filter_path(&self, id: &Hash) -> PathBuf {
        self.storage.folder.join(FOLDER).join(&*blake3::Hash::from(*id).to_hex())
    }

    fn use_filter(&self, part: &Part) -> Result<()> {
        let file = File::open(self.filter_path(&part.id))?;
        let shape = Shape::new(self, part, file.metadata()?.len() / BLOCK_BYTES as u64);
        self.filters.0.write().insert(part.id, Filter { file, shape }.into());
        Ok(())
    }

    fn make_filter(&self, part: &Part, blocks: u64) -> Result<()> {
        let (shape, path) = (Shape::new(self, part, blocks), self.filter_path(&part.id));
        let unfinished = path.with_extension("new");
        let mut file = {
            let _changes = self.changes()?;
            fs::create_dir_all(self.storage.folder.join(FOLDER))?;
            BufWriter::with_capacity(1 << 20, File::create_new(&unfinished)?)
        };
        let (mut number, mut bits) = (0, [0; BITS_BYTES]);
        let mut write_until = |end: u64, bits: &mut [u8; BITS_BYTES]| {
            while number < end {
                file.write_all(bits)?;
                file.write_all(&shape.checksum(number, bits))?;
                (number, *bits) = (number + 1, [0; BITS_BYTES]);
            }
            Ok::<_, HistoryError>(())
        };
        for leaf in part.keys(&self.storage, Reach::Archive).leaves() {
            for entry in leaf?.chunks(KEY_BYTES).map(key_of) {
                write_until(shape.block_of(entry), &mut bits)?;
                shape.bits_of(entry).for_each(|(byte, mask)| bits[byte] |= mask);
            }
            // A large part takes minutes.
            if self.changes.try_lock().is_some_and(|it| it.is_closed) {
                return Err(HistoryError::Closed);
            }
        }
        write_until(blocks, &mut bits)?;
        file.flush()?;
        let _changes = self.changes()?;
        fs::rename(unfinished, path)?;
        self.use_filter(part)
    }

    fn remove_filters_except(&self, kept: &[Arc<Part>]) -> Result<()> {
        self.filters.0.write().retain(|id, _| kept.iter().any(|part| part.id == *id));
        let kept = Vec::from_iter(kept.iter().map(|part| self.filter_path(&part.id)));
        let files = fs::read_dir(self.storage.folder.join(FOLDER)).into_iter().flatten().flatten();
        for path in files.map(|it| it.path()).filter(|path| !kept.contains(path)) {
            let _changes = self.changes()?;
            fs::remove_file(path)?;
        }
        Ok(())
    }
}

impl Filtering {
    /// Makes at most one filter.
    pub fn step(&mut self, history: &History) -> Result<Duration> {
        let mut parts = history.contents().parts.clone();
        // A part of one page stays in the cache.
        parts.retain(|part| !part.keys.is_leaf());
        self.sizes.retain(|id, _| parts.iter().any(|part| part.id == *id));
        self.failed_at.retain(|_, at| at.elapsed() < PAUSE_AFTER_FAILURE);
        if !std::mem::replace(&mut self.has_loaded, true) {
            for part in parts.iter().filter(|part| history.use_filter(part).is_ok()) {
                let blocks = history.filters.0.read().get(&part.id).map(|it| it.shape.blocks);
                self.sizes.extend(blocks.filter(|it| *it > 0).map(|it| (part.id, it)));
            }
        }
        parts.retain(|part| self.learn_size(history, part));
        parts.sort_by_key(|part| self.sizes[&part.id]);
        let mut bytes = 0;
        parts.retain(|part| {
            bytes += self.sizes[&part.id] * BLOCK_BYTES as u64;
            bytes <= MOST_BYTES
        });
        history.remove_filters_except(&parts)?;
        let is_due = |part: &&Arc<Part>| {
            !history.filters.has(part) && !self.failed_at.contains_key(&part.id)
        };
        let Some(part) = parts.iter().find(is_due) else { return Ok(ROUND) };
        // A damaged file may have misled it.
        self.sizes.remove(&part.id);
        if self.learn_size(history, part) {
            let made = history.make_filter(part, self.sizes[&part.id]);
            self.unless_failed(part, made);
        }
        Ok(Duration::ZERO)
    }

    /// Returns whether the size of its filter is known.
    fn learn_size(&mut self, history: &History, part: &Part) -> bool {
        if !self.sizes.contains_key(&part.id) && !self.failed_at.contains_key(&part.id) {
            let outline = self.unless_failed(part, part.read_outline(&history.storage));
            let bytes = outline.map(|it| it.packs.iter().map(|it| u64::from(it.len)).sum::<u64>());
            let blocks = bytes.map(|bytes| bytes.div_ceil(KEYS_PER_BLOCK * KEY_BYTES as u64));
            self.sizes.extend(blocks.map(|blocks| (part.id, blocks)));
        }
        self.sizes.contains_key(&part.id)
    }

    fn unless_failed<T>(&mut self, part: &Part, result: Result<T>) -> Option<T> {
        if let Err(error) = &result {
            tracing::debug!(part = part.name(), %error, "a part of the index has no filter yet");
            self.failed_at.insert(part.id, Instant::now());
        }
        result.ok()
    }
}
