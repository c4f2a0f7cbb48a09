//! Following the log or the ledger from whichever replica or relay is healthy.

mod followed;
mod lag;

use std::{collections::VecDeque, time::Duration};

use futures::{StreamExt, TryStreamExt, future::Either};
use kestrel_protocol::Call;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

pub use self::followed::{BadBatch, Followed, LedgerKey, VerifiedBatch, VerifiedUpdate};
use self::lag::Lag;
use crate::{CallError, Net, Replies, codec, fanout::Sources};

/// A source sends something at least this often, if only an empty batch.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// A source that is silent this long is left. After a round in which every source was, the limit
/// doubles, so that a slow link or a busy machine still makes progress. So it does when two sources in
/// a row fall silent within [`STEADY`], since moving on again would only add to an overload.
const SILENCE: Duration = Duration::from_millis(500);
const LONGEST_SILENCE: Duration = Duration::from_secs(4);
/// After this long on one source, the limit is as it began.
const STEADY: Duration = Duration::from_secs(5);
/// How long a follower stays on a replica before it looks for one that comes earlier in its list.
/// The lists spread followers evenly, so they do not all end on the last replica left standing.
const REPLICA_STAY: Duration = Duration::from_secs(10);
const ROUND_PAUSE: Duration = Duration::from_millis(50);
/// How long a follower stays on a source that it took as a last resort.
const LAST_RESORT_STAY: Duration = Duration::from_secs(5);
/// How often a follower looks for a source that it would rather read from.
const REVIEW: Duration = Duration::from_secs(4);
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
        let reader = Reader { net, request, key, sender, silence: SILENCE, lag: Lag::default() };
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
    silence: Duration,
    lag: Lag,
}

/// A replica's reply, or a relay's.
type Reply<C> = Either<<C as Call>::Reply, <<C as Followed>::Relayed as Call>::Reply>;

/// Why a reader left a source that had not failed.
enum Left {
    /// A last resort's stay is over, or the topology no longer lists the source for this node.
    Done,
    /// This source comes earlier in the node's list, and serves.
    For(String),
}

impl<C: Followed> Reader<C> {
    async fn run(mut self) {
        let (mut last_resort, mut was_silent) = (false, false);
        loop {
            let sources = self.sources();
            let mut untried: VecDeque<_> = sources.all().cloned().collect();
            let (mut served, mut all_silent) = (false, true);
            while let Some(source) = untried.pop_front() {
                let (mut batches, started) = (0, Instant::now());
                let is_replica = sources.replicas.contains(&source);
                let insist = is_replica && (last_resort || sources.replicas.len() == 1);
                let ended = self.read(&source, is_replica, insist, &mut batches).await;
                all_silent &= !is_replica || ended.as_ref().is_err_and(CallError::may_have_applied);
                if batches > 0 {
                    (served, last_resort) = (true, false);
                    let is_silent = ended.as_ref().is_err_and(CallError::may_have_applied);
                    if std::mem::replace(&mut was_silent, is_silent)
                        && is_silent
                        && started.elapsed() < STEADY
                    {
                        self.silence = LONGEST_SILENCE.min(self.silence * 2);
                    }
                }
                match ended {
                    Ok(Left::For(better)) => untried = [better].into(),
                    Err(error) if batches > 0 => {
                        tracing::info!(feed = C::PATH, source, %error, "changing source");
                        metrics::counter!("kestrel_feed_changes_total", "feed" => C::PATH)
                            .increment(1);
                    }
                    Ok(Left::Done) | Err(_) => {}
                }
            }
            if !served {
                if all_silent {
                    self.silence = LONGEST_SILENCE.min(self.silence * 2);
                }
                if last_resort {
                    sleep(ROUND_PAUSE).await;
                }
                last_resort = !last_resort;
            }
        }
    }

    fn sources(&self) -> Sources {
        let mut sources = Sources::new(&self.net.topology(), self.net.name(), C::SOURCE);
        sources.relays.retain(|relay| !self.net.shuns(relay) && !self.lag.passes_over(relay));
        sources.replicas.sort_by_key(|replica| self.net.shuns(replica));
        sources
    }

    async fn open(
        &self,
        source: &str,
        is_replica: bool,
        last_resort: bool,
    ) -> Result<Replies<Reply<C>>, CallError> {
        let (peer, deadline) = (self.net.peer(source), Instant::now() + self.silence);
        if is_replica {
            let replies = peer.open::<C>(codec::encode(&self.request)?, last_resort, deadline);
            return Ok(replies.await?.map_ok(Either::Left).boxed());
        }
        let request = codec::encode(&C::Relayed::from(self.request.clone()))?;
        Ok(peer.open::<C::Relayed>(request, false, deadline).await?.map_ok(Either::Right).boxed())
    }

    fn check(
        &mut self,
        source: &str,
        reply: Reply<C>,
        waited: Duration,
    ) -> Result<C::Batch, CallError> {
        let Self { net, request, key, lag, .. } = self;
        let checked = match reply {
            Either::Left(reply) => request.accept(reply, net, key),
            Either::Right(reply) => {
                request.accept_relayed(reply, net, key).map(|(batch, sent_ms)| {
                    lag.note(source, waited, sent_ms);
                    batch
                })
            }
        };
        checked.map_err(|bad| {
            if bad.is_dishonest() {
                net.accuse(source, &bad);
            }
            CallError::Invalid(bad.to_string())
        })
    }

    /// Reads from one source until it fails or there is a reason to leave.
    async fn read(
        &mut self,
        source: &str,
        is_replica: bool,
        last_resort: bool,
        batches: &mut u64,
    ) -> Result<Left, CallError> {
        let start = Instant::now();
        let mut replies = self.open(source, is_replica, last_resort).await?;
        self.lag.start_on_new_source();
        let mut review_at = start + REVIEW.mul_f64(rand::random_range(0.5..1.0));
        let mut probes = JoinSet::new();
        while !last_resort || start.elapsed() < LAST_RESORT_STAY {
            let asked = Instant::now();
            let reply = timeout(self.silence, replies.next())
                .await
                .map_err(|_| CallError::InDoubt("the source is silent".into()))?
                .ok_or_else(|| CallError::Unavailable("the source ended the stream".into()))??;
            let batch = self.check(source, reply, asked.elapsed())?;
            if asked.elapsed() < SILENCE / 2 && start.elapsed() >= STEADY {
                self.silence = SILENCE;
            }
            *batches += 1;
            // The feed aborts this task when it drops the receiver.
            let _ = self.sender.send((batch, *batches == 1)).await;

            if self.lag.is_too_long() {
                return Err(CallError::Unavailable("the relay has fallen behind".into()));
            }
            let mut found = std::iter::from_fn(|| probes.try_join_next());
            if let Some(better) = found.find_map(|probe| probe.ok().flatten()) {
                return Ok(Left::For(better));
            }
            if asked >= review_at {
                review_at = asked + REVIEW;
                let sources = self.sources();
                if !sources.all().any(|listed| listed == source) {
                    break;
                }
                let before = |list: Vec<String>| list.into_iter().take_while(|it| it != source);
                let relays = before(sources.relays).collect();
                let request = C::Relayed::from(self.request.clone());
                probes.spawn(first_serving(self.net.clone(), relays, request));
                if is_replica && start.elapsed() >= REPLICA_STAY {
                    let replicas = before(sources.replicas).collect();
                    probes.spawn(first_serving(self.net.clone(), replicas, self.request.clone()));
                }
            }
        }
        Ok(Left::Done)
    }
}

/// Tries sources beside the stream in use, so that a dead one costs the follower no time.
async fn first_serving<C: Call>(net: Net, sources: Vec<String>, request: C) -> Option<String> {
    for source in sources {
        let first_batch =
            async { net.peer(&source).stream(&request, SILENCE).await.ok()?.next().await?.ok() };
        if let Ok(Some(_)) = timeout(SILENCE, first_batch).await {
            return Some(source);
        }
    }
    None
}
