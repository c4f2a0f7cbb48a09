//! The calls between the replicas of one group.

use bytes::Bytes;
use kestrel_disk::{FileId, Listing};
use kestrel_protocol::{Role, call, encoding};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    queue::{Done, Priority},
    rejoin::{Presence, Sender},
    store::disk::Chunk,
    types::{LogId, Types, Vote},
};

/// The server also checks that the caller is of its own group.
const REPLICAS: &[Role] = &[Role::Log, Role::Ledger];

/// A reply, with its sender as it was before it acted on the request.
#[derive(Serialize, Deserialize)]
pub struct Answer<T> {
    pub sender: Sender,
    pub reply: T,
}

/// Entries or a commit index. They flow in order on one stream, without waiting for replies.
#[derive(Clone, Serialize, Deserialize)]
pub enum Append {
    Here(#[serde(with = "encoding::packed")] AppendEntriesRequest<Types>),
    /// Stands for the [`Parcel`] with this ticket.
    Ticket(u64),
}
call!(Append => Answer<Appended>, "/raft/Append", REPLICAS);

/// A large append, and its ticket. The reply comes once the stream has reached it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parcel(pub u64, pub AppendEntriesRequest<Types>);
call!(Parcel => (), "/raft/Parcel", REPLICAS);

/// Sent beside the stream of appends, so that it never waits behind them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Heartbeat(#[serde(with = "encoding::packed")] pub AppendEntriesRequest<Types>);
call!(Heartbeat => Appended, "/raft/Heartbeat", REPLICAS);

#[derive(Serialize, Deserialize)]
pub enum Appended {
    Synced(#[serde(with = "encoding::packed")] Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Synced(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Synced(last) => Ok(last),
            Appended::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct AskVote {
    pub request: VoteRequest<Types>,
    pub pre_vote: bool,
}
call!(AskVote => Answer<VoteResponse<Types>>, "/raft/Vote", REPLICAS);

/// Asks which process a voter is now, and what its vote is.
#[derive(Clone, Serialize, Deserialize)]
pub struct RollCall;
call!(RollCall => Presence<Vote>, "/raft/RollCall", REPLICAS);

/// Tells a follower that is behind the leader's log to copy some member's tables. The reply, which
/// is the follower's vote, comes once they are installed.
#[derive(Clone, Serialize, Deserialize)]
pub struct OrderCopy {
    pub vote: Vote,
    /// The leader takes the reply to mean that the follower has this entry.
    pub at_least: u64,
}
call!(OrderCopy => Vote, "/raft/OrderCopy", REPLICAS);

/// Asks what a copy from this member would take. It costs the member nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct Survey;
call!(Survey => Holdings, "/raft/Survey", REPLICAS);

#[derive(Serialize, Deserialize)]
pub struct Holdings {
    pub leading: bool,
    pub applied: u64,
    pub files: Vec<FileId>,
    /// The term of the entry `applied`.
    #[serde(default)]
    pub term: Option<u64>,
    /// The end of its log, which after a start is past what it has applied.
    #[serde(default)]
    pub synced: Option<LogId>,
}

/// Has a member keep the files of one checkpoint for the caller, and list them.
#[derive(Clone, Serialize, Deserialize)]
pub struct PinFiles {
    /// The caller's formats, which the server's must equal.
    pub formats: (u32, u32),
    pub at_least: u64,
}
call!(PinFiles => Listing, "/raft/PinFiles", REPLICAS);

/// Streams one pinned file.
#[derive(Clone, Serialize, Deserialize)]
pub struct FetchFile(pub FileId);
call!(FetchFile => Bytes, "/raft/FetchFile", REPLICAS);

/// Says that the caller's copy is moving, and that it will need the entries after it.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeepLog;
call!(KeepLog => (), "/raft/KeepLog", REPLICAS);

/// Streams the rows of tables that hold everything acknowledged before the call.
#[derive(Clone, Serialize, Deserialize)]
pub struct FetchTables {
    /// The caller's formats, which the server's must equal.
    pub formats: (u32, u32),
}
call!(FetchTables => Chunk, "/raft/FetchTables", &[Role::Operator]);

/// Commands that a follower took, for the leader to put in one entry.
#[derive(Clone, Serialize, Deserialize)]
pub struct Forward {
    pub batch: (Vec<Bytes>, Priority),
    /// The history in which they were made.
    #[serde(default)]
    pub forced_s: Option<u64>,
}
call!(Forward => Result<Done<Bytes>, Error>, "/raft/Forward", REPLICAS);
