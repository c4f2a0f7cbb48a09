//! When a replica stands for election, from what the voters have measured.

pub mod backlog;
pub mod peers;
pub mod policy;
#[cfg(test)]
mod simulation;
pub mod starvation;
pub mod width;
