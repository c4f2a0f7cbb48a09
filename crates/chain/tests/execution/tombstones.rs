//! One outcome for each hash, though the log takes any number of copies.

use alloy_consensus::TxEip1559;
use kestrel_chain::PriceFloor;
use kestrel_chain::testing::{BALANCE, Wallet, unsigned};
use kestrel_protocol::Reason;
use kestrel_protocol::log::SignedTx;

use crate::harness::*;

const MIN_PRICE: u128 = 1_000_000_000;

fn priced(wallet: Wallet, nonce: u64, amount: u128, extra: u128) -> SignedTx {
    let (tx, price) =
        (unsigned(nonce, WALLETS[7].address.into(), amount, Vec::new()), MIN_PRICE + extra);
    wallet.sign(TxEip1559 { max_fee_per_gas: price, max_priority_fee_per_gas: price, ..tx })
}

#[test]
fn a_refused_transaction_never_runs_though_its_cause_is_gone() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let [too_much, behind] = [alice.pay(0, bob.address, BALANCE), alice.pay(1, bob.address, 1)];
    let refusals = [&too_much, &behind].map(|tx| chain.send(tx.clone()));
    let block = chain.block();
    assert!(block.refusals.len() == 2 && refusals.iter().all(|tx| block.is_tombstoned(tx)));

    chain.log.cut(365 * 86_400_000);
    let funding = chain.send(bob.pay(0, alice.address, BALANCE / 2));
    chain.send(too_much.clone());
    let instead = chain.send(alice.pay(0, bob.address, 2));
    chain.send(behind);
    let block = chain.block();
    assert_eq!((included(&block), refused(&block)), (vec![funding.hash, instead.hash], vec![]));
    assert_eq!(refusals.each_ref().map(|tx| block.is_tombstoned(tx)), [false, true]);

    // A spent nonce needs no tombstone.
    chain.send(too_much.clone());
    chain.send(alice.pay(1, bob.address, 2));
    let block = chain.block();
    assert_eq!(refused(&block), [(too_much.hash, Reason::NonceUsed)]);
    assert_eq!(block.tombstone_count(), 0);
}

#[test]
fn a_copy_disturbs_nothing_that_is_queued() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let (bad, early) = (withdraw(alice, 0, REVOKED), alice.pay(1, bob.address, 1));
    chain.send(bad.clone());
    chain.block();
    let queued = [&early, &bad, &early].map(|tx| chain.send(tx.clone()))[0].clone();
    let block = chain.block();
    assert_eq!((Vec::from_iter(block.queued()), refused(&block)), (vec![&queued], vec![]));
    assert_eq!(block.holds().len, 5, "only the first copy of the leg was asked about");
}

#[test]
fn past_its_cap_a_senders_cheapest_tombstones_become_a_price_floor() {
    let mut chain = Harness::with(|params| params.limits.sender_open = 2);
    let (alice, bob) = alice_and_bob();
    let first = [(0, BALANCE, 5), (1, 1, 9), (2, 1, 3), (3, 1, 8)];
    let first = first.map(|(nonce, amount, extra)| priced(alice, nonce, amount, extra));
    first.iter().for_each(|tx| drop(chain.send(tx.clone())));
    let block = chain.block();
    let floor = PriceFloor { nonce: 2, price: MIN_PRICE + 5 };
    assert_eq!((block.tombstone_count(), block.price_floor(alice.address)), (2, Some(floor)));

    chain.send(bob.pay(0, alice.address, BALANCE / 2));
    let past_floor = chain.send(priced(alice, 3, 2, 0));
    first.iter().for_each(|tx| drop(chain.send(tx.clone())));
    let cheap = chain.send(priced(alice, 0, 2, 5));
    let block = chain.block();
    let expected = [first[0].hash, first[2].hash, cheap.hash].map(|tx| (tx, Reason::PriceFloor));
    assert_eq!(refused(&block), expected);
    assert_eq!((block.tombstone_count(), block.queued().count()), (2, 1));

    let dearer = [0, 1, 2].map(|nonce| chain.send(priced(alice, nonce, 2, 6)).hash);
    let block = chain.block();
    assert_eq!(included(&block), [&dearer[..], &[past_floor.hash]].concat());
    assert_eq!((block.tombstone_count(), block.price_floor(alice.address)), (0, None));
}

#[test]
fn a_transaction_for_another_chain_leaves_nothing_against_its_sender() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let elsewhere = TxEip1559 { chain_id: 1, ..unsigned(0, bob.address.into(), 1, Vec::new()) };
    let elsewhere = chain.send(alice.sign(elsewhere));
    chain.send(alice.pay(1, bob.address, 1));
    let block = chain.block();
    assert_eq!(refused(&block), [(elsewhere.hash, Reason::InvalidTransaction)]);
    assert_eq!((block.tombstone_count(), block.queued().count()), (0, 1));
}

#[test]
fn once_tombstones_are_crowded_in_version_2_a_wallet_keeps_only_a_few_more_than_it_has_earned() {
    let wallets = Vec::from_iter((0..40).map(Wallet::new));
    let mut chain = Harness::under(2, wallets.clone(), |params| params.limits.sender_open = 100);
    let (bank, flooders) = (wallets[0], &wallets[1..]);
    (0..10).for_each(|nonce| drop(chain.send(priced(bank, nonce, 1, 0))));
    let refuse_a_hundred = |chain: &mut Harness, wallet, nonce| {
        Vec::from_iter((0..100).map(|extra| chain.send(priced(wallet, nonce, BALANCE, extra))))
    };
    let flood = flooders.iter().flat_map(|it| refuse_a_hundred(&mut chain, *it, 0));
    let flood = Vec::from_iter(flood);
    let block = chain.block();
    assert_eq!(block.tombstone_count(), 4 * 100 + 35 * 8);
    let floor = |tx: &kestrel_chain::Tx| block.price_floor(tx.sender).map(|it| it.price);
    assert!(flood.iter().all(|it| block.is_tombstoned(it) || floor(it) == Some(MIN_PRICE + 91)));

    refuse_a_hundred(&mut chain, bank, 10);
    assert_eq!(chain.block().tombstone_count(), block.tombstone_count() + 8 + 10 * 8);
}
