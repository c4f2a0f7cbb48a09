//! The gateway and real tokens, at the edges of what they accept.

use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256, U256, keccak256};
use alloy_sol_types::{SolCall, SolValue, sol};
use kestrel_protocol::{VERSION, deadline::accept_before_entry, gateway};
use kestrel_rules::contracts::{from_hex, gateway_code};
use rand::prelude::*;

use crate::twins::{RICH, Twins, seeds, wallet};

sol! {
    function transfer(address to, uint256 value);
    function approve(address spender, uint256 value);
    function transferFrom(address from, address to, uint256 value);
    function setPaused(bool isPaused);
    function setFrozen(address holder, bool value);
}

pub const TOKEN: Address = Address::repeat_byte(0x70);
const IMPLEMENTATION: Address = Address::repeat_byte(0x71);

macro_rules! compiled {
    ($name:literal) => {
        from_hex(include_str!(concat!("../../../../contracts/compiled/", $name, ".hex")))
    };
}

fn balance_slot(holder: Address) -> U256 {
    keccak256((holder, U256::ZERO).abi_encode()).into()
}

/// The last is behind a proxy.
const TOKENS: usize = 5;
pub const PLAIN: usize = 2;
const OPAQUE: usize = 3;

pub fn with_token(seed: u64, which: usize) -> Twins {
    let codes: [_; TOKENS] = [
        compiled!("DevToken"),
        compiled!("UnknownToken"),
        compiled!("PlainToken"),
        compiled!("OpaqueToken"),
        compiled!("ERC1967Proxy"),
    ];
    let (mut twins, proxy_slot) = (Twins::new(seed), keccak256("eip1967.proxy.implementation"));
    let mut slots = Vec::from_iter((0..6).map(|it| (balance_slot(wallet(it)), U256::from(1_000))));
    slots.push((balance_slot(wallet(6)), U256::MAX - U256::from(5)));
    slots.push((U256::from_be_bytes(proxy_slot.0) - U256::ONE, IMPLEMENTATION.into_word().into()));
    twins.set(TOKEN, U256::ZERO, &codes[which], slots);
    twins.set(IMPLEMENTATION, U256::ZERO, &compiled!("RegulatedToken"), Vec::new());
    twins
}

/// At times changes one byte, or the length.
fn damage(input: &mut Vec<u8>, rng: &mut StdRng) {
    match rng.random_range(0..24) {
        0 | 1 => *input.choose_mut(rng).unwrap() ^= 1 << rng.random_range(0..8),
        2 => input.resize(input.len() + *[0, 31, 33, 64].choose(rng).unwrap() - 32, 0),
        _ => {}
    }
}

#[test]
fn tokens_give_the_references_results() {
    for (seed, which) in seeds(3).flat_map(|seed| (0..TOKENS).map(move |which| (seed, which))) {
        let mut twins = with_token(seed, which);
        for count in 1..=1_500 {
            let [from, holder] = [8, 12].map(|among| wallet(twins.rng.random_range(0..among)));
            let all = twins.storage(TOKEN, balance_slot(from));
            let rng = &mut twins.rng;
            let to =
                *[holder, holder, holder, holder, from, TOKEN, Address::ZERO].choose(rng).unwrap();
            let amounts = [U256::ONE, U256::ONE, U256::from(9), U256::ZERO, all, all + U256::ONE];
            let value = *amounts.choose(rng).unwrap();
            let mut input = match rng.random_range(0..40) {
                0..3 => approveCall { spender: to, value: value - U256::ONE }.abi_encode(),
                3..7 => transferFromCall { from: holder, to: from, value }.abi_encode(),
                7 => setPausedCall { isPaused: rng.random_ratio(1, 6) }.abi_encode(),
                8 => setFrozenCall { holder, value: rng.random_ratio(1, 6) }.abi_encode(),
                _ => transferCall { to, value }.abi_encode(),
            };
            damage(&mut input, rng);
            let coin = U256::from(rng.random_ratio(1, 30));
            twins.send_varied(from, twins.call(TOKEN, coin, input), &[IMPLEMENTATION]);
            if count == 1_000 {
                twins.set(IMPLEMENTATION, U256::ZERO, &compiled!("DevToken"), Vec::new());
            } else if count % 250 == 0 {
                twins.end_block();
            }
        }
    }
}

fn with_gateway(seed: u64, version: u32) -> Twins {
    let mut twins = Twins::new(seed);
    let slots = vec![(gateway::RUNNING_HASH_SLOT, gateway::GENESIS_RUNNING_HASH.into())];
    twins.amend(|own, _| *own = version);
    twins.set(gateway::ADDRESS, U256::from(20), &gateway_code(version), slots);
    twins
}

#[test]
fn legs_give_the_references_results() {
    for seed in seeds(4) {
        let mut twins = with_gateway(seed, if seed % 4 == 3 { 3 } else { VERSION });
        for count in 1..=2_000 {
            let rng = &mut twins.rng;
            let (from, allocation) = (wallet(rng.random_range(0..8)), B256::repeat_byte(7));
            // IDs repeat, and others share their place in the gateway's table.
            let id =
                B256::from(U256::from(rng.random_range(0..300)) << (rng.random_range(0..2) * 8));
            let amounts = [1, 1, 2, 3, 30, 0].map(U256::from);
            let amount = *[&amounts[..], &[U256::ONE << 128]].concat().choose(rng).unwrap();
            let long = "x".repeat(*[31, 32, 33, 64, 65].choose(rng).unwrap());
            let texts = ["bank-02", "bank-03", "bank-02", "b", "", "bank\n", "Zürich", &long];
            let [recipient, text] = [(); 2].map(|()| texts.choose(rng).unwrap().to_string());
            let (value, mut input) = match rng.random_range(0..10) {
                0..4 => (U256::ZERO, gateway::claimCall { deposit: id, amount }.abi_encode()),
                4 => {
                    let call = gateway::claimForCall { deposit: id, amount, wallet: wallet(1) };
                    (U256::ZERO, call.abi_encode())
                }
                5 => {
                    let call = gateway::withdrawForCall {
                        reference_: id,
                        allocation,
                        recipient,
                        paymentReference: text,
                        beneficiary: "Ann".into(),
                    };
                    (amount, call.abi_encode())
                }
                _ => {
                    let call = gateway::withdrawCall { reference_: id, allocation, recipient };
                    (amount, call.abi_encode())
                }
            };
            damage(&mut input, rng);
            twins.send_varied(from, twins.call(gateway::ADDRESS, value, input), &[wallet(1)]);
            if count % 250 == 0 {
                twins.end_block();
            }
        }
    }
}

/// Only the first of each form of call, such as one to a new holder, runs on the EVM.
#[test]
fn everyday_transactions_need_no_evm_with_the_least_gas_an_id_or_a_time_of_acceptance() {
    const COUNT: u64 = 400;
    let amount = U256::from(2);
    for which in 0..TOKENS + 3 {
        let mut twins =
            if which < TOKENS { with_token(0, which) } else { with_gateway(0, VERSION) };
        twins.set(gateway::ADDRESS, U256::from(RICH), &gateway_code(VERSION), Vec::new());
        for count in 0..COUNT {
            let [from, to] = [0..6, 7..60].map(|among| wallet(twins.rng.random_range(among)));
            let id = keccak256(count.to_be_bytes());
            let (recipient, allocation) = ("bank-02".into(), B256::ZERO);
            let mut tx = match which.checked_sub(TOKENS) {
                None => {
                    twins.call(TOKEN, U256::ZERO, transferCall { to, value: amount }.abi_encode())
                }
                Some(0) => twins.call(to, amount, Vec::new()),
                Some(1) => {
                    let call = gateway::withdrawCall { reference_: id, allocation, recipient };
                    twins.call(gateway::ADDRESS, amount, call.abi_encode())
                }
                Some(_) => {
                    let call = gateway::claimCall { deposit: id, amount };
                    twins.call(gateway::ADDRESS, U256::ZERO, call.abi_encode())
                }
            };
            tx.access_list.0.extend((count % 2 == 0).then(|| accept_before_entry(count)));
            let payment_id = AccessListItem { address: Address::ZERO, storage_keys: vec![id] };
            tx.access_list.0.extend((count % 3 == 0).then_some(payment_id));
            tx.gas_limit = twins.least_gas(from, &tx);
            assert!(twins.send(from, tx));
        }
        twins.end_block();
        let expected =
            if which == OPAQUE { 0.0..=0.0 } else { COUNT as f64 - 12.0..=COUNT as f64 + 0.5 };
        assert!(expected.contains(&twins.without_evm), "{which}: {}", twins.without_evm);
    }
}
