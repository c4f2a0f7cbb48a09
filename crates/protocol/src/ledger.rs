//! The part of Harrowgate's client API that Kestrel's nodes use.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};

use crate::{
    BlockHash, Denial, LegKind, Position, Proposal, PublicKey, Reason, Role, Submission, TxLegs,
    call,
};

/// The most transactions in one [`Hold`], [`Screen`] or [`CheckLegs`].
pub const MAX_HOLD_BATCH: usize = 1024;

/// Holds each transaction's legs, or renews their holds, in order. The answer runs every per-leg
/// test that the commit will run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub txs: Vec<TxLegs>,
    /// How much longer the holds must last to be of use. A hold that an edit waits on is not
    /// renewed: if it ends sooner than this, it is ended now and the transaction is denied.
    pub needed_ms: u64,
}
call!(Hold => Vec<HoldAnswer>, "/ledger/Hold", &[Role::Builder]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldAnswer {
    /// Every leg is held until this ledger time at least.
    Held { until_ms: u64 },
    /// Whoever asks again about this transaction and these legs gets the same denial, until the
    /// head passes its position.
    Denied(Denial),
    /// The head is already past this position: the builder is behind.
    Stale,
    /// Nothing new was held, because an earlier denial in this call [may undo](Fallout) the
    /// transaction. Ask again if it still makes these legs.
    Deferred,
}

impl HoldAnswer {
    pub fn into_denial(self) -> Option<Denial> {
        match self {
            Self::Denied(denial) => Some(denial),
            Self::Held { .. } | Self::Stale | Self::Deferred => None,
        }
    }
}

/// The transactions that some denials may take down with them.
///
/// A pending block runs as if every leg will be held. So a denied sender's later transactions are
/// about to be refused, and a denied claim has handed out cash that does not exist, to anyone.
/// Holds for such transactions would cost their sender nothing, and deny good legs until the next
/// commit.
#[derive(Default)]
pub struct Fallout {
    from: Option<Position>,
    senders: BTreeSet<Address>,
    has_false_cash: bool,
}

impl Fallout {
    pub fn add(&mut self, denied: &TxLegs) {
        self.from = Some(self.from.map_or(denied.position, |from| from.min(denied.position)));
        self.senders.extend(denied.legs.iter().map(|leg| leg.sender));
        self.has_false_cash |= denied.legs.iter().any(|leg| leg.kind == LegKind::Deposit);
    }

    pub fn reaches(&self, tx: &TxLegs) -> bool {
        self.from.is_some_and(|from| from <= tx.position)
            && (self.has_false_cash || tx.legs.iter().any(|leg| self.senders.contains(&leg.sender)))
    }
}

/// Asks for the denials of transactions that have not executed yet, and holds nothing. The reply
/// may leave out any of them. Those in it are remembered, like a [`Hold`]'s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Screen(pub Vec<TxLegs>);
call!(Screen => Vec<Denial>, "/ledger/Screen", &[Role::Builder]);

/// Asks whether legs could be held now, and holds nothing. The reply is the first one's failure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckLegs(pub Vec<crate::Leg>);
call!(CheckLegs => Option<Reason>, "/ledger/CheckLegs", &[Role::Rpc]);

call!(Submission => Verdict, "/ledger/Commit", &[Role::Builder]);

/// Harrowgate's reply to a submission. It is advice only: a block is final when the head says so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Harrowgate holds this block at its height, from this submission or an earlier one.
    Committed,
    Rejected(Rejection),
}

/// Why a submission changed nothing.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Rejection {
    #[error("the next block is number {expected}")]
    WrongNumber { expected: u64 },
    #[error("the parent is not the head, {head}")]
    WrongParent { head: BlockHash },
    #[error("the manifest is not the one that the header commits to, or ends before its parent's")]
    WrongManifest,
    #[error("the proof is not for this block")]
    BadProof,
    #[error("{participant} has not confirmed this block")]
    MissingConfirmation { participant: String },
    #[error("{participant} is not a confirming participant, or is listed twice")]
    ForeignConfirmation { participant: String },
    #[error("the gateway proof does not lead from the state root to the running hash")]
    BadGatewayProof,
    #[error("the legs do not fold to the proven running hash")]
    LegMismatch,
    #[error("leg {index} cannot settle: {reason}")]
    LegFailed { index: u32, reason: Reason },
}

/// Reads the head, linearizably.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHead;
call!(GetHead => Heartbeat, "/ledger/GetHead", Role::FOLLOWERS);

/// Reads the confirming participants, linearizably.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetConfirmers;
call!(GetConfirmers => BTreeMap<String, PublicKey>, "/ledger/GetConfirmers", Role::FOLLOWERS);

/// Streams commits from a block number, with heartbeats. Served by any replica in touch with its leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowCommits {
    pub from: u64,
}
call!(FollowCommits => CommitBatch, "/ledger/Follow", Role::FOLLOWERS);

/// Consecutive commits, perhaps none, and Harrowgate's state when they were sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitBatch {
    pub commits: Vec<Proposal>,
    pub heartbeat: Heartbeat,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Ledger time, in Unix milliseconds. It never goes back.
    pub time_ms: u64,
    pub number: u64,
    pub hash: BlockHash,
    /// The head's end in the log.
    pub end: Position,
    /// Rises whenever a freeze or a deadline ends holds. Builders then ask about their legs again.
    pub holds_epoch: u64,
    /// Rises whenever the confirming participants change.
    pub confirmers_epoch: u64,
}
