//! Three replicas with real sockets and disks, used as the other roles use them.

use std::time::Duration;

use alloy_primitives::{Address, B512, keccak256};
use kestrel_faults::{Fault, Injector};
use kestrel_net::CallError;
use kestrel_node::{
    Node, Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{
    NodeTag, Position, Role,
    batch::PackedTxs,
    log::{Append, AppendBy, Appended, Entry, FollowLog, GetLogEnd, SignedTx},
};
use tokio::runtime::{Builder, Runtime};

const LIMIT: Duration = Duration::from_secs(60);
const LOGS: [&str; 3] = ["log-1", "log-2", "log-3"];

fn tx(id: u8) -> SignedTx {
    let (raw, key) = (vec![id; 100], B512::repeat_byte(id));
    let (hash, sender) = (keccak256(&raw), Address::from_raw_public_key(key.as_slice()));
    SignedTx { hash, sender, key, raw: raw.into(), origin: NodeTag::default() }
}

fn append(ids: &[u8]) -> AppendBy {
    let txs = PackedTxs::pack(&Vec::from_iter(ids.iter().copied().map(tx)));
    let append = Append::new(txs, Position(0));
    AppendBy { append, by_ms: u64::MAX }
}

/// A replica on a runtime of its own, which takes every task and socket with it.
fn start(cluster: &TestCluster, name: &str, injector: Option<Injector>) -> (Node, Runtime) {
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let node = runtime.block_on(cluster.open(name, Secrets::default(), injector));
    runtime.spawn(kestrel_log::run(node.clone()));
    if name == LOGS[0] {
        runtime.block_on(kestrel_raft::admin::bootstrap_for_test(cluster, name));
    }
    (node, runtime)
}

fn cluster(dir: &tempfile::TempDir) -> TestCluster {
    let (mut genesis, _) = empty_genesis();
    genesis.params.block_interval_ms = 100;
    let mut members = LOGS.map(|name| (name, Role::Log)).to_vec();
    members.push(("rpc-1", Role::Rpc));
    TestCluster::new(dir.path(), &genesis, &members)
}

#[test]
fn records_and_cuts_outlive_the_leader() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster(&dir);
    let mut replicas = Vec::from(LOGS.map(|name| start(&cluster, name, None)));
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(use_through_a_failover(&cluster, &mut replicas));
}

async fn use_through_a_failover(cluster: &TestCluster, replicas: &mut Vec<(Node, Runtime)>) {
    let rpc = cluster.client("rpc-1", Role::Rpc);
    let (log, mut feed) = (rpc.group(Role::Log), rpc.feed(FollowLog { from: Position(0) }));
    let first = log.call(&append(&[1, 2]), LIMIT).await.unwrap();
    let late = AppendBy { by_ms: first.now_ms - 1, ..append(&[4]) };
    assert_eq!(log.call(&late, LIMIT).await.unwrap().answer, None);
    let mut answers = vec![first.answer.unwrap()];

    while !replicas.iter().all(|(node, _)| node.health.is_ready()) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let leader = log.leader().unwrap();
    let leader = replicas.iter().position(|(node, _)| node.name == leader).unwrap();
    replicas.remove(leader).1.shutdown_background();
    answers.push(log.call(&append(&[3, 1]), LIMIT).await.unwrap().answer.unwrap());
    let end = log.call(&GetLogEnd, LIMIT).await.unwrap().0 as usize;

    // Nothing more is appended, so only the new leader's ticks can bring these cuts.
    let mut entries = Vec::new();
    while entries.len() < end + 3 {
        let batch = tokio::time::timeout(LIMIT, feed.next()).await.unwrap();
        entries.extend(batch.records.into_iter().map(|record| record.entry));
    }
    let marked = |id| Entry::Transaction(SignedTx { origin: NodeTag::of("rpc-1"), ..tx(id) });
    for (answer, ids) in answers.into_iter().zip([[1, 2], [3, 1]]) {
        let Appended::At(Position(at), _) = answer else { panic!("the backlog is short") };
        assert_eq!(entries[..end][at as usize..][..2], ids.map(marked));
    }
    assert!(!entries.contains(&marked(4)));
}

#[test]
fn a_replica_behind_a_slow_link_sends_followers_elsewhere_until_it_catches_up() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, links) = (cluster(&dir), LOGS.map(|_| Injector::default()));
    let replicas = [0, 1, 2].map(|at| start(&cluster, LOGS[at], Some(links[at].clone())));
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let test = async {
        let rpc = cluster.client("rpc-1", Role::Rpc);
        let log = rpc.group(Role::Log);
        log.call(&append(&[1]), LIMIT).await.unwrap();
        let slow = replicas.iter().position(|(node, _)| Some(&node.name) != log.leader().as_ref());
        let (link, slow) = slow.map(|at| (&links[at], rpc.peer(LOGS[at]))).unwrap();
        let follow = async || {
            log.call(&append(&[1]), LIMIT).await.unwrap();
            slow.stream(&FollowLog { from: Position(0) }, LIMIT).await.map(drop)
        };
        while follow().await.is_err() {}
        let delay =
            link.inject(Fault::SlowLink { delay_ms: 1_200, except: ["rpc-1".into()].into() });
        while !matches!(follow().await, Err(CallError::Unavailable(why)) if why.contains("late")) {}
        drop(delay);
        while follow().await.is_err() {}
    };
    runtime.block_on(async { tokio::time::timeout(LIMIT, test).await }).expect("it never happened");
}
