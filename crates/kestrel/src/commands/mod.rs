//! One file for each command.

pub mod bench;
pub mod devnet;
pub mod harrowgate;
pub mod init;
pub mod node;
pub mod status;
pub mod tapped_node;
