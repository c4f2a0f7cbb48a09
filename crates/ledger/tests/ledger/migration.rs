//! Leaving version 1, with tables and Raft entries that release 0.1.0 wrote.
//!
//! `fixtures/record_v1.rs` made the fixture under that release. Never make it with a later one.

use alloy_primitives::{B256, keccak256};
use kestrel_ledger::rules::{
    About, Command, Entry, Kind, Ledger, Migration, Party, ROOT, SHARDS, State, Write, Written,
    read_context, read_proposal, read_settled_ids, read_settlement, read_submission, token_hash,
};
use kestrel_protocol::{
    LegPolicy,
    judge::GetSettledIds,
    ledger::{Rejection, Verdict},
};
use kestrel_raft::{Bytes, Machine, MemoryTables, ReadTables, Table, Tables, decode, encode};
use serde::Deserialize;

use crate::{
    blocks::{self, BANKS, CIRCULATION, OPENING_CASH},
    builder::Builder,
    feeds::FROM_GENESIS,
    world::{World, leg},
};

/// Rows of these must come out byte for byte. The others hold the same facts in another form.
const UNCHANGED: [&str; 7] =
    ["open", "ended", "listings", "settled", "commands", "updates", "bases"];

#[derive(Deserialize)]
struct Recording {
    policy: LegPolicy,
    /// Each table's rows.
    checkpoint: Vec<Vec<(Bytes, Bytes)>>,
    /// The commands after the checkpoint, each with its time.
    entries: Vec<(u64, Bytes)>,
    /// What they led to: a hash of each table, one of all commits as JSON, and the held IDs.
    table_hashes: Vec<B256>,
    commits_hash: B256,
    held: usize,
    /// The row with the balances, the head, the tokens and the confirmers.
    root: Bytes,
}

fn recordings() -> Vec<Recording> {
    decode(include_bytes!("../fixtures/ledger-0.1.0.bin"))
}

/// A ledger that has loaded the checkpoint and applied the entries, reloading after every `period`.
fn replay(recording: &Recording, period: usize) -> World {
    let mut genesis = blocks::genesis();
    (genesis.version, genesis.params.leg_policy) = (1, recording.policy);
    let mut world = World::load(&genesis, tables_with(&recording.checkpoint));
    for (count, (now_ms, entry)) in (1..).zip(&recording.entries) {
        world.now_ms = *now_ms;
        world.ledger.apply(*now_ms, decode(entry), &mut world.tables);
        if count % period == 0 {
            world.ledger.checkpoint(&mut world.tables);
            world.ledger = Ledger::load(&world.genesis_config, &world.tables);
        }
    }
    world.builder = Builder::after(world.ledger.record());
    world
}

pub fn tables_with(checkpoint: &[Vec<(Bytes, Bytes)>]) -> MemoryTables {
    let mut tables = MemoryTables::default();
    for (table, rows) in Ledger::TABLES.iter().zip(checkpoint) {
        rows.iter().for_each(|(key, row)| tables.put(*table, key, row.clone()));
    }
    tables
}

pub fn rows(tables: &MemoryTables, table: Table) -> Vec<(Bytes, Bytes)> {
    tables.range(table, &[0], None).collect()
}

fn closing(world: &World) -> usize {
    world.ledger.open_allocations().filter(|(_, open)| open.state() == State::Closing).count()
}

fn commits_hash(world: &World, head: u64) -> B256 {
    let commits = (1..=head).map(|number| {
        (read_submission(number, &world.tables), read_proposal(number, &world.tables))
    });
    keccak256(serde_json::to_vec(&commits.collect::<Vec<_>>()).unwrap())
}

/// The root row also has a counter that no later release keeps up, so its bytes cannot be compared.
fn root_facts(world: &World) -> impl PartialEq + use<> {
    let ledger = &world.ledger;
    let holders = ["builder", "0", "1", "2"].map(|token| ledger.authenticate(token_hash(token)));
    let accounts = BANKS.map(|name| world.account(name));
    (ledger.heartbeat(), ledger.context(), ledger.backing(), accounts, holders)
}

#[test]
fn entries_of_the_old_release_apply_exactly_as_they_did() {
    for (seed, recording) in recordings().iter().enumerate() {
        for period in [usize::MAX, 7] {
            let mut world = replay(recording, period);
            let tables = world.saved().1;
            for (table, hash) in Ledger::TABLES.iter().zip(&recording.table_hashes) {
                let is_same = keccak256(encode(&rows(&tables, *table))) == *hash;
                assert!(is_same || !UNCHANGED.contains(&table.0), "seed {seed}, {table:?}");
            }
            let head = world.ledger.heartbeat();
            assert_eq!(commits_hash(&world, head.number), recording.commits_hash, "seed {seed}");
            assert_eq!(world.ledger.held_count(), recording.held, "seed {seed}");
            assert_eq!((head.protocol_version, head.first_v2_block), (1, None));

            let replayed = root_facts(&world);
            world.tables.put(ROOT, b"root", recording.root.clone());
            world.ledger = Ledger::load(&world.genesis_config, &world.tables);
            assert!(replayed == root_facts(&world), "seed {seed}");
        }
    }
}

#[test]
fn the_first_new_entry_ends_every_hold_and_the_chain_goes_on_from_the_head() {
    let (mut held, mut completed) = (0, 0);
    for recording in recordings() {
        let (mut world, mut restarted) = (replay(&recording, usize::MAX), replay(&recording, 7));
        held += world.ledger.held_count();
        completed += closing(&world);
        let head = world.ledger.record().number;
        world.pass(0);
        restarted.pass(0);
        let (steady, restarted) = (world.saved(), restarted.saved());
        assert!(steady.0 == restarted.0, "replicas differ");
        assert!(Ledger::TABLES.iter().all(|t| rows(&steady.1, *t) == rows(&restarted.1, *t)));
        world.reload();

        let heartbeat = world.ledger.heartbeat();
        assert_eq!((heartbeat.protocol_version, heartbeat.first_v2_block), (2, Some(head + 1)));
        assert_eq!(closing(&world), 0);
        assert!(world.ledger.open_allocations().all(|(_, open)| (open.held, open.holds) == (0, 0)));
        assert_eq!(
            [Table("holds"), Table("denials")].map(|t| rows(&world.tables, t).len()),
            [0; 2]
        );
        let cash = BANKS.map(|name| world.account(name)).map(|bank| bank.free + bank.allocated);
        assert_eq!(
            cash.iter().sum::<u128>() + world.ledger.backing(),
            3 * OPENING_CASH + CIRCULATION
        );

        BANKS.into_iter().for_each(|name| world.freeze(name, false));
        let id = world.live(10, None);
        world.settle(&[leg(u64::MAX, id, 1)]);
        assert_eq!(world.story("birch", 0).last(), Some(&(Kind::Settled, 1)));
        assert_eq!(commits_hash(&world, head), recording.commits_hash);
        let commits = world.ledger.ledger_update(&FROM_GENESIS, &world.tables).commits;
        let versions = commits.iter().map(|commit| commit.manifest.version());
        assert!(versions.eq((0..head).map(|_| 1).chain([2])));
    }
    assert!(held > 0 && completed > 0, "the fixture has {held} holds and {completed} edits");
}

#[test]
fn after_the_upgrade_an_old_commit_is_still_known_but_no_old_entry_or_block_is_taken() {
    let recording = recordings().remove(0);
    let finished = replay(&recording, usize::MAX);
    let mut world = replay(&Recording { entries: Vec::new(), ..recordings().remove(0) }, 1);
    world.pass(0);
    let (head, before) = (world.ledger.record().number, world.saved());
    let old_block = |number| read_submission(number, &finished.tables).unwrap();
    assert_eq!(world.submit(old_block(head)), Verdict::Committed);
    assert_eq!(world.submit(old_block(head + 1)), Verdict::Rejected(Rejection::WrongManifest));
    for (now_ms, entry) in &recording.entries {
        world.ledger.apply(*now_ms, decode(entry), &mut world.tables);
    }
    assert!(world.saved() == before);
}

#[test]
fn an_entry_of_a_later_version_does_not_decode() {
    let mut entry = encode(&Entry::from(Command::Tick)).to_vec();
    assert!(postcard::from_bytes::<Entry>(&entry).is_ok());
    entry[0] += 1;
    assert!(postcard::from_bytes::<Entry>(&entry).is_err());
}

/// All that anybody can read of the history, given the rows that the old tables had.
fn history(world: &World, old: &MemoryTables) -> impl PartialEq + use<> {
    let (tables, head) = (&world.tables, world.ledger.record().number);
    let ids = |table| rows(old, Table(table)).into_iter().map(|(id, _)| B256::from_slice(&id));
    let result = |(key, row): (Bytes, Bytes)| {
        let party = world.ledger.registry().parties().nth(key[1].into()).unwrap();
        let command_id = String::from_utf8(key[2..].to_vec()).unwrap();
        let write = Write { party, token_hash: B256::ZERO, command_id, action: decode(&row) };
        let outcome = write.first_outcome(tables).unwrap();
        (write, outcome)
    };
    let results = Vec::from_iter(rows(old, Table("commands")).into_iter().map(result));
    let mut resent = world.clone();
    let mut repeats = results.iter().map(|(write, _)| resent.try_write(write.clone()));
    assert!(repeats.all(|written| written == Written::Repeated));
    (
        Vec::from_iter(world.ledger.registry().parties().map(|party| world.updates(party, 0))),
        Vec::from_iter(ids("settled").map(|id| read_settlement(id, tables).unwrap())),
        Vec::from_iter(ids("ended").map(|id| world.allocation(id))),
        Vec::from_iter((1..=head).map(|number| read_context(number, tables).unwrap())),
        (commits_hash(world, head), read_settled_ids(GetSettledIds { from: 1 }, tables), results),
    )
}

#[test]
fn old_history_moves_into_the_same_segments_on_every_replica_and_reads_the_same_throughout() {
    for recording in recordings() {
        let (mut world, mut other) = (replay(&recording, usize::MAX), replay(&recording, 7));
        [&mut world, &mut other].into_iter().for_each(|world| world.pass(0));
        let old = world.saved().1;
        let before = history(&world, &old);
        while *world.ledger.migration() != Migration::Done {
            let rows = world.ledger.migration().clone().next_rows(&world.tables).next().unwrap();
            // A deposed leader's command may come twice.
            for _ in 0..2 {
                world.execute(Command::Migrate(rows.clone()));
                other.execute(Command::Migrate(rows.clone()));
            }
            other.reload();
            assert!(history(&world, &old) == before);
        }
        assert_eq!(world.ledger.retention().unwrap(), other.ledger.retention().unwrap());
        for table in world.ledger.retired() {
            rows(&old, *table).iter().for_each(|(key, _)| world.tables.delete(*table, key));
        }
        world.reload();
        assert!(history(&world, &old) == before);

        for bank in world.ledger.registry().banks() {
            let updates = world.updates(Party::Bank(bank), 0);
            let listed = (0..SHARDS).flat_map(|at| world.ledger.open_listing(bank, at).unwrap());
            for (place, listed, _) in listed {
                let created = &updates[place as usize - 1];
                assert_eq!(created.kind, Kind::Created);
                assert!(matches!(created.about, About::Allocation { id, .. } if id == listed));
            }
        }
    }
}
