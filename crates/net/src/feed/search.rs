//! Finding a source: several are tried side by side, and the first good batch decides.
//!
//! No attempt is given up for being slow, so a far source serves if no near one does, and a dead one
//! costs only a stagger.

use std::{
    collections::{HashSet, VecDeque},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, Either},
    stream::FuturesUnordered,
};
use kestrel_protocol::Call;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{Followed, patience};
use crate::{CallError, Net, Replies, codec, fanout::Sources, stripes};

/// How long an attempt stays open with nothing to show.
const ATTEMPT_LIMIT: Duration = patience::LONGEST.saturating_mul(2);
/// The pause before a last resort while other attempts are open, which covers a far replica's answer.
const LAST_RESORT_AFTER: Duration = Duration::from_millis(500);
const ROUND_PAUSE: Duration = Duration::from_millis(50);

/// A replica's reply, or a relay's.
pub(super) type Reply<C> = Either<<C as Call>::Reply, <<C as Followed>::Relayed as Call>::Reply>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Source {
    pub name: String,
    pub is_relay: bool,
    /// Whether the follower insists, so that even a leader or a slow replica serves.
    pub is_last_resort: bool,
}

impl Source {
    /// In the order of preference, and none as a last resort unless it is the only replica.
    pub fn list(Sources { relays, replicas }: Sources) -> Vec<Self> {
        let is_last_resort = replicas.len() == 1;
        let relay = |name| Self { name, is_relay: true, is_last_resort: false };
        let replica = |name| Self { name, is_relay: false, is_last_resort };
        relays.into_iter().map(relay).chain(replicas.into_iter().map(replica)).collect()
    }

    /// Opens a stream, and waits for its first reply.
    pub async fn open<C: Followed>(self, net: Net, request: C) -> Attempt<C> {
        let (peer, deadline) = (net.peer(&self.name), Instant::now() + ATTEMPT_LIMIT);
        let replies = async {
            if self.is_relay {
                let request = codec::encode(&C::Relayed::from(request))?;
                let replies = stripes::open::<C::Relayed>(peer, request, false, deadline).await?;
                return Ok(replies.map_ok(Either::Right).boxed());
            }
            let replies =
                stripes::open::<C>(peer, codec::encode(&request)?, self.is_last_resort, deadline);
            Ok(replies.await?.map_ok(Either::Left).boxed())
        };
        match replies.await {
            Ok(replies) => Stream { source: self, replies }.next_by(deadline).await,
            Err(error) => Err((self, error)),
        }
    }
}

pub(super) struct Stream<C: Followed> {
    pub source: Source,
    replies: Replies<Reply<C>>,
}

pub(super) type Attempt<C> = Result<(Stream<C>, Reply<C>), (Source, CallError)>;

impl<C: Followed> Stream<C> {
    /// Safe to cancel.
    pub async fn next(&mut self) -> Result<Reply<C>, CallError> {
        let ended = || Err(CallError::Unavailable("the source ended the stream".into()));
        self.replies.next().await.unwrap_or_else(ended)
    }

    async fn next_by(mut self, deadline: Instant) -> Attempt<C> {
        let silent = |_| Err(CallError::InDoubt("the source is silent".into()));
        match timeout_at(deadline, self.next()).await.unwrap_or_else(silent) {
            Ok(reply) => Ok((self, reply)),
            Err(error) => Err((self.source, error)),
        }
    }
}

/// Every attempt asks for the same position, so whichever wins continues the feed.
pub(super) struct Search<C: Followed> {
    net: Net,
    request: C,
    stagger: Duration,
    attempts: FuturesUnordered<BoxFuture<'static, Attempt<C>>>,
    open: HashSet<String>,
    /// What is left of this round.
    untried: VecDeque<Source>,
    is_last_resort_next: bool,
    launch_at: Instant,
}

impl<C: Followed> Search<C> {
    pub fn new(net: Net, request: C, stagger: Duration) -> Self {
        Self {
            net,
            request,
            stagger,
            attempts: FuturesUnordered::new(),
            open: HashSet::new(),
            untried: VecDeque::new(),
            is_last_resort_next: false,
            launch_at: Instant::now(),
        }
    }

    /// Lets a stream that has gone silent run against the new ones.
    pub fn include(&mut self, silent: Stream<C>) {
        self.open.insert(silent.source.name.clone());
        self.attempts.push(silent.next_by(Instant::now() + ATTEMPT_LIMIT).boxed());
    }

    /// The next source to reply. If its reply is no good, the search can go on.
    pub async fn next(&mut self, sources: impl Fn() -> Vec<Source>) -> (Stream<C>, Reply<C>) {
        loop {
            tokio::select! {
                biased;
                Some(attempt) = self.attempts.next() => {
                    let source = attempt.as_ref().map_or_else(|it| &it.0, |it| &it.0.source);
                    self.open.remove(&source.name);
                    if !self.untried.is_empty() || (self.open.is_empty() && self.is_last_resort_next) {
                        self.launch_at = Instant::now();
                    }
                    if let Ok(replied) = attempt {
                        return replied;
                    }
                }
                () = sleep_until(self.launch_at) => self.launch(&sources),
            }
        }
    }

    /// Rounds take turns: every source as it likes, and then every replica as a last resort.
    fn launch(&mut self, sources: impl Fn() -> Vec<Source>) {
        if self.untried.is_empty() {
            self.untried = sources().into();
            if self.is_last_resort_next {
                self.untried.retain(|source| !source.is_relay);
                self.untried.iter_mut().for_each(|source| source.is_last_resort = true);
            }
            self.is_last_resort_next = !self.is_last_resort_next;
        }
        self.untried.retain(|source| !self.open.contains(&source.name));
        if let Some(source) = self.untried.pop_front() {
            self.open.insert(source.name.clone());
            self.attempts.push(source.open(self.net.clone(), self.request.clone()).boxed());
        }
        let pause = match (self.untried.is_empty(), self.is_last_resort_next) {
            (false, _) => self.stagger,
            (true, true) => LAST_RESORT_AFTER,
            (true, false) => ROUND_PAUSE,
        };
        self.launch_at = Instant::now() + pause;
    }
}
