//! One replication layer for the log and the ledger.

mod error;
mod machine;
mod replica;
mod tables;

pub use bytes::Bytes;
pub use error::{Error, Fatal};
pub use machine::Machine;
pub use replica::{Applied, Replica, Status, View};
pub use tables::{MemoryTables, ReadTables, Rows, Table, Tables, decode, encode};
