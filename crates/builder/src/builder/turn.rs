//! Whose turn it is. Builders hold no election: each waits one stagger for every builder ranked
//! ahead of it, and then takes any step that is still not done.
//!
//! Rank counts round the ring of builders from the lead, which is the one that wrote the end of the
//! hold list. So a builder's death costs one stagger once, not once a block. A lead that is
//! [found dead or slow](super::lead) does not count, so the first standby then waits for nothing. The
//! same goes for one that [keeps edits waiting](super::old_notices). Nor, after a while, do the standbys that leave such a lead in place.

use std::collections::BTreeMap;

use kestrel_chain::Chain;
use kestrel_protocol::notices::Waiting;
use kestrel_protocol::{BlockHash, NodeTag};

use super::Request;
use super::holds::Holds;
use super::lead::LeadWatch;
use super::old_notices::NoticeWatch;
use super::provers::Provers;

/// Longer than a healthy builder needs for a step, once a standby has done the same work.
const STAGGER_MS: u64 = 300;
/// Between distant sites it is this many round trips instead.
const ROUND_TRIPS: u64 = 5;
/// Harrowgate takes longer to commit a block with many legs, and a copy would double that work.
const LEGS_PER_COMMIT_MS: usize = 50;

/// A step that some builder must take.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Task {
    /// Extending the hold list, in this epoch and from this length.
    Extend(u64, u64),
    Commit(BlockHash),
}

pub struct Turn {
    name: String,
    /// In order of name, and including this builder, which is at `place`.
    ring: Vec<(NodeTag, String)>,
    place: usize,
    /// `None` while this builder is barred.
    rank: Option<u64>,
    lead: LeadWatch,
    notices: NoticeWatch,
    holds_lead: bool,
    is_draining: bool,
    stagger_ms: u64,
    /// What the stagger of a commit has on top.
    commit_ms: u64,
    now_ms: u64,
    /// When each task was first found undone: those asked about in this step, and in the last.
    undone: BTreeMap<Task, u64>,
    undone_before: BTreeMap<Task, u64>,
}

impl Turn {
    pub fn new(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            ring: vec![(NodeTag::of(name), name.to_owned())],
            place: 0,
            rank: None,
            lead: LeadWatch::new(),
            notices: NoticeWatch::default(),
            holds_lead: false,
            is_draining: false,
            stagger_ms: STAGGER_MS,
            commit_ms: 0,
            now_ms: 0,
            undone: BTreeMap::new(),
            undone_before: BTreeMap::new(),
        }
    }

    pub fn set_builders(&mut self, builders: &[String]) {
        let mut names: Vec<_> = builders.iter().chain([&self.name]).collect();
        names.sort();
        names.dedup();
        self.place = names.partition_point(|name| **name < self.name);
        self.ring = names.into_iter().map(|name| (NodeTag::of(name), name.clone())).collect();
    }

    /// Starts a step. A task that the last step did not ask about is done.
    pub fn update(
        &mut self,
        now_ms: u64,
        chain: &Chain,
        holds: &Holds,
        provers: &Provers,
        out: &mut Vec<Request>,
    ) {
        self.undone_before = std::mem::take(&mut self.undone);
        self.now_ms = now_ms;
        let round_trip_ms = provers.round_trip_ms();
        self.stagger_ms = STAGGER_MS.max(ROUND_TRIPS * round_trip_ms);
        let legs = chain.branch().first().map_or(0, |next| next.block.legs.len());
        self.commit_ms = (legs / LEGS_PER_COMMIT_MS) as u64;
        let lead = if holds.wrote_the_end(chain) {
            self.place
        } else {
            self.ring.iter().position(|(tag, _)| Some(*tag) == chain.ledger().lead).unwrap_or(0)
        };
        // One that cannot reach the provers would name ends as if they were down, so it goes last.
        let count = self.ring.len();
        let in_ring = (self.place + count - lead) % count;
        let ahead = in_ring + count * usize::from(provers.are_out_of_reach());
        let watched = (lead != self.place && !holds.is_barred()).then_some(&*self.ring[lead].1);
        let is_lead_slow = self.lead.is_slow(now_ms, watched, round_trip_ms)
            | self.notices.is_slow(now_ms, watched.map(|_| lead));
        self.lead.ping(now_ms, ahead as u64, out);
        // A standby shows that it has taken over only when there is something to add to the list.
        let patience_ms = chain.params().block_interval_ms + self.stagger_ms;
        let passed = u64::from(is_lead_slow) + self.lead.slow_for_ms() / patience_ms;
        let rank = ahead as u64 - passed.min(in_ring as u64);
        self.rank = (!holds.is_barred()).then_some(rank + u64::from(self.is_draining));
        self.holds_lead = lead == self.place;
    }

    pub fn drain(&mut self) {
        self.is_draining = true;
    }

    pub fn holds_lead(&self) -> bool {
        self.holds_lead
    }

    pub fn on_notices(&mut self, waiting: Waiting) {
        self.notices.note(waiting.longest_ms);
    }

    pub fn on_draining(&mut self, now_ms: u64, builder: &str) {
        self.lead.on_draining(now_ms, builder);
    }

    pub fn on_ping(&mut self, now_ms: u64, builder: &str, is_answered: bool) {
        self.lead.on_reply(now_ms, builder, is_answered);
    }

    /// Notes that `task` is undone, and says whether this builder should do it.
    pub fn is_due(&mut self, task: Task) -> bool {
        let since_ms = self.undone_before.get(&task).copied().unwrap_or(self.now_ms);
        self.undone.insert(task, since_ms);
        let each_ms = match task {
            Task::Extend(..) => self.stagger_ms,
            Task::Commit(_) => self.stagger_ms + self.commit_ms,
        };
        self.rank.is_some_and(|rank| self.now_ms >= since_ms + rank * each_ms)
    }

    pub fn rank(&self) -> Option<u64> {
        self.rank
    }

    pub fn is_lead(&self) -> bool {
        self.rank == Some(0)
    }
}
