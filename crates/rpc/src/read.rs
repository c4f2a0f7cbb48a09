//! What requests read: blocks, transactions and state, in memory or in the history.

pub mod code_changes;
pub mod first;
pub mod head_check;
pub mod legs;
pub mod live_block;
pub mod locator;
pub mod lookup;
pub mod novelty;
pub mod open;
pub mod pending;
pub mod reach;
mod slots;
pub mod view;
