//! Verifiers: each derives every block for itself, and confirms it for one participant.
//!
//! [`Verifier`], [`Reporter`] and the `standby`'s rule are deterministic state machines, and [`run`] gives them a clock
//! and sockets.
//!
//! # Invariants
//!
//! - A verifier signs only for a block that it derived for itself, from the log and the hold list,
//!   with every signature checked. A standby hands out what its twin signed, and adds nothing to it.
//! - It reports each forged record and each false entry of the list until they are gone.
//! - It imports nothing from the builder whose blocks it checks.
//!
//! # Crash recovery
//!
//! It keeps nothing that cannot be recomputed. Its checkpoints are of blocks in flight, with their
//! verdicts, unless proofs are short. It goes back to a committed one if such a block is lost.

mod drain;
mod effort;
mod keys;
mod node;
mod provisional;
mod reports;
mod standby;
mod twin;
mod verifier;

pub use node::run;
pub use reports::{Report, Reporter};
pub use verifier::{Verdict, Verifier};
