//! Deriving blocks from the log.
//!
//! A block is a range of the log. A [`PendingBlock`] executes that range one [`Step`] at a time, and
//! [`derive`] is the same pending block run to a manifest's end, so building, replaying and
//! verifying share one path. Execution reads no clock, socket or disk.
//!
//! # Invariants
//!
//! - A block is a function of its parent, its range of the log and its denials. Control records
//!   change nothing.
//! - Each transaction in the range is included, refused or queued. A queued one is included or
//!   refused by the first step timestamped `carry_ms` after it.
//! - A refused transaction leaves no trace in the state or the receipts, so the included ones alone
//!   are a valid Ethereum block.
//! - Balances always sum to `TOTAL_SUPPLY`, and the gateway's moves only by legs.
//! - A rewound pending block is the pending block that never went further.
//!
//! # Crash recovery
//!
//! Nothing here is irreplaceable. A node reads its last checkpoint, which is checked against its
//! header, and derives every later block from the log and Harrowgate's commits.

mod block;
mod call;
mod checkpoint;
mod cross_block;
mod denials;
mod derive;
mod evm;
mod genesis;
mod legs;
mod overlay;
mod pending;
mod read_ahead;
mod sender_limits;
mod speculation;
#[cfg(feature = "test-utils")]
pub mod testing;
mod tree;
mod tx;
mod validate;
mod view;

pub use block::{Block, Receipt, Refusal};
pub use call::{CallError, CallOutput, CallRequest, access_list, call, estimate_gas};
pub use checkpoint::{Checkpoint, CheckpointError};
pub use denials::Denials;
pub use derive::{DeriveError, derive};
pub use genesis::{GenesisError, genesis_block, token_balance_slot};
pub use legs::{asked_for as leg_asked_for, from_logs as legs_from_logs};
pub use pending::{Full, PendingBlock};
pub use tree::{Chain, Decoded, Diverged, Event, MAX_DEPTH, Mode, Predictor, UncommittedBlock};
pub use tx::{Step, Tx};
pub use validate::{Admitted, ValidationError, admit, admit_all};
pub use view::{AccountView, PendingState, StateView};
