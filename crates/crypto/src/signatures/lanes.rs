//! The sum of many points, each times its own number, on eight lanes.
//!
//! It is Pippenger's method with a byte for each digit. The lanes take eight digits of one number,
//! and each lane has its own buckets, so no two lanes ever want the same bucket and nothing is sorted.
//!
//! The lanes cannot add equal or opposite points. So each bucket starts at a secret random point,
//! which nobody can aim at, and those points' share is taken out at the end. A lane that met such a
//! sum all the same would end with `z = 0`, and then there is no answer.

use std::sync::OnceLock;

use alloy_primitives::U256;
use ark_ec::{CurveGroup, PrimeGroup};
use ark_ff::{AdditiveGroup, BigInt, PrimeField, Zero};
use ark_secp256k1::{Affine, Fr, Projective};

use crate::recovery::batch::{coordinate, integer};
use crate::recovery::field::{KINDS, LANES, Limbs, Numbers, Packed, Simd, limbs};
use crate::recovery::points::Points;

/// A digit is a byte less this, so from -127 to 128.
const BIAS: u8 = 0x7f;
/// One for each size of digit. What goes in bucket 0 is never read.
const BUCKETS: usize = 129;
/// The digits of a number, in groups of [`LANES`].
const GROUPS: usize = 4;

struct Term {
    x: Limbs,
    y: Limbs,
    /// Lowest first, each with the bias.
    digits: [[u8; LANES]; GROUPS],
}

impl Term {
    /// The digits reach just past half the group's order, so a larger number is negated, with its point.
    fn new((point, number): &(Affine, BigInt<4>)) -> Self {
        let (number, order) = (U256::from_limbs(number.0), U256::from_limbs(Fr::MODULUS.0));
        let (number, y) =
            if number.bit(255) { (order - number, -point.y) } else { (number, point.y) };
        let biased = number + U256::from_le_bytes([BIAS; 32]);
        let digits = biased.as_limbs().map(u64::to_le_bytes);
        Self { x: limbs(integer(point.x)), y: limbs(integer(y)), digits }
    }
}

/// Where each bucket starts, and what that adds to a lane's total.
struct Start {
    buckets: Vec<[Packed; LANES]>,
    total: Projective,
}

fn start<S: Simd>(simd: S) -> &'static Start {
    static START: [OnceLock<Start>; KINDS] = [const { OnceLock::new() }; KINDS];
    START[S::KIND].get_or_init(|| {
        let secrets =
            [(); BUCKETS].map(|()| Fr::from_le_bytes_mod_order(&rand::random::<[u8; 32]>()));
        let total: Fr = (0u64..).zip(secrets).map(|(digit, it)| Fr::from(digit) * it).sum();
        let bucket = |secret: Fr| {
            let point = (Projective::generator() * secret).into_affine();
            let point = [limbs(integer(point.x)), limbs(integer(point.y)), [1, 0, 0, 0, 0]];
            Points::new(simd, [&point; LANES]).pack()
        };
        Start { buckets: secrets.map(bucket).into(), total: Projective::generator() * total }
    })
}

/// No point may be the group's zero, and each number is below the group's order.
pub(super) fn weighted_sum<S: Simd>(simd: S, terms: &[(Affine, BigInt<4>)]) -> Option<Projective> {
    if terms.len() < S::FEWEST_TERMS {
        return Some(super::sum::weighted_sum(terms));
    }
    let (terms, start) = (Vec::from_iter(terms.iter().map(Term::new)), start(simd));
    let mut sum = Projective::ZERO;
    for group in (0..GROUPS).rev() {
        let mut buckets = start.buckets.clone();
        fill(simd, &mut buckets, &terms, group);
        let totals = total(simd, &buckets);
        for lane in (0..LANES).rev() {
            let [x, y, z] = totals.lane(lane).map(coordinate);
            let total = Some(Projective::new_unchecked(x, y, z)).filter(|_| !z.is_zero())?;
            sum = (0..u8::BITS).fold(sum, |sum, _| sum.double()) + total - start.total;
        }
    }
    Some(sum)
}

/// Adds each term's point, or its opposite, to one bucket of each lane.
fn fill<S: Simd>(simd: S, buckets: &mut [[Packed; LANES]], terms: &[Term], group: usize) {
    simd.run(
        #[inline(always)]
        || {
            for term in terms.iter().filter(|term| term.digits[group] != [BIAS; LANES]) {
                let (mut picked, mut sizes, mut negative) =
                    ([Packed::default(); LANES], [0; LANES], 0);
                for (lane, digit) in term.digits[group].into_iter().enumerate() {
                    sizes[lane] = usize::from(digit.abs_diff(BIAS));
                    negative |= u8::from(digit < BIAS) << lane;
                    picked[lane] = buckets[sizes[lane]][lane];
                }
                let (x, y) = (Numbers::splat(simd, term.x), Numbers::splat(simd, term.y));
                let y = y.or_in(negative, -y);
                let sums = Points::unpack(simd, &picked).add_affine(x, y).pack();
                for (lane, sum) in sums.into_iter().enumerate() {
                    buckets[sizes[lane]][lane] = sum;
                }
            }
        },
    )
}

/// For each lane, the sum of its buckets, each times its digit.
fn total<S: Simd>(simd: S, buckets: &[[Packed; LANES]]) -> Points<S> {
    simd.run(
        #[inline(always)]
        || {
            let mut above = Points::unpack(simd, &buckets[BUCKETS - 1]);
            let mut total = above;
            for bucket in buckets[1..BUCKETS - 1].iter().rev() {
                above = above.add(&Points::unpack(simd, bucket));
                total = total.add(&above);
            }
            total
        },
    )
}
