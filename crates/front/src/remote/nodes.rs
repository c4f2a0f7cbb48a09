//! What a front knows of each rpc node, and which of them it asks.
//!
//! Every node can answer any question, and makes sure by itself that the answer is current. So the
//! choice decides only how soon an answer comes.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_rpc_types::wire::{Condition, Fitness};

use super::session::{Lag, Session};

/// A node is [silent](Fitness::Silent) once it has not told its condition for this long, and for two
/// round trips. The time for which the front's own threads were behind does not count.
pub const SILENCE: Duration = Duration::from_millis(400);
/// How often each node is asked for its condition.
pub const TICK: Duration = Duration::from_millis(50);
/// A round trip is the quickest of this many, so that it shows distance and not a queue.
const ROUND_TRIPS: usize = 10;
/// A node is near if its round trip is within this of twice the shortest.
const NEAR: Duration = Duration::from_millis(10);
/// A question that is this old goes on only to a better node, so that its client hears in time.
const ASKING_AROUND: Duration = Duration::from_secs(4);

pub struct RpcNode {
    pub session: Arc<Session>,
    pub condition: Condition,
    heard_at: Instant,
    /// When its session's task should next run. Past that, an answer may be waiting here unread.
    turn_due: Instant,
    round_trips: VecDeque<Duration>,
}

/// The rpc nodes with which a session is open.
#[derive(Default)]
pub struct Nodes {
    by_name: BTreeMap<String, RpcNode>,
    /// The nearest of the fittest, in the same order at every front.
    chosen: Vec<Arc<Session>>,
    /// Harrowgate's time as one of those last told it, and when that was.
    told_time: Option<(u64, Instant)>,
}

impl RpcNode {
    pub fn round_trip(&self) -> Duration {
        self.round_trips.iter().copied().min().unwrap_or_default()
    }

    fn is_silent(&self, silence: Duration) -> bool {
        Instant::now().min(self.turn_due) > self.heard_at + silence + 2 * self.round_trip()
    }

    pub fn fitness(&self, silence: Duration) -> Fitness {
        self.condition.fitness.max(if self.is_silent(silence) {
            Fitness::Silent
        } else {
            Fitness::Fit
        })
    }

    fn keeps_more_than(&self, other: &Self) -> bool {
        let (own, other) = (&self.condition, &other.condition);
        (own.keeps_past_state && !other.keeps_past_state)
            || (own.keeps_wallet_index && !other.keeps_wallet_index)
    }
}

impl Nodes {
    pub fn note(&mut self, session: &Arc<Session>, condition: Condition, took: Duration) {
        let known = self.by_name.remove(&session.name);
        let mut round_trips = known.map(|it| it.round_trips).unwrap_or_default();
        round_trips.truncate(ROUND_TRIPS - 1);
        round_trips.push_front(took);
        let (heard_at, turn_due) = (Instant::now(), Instant::now() + TICK);
        let told_time = condition.harrowgate_ms.map(|ms| (ms, heard_at));
        let node = RpcNode { session: session.clone(), condition, heard_at, turn_due, round_trips };
        self.by_name.insert(session.name.clone(), node);
        self.choose();
        if self.chosen.iter().any(|it| Arc::ptr_eq(it, session)) {
            self.told_time = told_time.or(self.told_time);
        }
    }

    /// It outlasts every session. Before the first it is this machine's time.
    pub fn harrowgate_ms(&self) -> u64 {
        let now = |(ms, at): (u64, Instant)| ms + at.elapsed().as_millis() as u64;
        self.told_time.map_or_else(kestrel_net::unix_ms, now)
    }

    /// The task of that node's session has run, and will again after a [`TICK`].
    pub fn note_turn(&mut self, name: &str) {
        if let Some(node) = self.by_name.get_mut(name) {
            node.heard_at += node.turn_due.elapsed();
            node.turn_due = Instant::now() + TICK;
        }
    }

    pub fn remove(&mut self, name: &str) {
        self.by_name.remove(name);
        self.choose();
    }

    pub fn all(&self) -> impl Iterator<Item = &RpcNode> {
        self.by_name.values()
    }

    pub fn chosen(&self) -> impl Iterator<Item = &RpcNode> {
        self.chosen.iter().map(|session| &self.by_name[&session.name])
    }

    /// How fit the fittest node is, if one counts as silent after `silence`.
    pub fn fitness(&self, silence: Duration) -> Option<Fitness> {
        self.all().map(|node| node.fitness(silence)).min()
    }

    /// Equal keys get the same node, for as long as the same nodes are chosen.
    pub fn pick(&self, key: u64) -> Option<&Arc<Session>> {
        self.chosen.get(self.place_of(key))
    }

    pub fn place_of(&self, key: u64) -> usize {
        (key % self.chosen.len().max(1) as u64) as usize
    }

    /// A node that may be able to tell what the last of those `tried` could not. It was first asked `since`.
    pub fn another(&self, tried: &[String], since: Instant) -> Option<Arc<Session>> {
        let asked = self.by_name.get(tried.last()?);
        let may_tell = |node: &&RpcNode| {
            let fitness = node.fitness(SILENCE);
            let is_better =
                |it: &RpcNode| fitness < it.fitness(SILENCE) || node.keeps_more_than(it);
            // Fitness says nothing of what a node's disk or its archive lacks.
            let is_as_good =
                fitness < Fitness::Unsure || asked.is_some_and(|it| fitness == it.fitness(SILENCE));
            let is_worth_asking =
                is_as_good && node.condition.hears_log && since.elapsed() < ASKING_AROUND;
            fitness < Fitness::Silent && (asked.is_none_or(is_better) || is_worth_asking)
        };
        let untried = self.all().filter(|node| !tried.contains(&node.session.name));
        let keeps_less = |node: &RpcNode| !asked.is_some_and(|it| node.keeps_more_than(it));
        let rank = |node: &&RpcNode| (keeps_less(node), node.fitness(SILENCE), node.round_trip());
        untried.filter(may_tell).min_by_key(rank).map(|node| node.session.clone())
    }

    fn choose(&mut self) {
        let ranked = Vec::from_iter(self.all().map(|node| (node.fitness(SILENCE), node)));
        let best = ranked.iter().map(|(fitness, node)| (*fitness, node.round_trip())).min();
        let (chosen, others): (Vec<_>, Vec<_>) = ranked.into_iter().partition(|(fitness, node)| {
            best.is_some_and(|(best, nearest)| {
                *fitness == best && node.round_trip() <= 2 * nearest + NEAR
            })
        });
        for (fitness, node) in others {
            let was_chosen = self.chosen.iter().any(|it| Arc::ptr_eq(it, &node.session));
            if node.is_silent(SILENCE) || (was_chosen && lags(fitness)) {
                node.session.give_up_unanswered();
            }
            node.session.note_lag(if fitness >= Fitness::Trailing {
                Lag::BehindOthers
            } else {
                Lag::None
            });
        }
        for (_, node) in &chosen {
            node.session.note_lag(if lags(node.condition.fitness) {
                Lag::BehindFront
            } else {
                Lag::None
            });
        }
        self.chosen = chosen.into_iter().map(|(_, node)| node.session.clone()).collect();
    }
}

fn lags(fitness: Fitness) -> bool {
    fitness == Fitness::Trailing || fitness >= Fitness::Behind
}
