//! Plays a workload against a cluster, and checks the promises on what its clients saw.

pub mod faults;
pub mod workload;
