//! Heavy transactions wait for a cut, so that payments never wait for them.

use std::sync::Arc;
use std::task::Waker;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U256};
use kestrel_chain::meter::{LARGE, SMALL, Work};
use kestrel_chain::testing::{Then, Wallet, hold_all, unsigned};
use kestrel_chain::{Block, Chain, Decoded, Mode, PendingBlock, StateView, Stop, Tx, block_work};
use kestrel_protocol::holds::{HoldEntry, HoldUpdate};
use kestrel_protocol::ledger::LedgerUpdate;
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::payout::RefFrom;
use kestrel_protocol::{Answer, Position, Reason, TxHash, gateway};

use crate::harness::*;

const MS: Work = 1_000_000;
/// Rounds of BLAKE2 that no transaction may run without being deferred.
const HEAVY: u32 = 100_000;
/// With blocks of 80 ms, this many rounds spend all that a cut allows.
const WHOLE_BUDGET: u32 = 1_500_000;
const PAYEES: Address = Address::repeat_byte(0x42);

fn among(wallets: u64, interval_ms: u64) -> Harness {
    let wallets = Vec::from_iter((0..wallets).map(Wallet::new));
    Harness::among(wallets, |params| params.block_interval_ms = interval_ms)
}

/// Commits the next block, and also returns its work.
fn block_with_work(chain: &mut Harness) -> (Arc<Block>, Work) {
    chain.cut();
    let pending = chain.build();
    let work = pending.work();
    (chain.commit(pending.seal()), work)
}

fn hashes<'a>(txs: impl IntoIterator<Item = &'a Arc<Tx>>) -> Vec<TxHash> {
    txs.into_iter().map(|tx| tx.hash).collect()
}

/// Computes through nearly all the gas allowed. Unpaid, it then makes a bad withdrawal.
fn slowest(wallet: Wallet, is_paid: bool) -> SignedTx {
    wallet.heavy(0, 16_300_000, if is_paid { Then::Stop } else { Then::Withdraw(REVOKED) })
}

fn assert_a_hundred_hold_up_no_payment(is_paid: bool) {
    let mut chain = among(101, 2_000);
    let (alice, flooders) = (chain.wallets[0], chain.wallets[1..].to_vec());
    let flood = Vec::from_iter(flooders.iter().map(|it| chain.send(slowest(*it, is_paid))));
    let payment = chain.send(alice.pay(0, PAYEES, 1));
    let (block, work) = block_with_work(&mut chain);
    assert_eq!((included(&block), refused(&block)), (vec![payment.hash], vec![]));
    assert!(work < 25 * MS, "{work} ns came before the payment");

    let payment = chain.send(alice.pay(1, PAYEES, 1));
    let (block, work) = block_with_work(&mut chain);
    let ended = [included(&block), hashes(block.refusals.iter().map(|it| &it.tx))].concat();
    let ran = ended.len() - 1;
    assert!((1..4).contains(&ran) && (250 * MS..600 * MS).contains(&work), "{ran}, {work} ns");
    assert_eq!(block.txs.last(), Some(&payment));
    assert!(flood[..ran].iter().all(|tx| ended.contains(&tx.hash)));
    assert_eq!(block.refusals.len(), if is_paid { 0 } else { ran });
}

#[test]
fn a_hundred_of_the_largest_transactions_that_pay_nothing_hold_up_no_payment() {
    assert_a_hundred_hold_up_no_payment(false);
}

#[test]
fn a_hundred_of_the_largest_transactions_that_pay_hold_up_no_payment() {
    assert_a_hundred_hold_up_no_payment(true);
}

#[test]
fn ten_thousand_wallets_get_only_the_work_that_they_bring_and_are_refused_for_free() {
    let mut chain = among(10_001, 2_000);
    let (alice, flooders) = (chain.wallets[0], chain.wallets[1..].to_vec());
    flooders.iter().for_each(|it| drop(chain.send(it.heavy(0, 16_000_000, Then::Stop))));
    let payment = chain.send(alice.pay_token(0, PAYEES, 1));
    let (block, work) = block_with_work(&mut chain);
    assert_eq!((included(&block), block.queued().count()), (vec![payment.hash], 10_000));
    assert!(work < 50 * MS + LARGE + 10_001 * (SMALL + 6_000), "{work} ns");

    (0..14).for_each(|_| chain.cut());
    let block = chain.commit(chain.build().seal());
    assert_eq!(block.refusals, [], "none has waited 30 s");
    let (ran, block) = (block.txs.len(), chain.block());
    let block = if block.refusals.is_empty() { chain.block() } else { block };
    assert!(block.refusals.iter().all(|it| it.reason == Reason::DeferredTooLong));
    assert!((9_990..=10_000 - ran).contains(&block.refusals.len()) && block.queued().count() == 0);
    assert_eq!(balance(&block, flooders[9_999]), U256::from(kestrel_chain::testing::BALANCE));
}

#[test]
fn fifty_payouts_of_four_hundred_are_all_paid_after_the_next_cut() {
    let (mut chain, (bank, _)) = (Harness::new(), alice_and_bob());
    let first = |call: u64| Address::left_padding_from(&((call + 1) << 32).to_be_bytes());
    let payouts = (0..50).map(|call| chain.send(bank.heavy(call, 0, Then::Pay(400, first(call)))));
    let payouts = Vec::from_iter(payouts);
    assert_eq!(refused(&chain.block()), []);
    let block = chain.block();
    assert_eq!((included(&block), refused(&block)), (hashes(&payouts), vec![]));
    for (call, payee) in (0..50).flat_map(|call| (0..400).map(move |payee| (call, payee))) {
        let payee = U256::from_be_slice(&first(call)[..]) + U256::from(payee);
        assert_eq!(block.account(Address::from_word(payee.into())).balance, U256::ONE);
    }
}

#[test]
fn a_senders_later_transactions_wait_with_its_deferred_one_and_keep_their_order() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let last = chain.send(alice.pay(2, bob.address, 1));
    let heavy = chain.send(alice.heavy(0, HEAVY, Then::Withdraw(LIVE)));
    let rival = chain.send(alice.pay(0, bob.address, 1));
    let second = chain.send(alice.pay(1, bob.address, 1));
    let other = chain.send(bob.pay(0, alice.address, 1));
    let pending = chain.build();
    assert!(pending.is_deferred(alice.address) && !pending.is_deferred(bob.address));
    assert_eq!((pending.nonce(alice.address), pending.first_free_nonce(alice.address)), (0, 3));
    assert_eq!(included(&chain.block()), [other.hash]);

    let block = chain.block();
    assert_eq!(included(&block), hashes([&heavy, &second, &last]));
    assert_eq!((refused(&block), block.legs.len()), (vec![(rival.hash, Reason::NonceUsed)], 1));
    let prompt = chain.send(alice.pay(3, bob.address, 1));
    assert_eq!(included(&chain.block()), [prompt.hash]);
}

#[test]
fn senders_take_turns_and_one_keeps_its_turn_until_the_budget_ends() {
    let mut chain = among(3, 80);
    let [mallory, bank, late] = chain.wallets[..] else { unreachable!() };
    let flood = (0..3).map(|nonce| chain.send(mallory.heavy(nonce, WHOLE_BUDGET, Then::Stop)));
    let flood = Vec::from_iter(flood);
    let calls =
        Vec::from_iter((0..3).map(|nonce| chain.send(bank.heavy(nonce, HEAVY / 5, Then::Stop))));
    assert_eq!(chain.block().txs, []);
    let late = chain.send(late.heavy(0, HEAVY / 5, Then::Stop));
    assert_eq!(included(&chain.block()), [flood[0].hash]);
    // Each transaction of the flood overdraws the income, and empty blocks pay that back.
    let blocks = [(); 5].map(|()| included(&chain.block()));
    let expected = hashes(calls.iter().chain([&late, &flood[1]]));
    assert_eq!(blocks, [vec![], expected, vec![], vec![], vec![flood[2].hash]]);
}

#[test]
fn one_that_has_waited_too_long_takes_its_senders_later_ones_with_it() {
    let mut chain = Harness::with(|params| (params.block_interval_ms, params.carry_ms) = (80, 800));
    let (alice, mallory) = alice_and_bob();
    // It overdraws the budget by more than the next ten cuts bring.
    chain.send(mallory.heavy(0, 8 * WHOLE_BUDGET, Then::Stop));
    let heavy = chain.send(alice.heavy(0, HEAVY, Then::Stop));
    chain.log.now_ms += 5;
    let later = chain.send(alice.pay(1, mallory.address, 1));
    chain.block();
    chain.log.outwait_queue(&chain.params);
    let expected =
        [(heavy.hash, Reason::DeferredTooLong), (later.hash, Reason::EarlierTransactionRefused)];
    let block = chain.block();
    assert_eq!((block.txs.len(), refused(&block)), (1, expected.into()));
    let again = chain.send(alice.pay(0, mallory.address, 2));
    assert_eq!(included(&chain.block()), [again.hash]);
}

#[test]
fn the_largest_transaction_runs_whatever_the_interval() {
    for interval_ms in [10, 60_000] {
        let mut chain = among(1, interval_ms);
        chain.cut();
        let largest = chain.send(slowest(chain.wallets[0], true));
        assert_eq!(chain.block().txs, []);
        assert_eq!(included(&chain.block()), [largest.hash]);
    }
}

/// Sends calls that each fit the larger allowance, until the debt is past its limit.
fn run_up_debt(chain: &mut Harness, mallory: Wallet) {
    (0..1_000).for_each(|nonce| drop(chain.send(mallory.heavy(nonce, 10_000, Then::Stop))));
    assert!(chain.build().is_deferred(mallory.address));
}

#[test]
fn no_payment_transfer_withdrawal_or_claim_is_deferred_under_a_flood() {
    let (mut chain, (alice, mallory)) = (Harness::new(), alice_and_bob());
    run_up_debt(&mut chain, mallory);
    let (id, stranger) = (B256::repeat_byte(0x11), Address::repeat_byte);
    let (bank, text) = ("x".repeat(64), "r".repeat(140));
    let claim_for =
        gateway::claimForCall { deposit: LIVE, amount: U256::ONE, wallet: stranger(0x13) };
    let to_gateway =
        |nonce, value, input| alice.sign(unsigned(nonce, gateway::ADDRESS.into(), value, input));
    let txs = [
        alice.pay(0, stranger(0x11), 1),
        alice.pay_token(1, stranger(0x12), 1),
        alice.withdraw(2, id, LIVE, &bank, 100),
        alice.claim(3, id, 100),
        to_gateway(4, 0, alloy_sol_types::SolCall::abi_encode(&claim_for)),
        to_gateway(5, 1, withdraw_for_input(&bank, &text, &text)),
        alice.pay_out(6, (RefFrom::Counter, id), &[LIVE], "bank-02", 100),
    ];
    let txs = txs.map(|tx| chain.send(tx));
    let block = chain.block();
    let own = block.txs.iter().zip(&block.receipts).filter(|(tx, _)| tx.sender == alice.address);
    let works = Vec::from_iter(own.map(|(_, it)| it.success.then_some(it.work)));
    assert!(works.iter().flatten().count() == txs.len(), "{works:?}");
    println!("{works:?}");
}

#[test]
fn large_payments_run_at_once_and_their_bytes_add_to_the_debt() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    for nonce in 0..150 {
        let tx = unsigned(nonce, PAYEES.into(), 1, vec![0; 100_000]);
        chain.send(alice.sign(TxEip1559 { gas_limit: 2_000_000, ..tx }));
    }
    let call = chain.send(bob.heavy(0, 10_000, Then::Stop));
    let block = chain.block();
    assert_eq!((block.txs.len(), Vec::from_iter(block.queued())), (150, vec![&call]));
}

#[test]
fn two_payments_that_overtake_each_other_are_not_deferred_under_a_flood() {
    for late_ms in [20, 1_000, 20_000] {
        let (mut chain, (alice, mallory)) = (Harness::new(), alice_and_bob());
        let second = chain.send(alice.pay(1, PAYEES, 1));
        (0..late_ms / 2_000).for_each(|_| drop(chain.block()));
        chain.log.now_ms += late_ms % 2_000;
        run_up_debt(&mut chain, mallory);
        let first = chain.send(alice.pay(0, PAYEES, 1));
        assert!(included(&chain.block()).ends_with(&[first.hash, second.hash]), "{late_ms} ms");
    }
}

#[test]
fn nonces_that_are_released_at_once_run_up_the_debt_and_finish_after_the_cut() {
    let mut chain = among(1, 200);
    let alice = chain.wallets[0];
    (1..3_000).for_each(|nonce| drop(chain.send(alice.pay(nonce, PAYEES, 1))));
    (0..3).for_each(|_| drop(chain.block()));
    chain.send(alice.pay(0, PAYEES, 1));
    let (block, work) = block_with_work(&mut chain);
    assert!(block.txs.len() > 500 && work < 10 * MS + 3 * SMALL, "{work} ns");
    assert_eq!(block.txs.len() + chain.block().txs.len(), 3_000);
}

#[test]
fn ten_thousand_legs_that_a_contract_makes_at_once_are_all_judged_at_once() {
    let mut chain = among(10_000, 2_000);
    for (index, wallet) in chain.wallets.clone().into_iter().enumerate() {
        let allocation = if index % 2 == 0 { LIVE } else { REVOKED };
        chain.send(wallet.pay_out(
            0,
            (RefFrom::Counter, B256::ZERO),
            &[allocation],
            "bank-02",
            100,
        ));
    }
    let block = chain.block();
    assert_eq!((block.txs.len(), denials(&block), block.queued().count()), (5_000, 5_000, 0));
}

#[test]
fn a_long_block_is_full_once_it_has_done_its_work() {
    let mut chain = Harness::with(|params| params.carry_ms = 600_000);
    // A precompile that fails is charged for all its gas, so this is heavy without being slow.
    let most = block_work(&chain.params);
    for nonce in 0..most / (250 * MS) + 4 {
        let tx = unsigned(nonce, Address::with_last_byte(0x0a).into(), 0, Vec::new());
        chain.send(chain.wallets[0].sign(TxEip1559 { gas_limit: 1 << 24, ..tx }));
        chain.cut();
    }
    let pending = chain.build();
    let work = pending.work();
    assert!(pending.is_full() && (most..most + 700 * MS).contains(&work), "{work} ns");
    assert!(chain.commit(pending.seal()).queued().count() > 0);
}

/// The work of each of `blocks` intervals, in which `flood` sends what it likes.
fn work_under(blocks: u64, mut flood: impl FnMut(&mut Harness, u64)) -> Vec<Work> {
    let mut chain = among(1, 200);
    let interval = |number| {
        flood(&mut chain, number);
        block_with_work(&mut chain).1
    };
    (0..blocks).map(interval).collect()
}

#[test]
fn a_flood_of_slow_operations_gets_about_an_eighth_of_the_time_at_any_size() {
    for (rounds, each) in [(10_000, 1_000), (HEAVY, 100), (5_000_000, 2)] {
        let works = work_under(20, |chain, number| {
            let (mallory, nonces) = (chain.wallets[0], number * each..(number + 1) * each);
            nonces.for_each(|nonce| drop(chain.send(mallory.heavy(nonce, rounds, Then::Stop))));
        });
        let brought = 20 * each * SMALL;
        let (heavy, time) = (works.iter().sum::<Work>(), 20 * 200 * MS);
        assert!((time / 10..time / 6 + brought / 4).contains(&heavy), "{rounds}: {works:?}");
    }
}

#[test]
fn work_that_pays_well_for_its_time_earns_up_to_three_eighths_of_it() {
    let works = work_under(6, |chain, number| {
        for nonce in number * 100..(number + 1) * 100 {
            chain.send(chain.wallets[0].heavy(nonce, 0, Then::Pay(400, PAYEES)));
        }
    });
    assert!(works[3..].iter().all(|it| (68 * MS..83 * MS).contains(it)), "{works:?}");
}

#[test]
fn a_long_transaction_runs_aside_and_gives_the_same_block_even_if_it_is_taken_back() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    chain.send(alice.heavy(0, WHOLE_BUDGET, Then::Withdraw(LIVE)));
    chain.send(alice.heavy(1, WHOLE_BUDGET, Then::Pay(3, chain.params.operator)));
    chain.send(bob.heavy(0, WHOLE_BUDGET, Then::Withdraw(REVOKED)));
    chain.block();
    chain.send(bob.pay(0, PAYEES, 1));
    chain.cut();
    let mut pending = chain.pending();
    let run = |pending: &mut PendingBlock| {
        let steps = Vec::from_iter(chain.log.from(pending.end()));
        pending.run_for(LARGE, &steps, steps.len(), &mut |_, it| Some(chain.answer(it)))
    };
    assert_eq!((run(&mut pending), pending.txs().len()), (Stop::Running, 0));
    while pending.txs().is_empty() {
        run(&mut pending);
    }
    assert_eq!(run(&mut pending), Stop::Running);
    pending.rewind_to_entry(0);
    while run(&mut pending) != Stop::Ended {}
    let block = pending.seal();
    assert_eq!((block.txs.len(), block.legs.len(), denials(&block)), (3, 1, 1));
    chain.commit(block);
}

#[test]
fn a_commit_does_not_wait_for_the_largest_transaction() {
    let (mut built, (alice, _)) = (Harness::new(), alice_and_bob());
    let mut chain = Chain::new(built.head.clone());
    chain.wake_when_sealed(Waker::noop().clone());
    built.send(slowest(alice, true));
    let [(first, opening), (_, next_opening)] = [(); 2].map(|()| {
        built.cut();
        let pending = built.build();
        let entries =
            pending.entries().iter().map(|(it, answer)| HoldEntry::new(it, answer.clone()));
        let holds = HoldUpdate { epoch: 0, after: built.head.holds(), entries: entries.collect() };
        (built.commit(pending.seal()), holds)
    });
    let records = built.log.steps.iter().map(crate::differential::record).collect();
    chain.on_log(Position(0), Decoded::batch(Position(0), records, Mode::Speculate));
    chain.on_holds(opening);
    while chain.branch().is_empty() {
        chain.advance().unwrap();
    }

    chain.on_holds(next_opening.clone());
    chain.advance().unwrap();
    let (commits, heartbeat) = (vec![first.proposal()], *chain.ledger());
    chain.on_ledger(LedgerUpdate { commits, holds: next_opening, heartbeat });
    chain.advance().unwrap();
    assert_eq!(chain.head().hash(), first.hash());
    assert!(chain.pending().txs().is_empty() && chain.branch().is_empty() && !chain.is_sealing());
    while chain.tip().hash() != built.head.hash() {
        chain.advance().unwrap();
    }
}

#[test]
fn a_run_pauses_between_two_deferred_transactions() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    (0..5).for_each(|nonce| drop(chain.send(alice.heavy(nonce, HEAVY, Then::Stop))));
    chain.block();
    chain.cut();
    let (mut pending, steps) = (chain.pending(), Vec::from_iter(chain.log.from(chain.head.end())));
    for done in 1..5 {
        let stop = pending.run_for(1, &steps, 2, &mut |_, question| Some(chain.answer(question)));
        assert_eq!((stop, pending.txs().len()), (Stop::Paused, done));
    }
    chain.fill(&mut pending);
    assert_same(&pending.seal(), &chain.build().seal());
}

/// Every outcome in order, when each block spans `cuts` intervals.
fn order_with(chain: &Harness, cuts: u64) -> Vec<TxHash> {
    let (mut head, mut order) = (chain.head.clone(), Vec::new());
    loop {
        let mut pending = PendingBlock::new(head);
        let stop = chain.run(&mut pending, usize::MAX, |_, question| {
            match hold_all(&chain.params, question) {
                Answer::End { end_ms, amendment } => Some(Answer::End {
                    end_ms: end_ms + (cuts - 1) * chain.params.block_interval_ms,
                    amendment,
                }),
                _ => Some(chain.answer(question)),
            }
        });
        order.extend(hashes(pending.txs().iter()));
        if stop != Stop::Ended {
            return order;
        }
        head = pending.seal().into();
    }
}

#[test]
fn where_blocks_end_changes_no_order() {
    let mut chain = among(4, 40);
    for nonce in 0..12 {
        for (index, wallet) in chain.wallets.clone().into_iter().enumerate() {
            let rounds = [0, 8_000, HEAVY, 3 * HEAVY][(index + nonce as usize / 3) % 4];
            chain.send(wallet.heavy(nonce, rounds, Then::Stop));
        }
        (0..nonce % 2).for_each(|_| chain.cut());
    }
    (0..40).for_each(|_| chain.cut());
    let order = order_with(&chain, 1);
    assert_eq!(order.len(), 48);
    assert_ne!(order, hashes(chain.log.steps.iter().filter_map(|step| step.tx())));
    [2, 3, 50].into_iter().for_each(|cuts| assert_eq!(order_with(&chain, cuts), order));
}
