//! Holds back votes and acknowledgements until they are a quorum under the old-disk rule.
//!
//! openraft counts plain majorities. It is only shown an answer from or to a recovering replica
//! once [`is_quorum`] holds, so every majority that it counts is also a quorum of ours.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::watch;

use crate::{
    bootstrap::is_bootstrapping,
    rejoin::{BootId, Grant, RecoveryState, is_elected, is_quorum},
    types::{LeaderId, LogId, MemberId, Membership},
};

/// One election or pre-vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    pub ballot: LeaderId,
    pub pre_vote: bool,
}

#[derive(Default)]
struct Votes {
    ballot: Option<LeaderId>,
    grants: BTreeMap<MemberId, Grant>,
}

struct Counts {
    me: MemberId,
    recovery: RecoveryState,
    /// The voters: two sets while the membership changes, and each needs its quorum.
    configs: Vec<BTreeSet<MemberId>>,
    /// It has applied nothing that a leader wrote.
    bootstrapping: bool,
    /// The last election and the last pre-vote, whose requests may still be going out beside it.
    votes: [Votes; 2],
    /// Each member's last synced entry, this replica's included.
    synced: BTreeMap<MemberId, (LogId, RecoveryState)>,
    /// The last entry that a quorum is known to have synced.
    safe: Option<LogId>,
    /// Boots heard of since the last batch.
    rejoining: BTreeMap<MemberId, BootId>,
}

impl Counts {
    fn in_every_config(&self, holds: impl Fn(&BTreeSet<MemberId>) -> bool) -> bool {
        !self.configs.is_empty() && self.configs.iter().all(holds)
    }

    fn elects(&self, votes: &Votes) -> bool {
        self.in_every_config(|ids| {
            let grants = ids.iter().filter_map(|id| votes.grants.get(id).copied());
            is_elected(ids.len(), self.bootstrapping, grants)
        })
    }

    fn record_synced(&mut self, member: MemberId, last: LogId, recovery: RecoveryState) {
        self.synced.insert(member, (last, recovery));
        let quorum_holds = |entry: &LogId| {
            let holder = |id: &MemberId| {
                let (last, recovery) = self.synced.get(id)?;
                (last.leader_id == entry.leader_id && last >= entry).then_some(*recovery)
            };
            self.in_every_config(|ids| is_quorum(ids.len(), ids.iter().filter_map(holder)))
        };
        let safe = self.synced.values().map(|(last, _)| *last).filter(quorum_holds).max();
        self.safe = self.safe.max(safe);
    }
}

/// This replica's recovery state, and the answers that it has had as candidate or leader.
#[derive(Clone)]
pub struct QuorumTracker(watch::Sender<Counts>);

impl QuorumTracker {
    pub fn new(me: MemberId, boot: BootId) -> Self {
        Self(watch::Sender::new(Counts {
            me,
            recovery: RecoveryState::Recovering(boot),
            configs: Vec::new(),
            bootstrapping: false,
            votes: Default::default(),
            synced: BTreeMap::new(),
            safe: None,
            rejoining: BTreeMap::new(),
        }))
    }

    pub fn recovery(&self) -> RecoveryState {
        self.0.borrow().recovery
    }

    pub fn set_membership(&self, membership: &Membership) {
        if self.0.borrow().configs != *membership.get_joint_config() {
            self.0.send_modify(|counts| counts.configs.clone_from(membership.get_joint_config()));
        }
    }

    /// Whether `member` had rejoined when it last acknowledged an entry.
    pub fn has_rejoined(&self, member: MemberId) -> bool {
        self.0
            .borrow()
            .synced
            .get(&member)
            .is_some_and(|(_, recovery)| *recovery == RecoveryState::Rejoined)
    }

    /// Notes how far this replica has applied, and that entry's boot IDs, which may let it rejoin.
    pub fn applied(&self, last: Option<LogId>, boot_ids: &[BootId]) {
        self.0.send_if_modified(|counts| {
            counts.bootstrapping = is_bootstrapping(last);
            counts.recovery = counts.recovery.after_applying(boot_ids);
            !boot_ids.is_empty()
        });
    }

    /// The boot IDs for a leader's next batch.
    pub fn take_rejoining(&self) -> Vec<BootId> {
        let mut boot_ids = Vec::new();
        self.0.send_if_modified(|counts| {
            boot_ids.extend(std::mem::take(&mut counts.rejoining).into_values());
            if let RecoveryState::Recovering(own) = counts.recovery {
                boot_ids.push(own);
            }
            false
        });
        boot_ids
    }

    /// Starts counting a round, unless it or a later one has started.
    pub fn open_round(&self, round: Round, empty: bool) {
        self.0.send_modify(|counts| {
            let own = Grant { recovery: counts.recovery, empty };
            let votes = &mut counts.votes[usize::from(round.pre_vote)];
            if votes.ballot < Some(round.ballot) {
                *votes = Votes { ballot: Some(round.ballot), grants: BTreeMap::new() };
            }
            // A pre-vote may be repeated long after, when this replica has rejoined.
            if votes.ballot == Some(round.ballot) {
                votes.grants.insert(counts.me, own);
            }
        });
    }

    /// Counts a granted vote and waits for the round's quorum. False if a later round began.
    pub async fn granted(&self, round: Round, voter: MemberId, grant: Grant) -> bool {
        let kind = usize::from(round.pre_vote);
        let is_open = |counts: &Counts| counts.votes[kind].ballot == Some(round.ballot);
        self.0.send_modify(|counts| {
            if is_open(counts) {
                counts.votes[kind].grants.insert(voter, grant);
            }
        });
        let mut counts = self.0.subscribe();
        let over = counts.wait_for(|counts| !is_open(counts) || counts.elects(&counts.votes[kind]));
        over.await.is_ok_and(|counts| is_open(&counts))
    }

    /// Counts this replica's own sync.
    pub fn synced_locally(&self, last: LogId) {
        self.0.send_modify(|counts| counts.record_synced(counts.me, last, counts.recovery));
    }

    /// Counts a follower's acknowledgement of everything up to `last`.
    pub fn acknowledged(&self, follower: MemberId, last: LogId, recovery: RecoveryState) {
        self.0.send_modify(|counts| {
            counts.record_synced(follower, last, recovery);
            if let RecoveryState::Recovering(boot_id) = recovery {
                counts.rejoining.insert(follower, boot_id);
            }
        });
    }

    /// Waits until `leader`'s Raft may count that acknowledgement.
    pub async fn may_count(&self, leader: LeaderId, last: LogId, recovery: RecoveryState) {
        // Raft never commits an earlier leader's entry by counting acknowledgements.
        let inherited = last.leader_id != leader;
        let mut counts = self.0.subscribe();
        let countable = counts.wait_for(|counts| {
            let both_rejoined = [recovery, counts.recovery] == [RecoveryState::Rejoined; 2];
            inherited || both_rejoined || counts.safe >= Some(last)
        });
        // The sender is `self`, so the wait cannot fail.
        countable.await.ok();
    }
}
