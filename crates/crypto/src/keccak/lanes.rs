//! Eight Keccak sponges side by side. A lane takes the next message as soon as it has finished one.

use std::arch::x86_64::__m512i;

use alloy_primitives::B256;
use pulp::{NullaryFnOnce, cast, x86::V4};

const LANES: usize = 8;
/// The bytes absorbed between two permutations.
const RATE: usize = 136;

/// The bytes that must follow the last message, so that every block can be read whole.
pub const SLACK: usize = RATE;

/// The messages lie end to end in `bytes`, and stop at `ends`.
pub fn hash_all(simd: V4, bytes: &[u8], ends: &[usize]) -> Vec<B256> {
    simd.vectorize(HashAll(simd, bytes, ends))
}

/// A closure this large would not be inlined, and each vector instruction would become a call.
struct HashAll<'a>(V4, &'a [u8], &'a [usize]);

impl NullaryFnOnce for HashAll<'_> {
    type Output = Vec<B256>;

    #[inline(always)]
    fn call(self) -> Vec<B256> {
        let mut hashes = vec![B256::ZERO; self.2.len()];
        hash_into(self.0, self.1, self.2, &mut hashes);
        hashes
    }
}

#[inline(always)]
fn hash_into(simd: V4, bytes: &[u8], ends: &[usize], hashes: &mut [B256]) {
    let avx = simd.avx512f;
    let mut a = [avx._mm512_setzero_si512(); 25];
    // Each lane's message, which is past the last if it has none, and where its next block starts.
    let (mut messages, mut starts) = ([0; LANES], [0; LANES]);
    // One bit for each lane that is to start a message.
    let (mut starting, mut next) = (u8::MAX, 0);
    while next < ends.len() || starting != u8::MAX {
        let (mut low, mut high, mut last, mut ending) =
            ([a[0]; LANES], [a[0]; LANES], [0; LANES], 0);
        for lane in 0..LANES {
            if starting & (1 << lane) != 0 {
                let before = ends.get(usize::wrapping_sub(next, 1));
                (messages[lane], starts[lane]) = (next, before.copied().unwrap_or(0));
                next += 1;
            }
            let left = ends.get(messages[lane]).map_or(0, |end| end - starts[lane]);
            let block = bytes[starts[lane]..].first_chunk().expect("there is slack");
            (low[lane], high[lane], last[lane]) = padded(simd, block, left);
            ending |= u8::from(left < RATE) << lane;
            starts[lane] += RATE;
        }
        for word in &mut a {
            *word = avx._mm512_maskz_mov_epi64(!starting, *word);
        }
        let (low, high) = (transposed(simd, low), transposed(simd, high));
        for word in 0..LANES {
            a[word] = avx._mm512_xor_si512(a[word], low[word]);
            a[LANES + word] = avx._mm512_xor_si512(a[LANES + word], high[word]);
        }
        a[2 * LANES] = avx._mm512_xor_si512(a[2 * LANES], cast(last));
        // Within a pass the words change names, and need not change registers.
        for [first, second, third, fourth] in ROUND_CONSTANTS.as_chunks().0 {
            round(simd, &mut a, *first);
            round(simd, &mut a, *second);
            round(simd, &mut a, *third);
            round(simd, &mut a, *fourth);
        }
        let words: [[u64; LANES]; 4] = cast([a[0], a[1], a[2], a[3]]);
        // A lane that is not at its message's end writes this again later.
        for (lane, message) in messages.into_iter().enumerate() {
            if let Some(hash) = hashes.get_mut(message) {
                hash.0 = cast([words[0][lane], words[1][lane], words[2][lane], words[3][lane]]);
            }
        }
        starting = ending;
    }
}

/// A block's 17 words, when its message has `left` bytes from there on.
#[inline(always)]
fn padded(simd: V4, block: &[u8; RATE], left: usize) -> (__m512i, __m512i, u64) {
    let (bw, (parts, last)) = (simd.avx512bw, block.as_chunks::<64>());
    // Bit `left` marks the first byte of padding, and the bits below it the message's own bytes.
    let first = 1u128.unbounded_shl(left.min(RATE) as u32);
    let (own, one) = (first.wrapping_sub(1), cast([1u8; 64]));
    let low = bw._mm512_maskz_mov_epi8(own as u64, cast(parts[0]));
    let high = bw._mm512_maskz_mov_epi8((own >> 64) as u64, cast(parts[1]));
    let word = u64::from_le_bytes(last.as_chunks().0[0]);
    let last = match left {
        ..128 => 1 << 63,
        128..RATE => {
            let first = 1 << (8 * (left - 128));
            word & (first - 1) | first | 1 << 63
        }
        _ => word,
    };
    let low = bw._mm512_mask_mov_epi8(low, first as u64, one);
    (low, bw._mm512_mask_mov_epi8(high, (first >> 64) as u64, one), last)
}

/// Turns eight words of each lane into each word of the eight lanes.
#[inline(always)]
fn transposed(simd: V4, mut rows: [__m512i; LANES]) -> [__m512i; LANES] {
    const EVEN: [u64; LANES] = [0, 2, 4, 6, 8, 10, 12, 14];
    const ODD: [u64; LANES] = [1, 3, 5, 7, 9, 11, 13, 15];
    for _ in 0..LANES.ilog2() {
        let before = rows;
        for pair in 0..LANES / 2 {
            let (a, b) = (before[2 * pair], before[2 * pair + 1]);
            rows[pair] = simd.avx512f._mm512_permutex2var_epi64(a, cast(EVEN), b);
            rows[LANES / 2 + pair] = simd.avx512f._mm512_permutex2var_epi64(a, cast(ODD), b);
        }
    }
    rows
}

/// A loop from 0 to 4. The compiler does not always unroll these, and then takes twice as long.
macro_rules! each_of_five {
    ($name:ident, $body:block) => {
        each_of_five!($name, $body, 0 1 2 3 4)
    };
    ($name:ident, $body:block, $($value:literal)*) => {
        $({
            let $name: usize = $value;
            $body
        })*
    };
}

/// One round, in the names of FIPS 202. Word `x + 5 * y` is the standard's `A[x, y]`.
#[inline(always)]
fn round(simd: V4, a: &mut [__m512i; 25], constant: u64) {
    /// Truth tables of `a ^ b ^ c` and of `a ^ (!b & c)`.
    const XOR: i32 = 0x96;
    const CHI: i32 = 0xd2;
    let avx = simd.avx512f;

    let mut parity = [a[0]; 5];
    each_of_five!(x, {
        let three = avx._mm512_ternarylogic_epi64::<XOR>(a[x], a[x + 5], a[x + 10]);
        parity[x] = avx._mm512_ternarylogic_epi64::<XOR>(three, a[x + 15], a[x + 20]);
    });
    let mut b = *a;
    each_of_five!(x, {
        let (left, right) = (parity[(x + 4) % 5], avx._mm512_rol_epi64::<1>(parity[(x + 1) % 5]));
        each_of_five!(y, {
            let theta = avx._mm512_ternarylogic_epi64::<XOR>(a[x + 5 * y], left, right);
            let rho = avx._mm512_rolv_epi64(theta, cast([ROTATIONS[x + 5 * y]; LANES]));
            b[y + 5 * ((2 * x + 3 * y) % 5)] = rho;
        });
    });
    each_of_five!(y, {
        each_of_five!(x, {
            let (next, after) = (b[5 * y + (x + 1) % 5], b[5 * y + (x + 2) % 5]);
            a[x + 5 * y] = avx._mm512_ternarylogic_epi64::<CHI>(b[x + 5 * y], next, after);
        });
    });
    a[0] = avx._mm512_xor_si512(a[0], cast([constant; LANES]));
}

const ROTATIONS: [u64; 25] =
    [0, 1, 62, 28, 27, 36, 44, 6, 55, 20, 3, 10, 43, 25, 39, 41, 45, 15, 21, 8, 18, 2, 61, 56, 14];

/// From the standard's shift register.
const ROUND_CONSTANTS: [u64; 24] = {
    let (mut constants, mut register, mut step) = ([0; 24], 1u8, 0);
    while step < 24 * 7 {
        constants[step / 7] |= ((register & 1) as u64) << ((1 << (step % 7)) - 1);
        register = (register << 1) ^ ((register >> 7) * 0x71);
        step += 1;
    }
    constants
};
