//! Provers that die, return or cannot be reached.

use kestrel_protocol::BlockHash;

use super::*;

/// The names of the provers that are working on a block.
fn provers_of(world: &World, block: BlockHash) -> Vec<String> {
    let working = world.nodes.iter().filter(|node| match &node.process {
        Some(Process::Prover(_, Some((job, _)))) => job.headers().any(|it| it.hash() == block),
        _ => false,
    });
    working.map(|node| node.name.clone()).collect()
}

fn tip(world: &mut World) -> BlockHash {
    world.node("observer").chain().unwrap().tip().hash()
}

pub fn names(provers: std::ops::Range<usize>) -> impl Iterator<Item = String> {
    provers.map(|n| format!("prover-{n}"))
}

/// Runs until a new block has been with its provers for 200 ms.
fn next_block(world: &mut World) -> BlockHash {
    let before = tip(world);
    while tip(world) == before {
        world.run_with_load(20);
    }
    world.run_with_load(200);
    tip(world)
}

#[test]
fn a_block_that_started_on_one_prover_gets_a_second_once_one_is_spare() {
    let mut world = idle(20);
    names(6..20).for_each(|name| kill(&mut world, &name));
    world.run_with_load(25_000);
    let block = next_block(&mut world);
    let [first] = &provers_of(&world, block)[..] else { panic!("provers were to be short") };

    names(6..20).for_each(|name| restart(&mut world, &name));
    world.run_with_load(2_000);
    assert_eq!(provers_of(&world, block).len(), 2);
    world.run_with_load(PROOF_MS - 2_600);
    world.promises.observer.longest_wait_ms = 0;
    kill(&mut world, first);
    // The copy started at most 2.2 s after the first. A new proof would have lost 5.1 s.
    assert_waits_at_most(&finish(world), FLOOR_MS + SLACK_MS + 2_200);
}

#[test]
fn a_lost_twin_is_replaced_and_the_late_copy_stops_when_the_block_is_proved() {
    let mut world = running(16);
    let block = next_block(&mut world);
    let lost = provers_of(&world, block).remove(0);
    kill(&mut world, &lost);
    world.run_with_load(1_500);
    assert_eq!(provers_of(&world, block).len(), 2);
    world.run_with_load(PROOF_MS - 1_500);
    assert!(provers_of(&world, block).is_empty());
    assert_waits_at_most(&finish(world), FLOOR_MS + SLACK_MS);
}

#[test]
fn a_builder_that_was_cut_off_finds_its_provers_again_and_repeats_no_proof() {
    let mut world = with_builders(1, 16);
    world.run_with_load(10_500);
    let block = next_block(&mut world);
    let before = provers_of(&world, block);
    world.node("builder-0").until.cut_off_ms = world.now_ms + 3_000;
    world.run_with_load(5_000);
    assert_eq!(provers_of(&world, block), before);
    let block = next_block(&mut world);
    assert_eq!(provers_of(&world, block).len(), 2);
    let world = finish(world);
    assert_eq!(world.promises.count(Proofs), 2 * world.promises.count(Blocks));
}

#[test]
fn a_builder_that_cannot_reach_provers_costs_one_stagger_and_no_block() {
    let mut world = running(16);
    world.node("builder-0").until.no_provers_ms = u64::MAX;
    let world = finish(world);
    assert_eq!(world.promises.count(Discarded), 0);
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS + 300);
}

#[test]
fn with_every_prover_down_the_head_stands_and_moves_one_proof_after_they_return() {
    let mut world = running(14);
    names(0..14).for_each(|name| kill(&mut world, &name));
    world.run_with_load(1_000);
    let stuck_at = world.promises.count(Blocks);
    world.run_with_load(25_000);
    assert_eq!(world.promises.count(Blocks), stuck_at);
    names(0..14).for_each(|name| restart(&mut world, &name));
    world.run_with_load(PROOF_MS + 2_000 + SLACK_MS);
    assert!(world.promises.count(Blocks) > stuck_at);
    finish(world);
}

#[test]
fn three_rivals_cost_no_time_and_no_block() {
    let mut world = with_builders(4, 16);
    world.run_with_load(10_500);
    let calls_alone = world.promises.count(HoldCalls);
    (1..4).for_each(|n| world.node(&format!("builder-{n}")).until.competing_ms = u64::MAX);
    world.run_with_load(10_500);
    assert!(world.promises.count(HoldCalls) > 3 * calls_alone, "they did not compete");
    for rival in ["builder-1", "builder-2", "builder-3"] {
        let calls = world.node(rival).hold_calls;
        assert!(3 * calls > calls_alone, "{rival} did not compete: {calls} of {calls_alone} calls");
    }
    let world = finish(world);
    assert_eq!(world.promises.count(Discarded), 0);
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS);
}

#[test]
fn a_block_that_every_prover_once_spoiled_is_proved_when_they_are_mended() {
    let mut world = with_builders(1, 2);
    names(0..2).for_each(|name| world.node(&name).until.garbage_ms = u64::MAX);
    // With no leg, no lapsed hold can put another block in its place.
    world.post(0, Wallet::new(0).pay(0, Wallet::new(1).address, 1));
    world.run_idle(PROOF_MS / 2);
    let first = world.promises.truth().branch()[0].hash();
    let spoiler = provers_of(&world, first).remove(0);
    world.run_idle(2 * PROOF_MS);
    // It would be given the block again. Paused, it keeps whatever it remembers.
    world.node(&spoiler).until.paused_ms = u64::MAX;
    let mut spoilers = std::collections::BTreeSet::from([spoiler]);
    for _ in 0..28 {
        spoilers.extend(provers_of(&world, first));
        world.run_idle(PROOF_MS / 2);
    }
    assert!(spoilers.iter().cloned().eq(names(0..2)), "{spoilers:?}");
    // With nobody else at work, the other one is tried again 2 s after each bad proof.
    let tries = 2 + (14 * PROOF_MS / (PROOF_MS + 2_000)) as usize;
    assert_eq!((world.promises.proofs[&first], world.promises.count(Blocks)), (tries, 0));
    world.heal();
    world.drain();
}

#[test]
fn a_standby_that_hears_of_a_lapse_but_not_of_the_rebuilt_blocks_lets_them_be_proved() {
    let mut world = with_builders(2, 14);
    let id = lasting_allocation(&mut world, 100);
    // The blocks before this leg are built again with the same hashes.
    world.post(3_000, Wallet::new(0).withdraw(0, B256::ZERO, id, BANKS[0], 1));
    world.run_idle(4_000);
    let verifiers = ["verifier-birch-1", "verifier-birch-2"];
    verifiers.iter().for_each(|name| kill(&mut world, name));
    edit(&mut world, id, Edit::Revoke);
    let epoch = |world: &mut World| world.node("builder-1").chain().unwrap().holds().0;
    let before = epoch(&mut world);
    while epoch(&mut world) == before {
        world.run_idle(TICK_MS);
    }
    world.node("builder-1").until.no_ledger_ms = u64::MAX;
    let stuck_at = world.promises.count(Blocks);
    // They forget the proofs that they have made.
    names(0..14).for_each(|name| world.node(&name).process = None);
    verifiers.iter().for_each(|name| restart(&mut world, name));
    world.run_idle(3 * FLOOR_MS);
    assert!(world.promises.count(Blocks) > stuck_at + 25, "{:?}", world.promises.counts());
}

#[test]
fn a_standby_that_has_just_got_its_provers_back_takes_over_as_soon_as_any_other() {
    let [usual_ms, wait_ms] = [(0, "builder-0"), (7_000, "builder-1")].map(|(cut_ms, lead)| {
        let mut world = World::new(1, Shape { proof_ms: (500, 500), ..shape(2, 1) });
        world.run_idle(3_000);
        world.node("builder-0").until.no_provers_ms = world.now_ms + cut_ms;
        world.run_idle(9_000);
        assert_eq!(world.node(lead).builder().unwrap().rank(), Some(0));
        world.node(lead).until.no_provers_ms = u64::MAX;
        world.post(0, Wallet::new(0).pay(0, Wallet::new(1).address, 1));
        world.drain();
        world.promises.observer.longest_wait_ms
    });
    assert!(
        wait_ms <= usual_ms + SLACK_MS,
        "a standby took its own timeouts for a long round trip"
    );
}

#[test]
fn builders_that_work_off_a_backlog_of_full_jobs_prove_no_block_twice() {
    let mut world = World::new(1, Shape { has_small_blocks: true, ..shape(2, 4) });
    let payer = Wallet::new(0);
    (0..428).for_each(|nonce| world.post(70 * nonce, payer.pay(nonce, payer.address, 0)));
    names(0..4).for_each(|name| kill(&mut world, &name));
    world.run_idle(10_000);
    names(0..4).for_each(|name| restart(&mut world, &name));
    world.drain();
    let [proofs, blocks] = [Proofs, Blocks].map(|count| world.promises.count(count));
    assert_eq!(proofs, blocks, "two provers had the same blocks while none was spare");
}
