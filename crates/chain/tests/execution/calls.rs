//! Trying transactions without sending them.

use alloy_consensus::{Transaction, TxEip1559};
use alloy_primitives::{Address, B256, TxKind, U256};
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{BALANCE, Wallet, transferCall, unsigned, withdraw_input};
use kestrel_chain::{CallError, CallRequest, call, estimate_gas};
use kestrel_protocol::genesis::BulkWallets;
use kestrel_protocol::payout::{self, RefFrom};
use kestrel_protocol::{Amount, gateway, tx::decode};

use crate::harness::*;
use crate::probe;

fn request(to: TxKind, value: Amount, data: Vec<u8>) -> CallRequest {
    let (from, value) = (WALLETS[0].address, U256::from(value));
    CallRequest { from, to: to.into_to(), value, data: data.into(), ..CallRequest::default() }
}

#[test]
fn an_estimate_is_enough_and_close_and_names_the_legs() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let catching =
        probe::run(0, Address::ZERO, vec![probe::withdrawal(1, LIVE, true)]).input.to_vec();
    let everything = transferCall { to: bob.address, value: U256::from(BALANCE) }.abi_encode();
    let cases = [
        (TxKind::Create, 0, probe::deploy(0).input.to_vec()),
        (bob.address.into(), 1, Vec::new()),
        (BulkWallets::TOKEN.into(), 0, everything),
        (gateway::ADDRESS.into(), 1, withdraw_input(B256::ZERO, LIVE, "bank-02")),
        (alice.address.create(0).into(), 100, catching),
    ];
    for (nonce, (to, value, data)) in (0..).zip(cases) {
        let estimate =
            estimate_gas(&chain.params, &*chain.head, &request(to, value, data.clone())).unwrap();
        let mut tx = unsigned(nonce, to, value, data);
        tx.gas_limit = estimate.gas;
        chain.send(alice.sign(tx));
        let block = chain.block();
        assert!(block.receipts[0].success);
        assert!(estimate.gas <= block.receipts[0].gas_used * 5 / 4, "{estimate:?}");
        assert_eq!(block.legs.first().map_or(&[][..], |tx| &tx.legs), estimate.legs);
    }
    let payment = request(bob.address.into(), 1, Vec::new());
    assert_eq!(estimate_gas(&chain.params, &*chain.head, &payment).unwrap().gas, 21_000);
}

#[test]
fn an_estimate_holds_when_its_id_moves_to_an_empty_slot_of_the_gateway() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let pay_out = |wallet: Wallet, nonce| {
        wallet.pay_out(nonce, (RefFrom::Counter, B256::ZERO), &[LIVE], "bank-02", 1)
    };
    // This claim fills the slot of the ID that the estimate meets.
    let mut deposit = gateway::withdrawal_id(7447, payout::ADDRESS, B256::with_last_byte(1));
    deposit[0] ^= 1;
    chain.send(bob.claim(0, deposit, 1));
    chain.send(pay_out(bob, 1));
    chain.block();
    let data = decode(&pay_out(alice, 0).raw).unwrap().input().to_vec();
    let estimate = request(payout::ADDRESS.into(), 1, data.clone());
    let gas_limit = estimate_gas(&chain.params, &*chain.head, &estimate).unwrap().gas;

    chain.send(pay_out(bob, 2));
    chain.send(alice.sign(TxEip1559 { gas_limit, ..unsigned(0, payout::ADDRESS.into(), 1, data) }));
    assert_eq!(chain.block().legs.len(), 2);
}

#[test]
fn the_gateway_reverts_with_a_reason() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    let used = B256::with_last_byte(1);
    chain.send(alice.withdraw(0, used, LIVE, "bank-02", 1));
    let pending = chain.build().snapshot();
    let to = |recipient: &str| withdraw_input(B256::ZERO, LIVE, recipient);
    let claim = |amount| gateway::claimCall { deposit: B256::repeat_byte(3), amount }.abi_encode();
    let cases = [
        (1, withdraw_input(used, LIVE, "bank-03"), "this ID has been used"),
        (0, to("bank-02"), "amount must be"),
        (0, claim(U256::ONE << 128), "amount must be"),
        (0, claim(U256::from(u128::MAX)), "could not be paid"),
        (1, to(""), "recipient must be"),
        (1, to("bänk"), "recipient must be"),
        (1, to("bank\n"), "recipient must be"),
        (1, to(&"b".repeat(gateway::MAX_RECIPIENT_BYTES + 1)), "recipient must be"),
        (1, withdraw_for_input("", "", ""), "recipient must be"),
        (1, withdraw_for_input("b", &"r".repeat(gateway::MAX_DETAIL_BYTES + 1), ""), "at most 140"),
        (1, withdraw_for_input("b", "", "Müller\u{85}"), "at most 140"),
        (1, Vec::new(), "no plain transfers"),
    ];
    for (value, data, reason) in cases {
        let error = call(&chain.params, &pending, &request(gateway::ADDRESS.into(), value, data))
            .unwrap_err();
        assert!(
            matches!(error, CallError::Reverted(_)) && error.to_string().contains(reason),
            "{error}"
        );
    }
    let longest =
        request(gateway::ADDRESS.into(), 1, to(&"b".repeat(gateway::MAX_RECIPIENT_BYTES)));
    assert_eq!(call(&chain.params, &pending, &longest).unwrap().legs.len(), 1);
}

#[test]
fn the_gateway_takes_exactly_printable_ascii_at_every_place() {
    let chain = Harness::new();
    for (length, place) in [(1, 0), (31, 30), (32, 0), (32, 31), (33, 32), (64, 40), (64, 63)] {
        for byte in 0..=u8::MAX {
            // What follows the text is no part of it.
            let mut input = withdraw_input(B256::ZERO, LIVE, &"~".repeat(length));
            input[4 + 4 * 32 + length..].fill(0xff);
            input[4 + 4 * 32 + place] = byte;
            let outcome =
                call(&chain.params, &*chain.head, &request(gateway::ADDRESS.into(), 1, input));
            assert_eq!(
                outcome.is_ok(),
                (0x20..0x7f).contains(&byte),
                "{byte} at {place} of {length}"
            );
        }
    }
}

#[test]
fn a_call_is_bounded_by_gas_and_funds() {
    let chain = Harness::new();
    let run = |request| estimate_gas(&chain.params, &*chain.head, &request).unwrap_err();
    let endless = request(TxKind::Create, 0, vec![0x5b, 0x5f, 0x56]);
    assert_eq!(run(endless.clone()), CallError::OutOfGas { gas: chain.params.limits.tx_gas });
    assert_eq!(run(CallRequest { gas: Some(5), ..endless }), CallError::OutOfGas { gas: 5 });
    assert!(matches!(run(request(TxKind::Create, 0, vec![0xfe])), CallError::Halted(_)));
    assert!(matches!(
        run(request(TxKind::Create, BALANCE + 1, Vec::new())),
        CallError::InsufficientFunds { .. }
    ));
}
