//! Followers on real connections, with a log and a ledger that serve whatever history a test sets.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use kestrel_chain::{Chain, Event, Mode, testing};
use kestrel_net::{CallError, HEARTBEAT_INTERVAL, Net};
use kestrel_node::testing::TestCluster;
use kestrel_node::{Node, Participant, Secrets};
use kestrel_protocol::genesis::BulkWallets;
use kestrel_protocol::holds::HoldUpdate;
use kestrel_protocol::ledger::{FollowLedger, GetHead, Heartbeat, LedgerUpdate, SignedUpdate};
use kestrel_protocol::log::{CheckLog, FollowLog, GetLogStart, LogBatch, LogChecked};
use kestrel_protocol::{Position, Role};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::History;
use crate::snapshot::Slots;
use crate::store::Store;
use crate::{Follower, Options};

pub const OPTIONS: Options = Options { mode: Mode::Verify, latest_start: None };
pub const LIMIT: Duration = Duration::from_secs(120);

/// What one group holds, and its generation.
type Held = (Arc<History>, u64);

pub struct Cluster {
    pub ledger: watch::Sender<Held>,
    pub log: watch::Sender<Held>,
    /// While it is false, the log turns checks away.
    pub log_is_checked: watch::Sender<bool>,
    /// When the log was last forced to go on.
    pub log_forced_s: watch::Sender<u64>,
    /// The log replica's.
    pub net: Net,
    nodes: TestCluster,
    pub dir: TempDir,
}

impl Cluster {
    pub async fn new(history: History) -> Self {
        let (dir, history) = (TempDir::new().unwrap(), Arc::new(history));
        let roles = [
            ("log", Role::Log),
            ("ledger", Role::Ledger),
            ("old", Role::Builder),
            ("other", Role::Builder),
            ("new", Role::Builder),
            ("twin", Role::Verifier),
            ("standby", Role::Verifier),
        ];
        let nodes = TestCluster::new(dir.path(), &history.genesis, &roles);
        let wallets: Vec<_> = history.wallets.iter().flat_map(|wallet| wallet.0.0).collect();
        std::fs::write(dir.path().join(BulkWallets::FILE), wallets).unwrap();

        let [ledger, log] =
            [0, 0].map(|generation| watch::Sender::new((history.clone(), generation)));
        let log_is_checked = watch::Sender::new(true);
        let log_forced_s = watch::Sender::new(0);
        let net = nodes.open("log", Secrets::default(), None).await.net;
        serve_log(&net, log.subscribe(), log_is_checked.subscribe(), log_forced_s.subscribe());
        Slots::serve(None, &net);
        let (ledger_key, token_hashes) = (Some(testing::ledger_key()), Some(Default::default()));
        let secrets = Secrets { ledger_key, token_hashes, ..Secrets::default() };
        serve_ledger(&nodes.open("ledger", secrets, None).await.net, ledger.subscribe());
        Self { ledger, log, log_is_checked, log_forced_s, net, nodes, dir }
    }

    /// The ledger's.
    pub fn history(&self) -> Arc<History> {
        self.ledger.borrow().0.clone()
    }

    /// Gives both groups another history.
    pub fn replace(&self, history: History, generation: u64) {
        let held = (Arc::new(history), generation);
        self.log.send_replace(held.clone());
        self.ledger.send_replace(held);
    }

    pub async fn open(&self, name: &str) -> Node {
        let participant =
            Some(Participant { name: "participant-01".into(), key: Some(testing::prover_key()) });
        self.nodes.open(name, Secrets { participant, ..Secrets::default() }, None).await
    }

    /// Starts a follower and runs it until it has caught up. Also gives the block it started from.
    pub async fn catch_up(&self, node: &Node, options: Options) -> (u64, Follower) {
        let mut follower = crate::start(node, options).await.unwrap();
        let mut chain = Chain::new(follower.head.clone());
        let follow = async {
            while !follower.inputs.has_caught_up(&chain) {
                follower.inputs.next(&chain).await.feed(&mut chain);
                while chain.has_work() {
                    for event in chain.advance().unwrap() {
                        if let Event::Finalized(block) = event {
                            follower.checkpoints.offer(block);
                        }
                    }
                }
            }
        };
        timeout(LIMIT, follow).await.expect("the follower catches up");
        assert_eq!(chain.head().hash(), self.history().head().hash());
        (follower.head.header.number, follower)
    }
}

/// Streams what `next` makes of the history, at once while it says that there is more. The stream
/// ends when the history is replaced, as it would with the replica's process.
fn feed<R: Send, T>(
    mut held: watch::Receiver<Held>,
    request: R,
    next: fn(&Held, &mut R) -> (Option<T>, bool),
) -> impl Stream<Item = T> {
    held.mark_unchanged();
    let replies = stream::unfold((request, true), move |(mut request, has_more)| {
        let held = held.clone();
        async move {
            if !has_more {
                sleep(HEARTBEAT_INTERVAL).await;
            }
            let now = Some(held.borrow()).filter(|now| !now.has_changed())?;
            let (reply, has_more) = next(&now, &mut request);
            Some((reply, (request, has_more)))
        }
    });
    replies.filter_map(ready)
}

fn serve_log(
    net: &Net,
    held: watch::Receiver<Held>,
    is_checked: watch::Receiver<bool>,
    forced_s: watch::Receiver<u64>,
) {
    net.handle(|_, GetLogStart| ready(Ok(Position(0))));
    let checked = held.clone();
    net.handle(move |_, CheckLog { before }| {
        if !*is_checked.borrow() {
            return ready(Err(CallError::Unavailable("not now".into())));
        }
        let (history, generation) = checked.borrow().clone();
        let record = before.0.checked_sub(1).and_then(|at| history.records.get(at as usize));
        let end = Position(history.records.len() as u64);
        ready(Ok(LogChecked {
            fork: None,
            end,
            generation,
            forced_s: *forced_s.borrow(),
            record: record.map(|record| record.digest()),
        }))
    });
    let next = |(history, generation): &Held, request: &mut FollowLog| {
        let (first, end) = (request.from, Position(history.records.len() as u64));
        let Some(rest) = history.records.get(first.0 as usize..) else { return (None, false) };
        let records = rest[..rest.len().min(5_000)].to_vec();
        request.from.0 += records.len() as u64;
        (Some(LogBatch { first, records, end, generation: *generation }), request.from < end)
    };
    net.handle_stream(move |_, request| ready(Ok(feed(held.clone(), request, next).map(Ok))));
}

fn heartbeat((history, generation): &Held) -> Heartbeat {
    let (head, blocks) = (history.head(), &history.blocks);
    let first_v2_block = blocks.iter().take_while(|block| block.manifest.version() == 1).count();
    Heartbeat {
        number: head.header.number,
        hash: head.hash(),
        end: head.end(),
        holds: head.holds(),
        generation: *generation,
        first_v2_block: Some(first_v2_block as u64),
        ..Heartbeat::default()
    }
}

fn serve_ledger(net: &Net, held: watch::Receiver<Held>) {
    let head = held.clone();
    net.handle(move |_, GetHead| ready(Ok(heartbeat(&head.borrow()))));
    let next = |held: &Held, request: &mut FollowLedger| {
        let Some(blocks) = held.0.blocks.get(request.commit as usize..) else {
            return (None, false);
        };
        let heartbeat = heartbeat(held);
        let update = LedgerUpdate {
            commits: blocks.iter().map(|block| block.proposal()).collect(),
            holds: HoldUpdate { after: heartbeat.holds, ..HoldUpdate::default() },
            heartbeat,
        };
        assert!(request.advance(&update));
        let chain_id = held.0.genesis.params.chain_id;
        (Some(SignedUpdate::sign(chain_id, &update, &testing::ledger_key())), false)
    };
    net.handle_stream(move |_, request| ready(Ok(feed(held.clone(), request, next).map(Ok))));
}

pub async fn eventually(what: &str, holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(LIMIT, wait).await.unwrap_or_else(|_| panic!("never: {what}"));
}

/// Waits until the node's folder has a checkpoint of this kind.
pub async fn saved(node: &Node, kind: &str) {
    let is_there = || {
        let mut files = std::fs::read_dir(node.data_dir.join("checkpoints")).unwrap();
        files.any(|file| file.unwrap().path().extension().is_some_and(|found| found == kind))
    };
    eventually("a checkpoint is written", is_there).await;
}

/// Leaves the node with one checkpoint, of block `number`.
pub fn store(node: &Node, history: &History, number: usize) {
    let (folder, genesis) = (node.data_dir.join("checkpoints"), (*history.blocks[0]).clone());
    let (mut store, _) = Store::open(folder, &node.genesis.params, 0, || Ok(genesis)).unwrap();
    store.save(&history.blocks[number].clone().into()).unwrap();
}
