//! Clocks and sockets around the two state machines.

mod builder;
mod calls;
mod drain;
mod fingerprints;
mod last_post;
mod prover;
pub mod rival;
mod stages;
mod stand_in;

pub use builder::run_builder;
pub use prover::run_prover;
