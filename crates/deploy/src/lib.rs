//! Writes a deployment's files, for both `kestrel init` and `kestrel devnet`, and starts its groups:
//! once from nothing, and once for each [`restore`].
//!
//! # Invariants
//!
//! - Keys and genesis are written once. Laying out a folder again changes only which nodes it has.
//!
//! # Crash recovery
//!
//! Every file is replaced in one step, and `genesis.json` is written after the keys that it names,
//! so a command that was interrupted can simply be run again.

// The standard macros panic on a closed pipe.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod access;
mod appointment;
pub mod archive_url;
mod banks;
pub mod bootstrap;
pub mod certificates;
mod chain;
mod contract;
mod description;
pub mod edited_secrets;
mod folder;
pub mod hazards;
mod host_address;
pub mod lease;
mod limits;
pub mod node_files;
pub mod participants;
pub mod past;
pub mod restore;
mod timing;
mod tokens;
pub mod voters;

pub use access::AccessSpec;
pub use banks::Banks;
pub use chain::{ChainSpec, could_group_thousands, random_key};
pub use description::Description;
pub use folder::{Folder, Placement, Site};
pub use limits::LimitSpec;
pub use timing::{Millis, MillisRange};
pub use tokens::TokenHashes;
