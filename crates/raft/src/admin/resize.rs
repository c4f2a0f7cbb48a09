//! Adds a voter to a running group, or removes one. The leader serves both, a step at a time.

use futures::future::join_all;
use kestrel_net::{CallError, Net};
use kestrel_protocol::{Role, call};
use openraft::ChangeMembers;
use serde::{Deserialize, Serialize};

use super::members::{Replacing, Step, has_caught_up};
use crate::{Machine, Replica, types::member_id};

/// A group of fewer outlasts no failure.
const FEWEST_SAFE: usize = 3;

/// Takes the next step in giving `new` a vote. Repeat it until it is done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Add {
    pub new: String,
    /// Whether it may grow a group of fewer than three voters, or of six or more.
    pub allow_unsafe: bool,
}
call!(Add => Replacing, "/raft/Add", &[Role::Operator]);

/// Takes the next step in removing `old`, which need not be running. Repeat it until it is done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remove {
    pub old: String,
    /// Whether it may leave fewer than three voters.
    pub allow_unsafe: bool,
}
call!(Remove => Replacing, "/raft/Remove", &[Role::Operator]);

pub(crate) async fn add<M: Machine>(
    replica: &Replica<M>,
    net: &Net,
    role: Role,
    Add { new, allow_unsafe }: Add,
) -> Result<Replacing, CallError> {
    let Some(step) = Step::begin(replica, net, role).await? else { return Ok(Replacing::Changing) };
    if step.votes(&new) {
        // A voter that still counts by the old members could elect a leader with one more bad disk.
        return Ok(match laggards(&step, None).await {
            laggards if laggards.is_empty() => Replacing::Done,
            laggards => Replacing::Unheard(laggards),
        });
    }
    if step.members.voter_ids().count() < FEWEST_SAFE && !allow_unsafe {
        return Err(CallError::Invalid(format!(
            "the {role} group has fewer than three voters, and their disks from today could later \
             go on without the others; give --allow-unsafe, and once the group has grown, \
             `replica replace` each of them"
        )));
    }
    // Their hosts may come back with the topology of that time too, and out of reach of any witness.
    if step.members.voter_ids().count() >= 2 * FEWEST_SAFE && !allow_unsafe {
        return Err(CallError::Invalid(format!(
            "if the {role} group once had fewer than half of the voters that it would have, images \
             of their hosts from that time could go on without the others; give --allow-unsafe, and \
             destroy any such images"
        )));
    }
    if let Some(waiting) = step.bring_in(&new, None).await? {
        return Ok(waiting);
    }
    let voters = step.members.voter_ids().chain([member_id(&new)]).collect();
    step.change(ChangeMembers::ReplaceAllVoters(voters)).await.map(|()| Replacing::Changing)
}

pub(crate) async fn remove<M: Machine>(
    replica: &Replica<M>,
    net: &Net,
    role: Role,
    Remove { old, allow_unsafe }: Remove,
) -> Result<Replacing, CallError> {
    let Some(step) = Step::begin(replica, net, role).await? else { return Ok(Replacing::Changing) };
    let invalid = |problem: String| Err(CallError::Invalid(problem));
    let (id, left) = (member_id(&old), step.members.voter_ids().count() - 1);
    let change = match (step.is_member(&old), step.votes(&old)) {
        (false, _) if step.is_listed(&old) => return Ok(Replacing::Done),
        (false, _) => return invalid(format!("{old} is not a member of the {role} group")),
        (true, false) => ChangeMembers::RemoveNodes([id].into()),
        _ if left == 0 => return invalid(format!("{old} is the only voter of the {role} group")),
        _ if left < FEWEST_SAFE && !allow_unsafe => {
            return invalid(format!(
                "with {left} left, the {role} group would outlast no failure; to move {old}, use \
                 `replica replace`, or else give --allow-unsafe"
            ));
        }
        _ => match laggards(&step, Some(&old)).await {
            // The change could not commit, and nothing else could until it had.
            laggards if left - laggards.len() <= left / 2 => {
                return Ok(Replacing::TooFew(laggards));
            }
            _ if step.hands_over_as(&old).await => return Ok(Replacing::Changing),
            _ => ChangeMembers::RemoveVoters([id].into()),
        },
    };
    step.change(change).await.map(|()| Replacing::Done)
}

/// The voters, apart from one, that do not acknowledge the step's entry with a disk that they vouch for.
async fn laggards<M: Machine>(step: &Step<'_, M>, except: Option<&str>) -> Vec<String> {
    let voters = step.members.nodes().filter(|(_, member)| step.votes(&member.name));
    let mut checks = Vec::new();
    for (&id, member) in voters.filter(|(_, member)| Some(member.name.as_str()) != except) {
        let (name, caught_up) = (member.name.clone(), has_caught_up(step.replica, id, step.fresh));
        checks.push(async move { (!caught_up.await).then_some(name) });
    }
    join_all(checks).await.into_iter().flatten().collect()
}
