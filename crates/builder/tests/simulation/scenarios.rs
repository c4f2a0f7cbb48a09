//! Particular failures, and what each may cost in simulated time.

mod provers;
mod stragglers;

use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_builder::WaitingFor;
use kestrel_chain::Tx;
use kestrel_chain::testing::{BALANCE, Wallet};
use kestrel_ledger::rules::{Action, Done, Edit, Party};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{Amount, Leg, LegKind, TxHash};

use crate::nodes::Process;
use crate::world::{BANKS, Message, Shape, World};

const PROOF_MS: u64 = 5_500;
const FLOOR_MS: u64 = PROOF_MS + 1_000;
/// A hop takes one tick, and there are about a dozen from cut to final.
const SLACK_MS: u64 = 350;

fn idle(provers: usize) -> World {
    with_builders(3, provers)
}

fn with_builders(builders: usize, provers: usize) -> World {
    let proof_ms = (PROOF_MS, PROOF_MS);
    World::new(1, Shape { builders, provers, proof_ms, has_small_blocks: false, is_paced: false })
}

fn running(provers: usize) -> World {
    let mut world = idle(provers);
    world.run_with_load(10_500);
    world
}

fn kill(world: &mut World, name: &str) {
    let node = world.node(name);
    (node.process, node.restarts_at_ms) = (None, u64::MAX);
}

fn restart(world: &mut World, name: &str) {
    world.node(name).restarts_at_ms = 0;
}

#[track_caller]
fn assert_waits_at_most(world: &World, most_ms: u64) {
    let longest_ms = world.promises.longest_wait_ms;
    assert!(longest_ms <= most_ms, "a wait of {longest_ms} ms, where {most_ms} is allowed");
}

fn finish(mut world: World) -> World {
    world.run_with_load(15_000);
    world.drain();
    world
}

fn waiting_for(world: &mut World) -> WaitingFor {
    let Some(Process::Builder(builder)) = &world.node("builder-0").process else { panic!("dead") };
    builder.waiting_for()
}

#[test]
fn edits_on_legs_in_flight_cost_no_time_and_no_block() {
    let promises = finish(running(14)).promises;
    assert!(promises.counts.legs > 20 && promises.counts.refused > 0, "{:?}", promises.counts);
    assert_eq!((promises.counts.discarded, promises.counts.rejected), (0, 0));
    assert_eq!(promises.counts.proofs, 2 * promises.counts.blocks);
    assert!(promises.longest_wait_ms <= FLOOR_MS + SLACK_MS, "{}", promises.longest_wait_ms);
}

#[test]
fn copies_never_take_a_prover_that_a_later_block_needs() {
    for provers in 6..12 {
        let promises = finish(running(provers)).promises;
        assert!(
            promises.longest_wait_ms <= FLOOR_MS + SLACK_MS,
            "{provers} provers: {}",
            promises.longest_wait_ms
        );
    }
}

#[test]
fn with_too_few_provers_blocks_grow_and_the_queue_does_not() {
    let promises = finish(running(1)).promises;
    assert_eq!(promises.counts.proofs, promises.counts.blocks);
    assert!(promises.longest_wait_ms <= FLOOR_MS + PROOF_MS + SLACK_MS);
}

#[test]
fn losing_a_machine_costs_one_stagger_and_no_block() {
    let mut world = running(15);
    for name in ["builder-0", "prover-0", "prover-3", "verifier-alder-1"] {
        kill(&mut world, name);
    }
    let promises = finish(world).promises;
    assert_eq!(promises.counts.discarded, 0);
    assert!(promises.longest_wait_ms <= FLOOR_MS + SLACK_MS + 300, "{}", promises.longest_wait_ms);
}

#[test]
fn a_prover_that_returns_garbage_is_masked_by_its_twin() {
    let mut world = running(15);
    world.node("prover-2").garbage_until_ms = u64::MAX;
    assert!(finish(world).promises.longest_wait_ms <= FLOOR_MS + SLACK_MS);
}

#[test]
fn a_freeze_under_five_blocks_keeps_untouched_transactions_in_their_first_order() {
    let mut world = running(14);
    let chain = world.node("observer").chain().unwrap();
    assert!(chain.branch().len() >= 5);
    let in_flight: Vec<_> = chain.branch().iter().flat_map(|block| block.txs.clone()).collect();
    let legs: Vec<_> = chain.branch().iter().flat_map(|block| block.legs.clone()).collect();
    let source = |leg: &Leg| {
        let id = if leg.kind == LegKind::Deposit { leg.id } else { leg.allocation };
        world.ledger.machine.allocation(id, &world.ledger.tables).unwrap()
    };
    let bank = source(&legs[0].legs[0]).owner;
    let needs_bank = |tx: &&Arc<Tx>| {
        legs.iter().any(|legs| legs.tx == tx.hash && source(&legs.legs[0]).involves(bank))
    };
    let touched: Vec<_> = in_flight.iter().filter(needs_bank).collect();
    let is_touched = |tx: &&Arc<Tx>| {
        touched.iter().any(|first| first.sender == tx.sender && first.nonce <= tx.nonce)
    };
    let doomed: Vec<TxHash> = touched.iter().map(|tx| tx.hash).collect();
    world.set_frozen(bank, true);
    // Until the next heartbeat reaches them, builders cannot know.
    world.run_idle(200);
    let rejected_unawares = world.promises.counts.rejected;
    assert!(rejected_unawares <= 1);
    world.drain();

    let promises = world.promises;
    let expected: Vec<TxHash> =
        in_flight.iter().filter(|tx| !is_touched(tx)).map(|tx| tx.hash).collect();
    let included = promises.committed.iter().flat_map(|block| &block.txs).map(|tx| tx.hash);
    assert_eq!(included.filter(|hash| expected.contains(hash)).collect::<Vec<_>>(), expected);
    let refusals = promises.committed.iter().flat_map(|block| &block.refusals);
    assert_eq!(refusals.filter(|refusal| doomed.contains(&refusal.tx.hash)).count(), doomed.len());
    assert!(!touched.is_empty() && !expected.is_empty() && promises.counts.discarded > 0);
    assert_eq!(promises.counts.rejected, rejected_unawares, "a doomed block was submitted");
}

#[test]
fn a_participant_that_is_wholly_down_stops_the_chain_until_it_is_removed() {
    let mut world = running(14);
    kill(&mut world, "verifier-birch-1");
    kill(&mut world, "verifier-birch-2");
    world.run_with_load(1_000);
    let stuck_at = world.promises.counts.blocks;
    world.run_with_load(20_000);
    assert_eq!(world.promises.counts.blocks, stuck_at);
    while waiting_for(&mut world) == WaitingFor::Proof {
        world.run_idle(100); // A hold lapsed, and the first block is being proved again.
    }
    assert_eq!(waiting_for(&mut world), WaitingFor::Confirmations(vec!["birch".into()]));
    world.write(Party::Operator, Action::SetConfirmer("birch".into(), None)).unwrap();
    assert!(finish(world).promises.counts.blocks > stuck_at);
}

#[test]
fn after_an_outage_longer_than_a_hold_the_head_moves_within_one_proof() {
    let mut world = running(14);
    world.weather.ledger_away_until_ms = world.now_ms + 25_000;
    world.run_with_load(25_000);
    let stuck_at = world.promises.counts.blocks;
    world.run_with_load(PROOF_MS + 1_500);
    assert!(world.promises.counts.blocks > stuck_at);
    finish(world);
}

#[test]
fn the_head_keeps_moving_when_every_builder_competes() {
    let mut world = running(14);
    for name in ["builder-0", "builder-1", "builder-2"] {
        world.node(name).competes_until_ms = u64::MAX;
    }
    for _ in 0..4 {
        let before = world.promises.counts.blocks;
        world.run_with_load(2 * FLOOR_MS);
        assert!(world.promises.counts.blocks > before);
    }
    assert!(world.promises.counts.proofs > 2 * world.promises.counts.blocks);
    world.heal();
    finish(world);
}

#[test]
fn catching_up_leaves_a_prover_for_each_coming_cut() {
    let mut world = running(14);
    world.weather.ledger_away_until_ms = world.now_ms + 25_000;
    world.run_with_load(25_000 + PROOF_MS + 2_500);
    // What is still open was sent after the outage.
    world.promises.longest_wait_ms = 0;
    let longest_wait_ms = finish(world).promises.longest_wait_ms;
    assert!(longest_wait_ms <= FLOOR_MS + SLACK_MS, "{longest_wait_ms}");
}

/// An accepted allocation from the first bank to itself, which never expires.
fn lasting_allocation(world: &mut World, amount: Amount) -> B256 {
    let bank = world.ledger.genesis_config().bank(BANKS[0]).unwrap();
    let offer =
        Action::CreateAllocation { recipient: bank, amount, drawer: None, expires_at_ms: None };
    let Some(Done::Allocation(id, _)) = world.write(Party::Bank(bank), offer) else { panic!() };
    world.write(Party::Bank(bank), Action::Edit(id, Edit::Accept)).unwrap();
    id
}

/// Sends what `spoil` signs, in one go, and then a good withdrawal of the whole allocation.
fn assert_a_good_leg_settles_after(spoil: impl Fn(B256, Amount) -> Vec<SignedTx>) {
    let (mut world, amount) = (idle(14), 100);
    let id = lasting_allocation(&mut world, amount);
    world.run_idle(1_000);

    spoil(id, amount).into_iter().for_each(|tx| world.send_after(0, Message::Transaction(tx)));
    let good = Wallet::new(1).withdraw(0, B256::ZERO, id, BANKS[0], amount);
    world.send_after(500, Message::Transaction(good.clone()));
    world.run_idle(1_000);
    world.drain();
    let included = world.promises.committed.iter().flat_map(|block| &block.txs);
    assert_eq!(included.map(|tx| tx.hash).collect::<Vec<_>>(), [good.hash]);
}

#[test]
fn a_leg_that_falls_with_its_senders_earlier_one_holds_nothing() {
    let wallet = Wallet::new(0);
    assert_a_good_leg_settles_after(|id, amount| {
        let missing = wallet.withdraw(0, B256::ZERO, B256::ZERO, BANKS[0], 1);
        vec![missing, wallet.withdraw(1, B256::repeat_byte(1), id, BANKS[0], amount)]
    });
}

#[test]
fn cash_from_a_false_claim_holds_nothing() {
    let (claimer, friend) = (Wallet::new(0), Wallet::new(2));
    assert_a_good_leg_settles_after(|id, amount| {
        vec![
            claimer.claim(0, B256::ZERO, 10 * BALANCE),
            claimer.pay(1, Wallet::new(3).address, 10 * BALANCE),
            Wallet::new(3).pay(0, friend.address, 5 * BALANCE),
            friend.pay(0, claimer.address, 3 * BALANCE),
            friend.withdraw(1, B256::ZERO, id, BANKS[0], amount),
        ]
    });
}
