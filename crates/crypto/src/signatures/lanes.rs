//! The sum of many points, each times its own number, on eight lanes.
//!
//! It is Pippenger's method. A pass cuts each number into digits, and adds its point to one
//! [bucket](super::buckets) for each digit's place and size. The buckets are then points with short
//! numbers, so the next pass does the same to them, until one point is left for each bit.
//!
//! The lanes cannot add equal or opposite points. So each pass starts its buckets at a secret random
//! point, which nobody can aim at, and those points' share is taken out at the end. If such a sum comes
//! up all the same, there is no answer.

use std::sync::LazyLock;

use alloy_primitives::U256;
use ark_ff::{AdditiveGroup, BigInt, PrimeField};
use ark_secp256k1::{Affine, Fr, Projective};

use super::buckets::{Buckets, Member};
use super::times_generator;
use crate::recovery::batch::{BETA, Half, coordinate, integer, split};
use crate::recovery::field::{LANES, Limbs, Numbers, Packed, Simd, limbs};
use crate::recovery::points::{pack, signed_digit, unpack};

/// A number has 128 bits, and its top digit needs one more for a carry.
const BITS: u32 = u128::BITS + 1;
const WIDEST_DIGIT: u32 = 13;
/// The widths of the digits after the first pass.
const LATER_WIDTHS: [u32; 2] = [4, 1];

/// For each pass, a secret, and that multiple of the generator.
static STARTS: LazyLock<[(Fr, [Limbs; 2]); 1 + LATER_WIDTHS.len()]> = LazyLock::new(|| {
    std::array::from_fn(|_| {
        let secret = Fr::from_le_bytes_mod_order(&rand::random::<[u8; 32]>());
        let Affine { x, y, .. } = times_generator(secret);
        (secret, [x, y].map(|it| limbs(integer(it))))
    })
});

/// What a bucket's sum is to be multiplied by: `size · 2^bit`.
#[derive(Clone, Copy)]
struct Factor {
    size: u32,
    bit: u32,
}

pub(super) fn fewest_claims<S: Simd>(_: S) -> usize {
    S::FEWEST_CLAIMS
}

/// No point may be the group's zero, and each number is below the group's order.
pub(super) fn weighted_sum<S: Simd>(simd: S, terms: &[(Affine, BigInt<4>)]) -> Option<Projective> {
    let (mut points, numbers) = halved(simd, terms)?;
    let (mut factors, mut added) = (Vec::new(), Fr::ZERO);
    for (pass, (secret, start)) in STARTS.iter().enumerate() {
        let (buckets, all_factors) = match pass.checked_sub(1) {
            None => by_signed_digits(&numbers),
            Some(later) => by_digits(&factors, LATER_WIDTHS[later]),
        };
        points = buckets.sums(simd, &points, *start)?;
        factors = buckets.filled().map(|bucket| all_factors[bucket]).collect();
        added += *secret * total(&factors);
    }
    let mut at_bit = [Affine::default(); BITS as usize];
    for (point, factor) in points.into_iter().zip(factors) {
        let (x, y) = unpack(simd, [&point; LANES]);
        let [x, y] = [x, y].map(|it| coordinate(it.lane(0)));
        at_bit[factor.bit as usize] = Affine::new_unchecked(x, y);
    }
    let sum = at_bit.iter().rfold(Projective::ZERO, |sum, point| sum.double() + point);
    Some(sum - times_generator(added))
}

/// Makes two terms of each whose number has over 128 bits, which halves the buckets.
fn halved<S: Simd>(simd: S, terms: &[(Affine, BigInt<4>)]) -> Option<(Vec<Packed>, Vec<Half>)> {
    let mut all =
        (Vec::with_capacity(terms.len() * 3 / 2), Vec::with_capacity(terms.len() * 3 / 2));
    for terms in terms.chunks(LANES) {
        let point = |lane: usize| &terms[lane.min(terms.len() - 1)].0;
        let xs: [_; LANES] = std::array::from_fn(|lane| limbs(integer(point(lane).x)));
        let ys: [_; LANES] = std::array::from_fn(|lane| limbs(integer(point(lane).y)));
        let are_short = terms.iter().all(|(_, number)| number.0[2..] == [0; 2]);
        let (own, other) = simd.run(
            #[inline(always)]
            || {
                let (x, y) = (Numbers::new(simd, xs.each_ref()), Numbers::new(simd, ys.each_ref()));
                let other_x = if are_short { x } else { x * Numbers::splat(simd, limbs(BETA)) };
                (pack(x, y), pack(other_x, y))
            },
        );
        for (lane, (_, number)) in terms.iter().enumerate() {
            let number = U256::from_limbs(number.0);
            match number.try_into() {
                Ok(size) => all.extend([(own[lane], Half { size, is_negative: false })]),
                Err(_) => all.extend([own[lane], other[lane]].into_iter().zip(split(number)?)),
            }
        }
    }
    Some(all)
}

/// The digits have nearly equal widths, since a narrow one would crowd its few buckets.
fn by_signed_digits(numbers: &[Half]) -> (Buckets, Vec<Factor>) {
    // About twelve points in a bucket balance this pass against the later ones.
    let places = BITS.div_ceil((numbers.len() / 4).max(32).ilog2().min(WIDEST_DIGIT));
    let (mut members, mut factors) = (Vec::with_capacity(numbers.len()), Vec::new());
    let mut buckets = Buckets::default();
    for place in 0..places {
        let bit = BITS * place / places;
        let width = BITS * (place + 1) / places - bit;
        members.clear();
        for (point, number) in numbers.iter().enumerate() {
            let digit = signed_digit(number.size, bit, width);
            let member = Member::new(point, number.is_negative != (digit < 0));
            members.extend(digit.unsigned_abs().checked_sub(1).map(|bucket| (bucket, member)));
        }
        buckets.append(1 << (width - 1), &members);
        factors.extend((1..=1 << (width - 1)).map(|size| Factor { size, bit }));
    }
    (buckets.sorted(), factors)
}

fn by_digits(factors: &[Factor], width: u32) -> (Buckets, Vec<Factor>) {
    let (sizes, mut members) = ((1 << width) - 1, Vec::with_capacity(3 * factors.len()));
    for (point, factor) in factors.iter().enumerate() {
        for shift in (0..=factor.size.ilog2()).step_by(width as usize) {
            if let size @ 1.. = (factor.size >> shift) & sizes {
                members.push(((factor.bit + shift) * sizes + size - 1, Member::new(point, false)));
            }
        }
    }
    let mut buckets = Buckets::default();
    buckets.append((BITS * sizes) as usize, &members);
    let of_bit = |bit| (1..=sizes).map(move |size| Factor { size, bit });
    (buckets.sorted(), (0..BITS).flat_map(of_bit).collect())
}

fn total(factors: &[Factor]) -> Fr {
    let mut at_bit = [0; BITS as usize];
    factors.iter().for_each(|factor| at_bit[factor.bit as usize] += u64::from(factor.size));
    at_bit.into_iter().rfold(Fr::ZERO, |sum, sizes| sum.double() + Fr::from(sizes))
}
