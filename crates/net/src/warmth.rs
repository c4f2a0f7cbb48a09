//! Keeps the connections that a failover will need open, and their TCP windows wide.
//!
//! A connection to a distant site needs two round trips to open, and about seven more before it carries
//! a megabyte in one. After an election it must at once carry the whole load, and all that has gathered
//! meanwhile. So while there is a load, padding goes through each idle connection to a far replica, in
//! the bursts that [`steps`] allows. With no load, or at one site, nothing is opened and nothing is sent.
//!
//! Every release ignores the padding. `journal/warm-connections.md` has the figures.

mod steps;

use std::{
    collections::HashMap,
    fs,
    sync::{Arc, Once, Weak},
    time::Duration,
};

use futures::future::join_all;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use self::steps::{Room, Steps};
use crate::{CallError, FAR, Net, Peer, connection::Connection, routes::NOT_SERVED};

/// A round takes one step on each connection, and lasts at least this long.
const ROUND: Duration = Duration::from_secs(1);
const STEP_LIMIT: Duration = Duration::from_secs(3);
/// A connection that carries this share of the load is left alone.
const BUSY_SHARE: u64 = 8;

/// No node serves it, and the refusal shows that all before it has arrived.
#[derive(Clone, Serialize, Deserialize)]
struct Echo;
call!(Echo => (), "/net/Echo", &[]);

impl Net {
    /// Keeps this node's connections to the far replicas of `group` ready for what it sends to their
    /// leader.
    pub async fn keep_warm(self, group: Role) -> ! {
        self.keep_warm_to_lead(group, |_| Vec::new(), || 0).await
    }

    /// The same for one of those replicas, which may come to send its log to the others. It has `further`
    /// connections to each, and `logged_bytes` counts what its log has taken.
    pub async fn keep_warm_to_lead(
        self,
        group: Role,
        further: impl Fn(&str) -> Vec<Peer>,
        logged_bytes: impl Fn() -> u64,
    ) -> ! {
        let mut replicas = HashMap::<String, Replica>::new();
        let (mut began, mut pause, mut logged) = (Instant::now(), ROUND, logged_bytes());
        loop {
            sleep_until(began + pause).await;
            let topology = self.topology();
            let is_elsewhere = |name: &str| topology.site(name) != topology.site(self.name());
            replicas.retain(|name, _| topology.node(name).is_some());
            for name in topology.of_role(group).map(|node| &node.name) {
                let new = || Replica::new(self.peer(name), further(name));
                replicas.entry(name.clone()).or_insert_with(new);
            }
            let sent = replicas.values_mut().map(Replica::count_sent).max().unwrap_or(0);
            let before = std::mem::replace(&mut logged, logged_bytes());
            let bytes = sent.max(logged - before);
            let took = std::mem::replace(&mut began, Instant::now()).elapsed();
            let load = (bytes as f64 / took.as_secs_f64()) as u64;
            pause = ROUND;
            if Steps::is_worth_it(load) {
                let far = replicas.iter_mut().filter(|(name, _)| is_elsewhere(name));
                let padding = join_all(far.map(|(_, it)| it.warm(load, bytes / BUSY_SHARE))).await;
                // So the padding never comes to more than the load.
                pause = ROUND.max(ROUND.mul_f64(padding.iter().sum::<u64>() as f64 / load as f64));
            }
        }
    }
}

/// The connections to one replica, of which the first is for small calls.
struct Replica {
    lanes: Vec<Lane>,
    room: Room,
}

impl Replica {
    fn new(peer: Peer, further: Vec<Peer>) -> Self {
        let peers = [peer.clone(), peer.for_large()].into_iter().chain(further);
        Self { lanes: peers.map(Lane::new).collect(), room: Room::default() }
    }

    /// What calls have sent to it since the last count.
    fn count_sent(&mut self) -> u64 {
        self.lanes.iter_mut().map(Lane::count_sent).sum()
    }

    /// Takes a step on each connection that has lately sent under `busy_bytes`. Returns the padding's size.
    async fn warm(&mut self, load: u64, busy_bytes: u64) -> u64 {
        let first = &self.lanes[0];
        if first.peer.is_out_of_reach() {
            return 0;
        }
        if self.room.is_paused(Instant::now())
            || !self.room.is_clear(first.time(0).await)
            || self.room.round_trip() < FAR
        {
            return 0;
        }
        static WARNING: Once = Once::new();
        WARNING.call_once(warn_if_windows_close);
        let (mut padding, first) = (0, Lane::new(first.peer.clone()));
        for lane in self.lanes.iter_mut().filter(|lane| lane.lately_bytes < busy_bytes) {
            // With no step due, the echo still opens the connection, or shows that it has died.
            let bytes = lane.peer.connected().and_then(|_| lane.steps.due(load, Instant::now()));
            let took = lane.time(bytes.unwrap_or(0)).await;
            lane.count_sent();
            if let Some(bytes) = bytes {
                padding += bytes;
                let is_clear = self.room.is_clear(first.time(0).await);
                let (took, now) = (took.filter(|_| is_clear), Instant::now());
                if !lane.steps.taken(bytes, took, self.room.round_trip(), now) {
                    self.room.pause(now);
                    break;
                }
            }
            if took.is_none() {
                break;
            }
        }
        metrics::counter!("kestrel_net_padding_bytes_total").increment(padding);
        padding
    }
}

/// One connection, and those that replace it.
struct Lane {
    peer: Peer,
    /// The one that the rest is about.
    connection: Weak<Connection>,
    steps: Steps,
    counted_bytes: u64,
    /// Between the last two counts.
    lately_bytes: u64,
}

impl Lane {
    fn new(peer: Peer) -> Self {
        let (connection, steps) = Default::default();
        Self { peer, connection, steps, counted_bytes: 0, lately_bytes: 0 }
    }

    fn count_sent(&mut self) -> u64 {
        let connection = self.peer.connected();
        let current = connection.as_ref().map_or_else(Weak::new, Arc::downgrade);
        if !current.ptr_eq(&self.connection) {
            *self = Self { connection: current, ..Self::new(self.peer.clone()) };
        }
        let bytes = connection.map_or(0, |it| it.sent_bytes());
        self.lately_bytes = bytes - std::mem::replace(&mut self.counted_bytes, bytes);
        self.lately_bytes
    }

    /// How long `padding` bytes and an echo take. `None` if the replica does not answer.
    async fn time(&self, padding: u64) -> Option<Duration> {
        let began = Instant::now();
        if let Some(connection) = self.peer.connected() {
            timeout(STEP_LIMIT, connection.pad(padding as usize)).await.ok()?.ok()?;
        }
        let refusal = self.peer.call(&Echo, STEP_LIMIT).await;
        matches!(refusal, Err(CallError::Unavailable(why)) if why.ends_with(NOT_SERVED))
            .then(|| began.elapsed())
    }
}

/// No option of a socket prevents that, except the choice of BBR, which most systems allow only to root.
fn warn_if_windows_close() {
    let setting = |name| fs::read_to_string(format!("/proc/sys/net/ipv4/tcp_{name}"));
    if setting("slow_start_after_idle").is_ok_and(|it| it.trim() != "0")
        && setting("congestion_control").is_ok_and(|it| !it.starts_with("bbr"))
    {
        tracing::warn!(
            "this system narrows idle TCP connections, so a failover to a distant site will take \
             seconds longer; set net.ipv4.tcp_slow_start_after_idle=0"
        );
    }
}
