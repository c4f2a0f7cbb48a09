//! Calls to a group that leave in order, on one stream, without waiting for each other's replies.
//!
//! No call is ever repeated here. When the stream fails, so does every call on it, and the caller
//! decides what to send again. While a reply is overdue, the other replicas are asked who leads.

use std::{collections::VecDeque, pin::pin, time::Duration};

use futures::{
    StreamExt, TryStreamExt,
    future::OptionFuture,
    stream::{self, FuturesUnordered},
};
use kestrel_protocol::Call;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, sleep_until},
};

use super::{
    Group,
    hedging::Hedging,
    search::{AGE_PER_PAUSE, RETRY_AFTER},
};
use crate::{CallError, Peer};

const MOST_PATIENCE: u32 = 8;
/// However slow replies have been, it is asked after this long who leads, and a replaced leader is
/// given up. Neither repeats a call to a replica that may still be the one to take it.
const LONGEST_DELAY: Duration = Duration::from_millis(400);
/// What replies took before such a pause says nothing of the next, and may be this node's own stall.
const MEMORY: Duration = Duration::from_secs(1);

type Answer<C> = oneshot::Sender<Result<<C as Call>::Reply, CallError>>;

/// The replicas serve its calls with [`Net::handle_duplex`](crate::Net::handle_duplex), and pass them
/// on to their leader. The caller bounds how many are unanswered.
pub struct Pipeline<C: Call> {
    calls: mpsc::UnboundedSender<(C, Answer<C>)>,
}

impl<C: Call> Pipeline<C> {
    /// The call has its place in the order once this returns.
    pub fn call(&self, call: C) -> impl Future<Output = Result<C::Reply, CallError>> + use<C> {
        let (answer, answered) = oneshot::channel();
        self.calls.send((call, answer)).ok();
        async move { answered.await.unwrap_or(Err(CallError::InDoubt("the stream ended".into()))) }
    }
}

impl Group {
    /// A stream fails once a call has waited for `limit` with no reply to it or to one before it.
    pub fn pipeline<C: Call>(self, limit: Duration) -> Pipeline<C> {
        let (calls, queued) = mpsc::unbounded_channel();
        tokio::spawn(Carrier { group: self, limit, queued, failed: None, patience: 1 }.run());
        Pipeline { calls }
    }

    /// Returns once a replica has named a new leader, or `asked` is out of reach.
    async fn until_replaced(&self, asked: &Peer) {
        let (started, topology, known) = (Instant::now(), self.net.topology(), self.leader());
        let pause = || sleep(RETRY_AFTER.max(started.elapsed() / AGE_PER_PAUSE));
        let watch = async |name: &str| loop {
            match self.net.peer(name).who_leads().await.filter(|it| Some(it) != known.as_ref()) {
                Some(leader) => return leader,
                None => pause().await,
            }
        };
        let mut named =
            FuturesUnordered::from_iter(topology.of_role(self.role).map(|it| watch(&it.name)));
        while !asked.is_out_of_reach() {
            tokio::select! {
                Some(leader) = named.next() => return self.experience.lock().follow(self.role, leader),
                () = pause() => {}
            }
        }
    }
}

struct Carrier<C: Call> {
    group: Group,
    limit: Duration,
    queued: mpsc::UnboundedReceiver<(C, Answer<C>)>,
    /// The replica whose stream failed last, until another stream has had a reply.
    failed: Option<String>,
    /// How many times the limit a call may wait. It doubles, so that a narrow link still carries one.
    patience: u32,
}

impl<C: Call> Carrier<C> {
    async fn run(mut self) {
        while let Some(first) = self.queued.recv().await {
            let (peer, mut open) = (self.choose(), VecDeque::new());
            let Err(error) = self.carry(&peer, first, &mut open).await else { continue };
            self.failed = Some(peer.name().to_owned());
            // Those that have not left follow calls that may have been lost.
            let unsent = std::iter::from_fn(|| self.queued.try_recv().ok()).map(|it| it.1);
            for answer in open.into_iter().map(|it| it.1).chain(unsent) {
                answer.send(Err(CallError::InDoubt(error.to_string()))).ok();
            }
        }
    }

    /// The leader, unless it has just failed or is out of reach. Otherwise the next that answers.
    fn choose(&self) -> Peer {
        let Group { net, role, .. } = &self.group;
        let topology = net.topology();
        let mut names = Vec::from_iter(topology.of_role(*role).map(|it| it.name.clone()));
        let after = names.iter().position(|it| Some(it) == self.failed.as_ref());
        names.rotate_left(after.map_or(0, |index| index + 1));
        let leader = self.group.leader();
        let rank = |name: &String| {
            let has_failed = Some(name) == self.failed.as_ref();
            (net.peer(name).is_out_of_reach(), has_failed, Some(name) != leader.as_ref())
        };
        net.peer(&names.into_iter().min_by_key(rank).unwrap_or_default())
    }

    /// Returns `Ok` with no call `open`, once another replica would be the better one.
    async fn carry(
        &mut self,
        peer: &Peer,
        (first, answer): (C, Answer<C>),
        open: &mut VecDeque<(Instant, Answer<C>)>,
    ) -> Result<(), CallError> {
        let (outgoing, mut requests) = mpsc::unbounded_channel();
        outgoing.send(first).ok();
        open.push_back((Instant::now(), answer));
        let requests = stream::poll_fn(move |context| requests.poll_recv(context));
        let (bulk, group) = (peer.for_large(), self.group.clone());
        let mut replies = pin!(stream::once(bulk.duplex(requests, self.limit)).try_flatten());
        let mut news = group.experience.lock().news.subscribe();
        let silent = || CallError::InDoubt(format!("{} did not answer in time", peer.name()));
        let (mut heard_at, mut is_moving, mut inquiry) = (None::<Instant>, false, None);
        let mut hedging = Hedging::default();
        while !(is_moving && open.is_empty()) {
            // Once there is a better replica, this one gets no further call, and only has to keep answering.
            let is_asking = inquiry.is_some() && !is_moving;
            let delay = hedging.delay().min(LONGEST_DELAY);
            let patience = if is_asking { self.limit * self.patience } else { delay };
            let overdue_at =
                open.front().map(|(at, _)| heard_at.unwrap_or(*at).max(*at) + patience);
            tokio::select! {
                biased;
                reply = replies.next() => {
                    let reply = reply.ok_or_else(silent).flatten();
                    let Some((sent_at, _)) = open.front() else { return Ok(()) };
                    hedging.answered(sent_at.elapsed(), 0);
                    let reply = reply?;
                    open.pop_front().map(|(_, answer)| answer.send(Ok(reply)));
                    (inquiry, self.failed, self.patience) = (None, None, 1);
                    // It named its leader when the stream opened.
                    if heard_at.replace(Instant::now()).is_none() {
                        let leader = peer.named_leader().unwrap_or_else(|| peer.name().into());
                        group.experience.lock().follow(group.role, leader);
                        is_moving |= self.prefers_another(peer);
                    }
                }
                call = self.queued.recv(), if !is_moving => {
                    let Some((call, answer)) = call else { return Ok(()) };
                    if open.is_empty() && heard_at.is_some_and(|at| at.elapsed() > MEMORY) {
                        hedging = Hedging::default();
                    }
                    outgoing.send(call).ok();
                    open.push_back((Instant::now(), answer));
                }
                Ok(()) = news.changed() => is_moving |= self.prefers_another(peer),
                Some(()) = OptionFuture::from(inquiry.as_mut()) => {
                    inquiry = None;
                    is_moving |= peer.is_out_of_reach() || self.prefers_another(peer);
                }
                Some(()) = OptionFuture::from(overdue_at.map(sleep_until)) => {
                    if is_asking {
                        self.patience = MOST_PATIENCE.min(2 * self.patience);
                    }
                    if is_asking || is_moving {
                        return Err(silent());
                    }
                    inquiry = Some(Box::pin(group.until_replaced(peer)));
                }
            }
        }
        Ok(())
    }

    /// Whether the leader is another replica, and one that answers.
    fn prefers_another(&self, peer: &Peer) -> bool {
        let leader = self.group.leader().filter(|name| name != peer.name());
        leader.is_some_and(|name| !self.group.net.peer(&name).is_out_of_reach())
    }
}
