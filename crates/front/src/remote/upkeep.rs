//! Keeps a session open with every rpc node, and the front's readiness current.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::{Arc, atomic::Ordering::SeqCst},
    time::{Duration, Instant},
};

use futures::StreamExt;
use kestrel_admission::Request;
use kestrel_net::Replies;
use kestrel_node::{Ping, Slowness};
use kestrel_protocol::{Position, Role};
use kestrel_rpc_types::{
    peers::ask_peers,
    wire::{Fitness, ToFront, Told, Topic},
};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Shared,
    log_contact::Hearing,
    nodes::{SILENCE, TICK},
    session::Session,
};

/// A node [trails](Fitness::Trailing) while it lacks what was shown this many ticks ago.
const TRAILING_TICKS: usize = 10;
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A session ends once its node has been silent for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// A front stays ready while its best node has been silent for less than this. A pause at the only
/// fit node would otherwise take every front out of its balancer.
const TOLERATED_SILENCE: Duration = Duration::from_millis(800);
const PING_INTERVAL: Duration = Duration::from_millis(250);

/// Takes a node out of use when its session ends, in whatever way.
struct InUse<'a>(&'a Shared, Arc<Session>);

impl Drop for InUse<'_> {
    fn drop(&mut self) {
        self.0.nodes.write().remove(&self.1.name);
        self.0.note_head(&self.1.name, None);
        self.1.end();
    }
}

impl Shared {
    pub(super) async fn keep_sessions(self: &Arc<Self>) -> ! {
        let (mut topology, mut kept) = (self.net.watch_topology(), HashMap::new());
        loop {
            let now = topology.borrow_and_update().clone();
            kept.retain(|name: &String, _| now.admits(name, Role::Rpc));
            for node in now.of_role(Role::Rpc) {
                kept.entry(node.name.clone()).or_insert_with(|| {
                    AbortOnDropHandle::new(tokio::spawn(
                        self.clone().keep_session(node.name.clone()),
                    ))
                });
            }
            if topology.changed().await.is_err() {
                std::future::pending().await
            }
        }
    }

    async fn keep_session(self: Arc<Self>, name: String) {
        loop {
            if let Ok((session, messages)) =
                Session::open(self.net.peer(&name), self.appended.clone(), self.shown.clone()).await
            {
                let in_use = InUse(&self, session);
                tokio::select! {
                    () = self.listen(&in_use.1, messages) => {}
                    _ = self.watch_condition(&in_use.1) => {}
                    () = self.watch_head(&in_use.1) => {}
                    never = self.note_turns(&name) => never,
                }
                tracing::debug!(rpc = name, "a session has ended");
            }
            sleep(REDIAL_AFTER).await;
        }
    }

    async fn note_turns(&self, name: &str) -> ! {
        loop {
            sleep(TICK).await;
            self.nodes.write().note_turn(name);
        }
    }

    async fn listen(&self, session: &Session, mut messages: Replies<ToFront>) {
        let mut last_recovery = None;
        while let Some(Ok(ToFront { generation, recovery, head, shown, items })) =
            messages.next().await
        {
            if generation != self.data.generation() {
                for item in items {
                    if let Told::Condition(condition) = item.told {
                        let hears_harrowgate = condition.fitness < Fitness::Unsure;
                        return self.generations.note_other(generation, recovery, hears_harrowgate);
                    }
                }
                continue;
            }
            if !self.is_of_last_recovery(recovery) {
                return;
            }
            if last_recovery.replace(recovery).is_some_and(|last| last != recovery) {
                // It may have worked out these answers before it heard.
                session.give_up_unanswered();
            }
            let is_for_a_client = items.iter().any(|item| item.told.is_for_a_client());
            if self.shown.raise(recovery, head, is_for_a_client.then_some(shown)).is_none() {
                return;
            }
            session.deliver(items);
        }
    }

    /// Every reply names the front's generation and recovery, so it takes nothing from a node that
    /// has yet to hear of them.
    fn is_of_last_recovery(&self, recovery: u64) -> bool {
        if recovery > self.data.recovery() {
            // It may have undone that append.
            self.appended.store(0, SeqCst);
            self.data.note_recovery(recovery);
            self.generations.note_recovery(recovery);
        }
        recovery == self.data.recovery()
    }

    async fn watch_condition(&self, session: &Arc<Session>) -> Option<()> {
        let (mut asked_at, mut floors) = (Instant::now(), VecDeque::new());
        loop {
            let since = std::mem::replace(&mut asked_at, Instant::now());
            let shown = self.shown.head();
            floors.push_front(self.shown.floor());
            let overdue = floors.remove(TRAILING_TICKS).unwrap_or_default();
            let shed_at_distance = self.shed.lock().filter(|(at, _)| *at >= since).map(|it| it.1);
            let is_sending =
                shed_at_distance.is_some() || self.judged_at.lock().is_some_and(|at| at >= since);
            let mut question = session
                .ask(&Request::default(), Topic::Condition { is_sending, shed_at_distance }.into())
                .await;
            let Told::Condition(mut condition) =
                timeout(LONGEST_SILENCE, question.next()).await.ok()??
            else {
                return None;
            };
            if condition.fitness == Fitness::Unsure && condition.head < shown {
                condition.fitness = Fitness::Behind;
            }
            if !overdue.is_reached_by(&condition.shown) {
                condition.fitness = condition.fitness.max(Fitness::Trailing);
            }
            self.nodes.write().note(session, *condition, asked_at.elapsed());
            sleep(TICK).await;
        }
    }

    async fn watch_head(&self, session: &Arc<Session>) {
        let mut last = 0;
        self.note_head(&session.name, Some((last, Position(0))));
        while let Some(Told::Head { number, end }) = session
            .ask(&Request::default(), Topic::HeadAfter { number: last }.into())
            .await
            .next()
            .await
        {
            self.note_head(&session.name, Some((number, end)));
            last = number;
        }
    }

    /// A node's head is forgotten with its session, since a recovery may have undone it.
    fn note_head(&self, name: &str, head: Option<(u64, Position)>) {
        let mut heads = self.heads.lock();
        heads.remove(name);
        heads.extend(head.map(|head| (name.to_owned(), head)));
        if let Some(&newest) = heads.values().max() {
            self.head.send_if_modified(|head| std::mem::replace(head, newest) != newest);
        }
    }

    pub(super) async fn watch_log(&self) -> ! {
        loop {
            let asked_at = Instant::now();
            if ask_peers(&self.net, Role::Log, Ping {}).next().await.is_some() {
                self.log_contact.lock().note_answer(asked_at, Instant::now());
            }
            sleep(PING_INTERVAL).await;
        }
    }

    pub(super) async fn report(&self) -> ! {
        loop {
            self.report_once();
            sleep(TICK).await;
        }
    }

    fn report_once(&self) {
        let (nodes, health) = (self.nodes.read(), &self.health);
        let hearing = nodes.chosen().map(|node| match &node.condition {
            it if !it.hears_log => Hearing::Lost,
            it if it.misses_log => Hearing::Pausing,
            _ => Hearing::Current,
        });
        let is_cut_off = self.log_contact.lock().is_cut_off(hearing.max(), Instant::now());
        let fitness = nodes.fitness(TOLERATED_SILENCE);
        let waiting_for = match fitness {
            None => Some("an rpc node of its generation and recovery"),
            Some(fitness) if fitness >= Fitness::Leaving => Some("an rpc node that is ready"),
            Some(_) if !self.has_checked_head.load(SeqCst) => Some("Harrowgate"),
            Some(_) => is_cut_off.then_some("the log"),
        };
        health.set_slow(is_cut_off.then_some(Slowness::CutOff));
        health.set("waitingFor", waiting_for);
        health.set("head", self.head.borrow().0);
        health.set("asks", Vec::from_iter(nodes.chosen().map(|node| &node.session.name)));
        let all = nodes.all().map(|node| (&node.session.name, node.fitness(SILENCE)));
        health.set("rpcNodes", BTreeMap::from_iter(all));
        health.set_ready(waiting_for.is_none());
        metrics::gauge!("kestrel_front_rpc_nodes").set(nodes.all().count() as f64);
        metrics::gauge!("kestrel_front_rpc_nodes_asked").set(nodes.chosen().count() as f64);
        let is_stranded = fitness.is_none_or(|it| it >= Fitness::Stranded);
        self.is_stranded.send_if_modified(|it| std::mem::replace(it, is_stranded) != is_stranded);
    }
}
