//! The commands that speak to Harrowgate's JSON-RPC: `kestrel bank` and `kestrel operator`.

pub mod bank;
mod coins;
pub mod operator;
mod output;
mod session;
mod updates;
