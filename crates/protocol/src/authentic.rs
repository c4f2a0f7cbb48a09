//! Checks the hashes and senders of many of the log's transactions at once.

use alloy_consensus::{SignableTransaction, TxEnvelope};
use alloy_primitives::{Address, B512, Bytes, keccak256};
use kestrel_crypto::{
    Claim, Messages, are_all_true, fewest_claims, keccak_each, prefetch_start, recover_keys,
};

use crate::{TxHash, log::SignedTx, tx::decode};

/// Transactions that are decoded and hashed together.
const READ_AT_ONCE: usize = 256;

/// What the log says of one transaction.
pub struct Logged<'a> {
    pub hash: TxHash,
    pub sender: Address,
    pub key: &'a B512,
    pub raw: &'a Bytes,
}

impl<'a> From<&'a SignedTx> for Logged<'a> {
    fn from(tx: &'a SignedTx) -> Self {
        Self { hash: tx.hash, sender: tx.sender, key: &tx.key, raw: &tx.raw }
    }
}

/// True only if every transaction's logged hash and sender are those of its bytes. False says
/// nothing about any one of them: the logged key is only a hint, so the caller recovers each sender.
pub fn are_all_authentic<'a>(txs: impl Iterator<Item = &'a SignedTx>) -> bool {
    are_all_proved(&Vec::from_iter(txs.map(Logged::from)))
}

/// Whether each transaction has its bytes' hash, and its sender's signature. The logged keys make
/// that quicker if every one is right, and change no answer.
pub fn is_each_signed(txs: &[Logged]) -> Vec<bool> {
    if txs.is_empty() || (txs.len() >= fewest_claims() && are_all_proved(txs)) {
        return vec![true; txs.len()];
    }
    let raws = txs.iter().map(|tx| tx.raw);
    let found = signers(raws.clone()).into_iter().zip(keccak_each(raws));
    txs.iter().zip(found).map(|(tx, found)| found == (Some(tx.sender), tx.hash)).collect()
}

/// Whether a verifier would void any of them. Bytes that do not decode are refused whoever sent them,
/// so only their hash counts.
pub fn is_any_forged(txs: &[SignedTx]) -> bool {
    let is_signed = is_each_signed(&Vec::from_iter(txs.iter().map(Logged::from)));
    let is_unreadable = |tx: &SignedTx| decode(&tx.raw).is_err() && keccak256(&tx.raw) == tx.hash;
    txs.iter().zip(is_signed).any(|(tx, is_signed)| !is_signed && !is_unreadable(tx))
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

/// Who signed each transaction, if it decodes and anybody did. Together they cost much less.
pub fn signers<'a>(raws: impl IntoIterator<Item = &'a Bytes>) -> Vec<Option<Address>> {
    let found = keys_and_senders(raws, |raw| decode(raw).ok()).into_iter();
    found.map(|found| Some(found?.1)).collect()
}

/// alloy's `into_typed_transaction` would encode and hash the whole transaction first, for nothing.
fn encode_for_signing(tx: &TxEnvelope, out: &mut Vec<u8>) {
    match tx {
        TxEnvelope::Legacy(signed) => signed.tx().encode_for_signing(out),
        TxEnvelope::Eip2930(signed) => signed.tx().encode_for_signing(out),
        TxEnvelope::Eip1559(signed) => signed.tx().encode_for_signing(out),
        TxEnvelope::Eip4844(signed) => signed.tx().encode_for_signing(out),
        TxEnvelope::Eip7702(signed) => signed.tx().encode_for_signing(out),
    }
}

/// The key and the address that signed each transaction which `read` gives, if anybody did.
pub fn keys_and_senders<'a>(
    raws: impl IntoIterator<Item = &'a Bytes>,
    mut read: impl FnMut(&Bytes) -> Option<TxEnvelope>,
) -> Vec<Option<(B512, Address)>> {
    let mut signatures = Vec::new();
    let messages = Messages::new(raws, |raw, message| {
        signatures.push(read(raw).map(|tx| {
            encode_for_signing(&tx, message);
            *tx.signature()
        }));
    });
    let signed = signatures.iter().zip(messages.hashes());
    let signed =
        Vec::from_iter(signed.filter_map(|(signature, digest)| Some(((*signature)?, digest))));
    drop(messages);
    let keys = recover_keys(&signed);
    let senders = keccak_each(keys.iter().map(|key| key.unwrap_or_default()));
    let mut found = keys.into_iter().zip(senders);
    let mut next =
        || found.next().and_then(|(key, sender)| Some((key?, Address::from_word(sender))));
    signatures.iter().map(|signature| signature.and_then(|_| next())).collect()
}
