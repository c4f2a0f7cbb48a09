use alloy_consensus::{SignableTransaction, TxEip1559, TxLegacy};
use alloy_eips::Encodable2718;
use alloy_primitives::{Bytes, Signature};
use ark_ec::CurveGroup;
use ark_ff::{BigInteger, Field};
use kestrel_protocol::Position;

use super::*;
use crate::{Tx, testing::Wallet};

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
    assert!(forged.iter().all(|tx| !Tx::new(Position(0), 0, tx.clone()).is_authentic()));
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
    assert_forged(&[SignedTx { hash: keccak256(&raw), sender, key: B512::ZERO, raw }]);
}

#[test]
fn two_errors_that_cancel_each_other_fail() {
    let off_by = |error: Fr| {
        let equation = Equation::of(&honest()[0]).unwrap();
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
