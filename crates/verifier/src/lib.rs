//! Verifiers: each derives proposed blocks for itself, and confirms them for one participant.
//!
//! [`Verifier`] is a deterministic state machine, and [`run`] gives it a clock and sockets.
//!
//! # Invariants
//!
//! - A verifier confirms only a block that it derived from the log for itself.
//! - It imports nothing from the builder whose blocks it checks.
//!
//! # Crash recovery
//!
//! It keeps nothing that cannot be recomputed. A restarted verifier reads the blocks in flight back
//! from the log.

mod keys;
mod node;
mod verifier;

pub use node::run;
pub use verifier::Verifier;
