//! Authenticated calls between nodes.
//!
//! A [`Net`] serves calls and makes them, to one [`Peer`], to a Raft [`Group`]'s leader, or as a
//! [`Feed`] from whichever replica is healthy.
//!
//! # Invariants
//!
//! - Every connection between nodes is mutual TLS under the deployment's own authority. The
//!   certificate names the node and its role, and a call outside `Call::CALLERS` reaches no handler.
//! - Only [`CallError::InDoubt`] leaves open whether a call took effect.
//! - A feed yields each record or commit once and in order, whatever happens to its sources.
//!   It takes nothing from a relay that a replica did not sign.
//! - A time limit is a limit on silence: no call or feed is given up while its bytes move.
//! - No call is served between two nodes that share no protocol version.
//!
//! # Crash recovery
//!
//! Nothing is stored here. Connections are made on first use and again after any failure.

#[cfg(test)]
use kestrel_virtual_time as _;

pub mod batcher;
mod beat;
mod blocking;
pub mod checked;
mod clock;
mod codec;
mod connect;
mod connection;
mod contact;
pub mod duration;
mod error;
mod fanout;
mod feed;
pub mod files;
mod group;
mod isolation;
pub mod listen;
pub mod memory;
mod message;
mod net;
mod peer;
mod progress;
mod receipts;
mod relay;
mod resolve;
mod routes;
mod server;
mod signatures;
mod stripes;
mod suspects;
mod terms;
pub mod threads;
mod ticks;
pub mod tls;
pub mod topology;
mod versions;
mod warmth;

pub use beat::{Beat, Pause};
pub use blocking::blocking;
pub use clock::{boot_id, kernels_boot_id, unix_ms};
pub use codec::{Encoded, MAX_MESSAGE_BYTES};
pub use error::{CallError, SetupError};
pub use feed::{BadBatch, Feed, Followed, HEARTBEAT_INTERVAL, LedgerKey, VerifiedUpdate};
pub use group::{Group, Pipeline};
pub use net::Net;
pub use peer::{Peer, Replies};
pub use progress::Progress;
pub use server::Caller;
pub use ticks::next_tick;
pub use topology::{FAR, NodeInfo, Topology};
