//! Where blocks end, and what time they show.

use kestrel_chain::{Block, MAX_DEPTH};

use super::*;
use crate::clients::WALLETS;
use crate::nodes::Node;

fn end_ms(block: &Block) -> u64 {
    block.manifest.v2().unwrap().end_ms
}

/// The sealed blocks on which no prover has started.
fn queued(world: &World) -> usize {
    let branch = world.promises.truth().branch();
    branch.iter().filter(|sealed| !world.promises.proofs.contains_key(&sealed.hash())).count()
}

/// How far the newest sealed block's timestamp is ahead of the clock.
fn lead_ms(world: &World) -> u64 {
    (world.promises.truth().tip().header.timestamp * 1000).saturating_sub(world.now_ms)
}

#[test]
fn an_idle_chain_has_a_block_for_every_interval() {
    let mut world = idle(14);
    world.run_idle(20_000);
    let times: Vec<_> =
        world.promises.committed[1..].iter().map(|block| block.header.timestamp).collect();
    assert!(times.len() > 13 && times.windows(2).all(|pair| pair[1] == pair[0] + 1), "{times:?}");
}

#[test]
fn short_provers_take_all_the_blocks_that_wait_as_soon_as_they_are_free() {
    for provers in [1, 2, 3] {
        let mut world = idle(provers);
        let mut wasted_ms = 0;
        for _ in 0..60_000 / TICK_MS {
            world.run_with_load(TICK_MS);
            assert!(queued(&world) as u64 <= FLOOR_MS / 1_000 && lead_ms(&world) == 0);
            let is_idle = |node: &Node| matches!(node.process, Some(Process::Prover(_, None)));
            wasted_ms += u64::from(queued(&world) > 0 && world.nodes.iter().any(is_idle)) * TICK_MS;
        }
        assert!(wasted_ms < 6_000, "blocks waited {wasted_ms} ms beside one of {provers} provers");
        assert!(world.promises.count(Blocks) >= 45 && world.promises.count(LongBlocks) == 0);
        assert_eq!(world.promises.count(Proofs), world.promises.count(Blocks));
    }
}

#[test]
fn while_provers_are_paused_only_so_many_blocks_wait_and_none_is_dated_ahead() {
    let mut world = World::new(1, Shape { wallets: WALLETS + 1, ..shape(3, 8) });
    world.run_with_load(10_500);
    let until_ms = world.now_ms + 120_000;
    (0..8).for_each(|n| world.node(&format!("prover-{n}")).until.paused_ms = until_ms);
    // With no leg in flight no hold lapses, so the same blocks wait throughout.
    world.run_idle(20_000);
    // The load's wallets do not always know their next nonce.
    let bad_leg = Wallet::new(WALLETS).claim(0, B256::repeat_byte(7), 1);
    world.post(0, bad_leg.clone());
    while world.now_ms < until_ms {
        world.run_idle(100);
        assert!(world.promises.truth().branch().len() <= MAX_DEPTH / 2 && lead_ms(&world) == 0);
    }
    world.run_idle(3 * FLOOR_MS + 2_000);
    assert_eq!(outcome(&world, &bad_leg), Err(Reason::DepositMissing));
    assert!(world.promises.truth().branch().len() <= 8, "the chain has not caught up");
    world.drain();
}

#[test]
fn blocks_share_a_job_only_up_to_one_blocks_gas() {
    let mut world = World::new(1, Shape { has_small_blocks: true, ..shape(1, 1) });
    let payer = Wallet::new(0);
    (0..300).for_each(|nonce| world.post(100 * nonce, payer.pay(nonce, payer.address, 0)));
    let mut most_blocks = 0;
    for _ in 0..60_000 / TICK_MS {
        world.run_idle(TICK_MS);
        if let Some(Process::Prover(_, Some((job, _)))) = &world.node("prover-0").process {
            assert!(job.headers().map(|header| header.gas_used).sum::<u64>() <= 800_000);
            most_blocks = most_blocks.max(job.headers().count());
        }
    }
    assert!(most_blocks > 2);
    world.drain();
}

#[test]
fn denied_legs_that_would_fill_a_long_block_delay_nobody_while_provers_are_short() {
    let mut world = World::new(1, Shape { full_at_legs: Some(10), ..shape(1, 1) });
    let (flooder, payer) = (Wallet::new(0), Wallet::new(1));
    (1..120).for_each(|n| world.post(125 * n, flooder.claim(0, B256::repeat_byte(7), n.into())));
    (0..15).for_each(|nonce| world.post(1_000 * nonce, payer.pay(nonce, payer.address, 0)));
    world.drain();
    assert_eq!(world.promises.count(Denials), 119);
    assert_waits_at_most(&world, FLOOR_MS + PROOF_MS + SLACK_MS);
}

#[test]
fn a_lead_that_restarts_knows_every_block_of_its_provers_jobs() {
    let mut world = with_builders(1, 3);
    for _ in 0..5 {
        world.run_with_load(7_300);
        world.node("builder-0").process = None;
    }
    let promises = finish(world).promises;
    assert_eq!(promises.count(Proofs), promises.count(Blocks));
}

#[test]
fn a_brief_loss_of_every_prover_costs_about_its_own_length() {
    let mut world = running(14);
    let until_ms = world.now_ms + 2_000;
    (0..14).for_each(|n| world.node(&format!("prover-{n}")).until.cut_off_ms = until_ms);
    assert_waits_at_most(&finish(world), FLOOR_MS + SLACK_MS + 2 * 2_000);
}

#[test]
fn after_an_outage_one_block_takes_the_whole_backlog() {
    let mut world = running(14);
    let (from_ms, until_ms) = (world.now_ms, world.now_ms + 10_000);
    world.weather.ledger_away_until_ms = until_ms;
    let world = finish(world);
    let ends = world.promises.committed.iter().map(|block| end_ms(block));
    // One block was open when it began, and the builder named the next one's end alone.
    assert!(ends.filter(|end_ms| (from_ms..until_ms).contains(end_ms)).count() <= 3);
}

#[test]
fn a_lead_that_restarts_knows_how_long_its_provers_have_worked() {
    let mut world = with_builders(1, 6);
    world.run_with_load(10_700);
    world.node("builder-0").process = None;
    let world = finish(world);
    assert_eq!(world.promises.count(LongBlocks), 0);
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS);
}

#[test]
fn full_blocks_take_the_timestamp_only_so_far_ahead_and_it_comes_back() {
    let mut world = World::new(1, Shape { has_small_blocks: true, ..shape(1, 40) });
    let payer = Wallet::new(0);
    (0..600).for_each(|nonce| world.post(1_100, payer.pay(nonce, payer.address, 0)));
    let mut farthest_ms = 0;
    for _ in 0..60_000 / TICK_MS {
        world.run_idle(TICK_MS);
        farthest_ms = farthest_ms.max(lead_ms(&world));
    }
    assert!(world.promises.count(FullBlocks) > 20 && world.promises.open() == 0);
    assert!((1..=1_000).contains(&farthest_ms), "{farthest_ms}");
    assert_eq!(lead_ms(&world), 0);
    world.promises.observer.longest_wait_ms = 0;
    (600..604)
        .for_each(|nonce| world.post(1_000 * (nonce - 600), payer.pay(nonce, payer.address, 0)));
    world.drain();
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS);
}

#[test]
fn blocks_that_a_freeze_loses_are_built_again_with_the_same_ends() {
    let mut world = running(14);
    let branch = world.promises.truth().branch();
    let before: Vec<_> = branch.iter().map(|sealed| sealed.block.clone()).collect();
    BANKS.iter().for_each(|name| world.set_frozen(world.bank(name), true));
    world.drain();
    let after = &world.promises.committed[before[0].header.number as usize..];
    let times = |block: &Arc<Block>| (block.manifest.end(), block.header.timestamp);
    assert!(before.iter().map(times).eq(after.iter().map(times).take(before.len())));
    assert!(world.promises.count(KeptEnds) >= 3);
}

#[test]
fn clocks_that_differ_by_a_few_seconds_cost_no_time() {
    for (log_ms, ledger_ms) in [(4_000, 0), (0, 4_000), (0, 60_000)] {
        let mut world = idle(14);
        (world.log.clock.skew_ms, world.ledger.clock.skew_ms) = (log_ms, ledger_ms);
        world.log.clock.now_ms += log_ms as u64;
        world.ledger.clock.now_ms += ledger_ms as u64;
        let world = finish(world);
        assert_eq!(world.promises.count(LongBlocks), 0);
        assert_waits_at_most(&world, FLOOR_MS + SLACK_MS - log_ms as u64);
    }
}

#[test]
fn a_log_whose_clock_is_far_ahead_delays_blocks_and_the_builder_says_so() {
    let mut world = running(14);
    world.log.clock.skew_ms = 30_000;
    world.log.clock.now_ms += 30_000;
    world.run_with_load(10_000);
    assert_eq!(waiting_for(&mut world), WaitingFor::LedgerClock);
    finish(world);
}

#[test]
fn with_provers_short_no_transaction_sees_a_time_far_past_its_acceptance() {
    let world = finish(running(1));
    for block in &world.promises.committed {
        let is_timely = |accepted_ms| block.header.timestamp * 1000 <= accepted_ms + 2_000;
        let are_timely = block.txs.iter().all(|tx| is_timely(tx.timestamp_ms));
        assert!(are_timely, "a transaction saw a time that had not come");
    }
}

#[test]
fn commits_that_take_longer_than_an_interval_make_no_queue_that_grows() {
    for provers in [1, 2, 14] {
        let mut world = with_builders(1, provers);
        world.node("builder-0").extra_commit_ms = 1_500;
        let payer = Wallet::new(0);
        (0..120).for_each(|nonce| world.post(1_000 * nonce, payer.pay(nonce, payer.address, 0)));
        for _ in 0..120_000 / 100 {
            world.run_idle(100);
            assert_eq!(lead_ms(&world), 0);
        }
        world.drain();
        assert_waits_at_most(&world, 4 * FLOOR_MS);
    }
}

#[test]
fn blocks_still_grow_for_slow_commits_and_outages_while_the_logs_clock_is_ahead() {
    let mut world = with_builders(1, 14);
    world.log.clock.skew_ms = 4_000;
    world.log.clock.now_ms += 4_000;
    world.node("builder-0").extra_commit_ms = 1_500;
    world.weather.ledger_away_until_ms = world.now_ms + 10_000;
    let payer = Wallet::new(0);
    (0..120).for_each(|nonce| world.post(1_000 * nonce, payer.pay(nonce, payer.address, 0)));
    world.run_idle(60_000);
    world.promises.observer.longest_wait_ms = 0;
    world.run_idle(60_000);
    world.drain();
    assert_waits_at_most(&world, 4 * FLOOR_MS);
}

#[test]
fn commits_that_take_longer_than_a_finality_time_make_no_queue_that_lasts() {
    const COMMIT_MS: u64 = 3_000;
    let mut world = World::new(1, Shape { proof_ms: (1_000, 1_000), ..shape(1, 4) });
    world.node("builder-0").extra_commit_ms = COMMIT_MS;
    let payer = Wallet::new(0);
    (0..240).for_each(|nonce| world.post(1_000 * nonce, payer.pay(nonce, payer.address, 0)));
    // The blocks that opened before any commit had been timed are worked off first.
    world.run_idle(120_000);
    world.promises.observer.longest_wait_ms = 0;
    world.run_idle(100_000);
    assert_waits_at_most(&world, 4 * COMMIT_MS);

    world.node("builder-0").extra_commit_ms = 0;
    world.run_idle(4 * COMMIT_MS);
    world.promises.observer.longest_wait_ms = 0;
    world.drain();
    assert_waits_at_most(&world, 2_000 + SLACK_MS);
}
