//! Freezes, edits that have waited too long, and objections.

use alloy_primitives::B256;
use kestrel_ledger::rules::{Action, Bar, CommandError, Edit, Kind, Party, State};
use kestrel_protocol::{
    Answer, HoldPoint, Reason,
    holds::Stopped,
    ledger::{Rejection, Verdict},
};

use crate::world::{HOLD_MS, World, leg};

/// Three blocks that end at 2, 6 and 8 s, each with one leg. The second leg alone needs cedar.
fn three_blocks() -> (World, [B256; 2]) {
    let mut world = World::new();
    let ids = [world.live(100, None), world.live_from("cedar", 100)];
    for (reference, (end_ms, id)) in (0..).zip([(2_000, ids[0]), (6_000, ids[1]), (8_000, ids[0])])
    {
        assert_eq!(open(&mut world, 0, end_ms), end_ms);
        world.hold(&[leg(reference, id, 10)]).unwrap();
    }
    (world, ids)
}

/// The end that Harrowgate gives a block for which the builder wants `end_ms`.
fn open(world: &mut World, timestamp_ms: u64, end_ms: u64) -> u64 {
    let open = world.builder.open(timestamp_ms, end_ms);
    match world.extend(vec![open]).answers[..] {
        [Answer::End { end_ms, .. }] => end_ms,
        ref other => panic!("{other:?}"),
    }
}

#[test]
fn a_freeze_cuts_from_the_first_hold_that_it_breaks() {
    let (mut world, ids) = three_blocks();
    world.freeze("cedar", true);
    assert_eq!((world.builder.entries.len(), world.builder.epoch), (3, 1));
    assert_eq!(ids.map(|id| world.allocation(id).held), [10, 0]);
    assert_eq!(world.hold(&[leg(1, ids[1], 10)]), Err(Reason::BankFrozen));
    world.freeze("cedar", false);
    assert_eq!(world.hold(&[leg(1, ids[1], 10)]), Ok(()));
    world.commit();
}

#[test]
fn freezing_either_bank_breaks_its_holds_and_sinks_their_block() {
    for bank in ["alder", "birch"] {
        let mut world = World::new();
        let id = world.live(10, None);
        world.hold(&[leg(0, id, 6)]).unwrap();
        let proved = world.builder.first_block();
        world.freeze("cedar", true);
        assert_eq!((world.allocation(id).held, world.builder.epoch), (6, 0));
        world.freeze(bank, true);
        assert_eq!((world.allocation(id).held, world.builder.epoch), (0, 1));
        assert_eq!(world.submit(proved), Verdict::Rejected(Rejection::NotHeld));
        assert_eq!(world.edit(bank, id, Edit::Revoke), Err(CommandError::BankFrozen));
    }
}

#[test]
fn an_edit_that_has_waited_its_longest_empties_the_list_and_nothing_else_ever_lapses() {
    let (mut world, ids) = three_blocks();
    world.pass(10 * HOLD_MS);
    let closes_by_ms = world.edit("birch", ids[1], Edit::WithdrawAcceptance).unwrap().closes_by_ms;
    world.pass(HOLD_MS - 1);
    let revoking = world.edit("cedar", ids[1], Edit::Revoke).unwrap();
    assert_eq!((revoking.closes_by_ms, world.ledger.held_count()), (closes_by_ms, 3));
    world.pass(1);
    assert_eq!((world.now_ms, world.builder.entries.len()), (closes_by_ms, 0));
    assert_eq!(world.allocation(ids[1]).state(), State::Revoked);
    assert_eq!(world.allocation(ids[0]).held, 0);
}

#[test]
fn rebuilt_blocks_keep_their_ends_through_a_second_cut_and_a_restart() {
    let (mut world, ids) = three_blocks();
    world.edit("cedar", ids[1], Edit::Revoke).unwrap();
    world.pass(HOLD_MS);
    assert_eq!(open(&mut world, 0, 60_000), 2_000);
    world.hold(&[leg(0, ids[0], 1)]).unwrap();
    assert_eq!(open(&mut world, 2_000, 60_000), 6_000);
    world.freeze("alder", true);
    world.reload();
    assert_eq!(open(&mut world, 2_000, 60_000), 6_000);
    assert_eq!(open(&mut world, 6_000, 60_000), 8_000);
    assert_eq!(open(&mut world, 8_000, 60_000), 60_000);
}

#[test]
fn a_kept_end_that_its_block_starts_after_is_passed_over() {
    let (mut world, _) = three_blocks();
    world.freeze("alder", true);
    assert_eq!(open(&mut world, 6_000, 10_000), 8_000);
}

#[test]
fn an_objection_cuts_to_the_false_entry_drops_the_ends_and_bars_its_writer() {
    let (mut world, ids) = three_blocks();
    let false_entry = world.builder.entries[1].2;
    world.name = "builder-2";
    world.hold(&[leg(9, ids[0], 1)]).unwrap();
    world.object("north", false_entry, true);
    assert_eq!((world.builder.entries.len(), world.ledger.held_count()), (1, 0));
    let bar = Bar { participant: "north".into(), entry: 1, since_ms: world.now_ms };
    assert_eq!(world.ledger.bars(), &[("builder-1".to_owned(), bar)].into());
    assert_eq!(open(&mut world, 2_000, 4_000), 4_000);

    world.name = "builder-1";
    world.reload();
    assert_eq!(world.extend(vec![]).stopped, Some(Stopped::Barred));
    let lift = Action::LiftBar("builder-1".into());
    assert_eq!(world.write("alder", lift.clone()), Err(CommandError::Forbidden));
    world.write("operator", lift.clone()).unwrap();
    assert_eq!(world.write("operator", lift), Err(CommandError::NotBarred));
    assert_eq!(world.hold(&[leg(0, ids[0], 1)]), Ok(()));
    let told = world.updates(Party::Operator, 0).into_iter().map(|update| update.kind);
    assert_eq!(told.collect::<Vec<_>>(), [Kind::BuilderBarred, Kind::BarLifted]);
}

#[test]
fn a_barred_builder_is_not_the_lead_and_one_that_was_misled_is_not_barred() {
    for blames_builder in [true, false] {
        let (mut world, _) = three_blocks();
        world.object("north", world.builder.tip(), blames_builder);
        assert_eq!(world.builder.entries.len(), 5);
        assert_eq!(world.ledger.bars().is_empty(), !blames_builder);
        assert_eq!(world.ledger.heartbeat().lead.is_some(), !blames_builder);
    }
}

#[test]
fn an_objection_from_a_stranger_or_to_an_entry_that_is_not_there_changes_nothing() {
    let (mut world, _) = three_blocks();
    let committed = world.builder.entries[0].2;
    world.commit();
    let (head, tip, before) = (world.builder.head, world.builder.tip(), world.saved());
    world.object("east", tip, true);
    let absent = [HoldPoint { hash: B256::ZERO, ..tip }, HoldPoint { len: u64::MAX, ..tip }];
    for entry in absent.into_iter().chain([committed, head, HoldPoint::default()]) {
        world.object("north", entry, true);
    }
    assert!(world.saved() == before);
}
