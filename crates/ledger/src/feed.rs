//! The streams that Kestrel's nodes follow: signed updates for all, and the sources for builders.
//!
//! One task watches the machine, and starts a new round whenever there is something to send.
//! Followers that have come equally far share one update in each round, so it is read, signed and
//! encoded once, however many of them there are.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::stream;
use kestrel_net::{CallError, Caller, Encoded, HEARTBEAT_INTERVAL, Net, blocking, next_tick};
use kestrel_protocol::{
    Role, SecretKey,
    judge::{FollowSources, SourceBatch},
    ledger::{FollowLedger, Heartbeat, LedgerUpdate, SignedUpdate},
};
use kestrel_raft::Replica;
use parking_lot::Mutex;
use tokio::{
    sync::{OnceCell, watch},
    time::{Instant, Interval, MissedTickBehavior, interval_at, sleep_until, timeout_at},
};

use crate::calls::unavailable;
use crate::rules::{Ledger, MAX_ENTRIES_PER_UPDATE, SourceFeed, add_commits};
use crate::service_keys::ServiceKeys;

/// Builders are sent the sources once this many have changed, or this long after the last time. An edit
/// waits for that, so it is less than the time between the lead's calls, whose entries carry the edits.
const SOURCES_PER_MESSAGE: u64 = 32;
const SOURCES_INTERVAL: Duration = Duration::from_millis(3);
/// More than a full block changes, so that a commit seldom needs two messages.
const MOST_SOURCES_PER_MESSAGE: usize = 131_072;
/// A message with no more items than this takes less time to make than to hand to another thread.
const FEW_ITEMS: usize = 512;

/// The updates made so far, by how far their followers had come.
type Round = Arc<Mutex<HashMap<(u64, u64, u64), Arc<OnceCell<Shared>>>>>;

#[derive(Clone)]
struct Shared {
    update: Result<Encoded<SignedUpdate>, CallError>,
    /// Where its followers stand afterwards.
    next: FollowLedger,
    has_more: bool,
}

struct Publisher {
    replica: Replica<Ledger>,
    chain_id: u64,
    keys: Arc<ServiceKeys>,
}

pub async fn serve(net: &Net, replica: &Replica<Ledger>, keys: Arc<ServiceKeys>) -> ! {
    let (chain_id, for_verifiers) = replica.read(|it, _| (it.params().chain_id, verifier_gap(it)));
    let [prompt, paced] = [(); 2].map(|()| watch::Sender::new(Round::default()));
    let sources_version = watch::Sender::new(0);
    let publisher = Arc::new(Publisher { replica: replica.clone(), chain_id, keys });
    serve_updates(net, publisher, prompt.subscribe(), paced.subscribe());
    serve_sources(net, replica.clone(), sources_version.subscribe());

    let mut applied = replica.applied();
    let [mut beat, mut pace] = [HEARTBEAT_INTERVAL, for_verifiers].map(ticks);
    let (mut sent, mut rounds) = (None, prompt.subscribe());
    let (mut sources_due, mut has_unsent_sources) = (Instant::now(), false);
    loop {
        let is_due = tokio::select! {
            _ = beat.tick() => true,
            Ok(()) = applied.changed() => false,
            () = sleep_until(sources_due), if has_unsent_sources => false,
            _ = pace.tick(), if rounds.has_changed().unwrap_or(false) => {
                rounds.mark_unchanged();
                paced.send_replace(Round::default());
                continue;
            }
        };
        let (news, version) = replica.read(|ledger, _| {
            if pace.period() != verifier_gap(ledger) {
                pace = ticks(verifier_gap(ledger));
            }
            let news = (Heartbeat { time_ms: 0, ..ledger.heartbeat() }, ledger.holds_tip());
            (news, ledger.sources_version())
        });
        if sent.replace(news) != Some(news) || is_due {
            prompt.send_replace(Round::default());
        }
        let (unsent, now) = (version.abs_diff(*sources_version.borrow()), Instant::now());
        has_unsent_sources = unsent > 0;
        if has_unsent_sources && (unsent >= SOURCES_PER_MESSAGE || now >= sources_due) {
            sources_version.send_replace(version);
            (sources_due, has_unsent_sources) = (now + SOURCES_INTERVAL, false);
        }
    }
}

fn verifier_gap(ledger: &Ledger) -> Duration {
    Duration::from_millis(ledger.schedule().newest().params.timing().verifier_feed_ms())
}

fn ticks(period: Duration) -> Interval {
    let mut ticks = interval_at(next_tick(period).deadline(), period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}

/// A heartbeat says that Harrowgate is alive, so only a replica that knows it may send one.
fn check_source(replica: &Replica<Ledger>, last_resort: bool) -> Result<(), CallError> {
    let problem = replica.status().borrow().reason_not_to_feed(last_resort);
    problem.map_or(Ok(()), |problem| Err(CallError::Unavailable(problem.into())))
}

fn serve_updates(
    net: &Net,
    publisher: Arc<Publisher>,
    prompt: watch::Receiver<Round>,
    paced: watch::Receiver<Round>,
) {
    net.handle_encoded_stream(move |caller: Caller, position: FollowLedger| {
        let mut rounds = if caller.role == Role::Verifier { paced.clone() } else { prompt.clone() };
        rounds.mark_changed();
        let (publisher, last_resort) = (publisher.clone(), caller.last_resort);
        // Block 0 has no commit.
        let position = FollowLedger { commit: position.commit.max(1), ..position };
        let follower = Follower { publisher, rounds, position, last_resort };
        async move {
            check_source(&follower.publisher.replica, last_resort)?;
            Ok(stream::try_unfold(follower, async |mut follower| {
                Ok(Some((follower.next().await?, follower)))
            }))
        }
    });
}

struct Follower {
    publisher: Arc<Publisher>,
    rounds: watch::Receiver<Round>,
    position: FollowLedger,
    last_resort: bool,
}

impl Follower {
    async fn next(&mut self) -> Result<Encoded<SignedUpdate>, CallError> {
        let stopped = |_| CallError::Unavailable("this replica is stopping".into());
        self.rounds.changed().await.map_err(stopped)?;
        check_source(&self.publisher.replica, self.last_resort)?;
        let (publisher, position) = (self.publisher.clone(), self.position);
        let key = (position.commit, position.holds_epoch, position.holds_len);
        let cell = self.rounds.borrow_and_update().lock().entry(key).or_default().clone();
        let shared = cell.get_or_init(|| publisher.update_for(position)).await;
        self.position = shared.next;
        if shared.has_more {
            self.rounds.mark_changed();
        }
        shared.update.clone()
    }
}

impl Publisher {
    async fn update_for(self: Arc<Self>, position: FollowLedger) -> Shared {
        let small = self.replica.read(|ledger, _| {
            let (epoch, tip) = ledger.holds_tip();
            let is_small = position.commit > ledger.record().number
                && position.holds_epoch == epoch
                && tip.len <= position.holds_len.saturating_add(FEW_ITEMS as u64);
            is_small.then(|| self.read(ledger, &position))
        });
        if let Some((update, key)) = small {
            return self.sign(position, update, &key);
        }
        let read = kestrel_cold::read_off_thread(move || {
            let (update, key) = self.replica.read(|ledger, _| self.read(ledger, &position));
            let update = add_commits(update, &position, &self.replica.view());
            let lacks_next =
                update.commits.is_empty() && position.commit <= update.heartbeat.number;
            (!lacks_next).then(|| self.sign(position, update, &key))
        });
        let failed =
            |error| Shared { update: Err(unavailable(error)), next: position, has_more: false };
        read.await.map_or_else(failed, |shared| shared.expect("each commit is kept"))
    }

    fn read(&self, ledger: &Ledger, position: &FollowLedger) -> (LedgerUpdate, SecretKey) {
        (ledger.holds_update(position), self.keys.signing_key(ledger))
    }

    fn sign(&self, position: FollowLedger, update: LedgerUpdate, key: &SecretKey) -> Shared {
        let mut next = position;
        let follows = next.advance(&update);
        assert!(follows, "an update starts where its follower stands");
        let has_more = next.commit <= update.heartbeat.number
            || update.holds.entries.len() == MAX_ENTRIES_PER_UPDATE;
        let update = Encoded::new(&SignedUpdate::sign(self.chain_id, &update, key));
        Shared { update, next, has_more }
    }
}

fn serve_sources(net: &Net, replica: Replica<Ledger>, version: watch::Receiver<u64>) {
    net.handle_stream(move |caller: Caller, call: FollowSources| {
        let (replica, mut version) = (replica.clone(), version.clone());
        version.mark_changed();
        let (feed, last_resort) = (SourceFeed::new(call), caller.last_resort);
        async move {
            check_source(&replica, last_resort)?;
            // A builder that comes from a replica further ahead would otherwise start from nothing.
            if replica.read(|ledger, _| call.version > Some(ledger.sources_version())) {
                replica.barrier().await?;
            }
            let builder = Builder { replica, version, feed, last_resort };
            Ok(stream::try_unfold(builder, async |builder| builder.next().await.map(Some)))
        }
    });
}

struct Builder {
    replica: Replica<Ledger>,
    version: watch::Receiver<u64>,
    feed: SourceFeed,
    last_resort: bool,
}

impl Builder {
    async fn next(mut self) -> Result<(SourceBatch, Self), CallError> {
        // With nothing new, an empty batch shows that the replica is alive.
        let _ = timeout_at(next_tick(HEARTBEAT_INTERVAL).deadline(), self.version.changed()).await;
        check_source(&self.replica, self.last_resort)?;
        let small = self.replica.read(|ledger, _| {
            self.feed.lacks_at_most(FEW_ITEMS as u64, ledger).then(|| self.feed.next(ledger))
        });
        if let Some(batch) = small {
            return Ok((batch, self));
        }
        let read = move || {
            let mut next = || self.replica.read(|ledger, _| self.feed.next(ledger));
            let mut batch = next();
            while batch.version.is_none() && batch.sources.len() < MOST_SOURCES_PER_MESSAGE {
                batch = join(batch, next());
            }
            if batch.version.is_none() {
                self.version.mark_changed();
            }
            (batch, self)
        };
        Ok(blocking(read).await)
    }
}

fn join(mut first: SourceBatch, mut second: SourceBatch) -> SourceBatch {
    if second.is_reset {
        return second;
    }
    first.sources.append(&mut second.sources);
    SourceBatch {
        version: second.version,
        head: second.head,
        notices: second.notices,
        banks: second.banks.or(first.banks),
        ..first
    }
}
