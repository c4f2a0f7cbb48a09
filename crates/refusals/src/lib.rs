//! The record of what each block refused, which outlasts a restore or a forced recovery.
//!
//! A refused transaction is still validly signed, and only the chain's state keeps it from running.
//! Undoing its block undoes that state, so the refusal has to be known from somewhere else.
//!
//! | Module | Job |
//! | --- | --- |
//! | `recorder` | an rpc node stores an [`Entry`] for each block that it seals, in both places below |
//! | `journal` | the newest entries, on that node's disk |
//! | `archived` | every entry, as an object in each store of the archive |
//! | `evidence` | during a review, which of those blocks are undone, which have no entry, and which may run again |
//!
//! # Invariants
//!
//! - A node shows a refusal as final only once its entry is on the node's disk or in the archive.
//! - Each block has an entry, even if it refuses nothing, and the entry names its parent. So a loss
//!   anywhere but at the very end shows as a gap. Nothing can show that the end is whole.
//! - An entry may have too many hashes, while it is in doubt whether a record was a later copy of an
//!   included transaction, but an honest one never has too few. A review takes the union of them all.
//!
//! A node can also call a transaction expired that no block has refused yet. Only its record's
//! timestamp then keeps it from running, so it could be sent again if the log lost that. Such hashes get
//! an entry too, with an [`Expiry`] in place of a block, which a store has before any of them is shown.
//!
//! # Crash recovery
//!
//! A restart begins a new file of the journal, and uploads the entries that the archive may lack.

pub mod archived;
mod evidence;
pub mod journal;
mod recorder;

pub use evidence::{Block, Commit, Evidence, Granted, Restored, Undone};
use kestrel_protocol::{
    BlockHash, Position, TxHash, ledger::Recovery, log::LogFork, undone::BlockLink,
};
pub use recorder::{Recorder, Stopped, Ticket};
use serde::{Deserialize, Serialize};

/// A block, and when it was sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub block: BlockLink,
    /// Harrowgate's history at that time.
    pub history: Recovery,
    /// The hold list's epoch, which is higher for a rebuilt block than for the one that it replaces.
    pub epoch: u64,
}

/// When some transactions were called expired, and where their records lay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry {
    /// The history of the log, and a position in it that is past all of the records.
    pub log_forced_s: u64,
    pub end: Position,
    /// Harrowgate's history, and its head's number and timestamp.
    pub history: Recovery,
    pub head: (u64, u64),
}

/// No block has this hash, so it tells the two kinds of entry apart.
const EXPIRY: BlockHash = BlockHash::ZERO;

impl From<Expiry> for Sealed {
    fn from(Expiry { log_forced_s, end, history, head: (number, timestamp_s) }: Expiry) -> Self {
        let block = BlockLink { number, hash: EXPIRY, parent: EXPIRY, timestamp_s, end };
        Self { block, history, epoch: log_forced_s }
    }
}

impl Sealed {
    fn expiry(self) -> Option<Expiry> {
        let Self { block, history, epoch: log_forced_s } = self;
        let head = (block.number, block.timestamp_s);
        (block.hash == EXPIRY).then_some(Expiry { log_forced_s, end: block.end, history, head })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub sealed: Sealed,
    /// The hashes whose first outcome is a refusal in this block, and those that its amendment lists.
    /// Those that [reverted](kestrel_protocol::undone::as_reverted) count too, and so do calls'
    /// [effects](kestrel_protocol::undone::with_effects).
    /// The [log's history](on_log) may come first, and [`THEN_POSTPONED`] may follow, with more.
    pub refused: Vec<TxHash>,
}

/// An entry goes on with the transactions that its block left waiting, for whatever reason. If a review
/// grants the block and no child, they lie in the part of the log that is spared, although they may have
/// been refused or called expired. So they are refused too.
pub const THEN_POSTPONED: TxHash = TxHash::new(*b"kestrel: the rest were postponed");

const ON_LOG: &[u8; 24] = b"kestrel: built on log at";

/// Begins the entry of a block whose amendment names a restored or forced log. That block and its
/// descendants rest on records of that history, and another may have other records at their positions.
pub fn on_log(forced_s: u64) -> TxHash {
    TxHash::from_slice(&[&ON_LOG[..], &forced_s.to_be_bytes()].concat())
}

const FORKED: &[u8; 8] = b"forked: ";

/// May follow that, and says how much of an earlier history that one has kept.
pub fn forked(LogFork { forced_s, before_s, end }: LogFork) -> TxHash {
    let numbers = [forced_s, before_s, end.0].map(u64::to_be_bytes);
    TxHash::from_slice(&[&FORKED[..], numbers.as_flattened()].concat())
}

fn fork_in(hash: &TxHash) -> Option<LogFork> {
    let numbers: [_; 3] = hash.strip_prefix(FORKED)?.as_chunks().0.try_into().ok()?;
    let [forced_s, before_s, end] = numbers.map(u64::from_be_bytes);
    Some(LogFork { forced_s, before_s, end: Position(end) })
}

/// What an entry's list of hashes holds.
pub struct Parts<'a> {
    pub log_forced_s: Option<u64>,
    pub fork: Option<LogFork>,
    pub refused: &'a [TxHash],
    pub postponed: &'a [TxHash],
}

pub fn split(hashes: &[TxHash]) -> Parts<'_> {
    let log = hashes.first().and_then(|it| it.strip_prefix(ON_LOG)?.try_into().ok());
    let fork = log.and_then(|_| fork_in(hashes.get(1)?));
    let rest = &hashes[usize::from(log.is_some()) + usize::from(fork.is_some())..];
    let mut parts = rest.splitn(2, |hash| *hash == THEN_POSTPONED);
    let (refused, postponed) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
    Parts { log_forced_s: log.map(u64::from_be_bytes), fork, refused, postponed }
}

impl Entry {
    /// About what it takes in memory or in a file.
    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.refused)
    }
}

#[cfg(test)]
mod testing {
    use alloy_primitives::B256;
    use kestrel_protocol::Position;

    use super::*;

    pub fn history(generation: u64) -> Recovery {
        Recovery { generation, forced_s: generation * 1_000 }
    }

    /// The hash of block `number` on one of several branches.
    pub fn hash(branch: u8, number: u64) -> B256 {
        B256::right_padding_from(&[&[branch], &number.to_be_bytes()[..]].concat())
    }

    /// A block of the first history and epoch, whose parent is on the same branch.
    pub fn entry(branch: u8, number: u64, refused: &[u8]) -> Entry {
        let (hash, parent) = (hash(branch, number), hash(branch, number - 1));
        let block = BlockLink { number, hash, parent, timestamp_s: number, end: Position(number) };
        let refused = refused.iter().map(|it| B256::repeat_byte(*it)).collect();
        Entry { sealed: Sealed { block, history: history(0), epoch: 0 }, refused }
    }
}
