//! The sockets and disks around a [`Chain`](kestrel_chain::Chain), shared by builders, verifiers and rpc nodes.
//!
//! ```no_run
//! # use kestrel_chain::{Chain, Event, Mode};
//! # use kestrel_follower::{Follower, Options};
//! # async fn run(node: kestrel_node::Node) -> Result<(), Box<dyn std::error::Error>> {
//! let options = Options { mode: Mode::Verify, latest_start: None };
//! let Follower { head, mut inputs, checkpoints } = kestrel_follower::start(&node, options).await?;
//! let mut chain = Chain::new(node.genesis.params.clone().into(), head, Mode::Verify);
//! loop {
//!     inputs.next(&chain).await.feed(&mut chain);
//!     while chain.has_work() {
//!         for event in chain.advance()? {
//!             if let Event::Finalized(block) = event {
//!                 checkpoints.offer(block);
//!             }
//!         }
//!     }
//!     node.health.set_ready(inputs.has_caught_up(&chain));
//! }
//! # }
//! ```
//!
//! A follower only ever starts from a committed block: its own checkpoint, a peer's snapshot that
//! matches Harrowgate's header, or genesis. Losing or damaging checkpoints costs time and nothing else.

mod catch_up;
mod checkpoints;
mod decode;
mod format;
mod inputs;
mod snapshot;
mod start;
mod store;
#[cfg(test)]
mod tests;
mod thread;

pub use checkpoints::Checkpoints;
pub use inputs::{Input, Inputs, LogInput};
pub use start::{Follower, Options, StartError, load_genesis, start};
pub use thread::on_own_thread;
