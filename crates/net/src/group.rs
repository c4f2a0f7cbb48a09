//! Calls to whichever replica leads a Raft group.
//!
//! A slow leader and a paused one look alike. So an attempt that has had no answer is left open,
//! while the other replicas are tried beside it. They answer `NotLeader` until one of them wins an
//! election, and then that one takes the call: a failover costs the election and one probe, and a
//! leader that is merely slow is not sent the call again. But a ledger's followers pass calls on to
//! their leader, so `hedging` bounds how often that is done in vain.
//!
//! An attempt whose request or reply is still moving is not ended, and while it is the leader's no
//! other is made. If the leader is out of this node's reach, the others are asked as a last resort,
//! which makes a follower of the log pass the call on too.

mod hedging;
mod nearby;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_protocol::{Call, Role};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

use self::hedging::{Hedging, LEAST_DELAY, LONGEST_TIMEOUT};
use crate::{CallError, Net, Peer, Progress, codec, progress::Wait};

/// A large request takes longer to answer and more to copy, so it is repeated more slowly.
const PROBE_BYTES_PER_MS: usize = 4096;
/// The pause after a replica that could not help.
const RETRY_AFTER: Duration = Duration::from_millis(25);
/// Probes beside an open attempt slow down as the call ages, to a pause of this share of its age.
/// Many calls can be waiting for lost replies at once.
const AGE_PER_PAUSE: u32 = 20;
/// The most that a request's size adds to a pause.
const LONGEST_FOR_SIZE: Duration = Duration::from_secs(1);
/// This many attempts for each replica prolong a call by moving, so that every call ends.
const PROLONGING_ATTEMPTS: usize = 2;

/// What a node remembers from its calls to the groups.
#[derive(Debug, Default)]
pub(crate) struct Experience {
    leaders: HashMap<Role, String>,
    /// By the group and the call's path.
    hedging: HashMap<(Role, &'static str), Hedging>,
    /// Tells the calls in flight of a new leader.
    news: watch::Sender<()>,
    inquiries: HashMap<Role, nearby::Inquiry>,
    /// The near replicas that get no reads, each since when.
    avoided: HashMap<String, Instant>,
}

impl Experience {
    /// What was usual for a slow leader must not delay the hedges against its successor.
    fn follow(&mut self, group: Role, leader: String) {
        if self.leaders.get(&group) != Some(&leader) {
            self.hedging.retain(|(role, _), _| *role != group);
            self.leaders.insert(group, leader);
            self.news.send_replace(());
        }
    }
}

impl Net {
    /// The leaders, as this node last knew them, that do not answer it. Each comes with its role.
    pub fn leaders_out_of_reach(&self) -> BTreeMap<String, String> {
        let leaders = self.experience.lock().leaders.clone();
        let is_cut_off = |(_, name): &(Role, String)| self.peer(name).is_out_of_reach();
        leaders
            .into_iter()
            .filter(is_cut_off)
            .map(|(role, name)| (name, role.to_string()))
            .collect()
    }
}

/// The log or the ledger, as one callee.
#[derive(Clone, Debug)]
pub struct Group {
    pub(crate) net: Net,
    pub(crate) role: Role,
    pub(crate) experience: Arc<Mutex<Experience>>,
    pub(crate) is_for_reads: bool,
}

impl Group {
    /// The leader, as the replica that last answered has it.
    pub fn leader(&self) -> Option<String> {
        self.experience.lock().leaders.get(&self.role).cloned()
    }

    /// Tries until a leader answers, or nothing has moved for `limit`. The call may be applied more
    /// than once.
    ///
    /// The error is [`CallError::InDoubt`] if any attempt may have been applied, and never `NotLeader`.
    pub async fn call<C: Call>(&self, request: &C, limit: Duration) -> Result<C::Reply, CallError> {
        self.call_noting_repeats(request, limit).await.map(|(reply, _)| reply)
    }

    /// As [`Group::call`], for a caller that tries again for as long as it takes. The limit is 2 s at
    /// first, and doubles up to 16 s while calls of this kind run out of time.
    pub async fn call_patiently<C: Call>(&self, request: &C) -> Result<C::Reply, CallError> {
        self.call(request, 2 * self.hedging::<C>().timeout()).await
    }

    fn hedging<C: Call>(&self) -> Hedging {
        self.experience.lock().hedging.get(&(self.role, C::PATH)).copied().unwrap_or_default()
    }

    /// As [`Group::call`], and says whether another attempt may have been applied too, or may yet be.
    pub async fn call_noting_repeats<C: Call>(
        &self,
        request: &C,
        limit: Duration,
    ) -> Result<(C::Reply, bool), CallError> {
        let request = codec::encode(request)?;
        let hedging = self.hedging::<C>();
        let mut search = Search::new(self, request.len(), hedging.timeout(), limit);
        let near = self.first_choice();
        search.first.clone_from(&near);
        let mut inquiry = pin!(self.inquire_after(hedging.delay()));
        let mut news = self.experience.lock().news.subscribe();
        let (mut attempts, mut launched) = (FuturesUnordered::new(), 0);
        loop {
            let (now, delay) = (Instant::now(), hedging.delay() + search.for_size);
            search.allow_for_progress(delay);
            let deadline = search.deadline;
            if now < deadline && search.launch_at.is_none_or(|at| at <= now) {
                search.launch_at = Some(now + delay);
                if let Some((peer, wait)) = search.pick(now) {
                    let (name, request) = (peer.name().to_owned(), request.clone());
                    launched += 1;
                    attempts.push(async move {
                        (name, launched, now, peer.call_encoded::<C>(request, wait).await)
                    });
                }
            }
            // Every attempt ends by itself, and says whether it was sent.
            let wake = match now < deadline {
                true => search.launch_at.unwrap_or(now).min(deadline),
                false => now + LEAST_DELAY,
            };
            tokio::select! {
                Some((name, number, sent, result)) = attempts.next() => match result {
                    Ok(reply) => {
                        near.into_iter().filter(|near| *near != name).for_each(|near| self.avoid(near));
                        let mut experience = self.experience.lock();
                        let leader = self.net.peer(&name).named_leader().unwrap_or(name);
                        experience.follow(self.role, leader);
                        let hedging = experience.hedging.entry((self.role, C::PATH)).or_default();
                        if search.has_timed_out {
                            hedging.outlasted(sent.elapsed());
                        }
                        hedging.answered(sent.elapsed(), launched - number);
                        return Ok((reply, search.in_doubt || !attempts.is_empty()));
                    }
                    // The attempts that are open still say whether they may have been applied.
                    Err(error @ (CallError::Denied(_) | CallError::Invalid(_))) => search.refuse(error),
                    Err(error) => search.failed(name, error),
                },
                Ok(()) = news.changed(), if now < deadline => search.heard_of(self.leader()),
                never = &mut inquiry, if now < deadline => never,
                () = sleep_until(wake), if now < deadline || !attempts.is_empty() => {}
                else => {
                    if search.has_timed_out {
                        let mut experience = self.experience.lock();
                        experience.hedging.entry((self.role, C::PATH)).or_default().unanswered();
                    }
                    return Err(search.give_up(self.role));
                }
            }
        }
    }
}

/// One call's search for the leader.
struct Search {
    net: Net,
    topology: Arc<crate::Topology>,
    role: Role,
    started: Instant,
    /// No attempt starts after it. It stays `limit` ahead of the last progress.
    deadline: Instant,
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
    launch_at: Option<Instant>,
    /// How long an attempt stays open. It doubles each time that a reply is lost.
    timeout: Duration,
    /// Added to each pause while an attempt is open.
    for_size: Duration,
    in_doubt: bool,
    has_timed_out: bool,
    last_error: Option<CallError>,
    /// An error that no further attempt could change.
    refusal: Option<CallError>,
}

impl Search {
    fn new(group: &Group, request_bytes: usize, timeout: Duration, limit: Duration) -> Self {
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
            hint: group.leader().filter(|name| !group.net.peer(name).is_out_of_reach()),
            first: None,
            open: HashMap::new(),
            tried: HashSet::new(),
            launch_at: None,
            timeout,
            for_size: Duration::from_millis((request_bytes / PROBE_BYTES_PER_MS) as u64)
                .min(LONGEST_FOR_SIZE),
            in_doubt: false,
            last_error: None,
            refusal: None,
        }
    }

    /// Puts off the deadline while an attempt moves, and the next attempt while that would only
    /// share the link with the leader's, or with two others.
    fn allow_for_progress(&mut self, delay: Duration) {
        let last_move = self.prolonging.iter().filter_map(Progress::moved_at).max();
        self.deadline = last_move.map_or(self.deadline, |at| self.deadline.max(at + self.limit));
        let moving = || self.open.iter().filter(|(_, it)| it.progress.has_moved_within(delay));
        if moving().count() > 1 || moving().any(|(name, _)| Some(name) == self.named.as_ref()) {
            let next = moving().filter_map(|(_, it)| Some(it.progress.moved_at()? + delay)).min();
            self.launch_at = self.launch_at.map(|at| next.map_or(at, |next| at.max(next)));
        }
    }

    /// The replica for the next attempt, and how long to wait for it.
    fn pick(&mut self, now: Instant) -> Option<(Peer, Wait)> {
        let is_out_of_reach = |name: &String| self.net.peer(name).is_out_of_reach();
        let lost_leader = self.named.as_ref().filter(|name| is_out_of_reach(name));
        let replicas: Vec<_> = self.topology.of_role(self.role).map(|it| &it.name).collect();
        let is_free = |name: &String| !self.open.contains_key(name);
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
        let wait = Wait {
            until: self.deadline.min(now + self.timeout),
            silence: self.timeout.min(self.limit),
            credit_from: Some(now),
            progress: Progress::default(),
        };
        if self.prolonging.len() < PROLONGING_ATTEMPTS * replicas.len() {
            self.prolonging.push(wait.progress.clone());
        }
        self.open.insert(name.clone(), wait.clone());
        self.tried.insert(name);
        Some((peer, wait))
    }

    /// Another call has found a new leader. A large request would be slow to look for itself.
    fn heard_of(&mut self, leader: Option<String>) {
        if leader != self.known && leader.as_ref().is_some_and(|name| !self.open.contains_key(name))
        {
            (self.hint, self.launch_at) = (leader.clone(), None);
        }
        if leader != self.known {
            self.named = leader.clone();
        }
        self.known = leader;
    }

    fn refuse(&mut self, error: CallError) {
        (self.refusal, self.deadline) = (Some(error), self.started);
        self.prolonging.clear();
    }

    fn failed(&mut self, name: String, error: CallError) {
        let wait = self.open.remove(&name);
        self.has_timed_out |=
            error.may_have_applied() && wait.is_some_and(|it| it.until <= Instant::now());
        let for_age = (self.started.elapsed() / AGE_PER_PAUSE).clamp(RETRY_AFTER, 2 * LEAST_DELAY);
        let pause = if self.open.is_empty() { RETRY_AFTER } else { for_age + self.for_size };
        self.launch_at = Some(Instant::now() + pause);
        match &error {
            // A deposed leader names itself until its disk lets it record the election.
            CallError::NotLeader { hint: Some(hint) } if *hint != name => {
                if !self.tried.contains(hint) {
                    self.launch_at = None;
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

    fn give_up(self, role: Role) -> CallError {
        if let Some(refusal) = self.refusal {
            return if self.in_doubt { CallError::InDoubt(refusal.to_string()) } else { refusal };
        }
        let last = self.last_error.map_or("no replica was tried".to_owned(), |e| e.to_string());
        let message = format!("no {role} leader answered ({last})");
        if self.in_doubt { CallError::InDoubt(message) } else { CallError::Unavailable(message) }
    }
}
