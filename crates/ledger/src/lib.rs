//! Harrowgate, the settlement ledger.
//!
//! [`rules`] is the deterministic state machine. [`run`] replicates it, and serves it to Kestrel's
//! nodes (`calls`, `feed`) and as JSON-RPC to banks and the operator (`api`). [`statement`] writes a
//! closed day in the forms that banks book.
//!
//! # Invariants
//!
//! - Cash is conserved: every bank's free and allocated cash plus the backing account never changes.
//! - The head advances by one, and a block settles all of its legs or changes nothing.
//! - A leg ID settles once. No hold exists for an ID that has settled or is held already.
//! - Only a block that the hold list starts with commits, and its held legs always settle.
//! - A hold ends with its entry. Only a freeze, an edit that has waited the hold time or a verifier's
//!   objection removes entries, and each raises the list's epoch.
//! - An allocation takes no new hold while an edit waits on it.
//! - `revoked`, `expired` and `spent` are final: nothing settles or changes afterwards.
//! - A command applies once for each party and command ID.
//! - Memory holds the open allocations and the hold list. The disk holds a window of history, and a few
//!   bytes for each ID. The rest is in the archive, which the machine never reads.
//!
//! # Crash recovery
//!
//! Nothing is answered before a quorum has synced it. A replica loads its last checkpoint, applies
//! the Raft log from there, and answers nobody until it has rejoined its group.

mod api;
pub mod backup;
mod calls;
mod cold;
mod extending;
mod feed;
mod node;
mod outages;
mod participants;
mod reader;
mod retention;
mod review;
mod service_keys;
pub mod statement;
mod undone;

pub use api::Change;
pub use api::spent::GIVE_BACK_FREED_MEMORY;
pub use kestrel_ledger_rules as rules;
pub use node::run;
