//! Bugs that are still open. Each test states the promise, and is expected to fail.

use kestrel_chain::testing::{BALANCE, Wallet};

use crate::harness::*;
use crate::unpaid::{Flood, HEAVIEST, runs_behind_paid_calls};

#[test]
#[should_panic(expected = "new wallets that paid nothing starved a heavy call")]
fn a_floods_first_wave_cannot_time_out_a_call_as_heavy_as_its_own() {
    let mut flood = Flood::new(kestrel_protocol::VERSION, 20);
    flood.send();
    let wait = flood.wait_for(0, HEAVIEST);
    assert!(wait.is_some(), "new wallets that paid nothing starved a heavy call");
}

#[test]
#[should_panic(expected = "calls that paid took all the room for long ones")]
fn long_calls_that_pay_cannot_time_out_another_long_one() {
    let runs = runs_behind_paid_calls(20, 1, HEAVIEST, HEAVIEST);
    assert!(runs, "calls that paid took all the room for long ones");
}

#[test]
#[should_panic(expected = "others' refusals gave a new wallet a price floor")]
fn a_crowd_that_fills_the_room_for_tombstones_gives_no_floor_to_the_wallet_with_most() {
    let wallets = Vec::from_iter((0..12).map(Wallet::new));
    let mut chain = Harness::among(wallets.clone(), |params| params.limits.sender_open = 100);
    for (index, wallet) in wallets.iter().enumerate() {
        let amounts = (0..if index == 0 { 60 } else { 50 }).map(|more| BALANCE + more);
        amounts.for_each(|amount| drop(chain.send(wallet.pay(0, wallet.address, amount))));
    }
    let floor = chain.block().price_floor(wallets[0].address);
    assert!(floor.is_none(), "others' refusals gave a new wallet a price floor");
}
