//! Which replica a call tries next, when, and whether with its request or with a knock.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use kestrel_protocol::Role;
use tokio::time::Instant;

use super::{
    Group,
    hedging::{Hedging, LEAST_DELAY, LONGEST_TIMEOUT},
};
use crate::{CallError, Net, Peer, Progress, progress::Wait};

/// A request of up to this size costs about a packet, as a knock does, so it looks for the leader itself.
const SMALL_BYTES: usize = 2 << 10;
/// The pause after a replica that could not help.
pub const RETRY_AFTER: Duration = Duration::from_millis(25);
/// Probes beside an open attempt slow down as the call ages, to a pause of this share of its age.
/// Many calls can be waiting for lost replies at once.
pub const AGE_PER_PAUSE: u32 = 20;
/// A replica that has failed a large request gets it again after a pause that doubles up to this.
const LONGEST_REST: Duration = Duration::from_millis(800);
/// This many attempts for each replica prolong a call by moving, so that every call ends.
const PROLONGING_ATTEMPTS: usize = 2;

pub enum Step {
    Send(Peer, Wait),
    /// Ask who leads, and tell [`Search::knocked`].
    Knock(Peer),
}

/// What a search knows beyond that of a small request.
#[derive(Default)]
struct Large {
    /// The one replica that may get the request next: the leader, or one that passes it on.
    cleared: Option<String>,
    knocking: HashSet<String>,
    /// The replica that has the request because the leader is out of reach.
    go_between: Option<String>,
    /// Until when each replica that has failed is left alone, and for how long that was.
    resting: HashMap<String, (Instant, Duration)>,
}

/// One call's search for the leader.
pub struct Search {
    net: Net,
    topology: Arc<crate::Topology>,
    role: Role,
    started: Instant,
    /// No attempt starts after it. It stays `limit` ahead of the last progress.
    pub deadline: Instant,
    limit: Duration,
    /// The progress of the attempts that count for that.
    prolonging: Vec<Progress>,
    /// Where the round of the replicas has got to.
    turn: usize,
    /// The leader, as this node last knew it.
    known: Option<String>,
    /// It is asked before the `hint`.
    first: Option<String>,
    hint: Option<String>,
    /// The leader, as this call last heard.
    named: Option<String>,
    open: HashMap<String, Wait>,
    /// Hints are followed at once only the first time, so stale ones cannot make a busy loop.
    tried: HashSet<String>,
    pub launch_at: Option<Instant>,
    /// How long an attempt is alone.
    delay: Duration,
    /// How long a small attempt stays open. It doubles each time that a reply is lost.
    timeout: Duration,
    large: Option<Large>,
    pub in_doubt: bool,
    pub has_timed_out: bool,
    last_error: Option<CallError>,
    /// An error that no further attempt could change.
    refusal: Option<CallError>,
}

impl Search {
    pub fn new(
        group: &Group,
        request_bytes: usize,
        hedging: Hedging,
        limit: Duration,
        first: Option<String>,
    ) -> Self {
        let hint = group.leader().filter(|name| !group.net.peer(name).is_out_of_reach());
        let cleared = first.clone().or_else(|| hint.clone());
        Self {
            net: group.net.clone(),
            deadline: Instant::now() + limit,
            limit,
            prolonging: Vec::new(),
            named: group.leader(),
            has_timed_out: false,
            topology: group.net.topology(),
            role: group.role,
            started: Instant::now(),
            turn: rand::random::<u16>().into(),
            known: group.leader(),
            hint,
            first,
            open: HashMap::new(),
            tried: HashSet::new(),
            launch_at: None,
            delay: hedging.delay(),
            timeout: hedging.timeout(),
            large: (request_bytes > SMALL_BYTES).then(|| Large { cleared, ..Large::default() }),
            in_doubt: false,
            last_error: None,
            refusal: None,
        }
    }

    /// What to start now, if anything.
    pub fn next(&mut self, now: Instant) -> Option<Step> {
        self.allow_for_progress();
        if now >= self.deadline || self.launch_at.is_some_and(|at| at > now) {
            return None;
        }
        self.launch_at = Some(now + self.delay);
        self.pick(now)
    }

    /// Puts off the deadline while an attempt moves, and the next attempt while that would only
    /// share the link with the leader's, or with two others.
    fn allow_for_progress(&mut self) {
        let delay = self.delay;
        let last_move = self.prolonging.iter().filter_map(Progress::moved_at).max();
        self.deadline = last_move.map_or(self.deadline, |at| self.deadline.max(at + self.limit));
        let moving = || self.open.iter().filter(|(_, it)| it.progress.has_moved_within(delay));
        if moving().count() > 1 || moving().any(|(name, _)| Some(name) == self.named.as_ref()) {
            let next = moving().filter_map(|(_, it)| Some(it.progress.moved_at()? + delay)).min();
            self.launch_at = self.launch_at.map(|at| next.map_or(at, |next| at.max(next)));
        }
    }

    fn pick(&mut self, now: Instant) -> Option<Step> {
        let is_out_of_reach = |name: &String| self.net.peer(name).is_out_of_reach();
        let lost_leader = self.named.as_ref().filter(|name| is_out_of_reach(name));
        let replicas: Vec<_> = self.topology.of_role(self.role).map(|it| &it.name).collect();
        let is_knocked = |name: &String| {
            let large = self.large.as_ref();
            large.is_some_and(|it| it.knocking.contains(name) && it.cleared.as_ref() != Some(name))
        };
        let is_free = |name: &String| !self.open.contains_key(name) && !is_knocked(name);
        // A hint may be newer than what this node knows of its reach, so it is tried once.
        let is_worth = |name: &String| Some(name) != lost_leader || !self.tried.contains(name);
        let hint = self.first.take().or_else(|| self.hint.take());
        let name = hint.filter(|it| is_free(it) && is_worth(it)).or_else(|| {
            let turns = (1..=replicas.len()).map(|step| self.turn + step);
            let at = |turn: usize| replicas[turn % replicas.len()];
            let is_last = |turn: &usize| self.tried.is_empty() && is_out_of_reach(at(*turn));
            self.turn = turns.filter(|turn| is_free(at(*turn))).min_by_key(is_last)?;
            Some(at(self.turn).clone())
        })?;
        let peer = self.net.peer(&name).as_last_resort(lost_leader.is_some_and(|it| *it != name));
        let mut wait = Wait::new(self.timeout.min(self.limit), &Progress::default());
        (wait.until, wait.credit_from) = (self.deadline.min(now + self.timeout), Some(now));
        if let Some(large) = &mut self.large {
            if large.cleared.take_if(|it| *it == name).is_none() && replicas.len() > 1 {
                large.knocking.insert(name);
                return Some(Step::Knock(peer));
            }
            if lost_leader.is_some_and(|it| *it != name) {
                large.go_between = Some(name.clone());
            }
            (wait.until, wait.silence) = (self.deadline, self.limit);
            wait.check_after = Some(self.delay);
        }
        if self.prolonging.len() < PROLONGING_ATTEMPTS * replicas.len() {
            self.prolonging.push(wait.progress.clone());
        }
        self.open.insert(name.clone(), wait.clone());
        self.tried.insert(name);
        Some(Step::Send(peer, wait))
    }

    /// Another call has found a new leader.
    pub fn heard_of(&mut self, leader: Option<String>) {
        if leader != self.known {
            self.named.clone_from(&leader);
            leader.iter().for_each(|name| self.go_to(name));
        }
        self.known = leader;
    }

    /// Takes what the replica `name` says of who leads.
    pub fn knocked(&mut self, name: String, leader: Option<String>) {
        let Some(large) = &mut self.large else { return };
        large.knocking.remove(&name);
        let has_go_between = large.go_between.is_some();
        self.pause();
        let Some(leader) = leader else {
            self.last_error.get_or_insert(CallError::NotLeader { hint: None });
            return;
        };
        match self.net.peer(&leader).is_out_of_reach() {
            false => self.go_to(&leader),
            true if !has_go_between => self.go_to(&name),
            true => {}
        }
        self.named = Some(leader);
    }

    /// Sends the request there at once, unless it is there already or has only just failed there.
    fn go_to(&mut self, name: &String) {
        if self.open.contains_key(name) {
            return;
        }
        if let Some(large) = &mut self.large {
            if large.resting.get(name).is_some_and(|(until, _)| *until > Instant::now()) {
                return;
            }
            large.cleared = Some(name.clone());
        }
        (self.hint, self.launch_at) = (Some(name.clone()), None);
    }

    fn pause(&mut self) {
        let for_age = (self.started.elapsed() / AGE_PER_PAUSE).clamp(RETRY_AFTER, 2 * LEAST_DELAY);
        let pause = if self.open.is_empty() { RETRY_AFTER } else { for_age };
        // A replica that is cleared is about to get the request.
        if self.large.as_ref().is_none_or(|it| it.cleared.is_none()) {
            self.launch_at = Some(Instant::now() + pause);
        }
    }

    pub fn refuse(&mut self, error: CallError) {
        (self.refusal, self.deadline) = (Some(error), self.started);
        self.prolonging.clear();
    }

    pub fn failed(&mut self, name: String, error: CallError) {
        let wait = self.open.remove(&name);
        self.has_timed_out |=
            error.may_have_applied() && wait.is_some_and(|it| it.until <= Instant::now());
        self.pause();
        if let Some(large) = &mut self.large {
            large.go_between.take_if(|it| *it == name);
            let last = large.resting.get(&name).map_or(RETRY_AFTER, |(_, rest)| *rest);
            let rest = LONGEST_REST.min(2 * last);
            large.resting.insert(name.clone(), (Instant::now() + rest, rest));
            if self.topology.of_role(self.role).count() == 1 {
                self.launch_at = Some(Instant::now() + rest);
            }
        }
        match &error {
            // A deposed leader names itself until its disk lets it record the election.
            CallError::NotLeader { hint: Some(hint) } if *hint != name => {
                if !self.tried.contains(hint) {
                    self.go_to(hint);
                }
                (self.hint, self.named) = (Some(hint.clone()), Some(hint.clone()));
            }
            CallError::InDoubt(_) => {
                self.in_doubt = true;
                self.timeout = LONGEST_TIMEOUT.min(self.timeout * 2);
            }
            _ => {}
        }
        // The deadline cuts the last attempt short, which must not hide why the others failed.
        let is_cut_short = error.may_have_applied() && self.deadline <= Instant::now();
        self.last_error = Some(match self.last_error.take() {
            Some(CallError::Unavailable(why)) if is_cut_short => CallError::Unavailable(why),
            _ => error,
        });
    }

    pub fn give_up(self, role: Role) -> CallError {
        if let Some(refusal) = self.refusal {
            return if self.in_doubt { CallError::InDoubt(refusal.to_string()) } else { refusal };
        }
        let last = self.last_error.map_or("no replica was tried".to_owned(), |e| e.to_string());
        let message = format!("no {role} leader answered ({last})");
        if self.in_doubt { CallError::InDoubt(message) } else { CallError::Unavailable(message) }
    }
}
