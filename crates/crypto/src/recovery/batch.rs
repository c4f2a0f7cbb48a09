//! The key of a signature `(r, s)` on the digest `z` is `(s/r)·R - (z/r)·G`, where `R` has `x = r`.
//!
//! Each scalar is split into two of 128 bits, so the four share half as many doublings. One inversion
//! serves every `r` of the batch, and one every result.

use std::sync::OnceLock;

use alloy_primitives::{B512, U256, U512, uint};
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{BigInt, Field, MontFp, PrimeField, Zero, batch_inversion};
use ark_secp256k1::{Affine, Fq, Fr, Projective};

use super::Signed;
use super::field::{Ifma, LANES, Limbs, Numbers, limbs, roots};
use super::points::{Point, Points, Term, sum};
use crate::signatures::element;

/// Multiplying a point by `LAMBDA` multiplies its `x` by `BETA`.
const LAMBDA: Fr = MontFp!("0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72");
const BETA: U256 = uint!(0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee_U256);
/// With these, [`split`] gives halves of at most 128 bits (Gallant, Lambert and Vanstone, 2001).
const MINUS_B1: u128 = 0xe4437ed6010e88286f547fa90abfe4c3;
const B2: u128 = 0x3086d221a7d46bcde86c90e49284eb15;

const ONE: Limbs = [1, 0, 0, 0, 0];
const CURVE_B: Fq = MontFp!("7");
/// The multiples of `R` are made for each signature, and those of `G` once.
const MULTIPLES_OF_R: usize = 16;
const MULTIPLES_OF_G: usize = 1_024;
/// How many sets of lanes take their square roots together.
const ROOTS_AT_ONCE: usize = 2;

/// What one lane works on. The default gives no key.
#[derive(Clone, Copy, Default)]
struct Job {
    x: Fq,
    is_y_odd: bool,
    of_r: Fr,
    of_g: Fr,
}

/// `None` says nothing about a signature.
pub fn recover(simd: Ifma, all: &[Signed]) -> Vec<Option<B512>> {
    let mut inverses: Vec<Fr> =
        all.iter().map(|(signature, _)| element(signature.r()).unwrap_or_default()).collect();
    batch_inversion(&mut inverses);
    let job = |((signature, digest), inverse): (&Signed, Fr)| {
        let of_r = Some(element::<Fr>(signature.s())? * inverse).filter(|of_r| !of_r.is_zero())?;
        let of_g = -element::<Fr>((*digest).into())? * inverse;
        Some(Job { x: element(signature.r())?, is_y_odd: signature.v(), of_r, of_g })
    };
    let jobs: Vec<Job> =
        all.iter().zip(inverses).map(|pair| job(pair).unwrap_or_default()).collect();

    let mut keys = Vec::with_capacity(all.len() + LANES);
    for jobs in jobs.chunks(LANES * ROOTS_AT_ONCE) {
        let sets: [[Job; LANES]; ROOTS_AT_ONCE] = std::array::from_fn(|set| {
            std::array::from_fn(|lane| jobs.get(set * LANES + lane).copied().unwrap_or_default())
        });
        let ys = roots(sets.map(|set| numbers(simd, set.map(|job| y_squared(job.x)))));
        for (set, y) in sets.into_iter().zip(ys).take(jobs.len().div_ceil(LANES)) {
            keys.extend(recover_lanes(simd, set, y));
        }
    }
    let coordinates = |key: Affine| {
        let (x, y) = key.xy().filter(|_| key.is_on_curve())?;
        Some(B512::from_slice([x, y].map(|c| integer(c).to_be_bytes::<32>()).as_flattened()))
    };
    Projective::normalize_batch(&keys[..all.len()]).into_iter().map(coordinates).collect()
}

pub fn guess_roots(simd: Ifma, squares: &[Fq]) -> Vec<Fq> {
    let some = |squares: &[Fq]| {
        let square = |at: usize| squares.get(at).copied().unwrap_or_default();
        let set = |set| numbers(simd, std::array::from_fn(|lane| square(set * LANES + lane)));
        let ys = roots::<ROOTS_AT_ONCE>(std::array::from_fn(set));
        (0..squares.len()).map(move |at| from_limbs(ys[at / LANES].lane(at % LANES)))
    };
    squares.chunks(LANES * ROOTS_AT_ONCE).flat_map(some).collect()
}

/// `y` may be either root, or no root at all.
fn recover_lanes(simd: Ifma, jobs: [Job; LANES], y: Numbers) -> [Projective; LANES] {
    let of_r = std::array::from_fn(|lane| {
        let (job, y) = (jobs[lane], from_limbs(y.lane(lane)));
        let of_r = if integer(y).bit(0) == job.is_y_odd { job.of_r } else { -job.of_r };
        split(of_r).filter(|_| y.square() == y_squared(job.x))
    });
    let of_g = jobs.map(|job| integer(job.of_g));

    let r = Points { x: numbers(simd, jobs.map(|job| job.x)), y, z: Numbers::splat(simd, ONE) };
    let mut multiples = r.multiples(MULTIPLES_OF_R);
    let plain = by_lane(&multiples);
    let beta = Numbers::splat(simd, limbs(BETA));
    simd.run(
        #[inline(always)]
        || {
            for points in &mut multiples {
                points.x = points.x * beta;
            }
        },
    );
    let tables = [plain, by_lane(&multiples)];

    let half_of_r = |half: usize| {
        let halves = of_r.map(|halves| halves.unwrap_or_default()[half]);
        let negative = (0..LANES).map(|lane| u8::from(halves[lane].is_negative) << lane).sum();
        let multiples = tables[half].each_ref().map(|table| table.as_slice());
        Term { scalars: halves.map(|half| half.size), negative, multiples }
    };
    let half_of_g = |half: usize| Term {
        scalars: of_g.map(|scalar| (scalar >> (128 * half)).wrapping_to()),
        negative: 0,
        multiples: [&multiples_of_g(simd)[half]; LANES],
    };
    let keys = sum(simd, &[half_of_r(0), half_of_r(1), half_of_g(0), half_of_g(1)]);
    std::array::from_fn(|lane| {
        let [x, y, z] = keys.lane(lane).map(from_limbs);
        of_r[lane].map_or(Projective::zero(), |_: [Half; 2]| Projective::new_unchecked(x, y, z))
    })
}

#[derive(Clone, Copy, Default)]
struct Half {
    size: u128,
    is_negative: bool,
}

/// Finds `a` and `b` with `scalar = a + b·LAMBDA`. Since `a` is worked out from `b`, a poor `b` could
/// only make them too large.
fn split(scalar: Fr) -> Option<[Half; 2]> {
    let (wide, order) = (U512::from(integer(scalar)), U512::from(U256::from_limbs(Fr::MODULUS.0)));
    let rounded = |factor: u128| {
        let quotient: U512 = (wide * U512::from(factor) + (order >> 1)) / order;
        Fr::from(quotient.wrapping_to::<u128>())
    };
    let b = rounded(B2) * Fr::from(MINUS_B1) - rounded(MINUS_B1) * Fr::from(B2);
    let half = |value: Fr| match u128::try_from(integer(value)) {
        Ok(size) => Some(Half { size, is_negative: false }),
        Err(_) => Some(Half { size: integer(-value).try_into().ok()?, is_negative: true }),
    };
    Some([half(scalar - b * LAMBDA)?, half(b)?])
}

/// Those of `G`, and those of `2¹²⁸·G`.
fn multiples_of_g(simd: Ifma) -> &'static [Vec<Point>; 2] {
    static TABLES: OnceLock<[Vec<Point>; 2]> = OnceLock::new();
    TABLES.get_or_init(|| {
        [Fr::ONE, Fr::from(2).pow([128])].map(|factor| {
            let base = (Affine::generator() * factor).into_affine();
            let base = [limbs(integer(base.x)), limbs(integer(base.y)), ONE];
            let multiples = Points::new(simd, [&base; LANES]).multiples(MULTIPLES_OF_G);
            multiples.iter().map(|points| points.lane(0)).collect()
        })
    })
}

fn by_lane(multiples: &[Points]) -> [[Point; MULTIPLES_OF_R]; LANES] {
    std::array::from_fn(|lane| std::array::from_fn(|at| multiples[at].lane(lane)))
}

fn y_squared(x: Fq) -> Fq {
    x.square() * x + CURVE_B
}

pub fn integer(value: impl PrimeField<BigInt = BigInt<4>>) -> U256 {
    U256::from_limbs(value.into_bigint().0)
}

fn numbers(simd: Ifma, lanes: [Fq; LANES]) -> Numbers {
    Numbers::new(simd, lanes.map(|value| limbs(integer(value))).each_ref())
}

pub fn from_limbs([a, b, c, d, top]: Limbs) -> Fq {
    const TOP_WEIGHT: Fq = MontFp!("0x10000000000000000000000000000000000000000000000000000");
    let low = BigInt([a | b << 52, b >> 12 | c << 40, c >> 24 | d << 28, d >> 36]);
    Fq::new(low) + Fq::from(top) * TOP_WEIGHT
}
