//! Lists and replaces the members of a running group. The leader serves both.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use kestrel_net::{CallError, Net};
use kestrel_protocol::{Role, call};
use openraft::{ChangeMembers, Precondition, RaftMetrics};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{
    Machine, Replica,
    elect::resign,
    queue::Priority,
    replica::{Raft, metrics_of},
    types::{LeaderId, LogId, Member, MemberId, StoredMembership, Types, member_id},
};

/// How long one step waits for the newcomer's acknowledgement.
const ACKNOWLEDGE_LIMIT: Duration = Duration::from_secs(5);
/// A voter that is silent for this long holds no change up.
const LISTS_LIMIT: Duration = Duration::from_secs(2);
/// A replacement is abandoned once its command has not asked for this long, which outlasts a step.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);
/// A joint membership that lasts this long has lost its caller.
const FINISH_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMembers;
call!(ListMembers => Vec<MemberState>, "/raft/ListMembers", &[Role::Operator]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    pub name: String,
    pub leader: bool,
    /// False for a new member that is still catching up.
    pub voter: bool,
    /// Whether it had rejoined when it last answered.
    pub rejoined: bool,
    /// How many entries it has yet to acknowledge, if it has acknowledged any.
    pub behind: Option<u64>,
}

/// Takes the next step in putting `new` in the place of `old`. Repeat it until it is done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replace {
    pub old: String,
    pub new: String,
}
call!(Replace => Replacing, "/raft/Replace", &[Role::Operator]);

/// Whether a voter's topology has this node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Lists {
    pub name: String,
}
call!(Lists => bool, "/raft/Lists", &[Role::Log, Role::Ledger]);

/// How far a change of members has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replacing {
    /// A running voter's topology does not list the new node yet.
    Unlisted,
    /// The new member gets entries, but has no vote until it has caught up.
    CatchingUp,
    Done,
    /// The leader is finishing a change of members.
    Changing,
    /// Another command is bringing in this newcomer, and a group takes one at a time.
    Behind(String),
    /// The newcomer votes, but these voters have not acknowledged that.
    Unheard(Vec<String>),
    /// The voters that would be left have no majority until some of these have caught up.
    TooFew(Vec<String>),
}

pub(crate) async fn list<M: Machine>(replica: &Replica<M>) -> Result<Vec<MemberState>, CallError> {
    replica.0.proposer.lead(Vec::new(), Priority::Urgent).await?;
    let raft = metrics_of(&replica.0.raft);
    let voters: BTreeSet<_> = raft.membership_config.voter_ids().collect();
    let state = |(id, member): (_, &Member)| {
        let matched = raft.replication.as_ref().and_then(|matched| *matched.get(id)?);
        MemberState {
            name: member.name.clone(),
            leader: *id == raft.id,
            voter: voters.contains(id),
            rejoined: replica.0.quorum.has_rejoined(*id),
            behind: raft
                .last_log_index
                .zip(matched)
                .map(|(last, id)| last.saturating_sub(id.index)),
        }
    };
    let mut members: Vec<_> = raft.membership_config.nodes().map(state).collect();
    members.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(members)
}

/// The newcomer that an operator is bringing in, and when the leader was last asked about it.
pub(crate) struct Newcomer {
    name: String,
    asked: Instant,
    leader: LeaderId,
}

pub(crate) async fn replace<M: Machine>(
    replica: &Replica<M>,
    net: &Net,
    role: Role,
    Replace { old, new }: Replace,
) -> Result<Replacing, CallError> {
    let Some(step) = Step::begin(replica, net, role).await? else { return Ok(Replacing::Changing) };
    let invalid = |problem: String| Err(CallError::Invalid(problem));
    match (step.votes(&old), step.votes(&new)) {
        (false, true) if !step.is_member(&old) && step.is_listed(&old) => {
            return Ok(Replacing::Done);
        }
        (false, _) => return invalid(format!("{old} is not a voting member of the {role} group")),
        (true, true) => return invalid(format!("{new} is a member already")),
        (true, false) => {}
    }
    if let Some(waiting) = step.bring_in(&new, Some(&old)).await? {
        return Ok(waiting);
    }
    if step.hands_over_as(&old).await {
        return Ok(Replacing::Changing);
    }
    let staying = step.members.voter_ids().filter(|id| *id != member_id(&old));
    let voters = staying.chain([member_id(&new)]).collect();
    step.change(ChangeMembers::ReplaceAllVoters(voters)).await.map(|()| Replacing::Done)
}

/// What a leader knows at the start of one step of a change.
pub(super) struct Step<'a, M: Machine> {
    pub replica: &'a Replica<M>,
    net: &'a Net,
    role: Role,
    pub members: Arc<StoredMembership>,
    /// An entry that it has just committed.
    pub fresh: LogId,
}

impl<'a, M: Machine> Step<'a, M> {
    /// `None` while a change of members is under way.
    pub async fn begin(
        replica: &'a Replica<M>,
        net: &'a Net,
        role: Role,
    ) -> Result<Option<Self>, CallError> {
        let fresh = replica.0.proposer.lead(Vec::new(), Priority::Urgent).await?.entry;
        let now = metrics_of(&replica.0.raft);
        let members = now.membership_config.clone();
        let is_current = members.log_id().is_none_or(|changed| changed < fresh);
        Ok((is_settled(&now) && is_current).then_some(Self { replica, net, role, members, fresh }))
    }

    pub fn is_member(&self, name: &str) -> bool {
        self.members.get_node(&member_id(name)).is_some_and(|member| member.name == name)
    }

    pub fn votes(&self, name: &str) -> bool {
        self.is_member(name) && self.members.voter_ids().any(|id| id == member_id(name))
    }

    pub fn is_listed(&self, name: &str) -> bool {
        self.net.topology().node(name).is_some_and(|node| node.role == self.role)
    }

    /// Has a newcomer sent the group's entries. `None` once it has caught up, and may get a vote.
    pub async fn bring_in(
        &self,
        new: &str,
        leaving: Option<&str>,
    ) -> Result<Option<Replacing>, CallError> {
        if !self.is_listed(new) {
            // Not invalid: a new topology may still be on its way to this host.
            return Ok(Some(Replacing::Unlisted));
        }
        let id = member_id(new);
        if let Some(twin) = self.members.get_node(&id).filter(|member| member.name != new) {
            let problem = format!("{new} and {} hash alike; pick another name", twin.name);
            return Err(CallError::Invalid(problem));
        }
        if let Some(other) = self.take_turn(new) {
            return Ok(Some(Replacing::Behind(other)));
        }
        if !self.is_member(new) {
            // A newcomer whose command was abandoned makes way.
            let add = ChangeMembers::Batch(vec![
                ChangeMembers::RemoveNodes(joining(&self.members).map(member_id).collect()),
                ChangeMembers::AddNodes([(id, Member { name: new.to_owned() })].into()),
            ]);
            return self.change(add).await.map(|()| Some(Replacing::CatchingUp));
        }
        if !has_caught_up(self.replica, id, self.fresh).await {
            return Ok(Some(Replacing::CatchingUp));
        }
        Ok(self.is_shut_out(new, leaving).await.then_some(Replacing::Unlisted))
    }

    /// Whether a voter that stays says that it does not list `new`. Those two could elect nobody.
    async fn is_shut_out(&self, new: &str, leaving: Option<&str>) -> bool {
        let mut asks = Vec::new();
        for (_, Member { name }) in self.members.nodes() {
            if self.votes(name) && Some(name.as_str()) != leaving && name != self.net.name() {
                let (peer, question) = (self.net.peer(name), Lists { name: new.into() });
                asks.push(async move { peer.call(&question, LISTS_LIMIT).await });
            }
        }
        join_all(asks).await.contains(&Ok(false))
    }

    /// Makes `new` the awaited newcomer, or returns the one whose turn it still is.
    fn take_turn(&self, new: &str) -> Option<String> {
        let (mut newcomer, leader) = (self.replica.0.newcomer.lock(), self.fresh.leader_id);
        let asked_now = |name: &str| Newcomer { name: name.into(), asked: Instant::now(), leader };
        // The last leader may have been asked a moment ago.
        if newcomer.as_ref().is_none_or(|it| it.leader != leader) {
            *newcomer = joining(&self.members).next().map(asked_now);
        }
        let is_awaited = |it: &&Newcomer| {
            it.name != new && !self.votes(&it.name) && it.asked.elapsed() < ABANDONED_AFTER
        };
        if let Some(other) = newcomer.as_ref().filter(is_awaited) {
            return Some(other.name.clone());
        }
        *newcomer = Some(asked_now(new));
        None
    }

    /// If this leader is the one that is `leaving`, it leaves the change to a successor. Retiring itself
    /// would stop the group until the others had missed it.
    pub async fn hands_over_as(&self, leaving: &str) -> bool {
        leaving == self.net.name() && resign::hand_over(self.replica, None).await
    }

    pub async fn change(&self, to: ChangeMembers<MemberId, Member>) -> Result<(), CallError> {
        change(&self.replica.0.raft, &self.members, to).await
    }
}

/// The members that have no vote.
fn joining(members: &StoredMembership) -> impl Iterator<Item = &str> {
    let others = members.nodes().filter(|(id, _)| members.voter_ids().all(|voter| voter != **id));
    others.map(|(_, member)| member.name.as_str())
}

/// Whether no change of members is under way.
fn is_settled(raft: &RaftMetrics<Types>) -> bool {
    raft.membership_config == raft.committed_membership_config
        && raft.membership_config.get_joint_config().len() == 1
}

/// Whether a process that has rejoined acknowledges the `fresh` entry. Earlier answers say nothing
/// of whether it still runs, or still has its disk.
pub(super) async fn has_caught_up<M: Machine>(
    replica: &Replica<M>,
    id: MemberId,
    fresh: LogId,
) -> bool {
    let has_rejoined = || replica.0.quorum.has_rejoined(id);
    let has_it = |raft: &RaftMetrics<Types>| {
        raft.replication.as_ref().and_then(|matched| *matched.get(&id)?) >= Some(fresh)
    };
    let wait = replica.0.raft.wait(Some(ACKNOWLEDGE_LIMIT));
    has_rejoined() && wait.metrics(has_it, "the newcomer").await.is_ok() && has_rejoined()
}

/// Fails if the membership is no longer the one that the change was worked out `from`.
async fn change<M: Machine>(
    raft: &Raft<M>,
    from: &StoredMembership,
    change: ChangeMembers<MemberId, Member>,
) -> Result<(), CallError> {
    let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *from.log_id() };
    let changed = raft.change_membership_if(change, false, [unchanged]).await;
    changed.map(drop).map_err(|error| CallError::InDoubt(error.to_string()))
}

/// Takes the second step of a change whose caller or leader has gone after the first. The group
/// would otherwise need a majority of both the old voters and the new, for good. It also drops a
/// newcomer that has left the topology, which no command can name any more.
pub(crate) async fn finish_changes<M: Machine>(replica: &Replica<M>, net: &Net) -> ! {
    let (raft, mut seen) = (&replica.0.raft, None);
    loop {
        sleep(FINISH_AFTER).await;
        let members = metrics_of(raft).committed_membership_config;
        let has_lasted = std::mem::replace(&mut seen, *members.log_id()) == seen;
        let unlisted = joining(&members).find(|name| net.topology().node(name).is_none());
        let step = match (&members.get_joint_config()[..], unlisted) {
            ([_, new], _) => ChangeMembers::ReplaceAllVoters(new.clone()),
            (_, Some(name)) => ChangeMembers::RemoveNodes([member_id(name)].into()),
            _ => continue,
        };
        if has_lasted && replica.0.status.borrow().leading {
            // If it fails, this leader or the next tries again.
            change(raft, &members, step).await.ok();
        }
    }
}
