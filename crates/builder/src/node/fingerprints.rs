//! The fingerprints of settled IDs, on disk. Execution reads them, and never waits for a write.
//! Nor does a start wait for the store, whose journal can take seconds to read.

use std::collections::{HashSet, VecDeque};
use std::ops::Bound::Unbounded;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak, mpsc};

use anyhow::Context;
use kestrel_disk::{Error, Slice, Store, Table};

use crate::Fingerprints;

const TABLES: [Table; 2] = [Table::plain("fingerprints"), Table::plain("progress")];
const FINGERPRINTS: usize = 0;
const PROGRESS: usize = 1;
const NEXT_BLOCK: &[u8] = b"next_block";
const FORMAT_KEY: &[u8] = b"format";
const FORMAT: [u8; 4] = 1u32.to_be_bytes();
/// With the tables' buffers, these bound its memory and what a start reads, however many IDs it has.
const CACHE_BYTES: u64 = 32 << 20;
const JOURNAL_BYTES: u64 = 64 << 20;
/// The most inserts that wait for the disk. Further ones are declined, and fetched again later.
const MAX_WAITING: usize = 16;

/// The filter takes 16 MiB, and is of little use past about this many fingerprints.
const FILTER_WORDS: usize = 2 << 20;
const MOST_FILTERED: usize = 32 << 20;

/// A Bloom filter over the store. It spares the executing thread a search for nearly every new leg.
struct Filter {
    words: Vec<AtomicU64>,
    /// Whether it has all that the store had at the start.
    is_whole: AtomicBool,
}

impl Filter {
    fn place(&self, fingerprint: u64) -> (&AtomicU64, u64) {
        let bits = [40, 46, 52, 58].map(|at| 1 << ((fingerprint >> at) % 64));
        (&self.words[fingerprint as usize % FILTER_WORDS], bits.into_iter().fold(0, |a, b| a | b))
    }

    fn add(&self, fingerprint: u64) {
        let (word, bits) = self.place(fingerprint);
        word.fetch_or(bits, Ordering::Relaxed);
    }

    fn may_have(&self, fingerprint: u64) -> bool {
        let (word, bits) = self.place(fingerprint);
        !self.is_whole.load(Ordering::Acquire) || word.load(Ordering::Relaxed) & bits == bits
    }

    /// Gives up on a store that is too large or cannot be read, which is then always searched.
    fn fill(&self, store: &Store) -> Option<()> {
        (store.size_bytes() < 8 * MOST_FILTERED as u64).then_some(())?;
        for row in store.rows(&store.snapshot(), FINGERPRINTS, (Unbounded, Unbounded)) {
            self.add(u64::from_be_bytes(*row.ok()?.0.first_chunk()?));
        }
        self.is_whole.store(true, Ordering::Release);
        Some(())
    }
}

struct Insert {
    fingerprints: HashSet<u64>,
    next_block: u64,
}

pub struct DiskFingerprints {
    /// With the first block that it lacked when it opened.
    store: Arc<OnceLock<(Store, u64)>>,
    /// Once there has been an insert.
    next_block: Option<u64>,
    filter: Arc<Filter>,
    writer: mpsc::SyncSender<Arc<Insert>>,
    /// The writer drops each one when the store has it.
    unwritten: VecDeque<Weak<Insert>>,
}

impl DiskFingerprints {
    /// Opens the store in the background. Until then it has no fingerprint, and asks for none.
    pub fn open(path: PathBuf) -> std::io::Result<Self> {
        let (store, (writer, inserts)) =
            (Arc::new(OnceLock::new()), mpsc::sync_channel::<Arc<Insert>>(MAX_WAITING));
        let words = (0..FILTER_WORDS).map(|_| AtomicU64::new(0)).collect();
        let filter = Arc::new(Filter { words, is_whole: false.into() });
        let (opened, filled) = (store.clone(), filter.clone());
        let keep = move || {
            let found = read_or_replace(&path)?;
            let (store, _) = opened.get_or_init(|| found);
            filled.fill(store);
            for insert in inserts {
                insert.fingerprints.iter().for_each(|fingerprint| filled.add(*fingerprint));
                write(store, &insert)?;
            }
            anyhow::Ok(())
        };
        std::thread::Builder::new().name("settled-ids".into()).spawn(move || {
            if let Err(error) = keep() {
                tracing::error!(%error, "cannot save settled IDs; each repeat now costs a round trip");
            }
        })?;
        Ok(Self { store, filter, next_block: None, writer, unwritten: VecDeque::new() })
    }
}

/// One that is damaged, or in another format, is replaced, since Harrowgate has all that it held.
fn read_or_replace(path: &Path) -> anyhow::Result<(Store, u64)> {
    read(path).or_else(|error| {
        tracing::warn!(%error, "cannot read the settled IDs; fetching them again");
        std::fs::remove_dir_all(path)?;
        read(path)
    })
}

fn read(path: &Path) -> anyhow::Result<(Store, u64)> {
    let store = Store::open_with_journal(path, &TABLES, CACHE_BYTES, JOURNAL_BYTES)?;
    let row = |key| store.get(&store.snapshot(), PROGRESS, key);
    let Some(saved) = row(NEXT_BLOCK)? else { return Ok((store, 0)) };
    let is_known = row(FORMAT_KEY)?.is_some_and(|format| *format == FORMAT);
    let next_block = saved.first_chunk().filter(|_| is_known).context("it is in another format")?;
    Ok((store, u64::from_be_bytes(*next_block)))
}

fn write(store: &Store, insert: &Insert) -> Result<(), Error> {
    let mut batch = store.batch();
    for fingerprint in &insert.fingerprints {
        batch.insert(FINGERPRINTS, fingerprint.to_be_bytes().into(), Slice::default());
    }
    batch.insert(PROGRESS, NEXT_BLOCK.into(), insert.next_block.to_be_bytes().into());
    batch.insert(PROGRESS, FORMAT_KEY.into(), FORMAT.into());
    batch.commit()
}

impl Fingerprints for DiskFingerprints {
    fn contains(&self, fingerprint: u64) -> bool {
        let mut unwritten = self.unwritten.iter().filter_map(Weak::upgrade);
        unwritten.any(|insert| insert.fingerprints.contains(&fingerprint))
            || self.filter.may_have(fingerprint)
                && self.store.get().is_some_and(|(store, _)| {
                    let key = fingerprint.to_be_bytes();
                    matches!(store.get(&store.snapshot(), FINGERPRINTS, &key), Ok(Some(_)))
                })
    }

    fn next_block(&self) -> Option<u64> {
        self.next_block.or(self.store.get().map(|(_, next_block)| *next_block))
    }

    fn insert(&mut self, fingerprints: Vec<u64>, next_block: u64) {
        self.unwritten.retain(|insert| insert.strong_count() > 0);
        let insert =
            Arc::new(Insert { fingerprints: HashSet::from_iter(fingerprints), next_block });
        let unwritten = Arc::downgrade(&insert);
        if self.writer.try_send(insert).is_ok() {
            self.unwritten.push_back(unwritten);
            self.next_block = Some(next_block);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(path: &Path) -> DiskFingerprints {
        let fingerprints = DiskFingerprints::open(path.into()).unwrap();
        fingerprints.store.wait();
        fingerprints
    }

    /// Returns once the writer has ended, and so has closed the store.
    fn close(fingerprints: DiskFingerprints) {
        let store = fingerprints.store.clone();
        drop(fingerprints);
        while Arc::strong_count(&store) > 1 {
            std::thread::yield_now();
        }
    }

    #[test]
    fn fingerprints_count_at_once_outlive_a_restart_and_are_given_up_when_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("settled");
        let mut saved = open(&path);
        saved.insert(vec![7, 9], 3);
        assert_eq!([7, 8, 9].map(|n| saved.contains(n)), [true, false, true]);
        close(saved);

        let mut saved = open(&path);
        assert_eq!([7, 8, 9].map(|n| saved.contains(n)), [true, false, true]);
        // Once this is written, the filter decides what is searched for.
        saved.insert(vec![u64::MAX], 3);
        while saved.unwritten[0].strong_count() > 0 {
            std::thread::yield_now();
        }
        assert_eq!([7, 8, u64::MAX].map(|n| saved.contains(n)), [true, false, true]);
        assert!(!saved.filter.may_have(8));
        assert_eq!(saved.next_block(), Some(3));
        close(saved);

        std::fs::write(path.join("version"), "damaged").unwrap();
        let replaced = open(&path);
        assert_eq!((replaced.contains(7), replaced.next_block()), (false, Some(0)));
    }

    #[test]
    fn a_later_format_is_replaced_and_not_misread() {
        let folder = tempfile::tempdir().unwrap();
        let (store, _) = read(folder.path()).unwrap();
        write(&store, &Insert { fingerprints: [7].into(), next_block: 3 }).unwrap();
        let mut batch = store.batch();
        batch.insert(PROGRESS, FORMAT_KEY.into(), 2u32.to_be_bytes().into());
        batch.commit().unwrap();
        drop(store);

        let replaced = open(folder.path());
        assert_eq!((replaced.contains(7), replaced.next_block()), (false, Some(0)));
    }

    #[test]
    #[ignore = "it takes minutes, and prints figures"]
    fn memory_and_start_time_as_ids_pile_up() {
        let (folder, mut count) = (tempfile::tempdir().unwrap(), 0u64);
        let nth = |n: u64| n.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        for millions in [1, 4, 16] {
            let (store, _) = read(folder.path()).unwrap();
            while count < millions * 1_000_000 {
                let fingerprints = (count..count + 50_000).map(nth).collect();
                write(&store, &Insert { fingerprints, next_block: 1 }).unwrap();
                count += 50_000;
            }
            drop(store);
            let began = std::time::Instant::now();
            let saved = open(folder.path());
            let opened = began.elapsed();
            assert!(saved.contains(nth(count / 2)));
            assert!(!(count..count + 100_000).any(|n| saved.contains(nth(n))));
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            println!(
                "{millions} million: opened in {opened:.1?}, {:.1?} a lookup, {} MiB on disk, {}",
                (began.elapsed() - opened) / 100_000,
                saved.store.wait().0.size_bytes() >> 20,
                status.lines().find(|line| line.starts_with("RssAnon")).unwrap(),
            );
            close(saved);
        }
    }
}
