//! Authenticated calls between nodes, and what every node serves.
//!
//! A role's `run` gets a [`Node`]. Through its [`Net`] it serves calls and makes them, to one
//! [`Peer`], to a Raft [`Group`]'s leader, or as a [`Feed`] from whichever replica is healthy.
//!
//! ```no_run
//! # use std::time::Duration;
//! # use kestrel_net::{Caller, Node};
//! # use kestrel_protocol::{Position, Role, log::{FollowLog, Locate}, proving::Cancel};
//! # async fn run(node: Node) -> Result<(), Box<dyn std::error::Error>> {
//! node.net.handle(|_: Caller, _: Cancel| async { Ok(()) });
//! let log = node.net.group(Role::Log);
//! let end = log.call(&Locate(Vec::new()), Duration::from_secs(5)).await?.end;
//! let mut feed = node.net.feed(FollowLog { from: Position(0) });
//! while feed.next().await.end < end {}
//! node.health.set_ready(true);
//! # Ok(()) }
//! ```
//!
//! # Invariants
//!
//! - Every connection between nodes is mutual TLS under the deployment's own authority. The
//!   certificate names the node and its role, and a call outside `Call::CALLERS` reaches no handler.
//! - Only [`CallError::InDoubt`] leaves open whether a call took effect.
//! - A feed yields each record or commit once and in order, whatever happens to its sources.
//! - A data folder is used by one process, for one node of one chain.
//!
//! # Crash recovery
//!
//! The only thing stored here is the data folder's stamp, which is written in one step. Connections
//! are made on first use and again after any failure.

pub mod batcher;
mod blocking;
mod clock;
pub mod cluster;
mod codec;
pub mod config;
mod data_dir;
mod error;
mod fanout;
mod feed;
pub mod files;
mod group;
mod health;
pub mod jsonrpc;
pub mod lifeline;
mod listen;
mod net;
mod node;
mod peer;
pub mod ports;
mod relay;
mod server;
pub mod survey;
mod tap;
pub mod testing;
pub mod threads;
pub mod tls;
mod topology;
mod unread;
mod web;

pub use blocking::blocking;
pub use clock::unix_ms;
pub use codec::{Encoded, MAX_MESSAGE_BYTES};
pub use config::{Participant, Secrets};
pub use error::{CallError, SetupError};
pub use feed::{Feed, Followed, HEARTBEAT_INTERVAL};
pub use group::Group;
pub use health::{Health, Status};
pub use net::Net;
pub use node::Node;
pub use peer::{Peer, Replies};
pub use server::Caller;
pub use tap::Tap;
pub use topology::{NodeInfo, Topology};
pub use unread::Unread;
