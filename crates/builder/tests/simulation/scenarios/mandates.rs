//! What an absent participant costs, with and without a mandate.

use kestrel_protocol::mandates::Seal;

use super::*;

/// The longest that a builder waits for a participant that it takes to be present.
const MOMENT_MS: u64 = 200;

/// Seven participants, of which two may be absent. All but `alder` have a mandate for any three others.
fn with_mandates() -> World {
    let wallets = crate::clients::WALLETS + 1;
    let mut world = World::new(1, Shape { participants: 7, wallets, ..shape(2, 14) });
    world.run_idle(TICK_MS);
    world.shape.participants().skip(1).for_each(|name| world.give_mandate(name, 3));
    world.run_with_load(10_500);
    world
}

fn take_away(world: &mut World, participants: &[&str]) {
    for name in participants {
        world.verifiers_of(name).for_each(|it| (it.process, it.until.dead_ms) = (None, u64::MAX));
    }
}

fn bring_back_cold(world: &mut World, participant: &str) {
    for node in world.verifiers_of(participant) {
        node.heads.truncate(1);
        node.until.dead_ms = 0;
    }
}

fn stood_in_for(world: &World) -> Vec<String> {
    world.ledger.machine.mandates().absences.into_keys().collect()
}

fn confirmations_by(names: &[&str]) -> WaitingFor {
    WaitingFor::Confirmations(names.iter().map(|name| name.to_string()).collect())
}

#[test]
fn two_of_seven_delay_one_block_by_a_moment_and_confirm_again_when_they_return() {
    let mut world = with_mandates();
    // Each block's longest wait is that of a payment from its first moment, whatever the others do.
    for nonce in 0..FLOOR_MS / TICK_MS {
        let steady = Wallet::new(crate::clients::WALLETS);
        world.post(0, steady.pay(nonce, Wallet::new(0).address, 1));
        world.run_with_load(TICK_MS);
    }
    take_away(&mut world, &["birch", "cedar"]);
    world.run_with_load(3_000);
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS + MOMENT_MS);
    let first_ms = std::mem::take(&mut world.promises.observer.longest_wait_ms);
    world.run_with_load(10_000);
    assert_eq!(stood_in_for(&world), ["birch", "cedar"]);
    assert_waits_at_most(&world, first_ms - MOMENT_MS / 2);

    ["birch", "cedar"].iter().for_each(|name| bring_back_cold(&mut world, name));
    let world = finish(world);
    assert!(stood_in_for(&world).is_empty());
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS);
    assert_eq!(world.promises.count(Discarded), 0);
}

#[test]
fn a_participant_that_is_present_but_distant_is_waited_for_even_after_an_absence() {
    let mut world = with_mandates();
    world.verifiers_of("birch").for_each(|node| node.link_ms = 60);
    take_away(&mut world, &["birch"]);
    world.run_with_load(3_000);
    bring_back_cold(&mut world, "birch");
    world.run_with_load(4_000);
    for _ in 0..10 {
        world.run_with_load(500);
        assert!(stood_in_for(&world).is_empty());
    }
}

#[test]
fn a_participant_at_a_far_site_is_waited_for_but_one_that_takes_a_second_is_not() {
    let mut world = with_mandates();
    world.verifiers_of("birch").for_each(|node| node.link_ms = 150);
    world.verifiers_of("cedar").for_each(|node| node.link_ms = 500);
    world.run_with_load(7_000);
    for _ in 0..10 {
        world.run_with_load(500);
        assert_eq!(stood_in_for(&world), ["cedar"]);
    }
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS + 2 * 150);
}

#[test]
fn one_without_a_mandate_or_a_third_with_them_stop_the_chain_and_are_named() {
    let cases: [(&[_], &[_]); 2] = [
        (&["alder", "birch"], &["alder"]),
        (&["birch", "cedar", "elm"], &["birch", "cedar", "elm"]),
    ];
    for (absent, awaited) in cases {
        let mut world = with_mandates();
        take_away(&mut world, absent);
        world.run_with_load(1_000);
        let blocks = world.promises.count(Blocks);
        world.run_with_load(5_000);
        assert_eq!(world.promises.count(Blocks), blocks);
        assert_eq!(waiting_for(&mut world), confirmations_by(awaited));
        bring_back_cold(&mut world, absent[0]);
        world.run_until("P4: blocks commit", |world| world.promises.count(Blocks) > blocks + 5);
    }
}

#[test]
fn a_dissent_stops_the_chain_at_its_block_until_the_dissenter_confirms() {
    let mut world = with_mandates();
    take_away(&mut world, &["birch"]);
    world.run_with_load(2_000);
    let block = world.promises.truth().tip().clone();
    let (number, holds) = (block.header.number, block.holds());
    world.record_seals("birch", vec![Seal { number, holds, block: !block.hash() }]);
    world.run_with_load(9_000);
    assert_eq!(world.ledger.machine.record().number, number - 1);
    assert_eq!(waiting_for(&mut world), WaitingFor::Dissenter("birch".into()));
    bring_back_cold(&mut world, "birch");
    world.drain();
}
