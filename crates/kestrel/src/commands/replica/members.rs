//! `kestrel replica add`, `remove` and `replace`. Each repeats one call until the change is done.

use std::time::Duration;

use anstream::{eprintln, println};
use anyhow::bail;
use kestrel_net::{CallError, Net};
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{Call, Role};
use kestrel_raft::admin::{Add, ListMembers, Remove, Replace, Replacing};

use super::CALL_LIMIT;
use crate::deploy::bootstrap::note_members;

const POLL: Duration = Duration::from_millis(250);

pub async fn add(cluster: &Cluster, new: &str, allow_unsafe: bool) -> anyhow::Result<()> {
    let size = change(cluster, new, &Add { new: new.into(), allow_unsafe }).await?;
    record(cluster, None, Some(new));
    println!("{new} has a vote.{size}");
    Ok(())
}

pub async fn remove(cluster: &Cluster, old: &str, allow_unsafe: bool) -> anyhow::Result<()> {
    let size = change(cluster, old, &Remove { old: old.into(), allow_unsafe }).await?;
    record(cluster, Some(old), None);
    println!("{old} is no longer a member.{size} {}", retirement(old));
    Ok(())
}

pub async fn replace(cluster: &Cluster, old: &str, new: &str) -> anyhow::Result<()> {
    change(cluster, new, &Replace { old: old.into(), new: new.into() }).await?;
    record(cluster, Some(old), Some(new));
    println!("{new} has replaced {old}. {}", retirement(old));
    Ok(())
}

/// The change has been made, so a folder that cannot be written does not fail the command.
fn record(cluster: &Cluster, old: Option<&str>, new: Option<&str>) {
    if let Err(error) = note_members(cluster.folder(), old, new) {
        eprintln!("warning: a restore from this folder will not know of this change: {error:#}");
    }
}

fn retirement(old: &str) -> String {
    format!(
        "Stop {old}, remove it with `kestrel init`, and copy topology.json to every host. Until \
         then, a bad disk on {old} still counts as one of the group's."
    )
}

/// Makes a change to the group of the node `name`. Returns a sentence on its size, if that is known.
pub async fn change(
    cluster: &Cluster,
    name: &str,
    step: &impl Call<Reply = Replacing>,
) -> anyhow::Result<String> {
    let net = cluster.operator_net()?;
    let Some(role @ (Role::Log | Role::Ledger)) = net.topology().node(name).map(|node| node.role)
    else {
        bail!("{} lists no log or ledger node named {name}", cluster.topology.display());
    };
    let mut last_news = String::new();
    loop {
        let news = match ask_leader(&net, role, step).await {
            Ok(Replacing::Done) => return Ok(describe_size(&net, role).await.unwrap_or_default()),
            Ok(Replacing::Unlisted) => {
                format!("Waiting for each running voter's topology.json to list {name}")
            }
            Ok(Replacing::CatchingUp) => format!("Waiting for {name} to run and catch up"),
            Ok(Replacing::Changing) => "Waiting for a change of members to finish".to_owned(),
            Ok(Replacing::Behind(other)) => {
                format!("Waiting for {other} to join first, or for its command to be interrupted")
            }
            Ok(Replacing::Unheard(voters)) => format!(
                "{name} votes. Waiting for {} to hear of that; until then the group outlasts no \
                 more bad disks than before",
                voters.join(", ")
            ),
            Ok(Replacing::TooFew(voters)) => format!(
                "Waiting for {} to run and catch up, or the group would halt without {name}",
                voters.join(", ")
            ),
            Err(error @ (CallError::Invalid(_) | CallError::Denied(_))) => return Err(error.into()),
            Err(error) => format!("Trying again: {error}"),
        };
        if news != last_news {
            println!("{news}");
            last_news = news;
        }
        tokio::time::sleep(POLL).await;
    }
}

/// A call to the group may be sent twice, which turns a refusal into an unknown outcome.
async fn ask_leader<C: Call>(net: &Net, role: Role, step: &C) -> Result<C::Reply, CallError> {
    let members = net.group(role).call(&ListMembers, CALL_LIMIT).await?;
    let leader = members.iter().find(|member| member.leader);
    let leader = leader.ok_or_else(|| CallError::Unavailable("the leader is retiring".into()))?;
    net.peer(&leader.name).call(step, CALL_LIMIT).await
}

async fn describe_size(net: &Net, role: Role) -> Option<String> {
    let members = net.group(role).call(&ListMembers, CALL_LIMIT).await.ok()?;
    let voters = members.iter().filter(|member| member.voter).count();
    let spare = voters.saturating_sub(1) / 2;
    Some(format!(" The {role} group has {voters} voters, and can do without {spare}."))
}
