//! Decides who leads: the voters measure each other, and replace a leader that is dead or slow.
//!
//! openraft's timeouts are fixed, so its own election timer is off and `policy` runs one instead.
//!
//! There is no transfer of leadership, which a leader with a stuck disk or a slow link could not be
//! relied on to make. Once a majority of the voters oppose their leader, they ignore its messages,
//! and hold an ordinary election. To Raft and to the bad-disk rule that is only a cut link, so
//! nothing here can affect safety. Voters that the leader does not reach count toward that majority.
//! A leader that drains [asks for the same treatment](resign).

pub mod outgrown;
pub mod resign;
pub mod standing;
mod trial;

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use kestrel_net::{Net, Peer, next_tick};
use kestrel_node::{Health, Slowness};
use kestrel_protocol::{Role, call};
use kestrel_raft_rules::elect::{backlog, peers, policy, starvation::Starvation, width};
use nix::time::ClockId;
use openraft::{RaftMetrics, async_runtime::WatchReceiver, raft::TransferLeaderRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use crate::{
    Applied, Fatal, Machine, Replica,
    replica::{Raft, metrics_of},
    types::{LeaderId, LogId, MemberId, Types, Vote, member_id},
    wire::{calls::Parcel, client::CALL_LIMIT},
};
use backlog::TimedBacklog;
use peers::{PROBE_INTERVAL_MS, Peers, Report, TURN_ON_LINK_MS};
use policy::Policy;
use width::Inflow;

const STEP: Duration = Duration::from_millis(10);
/// A leader serves nobody until it has applied its whole log, so a replica with more than this left
/// to apply does not stand. It needs no leader to get through them, so one always comes to stand.
const MAX_BACKLOG_TO_STAND: u64 = 128;
/// Members' IDs have 32 bits.
const NOBODY: MemberId = MemberId::MAX;

/// Measures a round trip, and swaps reports.
#[derive(Clone, Serialize, Deserialize)]
pub struct Probe(Report);
call!(Probe => Report, "/raft/Probe", &[Role::Log, Role::Ledger]);

/// How this replica compares with the others.
pub struct Comparison {
    pub slowness: Option<Slowness>,
    pub behind: Duration,
    /// How long a majority takes to sync an entry.
    pub quorum_sync: Duration,
    /// It has applied all that the others have, and the next entry is large and on its way.
    pub awaits_parcels: bool,
    /// Every other voter is at a distant site.
    pub is_alone: bool,
}

/// The policy, on this process's clock. Clones share it.
#[derive(Clone)]
pub struct Elections {
    policy: Arc<Mutex<Policy>>,
    started: Instant,
    /// Ends a long step once the calm has.
    stirred: Arc<Notify>,
    resigning: Arc<tokio::sync::Mutex<()>>,
}

impl Elections {
    pub fn new(me: MemberId) -> Self {
        let policy = Policy::new(Peers::new(me), rand::random());
        let (stirred, resigning) = Default::default();
        Self { policy: Arc::new(policy.into()), started: Instant::now(), stirred, resigning }
    }

    pub fn takes_writes(&self) -> bool {
        self.policy.lock().takes_writes()
    }

    pub fn with<T>(&self, act: impl FnOnce(&mut Policy, u64) -> T) -> T {
        let mut policy = self.policy.lock();
        let now_ms = self.started.elapsed().as_millis() as u64;
        let output = act(&mut policy, now_ms);
        if !policy.is_calm(now_ms) {
            self.stirred.notify_waiters();
        }
        output
    }

    /// Waits until the policy should move on from the step that began at `last`. Returns for how long
    /// after that this thread did not run.
    async fn next_step(&self, last: Instant, is_idle: bool) -> Duration {
        let worked = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Into::into);
        let (stirred, worked_before) = (self.stirred.notified(), worked());
        let due = if self.with(|policy, now_ms| policy.is_calm(now_ms)) && is_idle {
            // Steps fall on the times of the probes.
            let end = next_tick(Duration::from_millis(policy::CALM_STEP_MS)).deadline();
            tokio::time::timeout_at(end, stirred).await.ok();
            end
        } else {
            sleep_until(last + STEP).await;
            last + STEP
        };
        due.elapsed().saturating_sub(worked().saturating_sub(worked_before))
    }

    /// Notes a message from `leader`, and says whether Raft may see it.
    pub fn listens_to(&self, leader: LeaderId) -> bool {
        self.with(|policy, now_ms| policy.listens_to(leader, now_ms))
    }

    /// Waits until this replica has heard its leader again, or has given it up.
    pub async fn until_decided(&self) {
        while self.with(|policy, now_ms| policy.is_undecided(now_ms)) {
            tokio::time::sleep(STEP / 2).await;
        }
    }

    pub fn answer(&self, caller: &str, Probe(report): Probe) -> Report {
        self.with(|policy, now_ms| {
            policy.peers.hear(member_id(caller), report, None, now_ms);
            policy.peers.own.clone()
        })
    }

    pub fn election_time(&self) -> Duration {
        Duration::from_millis(self.policy.lock().election_ms())
    }

    pub fn compare(&self) -> Comparison {
        let policy = self.policy.lock();
        Comparison {
            slowness: policy.peers.slowness(),
            behind: Duration::from_millis(policy.peers.behind_ms()),
            quorum_sync: Duration::from_millis(policy.sync_ms()),
            awaits_parcels: policy.awaits_parcels(),
            is_alone: policy.peers.are_all_far(),
        }
    }

    pub fn is_far(&self, voter: MemberId) -> bool {
        self.policy.lock().peers.is_far(voter)
    }

    async fn try_out(self, fellow: Option<Peer>, load: u64) {
        let rate = async { trial::try_out(fellow?, load).await }.await;
        metrics::counter!("kestrel_raft_link_trials_total").increment(1);
        self.with(|policy, now_ms| policy.trials.ended(rate, now_ms));
    }

    async fn probe(&self, peer: Peer) {
        let (own, asked_ms) = self.with(|policy, now_ms| (policy.peers.own.clone(), now_ms));
        if let Ok(report) = peer.call(&Probe(own), CALL_LIMIT).await {
            let from = member_id(peer.name());
            self.with(|policy, now_ms| policy.peers.hear(from, report, Some(asked_ms), now_ms));
        }
    }
}

/// Ends openraft's own loyalty to the leader of `vote`, which would outlast the policy's. A
/// transfer to nobody does only that.
pub async fn release<M: Machine>(raft: &Raft<M>, vote: Vote) -> Result<(), Fatal> {
    let transfer = TransferLeaderRequest::new(vote, NOBODY, None);
    raft.handle_transfer_leader(transfer).await.map(drop).map_err(Fatal::raft)
}

/// Runs until Raft stops. It makes connections, so it runs on the group's thread.
pub async fn run<M: Machine>(replica: Replica<M>, net: Net, health: Health) -> Result<(), Fatal> {
    trial::serve(&net);
    let turn = Notify::new();
    tokio::select! {
        never = resign::when_draining(&replica, health.drain().hold("another leader")) => never,
        never = resign::when_it_cannot_serve(&replica) => never,
        never = resign::to_join_ledger(&replica, &net) => never,
        stopped = stand_when_due(&replica, &net, &health, &turn) => stopped,
        never = measure(&replica, &net, &health, &turn) => never,
        never = name_leader(&replica, &net) => never,
    }
}

/// The first replies after an election must not send their callers back to the old leader.
async fn name_leader<M: Machine>(replica: &Replica<M>, net: &Net) -> ! {
    let mut status = replica.status();
    loop {
        net.name_leader(status.borrow_and_update().leader.as_deref());
        if status.changed().await.is_err() {
            std::future::pending::<()>().await;
        }
    }
}

async fn stand_when_due<M: Machine>(
    replica: &Replica<M>,
    net: &Net,
    health: &Health,
    turn: &Notify,
) -> Result<(), Fatal> {
    let (raft, elections) = (&replica.0.raft, &replica.0.elections);
    turn.notified().await;
    outgrown::rule_out(replica, net, health).await;
    loop {
        turn.notified().await;
        if !elections.with(|policy, now_ms| policy.should_stand(now_ms)) {
            continue;
        }
        let metrics = metrics_of(raft);
        let [applied, committed] = [metrics.last_applied, metrics.local_committed].map(index);
        // This waits while Raft syncs a vote, which may be this replica's own from the last attempt.
        let (me, waived_term) = (*raft.node_id(), replica.0.quorum.waived_term());
        let read = raft.with_raft_state(move |state| {
            let (vote, last) = (*state.vote_ref(), state.log_ids.last().copied());
            let voters = state.membership_state.effective().voter_ids();
            let is_replaying =
                standing::lacks_a_commit(vote, last, state.cluster_committed().copied())
                    || standing::awaits_forced_history(vote, last, waived_term)
                    || (voters.eq([me]) && standing::has_a_later_leader(me, vote, last));
            (vote, is_replaying)
        });
        let (vote, is_replaying) = read.await.map_err(Fatal::raft)?;
        if is_replaying {
            continue;
        }
        let stands = elections.with(|policy, now_ms| {
            policy.saw(vote.leader_id, now_ms);
            let stands = policy.should_stand(now_ms) && committed <= applied + MAX_BACKLOG_TO_STAND;
            stands.then(|| policy.stood(rand::random(), now_ms))
        });
        if stands.is_some() {
            release(raft, vote).await?;
            raft.trigger().elect(true).await.map_err(Fatal::raft)?;
        }
    }
}

/// Moves the policy on, and says when it is this replica's `turn` to stand. It never waits for Raft,
/// which a stuck disk can block.
async fn measure<M: Machine>(replica: &Replica<M>, net: &Net, health: &Health, turn: &Notify) -> ! {
    let (elections, mut meter) = (&replica.0.elections, Meter::default());
    let (mut stepped, mut probes, mut probe_at) =
        (Instant::now(), FuturesUnordered::new(), Instant::now());
    let mut told = (None, None);
    loop {
        let is_idle = meter.syncing.is_empty() && meter.applying.is_empty();
        let mut step = pin!(elections.next_step(stepped, is_idle));
        let stop = loop {
            tokio::select! {
                Some(()) = probes.next() => {}
                stop = &mut step => break stop,
            }
        };
        stepped = Instant::now();
        let (is_stuck, lacks_permit) = (health.is_stuck(), !replica.may_serve());
        let sends_parcels =
            replica.0.carriers.have_moved_within(Duration::from_millis(TURN_ON_LINK_MS));
        let readings = Readings::of(replica);
        let is_due = elections.with(|policy, now_ms| {
            meter.note(readings, policy, now_ms);
            let own = &mut policy.peers.own;
            own.apply_ms += meter.starvation.observe(stop.as_millis() as u64, now_ms);
            (own.is_stuck, own.sends_parcels) = (is_stuck, sends_parcels);
            own.lacks_permit = lacks_permit;
            own.inflow = meter.inflow.observe(net.slow_bytes(), now_ms);
            if policy.step(now_ms) && !policy.has_leader_resigned() {
                tracing::warn!("a majority finds the leader slow, so this replica now ignores it");
                metrics::counter!("kestrel_raft_leaders_deserted_total").increment(1);
            }
            if policy.should_stand(now_ms) {
                turn.notify_one();
            }
            let stance = (policy.peers.own.opposes, policy.peers.own.resigns);
            let is_news = std::mem::replace(&mut told, stance) != stance;
            (is_news || stepped >= probe_at).then(|| {
                probe_at = next_tick(Duration::from_millis(PROBE_INTERVAL_MS)).deadline();
                let commit_ms = policy.peers.commit_ms(policy.peers.me);
                metrics::gauge!("kestrel_raft_expected_commit_seconds").set(commit_ms as f64 / 1e3);
            })
        });
        if is_due.is_some() {
            let members =
                replica.0.raft.server_metrics().borrow_watched().membership_config.clone();
            let voters = members.voter_ids().filter_map(|id| members.get_node(&id)).collect_vec();
            let topology = net.topology();
            let site = |name: &str| Some((member_id(name), topology.site(name)?.to_owned()));
            let sites = voters.iter().filter_map(|voter| site(&voter.name)).collect();
            let (trial, awaits_parcels) = elections.with(|policy, now_ms| {
                policy.peers.sites = sites;
                (policy.start_trial(rand::random::<u16>().into(), now_ms), policy.awaits_parcels())
            });
            if let Some((fellow, load)) = trial {
                let fellow = members.get_node(&fellow).map(|member| net.peer(&member.name));
                replica.0.carriers.pool.spawn(elections.clone().try_out(fellow, load));
            }
            if awaits_parcels {
                // A parcel that only waited would otherwise seem to move, and prolong itself.
                net.prolong_calls_except::<Parcel>();
            }
            let others = voters.iter().filter(|member| member.name != net.name());
            probes
                .extend(others.map(|member| {
                    elections.probe(replica.0.carriers.like_an_append(&member.name))
                }));
        }
    }
}

/// What this replica's own Raft and disk are doing. Each has a lock, so they are read before the
/// policy's is taken.
struct Readings {
    raft: RaftMetrics<Types>,
    applied: Applied,
    ballot: Option<LeaderId>,
    synced: Option<LogId>,
    vouches: bool,
    vote_wait: Duration,
}

impl Readings {
    fn of<M: Machine>(replica: &Replica<M>) -> Self {
        let (raft, quorum) = (metrics_of(&replica.0.raft), &replica.0.quorum);
        let applied = *replica.0.applier.applied.borrow();
        let (ballot, synced, vouches) =
            (quorum.ballot(), quorum.last_synced(), quorum.sender().vouches());
        Self {
            raft,
            applied,
            ballot,
            synced,
            vouches,
            vote_wait: replica.0.applier.log().vote_wait(),
        }
    }
}

/// Tells the policy of those readings.
#[derive(Default)]
struct Meter {
    syncing: TimedBacklog,
    applying: TimedBacklog,
    inflow: Inflow,
    starvation: Starvation,
}

impl Meter {
    fn note(&mut self, readings: Readings, policy: &mut Policy, now_ms: u64) {
        let Readings { raft, applied, ballot, synced, vouches, vote_wait } = readings;
        policy.peers.set_voters(&raft.membership_config.voter_ids().collect::<Vec<_>>(), now_ms);
        policy.peers.votes_as_committed =
            raft.committed_membership_config.voter_ids().contains(&raft.id);
        if raft.state.is_leader() {
            policy.listens_to(raft.vote.leader_id, now_ms);
        }
        ballot.inspect(|ballot| policy.saw(*ballot, now_ms));
        self.syncing.waited(vote_wait.as_millis() as u64);
        let (own, written) = (&mut policy.peers.own, raft.last_log_index.unwrap_or(0));
        own.sync_ms = self.syncing.observe(written, index(synced), now_ms);
        own.apply_ms = self.applying.observe(index(raft.local_committed), applied.index, now_ms);
        (own.applied_ms, own.vouches, own.last_index) = (applied.now_ms, vouches, Some(written));
    }
}

fn index(entry: Option<LogId>) -> u64 {
    entry.map_or(0, |entry| entry.index)
}
