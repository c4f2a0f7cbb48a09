//! Finding a source: several are tried side by side, and the first good batch decides.
//!
//! No attempt is given up for being slow, so a far source serves if no near one does, and a dead one
//! costs only a stagger. A batch that is slow to arrive is fetched from two sources at most: the
//! second helps if the first is slow, and more would only divide this node's own link.

use std::{
    cmp::Reverse,
    collections::{HashMap, VecDeque},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{AbortHandle, Abortable, BoxFuture, Either, abortable},
    stream::FuturesUnordered,
};
use kestrel_protocol::Call;
use tokio::time::{Instant, sleep_until};

use super::{Followed, patience};
use crate::{CallError, Net, Progress, Replies, codec, fanout::Sources, stripes};

/// How long a stream stays open with nothing arriving.
const ATTEMPT_LIMIT: Duration = patience::LONGEST.saturating_mul(2);
/// The pause before a last resort while other attempts are open, which covers a far replica's answer.
const LAST_RESORT_AFTER: Duration = Duration::from_millis(500);
/// An attempt counts as receiving if some of its batch has arrived within this time.
const RECEIVING: Duration = Duration::from_secs(2);
const ROUND_PAUSE: Duration = Duration::from_millis(50);

/// A replica's reply, or a relay's.
pub(super) type Reply<C> = Either<<C as Call>::Reply, <<C as Followed>::Relayed as Call>::Reply>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Source {
    pub name: String,
    pub is_relay: bool,
    /// Whether the follower insists, so that even a leader or a slow replica serves.
    pub is_last_resort: bool,
    /// Whether it is asked only when the follower insists.
    pub is_spurned: bool,
}

impl Source {
    /// In the order of preference, and none as a last resort unless it is the only replica.
    pub fn list(Sources { relays, replicas }: Sources) -> Vec<Self> {
        let is_last_resort = replicas.len() == 1;
        let relay = |name| Self { name, is_relay: true, is_last_resort: false, is_spurned: false };
        let replica = |name| Self { name, is_relay: false, is_last_resort, is_spurned: false };
        relays.into_iter().map(relay).chain(replicas.into_iter().map(replica)).collect()
    }

    /// Opens a stream, and waits for its first reply.
    pub async fn open<C: Followed>(self, net: Net, request: C, progress: Progress) -> Attempt<C> {
        let (peer, noted) =
            (net.peer(&self.name).as_last_resort(self.is_last_resort), progress.clone());
        let replies = async {
            if self.is_relay {
                let request = codec::encode(&C::Relayed::from(request))?;
                let replies = stripes::open::<C::Relayed>(peer, request, ATTEMPT_LIMIT, noted);
                return Ok(replies.await?.map_ok(Either::Right).boxed());
            }
            let replies = stripes::open::<C>(peer, codec::encode(&request)?, ATTEMPT_LIMIT, noted);
            Ok(replies.await?.map_ok(Either::Left).boxed())
        };
        match replies.await {
            Ok(replies) => Stream { source: self, replies, progress, taken: 0 }.attempt().await,
            Err(error) => Err((self, error)),
        }
    }
}

pub(super) struct Stream<C: Followed> {
    pub source: Source,
    replies: Replies<Reply<C>>,
    progress: Progress,
    /// How many bytes had arrived when the last reply was whole.
    taken: usize,
}

pub(super) type Attempt<C> = Result<(Stream<C>, Reply<C>), (Source, CallError)>;

impl<C: Followed> Stream<C> {
    /// Safe to cancel.
    pub async fn next(&mut self) -> Result<Reply<C>, CallError> {
        let ended = || Err(CallError::Unavailable("the source ended the stream".into()));
        let reply = self.replies.next().await.unwrap_or_else(ended);
        self.taken = self.progress.bytes();
        reply
    }

    async fn attempt(mut self) -> Attempt<C> {
        match self.next().await {
            Ok(reply) => Ok((self, reply)),
            Err(error) => Err((self.source, error)),
        }
    }
}

/// An attempt that is under way.
struct Open {
    is_relay: bool,
    progress: Progress,
    /// The bytes of earlier batches.
    taken: usize,
    end: AbortHandle,
}

impl Open {
    /// How much of the batch has arrived, if more is arriving.
    fn receiving(&self) -> Option<usize> {
        let bytes = self.progress.bytes() - self.taken;
        (bytes > 0 && self.progress.has_moved_within(RECEIVING)).then_some(bytes)
    }
}

/// Every attempt asks for the same position, so whichever wins continues the feed.
pub(super) struct Search<C: Followed> {
    net: Net,
    request: C,
    stagger: Duration,
    attempts: FuturesUnordered<Abortable<BoxFuture<'static, Attempt<C>>>>,
    open: HashMap<String, Open>,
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
            open: HashMap::new(),
            untried: VecDeque::new(),
            is_last_resort_next: false,
            launch_at: Instant::now(),
        }
    }

    /// Lets a stream that has gone silent run against the new ones.
    pub fn include(&mut self, silent: Stream<C>) {
        let (source, progress, taken) =
            (silent.source.clone(), silent.progress.clone(), silent.taken);
        self.add(source, progress, taken, silent.attempt().boxed());
    }

    fn add(
        &mut self,
        Source { name, is_relay, .. }: Source,
        progress: Progress,
        taken: usize,
        attempt: BoxFuture<'static, Attempt<C>>,
    ) {
        let (attempt, end) = abortable(attempt);
        self.open.insert(name, Open { is_relay, progress, taken, end });
        self.attempts.push(attempt);
    }

    /// Whether two sources are sending the batch. If so it ends every other attempt. One of the two
    /// is a replica, since relays could agree to send for ever.
    fn settles_on_two(&mut self) -> bool {
        let receiving = |(name, open): (&String, &Open)| {
            Some((Reverse(open.receiving()?), open.is_relay, name.clone()))
        };
        let mut senders = Vec::from_iter(self.open.iter().filter_map(receiving));
        senders.sort();
        let Some(((_, is_relay, best), others)) = senders.split_first() else { return false };
        let Some((_, _, next)) = others.iter().find(|(_, also, _)| !(*is_relay && *also)) else {
            return false;
        };
        self.open
            .extract_if(|name, _| name != best && name != next)
            .for_each(|it| it.1.end.abort());
        true
    }

    /// The next source to reply. If its reply is no good, the search can go on.
    pub async fn next(&mut self, sources: impl Fn() -> Vec<Source>) -> (Stream<C>, Reply<C>) {
        loop {
            tokio::select! {
                biased;
                Some(attempt) = self.attempts.next() => {
                    let Ok(attempt) = attempt else { continue };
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

    /// Rounds take turns: every source that is not spurned as it likes, and then every replica as a last resort.
    fn launch(&mut self, sources: impl Fn() -> Vec<Source>) {
        if self.settles_on_two() {
            self.launch_at = Instant::now() + ROUND_PAUSE;
            return;
        }
        if self.untried.is_empty() {
            self.untried = sources().into();
            if self.is_last_resort_next {
                self.untried.retain(|source| !source.is_relay);
                self.untried.iter_mut().for_each(|source| source.is_last_resort = true);
            } else if self.untried.iter().any(|source| !source.is_spurned) {
                self.untried.retain(|source| !source.is_spurned);
            }
            self.is_last_resort_next = !self.is_last_resort_next;
        }
        self.untried.retain(|source| !self.open.contains_key(&source.name));
        if let Some(source) = self.untried.pop_front() {
            let progress = Progress::default();
            let attempt =
                source.clone().open(self.net.clone(), self.request.clone(), progress.clone());
            self.add(source, progress, 0, attempt.boxed());
        }
        let pause = match (self.untried.is_empty(), self.is_last_resort_next) {
            (false, _) => self.stagger,
            (true, true) => LAST_RESORT_AFTER,
            (true, false) => ROUND_PAUSE,
        };
        self.launch_at = Instant::now() + pause;
    }
}
