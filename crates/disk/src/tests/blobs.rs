//! Append-only tables, whose large values lie in files of their own.

use std::path::PathBuf;

use super::*;

const LARGE: usize = 2_100;

fn open(path: &Path) -> Result<Store, Error> {
    Store::open(path, &APPEND_ONLY, 1 << 20)
}

fn read(store: &Store) -> Result<Vec<(Slice, Slice)>, Error> {
    store.range(&store.snapshot(), BULK, (Unbounded, Unbounded)).collect()
}

fn blob_files(store: &Store) -> Vec<PathBuf> {
    let files = store.files().unwrap();
    let paths = files.ids().map(|id| files.path(id).unwrap().to_owned());
    let mut blobs: Vec<_> =
        paths.filter(|path| path.parent().unwrap().ends_with("blobs")).collect();
    blobs.sort();
    blobs
}

/// A closed store with no journal to fall back on: its folder, its rows and its one blob file.
fn closed_copy(home: &Path) -> (PathBuf, Vec<(Slice, Slice)>, PathBuf) {
    let source = open(&home.join("source")).unwrap();
    write(&source, 0..2, LARGE);
    let (store, _) = copy(&source.file_snapshot().unwrap(), &Files::default(), home);
    (home.join("store"), read(&source).unwrap(), blob_files(&store).remove(0))
}

#[test]
fn compaction_leaves_large_values_where_they_are() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    for round in 0..3 {
        write(&store, round * 4..round * 4 + 2, LARGE);
        write(&store, round * 4 + 2..round * 4 + 4, 10);
        store.file_snapshot().unwrap();
    }
    let before = (blob_files(&store), read(&store).unwrap());
    assert_eq!((before.0.len(), before.1.len()), (3, 12));
    store.tables[BULK].major_compact().unwrap();
    assert_eq!((blob_files(&store), read(&store).unwrap()), before);
}

/// A start can replay rows that are in files already, so that a value has two blobs for a time.
#[test]
fn restarts_and_compactions_lose_no_value() {
    let folder = tempfile::tempdir().unwrap();
    let mut expected = Vec::new();
    for round in 0..6 {
        let store = open(folder.path()).unwrap();
        for _ in 0..2 {
            store.file_snapshot().unwrap();
            store.tables[BULK].major_compact().unwrap();
        }
        assert_eq!(read(&store).unwrap(), expected);
        write(&store, round..round + 1, LARGE);
        expected = read(&store).unwrap();
        store.file_snapshot().unwrap();
    }
    assert_eq!(expected.len(), 6);
}

#[test]
fn a_table_of_either_kind_is_copied_whatever_kind_the_receiver_would_make() {
    for (from, to) in [(PLAIN, APPEND_ONLY), (APPEND_ONLY, PLAIN), (APPEND_ONLY, APPEND_ONLY)] {
        let folder = tempfile::tempdir().unwrap();
        let source = Store::open(&folder.path().join("source"), &from, 1 << 20).unwrap();
        write(&source, 0..5, LARGE);
        let (store, _) =
            copy_into(&to, &source.file_snapshot().unwrap(), &Files::default(), folder.path());
        [&source, &store].into_iter().for_each(|store| write(store, 5..9, LARGE));
        store.file_snapshot().unwrap();
        drop(store);
        let store = Store::open(&folder.path().join("store"), &to, 1 << 20).unwrap();
        assert_eq!(read(&store).unwrap(), read(&source).unwrap());
        assert_eq!(blob_files(&store).is_empty(), from == PLAIN);
    }
}

#[test]
fn a_damaged_blob_file_is_not_sent_and_is_fetched_again() {
    let folder = tempfile::tempdir().unwrap();
    let source = open(&folder.path().join("source")).unwrap();
    write(&source, 0..5, LARGE);
    let snapshot = source.file_snapshot().unwrap();
    let (old, _) = copy(&snapshot, &Files::default(), &folder.path().join("old"));
    flip_a_bit(&blob_files(&old)[0], |bytes| bytes / 2);

    let (damaged, pool) = (old.file_snapshot().unwrap(), Pool(folder.path().join("pool")));
    let missing = pool.prepare(&damaged.listing, &Files::default()).unwrap();
    let sent = missing.into_iter().try_for_each(|id| carry(&damaged, id, &pool));
    assert!(matches!(sent, Err(Error::Damaged(_))));

    let (mended, fetched) = copy(&snapshot, &damaged.files, &folder.path().join("mended"));
    assert_eq!((read(&mended).unwrap(), fetched), (read(&source).unwrap(), 1));
}

#[test]
fn no_flipped_bit_in_a_blob_file_is_served() {
    let folder = tempfile::tempdir().unwrap();
    let (home, expected, blob) = closed_copy(folder.path());
    let bytes = blob.metadata().unwrap().len() as usize;
    let (header, value) = (0..42, 42..42 + LARGE);
    let rest = (2 * value.end..bytes).step_by(13);
    for place in header.chain(value.clone().step_by(500)).chain(rest) {
        flip_a_bit(&blob, |_| place);
        match open(&home).and_then(|store| read(&store)) {
            // Some fields are never used.
            Ok(rows) => assert!(rows == expected && !value.contains(&place), "byte {place}"),
            Err(error) => assert!(matches!(error, Error::Damaged(_)), "byte {place}: {error}"),
        }
        flip_a_bit(&blob, |_| place);
    }
    assert_eq!(read(&open(&home).unwrap()).unwrap(), expected);
}

#[test]
fn a_blob_file_that_is_cut_short_or_lost_is_noticed_at_the_start() {
    let folder = tempfile::tempdir().unwrap();
    let (home, _, blob) = closed_copy(folder.path());
    let is_noticed = || matches!(open(&home), Err(Error::Damaged(_)));
    for bytes in [blob.metadata().unwrap().len() - 1, 3_000, 0] {
        cut(&blob, bytes);
        assert!(is_noticed(), "{bytes} bytes");
    }
    fs::remove_file(&blob).unwrap();
    assert!(is_noticed());
    fs::remove_dir(blob.parent().unwrap()).unwrap();
    assert!(is_noticed());
}
