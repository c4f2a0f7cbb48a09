//! The fault injector: bad links, bad disks, wrong clocks and power cuts, without root.
//!
//! A node under test has an [`Injector`], which holds the [`Fault`]s in force. A test in the same
//! process adds them directly. Any other drives them through a folder of files, which [`Control`]
//! wraps for Rust. `docs/faults.md` describes that folder.
//!
//! | Module | Job |
//! | --- | --- |
//! | `control` | reads faults from the folder |
//! | `link` | holds back and delays the bytes of a connection |
//! | `syncs` | catches every `fsync` and `fdatasync` of the process, whichever library makes it |
//! | `durable` | records what each sync made durable, and drops the rest at a power cut |
//!
//! # Invariants
//!
//! - A process with no injector is not affected. Its syncs are only timed, unless it asks to
//!   have some left out.
//! - A simulated power cut leaves a state that a real one could have left.

mod control;
mod durable;
mod fault;
mod injector;
mod link;
mod syncs;

pub use control::{Control, clock_offset_ms, simulated_boot, since_simulated_boot};
pub use fault::{Fault, Syncs};
pub use injector::{Injected, Injector};
pub use link::{Remote, wrap};
pub use syncs::{Caught, leave_syncs_unwatched, longest_open_sync, timed_as_sync, without_syncs};
