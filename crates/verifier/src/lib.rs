//! Verifiers: each derives every block for itself, and confirms it for one participant.
//!
//! [`Verifier`], [`Reporter`], [`SealRecorder`] and the `standby`'s rule are deterministic state machines, and [`run`] gives them a clock
//! and sockets.
//!
//! # Invariants
//!
//! - A verifier signs only for a block that it derived for itself, from the log and the hold list,
//!   with every signature checked. A standby hands out what its twin signed, and adds nothing to it.
//! - It reports each forged record and each false entry of the list until they are gone.
//! - If its participant has a mandate, it tells Harrowgate of each block that it seals, checks every block
//!   that committed without it, and suspends the mandate when it has an alarm.
//! - It imports nothing from the builder whose blocks it checks.
//!
//! # Crash recovery
//!
//! It keeps nothing that cannot be recomputed. Its checkpoints are of blocks in flight, with their
//! verdicts, unless proofs are short. It goes back to a committed one if such a block is lost.

mod alarm;
mod drain;
mod effort;
mod keys;
mod node;
mod provisional;
mod reports;
mod seals;
mod standby;
mod twin;
mod verifier;

pub use alarm::{false_block, keep_mandate_suspended, suspend_mandate};
pub use keys::{KeyRing, show_keys};
pub use node::run;
pub use reports::{Report, Reporter};
pub use seals::{SealRecorder, seal_of};
pub use verifier::{Verdict, Verifier};
