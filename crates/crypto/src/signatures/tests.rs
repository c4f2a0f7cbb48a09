use alloy_consensus::{SignableTransaction, TxEip1559, TxLegacy};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, Bytes, keccak256};
use ark_ec::{CurveGroup, PrimeGroup, VariableBaseMSM};
use kestrel_chain::{Tx, are_all_authentic, testing::Wallet};
use kestrel_protocol::{Position, log::SignedTx, tx::decode};
use rand::prelude::*;

use super::*;
#[cfg(target_arch = "x86_64")]
use crate::recovery::{batch, field::with_each_simd};

fn honest() -> Vec<SignedTx> {
    let pay = |index| Wallet::new(index % 7).pay(index, Address::ZERO, 1);
    let legacy = Wallet::new(9).sign(TxLegacy { chain_id: Some(1), ..Default::default() });
    (0..40).map(pay).chain([legacy]).collect()
}

fn with_raw(tx: &SignedTx, raw: Bytes) -> SignedTx {
    SignedTx { hash: keccak256(&raw), raw, ..tx.clone() }
}

fn resigned(tx: &SignedTx, change: impl FnOnce(Signature) -> Signature) -> SignedTx {
    let signed = decode(&tx.raw).unwrap().as_eip1559().unwrap().clone();
    let signed = signed.tx().clone().into_signed(change(*signed.signature()));
    with_raw(tx, signed.encoded_2718().into())
}

fn number(value: impl PrimeField<BigInt = BigInt<4>>) -> U256 {
    U256::from_limbs(value.into_bigint().0)
}

/// Recovery must refuse each of them, and so must a batch that is otherwise honest.
#[track_caller]
fn assert_forged(forged: &[SignedTx]) {
    for SignedTx { hash, sender, raw, .. } in forged.iter().cloned() {
        let tx = Tx {
            hash,
            sender,
            raw,
            nonce: 0,
            position: Position(0),
            timestamp_ms: 0,
            is_too_late: false,
        };
        assert!(!tx.is_authentic());
    }
    assert!(!are_all_authentic(honest().iter().chain(forged)));
}

#[test]
fn honest_batches_of_any_size_pass() {
    let txs = honest();
    assert!((0..=txs.len()).all(|count| are_all_authentic(txs[..count].iter())));
    assert!(are_all_authentic(txs.iter().cycle().take(500)), "points may repeat");
}

#[test]
fn a_wrong_hash_sender_or_key_fails() {
    let (tx, other) = (&honest()[0], &honest()[1]);
    assert_forged(&[SignedTx { hash: other.hash, ..tx.clone() }]);
    assert_forged(&[SignedTx { sender: other.sender, ..tx.clone() }]);
    assert_forged(&[SignedTx { sender: other.sender, key: other.key, ..tx.clone() }]);
    let key = B512::repeat_byte(1);
    assert_forged(&[SignedTx { sender: Address::from_raw_public_key(&key.0), key, ..tx.clone() }]);
}

#[test]
fn signatures_that_recovery_refuses_fail() {
    let (tx, order) = (&honest()[0], U256::from_limbs(Fr::MODULUS.0));
    assert_forged(&[resigned(tx, |sig| sig.with_parity(!sig.v()))]);
    assert_forged(&[resigned(tx, |sig| Signature::new(sig.r(), U256::ZERO, sig.v()))]);
    for r in [U256::ZERO, order, U256::MAX] {
        assert_forged(&[resigned(tx, |sig| Signature::new(r, sig.s(), sig.v()))]);
    }
    let high_s = resigned(tx, |sig| Signature::new(sig.r(), order - sig.s(), !sig.v()));
    assert_eq!(crate::recovery::recover_key(&decode(&high_s.raw).unwrap()), None);
    assert_forged(&[high_s]);
}

#[test]
fn nobody_signs_for_the_zero_point() {
    let tx = TxEip1559::default();
    let (z, k) = (element::<Fr>(tx.signature_hash().into()).unwrap(), Fr::from(5u8));
    let point = (Projective::generator() * k).into_affine();
    let s = z * k.inverse().unwrap();
    let signature = Signature::new(number(point.x), number(s), point.y.into_bigint().is_odd());
    let raw = Bytes::from(tx.into_signed(signature.normalized_s()).encoded_2718());
    let sender = Address::from_raw_public_key(&[0; 64]);
    assert_forged(&[SignedTx {
        origin: Default::default(),
        hash: keccak256(&raw),
        sender,
        key: B512::ZERO,
        raw,
    }]);
}

#[test]
fn two_errors_that_cancel_each_other_fail() {
    let off_by = |error: Fr| {
        let (key, tx) = (honest()[0].key, decode(&honest()[0].raw).unwrap());
        let claim = Claim { signature: *tx.signature(), digest: tx.signature_hash(), key };
        let equation = Equation::of_each(&[claim]).unwrap().remove(0);
        Equation { z: equation.z + error, ..equation }
    };
    assert!(sum_is_zero(&[off_by(Fr::zero()), off_by(Fr::zero())]));
    assert!(!sum_is_zero(&[off_by(Fr::ONE), off_by(-Fr::ONE)]));
}

#[test]
fn a_change_to_any_byte_fails() {
    let tx = &honest()[0];
    for at in 0..tx.raw.len() {
        let mut raw = tx.raw.to_vec();
        raw[at] ^= 1;
        assert!(!are_all_authentic([&with_raw(tx, raw.into())].into_iter()), "byte {at}");
    }
}

/// Few distinct points and numbers make buckets in which points double and cancel.
#[test]
fn a_weighted_sum_is_the_librarys() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut scalar = || Fr::from_le_bytes_mod_order(&rng.random::<[u8; 32]>());
    let edges = [Fr::zero(), Fr::ONE, -Fr::ONE, Fr::from(u128::MAX)];
    // Each byte of these is at the edge of a signed digit.
    let bytes = [0x7f, 0x80, 0x81].map(|byte| Fr::from_le_bytes_mod_order(&[byte; 32]));
    let half = Fr::from(2u8).pow([255]);
    let more = bytes.into_iter().chain([half, half - Fr::ONE]).chain((0..295).map(|_| scalar()));
    let scalars: Vec<_> = edges.into_iter().chain(more).collect();
    let points = scalars[4..].iter().map(|k| (Projective::generator() * k).into_affine());
    let points: Vec<_> = points.flat_map(|point| [point, -point]).collect();
    for count in [0, 1, 2, 3, 17, 130, 300, 600, 1100, 2100, 4200, 8200, 17_000, 33_000] {
        for (few_points, few_scalars) in [(1, 3), (2, 6), (6, 304), (600, 304)] {
            let mut term = || {
                let point = *points[..few_points].choose(rng).unwrap();
                (point, *scalars[..few_scalars].choose(rng).unwrap())
            };
            let (points, scalars): (Vec<_>, Vec<_>) = (0..count).map(|_| term()).unzip();
            let terms = points.iter().zip(&scalars).map(|(p, k)| (*p, k.into_bigint()));
            let expected = Projective::msm_unchecked(&points, &scalars);
            let terms = Vec::from_iter(terms);
            assert_eq!(sum::weighted_sum(&terms), expected, "{count} terms");
            #[cfg(target_arch = "x86_64")]
            for sum in with_each_simd!(|simd| lanes::weighted_sum(simd, &terms)) {
                assert_eq!(sum, Some(expected), "{count} terms, on lanes");
            }
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[test]
fn guessed_roots_are_roots() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut square = || Fq::from_le_bytes_mod_order(&rng.random::<[u8; 32]>()).square();
    let squares: Vec<_> = (0..1000).map(|_| square()).collect();
    for guesses in with_each_simd!(|simd| batch::guess_roots(simd, &squares)) {
        assert_eq!(Vec::from_iter(guesses.iter().map(Fq::square)), squares);
    }
}

#[test]
fn a_one_time_key_is_the_librarys_or_none() {
    let prime = U256::from_limbs(Fq::MODULUS.0);
    for r in (0..40u8).map(U256::from).flat_map(|near| [near, prime - near, prime + near]) {
        for is_odd in [false, true] {
            let both = element(r).and_then(Affine::get_ys_from_x_unchecked);
            let y = both.map(|(a, b)| if a.into_bigint().is_odd() == is_odd { a } else { b });
            let found = one_time_keys(&[Signature::new(r, U256::ONE, is_odd)]);
            assert_eq!(found.map(|keys| keys[0].y), y, "{r}");
        }
    }
}
