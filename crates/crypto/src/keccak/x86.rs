//! Keccak's instructions in AVX-512, with eight lanes, and in AVX2, with four.

use std::arch::x86_64::{__m256i, __m512i};

use pulp::x86::{V3, V4};
use pulp::{NullaryFnOnce, cast};

use super::lanes::Vectors;

impl Vectors<8> for V4 {
    type Vector = __m512i;

    #[inline(always)]
    fn run<F: NullaryFnOnce>(self, work: F) -> F::Output {
        self.vectorize(work)
    }

    #[inline(always)]
    fn xor(self, a: __m512i, b: __m512i) -> __m512i {
        self.avx512f._mm512_xor_si512(a, b)
    }

    #[inline(always)]
    fn and(self, a: __m512i, b: __m512i) -> __m512i {
        self.avx512f._mm512_and_si512(a, b)
    }

    #[inline(always)]
    fn xor3(self, a: __m512i, b: __m512i, c: __m512i) -> __m512i {
        const TRUTH_TABLE: i32 = 0x96;
        self.avx512f._mm512_ternarylogic_epi64::<TRUTH_TABLE>(a, b, c)
    }

    #[inline(always)]
    fn chi(self, a: __m512i, b: __m512i, c: __m512i) -> __m512i {
        const TRUTH_TABLE: i32 = 0xd2;
        self.avx512f._mm512_ternarylogic_epi64::<TRUTH_TABLE>(a, b, c)
    }

    #[inline(always)]
    fn rotate_left(self, a: __m512i, bits: u64) -> __m512i {
        self.avx512f._mm512_rolv_epi64(a, cast([bits; 8]))
    }

    #[inline(always)]
    fn transposed(self, mut rows: [__m512i; 8]) -> [__m512i; 8] {
        const EVEN: [u64; 8] = [0, 2, 4, 6, 8, 10, 12, 14];
        const ODD: [u64; 8] = [1, 3, 5, 7, 9, 11, 13, 15];
        for _ in 0..3 {
            let before = rows;
            for pair in 0..4 {
                let (a, b) = (before[2 * pair], before[2 * pair + 1]);
                rows[pair] = self.avx512f._mm512_permutex2var_epi64(a, cast(EVEN), b);
                rows[4 + pair] = self.avx512f._mm512_permutex2var_epi64(a, cast(ODD), b);
            }
        }
        rows
    }
}

impl Vectors<4> for V3 {
    type Vector = __m256i;

    #[inline(always)]
    fn run<F: NullaryFnOnce>(self, work: F) -> F::Output {
        self.vectorize(work)
    }

    #[inline(always)]
    fn xor(self, a: __m256i, b: __m256i) -> __m256i {
        self.avx2._mm256_xor_si256(a, b)
    }

    #[inline(always)]
    fn and(self, a: __m256i, b: __m256i) -> __m256i {
        self.avx2._mm256_and_si256(a, b)
    }

    /// A round passes the same `b` and `c` five times, and the compiler combines them once.
    #[inline(always)]
    fn xor3(self, a: __m256i, b: __m256i, c: __m256i) -> __m256i {
        Vectors::xor(self, a, Vectors::xor(self, b, c))
    }

    #[inline(always)]
    fn chi(self, a: __m256i, b: __m256i, c: __m256i) -> __m256i {
        Vectors::xor(self, a, self.avx2._mm256_andnot_si256(b, c))
    }

    /// A shift by 64 gives zero.
    #[inline(always)]
    fn rotate_left(self, a: __m256i, bits: u64) -> __m256i {
        let high = self.avx2._mm256_sllv_epi64(a, cast([bits; 4]));
        self.avx2._mm256_or_si256(high, self.avx2._mm256_srlv_epi64(a, cast([64 - bits; 4])))
    }

    #[inline(always)]
    fn transposed(self, [a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
        const LOW_HALVES: i32 = 0x20;
        const HIGH_HALVES: i32 = 0x31;
        let avx = self.avx2;
        let even = [avx._mm256_unpacklo_epi64(a, b), avx._mm256_unpacklo_epi64(c, d)];
        let odd = [avx._mm256_unpackhi_epi64(a, b), avx._mm256_unpackhi_epi64(c, d)];
        [
            avx._mm256_permute2x128_si256::<LOW_HALVES>(even[0], even[1]),
            avx._mm256_permute2x128_si256::<LOW_HALVES>(odd[0], odd[1]),
            avx._mm256_permute2x128_si256::<HIGH_HALVES>(even[0], even[1]),
            avx._mm256_permute2x128_si256::<HIGH_HALVES>(odd[0], odd[1]),
        ]
    }
}
