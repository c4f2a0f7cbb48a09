use std::fs::{self, File};
use std::ops::Bound::Unbounded;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Error, Slice, Store};

const BULK: usize = 0;
const SMALL: usize = 1;

fn open(path: &Path) -> Result<Store, Error> {
    Store::open(path, &["bulk", "small"], 1 << 20)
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
fn a_torn_end_loses_whole_batches_only() {
    let folder = tempfile::tempdir().unwrap();
    write(&open(folder.path()).unwrap(), 0..10, 1_000);
    cut(&folder.path().join("0.jnl"), 5_000);
    let [bulk, small] = rows(&open(folder.path()).unwrap());
    assert!(bulk == small && (1..10).contains(&bulk));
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
