//! A caller at one of three distant sites, each of which has a replica of both groups.

#[path = "relay/counters.rs"]
mod counters;

use std::{
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use kestrel_faults::{Fault, Injected, Injector};
use kestrel_net::{Group, Net};
use kestrel_node::{
    Node,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{
    Position, Role, call,
    log::{Entry, FollowLog, LogBatch, Record},
};
use kestrel_virtual_time as _;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::{sync::watch, time::sleep};

const LONG: Duration = Duration::from_secs(60);
const REPLICAS: [(&str, Role); 6] = [
    ("log-0", Role::Log),
    ("log-1", Role::Log),
    ("log-2", Role::Log),
    ("ledger-0", Role::Ledger),
    ("ledger-1", Role::Ledger),
    ("ledger-2", Role::Ledger),
];

/// Every replica answers with its name.
#[derive(Clone, Serialize, Deserialize)]
struct Who;
call!(Who => String, "/test/Who", &[Role::Rpc]);

#[derive(Clone, Serialize, Deserialize)]
struct Load(bytes::Bytes);
call!(Load => (), "/test/Load", &[Role::Rpc]);

/// A node's site is the digit in its name. The caller is at site 0, and `log-1` leads.
struct Rig {
    replicas: Vec<(Node, Injector)>,
    rpc: Net,
    is_isolated: watch::Receiver<bool>,
    isolations: Arc<AtomicUsize>,
    _kept: (TestCluster, TempDir, Vec<Injected>),
}

impl Rig {
    async fn start() -> Self {
        let (dir, nodes) =
            (TempDir::new().unwrap(), [&REPLICAS[..], &[("rpc-0", Role::Rpc)]].concat());
        let mut cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
        for node in &mut cluster.topology.nodes {
            node.site = node.name.matches(char::is_numeric).collect();
        }
        cluster.publish_topology();
        let (mut replicas, mut distances) = (Vec::new(), Vec::new());
        for (name, _) in REPLICAS {
            let injector = Injector::default();
            let node = cluster.open(name, empty_genesis().1, Some(injector.clone())).await;
            node.net.handle(move |_, Who| ready(Ok(name.to_owned())));
            let far = || injector.inject(Fault::SlowLink { delay_ms: 20, except: [].into() });
            distances.extend((!name.ends_with('0')).then(far));
            replicas.push((node, injector));
        }
        let (rpc, isolations) = (cluster.client("rpc-0", Role::Rpc), Arc::<AtomicUsize>::default());
        let ((verdict, is_isolated), count) = (watch::channel(false), isolations.clone());
        rpc.spawn(rpc.clone().watch_replicas(move |is_isolated| {
            count.fetch_add(usize::from(is_isolated), SeqCst);
            verdict.send_replace(is_isolated);
        }));
        let rig = Self { replicas, rpc, is_isolated, isolations, _kept: (cluster, dir, distances) };
        rig.elect("log-1");
        sleep(Duration::from_secs(1)).await;
        answerer(rig.log()).await;
        rig
    }

    fn elect(&self, leader: &str) {
        self.replicas[..3].iter().for_each(|(node, _)| node.net.name_leader(Some(leader)));
    }

    fn cut_off(&self, replicas: &[usize]) -> Vec<Injected> {
        replicas.iter().map(|at| self.replicas[*at].1.inject(Fault::cut(["rpc-0"]))).collect()
    }

    fn log(&self) -> Group {
        self.rpc.group(Role::Log)
    }
}

async fn answerer(group: Group) -> String {
    group.call(&Who, LONG).await.unwrap()
}

#[tokio::test]
async fn only_a_load_has_padding_sent_and_the_far_replicas_go_on_answering() {
    let rig = Rig::start().await;
    let topology = rig.rpc.topology();
    let padding = || counters::read(&topology.nodes[0].ops, "kestrel_net_padding_bytes_total");
    rig.rpc.spawn(rig.rpc.clone().keep_warm(Role::Log));
    rig.replicas[1].0.net.handle(|_, _: Load| ready(Ok(())));
    sleep(Duration::from_secs(3)).await;
    assert_eq!(padding().await, 0);
    // This is more than the first step on each of the four connections to far replicas.
    let load = async {
        while padding().await <= 4 * (32 << 10) {
            rig.log().call(&Load(vec![0; 100_000].into()), LONG).await.unwrap();
        }
    };
    tokio::time::timeout(LONG, load).await.unwrap();
    assert_eq!(rig.rpc.peer("log-2").call(&Who, LONG).await.unwrap(), "log-2");
}

#[tokio::test]
async fn reads_go_to_the_near_replica_until_the_leader_has_had_to_answer_for_it() {
    let rig = Rig::start().await;
    assert_eq!(answerer(rig.log()).await, "log-1");
    assert_eq!(answerer(rig.log().for_reads()).await, "log-0");
    let cut = rig.cut_off(&[0]);
    assert_eq!(answerer(rig.log().for_reads()).await, "log-1");
    drop(cut);
    assert_eq!(answerer(rig.log().for_reads()).await, "log-1");
}

#[tokio::test]
async fn a_call_that_no_replica_answers_still_learns_of_an_election_from_the_near_one() {
    let rig = Rig::start().await;
    rig.replicas.iter().for_each(|(node, _)| node.net.handle(|_, Who| std::future::pending()));
    rig.elect("log-2");
    let learnt = async {
        while rig.log().leader().unwrap() != "log-2" {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! { () = learnt => {}, _ = answerer(rig.log()) => unreachable!() }
}

#[tokio::test]
async fn in_a_standstill_a_node_is_isolated_only_while_neither_groups_majority_answers() {
    let mut rig = Rig::start().await;
    rig.replicas[0].0.net.handle_stream(|_, FollowLog { from }| {
        let records = vec![Record { timestamp_ms: 1, entry: Entry::Cut }];
        let batch = LogBatch { first: from, records, end: Position(from.0 + 1), generation: 0 };
        ready(Ok(stream::iter([Ok(batch)]).chain(stream::pending())))
    });
    rig.rpc.feed(FollowLog { from: Position(0) }).next().await;
    let _leaders_site_and_a_ledger = rig.cut_off(&[1, 4, 5]);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(rig.isolations.load(SeqCst), 0);
    let cut = rig.cut_off(&[2]);
    rig.is_isolated.wait_for(|it| *it).await.unwrap();
    drop(cut);
    rig.is_isolated.wait_for(|it| !it).await.unwrap();
}

#[tokio::test]
async fn a_follower_that_keeps_running_out_of_patience_still_returns_to_its_own_site() {
    let rig = Rig::start().await;
    // Each source stalls before every batch, and puts its site in the record.
    let serve_at = |site: u64| {
        rig.replicas[site as usize].0.net.handle_stream(move |_, FollowLog { from }| {
            ready(Ok(stream::iter(from.0..).then(move |first| async move {
                sleep(Duration::from_millis(if first == from.0 { 0 } else { 700 })).await;
                let records = vec![Record { timestamp_ms: 700 * first + site, entry: Entry::Cut }];
                let (first, end) = (Position(first), Position(first + 1));
                Ok(LogBatch { first, records, end, generation: 0 })
            })))
        });
    };
    serve_at(2);
    let mut feed = rig.rpc.feed(FollowLog { from: Position(0) });
    while feed.next().await.first < Position(4) {}
    serve_at(0);
    let returned = async { while feed.next().await.records[0].timestamp_ms % 700 != 0 {} };
    tokio::time::timeout(LONG, returned).await.unwrap();
}
