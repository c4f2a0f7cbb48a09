//! Each wallet's lowest unused nonce, as far as the wallet knows.

use std::collections::BTreeSet;

use alloy_primitives::map::HashMap;

use crate::history::{TxId, WalletId};

#[derive(Clone, Copy)]
struct Wallet {
    /// No transaction has had this nonce, or a higher one.
    fresh: u64,
    /// Every lower nonce is finalized.
    finalized: u64,
}

pub struct Nonces {
    wallets: Vec<Wallet>,
    /// Nonces below `fresh` whose transaction was refused. No set is empty.
    vacant: HashMap<WalletId, BTreeSet<u64>>,
    /// The latest transaction with a nonce that was once vacant, until the nonce is finalized.
    retaken: HashMap<(WalletId, u64), TxId>,
}

impl Nonces {
    pub fn new(opening: &[u64]) -> Self {
        let wallets = opening.iter().map(|&next| Wallet { fresh: next, finalized: next }).collect();
        Self { wallets, vacant: HashMap::default(), retaken: HashMap::default() }
    }

    pub fn prefetch(&self, wallet: WalletId) {
        kestrel_crypto::prefetch(&self.wallets[wallet as usize]);
    }

    pub fn take(&mut self, wallet: WalletId, tx: TxId) -> u64 {
        if let Some(&nonce) = self.vacant.get(&wallet).and_then(BTreeSet::first) {
            self.fill(wallet, nonce);
            self.retaken.insert((wallet, nonce), tx);
            return nonce;
        }
        let fresh = &mut self.wallets[wallet as usize].fresh;
        std::mem::replace(fresh, *fresh + 1)
    }

    /// The transaction that last took this nonce, if it is not the first to.
    pub fn retaken_by(&self, wallet: WalletId, nonce: u64) -> Option<TxId> {
        self.retaken.get(&(wallet, nonce)).copied()
    }

    pub fn vacate(&mut self, wallet: WalletId, nonce: u64) {
        if nonce >= self.wallets[wallet as usize].finalized {
            self.vacant.entry(wallet).or_default().insert(nonce);
        }
    }

    /// A transaction may be finalized after its wallet gave up on it, so the nonce may be vacant.
    pub fn finalize(&mut self, wallet: WalletId, nonce: u64) {
        self.wallets[wallet as usize].finalized = nonce + 1;
        self.fill(wallet, nonce);
        self.retaken.remove(&(wallet, nonce));
    }

    /// A nonce that was given up has been taken after all.
    pub fn fill(&mut self, wallet: WalletId, nonce: u64) {
        if self.vacant.get_mut(&wallet).is_some_and(|gaps| gaps.remove(&nonce) && gaps.is_empty()) {
            self.vacant.remove(&wallet);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wallet_fills_its_gaps_and_skips_nonces_still_in_flight() {
        let mut nonces = Nonces::new(&[0, 5]);
        assert_eq!([0, 1, 2, 3].map(|tx| nonces.take(1, tx)), [5, 6, 7, 8]);
        nonces.vacate(1, 7);
        nonces.vacate(1, 5);
        assert_eq!(nonces.take(0, 4), 0);
        assert_eq!([5, 6, 7].map(|tx| nonces.take(1, tx)), [5, 7, 9]);
        assert_eq!(nonces.retaken_by(1, 7), Some(6));
    }

    #[test]
    fn a_finalized_nonce_is_never_taken_again() {
        let mut nonces = Nonces::new(&[0]);
        nonces.take(0, 0);
        nonces.vacate(0, 0);
        nonces.finalize(0, 0);
        nonces.vacate(0, 0);
        assert_eq!(nonces.take(0, 1), 1);
    }
}
