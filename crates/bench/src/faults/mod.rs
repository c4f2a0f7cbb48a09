//! Applies a workload's faults to the real processes of a cluster on this machine, without root.
//!
//! | Action | How |
//! | --- | --- |
//! | `kill`, `pause` | `SIGKILL`, `SIGSTOP` |
//! | `restart_empty`, `restart_old` | `SIGKILL`, then the data folder is emptied or swapped for a copy |
//! | `cut_off`, `drop_replies`, `compete` | a connection to the node's [`RemoteInjector`] |
//!
//! Only a node started as `kestrel tapped-node` has a fault injector; `kestrel node` has no such
//! thing. Faults may overlap on one process, which runs again when the last of them is undone.

mod disk;
mod error;
mod injector;
mod pick;
mod process;
mod random;
mod runner;

pub use error::FaultError;
pub use injector::RemoteInjector;
pub use random::RandomFaults;
pub use runner::{Event, Runner, Setup, needs_injector};
