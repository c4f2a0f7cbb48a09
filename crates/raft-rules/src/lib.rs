//! The rules that Kestrel adds to Raft, as state machines with no clock, socket or disk, each beside
//! the model or the simulation that checks it. The crate `raft` runs them.
//!
//! | Module | Job |
//! | --- | --- |
//! | [`types`] | what the Raft log holds |
//! | [`rejoin`], [`round`], [`incarnations`] | count a quorum under the bad-disk rule |
//! | [`elect`] | decide when a replica stands for election |
//! | [`clock`] | keep the group's time |
//!
//! # Invariants
//!
//! - A quorum survives a minority of disks that are old, empty or half refilled.
//! - No safety depends on [`elect`] or on [`clock`].
//!
//! # Crash recovery
//!
//! Nothing is stored here.

pub mod clock;
pub mod elect;
pub mod incarnations;
pub mod rejoin;
pub mod round;
pub mod types;
