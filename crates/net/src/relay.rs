//! Passing both feeds on to other followers, from memory.
//!
//! A relay reads each feed once more for this purpose, so its followers never wait for its own
//! execution. It only repeats what it hears: when its source is silent so is it, and its followers
//! move on. One that falls out of its memory is dropped, and catches up from a replica.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{Stream, stream};
use kestrel_protocol::{
    Position, Proposal, Role,
    ledger::{CommitBatch, FollowCommits, GetHead, Heartbeat},
    log::{FollowLog, LogBatch, Record},
};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{sync::watch, time::Instant};

use crate::{CallError, Caller, Encoded, Followed, Net, fanout::Fanout};

/// What a relay keeps of each feed, as encoded: about 3 s of the log at 100,000 transactions a second.
const KEPT_BYTES: usize = 64 << 20;
/// A batch ends with the item that reaches this size.
const BATCH_BYTES: usize = 1 << 20;
/// A relay that has heard nothing for this long takes no new follower.
const STALE: Duration = Duration::from_millis(400);

/// A feed whose batches can be taken apart and put together again.
trait Relayed: Followed {
    type Item: Serialize + Clone + Send;
    /// What a batch says about its source, besides its items.
    type Status: Copy + Send;

    fn start(&self) -> u64;
    fn split(batch: Self::Reply) -> (Vec<Self::Item>, Self::Status);
    fn join(first: u64, items: Vec<Self::Item>, status: Self::Status) -> Self::Reply;
}

impl Relayed for FollowLog {
    type Item = Record;
    type Status = Position;

    fn start(&self) -> u64 {
        self.from.0
    }

    fn split(batch: LogBatch) -> (Vec<Record>, Position) {
        (batch.records, batch.end)
    }

    fn join(first: u64, records: Vec<Record>, end: Position) -> LogBatch {
        LogBatch { first: Position(first), records, end }
    }
}

impl Relayed for FollowCommits {
    type Item = Proposal;
    type Status = Heartbeat;

    fn start(&self) -> u64 {
        self.from
    }

    fn split(batch: CommitBatch) -> (Vec<Proposal>, Heartbeat) {
        (batch.commits, batch.heartbeat)
    }

    fn join(_: u64, commits: Vec<Proposal>, heartbeat: Heartbeat) -> CommitBatch {
        CommitBatch { commits, heartbeat }
    }
}

impl Net {
    /// Relays the feeds whenever the topology makes this node a relay.
    pub fn relay_when_chosen(&self) {
        let net = self.clone();
        tokio::spawn(self.link.closed.clone().run_until_cancelled_owned(async move {
            let is_chosen = |topology: &Arc<_>| Fanout::new(topology).is_relay(net.name());
            let mut topology = net.watch_topology();
            while topology.wait_for(is_chosen).await.is_ok() {
                tokio::select! {
                    () = relay_both(&net) => {}
                    _ = topology.wait_for(|topology| !is_chosen(topology)) => {}
                }
            }
        }));
    }
}

async fn relay_both(net: &Net) {
    let head = loop {
        match net.group(Role::Ledger).call(&GetHead, Duration::from_secs(5)).await {
            Ok(head) => break head,
            Err(_) => tokio::time::sleep(STALE).await,
        }
    };
    tracing::info!("relaying the feeds");
    let commits = FollowCommits { from: head.number + 1 };
    tokio::join!(relay(net, FollowLog { from: head.end }), relay(net, commits));
}

/// Serves one feed until it is dropped, which ends every follower's stream.
async fn relay<C: Relayed>(net: &Net, from: C) {
    let memory = Arc::new(Mutex::new(Memory::<C>::new(from.start())));
    let (wake, woken) = watch::channel(());
    let (shared, topology) = (Arc::downgrade(&memory), net.watch_topology());
    net.handle_encoded_stream(move |caller: Caller, request: C| {
        // While two nodes disagree on the topology, each could otherwise feed the other.
        let is_relay = Fanout::new(&topology.borrow()).is_relay(&caller.name);
        let memory = shared.upgrade().filter(|memory| !is_relay && memory.lock().is_fresh());
        let replies = memory.map(|memory| follow(memory, woken.clone(), request.start()));
        std::future::ready(replies.ok_or_else(|| CallError::Unavailable("not relaying now".into())))
    });
    let mut feed = net.feed(from);
    loop {
        let batch = feed.next().await;
        memory.lock().push(batch);
        wake.send_replace(());
    }
}

fn follow<C: Relayed>(
    memory: Arc<Mutex<Memory<C>>>,
    mut woken: watch::Receiver<()>,
    from: u64,
) -> impl Stream<Item = Result<Encoded<C::Reply>, CallError>> {
    woken.mark_changed();
    stream::try_unfold((memory, woken, from), |(memory, mut woken, from)| async move {
        while woken.changed().await.is_ok() {
            let Some(batch) = memory.lock().batch(from)? else { continue };
            if !batch.is_last {
                woken.mark_changed();
            }
            return Ok(Some((batch.encoded, (memory, woken, batch.next))));
        }
        Ok(None)
    })
}

struct Batch<C: Relayed> {
    encoded: Encoded<C::Reply>,
    next: u64,
    is_last: bool,
}

/// The recent part of one feed.
struct Memory<C: Relayed> {
    first: u64,
    /// Each with its encoded size.
    items: VecDeque<(C::Item, usize)>,
    bytes: usize,
    heard: Option<(Instant, C::Status)>,
    /// The latest batch and where it starts. Followers that keep up all want the same one.
    latest: Option<(u64, Encoded<C::Reply>)>,
}

impl<C: Relayed> Memory<C> {
    fn new(first: u64) -> Self {
        Self { first, items: VecDeque::new(), bytes: 0, heard: None, latest: None }
    }

    fn is_fresh(&self) -> bool {
        self.heard.is_some_and(|(at, _)| at.elapsed() < STALE)
    }

    fn push(&mut self, batch: C::Reply) {
        let (items, status) = C::split(batch);
        (self.heard, self.latest) = (Some((Instant::now(), status)), None);
        for item in items {
            let bytes =
                postcard::experimental::serialized_size(&item).expect("it was just decoded");
            self.bytes += bytes;
            self.items.push_back((item, bytes));
        }
        while self.bytes > KEPT_BYTES
            && let Some((_, bytes)) = self.items.pop_front()
        {
            self.bytes -= bytes;
            self.first += 1;
        }
    }

    /// What to send a follower that needs `from` next. There is nothing for one that is ahead:
    /// a heartbeat would tell it that it has everything.
    fn batch(&mut self, from: u64) -> Result<Option<Batch<C>>, CallError> {
        let end = self.first + self.items.len() as u64;
        if from < self.first {
            return Err(CallError::Unavailable(format!("this relay starts at {}", self.first)));
        }
        let Some((_, status)) = self.heard.filter(|_| from <= end) else { return Ok(None) };
        if let Some((_, encoded)) = self.latest.as_ref().filter(|(start, _)| *start == from) {
            return Ok(Some(Batch { encoded: encoded.clone(), next: end, is_last: true }));
        }
        let mut size = 0;
        let wanted = self.items.range((from - self.first) as usize..);
        let fitting = wanted.take_while(|(_, bytes)| {
            size += bytes;
            size - bytes < BATCH_BYTES
        });
        let items: Vec<_> = fitting.map(|(item, _)| item.clone()).collect();
        let next = from + items.len() as u64;
        let encoded = Encoded::new(&C::join(from, items, status))?;
        if next == end {
            self.latest = Some((from, encoded.clone()));
        }
        Ok(Some(Batch { encoded, next, is_last: next == end }))
    }
}
