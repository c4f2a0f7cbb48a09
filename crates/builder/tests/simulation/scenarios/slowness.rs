//! Builders and provers that work, but slowly.

use super::*;

fn rank(world: &mut World, name: &str) -> Option<u64> {
    world.node(name).builder().expect("it is alive").rank()
}

#[test]
fn a_lead_on_a_slow_link_is_replaced_and_costs_about_a_stagger() {
    for link_ms in [60, 100, 140, 400, 1_000] {
        let mut world = running(16);
        world.node("builder-0").link_ms = link_ms;
        let mut world = finish(world);
        assert_eq!(rank(&mut world, "builder-1"), Some(0), "with a link of {link_ms} ms");
        assert_waits_at_most(&world, FLOOR_MS + SLACK_MS + 300);
    }
}

#[test]
fn the_lead_comes_to_the_only_near_builder_though_a_far_one_is_ahead_of_it() {
    let mut world = idle(16);
    (0..2).for_each(|n| world.node(&format!("builder-{n}")).link_ms = 100);
    world.run_with_load(5_000);
    for _ in 0..100 {
        world.run_with_load(100);
        let lead = world.ledger.machine.heartbeat().lead;
        assert_eq!(lead, Some(kestrel_protocol::NodeTag::of("builder-2")));
    }
}

#[test]
fn builders_that_are_all_far_away_keep_their_lead_and_repeat_no_step() {
    let mut world = idle(16);
    (0..3).for_each(|n| world.node(&format!("builder-{n}")).link_ms = 150);
    world.run_with_load(10_000);
    let lead = world.ledger.machine.heartbeat().lead;
    for _ in 0..200 {
        world.run_with_load(100);
        assert_eq!(world.ledger.machine.heartbeat().lead, lead);
    }
    assert_eq!(finish(world).promises.count(Rejected), 0);
}

#[test]
fn a_standby_takes_over_from_a_dead_lead_before_any_step_is_due() {
    let mut world = idle(16);
    world.run_idle(3_300);
    kill(&mut world, "builder-0");
    world.run_idle(400);
    assert_eq!(["builder-1", "builder-2"].map(|name| rank(&mut world, name)), [Some(0), Some(1)]);
}

#[test]
fn a_block_whose_provers_are_all_slow_gets_another_once_its_proof_is_overdue() {
    let mut world = running(20);
    for extra_ms in [10 * PROOF_MS, 0] {
        (0..20).for_each(|n| world.node(&format!("prover-{n}")).extra_proof_ms = extra_ms);
        world.run_with_load(1_000);
    }
    let world = finish(world);
    assert!(world.promises.observer.longest_wait_ms > 2 * PROOF_MS);
    assert_waits_at_most(&world, FLOOR_MS + PROOF_MS + 550 + SLACK_MS);
}

#[test]
fn builders_that_never_catch_up_with_the_log_still_move_the_head() {
    let mut world = running(16);
    for n in 0..3 {
        let Some(Process::Builder(builder)) = &mut world.node(&format!("builder-{n}")).process
        else {
            panic!("it is alive")
        };
        let end = builder.chain().log_end();
        builder.on_log(end, Vec::new(), kestrel_protocol::Position(end.0 + 1_000_000));
    }
    world.run_with_load(20_000);
    finish(world);
}

/// The longest wait in the first three slow proofs, and in three more once provers have settled down.
fn waits_with_slow_proofs(factor: u64) -> [u64; 2] {
    let (mut world, slow_ms, payer) = (idle(14), factor * PROOF_MS, Wallet::new(0));
    for nonce in 0..10 + 8 * slow_ms / 1_000 {
        world.post(1_000 * nonce, payer.pay(nonce, payer.address, 0));
    }
    world.run_idle(10_000);
    provers::names(0..14).for_each(|name| world.node(&name).extra_proof_ms = slow_ms - PROOF_MS);
    let [first_ms, _, later_ms] = [3, 2, 3].map(|proofs| {
        world.run_idle(proofs * slow_ms);
        std::mem::take(&mut world.promises.observer.longest_wait_ms)
    });
    [first_ms, later_ms]
}

#[test]
fn when_every_proof_takes_twice_as_long_copies_give_way_and_no_block_waits_for_a_prover() {
    let waits_ms = waits_with_slow_proofs(2);
    let most_ms = FLOOR_MS + PROOF_MS + 1_000 + SLACK_MS;
    assert!(waits_ms.iter().all(|wait_ms| *wait_ms <= most_ms), "{waits_ms:?}");
}

#[test]
fn provers_that_are_too_slow_for_a_block_each_spread_their_starts() {
    let [_, later_ms] = waits_with_slow_proofs(5);
    assert!(later_ms <= FLOOR_MS + 5 * PROOF_MS, "{later_ms}");
}
