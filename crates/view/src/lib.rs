//! An rpc node's view of the chain. [`follow`] and [`history`] write it, and requests [`read`] it.
//!
//! It knows nothing of JSON-RPC methods or of fronts. `kestrel-rpc` lists the invariants.

pub mod backlog;
pub mod backoff;
pub mod follow;
pub mod health;
pub mod history;
pub mod load;
pub mod parts;
mod payments;
pub mod read;
pub mod sync;
pub mod watchers;
pub mod workers;

pub use history::{
    backfill::{FetchBlock, Page, backup as receipts_backup},
    borrow::ListParts,
    undone::serve_undone_refusals,
};
