//! Eight Keccak sponges side by side. A lane takes the next message as soon as it has finished one.

use std::arch::x86_64::__m512i;

use alloy_primitives::B256;
use pulp::{cast, x86::V4};

const LANES: usize = 8;
/// The bytes absorbed between two permutations.
const RATE: usize = 136;

/// 25 words, each with a value for every lane.
type Sponges = [[u64; LANES]; 25];

pub fn hash_all<'a>(simd: V4, messages: impl Iterator<Item = &'a [u8]>, count: usize) -> Vec<B256> {
    let mut hashes = vec![B256::ZERO; count];
    let mut waiting = messages.zip(&mut hashes);
    let mut lanes: [Option<(&[u8], &mut B256)>; LANES] = Default::default();
    let mut sponges: Sponges = [[0; LANES]; 25];
    loop {
        // One bit for each lane that starts a message, and for each that ends one.
        let (mut starting, mut ending) = (0u8, 0u8);
        let mut blocks = [[0; LANES]; RATE / 8];
        for (lane, work) in lanes.iter_mut().enumerate() {
            if work.is_none() {
                *work = waiting.next();
                starting |= 1 << lane;
            }
            if let Some((rest, _)) = work {
                ending |= u8::from(rest.len() < RATE) << lane;
                let words = take_block(rest).into_iter();
                blocks.iter_mut().zip(words).for_each(|(block, word)| block[lane] = word);
            }
        }
        if lanes.iter().all(Option::is_none) {
            return hashes;
        }
        simd.vectorize(
            #[inline(always)]
            || absorb(simd, &mut sponges, starting, &blocks),
        );
        for (lane, work) in lanes.iter_mut().enumerate() {
            if let Some((_, hash)) = work.take_if(|_| ending & (1 << lane) != 0) {
                hash.0 = cast([0, 1, 2, 3].map(|word| sponges[word][lane]));
            }
        }
    }
}

/// A message's next block, padded if it is the last.
fn take_block(rest: &mut &[u8]) -> [u64; RATE / 8] {
    let words = |block: &[u8]| std::array::from_fn(|i| u64::from_le_bytes(block.as_chunks().0[i]));
    if let Some(block) = rest.split_off(..RATE) {
        return words(block);
    }
    let mut block = [0u8; RATE];
    block[..rest.len()].copy_from_slice(rest);
    block[rest.len()] = 0x01;
    block[RATE - 1] |= 0x80;
    words(&block)
}

/// Clears the `starting` lanes, mixes in one block for each lane, and runs Keccak-f[1600].
#[inline(always)]
fn absorb(simd: V4, sponges: &mut Sponges, starting: u8, blocks: &[[u64; LANES]; RATE / 8]) {
    let avx = simd.avx512f;
    let mut a: [__m512i; 25] = cast(*sponges);
    for word in &mut a {
        *word = avx._mm512_maskz_mov_epi64(!starting, *word);
    }
    for (word, block) in a.iter_mut().zip(blocks) {
        *word = avx._mm512_xor_si512(*word, cast(*block));
    }
    // Within a pass the words change names, and need not change registers.
    for [first, second, third, fourth] in ROUND_CONSTANTS.as_chunks().0 {
        round(simd, &mut a, *first);
        round(simd, &mut a, *second);
        round(simd, &mut a, *third);
        round(simd, &mut a, *fourth);
    }
    *sponges = cast(a);
}

/// One round, in the names of FIPS 202. Word `x + 5 * y` is the standard's `A[x, y]`.
#[inline(always)]
fn round(simd: V4, a: &mut [__m512i; 25], constant: u64) {
    /// Truth tables of `a ^ b ^ c` and of `a ^ (!b & c)`.
    const XOR: i32 = 0x96;
    const CHI: i32 = 0xd2;
    let avx = simd.avx512f;

    let mut parity = [a[0]; 5];
    for x in 0..5 {
        let three = avx._mm512_ternarylogic_epi64::<XOR>(a[x], a[x + 5], a[x + 10]);
        parity[x] = avx._mm512_ternarylogic_epi64::<XOR>(three, a[x + 15], a[x + 20]);
    }
    let mut b = *a;
    for x in 0..5 {
        let (left, right) = (parity[(x + 4) % 5], avx._mm512_rol_epi64::<1>(parity[(x + 1) % 5]));
        for y in 0..5 {
            let theta = avx._mm512_ternarylogic_epi64::<XOR>(a[x + 5 * y], left, right);
            let rho = avx._mm512_rolv_epi64(theta, cast([ROTATIONS[x + 5 * y]; LANES]));
            b[y + 5 * ((2 * x + 3 * y) % 5)] = rho;
        }
    }
    for y in [0, 5, 10, 15, 20] {
        for x in 0..5 {
            let (next, after) = (b[y + (x + 1) % 5], b[y + (x + 2) % 5]);
            a[x + y] = avx._mm512_ternarylogic_epi64::<CHI>(b[x + y], next, after);
        }
    }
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
