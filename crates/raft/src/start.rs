//! Puts a replica together from its folder and its node.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use kestrel_node::Node;
use openraft::{RaftLogReader, SnapshotPolicy, storage::RaftLogStorage};
use tokio::{
    sync::watch,
    task::{JoinHandle, spawn_blocking},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Fatal, FolderState, Identity, Machine, Permit, Replica, Status,
    admin::members,
    apply::{Applier, StateMachine},
    bootstrap, clock, compact,
    copy::Copies,
    descriptors,
    elect::{self, Elections, standing::has_a_later_leader},
    evidence::{self, HistoryCheck},
    identity, lineage,
    order::{self, Founders, Order},
    propose::Proposer,
    quorum::{
        QuorumTracker, keeper,
        mark::{MarkFile, erase_mark},
        roll_call,
    },
    read_index::Reads,
    rejoin::BootId,
    replica::{Parts, Raft},
    scrub, status,
    store::{folder::Folder, log::Log},
    types::{Position, Vote, member_id},
    wire::{client::Network, parcels::Carriers, server},
    witness::Witness,
};

/// The least of the Raft log that is kept, however small the tables.
const MIN_KEPT_LOG_BYTES: u64 = 64 << 20;

fn raft_config() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: 50,
        // A follower that has just acknowledged an append needs none.
        heartbeat_min_interval: Some(25),
        // `elect` decides when.
        enable_elect: false,
        // What is left to these is the lease: a leader takes no write once a majority's last answers
        // are this old. So they must outlast any round trip.
        election_timeout_min: 5_000,
        election_timeout_max: 10_000,
        // A former leader that restarts waits its turn, like any other.
        enable_leader_restore: Some(false),
        // The bad-disk rule is what makes this safe.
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
        node.health.alarm().map_or(Ok(()), |alarm| Err(Fatal::Alarm(alarm)))?;
        let folder = Folder::of::<M>(&node.data_dir);
        if !M::COLD.is_empty() {
            kestrel_cold::Remote::join(node, &folder.runs).map_err(Fatal::raft)?;
        }
        let witness = Witness::serve(node);
        let operators_clock = clock::hear_operator(&node.net);
        let identity = identity::establish(node, &folder).await?;
        let id = member_id(&node.name);
        let elections = Elections::new(id);
        let quorum = QuorumTracker::new(id, BootId(rand::random()));
        let (log, applier) = open(node, identity, folder, config, quorum.clone()).await?;
        if !M::COLD.is_empty() {
            let (applier, health) = (applier.clone(), node.health.clone());
            let cold = move || applier.cold.lock().clone();
            node.net.spawn(async move { kestrel_cold::keep(cold, &health).await });
        }
        if applier.folder.is_forced()? {
            bootstrap::vote_for_jump(log.clone(), &applier).await?;
        }
        if let Some(Order::Given(moment)) = applier.folder.order()? {
            let founders = order::until_due(node, &applier.folder, moment).await?;
            bootstrap::by_force(node, log.clone(), &applier, founders).await?;
        } else if applier.folder.is_forced()? {
            let founders = Founders { voters: applier.folder.founders()?, term: 0 };
            bootstrap::by_force(node, log.clone(), &applier, founders).await?;
        } else if applier.folder.is_first_member()? {
            bootstrap::from_nothing(node, &log, applier.folder.founders()?).await?;
            applier.clock.found_group();
            applier.folder.set_state(
                FolderState::Member(identity),
                node.genesis.hash,
                Vec::new(),
            )?;
        }
        consult_mark(node, identity, log.clone(), &applier, &quorum).await?;

        let (net, carriers) = (node.net.clone(), Carriers::new(node.net.clone()));
        net.spawn(carriers.clone().keep_warm(node.role, log.clone()));
        let network = Network {
            net,
            quorum: quorum.clone(),
            elections: elections.clone(),
            carriers: carriers.clone(),
        };
        let machine = StateMachine(applier.clone());
        let thread = node.group_thread.as_ref().expect("a replica is a log or a ledger");
        // Raft's tasks, and the connections that they make, stay where they are started.
        let raft =
            thread.spawn(Raft::new(id, Arc::new(raft_config()), network, log.clone(), machine));
        let raft = raft.await.map_err(Fatal::raft)?.map_err(Fatal::raft)?;

        let roll_calls =
            thread.spawn(roll_call::run(quorum.clone(), raft.clone(), node.net.clone()));

        let term = raft.with_raft_state(|state| state.vote_ref().leader_id.term);
        let term = term.await.map_err(Fatal::raft)?;
        let (set_status, status) = watch::channel(Status { term, ..Status::default() });
        let (set_failure, failure) = watch::channel(None);
        let net = node.net.clone();
        let health = node.health.clone();
        let history = Arc::new(HistoryCheck { raft: raft.clone(), quorum: quorum.clone(), health });
        let (reads, proposer) = {
            let _inside = thread.enter();
            let reads =
                Reads::start(history.clone(), elections.clone(), net.clone(), status.clone());
            (
                reads,
                Proposer::start(
                    raft.clone(),
                    applier.clone(),
                    quorum.clone(),
                    elections.clone(),
                    net,
                    status.clone(),
                ),
            )
        };
        let replica = Self(Arc::new(Parts {
            identity,
            raft,
            applier,
            proposer,
            reads,
            history,
            carriers,
            quorum,
            elections,
            newcomer: Default::default(),
            later_voters: Default::default(),
            status,
            failure,
        }));
        if node.archive.is_none() || node.is_drill() {
            replica.serve_under(Permit::Endless);
        }
        let copies = Copies::new(node, &replica);
        server::serve(replica.clone(), node, copies.clone());

        clock::serve(&replica, &node.net);

        let (this, health) = (replica.clone(), node.health.clone());
        let clocks = thread.spawn(clock::follow(
            replica.clone(),
            node.net.clone(),
            node.role,
            health.clone(),
            operators_clock,
        ));
        let electing = thread.spawn(elect::run(replica.clone(), node.net.clone(), health.clone()));
        let (net, role, data_dir) = (node.net.clone(), node.role, node.data_dir.clone());
        let node = node.clone();
        tokio::spawn(async move {
            let parts: [BoxFuture<Result<(), Fatal>>; _] = [
                status::run(&this, &set_status, &health).boxed(),
                compact::run(&this, &log, &copies.catch_ups, min_kept_log_bytes).boxed(),
                joined(roll_calls).map(Result::flatten).boxed(),
                joined(electing).map(Result::flatten).boxed(),
                joined(clocks).boxed(),
                health.alarmed().map(|alarm| Err(Fatal::Alarm(alarm))).boxed(),
                async { keeper::run(this.0.quorum.clone(), node, identity).await }.boxed(),
                async { health.heartbeat().await }.boxed(),
                async { this.0.applier.clock.keep_saved().await }.boxed(),
                async { members::finish_changes(&this, &net).await }.boxed(),
                async { lineage::run(&this, &net, role, &health, witness).await }.boxed(),
                async { elect::outgrown::stop_a_fork(&this, &health).await }.boxed(),
                async { scrub::run(&this, data_dir).await }.boxed(),
                async { descriptors::keep_reserve().await }.boxed(),
                async { copies.tidy(&set_status).await }.boxed(),
                async { this.0.proposer.tick(&this.0.raft, &this.0.applier).await }.boxed(),
            ];
            // Unlike `select!`, this polls only the parts that have been woken.
            let stopped = FuturesUnordered::from_iter(parts).select_next_some().await;
            set_status.send_replace(Status::default());
            if health.alarm().is_some() {
                this.0.raft.shutdown().await.ok();
            }
            set_failure.send_replace(stopped.err());
        });
        Ok(replica)
    }
}

/// The end of a task, which is aborted if this is dropped.
fn joined<T>(task: JoinHandle<T>) -> impl Future<Output = Result<T, Fatal>> {
    AbortOnDropHandle::new(task).map(|ended| ended.map_err(Fatal::raft))
}

/// Finds out whether the disk is as an earlier process of this boot left it.
async fn consult_mark<M: Machine>(
    node: &Node,
    identity: Identity,
    mut log: Log,
    applier: &Applier<M>,
    quorum: &QuorumTracker,
) -> Result<(), Fatal> {
    let vote = log.read_vote().await.map_err(Fatal::raft)?;
    let ballot = vote.map(|vote| vote.leader_id);
    let disk = Position { ballot, last: log.last().max(applier.durable().applied) };
    let (file, mark) = match MarkFile::open(&node.data_dir, &(identity, &node.name)) {
        Ok((file, mark)) => (Some(file), mark),
        Err(error) => {
            // A mark that is not kept up must not be found by a later start.
            erase_mark(&node.data_dir).map_err(|error| Fatal::io(&node.data_dir, &error))?;
            tracing::warn!(%error, "no mark can be kept, so each restart counts as a reboot");
            (None, None)
        }
    };
    quorum.start(disk, file, mark);
    if let Some(missing) = quorum.missing() {
        tracing::warn!(%missing, "this disk lacks an entry that this replica once synced");
        // With other voters, it is theirs to say whether the entry was committed, and to refill it.
        let me = member_id(&node.name);
        let is_replaying = vote.is_some_and(|vote| has_a_later_leader(me, vote, disk.last));
        if applier.durable().membership.voter_ids().eq([me]) && !is_replaying {
            return Err(evidence::only_copy_is_old(&node.health, missing));
        }
    }
    // The replica takes back a vote that its disk forgot, and so refuses a deposed leader.
    if let Some(leader_id) = mark.and_then(|mark| mark.position.ballot)
        && Some(leader_id) > ballot
    {
        log.save_vote(&Vote { leader_id, committed: false }).await.map_err(Fatal::raft)?;
    }
    Ok(())
}

async fn open<M: Machine>(
    node: &Node,
    identity: Identity,
    folder: Folder,
    config: M::Config,
    quorum: QuorumTracker,
) -> Result<(Log, Arc<Applier<M>>), Fatal> {
    let (data, genesis) = (node.data.clone(), node.genesis.hash);
    let mark = MarkFile::open(&node.data_dir, &(identity, &node.name)).ok().and_then(|it| it.1);
    let open = move || {
        let disk = folder.open()?;
        // A start that has failed so far has left the folder to the release that wrote it.
        folder.convert(identity, genesis)?;
        data.set_generation(identity.generation).map_err(Fatal::raft)?;
        // No append mends bytes that the tables point to, even if the log takes them for a torn write.
        disk.check_last_loans()?;
        let log = Log::open(folder.wal(), quorum.clone()).or_else(|refusal| {
            // A hole may also be a synced block that was lost. That makes this an old disk, which
            // is safe only where other voters can refill it.
            let has_peers = disk.checkpoint(&disk.snapshot()).membership.voter_ids().count() > 1;
            let synced = mark.and_then(|mark| mark.position.last);
            let is_damaged = matches!(refusal, Fatal::Damaged { .. });
            match is_damaged && has_peers && Log::cut_at_hole(&folder.wal(), synced)? {
                true => Log::open(folder.wal(), quorum.clone()),
                false => Err(refusal),
            }
        })?;
        Ok((log.clone(), Arc::new(Applier::new(config, folder, disk, log, quorum)?)))
    };
    spawn_blocking(open).await.map_err(Fatal::raft)?
}
