//! Keccak-256 of many messages, eight at a time with AVX-512 and four with AVX2.

use std::cell::Cell;

use alloy_primitives::{B256, keccak256};

#[cfg(target_arch = "x86_64")]
mod lanes;
#[cfg(target_arch = "x86_64")]
mod x86;

/// What must follow the last message, so that every block of the sponge can be read whole.
pub const SLACK_BYTES: usize = 136;
/// The largest buffer that a thread keeps for its next messages.
const SPARE_BYTES: usize = 1 << 20;

thread_local!(static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

/// Messages laid end to end, to be hashed together.
pub struct Messages {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Messages {
    /// One message for each item: whatever `write` appends for it.
    pub fn new<T>(
        items: impl IntoIterator<Item = T>,
        mut write: impl FnMut(T, &mut Vec<u8>),
    ) -> Self {
        let items = items.into_iter();
        let expected = items.size_hint().0;
        let (mut bytes, mut ends) = (SPARE.take(), Vec::with_capacity(expected));
        bytes.clear();
        for item in items {
            write(item, &mut bytes);
            ends.push(bytes.len());
        }
        bytes.extend_from_slice(&[0; SLACK_BYTES]);
        Self { ends, bytes }
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        each(&self.bytes, &self.ends)
    }

    pub fn hashes(&self) -> Vec<B256> {
        keccak_all(&self.bytes, &self.ends)
    }
}

fn each<'a>(bytes: &'a [u8], ends: &'a [usize]) -> impl Iterator<Item = &'a [u8]> {
    [0].into_iter().chain(ends.iter().copied()).zip(ends).map(|(start, end)| &bytes[start..*end])
}

/// The hash of each message. They lie end to end in `bytes`, stop at `ends`, and are followed by at least
/// [`SLACK_BYTES`] of anything.
pub fn keccak_all(bytes: &[u8], ends: &[usize]) -> Vec<B256> {
    #[cfg(target_arch = "x86_64")]
    if ends.len() > 1 && crate::choice::allows_own_code() {
        if let Some(simd) = pulp::x86::V4::try_new().filter(|_| crate::choice::allows_avx512()) {
            return lanes::hash_all(simd, bytes, ends);
        } else if let Some(simd) = pulp::x86::V3::try_new() {
            return lanes::hash_all(simd, bytes, ends);
        }
    }
    each(bytes, ends).map(keccak256).collect()
}

impl Drop for Messages {
    fn drop(&mut self) {
        if self.bytes.capacity() <= SPARE_BYTES {
            SPARE.set(std::mem::take(&mut self.bytes));
        }
    }
}

/// The hash of each item.
pub fn keccak_each<T: AsRef<[u8]>>(items: impl IntoIterator<Item = T>) -> Vec<B256> {
    Messages::new(items, |item, out| out.extend_from_slice(item.as_ref())).hashes()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn any_mix_of_lengths_hashes_as_it_does_one_by_one() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut all: Vec<Vec<u8>> =
            (0..700).map(|len| (0..len).map(|_| rng.random()).collect()).collect();
        all.shuffle(&mut rng);
        for count in (0..20).chain([all.len()]) {
            let expected: Vec<_> = all[..count].iter().map(keccak256).collect();
            assert_eq!(keccak_each(&all[..count]), expected);
            // A processor with AVX-512 would otherwise never run the narrower code.
            #[cfg(target_arch = "x86_64")]
            if let Some(simd) = pulp::x86::V3::try_new() {
                let messages = Messages::new(&all[..count], |item, out| out.extend(item));
                assert_eq!(lanes::hash_all(simd, &messages.bytes, &messages.ends), expected);
            }
        }
    }
}
