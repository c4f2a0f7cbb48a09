//! Where blocks end, what time they have, and under which rules they run.

use std::sync::Arc;

use kestrel_chain::testing::{CREATED_MS, hold_all};
use kestrel_chain::{Block, StateView, Step, Stop};
use kestrel_protocol::{Amendment, Answer, Params, Position, Reason, VERSION};
use rand::prelude::*;

use crate::harness::*;

/// Commits every block that has ended, each at the first cut after its first record.
fn commit_each_interval(chain: &mut Harness) -> Vec<Arc<Block>> {
    let next = || {
        let mut pending = chain.pending();
        let stop = chain.run(&mut pending, usize::MAX, |_, it| Some(hold_all(&chain.params, it)));
        (stop == Stop::Ended).then(|| chain.commit(pending.seal()))
    };
    std::iter::from_fn(next).collect()
}

fn seconds(block: &Block) -> u64 {
    block.header.timestamp - CREATED_MS / 1000
}

#[test]
fn an_idle_chain_makes_a_block_for_every_interval() {
    let mut chain = Harness::new();
    (0..4).for_each(|_| chain.cut());
    let blocks = commit_each_interval(&mut chain);
    assert_eq!(Vec::from_iter(blocks.iter().map(|block| seconds(block))), [2, 4, 6]);
    assert!(blocks.iter().all(|block| block.txs.is_empty() && block.withdrawal.is_none()));
}

#[test]
fn control_records_drain_with_no_transaction() {
    let mut chain = Harness::new();
    chain.log.steps = vec![Step::Control { timestamp_ms: chain.log.now_ms }; 10_000];
    assert_eq!(chain.block().end(), Position(10_000));
}

#[test]
fn no_transaction_of_a_long_block_sees_a_time_more_than_an_interval_old() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    for nonce in 0..10 {
        chain.cut();
        chain.log.now_ms += 1999;
        chain.send(alice.pay(nonce, bob.address, 1));
    }
    let block = chain.block();
    assert_eq!((block.txs.len(), seconds(&block)), (10, 20));
    assert!(block.txs.iter().all(|tx| tx.timestamp_ms < block.header.timestamp * 1000 + 2000));
}

#[test]
fn neighbours_share_a_second_only_if_the_interval_is_shorter() {
    let (mut rng, (alice, bob)) = (StdRng::seed_from_u64(1), alice_and_bob());
    for interval_ms in [250, 1000, 1500, 2000] {
        let mut chain = Harness::with(|params| {
            params.block_interval_ms = interval_ms;
            (params.limits.tx_gas, params.limits.block_gas) = (500_000, 530_000);
        });
        // Intervals that are idle, that only refuse or queue, and that fill several blocks.
        let mut next_nonce = 0;
        for round in 0..40 {
            let count = *[0, 0, 0, 1, 5].choose(&mut rng).unwrap();
            for nonce in next_nonce..next_nonce + count {
                chain.send(alice.pay(nonce, bob.address, 1));
            }
            next_nonce += count;
            if rng.random() {
                chain.send(bob.pay(round % 2, alice.address, u128::MAX - u128::from(round)));
            }
            chain.cut();
        }
        let blocks = commit_each_interval(&mut chain);
        let least_step = blocks.windows(2).map(|pair| seconds(&pair[1]) - seconds(&pair[0])).min();
        assert_eq!(least_step, Some(u64::from(interval_ms >= 1000)), "{interval_ms} ms");
    }
}

#[test]
fn a_pending_block_knows_the_time_that_a_send_would_see() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    for (nonce, wait_ms) in (0..).zip([0, 500, 1999, 61_000]) {
        chain.log.now_ms += wait_ms;
        let foreseen = chain.build().snapshot_at(chain.log.now_ms).timestamp();
        chain.send(alice.pay(nonce, bob.address, 1));
        assert_eq!(chain.block().header.timestamp, foreseen);
    }
}

#[test]
fn an_amendment_holds_from_its_block_on_and_through_a_checkpoint() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let dearer = Arc::new(Params { min_gas_price: 2_000_000_000, ..(*chain.params).clone() });
    let first = alice.pay(0, bob.address, 1);
    chain.send(first.clone());
    chain.cut();
    let amend = |chain: &Harness, version, params: &Arc<Params>| {
        let (mut pending, params) = (chain.pending(), params.clone());
        let (end_ms, amendment) = (chain.log.now_ms, Some(Amendment::new(version, params)));
        let answer = Answer::End { end_ms, amendment };
        (chain.run(&mut pending, usize::MAX, |_, _| Some(answer.clone())), pending)
    };
    let (stop, pending) = amend(&chain, VERSION + 1, &dearer);
    assert_eq!((stop, pending.end()), (Stop::UnknownVersion(VERSION + 1), Position(0)));
    let (_, mut undone) = amend(&chain, VERSION, &dearer);
    undone.rewind_to_entry(0);
    assert_eq!(undone.params(), &chain.params);

    let block = chain.commit(amend(&chain, VERSION, &dearer).1.seal());
    assert_eq!(refused(&block), [(first.hash, Reason::Underpriced)]);
    let restored = Block::from_checkpoint(&chain.params, block.checkpoint(), block.state.clone());
    chain.head = Arc::new(restored.unwrap());
    let second = chain.send(alice.pay(0, bob.address, 2));
    assert_eq!(refused(&chain.block()), [(second.hash, Reason::Underpriced)]);

    // Once the price falls again, what was refused for it still never runs.
    chain.send(first);
    let third = chain.send(alice.pay(0, bob.address, 3));
    chain.cut();
    let block = chain.commit(amend(&chain, VERSION, &chain.params).1.seal());
    assert_eq!(included(&block), [third.hash]);
}
