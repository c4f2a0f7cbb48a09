//! Calls to whichever replica leads a Raft group.
//!
//! A slow leader and a paused one look alike. So an attempt that has had no answer is left open,
//! while the other replicas are tried beside it. They answer `NotLeader` until one of them wins an
//! election, and then that one takes the call: a failover costs the election and one probe, and a
//! leader that is merely slow is not sent the call again. But a ledger's followers pass calls on to
//! their leader, so `hedging` bounds how often that is done in vain.

mod hedging;

use std::{
    collections::{HashMap, HashSet},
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
use crate::{CallError, Net, codec};

/// A large request takes longer to answer and more to copy, so it is repeated more slowly.
const PROBE_BYTES_PER_MS: usize = 4096;
/// The pause after a replica that could not help.
const RETRY_AFTER: Duration = Duration::from_millis(25);
/// Probes beside an open attempt slow down as the call ages, to a pause of this share of its age.
/// Many calls can be waiting for lost replies at once.
const AGE_PER_PAUSE: u32 = 20;
/// The most that a request's size adds to a pause.
const LONGEST_FOR_SIZE: Duration = Duration::from_secs(1);

/// What a node remembers from its calls to the groups.
#[derive(Debug, Default)]
pub(crate) struct Experience {
    leaders: HashMap<Role, String>,
    /// By the group and the call's path.
    hedging: HashMap<(Role, &'static str), Hedging>,
    /// Tells the calls in flight of a new leader.
    news: watch::Sender<()>,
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

/// The log or the ledger, as one callee.
#[derive(Clone, Debug)]
pub struct Group {
    pub(crate) net: Net,
    pub(crate) role: Role,
    pub(crate) experience: Arc<Mutex<Experience>>,
}

impl Group {
    /// The leader, as the replica that last answered has it.
    pub fn leader(&self) -> Option<String> {
        self.experience.lock().leaders.get(&self.role).cloned()
    }

    /// Tries until a leader answers or `limit` passes. The call may be applied more than once.
    ///
    /// The error is [`CallError::InDoubt`] if any attempt may have been applied, and never `NotLeader`.
    pub async fn call<C: Call>(&self, request: &C, limit: Duration) -> Result<C::Reply, CallError> {
        self.call_noting_repeats(request, limit).await.map(|(reply, _)| reply)
    }

    /// As [`Group::call`], and says whether another attempt may have been applied too, or may yet be.
    pub async fn call_noting_repeats<C: Call>(
        &self,
        request: &C,
        limit: Duration,
    ) -> Result<(C::Reply, bool), CallError> {
        let request = codec::encode(request)?;
        let deadline = Instant::now() + limit;
        let hedging =
            self.experience.lock().hedging.get(&(self.role, C::PATH)).copied().unwrap_or_default();
        let mut search = Search::new(self, request.len(), hedging.timeout());
        let mut news = self.experience.lock().news.subscribe();
        let (mut attempts, mut launched) = (FuturesUnordered::new(), 0);
        loop {
            let now = Instant::now();
            if now < deadline && search.launch_at.is_none_or(|at| at <= now) {
                search.launch_at = Some(now + hedging.delay() + search.for_size);
                if let Some(name) = search.pick() {
                    let (peer, request) = (self.net.peer(&name), request.clone());
                    let until = deadline.min(now + search.timeout);
                    launched += 1;
                    attempts.push(async move {
                        (name, launched, now, peer.call_encoded::<C>(request, until).await)
                    });
                }
            }
            // Every attempt ends by the deadline, and says for itself whether it was sent.
            let wake = search.launch_at.unwrap_or(now).min(deadline);
            tokio::select! {
                Some((name, number, sent, result)) = attempts.next() => match result {
                    Ok(reply) => {
                        let mut experience = self.experience.lock();
                        let leader = self.net.peer(&name).named_leader().unwrap_or(name);
                        experience.follow(self.role, leader);
                        let hedging = experience.hedging.entry((self.role, C::PATH)).or_default();
                        hedging.answered(sent.elapsed(), launched - number);
                        return Ok((reply, search.in_doubt || !attempts.is_empty()));
                    }
                    Err(error @ (CallError::Denied(_) | CallError::Invalid(_))) => {
                        let in_doubt = search.in_doubt || !attempts.is_empty();
                        return Err(if in_doubt { CallError::InDoubt(error.to_string()) } else { error });
                    }
                    Err(error) => search.failed(name, error),
                },
                Ok(()) = news.changed(), if now < deadline => search.heard_of(self.leader()),
                () = sleep_until(wake), if now < deadline => {}
                else => return Err(search.give_up(self.role)),
            }
        }
    }
}

/// One call's search for the leader.
struct Search {
    topology: Arc<crate::Topology>,
    role: Role,
    started: Instant,
    /// Where the round of the replicas has got to.
    turn: usize,
    /// The leader, as this node last knew it.
    known: Option<String>,
    hint: Option<String>,
    open: HashSet<String>,
    /// Hints are followed at once only the first time, so stale ones cannot make a busy loop.
    tried: HashSet<String>,
    launch_at: Option<Instant>,
    /// How long an attempt stays open. It doubles each time that a reply is lost.
    timeout: Duration,
    /// Added to each pause while an attempt is open.
    for_size: Duration,
    in_doubt: bool,
    last_error: Option<CallError>,
}

impl Search {
    fn new(group: &Group, request_bytes: usize, timeout: Duration) -> Self {
        Self {
            topology: group.net.topology(),
            role: group.role,
            started: Instant::now(),
            turn: rand::random::<u16>().into(),
            known: group.leader(),
            hint: group.leader(),
            open: HashSet::new(),
            tried: HashSet::new(),
            launch_at: None,
            timeout,
            for_size: Duration::from_millis((request_bytes / PROBE_BYTES_PER_MS) as u64)
                .min(LONGEST_FOR_SIZE),
            in_doubt: false,
            last_error: None,
        }
    }

    fn pick(&mut self) -> Option<String> {
        let name = self.hint.take().filter(|hint| !self.open.contains(hint)).or_else(|| {
            let replicas: Vec<_> = self.topology.of_role(self.role).collect();
            (0..replicas.len()).find_map(|_| {
                self.turn += 1;
                let name = &replicas[self.turn % replicas.len()].name;
                (!self.open.contains(name)).then(|| name.clone())
            })
        })?;
        self.open.insert(name.clone());
        self.tried.insert(name.clone());
        Some(name)
    }

    /// Another call has found a new leader. A large request would be slow to look for itself.
    fn heard_of(&mut self, leader: Option<String>) {
        if leader != self.known && leader.as_ref().is_some_and(|name| !self.open.contains(name)) {
            (self.hint, self.launch_at) = (leader.clone(), None);
        }
        self.known = leader;
    }

    fn failed(&mut self, name: String, error: CallError) {
        self.open.remove(&name);
        let for_age = (self.started.elapsed() / AGE_PER_PAUSE).clamp(RETRY_AFTER, 2 * LEAST_DELAY);
        let pause = if self.open.is_empty() { RETRY_AFTER } else { for_age + self.for_size };
        self.launch_at = Some(Instant::now() + pause);
        match &error {
            CallError::NotLeader { hint: Some(hint) } => {
                if !self.tried.contains(hint) {
                    self.launch_at = None;
                }
                self.hint = Some(hint.clone());
            }
            CallError::InDoubt(_) => {
                self.in_doubt = true;
                self.timeout = LONGEST_TIMEOUT.min(self.timeout * 2);
            }
            _ => {}
        }
        self.last_error = Some(error);
    }

    fn give_up(self, role: Role) -> CallError {
        let last = self.last_error.map_or("no replica was tried".to_owned(), |e| e.to_string());
        let message = format!("no {role} leader answered ({last})");
        if self.in_doubt { CallError::InDoubt(message) } else { CallError::Unavailable(message) }
    }
}
