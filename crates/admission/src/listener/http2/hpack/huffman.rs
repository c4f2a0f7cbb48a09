//! HPACK's Huffman code (RFC 7541, appendix B). It is canonical, so its lengths define it.

const LENGTHS: [u8; 256] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28,
    28, 28, 28, 28, 28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5,
    5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7,
    7, 7, 7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6, 15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6,
    6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22,
    23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22,
    21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20,
    22, 22, 22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19,
    21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20, 21, 22, 21, 21, 23, 22,
    22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26,
];
const SHORTEST: usize = 5;
const LONGEST: usize = 30;

/// How many codes have each length, and the bytes in the order of their codes.
const CODE: ([u32; LONGEST + 1], [u8; 256]) = {
    let (mut counts, mut bytes, mut placed) = ([0; LONGEST + 1], [0; 256], 0);
    let mut at = 0;
    while placed < bytes.len() {
        let (length, byte) = (at / 256, at % 256);
        if LENGTHS[byte] as usize == length {
            (counts[length], bytes[placed]) = (counts[length] + 1, byte as u8);
            placed += 1;
        }
        at += 1;
    }
    (counts, bytes)
};

/// `None` if `coded` has the code for the end of a string, or is badly padded.
pub fn decode(coded: &[u8]) -> Option<Vec<u8>> {
    let (counts, bytes) = &CODE;
    let mut text = Vec::with_capacity(coded.len() * 8 / SHORTEST);
    // The bits so far, the first code of that length, and how many codes are shorter.
    let (mut code, mut length, mut first, mut shorter) = (0_u32, 0, 0, 0);
    for bit in coded.iter().flat_map(|byte| (0..8).rev().map(move |at| byte >> at & 1)) {
        (code, length, first) = (code << 1 | u32::from(bit), length + 1, first << 1);
        let count = *counts.get(length)?;
        if code - first < count {
            text.push(bytes[(shorter + code - first) as usize]);
            (code, length, first, shorter) = (0, 0, 0, 0);
        } else {
            (first, shorter) = (first + count, shorter + count);
        }
    }
    (length < 8 && code + 1 == 1 << length).then_some(text)
}
