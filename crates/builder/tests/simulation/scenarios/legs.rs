//! Legs that contracts make, and that depend on each other.

use alloy_primitives::U256;
use kestrel_chain::testing::BALANCE;
use kestrel_protocol::{Amendment, VERSION};

use super::*;
use crate::payouts::{Payout, Reference, Terms, colliding_references, many_withdrawals};
use crate::promises::Observer;

const FLOOD: u64 = 10_000;
const CROWD: u64 = 990;
/// One for each block's end, a few for the legs, and one to let banks' edits go on.
const FEW_CALLS: usize = 8;

/// One builder, and a verifier for each participant. Wallet 0 is the bystander.
fn with_customers(customers: u64) -> World {
    let mut world = World::new(1, Shape { wallets: customers + 1, ..shape(1, 14) });
    ["verifier-alder-2", "verifier-birch-2"].iter().for_each(|name| kill(&mut world, name));
    world
}

fn payout(reference: Reference, allocation: B256, amount: Amount) -> Payout {
    Payout { reference, terms: Terms::Given, allocation, recipient: BANKS[0], amount }
}

/// Sends each customer's transaction at once, then the bystander's payment. All of the first must
/// be refused with `reasons`, at the cost of a few round trips and of no time.
#[track_caller]
fn assert_flood_costs_nothing(
    mut world: World,
    sign: impl Fn(Wallet) -> SignedTx,
    reasons: &[Reason],
) {
    let customers = world.shape.wallets as usize - 1;
    let (calls, entries) = (world.promises.count(HoldCalls), world.promises.list.entries.len());
    (1..=customers).for_each(|index| world.post(0, sign(Wallet::new(index as u64))));
    let nonce =
        kestrel_chain::StateView::account(&**world.promises.truth().head(), Wallet::new(0).address)
            .nonce;
    let payment = Wallet::new(0).pay(nonce, Wallet::new(1).address, 1);
    world.post(0, payment.clone());
    world.run_idle(1_000);
    let calls = world.promises.count(HoldCalls) - calls;
    println!("{calls} round trips for {customers} bad legs");
    assert!(calls <= FEW_CALLS, "{calls} round trips");
    let added = world.promises.list.entries[entries..].iter();
    assert_eq!(
        added.filter(|it| it.answer != kestrel_protocol::Answer::Closed).count(),
        customers + 1,
        "one entry for each"
    );

    world.drain();
    let refusals = world.promises.committed.iter().flat_map(|block| &block.refusals);
    assert_eq!(refusals.filter(|refusal| reasons.contains(&refusal.reason)).count(), customers);
    assert_eq!(outcome(&world, &payment), Ok(()));
    let Observer { longest_wait_ms, longest_refusal_ms, .. } = world.promises.observer;
    println!("refusing within {longest_refusal_ms} ms, and final within {longest_wait_ms} ms");
    assert!(longest_refusal_ms <= 250);
    assert_eq!(world.promises.count(Discarded), 0);
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS);
}

/// The builder's copy still has the allocation as live when the flood reaches it.
fn assert_a_revocation_under_a_flood_costs_nothing(terms: impl FnOnce(&mut World) -> Terms) {
    let mut world = with_customers(FLOOD);
    let (id, terms) = (lasting_allocation(&mut world, 1 << 40), terms(&mut world));
    world.run_idle(1_300);
    world.node("builder-0").until.no_sources_ms = world.now_ms + 4 * TICK_MS;
    edit(&mut world, id, Edit::Revoke);
    if let Terms::AllocationByCounter(other) = terms {
        edit(&mut world, other, Edit::Revoke);
    }
    let payout = Payout { terms, ..payout(Reference::Counter, id, 1) };
    assert_flood_costs_nothing(
        world,
        |wallet| payout.sign(wallet, 0, 0),
        &[Reason::AllocationRevoked],
    );
}

#[test]
fn ten_thousand_bad_legs_whose_ids_come_from_a_counter_take_a_few_round_trips() {
    assert_a_revocation_under_a_flood_costs_nothing(|_| Terms::Given);
}

#[test]
fn ten_thousand_bad_legs_whose_allocation_depends_on_shared_state_take_a_few_round_trips() {
    assert_a_revocation_under_a_flood_costs_nothing(|world| {
        Terms::AllocationByCounter(lasting_allocation(world, 1 << 40))
    });
}

#[test]
fn ten_thousand_bad_legs_whose_amount_depends_on_shared_state_take_a_few_round_trips() {
    assert_a_revocation_under_a_flood_costs_nothing(|_| Terms::AmountByCounter);
}

/// Settles an ID, and then another that makes the gateway forget it.
fn repeat_of_a_settled_id(world: &mut World) -> Payout {
    let id = lasting_allocation(world, 1 << 40);
    let payouts = colliding_references().map(|given| payout(Reference::Given(given), id, 1));
    (0..2).for_each(|nonce| world.post(100, payouts[nonce].sign(Wallet::new(0), nonce as u64, 0)));
    world.drain();
    assert_eq!(world.promises.count(Legs), 2);
    // The counter is even now, and stays so for as long as the repeats are denied.
    payout(Reference::GivenIfEven(colliding_references()[0]), id, 1)
}

#[test]
fn ten_thousand_repeats_of_a_settled_id_take_a_few_round_trips() {
    let mut world = with_customers(FLOOD);
    let repeat = repeat_of_a_settled_id(&mut world);
    assert_flood_costs_nothing(
        world,
        |wallet| repeat.sign(wallet, 0, 0),
        &[Reason::AlreadySettled],
    );
}

#[test]
fn a_builder_that_starts_from_a_snapshot_fetches_the_ids_that_settled_before_it() {
    let mut world = with_customers(CROWD);
    let repeat = repeat_of_a_settled_id(&mut world);
    let builder = world.node("builder-0");
    builder.heads.drain(..builder.heads.len() - 1);
    builder.process = None;
    world.run_idle(1_000);
    assert_flood_costs_nothing(
        world,
        |wallet| repeat.sign(wallet, 0, 0),
        &[Reason::AlreadySettled],
    );
}

#[test]
fn a_crowd_that_claims_one_false_deposit_delays_nobody() {
    let mut world = with_customers(CROWD);
    world.run_idle(1_300);
    let claim = |wallet: Wallet| wallet.claim(0, B256::repeat_byte(7), 5);
    assert_flood_costs_nothing(world, claim, &[Reason::DepositMissing]);
}

#[test]
fn a_crowd_behind_an_allocation_that_is_fully_held_delays_nobody() {
    let mut world = with_customers(CROWD);
    let id = lasting_allocation(&mut world, 10);
    world.post(100, payout(Reference::Counter, id, 10).sign(Wallet::new(0), 0, 0));
    // The copy then stands still, so that only the finalized block says that the cash has gone.
    world.run_idle(1_000);
    world.node("builder-0").until.no_sources_ms = u64::MAX;
    world.drain();
    let sign = |wallet| payout(Reference::Counter, id, 1).sign(wallet, 0, 0);
    assert_flood_costs_nothing(world, sign, &[Reason::AllocationInsufficient]);
}

fn revoke_each_allocation_just_before_its_turn(version: u32) -> World {
    let mut world = with_customers(100);
    world.version = version;
    world.promises.list.amendments.insert(1, Amendment::new(version, world.params.clone()));
    let ids: Vec<_> = (0..100).map(|_| lasting_allocation(&mut world, 1)).collect();
    world.run_idle(1_300);
    let (calls, entries) = (world.promises.count(HoldCalls), world.promises.list.entries.len());
    for (index, id) in (1..).zip(&ids) {
        world.post(0, payout(Reference::Counter, *id, 1).sign(Wallet::new(index), 0, 0));
    }
    world.run_idle(2 * TICK_MS);
    for _ in 0..30 {
        if let Some(next) = ids.get(world.promises.list.entries.len() - entries) {
            world.write(Party::Bank(world.bank(BANKS[0])), Action::Edit(*next, Edit::Revoke));
        }
        world.run_idle(TICK_MS);
    }
    assert_eq!(world.promises.list.entries.len() - entries, ids.len());
    assert!(world.promises.count(HoldCalls) - calls <= FEW_CALLS);
    world
}

#[test]
fn under_version_5_a_builder_that_has_caught_up_ends_the_wait_of_a_bank_that_revokes_each_allocation()
 {
    let mut world = revoke_each_allocation_just_before_its_turn(5);
    assert!(world.promises.count(WrongPredictions) > 0);
    // The bank need not wait out the whole second.
    assert_eq!(world.ledger.machine.edit_waits_ended(), 1);
    world.drain();
}

#[test]
fn a_bank_that_revokes_each_allocation_just_before_its_turn_forces_only_a_few_round_trips() {
    let mut world = revoke_each_allocation_just_before_its_turn(VERSION);
    assert_eq!(world.promises.count(WrongPredictions), 0);
    assert!(world.promises.notices.waited > 0 && world.promises.notices.is_idle());
    world.drain();
}

#[test]
fn a_builder_whose_copy_is_stuck_still_gets_every_leg_judged_rightly() {
    let mut world = with_builders(1, 14);
    world.run_with_load(3_000);
    world.node("builder-0").until.no_sources_ms = u64::MAX;
    let world = finish(world);
    assert!(world.promises.count(WrongPredictions) > 10 && world.promises.count(Discarded) == 0);
}

#[test]
fn a_lead_whose_copy_is_stuck_gives_way_or_if_alone_pays_a_round_trip_for_each_mistake() {
    for (builders, most_ms) in [(2, 300), (1, 700 + 20 * 2 * TICK_MS)] {
        let mut world = World::new(1, Shape { wallets: 20, ..shape(builders, 14) });
        let id = lasting_allocation(&mut world, 100);
        world.run_idle(1_300);
        world.node("builder-0").until.no_sources_ms = u64::MAX;
        edit(&mut world, id, Edit::Revoke);
        (0..20).for_each(|n| {
            world.post(0, payout(Reference::Counter, id, 1).sign(Wallet::new(n), 0, 0))
        });
        world.drain();
        assert_eq!(world.promises.count(Denials), 20);
        let refusal_ms = world.promises.observer.longest_refusal_ms;
        assert!(refusal_ms <= most_ms + 250, "{builders} builders: {refusal_ms} ms");
    }
}

#[test]
fn good_legs_whose_ids_come_from_the_block_number_all_settle_across_cuts_and_rewinds() {
    let mut world = with_customers(CROWD);
    let ids: Vec<_> = (0..CROWD).map(|_| lasting_allocation(&mut world, 3)).collect();
    let doomed = lasting_allocation(&mut world, 1);
    world.run_idle(900);
    world.node("builder-0").until.no_sources_ms = world.now_ms + 200;
    edit(&mut world, doomed, Edit::Revoke);
    world.post(0, payout(Reference::Counter, doomed, 1).sign(Wallet::new(0), 0, 0));
    for (index, id) in (1..).zip(ids) {
        let tx = payout(Reference::BlockNumber(index), id, 3).sign(Wallet::new(index), 0, 0);
        world.post(2 * index, tx);
    }
    world.drain();
    assert!(world.promises.count(WrongPredictions) > 0);
    assert_eq!((world.promises.count(Legs), world.promises.count(Refused)), (CROWD as usize, 1));
}

/// Sends what `spoil` signs, in one go, and then a good withdrawal of the whole allocation.
fn assert_a_good_leg_settles_after(spoil: impl Fn(B256, Amount) -> Vec<SignedTx>) {
    let (mut world, amount) = (idle(14), 100);
    let id = lasting_allocation(&mut world, amount);
    world.run_idle(1_000);

    spoil(id, amount).into_iter().for_each(|tx| world.post(0, tx));
    let good = Wallet::new(1).withdraw(0, B256::ZERO, id, BANKS[0], amount);
    world.post(500, good.clone());
    world.run_idle(400);
    assert_eq!(world.ledger.machine.held_count(), 0);
    world.drain();
    let included = world.promises.committed.iter().flat_map(|block| &block.txs);
    assert_eq!(included.map(|tx| tx.hash).collect::<Vec<_>>(), [good.hash]);
}

#[test]
fn a_leg_that_falls_with_its_senders_earlier_one_holds_nothing() {
    let wallet = Wallet::new(0);
    assert_a_good_leg_settles_after(|id, amount| {
        let round = |round: u64| {
            let missing = wallet.withdraw(0, U256::from(round).into(), B256::ZERO, BANKS[0], 1);
            [missing, payout(Reference::Counter, id, amount).sign(wallet, 1, round)]
        };
        (0..10).flat_map(round).collect()
    });
}

#[test]
fn cash_from_a_false_claim_holds_nothing() {
    let (claimer, friend) = (Wallet::new(0), Wallet::new(2));
    assert_a_good_leg_settles_after(|id, amount| {
        vec![
            payout(Reference::Counter, B256::ZERO, 1).sign(Wallet::new(4), 0, 0),
            claimer.claim(0, B256::repeat_byte(7), 10 * BALANCE),
            claimer.pay(1, Wallet::new(3).address, 10 * BALANCE),
            Wallet::new(3).pay(0, friend.address, 5 * BALANCE),
            friend.pay(0, claimer.address, 3 * BALANCE),
            payout(Reference::Counter, id, amount).sign(friend, 1, 0),
        ]
    });
}

#[test]
fn a_leg_sent_after_its_allocation_expired_is_refused_while_an_earlier_hold_lives_on() {
    // With Harrowgate's clock behind, only the transaction's own timestamp shows the expiry.
    for ledger_skew_ms in [0, -3_000] {
        let mut world = idle(14);
        world.ledger.clock.skew_ms = ledger_skew_ms;
        world.run_idle(7_000);
        let expiry = Expiry::AtMs(world.now_ms + 1_000);
        let payout = payout(Reference::Counter, allocation(&mut world, BANKS[0], 100, expiry), 1);
        let (early, late) = (payout.sign(Wallet::new(0), 0, 0), payout.sign(Wallet::new(1), 0, 0));
        world.post(500, early.clone());
        world.post(1_500, late.clone());
        world.drain();
        assert_eq!(outcome(&world, &early), Ok(()));
        assert_eq!(outcome(&world, &late), Err(Reason::AllocationExpired));
    }
}

#[test]
fn the_first_of_two_legs_gets_the_cash_although_a_strangers_bad_leg_changes_its_id() {
    let mut world = idle(14);
    let (id, doomed) = (lasting_allocation(&mut world, 100), lasting_allocation(&mut world, 1));
    world.run_idle(1_300);
    world.node("builder-0").until.no_sources_ms = world.now_ms + 200;
    edit(&mut world, doomed, Edit::Revoke);
    let txs = [
        payout(Reference::Counter, doomed, 1).sign(Wallet::new(0), 0, 0),
        payout(Reference::Counter, id, 100).sign(Wallet::new(1), 0, 0),
        Wallet::new(2).withdraw(0, B256::ZERO, id, BANKS[0], 100),
    ];
    txs.iter().for_each(|tx| world.post(0, tx.clone()));
    world.drain();
    assert_eq!(world.promises.count(WrongPredictions), 1);
    assert_eq!(
        txs.map(|tx| outcome(&world, &tx)),
        [Err(Reason::AllocationRevoked), Ok(()), Err(Reason::AllocationInsufficient)]
    );
}

#[test]
fn a_queued_payment_that_a_rebuild_includes_before_its_lost_refusal_stops_refusing_at_once() {
    let (mut world, wallet) = (idle(14), Wallet::new(0));
    let doomed = allocation(&mut world, BANKS[1], 1, Expiry::Never);
    let small = lasting_allocation(&mut world, 1);
    world.post(0, Wallet::new(1).withdraw(0, B256::ZERO, doomed, BANKS[1], 1));
    world.post(100, wallet.withdraw(0, B256::ZERO, small, BANKS[0], 2));
    // It comes after the next cut, so it waits for the denied leg's nonce until its time is up.
    let payment = wallet.pay(1, Wallet::new(1).address, 1);
    world.post(1_100, payment.clone());
    // No block commits meanwhile.
    (0..14).for_each(|n| kill(&mut world, &format!("prover-{n}")));
    world.run_idle(8_000);

    edit(&mut world, small, Edit::TopUp(1));
    world.write(Party::Operator, Action::SetFrozen(world.bank(BANKS[1]), true)).unwrap();
    (0..14).for_each(|n| restart(&mut world, &format!("prover-{n}")));
    world.drain();
    assert_eq!((outcome(&world, &payment), world.promises.count(Reopened)), (Ok(()), 2));
}

#[test]
fn a_blocks_last_call_does_not_repeat_a_few_transactions_with_many_legs() {
    const PAYERS: u64 = 10;
    const LEGS: u8 = 60;
    // At some of these distances the legs are on their way when the block ends.
    for link_ms in (100..=600).step_by(40) {
        let mut world = with_customers(PAYERS);
        let id = lasting_allocation(&mut world, 1 << 40);
        world.node("builder-0").link_ms = link_ms;
        world.run_idle(5_000);
        for payer in 1..=PAYERS {
            world.post(0, many_withdrawals(Wallet::new(payer), LEGS, id, BANKS[0]));
        }
        world.drain();
        let txs = world.promises.committed.iter().flat_map(|block| &block.legs);
        let settled: usize = txs.map(|tx| tx.legs.len()).sum();
        assert_eq!(settled, PAYERS as usize * usize::from(LEGS));
        assert_eq!(world.node("builder-0").legs_sent, settled, "{link_ms} ms away");
    }
}
