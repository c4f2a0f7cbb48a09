mod blobs;
mod links;
mod power_cuts;
mod segments;

use std::fs::{self, File};
use std::ops::Bound::Unbounded;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Blank, Error, FileId, FileSnapshot, Files, Pool, Slice, Store, Table};

const BULK: usize = 0;
const SMALL: usize = 1;
const PLAIN: [Table; 2] = [Table::plain("bulk"), Table::plain("small")];
const APPEND_ONLY: [Table; 2] = [Table::append_only("bulk"), Table::plain("small")];

fn open(path: &Path) -> Result<Store, Error> {
    Store::open(path, &PLAIN, 1 << 20)
}

/// Each batch adds a row to each table; those in `BULK` do not compress.
fn write(store: &Store, batches: std::ops::Range<u32>, bulk_bytes: usize) {
    let mut rng = StdRng::seed_from_u64(1);
    for number in batches {
        let (key, mut value) = (Slice::from(number.to_be_bytes()), vec![0; bulk_bytes]);
        rng.fill(&mut value[..]);
        let mut batch = store.batch();
        batch.insert(BULK, key.clone(), value.into());
        batch.insert(SMALL, key, Slice::empty());
        batch.commit().unwrap();
    }
}

fn rows(store: &Store) -> [usize; 2] {
    [BULK, SMALL].map(|table| store.range(&store.snapshot(), table, (Unbounded, Unbounded)).count())
}

fn cut(journal: &Path, bytes: u64) {
    File::options().write(true).open(journal).unwrap().set_len(bytes).unwrap();
}

#[test]
fn it_reopens_with_its_rows_and_shows_no_marks() {
    let folder = tempfile::tempdir().unwrap();
    for round in 0..3 {
        let store = open(folder.path()).unwrap();
        assert_eq!(rows(&store), [round as usize * 5; 2]);
        write(&store, round * 5..round * 5 + 5, 10);
    }
}

#[test]
fn a_store_that_has_lost_its_version_is_damaged_and_not_new() {
    for lost in [&["version"][..], &["version", "lock"], &["version", "0.jnl"]] {
        let folder = tempfile::tempdir().unwrap();
        write(&open(folder.path()).unwrap(), 0..5, 10);
        lost.iter().for_each(|name| fs::remove_file(folder.path().join(name)).unwrap());
        assert!(matches!(open(folder.path()), Err(Error::Damaged(_))), "{lost:?}");
    }
}

#[test]
fn a_torn_end_loses_whole_batches_only() {
    let folder = tempfile::tempdir().unwrap();
    write(&open(folder.path()).unwrap(), 0..10, 1_000);
    cut(&folder.path().join("0.jnl"), 5_000);
    let [bulk, small] = rows(&open(folder.path()).unwrap());
    assert!(bulk == small && (1..10).contains(&bulk));
}

#[test]
fn a_lost_page_is_a_torn_write_only_in_the_last_batch() {
    const BATCH_BYTES: usize = 40_000;
    for (batch, is_flip, kept) in [(2, false, Some([2, 2])), (1, false, None), (2, true, None)] {
        let folder = tempfile::tempdir().unwrap();
        write(&open(folder.path()).unwrap(), 0..3, BATCH_BYTES);
        let journal = folder.path().join("0.jnl");
        let mut bytes = fs::read(&journal).unwrap();
        let page = &mut bytes[(batch * BATCH_BYTES + 10_000).next_multiple_of(4096)..][..4096];
        match is_flip {
            true => page[0] ^= 1,
            false => page.fill(0),
        }
        fs::write(&journal, bytes).unwrap();
        for _ in 0..2 {
            assert_eq!(open(folder.path()).ok().map(|store| rows(&store)), kept);
        }
    }
}

#[test]
fn a_table_flushed_past_the_damage_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    write(&store, 0..10, 1_000);
    store.tables[BULK].rotate_memtable_and_wait().unwrap();
    drop(store);
    cut(&folder.path().join("0.jnl"), 5_000);
    assert!(matches!(open(folder.path()), Err(Error::Damaged(_))));
}

#[test]
fn a_table_ingested_past_the_damage_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    let ingest = |key: &str| store.ingest(BULK, [(key.into(), Some(Slice::empty()))].into_iter());
    ingest("early").unwrap();
    for number in 0..10_u8 {
        let mut batch = store.batch();
        batch.insert(SMALL, [number].into(), vec![number; 1_000].into());
        batch.commit().unwrap();
    }
    ingest("late").unwrap();
    drop(store);
    assert_eq!(rows(&open(folder.path()).unwrap()), [2, 10]);
    cut(&folder.path().join("0.jnl"), 5_000);
    assert!(matches!(open(folder.path()), Err(Error::Damaged(_))));
}

#[test]
fn a_hole_in_an_old_journal_is_noticed_at_every_start() {
    for kept_bytes in [0, 3 << 20] {
        let folder = tempfile::tempdir().unwrap();
        let store = open(folder.path()).unwrap();
        // A journal is sealed at the first flush after it passes 64 MB.
        write(&store, 0..63, 1 << 20);
        store.tables[BULK].rotate_memtable_and_wait().unwrap();
        write(&store, 63..65, 10);
        drop(store);
        assert!(fs::exists(folder.path().join("1.jnl")).unwrap());

        cut(&folder.path().join("0.jnl"), kept_bytes);
        for _ in 0..2 {
            assert!(matches!(open(folder.path()), Err(Error::Damaged(_))));
        }
    }
}

fn flip_a_bit(path: &Path, place: impl FnOnce(usize) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let place = place(bytes.len());
    bytes[place] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn carry(snapshot: &FileSnapshot, id: FileId, pool: &Pool) -> Result<(), Error> {
    let (mut from, mut to) = (snapshot.files.read(id)?.unwrap(), pool.receive(id)?);
    while let Some(piece) = from.next_piece()? {
        to.write(&piece)?;
    }
    to.finish()
}

/// Returns the copy, and how many files it had to fetch.
fn copy(snapshot: &FileSnapshot, own: &Files, home: &Path) -> (Store, usize) {
    copy_into(&APPEND_ONLY, snapshot, own, home)
}

fn copy_into(
    tables: &[Table],
    snapshot: &FileSnapshot,
    own: &Files,
    home: &Path,
) -> (Store, usize) {
    let (folder, pool) = (home.join("store"), Pool(home.join("pool")));
    let missing = pool.prepare(&snapshot.listing, own).unwrap();
    missing.iter().for_each(|id| carry(snapshot, *id, &pool).unwrap());
    let blank = Blank::create(&folder, tables).unwrap();
    (blank.fill(&snapshot.listing, &pool, 1 << 20).unwrap(), missing.len())
}

#[test]
fn a_file_that_was_damaged_after_it_arrived_is_fetched_again() {
    let folder = tempfile::tempdir().unwrap();
    let [source, own] = ["source", "own"].map(|name| open(&folder.path().join(name)).unwrap());
    write(&source, 0..5, 1_000);
    let (snapshot, own) = (source.file_snapshot().unwrap(), own.files().unwrap());
    let pool = Pool(folder.path().join("pool"));
    let missing = pool.prepare(&snapshot.listing, &own).unwrap();
    missing.iter().for_each(|id| carry(&snapshot, *id, &pool).unwrap());
    flip_a_bit(&pool.path(missing[0]), |bytes| bytes / 2);
    assert_eq!(pool.prepare(&snapshot.listing, &own).unwrap(), missing[..1]);
}

#[test]
fn a_snapshot_is_one_state_whatever_is_written_and_compacted_meanwhile() {
    let folder = tempfile::tempdir().unwrap();
    let (source, done) = (open(&folder.path().join("source")).unwrap(), AtomicBool::new(false));
    write(&source, 0..5, 1_000);
    let snapshots: Vec<_> = std::thread::scope(|scope| {
        let batches = (5..).take_while(|_| !done.load(Relaxed));
        scope.spawn(|| batches.for_each(|number| write(&source, number..number + 1, 1_000)));
        let snapshots =
            (0..6).map(|_| (rows(&source)[0], source.file_snapshot().unwrap())).collect();
        done.store(true, Relaxed);
        snapshots
    });
    source.keyspaces().for_each(|table| table.major_compact().unwrap());
    for (number, (at_least, snapshot)) in snapshots.iter().enumerate() {
        let home = folder.path().join(number.to_string());
        let (store, _) = copy(snapshot, &Files::default(), &home);
        let [bulk, small] = rows(&store);
        assert!(bulk == small && bulk >= *at_least);
        // What it writes must count as newer than what it copied, also after a restart.
        write(&store, 0..1, 7);
        write(&store, u32::MAX - 1..u32::MAX, 7);
        drop(store);
        let store = open(&home.join("store")).unwrap();
        assert_eq!(store.get(&store.snapshot(), BULK, &[0; 4]).unwrap().unwrap().len(), 7);
        assert_eq!(rows(&store), [bulk + 1; 2]);
    }
}

#[test]
fn an_old_copy_fetches_only_the_files_that_it_lacks_or_has_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let source = open(&folder.path().join("source")).unwrap();
    write(&source, 0..5, 10_000);
    let snapshot = source.file_snapshot().unwrap();
    let (old, fetched) = copy(&snapshot, &Files::default(), &folder.path().join("old"));
    assert_eq!(fetched, 3);
    let own = old.files().unwrap();
    assert_eq!(copy(&snapshot, &own, &folder.path().join("same")).1, 0);

    let largest = own.ids().max_by_key(|id| id.bytes).unwrap();
    flip_a_bit(own.path(largest).unwrap(), |bytes| bytes / 2);
    let (mended, fetched) = copy(&snapshot, &own, &folder.path().join("mended"));
    assert_eq!(fetched, 1);
    assert!(mended.range(&mended.snapshot(), BULK, (Unbounded, Unbounded)).all(|row| row.is_ok()));
}

#[test]
fn a_flipped_bit_fails_both_ends_of_a_copy() {
    let folder = tempfile::tempdir().unwrap();
    let (source, pool) = (open(&folder.path().join("a")).unwrap(), Pool(folder.path().join("b")));
    write(&source, 0..5, 10_000);
    let snapshot = source.file_snapshot().unwrap();
    let id = pool.prepare(&snapshot.listing, &Files::default()).unwrap()[0];
    let path = snapshot.files.path(id).unwrap();
    flip_a_bit(path, |bytes| bytes / 2);
    assert!(matches!(carry(&snapshot, id, &pool), Err(Error::Damaged(_))));

    let mut arriving = pool.receive(id).unwrap();
    arriving.write(&fs::read(path).unwrap()).unwrap();
    assert!(matches!(arriving.finish(), Err(Error::Damaged(_))));
    assert!(!pool.has(id));
}

/// One bit there can make a whole file's rows seem newer than those that replaced them.
#[test]
fn any_flipped_bit_in_a_tables_list_of_files_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    write(&store, 0..5, 10);
    store.file_snapshot().unwrap();
    let table = store.tables[BULK].path().to_owned();
    drop(store);
    drop(open(folder.path()).unwrap());
    let current = fs::read(table.join("current")).unwrap();
    let list = table.join(format!("v{}", current[0]));
    for place in 0..list.metadata().unwrap().len() as usize {
        flip_a_bit(&list, |_| place);
        assert!(matches!(open(folder.path()), Err(Error::Damaged(_))), "byte {place}");
        flip_a_bit(&list, |_| place);
    }
    assert_eq!(rows(&open(folder.path()).unwrap()), [5; 2]);
}

#[test]
fn a_snapshot_never_shows_half_a_batch() {
    let folder = tempfile::tempdir().unwrap();
    let (store, done) = (open(folder.path()).unwrap(), AtomicBool::new(false));
    let running = || !done.load(Relaxed);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for number in 0..20_u8 {
                let mut batch = store.batch();
                (0..20_000_u32)
                    .for_each(|key| batch.insert(BULK, key.to_be_bytes().into(), [number].into()));
                batch.commit().unwrap();
            }
            done.store(true, Relaxed);
        });
        // The end of any compaction is what lets fjall's readers into the batch being applied.
        scope.spawn(|| {
            store.ingest(SMALL, [([1].into(), Some(Slice::empty()))].into_iter()).unwrap();
            while running() {
                store.tables[SMALL].major_compact().unwrap();
            }
        });
        while running() {
            let at = store.snapshot();
            let [first, last] = [0, 19_999_u32].map(|key| store.get(&at, BULK, &key.to_be_bytes()));
            assert_eq!(first.unwrap(), last.unwrap());
        }
    });
}

#[test]
fn the_loss_of_a_table_that_was_only_ever_ingested_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    store.ingest(BULK, [([1].into(), Some(Slice::empty()))].into_iter()).unwrap();
    let table = store.tables[BULK].path().to_owned();
    drop(store);
    fs::remove_file(table.join("current")).unwrap();
    assert!(matches!(open(folder.path()), Err(Error::Damaged(_))));
}

#[test]
fn a_new_store_is_laid_out_before_it_waits_for_a_sync_and_outlasts_a_power_cut() {
    let [data, record] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (injector, path) = (kestrel_faults::Injector::default(), data.path().join("store"));
    let machine = injector.catch_syncs(data.path(), record.path()).unwrap();
    let store = std::thread::scope(|scope| {
        let stuck = injector.inject(kestrel_faults::Fault::StuckSync { only: Default::default() });
        let making = scope.spawn(|| Store::create(&path, &APPEND_ONLY, 1 << 20).unwrap());
        let is_laid_out = (0..6_000).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(10));
            // fjall has a table of its own, and the batch marks have one.
            fs::read_dir(path.join("keyspaces")).is_ok_and(|it| it.count() == APPEND_ONLY.len() + 2)
        });
        assert!(is_laid_out && !making.is_finished(), "it waited for a sync before its last table");
        drop(stuck);
        making.join().unwrap()
    });
    write(&store, 0..3, 10_000);
    drop(store);
    machine.cut_power().unwrap();
    assert_eq!(rows(&Store::open(&path, &APPEND_ONLY, 1 << 20).unwrap()), [3; 2]);
}

#[test]
fn no_bound_that_a_caller_gives_reaches_the_marks() {
    use std::ops::Bound::{Excluded, Included};
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    write(&store, 0..5, 10);
    let count = |from, to| store.range(&store.snapshot(), SMALL, (from, to)).count();
    let highest = [0xff; 64];
    for length in [39, 40, 41, 44, 48, 64] {
        for bound in [Included(&highest[..length]), Excluded(&highest[..length])] {
            assert_eq!(count(Unbounded, bound), 5, "up to {bound:?}");
            assert_eq!(count(bound, Unbounded), 0, "from {bound:?}");
            assert_eq!(count(bound, Included(&highest)), 0, "from {bound:?}");
        }
    }
}
