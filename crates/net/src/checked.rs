//! The small JSON files that only a node writes, with a checksum so that no flipped bit is believed.
//!
//! The checksum is the object's first field, and covers the text after it. Releases up to 0.2.0
//! wrote none, and ignore the field.

use alloy_primitives::{hex, keccak256};
use serde::{Serialize, de::DeserializeOwned};

const START: &str = "{\n  \"checksum\": \"";
const CHECKSUM_BYTES: usize = 8;

/// What a file holds.
pub struct Decoded<T> {
    pub value: T,
    /// False for a file of an earlier release.
    pub is_checked: bool,
}

fn first_field(rest: &[u8]) -> String {
    format!("{START}{}\",", hex::encode(&keccak256(rest.trim_ascii_end())[..CHECKSUM_BYTES]))
}

/// The text of a struct that has at least one field.
pub fn encode(value: &impl Serialize) -> String {
    let json = serde_json::to_string_pretty(value).expect("a struct of plain fields encodes");
    let rest = json.strip_prefix('{').expect("a struct is an object");
    format!("{}{rest}\n", first_field(rest.as_bytes()))
}

/// An error means that the file is damaged.
pub fn decode<T: DeserializeOwned>(file: &[u8]) -> Result<Decoded<T>, serde_json::Error> {
    let is_checked = file.starts_with(START.as_bytes());
    let (first, rest) = file.split_at(first_field(b"").len().min(file.len()));
    if is_checked && first != first_field(rest).as_bytes() {
        return Err(serde::de::Error::custom("it does not match its checksum"));
    }
    Ok(Decoded { value: serde_json::from_slice(file)?, is_checked })
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Stamp {
        name: String,
        #[serde(default)]
        generation: u64,
    }

    #[test]
    fn no_flipped_bit_or_lost_end_gives_another_value() {
        let stamp = Stamp { name: "log-1".into(), generation: 20 };
        let file = encode(&stamp).into_bytes();
        assert!(decode::<Stamp>(&file).is_ok_and(|read| read.is_checked && read.value == stamp));
        for bit in 0..8 * file.len() {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            for damaged in [&flipped, &file[..bit / 8]] {
                assert!(decode::<Stamp>(damaged).ok().is_none_or(|read| read.value == stamp));
            }
        }
    }

    #[test]
    fn a_file_with_no_checksum_is_read_and_says_so() {
        let read = decode::<Stamp>(br#"{ "name": "log-1" }"#).unwrap();
        assert!(!read.is_checked && read.value.name == "log-1");
    }
}
