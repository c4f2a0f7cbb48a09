//! A window of history on a group's own disks, and the archive behind it.
//!
//! A machine appends rows to its open [`Segment`], and applies each [`Step`] to its [`Progress`].
//! [`Retention`] is what the leader does in the background, and proposes those steps.
//! [`Tail`] puts the open segment in the archive too, so that a history can be [`Archived`] whole.
//! Each history's [`Manifest`] says which objects it consists of.
//! [`epochs`] record which of the archive's histories is the chain.
//!
//! # Invariants
//!
//! - Segments follow from the commands, so every replica seals the same bytes under the same hash.
//! - A segment is dropped only after its archived copy has been read back, and only by a command.
//! - Whatever is read from the archive has been checked against the hash that the group recorded.
//! - An object's name says what it holds, so no history overwrites another's.
//! - No machine waits for the archive.

mod archived;
mod checksum;
pub mod epochs;
mod extents;
mod index;
mod leader;
mod leading;
mod lineage;
mod listener;
mod manifest;
mod rota;
mod rounds;
mod scrub;
mod sharing;
mod stored;
mod survey;
mod suspects;
mod tail;
#[cfg(test)]
mod tests;
mod watch;

pub use archived::{Archived, find_damage, newest_before};
pub use checksum::{seal, unseal};
pub use extents::log_extents;
pub use index::Index;
use kestrel_machine::segments;
pub use kestrel_machine::{
    Progress, SEGMENT_LIST, SEGMENTS, Segment, Step, expand, holding, sealed,
};
pub use kestrel_node::archive::RESTORE_LOSS;
pub use leader::{Owner, Retention, group_archive, open_archive, store_segment};
pub use leading::{problem, while_leading};
pub use lineage::{Life, Lineage};
pub use listener::{ASK_LIMIT, Listener};
pub use manifest::{Keeper, Manifest};
pub use rota::{Listed, Rota, copy_pieces};
pub use sharing::{Probe, Unshared, serve_probes};
pub use stored::fetch_segment;
pub use survey::Survey;
pub use tail::{Tail, Witness, last_stored, last_witness, list_pieces};
pub use watch::{PIECE_INTERVAL, Watch};
