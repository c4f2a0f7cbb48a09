//! Builders, provers and verifiers: everything between a cut in the log and a commit on Harrowgate.
//!
//! [`Builder`], [`Prover`] and [`Verifier`] are deterministic state machines; `node` gives them
//! clocks and sockets. The whole pipeline is [`Builder::step`].
//!
//! # Invariants
//!
//! - No safety promise rests on a builder. Any number may run, stale or wrong; every step that one
//!   takes is harmless when it is taken twice.
//! - A proof is ordered only for a block whose legs, and whose ancestors' legs, are all held for
//!   longer than a proof takes.
//! - A reply to a submission is advice. A block is final only when the commit feed says so.
//! - A verifier confirms only a block that it derived from the log for itself.
//!
//! # Crash recovery
//!
//! None of the three keeps anything that cannot be recomputed. A restarted builder or verifier reads
//! the blocks in flight, their provers and their proofs back from the log.

mod builder;
mod node;
mod prover;
mod verifier;

pub use builder::{Builder, Conduct, Peers, Place, Reply, Request, Settings, WaitingFor};
pub use node::{run_builder, run_builder_with, run_prover, run_verifier};
pub use prover::{ProofSystem, Prover, StandIn};
pub use verifier::Verifier;
