//! A block builder and EVM chain that settles atomically on Harrowgate: the commands.
//!
//! [`cli`] lists them, and each has a file in `commands`.
//!
//! # Invariants
//!
//! - A devnet's nodes never outlive it, however it ends.
//!
//! # Crash recovery
//!
//! A command that was interrupted can simply be run again. Nodes have no orderly shutdown: they
//! recover from a kill, so that is how they are stopped.

// The standard macros panic on a closed pipe.
#![deny(clippy::print_stdout, clippy::print_stderr)]

pub mod allocator;
pub mod cli;
mod commands;
mod devnet;
#[cfg(target_os = "linux")]
mod huge_pages;
mod report;
mod signer;

use kestrel_audit as audit;
use kestrel_client::address;
pub use kestrel_client::{self as client, wallet};
use kestrel_deploy::{self as deploy, past, restore};
