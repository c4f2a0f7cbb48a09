//! What other wallets, above all those that pay nothing, can do to a wallet: to its heavy calls,
//! and to its tombstones.

use kestrel_chain::testing::{BALANCE, Then, Wallet};
use kestrel_chain::{Block, Stop, meter::LARGE};
use kestrel_protocol::{Reason, TxHash};

use crate::harness::*;

#[test]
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

/// Wallet 0 is honest. Each of the others always has a call waiting that will be refused.
pub struct Flood {
    pub chain: Harness,
    sent: u64,
}

/// A precompile that fails is charged for all its gas, so this much is heavy without being slow.
pub const HEAVIEST: u64 = 16_000_000;

impl Flood {
    pub fn new(version: u32, flooders: u64) -> Self {
        let wallets = Vec::from_iter((0..=flooders).map(Wallet::new));
        Self { chain: Harness::under(version, wallets, |_| {}), sent: 0 }
    }

    pub fn send(&mut self) {
        for flooder in self.chain.wallets.clone().into_iter().skip(1) {
            if self.chain.head.queued().all(|tx| tx.sender != flooder.address) {
                self.sent += 1;
                self.chain.send(flooder.charged_for(
                    0,
                    HEAVIEST + self.sent,
                    Then::Withdraw(REVOKED),
                ));
            }
        }
    }

    /// How many blocks pass until the honest wallet's call with this much gas runs, if it does.
    pub fn wait_for(&mut self, nonce: u64, gas: u64) -> Option<usize> {
        let call = self.chain.send(self.chain.wallets[0].charged_for(nonce, gas, Then::Stop));
        (1..20).find(|_| {
            self.send();
            included(&self.chain.block()).contains(&call.hash)
        })
    }
}

#[test]
fn new_wallets_cannot_time_out_the_heaviest_call_of_a_wallet_that_has_paid() {
    for flooders in [20, 200] {
        let waits = [6, kestrel_protocol::VERSION].map(|version| {
            let mut flood = Flood::new(version, flooders);
            let honest = flood.chain.wallets[0];
            flood.chain.send(honest.pay(0, honest.address, 1));
            flood.send();
            flood.wait_for(1, HEAVIEST)
        });
        assert!(matches!(waits, [None, Some(..10)]), "{flooders} flooders: {waits:?}");
    }
}

#[test]
fn wallets_that_have_paid_cannot_time_out_the_heaviest_call_of_a_new_one() {
    let mut flood = Flood::new(kestrel_protocol::VERSION, 20);
    for wallet in &flood.chain.wallets.clone()[1..] {
        flood.chain.send(wallet.pay(0, wallet.address, 1));
        flood.chain.send(wallet.charged_for(1, HEAVIEST, Then::Stop));
    }
    let call = flood.chain.send(flood.chain.wallets[0].charged_for(0, HEAVIEST, Then::Stop));
    assert!((0..10).any(|_| included(&flood.chain.block()).contains(&call.hash)));
}

#[test]
fn a_shorter_call_gets_past_the_first_wave_of_a_flood() {
    for (flooders, gas) in [(200, HEAVIEST / 200), (20, HEAVIEST / 20)] {
        let waits = [2, 3].map(|version| {
            let mut flood = Flood::new(version, flooders);
            flood.send();
            flood.wait_for(0, gas)
        });
        assert!(matches!(waits, [None, Some(_)]), "{flooders} wallets: {waits:?}");
    }
}

#[test]
fn once_a_flood_has_been_refused_even_the_heaviest_calls_go_before_it() {
    let mut flood = Flood::new(3, 20);
    for _ in 0..80 {
        flood.send();
        flood.chain.block();
    }
    for nonce in 0..5 {
        let blocks = flood.wait_for(nonce, HEAVIEST);
        assert!(blocks.is_some_and(|it| it <= 6), "{blocks:?}");
    }
}

#[test]
fn short_calls_that_fill_every_cut_do_not_starve_a_long_one() {
    let mut flood = Flood::new(3, 4);
    let chain = &mut flood.chain;
    let long = chain.send(chain.wallets[0].charged_for(0, HEAVIEST, Then::Stop));
    for (wallet, nonce) in
        chain.wallets.clone()[1..].iter().flat_map(|it| (0..500).map(move |nonce| (it, nonce)))
    {
        chain.send(wallet.charged_for(nonce, HEAVIEST / 200, Then::Stop));
    }
    assert!((0..8).any(|_| included(&chain.block()).contains(&long.hash)));
    assert!(chain.head.queued().count() > 1_000);
}

/// Whether a call with this much gas runs, behind `wallets` that each pay for `calls` of `their_gas`.
fn runs_behind_paid_calls(wallets: u64, calls: u64, their_gas: u64, gas: u64) -> bool {
    let mut chain = Flood::new(3, wallets).chain;
    for wallet in chain.wallets.clone().iter().skip(1) {
        (0..calls).for_each(|it| drop(chain.send(wallet.charged_for(it, their_gas, Then::Stop))));
    }
    let call = chain.send(chain.wallets[0].charged_for(0, gas, Then::Stop));
    (0..20).any(|_| included(&chain.block()).contains(&call.hash))
}

#[test]
fn long_calls_that_pay_cannot_time_out_a_shorter_one() {
    let (short, longer) = (HEAVIEST / 200, HEAVIEST / 20);
    for (wallets, their_gas, gas) in [
        (20, HEAVIEST, longer),
        (200, HEAVIEST, short),
        (200, 1_400_000, short),
        (200, longer, short),
    ] {
        assert!(runs_behind_paid_calls(wallets, 1, their_gas, gas), "{wallets} of {their_gas}");
    }
}

#[test]
fn wallets_that_pay_for_many_short_calls_cannot_time_out_anothers() {
    assert!(runs_behind_paid_calls(20, 120, HEAVIEST / 200, HEAVIEST / 200));
}

#[test]
fn tries_that_were_saved_up_give_no_cut_more_than_the_highest_income() {
    let mut chain = Flood::new(3, 40).chain;
    let wallets = chain.wallets.clone();
    for then in [Then::Withdraw(REVOKED), Then::Stop] {
        wallets.iter().for_each(|it| drop(chain.send(it.charged_for(0, 1_300_000, then))));
        let most = (0..20).map(|_| chain.block().txs.len()).max().unwrap();
        // Each takes over 40 ms, and is refunded about as much. The last may overdraw.
        assert!(most <= 750 / 45 + 1, "{most} calls in one block");
    }
    assert_eq!(chain.head.queued().count(), 0);
}

#[test]
fn a_burst_of_calls_that_pay_runs_as_in_version_2_even_after_a_refusal() {
    // Each is just too long for a short try, and together they take most of the longest wait.
    for (calls, gas) in [(60, 1_400_000), (700, 140_000)] {
        let blocks = [2, 3].map(|version| {
            let mut chain = Flood::new(version, calls).chain;
            chain.send(chain.wallets[0].charged_for(0, 140_000, Then::Withdraw(REVOKED)));
            for wallet in chain.wallets.clone().iter().skip(1) {
                chain.send(wallet.charged_for(0, gas, Then::Stop));
            }
            let mut ran = 0;
            (0..20).find(|_| {
                ran += chain.block().txs.len() as u64;
                ran == calls
            })
        });
        assert!(blocks[0].is_some() && blocks[0] == blocks[1], "{calls} calls: {blocks:?}");
    }
}

/// How many calls of a burst run before the rest time out, and the work that the burst takes.
fn outcome_of_burst(version: u32, calls: u64, gas: u64) -> (usize, u64) {
    let mut chain = Flood::new(version, calls).chain;
    for wallet in chain.wallets.clone().iter().skip(1) {
        chain.send(wallet.charged_for(0, gas, Then::Stop));
    }
    let ran = (0..20).map(|_| chain.block().txs.len()).sum();
    assert!(ran < calls as usize && chain.head.queued().count() == 0);
    (ran, chain.head.heavy_work())
}

#[test]
fn a_burst_that_cannot_all_run_in_time_runs_as_many_calls_as_in_version_2() {
    for (calls, gas) in [(500, 320_000), (300, 640_000), (60, 3_200_000), (30, HEAVIEST)] {
        let [old, new] = [2, 3].map(|version| outcome_of_burst(version, calls, gas).0);
        assert!(new >= old, "{new} of {calls} calls ran, against {old}");
    }
}

#[test]
fn refunds_at_most_about_double_the_work_of_a_burst() {
    for (calls, gas) in [(1_500, 140_000), (150, 1_250_000), (300, 3_200_000), (100, HEAVIEST)] {
        let [old, new] = [2, 3].map(|version| outcome_of_burst(version, calls, gas).1);
        assert!(new <= old * 21 / 10, "{calls} calls took {new} ns, against {old}");
    }
}

#[test]
fn tries_give_the_same_blocks_aside_after_a_rewind_and_from_a_checkpoint() {
    let wallets = Vec::from_iter((0..8).map(Wallet::new));
    let mut chain = Harness::among(wallets.clone(), |params| params.block_interval_ms = 400);
    let mut open = Vec::<TxHash>::new();
    for (index, wallet) in wallets.iter().enumerate() {
        let then = if index < 4 { Then::Withdraw(REVOKED) } else { Then::Stop };
        let gas = HEAVIEST / [1, 5, 20, 200][index % 4];
        open.extend([0, 1].map(|nonce| chain.send(wallet.charged_for(nonce, gas, then)).hash));
    }
    for _ in 0..75 {
        chain.cut();
        let expected = chain.build().seal();
        let stored = postcard::to_stdvec(&chain.head.checkpoint()).unwrap();
        let (read, state) = (postcard::from_bytes(&stored).unwrap(), chain.head.state.clone());
        chain.head = Block::from_checkpoint(&chain.params, read, state).unwrap().into();
        let mut pending = chain.build();
        pending.rewind_to_entry(0);
        loop {
            let steps = Vec::from_iter(chain.log.from(pending.end()));
            let mut answers = |_, question: &_| Some(chain.answer(question));
            if pending.run_for(LARGE, &steps, steps.len(), &mut answers) == Stop::Ended {
                break;
            }
        }
        assert_same(&pending.seal(), &expected);
        let block = chain.commit(expected);
        assert!(block.refusals.iter().all(|it| it.reason != Reason::DeferredTooLong));
        open.retain(|hash| !included(&block).contains(hash));
    }
    assert_eq!((open.len(), chain.head.queued().count()), (8, 0));
}

/// Has `count` of a wallet's transactions at `nonce` refused.
fn refuse(chain: &mut Harness, wallet: Wallet, nonce: u64, count: u128) {
    (0..count).for_each(|more| drop(chain.send(wallet.pay(nonce, wallet.address, BALANCE + more))));
}

#[test]
fn a_flood_pushes_out_its_own_tombstones_whether_it_comes_before_or_after() {
    for turn in [0, 5, 10] {
        let mut wallets = Vec::from_iter((0..12).map(Wallet::new));
        let mut chain = Harness::among(wallets.clone(), |params| params.limits.sender_open = 100);
        let (bank, new) = (wallets.remove(0), wallets[turn]);
        (0..12).for_each(|nonce| drop(chain.send(bank.pay(nonce, bank.address, 0))));
        refuse(&mut chain, bank, 12, 100);
        wallets.iter().for_each(|it| {
            refuse(&mut chain, *it, 0, if it.address == new.address { 40 } else { 100 })
        });
        let block = chain.block();
        assert_eq!([bank, new].map(|it| block.price_floor(it.address)), [None, None]);
        assert_eq!(block.tombstone_count(), 4 * 100 + 11 * 8 + 100);
        let is_guarded = |tx| block.is_tombstoned(tx) || block.price_floor(tx.sender).is_some();
        assert!(block.refusals.iter().all(|it| is_guarded(&it.tx)));
    }
}
