//! Execution, as a builder, a verifier and admission use it.

mod calls;
mod carrying;
mod checkpoints;
mod fuzzing;
mod gateway;
mod harness;
mod probe;
mod properties;
mod sample;
mod speculating;
mod traffic;
mod validating;
mod vectors;
mod verifying;
