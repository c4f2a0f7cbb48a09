//! A window of history on a group's own disks, and the archive behind it.
//!
//! A machine appends rows to its open [`Segment`], and applies each [`Step`] to its [`Progress`].
//! [`Retention`] is what the leader does in the background, and proposes those steps.
//! [`Tail`] puts the open segment in the archive too, so that a history can be [`Archived`] whole.
//!
//! # Invariants
//!
//! - Segments follow from the commands, so every replica seals the same bytes under the same hash.
//! - A segment is dropped only after its archived copy has been read back, and only by a command.
//! - Whatever is read from the archive has been checked against the hash that the group recorded.
//! - An object's name says what it holds, so no history overwrites another's.
//! - No machine waits for the archive.

mod archived;
mod index;
mod leader;
mod lineage;
mod scrub;
mod segments;
mod sharing;
mod suspects;
mod tail;
mod watch;

pub use archived::{Archived, Survey, find_damage};
pub use index::Index;
pub use leader::{Owner, Retention, group_archive, open_archive};
pub use lineage::{Life, Lineage};
pub use segments::{Progress, SEGMENT_LIST, SEGMENTS, Segment, Step, holding, sealed};
pub use tail::{Tail, Witness, last_stored, lineages};
pub use watch::{PIECE_INTERVAL, RESTORE_LOSS, Watch};
