//! Checks many transactions' signatures at once, for about half the cost of recovering each.
//!
//! A signature `(r, s, parity)` on the digest `z` names one point `R`, and recovers to the key `Q`
//! exactly when `R - (z/s)·G - (r/s)·Q` is zero. The log carries `Q`. So a verifier gives each
//! transaction's equation a secret random weight of 128 bits and tests their sum, which shares most
//! of the curve arithmetic. The group has prime order, so a sum with any wrong term is zero with
//! probability 2⁻¹²⁸.
//!
//! The logged key is only a hint. It never decides that a transaction is forged: when a sum fails,
//! the caller recovers each sender.

use alloy_consensus::crypto::SECP256K1N_HALF;
use alloy_primitives::{Address, B512, U256, keccak256};
use ark_ec::{PrimeGroup, VariableBaseMSM};
use ark_ff::{BigInt, PrimeField, Zero, batch_inversion};
use ark_secp256k1::{Affine, Fq, Fr, Projective};
use kestrel_protocol::log::SignedTx;
use secp256k1::PublicKey;

use crate::tx::decode;

/// True only if [`Tx::is_authentic`](crate::Tx::is_authentic) holds for every transaction.
/// False says nothing about any one of them.
pub(crate) fn are_all_authentic<'a>(txs: impl Iterator<Item = &'a SignedTx>) -> bool {
    txs.map(Equation::of).collect::<Option<Vec<_>>>().is_some_and(|all| sum_is_zero(&all))
}

/// `R - (z/s)·G - (r/s)·Q = 0`, where `R` is `one_time_key` and `Q` is `key`.
struct Equation {
    one_time_key: Affine,
    key: Affine,
    r: Fr,
    s: Fr,
    z: Fr,
}

impl Equation {
    /// Checks all that recovery would, but for the equation itself.
    fn of(tx: &SignedTx) -> Option<Self> {
        if keccak256(&tx.raw) != tx.hash || Address::from_raw_public_key(&tx.key.0) != tx.sender {
            return None;
        }
        let envelope = decode(&tx.raw).ok()?;
        let signature = Some(envelope.signature()).filter(|sig| sig.s() <= SECP256K1N_HALF)?;
        let scalar = |value| element::<Fr>(value).filter(|scalar| !scalar.is_zero());
        let mut compressed = [2 + u8::from(signature.v()); 33];
        compressed[1..].copy_from_slice(&signature.r().to_be_bytes::<32>());
        Some(Self {
            one_time_key: point(coordinates(PublicKey::from_slice(&compressed).ok()?))?,
            key: point(tx.key)?,
            r: scalar(signature.r())?,
            s: scalar(signature.s())?,
            z: element(envelope.signature_hash().into())?,
        })
    }
}

fn sum_is_zero(equations: &[Equation]) -> bool {
    let weights: Vec<Fr> = equations.iter().map(|_| rand::random::<u128>().into()).collect();
    let mut inverses: Vec<Fr> = equations.iter().map(|equation| equation.s).collect();
    batch_inversion(&mut inverses);

    let (mut of_generator, mut of_keys) = (Fr::zero(), Vec::with_capacity(equations.len()));
    for ((equation, weight), inverse) in equations.iter().zip(&weights).zip(inverses) {
        let factor = inverse * weight;
        of_generator += factor * equation.z;
        of_keys.push(factor * equation.r);
    }
    let (one_time_keys, keys): (Vec<_>, Vec<_>) =
        equations.iter().map(|equation| (equation.one_time_key, equation.key)).unzip();
    Projective::msm_unchecked(&one_time_keys, &weights)
        == Projective::generator() * of_generator + Projective::msm_unchecked(&keys, &of_keys)
}

pub(crate) fn coordinates(key: PublicKey) -> B512 {
    B512::from_slice(&key.serialize_uncompressed()[1..])
}

/// `None` unless `x ‖ y` is on the curve. The library would take `(0, 0)` as the group's zero,
/// for which anyone can sign.
fn point(coordinates: B512) -> Option<Affine> {
    let (x, y) = coordinates.split_at(32);
    let [x, y] = [x, y].map(|bytes| element::<Fq>(U256::from_be_slice(bytes)));
    Some(Affine::new_unchecked(x?, y?))
        .filter(|point| !coordinates.is_zero() && point.is_on_curve())
}

/// `None` unless `value` is below the field's modulus.
pub(crate) fn element<F: PrimeField<BigInt = BigInt<4>>>(value: U256) -> Option<F> {
    F::from_bigint(BigInt(value.into_limbs()))
}

#[cfg(test)]
mod tests;
