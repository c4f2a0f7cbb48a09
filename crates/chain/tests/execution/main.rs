//! Execution, as a builder, a verifier and admission use it.

mod calls;
mod carrying;
mod checkpoints;
mod deferring;
mod differential;
mod estimates;
mod fees;
mod forecasting;
mod fuzzing;
mod gateway;
mod harness;
mod known_issues;
mod old_versions;
mod probe;
mod properties;
mod sample;
mod speculating;
mod time;
mod tombstones;
mod traffic;
mod unpaid;
mod upgrading;
mod validating;
mod vectors;
mod verifying;
mod version_3;
