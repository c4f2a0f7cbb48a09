//! Stops a replica whose chain has been restored or forced on without it.
//!
//! Hosts that an operator has given up may wake with their old topology, and be a majority of the
//! old group. Nobody calls them any more, so each replica asks for itself. This is the one call that
//! a node outside the topology may make.

use std::{future::ready, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_net::{Net, next_tick};
use kestrel_node::{Alarm, Health};
use kestrel_protocol::{Role, call};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::{Identity, Machine, Replica, forced, types::LogId, witness::Witness};

const ASK_INTERVAL: Duration = Duration::from_millis(500);
const ASK_LIMIT: Duration = Duration::from_secs(4);

#[derive(Clone, Serialize, Deserialize)]
struct AskLineage;
call!(AskLineage => Lineage, "/raft/Lineage", &[Role::Log, Role::Ledger]);

/// Which history a replica has.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Lineage {
    identity: Identity,
    /// Its last applied entry, told only to a replica of its group that its topology does not list.
    /// One that is listed is refilled after a forced recovery.
    went_on_to: Option<LogId>,
    /// See [`Replica::forced_s`].
    forced_s: u64,
}

impl Lineage {
    /// What has replaced the history of a replica with this identity. A voter gives its last entry.
    fn supersedes(self, own: Identity, last: Option<LogId>) -> Option<&'static str> {
        let was_forced = last
            .zip(self.went_on_to)
            .is_some_and(|(own, theirs)| forced::lies_between(own, theirs));
        match self.identity.supersedes(own) {
            true => Some("a restore"),
            false => (self.identity == own && was_forced).then_some("a forced recovery"),
        }
    }
}

/// Answers the replicas of both groups, and asks them for ever.
pub async fn run<M: Machine>(
    replica: &Replica<M>,
    net: &Net,
    role: Role,
    health: &Health,
    witness: Witness,
) -> ! {
    let (identity, quorum, topology) =
        (replica.identity(), replica.0.quorum.clone(), net.watch_topology());
    net.handle(move |caller, AskLineage| {
        let is_given_up = caller.role == role && topology.borrow().node(&caller.name).is_none();
        let last = quorum.last_applied();
        let forced_s = last.map_or(0, |last| forced::unix_s(last.leader_id.term));
        ready(Ok(Lineage { identity, went_on_to: last.filter(|_| is_given_up), forced_s }))
    });
    let ask = async |name: String, of: Role| {
        let theirs = net.peer(&name).call(&AskLineage, ASK_LIMIT).await.ok()?;
        let raft = &replica.0.raft;
        let members = raft.server_metrics().borrow_watched().membership_config.clone();
        let is_voter = members.voter_ids().any(|id| id == *raft.node_id());
        let last = replica.0.quorum.last_synced().max(replica.0.quorum.last_applied());
        if let Some(event) = theirs.supersedes(identity, last.filter(|_| is_voter)) {
            let detail = format!(
                "This data is from before {event}: {name} has gone on, in {}, but {} holds {identity}.",
                theirs.identity,
                net.name()
            );
            health.raise(Alarm::new("superseded", detail));
        }
        Some(theirs.forced_s)
            .filter(|it| *it > 0 && of != role && theirs.identity.id == identity.id)
    };
    let (mut due, mut asking) = (Instant::now(), FuturesUnordered::new());
    loop {
        tokio::select! {
            Some(forced_s) = asking.next() => {
                if let Some(forced_s) = forced_s {
                    witness.note(forced_s).await;
                }
                continue;
            }
            () = sleep_until(due) => due = next_tick(ASK_INTERVAL).deadline(),
        }
        let topology = net.topology();
        let replicas = topology.of_role(Role::Log).chain(topology.of_role(Role::Ledger));
        let others = replicas.filter(|node| node.name != net.name());
        asking.extend(others.map(|node| ask(node.name.clone(), node.role)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::LeaderId;

    #[test]
    fn only_a_later_generation_of_the_same_chain_or_a_forced_term_supersedes() {
        let own = Identity { generation: 1, ..Identity::random() };
        let entry = |term| Some(LogId::new(LeaderId { term, node_id: 1 }, 9));
        let verdict = |identity, went_on_to| {
            Lineage { identity, went_on_to, forced_s: 0 }.supersedes(own, entry(3))
        };
        assert_eq!(verdict(Identity { generation: 2, ..own }, None), Some("a restore"));
        assert_eq!(verdict(own, entry(1 << 50)), Some("a forced recovery"));
        assert_eq!(verdict(own, entry(900)), None);
        for other in
            [Identity { generation: 0, ..own }, Identity { generation: 2, ..Identity::random() }]
        {
            assert_eq!(verdict(other, entry(1 << 50)), None);
        }
    }
}
