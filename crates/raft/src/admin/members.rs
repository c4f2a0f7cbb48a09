//! Lists and replaces the members of a running group. The leader serves both.

use std::collections::BTreeSet;

use kestrel_net::{CallError, Net};
use kestrel_protocol::{Role, call};
use openraft::{
    ChangeMembers,
    async_runtime::WatchReceiver,
    errors::{ClientWriteError, RaftError},
};
use serde::{Deserialize, Serialize};

use crate::{
    Machine, Replica,
    queue::Priority,
    types::{Member, Types, member_id},
};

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replacing {
    /// The leader's topology does not list the new node yet.
    Unlisted,
    /// The new member gets entries, but has no vote until it has caught up.
    CatchingUp,
    Done,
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

pub(crate) async fn replace<M: Machine>(
    replica: &Replica<M>,
    net: &Net,
    role: Role,
    Replace { old, new }: Replace,
) -> Result<Replacing, CallError> {
    let members = list(replica).await?;
    let find = |name: &str| members.iter().find(|member| member.name == name);
    let joint =
        replica.0.raft.metrics().borrow_watched().membership_config.get_joint_config().len() > 1;
    let invalid = |problem: String| Err(CallError::Invalid(problem));
    match (find(&old), find(&new)) {
        (None, Some(new)) if new.voter => return Ok(Replacing::Done),
        (None | Some(MemberState { voter: false, .. }), _) => {
            return invalid(format!("{old} is not a voting member of the {role} group"));
        }
        (Some(_), Some(member)) if member.voter && !joint => {
            return invalid(format!("{new} is a member already"));
        }
        (Some(_), Some(member)) if !member.rejoined => return Ok(Replacing::CatchingUp),
        (Some(_), Some(_)) => {}
        (Some(_), None) => {
            if net.topology().node(&new).is_none_or(|node| node.role != role) {
                // Not invalid: a new topology may still be on its way to this host.
                return Ok(Replacing::Unlisted);
            }
            if let Some(twin) = members.iter().find(|m| member_id(&m.name) == member_id(&new)) {
                return invalid(format!("{new} and {} hash alike; pick another name", twin.name));
            }
            // A newcomer whose replacement was abandoned makes way.
            let abandoned = members.iter().filter(|m| !m.voter).map(|m| member_id(&m.name));
            let change = ChangeMembers::Batch(vec![
                ChangeMembers::RemoveNodes(abandoned.collect()),
                ChangeMembers::AddNodes([(member_id(&new), Member { name: new })].into()),
            ]);
            replica.0.raft.change_membership(change, false).await.map_err(in_doubt)?;
            return Ok(Replacing::CatchingUp);
        }
    }
    let voters = members.iter().filter(|m| m.name == new || (m.voter && m.name != old));
    let voters = ChangeMembers::ReplaceAllVoters(voters.map(|m| member_id(&m.name)).collect());
    replica.0.raft.change_membership(voters, false).await.map_err(in_doubt)?;
    Ok(Replacing::Done)
}

fn in_doubt(error: RaftError<Types, ClientWriteError<Types>>) -> CallError {
    CallError::InDoubt(error.to_string())
}
