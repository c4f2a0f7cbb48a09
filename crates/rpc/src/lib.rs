//! Ethereum JSON-RPC for wallets.
//!
//! `node.rs` shows how the parts of an rpc node fit together: [`kestrel_front`] faces the wallets,
//! [`kestrel_view`] follows the chain, and this crate answers reads and judges sends from that view.
//!
//! # Invariants
//!
//! - Only a commit from Harrowgate's feed makes anything `finalized` or `refused`.
//! - A read shows every block that any node had shown before it, or fails. The few that may do with
//!   less are marked stale: see `api/freshness.rs`.
//! - A refusal is shown as final only once it is [recorded](kestrel_view::follow::refusals) for a restore.
//! - The history is one chain, whose last block Harrowgate had after this node started.
//! - A block, its receipts and its state appear together, in one published view.
//! - A transaction is among the open ones or in the history, and is written there before it is
//!   forgotten here. A status is `null` only once the node has read the log to its end, and has
//!   searched every block.
//! - A hash's first outcome is its only outcome, whatever becomes of later copies.
//! - The node follows the hold list and predicts nothing, so only a lost block undoes `refusing`.
//! - Nothing from a peer is stored before it is checked against a committed header.
//! - Every error from a send, but "in doubt", means that the log did not have the transaction.
//! - Nothing that concerns only a fresh transaction waits for the archive: see the view's `reach`.
//! - No request executes anything on the driver's thread, and the driver waits for no client.
//!
//! # Crash recovery
//!
//! Nothing here is irreplaceable. A block is offered as a checkpoint only once the history has
//! synced it, so a restart replays into the history with no gap. A node that starts from a snapshot
//! fetches the earlier blocks. The public port opens only when the node has reached the head that
//! Harrowgate reported after it started, so `finalized` never goes back.

mod api;
mod judge;
mod local;
mod node;
mod page;
mod server;

pub use node::run;
