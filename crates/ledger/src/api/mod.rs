//! Harrowgate's JSON-RPC, for banks, the operator and outside builders.

mod activation;
mod acts;
mod amendments;
mod commands;
mod deposits;
mod error;
mod fields;
mod limits;
mod listing;
mod methods;
mod passing;
mod reads;
mod recent;
mod review;
mod server;
pub mod spent;
mod statements;
mod subscription;
mod update_views;
mod views;
mod writer;
mod writes;

pub use methods::Change;
pub use server::router;
