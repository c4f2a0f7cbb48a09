//! The durable, ordered record of accepted transactions.
//!
//! # Invariants
//!
//! - Positions start at 0 and have no gaps. A record never changes and is kept for ever.
//! - Timestamps never go back.
//! - A hash is taken once, ever, and its position can always be found.
//! - Cuts are timestamped on multiples of the block interval, and every transaction is followed by
//!   cuts until whatever it left behind has expired. Otherwise the log is silent.
//! - `Busy` is only ever the answer to a hash that the log does not have.
//!
//! # Layout
//!
//! [`Log`] is the deterministic state machine, and `cuts` its schedule. It writes `history` in
//! chunks, and hands each to the `tail`, from which `feed` serves followers. The `index` finds
//! hashes. [`run`] puts it all on Raft and on the network.
//!
//! # Recovery
//!
//! The machine is loaded from its last checkpoint and Raft applies the later commands again.
//! Followers resume by position, so nothing about them is kept.

mod cuts;
mod feed;
#[cfg(test)]
mod fixtures;
mod history;
mod index;
mod machine;
mod node;
mod tail;

pub use machine::{Command, Config, Log, STATE};
pub use node::run;
