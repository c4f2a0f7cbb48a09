//! The log's records, and the calls that it serves.

use std::ops::Range;

use alloy_primitives::{Address, B256, B512, Bytes, keccak256};
use serde::{Deserialize, Serialize, Serializer};

use crate::batch::Fingerprint;
use crate::{
    BlockHash, NodeTag, Proof, Role,
    batch::{EncodedLogBatch, PackedTxs},
    call, v1,
};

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
    /// Readers of the log derive `sender` from it, so a wrong one makes the record void.
    pub key: B512,
    /// The EIP-2718 encoding.
    pub raw: Bytes,
    /// The rpc node that appended it. The log sets this, whatever the caller said.
    pub origin: NodeTag,
}

/// The most positions in one [`ControlRecord::Forged`].
pub const MAX_FORGED: usize = 4096;

/// What provers and verifiers tell every follower. A control record never changes which blocks are
/// valid, and a repeated one is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRecord {
    /// `prover` has started on `block`.
    Order {
        block: BlockHash,
        prover: String,
    },
    Proof {
        block: BlockHash,
        proof: Proof,
    },
    /// A verifier found that these transactions do not match their hash or sender. Nobody takes its
    /// word: each follower checks them for itself.
    Forged(Vec<Position>),
    /// Stands for any control record of protocol version 1.
    Retired,
    /// `prover` has started on `block` too, in the job that the later block `job` names.
    OrderWith {
        block: BlockHash,
        job: BlockHash,
        prover: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "EncodedEntry")]
pub enum Entry {
    Transaction(SignedTx),
    /// Marks a multiple of the block interval, where blocks end.
    Cut,
    Control(Box<ControlRecord>),
}

/// The log keeps records as they were written, so the variants of version 1 keep their places.
#[derive(Deserialize)]
enum EncodedEntry {
    V1Transaction(v1::SignedTx),
    Cut,
    V1Control(#[expect(dead_code, reason = "it is only skipped")] Box<v1::ControlRecord>),
    Transaction(SignedTx),
    Control(Box<ControlRecord>),
}

impl From<EncodedEntry> for Entry {
    fn from(encoded: EncodedEntry) -> Self {
        match encoded {
            EncodedEntry::V1Transaction(tx) => Self::Transaction(tx.into()),
            EncodedEntry::Cut => Self::Cut,
            EncodedEntry::V1Control(_) => Self::Control(Box::new(ControlRecord::Retired)),
            EncodedEntry::Transaction(tx) => Self::Transaction(tx),
            EncodedEntry::Control(record) => Self::Control(record),
        }
    }
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Cut => to.serialize_unit_variant("Entry", 1, "Cut"),
            Self::Transaction(tx) => to.serialize_newtype_variant("Entry", 3, "Transaction", tx),
            Self::Control(record) => to.serialize_newtype_variant("Entry", 4, "Control", record),
        }
    }
}

/// An entry with the log's time for it, in Unix milliseconds. Timestamps never go back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub timestamp_ms: u64,
    pub entry: Entry,
}

impl Record {
    pub fn digest(&self) -> B256 {
        keccak256(postcard::to_stdvec(self).expect("a record can be encoded"))
    }
}

/// A place in the order of the log's commands, which [`SettleLog`] writes. It is no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FenceMark {
    /// Rises when the log is restored or forced to go on, which can lose marks.
    pub recovery: u64,
    pub count: u64,
}

/// Appends transactions. The log takes any number of copies, and execution skips them. Served by
/// the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    /// The last mark that the sender heard of while every one of these sends was still unanswered.
    pub heard: FenceMark,
    /// The round trip of the sender's last append, so that [`SettleLog`] can leave time for its next.
    pub round_trip_ms: u32,
    /// The end of the sender's committed head. The log measures its backlog from the highest it has heard.
    pub settled: Position,
    /// The sender's own number for this call, which is the same in each attempt.
    pub id: u32,
    /// The sender has looked for [repeats](Repeats) before this position, and the log looks from it.
    pub unread_from: Position,
    /// Last, here and in the stored batch, so that a replica writes these bytes only once.
    pub txs: PackedTxs,
}
call!(Append => AppendReply, "/log/Append", Role::SERVING_WALLETS);

impl Append {
    /// For a caller that has heard of no mark, and does not care about repeats.
    pub fn new(txs: PackedTxs, settled: Position) -> Self {
        let (heard, unread_from) = (FenceMark::default(), Position(u64::MAX));
        Self { heard, round_trip_ms: 0, settled, id: 0, unread_from, txs }
    }
}

/// For how long the log remembers a transaction, to name its [`Repeats`].
pub const REMEMBERED_MS: u64 = 7_000;

/// The transactions of an [`Append`] that the log had taken before, from another call or earlier in
/// this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repeats {
    /// The log did not look for copies before this.
    pub searched_from: Position,
    /// Their indexes in the append, in order.
    pub found: Vec<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendReply {
    /// The newest mark.
    pub mark: FenceMark,
    /// How long the leader took, which is no part of the round trip.
    pub served_ms: u32,
    /// `None` if the log has been settled since the call's mark, and so took nothing.
    pub answer: Option<Appended>,
}

/// What became of an [`Append`], which is taken whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Appended {
    /// The position of its first transaction, and its repeats.
    At(Position, Repeats),
    /// The backlog is at its limit.
    Busy,
}

/// Appends control records, whatever the backlog. Served by the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publish(pub Vec<ControlRecord>);
call!(Publish => (), "/log/Publish", &[Role::Prover, Role::Verifier]);

/// Asks where the log ends, linearizably: every record accepted before the call lies before that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLogEnd;
call!(GetLogEnd => Position, "/log/GetEnd", Role::FOLLOWERS);

/// As [`GetLogEnd`], but every [`Append`] that was sent before the call is also decided: it lies
/// before that end, or is never taken. It costs two writes, and a rejection needs it. Served by the
/// leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettleLog;
call!(SettleLog => Position, "/log/Settle", &[Role::Rpc]);

/// Asks which of these transactions the log may have among some of its records, and where it has
/// each first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchLog {
    pub among: Range<Position>,
    pub wanted: Vec<Fingerprint>,
}
call!(SearchLog => Vec<(Fingerprint, Position)>, "/log/Search", Role::SERVING_WALLETS);

/// Asks where the replicas' own disks start. Earlier records come from the archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLogStart;
call!(GetLogStart => Position, "/log/GetStart", &[Role::Builder, Role::Verifier, Role::Rpc, Role::Operator, Role::Log]);

/// Asks, linearizably, whether the log still has what a follower read just before this position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckLog {
    pub before: Position,
}
call!(CheckLog => LogChecked, "/log/Check", Role::FOLLOWERS);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogChecked {
    pub end: Position,
    pub generation: u64,
    /// When the log was last restored or forced to go on, in Unix seconds, or 0.
    pub forced_s: u64,
    /// The [digest](Record::digest) of the record just before the position, if there is one.
    pub record: Option<B256>,
    /// `None` if the log was never restored or forced, or only by an earlier release.
    #[serde(default)]
    pub fork: Option<LogFork>,
}

/// The log's history `forced_s` has the records of its history `before_s` up to `end`, and then its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogFork {
    pub forced_s: u64,
    pub before_s: u64,
    pub end: Position,
}

/// Asks how far the log has got, so that a restore can tell if the archive lacks its newest records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLogReach;
call!(GetLogReach => LogReach, "/log/GetReach", &[Role::Ledger]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogReach {
    /// The time of its last record.
    pub last_ms: u64,
    pub generation: u64,
    /// As in [`LogChecked`].
    pub forced_s: u64,
    /// What that was before the last restore or forced start.
    #[serde(default)]
    pub forced_before_s: Option<u64>,
    /// The log's present time.
    #[serde(default)]
    pub now_ms: Option<u64>,
}

/// Streams the log from a position, or from the start of the stored batch that holds it. Served by
/// any replica in touch with its leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowLog {
    pub from: Position,
}
call!(FollowLog => LogBatch, "/log/Follow", Role::FOLLOWERS);

/// Consecutive records, which decoding unpacks. A batch with none is a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedLogBatch", into = "EncodedLogBatch")]
pub struct LogBatch {
    pub first: Position,
    pub records: Vec<Record>,
    /// Where the log ended when the batch was sent.
    pub end: Position,
    /// Rises only when the log is deliberately restored.
    pub generation: u64,
}

/// Streams the log in batches that a relay can pass on, but not change. From a relay, the first
/// may start before `from`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowSignedLog {
    pub from: Position,
}
call!(FollowSignedLog => SignedBatch, "/log/FollowSigned", Role::FOLLOWERS);

impl From<FollowLog> for FollowSignedLog {
    fn from(FollowLog { from }: FollowLog) -> Self {
        Self { from }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedBatch {
    /// A [`LogBatch`].
    pub encoded: Bytes,
    /// The log's time when a replica sent it.
    pub sent_ms: u64,
    pub signature: NodeSignature,
}

impl SignedBatch {
    /// What the replica signs.
    pub fn message(sent_ms: u64, encoded: &[u8]) -> Vec<u8> {
        [b"kestrel/log-batch/4".as_slice(), &sent_ms.to_be_bytes(), encoded].concat()
    }
}

/// A signature by the key of a node's own certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSignature {
    /// In DER, the node's own first.
    pub certificates: Vec<Bytes>,
    /// As TLS numbers signature schemes.
    pub scheme: u16,
    pub signature: Bytes,
}
