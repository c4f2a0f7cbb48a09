//! Harrowgate's JSON-RPC, for banks, the operator and outside builders.

mod batcher;
mod error;
mod fields;
mod limits;
mod methods;
mod reads;
mod server;
mod subscription;
mod transport;
mod views;
mod writes;

pub use server::router;
