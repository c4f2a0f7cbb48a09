//! Checks many signatures at once, for a small part of the cost of recovering each.
//!
//! A signature `(r, s, parity)` on the digest `z` names one point `R`, and recovers to the key `Q`
//! exactly when `R - (z/s)·G - (r/s)·Q` is zero. The log carries `Q`. So a verifier gives each
//! transaction's equation a secret random weight of 127 bits and tests their sum, which shares most
//! of the curve arithmetic. The group has prime order, so a sum with any wrong term is zero with
//! probability 2⁻¹²⁷. The sum is compared with a random multiple of `G` that the library works out,
//! so a fault in this crate's own arithmetic fails a batch, and does not pass one.

#[cfg(target_arch = "x86_64")]
mod buckets;
#[cfg(target_arch = "x86_64")]
mod lanes;
mod sum;

use alloy_consensus::crypto::SECP256K1N_HALF;
use alloy_primitives::{B256, B512, Signature, U256};
use ark_ff::{BigInt, BigInteger, Field, MontFp, PrimeField, Zero};
use ark_secp256k1::{Affine, Fq, Fr, Projective};
use secp256k1::{PublicKey, SecretKey};

use crate::recovery::guess_roots;

/// That a signature on a digest recovers to a key, which is `x ‖ y`.
#[derive(Clone, Copy)]
pub struct Claim {
    pub signature: Signature,
    pub digest: B256,
    pub key: B512,
}

/// True only if every claim is. False says nothing about any one of them, and is all that a process
/// which [uses only libraries](crate::use_only_libraries) ever gets.
pub fn are_all_true(claims: &[Claim]) -> bool {
    crate::choice::allows_own_code()
        && Equation::of_each(claims).is_some_and(|all| sum_is_zero(&all))
}

/// For fewer claims than this, [`recover_keys`](crate::recover_keys) is quicker than [`are_all_true`].
pub fn fewest_claims() -> usize {
    #[cfg(target_arch = "x86_64")]
    if let Some(fewest) = crate::recovery::field::with_best_simd!(|simd| lanes::fewest_claims(simd))
    {
        return fewest;
    }
    128
}

/// `R - (z/s)·G - (r/s)·Q = 0`, where `R` is `one_time_key` and `Q` is `key`.
#[derive(Clone)]
struct Equation {
    one_time_key: Affine,
    key: Affine,
    r: Fr,
    s: Fr,
    z: Fr,
}

impl Equation {
    /// Checks all that recovery would, but for the equations themselves.
    fn of_each(claims: &[Claim]) -> Option<Vec<Self>> {
        let signatures = Vec::from_iter(claims.iter().map(|claim| claim.signature));
        let scalar = |value| element::<Fr>(value).filter(|scalar| !scalar.is_zero());
        let mut equations = Vec::with_capacity(claims.len());
        for (claim, one_time_key) in claims.iter().zip(one_time_keys(&signatures)?) {
            let Claim { signature, digest, key } = *claim;
            equations.push(Self {
                one_time_key,
                key: point(key)?,
                r: scalar(signature.r())?,
                s: scalar(signature.s()).filter(|_| signature.s() <= SECP256K1N_HALF)?,
                z: element(digest.into())?,
            });
        }
        Some(equations)
    }
}

/// The point that each signature names by its `x` and the parity of its `y`. Key recovery's fast
/// arithmetic only guesses at `y`: a fault there must not also fool the verifier.
fn one_time_keys(signatures: &[Signature]) -> Option<Vec<Affine>> {
    const CURVE_B: Fq = MontFp!("7");
    let xs: Vec<Fq> = signatures.iter().map(|sig| element(sig.r())).collect::<Option<_>>()?;
    let squares = xs.iter().map(|x| x.square() * x + CURVE_B);
    let mut guesses = guess_roots(&Vec::from_iter(squares)).into_iter();
    let key = |(signature, x): (&Signature, Fq)| {
        let guessed = guesses.next().and_then(|y| {
            let point = Affine::new_unchecked(x, Some(y).filter(|y| !y.is_zero())?);
            let has_parity = y.into_bigint().is_odd() == signature.v();
            point.is_on_curve().then(|| if has_parity { point } else { -point })
        });
        guessed.or_else(|| {
            let mut compressed = [2 + u8::from(signature.v()); 33];
            compressed[1..].copy_from_slice(&signature.r().to_be_bytes::<32>());
            point(coordinates(PublicKey::from_slice(&compressed).ok()?))
        })
    };
    signatures.iter().zip(xs).map(key).collect()
}

fn sum_is_zero(equations: &[Equation]) -> bool {
    let mut inverses: Vec<Fr> = equations.iter().map(|equation| equation.s).collect();
    invert_all(&mut inverses);

    let mut of_generator = Fr::zero();
    let [mut terms, mut of_keys] = [2, 1].map(|it| Vec::with_capacity(it * equations.len()));
    for (equation, inverse) in equations.iter().zip(inverses) {
        let weight = BigInt([rand::random(), rand::random::<u64>() >> 1, 0, 0]);
        let factor = inverse * Fr::new(weight);
        of_generator += factor * equation.z;
        terms.push((equation.one_time_key, weight));
        of_keys.push((-equation.key, (factor * equation.r).into_bigint()));
    }
    terms.append(&mut of_keys);
    weighted_sum(&terms) == Some(times_generator(of_generator).into())
}

fn weighted_sum(terms: &[(Affine, BigInt<4>)]) -> Option<Projective> {
    #[cfg(target_arch = "x86_64")]
    if let Some(sum) =
        crate::recovery::field::with_best_simd!(|simd| lanes::weighted_sum(simd, terms))
    {
        return sum;
    }
    Some(sum::weighted_sum(terms))
}

/// libsecp256k1 has tables for this, and arkworks has none.
fn times_generator(factor: Fr) -> Affine {
    let bytes = U256::from_limbs(factor.into_bigint().0).to_be_bytes();
    let key = SecretKey::from_secret_bytes(bytes).ok().map(|key| PublicKey::from_secret_key(&key));
    key.and_then(|key| point(coordinates(key))).unwrap_or_default()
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

/// Inverts all but the zeros, with one division. Lehmer's method, which ruint has, is quicker than arkworks'.
pub(crate) fn invert_all<F: PrimeField<BigInt = BigInt<4>>>(all: &mut [F]) {
    let (mut product, mut earlier) = (F::ONE, Vec::with_capacity(all.len()));
    for number in all.iter().filter(|it| !it.is_zero()) {
        earlier.push(product);
        product *= number;
    }
    let inverse = U256::from_limbs(product.into_bigint().0).inv_mod(U256::from_limbs(F::MODULUS.0));
    let mut inverse: F = inverse.and_then(element).expect("the modulus is a prime");
    for (number, earlier) in
        all.iter_mut().filter(|it| !it.is_zero()).rev().zip(earlier.iter().rev())
    {
        (*number, inverse) = (inverse * earlier, inverse * *number);
    }
}

#[cfg(test)]
mod tests;
