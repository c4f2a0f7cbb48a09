//! How rows lie in a segment's file, which is the same on a disk and in the archive.

/// The key of a row of a segmented table.
pub fn segment_key(segment: u64, row: u64) -> [u8; 16] {
    (u128::from(segment) << 64 | u128::from(row)).to_be_bytes()
}

/// Adds a row as a segment's file has it: its number, its length and its value.
pub fn push_segment_row(bytes: &mut Vec<u8>, row: u64, value: &[u8]) {
    postcard::to_io(&(row, value.len()), &mut *bytes).expect("numbers encode");
    bytes.extend_from_slice(value);
}

/// The rows in the bytes of a segment, or `None` if they are not whole rows.
pub fn parse_segment(mut bytes: &[u8]) -> Option<Vec<(u64, &[u8])>> {
    let mut rows = Vec::new();
    while !bytes.is_empty() {
        let row;
        (row, bytes) = postcard::take_from_bytes(bytes).ok()?;
        rows.push(row);
    }
    Some(rows)
}
