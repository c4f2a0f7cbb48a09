//! Edits and expiries wait until a builder names their place in the hold list.

use alloy_primitives::B256;
use kestrel_ledger::rules::{
    Action, Command, CommandError, Edit, LONGEST_EDIT_WAIT_MS, LONGEST_NOTICE_STEP_MS,
    MAX_NOTICES_PER_BANK, NewToken, Outcome, SourceFeed, State, Write, Written, token_hash,
};
use kestrel_protocol::{
    Amount, Answer, Question,
    activation::KnownVersion,
    holds::{ExtendHolds, Stopped},
    judge::{FollowSources, Source},
    notices::{ContinueHolds, Named, OLD_NOTICE_MS},
};

use crate::{
    builder::DENIED,
    world::{World, leg, made},
};

/// A ledger with an open block, and notices on. It has one live allocation, of 10.
fn on_notice(expires_at_ms: Option<u64>) -> (World, B256) {
    let mut world = World::new();
    world.execute(Command::activate(KnownVersion::NEWEST));
    let id = world.live(10, expires_at_ms);
    world.open();
    pass_all(&mut world);
    (world, id)
}

fn send(world: &mut World, builder: &str, sent: ContinueHolds) -> Option<Stopped> {
    let command =
        Command::Continue { builder: builder.into(), call: Box::new(sent.clone().into()) };
    let continued = world.ledger.execute(world.now_ms, command, &mut world.tables).continued();
    world.builder.on_reply(sent.call, &continued.reply);
    continued.reply.stopped
}

/// Each prediction has its version, and the call ends with `last`.
fn naming(world: &World, predictions: Vec<(u64, Question, Answer)>, last: u64) -> ContinueHolds {
    let versions = predictions.iter().map(|it| it.0).chain([last]);
    let indexes = world.builder.tip().len..;
    let versions = indexes.zip(versions).map(|(index, version)| Named { index, version }).collect();
    let call = world.builder.call(predictions.into_iter().map(|it| (it.1, it.2)).collect());
    ContinueHolds { versions, ..call.into() }
}

fn pass_all(world: &mut World) {
    let call = naming(world, Vec::new(), world.ledger.sources_version());
    assert_eq!(send(world, "builder-1", call), None);
}

#[track_caller]
fn announce(world: &mut World, bank: &str, action: Action) -> Write {
    let write = world.command(bank, action);
    assert!(matches!(world.try_write(write.clone()), Written::Noticed { .. }), "it did not wait");
    write
}

fn outcome(world: &World, write: &Write) -> Option<Outcome> {
    write.first_outcome(&world.tables)
}

fn shown(world: &World, id: B256) -> Option<Source> {
    let batch = SourceFeed::new(FollowSources::default()).next(&world.ledger);
    batch.sources.into_iter().find(|it| it.0 == id)?.1
}

fn shown_amount(world: &World, id: B256) -> Option<Amount> {
    shown(world, id).map(|it| it.amount)
}

#[test]
fn an_edit_is_shown_at_once_and_applies_between_the_legs_that_were_predicted_around_it() {
    let (mut world, id) = on_notice(None);
    let before = world.ledger.sources_version();
    let reduction = announce(&mut world, "alder", Action::Edit(id, Edit::Reduce(6)));
    world.reload();
    assert_eq!((shown_amount(&world, id), world.allocation(id).amount), (Some(4), 10));
    assert_eq!(outcome(&world, &reduction), None);

    let after = world.ledger.sources_version();
    let [first, second] = [0, 1].map(|reference| world.ask(&[leg(reference, id, 5)]));
    let call = naming(&world, vec![(before, first, Answer::Held), (after, second, DENIED)], after);
    assert_eq!(send(&mut world, "builder-1", call), None);
    let told = made(outcome(&world, &reduction).unwrap().unwrap()).1;
    assert_eq!((told.state(), told.held, told.reducing), (State::Closing, 5, 1));
}

#[test]
fn a_builder_that_names_an_old_version_changes_no_answer() {
    let (mut world, id) = on_notice(None);
    let old = world.ledger.sources_version();
    announce(&mut world, "alder", Action::Edit(id, Edit::TopUp(5)));
    pass_all(&mut world);
    let question = world.ask(&[leg(0, id, 15)]);
    let call = naming(&world, vec![(old, question, DENIED)], old);
    assert_eq!(send(&mut world, "builder-1", call), Some(Stopped::WrongPrediction));
    assert_eq!(world.allocation(id).held, 15);
}

#[test]
fn with_no_builder_one_edit_waits_out_the_bound_and_an_election_does_not_count() {
    let (mut world, id) = on_notice(None);
    let old = world.ledger.sources_version();
    let top_up = announce(&mut world, "alder", Action::Edit(id, Edit::TopUp(1)));
    world.pass(5_000);
    for _ in 0..(LONGEST_EDIT_WAIT_MS - LONGEST_NOTICE_STEP_MS) / 50 {
        assert_eq!(outcome(&world, &top_up), None);
        world.pass(50);
    }
    assert!(outcome(&world, &top_up).unwrap().is_ok());
    // A builder whose feed is stuck does not turn them on again.
    let stuck = naming(&world, Vec::new(), old);
    send(&mut world, "builder-1", stuck);
    world.reload();
    world.edit("alder", id, Edit::TopUp(1)).unwrap();
    pass_all(&mut world);
    announce(&mut world, "alder", Action::Edit(id, Edit::TopUp(1)));
}

#[test]
fn a_stale_call_passes_only_old_notices() {
    let (mut world, id) = on_notice(None);
    let mut stale = naming(&world, Vec::new(), u64::MAX);
    stale.call = ExtendHolds { epoch: 7, ..stale.call };
    let old = announce(&mut world, "alder", Action::Edit(id, Edit::TopUp(1)));
    (0..OLD_NOTICE_MS / 50).for_each(|_| world.pass(50));
    let new = announce(&mut world, "alder", Action::Edit(id, Edit::TopUp(1)));
    assert_eq!(send(&mut world, "rival", stale), Some(Stopped::Stale));
    assert_eq!([old, new].map(|it| outcome(&world, &it).is_some()), [true, false]);
}

#[test]
fn what_could_spoil_a_shown_edit_waits_behind_it_unshown() {
    let (mut world, id) = on_notice(None);
    let free = world.account("alder").free;
    let top_up = announce(&mut world, "alder", Action::Edit(id, Edit::TopUp(free - 1)));
    let (offer, rotation) = (world.offer(2, None), NewToken { hash: token_hash("new") });
    let debit = announce(&mut world, "alder", offer);
    let reused = Write { action: world.offer(1, None), ..top_up.clone() };
    assert!(matches!(world.try_write(reused.clone()), Written::Noticed { .. }));
    let rotation = announce(&mut world, "alder", Action::RotateOwnToken(rotation.into()));
    let late = announce(&mut world, "alder", Action::Edit(id, Edit::Revoke));
    world.reload();
    assert_eq!(shown_amount(&world, id), Some(free + 9));

    pass_all(&mut world);
    assert_eq!(world.allocation(id).amount, free + 9);
    assert_eq!(outcome(&world, &debit), Some(Err(CommandError::InsufficientFunds { free: 1 })));
    assert_eq!(outcome(&world, &reused), Some(Err(CommandError::CommandIdReused)));
    assert!(outcome(&world, &rotation).unwrap().is_ok());
    assert_eq!((outcome(&world, &late), world.ledger.notice_of(&late)), (None, None));
}

#[test]
fn a_top_up_of_an_allocation_that_may_be_emptied_is_shown_only_in_its_turn() {
    let (mut world, id) = on_notice(None);
    let before = world.ledger.sources_version();
    world.hold(&[leg(0, id, 1)]).unwrap();
    announce(&mut world, "alder", Action::Edit(id, Edit::Reduce(10)));
    let top_up = announce(&mut world, "alder", Action::Edit(id, Edit::TopUp(5)));
    assert_eq!(shown_amount(&world, id), Some(1));
    pass_all(&mut world);
    assert!(world.ledger.notice_of(&top_up) > Some(before + 2));
    assert_eq!(shown_amount(&world, id), Some(5));
    pass_all(&mut world);
    assert_eq!(world.allocation(id).amount, 5);
}

#[test]
fn what_can_change_no_answer_applies_at_once() {
    let (mut world, id) = on_notice(None);
    let offer = made(world.write("alder", world.offer(5, None)).unwrap()).0;
    world.edit("alder", offer, Edit::Reduce(1)).unwrap();
    world.edit("alder", offer, Edit::Revoke).unwrap();
    assert_eq!(world.edit("birch", id, Edit::Revoke), Err(CommandError::Forbidden));
    assert_eq!(world.edit("alder", id, Edit::TopUp(0)), Err(CommandError::ZeroAmount));
    world.edit("alder", id, Edit::Reduce(Amount::MAX)).unwrap_err();
    world.edit("alder", id, Edit::TopUp(Amount::MAX)).unwrap_err();
}

#[test]
fn an_expiry_has_its_place_between_the_edits_around_it() {
    let (mut world, id) = on_notice(Some(1_100));
    let early = announce(&mut world, "alder", Action::Edit(id, Edit::TopUp(1)));
    let before = world.ledger.sources_version();
    world.pass(100);
    let late = announce(&mut world, "alder", Action::Edit(id, Edit::TopUp(1)));
    assert!(shown(&world, id).is_none() && !world.ledger.has_overdue());
    let call = naming(&world, Vec::new(), before);
    send(&mut world, "builder-1", call);
    assert!(outcome(&world, &early).unwrap().is_ok());
    assert_eq!(world.allocation(id).state(), State::Live);
    pass_all(&mut world);
    assert_eq!(outcome(&world, &late), Some(Err(CommandError::AllocationExpired)));
}

#[test]
fn a_mass_expiry_ends_in_rounds() {
    let (mut world, _) = on_notice(None);
    let offers = (0..10_000).map(|_| world.command("alder", world.offer(1, Some(1_050))));
    let offers = Command::Writes(offers.collect());
    world.execute(offers);
    world.pass(50);
    for left in [10_001, 10_001 - 8_192] {
        assert_eq!(world.ledger.open_count(), left);
        while world.ledger.has_overdue() {
            world.pass(0);
        }
        pass_all(&mut world);
    }
    assert_eq!(world.ledger.open_count(), 1);
}

#[test]
fn a_bank_with_too_much_waiting_is_turned_away_and_no_other_is() {
    let (mut world, id) = on_notice(None);
    let top_up = Action::Edit(id, Edit::TopUp(1));
    let writes = (0..=MAX_NOTICES_PER_BANK).map(|_| world.command("alder", top_up.clone()));
    let writes = Command::Writes(writes.collect());
    let written = world.execute(writes).written();
    assert!(matches!(
        written[MAX_NOTICES_PER_BANK - 1..],
        [Written::Noticed { .. }, Written::Busy]
    ));
    announce(&mut world, "birch", Action::Edit(id, Edit::WithdrawAcceptance));
    pass_all(&mut world);
    assert_eq!(world.allocation(id).amount, 10 + MAX_NOTICES_PER_BANK as Amount);
}

#[test]
fn a_review_applies_a_waiting_restriction_and_no_waiting_top_up() {
    let (mut world, id) = on_notice(None);
    announce(&mut world, "alder", Action::Edit(id, Edit::TopUp(5)));
    announce(&mut world, "alder", Action::Edit(id, Edit::Reduce(2)));
    world.builder.is_recovering = true;
    world.execute(Command::HeadLost(world.ledger.recovery()));
    world.pass(0);
    assert_eq!((shown_amount(&world, id), world.allocation(id).amount), (Some(8), 8));
    assert!(!world.ledger.are_notices_on());
}

#[test]
fn a_call_follows_only_its_own_builders_run_and_only_if_that_was_as_predicted() {
    let (mut world, id) = on_notice(None);
    let known = world.builder.call(Vec::new());
    let next = |world: &mut World, builder, run, skipped, answer| {
        let predictions = vec![(world.ask(&[leg(skipped, id, 1)]), answer)];
        let call = ExtendHolds { predictions, ..known.clone() };
        send(world, builder, ContinueHolds { call, run, skipped, versions: Vec::new() })
    };
    assert_eq!(next(&mut world, "builder-1", 1, 0, Answer::Held), None);
    world.reload();
    for (builder, run, skipped) in [("rival", 1, 1), ("builder-1", 2, 1), ("builder-1", 1, 2)] {
        assert_eq!(next(&mut world, builder, run, skipped, Answer::Held), Some(Stopped::Stale));
    }
    assert_eq!(next(&mut world, "builder-1", 1, 1, DENIED), Some(Stopped::WrongPrediction));
    assert_eq!(next(&mut world, "builder-1", 1, 2, Answer::Held), Some(Stopped::Stale));
}

#[test]
fn a_passed_notices_result_is_in_memory_only_for_that_very_write() {
    let (mut world, id) = on_notice(None);
    let write = world.command("alder", Action::Edit(id, Edit::TopUp(1)));
    let other = Write { action: Action::Edit(id, Edit::TopUp(2)), ..write.clone() };
    let Written::Noticed { version } = world.try_write(write.clone()) else { panic!("it applied") };
    assert_eq!(world.try_write(other.clone()), Written::Noticed { version });
    assert_eq!(world.ledger.done_on_notice(version, &write), None);

    pass_all(&mut world);
    let done = world.ledger.done_on_notice(version, &write).expect("it has just passed");
    assert_eq!(outcome(&world, &write), Some(Ok(done.clone())));
    assert_eq!(world.ledger.done_on_notice(version, &other), None);
}
