//! Holds back votes and acknowledgements until they are a quorum under the old-disk rule.
//!
//! openraft counts plain majorities. It is only shown an answer from or to a recovering replica
//! once [`is_quorum`] holds, so every majority that it counts is also a quorum of ours.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::watch;

use crate::{
    found::is_founding,
    rejoin::{Grant, Nonce, Standing, is_elected, is_quorum},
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
    standing: Standing,
    /// The voters: two sets while the membership changes, and each needs its quorum.
    configs: Vec<BTreeSet<MemberId>>,
    /// It has applied nothing that a leader wrote.
    founding: bool,
    /// The last election and the last pre-vote, whose requests may still be going out beside it.
    votes: [Votes; 2],
    /// Each member's last synced entry, this replica's included.
    synced: BTreeMap<MemberId, (LogId, Standing)>,
    /// The last entry that a quorum is known to have synced.
    safe: Option<LogId>,
    /// Boots heard of since the last batch.
    rejoining: BTreeMap<MemberId, Nonce>,
}

impl Counts {
    fn in_every_config(&self, holds: impl Fn(&BTreeSet<MemberId>) -> bool) -> bool {
        !self.configs.is_empty() && self.configs.iter().all(holds)
    }

    fn elects(&self, votes: &Votes) -> bool {
        self.in_every_config(|ids| {
            let grants = ids.iter().filter_map(|id| votes.grants.get(id).copied());
            is_elected(ids.len(), self.founding, grants)
        })
    }

    fn record_synced(&mut self, member: MemberId, last: LogId, standing: Standing) {
        self.synced.insert(member, (last, standing));
        let quorum_holds = |entry: &LogId| {
            let holder = |id: &MemberId| {
                let (last, standing) = self.synced.get(id)?;
                (last.leader_id == entry.leader_id && last >= entry).then_some(*standing)
            };
            self.in_every_config(|ids| is_quorum(ids.len(), ids.iter().filter_map(holder)))
        };
        let safe = self.synced.values().map(|(last, _)| *last).filter(quorum_holds).max();
        self.safe = self.safe.max(safe);
    }
}

/// This replica's standing, and the answers that it has had as candidate or leader.
#[derive(Clone)]
pub struct Tally(watch::Sender<Counts>);

impl Tally {
    pub fn new(me: MemberId, boot: Nonce) -> Self {
        Self(watch::Sender::new(Counts {
            me,
            standing: Standing::Recovering(boot),
            configs: Vec::new(),
            founding: false,
            votes: Default::default(),
            synced: BTreeMap::new(),
            safe: None,
            rejoining: BTreeMap::new(),
        }))
    }

    pub fn standing(&self) -> Standing {
        self.0.borrow().standing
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
            .is_some_and(|(_, standing)| *standing == Standing::Rejoined)
    }

    /// Notes how far this replica has applied, and that entry's nonces, which may let it rejoin.
    pub fn applied(&self, last: Option<LogId>, nonces: &[Nonce]) {
        self.0.send_if_modified(|counts| {
            counts.founding = is_founding(last);
            counts.standing = counts.standing.after_applying(nonces);
            !nonces.is_empty()
        });
    }

    /// The nonces for a leader's next batch.
    pub fn take_rejoining(&self) -> Vec<Nonce> {
        let mut nonces = Vec::new();
        self.0.send_if_modified(|counts| {
            nonces.extend(std::mem::take(&mut counts.rejoining).into_values());
            if let Standing::Recovering(own) = counts.standing {
                nonces.push(own);
            }
            false
        });
        nonces
    }

    /// Starts counting a round, unless it or a later one has started.
    pub fn open_round(&self, round: Round, empty: bool) {
        self.0.send_modify(|counts| {
            let own = Grant { standing: counts.standing, empty };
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
        self.0.send_modify(|counts| counts.record_synced(counts.me, last, counts.standing));
    }

    /// Counts a follower's acknowledgement of everything up to `last`.
    pub fn acknowledged(&self, follower: MemberId, last: LogId, standing: Standing) {
        self.0.send_modify(|counts| {
            counts.record_synced(follower, last, standing);
            if let Standing::Recovering(nonce) = standing {
                counts.rejoining.insert(follower, nonce);
            }
        });
    }

    /// Waits until `leader`'s Raft may count that acknowledgement.
    pub async fn may_count(&self, leader: LeaderId, last: LogId, standing: Standing) {
        // Raft never commits an earlier leader's entry by counting acknowledgements.
        let inherited = last.leader_id != leader;
        let mut counts = self.0.subscribe();
        let countable = counts.wait_for(|counts| {
            let both_rejoined = [standing, counts.standing] == [Standing::Rejoined; 2];
            inherited || both_rejoined || counts.safe >= Some(last)
        });
        // The sender is `self`, so the wait cannot fail.
        countable.await.ok();
    }
}
