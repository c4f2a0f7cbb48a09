//! Plans that are made long before their turn.

use alloy_primitives::{Address, U256};
use alloy_sol_types::SolCall;
use rand::prelude::*;

use crate::contracts::{PLAIN, TOKEN, transferCall, with_token};
use crate::twins::{PRICE, RICH, Twins, seeds, wallet};

const COUNT: u64 = 600;

fn hop(index: u64) -> Address {
    Address::left_padding_from(&(1 << 40 | index).to_be_bytes())
}

/// The first block teaches the paths, and in the second each transaction must be served by its plan.
fn assert_planned(mut twins: Twins, mut send: impl FnMut(&mut Twins, u64) -> bool) {
    for round in 0..2 {
        twins.unplanned = 0;
        assert!((0..COUNT).all(|index| send(&mut twins, round * COUNT + index)));
        twins.end_block();
    }
    assert_eq!(twins.unplanned, 0);
}

#[test]
fn coin_that_is_spent_as_it_arrives_keeps_its_plans() {
    assert_planned(Twins::new(0), |twins, index| {
        let from = if index == 0 { wallet(0) } else { hop(index) };
        let value = U256::from(RICH / 2 - u128::from(index) * 500_000 * PRICE);
        twins.send(from, twins.call(hop(index + 1), value, Vec::new()))
    });
}

#[test]
fn tokens_that_are_spent_as_they_arrive_keep_their_plans() {
    let mut twins = with_token(0, PLAIN);
    for index in 1..=2 * COUNT {
        twins.send(wallet(7), twins.call(hop(index), U256::from(RICH >> 20), Vec::new()));
    }
    assert_planned(twins, |twins, index| {
        let from = if index == 0 { wallet(0) } else { hop(index) };
        let input = transferCall { to: hop(index + 1), value: U256::from(1_000) }.abi_encode();
        twins.send(from, twins.call(TOKEN, U256::ZERO, input))
    });
}

#[test]
fn a_busy_account_that_is_emptied_and_filled_keeps_its_plans() {
    let mut held = 0;
    assert_planned(with_token(0, PLAIN), |twins, _| {
        let (busy, other) = (wallet(7), wallet(twins.rng.random_range(0..6)));
        let (from, to) = if held > 0 && twins.rng.random() { (busy, other) } else { (other, busy) };
        held += if to == busy { 1 } else { -1 };
        let input = transferCall { to, value: U256::ONE }.abi_encode();
        twins.send(from, twins.call(TOKEN, U256::ZERO, input))
    });
}

/// Each contract takes one of two ways by its first slot, which every call flips. The ways differ in one
/// thing that a plan holds, so neither may stand in for the other.
#[test]
fn paths_that_part_on_the_state_share_a_plan_only_if_nothing_else_differs() {
    // This jumps nowhere, and makes a path guard that neither word of the input is zero.
    const READS_BOTH: &str = "600435 15 5f 57 602435 15 5f 57";
    let ways = [
        // A log's topic.
        ["6001 5f 5f a1".to_string(), "6002 5f 5f a1".to_string()],
        // The slot that is counted up.
        ["600154 6001 01 600155".to_string(), "600254 6001 01 600255".to_string()],
        // A guard on the input, which only one of them has.
        ["600435 6014 10 58 6006 01 57 fe 5b".to_string(), String::new()],
        // The word that is stored.
        [format!("{READS_BOTH} 600435 600155"), format!("{READS_BOTH} 602435 600155")],
        // The contract whose code is checked.
        [format!("73{:x} 3b 50", hop(1)), format!("73{:x} 3b 50", hop(2))],
    ];
    for (seed, (number, ways)) in
        seeds(2).flat_map(|seed| (0..).zip(&ways).map(move |it| (seed, it)))
    {
        let [first, second] = ways.each_ref().map(|it| it.replace(' ', ""));
        // It stores 3 less the slot's 1 or 2, and takes the second way for 2.
        let code =
            format!("5f54806003035f5560021460{:02x}57{first}005b{second}00", 15 + first.len() / 2);
        let (mut twins, contract) = (Twins::new(seed), hop(100 + number));
        let slots = [0, 1, 2].map(|slot| (U256::from(slot), U256::ONE)).to_vec();
        twins.set(contract, U256::ZERO, &alloy_primitives::hex::decode(code).unwrap(), slots);
        for round in 0..4 {
            twins.set(hop(1), U256::ZERO, &[0], Vec::new());
            twins.set(hop(2), U256::ZERO, &vec![0; 1 + round / 3 * 40_000], Vec::new());
            for _ in 0..60 {
                let words = [(); 2].map(|()| U256::from(twins.rng.random_range(1..40)));
                let input =
                    [&[9; 4], words.map(|it| it.to_be_bytes::<32>()).as_flattened()].concat();
                let from = wallet(twins.rng.random_range(0..8));
                assert!(twins.send(from, twins.call(contract, U256::ZERO, input)) || number == 2);
            }
        }
        twins.end_block();
    }
}
