//! A cluster that is large enough for relays, with a log and a ledger that grow by the clock.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use alloy_consensus::Header;
use alloy_primitives::{B256, U256};
use futures::{Stream, StreamExt, stream};
use kestrel_net::{Caller, Net};
use kestrel_node::{
    Node, Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{
    Answer, Genesis, HoldPoint, Manifest, Position, Proposal, Role,
    holds::{HoldEntry, HoldUpdate},
    ledger::{FollowLedger, GetHead, Heartbeat, LedgerUpdate, SignedUpdate},
    log::{Entry, FollowLog, FollowSignedLog, LogBatch, Record, SignedBatch},
};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};

/// Where the committed head ends, and so where the relays' memory starts.
const HEAD_END: u64 = 1_000;
const PACE: Duration = Duration::from_millis(20);

pub struct Cluster {
    pub nodes: TestCluster,
    pub genesis: Genesis,
    pub relays: Vec<String>,
    pub verifiers: Vec<String>,
    pub log: Node,
    sources: Sources,
    _dir: TempDir,
}

/// What the two replicas share.
#[derive(Clone)]
struct Sources {
    began: Instant,
    readers: Arc<Mutex<Readers>>,
}

/// Who is reading from a replica, by a token that each stream holds.
type Readers = Vec<(Role, Weak<()>)>;

impl Cluster {
    pub async fn start() -> Self {
        let relays: Vec<_> = (0..4).map(|i| format!("rpc-{i}")).collect();
        let verifiers: Vec<_> = (0..100).map(|i| format!("verifier-{i}")).collect();
        let mut nodes = vec![("log", Role::Log), ("ledger", Role::Ledger)];
        nodes.extend(relays.iter().map(|name| (name.as_str(), Role::Rpc)));
        nodes.extend(verifiers.iter().map(|name| (name.as_str(), Role::Verifier)));
        let (dir, (genesis, secrets)) = (tempfile::tempdir().unwrap(), empty_genesis());
        let nodes = TestCluster::new(dir.path(), &genesis, &nodes);

        let sources = Sources { began: Instant::now(), readers: Arc::default() };
        let log = nodes.open("log", Secrets::default(), None).await;
        sources.serve_log(&log.net);
        sources.serve_ledger(&nodes.open("ledger", secrets, None).await);
        Self { nodes, genesis, relays, verifiers, log, sources, _dir: dir }
    }

    pub async fn open(&self, name: &str) -> Node {
        self.nodes.open(name, Secrets::default(), None).await
    }

    pub async fn open_relay(&self, name: &str) -> Node {
        let node = self.open(name).await;
        node.net.relay_when_chosen(&self.genesis.params);
        node
    }

    /// How many streams verifiers have open on the replicas.
    pub fn direct(&self) -> usize {
        let readers = self.sources.readers.lock();
        let open = readers.iter().filter(|(_, token)| token.strong_count() > 0);
        open.filter(|(role, _)| *role == Role::Verifier).count()
    }
}

impl Sources {
    /// The time, again and again, for as long as `caller` reads.
    fn ticks(&self, caller: &Caller) -> impl Stream<Item = u64> + use<> {
        let (token, began) = (Arc::new(()), self.began);
        self.readers.lock().push((caller.role, Arc::downgrade(&token)));
        stream::unfold(token, move |token| async move {
            sleep(PACE).await;
            Some((began.elapsed().as_millis() as u64, token))
        })
    }

    /// A log that grows by a record every millisecond. A record's timestamp is its position.
    fn batches(&self, caller: &Caller, mut from: Position) -> impl Stream<Item = LogBatch> + use<> {
        self.ticks(caller).map(move |now_ms| {
            let end = from.max(Position(HEAD_END + now_ms));
            cuts(std::mem::replace(&mut from, end), end)
        })
    }

    fn serve_log(&self, net: &Net) {
        let this = self.clone();
        net.handle_stream(move |caller, FollowLog { from }| {
            std::future::ready(Ok(this.batches(&caller, from).map(Ok)))
        });
        let (this, signer) = (self.clone(), net.clone());
        net.handle_stream(move |caller, FollowSignedLog { from }| {
            let signer = signer.clone();
            let batches = this.batches(&caller, from).map(move |batch| Ok(sign(&signer, &batch)));
            std::future::ready(Ok(batches))
        });
    }

    fn serve_ledger(&self, node: &Node) {
        let head = Heartbeat { end: Position(HEAD_END), ..Heartbeat::default() };
        node.net.handle(move |_, GetHead| async move { Ok(head) });
        let (this, chain_id) = (self.clone(), node.genesis.params.chain_id);
        let key = node.secrets.ledger_key.clone().unwrap();
        node.net.handle_stream(move |caller, mut follower: FollowLedger| {
            let key = key.clone();
            std::future::ready(Ok(this.ticks(&caller).map(move |now_ms| {
                let update = update(&follower, now_ms);
                assert!(follower.advance(&update));
                Ok(SignedUpdate::sign(chain_id, &update, &key))
            })))
        });
    }
}

pub fn cuts(first: Position, end: Position) -> LogBatch {
    let records = (first.0..end.0).map(|timestamp_ms| Record { timestamp_ms, entry: Entry::Cut });
    LogBatch { first, records: records.collect(), end, generation: 0 }
}

pub fn sign(signer: &Net, batch: &LogBatch) -> SignedBatch {
    signer.sign_batch(kestrel_protocol::encoding::encode(batch).unwrap().into(), batch.end.0)
}

pub fn entry(index: u64) -> HoldEntry {
    HoldEntry { question: B256::from(U256::from(index)), answer: Answer::Held }
}

/// A ledger that commits every 100 ms. Its hold list grows every 30 ms, and is emptied every 900.
pub fn update(follower: &FollowLedger, time_ms: u64) -> LedgerUpdate {
    let (number, epoch, len) = (time_ms / 100, time_ms / 900, time_ms % 900 / 30);
    let commit = |number| Proposal {
        header: Header { number, ..Header::default() }.into(),
        manifest: Manifest::V2(Default::default()),
    };
    let known = if follower.holds_epoch == epoch { follower.holds_len.min(len) } else { 0 };
    let after = (0..known).fold(HoldPoint::default(), |point, index| point.then(&entry(index)));
    LedgerUpdate {
        commits: (follower.commit..=number).map(commit).collect(),
        holds: HoldUpdate { epoch, after, entries: (known..len).map(entry).collect() },
        heartbeat: Heartbeat { time_ms, number, ..Heartbeat::default() },
    }
}

/// How far a follower has read. It panics on anything but the true feeds, whole and in order.
#[derive(Clone, Default)]
pub struct Reached(Arc<Mutex<(u64, u64)>>);

impl Reached {
    pub fn follow(net: &Net, genesis: &Genesis) -> Self {
        let start = FollowLedger { commit: 1, holds_epoch: 0, holds_len: 0 };
        let mut ledger = net.ledger_feed(start, &genesis.params);
        let (mut log, reached) = (net.feed(FollowLog { from: Position(0) }), Self::default());
        let shared = reached.0.clone();
        tokio::spawn(async move {
            let (mut position, mut number, mut list) = (0, 0, (0, 0));
            loop {
                tokio::select! {
                    batch = log.next() => for record in batch.records {
                        assert_eq!(record, Record { timestamp_ms: position, entry: Entry::Cut });
                        position += 1;
                    },
                    verified = ledger.next() => {
                        let LedgerUpdate { commits, holds, .. } = verified.update;
                        for commit in commits {
                            number += 1;
                            assert_eq!(commit.header.number, number);
                        }
                        assert!(holds.after.len == 0 || (holds.epoch, holds.after.len) <= list);
                        list = list.max((holds.epoch, holds.after.len + holds.entries.len() as u64));
                    }
                }
                *shared.lock() = (position, number);
            }
        });
        reached
    }

    /// Waits until all of them have read well past the furthest of them, in both feeds.
    pub async fn all_move_on(all: &[Self], what: &str) {
        let now = || all.iter().map(|reached| *reached.0.lock());
        let (position, number) = now().fold((0, 0), |a, b| (a.0.max(b.0), a.1.max(b.1)));
        eventually(what, || now().all(|at| at.0 > position + 200 && at.1 > number + 2)).await;
    }
}

pub async fn eventually(what: &str, holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(PACE).await;
        }
    };
    timeout(Duration::from_secs(120), wait).await.unwrap_or_else(|_| panic!("never: {what}"));
}
