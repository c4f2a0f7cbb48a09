//! Holds, and the edits that wait for them.

use kestrel_ledger::rules::{CommandError, Edit, Kind, State};
use kestrel_protocol::{
    Denial, LegPolicy, Position, Reason, TxLegs,
    ledger::{HoldAnswer, Rejection, Screen, Verdict},
};

use crate::{
    blocks::{CHAIN_ID, OPENING_CASH, key},
    world::{HOLD_MS, World, leg, tx},
};

#[test]
fn a_revocation_returns_the_unheld_part_at_once_and_completes_when_the_leg_settles() {
    let mut world = World::new();
    let id = world.live(100, None);
    let until_ms = world.hold(0, &[leg(0, id, 30)]).unwrap();
    let closing = world.edit("alder", id, Edit::Revoke).unwrap();
    assert_eq!((closing.state(), closing.amount), (State::Closing, 30));
    assert_eq!(closing.held_until_ms, until_ms);
    assert_eq!(world.hold(1, &[leg(1, id, 0)]), Err(Reason::AllocationRevoked));
    assert_eq!(world.edit("alder", id, Edit::TopUp(1)), Err(CommandError::AllocationClosing));

    world.commit(1, &[leg(0, id, 30)]);
    assert_eq!(world.allocation(id).state(), State::Revoked);
    assert_eq!(
        world.story("alder", 2),
        [(Kind::Closing, 70), (Kind::Settled, 30), (Kind::Revoked, 0)]
    );
    assert_eq!(world.account("alder").free, OPENING_CASH);
}

#[test]
fn a_hold_that_an_edit_waits_on_is_not_renewed_and_is_denied_only_once_it_is_too_short() {
    let mut world = World::new();
    let id = world.live(100, None);
    let legs = [leg(0, id, 30)];
    world.hold(0, &legs).unwrap();
    world.pass(10_000);
    let renewed_ms = world.hold(0, &legs).unwrap();
    assert_eq!(renewed_ms, world.now_ms + HOLD_MS);

    world.edit("birch", id, Edit::WithdrawAcceptance).unwrap();
    world.pass(40_000);
    assert_eq!(world.hold(0, &legs), Ok(renewed_ms));
    assert_eq!(world.ledger.heartbeat().holds_epoch, 0);
    world.pass(1);
    assert_eq!(world.hold(0, &legs), Err(Reason::AllocationNotAccepted));
    assert_eq!(world.ledger.heartbeat().holds_epoch, 1);
    assert_eq!(world.allocation(id).state(), State::Offered);
}

#[test]
fn a_reduction_takes_what_holds_release_and_shrinks_with_what_settles() {
    let mut world = World::new();
    let id = world.live(100, None);
    for position in 0..3 {
        world.hold(position, &[leg(position, id, 30)]).unwrap();
    }
    assert_eq!(world.edit("alder", id, Edit::Reduce(90)).unwrap().reducing, 80);
    let too_much = world.edit("alder", id, Edit::Reduce(11));
    assert_eq!(too_much, Err(CommandError::AllocationInsufficient { reducible: 10 }));
    world.commit(2, &[leg(0, id, 30)]);
    assert_eq!(world.allocation(id).reducing, 30);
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
    world.hold(0, &[leg(0, id, 30)]).unwrap();
    world.pass(4_000);
    assert_eq!(world.allocation(id).state(), State::Closing);
    assert_eq!(world.hold(1, &[leg(1, id, 1)]), Err(Reason::AllocationExpired));
    world.commit(2, &[leg(0, id, 30)]);
    assert_eq!(world.allocation(id).state(), State::Expired);
}

#[test]
fn a_mass_expiry_is_spread_over_commands_but_no_leg_or_edit_slips_in() {
    let mut world = World::new();
    let ids: Vec<_> = (0..4_000).map(|_| world.live(1, Some(5_000))).collect();
    let last = *ids.iter().max().unwrap();
    world.pass(4_000);
    assert_eq!(world.hold(0, &[leg(0, last, 1)]), Err(Reason::AllocationExpired));
    assert_eq!(world.edit("alder", last, Edit::TopUp(1)), Err(CommandError::AllocationExpired));
    assert!(world.ledger.has_overdue());
    world.pass(0);
    assert_eq!((world.ledger.open_count(), world.account("alder").free), (0, OPENING_CASH));
}

#[test]
fn a_denial_is_signed_and_remembered_until_the_head_passes_it() {
    let mut world = World::new();
    let id = world.live(10, None);
    let asked = tx(3, &[leg(0, id, 5), leg(1, id, 6)]);
    let answer = world.ask(asked.clone(), 0);
    let HoldAnswer::Denied(denial) = &answer else { panic!("{answer:?}") };
    assert_eq!((denial.reason, denial.legs), (Reason::AllocationInsufficient, asked.digest()));
    assert!(denial.is_signed_by(CHAIN_ID, &key("ledger").public()));
    assert_eq!(world.allocation(id).held, 0, "legs are held together or not at all");

    world.edit("alder", id, Edit::TopUp(100)).unwrap();
    world.commit(3, &[]);
    assert_eq!(world.ask(asked.clone(), 0), answer);
    assert!(world.hold(3, &asked.legs[..1]).is_ok(), "other legs get their own answer");
    world.commit(4, &[]);
    assert_eq!(world.ask(asked.clone(), 0), HoldAnswer::Stale);
    let later = TxLegs { position: Position(9), ..asked };
    assert!(matches!(world.ask(later, 0), HoldAnswer::Held { .. }));
}

#[test]
fn a_shared_hold_counts_once_and_lasts_until_the_head_passes_its_highest_position() {
    let mut world = World::new();
    let id = world.live(10, None);
    world.hold(8, &[leg(0, id, 10)]).unwrap();
    world.hold(2, &[leg(0, id, 10)]).unwrap();
    assert!(world.hold(3, &[leg(0, id, 10), leg(1, id, 1)]).is_err());
    world.commit(8, &[]);
    assert_eq!(world.allocation(id).held, 10);
    world.commit(9, &[]);
    assert_eq!((world.allocation(id).held, world.ledger.heartbeat().holds_epoch), (0, 0));
}

#[test]
fn an_id_held_on_two_sets_of_terms_settles_once() {
    let mut world = World::new();
    let id = world.live(100, None);
    world.hold(0, &[leg(0, id, 10)]).unwrap();
    world.hold(9, &[leg(0, id, 20)]).unwrap();
    world.commit(1, &[leg(0, id, 10)]);
    let rejection = Rejection::LegFailed { index: 0, reason: Reason::AlreadySettled };
    let again = world.next_block(10, &[leg(0, id, 20)]);
    assert_eq!(world.submit(again), Verdict::Rejected(rejection));
    assert_eq!(world.allocation(id).held, 0);
}

#[test]
fn a_lapsed_leg_settles_only_without_touching_other_holds() {
    let mut world = World::new();
    let id = world.live(10, None);
    world.hold(0, &[leg(0, id, 6)]).unwrap();
    world.pass(HOLD_MS);
    assert_eq!(world.ledger.heartbeat().holds_epoch, 1);
    world.hold(5, &[leg(1, id, 5)]).unwrap();
    let rejection = Rejection::LegFailed { index: 0, reason: Reason::AllocationInsufficient };
    assert_eq!(world.submit(world.next_block(1, &[leg(0, id, 6)])), Verdict::Rejected(rejection));
    world.edit("alder", id, Edit::TopUp(1)).unwrap();
    world.commit(1, &[leg(0, id, 6)]);
}

#[test]
fn freezing_either_bank_breaks_its_holds_at_once() {
    for bank in ["alder", "birch"] {
        let mut world = World::new();
        let id = world.live(10, None);
        world.hold(0, &[leg(0, id, 6)]).unwrap();
        world.freeze("cedar", true);
        assert_eq!((world.allocation(id).held, world.ledger.heartbeat().holds_epoch), (6, 0));
        world.freeze(bank, true);
        assert_eq!((world.allocation(id).held, world.ledger.heartbeat().holds_epoch), (0, 1));
        assert_eq!(world.hold(0, &[leg(0, id, 6)]), Err(Reason::BankFrozen));
        assert_eq!(world.edit(bank, id, Edit::Revoke), Err(CommandError::BankFrozen));
        world.freeze(bank, false);
        assert!(world.hold(1, &[leg(1, id, 6)]).is_ok());
    }
}

#[test]
fn under_the_other_policies_edits_break_holds_silently() {
    for policy in [LegPolicy::Rebuild, LegPolicy::Budget] {
        let mut world = World::with_policy(policy);
        let id = world.live(100, None);
        let held = (0..20).filter(|&n| world.hold(n, &[leg(n, id, 1)]).is_ok()).count();
        assert_eq!(held, if policy == LegPolicy::Budget { LegPolicy::BUDGET_LEGS } else { 20 });
        assert_eq!(world.edit("alder", id, Edit::Revoke).unwrap().state(), State::Revoked);
        assert_eq!((world.ledger.held_count(), world.ledger.heartbeat().holds_epoch), (0, 0));
    }
}

#[test]
fn screening_denies_for_good_and_holds_nothing() {
    let mut world = World::new();
    let id = world.live(100, None);
    let [good, bad, also_bad] =
        [(0, 30), (1, 101), (2, 102)].map(|(n, sum)| tx(n, &[leg(n, id, sum)]));
    let call = Screen(vec![good, bad.clone(), also_bad]);
    let denials = world.ledger.answer_screen(world.now_ms, call, &key("ledger"), &mut world.tables);
    // A sender's later transactions fall with its first.
    let denial = Denial::sign(CHAIN_ID, &bad, Reason::AllocationInsufficient, &key("ledger"));
    assert_eq!(denials, std::slice::from_ref(&denial));
    assert_eq!(world.allocation(id).held, 0);

    world.edit("alder", id, Edit::TopUp(50)).unwrap();
    assert_eq!(world.ask(bad, 0), HoldAnswer::Denied(denial));
}
