use std::sync::Arc;

use bytes::Bytes;
use kestrel_archive::{Archive, Location};
use kestrel_net::CallError;
use kestrel_retention::{Step, sealed};

use super::*;
use crate::{
    Command, Request,
    fixtures::{InMemory, params, tx},
    history::{self, Found},
    reader::Reader,
};

/// Three sealed segments of 40 records each, and an open one.
fn filled(restarts: bool) -> (InMemory, Vec<Segment>) {
    let mut log = InMemory::before_the_first_cut(params());
    for id in 0..65 {
        log.append(id, vec![tx(id, 5_000), tx(id + 100, 5_000)], 0);
        if restarts {
            log.restart();
        }
    }
    let sealed: Vec<_> = sealed(&log.tables, Position(0)).collect();
    assert!(sealed.iter().map(|segment| segment.end.0).eq([40, 80, 120]));
    (log, sealed)
}

fn ask(log: &mut InMemory, step: fn(Position) -> Step, first: u64) -> (u64, u64) {
    log.apply(100, Command::V2(Request::Retain(step(Position(first)))));
    log.restart();
    let Progress { archived_end, kept_from, .. } = log.log.segments.unwrap().progress;
    (archived_end.0, kept_from.0)
}

#[test]
fn segments_do_not_depend_on_restarts_and_their_hashes_are_chained() {
    let [(log, sealed), (_, restarted)] = [false, true].map(filled);
    assert_eq!(sealed, restarted);
    // A name ends with the hash before the segment, and then its own.
    let hash = |segment: &Segment, at| segment.name().split('-').nth(at).unwrap().to_owned();
    assert!(sealed.windows(2).all(|pair| hash(&pair[1], 2) == hash(&pair[0], 3)));
    // The same rows have another hash without the segments before them.
    let (mut alone, mut tables) = (Segment::starting(sealed[1].first), log.tables.clone());
    let rows = sealed[1].rows(&log.tables, sealed[1].first);
    rows.for_each(|(end, row)| alone.add(end, row, 0, &mut tables));
    assert!(alone.bytes == sealed[1].bytes && hash(&alone, 3) != hash(&sealed[1], 3));
    assert!(sealed.iter().all(|segment| segment.object(&log.tables).len() as u64 == segment.bytes));
}

#[test]
fn a_file_passes_only_as_its_own_segment_and_only_unchanged() {
    let (log, sealed) = filled(false);
    let file = sealed[1].object(&log.tables);
    assert_eq!(sealed[1].check(&file.clone().into()).unwrap().len(), 20);
    assert!(sealed[0].check(&file.clone().into()).is_none());
    for place in (0..40).chain((40..file.len()).step_by(997)) {
        let mut flipped = file.clone();
        flipped[place] ^= 1;
        assert!(sealed[1].check(&flipped.into()).is_none());
        assert!(sealed[1].check(&Bytes::copy_from_slice(&file[..place])).is_none());
    }
}

#[test]
fn only_the_oldest_segment_is_dropped_and_only_after_it_was_archived() {
    let (mut log, _) = filled(false);
    assert_eq!(ask(&mut log, Step::Drop, 0), (0, 0));
    assert_eq!(ask(&mut log, Step::Archived, 40), (0, 0));
    for (first, archived_end) in [(0, 40), (0, 40), (41, 40), (40, 80), (80, 120), (120, 120)] {
        assert_eq!(ask(&mut log, Step::Archived, first), (archived_end, 0));
    }
    for (first, kept_from) in [(40, 0), (0, 40), (0, 40), (40, 80), (80, 120), (120, 120)] {
        assert_eq!(ask(&mut log, Step::Drop, first), (120, kept_from));
    }
    assert!(matches!(history::find(&log.tables, Position(119)), Found::Archived(_)));
    assert_eq!(log.records(120).len(), 10);
    // A stale rpc node reports a head that has been dropped.
    log.append(100, vec![tx(1, 9)], 7);
    for first in [120, 120, 131] {
        ask(&mut log, Step::Seal, first);
    }
    assert!(sealed(&log.tables, Position(120)).map(|segment| segment.end.0).eq([131]));
}

#[tokio::test]
async fn dropped_records_come_from_the_archive_or_not_at_all() {
    let ((mut log, sealed), dir) = (filled(false), tempfile::tempdir().unwrap());
    let archive = Archive::open(&Location::Folder(dir.path().into()), "log").unwrap();
    let records = log.records(0);
    let mut files = Vec::from_iter(sealed.iter().map(|segment| segment.object(&log.tables)));
    files[1][9_000] ^= 1;
    for (segment, file) in sealed.iter().zip(&files[..2]) {
        archive.store(&segment.name(), file.clone().into()).await.unwrap();
    }
    for step in [Step::Archived, Step::Drop] {
        sealed.iter().for_each(|segment| _ = ask(&mut log, step, segment.first.0));
    }
    let reader = Reader::new(Arc::new(move || Box::new(log.tables.clone())), Some(archive));
    for at in (0..40).chain(120..131) {
        let found = reader.record_before(Position(at + 1)).await;
        assert_eq!(found, Ok(records.get(at as usize).cloned()));
    }
    for (at, problem) in [(50, "is damaged"), (90, "has no")] {
        let found = reader.record_before(Position(at)).await;
        assert!(matches!(found, Err(CallError::Unavailable(why)) if why.contains(problem)));
    }
}
