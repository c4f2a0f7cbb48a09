//! Execution, as a builder, a verifier and the door use it.

mod calls;
mod carrying;
mod checkpoints;
mod door;
mod fuzzing;
mod gateway;
mod harness;
mod probe;
mod properties;
mod rehearsing;
mod sample;
mod traffic;
mod vectors;
mod verifying;
