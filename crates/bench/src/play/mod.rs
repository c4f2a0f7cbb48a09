//! Wallets and banks at work. One thread owns all their state and the history; Tokio signs and
//! moves bytes.

mod allocations;
mod arrivals;
mod backoff;
mod banks;
mod bursts;
mod calls;
mod drain;
mod inquiries;
mod nonces;
mod payer;
mod player;
mod polling;
mod ranks;
mod setup;
mod signer;
mod stock;
mod timers;
mod viem;
mod wallets;

pub use banks::Banks;
pub use player::{Interrupted, Player};
pub use signer::{Signer, dev_address, dev_addresses, dev_wallets_within};
pub use stock::Stock;
