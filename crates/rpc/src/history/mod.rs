//! Finalized blocks on disk: their transactions, receipts and refusals, and an index by hash.

pub mod backfill;
mod record;
mod replay;
mod store;
pub mod writer;

pub use record::{Ending, Executed, Outcome, Summary, Times};
pub use store::{History, HistoryError};
