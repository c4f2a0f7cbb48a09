//! The rules that protocol version 4 changed. Blocks of version 3 keep the old ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_chain::Block;
use kestrel_chain::testing::{BALANCE, Then, unsigned};
use kestrel_protocol::Reason::{self, *};
use kestrel_protocol::{Params, TxHash};

use crate::harness::*;

const HEAVY: u32 = 100_000;
const PAYEE: Address = Address::repeat_byte(0x42);

fn under(version: u32, change: impl FnOnce(&mut Params)) -> Harness {
    Harness::under(version, WALLETS.to_vec(), change)
}

/// Commits blocks until nothing is queued, and gives the reason of each that was refused in them.
fn refusals<const N: usize>(chain: &mut Harness, txs: [TxHash; N]) -> [Option<Reason>; N] {
    let mut outcomes = BTreeMap::new();
    for _ in 0..100 {
        let block = chain.block();
        outcomes.extend(included(&block).into_iter().map(|hash| (hash, None)));
        outcomes.extend(refused(&block).into_iter().map(|(hash, reason)| (hash, Some(reason))));
        if block.queued().next().is_none() {
            break;
        }
    }
    txs.map(|hash| outcomes[&hash])
}

#[test]
fn an_outage_of_the_log_refuses_no_deferred_transaction() {
    let late = [Some(DeferredTooLong), Some(EarlierTransactionRefused)];
    for (version, expected) in [(3, late), (4, [None, None])] {
        let (mut chain, (alice, _)) = (under(version, |_| {}), alice_and_bob());
        let txs = [alice.heavy(0, HEAVY, Then::Stop), alice.pay(1, PAYEE, 1)];
        let txs = txs.map(|tx| chain.send(tx).hash);
        chain.log.cut(33_000);
        assert_eq!(refusals(&mut chain, txs), expected);
    }
}

#[test]
fn short_outages_do_not_add_up_against_calls_that_need_several_cuts() {
    for (version, all_run) in [(3, false), (4, true)] {
        let (mut chain, (alice, _)) = (under(version, |_| {}), alice_and_bob());
        let calls: [_; 24] = std::array::from_fn(|at| {
            chain.send(alice.heavy(at as u64, 1_500_000, Then::Stop)).hash
        });
        (0..2).for_each(|_| chain.log.cut(16_000));
        assert_eq!(refusals(&mut chain, calls) == [None; 24], all_run);
    }
}

#[test]
fn an_early_nonce_outlasts_an_outage_that_keeps_its_predecessor_out() {
    for (version, expected) in [(3, Some(NonceGap)), (4, None)] {
        let (mut chain, (alice, _)) = (under(version, |_| {}), alice_and_bob());
        let early = chain.send(alice.pay(1, PAYEE, 1)).hash;
        chain.log.cut(3_601_000);
        chain.send(alice.pay(0, PAYEE, 1));
        assert_eq!(refusals(&mut chain, [early]), [expected]);
    }
}

#[test]
fn each_outage_counts_as_one_interval_and_only_for_those_that_waited_through_it() {
    let (mut chain, (alice, bob)) = (under(4, |_| {}), alice_and_bob());
    chain.block();
    let (mut accepted, mut waits) = (BTreeMap::new(), Vec::new());
    for cut in 0..25 {
        if let Some(wallet) = [(0, alice), (7, bob)].iter().find(|it| it.0 == cut) {
            accepted.insert(chain.send(wallet.1.pay(1, PAYEE, 1)).hash, cut);
        }
        chain.log.cut(if cut % 3 == 0 { 2_000 } else { 100_000 * cut });
        let block = chain.commit(chain.build().seal());
        waits.extend(refused(&block).into_iter().map(|(hash, why)| (cut - accepted[&hash], why)));
        // A node may start from any of these blocks.
        let stored = postcard::from_bytes(&postcard::to_stdvec(&block.checkpoint()).unwrap());
        let restarted = Block::from_checkpoint(&chain.params, stored.unwrap(), block.state.clone());
        chain.head = Arc::new(restarted.unwrap());
    }
    assert_eq!(waits, [(15, NonceGap); 2]);
}

#[test]
fn a_transaction_behind_a_refused_one_is_not_told_of_a_gap() {
    let (alice, _) = alice_and_bob();
    for (version, expected) in [(3, NonceGap), (4, EarlierTransactionRefused)] {
        for first in [withdraw(alice, 0, REVOKED), alice.pay(0, PAYEE, BALANCE)] {
            // With room for one tombstone, the first becomes a price floor.
            for sender_open in [1, 100] {
                let mut chain = under(version, |params| params.limits.sender_open = sender_open);
                chain.send(first.clone());
                let later = [1, 2, 3].map(|nonce| {
                    chain.block();
                    chain.send(alice.pay(nonce, PAYEE, 1)).hash
                });
                assert_eq!(refusals(&mut chain, later), [Some(expected); 3]);
            }
        }
    }
}

#[test]
fn a_nonce_that_never_came_is_still_a_gap() {
    let (mut chain, (alice, _)) = (under(4, |_| {}), alice_and_bob());
    chain.send(withdraw(alice, 0, REVOKED));
    chain.block();
    let txs = [0, 2, 3].map(|nonce| chain.send(alice.pay(nonce, PAYEE, 1)).hash);
    assert_eq!(refusals(&mut chain, txs), [None, Some(NonceGap), Some(NonceGap)]);
}

#[test]
fn what_a_full_queue_pushes_out_behind_a_refusal_is_not_told_of_a_gap() {
    let (mut chain, (alice, _)) = (under(4, |_| {}), alice_and_bob());
    chain.send(withdraw(alice, 0, REVOKED));
    chain.block();
    for nonce in 1..340 {
        let mut bulky = unsigned(nonce, PAYEE.into(), 0, vec![0; 100_000]);
        bulky.gas_limit = 2_000_000;
        chain.send(alice.sign(bulky));
    }
    let refused = refused(&chain.block());
    assert!(!refused.is_empty() && refused.iter().all(|it| it.1 == EarlierTransactionRefused));
}
