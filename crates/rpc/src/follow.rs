//! Follows the log and the commits, and publishes what each turn of the chain found.

pub mod driver;
pub mod progress;
pub mod publisher;
pub mod tracker;
pub mod turn;
