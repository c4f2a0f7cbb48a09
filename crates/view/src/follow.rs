//! Follows the log and Harrowgate, and publishes what each turn of the chain found.

pub mod arrivals;
pub mod doubts;
pub mod driver;
pub mod peer_heads;
pub mod progress;
pub mod publisher;
pub mod refusals;
pub mod shedding;
mod stranding;
pub mod syncing;
pub mod tracker;
pub mod turn;
pub mod vouching;
