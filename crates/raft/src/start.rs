//! Puts a replica together from its folder and its node.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use kestrel_net::Node;
use openraft::{EntryPayload, SnapshotPolicy};
use tokio::{sync::watch, task::spawn_blocking};

use crate::{
    Fatal, Machine, Replica, Status,
    apply::{Applier, StateMachine},
    compact::{self, CatchUps},
    propose::Proposer,
    rejoin::Nonce,
    replica::{Parts, Raft},
    status,
    store::{
        folder::{Folder, Schema},
        log::Log,
    },
    tally::Tally,
    types::{Entry, LeaderId, LogId, Member, Membership, member_id},
    wire::{client::Network, server},
};

/// The least of the Raft log that is kept, however small the tables.
const MIN_KEPT_LOG_BYTES: u64 = 64 << 20;

/// A follower that hears nothing stays loyal for `election_timeout_max` and campaigns after a
/// further election timeout: 400 to 500 ms in all, or eight heartbeats.
fn raft_config() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: 50,
        election_timeout_min: 150,
        election_timeout_max: 250,
        enable_pre_vote: Some(true),
        // A former leader that restarts waits its turn, like any other.
        enable_leader_restore: Some(false),
        // The old-disk rule is what makes this safe.
        allow_log_reversion: Some(true),
        // `compact` decides when.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 4096,
        broadcast_submitted_on_append: Some(true),
        backoff: Some("10ms 20ms ...100ms".into()),
        ..Default::default()
    }
}

pub fn folder<M: Machine>(data_dir: &Path) -> Folder {
    Folder { path: data_dir.join("raft"), schema: Schema::of::<M>() }
}

/// A group with these voters.
pub fn membership<'a>(names: impl IntoIterator<Item = &'a str>) -> Result<Membership, Fatal> {
    let mut members = BTreeMap::new();
    for name in names {
        if let Some(other) = members.insert(member_id(name), Member { name: name.into() }) {
            return Err(Fatal::raft(format!("{name} and {} hash alike; rename one", other.name)));
        }
    }
    Membership::new(vec![members.keys().copied().collect()], members).map_err(Fatal::raft)
}

/// Every member writes the same first entry for itself. openraft's `initialize` would also start
/// an election with no pre-vote, and so let an emptied replica depose a leader.
fn first_entry(node: &Node) -> Result<Entry, Fatal> {
    let topology = node.net.topology();
    let members = membership(topology.of_role(node.role).map(|peer| peer.name.as_str()))?;
    let log_id = LogId::new(LeaderId { term: 0, node_id: 0 }, 0);
    Ok(Entry { log_id, payload: EntryPayload::Membership(members) })
}

impl<M: Machine> Replica<M> {
    /// Opens the replica in the node's data folder and joins the other nodes of its role. It
    /// returns at once, while the replica is still recovering.
    pub async fn start(node: &Node, config: M::Config) -> Result<Self, Fatal> {
        Self::start_keeping(node, config, MIN_KEPT_LOG_BYTES).await
    }

    /// [`Replica::start`] with a smaller log, so that tests reach compaction quickly.
    #[doc(hidden)]
    pub async fn start_keeping(
        node: &Node,
        config: M::Config,
        min_kept_log_bytes: u64,
    ) -> Result<Self, Fatal> {
        let id = member_id(&node.name);
        let tally = Tally::new(id, Nonce(rand::random()));
        let (log, applier) = open(folder::<M>(&node.data_dir), config, tally.clone()).await?;
        if log.is_empty() && applier.durable().applied.is_none() {
            log.seed(&first_entry(node)?).await.map_err(Fatal::raft)?;
        }

        let (net, catch_ups) = (node.net.clone(), CatchUps::default());
        let network = Network { net, tally: tally.clone(), catch_ups: catch_ups.clone() };
        let machine = StateMachine(applier.clone());
        let raft = Raft::new(id, Arc::new(raft_config()), network, log.clone(), machine).await;
        let raft = raft.map_err(Fatal::raft)?;

        let (set_status, status) = watch::channel(Status::default());
        let (set_failure, failure) = watch::channel(None);
        let net = node.net.clone();
        let proposer =
            Proposer::start(raft.clone(), applier.clone(), tally.clone(), net, status.clone());
        let replica = Self(Arc::new(Parts { raft, applier, proposer, tally, status, failure }));
        server::serve(replica.clone(), &node.net, node.role);

        let (this, health) = (replica.clone(), node.health.clone());
        tokio::spawn(async move {
            let stopped = tokio::select! {
                stopped = status::run(&this, &set_status, &health) => stopped,
                stopped = compact::run(&this, &log, &catch_ups, min_kept_log_bytes) => stopped,
                never = this.0.proposer.tick(&this.0.raft, &this.0.applier) => never,
            };
            set_status.send_replace(Status::default());
            set_failure.send_replace(stopped.err());
        });
        Ok(replica)
    }
}

async fn open<M: Machine>(
    folder: Folder,
    config: M::Config,
    tally: Tally,
) -> Result<(Log, Arc<Applier<M>>), Fatal> {
    let open = move || {
        let disk = folder.open()?;
        let log = Log::open(folder.wal(), tally.clone())?;
        Ok((log.clone(), Arc::new(Applier::new(config, folder, disk, log, tally)?)))
    };
    spawn_blocking(open).await.map_err(Fatal::raft)?
}
