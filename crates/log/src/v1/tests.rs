//! `recorded.bin` was written by release 0.1.0's own machine. It has 120 random commands, among them
//! repeated, late and `busy` appends and every kind of control record, with that release's tables
//! after the first 40 and after all.

use bytes::Bytes;
use kestrel_protocol::log::{Appended, Entry};
use kestrel_raft::{Machine, ReadTables, decode};

use super::*;
use crate::{
    Command, Log, Request,
    fixtures::{InMemory, no_repeats_from, params, tx},
};

/// Each table's keys and values.
type Rows = Vec<Vec<(Bytes, Bytes)>>;

struct Recorded {
    commands: Vec<(u64, Bytes)>,
    after_40: Rows,
    after_all: Rows,
}

fn recorded() -> Recorded {
    let (commands, after_40, after_all) = decode(include_bytes!("recorded.bin"));
    Recorded { commands, after_40, after_all }
}

fn open(rows: &Rows) -> InMemory {
    let mut params = params();
    (params.limits.backlog_records, params.limits.backlog_bytes) = (12, 250);
    let mut log = InMemory::new(params);
    for (table, rows) in Log::TABLES.iter().zip(rows) {
        rows.iter().for_each(|(key, value)| log.tables.put(*table, key, value.clone()));
    }
    log.log = Log::load(&log.config, &log.tables);
    log
}

#[test]
fn old_entries_give_the_old_releases_tables_byte_for_byte_wherever_it_stopped() {
    let Recorded { commands, after_40, after_all } = recorded();
    for (applied, rows) in [(0, Rows::new()), (40, after_40)] {
        let mut log = open(&rows);
        for (now_ms, command) in &commands[applied..] {
            log.apply(*now_ms, decode(command));
            log.restart();
            assert_eq!(log.log.retired(), []);
        }
        let rows =
            Log::TABLES[..3].iter().map(|table| log.tables.range(*table, &[], None).collect());
        assert!(rows.collect::<Rows>() == after_all, "from entry {applied}");
    }
}

#[test]
fn the_first_new_command_retires_the_index_and_keeps_every_old_record() {
    let mut log = open(&recorded().after_all);
    let (old, end) = (log.records(0), log.log.end());
    assert_eq!(old.len() as u64, end.0);
    let (repeat, last_ms) = (tx(1, 9), old.last().unwrap().timestamp_ms);
    log.tables.put(HASHES, &repeat.hash[..KEY_BYTES], encode(&0));

    assert_eq!(log.append(last_ms, vec![repeat], end.0), Appended::At(end, no_repeats_from(end)));
    log.restart();
    assert_eq!(log.log.retired(), [HASHES]);
    log.apply(last_ms + 2_000, Command::TICK);
    let records = log.records(0);
    assert_eq!((&records[..old.len()], records.len()), (&old[..], old.len() + 2));
    assert_eq!(records.last().unwrap().entry, Entry::Cut);
}

#[test]
fn chunks_move_into_sealed_segments_while_every_record_stays_readable() {
    let mut log = open(&recorded().after_all);
    let (old, old_end) = (log.records(0), log.log.end());
    let (now_ms, mut steps) = (old.last().unwrap().timestamp_ms, 0);
    while !log.log.retired().contains(&chunks::CHUNKS) {
        log.append(now_ms, vec![tx(steps, 9)], log.log.end().0);
        log.apply(now_ms, Command::V2(Request::Migrate));
        log.restart();
        steps += 1;
        let records = log.records(0);
        assert_eq!((&records[..old.len()], records.len() as u64), (&old[..], old_end.0 + steps));
    }
    assert!(steps > 2 && log.tables.range(chunks::CHUNKS, &[], None).next().is_none());
    let sealed: Vec<_> = kestrel_retention::sealed(&log.tables, Position(0)).collect();
    assert_eq!((sealed.last().unwrap().end, sealed.last().unwrap().last_ms), (old_end, now_ms));
    assert!(
        sealed.iter().all(|segment| segment.check(&segment.object(&log.tables).into()).is_some())
    );
}
