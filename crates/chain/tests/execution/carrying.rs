//! Nonces, timers and full blocks.

use alloy_primitives::{Bytes, keccak256};
use kestrel_chain::Stop;
use kestrel_chain::testing::{BALANCE, unsigned};
use kestrel_protocol::Reason;
use kestrel_protocol::log::SignedTx;

use crate::harness::*;
use crate::probe;

#[test]
fn an_early_nonce_waits_across_blocks_for_the_gap_to_close() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let early = chain.send(withdraw(alice, 1, LIVE));
    assert_eq!(chain.block().queued().collect::<Vec<_>>(), [&early]);

    let first = chain.send(alice.pay(0, bob.address, 1));
    let block = chain.block();
    assert_eq!(included(&block), [first.hash, early.hash]);
    assert_eq!(block.legs[0].position, first.position);
    assert_eq!(block.queued().count(), 0);
}

#[test]
fn a_gap_that_stays_open_is_refused_by_the_first_timestamp_after_the_carry_time() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let early = chain.send(alice.pay(1, bob.address, 1));
    chain.block();
    (0..14).for_each(|_| chain.cut());
    chain.log.cut(early.timestamp_ms + 29_999 - chain.log.now_ms);
    assert_eq!(chain.build().refusals(), []);
    chain.log.cut(1);
    assert_eq!(refused(&chain.block()), [(early.hash, Reason::NonceGap)]);
}

#[test]
fn the_first_of_two_transactions_with_one_nonce_wins() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let [first, second, zero, late] = [(1, 1), (1, 2), (0, 3), (0, 4)]
        .map(|(nonce, amount)| chain.send(alice.pay(nonce, bob.address, amount)).hash);
    let block = chain.block();
    assert_eq!(included(&block), [zero, first]);
    assert_eq!(refused(&block), [(second, Reason::NonceUsed), (late, Reason::NonceUsed)]);
}

#[test]
fn a_refusal_blocks_higher_nonces_only_until_the_next_cut() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let too_much = chain.send(alice.pay(0, bob.address, BALANCE));
    let behind = chain.send(alice.pay(1, bob.address, 1));
    let expected = [
        (too_much.hash, Reason::InsufficientFunds),
        (behind.hash, Reason::EarlierTransactionRefused),
    ];
    assert_eq!(refused(&chain.block()), expected);

    let [one, zero, two] = [1, 0, 2].map(|nonce| chain.send(alice.pay(nonce, bob.address, 2)).hash);
    assert_eq!(included(&chain.block()), [zero, one, two]);
}

#[test]
fn a_queued_transaction_names_the_nonce_that_it_waits_for() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let [one, three] = [1, 3].map(|nonce| chain.send(alice.pay(nonce, bob.address, 1)));
    let pending = chain.build();
    assert_eq!([&one, &three].map(|tx| pending.missing_nonce(tx)), [Some(0), Some(0)]);
    chain.send(alice.pay(0, bob.address, 1));
    assert_eq!(chain.build().missing_nonce(&three), Some(2));
}

#[test]
fn a_delegation_that_raises_a_nonce_releases_what_waited_for_it() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let waiting = chain.send(bob.pay(1, alice.address, 1));
    let delegation = chain.send(alice.sign(probe::delegate(0, bob, 0, WALLETS[2].address)));
    assert_eq!(included(&chain.block()), [delegation.hash, waiting.hash]);
}

#[test]
fn a_cascade_that_overflows_a_block_goes_on_in_the_next_before_anything_newer() {
    let mut chain =
        Harness::with(|params| (params.limits.tx_legs, params.limits.block_legs) = (1, 2));
    let (alice, bob) = alice_and_bob();
    let mut expected: Vec<_> =
        (0..5).rev().map(|nonce| chain.send(withdraw(alice, nonce, LIVE)).hash).collect();
    expected.reverse();
    expected.push(chain.send(bob.pay(0, alice.address, 1)).hash);

    let blocks = [chain.block(), chain.block(), chain.block()];
    assert_eq!(blocks.each_ref().map(|block| block.legs.len()), [2, 2, 1]);
    // Bob's payment came while the second block was full, and older transactions were still ready.
    let order: Vec<_> = blocks.iter().flat_map(|block| included(block)).collect();
    assert_eq!(order, expected);
}

#[test]
fn a_full_pending_block_takes_no_step_of_any_kind() {
    let mut chain = Harness::with(|params| {
        (params.limits.tx_gas, params.limits.block_gas) = (500_000, 530_000)
    });
    let (alice, bob) = alice_and_bob();
    let txs = [0, 1, 2].map(|nonce| chain.send(alice.pay(nonce, bob.address, 1)));
    let mut pending = chain.build();
    assert_eq!(pending.end(), txs[2].position);
    assert_eq!((chain.fill(&mut pending), pending.end()), (Stop::Ended, txs[2].position));
    chain.commit(pending.seal());
    assert_eq!(included(&chain.block()), [txs[2].hash]);
}

#[test]
fn a_flood_of_early_nonces_pushes_out_only_itself() {
    let (mut chain, (alice, mallory)) = (Harness::new(), alice_and_bob());
    for nonce in (1..3000).rev() {
        chain.send(alice.pay(nonce, mallory.address, 1));
    }
    for nonce in 1..400 {
        let mut bulky = unsigned(nonce, alice.address.into(), 0, vec![0; 100_000]);
        bulky.gas_limit = 2_000_000;
        chain.send(mallory.sign(bulky));
    }
    let block = chain.block();
    assert!(block.queued().map(|tx| tx.raw.len()).sum::<usize>() <= 32 << 20);
    assert!(!block.refusals.is_empty());
    assert!(block.refusals.iter().all(|refusal| refusal.tx.sender == mallory.address));

    chain.send(alice.pay(0, mallory.address, 1));
    assert_eq!(chain.block().txs.len(), 3000);
}

#[test]
fn thousands_of_ordinary_transactions_at_one_instant_are_not_deferred() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    for nonce in (0..6000).step_by(2) {
        chain.send(withdraw(alice, nonce, LIVE));
        chain.send(alice.pay_token(nonce + 1, WALLETS[nonce as usize % 8].address, 1));
    }
    assert_eq!(chain.block().txs.len(), 6000);
}

#[test]
fn what_validation_should_have_stopped_is_refused_as_invalid() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let raw = Bytes::from_static(b"not a transaction");
    let garbage = chain.send(SignedTx {
        hash: keccak256(&raw),
        sender: alice.address,
        key: Default::default(),
        origin: Default::default(),
        raw,
    });
    let mut free = unsigned(0, bob.address.into(), 1, Vec::new());
    free.max_priority_fee_per_gas = 0;
    let free = chain.send(alice.sign(free));
    assert_eq!(
        refused(&chain.block()),
        [(garbage.hash, Reason::InvalidTransaction), (free.hash, Reason::Underpriced)]
    );
}

#[test]
fn a_payment_whose_gap_is_filled_in_time_by_a_heavy_call_runs_after_it() {
    for version in [4, 5] {
        let (mut chain, (alice, bob)) =
            (Harness::under(version, WALLETS.to_vec(), |_| {}), alice_and_bob());
        chain.block();
        chain.log.now_ms += 1_000;
        let [payment, stray] =
            [alice, bob].map(|wallet| chain.send(wallet.pay(1, bob.address, 1)).hash);
        (0..chain.params.carry_ms / chain.params.block_interval_ms).for_each(|_| _ = chain.block());
        let call = chain.send(alice.heavy(0, 30_000, kestrel_chain::testing::Then::Stop)).hash;
        chain.block();
        let (block, gap) = (chain.block(), (stray, Reason::NonceGap));
        let expected = match version {
            4 => (vec![call], vec![(payment, Reason::DeferredTooLong), gap]),
            _ => (vec![call, payment], vec![gap]),
        };
        assert_eq!((included(&block), refused(&block)), expected);
    }
}

#[test]
fn a_payment_outlives_a_call_that_fills_its_gap_and_spends_the_whole_budget() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    chain.block();
    chain.log.now_ms += 1_000;
    (1..4).for_each(|nonce| _ = chain.send(alice.pay(nonce, bob.address, 1)));
    (0..chain.params.carry_ms / chain.params.block_interval_ms).for_each(|_| _ = chain.block());
    chain.send(alice.heavy(0, 15_500_000, kestrel_chain::testing::Then::Stop));
    (0..3).for_each(|_| assert_eq!(refused(&chain.block()), []));
    assert_eq!(chain.head.queued().count(), 0);
}

#[test]
fn what_is_deferred_once_its_gap_is_filled_has_a_whole_wait_for_its_turn() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    chain.block();
    chain.log.now_ms += 1_000;
    let call = chain.send(alice.heavy(1, 30_000, kestrel_chain::testing::Then::Stop)).hash;
    let payment = chain.send(alice.pay(2, bob.address, 1)).hash;
    (0..chain.params.carry_ms / chain.params.block_interval_ms).for_each(|_| _ = chain.block());
    let filler = chain.send(alice.pay(0, bob.address, 1)).hash;
    let block = chain.block();
    assert_eq!((included(&block), refused(&block)), (vec![filler], vec![]));
    let restored = kestrel_chain::Block::from_checkpoint(
        &chain.params,
        block.checkpoint(),
        block.state.clone(),
    );
    chain.head = restored.unwrap().into();
    let block = chain.block();
    assert_eq!((included(&block), refused(&block)), (vec![call, payment], vec![]));
}

#[test]
fn payments_whose_gap_is_filled_in_time_wait_for_room_in_a_block() {
    let mut chain =
        Harness::with(|params| params.limits.block_gas = params.limits.tx_gas + 100_000);
    let (alice, bob) = alice_and_bob();
    (1..40).for_each(|nonce| _ = chain.send(alice.pay(nonce, bob.address, 1)));
    (1..chain.params.carry_ms / chain.params.block_interval_ms).for_each(|_| _ = chain.block());
    chain.send(alice.pay(0, bob.address, 1));
    (0..10).for_each(|_| assert_eq!(refused(&chain.block()), []));
    assert_eq!(chain.head.queued().count(), 0);
}
