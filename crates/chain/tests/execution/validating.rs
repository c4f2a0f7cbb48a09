//! What validation turns away.

use alloy_consensus::{TxEip1559, TxEip4844, TxLegacy};
use alloy_eips::Encodable2718;
use alloy_eips::eip7702::SignedAuthorization;
use alloy_primitives::{Address, Bytes, TxKind, U256};
use kestrel_chain::testing::{params, unsigned};
use kestrel_chain::{ValidationError, admit};
use kestrel_protocol::{Params, Reason};
use rand::prelude::*;

use crate::harness::*;
use crate::probe;

fn refusal(change: impl FnOnce(&mut TxEip1559)) -> ValidationError {
    let mut tx = unsigned(0, Address::ZERO.into(), 0, Vec::new());
    change(&mut tx);
    admit(&params(), WALLETS[0].sign(tx).raw).unwrap_err()
}

#[test]
fn a_good_transaction_gets_its_hash_sender_and_cost() {
    let signed = WALLETS[0].pay(0, Address::ZERO, 7);
    let admitted = admit(&params(), signed.raw.clone()).unwrap();
    assert_eq!(admitted.tx, signed);
    assert_eq!(admitted.max_cost, U256::from(500_000_000_000_007_u64));
}

#[test]
fn each_broken_rule_is_named() {
    use ValidationError::*;
    assert_eq!(refusal(|tx| tx.chain_id = 1), WrongChain { found: 1, expected: 7447 });
    assert!(matches!(refusal(|tx| tx.max_priority_fee_per_gas -= 1), Underpriced { .. }));
    assert!(matches!(refusal(|tx| tx.max_fee_per_gas -= 1), TipAboveMaxFee { .. }));
    assert_eq!(refusal(|tx| tx.gas_limit = 20_999), IntrinsicGas { gas: 20_999, needed: 21_000 });
    assert!(matches!(
        refusal(|tx| tx.input = vec![1; 20_000].into()),
        IntrinsicGas { needed: 821_000, .. }
    ));
    assert!(matches!(refusal(|tx| tx.gas_limit = (1 << 24) + 1), GasCap { .. }));
    assert!(matches!(refusal(|tx| tx.input = vec![0; 128 << 10].into()), Oversized { .. }));
    assert_eq!(refusal(|tx| tx.nonce = u64::MAX), MaxNonce);
    let big_init = refusal(|tx| {
        (tx.to, tx.input, tx.gas_limit) = (TxKind::Create, vec![0; 49_153].into(), 1 << 20)
    });
    assert_eq!(big_init, InitcodeSize { bytes: 49_153 });

    let (alice, bob) = alice_and_bob();
    let of = |raw| admit(&params(), raw).unwrap_err();
    let mut idle = probe::delegate(0, bob, 0, Address::ZERO);
    idle.authorization_list.clear();
    assert_eq!(of(alice.sign(idle).raw), NoAuthorization);
    assert_eq!(of(alice.sign(TxEip4844::default()).raw), Blob);
    assert_eq!(
        of(alice
            .sign(TxLegacy { gas_price: 1 << 40, gas_limit: 99_000, ..Default::default() })
            .raw),
        Unprotected { expected: 7447 }
    );
    assert_eq!(of(Bytes::from_static(&[0x7e, 0xc0])), UnknownType(0x7e));
    assert!(matches!(of(Bytes::new()), Undecodable(_)));
}

#[test]
fn an_authorization_that_stock_clients_cannot_read_is_rejected() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let mut tx = probe::delegate(0, bob, 0, Address::ZERO);
    let good = tx.authorization_list[0].clone();
    let bad = SignedAuthorization::new_unchecked(good.inner().clone(), 64, good.r(), good.s());
    tx.authorization_list.push(bad);
    let tx = chain.send(alice.sign(tx));
    let expected = ValidationError::AuthorizationParity { index: 1, parity: 64 };
    assert_eq!(admit(&params(), tx.raw.clone()).unwrap_err(), expected);
    assert_eq!(refused(&chain.block()), [(tx.hash, Reason::InvalidTransaction)]);
}

#[test]
fn a_chain_with_no_minimum_price_still_needs_the_base_fee() {
    let free = Params { min_gas_price: 0, ..params() };
    let admit_at = |max_fee_per_gas| {
        let tx = unsigned(0, Address::ZERO.into(), 0, Vec::new());
        let tx = TxEip1559 { max_fee_per_gas, max_priority_fee_per_gas: 0, ..tx };
        admit(&free, WALLETS[0].sign(tx).raw).err()
    };
    assert_eq!([6, 7].map(admit_at), [Some(ValidationError::BelowBaseFee { max_fee: 6 }), None]);
}

/// Were there two encodings, one payment would have two hashes, and a header that nobody else accepts.
#[test]
fn mangled_bytes_are_refused_or_are_the_one_encoding_of_some_transaction() {
    let (params, (alice, bob)) = (params(), alice_and_bob());
    let legacy = TxLegacy {
        chain_id: Some(7447),
        gas_price: 1 << 40,
        gas_limit: 99_000,
        ..Default::default()
    };
    let seeds = [
        alice.sign(legacy),
        withdraw(alice, 1, LIVE),
        alice.sign(probe::delegate(0, bob, 0, bob.address)),
    ];
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..60_000 {
        let mut raw = seeds.choose(&mut rng).unwrap().raw.to_vec();
        for _ in 0..rng.random_range(1..3) {
            let at =
                if rng.random() { rng.random_range(0..4) } else { rng.random_range(0..raw.len()) };
            let byte =
                *[0, 1, 0x80, 0x81, 0xb8, 0xc0, 0xf8, rng.random()].choose(&mut rng).unwrap();
            match rng.random_range(0..4) {
                0 => raw[at] = byte,
                1 => raw.insert(at, byte),
                2 => drop(raw.remove(at)),
                _ => raw.push(byte),
            }
        }
        if let Ok(admitted) = admit(&params, raw.clone().into()) {
            assert_eq!(kestrel_protocol::tx::decode(&admitted.tx.raw).unwrap().encoded_2718(), raw);
        }
    }
}
