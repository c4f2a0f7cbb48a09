//! Extending the hold list, and the edits that wait for its holds.

use alloy_primitives::B256;
use kestrel_ledger::rules::{Command, CommandError, Edit, Kind, State};
use kestrel_protocol::{
    Amendment, Answer, Denial, Leg, LegPolicy, NodeTag, PaymentDetails, Reason,
    holds::{ExtendHolds, Stopped, latest_end_ms},
};

use crate::{
    blocks::{self, OPENING_CASH},
    builder::DENIED,
    world::{HOLD_MS, World, leg},
};

#[test]
fn a_revocation_returns_the_unheld_part_at_once_and_completes_when_the_leg_settles() {
    let mut world = World::new();
    let id = world.live(100, None);
    world.hold(&[leg(0, id, 30)]).unwrap();
    world.pass(5_000);
    let closing = world.edit("alder", id, Edit::Revoke).unwrap();
    assert_eq!((closing.state(), closing.amount), (State::Closing, 30));
    assert_eq!(closing.closes_by_ms, world.now_ms + HOLD_MS);
    assert_eq!(world.hold(&[leg(1, id, 0)]), Err(Reason::AllocationRevoked));
    assert_eq!(world.edit("alder", id, Edit::TopUp(1)), Err(CommandError::AllocationClosing));

    world.commit();
    assert_eq!(world.allocation(id).state(), State::Revoked);
    assert_eq!(
        world.story("alder", 2),
        [(Kind::Closing, 70), (Kind::Settled, 30), (Kind::Revoked, 0)]
    );
    assert_eq!(world.account("alder").free, OPENING_CASH);
}

#[test]
fn a_reduction_takes_what_holds_release_and_shrinks_with_what_settles() {
    let mut world = World::new();
    let id = world.live(100, None);
    for reference in 0..3 {
        world.open();
        world.hold(&[leg(reference, id, 30)]).unwrap();
    }
    assert_eq!(world.edit("alder", id, Edit::Reduce(90)).unwrap().reducing, 80);
    let too_much = world.edit("alder", id, Edit::Reduce(11));
    assert_eq!(too_much, Err(CommandError::AllocationInsufficient { reducible: 10 }));
    world.commit();
    assert_eq!(world.allocation(id).reducing, 60);
    world.pass(HOLD_MS);
    let expected = [
        (Kind::Closing, 10),
        (Kind::Settled, 30),
        (Kind::Released, 30),
        (Kind::Reduced, 30),
        (Kind::Spent, 0),
    ];
    assert_eq!(world.story("birch", 2), expected);
}

#[test]
fn expiry_waits_for_a_hold() {
    let mut world = World::new();
    let id = world.live(100, Some(5_000));
    world.hold(&[leg(0, id, 30)]).unwrap();
    world.pass(4_000);
    assert_eq!(world.allocation(id).state(), State::Closing);
    assert_eq!(world.hold_at(4_999, &[leg(1, id, 1)]), Err(Reason::AllocationExpired));
    world.commit();
    assert_eq!(world.allocation(id).state(), State::Expired);
}

#[test]
fn a_leg_that_was_sent_after_the_expiry_is_denied_though_the_ledgers_clock_is_behind() {
    let mut world = World::new();
    let id = world.live(100, Some(5_000));
    assert_eq!(world.hold_at(5_000, &[leg(0, id, 1)]), Err(Reason::AllocationExpired));
    assert_eq!(world.hold_at(4_999, &[leg(0, id, 1)]), Ok(()));
}

#[test]
fn a_mass_expiry_is_spread_over_commands_but_no_leg_or_edit_slips_in() {
    let mut world = World::new();
    let ids: Vec<_> = (0..4_000).map(|_| world.live(1, Some(5_000))).collect();
    let last = *ids.iter().max().unwrap();
    world.open();
    world.pass(4_000);
    assert_eq!(world.hold(&[leg(0, last, 1)]), Err(Reason::AllocationExpired));
    assert_eq!(world.edit("alder", last, Edit::TopUp(1)), Err(CommandError::AllocationExpired));
    assert!(world.ledger.has_overdue());
    world.pass(0);
    assert_eq!((world.ledger.open_count(), world.account("alder").free), (0, OPENING_CASH));
}

#[test]
fn each_leg_is_judged_after_the_amounts_and_ids_that_are_held_before_it() {
    let mut world = World::new();
    let id = world.live(10, None);
    let both = [leg(0, id, 5), leg(1, id, 6)];
    assert_eq!(world.hold(&both), Err(Reason::AllocationInsufficient));
    assert_eq!(world.allocation(id).held, 0, "legs are held together or not at all");
    world.hold(&both[..1]).unwrap();
    assert_eq!(world.hold(&both[1..]), Err(Reason::AllocationInsufficient));
    assert_eq!(world.hold(&[leg(0, id, 1)]), Err(Reason::AlreadySettled));
    world.hold(&[leg(1, id, 5)]).unwrap();
    assert_eq!(world.allocation(id).held, 10);
}

#[test]
fn harrowgate_stops_at_the_first_wrong_prediction_but_not_at_a_wrong_reason() {
    let mut world = World::new();
    let id = world.live(10, None);
    world.open();
    let asked = [(11, DENIED), (1, Answer::Held), (10, Answer::Held), (1, Answer::Held)];
    let predictions =
        (0..).zip(asked).map(|(n, (sum, guess))| (world.ask(&[leg(n, id, sum)]), guess));
    let predictions = predictions.collect();
    let reply = world.extend(predictions);
    let denied = Answer::Denied(Denial { leg: 0, reason: Reason::AllocationInsufficient });
    assert_eq!(reply.answers, [denied.clone(), Answer::Held, denied]);
    assert_eq!((reply.stopped, world.allocation(id).held), (Some(Stopped::WrongPrediction), 1));

    let good = (world.ask(&[leg(5, id, 1)]), DENIED);
    let reply = world.extend(vec![good.clone(), good]);
    assert_eq!(
        (reply.answers, reply.stopped),
        (vec![Answer::Held], Some(Stopped::WrongPrediction))
    );
}

#[test]
fn a_call_that_does_not_follow_the_lists_last_entry_changes_nothing() {
    let mut world = World::new();
    let id = world.live(10, None);
    world.open();
    let asked = vec![(world.ask(&[leg(0, id, 1)]), Answer::Held)];
    let first = world.builder.call(asked.clone());
    world.extend(asked);
    let asked = vec![(world.ask(&[leg(1, id, 1)]), Answer::Held)];
    let next = world.builder.call(asked);
    let (mut other_hash, mut too_long) = (next.clone(), next.clone());
    other_hash.after.hash = B256::ZERO;
    too_long.after.len += 1;
    for call in [first, other_hash, too_long, ExtendHolds { epoch: 1, ..next.clone() }] {
        let before = world.saved();
        assert_eq!(world.send("rival", call).stopped, Some(Stopped::Stale));
        assert!(world.saved() == before);
    }
    assert_eq!(world.send("rival", world.builder.call(vec![])).stopped, None);
    assert_eq!(world.ledger.heartbeat().lead, Some(NodeTag::of("builder-1")));
    assert_eq!(world.send("rival", next).stopped, None);
    assert_eq!(world.ledger.heartbeat().lead, Some(NodeTag::of("rival")));
}

#[test]
fn an_end_is_on_the_grid_after_its_first_record_and_not_far_ahead() {
    let mut world = World::new();
    world.pass(1_000);
    assert_eq!(latest_end_ms(world.genesis_config.params(), world.now_ms), 24_000);
    let mut stopped = |timestamp_ms, end_ms| {
        let open = world.builder.open(timestamp_ms, end_ms);
        world.extend(vec![open]).stopped
    };
    for (timestamp_ms, end_ms) in [(0, 2_001), (2_000, 2_000), (0, 0), (0, 26_000)] {
        assert_eq!(stopped(timestamp_ms, end_ms), Some(Stopped::BadEnd), "{end_ms}");
    }
    assert_eq!([stopped(1_999, 2_000), stopped(2_000, 24_000)], [None; 2]);
}

#[test]
fn a_builder_cannot_amend_the_rules() {
    let mut world = World::new();
    let params = world.genesis_config.params().clone();
    let amendment = Some(Amendment::new(3, params));
    let (open, plain) = world.builder.open(0, 2_000);
    let reply = world.extend(vec![(open, Answer::End { end_ms: 2_000, amendment })]);
    assert_eq!((reply.answers, reply.stopped), (vec![plain], Some(Stopped::WrongPrediction)));
}

#[test]
fn a_question_that_no_execution_asks_is_not_listed() {
    let mut world = World::new();
    let id = world.live(100, None);
    let details = PaymentDetails { reference: "r".repeat(513), beneficiary: String::new() };
    let impossible = [
        vec![],
        (0..65).map(|reference| leg(reference, id, 1)).collect(),
        vec![blocks::withdrawal(0, id, &"b".repeat(65), 1)],
        vec![Leg { details: Some(details.into()), ..leg(0, id, 1) }],
    ];
    let (open, end) = world.builder.open(0, 2_000);
    let mut bad = vec![(open, Answer::Held), (world.ask(&[leg(0, id, 1)]), end)];
    bad.extend(impossible.map(|legs| (world.ask(&legs), Answer::Held)));
    for prediction in bad {
        let reply = world.extend(vec![prediction]);
        assert_eq!((reply.answers, reply.stopped), (vec![], Some(Stopped::BadQuestion)));
    }
}

#[test]
fn a_full_list_waits_for_a_commit_but_the_heads_child_always_fits() {
    let mut world = World::with(|params| {
        (params.limits.block_legs, params.limits.backlog_records) = (1, 100);
    });
    let deny = |world: &mut World, count| {
        let bad = (0..count).map(|n| (world.ask(&[leg(n, B256::ZERO, 1)]), DENIED)).collect();
        let reply = world.extend(bad);
        (reply.answers.len(), reply.stopped)
    };
    world.open();
    assert_eq!(deny(&mut world, 100), (100, None));
    world.open();
    assert_eq!(deny(&mut world, 1), (0, Some(Stopped::ListFull)));
    world.commit();
    assert_eq!(deny(&mut world, 200), (32 + 100 - 1, Some(Stopped::ListFull)));
}

#[test]
fn an_old_devnets_policy_lets_an_edit_cut_the_list_back_until_version_6() {
    for policy in [LegPolicy::Rebuild, LegPolicy::Budget] {
        let mut world = World::with(|params| params.leg_policy = policy);
        let [other, id] = [(); 2].map(|()| world.live(100, None));
        world.hold(&[leg(20, other, 1)]).unwrap();
        let held = 1 + (0..19).filter(|&n| world.hold(&[leg(n, id, 1)]).is_ok()).count();
        assert_eq!(held, if policy == LegPolicy::Budget { 8 } else { 20 });
        world.catch_up();
        assert_eq!(world.edit("alder", id, Edit::Reduce(10)).unwrap().state(), State::Live);
        assert_eq!(world.ledger.held_count(), held, "that edit needed no held cash");
        assert_eq!(world.edit("alder", id, Edit::Revoke).unwrap().state(), State::Revoked);
        assert_eq!((world.ledger.held_count(), world.builder.epoch), (1, 1));

        world.execute(Command::activate(6.try_into().unwrap()));
        (21..40).for_each(|n| world.hold(&[leg(n, other, 1)]).unwrap());
        assert_eq!(world.edit("alder", other, Edit::Revoke).unwrap().state(), State::Closing);
    }
}
