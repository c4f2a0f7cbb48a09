//! The sockets and disks around a [`Chain`](kestrel_chain::Chain), shared by builders, verifiers and rpc nodes.
//!
//! ```no_run
//! # use kestrel_chain::{Chain, Event, Mode};
//! # use kestrel_follower::{Follower, Options};
//! # async fn run(node: kestrel_node::Node) -> Result<(), Box<dyn std::error::Error>> {
//! let options = Options { mode: Mode::Verify, latest_start: None };
//! let Follower { head, mut inputs, checkpoints, .. } = kestrel_follower::start(&node, options).await?;
//! let mut chain = Chain::new(head);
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
//! Apart from a verifier that saves its tip (see `provisional`), a follower starts from a committed
//! block: its own checkpoint, a snapshot from a peer or
//! the archive that matches Harrowgate's header, or genesis. Losing or damaging checkpoints costs time and nothing else.
//!
//! It follows one generation of the chain, and stops on evidence that either group has lost history:
//! see `watchdog`, and `restored` for what it keeps across a restore.
//! [`Replay`] derives old blocks, for a reader that needs no uncommitted ones.

#[cfg(test)]
use kestrel_virtual_time as _;

mod chase;
mod checkpoints;
mod committed;
mod cores;
mod decode;
mod format;
mod inputs;
mod last_heads;
mod last_heard;
mod mirror;
mod missed;
mod provisional;
mod replay;
mod restored;
mod signed_head;
mod snapshot;
mod start;
mod store;
#[cfg(test)]
mod tests;
mod thread;
mod watchdog;

pub use chase::Chase;
pub use checkpoints::{Checkpoints, Saved};
pub use committed::{commits, commits_through};
pub use decode::longest_gather;
pub use format::{read_snapshot, write_snapshot};
pub use inputs::{Input, Inputs, LogInput};
pub use last_heads::{keep_last_confirmed, write_in_place};
pub use last_heard::LastHeard;
pub use mirror::{Mirror, share_checkpoints};
pub use missed::Trust;
pub use provisional::Fate;
pub use replay::{Replay, Replayed};
pub use restored::delete_old_checkpoints;
pub use signed_head::show_signed_head;
pub use snapshot::{ArchivedStates, archive_states, archived_state, backup as state_backup};
pub use start::{Follower, Options, StartError, load_genesis, start, stored_bytes};
pub use store::discard_provisional;
pub use thread::on_own_thread;
pub use watchdog::{LEDGER_ALARM, follow_log_recoveries, ledger_head, until_restored};
