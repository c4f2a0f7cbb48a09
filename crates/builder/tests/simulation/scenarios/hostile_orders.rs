//! A builder that writes nothing to the hold list, and only posts blocks for the provers.

use kestrel_builder::Request;
use kestrel_protocol::jobs::{MAX_BLOCKS, PostBlocks, Terms, Wants};
use kestrel_protocol::log::ControlRecord;
use kestrel_protocol::{BlockHeader, Role};

use super::provers::names;
use super::*;
use crate::world::Message;

/// On these terms no job waits to be shared, every prover is spare, and every proof is soon overdue.
fn greedy(blocks: Vec<BlockHeader>) -> Wants {
    let terms = Terms {
        block_interval_ms: u64::MAX,
        longest_proof_ms: 0,
        job_gas: u64::MAX,
        wants_copies: true,
    };
    Wants { blocks, through: u64::MAX, distrusted: Default::default(), terms }
}

fn post(world: &mut World, wants: Wants) {
    let leased = wants.blocks.iter().map(BlockHeader::hash).collect();
    let call = PostBlocks { builder: "builder-0".into(), sent_ms: world.now_ms, wants, leased };
    world.send(Message::Request { from: 0, life: None, request: Request::Post(call) });
}

#[test]
fn a_hostile_builder_cannot_stop_the_chain_by_cancelling_proofs() {
    let mut world = idle(4);
    kill(&mut world, "builder-0");
    for round in 0..4 * FLOOR_MS / 100 {
        // It asks for the true blocks, says that every prover's proofs are bad, and wants none.
        let mut wants = greedy(if round % 3 == 2 { Vec::new() } else { unproved(&world) });
        wants.distrusted.extend(names(0..4).filter(|_| round % 3 == 1));
        post(&mut world, wants);
        world.run_idle(100);
    }
    assert!(world.promises.count(Blocks) > 0, "one builder's cancellations stopped the chain");
}

fn unproved(world: &World) -> Vec<BlockHeader> {
    let unproved = world.promises.truth().branch().iter().filter(|sealed| sealed.proof.is_none());
    unproved.map(|sealed| sealed.block.header.clone()).collect()
}

/// Which blocks an order names, given the unproved ones and a false one.
type Choice = fn(Vec<BlockHeader>, BlockHeader) -> Vec<BlockHeader>;

/// For one tick, the first builder posts those blocks, and those of every job younger than `cancel_ms`.
/// The false block is new each time, so it asks for every prover that is free.
fn give_orders(world: &mut World, provers: usize, cancel_ms: u64, choose: Choice) {
    let (mut blocks, now_ms) = (Vec::new(), world.now_ms);
    // A job is on its way to its prover for a few ticks, and a post without it would take it back.
    for ticks_ago in (0..3).rev() {
        let mut made_up = (*world.promises.truth().head().header).clone();
        made_up.gas_limit = now_ms - ticks_ago * TICK_MS;
        let mut chosen = choose(unproved(world), made_up.into());
        chosen.retain(|it| !blocks.contains(it));
        blocks.extend(chosen);
    }
    for prover in names(0..provers) {
        if let Some(Process::Prover(_, Some((job, done_ms)))) = &world.node(&prover).process
            && now_ms < done_ms + cancel_ms - PROOF_MS
        {
            let more = Vec::from_iter(job.headers().filter(|it| !blocks.contains(it)).cloned());
            blocks.extend(more);
        }
    }
    blocks.truncate(MAX_BLOCKS);
    post(world, greedy(blocks));
    world.run_idle(TICK_MS);
}

/// The longest wait while the builder that would lead does only that.
fn longest_wait_ms(provers: usize, cancel_ms: u64, choose: Choice) -> u64 {
    let mut world = idle(provers);
    kill(&mut world, "builder-0");
    for tick in 0..8 * FLOOR_MS / TICK_MS {
        if tick % 100 == 0 {
            world.post(0, Wallet::new(0).pay(tick / 100, Wallet::new(1).address, 1));
        }
        give_orders(&mut world, provers, cancel_ms, choose);
    }
    world.drain();
    world.promises.observer.longest_wait_ms
}

/// A transaction just misses one job, and the next waits for its claim and for a hostile job.
const HOSTILE_WAIT_MS: u64 = FLOOR_MS + 2 * PROOF_MS + 2_500 + SLACK_MS;

#[test]
fn a_hostile_builder_cannot_keep_provers_busy_with_false_blocks() {
    for provers in [1, 4] {
        let wait_ms = longest_wait_ms(provers, PROOF_MS, |_, made_up| vec![made_up]);
        assert!(wait_ms <= HOSTILE_WAIT_MS, "{provers} provers: {wait_ms} ms");
        assert!(wait_ms > FLOOR_MS + PROOF_MS / 2, "the false blocks took no prover");
    }
}

#[test]
fn a_hostile_builder_cannot_stop_the_chain_by_taking_back_true_orders() {
    let late_ms = PROOF_MS - 100;
    let waits_ms = [
        longest_wait_ms(2, 0, |unproved, _| unproved),
        longest_wait_ms(2, late_ms, |unproved, _| unproved),
        // No honest builder can repeat an order that a false block names.
        longest_wait_ms(2, late_ms, |unproved, made_up| [unproved, vec![made_up]].concat()),
        // This one has the name of an honest order, and leaves its other blocks out.
        longest_wait_ms(1, late_ms, |mut unproved, _| Vec::from_iter(unproved.pop())),
    ];
    assert!(waits_ms.iter().all(|wait_ms| *wait_ms <= HOSTILE_WAIT_MS), "{waits_ms:?}");
}

#[track_caller]
fn assert_waits_are_bounded(choose: Choice) {
    let waits_ms = [1, 2, 4].map(|provers| longest_wait_ms(provers, PROOF_MS, choose));
    assert!(waits_ms.iter().all(|wait_ms| *wait_ms <= HOSTILE_WAIT_MS), "{waits_ms:?}");
}

#[test]
fn a_hostile_builder_cannot_make_waits_grow_by_proving_every_other_block() {
    assert_waits_are_bounded(|unproved, made_up| {
        unproved.into_iter().filter(|header| header.number % 2 == 0).chain([made_up]).collect()
    });
}

#[test]
fn a_hostile_builder_cannot_make_waits_grow_by_proving_one_block_at_a_time() {
    assert_waits_are_bounded(|unproved, made_up| {
        vec![unproved.into_iter().next().unwrap_or(made_up)]
    });
    assert_waits_are_bounded(|mut unproved, made_up| vec![unproved.pop().unwrap_or(made_up)]);
}

/// Each order has some of the blocks, in either order, with or without a false one.
fn draw_blocks(mut unproved: Vec<BlockHeader>, made_up: BlockHeader) -> Vec<BlockHeader> {
    let dice = made_up.hash();
    unproved.retain(|header| dice[header.number as usize % 28] < dice[28]);
    unproved.truncate(1 << (dice[29] % 5));
    if dice[30].is_multiple_of(4) {
        unproved.reverse();
    }
    unproved.extend((unproved.is_empty() || dice[31].is_multiple_of(3)).then_some(made_up));
    unproved
}

#[test]
fn no_mix_of_true_and_false_jobs_makes_waits_grow() {
    for provers in [1, 2, 3, 4, 8, 14] {
        let waits_ms = [300, 1_400, PROOF_MS - 100, PROOF_MS]
            .map(|cancel_ms| longest_wait_ms(provers, cancel_ms, draw_blocks));
        let is_bounded = waits_ms.iter().all(|wait_ms| *wait_ms <= HOSTILE_WAIT_MS);
        assert!(is_bounded, "{provers} provers: {waits_ms:?}");
    }
}

#[test]
fn false_jobs_make_no_queue_under_a_load_that_needs_several_provers() {
    let mut world = World::new(1, Shape { has_small_blocks: true, ..shape(3, 14) });
    kill(&mut world, "builder-0");
    let payer = Wallet::new(0);
    // A job has room for under 4 s of these.
    (0..800).for_each(|nonce| world.post(100 * nonce, payer.pay(nonce, payer.address, 0)));
    for _ in 0..80_000 / TICK_MS {
        give_orders(&mut world, 14, PROOF_MS, |_, made_up| vec![made_up]);
    }
    world.drain();
    assert_waits_at_most(&world, HOSTILE_WAIT_MS);
}

#[test]
fn a_job_goes_on_when_only_its_last_block_is_proved_elsewhere() {
    let mut world = with_builders(1, 1);
    let shared_job = |world: &World| {
        world.nodes.iter().find_map(|node| match &node.process {
            Some(Process::Prover(_, Some((job, _)))) if job.earlier.len() > 1 => Some(job.clone()),
            _ => None,
        })
    };
    world.run_until("blocks share a job", |world| shared_job(world).is_some());
    let job = shared_job(&world).unwrap();
    world.run_idle(PROOF_MS / 2);
    let proof = world.stand_in.sign(&job.header);
    let records = vec![ControlRecord::Proof { block: job.header.hash(), proof }];
    world.send(Message::Publish { from: 1, role: Role::Prover, records });
    world.run_idle(PROOF_MS / 2 + 2 * SLACK_MS);
    let head = world.promises.truth().head().header.number;
    assert_eq!(head, job.header.number, "the work on the earlier blocks was thrown away");
}

#[test]
fn calling_a_proof_late_empties_the_hold_list_only_once_between_commits() {
    let mut world = idle(1);
    let lapses_early = |world: &mut World, wallet: u64| {
        let id = lasting_allocation(world, 100);
        world.post(0, Wallet::new(wallet).withdraw(0, B256::ZERO, id, BANKS[0], 1));
        world.run_idle(2_000);
        let before = world.promises.count(Lapses);
        edit(world, id, Edit::Revoke);
        world.run_idle(world.ledger.machine.hold_time().present_ms - 5_000);
        world.send(Message::Request { from: 2, life: None, request: Request::ProvingLate });
        world.run_idle(100);
        world.promises.count(Lapses) > before
    };
    kill(&mut world, "prover-0");
    assert_eq!([0, 1].map(|wallet| lapses_early(&mut world, wallet)), [true, false]);
    restart(&mut world, "prover-0");
    world.drain();
    kill(&mut world, "prover-0");
    assert!(lapses_early(&mut world, 2));
}
