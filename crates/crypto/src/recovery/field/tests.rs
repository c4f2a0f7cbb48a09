use ark_ff::{AdditiveGroup, Field};
use ark_secp256k1::Fq;
use pulp::cast;

use super::*;
use crate::recovery::batch::coordinate;

const FULLEST: Limbs = [LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK, TOP_MASK + (1 << 12)];

fn value(limbs: &[u64], bits: u32) -> Fq {
    limbs.iter().rfold(Fq::ZERO, |sum, limb| sum * Fq::from(1u64 << bits) + Fq::from(*limb))
}

/// Each limb is full or empty, by one bit of `bits`.
fn pattern<const N: usize>(fullest: [u64; N], bits: usize) -> [u64; N] {
    std::array::from_fn(|at| fullest[at] * (bits >> at & 1) as u64)
}

/// Works out the largest sums and differences that the formulas for points make, and checks them.
fn extremes<S: Simd>([x, y]: [Numbers<S>; 2], [p, q]: [Fq; 2]) -> Vec<Numbers<S>> {
    let (product, three) = (x.times(y).fold(), x.times_itself().twice().plus(x, y).fold());
    let four = x.loose().twice().twice();
    let loose =
        [y.loose() - product.twice().twice(), product - x.loose(), -three, y.loose() - four];
    let results = [x * y, x.square(), -x].into_iter().chain(loose.map(Loose::carry));
    let (results, pq, pp) = (Vec::from_iter(results), p * q, p.square());
    let (four_pq, four_p) = (pq.double().double(), p.double().double());
    let expected = [pq, pp, -p, q - four_pq, pq - p, -pp.double() - pq, q - four_p];
    for (all, expected) in results.iter().zip(expected) {
        for limbs in [all.lane(0), all.lane(LANES - 1)] {
            assert_eq!([value(&limbs, 52), coordinate(limbs)], [expected; 2]);
            assert!(limbs.iter().zip(FULLEST).all(|(limb, most)| *limb <= most));
        }
    }
    results
}

#[test]
fn arithmetic_is_right_for_the_fullest_and_emptiest_limbs() {
    for bits in 0..1 << 10 {
        let both = [bits, bits >> 5].map(|bits| pattern(FULLEST, bits));
        assert_eq!(coordinate(both[0]), value(&both[0], 52));
        let values = both.map(|limbs| value(&limbs, 52));
        with_each_simd!(|simd| extremes(both.map(|it| Numbers::splat(simd, it)), values).len());
    }
}

/// Its limbs are not those of the numbers outside, and have more room.
#[test]
fn avx2_is_right_for_its_own_fullest_and_emptiest_limbs() {
    const MOST: u64 = (1 << 29) + (1 << 18) - 1;
    let Some(simd) = Avx2::try_new() else { return eprintln!("skipped: no AVX2") };
    for (a, b) in (0..512).flat_map(|a| [0, 1, 256, 511, a, !a].map(|b| (a, b))) {
        let both = [a, b].map(|bits| pattern([MOST; 9], bits));
        let numbers = both.map(|it| Numbers { simd, limbs: it.map(|it| cast([it as u32; LANES])) });
        for result in extremes(numbers, both.map(|limbs| value(&limbs, 29))) {
            let mut limbs = result.limbs.into_iter().flat_map(cast::<_, [u32; LANES]>);
            assert!(limbs.all(|limb| u64::from(limb) <= MOST));
        }
    }
}
