//! The log's records, and the calls that it serves.

use alloy_primitives::{Address, B256, B512, Bytes};
use serde::{Deserialize, Serialize};

use crate::{BlockHash, Denial, Proof, Proposal, Role, call};

pub type TxHash = B256;

/// A record's place in the log. Positions start at 0 and have no gaps.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position(#[serde(with = "alloy_serde::quantity")] pub u64);

impl Position {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl std::fmt::Display for Position {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// A transaction that passed admission. Verifiers check `hash` and `sender` for themselves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedTx {
    pub hash: TxHash,
    pub sender: Address,
    /// The sender's public key, `x ‖ y`, so that verifiers can check signatures in batches.
    /// A wrong one costs them time, and changes nothing else.
    pub key: B512,
    /// The EIP-2718 encoding.
    pub raw: Bytes,
}

/// What builders and provers tell every follower. Control records never change what a range of the
/// log derives to, and a repeated control record is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRecord {
    Denial(Denial),
    /// `builder` sealed this block, and found its legs held.
    Proposal {
        proposal: Proposal,
        builder: String,
        cover: Cover,
    },
    /// `prover` has started on `block`.
    Order {
        block: BlockHash,
        prover: String,
    },
    Proof {
        block: BlockHash,
        proof: Proof,
    },
}

/// How long every leg of a block is held, as far as a builder knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    /// The earliest deadline, in ledger time.
    pub until_ms: u64,
    /// It says nothing once Harrowgate's `holds_epoch` is past this.
    pub epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Transaction(SignedTx),
    /// A block may end after this record.
    Cut,
    Control(Box<ControlRecord>),
}

/// An entry with the log's time for it, in Unix milliseconds. Timestamps never go back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub timestamp_ms: u64,
    pub entry: Entry,
}

/// Transactions to append, each at most once ever.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub txs: Vec<SignedTx>,
    /// The end of the sender's committed head. The log measures its backlog from the highest it has heard.
    pub settled: Position,
}

/// Appends, unless the log's clock has passed `by_ms`. So once its sender has given up, a copy that
/// is still on its way can no longer land. Served by the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendBy {
    pub append: Append,
    pub by_ms: u64,
}
call!(AppendBy => AppendReply, "/log/Append", &[Role::Rpc]);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendReply {
    /// The log's clock, so that no deadline depends on how the sender's is set.
    pub now_ms: u64,
    /// `None` if the call came too late, and so took nothing.
    pub answers: Option<Vec<Appended>>,
}

/// What became of one transaction of an [`Append`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Appended {
    New(Position),
    /// The log already had this hash.
    Known(Position),
    /// The backlog is at its limit, and the log does not have this hash.
    Busy,
}

/// Appends control records, whatever the backlog. Served by the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publish(pub Vec<ControlRecord>);
call!(Publish => (), "/log/Publish", &[Role::Builder, Role::Prover]);

/// Finds hashes in the log, linearizably. With no hashes it only asks where the log ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Locate(pub Vec<TxHash>);
call!(Locate => Located, "/log/Locate", Role::FOLLOWERS);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    pub positions: Vec<Option<Position>>,
    /// Every record accepted before the call lies before this position.
    pub end: Position,
}

/// Streams the log from a position. Served by any replica in touch with its leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowLog {
    pub from: Position,
}
call!(FollowLog => LogBatch, "/log/Follow", Role::FOLLOWERS);

/// Consecutive records. A batch with none is a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBatch {
    pub first: Position,
    pub records: Vec<Record>,
    /// Where the log ended when the batch was sent.
    pub end: Position,
}
