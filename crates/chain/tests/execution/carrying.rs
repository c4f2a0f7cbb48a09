//! Nonces, timers and full blocks.

use alloy_primitives::{Address, B256, Bytes, TxKind, keccak256};
use kestrel_chain::Stop;
use kestrel_chain::testing::{self, BALANCE, unsigned};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{Reason, gateway};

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
fn a_flood_of_maximum_gas_transactions_spends_its_senders_budget_for_a_while() {
    let (mut chain, (alice, mallory)) = (Harness::new(), alice_and_bob());
    let burn_all_gas = |nonce, salt| {
        let mut tx = unsigned(nonce, TxKind::Create, 0, vec![0xfe, salt]);
        tx.gas_limit = 1 << 24;
        mallory.sign(tx)
    };
    let flood: Vec<_> = (0..100).map(|nonce| chain.send(burn_all_gas(nonce, 0)).hash).collect();
    let honest = chain.send(alice.pay(0, mallory.address, 1));
    let block = chain.block();
    assert_eq!(included(&block), [&flood[..6], &[honest.hash]].concat());
    assert_eq!(refused(&block)[0], (flood[6], Reason::GasBudgetSpent));

    let later = chain.send(burn_all_gas(6, 1));
    assert_eq!(included(&chain.block()), [later.hash]);
}

#[test]
fn so_does_a_flood_of_small_transactions_that_only_compute() {
    let (mut chain, (_, mallory)) = (Harness::new(), alice_and_bob());
    // Blake2's compression function, at one gas a round.
    let rounds = [&70_000u32.to_be_bytes()[..], &[0; 209]].concat();
    for nonce in 0..2000 {
        let mut tx = unsigned(nonce, Address::with_last_byte(9).into(), 0, rounds.clone());
        tx.gas_limit = 99_000;
        chain.send(mallory.sign(tx));
    }
    let block = chain.block();
    assert!(block.receipts.iter().all(|receipt| receipt.success));
    assert_eq!(refused(&block).first().map(|(_, reason)| *reason), Some(Reason::GasBudgetSpent));
}

#[test]
fn no_payment_transfer_withdrawal_or_claim_counts_towards_a_budget() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    let (id, stranger) = (B256::repeat_byte(0x11), Address::repeat_byte(0x11));
    chain.send(alice.pay(0, stranger, 1));
    chain.send(alice.pay_token(1, stranger, 1));
    chain.send(alice.pay_token(2, stranger, 1));
    chain.send(alice.withdraw(3, id, LIVE, &"x".repeat(64), 100));
    chain.send(alice.claim(4, id, 100));
    let input = withdraw_for_input("bank-02", &"r".repeat(35), &"b".repeat(35));
    chain.send(alice.sign(unsigned(5, gateway::ADDRESS.into(), 1, input)));
    let block = chain.block();
    assert_eq!(block.receipts.iter().filter(|receipt| receipt.success).count(), 6);
    let without_cross_block = testing::without_cross_block_state(&block).checkpoint();
    assert_eq!(format!("{:?}", block.checkpoint()), format!("{without_cross_block:?}"));
}

#[test]
fn thousands_of_ordinary_transactions_at_one_instant_spend_no_budget() {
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
        [garbage.hash, free.hash].map(|tx| (tx, Reason::InvalidTransaction))
    );
}
