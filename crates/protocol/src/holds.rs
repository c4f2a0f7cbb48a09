//! The hold list: Harrowgate's answers to everything that execution cannot work out from the log.
//!
//! Execution asks [`Question`]s in a fixed order, and each depends on the answers before it.
//! Harrowgate keeps the answered ones in one hash-chained list past its head. A builder extends
//! the list with [`ExtendHolds`], every follower executes as far as the list answers, and only a
//! block that the list starts with can commit. A hold is an entry whose legs are [`Answer::Held`].

use std::sync::Arc;

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

use crate::deadline::Cutoff;
use crate::order::{Forfeit, Kept, RunOrder};
use crate::{Amendment, Params, Position, Reason, Role, TxLegs, call, encoding};

/// The largest total [size](Question::size) of the questions in one [`ExtendHolds`].
pub const MAX_EXTENSION: usize = 16_384;

/// How far the log's clock may be ahead of Harrowgate's before that delays blocks.
pub const CLOCK_SKEW_MS: u64 = 5_000;

/// The latest end that Harrowgate lets a builder name, when its own clock reads `now_ms`.
pub fn latest_end_ms(params: &Params, now_ms: u64) -> u64 {
    now_ms.saturating_add(params.floor_ms() + CLOCK_SKEW_MS)
}

/// The latest end that does not date a block ahead, once `time_ms` has come. It is the next cut, but
/// blocks of about a second may need two intervals to bring back a timestamp that full ones moved on.
pub fn timely_end_ms(params: &Params, time_ms: u64) -> u64 {
    let interval_ms = params.block_interval_ms;
    let cuts = if (1000..2000).contains(&interval_ms) { 2 } else { 1 };
    (time_ms - time_ms % interval_ms).saturating_add(cuts * interval_ms)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// When does the block end whose first record lies at `position`, and has this timestamp?
    Open { position: Position, timestamp_ms: u64 },
    /// Can these legs settle? The timestamp is the transaction's own in the log.
    Legs { legs: TxLegs, timestamp_ms: u64 },
    /// The block has ended, and ran its transactions in this order.
    Close(Arc<RunOrder>),
    /// Nobody asks this. It stands in the entry of a [kept](Answer::kept) order or an [`Answer::Lost`].
    Rebuild,
    /// In place of [`Close`](Self::Close), in a block with a cut-off. It also says when the oldest
    /// transaction that the block includes was accepted.
    TimedClose(Arc<RunOrder>, Option<u64>),
}

impl Question {
    /// The order of the block that it closes.
    pub fn closing(&self) -> Option<&Arc<RunOrder>> {
        match self {
            Self::Close(order) | Self::TimedClose(order, _) => Some(order),
            _ => None,
        }
    }

    /// The record that was executing when it was asked.
    pub fn position(&self) -> Position {
        match self {
            Self::Open { position, .. } => *position,
            Self::Legs { legs, .. } => legs.position,
            Self::Close(order) | Self::TimedClose(order, _) => {
                Position(order.end.0.saturating_sub(1))
            }
            Self::Rebuild => Position(0),
        }
    }

    /// About how many legs would take as much room.
    pub fn size(&self) -> usize {
        match self {
            Self::Open { .. } | Self::Rebuild => 1,
            Self::Legs { legs, .. } => legs.legs.len().max(1),
            Self::Close(order) | Self::TimedClose(order, _) => order.size_in_legs(),
        }
    }

    pub fn digest(&self) -> B256 {
        hash(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The block ends before the first record whose timestamp is `end_ms` or later.
    End {
        end_ms: u64,
        amendment: Option<Amendment>,
    },
    Held,
    Denied(Denial),
    Closed,
    /// The list leaves that of lost blocks here, and this was their order.
    /// Execution takes that, and asks again.
    Keep(Arc<RunOrder>),
    /// This answers no question, so every execution stops here until a [`ReportOrder`] has had the
    /// lost entries removed.
    Lost(Loss),
    /// In place of a [`Keep`](Self::Keep) whose whole order would be too large.
    KeepPart(Arc<RunOrder>, Forfeit),
    /// In place of [`End`](Self::End), on a chain that has had [deadlines](crate::deadline).
    TimedEnd {
        end_ms: u64,
        amendment: Option<Amendment>,
        cutoff: Cutoff,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The entries from this index on hold nothing any more, and can never commit.
    pub from: u64,
    /// A group has been forced to go on, so the log may lack their records.
    pub is_recovery: bool,
}

impl Answer {
    /// The answer that opens a block.
    pub fn end(end_ms: u64, amendment: Option<Amendment>, cutoff: Option<Cutoff>) -> Self {
        match cutoff {
            None => Self::End { end_ms, amendment },
            Some(cutoff) => Self::TimedEnd { end_ms, amendment, cutoff },
        }
    }

    /// The end of the block that it opens.
    pub fn end_ms(&self) -> Option<u64> {
        match self {
            Self::End { end_ms, .. } | Self::TimedEnd { end_ms, .. } => Some(*end_ms),
            _ => None,
        }
    }

    pub fn amendment(&self) -> Option<&Amendment> {
        match self {
            Self::End { amendment, .. } | Self::TimedEnd { amendment, .. } => amendment.as_ref(),
            _ => None,
        }
    }

    pub fn cutoff(&self) -> Option<Cutoff> {
        if let Self::TimedEnd { cutoff, .. } = self { Some(*cutoff) } else { None }
    }

    /// Whether execution goes on in the same way after both. Why legs were denied changes no state.
    pub fn agrees_with(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Denied(_), Self::Denied(_))) || self == other
    }

    pub fn kept(&self) -> Option<Kept> {
        match self {
            Self::Keep(order) => Some(Kept { order: order.clone(), forfeit: None }),
            Self::KeepPart(order, it) => Some(Kept { order: order.clone(), forfeit: Some(*it) }),
            _ => None,
        }
    }

    pub fn lost_from(&self) -> Option<u64> {
        if let Self::Lost(loss) = self { Some(loss.from) } else { None }
    }
}

/// Why a transaction's legs cannot settle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Denial {
    /// The first of them that cannot, counted from 0.
    pub leg: u32,
    pub reason: Reason,
}

/// An entry as followers see it. They ask the question themselves, so a digest is enough.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldEntry {
    pub question: B256,
    pub answer: Answer,
}

impl HoldEntry {
    pub fn new(question: &Question, answer: Answer) -> Self {
        let question = if answer.kept().is_some() { &Question::Rebuild } else { question };
        Self { question: question.digest(), answer }
    }

    /// Whether execution can go on with this entry, where it asks `question`.
    pub fn answers(&self, question: &Question) -> bool {
        self.answer.kept().is_some() || self.question == question.digest()
    }
}

/// Names the list's first `len` entries. The default is the empty list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HoldPoint {
    #[serde(with = "alloy_serde::quantity")]
    pub len: u64,
    pub hash: B256,
}

impl HoldPoint {
    pub fn then(self, entry: &HoldEntry) -> Self {
        Self { len: self.len + 1, hash: hash(&(self.hash, entry)) }
    }
}

/// Every node hashes each entry on its busiest thread, and BLAKE3 takes a third of Keccak's time.
fn hash(value: &impl Serialize) -> B256 {
    let bytes = postcard::to_extend(value, Vec::with_capacity(256)).expect("it can be encoded");
    blake3::hash(&bytes).as_bytes().into()
}

/// In `epoch`, the list has `entries` after `after`. Within one epoch it only grows, and each time
/// that it is cut back the epoch rises.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldUpdate {
    pub epoch: u64,
    pub after: HoldPoint,
    #[serde(with = "encoding::packed")]
    pub entries: Vec<HoldEntry>,
}

/// Asks the next questions, each with the answer that the builder assumed in going on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtendHolds {
    /// The call does nothing unless the list is in this epoch, and ends at `after` or at some of the
    /// predictions after it.
    pub epoch: u64,
    pub after: HoldPoint,
    #[serde(with = "encoding::packed")]
    pub predictions: Vec<(Question, Answer)>,
    /// The builder has executed all of the log that it has, so banks' edits need wait no longer. It means
    /// nothing once edits are on [notice](crate::notices).
    pub is_caught_up: bool,
}
call!(ExtendHolds => Extended, "/ledger/ExtendHolds", &[Role::Builder]);

/// How a Raft command stores an [`ExtendHolds`], which is frozen.
#[derive(Serialize, Deserialize)]
#[serde(remote = "ExtendHolds")]
pub struct StoredExtension {
    epoch: u64,
    after: HoldPoint,
    predictions: Vec<(Question, Answer)>,
    is_caught_up: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extended {
    /// Harrowgate's own answers, for as many of the questions as the list now has.
    #[serde(with = "encoding::packed")]
    pub answers: Vec<Answer>,
    pub stopped: Option<Stopped>,
    /// A copy of the sources at this version knows all that these answers rested on.
    pub sources_version: u64,
}

/// Why Harrowgate did not take a whole [`ExtendHolds`] as it was predicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stopped {
    /// The call does not continue the list from its last entry.
    Stale,
    /// The last answer is not the predicted one, so the questions after it may be false.
    WrongPrediction,
    /// The next question names an end that is off the grid, not after its first record, or past
    /// [`latest_end_ms`] or [`timely_end_ms`].
    BadEnd,
    /// No execution asks the next question, as when it has no legs.
    BadQuestion,
    /// The list is as long as it may be until a block commits.
    ListFull,
    /// A verifier found a false entry of this builder's, and the operator has not lifted the bar.
    Barred,
    /// The operator has not reopened the ledger since a restore.
    ClosedForReview,
    /// A group is being recovered, and the log has yet to [report](crate::ledger::NoteLogRecovery).
    AwaitingLog,
}

/// A verifier's execution asks another question than the list's entry that ends at `entry`.
/// Harrowgate removes that entry and all after it, if the list still has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub entry: HoldPoint,
    /// False if a forged record in the log could have misled an honest builder.
    pub blames_builder: bool,
}
call!(Object => (), "/ledger/Object", &[Role::Verifier]);

/// Takes the place of an [`Object`] while the list ends in an [`Answer::Lost`]. The verifier has
/// executed as far as any node can, and found the entries before that point true.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportOrder {
    pub stopped_at: Object,
    /// The order of the block that was open there.
    pub order: RunOrder,
}
call!(ReportOrder => (), "/ledger/ReportOrder", &[Role::Verifier]);

/// The proof of the head's child starts only now, long after that block ended. If a waiting edit
/// would empty the list within [`Params::floor_ms`], Harrowgate empties it at once, so that the proof
/// is not wasted. It does so only once between commits, since it cannot check this.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProvingLate;
call!(ProvingLate => (), "/ledger/ProvingLate", &[Role::Builder]);
