//! Puts a replica together from its folder and its node.

use std::sync::Arc;

use kestrel_node::Node;
use openraft::SnapshotPolicy;
use tokio::{sync::watch, task::spawn_blocking};

use crate::{
    Fatal, FolderState, Machine, Replica, Status,
    apply::{Applier, StateMachine},
    bootstrap, compact,
    copy::Copies,
    identity,
    propose::Proposer,
    quorum::QuorumTracker,
    rejoin::BootId,
    replica::{Parts, Raft},
    status,
    store::{folder::Folder, log::Log},
    types::member_id,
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

impl<M: Machine> Replica<M> {
    /// Opens the replica in the node's data folder and joins the other nodes of its role. A
    /// folder with no identity first waits for one. Otherwise this returns at once, while the
    /// replica is still recovering.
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
        let folder = Folder::of::<M>(&node.data_dir);
        let identity = identity::establish(node, &folder).await?;
        let id = member_id(&node.name);
        let quorum = QuorumTracker::new(id, BootId(rand::random()));
        let (log, applier) = open(folder, config, quorum.clone()).await?;
        if applier.folder.is_forced()? {
            applier.begin_generation(identity.generation);
            bootstrap::by_force(node, log.clone(), &applier).await?;
        } else if applier.folder.is_first_member()? {
            bootstrap::from_nothing(node, &log).await?;
            applier.folder.set_state(FolderState::Member(identity))?;
        }

        let network = Network { net: node.net.clone(), quorum: quorum.clone() };
        let machine = StateMachine(applier.clone());
        let thread = node.group_thread.as_ref().expect("a replica is a log or a ledger");
        // Raft's tasks, and the connections that they make, stay where they are started.
        let raft =
            thread.spawn(Raft::new(id, Arc::new(raft_config()), network, log.clone(), machine));
        let raft = raft.await.map_err(Fatal::raft)?.map_err(Fatal::raft)?;

        let (set_status, status) = watch::channel(Status::default());
        let (set_failure, failure) = watch::channel(None);
        let net = node.net.clone();
        let proposer = {
            let _inside = thread.enter();
            Proposer::start(raft.clone(), applier.clone(), quorum.clone(), net, status.clone())
        };
        let replica =
            Self(Arc::new(Parts { identity, raft, applier, proposer, quorum, status, failure }));
        let copies = Copies::new(node, &replica);
        server::serve(replica.clone(), &node.net, node.role, copies.clone());

        let (this, health) = (replica.clone(), node.health.clone());
        tokio::spawn(async move {
            let stopped = tokio::select! {
                stopped = status::run(&this, &set_status, &health) => stopped,
                stopped = compact::run(&this, &log, &copies.catch_ups, min_kept_log_bytes) => stopped,
                never = copies.tidy(&set_status) => never,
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
    quorum: QuorumTracker,
) -> Result<(Log, Arc<Applier<M>>), Fatal> {
    let open = move || {
        let disk = folder.open()?;
        let log = Log::open(folder.wal(), quorum.clone())?;
        Ok((log.clone(), Arc::new(Applier::new(config, folder, disk, log, quorum)?)))
    };
    spawn_blocking(open).await.map_err(Fatal::raft)?
}
