//! Nodes and messages that come late.

use kestrel_protocol::Submission;
use kestrel_protocol::ledger::{Rejection, Verdict};

use super::*;
use crate::clients::WALLETS;

/// Runs until the first builder has sent a submission, which stays in the network like all its
/// later ones.
fn stuck_submission(world: &mut World) -> Submission {
    world.stuck = Some(Vec::new());
    loop {
        world.run_with_load(20);
        if let Some(submission) = world.stuck.as_mut().and_then(Vec::pop) {
            return submission;
        }
    }
}

fn knows(world: &mut World, node: &str, submission: &Submission) -> bool {
    world.node(node).chain().unwrap().uncommitted_block(submission.header.hash()).is_some()
}

#[track_caller]
fn assert_costs_only_a_stagger(world: &World) {
    let [discarded, rejected, proofs, blocks] =
        [Discarded, Rejected, Proofs, Blocks].map(|count| world.promises.count(count));
    assert_eq!((discarded, rejected, proofs), (0, 0, 2 * blocks));
    assert_waits_at_most(world, FLOOR_MS + SLACK_MS + 300);
}

#[test]
fn a_submission_that_arrives_after_its_builder_died_is_final_everywhere() {
    let mut world = with_builders(1, 14);
    let submission = stuck_submission(&mut world);
    kill(&mut world, "builder-0");
    world.run_with_load(3_000);
    assert_eq!(world.submit(submission.clone()), Verdict::Committed);
    world.run_idle(200);
    assert_eq!(world.node("observer").chain().unwrap().head().hash(), submission.header.hash());
    world.stuck = None;
    restart(&mut world, "builder-0");
    finish(world);
}

#[test]
fn a_submission_for_a_lost_block_commits_only_if_the_list_comes_to_start_with_it_again() {
    for is_rebuilt_the_same in [true, false] {
        let mut world = with_builders(1, 14);
        let (id, bank) = (lasting_allocation(&mut world, 1), world.bank(BANKS[0]));
        world.post(0, Wallet::new(0).withdraw(0, B256::ZERO, id, BANKS[0], 1));
        world.run_idle(2_000);
        let submission = stuck_submission(&mut world);
        assert_eq!(submission.legs.len(), 1);
        world.node("builder-0").until.paused_ms = world.now_ms + 1_000;
        world.set_frozen(bank, true);
        world.run_idle(500);
        assert!(!knows(&mut world, "observer", &submission));
        if is_rebuilt_the_same {
            world.set_frozen(bank, false);
            assert_eq!(world.submit(submission.clone()), Verdict::Rejected(Rejection::NotHeld));
        }
        world.run_idle(1_500);
        world.set_frozen(bank, false);
        let verdict = world.submit(submission);
        assert_eq!(verdict == Verdict::Committed, is_rebuilt_the_same, "{verdict:?}");
        world.stuck = None;
        finish(world);
    }
}

#[test]
fn a_builder_that_wakes_from_a_pause_longer_than_a_hold_disturbs_nothing() {
    let mut world = running(16);
    world.node("builder-0").until.paused_ms = world.now_ms + 20_000;
    world.run_with_load(20_000);
    assert_costs_only_a_stagger(&finish(world));
}

#[test]
fn a_builder_and_a_verifier_that_start_far_behind_disturb_nothing_and_then_carry_the_chain() {
    let (mut world, late) = (with_builders(2, 16), ["builder-1", "verifier-alder-2"]);
    late.iter().for_each(|name| kill(&mut world, name));
    world.run_with_load(40_000);
    late.iter().for_each(|name| restart(&mut world, name));
    world.run_with_load(3_000);
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS);
    ["builder-0", "verifier-alder-1"].iter().for_each(|name| kill(&mut world, name));
    assert_costs_only_a_stagger(&finish(world));
}

/// The next builder has the whole block to execute when it takes over.
#[test]
fn a_builders_death_costs_one_stagger_however_much_waits_behind_a_bad_leg() {
    let mut world = with_builders(2, 16);
    world.run_idle(1_000);
    kill(&mut world, "builder-0");
    let payer = Wallet::new(1);
    let bad_leg = Wallet::new(0).withdraw(0, B256::ZERO, B256::ZERO, BANKS[0], 1);
    let payments = (0..2_500).map(|nonce| payer.pay(nonce, payer.address, 0));
    for (index, tx) in (0..).zip(std::iter::once(bad_leg).chain(payments)) {
        world.post(20 + index / 3, tx);
    }
    world.drain();
    assert_eq!(world.promises.count(Refused), 1);
    assert_costs_only_a_stagger(&world);
}

#[test]
fn a_builders_death_costs_one_stagger_when_blocks_are_short() {
    let mut world = World::new(1, Shape { interval_ms: 200, ..shape(2, 70) });
    world.run_with_load(7_000);
    kill(&mut world, "builder-0");
    assert_waits_at_most(&finish(world), PROOF_MS + 200 + SLACK_MS + 300);
}

/// Longer than every stagger, every time limit on a call, and a proof.
#[test]
fn a_block_that_is_slow_to_execute_on_every_node_is_waited_for_and_proved_once() {
    const SLOW_MS: u64 = 7_000;
    fn slow_down(world: &mut World, is_verifier: bool) {
        let executing = world.nodes.iter_mut().filter(|node| node.chain().is_some());
        for node in executing.filter(|node| node.name.starts_with("verifier") == is_verifier) {
            node.until.slow_ms = world.now_ms + SLOW_MS;
        }
    }
    // Builders and rpc nodes execute it on arrival, and verifiers once the hold list has it.
    let mut world = World::new(1, Shape { wallets: WALLETS + 1, ..shape(3, 16) });
    world.run_with_load(10_500);
    // Without a leg, which the random load may lack, verifiers could seal the open block at once.
    let id = lasting_allocation(&mut world, 1);
    world.post(0, Wallet::new(WALLETS).withdraw(0, B256::ZERO, id, BANKS[0], 1));
    slow_down(&mut world, false);
    world.run_with_load(SLOW_MS);
    slow_down(&mut world, true);
    let world = finish(world);
    assert_eq!((world.promises.count(Discarded), world.promises.count(Rejected)), (0, 0));
    assert!(world.promises.count(Proofs) <= 2 * world.promises.count(Blocks));
    assert!(world.promises.observer.longest_wait_ms > 2 * SLOW_MS);
    assert_waits_at_most(&world, 2 * SLOW_MS + FLOOR_MS - PROOF_MS + SLACK_MS);
}

#[test]
fn a_builder_that_missed_a_proof_does_not_cost_the_proved_block() {
    let mut world = with_builders(2, 14);
    let id = lasting_allocation(&mut world, 1);
    world.post(0, Wallet::new(0).withdraw(0, B256::ZERO, id, BANKS[0], 1));
    world.run_idle(2_000);
    // By the end of the stall, the revocation will not wait long enough for a new proof.
    edit(&mut world, id, Edit::Revoke);
    let now_ms = world.now_ms;
    world.node("builder-0").until.cut_off_ms = now_ms + 8_000;
    for name in ["verifier-birch-1", "verifier-birch-2"] {
        world.node(name).until.cut_off_ms = now_ms + 10_000;
    }
    world.run_idle(7_900);
    // It hears from Harrowgate before it hears from the log.
    world.weather.log_away_until_ms = world.now_ms + 600;
    world.drain();
    assert_eq!((world.promises.count(Legs), world.promises.count(Discarded)), (1, 0));
}
