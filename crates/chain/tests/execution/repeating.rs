//! A transaction of an undone block runs again, and pays nobody whom it had not paid.

use std::{collections::BTreeSet, sync::Arc, time::Instant};

use alloy_primitives::{Address, U256};
use kestrel_chain::{Block, StateView, repeats, testing::unsigned};
use kestrel_protocol::{
    Amendment, TxHash, VERSION,
    deadline::accept_before_entry,
    log::SignedTx,
    undone::{as_reverted, effects_in},
};

use crate::blocking::block_with;
use crate::harness::*;
use crate::probe::{self, Call};

const PAYEE: Address = Address::repeat_byte(0xbb);

/// Alice's first nonce has made a probe.
fn with_probe() -> (Harness, Address) {
    let (mut chain, alice) = (Harness::new(), WALLETS[0]);
    run(&mut chain, &[alice.sign(probe::deploy(0))]);
    (chain, alice.address.create(0))
}

/// Whether each has succeeded, and their blocks' records. None may be refused.
fn run(chain: &mut Harness, txs: &[SignedTx]) -> (Vec<bool>, BTreeSet<TxHash>) {
    txs.iter().for_each(|tx| _ = chain.send(tx.clone()));
    let (mut ran, mut records) = (Vec::new(), BTreeSet::new());
    while ran.len() < txs.len() {
        let block = block_with(chain, None);
        assert_eq!(refused(&block), []);
        for (tx, receipt) in block.txs.iter().zip(&block.receipts) {
            ran.push((tx.hash, receipt.success));
            records.extend(repeats::record(tx, receipt));
        }
    }
    let success = |tx: &SignedTx| ran.iter().find(|it| it.0 == tx.hash).unwrap().1;
    (txs.iter().map(success).collect(), records)
}

/// The same chain after a review that has listed these records, and after a restart.
fn restored(records: BTreeSet<TxHash>) -> Harness {
    let (mut chain, refused) = (with_probe().0, Arc::new(records));
    let amendment = Amendment { refused, ..Amendment::new(VERSION, chain.params.clone()) };
    let block = block_with(&mut chain, Some(amendment));
    let read = Block::from_checkpoint(&chain.params, block.checkpoint(), block.state.clone());
    chain.head = Arc::new(read.unwrap());
    chain
}

/// Alice has the probe pay from its own coin, which logs nothing.
fn payout(probe: Address, may_fail: bool) -> SignedTx {
    let call = Call { to: PAYEE, value: U256::from(5), data: [].into(), mayFail: may_fail };
    let tx = alloy_consensus::TxEip1559 { value: U256::ZERO, ..probe::run(1, probe, vec![call]) };
    WALLETS[0].sign(tx)
}

#[test]
fn what_had_failed_or_caught_a_failure_pays_nobody_and_its_senders_next_payment_stands() {
    for is_caught in [false, true] {
        let ((mut lost, probe), (alice, bob)) = (with_probe(), alice_and_bob());
        let txs = [payout(probe, is_caught), alice.pay(2, bob.address, 1)];
        let (results, records) = run(&mut lost, &txs);
        assert_eq!((results, records.len()), (vec![is_caught, true], 1));

        let mut chain = restored(records);
        run(&mut chain, &[bob.sign(unsigned(0, probe.into(), 5, Vec::new()))]);
        assert_eq!(run(&mut chain, &txs).0, [false, true]);
        assert_eq!(chain.head.account(PAYEE).balance, U256::ZERO);
    }
}

#[test]
fn a_call_with_the_same_effects_succeeds_again_unless_it_is_listed_with_others_too() {
    let ((mut lost, probe), bob) = (with_probe(), WALLETS[1]);
    let txs = [bob.sign(unsigned(0, probe.into(), 5, Vec::new())), payout(probe, true)];
    run(&mut lost, &txs[..1]);
    let paid = run(&mut lost, &txs[1..]).1;
    let unpaid = run(&mut with_probe().0, &txs[1..]).1;
    for (records, is_paid) in [(paid.clone(), true), (&paid | &unpaid, false)] {
        let mut chain = restored(records);
        run(&mut chain, &txs[..1]);
        assert_eq!(run(&mut chain, &txs[1..]).0, [is_paid]);
        assert_eq!(chain.head.account(PAYEE).balance.is_zero(), !is_paid);
    }
}

#[test]
fn a_call_that_would_pay_the_same_payee_another_amount_fails() {
    let ((mut lost, probe), (alice, bob)) = (with_probe(), alice_and_bob());
    let fund = |amount| [bob.sign(unsigned(0, probe.into(), amount, Vec::new()))];
    let pay =
        |amount| Call { to: PAYEE, value: U256::from(amount), data: [].into(), mayFail: true };
    let batch = probe::run(1, probe, vec![pay(100), pay(5)]);
    let batch = [alice.sign(alloy_consensus::TxEip1559 { value: U256::ZERO, ..batch })];
    run(&mut lost, &fund(5));
    let records = run(&mut lost, &batch).1;
    for (amount, paid) in [(5, 5), (100, 0)] {
        let mut chain = restored(records.clone());
        run(&mut chain, &fund(amount));
        run(&mut chain, &batch);
        assert_eq!(chain.head.account(PAYEE).balance, U256::from(paid));
    }
}

#[test]
fn every_kind_of_transaction_can_fail_again_and_spends_the_same_nonces() {
    let (probe, (alice, bob)) = (with_probe().1, alice_and_bob());
    let delegation = alice.sign(probe::delegate(1, bob, 0, probe));
    let kinds = [alice.pay(1, PAYEE, 1), alice.sign(probe::deploy(1)), withdraw(alice, 1, LIVE)];
    for tx in kinds.into_iter().chain([alice.pay_token(1, PAYEE, 0), delegation.clone()]) {
        let mut chain = restored([as_reverted(tx.hash)].into());
        assert_eq!(run(&mut chain, std::slice::from_ref(&tx)).0, [false]);
        let nonces = [alice, bob].map(|it| chain.head.account(it.address).nonce);
        assert_eq!(nonces, [2, u64::from(tx.hash == delegation.hash)]);
    }
}

fn payments(nonce: u64) -> [SignedTx; 4] {
    let alice = WALLETS[0];
    let mut timed = unsigned(nonce + 1, PAYEE.into(), 1, Vec::new());
    timed.access_list.0.push(accept_before_entry(u64::MAX));
    let (token, leg) = (alice.pay_token(nonce + 2, PAYEE, 0), withdraw(alice, nonce + 3, LIVE));
    [alice.pay(nonce, PAYEE, 1), alice.sign(timed), token, leg]
}

#[test]
fn only_a_call_that_could_hide_a_failure_takes_room_in_the_list() {
    let (mut chain, probe) = with_probe();
    let (_, records) = run(&mut chain, &[payout(probe, true)]);
    assert!(records.iter().all(|it| effects_in(it).is_some()) && records.len() == 1);
    assert_eq!(run(&mut chain, &payments(2)), (vec![true; 4], BTreeSet::new()));
    // Each pays the floor for its data.
    let memo = |nonce, to: Address, is_timed: bool| {
        let mut tx = unsigned(nonce, to.into(), 1, vec![7; 400]);
        tx.access_list.0.extend(is_timed.then(|| accept_before_entry(u64::MAX)));
        WALLETS[0].sign(tx)
    };
    let memos =
        [memo(6, PAYEE, false), memo(7, PAYEE, true), memo(8, Address::repeat_byte(9), true)];
    assert_eq!(run(&mut chain, &memos), (vec![true; 3], BTreeSet::new()));
    let mut cheap = probe::run(9, probe, Vec::new());
    cheap.input = [&cheap.input[..], &[7; 400]].concat().into();
    let (results, records) = run(&mut chain, &[WALLETS[0].sign(cheap)]);
    assert_eq!((results, records.len()), (vec![true], 1));
    let mut early = unsigned(10, PAYEE.into(), 0, vec![7; 4]);
    early.access_list.0.push(accept_before_entry(u64::MAX));
    assert_eq!(run(&mut chain, &[WALLETS[0].sign(early)]).1.len(), 1, "it may get code later");
}

#[test]
#[ignore = "it measures, for journal/a-caught-failure-after-a-restore.md"]
fn time_the_record_of_each_kind() {
    let (mut chain, probe) = with_probe();
    let kinds = ["call", "coin", "coin with acceptBefore", "token", "withdrawal"];
    for (kind, tx) in kinds.into_iter().zip([payout(probe, true)].into_iter().chain(payments(2))) {
        chain.send(tx);
        let block = std::iter::repeat_with(|| chain.block()).find(|it| !it.txs.is_empty()).unwrap();
        let (ran, began) = (block.txs.iter().zip(&block.receipts).next().unwrap(), Instant::now());
        for (tx, receipt) in std::iter::repeat_n(ran, 1_000_000).map(std::hint::black_box) {
            std::hint::black_box(repeats::record(tx, receipt));
        }
        println!("{kind}: {} ns", began.elapsed().as_millis());
    }
}
