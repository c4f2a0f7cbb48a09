//! Recovers many signers' keys at once, for admission.
//!
//! A processor with AVX-512 IFMA or AVX2 works on eight signatures side by side, which no well-kept library
//! does. That code only ever says yes. It has no case for a sum of equal or opposite points, and a
//! key counts only if library arithmetic finds it on the curve. libsecp256k1 decides whatever is
//! left, and everything on other processors. Verifiers check each key again, by another equation.

#[cfg(target_arch = "x86_64")]
pub(crate) mod batch;
#[cfg(target_arch = "x86_64")]
pub(crate) mod field;
#[cfg(target_arch = "x86_64")]
pub(crate) mod points;
#[cfg(test)]
mod tests;

use alloy_consensus::crypto::SECP256K1N_HALF;
use alloy_primitives::{B256, B512, Signature};
use ark_secp256k1::Fq;
use secp256k1::Message;
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};

/// A signature, and the digest that it signs.
pub type Signed = (Signature, B256);

/// Each signer's public key, unless the signature is invalid or its `s` is high (EIP-2).
pub fn recover_keys(all: &[Signed]) -> Vec<Option<B512>> {
    let mut found = side_by_side(all).into_iter();
    let key = |signed: &Signed| {
        let key = found.next().flatten().or_else(|| recover_alone(signed));
        key.filter(|_| signed.0.s() <= SECP256K1N_HALF)
    };
    all.iter().map(key).collect()
}

/// [`recover_keys`] for one transaction.
pub fn recover_key(tx: &alloy_consensus::TxEnvelope) -> Option<B512> {
    recover_keys(&[(*tx.signature(), tx.signature_hash())])[0]
}

/// Each number's square root if it has one, unchecked. Other processors give none at all.
pub(crate) fn guess_roots(squares: &[Fq]) -> Vec<Fq> {
    #[cfg(target_arch = "x86_64")]
    if let Some(roots) = field::with_best_simd!(|simd| batch::guess_roots(simd, squares)) {
        return roots;
    }
    let _ = squares;
    Vec::new()
}

/// It may stop short of the last.
fn side_by_side(all: &[Signed]) -> Vec<Option<B512>> {
    #[cfg(target_arch = "x86_64")]
    if crate::choice::allows_own_code()
        && let Some(keys) = field::with_best_simd!(|simd| batch::recover(simd, all))
    {
        return keys;
    }
    let _ = all;
    Vec::new()
}

fn recover_alone((signature, digest): &Signed) -> Option<B512> {
    let parity = if signature.v() { RecoveryId::One } else { RecoveryId::Zero };
    let signature = RecoverableSignature::from_compact(&signature.as_bytes()[..64], parity).ok()?;
    let key = signature.recover_ecdsa(Message::from_digest(digest.0)).ok()?;
    Some(crate::signatures::coordinates(key))
}
