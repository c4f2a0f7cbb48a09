//! One replication layer for the log and the ledger.
//!
//! A role writes a deterministic [`Machine`] and starts a [`Replica`] of it on each node. A command
//! goes through these modules in order:
//!
//! | Module | Job |
//! | --- | --- |
//! | `propose`, `queue` | route it to the leader, and batch it into one entry with others |
//! | `store::log`, `wire` | sync the entry on the leader and stream it to the followers |
//! | `quorum`, `rejoin` | count the acknowledgements under the bad-disk rule |
//! | `apply`, `store::view` | run the machine on tables in memory |
//! | `store::disk`, `compact` | checkpoint the tables, then drop the old end of the log |
//! | `scrub` | read the tables' files again, in the background |
//!
//! Beside them, `read_index` makes reads linearizable, and `elect` measures the members and decides
//! when one stands for election.
//!
//! # Invariants
//!
//! - A command is answered only once a quorum has synced it.
//! - A quorum survives a minority of disks that are old, empty or half refilled: see `rejoin`.
//! - No safety depends on a clock.
//! - Only an operator starts a group, and replicas of different histories never talk: see `identity`.
//! - The tables on disk are exactly the result of the log up to the index stored with them.
//! - A replica that sees a committed entry contradicted stops with an alarm: see `evidence`.
//! - Bytes that fail a checksum are never applied, served or sent. The process stops instead.
//! - A command is applied only in the history whose state it was made from: see `propose`.
//!
//! # Locks
//!
//! The borrow of a watch is a lock too, and a waiting writer blocks new readers. So values are copied
//! out, and no guard is held while another is taken. The exceptions always come in these orders:
//!
//! - The applier's `writer`, its `state`, and then any one lock of the tables or the quorum tracker.
//! - The list of pins or of carriers, and then one of its items.
//! - A folder's `changing`, and then its state.
//! - `voting`, `resigning` and a copy's `attempts` are turns, which are awaited with nothing held.
//!
//! # Crash recovery
//!
//! A replica loads its machine from the last checkpoint, drops a torn last record from its log,
//! and applies the rest as the leader confirms it. If the leader no longer has the entries that it
//! needs, it copies another member's tables: see `copy`. It answers no client until it has rejoined.

pub mod admin;
mod apply;
mod bootstrap;
mod clock;
mod compact;
mod copy;
mod descriptors;
mod elect;
mod error;
mod evidence;
mod forced;
mod identity;
mod lineage;
mod order;
mod permit;
mod propose;
mod queue;
mod quorum;
mod read_index;
mod replica;
mod scrub;
mod start;
mod status;
mod store;
mod wire;
mod witness;

use kestrel_raft_rules::{rejoin, types};

pub use apply::Applied;
pub use bytes::Bytes;
pub use elect::outgrown::Voters;
pub use error::{Error, Fatal};
pub use identity::{BackupId, FolderState, Identity};
pub use kestrel_machine::{
    Machine, MemoryTables, ReadTables, Rows, Table, Tables, decode, encode, parse_segment,
    push_segment_row, runs, segment_key,
};
pub use permit::{Moment, Permit};
pub use queue::MAX_COMMAND_BYTES;
pub use replica::Replica;
pub use status::Status;
pub use store::view::View;
