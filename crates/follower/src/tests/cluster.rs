//! Followers on real connections, with a log and a ledger that serve a fixed history.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kestrel_chain::{Block, Chain, Event, Mode, testing};
use kestrel_net::{Caller, HEARTBEAT_INTERVAL, Net};
use kestrel_node::testing::TestCluster;
use kestrel_node::{Node, Secrets};
use kestrel_protocol::genesis::BulkWallets;
use kestrel_protocol::ledger::{CommitBatch, FollowCommits, GetHead, Heartbeat};
use kestrel_protocol::log::{FollowLog, Locate, Located, LogBatch};
use kestrel_protocol::{Position, Role};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::History;
use crate::{Follower, Options, StartError, snapshot};

/// Enough records that a new builder prefers a snapshot.
const LONG: u64 = 300_000;
const OPTIONS: Options = Options { mode: Mode::Verify, latest_start: None };

struct Cluster {
    history: Arc<History>,
    nodes: TestCluster,
    dir: TempDir,
}

impl Cluster {
    async fn new(history: History) -> Self {
        let (dir, history) = (TempDir::new().unwrap(), Arc::new(history));
        let roles = [
            ("log", Role::Log),
            ("ledger", Role::Ledger),
            ("old", Role::Builder),
            ("new", Role::Builder),
        ];
        let nodes = TestCluster::new(dir.path(), &history.genesis, &roles);
        let wallets: Vec<_> = history.wallets.iter().flat_map(|wallet| wallet.0.0).collect();
        std::fs::write(dir.path().join(BulkWallets::FILE), wallets).unwrap();

        serve_log(&nodes.open("log", Secrets::default(), None).await.net, history.clone());
        let (ledger_key, token_hashes) = (Some(testing::ledger_key()), Some(Default::default()));
        let secrets = Secrets { ledger_key, token_hashes, ..Secrets::default() };
        serve_commits(&nodes.open("ledger", secrets, None).await.net, history.clone());
        Self { history, nodes, dir }
    }

    async fn open(&self, name: &str) -> Node {
        self.nodes.open(name, Secrets::default(), None).await
    }

    /// Starts a follower and runs it until it has caught up. Also gives the block it started from.
    async fn catch_up(&self, node: &Node, options: Options) -> (u64, Follower) {
        let mut follower = crate::start(node, options).await.unwrap();
        let params = self.history.genesis.params.clone().into();
        let mut chain = Chain::new(params, follower.head.clone(), options.mode);
        while !follower.inputs.has_caught_up(&chain) {
            let input = timeout(Duration::from_secs(120), follower.inputs.next(&chain));
            input.await.expect("the feeds carry on").feed(&mut chain);
            while chain.has_work() {
                for event in chain.advance().unwrap() {
                    if let Event::Finalized(block) = event {
                        follower.checkpoints.offer(block);
                    }
                }
            }
        }
        assert_eq!(chain.head().hash(), self.history.blocks[6].hash());
        (follower.head.header.number, follower)
    }

    /// Where a new node starts when its only peer offers `block`.
    async fn start_beside(&self, block: Block, options: Options) -> u64 {
        snapshot::serve(&self.open("old").await.net, watch::channel(Arc::new(block)).1);
        self.catch_up(&self.open("new").await, options).await.0
    }
}

fn serve_log(net: &Net, history: Arc<History>) {
    let end = Position(history.records.len() as u64);
    net.handle(move |_: Caller, _: Locate| async move { Ok(Located { positions: vec![], end }) });
    net.handle_stream(move |_: Caller, request: FollowLog| {
        let batches =
            stream::unfold((history.clone(), request.from), move |(history, first)| async move {
                if first == end {
                    sleep(HEARTBEAT_INTERVAL).await;
                }
                let next = end.min(Position(first.0 + 5_000));
                let records = history.records[first.0 as usize..next.0 as usize].to_vec();
                Some((Ok(LogBatch { first, records, end }), (history, next)))
            });
        async { Ok(batches) }
    });
}

fn serve_commits(net: &Net, history: Arc<History>) {
    let head = &history.blocks[6];
    let heartbeat =
        Heartbeat { number: 6, hash: head.hash(), end: head.manifest.end, ..Heartbeat::default() };
    net.handle(move |_: Caller, _: GetHead| async move { Ok(heartbeat) });
    net.handle_stream(move |_: Caller, request: FollowCommits| {
        let commits =
            history.blocks[request.from as usize..].iter().map(|b| b.proposal()).collect();
        let later = stream::repeat(Vec::new()).then(|none| async {
            sleep(HEARTBEAT_INTERVAL).await;
            none
        });
        let batches = stream::iter([commits]).chain(later);
        async move { Ok(batches.map(move |commits| Ok(CommitBatch { commits, heartbeat }))) }
    });
}

/// Waits until the node's folder has a checkpoint of this kind.
async fn saved(node: &Node, kind: &str) {
    let is_there = || {
        let mut files = std::fs::read_dir(node.data_dir.join("checkpoints")).unwrap();
        files.any(|file| file.unwrap().path().extension().is_some_and(|found| found == kind))
    };
    let wait = async {
        while !is_there() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(120), wait).await.expect("a checkpoint is written");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_node_replays_another_takes_its_snapshot_and_both_restart_from_disk() {
    let cluster = Cluster::new(History::new(LONG)).await;
    let (old, new) = (cluster.open("old").await, cluster.open("new").await);
    let (replayed_from, first) = cluster.catch_up(&old, OPTIONS).await;
    let (joined_at, second) = cluster.catch_up(&new, OPTIONS).await;
    assert_eq!((replayed_from, joined_at), (0, 6));

    saved(&old, "delta").await;
    saved(&new, "image").await;
    drop((first, second));
    [old, new].iter().for_each(|node| node.net.close());
    let old = cluster.open("old").await;
    assert!(cluster.catch_up(&old, OPTIONS).await.0 >= 2);
    old.net.close();
    assert_eq!(cluster.catch_up(&cluster.open("new").await, OPTIONS).await.0, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_harrowgate_did_not_commit_is_not_used() {
    let rival = History::new(LONG + 1).blocks[4].clone();
    let cluster = Cluster::new(History::new(LONG)).await;
    assert_eq!(cluster.start_beside((*rival).clone(), OPTIONS).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_with_another_state_is_not_used() {
    let cluster = Cluster::new(History::new(LONG)).await;
    let blocks = &cluster.history.blocks;
    let mut wrong = (*blocks[4]).clone();
    wrong.state = blocks[3].state.clone();
    assert_eq!(cluster.start_beside(wrong, OPTIONS).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_is_used_only_up_to_the_latest_start() {
    for (latest, start) in [(3, 0), (4, 4)] {
        let cluster = Cluster::new(History::new(LONG)).await;
        let block = (*cluster.history.blocks[4]).clone();
        let options = Options { mode: Mode::Speculate, latest_start: Some(latest) };
        assert_eq!(cluster.start_beside(block, options).await, start);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edited_genesis_is_refused() {
    let cluster = Cluster::new(History::new(0)).await;
    std::fs::write(cluster.dir.path().join(BulkWallets::FILE), Vec::from_iter(100..160)).unwrap();
    let refusal = crate::start(&cluster.open("new").await, OPTIONS).await.err();
    assert!(matches!(refusal, Some(StartError::GenesisHash { .. })));
}
