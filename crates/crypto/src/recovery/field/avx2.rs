//! The arithmetic with AVX2, whose multiplier reads 32 bits of every other lane.
//!
//! A number is nine limbs of 29 bits, so it may be 32 times the prime. Each is below 2²⁹ + 2¹⁸ after a
//! carry or a multiplication, and a lane has room for seven such. A product is reduced at once, since
//! its 17 columns would not stay in registers anyway.

use std::arch::x86_64::__m256i;

use pulp::cast;

use super::{LANES, LIMB_MASK, Limbs, Packed, Simd, WRAP};

pulp::simd_type! {
    /// Proof that this processor has the instructions.
    pub struct Avx2 {
        avx: "avx2",
    }
}

const LIMBS: usize = 9;
const BITS: i32 = 29;
const MASK: u32 = (1 << BITS) - 1;
/// 2²⁶¹ modulo the prime is `WRAP_LOW` in one limb, and 2 to the power `WRAP_SHIFT` in the next.
const WRAP_LOW: u32 = 977 << 5;
const WRAP_SHIFT: i32 = 8;
/// 160 times the prime. Subtracting adds it, and each of its limbs exceeds four of a number's.
const BIAS: [u32; LIMBS] = {
    let mut limbs = [5 * MASK; LIMBS];
    limbs[0] -= 5 * (WRAP_LOW - 1);
    limbs[1] -= 5 << WRAP_SHIFT;
    limbs
};

type Vectors = [__m256i; LIMBS];

/// A loop over these values. The compiler does not unroll so much by itself.
macro_rules! unrolled {
    ($name:ident in [$($value:literal)*] $body:block) => {
        $({
            let $name: usize = $value;
            $body
        })*
    };
}

/// A copy that is made limb by limb. The compiler calls `memcpy` for a whole number, and once a number
/// has been in memory for a call, it does so at every move.
#[inline(always)]
fn copied(&[a, b, c, d, e, f, g, h, i]: &Vectors) -> Vectors {
    [a, b, c, d, e, f, g, h, i]
}

#[inline(always)]
fn narrow(number: &Limbs) -> [u32; LIMBS] {
    let mut limbs = [0; LIMBS];
    unrolled!(at in [0 1 2 3 4 5 6 7 8] {
        let (word, shift) = (at * BITS as usize / 52, at * BITS as usize % 52);
        let above = number.get(word + 1).map_or(0, |above| above << (52 - shift));
        limbs[at] = (number[word] >> shift | above) as u32 & MASK;
    });
    limbs
}

fn widen(limbs: [u32; LIMBS]) -> Limbs {
    const TOP_BITS: usize = 256 - (LIMBS - 1) * BITS as usize;
    let (mut limbs, mut sums) = (limbs, [0u128; 5]);
    sums[0] = u128::from(u64::from(limbs[LIMBS - 1] >> TOP_BITS) * WRAP);
    limbs[LIMBS - 1] %= 1 << TOP_BITS;
    unrolled!(at in [0 1 2 3 4 5 6 7 8] {
        sums[at * BITS as usize / 52] += u128::from(limbs[at]) << (at * BITS as usize % 52);
    });
    unrolled!(at in [0 1 2 3] { sums[at + 1] += sums[at] >> 52 });
    sums.map(|sum| sum as u64 & LIMB_MASK)
}

/// The operations on four lanes of 64 bits, in which products are made.
impl Avx2 {
    #[inline(always)]
    fn sum(self, a: __m256i, b: __m256i) -> __m256i {
        self.avx._mm256_add_epi64(a, b)
    }

    #[inline(always)]
    fn plus_product(self, sum: __m256i, a: __m256i, b: __m256i) -> __m256i {
        self.sum(sum, self.avx._mm256_mul_epu32(a, b))
    }

    /// Moves all but 29 bits of a column into the next.
    #[inline(always)]
    fn carry_from(self, columns: &mut [__m256i; 2 * LIMBS], at: usize) {
        let carry = self.avx._mm256_srli_epi64::<BITS>(columns[at]);
        columns[at + 1] = self.sum(columns[at + 1], carry);
        columns[at] = self.avx._mm256_and_si256(columns[at], cast([u64::from(MASK); 4]));
    }

    /// Moves a column that is below 2³² to the two that lie nine and eight below it.
    #[inline(always)]
    fn wrap_from(self, columns: &mut [__m256i; 2 * LIMBS], at: usize) {
        let (column, low) = (std::mem::replace(&mut columns[at], cast([0u64; 4])), at - LIMBS);
        columns[low] = self.plus_product(columns[low], column, cast([u64::from(WRAP_LOW); 4]));
        let shifted = self.avx._mm256_slli_epi64::<WRAP_SHIFT>(column);
        columns[low + 1] = self.sum(columns[low + 1], shifted);
    }

    /// Takes 17 columns below 2⁶², of which the last is below 2⁵⁹.
    #[inline(always)]
    fn reduced(self, mut columns: [__m256i; 2 * LIMBS]) -> Vectors {
        unrolled!(at in [9 10 11 12 13 14 15 16] { self.carry_from(&mut columns, at) });
        unrolled!(at in [9 10 11 12 13 14 15 16 17] { self.wrap_from(&mut columns, at) });
        // The top is cleared first, so that the last pass has little to carry into it.
        unrolled!(at in [7 8 9] { self.carry_from(&mut columns, at) });
        unrolled!(at in [9 10] { self.wrap_from(&mut columns, at) });
        unrolled!(at in [0 1 2 3 4 5 6 7] { self.carry_from(&mut columns, at) });
        *columns.first_chunk().expect("half of them")
    }

    #[inline(always)]
    fn multiply_even(self, a: &Vectors, b: &Vectors) -> Vectors {
        let mut columns = [cast([0u64; 4]); 2 * LIMBS];
        unrolled!(i in [0 1 2 3 4 5 6 7 8] {
            unrolled!(j in [0 1 2 3 4 5 6 7 8] {
                columns[i + j] = self.plus_product(columns[i + j], a[i], b[j]);
            });
        });
        self.reduced(columns)
    }

    #[inline(always)]
    fn square_even(self, a: &Vectors) -> Vectors {
        let mut columns = [cast([0u64; 4]); 2 * LIMBS];
        unrolled!(i in [0 1 2 3 4 5 6 7 8] {
            let doubled = self.avx._mm256_add_epi32(a[i], a[i]);
            columns[2 * i] = self.plus_product(columns[2 * i], a[i], a[i]);
            unrolled!(j in [1 2 3 4 5 6 7 8] {
                if j > i {
                    columns[i + j] = self.plus_product(columns[i + j], doubled, a[j]);
                }
            });
        });
        self.reduced(columns)
    }

    /// One copy of this and of squaring fits the processor's cache of instructions. A dozen would not.
    #[inline(never)]
    fn multiply(self, a: &Vectors, b: &Vectors) -> Vectors {
        self.run(
            #[inline(always)]
            || {
                self.joined(
                    self.multiply_even(a, b),
                    self.multiply_even(&self.odd(a), &self.odd(b)),
                )
            },
        )
    }

    #[inline(never)]
    fn square(self, a: &Vectors) -> Vectors {
        self.run(
            #[inline(always)]
            || self.joined(self.square_even(a), self.square_even(&self.odd(a))),
        )
    }

    /// The odd lanes, in the places of the even ones.
    #[inline(always)]
    fn odd(self, limbs: &Vectors) -> Vectors {
        let mut limbs = *limbs;
        for limb in &mut limbs {
            *limb = self.avx._mm256_srli_epi64::<32>(*limb);
        }
        limbs
    }

    #[inline(always)]
    fn joined(self, mut even: Vectors, odd: Vectors) -> Vectors {
        for (even, odd) in even.iter_mut().zip(odd) {
            *even = self.avx._mm256_or_si256(*even, self.avx._mm256_slli_epi64::<32>(odd));
        }
        even
    }

    /// Turns eight rows of eight lanes into the eight columns.
    #[inline(always)]
    fn transpose(self, rows: &[__m256i; LANES]) -> [__m256i; LANES] {
        const LOW_HALVES: i32 = 0x20;
        const HIGH_HALVES: i32 = 0x31;
        let (avx, mut pairs, mut fours, mut columns) = (self.avx, *rows, *rows, *rows);
        unrolled!(at in [0 2 4 6] {
            pairs[at] = avx._mm256_unpacklo_epi32(rows[at], rows[at + 1]);
            pairs[at + 1] = avx._mm256_unpackhi_epi32(rows[at], rows[at + 1]);
        });
        unrolled!(at in [0 1 4 5] {
            fours[at + at % 2] = avx._mm256_unpacklo_epi64(pairs[at], pairs[at + 2]);
            fours[at + at % 2 + 1] = avx._mm256_unpackhi_epi64(pairs[at], pairs[at + 2]);
        });
        unrolled!(at in [0 1 2 3] {
            columns[at] = avx._mm256_permute2x128_si256::<LOW_HALVES>(fours[at], fours[at + 4]);
            columns[at + 4] = avx._mm256_permute2x128_si256::<HIGH_HALVES>(fours[at], fours[at + 4]);
        });
        columns
    }
}

impl Simd for Avx2 {
    type Vectors = Vectors;
    type Columns = Vectors;
    const KIND: usize = 1;
    const FEWEST_KEYS: usize = 5;
    const FEWEST_CLAIMS: usize = 40;

    #[inline(always)]
    fn run<T>(self, work: impl FnOnce() -> T) -> T {
        self.vectorize(work)
    }

    #[inline(always)]
    fn gather(self, lanes: [&Limbs; LANES]) -> Vectors {
        let mut limbs = [[0; LANES]; LIMBS];
        for (lane, number) in lanes.into_iter().enumerate() {
            for (at, limb) in narrow(number).into_iter().enumerate() {
                limbs[at][lane] = limb;
            }
        }
        cast(limbs)
    }

    #[inline(always)]
    fn splat(self, number: Limbs) -> Vectors {
        let mut limbs = [[0; LANES]; LIMBS];
        for (at, limb) in narrow(&number).into_iter().enumerate() {
            limbs[at] = [limb; LANES];
        }
        cast(limbs)
    }

    fn lane(self, all: &Vectors, lane: usize) -> Limbs {
        widen(all.map(|limb| cast::<_, [u32; LANES]>(limb)[lane]))
    }

    /// A lane has eight limbs of each number, and then both top limbs.
    #[inline(always)]
    fn pack(self, [[x @ .., top_x], [y @ .., top_y]]: [Vectors; 2]) -> [Packed; LANES] {
        let (xs, ys, mut lanes) =
            (self.transpose(&x), self.transpose(&y), [Packed::default(); LANES]);
        let tops: [[u32; LANES]; 2] = cast([top_x, top_y]);
        for (lane, Packed([low, top])) in lanes.iter_mut().enumerate() {
            *low = cast([xs[lane], ys[lane]]);
            (top[0], top[1]) = (tops[0][lane].into(), tops[1][lane].into());
        }
        lanes
    }

    #[inline(always)]
    fn unpack(self, lanes: [&Packed; LANES]) -> [Vectors; 2] {
        let mut both = [[cast([0u32; LANES]); LIMBS]; 2];
        for (number, [low @ .., top]) in both.iter_mut().enumerate() {
            let mut tops = [0; LANES];
            for (lane, Packed(words)) in lanes.into_iter().enumerate() {
                low[lane] = cast(words[0].as_chunks::<4>().0[number]);
                tops[lane] = words[1][number] as u32;
            }
            (*low, *top) = (self.transpose(low), cast(tops));
        }
        both
    }

    #[inline(always)]
    fn blend(self, lanes: u8, mut unset: Vectors, set: Vectors) -> Vectors {
        let bits = cast([1u32, 2, 4, 8, 16, 32, 64, 128]);
        let own = self.avx._mm256_and_si256(cast([u32::from(lanes); LANES]), bits);
        let mask = self.avx._mm256_cmpeq_epi32(own, bits);
        unrolled!(at in [0 1 2 3 4 5 6 7 8] {
            unset[at] = self.avx._mm256_blendv_epi8(unset[at], set[at], mask);
        });
        unset
    }

    #[inline(always)]
    fn add(self, mut a: Vectors, b: Vectors) -> Vectors {
        unrolled!(at in [0 1 2 3 4 5 6 7 8] { a[at] = self.avx._mm256_add_epi32(a[at], b[at]) });
        a
    }

    #[inline(always)]
    fn negate(self, mut a: Vectors) -> Vectors {
        for (limb, bias) in a.iter_mut().zip(BIAS) {
            *limb = self.avx._mm256_sub_epi32(cast([bias; LANES]), *limb);
        }
        a
    }

    /// A limb has at most 7 to carry, so all can carry at once.
    #[inline(always)]
    fn carry(self, before: Vectors) -> Vectors {
        let (avx, mut limbs) = (self.avx, before);
        let wraps = avx._mm256_srli_epi32::<BITS>(before[LIMBS - 1]);
        let mut carry = avx._mm256_mullo_epi32(wraps, cast([WRAP_LOW; LANES]));
        for limb in &mut limbs {
            let own = avx._mm256_and_si256(*limb, cast([MASK; LANES]));
            (*limb, carry) =
                (avx._mm256_add_epi32(own, carry), avx._mm256_srli_epi32::<BITS>(*limb));
        }
        limbs[1] = avx._mm256_add_epi32(limbs[1], avx._mm256_slli_epi32::<WRAP_SHIFT>(wraps));
        limbs
    }

    #[inline(always)]
    fn times(self, a: &Vectors, b: &Vectors) -> Vectors {
        copied(&self.multiply(&copied(a), &copied(b)))
    }

    #[inline(always)]
    fn times_itself(self, a: &Vectors) -> Vectors {
        copied(&self.square(&copied(a)))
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
        product
    }
}
