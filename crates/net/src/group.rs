//! Calls to whichever replica leads a Raft group.
//!
//! A slow leader and a paused one look alike. So an attempt that has had no answer is left open,
//! while the other replicas are tried beside it. They answer `NotLeader` until one of them wins an
//! election, and then that one takes the call: a failover costs the election and one probe. But a
//! ledger's followers pass calls on to their leader, so `hedging` bounds how often that is done in vain.
//!
//! Only a small request is its own probe. Copies of a large one would fill the link whose queue has
//! delayed it. So the others are only asked who leads, and it goes again only to a new leader, or to
//! a replica that has said that it no longer has it.
//!
//! If the leader is out of this node's reach, the others are asked as a last resort, which makes a
//! follower of the log pass the call on too.

mod hedging;
mod nearby;
mod pipeline;
mod search;

use std::{
    collections::{BTreeMap, HashMap},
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

pub use self::pipeline::Pipeline;
use self::{
    hedging::{Hedging, LEAST_DELAY},
    search::{Search, Step},
};
use crate::{CallError, Net, codec};

/// What a node remembers from its calls to the groups.
#[derive(Debug, Default)]
pub(crate) struct Experience {
    leaders: HashMap<Role, String>,
    /// By the group and the call's path.
    hedging: HashMap<(Role, &'static str), Hedging>,
    /// Tells the calls in flight of a new leader.
    news: watch::Sender<()>,
    /// The leader that a near replica last named to an overdue call.
    named_nearby: HashMap<Role, String>,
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
        let near = self.first_choice();
        let mut search = Search::new(self, request.len(), hedging, limit, near.clone());
        let mut inquiry = pin!(self.inquire_after(hedging.delay()));
        let mut news = self.experience.lock().news.subscribe();
        let (mut attempts, mut launched) = (FuturesUnordered::new(), 0);
        let mut knocks = FuturesUnordered::new();
        loop {
            let now = Instant::now();
            match search.next(now) {
                None => {}
                Some(Step::Knock(peer)) => {
                    knocks.push(async move { (peer.name().to_owned(), peer.who_leads().await) });
                }
                Some(Step::Send(peer, wait)) => {
                    let (name, request) = (peer.name().to_owned(), request.clone());
                    launched += 1;
                    attempts.push(async move {
                        (name, launched, now, peer.call_encoded::<C>(request, wait).await)
                    });
                }
            }
            let deadline = search.deadline;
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
                Some((name, leader)) = knocks.next(), if now < deadline => search.knocked(name, leader),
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
