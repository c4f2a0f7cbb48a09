//! Builders and provers: everything between a cut in the log and a commit on Harrowgate.
//!
//! [`Builder`] and [`Prover`] are deterministic state machines; `node` gives them
//! clocks and sockets. The whole pipeline is [`Builder::step`].
//!
//! # Invariants
//!
//! - No safety promise rests on a builder. Any number may run, stale or wrong; every step that one
//!   takes is harmless when it is taken twice.
//! - A proof is ordered only for a block whose legs, and whose ancestors' legs, are all held for
//!   longer than a proof takes.
//! - A reply to a submission is advice. A block is final only when the commit feed says so.
//!
//! # Crash recovery
//!
//! Neither keeps anything that cannot be recomputed. A restarted builder reads
//! the blocks in flight, their provers and their proofs back from the log.

mod builder;
mod node;
mod prover;

pub use builder::{Builder, BuilderMode, Peers, Place, Reply, Request, Settings, WaitingFor};
pub use node::{run_builder, run_builder_with, run_prover};
pub use prover::{ProofSystem, Prover, StandIn};
