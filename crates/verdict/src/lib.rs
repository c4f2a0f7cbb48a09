//! What a run of the bench shows: its [`history`], the promises that it broke, and its figures.
//!
//! # Invariants
//!
//! - [`check`] and [`report`] are pure functions of what the bench recorded. Nothing here calls a node.
//! - What could not be checked fails the run; it never passes by default.
//!
//! # Crash recovery
//!
//! None: a history lives in memory.

pub mod check;
pub mod history;
pub mod machine;
pub mod report;

use kestrel_workload as workload;
