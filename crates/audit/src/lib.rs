//! Checks the promises against the records: the log, Harrowgate's commits and the banks' statements.
//!
//! `records` fetches, and `blocks` and `statements` judge without any input or output of their own.
//! `point` keeps what the next audit needs in order to go on from this one.

mod blocks;
mod cash;
mod finality;
mod point;
mod records;
mod report;
mod run;
mod stand_ins;
mod statements;

pub use run::{Resume, audit};
