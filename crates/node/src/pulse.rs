//! Noticing that this node's link is slow, or that it lacks CPU, so that it can be named.
//!
//! About once a second it times its own waking, and a round trip to a replica of the log. The
//! replica's reply gives its round trip to the others, which is what this node is compared with.
//! It also gives the active protocol version, by which a node of any role finds that it is too old.

use std::{
    collections::VecDeque,
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kestrel_net::Net;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{Health, Slowness, minimum_version::exit_if_too_old};

const PERIOD: Duration = Duration::from_secs(1);
const PING_LIMIT: Duration = Duration::from_secs(5);
/// Each verdict rests on this many samples, so that it takes more than one slow replica.
const SAMPLES: usize = 3;
/// By how much a round trip must exceed twice the replicas' own to be slow.
const SLOW_LINK_MS: u64 = 100;
/// A node lacks CPU if it wakes this late on average.
const LATE_MS: u64 = 25;
const WAKINGS: usize = 7;

/// Asks whether a node is there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ping {}
call!(Ping => Pong, "/node/Ping", &[
    Role::Ledger, Role::Log, Role::Builder, Role::Prover, Role::Verifier, Role::Rpc, Role::Front
]);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pong {
    /// Its own round trip to the log.
    pub round_trip_ms: u64,
    pub is_draining: bool,
    /// From a replica, the protocol version that its group has activated. Otherwise 0.
    pub active_version: u32,
}

#[derive(Default)]
struct Samples {
    /// This node's round trips, each with the figure of the replica that answered.
    round_trips_ms: VecDeque<(u64, u64)>,
    best_ever_ms: Option<u64>,
    late_ms: VecDeque<u64>,
}

impl Samples {
    fn note_round_trip(&mut self, own_ms: u64, theirs_ms: u64) {
        self.round_trips_ms.truncate(SAMPLES - 1);
        self.round_trips_ms.push_front((own_ms, theirs_ms));
        self.best_ever_ms = Some(self.best_ever_ms.map_or(own_ms, |best_ms| best_ms.min(own_ms)));
    }

    fn note_waking(&mut self, late_ms: u64) {
        self.late_ms.truncate(WAKINGS - 1);
        // One long freeze is no lack of CPU.
        self.late_ms.push_front(late_ms.min(2 * LATE_MS));
    }

    fn round_trip_ms(&self) -> u64 {
        self.round_trips_ms.iter().map(|(own_ms, _)| *own_ms).min().unwrap_or(0)
    }

    /// A node at a site with no replica is far from them by design, so its own best counts too.
    fn slowness(&self, is_remote: bool) -> Option<Slowness> {
        if self.late_ms.iter().sum::<u64>() >= LATE_MS * WAKINGS as u64 {
            return Some(Slowness::Cpu);
        }
        let theirs_ms = self.round_trips_ms.iter().map(|(_, theirs_ms)| *theirs_ms).min()?;
        let usual_ms = theirs_ms.max(self.best_ever_ms.filter(|_| is_remote).unwrap_or(0));
        let is_slow = self.round_trip_ms() > 2 * usual_ms + SLOW_LINK_MS;
        (is_slow && self.round_trips_ms.len() == SAMPLES).then_some(Slowness::Link)
    }
}

pub(crate) async fn run(net: Net, health: Health) {
    let figure_ms = Arc::new(AtomicU64::new(0));
    let (shared_ms, own) = (figure_ms.clone(), health.clone());
    net.handle(move |_, Ping {}| {
        ready(Ok(Pong {
            round_trip_ms: shared_ms.load(Relaxed),
            is_draining: own.drain().has_begun(),
            active_version: own.active_version(),
        }))
    });
    let (mut samples, mut turn) = (Samples::default(), usize::from(rand::random::<u16>()));
    loop {
        let (pause, started) = (PERIOD.mul_f64(rand::random_range(0.75..1.25)), Instant::now());
        sleep(pause).await;
        samples.note_waking(started.elapsed().saturating_sub(pause).as_millis() as u64);

        let topology = net.topology();
        let others: Vec<_> =
            topology.of_role(Role::Log).filter(|it| it.name != net.name()).collect();
        let site = topology.node(net.name()).map(|me| &me.site);
        let is_remote = others.iter().all(|replica| Some(&replica.site) != site);
        let timed = match others.get(turn % others.len().max(1)) {
            Some(replica) => time_ping(&net, &replica.name).await,
            None => None,
        };
        // It stays with a replica that is near, so that most nodes keep a single connection.
        turn += usize::from(timed.is_none_or(|(own_ms, _)| own_ms > SLOW_LINK_MS));
        timed.inspect(|&(own_ms, theirs_ms)| samples.note_round_trip(own_ms, theirs_ms));
        figure_ms.store(samples.round_trip_ms(), Relaxed);
        health.set_pulse(samples.slowness(is_remote));
    }
}

/// The round trip, and the replica's own. A long one is timed again, as it may have had to connect.
async fn time_ping(net: &Net, replica: &str) -> Option<(u64, u64)> {
    let once = async || {
        let asked = Instant::now();
        let pong = net.peer(replica).call(&Ping {}, PING_LIMIT).await.ok()?;
        exit_if_too_old(pong.active_version);
        Some((asked.elapsed().as_millis() as u64, pong.round_trip_ms))
    };
    let first = once().await?;
    if first.0 > SLOW_LINK_MS { once().await } else { Some(first) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(round_trips_ms: &[(u64, u64)], is_remote: bool) -> Option<Slowness> {
        let mut samples = Samples::default();
        round_trips_ms.iter().for_each(|&(own, theirs)| samples.note_round_trip(own, theirs));
        samples.slowness(is_remote)
    }

    #[test]
    fn a_link_is_slow_only_if_it_is_slower_than_the_replicas_and_to_several_of_them() {
        assert_eq!(after(&[(1, 1), (300, 1), (600, 300), (300, 1)], false), Some(Slowness::Link));
        assert_eq!(after(&[(300, 1), (300, 1), (1, 1)], false), None);
        assert_eq!(after(&[(300, 300); 9], false), None);
    }

    #[test]
    fn a_remote_node_is_slow_only_once_it_is_slower_than_it_was() {
        assert_eq!(after(&[(300, 1); 9], true), None);
        assert_eq!(after(&[(300, 1), (800, 1), (800, 1), (800, 1)], true), Some(Slowness::Link));
    }

    #[test]
    fn waking_late_again_and_again_is_a_lack_of_cpu_and_one_freeze_is_not() {
        let mut samples = Samples::default();
        [0, 1, 30_000, 0, 2, 0, 1].into_iter().for_each(|late_ms| samples.note_waking(late_ms));
        assert_eq!(samples.slowness(false), None);
        [80, 10, 45, 0, 60, 30, 70].into_iter().for_each(|late_ms| samples.note_waking(late_ms));
        assert_eq!(samples.slowness(false), Some(Slowness::Cpu));
    }
}
