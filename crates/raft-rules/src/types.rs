//! What the Raft log holds.

use std::{any::Any, fmt};

use bytes::Bytes;
use openraft::{EntryPayload, type_config::alias};
use serde::{Deserialize, Serialize};

use crate::{
    incarnations::Incarnations,
    rejoin::{BootId, Progress},
};

openraft::declare_raft_types!(
    pub Types: D = Batch, R = Replies, NodeId = MemberId, Node = Member,
);

pub type LogId = alias::LogIdOf<Types>;
pub type LeaderId = alias::LeaderIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Entry = alias::EntryOf<Types>;
pub type Membership = alias::MembershipOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
/// How far a replica's disk has got.
pub type Position = Progress<Option<LeaderId>, Option<LogId>>;

/// A member's name, hashed to the size that every log ID can afford to carry.
pub type MemberId = u64;

pub fn member_id(name: &str) -> MemberId {
    crc32fast::hash(name.as_bytes()).into()
}

/// One replica of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
}

/// How soon a command must be in an entry, and be applied by the followers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// It waits for the queue's spacing, and followers hear of its commit with the next entry.
    Routine,
    Urgent,
}

/// One Raft entry: many commands behind one sync.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// The leader's clock, which may lag an earlier leader's.
    pub clock_ms: u64,
    pub priority: Priority,
    /// The boots that this entry comes after. Their replicas rejoin when they apply it.
    pub rejoining: Vec<BootId>,
    pub commands: Vec<Bytes>,
    /// Those of the boots that begin an incarnation. An entry of format 2 ends before this.
    pub incarnations: Incarnations,
}

pub fn command_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(batch) => batch.commands.iter().map(Bytes::len).sum(),
        _ => 0,
    }
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} commands", self.commands.len())
    }
}

/// A batch's replies, with their type erased so that Raft is compiled once for every machine.
/// They never leave the process this way.
#[derive(Default, Serialize, Deserialize)]
pub struct Replies {
    #[serde(skip)]
    erased: Option<Box<dyn Any + Send + Sync>>,
}

impl Replies {
    pub fn new<R: Send + Sync + 'static>(replies: Vec<R>) -> Self {
        Self { erased: Some(Box::new(replies)) }
    }

    pub fn into_vec<R: 'static>(self) -> Vec<R> {
        *self.erased.and_then(|any| any.downcast().ok()).expect("a group has one machine")
    }
}
