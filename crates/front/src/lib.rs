//! The half of an rpc node that faces wallets, which is all of a front node.
//!
//! A front node trusts rpc nodes for whatever depends on the chain: see `remote.rs`. It stores nothing
//! but the chain's generation.

mod beginning;
mod front;
mod hold;
mod page;
mod remote;
mod repeating;
mod send;
mod stalls;
mod waking;

pub use front::{run, serve};
pub use remote::Relay;
pub use stalls::outlast_stalls;
