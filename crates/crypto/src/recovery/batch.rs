//! The key of a signature `(r, s)` on the digest `z` is `(s/r)·R - (z/r)·G`, where `R` has `x = r`.
//!
//! Each scalar is split into two of 128 bits, so the four share half as many doublings. One inversion
//! serves every `r` of the batch, and one every result.

use std::sync::{LazyLock, OnceLock};

use alloy_primitives::{B512, U256, U512, uint};
use ark_ec::{CurveGroup, PrimeGroup, short_weierstrass::SWCurveConfig};
use ark_ff::{BigInt, Field, MontFp, PrimeField, Zero};
use ark_secp256k1::{Affine, Config, Fq, Fr, Projective};

use super::Signed;
use super::field::{KINDS, LANES, Limbs, Numbers, Packed, Simd, from_limbs, limbs, roots};
use super::points::{Points, Term, pack, sum};
use crate::signatures::{element, invert_all};

const ORDER: U256 = U256::from_limbs(Fr::MODULUS.0);
/// Multiplying a point by `LAMBDA` multiplies its `x` by `BETA`.
const LAMBDA: Fr = MontFp!("0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72");
pub const BETA: U256 =
    uint!(0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee_U256);
/// With these, [`split`] gives halves of at most 128 bits (Gallant, Lambert and Vanstone, 2001).
const MINUS_B1: u128 = 0xe4437ed6010e88286f547fa90abfe4c3;
const B2: u128 = 0x3086d221a7d46bcde86c90e49284eb15;

const CURVE_B: Limbs = [7, 0, 0, 0, 0];
/// The multiples of `R` are made for each signature, and those of `G` once.
const MULTIPLES_OF_R: usize = 16;
const MULTIPLES_OF_G: usize = 1_024;
/// How many sets of lanes take their square roots together.
const ROOTS_AT_ONCE: usize = 2;

/// What one lane works on. The default gives no key.
#[derive(Clone, Copy, Default)]
struct Job {
    x: U256,
    is_y_odd: bool,
    of_r: U256,
    of_g: U256,
}

/// `None` says nothing about a signature. The last are left out if they would fill too few lanes.
pub fn recover<S: Simd>(simd: S, all: &[Signed]) -> Vec<Option<B512>> {
    let left_out = Some(all.len() % LANES).filter(|last| *last < S::FEWEST_KEYS).unwrap_or(0);
    let all = &all[..all.len() - left_out];
    if all.is_empty() {
        return Vec::new();
    }
    let mut inverses: Vec<Fr> =
        all.iter().map(|(signature, _)| element(signature.r()).unwrap_or_default()).collect();
    invert_all(&mut inverses);
    let job = |((signature, digest), inverse): (&Signed, Fr)| {
        let of_r = Some(times(signature.s(), inverse)?).filter(|of_r| !of_r.is_zero())?;
        let of_g = times((*digest).into(), -inverse)?;
        Some(Job { x: signature.r(), is_y_odd: signature.v(), of_r, of_g })
    };
    let jobs: Vec<Job> =
        all.iter().zip(inverses).map(|pair| job(pair).unwrap_or_default()).collect();

    let mut keys = Vec::with_capacity(all.len() + LANES);
    for jobs in jobs.chunks(LANES * ROOTS_AT_ONCE) {
        let sets: [[Job; LANES]; ROOTS_AT_ONCE] = std::array::from_fn(|set| {
            std::array::from_fn(|lane| jobs.get(set * LANES + lane).copied().unwrap_or_default())
        });
        let xs = sets.map(|set| numbers(simd, set.map(|job| job.x)));
        let squares = xs.map(y_squared);
        let ys = match jobs.len() {
            ..=LANES => [roots([squares[0]])[0]; ROOTS_AT_ONCE],
            _ => roots(squares),
        };
        for set in 0..jobs.len().div_ceil(LANES) {
            keys.extend(recover_lanes(sets[set], [xs[set], ys[set], squares[set]]));
        }
    }
    let mut scales = Vec::from_iter(keys[..all.len()].iter().map(|key| key.z));
    invert_all(&mut scales);
    let coordinates = |(key, scale): (&Projective, Fq)| {
        let squared = Some(scale).filter(|it| !it.is_zero())?.square();
        let (x, y) = (key.x * squared, key.y * squared * scale);
        (y.square() == x.square() * x + Config::COEFF_B).then_some(())?;
        Some(B512::from_slice([x, y].map(|c| integer(c).to_be_bytes::<32>()).as_flattened()))
    };
    keys.iter().zip(scales).map(coordinates).collect()
}

pub fn guess_roots<S: Simd>(simd: S, squares: &[Fq]) -> Vec<Fq> {
    let some = |squares: &[Fq]| {
        let square = |at: usize| squares.get(at).copied().unwrap_or_default();
        let set =
            |set| numbers(simd, std::array::from_fn(|lane| integer(square(set * LANES + lane))));
        let ys = roots::<S, ROOTS_AT_ONCE>(std::array::from_fn(set));
        (0..squares.len()).map(move |at| coordinate(ys[at / LANES].lane(at % LANES)))
    };
    squares.chunks(LANES * ROOTS_AT_ONCE).flat_map(some).collect()
}

/// `y` may be either root of `square`, or no root at all.
fn recover_lanes<S: Simd>(
    jobs: [Job; LANES],
    [x, y, square]: [Numbers<S>; 3],
) -> [Projective; LANES] {
    let simd = x.simd;
    let multiples = Points::multiples(x, y, MULTIPLES_OF_R);
    let (z, mut tables) = (multiples[0].z, [[[Packed::default(); MULTIPLES_OF_R]; LANES]; 2]);
    let (miss, to_table) = simd.run(
        #[inline(always)]
        || {
            let beta = Numbers::splat(simd, limbs(BETA));
            for (at, points) in multiples.iter().enumerate() {
                for (tables, x) in tables.iter_mut().zip([points.x, points.x * beta]) {
                    for (table, packed) in tables.iter_mut().zip(&pack(x, points.y)) {
                        table[at] = *packed;
                    }
                }
            }
            let zz = z.square();
            ((y.times_itself().fold() - square.loose()).carry(), [zz, zz * z])
        },
    );
    let of_r: [_; LANES] = std::array::from_fn(|lane| {
        let Job { is_y_odd, of_r, .. } = jobs[lane];
        let is_opposite = from_limbs(y.lane(lane)).bit(0) != is_y_odd;
        let halves = split(of_r).filter(|_| from_limbs(miss.lane(lane)).is_zero())?;
        Some(halves.map(|half| Half { is_negative: half.is_negative != is_opposite, ..half }))
    });

    let half_of_r = |half: usize| {
        let halves = of_r.map(|halves| halves.unwrap_or_default()[half]);
        let negative = (0..LANES).map(|lane| u8::from(halves[lane].is_negative) << lane).sum();
        let multiples = tables[half].each_ref().map(|table| table.as_slice());
        Term { scalars: halves.map(|half| half.size), negative, multiples, scale: None }
    };
    let half_of_g = |half: usize| Term {
        scalars: jobs.map(|job| (job.of_g >> (128 * half)).wrapping_to()),
        negative: 0,
        multiples: [&multiples_of_g(simd)[half]; LANES],
        scale: Some(&to_table),
    };
    let terms = [half_of_r(0), half_of_r(1), half_of_g(0), half_of_g(1)];
    let mut keys = sum(simd, &terms);
    simd.run(
        #[inline(always)]
        || keys.z = keys.z * z,
    );
    std::array::from_fn(|lane| {
        let [x, y, z] = keys.lane(lane).map(coordinate);
        of_r[lane].map_or(Projective::zero(), |_| Projective::new_unchecked(x, y, z))
    })
}

#[derive(Clone, Copy, Default)]
pub struct Half {
    pub size: u128,
    pub is_negative: bool,
}

/// Finds `a` and `b` with `scalar = a + b·LAMBDA`. Since `a` is worked out from `b`, a poor `b` could
/// only make them too large.
pub fn split(scalar: U256) -> Option<[Half; 2]> {
    /// Each constant over the order, times 2³⁸⁴.
    static RATIOS: LazyLock<[U256; 2]> = LazyLock::new(|| {
        [B2, MINUS_B1].map(|it| ((U512::from(it) << 384_usize) / U512::from(ORDER)).to())
    });
    let [c1, c2] = RATIOS.map(|ratio| {
        let product: U512 = scalar.widening_mul(ratio);
        ((product + (U512::ONE << 383_usize)) >> 384_usize).to::<U256>()
    });
    let b = (c1 * U256::from(MINUS_B1)).wrapping_sub(c2 * U256::from(B2));
    let b = if b.bit(255) { b.wrapping_add(ORDER) } else { b };
    let (a, is_short) = scalar.overflowing_sub(times(b, LAMBDA)?);
    let half = |value: U256| match u128::try_from(value) {
        Ok(size) => Some(Half { size, is_negative: false }),
        Err(_) => Some(Half { size: (ORDER - value).try_into().ok()?, is_negative: true }),
    };
    Some([half(if is_short { a.wrapping_add(ORDER) } else { a })?, half(b)?])
}

/// `None` unless `number` is below the order. The library keeps each value multiplied by a constant,
/// which a product loses once. So a plain number needs no conversion, and gives a plain result.
fn times(number: U256, factor: Fr) -> Option<U256> {
    let product = || Fr::new_unchecked(BigInt(number.into_limbs())) * factor;
    (number < ORDER).then(|| U256::from_limbs(product().0.0))
}

/// Those of `G`, and those of `2¹²⁸·G`.
fn multiples_of_g<S: Simd>(simd: S) -> &'static [Vec<Packed>; 2] {
    static TABLES: [OnceLock<[Vec<Packed>; 2]>; KINDS] = [const { OnceLock::new() }; KINDS];
    TABLES[S::KIND].get_or_init(|| {
        [Fr::ONE, Fr::from(2).pow([128])].map(|factor| {
            let base = Projective::generator() * factor;
            let all = std::iter::successors(Some(base), |last| Some(*last + base));
            let packed = |Affine { x, y, .. }| {
                let [x, y] = [x, y].map(|it| Numbers::splat(simd, limbs(integer(it))));
                pack(x, y)[0]
            };
            let all = Vec::from_iter(all.take(MULTIPLES_OF_G));
            Projective::normalize_batch(&all).into_iter().map(packed).collect()
        })
    })
}

fn y_squared<S: Simd>(x: Numbers<S>) -> Numbers<S> {
    x.simd.run(
        #[inline(always)]
        || (x.square().times(x).fold() + Numbers::splat(x.simd, CURVE_B).loose()).carry(),
    )
}

pub fn integer(value: impl PrimeField<BigInt = BigInt<4>>) -> U256 {
    U256::from_limbs(value.into_bigint().0)
}

fn numbers<S: Simd>(simd: S, lanes: [U256; LANES]) -> Numbers<S> {
    Numbers::new(simd, lanes.map(limbs).each_ref())
}

pub fn coordinate(limbs: Limbs) -> Fq {
    Fq::new(BigInt(from_limbs(limbs).into_limbs()))
}
