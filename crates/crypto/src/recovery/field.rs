//! Arithmetic modulo secp256k1's prime, on eight numbers at once.
//!
//! A number is five limbs. The multiplier reads only 52 bits of each, so every operation leaves the
//! first four below 2⁵², and the last below 2⁴⁸ + 2¹². The number may then exceed the prime a little.
//!
//! Bringing limbs back to that size costs a fifth of a multiplication. So a formula can stop short, at
//! a [`Product`] or at [`Loose`] limbs, and add up several of those before it pays.

use std::arch::x86_64::__m512i;
use std::ops::{Add, Mul, Neg, Sub};

use alloy_primitives::U256;
use pulp::cast;

pulp::simd_type! {
    /// Proof that this processor has the instructions.
    pub struct Ifma {
        avx: "avx512f",
        ifma: "avx512ifma",
    }
}

pub const LANES: usize = 8;
const LIMB_MASK: u64 = (1 << 52) - 1;
const TOP_MASK: u64 = (1 << 48) - 1;
/// 2²⁵⁶ modulo the prime.
const WRAP: u64 = 0x1_0000_03d1;
const PRIME: Limbs = [(1 << 52) - WRAP, LIMB_MASK, LIMB_MASK, LIMB_MASK, TOP_MASK];
/// Subtracting adds 2 to this power times the prime, so that no limb goes below zero.
const BIAS_BITS: u32 = 10;

/// One number, lowest limb first.
pub type Limbs = [u64; 5];

pub fn limbs(number: U256) -> Limbs {
    std::array::from_fn(|at| (number >> (52 * at)).as_limbs()[0] & LIMB_MASK)
}

/// The number below the prime that these limbs stand for.
pub fn from_limbs([a, b, c, d, top]: Limbs) -> U256 {
    let low =
        U256::from_limbs([a | b << 52, b >> 12 | c << 40, c >> 24 | d << 28, d >> 36 | top << 16]);
    let wrap = U256::from(WRAP);
    let (less_prime, is_past_prime) = low.overflowing_add(wrap);
    if top > TOP_MASK || is_past_prime { less_prime } else { low }
}

/// The operations are fast only when inlined into [`Ifma::run`].
#[derive(Clone, Copy)]
pub struct Numbers {
    pub simd: Ifma,
    pub(super) limbs: [__m512i; 5],
}

/// The ten columns of a product, or of a sum of up to three.
#[derive(Clone, Copy)]
pub struct Product {
    simd: Ifma,
    columns: [__m512i; 10],
}

/// Five limbs that may be too large to multiply. Those of one [`Product`] are below 11 × 2⁵², and those
/// of three below 2⁵⁷. What is subtracted must stay below 63 × 2⁵², and only once before a carry.
#[derive(Clone, Copy)]
pub struct Loose {
    simd: Ifma,
    limbs: [__m512i; 5],
}

impl Ifma {
    /// Compiles `work` for these instructions. The bound matters: given straight to `vectorize`, a
    /// closure is called through a shim that is not inlined, and runs many times slower.
    #[inline(always)]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        self.vectorize(work)
    }

    #[inline(always)]
    fn splat(self, word: u64) -> __m512i {
        cast([word; LANES])
    }

    #[inline(always)]
    fn add(self, a: __m512i, b: __m512i) -> __m512i {
        self.avx._mm512_add_epi64(a, b)
    }

    /// Turns eight rows of eight words into the eight columns.
    #[inline(always)]
    pub fn transpose(self, mut rows: [__m512i; LANES]) -> [__m512i; LANES] {
        let evens = cast([0u64, 2, 4, 6, 8, 10, 12, 14]);
        let odds = cast([1u64, 3, 5, 7, 9, 11, 13, 15]);
        for _ in 0..LANES.ilog2() {
            let old = rows;
            for pair in 0..LANES / 2 {
                let (a, b) = (old[2 * pair], old[2 * pair + 1]);
                rows[pair] = self.avx._mm512_permutex2var_epi64(a, evens, b);
                rows[pair + LANES / 2] = self.avx._mm512_permutex2var_epi64(a, odds, b);
            }
        }
        rows
    }

    /// Adds `a·b` to two neighbouring columns.
    #[inline(always)]
    fn add_product(self, columns: &mut [__m512i; 10], at: usize, a: __m512i, b: __m512i) {
        columns[at] = self.ifma._mm512_madd52lo_epu64(columns[at], a, b);
        columns[at + 1] = self.ifma._mm512_madd52hi_epu64(columns[at + 1], a, b);
    }
}

impl Product {
    /// Adds `a·b`.
    #[inline(always)]
    pub fn plus(mut self, a: Numbers, b: Numbers) -> Self {
        for (i, a) in a.limbs.into_iter().enumerate() {
            for (j, b) in b.limbs.into_iter().enumerate() {
                self.simd.add_product(&mut self.columns, i + j, a, b);
            }
        }
        self
    }

    #[inline(always)]
    pub fn twice(mut self) -> Self {
        for column in &mut self.columns {
            *column = self.simd.add(*column, *column);
        }
        self
    }

    /// Moves the upper five columns, which have the weight 2²⁶⁰, into the lower.
    #[inline(always)]
    pub fn fold(self) -> Loose {
        let Self { simd, mut columns } = self;
        // The multiplier ignores the bits that have been carried, so they need not be cleared.
        let mut upper = [columns[5], columns[6], columns[7], columns[8], columns[9]];
        for at in 0..4 {
            upper[at + 1] = simd.add(upper[at + 1], simd.avx._mm512_srli_epi64::<52>(upper[at]));
        }
        let weight = simd.splat(WRAP << 4);
        columns[5] = simd.splat(0);
        for (at, limb) in upper.into_iter().enumerate() {
            simd.add_product(&mut columns, at, limb, weight);
        }
        let left_over = columns[5];
        simd.add_product(&mut columns, 0, left_over, weight);
        Loose { simd, limbs: [columns[0], columns[1], columns[2], columns[3], columns[4]] }
    }
}

impl Loose {
    #[inline(always)]
    pub fn twice(self) -> Self {
        self + self
    }

    /// Takes limbs below 2⁶³, and moves all but 52 bits of each into the next.
    #[inline(always)]
    pub fn carry(self) -> Numbers {
        let Self { simd, mut limbs } = self;
        let wraps = simd.avx._mm512_srli_epi64::<48>(limbs[4]);
        limbs[4] = simd.avx._mm512_and_si512(limbs[4], simd.splat(TOP_MASK));
        limbs[0] = simd.ifma._mm512_madd52lo_epu64(limbs[0], wraps, simd.splat(WRAP));
        for at in 0..4 {
            limbs[at + 1] = simd.add(limbs[at + 1], simd.avx._mm512_srli_epi64::<52>(limbs[at]));
            limbs[at] = simd.avx._mm512_and_si512(limbs[at], simd.splat(LIMB_MASK));
        }
        Numbers { simd, limbs }
    }
}

impl Numbers {
    #[inline(always)]
    pub fn new(simd: Ifma, lanes: [&Limbs; LANES]) -> Self {
        let mut limbs = [[0; LANES]; 5];
        for (lane, number) in lanes.into_iter().enumerate() {
            for at in 0..5 {
                limbs[at][lane] = number[at];
            }
        }
        Self { simd, limbs: cast(limbs) }
    }

    #[inline(always)]
    pub fn splat(simd: Ifma, number: Limbs) -> Self {
        let [a, b, c, d, e] = number;
        Self {
            simd,
            limbs: [simd.splat(a), simd.splat(b), simd.splat(c), simd.splat(d), simd.splat(e)],
        }
    }

    #[inline(always)]
    pub fn lane(&self, lane: usize) -> Limbs {
        let limbs: [[u64; LANES]; 5] = cast(self.limbs);
        [limbs[0][lane], limbs[1][lane], limbs[2][lane], limbs[3][lane], limbs[4][lane]]
    }

    /// Takes `other`'s number in each lane whose bit is set.
    #[inline(always)]
    pub fn or_in(mut self, lanes: u8, other: Self) -> Self {
        for (limb, other) in self.limbs.iter_mut().zip(other.limbs) {
            *limb = self.simd.avx._mm512_mask_blend_epi64(lanes, *limb, other);
        }
        self
    }

    #[inline(always)]
    pub fn loose(self) -> Loose {
        Loose { simd: self.simd, limbs: self.limbs }
    }

    #[inline(always)]
    pub fn times(self, other: Self) -> Product {
        Product { simd: self.simd, columns: [self.simd.splat(0); 10] }.plus(self, other)
    }

    #[inline(always)]
    pub fn times_itself(self) -> Product {
        let Self { simd, limbs } = self;
        let mut columns = [simd.splat(0); 10];
        for i in 0..5 {
            for j in i + 1..5 {
                simd.add_product(&mut columns, i + j, limbs[i], limbs[j]);
            }
        }
        let mut product = Product { simd, columns }.twice();
        for (at, limb) in limbs.into_iter().enumerate() {
            simd.add_product(&mut product.columns, 2 * at, limb, limb);
        }
        product
    }

    #[inline(always)]
    pub fn square(self) -> Self {
        self.times_itself().fold().carry()
    }
}

/// Raises each to the power (p + 1) / 4, which gives a square's root. One squaring is a long chain of
/// carries, so `N` side by side take little longer than one.
pub fn roots<const N: usize>(x1: [Numbers; N]) -> [Numbers; N] {
    // `xn` is the power whose exponent is n ones.
    let x2 = extend(x1, 1, &x1);
    let x3 = extend(x2, 1, &x1);
    let x6 = extend(x3, 3, &x3);
    let x11 = extend(extend(x6, 3, &x3), 2, &x2);
    let x22 = extend(x11, 11, &x11);
    let x44 = extend(x22, 22, &x22);
    let x88 = extend(x44, 44, &x44);
    let x223 = extend(extend(extend(x88, 88, &x88), 44, &x44), 3, &x3);
    let one = [Numbers::splat(x1[0].simd, [1, 0, 0, 0, 0]); N];
    extend(extend(extend(x223, 23, &x22), 6, &x2), 2, &one)
}

/// Squares each number `bits` times, and multiplies it by its `tail`.
#[inline(never)]
fn extend<const N: usize>(mut all: [Numbers; N], bits: u32, tails: &[Numbers; N]) -> [Numbers; N] {
    tails[0].simd.run(
        #[inline(always)]
        || {
            for _ in 0..bits {
                for numbers in &mut all {
                    *numbers = numbers.square();
                }
            }
            for (numbers, tail) in all.iter_mut().zip(tails) {
                *numbers = *numbers * *tail;
            }
            all
        },
    )
}

impl Add for Loose {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for (limb, other) in self.limbs.iter_mut().zip(other.limbs) {
            *limb = self.simd.add(*limb, other);
        }
        self
    }
}

impl Neg for Loose {
    type Output = Self;

    #[inline(always)]
    fn neg(mut self) -> Self {
        for (limb, prime) in self.limbs.iter_mut().zip(PRIME) {
            *limb = self.simd.avx._mm512_sub_epi64(self.simd.splat(prime << BIAS_BITS), *limb);
        }
        self
    }
}

impl Sub for Loose {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

impl Neg for Numbers {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        (-self.loose()).carry()
    }
}

impl Mul for Numbers {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.times(other).fold().carry()
    }
}
