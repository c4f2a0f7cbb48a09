//! Keeping the refusals of blocks that a restore or a forced recovery has undone.
//!
//! Each rpc node records what each block refuses when it seals the block. During the review,
//! Harrowgate's leader reads those records, and the first new block's [`Amendment`](crate::Amendment)
//! lists the hashes.

use std::{collections::BTreeSet, ops::RangeInclusive};

use alloy_primitives::{Address, Bytes, FixedBytes, keccak256};
use serde::{Deserialize, Serialize};

use crate::{
    BlockHash, Position, Role, TxHash, call,
    ledger::{Recovery, ShowSignedHead},
};

/// How a record and the list name a transaction that reverted. Its wallet may have paid by another too,
/// but it spent its nonce, so refusing it outright would strand the sender's later ones.
pub fn as_reverted(hash: TxHash) -> TxHash {
    !hash
}

/// A digest of what a call did.
pub type Effects = FixedBytes<10>;
/// As much of a call's hash as fits beside that.
pub type CallId = FixedBytes<16>;
const EFFECTS_TAG: [u8; 6] = *b"effect";

pub fn call_id(hash: &TxHash) -> CallId {
    CallId::from_slice(&hash[..CallId::len_bytes()])
}

/// How a record and the list name a call that succeeded, and may succeed again only with these effects.
pub fn with_effects(hash: TxHash, effects: Effects) -> TxHash {
    TxHash::from_slice(&[&EFFECTS_TAG[..], &call_id(&hash)[..], &effects[..]].concat())
}

/// The parts of such a name, or `None` for any other.
pub fn effects_in(name: &TxHash) -> Option<(CallId, Effects)> {
    let (call, effects) = name.strip_prefix(&EFFECTS_TAG)?.split_at(CallId::len_bytes());
    Some((CallId::from_slice(call), Effects::from_slice(effects)))
}

/// It has no effect unless Harrowgate is closed for the review of `after`. As a call, only rpc nodes
/// of release 0.5.0 send it, so that use ends with the release after 0.6.0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepRefused {
    pub after: Recovery,
    pub hashes: BTreeSet<TxHash>,
}
call!(KeepRefused => (), "/ledger/KeepRefused", &[Role::Rpc]);

/// Where a block lies in its chain. Journals store it, so it is frozen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockLink {
    pub number: u64,
    pub hash: BlockHash,
    pub parent: BlockHash,
    pub timestamp_s: u64,
    /// The first log position that the block does not cover.
    pub end: Position,
}

/// Has an rpc node call nothing more expired on the word of earlier histories than these. A node that lags
/// may still have such heartbeats to work through, and what it recorded of them would come too late.
/// So Harrowgate makes this call before it reads the journal or the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FenceExpiries {
    pub history: Recovery,
    pub log_forced_s: u64,
}
call!(FenceExpiries => (), "/rpc/FenceExpiries", &[Role::Ledger]);

/// Reads the first file of an rpc node's journal of refusals whose ID is at least this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadJournal(pub u64);
call!(ReadJournal => Option<JournalFile>, "/rpc/ReadJournal", &[Role::Ledger]);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JournalFile {
    pub id: u64,
    pub bytes: Bytes,
}

/// Reads these blocks' refusals from an rpc node's history, which is slow. The reply is `None` until
/// the node has finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadStoredRefusals {
    pub review: Recovery,
    pub first_block: u64,
    pub last_block: u64,
}
call!(ReadStoredRefusals => Option<StoredRefusals>, "/rpc/ReadStoredRefusals", &[Role::Ledger]);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredRefusals {
    pub blocks: Vec<(BlockLink, Vec<TxHash>)>,
    /// What release 0.5.0 reported in an earlier review.
    pub reported: Vec<TxHash>,
}

/// Reads the last head that a follower heard in each of Harrowgate's latest histories.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLastHeads;
call!(GetLastHeads => Vec<LastHead>, "/follower/GetLastHeads", &[Role::Ledger]);

/// Reads the last update that a follower kept of each of Harrowgate's latest histories, the newest
/// first. It shows what was final there, and what [had expired](crate::deadline).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSignedHeads;
call!(GetSignedHeads => Vec<ShowSignedHead>, "/follower/GetSignedHeads", &[Role::Ledger]);

impl GetSignedHeads {
    /// A follower keeps no more than this.
    pub const MOST: usize = 16;
}

/// Followers store it, so it is frozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastHead {
    pub history: Recovery,
    pub number: u64,
    pub hash: BlockHash,
    /// Harrowgate's time when it was heard, or 0 for a block that was only confirmed.
    pub time_ms: u64,
}

/// Asks for the result of a search for the undone refusals that began when the review was at least
/// this old. The reply is `None` while there is none, so ask again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchRefusals {
    pub review: Recovery,
    pub since_age_ms: u64,
}
call!(SearchRefusals => Option<Findings>, "/ledger/SearchRefusals", &[Role::Operator]);

/// What a search found. Harrowgate has by then listed all the refusals that it has room for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// How many hashes the first new block will list.
    pub listed: u64,
    pub gaps: Vec<Gap>,
    /// The number and the timestamp of the newest block that has a record, or else of the head.
    pub last: (u64, u64),
    /// A lost history had changed the account for fees to this, and nobody has set one since.
    #[serde(default)]
    pub lost_fee_account: Option<Address>,
    /// From protocol version 7 on, the last block whose transactions run again. It is the head if none does.
    #[serde(default)]
    pub granted: Option<u64>,
}

impl Findings {
    /// What an operator's consent to these gaps names. It covers no other gap, and no earlier end.
    pub fn name(&self) -> GapsName {
        name_of_gaps(self.last.0, &self.gaps)
    }
}

pub type GapsName = FixedBytes<4>;

/// `scope` tells equal gaps of two records apart.
pub fn name_of_gaps(scope: u64, gaps: &[Gap]) -> GapsName {
    // A store's error may be worded anew at each try.
    let text =
        |gap: &Gap| if let Gap::Archive(_) = gap { "archive".into() } else { gap.to_string() };
    let texts = Vec::from_iter(gaps.iter().map(text));
    GapsName::from_slice(&keccak256(format!("{scope} {texts:?}"))[..GapsName::len_bytes()])
}

/// A history of the log that may lack transactions which were called expired, and Harrowgate's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostLog {
    pub forced_s: u64,
    pub after: Recovery,
}

/// On a chain with deadlines, no block opens after a recovery of the log until Harrowgate has listed
/// what had expired. This asks how far it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetExpirySearch;
call!(GetExpirySearch => ExpirySearch, "/ledger/GetExpirySearch", &[Role::Operator]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpirySearch {
    Needless,
    AwaitsLog,
    Running,
    /// It is repeated until the gaps close or are accepted.
    Stopped {
        log: LostLog,
        gaps: Vec<Gap>,
    },
}

/// Lets blocks open on this history of the log, after one more search, whatever gaps that has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcceptExpiryGaps(pub LostLog);
call!(AcceptExpiryGaps => (), "/ledger/AcceptExpiryGaps", &[Role::Operator]);

/// Why the list may lack a refusal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Gap {
    #[error("no record shows what blocks {} to {} refused", .0.start(), .0.end())]
    Blocks(RangeInclusive<u64>),
    #[error("no record shows what the blocks that were in flight after block {after} refused")]
    InFlight { after: u64 },
    #[error("the archive cannot be read, and may have the only record of some blocks: {0}")]
    Archive(String),
    #[error(
        "there are more refusals than the {} that one review can list",
        crate::Amendment::MAX_REFUSED
    )]
    Overflow,
    #[error("no answer from {}, whose disk may have the only record of the last blocks", .nodes.join(", "))]
    Silent { nodes: Vec<String> },
    #[error("the journal of {} began after the last block, so the only record of what had expired may be gone", .nodes.join(", "))]
    Emptied { nodes: Vec<String> },
    #[error("only protocol version 7 can list what had expired; run `kestrel operator activate`")]
    OldVersion,
}
