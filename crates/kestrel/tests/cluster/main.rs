//! Tests on clusters of real processes, one module for each thing that a user does.

mod auditing;
mod banking;
mod benchmarking;
mod deploying;
mod failing;
mod following;
mod harness;
mod hosts;
mod losing_disks;
mod mistakes;
mod operating;
mod outlasting;
mod piping;
mod reading;
mod recovering;
mod upgrading;
mod withdrawing;
