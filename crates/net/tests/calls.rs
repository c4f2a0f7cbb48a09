//! Calls between real nodes on loopback.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use alloy_primitives::Bytes;
use futures::{StreamExt, stream};
use kestrel_faults::{Fault, Injected, Injector};
use kestrel_net::{CallError, Caller, HEARTBEAT_INTERVAL, MAX_MESSAGE_BYTES, Net, tls::Authority};
use kestrel_node::{
    Node, Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{
    Call, Position, Role, call,
    log::{Entry, FollowLog, GetLogEnd, LogBatch, Record},
};
use kestrel_virtual_time as _;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};

const LONG: Duration = Duration::from_secs(60);
const SHORT: Duration = Duration::from_millis(300);

/// The reply says who answered, who called, and how many bytes arrived.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Echo(Bytes);
call!(Echo => (String, String, usize), "/test/Echo", &[Role::Rpc]);

/// Three replicas that agree on who leads, and a caller.
struct Rig {
    cluster: TestCluster,
    logs: Vec<(Node, Injector)>,
    rpc: Net,
    leader: Arc<AtomicUsize>,
    applied: Arc<AtomicUsize>,
    _dir: TempDir,
}

impl Rig {
    async fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let nodes = [
            ("log-0", Role::Log),
            ("log-1", Role::Log),
            ("log-2", Role::Log),
            ("rpc", Role::Rpc),
            ("prover", Role::Prover),
            ("builder", Role::Builder),
        ];
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
        let rpc = cluster.client("rpc", Role::Rpc);
        let mut rig = Self {
            cluster,
            logs: Vec::new(),
            rpc,
            leader: Arc::default(),
            applied: Arc::default(),
            _dir: dir,
        };
        for index in 0..3 {
            let log = rig.open(index).await;
            rig.logs.push(log);
        }
        rig
    }

    async fn open(&self, index: usize) -> (Node, Injector) {
        let (name, injector) = (format!("log-{index}"), Injector::default());
        let node = self.cluster.open(&name, Secrets::default(), Some(injector.clone())).await;
        let (leader, applied) = (self.leader.clone(), self.applied.clone());
        node.net.handle(move |caller: Caller, Echo(bytes)| {
            let leader = leader.load(SeqCst);
            std::future::ready(if leader == index {
                applied.fetch_add(1, SeqCst);
                Ok((name.clone(), caller.name.to_string(), bytes.len()))
            } else {
                Err(CallError::NotLeader { hint: (leader < 3).then(|| format!("log-{leader}")) })
            })
        });
        (node, injector)
    }

    fn cut_off(&self, index: usize) -> Injected {
        self.logs[index].1.inject(Fault::cut(["rpc"]))
    }

    fn lose_replies(&self, index: usize) -> Injected {
        self.logs[index]
            .1
            .inject(Fault::DropReplies { calls: [Echo::PATH.into()].into(), share: 1.0 })
    }

    async fn answerer(&self) -> String {
        self.rpc.group(Role::Log).call(&Echo::default(), LONG).await.unwrap().0
    }
}

#[tokio::test]
async fn only_the_named_roles_of_this_deployment_get_through() {
    let rig = Rig::start().await;
    let call = async |net: Net| net.peer("log-0").call(&Echo::default(), LONG).await;
    assert_eq!(call(rig.rpc.clone()).await, Ok(("log-0".into(), "rpc".into(), 0)));
    assert!(matches!(
        call(rig.cluster.client("prover", Role::Prover)).await,
        Err(CallError::Denied(_))
    ));
    assert!(matches!(
        call(rig.cluster.client("unlisted", Role::Rpc)).await,
        Err(CallError::Unavailable(_))
    ));

    let mut foreign = Authority::generate().unwrap().issue("rpc", Role::Rpc).unwrap();
    let ours =
        kestrel_node::config::Keys::read(&rig.cluster.config("rpc", Secrets::default()).keys);
    foreign.authority = ours.unwrap().identity.authority;
    assert!(call(Net::client(&foreign, rig.cluster.topology.clone()).unwrap()).await.is_err());
    assert_eq!(rig.applied.load(SeqCst), 1);
}

#[tokio::test]
async fn a_caller_leaves_a_node_whose_authority_it_has_stopped_trusting() {
    let rig = Rig::start().await;
    let is_answered = async || rig.rpc.peer("log-0").call(&Echo::default(), LONG).await.is_ok();
    assert!(is_answered().await);
    let only_new = rig.cluster.authority.successor().unwrap().issue("rpc", Role::Rpc).unwrap();
    let mut both = only_new.clone();
    both.authority += &rig.cluster.authority.certificate;
    // The replica would admit no new connection, so this is still the first.
    for (identity, is_open) in [(both, true), (only_new, false)] {
        rig.rpc.renew(&identity).unwrap();
        sleep(SHORT).await;
        assert_eq!(is_answered().await, is_open);
    }
}

#[tokio::test]
async fn a_deposed_leader_that_still_names_itself_does_not_keep_its_callers() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Who;
    call!(Who => usize, "/test/Who", &[Role::Rpc]);

    let rig = Rig::start().await;
    for (index, (node, _)) in rig.logs.iter().enumerate() {
        let leader = rig.leader.clone();
        node.net.handle(move |_, Who| {
            let stale = CallError::NotLeader { hint: Some("log-0".into()) };
            std::future::ready((leader.load(SeqCst) == index).then_some(index).ok_or(stale))
        });
    }
    for leader in [0, 1] {
        rig.leader.store(leader, SeqCst);
        assert_eq!(rig.rpc.group(Role::Log).call(&Who, LONG).await, Ok(leader));
    }
}

#[tokio::test]
async fn a_node_at_anothers_address_is_not_believed() {
    let mut rig = Rig::start().await;
    rig.cluster.topology.nodes[1].address = rig.cluster.topology.nodes[0].address.clone();
    let misled = rig.cluster.client("rpc", Role::Rpc);
    assert!(matches!(
        misled.peer("log-1").call(&Echo::default(), LONG).await,
        Err(CallError::Unavailable(_))
    ));
}

#[tokio::test]
async fn a_node_taken_out_of_the_topology_is_shut_out() {
    let mut rig = Rig::start().await;
    rig.answerer().await;
    rig.cluster.topology.nodes.retain(|node| node.name != "rpc");
    rig.cluster.publish_topology();
    let shut_out = async {
        while !matches!(
            rig.rpc.peer("log-0").call(&Echo::default(), LONG).await,
            Err(CallError::Unavailable(_))
        ) {
            sleep(HEARTBEAT_INTERVAL).await;
        }
    };
    timeout(LONG, shut_out).await.unwrap();
}

#[tokio::test]
async fn a_node_taken_out_of_the_topology_is_called_no_more() {
    let mut rig = Rig::start().await;
    let caller = rig.cluster.open("rpc", Secrets::default(), None).await;
    let peer = caller.net.peer("log-0");
    peer.call(&Echo::default(), LONG).await.unwrap();
    rig.cluster.topology.nodes.retain(|node| node.name != "log-0");
    rig.cluster.publish_topology();
    let hung_up = async {
        while peer.call(&Echo::default(), LONG).await.is_ok() {
            sleep(HEARTBEAT_INTERVAL).await;
        }
    };
    timeout(LONG, hung_up).await.unwrap();
}

#[tokio::test]
async fn large_messages_pass_and_oversized_ones_are_not_sent() {
    let rig = Rig::start().await;
    let send = async |size| rig.rpc.peer("log-0").call(&Echo(vec![1; size].into()), LONG).await;
    assert_eq!(send(40 << 20).await.unwrap().2, 40 << 20);
    assert!(matches!(send(MAX_MESSAGE_BYTES).await, Err(CallError::Invalid(_))));
}

#[tokio::test]
async fn a_closed_end_makes_no_more_calls_on_the_connections_that_it_had() {
    let rig = Rig::start().await;
    let peer = rig.rpc.peer("log-0");
    peer.call(&Echo::default(), LONG).await.unwrap();
    rig.rpc.close();
    assert!(peer.call(&Echo::default(), LONG).await.is_err());
    assert_eq!(rig.applied.load(SeqCst), 1);
}

#[tokio::test]
async fn a_group_finds_each_new_leader() {
    let mut rig = Rig::start().await;
    assert_eq!(rig.answerer().await, "log-0");
    let _cut = rig.cut_off(0);
    rig.leader.store(1, SeqCst);
    assert_eq!(rig.answerer().await, "log-1");
    rig.logs[1].0.net.close();
    rig.leader.store(2, SeqCst);
    assert_eq!(rig.answerer().await, "log-2");
    rig.logs[1] = rig.open(1).await;
    rig.leader.store(1, SeqCst);
    assert_eq!(rig.answerer().await, "log-1");
}

#[tokio::test]
async fn a_lost_reply_is_asked_for_again() {
    let rig = Rig::start().await;
    let losing = rig.lose_replies(0);
    let until_one_is_lost = async {
        while rig.applied.load(SeqCst) == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        drop(losing);
    };
    assert_eq!(tokio::join!(rig.answerer(), until_one_is_lost).0, "log-0");
    assert!(rig.applied.load(SeqCst) >= 2);
}

#[tokio::test]
async fn a_group_that_is_slow_for_everybody_is_not_sent_each_call_several_times() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Forwarded;
    call!(Forwarded => (), "/test/Forwarded", &[Role::Rpc]);
    const CALLS: usize = 200;

    let rig = Rig::start().await;
    for (node, _) in &rig.logs {
        let applied = rig.applied.clone();
        // As real replicas do. Otherwise each hedge that wins would count as a change of leader.
        node.net.name_leader(Some("log-0"));
        node.net.handle(move |_, Forwarded| {
            applied.fetch_add(1, SeqCst);
            async {
                sleep(SHORT).await;
                Ok(())
            }
        });
    }
    let group = rig.rpc.group(Role::Log);
    let call = async |_| group.call(&Forwarded, LONG).await.unwrap();
    stream::iter(0..CALLS).for_each_concurrent(20, call).await;
    let applied = rig.applied.load(SeqCst);
    assert!(applied < 2 * CALLS, "{applied} attempts");
}

#[tokio::test]
async fn doubt_is_told_apart_from_not_applied() {
    let rig = Rig::start().await;
    let group = rig.rpc.group(Role::Log);
    rig.answerer().await;
    let _losing = rig.lose_replies(0);
    assert!(matches!(group.call(&Echo::default(), SHORT).await, Err(CallError::InDoubt(_))));

    // Nothing listens for the prover, and no ledger is listed.
    let down = rig.rpc.peer("prover").call(&Echo::default(), SHORT).await;
    assert!(matches!(down, Err(CallError::Unavailable(_))));
    let nobody = rig.rpc.group(Role::Ledger).call(&Echo::default(), SHORT).await;
    assert!(matches!(nobody, Err(CallError::Unavailable(_))));
}

#[tokio::test]
async fn a_feed_has_no_gap_or_repeat_as_its_sources_fail() {
    let rig = Rig::start().await;
    let serving = Arc::new(AtomicUsize::new(0));
    for (index, (node, _)) in rig.logs.iter().enumerate() {
        let serving = serving.clone();
        node.net.handle_stream(move |caller: Caller, FollowLog { from }| {
            let serving = serving.clone();
            async move {
                if index == 0 && !caller.last_resort {
                    return Err(CallError::Unavailable("this replica leads".into()));
                }
                serving.store(index, SeqCst);
                Ok(stream::iter(from.0..).then(|position| async move {
                    sleep(Duration::from_millis(5)).await;
                    let records = vec![Record { timestamp_ms: position, entry: Entry::Cut }];
                    Ok(LogBatch {
                        first: Position(position),
                        records,
                        end: Position(position + 1),
                        generation: 0,
                    })
                }))
            }
        });
    }
    let mut feed = rig.rpc.feed(FollowLog { from: Position(7) });
    let mut positions = 7..;
    let mut read_until = async |done: &dyn Fn(usize) -> bool| {
        for position in positions.by_ref() {
            assert_eq!(timeout(LONG, feed.next()).await.unwrap().records[0].timestamp_ms, position);
            if position % 50 == 0 && done(serving.load(SeqCst)) {
                break;
            }
        }
    };
    read_until(&|source| source != 0).await;
    let first = serving.load(SeqCst);
    let cut = rig.cut_off(first);
    read_until(&|source| source == 3 - first).await;
    // It goes back to its first choice, so that followers stay spread over the replicas.
    drop(cut);
    read_until(&|source| source == first).await;
    let _cut = rig.cut_off(first);
    read_until(&|source| source == 3 - first).await;
    rig.logs[3 - first].0.net.close();
    read_until(&|source| source == 0).await;
}

#[tokio::test]
async fn a_feed_leaves_a_source_that_never_falls_silent_but_cannot_keep_up() {
    let rig = Rig::start().await;
    let (began, slow) = (Instant::now(), Arc::new(OnceLock::new()));
    for (index, (node, _)) in rig.logs.iter().enumerate() {
        let slow = slow.clone();
        node.net.handle_stream(move |_, FollowLog { from }| {
            // The log grows by a record every millisecond. The first source to be read sends a tenth.
            let most = if *slow.get_or_init(|| index) == index { 2 } else { u64::MAX };
            std::future::ready(Ok(stream::unfold(from, move |first| async move {
                sleep(Duration::from_millis(20)).await;
                let end = Position(began.elapsed().as_millis() as u64);
                let next = Position(end.0.min(first.0.saturating_add(most)));
                let cut = |timestamp_ms| Record { timestamp_ms, entry: Entry::Cut };
                let records = (first.0..next.0).map(cut).collect();
                Some((Ok(LogBatch { first, records, end, generation: 0 }), next))
            })))
        });
    }
    let mut feed = rig.rpc.feed(FollowLog { from: Position(0) });
    let catches_up = async { while feed.next().await.records.len() <= 2 {} };
    timeout(LONG, catches_up).await.unwrap();
}

/// The source of each stream that a follower reads in half a minute. The first leads, the second is
/// near and sends a tenth of the log, and the third is far, and sends all of it unless `is_far_slow`.
async fn sources_beside_a_slow_replica(name: &str, role: Role, is_far_slow: bool) -> Vec<u64> {
    let (rig, began) = (Rig::start().await, Instant::now());
    for ((node, _), index) in rig.logs.iter().zip(0..) {
        node.net.handle_stream(move |caller: Caller, FollowLog { from }| async move {
            match index {
                0 if !caller.last_resort => return Err(CallError::Unavailable("it leads".into())),
                2 => sleep(Duration::from_millis(300)).await,
                _ => {}
            }
            let most = if index == 1 || (index == 2 && is_far_slow) { 2 } else { u64::MAX };
            Ok(stream::unfold(from, move |first| async move {
                sleep(Duration::from_millis(20)).await;
                let now_ms = began.elapsed().as_millis() as u64;
                let next = Position(now_ms.min(first.0.saturating_add(most)));
                let cut = |timestamp_ms| Record { timestamp_ms, entry: Entry::Cut };
                let records = (first.0..next.0).map(cut).collect();
                // The feed does not look at `end`, so that can name the source.
                Some((Ok(LogBatch { first, records, end: Position(index), generation: 0 }), next))
            }))
        });
    }
    let mut feed = rig.cluster.client(name, role).feed(FollowLog { from: Position(0) });
    let mut sources = Vec::new();
    while began.elapsed() < Duration::from_secs(30) {
        let source = feed.next().await.end.0;
        sources.extend(feed.has_resumed().then_some(source));
    }
    sources
}

#[tokio::test]
async fn a_feed_goes_far_rather_than_back_to_a_near_replica_that_cannot_keep_up() {
    assert_eq!(sources_beside_a_slow_replica("rpc", Role::Rpc, false).await, [1, 2]);
}

#[tokio::test]
async fn only_a_builder_goes_to_the_leader_when_no_other_replica_keeps_up() {
    assert_eq!(sources_beside_a_slow_replica("builder", Role::Builder, true).await, [1, 2, 0]);
    assert!(!sources_beside_a_slow_replica("rpc", Role::Rpc, true).await.contains(&0));
}

#[tokio::test]
async fn a_caller_goes_to_the_leader_that_a_replica_names_when_it_passes_a_call_on() {
    let rig = Rig::start().await;
    rig.logs[0].0.net.name_leader(Some("log-2"));
    assert_eq!(rig.answerer().await, "log-0");
    assert_eq!(rig.rpc.group(Role::Log).leader().as_deref(), Some("log-2"));
}

#[tokio::test]
async fn calls_within_a_group_need_only_its_threads_whoever_made_the_first() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Ping;
    call!(Ping => (), "/test/Ping", &[Role::Log]);

    let rig = Rig::start().await;
    let (caller, callee) = (&rig.logs[0].0, &rig.logs[1].0);
    callee.net.handle(|_: Caller, _: Ping| std::future::ready(Ok(())));
    let peer = caller.net.peer("log-1");
    peer.call(&Ping, LONG).await.unwrap();

    let (answer, answered) = std::sync::mpsc::channel();
    let thread = caller.group_thread.as_ref().unwrap();
    thread.spawn(async move { answer.send(peer.call(&Ping, LONG).await) });
    // This blocks the only other thread that either node has.
    answered.recv().unwrap().unwrap();
}

#[tokio::test]
async fn a_refusal_stays_one_when_the_call_was_hedged() {
    let rig = Rig::start().await;
    let arrivals = Arc::new(tokio::sync::watch::Sender::new(0));
    for (node, _) in &rig.logs {
        let arrivals = arrivals.clone();
        node.net.handle(move |_, Echo(_)| {
            arrivals.send_modify(|count| *count += 1);
            let mut count = arrivals.subscribe();
            async move {
                count.wait_for(|count| *count > 1).await.unwrap();
                Err(CallError::Denied("no".into()))
            }
        });
        // With the connections made, no attempt runs out of time on a busy machine.
        rig.rpc.peer(&node.name).call(&GetLogEnd, LONG).await.unwrap_err();
    }
    let reply = rig.rpc.group(Role::Log).call(&Echo::default(), LONG).await;
    assert_eq!(reply, Err(CallError::Denied("no".into())));
}
