//! What replicas say to each other.

pub mod calls;
pub mod client;
mod lanes;
mod notices;
pub mod parcels;
pub mod server;
