//! The commands that speak to Harrowgate's JSON-RPC: `kestrel bank` and `kestrel operator`.

mod access;
pub mod bank;
mod coins;
mod confirmer;
pub mod credentials;
mod days;
mod hold_time;
pub mod operator;
mod output;
mod session;
mod updates;
