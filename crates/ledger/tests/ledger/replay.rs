//! The Raft entries of releases 0.2.0, 0.3.0 and 0.5.0, and of commit 709bc6a5, give the tables that they gave then, byte for byte.
//! `migration` does the same for release 0.1.0.
//!
//! `fixtures/record.rs` made each fixture under its release. Never make one with a later release: if
//! a test here fails, replicas that upgrade at different entries would disagree.

use std::collections::BTreeSet;

use alloy_primitives::keccak256;
use kestrel_ledger::rules::{Action, Command, Entry, Ledger, read_proposal};
use kestrel_raft::{Bytes, Machine, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{
    migration::{rows, tables_with},
    world::World,
};

const RELEASE_0_2: &[u8] = include_bytes!("../fixtures/ledger-0.2.0.bin");
const RELEASE_0_3: &[u8] = include_bytes!("../fixtures/ledger-0.3.0.bin");
const RELEASE_0_5: &[u8] = include_bytes!("../fixtures/ledger-0.5.0.bin");
const VERSION_6: &[u8] = include_bytes!("../fixtures/ledger-709bc6a5.bin");

#[derive(Deserialize)]
struct Recording {
    genesis_json: String,
    /// Each table's rows at the start.
    checkpoint: Vec<Vec<(Bytes, Bytes)>>,
    events: Vec<Event>,
}

#[derive(Deserialize)]
enum Event {
    Entry {
        now_ms: u64,
        entry: Bytes,
    },
    Forced {
        generation: Option<u64>,
        unix_s: u64,
    },
    /// The first bytes of each table's hash.
    Tables(Vec<[u8; 4]>),
}

/// Returns how many of the blocks that committed had followed the order of lost ones.
fn replay(recording: &Recording, officers: &[&'static str], reload_period: usize) -> usize {
    let mut rebuilt = BTreeSet::new();
    let genesis = serde_json::from_str(&recording.genesis_json).unwrap();
    let mut world = World::load_with(&genesis, officers, tables_with(&recording.checkpoint));
    for (count, event) in (1..).zip(&recording.events) {
        match event {
            Event::Entry { now_ms, entry } => {
                world.ledger.apply(*now_ms, decode(entry), &mut world.tables);
            }
            Event::Forced { generation, unix_s } => {
                world.ledger.go_on_by_force(*generation, *unix_s, &mut world.tables);
            }
            Event::Tables(hashes) => {
                let tables = world.saved().1;
                for (table, hash) in Ledger::TABLES.iter().zip(hashes) {
                    let found = keccak256(encode(&rows(&tables, *table)));
                    assert!(found.starts_with(hash), "{table:?} differs at event {count}");
                }
            }
        }
        if count % reload_period == 0 {
            world.reload();
        }
        let head = world.ledger.record().number;
        let manifest = read_proposal(head, &world.tables).map(|it| it.manifest);
        let has_kept = manifest.is_some_and(|it| it.v2().is_some_and(|it| !it.kept().is_empty()));
        rebuilt.extend(has_kept.then_some(head));
    }
    rebuilt.len()
}

/// The `officers` had tokens from genesis on, beside the operator.
fn assert_replays(fixture: &[u8], officers: &[&'static str]) -> usize {
    let mut rebuilt = 0;
    for recording in decode::<Vec<Recording>>(fixture) {
        assert!(matches!(recording.events.last(), Some(Event::Tables(_))));
        rebuilt += replay(&recording, officers, usize::MAX);
        replay(&recording, officers, 7);
    }
    rebuilt
}

#[test]
fn entries_of_release_0_2_give_its_tables() {
    assert_replays(RELEASE_0_2, &[]);
}

#[test]
fn entries_of_release_0_3_give_its_tables() {
    assert_replays(RELEASE_0_3, &[]);
}

#[test]
fn entries_of_release_0_5_give_its_tables() {
    let rebuilt = assert_replays(RELEASE_0_5, &[]);
    assert!(rebuilt >= 10, "the fixture has only {rebuilt} rebuilt blocks");
}

#[test]
fn entries_of_version_6_give_its_tables() {
    assert_replays(VERSION_6, &["approver"]);
}

/// The variants that a command uses, each as its enum's name and its index.
fn variants(command: &Command) -> Vec<(&'static str, u8)> {
    fn index(variant: &impl Serialize) -> u8 {
        encode(variant)[0]
    }
    let mut found = vec![("Command", index(command))];
    match command {
        Command::Screened(_, inner) => found.extend(variants(inner)),
        Command::Retain(step) => found.push(("Step", index(step))),
        Command::Writes(writes) => {
            for write in writes {
                found.push(("Action", index(&write.action)));
                if let Action::Edit(_, edit) = &write.action {
                    found.push(("Edit", index(edit)));
                }
            }
        }
        _ => {}
    }
    found
}

#[test]
fn the_fixtures_have_every_kind_of_command_that_their_releases_had() {
    for (fixture, commands) in [(RELEASE_0_2, 10), (RELEASE_0_3, 14)] {
        let mut seen = BTreeSet::new();
        for event in decode::<Vec<Recording>>(fixture).into_iter().flat_map(|it| it.events) {
            if let Event::Entry { entry, .. } = event
                && let Entry::V2(command) = decode(&entry)
            {
                seen.extend(variants(&command));
            }
        }
        let count = |name| seen.iter().filter(|(of, _)| *of == name).count();
        assert_eq!(["Command", "Action", "Edit", "Step"].map(count), [commands, 7, 6, 3]);
    }
}
