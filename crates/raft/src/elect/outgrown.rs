//! Keeps the first members of a group that has grown from going on by themselves, on old disks.
//!
//! Old disks remember old voters. Once a group has more than doubled, all of those may be bad at once,
//! and they would take each other for every voter. Only the topology shows that there may be more.
//! They are a minority only if more of the listed replicas have gone on than they are, so a replica that
//! starts rules that out before it stands.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_net::Net;
use kestrel_node::Health;
use tokio::time::sleep;

use crate::{
    Machine, Replica,
    replica::metrics_of,
    types::member_id,
    wire::{calls::Survey, client::CALL_LIMIT},
};

const ASK_INTERVAL: Duration = Duration::from_millis(250);

/// Returns once the voters that this replica knows cannot be a minority of its group.
pub async fn rule_out<M: Machine>(replica: &Replica<M>, net: &Net, health: &Health) {
    let mut has_waited = false;
    while let Some(names) = may_have_gone_on(replica, net).await {
        let awaited = format!(
            "{}, which may have gone on as voters since this disk was written. Start them, or \
             remove them from the topology if they have no vote",
            names.join(", ")
        );
        health.set("waitingFor", awaited);
        has_waited = true;
        sleep(ASK_INTERVAL).await;
    }
    if has_waited {
        health.set("waitingFor", ());
    }
}

/// The other listed replicas that are silent or further on, if they outnumber the known voters.
async fn may_have_gone_on<M: Machine>(replica: &Replica<M>, net: &Net) -> Option<Vec<String>> {
    let (quorum, topology) = (&replica.0.quorum, net.topology());
    if quorum.sender().has_rejoined() || quorum.waived_term().is_some() {
        return None;
    }
    let last = quorum.last_synced().max(quorum.last_applied())?;
    let voters = Vec::from_iter(metrics_of(&replica.0.raft).membership_config.voter_ids());
    let listed = topology.of_role(topology.node(net.name())?.role).map(|node| node.name.clone());
    let mut others = Vec::from_iter(listed.filter(|name| !voters.contains(&member_id(name))));
    let if_no_further = async |name: String| {
        let held = net.peer(&name).call(&Survey, CALL_LIMIT).await.ok()?;
        (held.applied <= last.index && held.synced <= Some(last)).then_some(name)
    };
    let mut answers = FuturesUnordered::from_iter(others.iter().cloned().map(if_no_further));
    while others.len() > voters.len() {
        let Some(cleared) = answers.next().await else { return Some(others) };
        others.retain(|name| Some(name) != cleared.as_ref());
    }
    None
}
