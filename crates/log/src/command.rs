//! What the log's Raft entries hold, and what each caller may put there.

use kestrel_net::CallError;
use kestrel_protocol::{
    NodeTag, Position, Role,
    activation::Activate,
    batch::PackedTxs,
    encoding::Extensible,
    log::{Append, ControlRecord, FenceMark, MAX_FORGED},
    terms::LogTerms,
    v1::ControlRecord as V1ControlRecord,
};
use kestrel_retention::{Segment, Step, epochs::Declare};
use serde::{Deserialize, Serialize};

use crate::v1;

/// A command, under the protocol version that wrote it. Only the last release wrote version 1,
/// whose commands keep their places so that its entries still decode.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    #[doc(hidden)]
    V1Unused(v1::Never),
    V1Publish(Vec<V1ControlRecord>),
    V1Tick,
    /// None of its hashes lies before the position.
    V1Append(v1::AppendBy, Position),
    /// The first of these ends version 1.
    V2(Request),
}

/// Any request first writes the cut that is due.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Only releases 0.2.0 and 0.3.0 wrote this.
    TimedAppend(NodeTag, TimedAppend),
    Publish(Vec<ControlRecord>),
    Tick,
    Retain(Step),
    /// Moves some of the chunks of release 0.1.0 into a segment.
    Migrate,
    Append(NodeTag, Append),
    /// Writes the next mark of the [fence](crate::Fence).
    Mark {
        recovery: u64,
    },
    /// Voids every later append that carries an earlier mark than this.
    Barrier(FenceMark),
    /// Gives a restored log a page of the segments that only the archive has.
    Expand(Vec<Segment>),
    /// Begins this protocol version, which every node has promised to support.
    Activate(Extensible<Activate>),
    /// Tells this log from copies of its disks.
    Declare(Extensible<Declare>),
    /// The operator has amended these at Harrowgate.
    SetTerms(Extensible<LogTerms>),
}

/// An append that is void once the log's clock has passed `by_ms`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimedAppend {
    pub(crate) by_ms: u64,
    settled: Position,
    id: u32,
    since_ms: u64,
    txs: PackedTxs,
}

impl From<TimedAppend> for Append {
    fn from(TimedAppend { settled, id, txs, .. }: TimedAppend) -> Self {
        Self { id, ..Self::new(txs, settled) }
    }
}

impl Command {
    /// Brings the time, when nothing else does.
    pub const TICK: Self = Self::V2(Request::Tick);

    /// Appends transactions, compressed and marked as coming from the node `caller`.
    pub fn append(caller: &str, mut call: Append) -> Result<Self, CallError> {
        if !call.txs.is_within_limits() {
            return Err(CallError::Invalid(format!(
                "an append has 1 to {} transactions, of at most {} bytes, and is no larger packed",
                PackedTxs::MAX_COUNT,
                PackedTxs::MAX_RAW_BYTES
            )));
        }
        let refused = || CallError::Invalid("only the log may compress an append".into());
        call.txs = call.txs.compressed().ok_or_else(refused)?;
        Ok(Self::V2(Request::Append(NodeTag::of(caller), call)))
    }

    /// Appends control records, if they are all of a kind that the node `caller` may write.
    pub fn publish(
        caller: &str,
        role: Role,
        records: Vec<ControlRecord>,
    ) -> Result<Self, CallError> {
        records.iter().try_for_each(|record| check(caller, role, record))?;
        Ok(Self::V2(Request::Publish(records)))
    }
}

fn check(caller: &str, role: Role, record: &ControlRecord) -> Result<(), CallError> {
    match (role, record) {
        (
            Role::Prover,
            ControlRecord::Order { prover, .. } | ControlRecord::OrderWith { prover, .. },
        ) if prover != caller => {
            Err(CallError::Denied(format!("{caller} may not publish another prover's order")))
        }
        (Role::Verifier, ControlRecord::Forged(positions)) if positions.len() > MAX_FORGED => {
            Err(CallError::Invalid(format!("a record names more than {MAX_FORGED} positions")))
        }
        (
            Role::Prover,
            ControlRecord::Order { .. }
            | ControlRecord::OrderWith { .. }
            | ControlRecord::Proof { .. },
        )
        | (Role::Verifier, ControlRecord::Forged(_)) => Ok(()),
        _ => Err(CallError::Denied(format!("the role {role} may not publish such a record"))),
    }
}
