//! Signs for the development wallets, about ten times faster than a library can.
//!
//! Nearly all of an ECDSA signature's cost is making the one-time point `R = k·G`. This signer
//! draws `k` from a fixed table, which leaves two modular multiplications. Using a `k` twice gives
//! the key away, so this is for keys that are public anyway, and it takes no other. The signatures
//! are ordinary, and cost a node as much to check as any.

use alloy_consensus::{SignableTransaction, TxEip1559, transaction::RlpEcdsaEncodableTx};
use alloy_primitives::{Address, B256, Signature, U256, keccak256, uint};
use kestrel_protocol::genesis::BulkWallets;
use rayon::prelude::*;

/// The order of secp256k1's group.
const ORDER: U256 = uint!(0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141_U256);
const TABLE_SIZE: u64 = 4096;

struct OneTimeKey {
    inverse: U256,
    r: U256,
    odd: bool,
}

pub struct Signer(Vec<OneTimeKey>);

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
    wallets.into_par_iter().map(|wallet| dev_address(wallet.into())).collect()
}

impl Default for Signer {
    fn default() -> Self {
        let key = |index: u64| {
            let k = keccak256(index.to_be_bytes());
            let point = point(k);
            let inverse = U256::from_be_bytes(k.0).inv_mod(ORDER).expect("the order is prime");
            OneTimeKey { inverse, r: U256::from_be_slice(&point[..32]), odd: point[63] & 1 == 1 }
        };
        Self((0..TABLE_SIZE).into_par_iter().map(key).collect())
    }
}

impl Signer {
    /// Replaces `raw` with the transaction, signed by development wallet `wallet`. The same
    /// transaction always gives the same bytes.
    pub fn sign(&self, wallet: u64, tx: &TxEip1559, raw: &mut Vec<u8>) {
        raw.clear();
        tx.encode_for_signing(raw);
        let digest = U256::from_be_bytes(keccak256(&raw).0);
        let key = U256::from_be_bytes(BulkWallets::dev_key(wallet).0);
        let OneTimeKey { inverse, r, odd } = self.0[(digest.as_limbs()[0] % TABLE_SIZE) as usize];
        let s = r.mul_mod(key, ORDER).add_mod(digest, ORDER).mul_mod(inverse, ORDER);
        raw.clear();
        tx.eip2718_encode(&Signature::new(r, s, odd).normalized_s(), raw);
    }
}

#[cfg(test)]
mod tests {
    use alloy_consensus::{TxEnvelope, transaction::SignerRecoverable};
    use alloy_eips::Decodable2718;

    use super::*;

    #[test]
    fn a_library_recovers_the_wallet() {
        let (signer, mut raw) = (Signer::default(), Vec::new());
        for (wallet, address) in (0..).zip(dev_addresses(0..500)) {
            signer.sign(wallet, &TxEip1559 { nonce: wallet, ..Default::default() }, &mut raw);
            let tx = TxEnvelope::decode_2718_exact(&raw).unwrap();
            assert_eq!(tx.recover_signer().unwrap(), address);
        }
    }
}
