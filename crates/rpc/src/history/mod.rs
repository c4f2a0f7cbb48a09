//! The results of finalized blocks on disk, with indexes by transaction hash and by leg ID.

pub mod backfill;
mod store;
mod summary;
mod verify;
pub mod writer;

pub use store::{History, HistoryError, Place};
pub use summary::{Summary, Times, rlp_length};
