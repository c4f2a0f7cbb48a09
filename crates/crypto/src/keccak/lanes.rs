//! Keccak sponges side by side, one in each lane of a vector. A lane takes the next message as soon
//! as it has finished one.

use alloy_primitives::B256;
use pulp::NullaryFnOnce;
use pulp::bytemuck::{Pod, Zeroable, cast, cast_slice, pod_read_unaligned};

/// The bytes absorbed between two permutations.
const RATE: usize = super::SLACK_BYTES;
const RATE_WORDS: usize = RATE / 8;

/// The instructions for vectors of `LANES` words. Every method must be `#[inline(always)]`, or each
/// instruction becomes a call.
pub trait Vectors<const LANES: usize>: Copy {
    type Vector: Pod;

    /// Runs `work`, compiled for these instructions.
    fn run<F: NullaryFnOnce>(self, work: F) -> F::Output;
    fn xor(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn and(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    /// `a ^ b ^ c`
    fn xor3(self, a: Self::Vector, b: Self::Vector, c: Self::Vector) -> Self::Vector;
    /// `a ^ (!b & c)`
    fn chi(self, a: Self::Vector, b: Self::Vector, c: Self::Vector) -> Self::Vector;
    fn rotate_left(self, a: Self::Vector, bits: u64) -> Self::Vector;
    /// Turns `LANES` words of each lane into each word of all the lanes.
    fn transposed(self, rows: [Self::Vector; LANES]) -> [Self::Vector; LANES];
}

/// The messages lie end to end in `bytes`, and stop at `ends`.
pub fn hash_all<const LANES: usize>(
    simd: impl Vectors<LANES>,
    bytes: &[u8],
    ends: &[usize],
) -> Vec<B256> {
    simd.run(HashAll(simd, bytes, ends))
}

/// A closure this large would not be inlined, and each vector instruction would become a call.
struct HashAll<'a, S, const LANES: usize>(S, &'a [u8], &'a [usize]);

impl<S: Vectors<LANES>, const LANES: usize> NullaryFnOnce for HashAll<'_, S, LANES> {
    type Output = Vec<B256>;

    #[inline(always)]
    fn call(self) -> Vec<B256> {
        let mut hashes = vec![B256::ZERO; self.2.len()];
        hash_into(self.0, self.1, self.2, &mut hashes);
        hashes
    }
}

#[inline(always)]
fn hash_into<S: Vectors<LANES>, const LANES: usize>(
    simd: S,
    bytes: &[u8],
    ends: &[usize],
    hashes: &mut [B256],
) {
    let mut a = [S::Vector::zeroed(); 25];
    // Each lane's message, which is past the last if it has none, and where its next block starts.
    let (mut messages, mut starts) = ([0; LANES], [0; LANES]);
    // All ones in each lane that is in the middle of a message.
    let (mut continuing, mut next) = ([0u64; LANES], 0);
    while next < ends.len() || continuing != [0; LANES] {
        let kept = vector(continuing);
        for word in &mut a {
            *word = simd.and(*word, kept);
        }
        let mut blocks = [Block { bytes: &[0; RATE], left: 0 }; LANES];
        for lane in 0..LANES {
            if continuing[lane] == 0 {
                let before = ends.get(usize::wrapping_sub(next, 1));
                (messages[lane], starts[lane]) = (next, before.copied().unwrap_or(0));
                next += 1;
            }
            let left = ends.get(messages[lane]).map_or(0, |end| end - starts[lane]).min(RATE);
            let bytes = bytes[starts[lane]..].first_chunk().expect("there is slack");
            blocks[lane] = Block { bytes, left };
            continuing[lane] = if left == RATE { u64::MAX } else { 0 };
            starts[lane] += RATE;
        }
        absorb(simd, &mut a, &blocks);
        // Within a pass the words change names, and need not change registers.
        for [first, second, third, fourth] in ROUND_CONSTANTS.as_chunks().0 {
            round(simd, &mut a, *first);
            round(simd, &mut a, *second);
            round(simd, &mut a, *third);
            round(simd, &mut a, *fourth);
        }
        let first = [a[0], a[1], a[2], a[3]];
        let words: &[u64] = cast_slice(&first);
        // A lane that is not at its message's end writes this again later.
        for (lane, message) in messages.into_iter().enumerate() {
            if let Some(hash) = hashes.get_mut(message) {
                hash.0 = cast([0, 1, 2, 3].map(|word| words[word * LANES + lane]));
            }
        }
    }
}

#[inline(always)]
fn vector<V: Pod, const LANES: usize>(words: [u64; LANES]) -> V {
    pod_read_unaligned(cast_slice(&words))
}

/// The next bytes of one lane, of which the first `left` belong to its message.
#[derive(Clone, Copy)]
struct Block<'a> {
    bytes: &'a [u8; RATE],
    left: usize,
}

impl Block<'_> {
    /// The word or vector at `offset`: as it was read, a mask of the message's own bytes, and the
    /// first byte of padding.
    #[inline(always)]
    fn at<T: Pod>(&self, offset: usize) -> [T; 3] {
        /// Ones up to the middle, and a single 1 at the middle.
        static EDGES: [[u8; 2 * RATE]; 2] = {
            let mut edges = [[0; 2 * RATE]; 2];
            *edges[0].first_chunk_mut().unwrap() = [u8::MAX; RATE];
            edges[1][RATE] = 1;
            edges
        };
        let edge = RATE - self.left.min(RATE) + offset;
        [read(self.bytes, offset), read(&EDGES[0], edge), read(&EDGES[1], edge)]
    }
}

#[inline(always)]
fn read<T: Pod>(bytes: &[u8], offset: usize) -> T {
    pod_read_unaligned(&bytes[offset..][..size_of::<T>()])
}

#[inline(always)]
fn absorb<S: Vectors<LANES>, const LANES: usize>(
    simd: S,
    a: &mut [S::Vector; 25],
    blocks: &[Block; LANES],
) {
    for group in 0..RATE_WORDS / LANES {
        let mut rows = [a[0]; LANES];
        for lane in 0..LANES {
            let [bytes, own, padding] = blocks[lane].at(8 * group * LANES);
            rows[lane] = simd.xor(simd.and(bytes, own), padding);
        }
        let words = simd.transposed(rows);
        for word in 0..LANES {
            a[group * LANES + word] = simd.xor(a[group * LANES + word], words[word]);
        }
    }
    let mut last = [0; LANES];
    for lane in 0..LANES {
        let [bytes, own, padding] = blocks[lane].at::<u64>(RATE - 8);
        last[lane] = bytes & own | padding | u64::from(blocks[lane].left < RATE) << 63;
    }
    a[RATE_WORDS - 1] = simd.xor(a[RATE_WORDS - 1], vector(last));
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
fn round<S: Vectors<LANES>, const LANES: usize>(simd: S, a: &mut [S::Vector; 25], constant: u64) {
    let mut parity = [a[0]; 5];
    each_of_five!(x, {
        parity[x] = simd.xor3(simd.xor3(a[x], a[x + 5], a[x + 10]), a[x + 15], a[x + 20]);
    });
    let (before, mut rotated) = (*a, parity);
    each_of_five!(x, { rotated[x] = simd.rotate_left(parity[x], 1) });
    // A row is finished before the next is begun, so that few words wait in registers.
    each_of_five!(y, {
        let mut row = parity;
        each_of_five!(x, {
            let column = (x + 3 * y) % 5;
            let (left, right) = (parity[(column + 4) % 5], rotated[(column + 1) % 5]);
            let theta = simd.xor3(before[column + 5 * x], left, right);
            row[x] = simd.rotate_left(theta, ROTATIONS[column + 5 * x]);
        });
        each_of_five!(x, { a[x + 5 * y] = simd.chi(row[x], row[(x + 1) % 5], row[(x + 2) % 5]) });
    });
    a[0] = simd.xor(a[0], vector([constant; LANES]));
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
