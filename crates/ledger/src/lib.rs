//! Harrowgate, the settlement ledger.
//!
//! [`rules`] is the deterministic state machine. [`run`] replicates it, and serves it to Kestrel's
//! nodes (`calls`, `feed`) and as JSON-RPC to banks and the operator (`api`).
//!
//! # Invariants
//!
//! - Cash is conserved: every bank's free and allocated cash plus the backing account never changes.
//! - The head advances by one, and a block settles all of its legs or changes nothing.
//! - A leg ID settles once. No hold exists for an ID that has settled.
//! - A held leg passes the commit's test until its hold ends. Only a freeze or a deadline ends a
//!   hold that a builder still needs, and both raise the holds epoch.
//! - No hold is granted or renewed while an edit waits, so no edit waits longer than `hold_ms`.
//! - `revoked`, `expired` and `spent` are final: nothing settles or changes afterwards.
//! - A command applies once for each party and command ID.
//! - Memory holds open allocations, holds and live denials. All history is on disk.
//!
//! # Crash recovery
//!
//! Nothing is answered before a quorum has synced it. A replica loads its last checkpoint, applies
//! the Raft log from there, and answers nobody until it has rejoined its group.

mod api;
mod calls;
mod feed;
mod node;
pub mod rules;

pub use node::run;
