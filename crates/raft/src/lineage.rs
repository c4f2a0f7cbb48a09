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

use crate::{Identity, Machine, Replica, Voters, forced, types::LogId, witness::Witness};

const ASK_INTERVAL: Duration = Duration::from_millis(500);
const ASK_LIMIT: Duration = Duration::from_secs(4);

#[derive(Clone, Serialize, Deserialize)]
struct AskLineage {
    /// The caller's own, since an old replica may not have its address. Release 0.4.0 does not say.
    #[serde(default)]
    own: Option<Lineage>,
    /// Its group's, for a replica whose disk and topology are both from before the caller joined.
    #[serde(default)]
    voters: Option<Voters>,
}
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
    /// What has replaced the history `own`. A voter gives its last entry.
    fn supersedes(self, own: Self, last: Option<LogId>) -> Option<&'static str> {
        let was_forced = last
            .zip(self.went_on_to)
            .is_some_and(|(own, theirs)| forced::lies_between(own, theirs));
        // An operator undoes a restore by forcing the generation before it.
        match self.identity.supersedes(own.identity) && self.forced_s >= own.forced_s {
            true => Some("a restore"),
            false => (self.identity == own.identity && was_forced).then_some("a forced recovery"),
        }
    }

    fn of<M: Machine>(replica: &Replica<M>) -> Self {
        Self { identity: replica.identity(), went_on_to: None, forced_s: replica.forced_s() }
    }

    /// Raises the alarm if this history, which the replica `name` has, has replaced that of `replica`.
    fn judge<M: Machine>(self, [name, own_name]: [&str; 2], replica: &Replica<M>, health: &Health) {
        let (raft, quorum, own) = (&replica.0.raft, &replica.0.quorum, Self::of(replica));
        let members = raft.server_metrics().borrow_watched().membership_config.clone();
        let is_voter = members.voter_ids().any(|id| id == *raft.node_id());
        let last = quorum.last_synced().max(quorum.last_applied());
        if let Some(event) = self.supersedes(own, last.filter(|_| is_voter)) {
            let detail = format!(
                "This data is from before {event}: {name} has gone on, in {}, but {own_name} holds {}.",
                self.identity, own.identity
            );
            health.raise(Alarm::new("superseded", detail));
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
    let (identity, topology) = (replica.identity(), net.watch_topology());
    let (this, own_name, own_health) = (replica.clone(), net.name().to_owned(), health.clone());
    net.handle(move |caller, AskLineage { own: theirs, voters }| {
        let is_fellow = caller.role == role && theirs.is_some_and(|it| it.identity == identity);
        voters.into_iter().filter(|_| is_fellow).for_each(|voters| this.hear_of(voters));
        let is_listed = topology.borrow().node(&caller.name).is_some();
        if let Some(theirs) = theirs.filter(|_| is_listed) {
            theirs.judge([&caller.name, &own_name], &this, &own_health);
        }
        let went_on_to = this.0.quorum.last_applied().filter(|_| caller.role == role && !is_listed);
        ready(Ok(Lineage { went_on_to, ..Lineage::of(&this) }))
    });
    let ask = async |name: String, of: Role| {
        let question = AskLineage { own: Some(Lineage::of(replica)), voters: replica.voters() };
        let theirs = net.peer(&name).call(&question, ASK_LIMIT).await.ok()?;
        theirs.judge([&name, net.name()], replica, health);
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
        let lineage = |identity, went_on_to| Lineage { identity, went_on_to, forced_s: 0 };
        let verdict = |identity, went_on_to| {
            lineage(identity, went_on_to).supersedes(lineage(own, None), entry(3))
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
