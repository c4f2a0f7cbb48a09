use std::collections::VecDeque;

use kestrel_rpc_types::limits::QUOTA_UNIT_BYTES;

use super::*;

const QUOTA: u32 = 65_536;
const INTERVAL: Duration = Duration::from_secs(2);
/// A block is final this many intervals after it is sealed.
const PROOF_BLOCKS: usize = 8;
const BLOCKS_PER_DAY: usize = 43_200;
/// What the log stores for a transaction beside its bytes.
const RECORD_BYTES: u64 = 200;

/// A chain that only counts. Each transaction's fate is given when it is sent.
struct Chain {
    backoff: Backoff,
    now: Instant,
    wallets: Vec<Wallet>,
    /// The blocks that are not final, the pending one last: each wallet, its units and whether it pays.
    blocks: VecDeque<Vec<(usize, u32, bool)>>,
    unpaid_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Wallet {
    sealed_nonce: u64,
    open: u32,
}

fn address(wallet: usize) -> Address {
    Address::left_padding_from(&wallet.to_be_bytes())
}

impl Chain {
    fn new(wallets: usize) -> Self {
        let (now, wallets) = (Instant::now(), vec![Wallet::default(); wallets]);
        Self {
            backoff: Backoff::new(now),
            now,
            wallets,
            blocks: [Vec::new()].into(),
            unpaid_bytes: 0,
        }
    }

    fn offer(&mut self, wallet: usize, units: u32, pays: bool, must_pay: bool) -> bool {
        let Wallet { sealed_nonce, open } = self.wallets[wallet];
        let tx = Applicant { sender: address(wallet), units, sealed_nonce, must_pay };
        let is_let_in = open < QUOTA && self.backoff.let_in(&tx, QUOTA, || open).is_some();
        if is_let_in {
            self.wallets[wallet].open += units;
            self.blocks.back_mut().unwrap().push((wallet, units, pays));
            let bytes = u64::from(units) * QUOTA_UNIT_BYTES as u64 + RECORD_BYTES;
            self.unpaid_bytes += if pays { 0 } else { bytes };
        }
        is_let_in
    }

    /// Sends until one is turned away, and returns how many were not.
    fn send(&mut self, wallet: usize, count: usize, units: u32, pays: bool) -> usize {
        (0..count).take_while(|_| self.offer(wallet, units, pays, false)).count()
    }

    fn watch(&self) {
        let at_risk = self.blocks.iter().flatten().filter(|tx| !tx.2).map(|tx| u64::from(tx.1));
        self.backoff.watch(at_risk.sum());
    }

    fn seal(&mut self) {
        for (wallet, _, pays) in self.blocks.back().unwrap() {
            self.wallets[*wallet].sealed_nonce += u64::from(*pays);
        }
        self.blocks.push_back(Vec::new());
        self.now += INTERVAL;
        if self.blocks.len() > PROOF_BLOCKS {
            let block = self.blocks.pop_front().unwrap();
            let paid = block.iter().filter(|tx| tx.2).map(|tx| address(tx.0));
            let refused = block.iter().filter(|tx| !tx.2);
            let refused = refused.map(|tx| (address(tx.0), tx.1, self.wallets[tx.0].sealed_nonce));
            self.backoff.settle(paid, refused, self.now);
            block.iter().for_each(|(wallet, units, _)| self.wallets[*wallet].open -= units);
        }
        self.watch();
    }

    /// The wallets take turns to send all that they may, some in each block.
    fn flood(&mut self, wallets: usize, units: u32, blocks: usize) {
        let mut turns = (0..wallets).cycle();
        for _ in 0..blocks {
            for wallet in turns.by_ref().take(wallets.min(10)) {
                if self.send(wallet, usize::MAX, units, false) > 0 {
                    self.watch();
                }
            }
            self.seal();
        }
    }

    fn finalize(&mut self) {
        (0..PROOF_BLOCKS).for_each(|_| self.seal());
    }
}

#[test]
fn one_wallet_that_pays_nothing_stores_under_100_mb_a_day_at_any_size() {
    for units in [1, 2, 256] {
        let mut chain = Chain::new(1);
        chain.flood(1, units, BLOCKS_PER_DAY);
        println!("{units} units: {} bytes", chain.unpaid_bytes);
        assert!((50_000_000..100_000_000).contains(&chain.unpaid_bytes));
    }
}

#[test]
fn ten_thousand_wallets_gain_one_small_allowance_each_and_then_nothing() {
    for units in [1, 64, 256] {
        let mut chain = Chain::new(10_000);
        chain.flood(10_000, units, BLOCKS_PER_DAY);
        let first_day = std::mem::take(&mut chain.unpaid_bytes);
        chain.flood(10_000, units, BLOCKS_PER_DAY);
        println!("{units} units: {first_day} bytes, then {}", chain.unpaid_bytes);
        assert!(first_day < 750_000_000 && chain.unpaid_bytes < 100_000_000);
    }
}

#[test]
fn a_payroll_can_be_refused_whole_twice_and_still_be_paid_at_once() {
    let mut chain = Chain::new(1);
    for _month in 0..12 {
        for pays in [false, false, true] {
            assert_eq!(chain.send(0, 20_000, 1, pays), 20_000);
        }
        chain.finalize();
    }
}

#[test]
fn a_payout_wallet_whose_bad_legs_refuse_its_later_payments_is_not_caught_even_in_a_flood() {
    let mut chain = Chain::new(101);
    for block in 0..2_000 {
        // Each of the block's two bad legs takes a whole second's payments with it.
        for pays in [false, true, false, true] {
            assert_eq!(chain.send(100, 100, 1, pays), 100);
        }
        chain.flood(if block > 10 { 100 } else { 0 }, 256, 1);
    }
    assert!(chain.backoff.is_crowded.load(Relaxed));
}

#[test]
fn a_sender_that_is_caught_pays_its_way_back_in_a_few_blocks() {
    let mut chain = Chain::new(100);
    chain.flood(100, 1, 20);
    assert_eq!(chain.send(0, 1, 1, true), 0);
    assert!(chain.offer(0, 1, true, true));
    let sent = (0..5).map(|_| {
        chain.seal();
        chain.send(0, 20_000, 1, true)
    });
    assert_eq!(sent.last(), Some(20_000));
}

#[test]
fn what_is_on_its_way_to_the_log_counts_too() {
    let backoff = Backoff::new(Instant::now());
    let tx = Applicant { sender: address(0), units: 256, sealed_nonce: 0, must_pay: false };
    let on_their_way: Vec<_> = std::iter::from_fn(|| backoff.let_in(&tx, QUOTA, || 0)).collect();
    assert_eq!(on_their_way.len(), 257);
    drop(on_their_way);
    assert!(backoff.let_in.lock().is_empty());
}
