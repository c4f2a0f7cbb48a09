//! Keeps a replica from standing on a membership that is long past, or a history that was given up.
//!
//! A newcomer replays the group's log from its start. If it has a former member's name, it passes
//! through memberships in which it was a voter, or even the only one, and those would elect it.

use crate::{
    bootstrap::is_member,
    forced,
    types::{LogId, MemberId, Vote},
};

/// Whether a leader has told it of a commit beyond its `last` entry, which no operator has since
/// given up by forcing the group to go on.
pub fn lacks_a_commit(vote: Vote, last: Option<LogId>, committed: Option<LogId>) -> bool {
    let stands =
        |commit: LogId| !forced::lies_between(commit, LogId::new(vote.leader_id, commit.index));
    committed > last && committed.is_some_and(stands)
}

/// Whether its vote is from after a forced recovery that its log, which ends at `last`, has not been
/// through. A majority with such logs could otherwise elect one of its own in the new term. Only the
/// replicas that an operator told to go on may stand on them: that gave them a vote for nobody, and
/// the `waived_term`.
pub fn awaits_forced_history(vote: Vote, last: Option<LogId>, waived_term: Option<u64>) -> bool {
    let own_term = last.map(|last| last.leader_id.term).max(waived_term).unwrap_or(0);
    vote.leader_id.node_id != 0 && forced::leaps(own_term, vote.leader_id.term)
}

/// Whether its vote is for another member that has written nothing in its log. For a replica that
/// seems to be the only voter, this shows a later membership, and it outlasts a restart.
pub fn has_a_later_leader(me: MemberId, vote: Vote, last: Option<LogId>) -> bool {
    let ballot = vote.leader_id;
    ballot.node_id != me
        && is_member(ballot.node_id)
        && last.is_none_or(|last| last.leader_id < ballot)
}
