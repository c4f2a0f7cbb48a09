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
}

#[test]
fn batches_of_any_size_give_the_librarys_keys() {
    let all: Vec<_> = (0..40).map(arbitrary).collect();
    (0..all.len()).for_each(|count| assert_agrees_with_the_library(&all[..count]));
}

fn signatures_to_try() -> u64 {
    std::env::var("KESTREL_SIGNATURES").map_or(10_000, |text| text.parse().unwrap())
}

#[test]
fn the_lanes_leave_the_library_only_invalid_signatures() {
    if side_by_side(&Vec::from_iter((0..64).map(arbitrary))).iter().all(Option::is_none) {
        #[cfg(target_arch = "x86_64")]
        assert!(!field::Ifma::is_available());
        return eprintln!("skipped: this processor has no AVX-512 IFMA");
    }
    for first in (0..signatures_to_try()).step_by(500) {
        let all: Vec<_> = (first..first + 500).map(arbitrary).collect();
        assert_eq!(side_by_side(&all), all.iter().map(recover_alone).collect::<Vec<_>>());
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

#[cfg(target_arch = "x86_64")]
#[test]
fn arithmetic_is_right_for_the_fullest_and_emptiest_limbs() {
    use ark_ff::{AdditiveGroup, Field};
    use field::{Ifma, Limbs, Numbers};

    let value = |limbs: Limbs| {
        limbs.iter().rfold(Fq::ZERO, |sum, limb| sum * Fq::from(1u64 << 52) + Fq::from(*limb))
    };

    let Some(simd) = Ifma::try_new() else { return eprintln!("skipped: no AVX-512 IFMA") };
    let fullest: Limbs =
        [(1 << 52) - 1, (1 << 52) - 1, (1 << 52) - 1, (1 << 52) - 1, (1 << 48) + 4095];
    let pattern = |bits: usize| std::array::from_fn(|at| fullest[at] * (bits >> at & 1) as u64);
    for (a, b) in (0..32).flat_map(|a| (0..32).map(move |b| (pattern(a), pattern(b)))) {
        let ([x, y], [p, q]) = ([a, b].map(|n| Numbers::splat(simd, n)), [a, b].map(value));
        // These are the largest sums and differences that the formulas for points make.
        let (product, three) = (x.times(y).fold(), x.times_itself().twice().plus(x, y).fold());
        let differences = [y.loose() - product.twice().twice(), product - x.loose(), -three];
        let results = [x * y, x.square(), -x].into_iter().chain(differences.map(|it| it.carry()));
        let results = Vec::from_iter(results.map(|all| all.lane(7)));
        let (pq, pp) = (p * q, p.square());
        let expected = [pq, pp, -p, q - pq.double().double(), pq - p, -pp.double() - pq];
        assert!(results.iter().copied().map(value).eq(expected));
        assert!(results.iter().chain([&a]).all(|limbs| batch::coordinate(*limbs) == value(*limbs)));
        assert!(results.iter().all(|limbs| limbs.iter().zip(fullest).all(|(n, most)| *n <= most)));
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
