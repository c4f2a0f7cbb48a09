//! What edits on notice cost banks and builders.

use super::*;

/// Returns how long the bank waited.
fn top_up(world: &mut World, id: B256) -> u64 {
    let sent_ms = world.now_ms;
    world.write(Party::Bank(world.bank(BANKS[0])), Action::Edit(id, Edit::TopUp(1)));
    world.run_until("P8: the edit applies", |world| world.promises.notices.is_idle());
    world.now_ms - sent_ms
}

#[test]
fn a_standby_takes_over_from_a_lead_that_passes_no_notice() {
    let mut world = idle(14);
    let id = lasting_allocation(&mut world, 1);
    world.run_idle(2_000);
    assert!((1..=3 * TICK_MS).contains(&top_up(&mut world, id)));
    world.node("builder-0").until.withholding_ms = u64::MAX;
    // It may win every race for the list, and so get another chance now and then.
    let mut slow_ms = Vec::from_iter((0..1_000).map(|_| top_up(&mut world, id)));
    // A call that loses such a race is sent again after three more ticks.
    slow_ms.retain(|ms| !(1..=6 * TICK_MS).contains(ms));
    assert!((1..=4).contains(&slow_ms.len()), "{slow_ms:?}");
    assert!(slow_ms.iter().all(|ms| (450..=650).contains(ms)), "{slow_ms:?}");
}

#[test]
fn with_no_builder_only_the_first_edit_waits() {
    let mut world = with_builders(1, 14);
    let id = lasting_allocation(&mut world, 1);
    world.run_idle(2_000);
    kill(&mut world, "builder-0");
    assert_eq!([(); 3].map(|()| top_up(&mut world, id)), [900, 0, 0]);
}

#[test]
fn a_distant_lead_passes_each_edit_in_one_round_trip_though_calls_are_on_their_way() {
    const LINK_MS: u64 = 80;
    let mut world = with_builders(1, 14);
    let id = lasting_allocation(&mut world, 1);
    world.node("builder-0").link_ms = LINK_MS;
    world.run_idle(3_000);
    for _ in 0..300 {
        world.write(Party::Bank(world.bank(BANKS[0])), Action::Edit(id, Edit::TopUp(1)));
        world.run_with_load(TICK_MS);
    }
    let waited_ms = world.promises.notices.longest_wait_ms;
    assert!(waited_ms <= LINK_MS + 3 * TICK_MS, "{waited_ms} ms");
}

#[test]
fn a_revocation_waits_for_the_predictions_that_one_call_had_no_room_for() {
    const PAYERS: u64 = 17_000;
    let mut world = World::new(1, Shape { wallets: PAYERS, ..shape(1, 14) });
    let id = lasting_allocation(&mut world, 1 << 40);
    world.run_idle(2_000);
    // It predicts all of them while its first call is lost.
    world.node("builder-0").until.no_ledger_ms = world.now_ms + 600;
    (0..PAYERS)
        .for_each(|it| world.post(0, Wallet::new(it).withdraw(0, B256::ZERO, id, BANKS[0], 1)));
    world.run_idle(500);
    world.write(Party::Bank(world.bank(BANKS[0])), Action::Edit(id, Edit::Revoke));
    world.drain();
    assert_eq!(world.promises.count(Legs), PAYERS as usize);
    assert_eq!(world.promises.count(WrongPredictions), 0);
}

#[test]
fn an_election_does_not_use_up_a_notices_time() {
    let mut world = with_builders(1, 14);
    let id = lasting_allocation(&mut world, 1);
    world.run_idle(2_000);
    world.node("builder-0").until.paused_ms = world.now_ms + 200;
    world.write(Party::Bank(world.bank(BANKS[0])), Action::Edit(id, Edit::TopUp(1)));
    world.ledger.clock.now_ms += 1_500;
    world.run_idle(100);
    assert!(world.ledger.machine.are_notices_on() && !world.promises.notices.is_idle());
    world.run_until("P8: the edit applies", |world| world.promises.notices.is_idle());
}

#[test]
fn a_bank_that_empties_and_refills_an_allocation_among_its_legs_causes_no_wrong_prediction() {
    const PAYERS: u64 = 24;
    // At some of these times a predicted leg is on its way, and none is held yet.
    for edit_tick in 4..12 {
        let mut world = World::new(1, Shape { wallets: PAYERS, ..shape(1, 14) });
        let (id, bank) = (lasting_allocation(&mut world, 50), Party::Bank(world.bank(BANKS[0])));
        world.node("builder-0").link_ms = 80;
        world.run_idle(3_100);
        for tick in 0..PAYERS {
            world.post(0, Wallet::new(tick).withdraw(0, B256::ZERO, id, BANKS[0], 1));
            for edit in
                [Edit::Reduce(50), Edit::TopUp(50)].into_iter().filter(|_| tick == edit_tick)
            {
                world.write(bank, Action::Edit(id, edit));
            }
            world.run_idle(TICK_MS);
        }
        world.drain();
        assert_eq!(world.promises.count(WrongPredictions), 0);
    }
}
