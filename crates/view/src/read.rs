//! What requests read: blocks, transactions and state, in memory or in the history.

pub mod authenticator;
pub mod barrier;
pub mod block_reader;
pub mod blocks;
pub mod code_changes;
pub mod first;
pub mod forecaster;
pub mod head_check;
pub mod horizon;
pub mod index;
pub mod legs;
pub mod live_block;
pub mod novelty;
pub mod open;
pub mod past;
pub mod pending;
pub mod pending_reads;
pub mod reach;
pub mod shown;
mod slots;
pub mod statuses;
mod table;
pub mod view;
