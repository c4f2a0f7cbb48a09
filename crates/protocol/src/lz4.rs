//! Reads an LZ4 block.
//!
//! An rpc node may send any bytes, and every reader must find the same records in them, on any
//! machine and in any release. Libraries agree only about well-formed input, so this function is
//! the protocol's definition. Any library may compress.

const LEAST_MATCH: usize = 4;

/// `None` if the block is cut short, refers to before its start, or holds over `most` bytes.
pub(crate) fn decompress(mut block: &[u8], most: usize) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(most);
    loop {
        let token = *block.split_off_first()?;
        let literals = length(token >> 4, &mut block)?;
        (literals <= most - out.len()).then_some(())?;
        out.extend_from_slice(block.split_off(..literals)?);
        if block.is_empty() {
            return Some(out);
        }
        let distance = u16::from_le_bytes(block.split_off(..2)?.try_into().ok()?);
        let from = out.len().checked_sub(distance.into()).filter(|_| distance > 0)?;
        let end = out.len() + LEAST_MATCH + length(token & 15, &mut block)?;
        (end <= most).then_some(())?;
        // A match may overlap its own output, and then repeats it.
        while out.len() < end {
            out.extend_from_within(from..from + (end - out.len()).min(out.len() - from));
        }
    }
}

/// A length of 15 goes on in further bytes, up to the first that is not 255.
fn length(nibble: u8, block: &mut &[u8]) -> Option<usize> {
    let (mut length, mut goes_on) = (usize::from(nibble), nibble == 15);
    while goes_on {
        let byte = *block.split_off_first()?;
        (length, goes_on) = (length.checked_add(byte.into())?, byte == u8::MAX);
    }
    Some(length)
}

#[cfg(test)]
mod tests {
    use alloy_primitives::keccak256;

    use super::*;

    #[test]
    fn whatever_the_library_compresses_comes_back() {
        for seed in 0..300_u16 {
            let noise = keccak256(seed.to_be_bytes());
            // Runs and repeats of many lengths and periods.
            let piece = |pair: &[u8]| noise[..1 + usize::from(pair[0] % 32)].repeat(pair[1].into());
            let plain: Vec<_> =
                noise.chunks(2).take(usize::from(seed % 17)).flat_map(piece).collect();
            assert_eq!(decompress(&lz4_flex::compress(&plain), plain.len()), Some(plain));
        }
    }

    /// These verdicts are consensus rules.
    #[test]
    fn each_odd_block_has_its_one_verdict() {
        let cases: [(&[u8], Option<&[u8]>); 11] = [
            (b"", None),
            (b"\x00", Some(b"")),
            (b"\x1fa", Some(b"a")),
            (b"\x20a", None),
            (b"\xf0", None),
            (b"\x90123456789", None),
            (b"\x21ab\x02\x00\x00", Some(b"abababa")),
            (b"\x21ab\x02\x00", None),
            (b"\x21ab\x00\x00\x00", None),
            (b"\x21ab\x03\x00\x00", None),
            (b"\x23ab\x02\x00\x00", None),
        ];
        for (block, verdict) in cases {
            assert_eq!(decompress(block, 8).as_deref(), verdict, "{block:?}");
        }
    }
}
