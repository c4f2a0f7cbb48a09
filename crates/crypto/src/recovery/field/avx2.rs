//! The arithmetic with AVX2, on its floating-point multiplier, which reads 53 bits where the one for
//! integers reads 32. See `journal/whole-numbers-in-doubles.md`.
//!
//! A number is six limbs that lie 43 bits apart. Each is a whole number of either sign in a double, and
//! is below 2⁴³ in size after a carry. A product's limbs are below 2⁴⁷, so sums of them are exact.
//!
//! Nothing is lost by rounding. A fused multiply-add rounds only its result, so a second one can work out
//! exactly what the first dropped.

use std::arch::{asm, x86_64::__m256d};

use pulp::cast;

use super::{LANES, LIMB_MASK, Limbs, Packed, Simd, WRAP};

pulp::simd_type! {
    /// Proof that this processor has the instructions.
    pub struct Avx2 {
        avx: "avx",
        avx2: "avx2",
        fma: "fma",
    }
}

const LIMBS: usize = 6;
const BITS: usize = 43;
const MASK: u64 = (1 << BITS) - 1;
const BASE: f64 = (1u64 << BITS) as f64;
/// 2²⁵⁸ modulo the prime.
const TOP_WRAP: u64 = WRAP << (LIMBS * BITS - 256);
/// The doubles within 2⁹⁴ of this are exactly the multiples of [`BASE`], so adding it rounds to one.
const ROUNDER: f64 = (3u64 << 51) as f64 * BASE;

/// Four lanes' numbers.
type Half = [__m256d; LIMBS];
type Vectors = [Half; 2];

/// A loop over these values. The compiler does not unroll so much by itself.
macro_rules! unrolled {
    ($name:ident in [$($value:literal)*] $body:block) => {
        $({
            let $name: usize = $value;
            $body
        })*
    };
}

#[inline(always)]
fn narrow(number: &Limbs) -> [f64; LIMBS] {
    let mut limbs = [0.0; LIMBS];
    unrolled!(at in [0 1 2 3 4 5] {
        let (word, shift) = (at * BITS / 52, at * BITS % 52);
        let above = number.get(word + 1).map_or(0, |above| above << (52 - shift));
        limbs[at] = ((number[word] >> shift | above) & MASK) as f64;
    });
    limbs
}

fn widen(limbs: [f64; LIMBS]) -> Limbs {
    const TOP_BITS: usize = 256 - (LIMBS - 1) * BITS;
    // Adding eight times the prime leaves no limb below zero.
    let mut limbs = limbs.map(|limb| (2 * MASK).wrapping_add_signed(limb as i64));
    limbs[0] -= 2 * (TOP_WRAP - 1);
    let mut sums = [0u128; 5];
    sums[0] = u128::from((limbs[LIMBS - 1] >> TOP_BITS) * WRAP);
    limbs[LIMBS - 1] %= 1 << TOP_BITS;
    unrolled!(at in [0 1 2 3 4 5] {
        sums[at * BITS / 52] += u128::from(limbs[at]) << (at * BITS % 52);
    });
    unrolled!(at in [0 1 2 3] { sums[at + 1] += sums[at] >> 52 });
    sums.map(|sum| sum as u64 & LIMB_MASK)
}

#[inline(always)]
fn constant(value: f64) -> __m256d {
    cast([value; 4])
}

/// A sum of products, which is exactly `rounded - ROUNDER + rest`.
#[derive(Clone, Copy)]
struct Column {
    rounded: __m256d,
    rest: __m256d,
}

/// Gives `value` back, and makes the compiler keep such calls in order. It would otherwise start every
/// column at once, and spend two fifths of its instructions on moving them to memory and back.
#[inline]
#[target_feature(enable = "avx")]
#[allow(unsafe_code)]
fn in_order(mut value: __m256d) -> __m256d {
    // SAFETY: there is no instruction.
    unsafe { asm!("/* {0} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

impl Avx2 {
    #[inline(always)]
    #[allow(unsafe_code)]
    fn in_order(self, value: __m256d) -> __m256d {
        // SAFETY: `self` proves that the processor has AVX.
        unsafe { in_order(value) }
    }

    #[inline(always)]
    fn add_product(self, column: &mut Column, a: __m256d, b: __m256d) {
        let rounded = self.fma._mm256_fmadd_pd(a, b, column.rounded);
        let taken = self.avx._mm256_sub_pd(rounded, column.rounded);
        let dropped = self.fma._mm256_fmsub_pd(a, b, taken);
        *column =
            Column { rounded, rest: self.in_order(self.avx._mm256_add_pd(column.rest, dropped)) };
    }

    /// What a column carries into the next.
    #[inline(always)]
    fn above(self, column: Column) -> __m256d {
        self.fma._mm256_fmsub_pd(column.rounded, constant(1.0 / BASE), constant(ROUNDER / BASE))
    }

    /// Column `at` of `a·b`. For a square, `b` is twice `a`.
    #[inline(always)]
    fn column<const IS_SQUARE: bool>(self, a: &Half, b: &Half, at: usize) -> Column {
        // The compiler leaves out an addition of this zero, but not one of the other.
        let mut column = Column { rounded: constant(ROUNDER), rest: constant(-0.0) };
        unrolled!(i in [0 1 2 3 4 5] {
            let j = at.wrapping_sub(i);
            if j < LIMBS && (!IS_SQUARE || i <= j) {
                self.add_product(&mut column, if IS_SQUARE && i == j { a[i] } else { b[i] }, a[j]);
            }
        });
        column
    }

    /// Each limb past the sixth wraps into the column that lies six below it, as one more product.
    #[inline(always)]
    fn multiply<const IS_SQUARE: bool>(self, a: &Half, b: &Half) -> Half {
        let (wrap, mut limbs) = (constant(TOP_WRAP as f64), *a);
        // The last limb wraps first, so that what it carries wraps again with the seventh.
        let last = self.column::<IS_SQUARE>(a, b, 2 * LIMBS - 2);
        let mut middle = self.column::<IS_SQUARE>(a, b, LIMBS - 1);
        self.add_product(&mut middle, self.above(last), wrap);
        let (mut high, mut into_low) = (middle, constant(-0.0));
        unrolled!(at in [0 1 2 3 4] {
            let (into_high, is_last) = (self.above(high), at == LIMBS - 2);
            high = if is_last { last } else { self.column::<IS_SQUARE>(a, b, LIMBS + at) };
            let wrapping = self.in_order(self.avx._mm256_add_pd(high.rest, into_high));
            let mut low = self.column::<IS_SQUARE>(a, b, at);
            self.add_product(&mut low, wrapping, wrap);
            limbs[at] = self.in_order(self.avx._mm256_add_pd(low.rest, into_low));
            into_low = self.above(low);
        });
        limbs[LIMBS - 1] = self.avx._mm256_add_pd(middle.rest, into_low);
        limbs
    }

    /// A limb has little to carry, so all can carry at once.
    #[inline(always)]
    fn carried(self, mut limbs: Half) -> Half {
        let (avx, rounder, mut excess) = (self.avx, constant(ROUNDER), limbs);
        unrolled!(at in [0 1 2 3 4 5] {
            excess[at] = avx._mm256_sub_pd(avx._mm256_add_pd(limbs[at], rounder), rounder);
        });
        unrolled!(at in [0 1 2 3 4 5] {
            let scale = constant(if at == 0 { TOP_WRAP as f64 } else { 1.0 } / BASE);
            let own = avx._mm256_sub_pd(limbs[at], excess[at]);
            limbs[at] = self.fma._mm256_fmadd_pd(excess[(at + LIMBS - 1) % LIMBS], scale, own);
        });
        limbs
    }

    /// Turns four rows of four lanes into the four columns.
    #[inline(always)]
    fn transpose(self, [a, b, c, d]: [__m256d; 4]) -> [__m256d; 4] {
        const LOW_HALVES: i32 = 0x20;
        const HIGH_HALVES: i32 = 0x31;
        let avx = self.avx;
        let even = [avx._mm256_unpacklo_pd(a, b), avx._mm256_unpacklo_pd(c, d)];
        let odd = [avx._mm256_unpackhi_pd(a, b), avx._mm256_unpackhi_pd(c, d)];
        [
            avx._mm256_permute2f128_pd::<LOW_HALVES>(even[0], even[1]),
            avx._mm256_permute2f128_pd::<LOW_HALVES>(odd[0], odd[1]),
            avx._mm256_permute2f128_pd::<HIGH_HALVES>(even[0], even[1]),
            avx._mm256_permute2f128_pd::<HIGH_HALVES>(odd[0], odd[1]),
        ]
    }
}

impl Simd for Avx2 {
    type Vectors = Vectors;
    type Columns = Vectors;
    const KIND: usize = 1;
    const FEWEST_KEYS: usize = 4;
    const FEWEST_CLAIMS: usize = 40;

    #[inline(always)]
    fn run<T>(self, work: impl FnOnce() -> T) -> T {
        self.vectorize(work)
    }

    #[inline(always)]
    fn gather(self, lanes: [&Limbs; LANES]) -> Vectors {
        let mut halves = [[[0.0; 4]; LIMBS]; 2];
        for (lane, number) in lanes.into_iter().enumerate() {
            for (at, limb) in narrow(number).into_iter().enumerate() {
                halves[lane / 4][at][lane % 4] = limb;
            }
        }
        cast(halves)
    }

    #[inline(always)]
    fn splat(self, number: Limbs) -> Vectors {
        self.gather([&number; LANES])
    }

    fn lane(self, all: &Vectors, lane: usize) -> Limbs {
        widen(all[lane / 4].map(|limb| cast::<_, [f64; 4]>(limb)[lane % 4]))
    }

    #[inline(always)]
    fn pack(self, [x, y]: [Vectors; 2]) -> [Packed; LANES] {
        let mut lanes = [Packed::default(); LANES];
        for (half, lanes) in lanes.as_chunks_mut::<4>().0.iter_mut().enumerate() {
            let thirds: [[__m256d; 4]; 3] = cast([x[half], y[half]]);
            for (third, limbs) in thirds.into_iter().enumerate() {
                for (Packed(words), part) in lanes.iter_mut().zip(self.transpose(limbs)) {
                    words.as_flattened_mut().as_chunks_mut::<4>().0[third] = cast(part);
                }
            }
        }
        lanes
    }

    #[inline(always)]
    fn unpack(self, lanes: [&Packed; LANES]) -> [Vectors; 2] {
        let mut halves = [[[constant(0.0); 4]; 3]; 2];
        unrolled!(half in [0 1] {
            unrolled!(third in [0 1 2] {
                let rows = &mut halves[half][third];
                unrolled!(lane in [0 1 2 3] {
                    let words = lanes[4 * half + lane].0.as_flattened();
                    rows[lane] = cast(words.as_chunks::<4>().0[third]);
                });
                *rows = self.transpose(*rows);
            });
        });
        let [[x0, y0], [x1, y1]]: [[Half; 2]; 2] = cast(halves);
        [[x0, x1], [y0, y1]]
    }

    #[inline(always)]
    fn blend(self, lanes: u8, mut unset: Vectors, set: Vectors) -> Vectors {
        const TO_SIGNS: [[u64; 4]; 2] = [[63, 62, 61, 60], [59, 58, 57, 56]];
        unrolled!(half in [0 1] {
            let all = cast([u64::from(lanes); 4]);
            let signs = cast(self.avx2._mm256_sllv_epi64(all, cast(TO_SIGNS[half])));
            unrolled!(at in [0 1 2 3 4 5] {
                unset[half][at] = self.avx._mm256_blendv_pd(unset[half][at], set[half][at], signs);
            });
        });
        unset
    }

    #[inline(always)]
    fn add(self, mut a: Vectors, b: Vectors) -> Vectors {
        for (limb, other) in a.as_flattened_mut().iter_mut().zip(b.as_flattened()) {
            *limb = self.avx._mm256_add_pd(*limb, *other);
        }
        a
    }

    #[inline(always)]
    fn negate(self, mut a: Vectors) -> Vectors {
        for limb in a.as_flattened_mut() {
            *limb = self.avx._mm256_sub_pd(constant(-0.0), *limb);
        }
        a
    }

    #[inline(always)]
    fn carry(self, [first, second]: Vectors) -> Vectors {
        [self.carried(first), self.carried(second)]
    }

    /// One copy of this and of squaring fits the processor's cache of instructions. A dozen would not.
    #[inline(never)]
    fn times(self, a: &Vectors, b: &Vectors) -> Vectors {
        self.run(
            #[inline(always)]
            || [self.multiply::<false>(&a[0], &b[0]), self.multiply::<false>(&a[1], &b[1])],
        )
    }

    #[inline(never)]
    fn times_itself(self, a: &Vectors) -> Vectors {
        self.run(
            #[inline(always)]
            || {
                let b = self.twice(*a);
                [self.multiply::<true>(&a[0], &b[0]), self.multiply::<true>(&a[1], &b[1])]
            },
        )
    }

    #[inline(always)]
    fn plus(self, sum: Vectors, a: &Vectors, b: &Vectors) -> Vectors {
        self.add(sum, self.times(a, b))
    }

    #[inline(always)]
    fn twice(self, product: Vectors) -> Vectors {
        self.add(product, product)
    }

    #[inline(always)]
    fn fold(self, product: Vectors) -> Vectors {
        product
    }

    #[inline(always)]
    fn reduce(self, product: Vectors) -> Vectors {
        self.carry(product)
    }
}
