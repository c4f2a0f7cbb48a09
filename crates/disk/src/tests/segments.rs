//! Segmented tables, under every fault that the other kinds get.

use std::ops::{Bound, Range};
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use kestrel_faults::{Fault, Injector, Syncs};

use super::links::append_lent;
use super::*;
use crate::Snapshot;
use kestrel_machine::{parse_segment, segment_key};

pub const SEGMENTED: [Table; 2] = [Table::segmented("bulk"), Table::plain("small")];
const ROWS_PER_SEGMENT: u64 = 10;

pub fn open(path: &Path) -> Result<Store, Error> {
    Store::open(path, &SEGMENTED, 1 << 20)
}

/// Each segment has several extents, and its rows end in zeros.
pub fn row(number: u64) -> (Slice, Slice) {
    let mut value = vec![0; 60_000];
    StdRng::seed_from_u64(number).fill(&mut value[..50_000]);
    (segment_key(number / ROWS_PER_SEGMENT, number).into(), value.into())
}

fn append(store: &Store, numbers: Range<u64>) -> Result<(), Error> {
    let mut batch = store.batch();
    numbers.map(row).for_each(|(key, value)| batch.insert(BULK, key, value));
    batch.commit()
}

pub fn drop_segment(store: &Store, segment: u64) -> Result<(), Error> {
    let mut batch = store.batch();
    batch.remove(BULK, segment.to_be_bytes().into());
    batch.commit()
}

/// The rows that there are, each of which must be as it was written, with no gap.
fn read_at(store: &Store, at: &Snapshot) -> Result<Range<u64>, Error> {
    let rows: Vec<_> = store.rows(at, BULK, (Unbounded, Unbounded)).collect::<Result<_, _>>()?;
    let first = rows.first().map_or(0, |(key, _)| u64::from_be_bytes(*key.last_chunk().unwrap()));
    let numbers = first..first + rows.len() as u64;
    assert!(rows.into_iter().eq(numbers.clone().map(row)));
    Ok(numbers)
}

pub fn read(store: &Store) -> Result<Range<u64>, Error> {
    read_at(store, &store.snapshot())
}

pub fn file(store: &Store, segment: u64) -> PathBuf {
    store.segments[&BULK].path(segment)
}

pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(120), "never saw {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_file_is_its_rows_however_they_were_written_and_any_range_can_be_read() {
    let [one, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let store = open(one.path()).unwrap();
    store.ingest(BULK, (0..25).map(row).map(|(key, value)| (key, Some(value)))).unwrap();
    for numbers in [0..1, 1..8, 8..21, 21..25] {
        append(&open(other.path()).unwrap(), numbers).unwrap();
    }
    let other = open(other.path()).unwrap();
    let bytes = fs::read(file(&store, 1)).unwrap();
    assert!(bytes == fs::read(file(&other, 1)).unwrap());
    assert!(parse_segment(&bytes).unwrap().into_iter().map(|(number, _)| number).eq(10..20));
    for (from, to) in [(0, 25), (3, 4), (4, 5), (5, 21), (9, 9), (24, 99), (25, 99)] {
        let bounds = (Bound::Included(&row(from).0[..]), Bound::Excluded(&row(to).0[..]));
        let rows = other.rows(&other.snapshot(), BULK, bounds).map(Result::unwrap);
        assert!(rows.eq((from..to.min(25)).map(row)), "{from}..{to}");
    }
}

#[test]
fn whatever_follows_the_last_commit_is_dropped() {
    for tail in [vec![7; 1], vec![0; 4_096], vec![7; 900_000]] {
        let folder = tempfile::tempdir().unwrap();
        let store = open(folder.path()).unwrap();
        append(&store, 0..5).unwrap();
        let [torn, unfinished] = [0, 1].map(|segment| file(&store, segment));
        drop(store);
        fs::write(&torn, [fs::read(&torn).unwrap(), tail.clone()].concat()).unwrap();
        fs::write(&unfinished, tail).unwrap();
        let store = open(folder.path()).unwrap();
        assert!(read(&store).unwrap() == (0..5) && !unfinished.exists());
        append(&store, 5..15).unwrap();
        assert_eq!(read(&store).unwrap(), 0..15);
    }
}

#[test]
fn a_missing_or_short_file_is_noticed_at_every_start() {
    let remove: fn(&Path) = |path| fs::remove_file(path).unwrap();
    let shorten: fn(&Path) = |path| cut(path, path.metadata().unwrap().len() - 1);
    let remove_all: fn(&Path) = |path| fs::remove_dir_all(path.parent().unwrap()).unwrap();
    for (segment, damage) in [(0, remove), (1, remove), (0, shorten), (1, shorten), (0, remove_all)]
    {
        let folder = tempfile::tempdir().unwrap();
        let store = open(folder.path()).unwrap();
        append(&store, 0..15).unwrap();
        damage(&file(&store, segment));
        assert!(matches!(read(&store), Err(Error::Damaged(_))));
        drop(store);
        assert!((0..2).all(|_| matches!(open(folder.path()), Err(Error::Damaged(_)))));
    }
}

#[test]
fn a_flipped_bit_or_a_zeroed_block_is_never_read_copied_or_appended_to() {
    let folder = tempfile::tempdir().unwrap();
    append(&open(folder.path()).unwrap(), 0..8).unwrap();
    let path = file(&open(folder.path()).unwrap(), 0);
    let whole = fs::read(&path).unwrap();
    let flips =
        [0, 1, 3, 200_000, whole.len() - 1].map(|place| (place..place + 1, whole[place] ^ 1));
    for (places, value) in flips.into_iter().chain([(0..4_096, 0), (303_104..307_200, 0)]) {
        let mut bytes = whole.clone();
        bytes[places].fill(value);
        fs::write(&path, bytes).unwrap();
        let (store, pool) = (open(folder.path()).unwrap(), tempfile::tempdir().unwrap());
        assert!(matches!(read(&store), Err(Error::Damaged(_))));
        assert!(matches!(append(&store, 8..9), Err(Error::Damaged(_))));
        let (snapshot, pool) = (store.file_snapshot().unwrap(), Pool(pool.path().into()));
        let copied = snapshot.listing.files().try_for_each(|id| carry(&snapshot, id, &pool));
        assert!(matches!(copied, Err(Error::Damaged(_))));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_fails_the_whole_batch_and_loses_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    append(&store, 0..5).unwrap();
    std::os::unix::fs::symlink("/dev/full", file(&store, 1).with_extension("tmp")).unwrap();
    let Err(Error::Io(error)) = append(&store, 5..15) else { panic!("the disk had room") };
    assert_eq!((error.kind(), read(&store).unwrap()), (std::io::ErrorKind::StorageFull, 0..5));
    drop(store);
    let store = open(folder.path()).unwrap();
    append(&store, 5..15).unwrap();
    assert_eq!(read(&store).unwrap(), 0..15);
}

#[test]
fn a_dropped_file_stays_until_its_last_reader_and_its_last_copy_have_ended() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(&folder.path().join("source")).unwrap();
    append(&store, 0..25).unwrap();
    let (reader, snapshot, bytes) =
        (store.snapshot(), store.file_snapshot().unwrap(), store.size_bytes());
    (0..2).for_each(|segment| drop_segment(&store, segment).unwrap());
    append(&store, 25..28).unwrap();
    assert_eq!((read(&store).unwrap(), read_at(&store, &reader).unwrap()), (20..28, 0..25));
    assert!(store.size_bytes() < bytes / 2);
    drop(reader);
    let (copy, _) = copy_into(&SEGMENTED, &snapshot, &Files::default(), folder.path());
    assert_eq!(read(&copy).unwrap(), 0..25);
    drop(snapshot);
    until("the files go", || (0..2).all(|segment| !file(&store, segment).exists()));
}

#[test]
fn a_copy_takes_the_segments_that_it_has_and_appends_to_none_that_it_shares() {
    let folder = tempfile::tempdir().unwrap();
    let [source, old] = ["source", "old"].map(|name| open(&folder.path().join(name)).unwrap());
    [&source, &old].into_iter().for_each(|store| append(store, 0..25).unwrap());
    let (snapshot, own) = (source.file_snapshot().unwrap(), old.files().unwrap());
    let (copy, fetched) = copy_into(&SEGMENTED, &snapshot, &own, folder.path());
    assert_eq!(fetched, snapshot.listing.files().count() - 3);
    append(&old, 25..29).unwrap();
    let mut batch = copy.batch();
    batch.insert(BULK, row(25).0, "another history".into());
    batch.commit().unwrap();
    assert_eq!(read(&old).unwrap(), 0..29);
    let last = copy.rows(&copy.snapshot(), BULK, (Unbounded, Unbounded)).map(Result::unwrap).last();
    assert_eq!(last, Some((row(25).0, "another history".into())));
}

/// Appends within a segment and across two, and drops one. `durable` is the end that was reported.
fn live(path: &Path, durable: &mut u64) -> Result<(), Error> {
    let store = open(path)?;
    let found = read(&store).unwrap();
    assert!(found.end >= *durable, "{found:?} is left of {durable}");
    *durable = found.end;
    for (rows, is_lent) in [(3, false), (2, true), (3, false), (6, false), (3, true)] {
        let numbers = *durable..*durable + rows;
        if is_lent { append_lent(&store, numbers, true) } else { append(&store, numbers) }?;
        *durable += rows;
    }
    drop_segment(&store, 0)
}

/// Returns whether the store made more than `after` syncs.
fn fail_syncs(after: u64, restarts_first: bool) -> bool {
    let (dir, injector) = (tempfile::tempdir().unwrap(), Injector::default());
    let (data, mut durable) = (dir.path().join("data"), 0);
    fs::create_dir(&data).unwrap();
    let disk = injector.catch_syncs(&data, &dir.path().join("record")).unwrap();
    let path = data.join("store");
    drop(open(&path).unwrap());
    let failing = injector.inject(Fault::FailSync { only: Syncs { after, ..Syncs::default() } });
    let has_failed = (0..2).try_for_each(|_| live(&path, &mut durable)).is_err();
    drop(failing);
    if restarts_first {
        live(&path, &mut durable).unwrap();
    }
    disk.cut_power().unwrap();
    let found = open(&path).and_then(|store| read(&store));
    assert!(found.as_ref().is_ok_and(|found| found.end >= durable), "after {after}: {found:?}");
    has_failed
}

#[test]
fn a_power_cut_after_any_failed_sync_keeps_every_durable_row_with_or_without_a_restart() {
    let next = AtomicU64::new(0);
    let fail_next = || {
        let after = next.fetch_add(1, Relaxed);
        fail_syncs(after, false) | fail_syncs(after, true)
    };
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(|| while fail_next() {}))));
    assert!(next.into_inner() > 25, "the injector saw too few syncs");
}

#[test]
fn a_copy_outlasts_a_power_cut() {
    let (dir, injector) = (tempfile::tempdir().unwrap(), Injector::default());
    let (source, home) = (open(&dir.path().join("source")).unwrap(), dir.path().join("data"));
    append(&source, 0..12).unwrap();
    append_lent(&source, 12..15, false).unwrap();
    fs::create_dir(&home).unwrap();
    let disk = injector.catch_syncs(&home, &dir.path().join("record")).unwrap();
    drop(copy_into(&SEGMENTED, &source.file_snapshot().unwrap(), &Files::default(), &home));
    disk.cut_power().unwrap();
    assert_eq!(read(&open(&home.join("store")).unwrap()).unwrap(), 0..15);
}

#[test]
fn the_blob_files_of_an_emptied_table_are_deleted_once_its_last_reader_has_gone() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), &APPEND_ONLY, 1 << 20).unwrap();
    write(&store, 0..40, 100_000);
    store.tables[BULK].rotate_memtable_and_wait().unwrap();
    let blob_files = || store.tables[BULK].path().join("blobs").read_dir().unwrap().count();
    let (reader, mut batch) = (store.snapshot(), store.batch());
    (0..40_u32).for_each(|number| batch.remove(BULK, number.to_be_bytes().into()));
    batch.commit().unwrap();
    let reclaim = std::thread::spawn(store.reclaim(BULK).unwrap());
    let checkpoint = || {
        let mut batch = store.batch();
        batch.insert(SMALL, "later".into(), Slice::empty());
        batch.commit().unwrap();
    };
    let version = || fjall::AbstractTree::current_version(&store.tables[BULK].tree).id();
    let before = version();
    until("a flush and two compactions", || version() >= before + 3);
    assert_eq!(
        (store.range(&reader, BULK, (Unbounded, Unbounded)).flatten().count(), blob_files()),
        (40, 1)
    );
    drop(reader);
    until("the work end", || {
        checkpoint();
        reclaim.is_finished()
    });
    assert!(reclaim.join().unwrap().is_ok() && blob_files() == 0);
    drop(store);
    assert_eq!(rows(&Store::open(folder.path(), &APPEND_ONLY, 1 << 20).unwrap())[BULK], 0);
}
