//! After a wrong prediction, banks' writes and expiries wait for the builder.

use alloy_primitives::B256;
use kestrel_ledger::rules::{
    Action, Command, CommandError, Edit, LONGEST_EDIT_WAIT_MS, Party, State,
    WRONG_PREDICTIONS_BEFORE_WAIT, Write, Written, token_hash,
};
use kestrel_protocol::{
    Answer,
    holds::{ExtendHolds, Stopped},
};

use crate::world::{World, leg, made};

/// Is wrong often enough for a wait to begin.
fn mispredict(world: &mut World, is_caught_up: bool) {
    (0..WRONG_PREDICTIONS_BEFORE_WAIT).for_each(|_| mispredict_once(world, is_caught_up));
}

fn mispredict_once(world: &mut World, is_caught_up: bool) {
    let wrong = vec![(world.ask(&[leg(0, B256::ZERO, 1)]), Answer::Held)];
    let call = ExtendHolds { is_caught_up, ..world.builder.call(wrong) };
    assert_eq!(world.send("builder-1", call).stopped, Some(Stopped::WrongPrediction));
}

/// Sends an edit that must be queued, and returns the number of its wait.
#[track_caller]
fn queue(world: &mut World, id: B256, edit: Edit) -> (u64, Write) {
    let write = world.command("alder", Action::Edit(id, edit));
    let Written::Queued { wait } = world.try_write(write.clone()) else { panic!("it applied") };
    (wait, write)
}

#[test]
fn edits_and_expiries_apply_in_order_once_the_builder_has_caught_up() {
    let mut world = World::new();
    let [id, expiring] = [None, Some(1_100)].map(|expiry| world.live(10, expiry));
    world.open();
    mispredict(&mut world, true);
    let (wait, top_up) = queue(&mut world, id, Edit::TopUp(5));
    assert_eq!(world.try_write(top_up.clone()), Written::Queued { wait }, "a resend");
    queue(&mut world, id, Edit::Reduce(12));
    world.pass(200);
    world.reload();
    assert_eq!(world.queued_outcome(wait, &top_up), None);
    assert_eq!(world.allocation(id).amount, 10);
    assert_eq!(world.allocation(expiring).state(), State::Live);
    assert!(!world.ledger.has_overdue(), "no tick could expire it now");

    world.catch_up();
    let outcome = world.queued_outcome(wait, &top_up);
    assert_eq!(made(outcome.unwrap().unwrap()).1.amount, 15);
    assert_eq!(world.allocation(id).amount, 3);
    world.pass(0);
    assert_eq!(world.allocation(expiring).state(), State::Expired);
}

#[test]
fn the_operator_and_resends_of_answered_writes_never_wait() {
    let mut world = World::new();
    let id = world.live(10, None);
    let answered = world.write_as("alder", "first", Action::Edit(id, Edit::TopUp(1)));
    mispredict(&mut world, false);
    assert_eq!(world.write_as("alder", "first", Action::Edit(id, Edit::TopUp(1))), answered);
    let (wait, write) = queue(&mut world, id, Edit::Revoke);
    let rotation = Action::RotateToken(Party::Bank(world.bank("alder")), token_hash("new"));
    world.write("operator", rotation).unwrap();
    world.catch_up();
    let outcome = world.queued_outcome(wait, &write);
    assert_eq!(outcome, Some(Err(CommandError::Unauthenticated)));
}

#[test]
fn a_builder_that_is_always_wrong_delays_no_edit_past_the_limit_nor_for_over_half_the_time() {
    const STEP_MS: u64 = 50;
    let mut world = World::new();
    let id = world.live(1, None);
    let (mut queued, steps) = (0, 20 * LONGEST_EDIT_WAIT_MS / STEP_MS);
    for step in 1..=steps {
        mispredict(&mut world, false);
        let write = world.command("alder", Action::Edit(id, Edit::TopUp(1)));
        queued += u64::from(matches!(world.try_write(write), Written::Queued { .. }));
        world.pass(STEP_MS);
        let due = (step + 1).saturating_sub(LONGEST_EDIT_WAIT_MS / STEP_MS);
        assert!(world.allocation(id).amount > due.into(), "an edit waited too long");
    }
    assert_eq!(queued, steps / 2);
}

#[test]
fn a_stale_rival_cannot_end_the_wait_and_a_wrong_end_begins_none() {
    let mut world = World::new();
    let id = world.live(10, None);
    let stale = ExtendHolds { is_caught_up: true, ..world.builder.call(vec![]) };
    world.hold(&[leg(0, id, 1)]).unwrap();
    world.open();
    world.freeze("birch", true);
    let open = world.builder.open(0, 4_000);
    assert_eq!(world.extend(vec![open]).stopped, Some(Stopped::WrongPrediction));
    world.edit("alder", id, Edit::TopUp(1)).unwrap();

    mispredict(&mut world, false);
    world.send("rival", stale);
    queue(&mut world, id, Edit::TopUp(1));
}

#[test]
fn a_full_queue_ends_the_wait() {
    let mut world = World::new();
    let id = world.live(1, None);
    mispredict(&mut world, false);
    let writes = (0..16_385).map(|_| world.command("alder", Action::Edit(id, Edit::TopUp(1))));
    let writes = Command::Writes(writes.collect());
    let written = world.execute(writes).written();
    assert!(matches!(written[16_383..], [Written::Queued { .. }, Written::Applied(Ok(_))]));
    assert_eq!(world.allocation(id).amount, 16_386);
}

#[test]
fn no_edit_waits_for_a_builder_that_catches_up_after_each_few_mistakes() {
    let mut world = World::new();
    let id = world.live(1, None);
    for _ in 0..3 {
        world.catch_up();
        for _ in 1..WRONG_PREDICTIONS_BEFORE_WAIT {
            mispredict_once(&mut world, false);
            world.edit("alder", id, Edit::TopUp(1)).unwrap();
        }
    }
    world.reload();
    mispredict_once(&mut world, false);
    queue(&mut world, id, Edit::TopUp(1));
}
