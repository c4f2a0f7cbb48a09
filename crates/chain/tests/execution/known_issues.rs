//! Bugs that are still open. Each test states the promise, and is expected to fail.

use kestrel_chain::testing::{BALANCE, Then, Wallet};
use kestrel_protocol::Reason;

use crate::harness::*;

#[test]
#[should_panic(expected = "wallets that paid nothing starved a heavy call")]
fn wallets_that_pay_nothing_cannot_make_a_heavy_call_time_out() {
    let wallets = Vec::from_iter((0..21).map(Wallet::new));
    // A tenth of the usual times, and of the heaviest transaction.
    let mut chain = Harness::among(wallets.clone(), |params| {
        (params.block_interval_ms, params.carry_ms) = (200, 3_000);
    });
    let mut rounds = 1_630_000;
    let mut flood = |chain: &mut Harness| {
        rounds += 1;
        for flooder in &wallets[1..] {
            chain.send(flooder.heavy(0, rounds, Then::Withdraw(REVOKED)));
        }
        refused(&chain.block())
    };
    flood(&mut chain);
    let honest = chain.send(wallets[0].heavy(0, 100_000, Then::Stop));
    let refusals = Vec::from_iter((0..20).flat_map(|_| flood(&mut chain)));
    let is_starved = refusals.contains(&(honest.hash, Reason::DeferredTooLong));
    assert!(!is_starved, "wallets that paid nothing starved a heavy call");
}

#[test]
#[should_panic(expected = "others' refusals gave a new wallet a price floor")]
fn a_flood_of_refusals_gives_no_other_wallet_a_price_floor() {
    let wallets = Vec::from_iter((0..6).map(Wallet::new));
    let mut chain = Harness::among(wallets.clone(), |params| params.limits.sender_open = 100);
    let refuse = |chain: &mut Harness, wallet: Wallet, count| {
        (0..count).for_each(|more| drop(chain.send(wallet.pay(0, wallet.address, BALANCE + more))));
    };
    wallets[1..].iter().for_each(|flooder| refuse(&mut chain, *flooder, 100));
    refuse(&mut chain, wallets[0], 10);
    let floor = chain.block().price_floor(wallets[0].address);
    assert!(floor.is_none(), "others' refusals gave a new wallet a price floor");
}
