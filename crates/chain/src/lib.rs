//! Blocks: executing, sealing and deriving them, and the chain of those not yet committed.
//!
//! A block is a range of the log. A [`PendingBlock`] executes that range under [`kestrel_rules`],
//! as far as the hold list answers its questions, and [`derive`] is the same pending block with its
//! answers read from a manifest. So building, replaying and verifying share one path. Nothing here
//! reads a clock, a socket or a disk.
//!
//! # Crash recovery
//!
//! Nothing here is irreplaceable. A node reads its last checkpoint, which is checked against its
//! header, and derives every later block from the log and Harrowgate's commits.

mod admit;
mod authentic;
mod block;
mod call;
mod checkpoint;
mod derive;
mod executors;
mod forecast;
mod genesis;
mod pending;
mod roots;
mod seal;
#[cfg(feature = "test-utils")]
pub mod testing;
mod tree;
mod v1;

pub use admit::{Admitted, admit, admit_all, identify_all, validate};
pub use authentic::is_each_signed;
pub use block::Block;
pub use call::{
    Accessed, Attempt, BadOverride, CallError, CallOutput, CallRequest, Diverges, Footprint,
    Overrides, Replaced, Rerun, Simulator, TraceError, Tracer, Transfer, access_list, call,
    estimate_gas, estimate_lightly, footprint, state_at_opening, trace_call,
};
pub use checkpoint::{Checkpoint, CheckpointError};
pub use derive::{DeriveError, derive, derive_with};
pub use executors::{ExecutorKind, PendingState, use_only_reference_code};
pub use forecast::{Forecast, ForecastCursor, ForecastInput, Outlook};
pub use genesis::{GenesisError, genesis_block, token_balance_slot};
pub use kestrel_executor::{STEPS_AHEAD, Tuning, set_up_long_thread};
pub use kestrel_protocol::authentic::{are_all_authentic, signers};
pub use kestrel_rules::legs::{asked_for as leg_asked_for, from_logs as legs_from_logs};
pub use kestrel_rules::meter;
pub use kestrel_rules::validate::{ValidationError, max_cost};
pub use kestrel_rules::{
    AccountView, Ancestors, Answers, BlockEnv, Boundary, Chunked, Gap, PriceFloor, Receipt,
    Refusal, StateView, Step, Stop, TombstoneChanges, Tx, block_timestamp, block_work, blocked,
    next_cut_ms, repeats,
};
pub use pending::PendingBlock;
pub use roots::{prefetch_results, receipts_root, transactions_root};
pub use tree::{
    Chain, ChainOptions, Decoded, Diverged, Event, MAX_DEPTH, Mode, Predictor, UncommittedBlock,
};
pub use v1::{CheckpointV1, Upgrade};
