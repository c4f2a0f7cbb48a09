//! Applies a workload's faults to the real processes of a cluster on this machine, without root.
//!
//! | Action | How |
//! | --- | --- |
//! | `kill`, `pause`, `slow_cpu` | `SIGKILL`, `SIGSTOP`, and `SIGSTOP` for part of every 100 ms |
//! | `slow_execution`, `few_cores` | `ptrace` on the thread that executes, and every thread's affinity |
//! | `stop`, and maintenance | `SIGTERM` |
//! | `restart_empty`, `restart_old` | `SIGKILL`, then the data folder is emptied or swapped for a copy |
//! | all others | the node's fault injector, which it has on a devnet started with `--faults` |
//!
//! Faults may overlap on one process, which runs again when the last of them is undone.

mod disk;
mod error;
mod operator;
mod pick;
mod process;
mod random;
mod runner;
mod sites;
mod strike;
#[cfg(target_os = "linux")]
mod threads;

use crate::report::Event;
pub use error::FaultError;
pub use random::RandomFaults;
pub use runner::{Runner, Setup};
pub use strike::needs_injector;
