//! Tests on clusters of real processes, one module for each thing that a user does.

mod auditing;
mod backing_up;
mod banking;
mod benchmarking;
mod bootstrapping;
mod deploying;
mod failing;
mod following;
mod forging;
mod harness;
mod hosts;
mod initializing;
mod injecting;
mod leaving_version_1;
mod load;
mod losing_disks;
mod losing_history;
mod mistakes;
mod operating;
mod outlasting;
mod piping;
mod reading;
mod recovering;
mod restoring;
mod upgrading;
mod withdrawing;
