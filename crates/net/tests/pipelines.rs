//! Calls that leave in order on one stream, between real nodes on loopback.

use std::{sync::Arc, time::Duration};

use futures::{TryStreamExt, future::join_all};
use kestrel_faults::{Fault, Injector};
use kestrel_net::{Caller, Pipeline, Replies};
use kestrel_node::{
    Node, Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{Role, call};
use kestrel_virtual_time as _;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const REPLICAS: [&str; 3] = ["log-0", "log-1", "log-2"];
/// No test waits for this.
const LIMIT: Duration = Duration::from_secs(3_600);
/// A call with this number holds its stream up for that long.
const HELD_UP: u32 = u32::MAX;
const STALL: Duration = Duration::from_secs(3);

/// The reply says who took it.
#[derive(Clone, Serialize, Deserialize)]
struct Numbered(u32);
call!(Numbered => String, "/test/Numbered", &[Role::Rpc]);

struct Rig {
    logs: Vec<(Node, Injector)>,
    pipeline: Pipeline<Numbered>,
    taken: Arc<Mutex<Vec<u32>>>,
    _kept: (TestCluster, TempDir),
}

impl Rig {
    /// Its pipeline has found `log-1` to be the leader.
    async fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let mut nodes = REPLICAS.map(|name| (name, Role::Log)).to_vec();
        nodes.push(("rpc", Role::Rpc));
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
        let (mut logs, taken) = (Vec::new(), Arc::<Mutex<Vec<u32>>>::default());
        for name in REPLICAS {
            let (injector, taken) = (Injector::default(), taken.clone());
            let node = cluster.open(name, Secrets::default(), Some(injector.clone())).await;
            node.net.handle_duplex(move |_: Caller, calls: Replies<Numbered>| {
                let taken = taken.clone();
                std::future::ready(Ok(calls.and_then(move |Numbered(number)| {
                    taken.lock().push(number);
                    async move {
                        if number == HELD_UP {
                            tokio::time::sleep(STALL).await;
                        }
                        Ok(name.to_owned())
                    }
                })))
            });
            logs.push((node, injector));
        }
        let pipeline = cluster.client("rpc", Role::Rpc).group(Role::Log).pipeline(LIMIT);
        let rig = Self { logs, pipeline, taken, _kept: (cluster, dir) };
        rig.elect("log-1");
        rig.until_taken_by(|name| name == "log-1").await;
        rig.taken.lock().clear();
        rig
    }

    fn elect(&self, leader: &str) {
        self.logs.iter().for_each(|(node, _)| node.net.name_leader(Some(leader)));
    }

    async fn until_taken_by(&self, is_wanted: impl Fn(&str) -> bool) {
        while !self.pipeline.call(Numbered(0)).await.is_ok_and(|name| is_wanted(&name)) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

#[tokio::test]
async fn calls_arrive_once_and_in_their_order_whichever_is_awaited_first() {
    let rig = Rig::start().await;
    let mut calls = Vec::from_iter((0..500).map(|number| rig.pipeline.call(Numbered(number))));
    calls.reverse();
    assert!(join_all(calls).await.iter().all(Result::is_ok));
    assert_eq!(*rig.taken.lock(), Vec::from_iter(0..500));
}

#[tokio::test]
async fn a_silent_leaders_calls_fail_unrepeated_and_later_ones_go_to_its_successor() {
    let rig = Rig::start().await;
    let _cut = rig.logs[1].1.inject(Fault::cut(["rpc"]));
    let calls = [1, 2].map(|number| rig.pipeline.call(Numbered(number)));
    rig.elect("log-2");
    assert!(join_all(calls).await.iter().all(Result::is_err));
    rig.until_taken_by(|name| name == "log-2").await;
    assert!(rig.taken.lock().iter().all(|number| *number == 0));
}

#[tokio::test]
async fn another_replica_takes_the_calls_while_the_leader_is_out_of_reach() {
    let rig = Rig::start().await;
    let _cut = rig.logs[1].1.inject(Fault::cut(["rpc"]));
    rig.until_taken_by(|name| name != "log-1").await;
}

/// A lead builder that was frozen stands by afterwards, so no later reply corrects what it has learnt.
#[tokio::test]
async fn one_stall_does_not_make_the_next_failover_as_long() {
    let rig = Rig::start().await;
    let calls = [HELD_UP].into_iter().chain(1..20).map(|it| rig.pipeline.call(Numbered(it)));
    assert!(join_all(calls).await.iter().all(Result::is_ok));
    let _cut = rig.logs[1].1.inject(Fault::cut(["rpc"]));
    rig.elect("log-2");
    let failover = tokio::time::timeout(STALL, rig.until_taken_by(|name| name == "log-2"));
    failover.await.expect("it waited for the old leader");
}
