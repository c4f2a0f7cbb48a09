//! A newcomer looks like one more wallet of a flood, so it can be turned away. That must cost it
//! nothing, have a stated reason, and delay no payment.

use kestrel_chain::testing::{BALANCE, Then, Wallet};
use kestrel_protocol::Reason;

use crate::harness::*;
use crate::unpaid::{Flood, HEAVIEST};

/// Wallet 0 sends the heaviest call, and the last wallet pays in each block, until that call has ended.
/// `crowd` sends before each block.
fn assert_turned_away_for_free(mut flood: Flood, crowd: fn(&mut Flood)) {
    let (caller, payer) = (flood.chain.wallets[0], flood.chain.wallets.pop().unwrap());
    crowd(&mut flood);
    let call = flood.chain.send(caller.charged_for(0, HEAVIEST, Then::Stop));
    let outcome = (0..20).find_map(|nonce| {
        crowd(&mut flood);
        let payment = flood.chain.send(payer.pay(nonce, payer.address, 1));
        let block = flood.chain.block();
        assert!(included(&block).contains(&payment.hash), "payment {nonce} had to wait");
        refused(&block).into_iter().find(|(hash, _)| *hash == call.hash)
    });
    assert_eq!(outcome, Some((call.hash, Reason::DeferredTooLong)));
    assert_eq!(balance(&flood.chain.head, caller), BALANCE);
    let again = flood.chain.send(caller.pay(0, payer.address, 1));
    assert!(included(&flood.chain.block()).contains(&again.hash), "its nonce was spent");
}

#[test]
fn a_call_that_a_floods_first_wave_times_out_costs_nothing_and_delays_no_payment() {
    assert_turned_away_for_free(Flood::new(kestrel_protocol::VERSION, 21), Flood::send);
}

#[test]
fn a_call_that_paid_ones_time_out_costs_nothing_and_delays_no_payment() {
    let mut flood = Flood::new(kestrel_protocol::VERSION, 21);
    for wallet in &flood.chain.wallets.clone()[1..=20] {
        flood.chain.send(wallet.charged_for(0, HEAVIEST, Then::Stop));
    }
    assert_turned_away_for_free(flood, |_| ());
}

#[test]
fn a_price_floor_from_a_crowds_refusals_costs_nothing_and_is_passed_at_its_stated_price() {
    let wallets = Vec::from_iter((0..12).map(Wallet::new));
    let mut chain = Harness::among(wallets.clone(), |params| params.limits.sender_open = 100);
    for (index, wallet) in wallets.iter().enumerate() {
        let amounts = (0..if index == 0 { 60 } else { 50 }).map(|more| BALANCE + more);
        amounts.for_each(|amount| drop(chain.send(wallet.pay(0, wallet.address, amount))));
    }
    let (block, wallet) = (chain.block(), wallets[0]);
    let floor = block.price_floor(wallet.address).expect("the wallet with most gets a floor");
    assert_eq!(balance(&block, wallet), BALANCE);

    let usual = chain.send(wallet.pay(0, wallet.address, 1));
    assert_eq!(refused(&chain.block()), [(usual.hash, Reason::PriceFloor)]);
    let mut dearer = kestrel_chain::testing::unsigned(0, wallet.address.into(), 1, Vec::new());
    (dearer.max_fee_per_gas, dearer.max_priority_fee_per_gas) = (floor.price + 1, floor.price + 1);
    let dearer = chain.send(wallet.sign(dearer));
    assert_eq!(included(&chain.block()), [dearer.hash]);
}
