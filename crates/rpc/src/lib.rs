//! Ethereum JSON-RPC for wallets.
//!
//! ```text
//! wallet -> api -> send ------------------> LOG ----+
//!            |  \-> locator (asks the leader)       |      HARROWGATE's commits
//!            |                                      v        v
//!            +-- reads <- view, open <- publisher <----- driver (one thread, owns the Chain)
//!            +-- asks -> pending -> driver, between its turns
//!            +-- reads <- history (disk) <- writer, backfill
//!            +-- pushes <- watchers, view
//! ```
//!
//! # Invariants
//!
//! - Only a commit from Harrowgate's feed makes anything `finalized` or `refused`.
//! - A block, its receipts and its state appear together, in one published view.
//! - A transaction is among the open ones or in the history, and is written there before it is
//!   forgotten here. A status is `null` only on the word of the log's leader.
//! - Every error from a send, but "in doubt", means that the log did not have the transaction.
//! - No request executes anything on the driver's thread, and the driver waits for no client.
//!
//! # Crash recovery
//!
//! Nothing here is irreplaceable. A block is offered as a checkpoint only once the history has
//! synced it, so a restart replays into the history with no gap. A node that starts from a snapshot
//! fetches the earlier blocks. The public port opens only when the node has reached the head that
//! Harrowgate reported after it started, so `finalized` never goes back.

mod api;
mod error;
mod follow;
mod health;
mod history;
mod limits;
mod node;
mod page;
mod read;
mod send;
mod shared;
mod status;
mod watchers;
mod workers;

pub use node::run;
