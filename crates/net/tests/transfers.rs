//! Transfers that take longer than their time limits, between real nodes on loopback.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use alloy_primitives::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use kestrel_faults::{Fault, Injected, Injector};
use kestrel_net::{CallError, Caller, HEARTBEAT_INTERVAL};
use kestrel_node::{
    Node, Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{
    Position, Role, call,
    log::{Entry, FollowLog, LogBatch, Record, SignedTx},
};
use kestrel_virtual_time as _;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

const LONG: Duration = Duration::from_secs(60);
const LIMIT: Duration = Duration::from_secs(3);
/// What the capped link carries in a second.
const SECOND: usize = 1_000_000;

/// Asks for this many bytes in return.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Swap(Bytes, usize);
call!(Swap => Bytes, "/test/Swap", &[Role::Rpc]);

#[derive(Clone, Serialize, Deserialize)]
struct Unserved;
call!(Unserved => (), "/test/Unserved", &[Role::Rpc]);

fn zeros(count: usize) -> Bytes {
    vec![0; count].into()
}

fn record(bytes: usize) -> Record {
    let (hash, sender, key, origin) = Default::default();
    let tx = SignedTx { hash, sender, key, raw: zeros(bytes), origin };
    Record { timestamp_ms: 0, entry: Entry::Transaction(tx) }
}

/// Five replicas, of which the first leads, and a caller.
struct Rig {
    logs: Vec<(Node, Injector)>,
    caller: (Node, Injector),
    /// The calls that have arrived whole.
    arrived: Arc<AtomicUsize>,
    _dir: TempDir,
}

impl Rig {
    async fn start() -> Self {
        let (dir, arrived) = (TempDir::new().unwrap(), Arc::<AtomicUsize>::default());
        let names = ["log-0", "log-1", "log-2", "log-3", "log-4"];
        let nodes = names.map(|name| (name, Role::Log));
        let nodes = [&nodes[..], &[("rpc", Role::Rpc)]].concat();
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
        let open = async |name| {
            let injector = Injector::default();
            (cluster.open(name, Secrets::default(), Some(injector.clone())).await, injector)
        };
        let mut logs = Vec::new();
        for name in names {
            let (log, arrived) = (open(name).await, arrived.clone());
            log.0.net.name_leader(Some("log-0"));
            log.0.net.handle(move |caller: Caller, Swap(_, wanted)| {
                arrived.fetch_add(1, SeqCst);
                std::future::ready(match name == "log-0" || caller.last_resort {
                    true => Ok(zeros(wanted)),
                    false => Err(CallError::NotLeader { hint: Some("log-0".into()) }),
                })
            });
            logs.push(log);
        }
        Self { logs, caller: open("rpc").await, arrived, _dir: dir }
    }

    fn cap(&self) -> Injected {
        self.caller.1.inject(Fault::CappedLink { kbit_s: 8_000.try_into().unwrap() })
    }

    async fn call_group(&self, swap: Swap) -> Result<usize, CallError> {
        Ok(self.caller.0.net.group(Role::Log).call(&swap, LIMIT).await?.len())
    }
}

#[tokio::test]
async fn a_request_that_outlasts_its_limit_and_the_pings_reaches_the_leader() {
    let rig = Rig::start().await;
    rig.call_group(Swap::default()).await.unwrap();
    let _cap = rig.cap();
    assert_eq!(rig.call_group(Swap(zeros(6 * SECOND), 7)).await, Ok(7));
}

#[tokio::test]
async fn the_parts_of_a_transfer_arrive_one_after_the_other_and_say_so_before_any_reply() {
    let rig = Rig::start().await;
    rig.logs[0].0.net.handle(|_, _: Swap| std::future::pending());
    let (peer, transfer) = (rig.caller.0.net.peer("log-0").for_bulk(), Default::default());
    // They begin in order once the connection is open.
    let refusal = async || peer.call(&Unserved, LONG).await.unwrap_err().to_string();
    while !refusal().await.contains("not served") {}
    let (_cap, (tell, mut arrivals)) = (rig.cap(), tokio::sync::mpsc::unbounded_channel());
    // If they shared the connection, the smaller would arrive first.
    let send = async |bytes| {
        let arrived = || tell.send(bytes).unwrap();
        peer.call_as_part(&Swap(zeros(bytes), 0), LONG, &transfer, arrived).await
    };
    let sent = futures::future::join(send(2 * SECOND), send(SECOND / 4));
    let arrived = async { [arrivals.recv().await, arrivals.recv().await].map(Option::unwrap) };
    tokio::select! {
        sizes = arrived => assert_eq!(sizes, [2 * SECOND, SECOND / 4]),
        replies = sent => panic!("{replies:?}"),
    }
}

#[tokio::test]
async fn a_reply_that_outlasts_its_limit_arrives() {
    let rig = Rig::start().await;
    let _cap = rig.cap();
    let peer = rig.caller.0.net.peer("log-0");
    let reply = peer.call(&Swap(zeros(0), 6 * SECOND), LIMIT).await;
    assert_eq!(reply.map(|bytes| bytes.len()), Ok(6 * SECOND));
}

#[tokio::test]
async fn a_reply_that_outlasts_the_callees_pings_arrives() {
    let rig = Rig::start().await;
    // Meanwhile the caller has no window to update, and no silence to ask about.
    let cap = rig.caller.1.inject(Fault::CappedLink { kbit_s: 700.try_into().unwrap() });
    let lift = async {
        sleep(Duration::from_secs(34)).await;
        drop(cap);
    };
    // It is more than a window, so the callee cannot have sent it all.
    let (peer, swap) = (rig.caller.0.net.peer("log-0").for_bulk(), Swap(zeros(0), 10 * SECOND));
    let (reply, ()) = tokio::join!(peer.call(&swap, LONG), lift);
    assert_eq!(reply.map(|bytes| bytes.len()), Ok(10 * SECOND));
}

#[tokio::test]
async fn a_large_request_gets_the_callees_own_error() {
    let rig = Rig::start().await;
    let reply = rig.caller.0.net.peer("log-1").call(&Swap(zeros(SECOND), 0), LONG).await;
    assert_eq!(reply, Err(CallError::NotLeader { hint: Some("log-0".into()) }));
}

#[tokio::test]
async fn a_transfer_that_stops_moving_ends_and_does_not_hold_up_the_next() {
    let rig = Rig::start().await;
    let (_cap, peer) = (rig.cap(), rig.caller.0.net.peer("log-0"));
    let cut = async {
        sleep(Duration::from_secs(1)).await;
        rig.logs[0].1.inject(Fault::cut(["rpc"]))
    };
    let swap = Swap(zeros(100 * SECOND), 0);
    let (reply, cut) = tokio::join!(timeout(LONG, peer.call(&swap, LIMIT)), cut);
    assert!(matches!(reply, Ok(Err(CallError::InDoubt(_)))), "{reply:?}");
    drop(cut);
    assert_eq!(peer.call(&Swap(zeros(SECOND), 0), LIMIT).await, Ok(zeros(0)));
    assert_eq!(rig.arrived.load(SeqCst), 1);
}

#[tokio::test]
async fn a_feed_gets_a_batch_that_all_sources_at_once_could_not_bring_in_time() {
    const RECORDS: usize = 40;
    let rig = Rig::start().await;
    for (log, _) in &rig.logs {
        log.net.handle_stream(|_, FollowLog { from }| async move {
            let batch = |records| LogBatch { first: from, records, end: from, generation: 0 };
            let large = batch(vec![record(5 * SECOND / RECORDS); RECORDS]);
            let rest = stream::repeat(batch(Vec::new())).then(async |heartbeat| {
                sleep(HEARTBEAT_INTERVAL).await;
                heartbeat
            });
            Ok(stream::iter([large]).chain(rest).map(Ok))
        });
    }
    let _cap = rig.cap();
    let mut feed = rig.caller.0.net.feed(FollowLog { from: Position(0) });
    assert_eq!(timeout(LONG, feed.next()).await.unwrap().records.len(), RECORDS);
}

#[tokio::test]
async fn a_stream_that_is_left_at_once_does_not_keep_a_narrow_link_full() {
    let rig = Rig::start().await;
    rig.logs[0].0.net.handle_stream(|_, FollowLog { from }| async move {
        let records = vec![record(from.0 as usize)];
        Ok(stream::repeat(Ok(LogBatch { first: from, records, end: from, generation: 0 })))
    });
    // One window takes minutes at this rate.
    let _cap = rig.caller.1.inject(Fault::CappedLink { kbit_s: 400.try_into().unwrap() });
    let peer = rig.caller.0.net.peer("log-0");
    let left = peer.stream(&FollowLog { from: Position(SECOND as u64) }, LONG).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    drop(left);
    let next =
        async { peer.stream(&FollowLog { from: Position(1) }, LONG).await?.try_next().await };
    assert!(matches!(timeout(LONG, next).await, Ok(Ok(Some(_)))), "it waited behind the old one");
}

#[tokio::test]
async fn a_leader_out_of_reach_is_named_and_called_through_another_replica_until_it_is_back() {
    let rig = Rig::start().await;
    let net = &rig.caller.0.net;
    rig.call_group(Swap::default()).await.unwrap();
    let cut = rig.logs[0].1.inject(Fault::cut(["rpc"]));
    net.group(Role::Log).call(&Swap::default(), LONG).await.unwrap();
    assert_eq!(net.leaders_out_of_reach(), [("log-0".into(), "log".into())].into());
    // No copy is left on its way to the leader, so an answer such as `Busy` is the whole truth.
    // On a busy machine some calls are slow enough to be hedged.
    let (log, swap) = (net.group(Role::Log), Swap::default());
    let one_is_alone = async { while log.call_noting_repeats(&swap, LONG).await.unwrap().1 {} };
    timeout(LIMIT * 5, one_is_alone).await.expect("every call was repeated");

    drop(cut);
    let back = async {
        while !net.leaders_out_of_reach().is_empty() {
            sleep(HEARTBEAT_INTERVAL).await;
        }
    };
    timeout(LONG, back).await.unwrap();
}

#[tokio::test]
async fn a_leader_that_is_only_far_away_is_not_out_of_reach_while_its_answer_travels() {
    let rig = Rig::start().await;
    let net = &rig.caller.0.net;
    rig.call_group(Swap::default()).await.unwrap();
    let _far = rig.caller.1.inject(Fault::SlowLink { delay_ms: 500, except: [].into() });
    let is_never_named = async || {
        let is_named = async {
            while net.leaders_out_of_reach().is_empty() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        let (leader, swap) = (net.peer("log-0"), Swap::default());
        tokio::select! { () = is_named => false, _ = leader.call(&swap, LONG) => true }
    };
    let learns = async {
        // Answers to other calls hide the silence now and then.
        let mut in_a_row = 0;
        while in_a_row < 6 {
            in_a_row = if is_never_named().await { in_a_row + 1 } else { 0 };
            sleep(if in_a_row == 0 { LIMIT } else { Duration::ZERO }).await;
        }
    };
    timeout(LONG, learns).await.expect("a leader that answers stayed out of reach");
}

#[tokio::test]
async fn a_large_request_is_not_given_up_while_its_callee_prolongs_it() {
    let rig = Rig::start().await;
    let callee = rig.logs[0].0.net.clone();
    rig.logs[0].0.net.handle(move |_, _: Swap| {
        let callee = callee.clone();
        async move {
            for _ in 0..40 {
                sleep(HEARTBEAT_INTERVAL).await;
                callee.prolong_calls_except::<FollowLog>();
            }
            Ok(zeros(7))
        }
    });
    let leader = rig.caller.0.net.peer("log-0");
    assert_eq!(leader.call(&Swap(zeros(SECOND), 7), LIMIT).await, Ok(zeros(7)));
}

/// Makes `count` calls at once, and says how many of them report a repeat.
async fn call_at_once(rig: &Rig, count: usize, bytes: usize) -> usize {
    let (log, swap) = (rig.caller.0.net.group(Role::Log), Swap(zeros(bytes), 7));
    let calls = (0..count).map(|_| log.call_noting_repeats(&swap, LONG));
    let replies = futures::future::try_join_all(calls).await.unwrap();
    replies.iter().filter(|(_, was_repeated)| *was_repeated).count()
}

#[tokio::test]
async fn requests_that_wait_behind_each_other_on_a_narrow_link_travel_once() {
    for (count, bytes) in [(3, SECOND), (120, SECOND / 40)] {
        let rig = Rig::start().await;
        rig.call_group(Swap::default()).await.unwrap();
        let (_cap, before) = (rig.cap(), rig.arrived.load(SeqCst));
        assert_eq!(call_at_once(&rig, count, bytes).await, 0);
        assert_eq!(rig.arrived.load(SeqCst) - before, count);
    }
}

#[tokio::test]
async fn a_large_request_is_not_repeated_while_the_leader_works_on_it() {
    let rig = Rig::start().await;
    let arrived = rig.arrived.clone();
    rig.logs[0].0.net.handle(move |_, _: Swap| {
        arrived.fetch_add(1, SeqCst);
        sleep(LIMIT).map(|()| Ok(zeros(7)))
    });
    let repeated = call_at_once(&rig, 20, SECOND / 40).await;
    assert_eq!((repeated, rig.arrived.load(SeqCst)), (0, 20));
}

#[tokio::test]
async fn large_requests_wait_out_an_election_and_then_go_only_to_its_winner() {
    let rig = Rig::start().await;
    rig.call_group(Swap::default()).await.unwrap();
    let has_won = Arc::new(AtomicBool::new(false));
    for (index, (log, _)) in rig.logs.iter().enumerate() {
        let (arrived, has_won) = (rig.arrived.clone(), has_won.clone());
        log.net.name_leader(None);
        log.net.handle(move |_, _: Swap| {
            arrived.fetch_add(1, SeqCst);
            let leads = index == 3 && has_won.load(SeqCst);
            std::future::ready(leads.then(|| zeros(7)).ok_or(CallError::NotLeader { hint: None }))
        });
    }
    let (_cut, before) = (rig.logs[0].1.inject(Fault::cut(["rpc"])), rig.arrived.load(SeqCst));
    let elect = async {
        sleep(LIMIT).await;
        has_won.store(true, SeqCst);
        rig.logs[1..].iter().for_each(|(log, _)| log.net.name_leader(Some("log-3")));
    };
    tokio::join!(call_at_once(&rig, 50, SECOND / 40), elect);
    assert_eq!(rig.arrived.load(SeqCst) - before, 50);
}

#[tokio::test]
async fn a_large_request_goes_through_one_other_replica_if_the_leader_is_out_of_reach() {
    let rig = Rig::start().await;
    rig.call_group(Swap::default()).await.unwrap();
    let (_cut, before) = (rig.logs[0].1.inject(Fault::cut(["rpc"])), rig.arrived.load(SeqCst));
    assert_eq!(call_at_once(&rig, 5, SECOND / 40).await, 5);
    assert_eq!(call_at_once(&rig, 5, SECOND / 40).await, 0);
    assert_eq!(rig.arrived.load(SeqCst) - before, 10);
}

#[tokio::test]
async fn a_large_request_whose_reply_is_lost_goes_again() {
    for bytes in [SECOND / 40, SECOND] {
        let rig = Rig::start().await;
        let calls = ["/test/Swap".to_owned()].into();
        let lost = rig.logs[0].1.inject(Fault::DropReplies { calls, share: 1.0 });
        let mend = async {
            while rig.arrived.load(SeqCst) < 2 {
                sleep(Duration::from_millis(10)).await;
            }
            drop(lost);
        };
        assert_eq!(tokio::join!(call_at_once(&rig, 1, bytes), mend).0, 1);
    }
}
