//! Checks the promises against the records: the log, Harrowgate's commits and the banks' statements.
//!
//! `records` fetches, and `blocks` and `statements` judge without any input or output of their own.

mod blocks;
mod records;
mod report;
mod run;
mod statements;

pub use run::audit;
