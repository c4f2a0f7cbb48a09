//! The durable, ordered record of accepted transactions.
//!
//! # Invariants
//!
//! - Positions start at 0 and have no gaps. A record never changes, and leaves the replicas' disks
//!   only once its segment has been read back from the archive.
//! - Timestamps never go back.
//! - A cut marks every multiple of the block interval that a command reaches, before any record
//!   with that timestamp or a later one. After a stall there is one, at the latest multiple.
//! - Nothing is looked up by hash. The log takes every copy, and execution skips the repeats.
//! - The leader appends nothing that a verifier would void. See `screening`.
//! - The machine never unpacks an append. It goes by the stated counts, and so do its readers.
//! - A transaction's origin is the node that appended it, whatever that node claimed.
//! - Once the log has been settled, no append that was sent before is taken. See `fence` and `settle`.
//!
//! # Layout
//!
//! [`Log`] is the deterministic state machine, and a [`Command`] is what it applies. It adds each
//! batch of `history` to its `segments` and to the `tail`. `feed` serves followers from the tail, or
//! from the `reader` of the disk and the archive. `recent` names an append's repeats, and
//! `search` looks through what an rpc node has yet to read.
//! The leader also keeps the [`JobTable`], which gives provers their work.
//! `retention` says which segments may be dropped. [`run`]
//! puts it all on Raft and on the network. `v1` applies what the last release left unapplied.
//!
//! # Recovery
//!
//! The machine is loaded from its last checkpoint and Raft applies the later commands again.
//! Followers resume by position, so nothing about them is kept.

#[cfg(test)]
use kestrel_virtual_time as _;

mod allowance;
mod ancestry;
mod command;
mod feed;
mod fence;
#[cfg(test)]
mod fixtures;
mod history;
mod jobs;
mod machine;
mod node;
mod passing_on;
mod reader;
mod recent;
mod recovery;
mod resting;
mod retention;
mod screening;
mod search;
mod segments;
mod settle;
mod tail;
mod v1;
mod writes;

pub use command::{Command, Request};
pub use fence::Fence;
pub use jobs::{JobTable, Place};
pub use machine::{Config, Log, STATE, restored_tables};
pub use node::run;
pub use recent::{Recent, Taken};
pub use screening::has_forgery;
