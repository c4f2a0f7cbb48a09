//! The state transition: what block a parent, the log and the hold list make.
//!
//! An [`Execution`] takes the log one [`Step`] at a time, and asks a
//! [`Question`](kestrel_protocol::Question) for whatever only Harrowgate can decide. It runs each
//! transaction on an [`Executor`], of which [`Serial`] is the reference. Nothing here has a clock,
//! a socket, a disk, a thread or a trie.
//!
//! What differs between protocol versions is named in [`Fork`]. Version 1 lives apart, in [`v1`].
//!
//! # Invariants
//!
//! - A block is a function of its parent, its range of the log and the answers to its questions.
//! - Each transaction is included, refused or queued, unless it is a copy of one that is queued or
//!   has a tombstone. A queued one ends once the log has been up for `carry_ms` after it, or after
//!   the last that filled its gap in that time.
//! - Every operation is [metered](meter). What is too heavy to run at once is deferred until after a
//!   cut, so the work between a payment and the end of its block is bounded.
//! - Transactions that ran in a lost block run again in the same order, or are refused. That comes
//!   before the bound above, which it may exceed by one block's work.
//! - A hash that has been refused is never included.
//! - A refused transaction leaves no trace in the state or the receipts, so the included ones alone
//!   are a valid Ethereum block, but for the [stand-ins](repeats) that follow a recovery.
//! - Balances and the unpaid fees always sum to `TOTAL_SUPPLY`, and the gateway's balance moves
//!   only by legs.
//! - No included transaction is from a [blocked] wallet, carries its authorization, or moves its coin.
//! - A rewound execution is the execution that never went further.

pub mod blocked;
mod budgets;
mod chunked;
pub mod contracts;
mod cross_block;
mod env;
pub mod evm;
mod execution;
mod executor;
pub mod legs;
pub mod meter;
mod outcome;
pub mod repeats;
mod serial;
mod tx;
pub mod v1;
pub mod validate;
mod view;
pub mod words;

pub use budgets::block_work;
pub use chunked::{CHUNK, Chunked};
pub use cross_block::{CrossBlockState, Gap, PriceFloor, TombstoneChanges};
pub use env::{Ancestors, BlockEnv, block_timestamp, next_cut_ms};
pub use execution::{Answers, Boundary, Execution, Parent, Stop};
pub use executor::{Executed, Executor, NotExecuted, Plain};
pub use kestrel_protocol::Fork;
pub use outcome::{Body, Outcome, Receipt, Refusal, refusals_root};
pub use serial::Serial;
pub use tx::{Step, Tx};
pub use view::{AccountView, StateView};
