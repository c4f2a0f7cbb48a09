//! Keeps the first members of a group that has grown from going on by themselves, on old disks.
//!
//! Old disks remember old voters. Once a group has more than doubled, all of those may be bad at once,
//! and they would take each other for every voter. The topology shows that there may be more.
//! They are a minority only if more of the listed replicas have gone on than they are, so a replica that
//! starts rules that out before it stands.
//!
//! An image of a whole host has the old topology too. Then the witnesses are the newer members, which
//! keep calling it, and the archive. Both tell it of the group's [`Voters`].

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_net::Net;
use kestrel_node::{Alarm, Health};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{
    Machine, Replica, forced,
    replica::metrics_of,
    types::member_id,
    wire::{calls::Survey, client::CALL_LIMIT},
};

const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// A running member calls three times in this time.
const WITNESS_WAIT: Duration = Duration::from_millis(1_500);

/// A group's voters, as a committed entry has named them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Voters {
    /// The history that `index` belongs to.
    forced_s: u64,
    pub index: u64,
    names: Vec<String>,
}

impl<M: Machine> Replica<M> {
    /// The voters, unless they were named before the last forced recovery.
    pub fn voters(&self) -> Option<Voters> {
        let (members, forced_s) =
            (metrics_of(&self.0.raft).committed_membership_config, self.forced_s());
        let entry = members.log_id().filter(|it| forced::unix_s(it.leader_id.term) == forced_s)?;
        let names = members.voter_ids().filter_map(|id| Some(members.get_node(&id)?.name.clone()));
        Some(Voters { forced_s, index: entry.index, names: names.collect() })
    }

    /// Takes a witness's word for the voters of a group with this replica's identity.
    pub fn hear_of(&self, voters: Voters) {
        if voters.forced_s == self.forced_s() {
            let mut latest = self.0.later_voters.lock();
            *latest = latest.take().max(Some(voters));
        }
    }

    /// The later voters that it has heard of, if those that it knows are no majority of them.
    pub fn outgrown_by(&self) -> Option<Vec<String>> {
        let Voters { forced_s, index, names } = self.0.later_voters.lock().clone()?;
        let own = metrics_of(&self.0.raft).membership_config;
        let known = names.iter().filter(|name| own.voter_ids().any(|id| id == member_id(name)));
        let is_later = forced_s == self.forced_s() && index > own.log_id().as_ref()?.index;
        (is_later && 2 * known.count() <= names.len()).then_some(names)
    }
}

/// Stops a leader that the first members elected before any witness had reached them. It reads the
/// status, so it must not run on the group's thread.
pub async fn stop_a_fork<M: Machine>(replica: &Replica<M>, health: &Health) -> ! {
    loop {
        kestrel_net::next_tick(ASK_INTERVAL).await;
        let is_leading = replica.status().borrow().leading;
        // A leader of the true history has, after a barrier, all that was committed before it.
        if is_leading
            && replica.outgrown_by().is_some()
            && replica.barrier_without_permit().await.is_ok()
            && let Some(names) = replica.outgrown_by()
        {
            let detail = format!(
                "This replica was elected on a disk from before its group's voters became {}. Give \
                 it the current topology and an empty data folder.",
                names.join(", ")
            );
            health.raise(Alarm::new("history_lost", detail));
        }
    }
}

/// Returns once the voters that this replica knows cannot be a minority of its group.
pub async fn rule_out<M: Machine>(replica: &Replica<M>, net: &Net, health: &Health) {
    // An image's host has rebooted, and its group was serving when it was taken.
    if !replica.0.quorum.sender().vouches() && replica.silence().is_some() {
        let rejoined = async {
            while !replica.0.quorum.sender().vouches() {
                sleep(super::STEP).await;
            }
        };
        timeout(WITNESS_WAIT, rejoined).await.ok();
    }
    while let Some(names) = may_have_gone_on(replica, net).await {
        let awaited = format!(
            "{}, which may have gone on as voters since this disk was written. Start them and give \
             this host the current topology, or remove them from it if they have no vote",
            names.join(", ")
        );
        health.set("votersProblem", format!("{} waits for {awaited}", net.name()));
        sleep(ASK_INTERVAL).await;
    }
    health.set("votersProblem", ());
}

/// The other listed replicas that are silent or further on, if they outnumber the known voters.
async fn may_have_gone_on<M: Machine>(replica: &Replica<M>, net: &Net) -> Option<Vec<String>> {
    let (quorum, topology) = (&replica.0.quorum, net.topology());
    if quorum.sender().has_rejoined() || quorum.waived_term().is_some() {
        return None;
    }
    if let Some(names) = replica.outgrown_by() {
        return Some(names.into_iter().filter(|name| name != net.name()).collect());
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
