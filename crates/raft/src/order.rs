//! Carries out an operator's order to force a recovery, or lets it lapse.
//!
//! The operator gave up what the other replicas held when the order was given, and nothing since.
//! So before a forced start changes anything, it puts every other listed replica on hold, and asks it
//! for its last write. If one is younger than the order, the order lapses. Otherwise the tables
//! record those writes as given up, and `evidence` lets no other disk with more be overwritten.
//!
//! Of two orders the earlier lapses, and a forced start counts as a write. An order can lapse until
//! the one checkpoint that carries it out, so a start that is killed sooner asks everybody again.
//! A disk that is given an order after it has answered is no longer the one that was given up.
//!
//! Only ages are compared, each measured on its own machine, so the clocks need not agree. An order
//! stands only if its greatest age is below the least age of the rest, so any doubt makes it lapse.

use std::{
    collections::BTreeMap,
    future::ready,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use itertools::Itertools;
use kestrel_net::{CallError, Peer, kernels_boot_id, unix_ms};
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use openraft::RaftLogReader;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

use crate::{
    Identity, Machine,
    apply::Applier,
    clock::uptime_ms,
    elect::Elections,
    identity::Gate,
    types::{LogId, MemberId, member_id},
    wire::{client::CALL_LIMIT, server::stopped},
};

/// Replicas that have left the topology are not asked, so this bounds what they can have done.
const LIFETIME_MS: u64 = 10 * 60_000;
const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// A wait that is shorter than this is not logged.
const REPORT_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// It was given at this time, and may yet lapse.
    Given(Moment),
    /// It was given at this time, and has lapsed.
    Lapsed(Moment),
}

/// What tells one state of a replica's disk from any later one that may be worth more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskState {
    /// The last entry with commands.
    pub write: Option<LogId>,
    /// The last order for it, unless that was carried out.
    pub order: Option<Order>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    unix_ms: u64,
    uptime_ms: u64,
    /// A hash of the ID of the boot from which that counts.
    boot: u32,
}

impl Moment {
    pub fn now() -> Self {
        let boot = crc32fast::hash(kernels_boot_id().unwrap_or_default().as_bytes());
        Self { unix_ms: unix_ms(), uptime_ms: uptime_ms(), boot }
    }

    /// `None` in another boot.
    fn least_age_ms(self, now: Self) -> Option<u64> {
        now.uptime_ms.checked_sub(self.uptime_ms).filter(|_| now.boot == self.boot)
    }

    /// Uptime may stand still while a virtual machine is paused, so the wall clock counts too.
    fn greatest_age_ms(self, now: Self) -> Option<u64> {
        Some(self.least_age_ms(now)?.max(now.unix_ms.abs_diff(self.unix_ms)))
    }
}

/// What the other replicas held.
#[derive(Clone, Debug, Default)]
pub struct GivenUp {
    /// The forced replica, and those that answered it. One that is listed later gets no vote.
    pub voters: Vec<String>,
    pub disks: Vec<(MemberId, DiskState)>,
    /// The highest term and index among them.
    pub term: u64,
    pub index: u64,
}

/// Has a replica take no write, and follow no leader but the caller, for some seconds.
#[derive(Clone, Serialize, Deserialize)]
struct Hold;
call!(Hold => Held, "/raft/Hold", &[Role::Log, Role::Ledger]);

#[derive(Clone, Serialize, Deserialize)]
struct Release;
call!(Release => (), "/raft/Release", &[Role::Log, Role::Ledger]);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Held {
    disk: DiskState,
    /// The least time that can have passed since its last write.
    age_ms: u64,
    /// The least age of an order of its own, even one that has lapsed.
    order_age_ms: Option<u64>,
    term: u64,
    index: u64,
}

/// Answers a replica that is being forced. The hold takes effect even while the tables are being
/// opened, and the answer comes once the result has been given them.
pub fn serve<M: Machine>(
    node: &Node,
    identity: Identity,
    elections: Elections,
    own: Option<&Holds>,
) -> Arc<OnceLock<Arc<Applier<M>>>> {
    let (opened, gate, role) = (Arc::new(OnceLock::new()), Gate::new(node, identity), node.role);
    let (applier, held) = (opened.clone(), elections.clone());
    let own = own.map_or_else(Weak::new, |own| Arc::downgrade(&own.0));
    node.net.handle(move |caller, Hold| {
        let is_of_group = caller.role == role && gate.admit(&caller).is_ok();
        // Two replicas with orders must not hold each other.
        if is_of_group && own.strong_count() == 0 {
            if held.holder().is_none() {
                tracing::info!("{} is being forced, so this replica is on hold", caller.name);
            }
            held.hold_for(member_id(&caller.name));
        }
        let applier = applier.get().cloned();
        // A replica of another history takes no copy, so it has nothing to give up.
        async move { if is_of_group { report(applier).await } else { Ok(Held::default()) } }
    });
    node.net.handle(move |caller, Release| {
        elections.end_hold_for(member_id(&caller.name));
        ready(Ok(()))
    });
    opened
}

async fn report<M: Machine>(applier: Option<Arc<Applier<M>>>) -> Result<Held, CallError> {
    let applier = applier.ok_or_else(|| stopped("the tables are not open yet"))?;
    // It is read first, since a forced start makes its write before it clears its order.
    let order = applier.folder.order().map_err(stopped)?;
    let arrival = applier.folder.arrival().map_err(stopped)?;
    let arrival = arrival.ok_or_else(|| stopped("its manifest has been replaced"))?;
    let order_age_ms = order.map(|(Order::Given(at) | Order::Lapsed(at))| {
        at.least_age_ms(Moment::now()).unwrap_or_else(|| arrival.age_ms())
    });
    let write = applier.last_write().await.map_err(stopped)?;
    let (mut log, applied) = (applier.log(), applier.applied.borrow().index);
    let vote = log.read_vote().await.map_err(stopped)?;
    Ok(Held {
        disk: DiskState { write: write.map(|write| write.entry), order },
        age_ms: write.map_or(u64::MAX, |write| {
            let trusted_ms = arrival.trusted_age_ms(write.entry, applier.clock.is_set());
            applier.clock.least_age_ms(write.clock_ms).min(trusted_ms)
        }),
        order_age_ms,
        term: vote.map_or(0, |vote| vote.leader_id.term),
        index: log.span().end.max(applied),
    })
}

/// What is known of one other replica.
#[derive(Clone, Copy, Debug)]
enum Finding {
    Unknown,
    /// Its last write is older than the order, but an append may still have been on its way.
    Older(Held),
    /// It has said the same twice.
    Settled(Held),
    Younger,
}

impl Finding {
    /// Takes an answer that was made while the order's age was between these two.
    fn after(self, held: Held, [asked_ms, heard_ms]: [u64; 2]) -> Self {
        match self {
            Self::Younger => self,
            _ if held.order_age_ms.is_some_and(|age_ms| age_ms <= heard_ms) => Self::Younger,
            // That order is about to lapse.
            _ if matches!(held.disk.order, Some(Order::Given(_))) => Self::Unknown,
            Self::Older(was) | Self::Settled(was) if was.disk == held.disk => Self::Settled(held),
            _ if held.disk.write.is_none() || held.age_ms > heard_ms => Self::Older(held),
            _ if held.age_ms < asked_ms => Self::Younger,
            _ => Self::Unknown,
        }
    }
}

type Findings = watch::Sender<BTreeMap<String, Finding>>;

/// Keeps the other replicas on hold until it is dropped.
pub struct Holds(Arc<watch::Receiver<BTreeMap<String, Finding>>>);

impl Holds {
    /// `None` if the order may be too old.
    pub fn start(node: &Node, given: Moment) -> Option<Self> {
        let now = Moment::now();
        let (Some(age_ms), since_ms) = (given.greatest_age_ms(now), now.uptime_ms) else {
            return lapse(
                "it was given on another machine or before a reboot, so its age is unknown",
            );
        };
        if age_ms > LIFETIME_MS {
            return lapse("it is over ten minutes old");
        }
        let (findings, seen) = watch::channel(BTreeMap::new());
        let (net, role) = (node.net.clone(), node.role);
        let follow_topology = move |findings: &Findings| {
            let topology = net.topology();
            let others = || topology.of_role(role).filter(|peer| peer.name != net.name());
            findings.send_modify(|all| {
                all.retain(|name, _| others().any(|peer| peer.name == *name));
                for peer in others() {
                    all.entry(peer.name.clone()).or_insert_with(|| {
                        let age_ms = move || age_ms + uptime_ms() - since_ms;
                        tokio::spawn(hold(net.peer(&peer.name), age_ms, findings.clone()));
                        Finding::Unknown
                    });
                }
            });
        };
        follow_topology(&findings);
        tokio::spawn(async move {
            while !findings.is_closed() {
                follow_topology(&findings);
                sleep(ASK_INTERVAL).await;
            }
        });
        Some(Self(seen.into()))
    }

    /// Waits for every other replica's answer. `None` if the order has lapsed.
    pub async fn given_up(&self, node: &Node) -> Option<GivenUp> {
        let (started, mut reported) = (tokio::time::Instant::now(), String::new());
        let given_up = loop {
            let (mut given_up, mut awaited) = (GivenUp::default(), Vec::new());
            let findings = self.0.borrow().clone();
            given_up.voters = findings.keys().chain([&node.name]).cloned().collect();
            for (name, finding) in &findings {
                match finding {
                    Finding::Settled(held) => {
                        given_up.disks.push((member_id(name), held.disk));
                        given_up.term = given_up.term.max(held.term);
                        given_up.index = given_up.index.max(held.index);
                    }
                    _ => awaited.push(name),
                }
            }
            if let Some((name, _)) = findings.iter().find(|it| matches!(it.1, Finding::Younger)) {
                break lapse(&format!(
                    "{name} has a write, or an order of its own, that may be later than this order"
                ));
            } else if awaited.is_empty() {
                break Some(given_up);
            }
            let awaited = format!("{} to run", awaited.iter().join(", "));
            if started.elapsed() > REPORT_AFTER && awaited != reported {
                report_wait(node, Some(&awaited));
                reported = awaited;
            }
            sleep(ASK_INTERVAL / 5).await;
        };
        report_wait(node, None);
        given_up
    }
}

/// Says in the log and the status what a forced start is waiting for.
pub fn report_wait(node: &Node, awaited: Option<&str>) {
    let sentence =
        awaited.map(|it| format!("{} is being forced, and is waiting for {it}", node.name));
    sentence.as_ref().inspect(|sentence| tracing::warn!("{sentence}"));
    node.health.set("waitingFor", awaited);
    node.health.set("forcingProblem", sentence);
}

async fn hold(peer: Peer, age_ms: impl Fn() -> u64, findings: Findings) {
    while !findings.is_closed() && findings.borrow().contains_key(peer.name()) {
        let asked_ms = age_ms();
        let (answer, between) = (peer.call(&Hold, CALL_LIMIT).await, [asked_ms, age_ms()]);
        let update = |finding: &mut Finding| match (answer, *finding) {
            (Ok(held), was) => *finding = was.after(held, between),
            // It may come back with another disk, or an order.
            (Err(_), Finding::Settled(held)) => *finding = Finding::Older(held),
            (Err(_), _) => {}
        };
        findings.send_modify(|all| _ = all.get_mut(peer.name()).map(update));
        sleep(ASK_INTERVAL).await;
    }
    // If this is lost, the hold runs out.
    peer.call(&Release, CALL_LIMIT).await.ok();
}

fn lapse<T>(reason: &str) -> Option<T> {
    tracing::warn!(
        "the order to force a recovery from this replica has lapsed, because {reason}; it starts \
         as an ordinary member. To force one, stop every replica of the group and give the order again"
    );
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::LeaderId;

    #[test]
    fn neither_a_leap_nor_a_reboot_makes_an_order_seem_younger() {
        let at = |unix_ms, uptime_ms, boot| Moment { unix_ms, uptime_ms, boot };
        let ages = |now| {
            let given = at(50_000, 9_000, 1);
            given.least_age_ms(now).zip(given.greatest_age_ms(now))
        };
        for (unix_ms, greatest_ms) in [(53_000, 3_000), (50_000, 3_000), (83_000, 33_000)] {
            assert_eq!(ages(at(unix_ms, 12_000, 1)), Some((3_000, greatest_ms)));
        }
        for uptime_ms in [1_000, 3_000, 12_000] {
            assert_eq!(ages(at(53_000, uptime_ms, 2)), None);
        }
    }

    #[test]
    fn a_write_is_given_up_only_if_it_is_older_than_the_order_and_stays_the_last() {
        let held = |index, age_ms| {
            let write = Some(LogId::new(LeaderId { term: 1, node_id: 1 }, index));
            Held { disk: DiskState { write, order: None }, age_ms, ..Held::default() }
        };
        let after = |answers: &[Held]| {
            answers.iter().fold(Finding::Unknown, |was, held| was.after(*held, [500, 600]))
        };
        assert!(matches!(after(&[held(1, 601), held(1, 601)]), Finding::Settled(_)));
        assert!(matches!(after(&[held(1, 601), held(2, 601)]), Finding::Older(_)));
        assert!(matches!(after(&[held(1, 550), held(1, 550)]), Finding::Unknown));
        assert!(matches!(after(&[held(1, 601), held(2, 499), held(1, 601)]), Finding::Younger));
    }

    #[test]
    fn an_order_that_has_lapsed_still_outranks_an_earlier_one() {
        let after = |order: fn(Moment) -> Order, age_ms| {
            let disk = DiskState { write: None, order: Some(order(Moment::now())) };
            let held = Held { disk, order_age_ms: Some(age_ms), ..Held::default() };
            Finding::Unknown.after(held, [500, 600])
        };
        assert!(matches!(after(Order::Lapsed, 600), Finding::Younger));
        assert!(matches!(after(Order::Lapsed, 601), Finding::Older(_)));
        assert!(matches!(after(Order::Given, 601), Finding::Unknown));
    }
}
