//! Keeps enough in the archive to rebuild the ledger as it was a few seconds ago, and rebuilds it.
//!
//! | Module | Job |
//! | --- | --- |
//! | `snapshots` | copies of the tables |
//! | `entries` | every Raft entry, in pieces |
//! | `histories` | which lineage a restore takes |
//! | `upload` | the leader stores snapshots and entries |
//! | `check` | the leader checks that a restore would work |
//! | `commits` | which blocks the entries commit |
//! | `restore` | a snapshot and the entries after it become a replica's folder |

mod check;
mod commits;
mod entries;
mod histories;
mod restore;
mod snapshots;
mod upload;

pub use histories::{Histories, History};
use kestrel_raft::{Bytes, Replica, encode};
use kestrel_retention::Lineage;
pub use restore::{Jump, LAST_BLOCKS, Picker, Source, Summary};
use serde::{Serialize, de::DeserializeOwned};
pub use snapshots::Snapshot;
pub(crate) use upload::keep_current;

use crate::rules::Ledger;

const FORMAT: u32 = 1;

/// A ledger that finds it has lost entries begins another lineage too, though nobody forced it.
fn lineage_of(replica: &Replica<Ledger>) -> Lineage {
    let (of_group, own) = (Lineage::of(replica), replica.read(|ledger, _| ledger.recovery()));
    Lineage { forced_s: of_group.forced_s.max(own.forced_s), ..of_group }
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
