//! What begins with protocol version 4: activation, and amendments that name recoveries.

use kestrel_ledger::rules::{Command, Entry};
use kestrel_protocol::{
    activation::KnownVersion,
    ledger::{Rejection, Verdict},
};
use kestrel_raft::Machine;

use crate::{
    version_3::{amendments, open_next, report_log, under_version_3},
    world::{World, leg},
};

pub fn activate(world: &mut World) {
    world.execute(Command::activate(4.try_into().unwrap()));
    world.reload();
}

pub fn under_version_4() -> World {
    let mut world = under_version_3();
    activate(&mut world);
    world.settle(&[]);
    world
}

#[test]
fn each_activation_amends_the_next_block_once_and_those_in_flight_still_commit() {
    let mut world = World::new();
    world.open();
    world.execute(Command::BeginVersion3);
    open_next(&mut world);
    for _ in 0..2 {
        activate(&mut world);
        open_next(&mut world);
    }
    assert_eq!(amendments(&world), [None, Some(3), Some(4), None]);
    for version in [2, 3, 4, 4] {
        assert_eq!(world.ledger.heartbeat().protocol_version, version);
        world.commit();
        world.reload();
    }
    world.execute(Command::BeginVersion3);
    open_next(&mut world);
    assert_eq!(amendments(&world), [None]);
}

#[test]
fn recoveries_of_the_log_date_no_block_ahead() {
    // Ends that version 3 had pushed ahead are not carried over either.
    for mut world in [under_version_4(), under_version_3()] {
        let now_ms = world.now_ms;
        for forced_s in 7..10 {
            world.open();
            report_log(&mut world, forced_s, now_ms);
        }
        activate(&mut world);
        world.open();
        let dated_ms = world.builder.first_manifest().0.end_ms - 2_000;
        assert!(dated_ms <= now_ms, "a block was dated ahead");
        world.commit();
    }
}

/// Asks `world` for the entries that `lost` had, and submits the block that those made.
fn assert_never_commits(world: &mut World, lost: &World) {
    for (question, answer, _) in lost.builder.entries.clone() {
        assert_eq!(world.extend(vec![(question, answer)]).answers.len(), 1);
    }
    assert_eq!(world.submit(lost.builder.first_block()), Verdict::Rejected(Rejection::NotHeld));
}

#[test]
fn a_block_from_before_any_recovery_of_the_log_never_commits_though_its_end_is_named_again() {
    let mut world = under_version_4();
    let id = world.live(100, None);
    world.hold(&[leg(1, id, 10)]).unwrap();
    for forced_s in [7, 8] {
        let lost = world.clone();
        report_log(&mut world, forced_s, 0);
        assert_eq!(world.allocation(id).held, 0);
        assert_never_commits(&mut world, &lost);
        let [old, new] = [&lost, &world].map(|it| it.builder.first_manifest().0);
        assert_eq!(old.end_ms, new.end_ms);
    }
    // Hearing of the same recovery again costs no block.
    report_log(&mut world, 8, 0);
    world.commit();
    world.reload();
    open_next(&mut world);
    assert_eq!(amendments(&world), [None]);
}

#[test]
fn a_block_that_a_restored_ledger_never_heard_of_does_not_commit() {
    let mut restored = under_version_4();
    let mut lost = restored.clone();
    lost.open();
    restored.ledger.go_on_by_force(Some(1), 5, &mut restored.tables);
    report_log(&mut restored, 5, lost.now_ms);
    assert_never_commits(&mut restored, &lost);
    restored.commit();
}

#[test]
fn an_amendment_that_names_a_recovery_is_issued_again_if_it_is_cut_back() {
    let mut world = under_version_4();
    world.open();
    let lost = world.clone();
    report_log(&mut world, 7, 0);
    world.open();
    world.object("north", world.builder.entries[0].2, false);
    world.reload();
    assert_never_commits(&mut world, &lost);
    open_next(&mut world);
    assert_eq!(amendments(&world), [Some(4), None]);
}

/// A replica stops at an entry that it cannot decode.
#[test]
fn the_activation_of_a_later_releases_version_does_not_decode() {
    let mut entry =
        postcard::to_stdvec(&Entry::from(Command::activate(KnownVersion::NEWEST))).unwrap();
    assert!(postcard::from_bytes::<Entry>(&entry).is_ok());
    *entry.last_mut().unwrap() += 1;
    assert!(postcard::from_bytes::<Entry>(&entry).is_err());
}
