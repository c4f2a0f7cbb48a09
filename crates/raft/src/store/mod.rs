//! A replica's folder: the Raft log, the tables, and the header that names their formats.

pub mod disk;
pub mod folder;
pub mod log;
mod staged;
mod sweep;
pub mod view;
