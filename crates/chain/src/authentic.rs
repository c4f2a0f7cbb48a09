//! Checks the hashes and senders of many of the chain's transactions at once.

use alloy_primitives::B512;
use kestrel_protocol::authentic::{self, Logged};

use crate::Tx;

/// As [`authentic::is_each_signed`]. Each transaction comes with its logged key.
pub fn is_each_signed(txs: &[(&Tx, B512)]) -> Vec<bool> {
    let logged =
        txs.iter().map(|(tx, key)| Logged { hash: tx.hash, sender: tx.sender, key, raw: &tx.raw });
    authentic::is_each_signed(&Vec::from_iter(logged))
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, keccak256};
    use kestrel_crypto::fewest_claims;
    use kestrel_protocol::{Position, log::SignedTx};

    use super::*;
    use crate::testing::Wallet;

    #[test]
    fn only_a_false_hash_or_sender_is_unsigned_however_many_are_checked() {
        let pay = |index| Wallet::new(index as u64).pay(0, Address::ZERO, 1);
        for count in [8, fewest_claims(), 3 * fewest_claims()] {
            let unsigned_after = |change: &dyn Fn(&mut SignedTx)| {
                let mut all = Vec::from_iter((0..count).map(pay));
                change(&mut all[7]);
                let txs = Vec::from_iter(all.iter().map(|it| Tx::new(Position(0), 0, it.clone())));
                let is_forged = txs.iter().any(|tx| !tx.is_authentic());
                assert_eq!(authentic::is_any_forged(&all), is_forged);
                let keys = all.iter().map(|it| it.key);
                let signed = is_each_signed(&Vec::from_iter(txs.iter().zip(keys)));
                Vec::from_iter((0..count).filter(|at| !signed[*at]))
            };
            let other = pay(count);
            assert_eq!(unsigned_after(&|tx| (tx.sender, tx.key) = (other.sender, other.key)), [7]);
            assert_eq!(unsigned_after(&|tx| tx.sender = other.sender), [7]);
            assert_eq!(unsigned_after(&|tx| tx.hash = other.hash), [7]);
            assert!(unsigned_after(&|tx| tx.key = other.key).is_empty());
            let unreadable = |tx: &mut SignedTx| (tx.raw, tx.hash) = ([1].into(), keccak256([1]));
            assert_eq!(unsigned_after(&unreadable), [7]);
            assert!(unsigned_after(&|_| ()).is_empty());
        }
    }
}
