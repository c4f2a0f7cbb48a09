//! The rules that protocol version 3 changed. Blocks of version 2 keep the old ones.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, TxKind, hex};
use kestrel_chain::testing::{Then, unsigned};
use kestrel_protocol::{Params, Reason, TxHash};

use crate::harness::*;

const HEAVY: u32 = 100_000;
const PAYEE: Address = Address::repeat_byte(0x42);

fn under(version: u32, change: impl FnOnce(&mut Params)) -> Harness {
    Harness::under(version, WALLETS.to_vec(), change)
}

/// Commits blocks until `hash` has an outcome, and returns the reason if that is a refusal.
fn refusal(chain: &mut Harness, hash: TxHash) -> Option<Reason> {
    let mut outcomes = (0..200).filter_map(|_| {
        let block = chain.block();
        let reason = refused(&block).into_iter().find(|it| it.0 == hash).map(|it| it.1);
        (reason.is_some() || included(&block).contains(&hash)).then_some(reason)
    });
    outcomes.next().expect("it gets an outcome")
}

#[test]
fn a_second_attempt_that_is_deferred_ends_its_senders_block() {
    for (version, expected) in [(2, Some(Reason::EarlierTransactionRefused)), (3, None)] {
        let (mut chain, (alice, _)) = (under(version, |_| {}), alice_and_bob());
        chain.send(withdraw(alice, 0, REVOKED));
        chain.send(alice.heavy(0, HEAVY, Then::Stop));
        let payment = chain.send(alice.pay(1, PAYEE, 1));
        assert_eq!(refusal(&mut chain, payment.hash), expected);
    }
}

#[test]
fn a_deferred_second_attempt_that_fails_still_takes_later_ones_with_it() {
    let (mut chain, (alice, _)) = (under(3, |_| {}), alice_and_bob());
    chain.send(withdraw(alice, 0, REVOKED));
    chain.send(alice.heavy(0, HEAVY, Then::Withdraw(REVOKED)));
    let payment = chain.send(alice.pay(1, PAYEE, 1));
    assert_eq!(refusal(&mut chain, payment.hash), Some(Reason::EarlierTransactionRefused));
}

#[test]
fn only_a_missing_nonce_is_called_a_gap() {
    let cases =
        [(2, 20, Reason::NonceGap), (3, 20, Reason::DeferredTooLong), (3, 21, Reason::NonceGap)];
    for (version, nonce, expected) in cases {
        let quick = |params: &mut Params| (params.block_interval_ms, params.carry_ms) = (80, 400);
        let (mut chain, (alice, _)) = (under(version, quick), alice_and_bob());
        let early = chain.send(alice.pay(nonce, PAYEE, 1));
        chain.cut();
        (0..20).for_each(|nonce| drop(chain.send(alice.heavy(nonce, 1_500_000, Then::Stop))));
        assert_eq!(refusal(&mut chain, early.hash), Some(expected));
    }
}

#[test]
fn gas_that_nobody_pays_for_fills_no_block() {
    // It creates a contract whose code is INVALID, and then burns its own value.
    let code = hex!("60fe5f5360015f5ff030ff");
    for (version, has_room) in [(2, false), (3, true)] {
        let mut chain = under(version, |params| params.limits.block_gas = 5 << 24);
        let (alice, bob) = alice_and_bob();
        for value in 1..=20 {
            let burn = unsigned(0, TxKind::Create, value, code.into());
            chain.send(alice.sign(TxEip1559 { gas_limit: 1 << 24, ..burn }));
        }
        let payment = chain.send(bob.pay(0, PAYEE, 1));
        let block = chain.block();
        assert!(refused(&block).iter().all(|(_, reason)| *reason == Reason::CashBurnt));
        assert_eq!(included(&block).contains(&payment.hash), has_room);
    }
}
