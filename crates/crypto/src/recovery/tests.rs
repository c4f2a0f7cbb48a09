use alloy_primitives::{U256, keccak256, uint};
use ark_ff::PrimeField;
use ark_secp256k1::Fr;

use super::*;

const ORDER: U256 = U256::from_limbs(Fr::MODULUS.0);

fn random(seed: u64, part: u8) -> U256 {
    keccak256([&seed.to_be_bytes()[..], &[part]].concat()).into()
}

/// About half name a point, and so are some key's signature.
fn arbitrary(seed: u64) -> Signed {
    let signature = Signature::new(random(seed, 0), random(seed, 1) >> 1, random(seed, 2).bit(0));
    (signature, random(seed, 3).into())
}

fn assert_agrees_with_the_library(all: &[Signed]) {
    for (signed, key) in all.iter().zip(recover_keys(all)) {
        let expected = recover_alone(signed).filter(|_| signed.0.s() <= SECP256K1N_HALF);
        assert_eq!(key, expected, "{signed:?}");
    }
    #[cfg(target_arch = "x86_64")]
    for keys in on_each_kind_of_lanes(all) {
        for (signed, key) in all.iter().zip(keys) {
            assert!(key.is_none() || key == recover_alone(signed), "{signed:?}");
        }
    }
}

#[cfg(target_arch = "x86_64")]
fn on_each_kind_of_lanes(all: &[Signed]) -> Vec<Vec<Option<B512>>> {
    field::with_each_simd!(|simd| batch::recover(simd, all))
}

#[test]
fn batches_of_any_size_give_the_librarys_keys() {
    let all: Vec<_> = (0..40).map(arbitrary).collect();
    (0..all.len()).for_each(|count| assert_agrees_with_the_library(&all[..count]));
}

fn signatures_to_try() -> u64 {
    std::env::var("KESTREL_SIGNATURES").map_or(10_000, |text| text.parse().unwrap())
}

#[cfg(target_arch = "x86_64")]
#[test]
fn the_lanes_leave_the_library_only_invalid_signatures() {
    for first in (0..signatures_to_try()).step_by(504) {
        let all: Vec<_> = (first..first + 504).map(arbitrary).collect();
        let expected = Vec::from_iter(all.iter().map(recover_alone));
        let found = on_each_kind_of_lanes(&all);
        assert!(found.iter().all(|keys| *keys == expected), "from seed {first}");
        assert_eq!(side_by_side(&all), found.into_iter().next().unwrap_or_default());
    }
}

/// With `r` the generator's `x`, small quotients make the sum meet equal and opposite points.
#[test]
fn extreme_scalars_and_colliding_points_give_the_librarys_keys() {
    let generator = U256::from_limbs(ark_secp256k1::G_GENERATOR_X.into_bigint().0);
    let power = |bits: usize| U256::ONE << bits;
    let mut values =
        vec![U256::ZERO, U256::MAX, ORDER, SECP256K1N_HALF, SECP256K1N_HALF + U256::ONE];
    for small in [1, 2, 16, 17, 32].map(U256::from).into_iter().chain([128, 255].map(power)) {
        for value in [small, small - U256::ONE, small.mul_mod(generator, ORDER)] {
            values.extend([value, ORDER - value]);
        }
    }
    for r in [generator, U256::ZERO, U256::ONE, ORDER - U256::from(2), ORDER, ORDER + U256::from(2)]
    {
        let with = |s: U256| values.iter().map(move |z| (s, B256::from(*z)));
        for parity in [false, true] {
            let all = values.iter().flat_map(|s| with(*s));
            let all: Vec<_> = all.map(|(s, z)| (Signature::new(r, s, parity), z)).collect();
            assert_agrees_with_the_library(&all);
        }
    }
}

/// Long runs of ones and zeros, which make carries ripple.
fn runs(seed: u64, part: u8) -> U256 {
    let bytes = random(seed, part).to_be_bytes::<32>();
    let edges = bytes[1..].iter().take(usize::from(bytes[0] % 8));
    edges.fold(U256::ZERO, |number, edge| number ^ (U256::MAX >> usize::from(*edge)))
}

/// A wallet chooses `r` and `s`. Through them it steers both multipliers, and the halves of one.
#[test]
fn steered_multipliers_give_the_librarys_keys() {
    const LAMBDA: U256 =
        uint!(0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72_U256);
    let steered = |seed: u64| {
        let half = |part| match runs(seed, part) >> 128_usize {
            size if random(seed, part + 1).bit(0) => size,
            size => ORDER - size,
        };
        let of_r = half(4).add_mod(half(6).mul_mod(LAMBDA, ORDER), ORDER);
        let r = [runs(seed, 0), ORDER.wrapping_sub(runs(seed, 0))][seed as usize % 2];
        let s = [of_r.mul_mod(r, ORDER), runs(seed, 1), of_r.mul_mod(r, ORDER)][seed as usize % 3];
        let z = ORDER - runs(seed, 3).mul_mod(r, ORDER);
        let s = s.reduce_mod(ORDER).min(ORDER - s.reduce_mod(ORDER));
        (Signature::new(r, s, random(seed, 2).bit(0)), B256::from(z))
    };
    for first in (0..signatures_to_try()).step_by(500) {
        assert_agrees_with_the_library(&Vec::from_iter((first..first + 500).map(steered)));
    }
}
