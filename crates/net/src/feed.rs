//! Following the log or the ledger from whichever replica or relay is healthy.
//!
//! A follower reads one stream. When that falls silent it stays open while other sources are tried
//! beside it, so trying them too soon costs no time. A stream that falls ever further behind is left.

mod avoided;
mod followed;
mod lag;
mod overdue;
mod patience;
mod search;

use std::time::Duration;

use kestrel_protocol::Role;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, timeout},
};
use tokio_util::task::AbortOnDropHandle;

pub use self::followed::{BadBatch, Followed, LedgerKey, VerifiedBatch, VerifiedUpdate};
use self::{
    avoided::{Avoided, Trouble},
    followed::Timed,
    lag::Lag,
    overdue::Overdue,
    patience::Patience,
    search::{Reply, Search, Source, Stream},
};
use crate::{CallError, Net, Progress, fanout::Sources};

/// A source sends something at least this often, if only an empty batch.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// How often a follower looks for a source that it would rather read from.
const REVIEW: Duration = Duration::from_secs(4);
/// How soon such a source must show that it serves.
const REVIEW_LIMIT: Duration = Duration::from_secs(1);
/// Batches read ahead of the consumer. When they are full the source waits.
const READ_AHEAD: usize = 8;

/// Batches in order, with no gap or repeat, heartbeats included. After a change of source, a
/// heartbeat may be a little older than the one before it.
pub struct Feed<C: Followed> {
    batches: mpsc::Receiver<(C::Batch, bool)>,
    has_resumed: bool,
    _task: AbortOnDropHandle<()>,
}

impl<C: Followed> Feed<C> {
    pub(crate) fn spawn(net: Net, request: C, key: C::Key) -> Self {
        let (sender, batches) = mpsc::channel(READ_AHEAD);
        let role = net.topology().node(net.name()).map(|me| me.role);
        let (patience, lag) = (Patience::new(role == Some(Role::Verifier)), Lag::default());
        let avoided = Avoided::new(role == Some(Role::Builder));
        let reader =
            Reader { net, request, key, sender, patience, lag, overdue: Overdue::new(), avoided };
        Self {
            batches,
            has_resumed: false,
            _task: AbortOnDropHandle::new(tokio::spawn(reader.run())),
        }
    }

    /// Waits for as long as no source serves. Safe to cancel.
    pub async fn next(&mut self) -> C::Batch {
        match self.batches.recv().await {
            Some(received) => self.take(received),
            // The reader ends only when the runtime does.
            None => std::future::pending().await,
        }
    }

    /// A batch that has already arrived.
    pub fn try_next(&mut self) -> Option<C::Batch> {
        self.batches.try_recv().ok().map(|received| self.take(received))
    }

    /// Whether the last batch began a new stream. Only there can a source that has lost history
    /// continue the feed with another.
    pub fn has_resumed(&self) -> bool {
        self.has_resumed
    }

    fn take(&mut self, (batch, is_first): (C::Batch, bool)) -> C::Batch {
        self.has_resumed = is_first;
        batch
    }
}

struct Reader<C: Followed> {
    net: Net,
    request: C,
    key: C::Key,
    /// Each batch goes with whether it is the first of its stream.
    sender: mpsc::Sender<(C::Batch, bool)>,
    patience: Patience,
    lag: Lag,
    overdue: Overdue,
    avoided: Avoided,
}

/// Why a reader stopped reading a stream.
enum Left<C: Followed> {
    /// The stream has been waited for since then, and may yet go on.
    Silent(Stream<C>, Instant),
    Failed(CallError),
    Lagging,
    /// This source comes earlier in the node's list, and serves.
    For(Source),
    /// The topology no longer lists the source for this node.
    Unlisted,
}

impl<C: Followed> Reader<C> {
    async fn run(mut self) {
        let mut stream = self.search(None, None).await;
        loop {
            let (name, mut silent, mut better) = (stream.source.name.clone(), None, None);
            match self.read(stream).await {
                Left::Silent(stream, since) => {
                    self.patience.ran_out();
                    silent = Some((stream, since));
                }
                Left::Failed(error) => self.leave(&name, Trouble::Failed, error),
                Left::Lagging => {
                    self.patience.ran_out();
                    self.leave(&name, Trouble::Lagged, "the source has fallen behind");
                }
                Left::For(source) => better = Some(source),
                Left::Unlisted => {}
            }
            stream = self.search(silent, better).await;
        }
    }

    fn leave(&mut self, source: &str, trouble: Trouble, why: impl std::fmt::Display) {
        tracing::info!(feed = C::PATH, source, error = %why, "changing source");
        metrics::counter!("kestrel_feed_changes_total", "feed" => C::PATH).increment(1);
        self.avoided.add(source, trouble);
    }

    fn sources(&self) -> Vec<Source> {
        let mut sources =
            Source::list(Sources::new(&self.net.topology(), self.net.name(), C::SOURCE));
        sources.retain(|source| !source.is_relay || !self.net.shuns(&source.name));
        sources.sort_by_cached_key(|it| (self.net.shuns(&it.name), self.avoided.place(&it.name)));
        for source in sources.iter_mut().filter(|it| !it.is_relay) {
            source.is_spurned = self.avoided.spurns(&source.name);
        }
        sources
    }

    /// Waits for as long as no source gives a good batch, and passes that one on.
    async fn search(
        &mut self,
        silent: Option<(Stream<C>, Instant)>,
        first: Option<Source>,
    ) -> Stream<C> {
        self.net.link.contact.lock().fell_silent(C::SOURCE);
        let mut search =
            Search::new(self.net.clone(), self.request.clone(), self.patience.stagger());
        let before = silent.as_ref().map(|(stream, since)| (stream.source.name.clone(), *since));
        silent.into_iter().for_each(|(stream, _)| search.include(stream));
        let (stream, (batch, time_ms)) = loop {
            let sources = || first.iter().cloned().chain(self.sources()).collect();
            let (stream, reply) = search.next(sources).await;
            if let Ok(timed) = self.check(&stream.source, reply) {
                break (stream, timed);
            }
        };
        drop(search);
        match before {
            Some((name, since)) if name == stream.source.name => {
                self.lag.note(since.elapsed(), time_ms, self.patience.lag(stream.source.is_relay));
            }
            _ => {
                before
                    .inspect(|(name, _)| self.leave(name, Trouble::Failed, "the source is silent"));
                self.lag.start_on_new_source();
            }
        }
        self.pass_on((batch, time_ms), true).await;
        stream
    }

    fn check(&mut self, source: &Source, reply: Reply<C>) -> Result<Timed<C::Batch>, CallError> {
        let Self { net, request, key, .. } = self;
        let checked = match reply {
            Reply::<C>::Left(reply) => request.accept(reply, net, key),
            Reply::<C>::Right(reply) => request.accept_relayed(reply, net, key),
        };
        checked.map_err(|bad| {
            if bad.is_dishonest() {
                net.accuse(&source.name, &bad);
            }
            CallError::Invalid(bad.to_string())
        })
    }

    async fn pass_on(&mut self, (batch, time_ms): Timed<C::Batch>, is_first: bool) {
        {
            let mut contact = self.net.link.contact.lock();
            contact.heard(C::SOURCE);
            time_ms.inspect(|time_ms| contact.saw_time(C::SOURCE, *time_ms));
        }
        // The feed aborts this task when it drops the receiver.
        let _ = self.sender.send((batch, is_first)).await;
    }

    /// Reads one stream until there is a reason to look for another.
    async fn read(&mut self, mut stream: Stream<C>) -> Left<C> {
        let source = stream.source.clone();
        let mut review_at = Instant::now() + REVIEW.mul_f64(rand::random_range(0.5..1.0));
        let mut reviews = JoinSet::new();
        loop {
            let (asked, silence) = (Instant::now(), self.patience.silence(source.is_relay));
            let Ok(reply) = timeout(silence, stream.next()).await else {
                return Left::Silent(stream, asked);
            };
            let waited = asked.elapsed();
            let (batch, time_ms) = match reply.and_then(|reply| self.check(&source, reply)) {
                Ok(timed) => timed,
                Err(error) => return Left::Failed(error),
            };
            self.pass_on((batch, time_ms), false).await;

            self.lag.note(waited, time_ms, self.patience.lag(source.is_relay));
            if self.lag.is_too_long() || (source.is_relay && self.is_overdue(waited)) {
                return Left::Lagging;
            }
            self.patience.note(waited.max(self.lag.now() / 2));
            if let Some(Ok(Some(better))) = reviews.try_join_next() {
                return Left::For(better);
            }
            if asked >= review_at && reviews.is_empty() {
                review_at = asked + REVIEW;
                let Some(better) = self.better_than(&source) else { return Left::Unlisted };
                reviews.spawn(first_serving(self.net.clone(), better, self.request.clone()));
            }
        }
    }

    fn is_overdue(&mut self, waited: Duration) -> bool {
        let known_end = *self.net.link.contact.lock().end(C::SOURCE);
        self.overdue.note(waited, self.request.cursor(), known_end)
    }

    /// The sources to move to if they serve. `None` if this one is not listed at all.
    fn better_than(&self, source: &Source) -> Option<Vec<Source>> {
        let mut sources = self.sources();
        let place = sources.iter().position(|listed| listed.name == source.name)?;
        // Any other is better than a last resort, and so is the same one if it now serves freely.
        if sources[place] == *source {
            sources.truncate(place);
            // Under an overload, moving among the replicas would only add to it. But a feed from another
            // site can cost every block a round trip.
            let topology = self.net.topology();
            let is_near = |it: &Source| topology.site(&it.name) == topology.site(self.net.name());
            sources.retain(|it| {
                it.is_relay || (is_near(it) && !is_near(source)) || self.patience.is_calm()
            });
        }
        sources.retain(|it| !it.is_spurned);
        Some(sources)
    }
}

/// Tries sources beside the stream in use, so that a dead one costs the follower no time.
async fn first_serving<C: Followed>(net: Net, sources: Vec<Source>, request: C) -> Option<Source> {
    for source in sources {
        let attempt = source.open(net.clone(), request.clone(), Progress::default());
        if let Ok(Ok((stream, _))) = timeout(REVIEW_LIMIT, attempt).await {
            return Some(stream.source);
        }
    }
    None
}
