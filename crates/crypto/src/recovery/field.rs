//! Arithmetic modulo secp256k1's prime, on eight numbers at once, with AVX-512 IFMA or with AVX2.
//!
//! Bringing limbs back to the size that the multiplier takes costs up to a fifth of a multiplication.
//! So a formula can stop short, at a [`Product`] or at [`Loose`] limbs, and add up several of those
//! before it pays.

mod avx2;
mod ifma;
#[cfg(test)]
mod tests;

use std::ops::{Add, Mul, Neg, Sub};

use alloy_primitives::U256;

pub use avx2::Avx2;
pub use ifma::Ifma;

pub const LANES: usize = 8;
/// How many kinds of [`Simd`] there are.
pub const KINDS: usize = 2;
const LIMB_MASK: u64 = (1 << 52) - 1;
const TOP_MASK: u64 = (1 << 48) - 1;
/// 2²⁵⁶ modulo the prime.
const WRAP: u64 = 0x1_0000_03d1;

/// One number outside the lanes, lowest limb first. The first four are below 2⁵², and the last is below
/// 2⁴⁸ + 2¹², so it may exceed the prime a little.
pub type Limbs = [u64; 5];

pub fn limbs(number: U256) -> Limbs {
    let [a, b, c, d] = number.into_limbs();
    [a, a >> 52 | b << 12, b >> 40 | c << 24, c >> 28 | d << 36, d >> 16].map(|it| it & LIMB_MASK)
}

/// The number below the prime that these limbs stand for.
pub fn from_limbs([a, b, c, d, top]: Limbs) -> U256 {
    let low =
        U256::from_limbs([a | b << 52, b >> 12 | c << 40, c >> 24 | d << 28, d >> 36 | top << 16]);
    let wrap = U256::from(WRAP);
    let (less_prime, is_past_prime) = low.overflowing_add(wrap);
    if top > TOP_MASK || is_past_prime { less_prime } else { low }
}

/// One lane's two numbers in two cache lines, which are quick to move in and out of a lane. Only the
/// kind of [`Simd`] that packed them can read them.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Packed([[u64; LANES]; 2]);

/// Proof that this processor has some instructions, and the arithmetic on them. The operations are
/// fast only when inlined into [`Simd::run`].
pub trait Simd: Copy {
    /// What [`Numbers`] and [`Loose`] hold.
    type Vectors: Copy;
    /// What a [`Product`] holds.
    type Columns: Copy;
    /// Its place among the [`KINDS`], for tables that are [`Packed`].
    const KIND: usize;
    /// The library recovers fewer keys than this sooner than the lanes do.
    const FEWEST_KEYS: usize;
    /// Recovering fewer keys than this is quicker than checking them with one sum.
    const FEWEST_CLAIMS: usize;

    /// Compiles `work` for these instructions. The bound matters: given straight to `vectorize`, a
    /// closure is called through a shim that is not inlined, and runs many times slower.
    fn run<T>(self, work: impl FnOnce() -> T) -> T;
    fn gather(self, lanes: [&Limbs; LANES]) -> Self::Vectors;
    fn splat(self, number: Limbs) -> Self::Vectors;
    fn lane(self, all: &Self::Vectors, lane: usize) -> Limbs;
    fn pack(self, both: [Self::Vectors; 2]) -> [Packed; LANES];
    fn unpack(self, lanes: [&Packed; LANES]) -> [Self::Vectors; 2];
    fn blend(self, lanes: u8, unset: Self::Vectors, set: Self::Vectors) -> Self::Vectors;
    fn add(self, a: Self::Vectors, b: Self::Vectors) -> Self::Vectors;
    fn negate(self, a: Self::Vectors) -> Self::Vectors;
    fn carry(self, a: Self::Vectors) -> Self::Vectors;
    fn times(self, a: &Self::Vectors, b: &Self::Vectors) -> Self::Columns;
    fn times_itself(self, a: &Self::Vectors) -> Self::Columns;
    fn plus(self, sum: Self::Columns, a: &Self::Vectors, b: &Self::Vectors) -> Self::Columns;
    fn twice(self, product: Self::Columns) -> Self::Columns;
    fn fold(self, product: Self::Columns) -> Self::Vectors;
    /// [`Simd::fold`] and [`Simd::carry`], for what one multiplication gave.
    fn reduce(self, product: Self::Columns) -> Self::Vectors;
}

/// The value of `$work` with the widest instructions that this processor has as `$simd`, if any.
macro_rules! with_best_simd {
    (|$simd:ident| $work:expr) => {
        match $crate::recovery::field::Ifma::try_new().filter(|_| $crate::choice::allows_avx512()) {
            Some($simd) => Some($work),
            None => $crate::recovery::field::Avx2::try_new().map(|$simd| $work),
        }
    };
}
pub(crate) use with_best_simd;

/// The same with each kind that it has, widest first. It would otherwise never run the narrower code.
#[cfg(test)]
macro_rules! with_each_simd {
    (|$simd:ident| $work:expr) => {{
        let ifma = $crate::recovery::field::Ifma::try_new().map(|$simd| $work);
        let avx2 = $crate::recovery::field::Avx2::try_new().map(|$simd| $work);
        Vec::from_iter(ifma.into_iter().chain(avx2))
    }};
}
#[cfg(test)]
pub(crate) use with_each_simd;

/// Eight numbers that can be multiplied.
#[derive(Clone, Copy)]
pub struct Numbers<S: Simd> {
    pub simd: S,
    pub(super) limbs: S::Vectors,
}

/// A product, or a sum of up to three.
#[derive(Clone, Copy)]
pub struct Product<S: Simd> {
    simd: S,
    columns: S::Columns,
}

/// Limbs that may be too large to multiply. Between two carries, a formula may subtract once, up to
/// four numbers or products from one. Or it may add up three.
#[derive(Clone, Copy)]
pub struct Loose<S: Simd> {
    simd: S,
    limbs: S::Vectors,
}

impl<S: Simd> Product<S> {
    /// Adds `a·b`.
    #[inline(always)]
    pub fn plus(self, a: Numbers<S>, b: Numbers<S>) -> Self {
        Self { columns: self.simd.plus(self.columns, &a.limbs, &b.limbs), ..self }
    }

    #[inline(always)]
    pub fn twice(self) -> Self {
        Self { columns: self.simd.twice(self.columns), ..self }
    }

    #[inline(always)]
    pub fn fold(self) -> Loose<S> {
        Loose { simd: self.simd, limbs: self.simd.fold(self.columns) }
    }
}

impl<S: Simd> Loose<S> {
    #[inline(always)]
    pub fn twice(self) -> Self {
        self + self
    }

    #[inline(always)]
    pub fn carry(self) -> Numbers<S> {
        Numbers { simd: self.simd, limbs: self.simd.carry(self.limbs) }
    }
}

impl<S: Simd> Numbers<S> {
    #[inline(always)]
    pub fn new(simd: S, lanes: [&Limbs; LANES]) -> Self {
        Self { simd, limbs: simd.gather(lanes) }
    }

    #[inline(always)]
    pub fn splat(simd: S, number: Limbs) -> Self {
        Self { simd, limbs: simd.splat(number) }
    }

    #[inline(always)]
    pub fn lane(&self, lane: usize) -> Limbs {
        self.simd.lane(&self.limbs, lane)
    }

    /// Takes `other`'s number in each lane whose bit is set.
    #[inline(always)]
    pub fn or_in(self, lanes: u8, other: Self) -> Self {
        Self { limbs: self.simd.blend(lanes, self.limbs, other.limbs), ..self }
    }

    #[inline(always)]
    pub fn loose(self) -> Loose<S> {
        Loose { simd: self.simd, limbs: self.limbs }
    }

    #[inline(always)]
    pub fn times(self, other: Self) -> Product<S> {
        Product { simd: self.simd, columns: self.simd.times(&self.limbs, &other.limbs) }
    }

    #[inline(always)]
    pub fn times_itself(self) -> Product<S> {
        Product { simd: self.simd, columns: self.simd.times_itself(&self.limbs) }
    }

    #[inline(always)]
    pub fn square(self) -> Self {
        Self { limbs: self.simd.reduce(self.times_itself().columns), ..self }
    }
}

/// Raises each to the power (p + 1) / 4, which gives a square's root. One squaring is a long chain of
/// carries, so `N` side by side take little longer than one.
pub fn roots<S: Simd, const N: usize>(x1: [Numbers<S>; N]) -> [Numbers<S>; N] {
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
fn extend<S: Simd, const N: usize>(
    mut all: [Numbers<S>; N],
    bits: u32,
    tails: &[Numbers<S>; N],
) -> [Numbers<S>; N] {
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

impl<S: Simd> Add for Loose<S> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self { limbs: self.simd.add(self.limbs, other.limbs), ..self }
    }
}

impl<S: Simd> Neg for Loose<S> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self { limbs: self.simd.negate(self.limbs), ..self }
    }
}

impl<S: Simd> Sub for Loose<S> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

impl<S: Simd> Neg for Numbers<S> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        (-self.loose()).carry()
    }
}

impl<S: Simd> Mul for Numbers<S> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self { limbs: self.simd.reduce(self.times(other).columns), ..self }
    }
}
