//! Plays a workload against a cluster, and checks the promises on what its clients saw.
//!
//! [`run`] reads a [`workload`], plays it through the public APIs while [`faults`] strike, and
//! records a [`history`]. [`check`] and [`report`] are pure functions of that history.
//!
//! # Invariants
//!
//! - The load is open loop: no arrival waits for an answer, and latency runs from the scheduled
//!   time, so a slow generator counts against the result and never for it.
//! - Nothing is taken from inside a node. Only `cluster.json`, the two JSON-RPC APIs and the ops ports
//!   are used, so it can measure another release's nodes too.
//! - What could not be checked fails the run; it never passes by default.
//!
//! # Crash recovery
//!
//! None: a run lives in memory. A cluster that it started ends with it.

mod census;
mod client;
mod closing;
mod devnet;
pub mod faults;
mod flood;
mod peer;
mod play;
mod run;
mod samples;
mod share;
mod survivors;
mod usage;

pub use flood::{Counts, Flood};
use kestrel_verdict::machine;
pub use kestrel_verdict::{check, history, report};
pub use kestrel_workload::{self as workload, Abuse};
pub use play::dev_addresses;
pub use run::{Options, Target, run};
pub use share::Share;
