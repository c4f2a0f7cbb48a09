//! Each wallet's lowest unused nonce, as far as the wallet knows.

use std::collections::{BTreeMap, BTreeSet};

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
    /// Nonces below `fresh` whose transaction was refused.
    vacant: BTreeSet<(WalletId, u64)>,
    /// The latest transaction with a nonce that was once vacant, until the nonce is finalized.
    retaken: BTreeMap<(WalletId, u64), TxId>,
}

impl Nonces {
    pub fn new(opening: &[u64]) -> Self {
        let wallets = opening.iter().map(|&next| Wallet { fresh: next, finalized: next }).collect();
        Self { wallets, vacant: BTreeSet::new(), retaken: BTreeMap::new() }
    }

    pub fn take(&mut self, wallet: WalletId, tx: TxId) -> u64 {
        if let Some(&slot) = self.vacant.range((wallet, 0)..=(wallet, u64::MAX)).next() {
            self.vacant.remove(&slot);
            self.retaken.insert(slot, tx);
            return slot.1;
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
            self.vacant.insert((wallet, nonce));
        }
    }

    /// A transaction may be finalized after its wallet gave up on it, so the nonce may be vacant.
    pub fn finalize(&mut self, wallet: WalletId, nonce: u64) {
        self.wallets[wallet as usize].finalized = nonce + 1;
        self.vacant.remove(&(wallet, nonce));
        self.retaken.remove(&(wallet, nonce));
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
