//! Each sync in a store's life fails in turn, and the power is cut at once or after a restart.

use std::sync::atomic::AtomicU64;

use kestrel_faults::{Fault, Injector, Syncs};

use super::*;

/// Rows this large go to blob files.
const ROW_BYTES: usize = 3_000;

/// Opens a store and adds rows in every way, counting those that have been reported durable.
fn live(path: &Path, durable: &mut usize) -> Result<(), Error> {
    let store = Store::open(path, &APPEND_ONLY, 1 << 20)?;
    let row = |number: usize| (Slice::from(number.to_be_bytes()), vec![7; ROW_BYTES].into());
    *durable = checked_rows(&store, *durable);
    for step in 0..5 {
        let (key, value) = row(*durable);
        match step {
            1 => store.ingest(BULK, [(key, Some(value))].into_iter())?,
            _ => {
                let mut batch = store.batch();
                batch.insert(BULK, key.clone(), value);
                batch.insert(SMALL, key, Slice::empty());
                batch.commit()?;
            }
        }
        *durable += 1;
        if step == 2 {
            store.file_snapshot()?;
        }
    }
    Ok(())
}

/// Reads every row, and returns how many there are.
fn checked_rows(store: &Store, at_least: usize) -> usize {
    let rows = store.range(&store.snapshot(), BULK, (Unbounded, Unbounded)).enumerate();
    let rows = rows.map(|(number, row)| {
        let (key, value) = row.unwrap();
        assert!(*key == number.to_be_bytes() && *value == [7; ROW_BYTES]);
    });
    let count = rows.count();
    assert!(count >= at_least, "{count} rows are left of {at_least}");
    count
}

/// Returns whether the store made more than `after` syncs.
fn fail_syncs(after: u64, restarts_first: bool) -> bool {
    let (dir, injector) = (tempfile::tempdir().unwrap(), Injector::default());
    let (data, mut durable) = (dir.path().join("data"), 0);
    fs::create_dir(&data).unwrap();
    let disk = injector.catch_syncs(&data, &dir.path().join("record")).unwrap();
    let path = data.join("store");
    let failing = injector.inject(Fault::FailSync { only: Syncs { after, ..Syncs::default() } });
    let has_failed = live(&path, &mut durable).is_err();
    drop(failing);
    let context = |error| panic!("after {after} syncs: {error}");
    if restarts_first {
        // With no flush, which would move the journal's rows to new files.
        let store = Store::open(&path, &APPEND_ONLY, 1 << 20).unwrap_or_else(context);
        durable = checked_rows(&store, durable) + 1;
        let mut batch = store.batch();
        batch.insert(BULK, (durable - 1).to_be_bytes().into(), vec![7; ROW_BYTES].into());
        batch.commit().unwrap();
    }
    disk.cut_power().unwrap();
    checked_rows(&Store::open(&path, &APPEND_ONLY, 1 << 20).unwrap_or_else(context), durable);
    has_failed
}

fn fail_each_sync(restarts_first: bool) {
    let next = AtomicU64::new(0);
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| while fail_syncs(next.fetch_add(1, Relaxed), restarts_first) {});
        }
    });
    assert!(next.into_inner() > 50, "the injector saw too few syncs");
}

#[test]
fn a_power_cut_at_any_sync_keeps_every_durable_row() {
    fail_each_sync(false);
}

#[test]
fn a_restart_after_any_failed_sync_survives_a_later_power_cut() {
    fail_each_sync(true);
}

#[test]
fn a_copy_survives_a_power_cut_and_so_do_the_files_in_its_pool() {
    let (dir, injector) = (tempfile::tempdir().unwrap(), Injector::default());
    let (home, mut durable) = (dir.path().join("data"), 0);
    live(&dir.path().join("source"), &mut durable).unwrap();
    let source = Store::open(&dir.path().join("source"), &APPEND_ONLY, 1 << 20).unwrap();
    let snapshot = source.file_snapshot().unwrap();
    fs::create_dir(&home).unwrap();
    let disk = injector.catch_syncs(&home, &dir.path().join("record")).unwrap();
    drop(copy(&snapshot, &Files::default(), &home));
    // The kernel may write a folder back at any time.
    File::open(home.join("pool")).unwrap().sync_all().unwrap();
    disk.cut_power().unwrap();
    checked_rows(&Store::open(&home.join("store"), &APPEND_ONLY, 1 << 20).unwrap(), durable);

    fs::remove_dir_all(home.join("store")).unwrap();
    let (again, fetched) = copy(&snapshot, &Files::default(), &home);
    assert_eq!((checked_rows(&again, durable), fetched), (durable, 0));
}
