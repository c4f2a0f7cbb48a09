//! The addresses of many secret keys, for development wallets.
//!
//! Its timing and its reads of memory depend on the keys, so it is only for keys that are public anyway.

use std::sync::LazyLock;

use alloy_primitives::{Address, B256, U256};
use ark_ec::{CurveGroup, PrimeGroup};
use ark_ff::{Field, PrimeField, batch_inversion};
use ark_secp256k1::{Fq, Projective};

use crate::keccak_each;

const DIGIT_BITS: usize = 12;

type Point = (Fq, Fq);

/// For each digit of a key, the point that each of its values from 1 on stands for. It takes 6 MB.
static TABLE: LazyLock<Vec<Vec<Point>>> = LazyLock::new(|| {
    let mut unit = Projective::generator();
    let row = |_| {
        let step = unit.into_affine();
        let multiples = std::iter::successors(Some(unit), |point| Some(*point + step));
        let multiples = Vec::from_iter(multiples.take(1 << DIGIT_BITS));
        unit = multiples[multiples.len() - 1];
        Projective::normalize_batch(&multiples).iter().map(|point| (point.x, point.y)).collect()
    };
    (0..256).step_by(DIGIT_BITS).map(row).collect()
});

/// Each key must be valid. They share their inversions, so pass about a thousand.
pub fn addresses_of_known_keys(keys: &[B256]) -> Vec<Address> {
    let mut sums = Vec::from_iter(keys.iter().map(|key| (U256::from_be_bytes(key.0), None)));
    for row in &*TABLE {
        let mut additions = Vec::<(&mut Point, Point)>::with_capacity(keys.len());
        for (rest, sum) in &mut sums {
            let digit = rest.as_limbs()[0] as usize % (1 << DIGIT_BITS);
            *rest >>= DIGIT_BITS;
            match (sum, digit.checked_sub(1).map(|index| row[index])) {
                (Some(sum), term) => additions.extend(term.map(|term| (sum, term))),
                (sum, term) => *sum = term,
            }
        }
        add_each(additions);
    }
    let bytes = |it: Fq| U256::from_limbs(it.into_bigint().0).into();
    let public_keys = sums.iter().map(|(_, sum)| {
        let (x, y) = sum.expect("a valid key is not zero");
        B256::concat_const::<32, 64>(bytes(x), bytes(y))
    });
    keccak_each(public_keys).into_iter().map(Address::from_word).collect()
}

/// A sum of lower digits is never the next term or its negative, so the usual formula always holds.
fn add_each(additions: Vec<(&mut Point, Point)>) {
    let mut inverses = Vec::from_iter(additions.iter().map(|(sum, term)| term.0 - sum.0));
    batch_inversion(&mut inverses);
    for ((sum, term), inverse) in additions.into_iter().zip(inverses) {
        let slope = (term.1 - sum.1) * inverse;
        let x = slope.square() - sum.0 - term.0;
        *sum = (x, slope * (sum.0 - x) - sum.1);
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::keccak256;
    use secp256k1::{PublicKey, SecretKey, constants::CURVE_ORDER};

    use super::*;

    #[test]
    fn addresses_are_the_librarys() {
        let edges = (0..256)
            .map(|bit| U256::ONE << bit)
            .chain([U256::from_be_bytes(CURVE_ORDER) - U256::ONE]);
        let keys = Vec::from_iter(edges.map(B256::from).chain((0..=255).map(|it| keccak256([it]))));
        let expected = keys.iter().map(|key| {
            let key = PublicKey::from_secret_key(&SecretKey::from_secret_bytes(key.0).unwrap());
            Address::from_raw_public_key(&key.serialize_uncompressed()[1..])
        });
        assert_eq!(addresses_of_known_keys(&keys), Vec::from_iter(expected));
    }
}
