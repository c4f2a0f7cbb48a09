//! Signs for the development wallets, many times faster than a library can.
//!
//! Nearly all of an ECDSA signature's cost is making the one-time point `R = k·G`. This signer
//! draws `k` from a fixed table, which leaves two modular multiplications. Using a `k` twice gives
//! the key away, so this is for keys that are public anyway, and it takes no other. The signatures
//! are ordinary, and cost a node as much to check as any.

use std::sync::OnceLock;

use alloy_consensus::{SignableTransaction, TxEip1559, transaction::RlpEcdsaEncodableTx};
use alloy_primitives::{Address, B256, Signature, U256, keccak256};
use ark_ff::{BigInt, Field, PrimeField};
use ark_secp256k1::Fr;
use kestrel_crypto::{Messages, addresses_of_known_keys, keccak_each};
use kestrel_protocol::genesis::BulkWallets;
use rayon::prelude::*;

const TABLE_SIZE: u64 = 4096;

/// With these, `s = digest / k + key · r / k`.
struct OneTimeKey {
    inverse: Fr,
    r_over_k: Fr,
    r: U256,
    odd: bool,
}

/// A number modulo the group's order.
fn scalar(number: B256) -> Fr {
    let limbs = BigInt(U256::from_be_bytes(number.0).into_limbs());
    Fr::from_bigint(limbs).unwrap_or_else(|| Fr::from_be_bytes_mod_order(number.as_slice()))
}

pub struct Signer(&'static [OneTimeKey]);

/// The point `scalar·G`, as x then y.
fn point(scalar: B256) -> [u8; 64] {
    let secret = secp256k1::SecretKey::from_secret_bytes(scalar.0).expect("a hash is a valid key");
    let [_, point @ ..] = secp256k1::PublicKey::from_secret_key(&secret).serialize_uncompressed();
    point
}

pub fn dev_address(wallet: u64) -> Address {
    Address::from_raw_public_key(&point(BulkWallets::dev_key(wallet)))
}

/// The addresses of these development wallets.
pub fn dev_addresses(wallets: std::ops::Range<u32>) -> Vec<Address> {
    const AT_ONCE: usize = 1024;
    let mut addresses = Vec::from_par_iter(rayon::iter::repeat_n(Address::ZERO, wallets.len()));
    let firsts = wallets.into_par_iter().step_by(AT_ONCE);
    addresses.par_chunks_mut(AT_ONCE).zip(firsts).for_each(|(some, first)| {
        let seeds = (u64::from(first)..).take(some.len()).map(BulkWallets::dev_key_seed);
        some.copy_from_slice(&addresses_of_known_keys(&keccak_each(seeds)));
    });
    addresses
}

/// Of the first `count` development wallets, the numbers and addresses of those from `first` to `last`.
pub fn dev_wallets_within(count: u32, [first, last]: [Address; 2]) -> (Vec<u32>, Vec<Address>) {
    const AT_ONCE: u32 = 1 << 20;
    let parts = (0..count).step_by(AT_ONCE as usize).map(|from| from..count.min(from + AT_ONCE));
    let all = parts.flat_map(|part| part.clone().zip(dev_addresses(part)));
    all.filter(|(_, address)| (first..=last).contains(address)).unzip()
}

impl Default for Signer {
    /// The table is built once, during set-up, so a flood loses none of its time to that.
    fn default() -> Self {
        static TABLE: OnceLock<Vec<OneTimeKey>> = OnceLock::new();
        let key = |index: u64| {
            let k = keccak256(index.to_be_bytes());
            let point = point(k);
            let inverse = scalar(k).inverse().expect("a hash is not zero");
            let r = B256::from_slice(&point[..32]);
            OneTimeKey {
                inverse,
                r_over_k: scalar(r) * inverse,
                r: r.into(),
                odd: point[63] & 1 == 1,
            }
        };
        Self(TABLE.get_or_init(|| (0..TABLE_SIZE).into_par_iter().map(key).collect()))
    }
}

impl Signer {
    /// Replaces `raw` with the transaction, signed by development wallet `wallet`.
    pub fn sign(&self, wallet: u64, tx: &TxEip1559, raw: &mut Vec<u8>) {
        raw.clear();
        self.sign_all([(wallet, tx)].into_iter()).iter().for_each(|signed| raw.extend(signed));
    }

    /// Signs each transaction with the development wallet of that number. The same transaction always
    /// gives the same bytes.
    pub fn sign_all<'a>(
        &self,
        txs: impl Iterator<Item = (u64, &'a TxEip1559)> + Clone,
    ) -> Messages {
        let digests =
            Messages::new(txs.clone(), |(_, tx), out| tx.encode_for_signing(out)).hashes();
        let keys = keccak_each(txs.clone().map(|(wallet, _)| BulkWallets::dev_key_seed(wallet)));
        Messages::new(txs.zip(digests).zip(keys), |(((_, tx), digest), key), out| {
            let pick = U256::from_be_bytes(digest.0).as_limbs()[0] % TABLE_SIZE;
            let OneTimeKey { inverse, r_over_k, r, odd } = self.0[pick as usize];
            let s = (scalar(digest) * inverse + scalar(key) * r_over_k).into_bigint();
            tx.eip2718_encode(&Signature::new(r, U256::from_limbs(s.0), odd).normalized_s(), out);
        })
    }
}

#[cfg(test)]
mod tests {
    use alloy_consensus::{TxEnvelope, transaction::SignerRecoverable};
    use alloy_eips::Decodable2718;

    use super::*;

    #[test]
    fn a_library_recovers_the_wallet() {
        let txs = Vec::from_iter((0..500).map(|nonce| TxEip1559 { nonce, ..Default::default() }));
        let signed = Signer::default().sign_all((0..).zip(&txs));
        assert_eq!(signed.iter().count(), 500);
        for (raw, address) in signed.iter().zip(dev_addresses(0..500)) {
            let tx = TxEnvelope::decode_2718_exact(raw).unwrap();
            assert_eq!(tx.recover_signer().unwrap(), address);
        }
    }
}
