//! Lets a halted group go on with the replicas that are running, on an operator's word.
//!
//! Those replicas then stand for every voter. An election takes all their votes, so the one with
//! the newest log wins. Whatever none of them holds is lost.
//!
//! Each candidate goes by the voters that its own log names, and asks nobody else. So during or
//! after a replacement the newest log may not be the one that wins, which [`Upset`] foresees.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use kestrel_net::{CallError, Net};
use kestrel_protocol::{Role, call};
use openraft::raft::AppendEntriesRequest;
use serde::{Deserialize, Serialize};

use super::{Holding, Identify, Survivor};
use crate::{
    FolderState, Identity, Machine, Replica, forced,
    quorum::round::Roll,
    rejoin::BootId,
    types::{LogId, Vote, member_id},
    wire::server::stopped,
};

/// How often [`GroupSurvey::settled`] looks at a group that is not running.
const LOOKS: std::ops::RangeInclusive<usize> = 4..=8;
const LOOK_PAUSE: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Inspect;
call!(Inspect => Inspection, "/raft/Inspect", &[Role::Operator]);

/// What one running replica knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    pub in_touch: bool,
    pub vouches: bool,
    pub lost_data: bool,
    /// The last entry that it knows to be committed.
    pub committed: Option<Holding>,
    /// An entry that it once synced, and that its disk no longer has.
    pub missing: Option<Holding>,
    last: Option<LogId>,
    /// The voters' names: two sets while the membership changes.
    configs: Vec<BTreeSet<String>>,
    term: u64,
    boot: BootId,
    /// The group's time at its last applied entry.
    time_ms: u64,
    /// The survey asks for this with a call of its own.
    #[serde(skip)]
    identity: Option<Identity>,
}

impl Inspection {
    /// The end of its log, unless that holds nothing that a leader wrote.
    pub fn last(&self) -> Option<Holding> {
        self.last.filter(|last| last.index > 0).map(Holding::from)
    }

    fn has_voter(&self, name: &str) -> bool {
        self.configs.iter().any(|voters| voters.contains(name))
    }
}

/// Why going on might not elect the replica with the newest log.
#[derive(Debug, PartialEq, Eq)]
pub enum Upset<'a> {
    /// It is still joining, or has been replaced.
    NoVote,
    /// This replica's log is older, and names enough running voters that hold nothing newer.
    Rival(&'a str),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GoOn {
    present: Roll,
    term: u64,
}
call!(GoOn => (), "/raft/GoOn", &[Role::Operator]);

pub(crate) async fn inspect<M: Machine>(replica: &Replica<M>) -> Result<Inspection, CallError> {
    let (own, missing) = (replica.0.quorum.sender(), replica.0.quorum.missing());
    let in_touch = replica.0.status.borrow().in_touch;
    let time_ms = replica.applied().borrow().now_ms;
    let read = replica.0.raft.with_raft_state(move |state| {
        let members = state.membership_state.effective();
        let name = |id| members.get_node(id).map(|member| member.name.clone());
        let configs = members.get_joint_config().iter();
        Inspection {
            in_touch,
            vouches: own.vouches(),
            lost_data: own.lost_data,
            committed: state.local_committed().copied().map(Holding::from),
            missing: missing.map(Holding::from),
            last: state.log_ids.last().copied(),
            configs: configs.map(|ids| ids.iter().filter_map(name).collect()).collect(),
            term: state.vote_ref().leader_id.term,
            boot: own.boot,
            time_ms,
            identity: None,
        }
    });
    read.await.map_err(stopped)
}

pub(crate) async fn go_on<M: Machine>(replica: &Replica<M>, order: GoOn) -> Result<(), CallError> {
    let (raft, quorum) = (&replica.0.raft, &replica.0.quorum);
    if order.present.get(raft.node_id()) != Some(&quorum.sender().boot) {
        return Err(stopped("the replica has restarted since it was inspected"));
    }
    // An append is the one message whose term a replica takes even while it follows a leader.
    let vote = Vote::new_committed(order.term, 0);
    let raise =
        AppendEntriesRequest { vote, prev_log_id: None, entries: vec![], leader_commit: None };
    // If it is refused, the replica is past that term already.
    raft.append_entries(raise).await.map_err(stopped)?.ok();
    quorum.waive(order.present, order.term);
    tracing::warn!(term = order.term, "an operator lets the group go on with the running replicas");
    Ok(())
}

/// What each listed replica of one group says, if it answers.
pub struct GroupSurvey(pub Vec<(String, Option<Inspection>)>);

impl GroupSurvey {
    pub async fn take(net: &Net, role: Role) -> Self {
        let ask = async |name: String| {
            let peer = net.peer(&name);
            let answers = tokio::try_join!(peer.call(&Inspect, LIMIT), peer.call(&Identify, LIMIT));
            let join =
                |(it, folder): (_, FolderState)| Inspection { identity: folder.identity(), ..it };
            (name, answers.ok().map(join))
        };
        Self(join_all(net.topology().of_role(role).map(|node| ask(node.name.clone()))).await)
    }

    /// A survey to act on. At one look, an election or a stall of a second is like a halt, and a slow
    /// replica like a lost one. So while the group is not running, this looks again until the same
    /// replicas have answered twice. Looks are counted, so that a stall of this machine shortens nothing.
    pub async fn settled(net: &Net, role: Role) -> Self {
        let present = |it: &Self| Vec::from_iter(it.present().map(|(name, _)| name.to_owned()));
        let mut group = Self::take(net, role).await;
        for look in 2..=*LOOKS.end() {
            if group.is_running() {
                break;
            }
            tokio::time::sleep(LOOK_PAUSE).await;
            let before = std::mem::replace(&mut group, Self::take(net, role).await);
            if look >= *LOOKS.start() && present(&before) == present(&group) {
                break;
            }
        }
        group
    }

    pub fn present(&self) -> impl Iterator<Item = (&str, &Inspection)> {
        self.0.iter().filter_map(|(name, inspection)| Some((name.as_str(), inspection.as_ref()?)))
    }

    pub fn is_running(&self) -> bool {
        self.present().any(|(_, replica)| replica.in_touch)
    }

    /// The replicas of each identity. If there are several, they refuse each other's votes, and
    /// their logs cannot be compared.
    pub fn identities(&self) -> BTreeMap<Identity, Vec<&str>> {
        let known = self.present().filter_map(|(name, replica)| Some((replica.identity?, name)));
        known.into_group_map().into_iter().collect()
    }

    /// The replica with the newest log, and of several a voter. The group would go on from that log,
    /// unless there is an [`Upset`].
    pub fn newest(&self) -> Option<(&str, &Inspection)> {
        let holding = self.present().filter(|(_, replica)| replica.last().is_some());
        holding.max_by_key(|(name, replica)| (replica.last, replica.has_voter(name)))
    }

    pub fn survivor(&self) -> Option<Survivor> {
        let (_, best) = self.newest()?;
        Some(Survivor { holding: best.last()?, identity: best.identity, time_ms: best.time_ms })
    }

    pub fn upset(&self) -> Option<Upset<'_>> {
        let (name, best) = self.newest()?;
        if !best.has_voter(name) {
            return Some(Upset::NoVote);
        }
        // A replica that its own log retires may still stand, so it needs no vote to be a rival.
        let is_rival = |(_, older): &(&str, &Inspection)| {
            let mut voters = self.present().filter(|(voter, _)| older.has_voter(voter));
            older.last < best.last
                && self.has_majorities(older)
                && voters.all(|(_, voter)| voter.last <= older.last)
        };
        self.present().find(is_rival).map(|(name, _)| Upset::Rival(name))
    }

    /// The replicas whose logs end before a forced recovery that the newest has been through.
    pub fn older_than_a_recovery(&self) -> Vec<&str> {
        let newest = self.newest().and_then(|(_, best)| best.last);
        let is_before = |(_, replica): &(&str, &Inspection)| {
            let last = replica.last.filter(|last| last.index > 0);
            last.zip(newest).is_some_and(|(last, newest)| forced::lies_between(last, newest))
        };
        self.present().filter(is_before).map(|(name, _)| name).collect()
    }

    /// The voters and other listed replicas that do not answer.
    pub fn absent(&self) -> BTreeSet<&str> {
        let voters = self.newest().into_iter().flat_map(|(_, best)| best.configs.iter().flatten());
        let is_absent = |voter: &&str| self.present().all(|(name, _)| name != *voter);
        let listed = self.0.iter().map(|(name, _)| name);
        voters.chain(listed).map(String::as_str).filter(is_absent).collect()
    }

    /// The voters in the newest log that the topology lacks.
    pub fn unlisted_voters(&self) -> BTreeSet<&str> {
        let is_unlisted = |voter: &&str| self.0.iter().all(|(name, _)| name != voter);
        self.absent().into_iter().filter(is_unlisted).collect()
    }

    /// The running replicas that have no vote in the newest log.
    pub fn spares(&self) -> impl Iterator<Item = &str> {
        let names = self.present().map(|(name, _)| name);
        names.filter(|name| self.newest().is_some_and(|(_, best)| !best.has_voter(name)))
    }

    /// Whether a majority of the voters answers, without which Raft elects nobody.
    pub fn can_go_on(&self) -> bool {
        self.newest().is_some_and(|(_, best)| self.has_majorities(best))
    }

    /// Whether a majority answers of each set of voters that `candidate` knows.
    fn has_majorities(&self, candidate: &Inspection) -> bool {
        let has_majority = |voters: &BTreeSet<String>| {
            self.present().filter(|(name, _)| voters.contains(*name)).count() > voters.len() / 2
        };
        !candidate.configs.is_empty() && candidate.configs.iter().all(has_majority)
    }

    /// Gives up whatever the replicas that answered do not hold, in the recovery numbered `unix_s`.
    /// It can be repeated.
    pub async fn go_on(&self, net: &Net, unix_s: u64) -> Result<(), CallError> {
        // The absent may have won terms that nobody here knows of, and no log ID may be used twice.
        let term =
            forced::term(unix_s, self.present().map(|(_, replica)| replica.term).fold(0, u64::max));
        let present = self.present().map(|(name, replica)| (member_id(name), replica.boot));
        let order = GoOn { present: present.collect(), term };
        let tell = async |(name, _)| net.peer(name).call(&order, LIMIT).await;
        try_join_all(self.present().map(tell)).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::LeaderId;

    /// Each word is a replica: its letter, the end of its log, and its voters, as in `a5:abc+abd`.
    /// `b0:` is empty, and `c` does not answer.
    fn survey(replicas: &str) -> GroupSurvey {
        let inspect = |word: &str| {
            let (index, configs) = word.split_once(':')?;
            let last = LogId::new(LeaderId { term: 1, node_id: 1 }, index.parse().unwrap());
            let configs = configs.split_terminator('+');
            Some(Inspection {
                in_touch: false,
                vouches: false,
                lost_data: last.index == 0,
                committed: None,
                missing: None,
                last: Some(last).filter(|last| last.index > 0),
                configs: configs.map(|voters| voters.chars().map(String::from).collect()).collect(),
                term: 1,
                boot: BootId(0),
                time_ms: 0,
                identity: None,
            })
        };
        let words = replicas.split(' ').map(|word| word.split_at(1));
        GroupSurvey(words.map(|(name, rest)| (name.to_owned(), inspect(rest))).collect())
    }

    #[test]
    fn a_newcomer_or_a_retired_replica_is_not_taken_for_the_winner() {
        for replicas in ["a5:abc b0: c d9:abc", "a0: b0: c d9:abc", "a5:abc b0: c9:abd d"] {
            assert_eq!(survey(replicas).upset(), Some(Upset::NoVote), "{replicas}");
        }
    }

    #[test]
    fn an_older_log_that_its_own_voters_would_elect_is_a_rival() {
        for (replicas, rival) in [
            ("a5:abcef b0: c d9:abdef e0: f", "a"),
            ("a5:abc b0: c d9:abc+abd", "a"),
            ("a0: b0: c5:abc d9:abd", "c"),
            ("a5:a d9:d", "a"),
        ] {
            assert_eq!(survey(replicas).upset(), Some(Upset::Rival(rival)), "{replicas}");
        }
    }

    #[test]
    fn a_voter_wins_if_every_older_log_needs_the_vote_of_a_newer() {
        for replicas in [
            "a9:abc b0: c",
            "a9:abc b0: c d9:abc",
            "a9:abc b0: c d5:abc",
            "a9:abd b0: c5:abc d",
            "a9:abc+abd b5:abc c d",
        ] {
            let survey = survey(replicas);
            assert!(survey.can_go_on() && survey.upset().is_none(), "{replicas}");
        }
        assert_eq!(survey("a5:abc b c d9:abd").upset(), None);
    }

    #[test]
    fn a_silent_newcomer_may_hold_more_and_a_running_one_makes_no_majority() {
        assert_eq!(survey("a5:abc b0: d").absent(), ["c", "d"].into());
        assert!(!survey("a5:abc b c d5:abc").can_go_on());
    }
}
