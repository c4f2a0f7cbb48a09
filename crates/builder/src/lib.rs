//! Builders and provers: everything between a cut in the log and a commit on Harrowgate.
//!
//! [`Builder`] and [`Prover`] are deterministic state machines; `node` gives them
//! clocks and sockets. The whole pipeline is [`Builder::step`].
//!
//! # Invariants
//!
//! - No safety promise rests on a builder. Any number may run, stale or wrong; every step that one
//!   takes is harmless when it is taken twice.
//! - A builder only predicts Harrowgate's answers. It seals a block, and asks for its proof, only when
//!   the hold list has all of that block's entries.
//! - A reply to a submission is advice. A block is final only when the commit feed says so.
//!
//! # Crash recovery
//!
//! Neither keeps anything that cannot be recomputed. A restarted builder reads
//! the blocks in flight
//! back from the log and the hold list, and their proofs from the log. It fetches any
//! settled IDs that its disk lacks from Harrowgate.

mod builder;
mod heartbeat;
mod node;
mod prover;
mod round_trip;

pub use builder::{Builder, Confirmers, Fingerprints, Peers, Reply, Request, Settings, WaitingFor};
pub use node::{rival, run_builder, run_prover};
pub use prover::{ProofSystem, Prover, StandIn};
