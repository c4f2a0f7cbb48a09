//! Keeps `kestrel init` from taking a voting replica out of the topology. The others would shut it
//! out but go on counting it, so its group would have less slack than it seems to, or none.
//! It has less than it seems to with replicas that do not vote too, so those are named.

use std::time::Duration;

use anyhow::{bail, ensure};
use kestrel_net::{CallError, Net, NodeInfo};
use kestrel_protocol::Role;
use kestrel_raft::{
    FolderState,
    admin::{GroupSurvey, Identify, ListMembers},
};

use super::{Folder, Placement, bootstrap::Record};

pub(super) const ASK_LIMIT: Duration = Duration::from_secs(5);

fn is_replica(node: &NodeInfo) -> bool {
    matches!(node.role, Role::Ledger | Role::Log)
}

/// Whether every replica of both groups answers that its folder is empty.
async fn are_all_empty(net: &Net) -> bool {
    let ask = async |node: &NodeInfo| net.peer(&node.name).call(&Identify, ASK_LIMIT).await;
    let topology = net.topology();
    let replicas = topology.nodes.iter().filter(|node| is_replica(node));
    let states = futures::future::join_all(replicas.map(ask)).await;
    states.into_iter().all(|state| state == Ok(FolderState::Empty))
}

/// The voters of running groups that the folder's topology lacks. It may lack their leaders too, so
/// every replica is asked. A group that has such voters and is not running may only be in an election.
async fn unlisted_voters(folder: &Folder) -> anyhow::Result<Vec<String>> {
    if folder.nodes()?.is_empty() || Record::read(&folder.path)? == Some(Record::New) {
        return Ok(Vec::new());
    }
    // This may be the run that replaces the operator's lost files.
    let Ok(net) = folder.operator_net() else { return Ok(Vec::new()) };
    let survey = async |role| match GroupSurvey::take(&net, role).await {
        group if group.is_running() || group.unlisted_voters().is_empty() => group,
        _ => GroupSurvey::settled(&net, role).await,
    };
    let groups = [Role::Ledger, Role::Log].map(survey);
    let groups = futures::future::join_all(groups).await;
    let running = groups.iter().filter(|group| group.is_running());
    Ok(running.flat_map(GroupSurvey::unlisted_voters).map(str::to_owned).collect())
}

/// Fails if the replicas that `nodes` leaves out may have a vote. The running group is asked. If it
/// cannot answer, only those that the operator has given up as `lost` may go.
pub async fn check_removals(
    folder: &Folder,
    nodes: &[Placement],
    lost: &[String],
) -> anyhow::Result<()> {
    let mut removed = folder.nodes()?;
    removed.retain(|old| is_replica(old) && nodes.iter().all(|node| node.name != old.name));
    let mut unlisted = unlisted_voters(folder).await?;
    let goes =
        |name: &String| unlisted.contains(name) || removed.iter().any(|old| old.name == *name);
    if let Some(name) = lost.iter().find(|name| !goes(name)) {
        bail!("--lost: {name} is not a log or ledger node that this description removes");
    }
    unlisted.retain(|name| !lost.contains(name));
    ensure!(
        unlisted.is_empty(),
        "this folder's topology.json lacks the voters {}, so it may be an old copy. Nothing was \
         changed. Copy the current one from the host of such a voter. If they are gone for good, \
         give --lost {}, and then run `kestrel replica replace`",
        unlisted.join(", "),
        unlisted.join(",")
    );
    if removed.is_empty() {
        return Ok(());
    }

    let net = folder.operator_net()?;
    // The chain may have been bootstrapped from a copy of this folder, which the record here misses.
    let seems_new = Record::read(&folder.path)? == Some(Record::New);
    if seems_new && are_all_empty(&net).await {
        return Ok(());
    }
    let may_vote =
        async |old: &NodeInfo| match net.group(old.role).call(&ListMembers, ASK_LIMIT).await {
            Ok(members) => Ok(members.iter().any(|member| member.voter && member.name == old.name)),
            Err(_) if lost.contains(&old.name) => Ok(false),
            Err(error) => Err::<_, CallError>(error),
        };
    let answers = futures::future::join_all(removed.iter().map(may_vote)).await;
    let names = |wanted: fn(&Result<bool, CallError>) -> bool| {
        let chosen = removed.iter().zip(&answers).filter(|(_, answer)| wanted(answer));
        chosen
            .map(|(old, _)| format!("{} on {}", old.name, old.host))
            .collect::<Vec<_>>()
            .join(", ")
    };
    let (voters, unknown) = (names(|answer| *answer == Ok(true)), names(Result::is_err));
    const RENAME: &str = "Nothing was changed. If a host was renamed, give it `renamed_from`.";
    ensure!(
        voters.is_empty(),
        "this would remove voting replicas: {voters}. {RENAME} To shrink a group, first run \
         `kestrel replica remove`. To move a replica, add the new one, run \
         `kestrel replica replace`, and only then remove the old one. On the same machine, the new \
         one needs a [[host]] of its own."
    );
    let or_new = match seems_new {
        true => {
            " The same goes if the chain has never started, as bootstrap.json says unless it is an old copy."
        }
        false => "",
    };
    ensure!(
        unknown.is_empty(),
        "this would remove {unknown}, whose group does not answer to say who has a vote. {RENAME} \
         If they are gone for good and you will force a recovery or restore a backup, give \
         --lost {}.{or_new}",
        Vec::from_iter(removed.iter().map(|old| &*old.name)).join(",")
    );
    Ok(())
}

/// A warning for each group of which the topology lists replicas that have no vote. If a group cannot
/// say, they are taken to be those that were not there `before`.
pub async fn newcomers(folder: &Folder, before: &[NodeInfo]) -> anyhow::Result<Vec<String>> {
    if before.is_empty() {
        return Ok(Vec::new());
    }
    let (net, nodes) = (folder.operator_net()?, folder.nodes()?);
    let seems_new = Record::read(&folder.path)? == Some(Record::New);
    let of = async |role: Role| {
        let members = match seems_new {
            true => None,
            false => net.group(role).call(&ListMembers, ASK_LIMIT).await.ok(),
        };
        let votes = |name: &str| match &members {
            Some(members) => members.iter().any(|member| member.voter && member.name == name),
            None => before.iter().any(|old| old.name == name),
        };
        let listed = nodes.iter().filter(|node| node.role == role).map(|node| &*node.name);
        let names = Vec::from_iter(listed.filter(|name| !votes(name))).join(", ");
        let unless = match members {
            Some(_) => "",
            None => ", unless the group has yet to start, or is restored or forced",
        };
        (!names.is_empty()).then(|| {
            format!(
                "no vote for {names}{unless}. The group outlasts no more failures than before until \
                 you run `kestrel replica add NAME`, or `kestrel replica replace OLD NEW`"
            )
        })
    };
    let (ledger, log) = tokio::join!(of(Role::Ledger), of(Role::Log));
    Ok(ledger.into_iter().chain(log).collect())
}
