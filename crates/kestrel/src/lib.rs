//! A block builder and EVM chain that settles atomically on Harrowgate: the commands.
//!
//! [`cli`] lists them, and each has a file in `commands`. `deploy` writes a cluster's files, for
//! both `init` and `devnet`. [`client`] and [`wallet`] speak the public APIs.
//!
//! # Invariants
//!
//! - Keys and genesis are written once. Laying out a folder again changes only which nodes it has.
//! - A devnet's nodes never outlive it, however it ends.
//!
//! # Crash recovery
//!
//! Every file is replaced in one step, and `genesis.json` is written after the keys that it names,
//! so a command that was interrupted can simply be run again. Nodes have no orderly shutdown: they
//! recover from a kill, so that is how they are stopped.

// The standard macros panic on a closed pipe.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod address;
pub mod allocator;
mod audit;
pub mod cli;
pub mod client;
mod commands;
mod deploy;
mod devnet;
#[cfg(target_os = "linux")]
mod huge_pages;
mod past;
mod report;
mod restore;
mod signer;
pub mod wallet;
