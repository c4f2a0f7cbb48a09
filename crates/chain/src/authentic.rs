//! Checks the hashes and senders of many of the log's transactions at once.

use alloy_primitives::{Address, B512};
use kestrel_crypto::{Claim, Messages, are_all_true, fewest_claims, keccak_each, prefetch_start};
use kestrel_protocol::TxHash;
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::tx::decode;

use crate::Tx;
use crate::admit::{encode_for_signing, signers};

/// Transactions that are decoded and hashed together.
const READ_AT_ONCE: usize = 256;

/// What the log says of one transaction.
struct Logged<'a> {
    hash: TxHash,
    sender: Address,
    key: &'a B512,
    raw: &'a [u8],
}

/// True only if every transaction's logged hash and sender are those of its bytes. False says
/// nothing about any one of them: the logged key is only a hint, so the caller recovers each sender.
pub fn are_all_authentic<'a>(txs: impl Iterator<Item = &'a SignedTx>) -> bool {
    let logged =
        |tx: &'a SignedTx| Logged { hash: tx.hash, sender: tx.sender, key: &tx.key, raw: &tx.raw };
    are_all_proved(&Vec::from_iter(txs.map(logged)))
}

/// Whether each transaction has its bytes' hash, and its sender's signature. Each comes with its logged
/// key, which makes that quicker if every key is right, and changes no answer.
pub fn is_each_signed(txs: &[(&Tx, B512)]) -> Vec<bool> {
    let logged =
        txs.iter().map(|(tx, key)| Logged { hash: tx.hash, sender: tx.sender, key, raw: &tx.raw });
    if txs.is_empty() || (txs.len() >= fewest_claims() && are_all_proved(&Vec::from_iter(logged))) {
        return vec![true; txs.len()];
    }
    let raws = txs.iter().map(|(tx, _)| &tx.raw);
    let found = signers(raws.clone()).into_iter().zip(keccak_each(raws));
    txs.iter().zip(found).map(|((tx, _), found)| found == (Some(tx.sender), tx.hash)).collect()
}

fn are_all_proved(txs: &[Logged]) -> bool {
    let mut claims = Vec::with_capacity(txs.len());
    txs.chunks(READ_AT_ONCE).all(|txs| add_claims(txs, &mut claims).is_some())
        && are_all_true(&claims)
}

fn add_claims(txs: &[Logged], claims: &mut Vec<Claim>) -> Option<()> {
    txs.iter().for_each(|tx| prefetch_start(tx.raw));
    let hashes = keccak_each(txs.iter().map(|tx| tx.raw));
    let senders = keccak_each(txs.iter().map(|tx| tx.key)).into_iter().map(Address::from_word);
    txs.iter().map(|tx| (tx.hash, tx.sender)).eq(hashes.into_iter().zip(senders)).then_some(())?;

    let mut signatures = Vec::with_capacity(txs.len());
    let signed = Messages::new(txs, |tx, out| {
        if let Ok(envelope) = decode(tx.raw) {
            signatures.push(*envelope.signature());
            encode_for_signing(&envelope, out);
        }
    });
    (signatures.len() == txs.len()).then_some(())?;
    let each = txs.iter().zip(signatures).zip(signed.hashes());
    claims.extend(each.map(|((tx, signature), digest)| Claim { signature, digest, key: *tx.key }));
    Some(())
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::Position;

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
                let keys = all.iter().map(|it| it.key);
                let signed = is_each_signed(&Vec::from_iter(txs.iter().zip(keys)));
                Vec::from_iter((0..count).filter(|at| !signed[*at]))
            };
            let other = pay(count);
            assert_eq!(unsigned_after(&|tx| (tx.sender, tx.key) = (other.sender, other.key)), [7]);
            assert_eq!(unsigned_after(&|tx| tx.sender = other.sender), [7]);
            assert_eq!(unsigned_after(&|tx| tx.hash = other.hash), [7]);
            assert!(unsigned_after(&|tx| tx.key = other.key).is_empty());
            assert!(unsigned_after(&|_| ()).is_empty());
        }
    }
}
