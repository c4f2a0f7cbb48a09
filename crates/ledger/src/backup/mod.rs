//! Keeps enough in the archive to rebuild the ledger as it was a few seconds ago, and rebuilds it.
//!
//! | Module | Job |
//! | --- | --- |
//! | `snapshots` | three slots, each with a copy of the tables |
//! | `entries` | every Raft entry, in pieces |
//! | `upload` | the leader stores both |
//! | `restore` | a snapshot and the entries after it become a replica's folder |

mod entries;
mod restore;
mod snapshots;
mod upload;

use kestrel_raft::{Bytes, Identity, encode};
pub use restore::{Restored, restore};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub(crate) use upload::keep_current;

const FORMAT: u32 = 1;

/// One line of entries. A restore or a forced recovery begins another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Lineage {
    identity: Identity,
    forced_s: u64,
}

/// No group is left to vouch for these objects, so each has its own hash in front.
fn seal(value: &impl Serialize) -> Bytes {
    let body = encode(&(FORMAT, value));
    [&blake3::hash(&body).as_bytes()[..], &body].concat().into()
}

/// `None` if the bytes are damaged, or of another format. They may go on after the value.
fn unseal<T: DeserializeOwned>(object: &[u8]) -> Option<T> {
    let (hash, body) = object.split_first_chunk::<32>()?;
    let ((FORMAT, value), rest) = postcard::take_from_bytes::<(u32, T)>(body).ok()? else {
        return None;
    };
    (blake3::hash(&body[..body.len() - rest.len()]) == *hash).then_some(value)
}
