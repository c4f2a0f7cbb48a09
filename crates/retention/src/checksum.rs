//! Objects that no group is left to vouch for when they are read, so each has its own hash in front.

use bytes::Bytes;
use kestrel_raft::encode;
use serde::{Serialize, de::DeserializeOwned};

const FORMAT: u32 = 1;

pub fn seal(value: &impl Serialize) -> Bytes {
    let body = encode(&(FORMAT, value));
    [&blake3::hash(&body).as_bytes()[..], &body].concat().into()
}

/// `None` if the bytes are damaged, or of another format. They may go on after the value.
pub fn unseal<T: DeserializeOwned>(object: &[u8]) -> Option<T> {
    let (hash, body) = object.split_first_chunk::<32>()?;
    let ((FORMAT, value), rest) = postcard::take_from_bytes::<(u32, T)>(body).ok()? else {
        return None;
    };
    (blake3::hash(&body[..body.len() - rest.len()]) == *hash).then_some(value)
}

/// Half of an object's hash. With that in its name, no other bytes are ever stored under the name.
pub fn digest(object: &[u8]) -> String {
    let hash = blake3::Hash::from_slice(&object[..32]).expect("it starts with its hash");
    hash.to_hex()[..32].to_owned()
}
