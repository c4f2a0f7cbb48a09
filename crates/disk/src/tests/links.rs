//! Rows whose ends are in other files, under the faults that segments get.

use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;

use xxhash_rust::xxh3::xxh3_128;

use super::segments::{SEGMENTED, drop_segment, file, open, read, row, until};
use super::*;
use crate::{FileId, Loan};

/// Segments have ten, so files and segments end at different rows.
const ROWS_PER_FILE: u64 = 4;

fn lender(store: &Store, number: u64) -> PathBuf {
    store.tables[BULK].path().join(format!("lender-{number}"))
}

fn link(store: &Store, number: u64) -> PathBuf {
    store.tables[BULK].path().join(format!("links/{number}"))
}

/// Writes all but the start of each row to a lender, and then the rows. A new lender takes the place
/// of an old one if it `replaces`.
pub fn append_lent(store: &Store, numbers: Range<u64>, mut replaces: bool) -> Result<(), Error> {
    let mut batch = store.batch();
    for number in numbers {
        let ((key, value), number) = (row(number), number - number % ROWS_PER_FILE);
        let path = lender(store, number);
        if std::mem::take(&mut replaces) || !path.exists() {
            fs::remove_file(&path).ok();
            fs::write(&path, "the lender's own")?;
        }
        let mut file = fs::File::options().append(true).open(&path)?;
        file.write_all(&value[10..])?;
        file.sync_data()?;
        let whole = fs::read(&path)?;
        let prefix = FileId { checksum: xxh3_128(&whole), bytes: whole.len() as u64 };
        let place = (whole.len() + 10 - value.len()) as u64..prefix.bytes;
        batch.insert_lent(BULK, &key, value, Loan { number, path, prefix, place });
    }
    batch.commit()
}

#[test]
fn lent_bytes_are_not_written_again_and_outlast_their_lender() {
    let folder = tempfile::tempdir().unwrap();
    for (numbers, replaces) in [(0..1, false), (1..6, false), (6..13, true), (13..25, false)] {
        append_lent(&open(folder.path()).unwrap(), numbers, replaces).unwrap();
    }
    let store = open(folder.path()).unwrap();
    (0..25).step_by(4).for_each(|number| fs::remove_file(lender(&store, number)).unwrap());
    assert_eq!(read(&store).unwrap(), 0..25);
    assert!(file(&store, 0).metadata().unwrap().len() < 500);
    assert!((1_500_000..1_600_000).contains(&store.size_bytes()));
}

#[test]
fn a_link_goes_with_the_last_segment_that_points_into_it_whichever_is_dropped_first() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    append_lent(&store, 0..25, false).unwrap();
    let links_are = |kept: &[u64]| {
        let are = || (0..30).all(|number| link(&store, number).exists() == kept.contains(&number));
        until("only the links that are needed", are);
    };
    drop_segment(&store, 1).unwrap();
    links_are(&[0, 4, 8, 20, 24]);
    drop_segment(&store, 0).unwrap();
    links_are(&[20, 24]);
    assert!(read(&store).unwrap() == (20..25) && store.size_bytes() < 400_000);
    // The newest stays, since its lender may have more.
    drop_segment(&store, 2).unwrap();
    links_are(&[24]);
}

#[test]
fn a_missing_or_short_link_is_noticed_at_a_start_and_a_flipped_bit_is_never_read_or_copied() {
    let [folder, pool] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let store = open(folder.path()).unwrap();
    append_lent(&store, 0..8, false).unwrap();
    let (path, pool) = (link(&store, 0), Pool(pool.path().into()));
    let whole = fs::read(&path).unwrap();
    for (places, value) in
        [(16..17, whole[16] ^ 1), (70_000..74_096, 0), (whole.len() - 1..whole.len(), 1)]
    {
        let mut bytes = whole.clone();
        bytes[places].fill(value);
        fs::write(&path, bytes).unwrap();
        assert!(matches!(read(&store), Err(Error::Damaged(_))));
        let snapshot = store.file_snapshot().unwrap();
        let copied = snapshot.listing.files().try_for_each(|id| carry(&snapshot, id, &pool));
        assert!(matches!(copied, Err(Error::Damaged(_))));
    }
    drop(store);
    fs::write(&path, &whole[1..]).unwrap();
    assert!(matches!(open(folder.path()), Err(Error::Damaged(_))));
    fs::remove_file(path).unwrap();
    assert!(matches!(open(folder.path()), Err(Error::Damaged(_))));
}

#[test]
fn a_copy_fetches_no_lent_file_that_it_has_and_goes_on_with_its_own_lenders() {
    let folder = tempfile::tempdir().unwrap();
    let [source, old] = ["source", "old"].map(|name| open(&folder.path().join(name)).unwrap());
    append_lent(&source, 0..22, false).unwrap();
    [0..3, 3..13].into_iter().for_each(|numbers| append_lent(&old, numbers, false).unwrap());
    let (snapshot, own) = (source.file_snapshot().unwrap(), old.files().unwrap());
    let (copy, fetched) = copy_into(&SEGMENTED, &snapshot, &own, folder.path());
    // Three lent files, and the first segment.
    assert_eq!(fetched, snapshot.listing.files().count() - 4);
    append_lent(&copy, 22..30, false).unwrap();
    assert_eq!([&copy, &old].map(|store| read(store).unwrap()), [0..30, 0..13]);
}
