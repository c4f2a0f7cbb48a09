//! Holds back votes and acknowledgements until they are a quorum under the old-disk rule.
//!
//! openraft counts plain majorities. It is only shown an answer from or to a recovering replica
//! once [`is_quorum`] holds, so every majority that it counts is also a quorum of ours.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::watch;

use crate::{
    rejoin::{Nonce, Standing, is_quorum},
    types::{LeaderId, LogId, MemberId, Membership, Vote},
};

/// One election or pre-vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    pub vote: Vote,
    pub pre_vote: bool,
}

struct Counts {
    me: MemberId,
    standing: Standing,
    /// The voters: two sets while the membership changes, and each needs its quorum.
    configs: Vec<BTreeSet<MemberId>>,
    round: Option<Round>,
    grants: BTreeMap<MemberId, Standing>,
    /// Each member's last synced entry, this replica's included.
    synced: BTreeMap<MemberId, (LogId, Standing)>,
    /// The last entry that a quorum is known to have synced.
    safe: Option<LogId>,
    /// Boots heard of since the last batch.
    rejoining: BTreeMap<MemberId, Nonce>,
}

impl Counts {
    fn has_quorum(&self, answer: impl Fn(&MemberId) -> Option<Standing>) -> bool {
        let in_config = |ids: &BTreeSet<_>| is_quorum(ids.len(), ids.iter().filter_map(&answer));
        !self.configs.is_empty() && self.configs.iter().all(in_config)
    }

    fn record_synced(&mut self, member: MemberId, last: LogId, standing: Standing) {
        self.synced.insert(member, (last, standing));
        let quorum_holds = |entry: &LogId| {
            self.has_quorum(|id| {
                let (last, standing) = self.synced.get(id)?;
                (last.leader_id == entry.leader_id && last >= entry).then_some(*standing)
            })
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
            round: None,
            grants: BTreeMap::new(),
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

    /// Notes a committed entry's nonces, which may let this replica rejoin.
    pub fn applied(&self, nonces: &[Nonce]) {
        if !nonces.is_empty() {
            self.0.send_modify(|counts| counts.standing = counts.standing.after_applying(nonces));
        }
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

    /// Starts counting a round, unless it has started.
    pub fn open_round(&self, round: Round) {
        self.0.send_modify(|counts| {
            if counts.round.replace(round) != Some(round) {
                counts.grants = BTreeMap::from([(counts.me, counts.standing)]);
            }
        });
    }

    /// Counts a granted vote and waits for the round's quorum. False if another round began.
    pub async fn granted(&self, round: Round, voter: MemberId, standing: Standing) -> bool {
        self.0.send_modify(|counts| {
            if counts.round == Some(round) {
                counts.grants.insert(voter, standing);
            }
        });
        let mut counts = self.0.subscribe();
        let over = counts.wait_for(|counts| {
            counts.round != Some(round) || counts.has_quorum(|id| counts.grants.get(id).copied())
        });
        over.await.is_ok_and(|counts| counts.round == Some(round))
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
