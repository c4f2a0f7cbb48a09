//! Clocks and sockets around the two state machines.

mod builder;
mod calls;
mod prover;

pub use builder::{run_builder, run_builder_with};
pub use prover::run_prover;
