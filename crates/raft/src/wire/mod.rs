//! What replicas say to each other.

pub mod calls;
pub mod client;
pub mod server;
