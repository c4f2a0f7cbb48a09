//! The arithmetic with AVX-512 IFMA, whose multiplier reads 52 bits.
//!
//! A number has the five [`Limbs`] that it has outside the lanes. The folded limbs of one product are
//! below 11 × 2⁵², and those of three below 2⁵⁷. What is subtracted must stay below 63 × 2⁵².

use std::arch::x86_64::__m512i;

use pulp::cast;

use super::{LANES, LIMB_MASK, Limbs, Packed, Simd, TOP_MASK, WRAP};

pulp::simd_type! {
    /// Proof that this processor has the instructions.
    pub struct Ifma {
        avx: "avx512f",
        ifma: "avx512ifma",
    }
}

const PRIME: Limbs = [(1 << 52) - WRAP, LIMB_MASK, LIMB_MASK, LIMB_MASK, TOP_MASK];
/// Subtracting adds 2 to this power times the prime, so that no limb goes below zero.
const BIAS_BITS: u32 = 10;

type Vectors = [__m512i; 5];
type Columns = [__m512i; 10];

impl Ifma {
    #[inline(always)]
    fn word(self, word: u64) -> __m512i {
        cast([word; LANES])
    }

    #[inline(always)]
    fn sum(self, a: __m512i, b: __m512i) -> __m512i {
        self.avx._mm512_add_epi64(a, b)
    }

    /// Turns eight rows of eight words into the eight columns.
    #[inline(always)]
    fn transpose(self, mut rows: [__m512i; LANES]) -> [__m512i; LANES] {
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
    fn add_product(self, columns: &mut Columns, at: usize, a: __m512i, b: __m512i) {
        columns[at] = self.ifma._mm512_madd52lo_epu64(columns[at], a, b);
        columns[at + 1] = self.ifma._mm512_madd52hi_epu64(columns[at + 1], a, b);
    }
}

impl Simd for Ifma {
    type Vectors = Vectors;
    type Columns = Columns;
    const KIND: usize = 0;
    const FEWEST_KEYS: usize = 2;
    const FEWEST_CLAIMS: usize = 200;

    #[inline(always)]
    fn run<T>(self, work: impl FnOnce() -> T) -> T {
        self.vectorize(work)
    }

    #[inline(always)]
    fn gather(self, lanes: [&Limbs; LANES]) -> Vectors {
        let mut limbs = [[0; LANES]; 5];
        for (lane, number) in lanes.into_iter().enumerate() {
            for at in 0..5 {
                limbs[at][lane] = number[at];
            }
        }
        cast(limbs)
    }

    #[inline(always)]
    fn splat(self, [a, b, c, d, e]: Limbs) -> Vectors {
        [self.word(a), self.word(b), self.word(c), self.word(d), self.word(e)]
    }

    #[inline(always)]
    fn lane(self, all: &Vectors, lane: usize) -> Limbs {
        let limbs: [[u64; LANES]; 5] = cast(*all);
        [limbs[0][lane], limbs[1][lane], limbs[2][lane], limbs[3][lane], limbs[4][lane]]
    }

    #[inline(always)]
    fn pack(self, both: [Vectors; 2]) -> [Packed; LANES] {
        let mut limbs = [[both[0][0]; LANES]; 2];
        limbs.as_flattened_mut()[..10].copy_from_slice(both.as_flattened());
        let (first, second) = (self.transpose(limbs[0]), self.transpose(limbs[1]));
        let mut lanes = [Packed::default(); LANES];
        for (lane, packed) in lanes.iter_mut().enumerate() {
            *packed = Packed(cast([first[lane], second[lane]]));
        }
        lanes
    }

    #[inline(always)]
    fn unpack(self, lanes: [&Packed; LANES]) -> [Vectors; 2] {
        let mut halves = [[[0; LANES]; LANES]; 2];
        for (lane, Packed([first, second])) in lanes.into_iter().enumerate() {
            (halves[0][lane], halves[1][lane]) = (*first, *second);
        }
        let limbs = [self.transpose(cast(halves[0])), self.transpose(cast(halves[1]))];
        let numbers = limbs.as_flattened().as_chunks().0;
        [numbers[0], numbers[1]]
    }

    #[inline(always)]
    fn blend(self, lanes: u8, mut unset: Vectors, set: Vectors) -> Vectors {
        for (limb, other) in unset.iter_mut().zip(set) {
            *limb = self.avx._mm512_mask_blend_epi64(lanes, *limb, other);
        }
        unset
    }

    #[inline(always)]
    fn add(self, mut a: Vectors, b: Vectors) -> Vectors {
        for (limb, other) in a.iter_mut().zip(b) {
            *limb = self.sum(*limb, other);
        }
        a
    }

    #[inline(always)]
    fn negate(self, mut a: Vectors) -> Vectors {
        for (limb, prime) in a.iter_mut().zip(PRIME) {
            *limb = self.avx._mm512_sub_epi64(self.word(prime << BIAS_BITS), *limb);
        }
        a
    }

    /// Takes limbs below 2⁶³, and moves all but 52 bits of each into the next.
    #[inline(always)]
    fn carry(self, mut limbs: Vectors) -> Vectors {
        let wraps = self.avx._mm512_srli_epi64::<48>(limbs[4]);
        limbs[4] = self.avx._mm512_and_si512(limbs[4], self.word(TOP_MASK));
        limbs[0] = self.ifma._mm512_madd52lo_epu64(limbs[0], wraps, self.word(WRAP));
        for at in 0..4 {
            limbs[at + 1] = self.sum(limbs[at + 1], self.avx._mm512_srli_epi64::<52>(limbs[at]));
            limbs[at] = self.avx._mm512_and_si512(limbs[at], self.word(LIMB_MASK));
        }
        limbs
    }

    #[inline(always)]
    fn times(self, a: &Vectors, b: &Vectors) -> Columns {
        self.plus([self.word(0); 10], a, b)
    }

    #[inline(always)]
    fn times_itself(self, limbs: &Vectors) -> Columns {
        let mut columns = [self.word(0); 10];
        for i in 0..5 {
            for j in i + 1..5 {
                self.add_product(&mut columns, i + j, limbs[i], limbs[j]);
            }
        }
        columns = self.twice(columns);
        for (at, limb) in limbs.iter().enumerate() {
            self.add_product(&mut columns, 2 * at, *limb, *limb);
        }
        columns
    }

    #[inline(always)]
    fn plus(self, mut columns: Columns, a: &Vectors, b: &Vectors) -> Columns {
        for (i, a) in a.iter().enumerate() {
            for (j, b) in b.iter().enumerate() {
                self.add_product(&mut columns, i + j, *a, *b);
            }
        }
        columns
    }

    #[inline(always)]
    fn twice(self, mut columns: Columns) -> Columns {
        for column in &mut columns {
            *column = self.sum(*column, *column);
        }
        columns
    }

    /// Moves the upper five columns, which have the weight 2²⁶⁰, into the lower.
    #[inline(always)]
    fn fold(self, mut columns: Columns) -> Vectors {
        // The multiplier ignores the bits that have been carried, so they need not be cleared.
        let mut upper = [columns[5], columns[6], columns[7], columns[8], columns[9]];
        for at in 0..4 {
            upper[at + 1] = self.sum(upper[at + 1], self.avx._mm512_srli_epi64::<52>(upper[at]));
        }
        let weight = self.word(WRAP << 4);
        columns[5] = self.word(0);
        for (at, limb) in upper.into_iter().enumerate() {
            self.add_product(&mut columns, at, limb, weight);
        }
        let left_over = columns[5];
        self.add_product(&mut columns, 0, left_over, weight);
        [columns[0], columns[1], columns[2], columns[3], columns[4]]
    }

    #[inline(always)]
    fn reduce(self, columns: Columns) -> Vectors {
        self.carry(self.fold(columns))
    }
}
