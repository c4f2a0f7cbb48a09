//! What a replica may do right now, judged by whether entries keep committing.
//!
//! A leader commits an entry at least every [`TICK`], so progress proves a quorum under the
//! bad-disk rule, which openraft's own leases know nothing of. An entry of megabytes counts as progress
//! while its bytes move. No safety depends on these timers.

use std::time::{Duration, Instant};

use kestrel_node::{Health, Slowness};
use openraft::{RaftMetrics, async_runtime::WatchReceiver};
use tokio::{sync::watch, time::timeout_at};

use crate::{Fatal, Machine, Replica, rejoin::Sender, replica::metrics_of, types::Types};

pub const TICK: Duration = Duration::from_millis(100);
/// Longer than an election, so that a change of leader does not put every replica out of touch. The
/// time that a majority takes to sync is added three times.
const IN_TOUCH_FOR: Duration = Duration::from_millis(900);
/// About a second's worth at the highest rate of batches.
const MAX_LAG_ENTRIES: u64 = 1024;
/// A replica that has applied this much less than the median voter is not ready.
const MAX_BEHIND: Duration = Duration::from_secs(2);
/// A replica is called slow once it has been so for the first time, until it has not for the second.
const SLOW_AFTER: Duration = Duration::from_millis(300);
const SLOW_UNTIL: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(10);
/// The poll while a replica is in touch with a leader, and has applied an entry within the second time.
/// A change of leader ends it at once.
const CALM_POLL: Duration = Duration::from_millis(50);
const CALM_WITHIN: Duration = Duration::from_millis(400);

/// What a replica may do right now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// It leads, and a quorum has just confirmed that.
    pub leading: bool,
    /// It has started and has yet to rejoin or to learn the time, so it must not answer clients.
    pub recovering: bool,
    /// Its disk is known to hold all that it ever promised, so its answers count in full.
    pub vouches: bool,
    /// Its disk is known to be empty or old, and has not been refilled.
    pub lost_data: bool,
    /// It has rejoined, is nearly up to date, and has just applied an entry.
    pub in_touch: bool,
    /// The way in which it is much slower than most of its peers.
    pub slow: Option<Slowness>,
    /// Every other voter is at a distant site, so its own site's followers have no better source.
    pub is_alone: bool,
    /// The name of the node that seems to lead.
    pub leader: Option<String>,
    /// It rises with each election that this replica starts or hears of.
    pub term: u64,
}

impl Default for Status {
    fn default() -> Self {
        Self {
            leading: false,
            recovering: true,
            vouches: false,
            lost_data: false,
            in_touch: false,
            slow: None,
            is_alone: false,
            leader: None,
            term: 0,
        }
    }
}

impl Status {
    /// Why followers should read from another replica if they can.
    pub fn drawback(&self) -> Option<&'static str> {
        match self {
            // It keeps its time for replication.
            Self { leading: true, is_alone: false, .. } => {
                Some("the leader serves followers only as a last resort")
            }
            Self { slow: Some(_), .. } => {
                Some("this replica is late, and serves only as a last resort")
            }
            _ => None,
        }
    }

    /// Why this replica may not feed a follower, which may have nowhere else to go.
    pub fn reason_not_to_feed(&self, is_last_resort: bool) -> Option<&'static str> {
        match self.in_touch {
            true => self.drawback().filter(|_| !is_last_resort),
            false => Some("this replica is not in touch with a leader"),
        }
    }

    /// Whether only a new leader, or a long silence, would change much.
    fn is_steady(&self, is_elected: bool) -> bool {
        self.in_touch && self.leader.is_some() && self.leading == is_elected
    }

    fn judge(
        raft: &RaftMetrics<Types>,
        own: Sender,
        has_time: bool,
        moving: bool,
        slow: Option<Slowness>,
    ) -> Self {
        let recovering = !own.has_rejoined() || !has_time;
        let [applied, committed] =
            [raft.last_applied, raft.cluster_committed].map(|id| id.map_or(0, |id| id.index));
        let in_touch = !recovering && moving && applied + MAX_LAG_ENTRIES >= committed;
        let leader = raft.current_leader.and_then(|id| raft.membership_config.get_node(&id));
        Self {
            leading: in_touch && has_applied_own_term(raft) && raft.state.is_leader(),
            recovering,
            vouches: own.vouches(),
            lost_data: own.lost_data,
            in_touch,
            slow,
            is_alone: false,
            leader: leader.map(|member| member.name.clone()),
            term: raft.current_term,
        }
    }

    fn report(&self, health: &Health) {
        let Self { leading, recovering, vouches, lost_data, in_touch, slow, leader, term, .. } =
            self;
        tracing::info!(
            leading,
            recovering,
            vouches,
            lost_data,
            in_touch,
            ?slow,
            leader,
            term,
            "replica status changed"
        );
        health.set_slow(*slow);
        health.set("leader", leading);
        health.set("recovering", recovering);
        health.set("vouches", vouches);
        health.set("lostData", lost_data);
        metrics::gauge!("kestrel_raft_vouches").set(u8::from(*vouches));
        metrics::gauge!("kestrel_raft_leading").set(u8::from(*leading));
        metrics::gauge!("kestrel_raft_recovering").set(u8::from(*recovering));
        metrics::gauge!("kestrel_raft_in_touch").set(u8::from(*in_touch));
    }
}

/// Returns once this replica does not lead. A leader that is cut off is never told so by Raft.
pub async fn deposed(status: &watch::Receiver<Status>) {
    while status.borrow().leading {
        tokio::time::sleep(TICK).await;
    }
}

pub fn has_applied_own_term(raft: &RaftMetrics<Types>) -> bool {
    raft.last_applied.is_some_and(|id| id.leader_id == raft.vote.leader_id)
}

/// A verdict that changes only once the readings have differed from it for a while.
#[derive(Default)]
struct Settled {
    verdict: Option<Slowness>,
    differs_since: Option<Instant>,
}

impl Settled {
    fn observe(&mut self, reading: Option<Slowness>) -> Option<Slowness> {
        let wait = if self.verdict.is_some() { SLOW_UNTIL } else { SLOW_AFTER };
        if reading == self.verdict
            || self.differs_since.get_or_insert(Instant::now()).elapsed() > wait
        {
            (self.verdict, self.differs_since) = (reading, None);
        }
        self.verdict
    }
}

/// Keeps `status` current until Raft stops.
pub async fn run<M: Machine>(
    replica: &Replica<M>,
    status: &watch::Sender<Status>,
    health: &Health,
) -> Result<(), Fatal> {
    let mut roles = replica.0.raft.server_metrics();
    let (mut applied, mut moved, mut slow) = (None, Instant::now(), Settled::default());
    let (mut in_touch_for, mut members) = (IN_TOUCH_FOR, None);
    let (mut earlier_sync, mut has_new_role) = (Duration::ZERO, true);
    status.borrow().report(health);
    loop {
        let peers = replica.0.elections.compare();
        let is_calm = {
            let raft = metrics_of(&replica.0.raft);
            raft.running_state.as_ref().map_err(Fatal::raft)?;
            if std::mem::replace(&mut applied, raft.last_applied) != applied {
                // Fixed now, since to a replica that is cut off the others seem ever slower.
                in_touch_for = IN_TOUCH_FOR + 3 * earlier_sync;
                moved = moved.max(*replica.0.applier.applied_at.lock());
                metrics::gauge!("kestrel_raft_applied_index")
                    .set(applied.map_or(0, |id| id.index) as f64);
                metrics::gauge!("kestrel_raft_term").set(raft.current_term as f64);
            }
            if peers.awaits_parcels {
                moved = Instant::now();
            }
            if members.as_ref() != Some(&raft.membership_config) {
                let members = members.insert(raft.membership_config.clone());
                let voters = members.voter_ids().filter_map(|id| members.get_node(&id));
                metrics::gauge!("kestrel_raft_voters").set(members.voter_ids().count() as f64);
                health.set("voters", Vec::from_iter(voters.map(|voter| &voter.name)));
            }
            let moving = moved.elapsed() < in_touch_for;
            let (own, has_time) = (replica.0.quorum.sender(), replica.0.applier.clock.is_set());
            // To a replica that is alone, or still starting, the others' silence looks like a slow link.
            let slow = slow.observe(peers.slowness.filter(|_| moving && own.has_rejoined()));
            let now = Status {
                is_alone: peers.is_alone,
                ..Status::judge(&raft, own, has_time, moving, slow)
            };
            health.set_ready(now.in_touch && peers.behind < MAX_BEHIND && replica.may_serve());
            let is_calm = now.is_steady(raft.state.is_leader()) && moved.elapsed() < CALM_WITHIN;
            if *status.borrow() != now {
                now.report(health);
                status.send_replace(now);
            }
            is_calm
        };
        earlier_sync = peers.quorum_sync;
        // Raft tells of a new role just before its other metrics show it.
        let is_calm = is_calm && !has_new_role && peers.slowness.is_none();
        let due = kestrel_net::next_tick(if is_calm { CALM_POLL } else { POLL }).deadline();
        let woken = timeout_at(due, roles.changed()).await;
        has_new_role = woken.is_ok();
        woken.unwrap_or(Ok(())).map_err(|_| Fatal::raft("Raft has shut down"))?;
    }
}
