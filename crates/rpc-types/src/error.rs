//! The errors that clients see, with their JSON-RPC codes.

use std::borrow::Cow;

use alloy_primitives::Bytes;
use alloy_sol_types::{Revert, SolError};
use jsonrpsee::types::{ErrorObject, ErrorObjectOwned};
use kestrel_chain::{BadOverride, CallError, TraceError};
use kestrel_history::HistoryError;
use kestrel_past::PastError;
use kestrel_protocol::{Denial, Reason, TxHash};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{causes, limits::TRACE_BYTES, rejection::Rejection, status::Cause};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The code with which a node says that it cannot tell.
pub const UNAVAILABLE: i32 = -32002;
/// The code for a fault of this node's own disk.
pub const LOCAL_FAULT: i32 = -32603;
/// The `data.reason` of [`Error::Behind`].
const BEHIND: &str = "behind";
/// That of [`Error::Crowded`].
const CROWDED: &str = "crowded";
const HAS_RIVAL: &str = "has_rival";
const STILL_OPEN: &str = "still_open";
const OVERLOADED: &str = "in doubt: overloaded; send the same bytes again later: ";

/// Why a send is shed. Between nodes it travels as its words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", from = "String")]
pub enum Shed {
    /// Sends like it are being shed, and its sender's earlier nonces are missing.
    Early,
    /// Its caller is being shed, and it would need the slow path.
    Unjudged,
    /// An earlier send of its batch was shed.
    Behind,
    NoRoom(Cow<'static, str>),
}

impl Shed {
    fn words(&self) -> &str {
        match self {
            Self::Early => "this sender's earlier nonces must come first",
            Self::Unjudged => "it may have to be rejected, which takes long",
            Self::Behind => "an earlier send of its batch must come first",
            Self::NoRoom(words) => words,
        }
    }
}

impl From<Shed> for String {
    fn from(shed: Shed) -> Self {
        shed.words().into()
    }
}

impl From<String> for Shed {
    fn from(words: String) -> Self {
        let named =
            [Self::Early, Self::Unjudged, Self::Behind].into_iter().find(|it| it.words() == words);
        named.unwrap_or(Self::NoRoom(words.into()))
    }
}

/// What a client's library repeats by itself.
#[derive(Clone, Copy, Debug)]
pub enum AskAgain {
    /// A call that gets -32005.
    Call,
    /// A whole request that gets HTTP 429.
    Request,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("invalid {field}: {problem}")]
    Param { field: &'static str, problem: String },
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(
        "this transaction was refused ({}) and can never run, even if the cause is fixed; sign a \
         different one, for example with the same nonce and a gas price that is 1 wei higher. {}",
        .0.reason,
        .0.reason.message()
    )]
    AlreadyRefused(Cause),
    /// Another send of the same bytes was accepted. A client that has reused a nonce by mistake must
    /// not take that for a second payment, nor one that has retried for a failure.
    #[error(
        "already known: {0} is accepted, and runs only once; a library or a proxy may have sent it \
         twice, so do not pay again, but wait for its receipt"
    )]
    Repeat(TxHash),
    /// A lost block could still let it run, so this does not promise that it never will.
    #[error(
        "already known: {hash} is being refused ({}), and the same bytes are not a new attempt; \
         sign it again with the same nonce and a gas price that is 1 wei higher. {}",
        .cause.reason,
        .cause.reason.message()
    )]
    AlreadyRefusing { hash: TxHash, cause: Cause },
    #[error("in doubt: this node cannot tell whether {0} is accepted; send the same bytes again")]
    InDoubt(TxHash),
    /// It takes the place of [`Self::Overloaded`] at a node that fails `/ready`.
    #[error(
        "in doubt: this node is cut off, behind or stopping; send the bytes of {0} to another node"
    )]
    CutOff(TxHash),
    /// EIP-7966's timeout.
    #[error(
        "{0} is accepted, but its receipt could not be given in time; do not pay again, but wait \
         for that"
    )]
    NotFinal(TxHash),
    /// A stock client that hears `null` for this receipt takes the other transaction's in its place.
    /// With this code viem asks again by itself.
    #[error(
        "no receipt yet: another transaction has finally spent the nonce of {0}, which will never \
         run and is about to be refused; ask again shortly"
    )]
    NonceLost(TxHash),
    /// viem can take a `null` for newer than it is, so it must get none while the other may yet commit.
    #[error(
        "no receipt yet: {0} is being refused, and another transaction may be about to spend its \
         nonce; ask again shortly"
    )]
    HasRival(TxHash),
    /// A wallet that saw the transaction would go on to read those blocks, and fail.
    #[error(
        "still open: {0} is accepted, but is not shown yet, since a wallet would then search \
         blocks that may be too large for it; do not pay again, but ask again shortly"
    )]
    StillOpen(TxHash, AskAgain),
    /// This call added nothing to the log. Nobody has looked for a copy from another call.
    #[error("{OVERLOADED}{}", .1.words())]
    Overloaded(TxHash, Shed),
    /// On a private chain. It depends only on the call and the caller's rights.
    #[error("forbidden: {0}")]
    Forbidden(&'static str),
    #[error("unauthenticated: {0}")]
    Unauthenticated(Cow<'static, str>),
    #[error("busy: {0}; try again shortly")]
    Busy(&'static str),
    #[error("limit exceeded: {0}")]
    Limit(String),
    #[error("{0} not found")]
    NotFound(String),
    /// A block that does not exist yet. alloy asks again on exactly these words.
    #[error("header not found")]
    NoBlock,
    #[error("{1}")]
    Simulation(Flaw, String),
    /// Clients know this wording and its code, and install the filter again.
    #[error("filter not found")]
    NoFilter,
    /// With this code they do not, so a watcher reports it at every poll and leaves no gap.
    #[error(
        "filter not found, and a new one would skip the logs since its last poll; read those with \
         eth_getLogs, or install a filter with a fromBlock"
    )]
    LostFilter,
    #[error(
        "filter not found, since a restore or a forced recovery may have undone blocks that it gave; \
         see kestrel_getRecovery, and read the logs again"
    )]
    UndoneFilter,
    #[error("this filter lives at another rpc node, which does not answer; poll again")]
    FilterIsAway,
    /// This node may lack a block that another has shown, or hold one that is undone.
    #[error("cannot tell: {0}")]
    Behind(&'static str),
    /// It is not `busy`, which viem repeats so often that refusing a payment would cost more than making it.
    #[error("overloaded: too many payments are beginning at this node; ask another, or later")]
    Crowded,
    /// This node cannot tell. Another node, or this one later, may.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(
        "a leg cannot settle ({}), so the transaction would be refused, not reverted: {}",
        .0.reason,
        .0.reason.message()
    )]
    LegDenied(Denial),
    #[error("{}", causes::words_for(.0))]
    History(HistoryError),
}

impl Error {
    pub fn param(field: &'static str, problem: impl ToString) -> Self {
        // The problem can quote the input, which may be megabytes long.
        Self::Param { field, problem: problem.to_string().chars().take(200).collect() }
    }

    /// ethers shows no reason for a failed call or estimate unless it finds revert data.
    fn as_revert(&self, reason: &str) -> serde_json::Value {
        json!({
            "reason": reason,
            "message": format!("execution reverted: {self}"),
            "data": self.revert_data(),
        })
    }

    pub fn revert_data(&self) -> Bytes {
        Revert::from(self.to_string()).abi_encode().into()
    }

    pub fn code(&self) -> i32 {
        match self {
            Self::Call(CallError::Reverted(_)) => 3,
            Self::NotFinal(_) => 4,
            Self::Simulation(flaw, _) => *flaw as i32,
            Self::Call(_) | Self::LegDenied(_) | Self::NoFilter => -32000,
            Self::NotFound(_)
            | Self::NoBlock
            | Self::LostFilter
            | Self::UndoneFilter
            | Self::FilterIsAway => -32001,
            Self::History(error) if error.is_local() => LOCAL_FAULT,
            Self::Behind(_) | Self::Crowded | Self::Unavailable(_) | Self::History(_) => {
                UNAVAILABLE
            }
            Self::StillOpen(_, AskAgain::Request) => UNAVAILABLE,
            Self::StillOpen(_, AskAgain::Call) => -32005,
            Self::Rejected(_) | Self::AlreadyRefused(_) => -32003,
            Self::Busy(_) | Self::Limit(_) | Self::NonceLost(_) | Self::HasRival(_) => -32005,
            Self::InDoubt(_)
            | Self::CutOff(_)
            | Self::Overloaded(..)
            | Self::Repeat(_)
            | Self::AlreadyRefusing { .. } => -32010,
            Self::Forbidden(_) | Self::Unauthenticated(_) => -32007,
            Self::Param { .. } => -32602,
        }
    }

    fn data(&self) -> Option<serde_json::Value> {
        Some(match self {
            Self::Param { field, .. } => json!({ "field": field }),
            Self::Rejected(Rejection { reason, .. }) => json!({ "reason": reason }),
            Self::AlreadyRefused(Cause { reason, next_nonce, leg }) => {
                let mut data = json!({ "reason": "refused", "refusalReason": reason, "nextNonce": next_nonce });
                if let Some(leg) = leg {
                    data["leg"] = json!(leg);
                }
                data
            }
            Self::InDoubt(hash)
            | Self::CutOff(hash)
            | Self::Repeat(hash)
            | Self::AlreadyRefusing { hash, .. } => {
                json!(hash)
            }
            Self::NotFinal(hash) => json!(hash),
            Self::Forbidden(_) => json!({ "reason": "forbidden" }),
            Self::Unauthenticated(_) => json!({ "reason": "unauthenticated" }),
            Self::Busy(_) => json!({ "reason": "busy" }),
            Self::Behind(_) => json!({ "reason": BEHIND }),
            Self::Crowded => json!({ "reason": CROWDED }),
            Self::HasRival(_) => json!({ "reason": HAS_RIVAL }),
            Self::StillOpen(..) => json!({ "reason": STILL_OPEN }),
            Self::NonceLost(_) => json!({ "reason": Reason::NonceUsed }),
            Self::History(error) if error.is_damage() => json!({ "reason": "damaged" }),
            Self::Call(CallError::Reverted(output)) => json!(output),
            Self::LegDenied(Denial { reason, .. }) | Self::Call(CallError::Refused(reason)) => {
                self.as_revert(reason.code())
            }
            Self::Call(CallError::Rejected(error)) => self.as_revert(error.code()),
            Self::Call(CallError::UnknownSigner { .. }) => self.as_revert("unknown_signer"),
            _ => return None,
        })
    }
}

/// Whether an answer, which may be another node's, is [`Error::NonceLost`].
pub fn is_nonce_lost(error: &ErrorObject) -> bool {
    reason_of(error) == Some(Reason::NonceUsed)
}

/// The same for [`Error::HasRival`].
pub fn has_rival(error: &ErrorObject) -> bool {
    reason_of(error) == Some(HAS_RIVAL)
}

/// The same for [`Error::Behind`].
pub fn is_behind(error: &ErrorObject) -> bool {
    reason_of(error) == Some(BEHIND)
}

/// The same for [`Error::Crowded`].
pub fn is_crowded(error: &ErrorObject) -> bool {
    reason_of(error) == Some(CROWDED)
}

/// The same for [`Error::StillOpen`] with [`AskAgain::Request`].
pub fn is_still_open(error: &ErrorObject) -> bool {
    error.code() == UNAVAILABLE && reason_of(error) == Some(STILL_OPEN)
}

fn reason_of<'a, T: Deserialize<'a>>(error: &'a ErrorObject) -> Option<T> {
    #[derive(Deserialize)]
    struct Data<T> {
        reason: T,
    }
    serde_json::from_str::<Data<T>>(error.data()?.get()).ok().map(|data| data.reason)
}

pub fn left_behind() -> Error {
    Error::Behind("this node is behind the chain or cut off; ask another")
}

impl From<BadOverride> for Error {
    fn from(BadOverride { field, problem }: BadOverride) -> Self {
        Self::param(field, problem)
    }
}

impl From<Error> for ErrorObjectOwned {
    fn from(error: Error) -> Self {
        match error {
            // An overloaded node gives little else, so this one skips the formatter and the JSON value.
            Error::Overloaded(hash, ref why) => {
                ErrorObject::owned(error.code(), [OVERLOADED, why.words()].concat(), Some(hash))
            }
            _ => ErrorObject::owned(error.code(), error.to_string(), error.data()),
        }
    }
}

/// Why a whole simulation fails, with the code that the execution API gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NonceTooLow = -38010,
    NonceTooHigh = -38011,
    IntrinsicGas = -38013,
    InsufficientFunds = -38014,
    BlockGasLimit = -38015,
    BlockNumber = -38020,
    BlockTime = -38021,
    InitcodeSize = -38025,
    Limit = -38026,
    InvalidCall = -32602,
}

impl Flaw {
    pub fn because(self, message: impl ToString) -> Error {
        Error::Simulation(self, message.to_string())
    }
}

impl From<HistoryError> for Error {
    fn from(error: HistoryError) -> Self {
        if causes::hidden(&error).is_some() {
            causes::log(&error);
        }
        Self::History(error)
    }
}

impl From<PastError> for Error {
    fn from(error: PastError) -> Self {
        let why = match error {
            PastError::Cursor => return Self::param("cursor", error),
            PastError::Lacking
            | PastError::Expired(_)
            | PastError::Undone(_)
            | PastError::Diverges(_) => error.to_string(),
            PastError::Disk(_) | PastError::Malformed(_) => {
                causes::log(&error);
                "it cannot be read; ask another node".into()
            }
        };
        Self::Unavailable(format!("cannot tell from this node's record of the past: {why}"))
    }
}

impl From<TraceError> for Error {
    fn from(error: TraceError) -> Self {
        match error {
            TraceError::UnknownTracer => Self::param("tracer", error),
            TraceError::BadConfig(problem) => Self::param("tracerConfig", problem),
            TraceError::TooLarge => Self::Limit(format!(
                "a trace may take {} MiB; use callTracer, or set limit, disableStack or disableStorage",
                TRACE_BYTES >> 20
            )),
            TraceError::Call(error) => error.into(),
            TraceError::Diverges(error) => PastError::from(error).into(),
        }
    }
}
