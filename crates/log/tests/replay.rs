//! The Raft entries of releases 0.2.0 and 0.3.0 give the tables that they gave then, byte for byte.
//! The tests of `v1` do the same for release 0.1.0.
//!
//! `fixtures/record.rs` made each fixture under its release. Never make one with a later release: if
//! a test here fails, replicas that upgrade at different entries would disagree.

use std::collections::BTreeSet;

use alloy_primitives::keccak256;
use kestrel_log::{Config, Log};
use kestrel_protocol::Params;
use kestrel_raft::{Bytes, Machine, MemoryTables, ReadTables, Tables, decode, encode};

/// Both releases had this many kinds of request.
const REQUESTS: usize = 5;

#[derive(serde::Deserialize)]
struct Recording {
    params: Params,
    /// Each table's rows at the start.
    checkpoint: Vec<Vec<(Bytes, Bytes)>>,
    /// Each with its time, and the first bytes of the hash of the tables after it.
    entries: Vec<(u64, Bytes, [u8; 4])>,
}

fn replay(Recording { params, checkpoint, entries }: &Recording, reload_period: usize) {
    let (config, mut tables) = (Config::new(params.clone()), MemoryTables::default());
    for (table, rows) in Log::TABLES.iter().zip(checkpoint) {
        rows.iter().for_each(|(key, row)| tables.put(*table, key, row.clone()));
    }
    let mut log = Log::load(&config, &tables);
    for (count, (now_ms, entry, hash)) in (1..).zip(entries) {
        log.apply(*now_ms, decode(entry), &mut tables);
        log.checkpoint(&mut tables);
        let rows = Log::TABLES.iter().flat_map(|table| tables.range(*table, &[], None));
        let found = keccak256(encode(&Vec::from_iter(rows)));
        assert!(found.starts_with(hash), "the tables differ after entry {count}");
        if count % reload_period == 0 {
            log = Log::load(&config, &tables);
        }
    }
}

fn assert_replays(fixture: &[u8]) {
    for recording in decode::<Vec<Recording>>(fixture) {
        let kinds = BTreeSet::from_iter(recording.entries.iter().map(|(_, entry, _)| entry[1]));
        assert_eq!(kinds.len(), REQUESTS);
        [usize::MAX, 7].into_iter().for_each(|period| replay(&recording, period));
    }
}

#[test]
fn entries_of_release_0_2_give_its_tables() {
    assert_replays(include_bytes!("fixtures/log-0.2.0.bin"));
}

#[test]
fn entries_of_release_0_3_give_its_tables() {
    assert_replays(include_bytes!("fixtures/log-0.3.0.bin"));
}
