//! Stops a replica that can tell that its group has lost committed entries.
//!
//! Under the rule in `rejoin` that takes more than f bad disks, or an operator's recovery. openraft
//! would not notice: it takes any entry at or below its commit index to be the one that it has.

use std::{cmp::Ordering, collections::VecDeque};

use kestrel_net::CallError;
use kestrel_node::{Alarm, Health};
use openraft::{EntryPayload, raft::AppendEntriesRequest};
use serde::{Deserialize, Serialize};

use crate::{
    Fatal, Machine, forced,
    order::Order,
    quorum::QuorumTracker,
    replica::Raft,
    store::disk::Checkpoint,
    types::{Entry, LeaderId, LogId, MemberId, Types},
};

const ALARM: &str = "history_lost";
/// A replica that has missed more changes of leader than this takes a copy unchecked.
const MAX_AUTHORS: usize = 128;
/// Beyond this, the oldest gaps are joined, which can only keep more disks from being overwritten.
const MAX_GAPS: usize = 16;

/// The first applied entry of each recent leader. It travels with the tables, so it tells who wrote
/// an entry that the Raft log has dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authors(VecDeque<LogId>);

impl Authors {
    pub fn applied(&mut self, entry: LogId) {
        if self.0.back().is_none_or(|first| first.leader_id != entry.leader_id) {
            self.0.push_back(entry);
            self.0.drain(..self.0.len().saturating_sub(MAX_AUTHORS));
        }
    }

    fn entry_at(&self, index: u64) -> Option<LogId> {
        let first = self.0.iter().rfind(|first| first.index <= index)?;
        Some(LogId::new(first.leader_id, index))
    }
}

/// An entry with commands, and the group's time at it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub entry: LogId,
    pub clock_ms: u64,
}

impl Write {
    pub fn of(entry: &Entry) -> Option<Self> {
        let EntryPayload::Normal(batch) = &entry.payload else { return None };
        let write = Self { entry: entry.log_id, clock_ms: batch.clock_ms };
        (!batch.commands.is_empty()).then_some(write)
    }
}

/// The forced starts in a history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recoveries {
    /// Each survivor's last entry, and the one that it jumped to.
    gaps: Vec<(Option<LogId>, LogId)>,
    /// Releases up to 0.5.0 overwrote these disks. It is no longer used, but the format is frozen.
    given_up: Vec<(MemberId, DiskState)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskState {
    write: Option<LogId>,
    order: Option<Order>,
}

impl Recoveries {
    pub fn add(&mut self, from: Option<LogId>, to: LogId) {
        self.gaps.push((from, to));
        if self.gaps.len() > MAX_GAPS {
            self.gaps[0].1 = self.gaps.remove(1).1;
        }
        self.given_up.clear();
    }

    /// The last entry of the history that the latest one went on from.
    pub fn last_left(&self) -> Option<LogId> {
        self.gaps.last()?.0
    }

    /// The entry that the latest one jumped to.
    pub fn last_reached(&self) -> Option<LogId> {
        Some(self.gaps.last()?.1)
    }

    /// Whether the history jumps over this entry.
    fn skip(&self, entry: LogId) -> bool {
        self.gaps.iter().any(|(from, to)| *from < Some(entry) && entry < *to)
    }
}

/// Whether no log can hold both. Along one log, the ballots never fall.
fn contradict(ours: LogId, theirs: LogId) -> bool {
    match theirs.index.cmp(&ours.index) {
        Ordering::Less => theirs.leader_id > ours.leader_id,
        Ordering::Equal => theirs != ours,
        Ordering::Greater => theirs.leader_id < ours.leader_id,
    }
}

/// Whether a recovery lies between `leader` and this replica's `ballot`. The operator has then given up
/// what only that leader committed, so it is no evidence against this replica.
pub fn was_given_up(leader: LeaderId, ballot: Option<LeaderId>) -> bool {
    ballot.is_some_and(|ballot| forced::leaps(leader.term, ballot.term))
}

/// An entry in `request` that rules out `committed`, for a replica that has voted for `ballot`.
fn in_append(
    committed: LogId,
    ballot: Option<LeaderId>,
    request: &AppendEntriesRequest<Types>,
) -> Option<LogId> {
    let (leader, ballot) = (request.vote.leader_id, ballot.max(Some(committed.leader_id)));
    if was_given_up(leader, ballot) {
        return None;
    }
    // A deposed leader may well hold entries that were never committed.
    let is_current = Some(leader) >= ballot;
    let held = request.entries.iter().map(|entry| entry.log_id).chain(request.prev_log_id);
    let mut claims = held.filter(|_| is_current).chain(request.leader_commit);
    claims.find(|theirs| contradict(committed, *theirs))
}

/// The same for a copy of another member's tables.
fn in_copy(committed: LogId, copy: &Checkpoint) -> Option<LogId> {
    let last = copy.applied?;
    let mut claims =
        copy.authors.entry_at(committed.index.min(last.index)).into_iter().chain([last]);
    claims.find(|theirs| contradict(committed, *theirs))
}

fn describe(entry: LogId) -> String {
    format!("entry {} of term {}", entry.index, entry.leader_id.term)
}

/// Raises the alarm for a group's only voter, whose disk lacks the entry `missing`.
pub fn only_copy_is_old(health: &Health, missing: LogId) -> Fatal {
    let missing = describe(missing);
    let alarm = Alarm::new(
        ALARM,
        format!(
            "This is the group's only replica, and its disk lacks {missing}, which it had synced."
        ),
    );
    health.raise(alarm.clone());
    Fatal::Alarm(alarm)
}

/// Checks what a leader sends against what this replica knows to be committed.
pub struct HistoryCheck<M: Machine> {
    pub raft: Raft<M>,
    pub quorum: QuorumTracker,
    pub health: Health,
}

impl<M: Machine> HistoryCheck<M> {
    pub fn append(&self, request: &AppendEntriesRequest<Types>) -> Result<(), CallError> {
        // The ballot is read second, so it is no older than the leader that told of the commit.
        self.check(|committed| in_append(committed, self.quorum.ballot(), request))
    }

    /// It must be called before Raft is given the copy. `write` is this disk's last entry with commands.
    pub fn copy(&self, copy: &Checkpoint, write: Option<LogId>) -> Result<(), CallError> {
        self.quorum.expect_copy(copy.applied);
        let applied = self.quorum.last_applied();
        let last = self.quorum.last_synced().max(applied);
        let mut held = [write, applied, last].into_iter().flatten();
        if let Some(lost) = held.find(|entry| copy.recoveries.skip(*entry)) {
            let lost = describe(lost);
            return Err(self.raise(format!(
                "This disk has {lost}, which a forced recovery left out when another disk took its place."
            )));
        }
        self.check(|committed| in_copy(committed, copy))
    }

    fn check(&self, find: impl FnOnce(LogId) -> Option<LogId>) -> Result<(), CallError> {
        let committed = self.raft.watch_commit_progress().get().max(self.quorum.last_applied());
        let Some((ours, theirs)) = committed.and_then(|ours| Some((ours, find(ours)?))) else {
            return Ok(());
        };
        let detail = format!(
            "This replica knows {} to be committed, but its group has gone on without it, to {}.",
            describe(ours),
            describe(theirs),
        );
        Err(self.raise(detail))
    }

    fn raise(&self, detail: String) -> CallError {
        self.health.raise(Alarm::new(ALARM, &detail));
        CallError::Unavailable(detail)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Vote;

    fn id(term: u64, index: u64) -> LogId {
        LogId::new(LeaderId { term, node_id: 1 }, index)
    }

    /// What a leader of `term` shows to a replica that voted in term 5 and knows 2.10 committed.
    fn shown(term: u64, entry: LogId, leader_commit: LogId) -> Option<LogId> {
        let request = AppendEntriesRequest {
            vote: Vote::new_committed(term, 1),
            prev_log_id: None,
            entries: vec![Entry { log_id: entry, payload: EntryPayload::Blank }],
            leader_commit: Some(leader_commit),
        };
        in_append(id(2, 10), Some(id(5, 0).leader_id), &request)
    }

    #[test]
    fn a_current_leaders_entries_and_any_leaders_commits_are_evidence() {
        for entry in [id(1, 9), id(2, 9), id(2, 10), id(2, 11), id(6, 11)] {
            assert_eq!(shown(6, entry, id(1, 1)), None);
        }
        for entry in [id(6, 9), id(6, 10), id(1, 10), id(1, 11)] {
            assert_eq!(shown(6, entry, id(1, 1)), Some(entry));
        }
        assert_eq!(shown(3, id(3, 10), id(1, 1)), None);
        assert_eq!(shown(3, id(3, 10), id(3, 9)), Some(id(3, 9)));
    }

    #[test]
    fn after_a_recovery_only_the_leader_that_slept_through_it_is_contradicted() {
        let heard = |own: LogId, commit: LogId| {
            let vote = Vote::new_committed(commit.leader_id.term, 1);
            let (prev_log_id, entries, leader_commit) = (None, Vec::new(), Some(commit));
            let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit };
            in_append(own, Some(own.leader_id), &request)
        };
        let (undone, recovered) = (id(1, 763), id(forced::term(1_800_000_000, 1), 59));
        assert_eq!(heard(recovered, undone), None, "a woken leader stops the recovered group");
        assert_eq!(heard(undone, recovered), Some(recovered));
    }

    #[test]
    fn no_number_of_recoveries_hides_what_the_first_left_out() {
        let mut all = Recoveries::default();
        for term in 1..100 {
            all.add(Some(id(term, 5)), id(term + 1, 0));
            assert!((1..=term).all(|term| all.skip(id(term, 6))));
            assert!(!all.skip(id(1, 5)) && !all.skip(id(term, 5)) && all.gaps.len() <= MAX_GAPS);
        }
    }

    #[test]
    fn a_copy_is_evidence_however_far_past_the_fork_it_is() {
        let mut copy = Checkpoint { applied: Some(id(4, 900)), ..Checkpoint::default() };
        [id(2, 5), id(2, 6), id(4, 8)].into_iter().for_each(|entry| copy.authors.applied(entry));
        for committed in [id(1, 4), id(2, 7), id(4, 8), id(4, 901), id(5, 901)] {
            assert_eq!(in_copy(committed, &copy), None);
        }
        assert_eq!(in_copy(id(2, 10), &copy), Some(id(4, 10)));
        assert_eq!(in_copy(id(3, 901), &copy), Some(id(4, 900)));
    }
}
