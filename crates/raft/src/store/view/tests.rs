use std::path::Path;

use kestrel_cold::RunFolder;
use kestrel_disk::{FileSnapshot, Files, Pool};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::{
    MemoryTables,
    store::{
        disk::{BlankDisk, Checkpoint},
        folder::Schema,
    },
};

const TABLES: &[Table] = &[Table("one"), Table("two")];

fn open(path: &Path, unordered: &[Table]) -> LiveTables {
    let disk = Disk::open(
        path.into(),
        Schema {
            format: 1,
            oldest_format: 1,
            tables: TABLES,
            added_tables: 0,
            append_only: &[],
            segmented: &[],
            cold: &[],
        },
        &RunFolder::in_data_dir(path),
    )
    .unwrap();
    LiveTables::new(Arc::new(disk), unordered, &[])
}

/// Some keys are the start of others, and some agree for a long way.
fn key(rng: &mut StdRng) -> Vec<u8> {
    [vec![0; rng.random_range(0..3) * 9], vec![rng.random_range(0..7)]].concat()
}

fn change(rng: &mut StdRng, both: [&mut dyn Tables; 2]) {
    let (table, key) = (TABLES[rng.random_range(0..2)], key(rng));
    let value = rng.random_bool(0.7).then(|| vec![rng.random::<u8>(); rng.random_range(0..4)]);
    both.into_iter().for_each(|tables| match value.clone() {
        Some(value) => tables.put(table, &key, value.into()),
        None => tables.delete(table, &key),
    });
}

fn assert_same(rng: &mut StdRng, real: &dyn ReadTables, expected: &MemoryTables) {
    for &table in TABLES {
        let (from, to) = (key(rng), key(rng));
        assert_eq!(real.get(table, &from), expected.get(table, &from));
        for (from, to) in [(&[][..], None), (&from, None), (&from, Some(&to[..]))] {
            assert!(real.range(table, from, to).eq(expected.range(table, from, to)));
        }
    }
}

#[test]
fn layers_read_like_plain_tables_and_a_view_never_changes() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (mut live, mut expected) = (open(dir.path(), &[]), MemoryTables::default());
    let (mut held, mut unwritten) = ((live.view().clone(), expected.clone()), None);
    for _ in 0..3000 {
        match rng.random_range(0..50) {
            0..45 => change(&mut rng, [&mut live, &mut expected]),
            45 => held = (live.view().clone(), expected.clone()),
            _ => match unwritten.take() {
                Some(layer) => live.disk().write(&layer, &Default::default(), None).unwrap(),
                None => unwritten = Some(live.seal()),
            },
        }
        assert_same(&mut rng, &live, &expected);
        assert_same(&mut rng, &held.0, &held.1);
    }
}

#[test]
fn unordered_tables_read_like_plain_ones_through_crashes_around_filing_and_through_backups() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(2));
    let (mut home, mut filed) = (dir.path().join("first"), 0);
    let (mut live, mut expected) = (open(&home, TABLES), MemoryTables::default());
    for round in 0..150 {
        let mut change_some = |live: &mut LiveTables, expected: &mut MemoryTables| {
            for _ in 0..rng.random_range(0..20) {
                change(&mut rng, [live, expected]);
                assert_same(&mut rng, live, expected);
            }
        };
        change_some(&mut live, &mut expected);
        let (mut layer, durable) = (live.seal(), expected.clone());
        change_some(&mut live, &mut expected);
        let crashes = rng.random_bool(0.2);
        if crashes {
            layer.full.truncate(rng.random_range(0..3));
        }
        filed += layer.full.len();
        live.disk().write(&layer, &Default::default(), None).unwrap();
        if crashes && round % 3 == 0 {
            home = dir.path().join(round.to_string());
            let (sink, chunks) = std::sync::mpsc::channel();
            live.disk()
                .export(&live.disk().snapshot(), None, move |chunk| sink.send(chunk).map_err(drop))
                .unwrap();
            open(&home, &[]).disk().import(chunks.into_iter()).unwrap().unwrap();
        }
        if crashes {
            drop(live);
            (live, expected) = (open(&home, TABLES), durable);
        }
        assert_same(&mut rng, &live, &expected);
    }
    assert!(filed > 10);
    let View { disk, at, .. } = live.view();
    assert!(disk.range(at, disk.pages(), bounds(&[0], None)).count() < 60, "pages are deleted");
}

/// Writes a checkpoint for each round. The same round always makes the same changes.
fn play(live: &mut LiveTables, rounds: std::ops::Range<u64>) {
    for round in rounds {
        let rng = &mut StdRng::seed_from_u64(round);
        (0..20).for_each(|_| change(rng, [live, &mut MemoryTables::default()]));
        let (layer, at) = (live.seal(), Checkpoint { now_ms: round + 1, ..Default::default() });
        live.disk().write(&layer, &at, None).unwrap();
    }
}

fn assert_played(live: &LiveTables, rounds: u64) {
    let mut expected = MemoryTables::default();
    for mut rng in (0..rounds).map(StdRng::seed_from_u64) {
        (0..20).for_each(|_| change(&mut rng, [&mut expected, &mut MemoryTables::default()]));
    }
    let rng = &mut StdRng::seed_from_u64(0);
    (0..100).for_each(|_| assert_same(rng, live, &expected));
}

fn copy(snapshot: &FileSnapshot, home: &Path) -> Disk {
    let pool = Pool(home.with_extension("pool"));
    for id in pool.prepare(&snapshot.listing, &Files::default()).unwrap() {
        let (mut from, mut to) =
            (snapshot.files.read(id).unwrap().unwrap(), pool.receive(id).unwrap());
        std::iter::from_fn(|| from.next_piece().unwrap()).for_each(|it| to.write(&it).unwrap());
        to.finish().unwrap();
    }
    let blank = BlankDisk::create(
        home.into(),
        Schema {
            format: 1,
            oldest_format: 1,
            tables: TABLES,
            added_tables: 0,
            append_only: &[],
            segmented: &[],
            cold: &[],
        },
    )
    .unwrap();
    blank.fill(&snapshot.listing, &pool, &RunFolder::in_data_dir(home)).unwrap()
}

#[test]
fn rows_from_before_staging_and_copies_taken_during_filing_stay_right_through_restarts() {
    let dir = tempfile::tempdir().unwrap();
    let source = dir.path().join("source");
    play(&mut open(&source, &[]), 0..5);
    let mut live = open(&source, TABLES);
    let snapshots: Vec<_> = std::thread::scope(|scope| {
        let (disk, writer) = (live.disk().clone(), scope.spawn(|| play(&mut live, 5..60)));
        let snapshot = || (!writer.is_finished()).then(|| disk.file_snapshot().unwrap());
        [disk.file_snapshot().unwrap()]
            .into_iter()
            .chain(std::iter::from_fn(snapshot).take(2))
            .collect()
    });
    for (number, snapshot) in snapshots.into_iter().enumerate() {
        let home = dir.path().join(number.to_string());
        let disk = copy(&snapshot, &home);
        disk.keep(true);
        let rounds = disk.checkpoint(&disk.snapshot()).now_ms;
        let mut copied = LiveTables::new(Arc::new(disk), TABLES, &[]);
        assert_played(&copied, rounds);
        play(&mut copied, rounds..rounds + 8);
        drop(copied);
        assert_played(&open(&home, TABLES), rounds + 8);
    }
    drop(live);
    assert_played(&open(&source, TABLES), 60);
}

#[test]
fn a_retired_table_is_emptied_through_restarts_and_the_other_is_kept() {
    let (dir, [retired, kept]) = (tempfile::tempdir().unwrap(), [TABLES[0], TABLES[1]]);
    let mut live = open(dir.path(), TABLES);
    for key in 0..200u8 {
        TABLES.iter().for_each(|table| live.put(*table, &[key], vec![key].into()));
        if key % 10 == 9 {
            let layer = live.seal();
            live.disk().write(&layer, &Default::default(), None).unwrap();
        }
    }
    for _ in 0..3 {
        for _ in 0..9 {
            let layer = live.seal_retiring(&[retired], None);
            live.disk().write(&layer, &Default::default(), None).unwrap();
        }
        drop(live);
        live = open(dir.path(), TABLES);
    }
    assert_eq!([retired, kept].map(|table| live.range(table, &[], None).count()), [0, 200]);
}

#[test]
fn expired_rows_go_a_share_at_a_time_and_no_other_does() {
    let (dir, table) = (tempfile::tempdir().unwrap(), TABLES[0]);
    let mut live = open(dir.path(), &[]);
    (0..200).for_each(|key| live.put(table, &[key], Bytes::new()));
    for (end, first_left) in
        [(90, 32), (90, 64), (90, 90), (90, 90), (91, 91), (150, 123), (150, 150)]
    {
        let layer = live.seal_retiring(&[], Some((table, vec![end])));
        live.disk().write(&layer, &Default::default(), None).unwrap();
        // This makes the view show the disk as it is now.
        live.seal();
        let left = live.range(table, &[], None).map(|(key, _)| key[0]);
        assert!(left.eq(first_left..200), "before {end}");
    }
}
