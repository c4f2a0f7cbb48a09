//! Particular failures, and what each may cost in simulated time.

mod backlog;
mod backups;
mod catching_up;
mod deadlines;
mod ends;
mod hostile_orders;
mod legs;
mod lies;
mod mandates;
mod notices;
mod order;
mod overload;
mod provers;
mod slow_proofs;
mod slowness;
mod stragglers;

use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_builder::WaitingFor;
use kestrel_chain::testing::Wallet;
use kestrel_ledger::rules::{Action, Done, Edit, Expiry, Party};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{Amount, Reason};

use crate::nodes::Process;
use crate::promises::Count::*;
use crate::world::{BANKS, Shape, TICK_MS, World};

const PROOF_MS: u64 = 5_500;
const FLOOR_MS: u64 = PROOF_MS + 1_000;
/// A hop takes one tick, and there are about a dozen from cut to final.
const SLACK_MS: u64 = 350;

fn idle(provers: usize) -> World {
    with_builders(3, provers)
}

fn shape(builders: usize, provers: usize) -> Shape {
    Shape {
        builders,
        provers,
        participants: 2,
        proof_ms: (PROOF_MS, PROOF_MS),
        interval_ms: 1_000,
        hold_ms: 15_000,
        has_small_blocks: false,
        full_at_legs: None,
        has_liar: false,
        has_forger: false,
        wallets: crate::clients::WALLETS,
    }
}

fn with_builders(builders: usize, provers: usize) -> World {
    World::new(1, shape(builders, provers))
}

fn running(provers: usize) -> World {
    let mut world = idle(provers);
    world.run_with_load(10_500);
    world
}

fn kill(world: &mut World, name: &str) {
    let node = world.node(name);
    (node.process, node.until.dead_ms) = (None, u64::MAX);
}

fn restart(world: &mut World, name: &str) {
    world.node(name).until.dead_ms = 0;
}

#[track_caller]
fn assert_waits_at_most(world: &World, most_ms: u64) {
    let longest_ms = world.promises.observer.longest_wait_ms;
    assert!(longest_ms <= most_ms, "a wait of {longest_ms} ms, where {most_ms} is allowed");
}

fn finish(mut world: World) -> World {
    world.run_with_load(15_000);
    world.drain();
    world
}

fn waiting_for(world: &mut World) -> WaitingFor {
    world.node("builder-0").builder().expect("it is alive").waiting_for()
}

/// An accepted allocation from a bank to itself.
fn allocation(world: &mut World, bank: &str, amount: Amount, expiry: Expiry) -> B256 {
    let bank = world.bank(bank);
    let offer = Action::CreateAllocation { recipient: bank, amount, drawer: None.into(), expiry };
    let Some(Done::Allocation(id, _)) = world.write(Party::Bank(bank), offer) else { panic!() };
    world.write_at_once(Party::Bank(bank), Action::Edit(id, Edit::Accept)).unwrap();
    id
}

fn lasting_allocation(world: &mut World, amount: Amount) -> B256 {
    allocation(world, BANKS[0], amount, Expiry::Never)
}

fn edit(world: &mut World, id: B256, edit: Edit) {
    world.write_at_once(Party::Bank(world.bank(BANKS[0])), Action::Edit(id, edit));
}

/// A transaction's first committed outcome.
fn outcome(world: &World, tx: &SignedTx) -> Result<(), Reason> {
    let outcome_in = |block: &Arc<kestrel_chain::Block>| {
        let refusal = block.refusals.iter().find(|refusal| refusal.tx.hash == tx.hash);
        let included = block.txs.iter().position(|included| included.hash == tx.hash);
        included.inspect(|index| assert!(block.receipts[*index].success, "it reverted"));
        included.map(|_| Ok(())).or(refusal.map(|refusal| Err(refusal.reason)))
    };
    world.promises.committed.iter().find_map(outcome_in).expect("it has an outcome")
}

#[test]
fn edits_on_legs_in_flight_cost_no_time_and_no_block() {
    let promises = finish(running(14)).promises;
    assert!(promises.count(Legs) > 20 && promises.count(Refused) > 0, "{:?}", promises.counts());
    assert_eq!((promises.count(Discarded), promises.count(Rejected)), (0, 0));
    assert_eq!(promises.count(Proofs), 2 * promises.count(Blocks));
    assert!(
        promises.observer.longest_wait_ms <= FLOOR_MS + SLACK_MS,
        "{}",
        promises.observer.longest_wait_ms
    );
    assert!(
        promises.observer.longest_refusal_ms <= 250,
        "{}",
        promises.observer.longest_refusal_ms
    );
}

#[test]
fn copies_never_take_a_prover_that_a_later_block_needs() {
    for provers in 6..12 {
        let promises = finish(running(provers)).promises;
        assert!(
            promises.observer.longest_wait_ms <= FLOOR_MS + SLACK_MS,
            "{provers} provers: {}",
            promises.observer.longest_wait_ms
        );
    }
}

#[test]
fn with_too_few_provers_jobs_grow_and_the_queue_does_not() {
    let promises = finish(running(1)).promises;
    assert_eq!(promises.count(Proofs), promises.count(Blocks));
    assert!(promises.observer.longest_wait_ms <= FLOOR_MS + PROOF_MS + SLACK_MS);
}

#[test]
fn losing_a_machine_costs_one_stagger_and_no_block() {
    let mut world = running(15);
    for name in ["builder-0", "prover-0", "prover-3", "verifier-alder-1"] {
        kill(&mut world, name);
    }
    let promises = finish(world).promises;
    assert_eq!(promises.count(Discarded), 0);
    assert!(
        promises.observer.longest_wait_ms <= FLOOR_MS + SLACK_MS + 300,
        "{}",
        promises.observer.longest_wait_ms
    );
}

#[test]
fn a_prover_that_returns_garbage_is_masked_by_its_twin() {
    let mut world = running(15);
    world.node("prover-2").until.garbage_ms = u64::MAX;
    assert!(finish(world).promises.observer.longest_wait_ms <= FLOOR_MS + SLACK_MS);
}

#[test]
fn provers_that_all_gave_bad_proofs_get_blocks_again_in_seconds_though_one_is_dead() {
    let mut world = running(15);
    kill(&mut world, "prover-0");
    let until_ms = world.now_ms + 3 * PROOF_MS;
    world.nodes.iter_mut().for_each(|node| node.until.garbage_ms = until_ms);
    world.run_with_load(3 * PROOF_MS);
    assert_waits_at_most(&finish(world), FLOOR_MS + 3 * PROOF_MS + 2_000 + PROOF_MS + SLACK_MS);
}

#[test]
fn a_freeze_under_five_blocks_keeps_untouched_transactions_in_their_first_order() {
    let mut world = idle(14);
    let [doomed, safe] = [1, 0].map(|bank| allocation(&mut world, BANKS[bank], 100, Expiry::Never));
    // Wallet 0's second transaction needs the bank that will be frozen, and its later ones fall too.
    let sign = |index: u64| {
        let (wallet, nonce, reference) =
            (Wallet::new(index % 4), index / 4, B256::with_last_byte(index as u8));
        match index {
            4 => wallet.withdraw(nonce, reference, doomed, BANKS[1], 1),
            _ if index.is_multiple_of(3) => wallet.withdraw(nonce, reference, safe, BANKS[0], 1),
            _ => wallet.pay(nonce, wallet.address, 0),
        }
    };
    let sent: Vec<_> = (0..50).map(sign).collect();
    (0..).zip(&sent).for_each(|(index, tx)| world.post(100 * index, tx.clone()));
    world.run_idle(5_200);
    world.set_frozen(world.bank(BANKS[1]), true);
    world.drain();

    let (fallen, kept): (Vec<_>, Vec<_>) = (0..50).partition(|index| *index >= 4 && index % 4 == 0);
    let included = world.promises.committed.iter().flat_map(|block| &block.txs);
    assert!(included.map(|tx| tx.hash).eq(kept.into_iter().map(|index| sent[index].hash)));
    assert_eq!(outcome(&world, &sent[4]), Err(Reason::BankFrozen));
    assert!(fallen.into_iter().all(|index| outcome(&world, &sent[index]).is_err()));
    assert_eq!((world.promises.count(Discarded), world.promises.count(Rejected)), (5, 0));
}

#[test]
fn a_freeze_keeps_the_order_of_transactions_that_are_heavy_only_in_some_blocks() {
    let order = |freezes: bool| {
        let mut world = idle(14);
        let doomed = allocation(&mut world, BANKS[1], 100, Expiry::Never);
        world.post(0, Wallet::new(4).withdraw(0, B256::ZERO, doomed, BANKS[1], 1));
        for index in 0..40 {
            let (wallet, nonce) = (Wallet::new(index % 4), index / 4);
            let tx = match index % 3 {
                0 => wallet.heavy_in_odd_blocks(nonce, 30_000),
                _ => wallet.pay(nonce, wallet.address, 0),
            };
            world.post(100 * index, tx);
        }
        world.run_idle(5_200);
        world.set_frozen(world.bank(BANKS[1]), freezes);
        world.drain();
        assert_eq!(world.promises.count(Discarded), if freezes { 5 } else { 0 });
        assert!(world.promises.count(IncludedAfterDeferral) > 0);
        let included = world.promises.committed.iter().flat_map(|block| &block.txs);
        Vec::from_iter(included.filter(|tx| tx.sender != Wallet::new(4).address).map(|tx| tx.hash))
    };
    let undisturbed = order(false);
    assert_eq!((undisturbed.len(), order(true)), (40, undisturbed));
}

#[test]
fn a_participant_that_is_wholly_down_stops_the_chain_until_it_is_removed() {
    let mut world = running(14);
    kill(&mut world, "verifier-birch-1");
    kill(&mut world, "verifier-birch-2");
    world.run_with_load(1_000);
    let stuck_at = world.promises.count(Blocks);
    world.run_with_load(20_000);
    assert_eq!(world.promises.count(Blocks), stuck_at);
    while waiting_for(&mut world) == WaitingFor::Proof {
        world.run_idle(100); // A hold lapsed, and the first block is being proved again.
    }
    assert_eq!(waiting_for(&mut world), WaitingFor::Confirmations(vec!["birch".into()]));
    world.write(Party::Operator, Action::SetConfirmer("birch".into(), None)).unwrap();
    assert!(finish(world).promises.count(Blocks) > stuck_at);
}

#[test]
fn after_an_outage_longer_than_a_hold_the_head_moves_within_one_proof() {
    let mut world = running(14);
    world.weather.ledger_away_until_ms = world.now_ms + 25_000;
    world.run_with_load(25_000);
    let stuck_at = world.promises.count(Blocks);
    world.run_with_load(PROOF_MS + 1_500);
    assert!(world.promises.count(Blocks) > stuck_at);
    finish(world);
}

#[test]
fn the_head_keeps_moving_when_every_builder_competes() {
    let mut world = running(14);
    for name in ["builder-0", "builder-1", "builder-2"] {
        world.node(name).until.competing_ms = u64::MAX;
    }
    for _ in 0..4 {
        let before = world.promises.count(Blocks);
        world.run_with_load(2 * FLOOR_MS);
        assert!(world.promises.count(Blocks) > before);
    }
    assert_eq!(world.promises.count(Discarded), 0);
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS);
    world.heal();
    finish(world);
}

#[test]
fn catching_up_leaves_a_prover_for_each_coming_cut() {
    let mut world = running(14);
    world.weather.ledger_away_until_ms = world.now_ms + 25_000;
    world.run_with_load(25_000 + PROOF_MS + 2_500);
    // What is still open was sent after the outage.
    world.promises.observer.longest_wait_ms = 0;
    let longest_wait_ms = finish(world).promises.observer.longest_wait_ms;
    assert!(longest_wait_ms <= FLOOR_MS + SLACK_MS, "{longest_wait_ms}");
}

#[test]
fn requests_that_keep_failing_slow_down() {
    let mut world = with_builders(1, 14);
    // The verifiers answer at once that they do not know the block.
    let verifiers = world.nodes.iter_mut().filter(|node| node.name.starts_with("verifier"));
    verifiers.for_each(|node| node.until.slow_ms = u64::MAX);
    world.run_idle(PROOF_MS + 1_500);
    (0..14).for_each(|n| kill(&mut world, &format!("prover-{n}")));
    world.run_idle(20_000);
    let before = world.node("builder-0").requests;
    world.run_idle(10_000);
    let proved = world.promises.truth().branch().iter().filter(|sealed| sealed.proof.is_some());
    let callees = 4 * proved.count() + 14;
    assert!((1..=10 * callees).contains(&(world.node("builder-0").requests - before)));
    world.heal();
    finish(world);
}
