//! What a replicated state machine is, and what it writes to. The crate does no I/O, so a crate of
//! rules that builds only on it can be run by the simulation as it is.
//!
//! A [`Machine`] keeps its state in [`Tables`]. It appends its history to the open [`Segment`], and
//! applies each [`Step`] of archiving to its [`Progress`]. `kestrel-raft` replicates a machine, and
//! `kestrel-retention` proposes those steps.

pub mod index;
mod machine;
pub mod runs;
mod segment_file;
pub mod segments;
mod tables;

pub use bytes::Bytes;
pub use machine::Machine;
pub use segment_file::{parse_segment, push_segment_row, segment_key};
pub use segments::{Progress, SEGMENT_LIST, SEGMENTS, Segment, Step, expand, holding, sealed};
pub use tables::{MemoryTables, ReadTables, Rows, Table, Tables, bounds, decode, encode};
