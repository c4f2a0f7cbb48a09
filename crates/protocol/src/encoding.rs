//! The encoding to which fields can be added, so that nodes of two releases can work together.
//!
//! Calls between nodes use it, and so does any stored value that is wrapped in [`Extensible`]. It is
//! postbag's slim format: postcard, with a count of fields and a length before each struct.
//!
//! - To add a field, put it last in a struct or variant with named fields, with `#[serde(default)]`.
//!   An older reader skips it, and a newer one takes the default from an older writer.
//! - Add a variant last. An older reader fails on it, so send it only once its version is active.
//!   The same goes for a field that a reader must not ignore, as any in a Raft command.
//! - A tuple cannot grow. But a whole request or reply travels as a struct, whatever its type.
//!
//! Whatever is hashed, or stored without that wrapper, is plain postcard and frozen, even if a call
//! carries it too. A long list of such values travels [`packed`].
//! `journal/an-encoding-that-can-grow.md` compares the alternatives.

use std::ops::Deref;

use alloy_primitives::Bytes;
use postbag::cfg::Slim;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, de::DeserializeOwned};

pub use postbag::Error;

/// Without a header, an enum's variant can be put before a value that is encoded already.
const FORMAT: Slim = Slim::new().with_header(false);

pub fn encode(value: &impl Serialize) -> Result<Vec<u8>, Error> {
    postbag::to_vec(FORMAT, value)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postbag::from_slice(FORMAT, bytes)
}

/// Sends a field of frozen types as one string of postcard: `#[serde(with = "encoding::packed")]`.
///
/// Postbag allocates for each struct and each hash, which makes a list of legs ten times dearer. JSON
/// is not affected, but postcard is, so a struct that is also stored needs a stored form of its own.
pub mod packed {
    use serde::ser;

    use super::*;

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return value.serialize(to);
        }
        to.serialize_bytes(&postcard::to_stdvec(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        if from.is_human_readable() {
            return T::deserialize(from);
        }
        postcard::from_bytes(&Bytes::deserialize(from)?).map_err(de::Error::custom)
    }
}

/// A value that can gain fields inside one that cannot, such as a Raft entry or a table's row.
///
/// It keeps the bytes that its author wrote. So replicas of two releases that copy it from a command
/// into their history write the same bytes, whichever fields they know.
#[derive(Clone, Debug, Eq)]
pub struct Extensible<T> {
    value: T,
    encoded: Bytes,
}

impl<T: Serialize> From<T> for Extensible<T> {
    fn from(value: T) -> Self {
        Self { encoded: encode(&value).expect("stored types can be encoded").into(), value }
    }
}

/// A command that is sent again through a replica of another release is still the same command.
impl<T: PartialEq> PartialEq for Extensible<T> {
    fn eq(&self, other: &Self) -> bool {
        self.value == other.value
    }
}

impl<T> Extensible<T> {
    pub fn into_inner(self) -> T {
        self.value
    }
}

impl<T> Deref for Extensible<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Serialize for Extensible<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.encoded.serialize(to)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Extensible<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let encoded = Bytes::deserialize(from)?;
        Ok(Self { value: decode(&encoded).map_err(de::Error::custom)?, encoded })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Old {
        name: String,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        name: String,
        #[serde(default)]
        deputies: Vec<String>,
    }

    fn old() -> Old {
        Old { name: "north".into() }
    }

    fn new(deputies: usize) -> New {
        New { name: "north".into(), deputies: vec!["south".into(); deputies] }
    }

    /// Stores a value in postcard with a number after it, and reads both back.
    fn read_stored<T: DeserializeOwned>(value: impl Serialize) -> (T, u32) {
        let row = postcard::to_stdvec(&(Extensible::from(value), 7u32)).unwrap();
        let (Extensible { value: read, .. }, after) = postcard::from_bytes(&row).unwrap();
        (read, after)
    }

    #[test]
    fn a_stored_value_gains_a_field_without_moving_what_follows_it() {
        assert_eq!(read_stored(old()), (new(0), 7));
        // The longer one spans several of the format's 64 KiB chunks.
        for deputies in [1, 50_000] {
            assert_eq!(read_stored(new(deputies)), (old(), 7));
            assert_eq!(read_stored(new(deputies)), (new(deputies), 7));
        }
    }

    #[test]
    fn a_stored_value_is_written_again_as_it_came_by_either_release() {
        fn rewritten<T: DeserializeOwned>(row: &[u8]) -> Vec<u8> {
            postcard::to_stdvec(&postcard::from_bytes::<Extensible<T>>(row).unwrap()).unwrap()
        }
        let older = postcard::to_stdvec(&Extensible::from(old())).unwrap();
        let newer = postcard::to_stdvec(&Extensible::from(new(0))).unwrap();
        assert_ne!(older, newer);
        assert_eq!((rewritten::<New>(&older), rewritten::<Old>(&newer)), (older.clone(), newer));
        assert_eq!(postcard::from_bytes(&older), Ok(Extensible::from(new(0))));
    }

    #[test]
    fn a_message_that_is_cut_short_is_not_taken_for_an_older_one() {
        let whole = encode(&new(2)).unwrap();
        for length in 0..whole.len() {
            assert!(decode::<New>(&whole[..length]).is_err(), "{length}");
        }
    }

    #[test]
    fn a_field_can_follow_a_packed_list_which_is_still_a_list_in_json() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Before {
            #[serde(with = "packed")]
            list: Vec<Old>,
        }
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct After {
            #[serde(with = "packed")]
            list: Vec<Old>,
            #[serde(default)]
            more: u8,
        }
        let (before, after) =
            (Before { list: vec![old()] }, |more| After { list: vec![old()], more });
        assert_eq!(decode::<After>(&encode(&before).unwrap()).unwrap(), after(0));
        assert_eq!(decode::<Before>(&encode(&after(7)).unwrap()).unwrap(), before);
        assert!(encode(&before).unwrap().ends_with(&postcard::to_stdvec(&before.list).unwrap()));
        let json = r#"{"list":[{"name":"north"}]}"#;
        assert_eq!(serde_json::to_string(&before).unwrap(), json);
        assert_eq!(serde_json::from_str::<Before>(json).unwrap(), before);
    }

    #[test]
    fn a_false_length_is_an_error_and_not_an_allocation() {
        let huge = encode(&(1u64 << 50)).unwrap();
        assert!(decode::<Bytes>(&huge).is_err() && decode::<Vec<New>>(&huge).is_err());
    }
}
