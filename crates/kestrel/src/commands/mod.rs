//! One file for each command.

pub mod access;
pub mod archive;
pub mod audit;
pub mod backup;
pub mod bench;
pub mod bootstrap;
pub mod certificates;
mod cluster_arg;
pub mod completions;
pub mod devnet;
pub mod harrowgate;
pub mod init;
pub mod make_token;
pub mod node;
pub mod ok_to_stop;
pub mod participant;
mod recover;
pub mod replica;
pub mod status;
