//! Lists and replaces the members of a running group. The leader serves both.

use std::{collections::BTreeSet, time::Duration};

use kestrel_net::{CallError, Net};
use kestrel_protocol::{Role, call};
use openraft::{ChangeMembers, Precondition, RaftMetrics, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{
    Machine, Replica,
    queue::Priority,
    replica::Raft,
    types::{LogId, Member, MemberId, StoredMembership, Types, member_id},
};

/// How long one step waits for the newcomer's acknowledgement.
const ACKNOWLEDGE_LIMIT: Duration = Duration::from_secs(5);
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replacing {
    /// The leader's topology does not list the new node yet.
    Unlisted,
    /// The new member gets entries, but has no vote until it has caught up.
    CatchingUp,
    Done,
    /// The leader is finishing a change of members.
    Changing,
    /// Another command is bringing in this newcomer, and a group takes one at a time.
    Behind(String),
}

pub(crate) async fn list<M: Machine>(replica: &Replica<M>) -> Result<Vec<MemberState>, CallError> {
    replica.0.proposer.lead(Vec::new(), Priority::Urgent).await?;
    let raft = replica.0.raft.metrics().borrow_watched().clone();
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
pub(crate) type Newcomer = Mutex<Option<(String, Instant)>>;

pub(crate) async fn replace<M: Machine>(
    replica: &Replica<M>,
    net: &Net,
    role: Role,
    Replace { old, new }: Replace,
) -> Result<Replacing, CallError> {
    let raft = &replica.0.raft;
    let fresh = replica.0.proposer.lead(Vec::new(), Priority::Urgent).await?.entry;
    let members = raft.metrics().borrow_watched().membership_config.clone();
    if !is_settled(&raft.metrics().borrow_watched()) {
        return Ok(Replacing::Changing);
    }
    let mut voters: BTreeSet<_> = members.voter_ids().collect();
    let find = |name: &str| members.nodes().find(|(_, member)| member.name == name).map(|it| *it.0);
    let votes = |name: &str| find(name).is_some_and(|id| voters.contains(&id));
    let is_listed = |name: &str| net.topology().node(name).is_some_and(|node| node.role == role);
    let invalid = |problem: String| Err(CallError::Invalid(problem));
    match (votes(&old), votes(&new)) {
        (false, true) if find(&old).is_none() && is_listed(&old) => return Ok(Replacing::Done),
        (false, _) => return invalid(format!("{old} is not a voting member of the {role} group")),
        (true, true) => return invalid(format!("{new} is a member already")),
        // Not invalid: a new topology may still be on its way to this host.
        (true, false) if !is_listed(&new) => return Ok(Replacing::Unlisted),
        (true, false) => {}
    }
    let id = member_id(&new);
    if let Some(twin) = members.get_node(&id).filter(|member| member.name != new) {
        return invalid(format!("{new} and {} hash alike; pick another name", twin.name));
    }
    {
        let mut newcomer = replica.0.newcomer.lock();
        let is_awaited = |(name, asked): &&(String, Instant)| {
            *name != new && !votes(name) && asked.elapsed() < ABANDONED_AFTER
        };
        if let Some((other, _)) = newcomer.as_ref().filter(is_awaited) {
            return Ok(Replacing::Behind(other.clone()));
        }
        *newcomer = Some((new.clone(), Instant::now()));
    }
    if find(&new).is_none() {
        // A newcomer whose replacement was abandoned makes way.
        let abandoned = members.nodes().map(|(id, _)| *id).filter(|id| !voters.contains(id));
        let add = ChangeMembers::Batch(vec![
            ChangeMembers::RemoveNodes(abandoned.collect()),
            ChangeMembers::AddNodes([(id, Member { name: new })].into()),
        ]);
        return change(raft, &members, add).await.map(|()| Replacing::CatchingUp);
    }
    if !has_caught_up(replica, id, fresh).await {
        return Ok(Replacing::CatchingUp);
    }
    voters.remove(&member_id(&old));
    voters.insert(id);
    change(raft, &members, ChangeMembers::ReplaceAllVoters(voters)).await.map(|()| Replacing::Done)
}

/// Whether no change of members is under way.
fn is_settled(raft: &RaftMetrics<Types>) -> bool {
    raft.membership_config == raft.committed_membership_config
        && raft.membership_config.get_joint_config().len() == 1
}

/// Whether a process that has rejoined acknowledges the `fresh` entry. Earlier answers say nothing
/// of whether it still runs, or still has its disk.
async fn has_caught_up<M: Machine>(replica: &Replica<M>, id: MemberId, fresh: LogId) -> bool {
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
/// would otherwise need a majority of both the old voters and the new, for good.
pub(crate) async fn finish_changes<M: Machine>(replica: &Replica<M>) -> ! {
    let (raft, mut seen) = (&replica.0.raft, None);
    loop {
        sleep(FINISH_AFTER).await;
        let members = raft.metrics().borrow_watched().committed_membership_config.clone();
        let has_lasted = std::mem::replace(&mut seen, *members.log_id()) == seen;
        if let [_, new] = &members.get_joint_config()[..]
            && has_lasted
            && replica.0.status.borrow().leading
        {
            // If it fails, this leader or the next tries again.
            change(raft, &members, ChangeMembers::ReplaceAllVoters(new.clone())).await.ok();
        }
    }
}
