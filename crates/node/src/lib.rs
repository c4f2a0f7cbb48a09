//! Starts a node's process from its files, and reports its health.
//!
//! A role's `run` gets a [`Node`], and reaches the other nodes through its [`Net`](kestrel_net::Net).
//!
//! ```no_run
//! # use std::time::Duration;
//! # use kestrel_net::Caller;
//! # use kestrel_node::Node;
//! # use kestrel_protocol::{Position, Role, jobs::Deliver, log::{FollowLog, GetLogEnd}};
//! # async fn run(node: Node) -> Result<(), Box<dyn std::error::Error>> {
//! node.net.handle(|_: Caller, _: Deliver| async { Ok(()) });
//! let log = node.net.group(Role::Log);
//! let end = log.call(&GetLogEnd, Duration::from_secs(5)).await?;
//! let mut feed = node.net.feed(FollowLog { from: Position(0) });
//! while feed.next().await.end < end {}
//! node.health.set_ready(true);
//! # Ok(()) }
//! ```
//!
//! # Invariants
//!
//! - A data folder is used by one process, for one node of one chain.
//! - A node with an [`Alarm`] is never ready, and at its next start opens only its ops port.
//! - No thread of a node waits for its standard error, except the one in [`output`].
//!
//! # Crash recovery
//!
//! This crate stores the data folder's identity file, its alarm and its minimum protocol version.
//! Each is written in one step.

pub mod activation;
mod alarm;
pub mod archive;
mod behind;
pub mod cause;
pub mod certificates;
pub mod cluster;
pub mod config;
pub mod data_dir;
pub mod drain;
pub mod excess;
mod health;
pub mod heard;
mod heartbeat;
pub mod links;
mod metric_help;
pub mod minimum_version;
mod node;
mod ops;
pub mod output;
pub mod parent_pipe;
pub mod participants;
pub mod ports;
pub mod problems;
mod pulse;
pub mod resting;
pub mod set_aside;
pub mod stopping;
pub mod survey;
pub mod testing;

pub use alarm::Alarm;
pub use config::{Participant, Secrets};
pub use health::{Health, Probe, Slowness, Status};
pub use node::Node;
pub use pulse::{Ping, Pong};

/// This release, as `kestrel --version` gives it.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
