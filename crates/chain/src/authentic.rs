//! Checks the hashes and senders of many of the log's transactions at once.

use alloy_primitives::Address;
use kestrel_crypto::{Claim, Messages, are_all_true, keccak_each};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::tx::decode;

use crate::admit::encode_for_signing;

/// Transactions that are decoded and hashed together.
const READ_AT_ONCE: usize = 256;

/// True only if every transaction's logged hash and sender are those of its bytes. False says
/// nothing about any one of them: the logged key is only a hint, so the caller recovers each sender.
pub fn are_all_authentic<'a>(txs: impl Iterator<Item = &'a SignedTx>) -> bool {
    let txs = Vec::from_iter(txs);
    let mut claims = Vec::with_capacity(txs.len());
    txs.chunks(READ_AT_ONCE).all(|txs| add_claims(txs, &mut claims).is_some())
        && are_all_true(&claims)
}

fn add_claims(txs: &[&SignedTx], claims: &mut Vec<Claim>) -> Option<()> {
    let hashes = keccak_each(txs.iter().map(|tx| &tx.raw));
    let senders = keccak_each(txs.iter().map(|tx| tx.key)).into_iter().map(Address::from_word);
    txs.iter().map(|tx| (tx.hash, tx.sender)).eq(hashes.into_iter().zip(senders)).then_some(())?;

    let mut signatures = Vec::with_capacity(txs.len());
    let signed = Messages::new(txs, |tx, out| {
        if let Ok(envelope) = decode(&tx.raw) {
            signatures.push(*envelope.signature());
            encode_for_signing(&envelope, out);
        }
    });
    (signatures.len() == txs.len()).then_some(())?;
    let each = txs.iter().zip(signatures).zip(signed.hashes());
    claims.extend(each.map(|((tx, signature), digest)| Claim { signature, digest, key: tx.key }));
    Some(())
}
