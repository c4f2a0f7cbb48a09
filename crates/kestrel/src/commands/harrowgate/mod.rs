//! The commands that speak to Harrowgate's JSON-RPC: `kestrel bank` and `kestrel operator`.

mod access;
mod amend;
pub mod bank;
mod blocking;
mod coins;
mod confirmer;
mod consent;
pub mod credentials;
mod days;
pub mod operator;
mod output;
mod refusals;
mod review;
mod rotate_key;
mod session;
mod updates;
