//! A front's subscriptions, while the rpc node behind them lags or stops.

use std::time::{Duration, Instant};

use jsonrpsee::core::client::{ClientT, Error};
use kestrel_faults::Fault;
use serde_json::{Value, json};

use crate::{
    archived::{launch, outlast_window},
    world::{PAYEE, Rpc, World, alice, hex, request, until},
};

/// Starts a second node, once the front's subscriptions are at the first.
async fn add_second(world: &World, front: &Rpc) -> Rpc {
    let second = world.launch("rpc-2").await.ready().await;
    until(async || front.detail("rpcNodes")["rpc-2"] == "fit").await;
    second
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_lagged_pushes_no_open_status_after_the_front_has_shown_the_final_one() {
    let (world, _first) = World::start().await;
    let (front, paid) = (world.front("front-1", 1).await, alice().pay(0, PAYEE, 1));
    let wanted = json!({ "hashes": [paid.hash], "statuses": ["proposed"] });
    let mut statuses = front.subscribe("kestrel", json!(["transactionStatus", wanted])).await;
    let mut heads = front.subscribe("eth", json!(["newHeads"])).await;
    let _second = add_second(&world, &front).await;
    world.stores().feed_is_frozen_for = Some(kestrel_protocol::NodeTag::of("rpc-1"));
    world.stores().append(paid.clone());
    world.finalize(&front).await;
    front.wait_for_status(&paid, "finalized").await;
    until(async || {
        ["trailing", "behind"].iter().any(|it| front.detail("rpcNodes")["rpc-1"] == *it)
    })
    .await;
    world.stores().feed_is_frozen_for = None;

    assert_eq!(statuses.try_next().await, None);
    world.finalize(&front).await;
    for number in 1..=2 {
        assert_eq!(heads.next().await["number"], hex(number));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_quiet_subscription_goes_on_without_the_blocks_that_it_has_passed() {
    let (world, first) = World::start().await;
    let front = world.front("front-1", 1).await;
    let mut logs = front.subscribe("eth", json!(["logs", {}])).await;
    let folder = tempfile::tempdir().unwrap();
    let [archive, away] = ["archive", "away"].map(|name| folder.path().join(name));
    std::fs::create_dir(&archive).unwrap();
    outlast_window(&world, launch(&world, "rpc-2", &archive).await).await;
    std::fs::rename(&archive, away).unwrap();
    let _second = launch(&world, "rpc-2", &archive).await;
    until(async || front.detail("rpcNodes")["rpc-2"] == "fit").await;
    for _ in 0..32 {
        world.finalize(&first).await;
    }

    first.stop().await;
    let paid = alice().pay_token(0, PAYEE, 1);
    world.stores().append(paid.clone());
    world.finalize(&front).await;
    assert_eq!(logs.next().await["transactionHash"], json!(paid.hash));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_subscription_moves_to_a_node_that_turns_it_away_at_first() {
    let (world, first) = World::start().await;
    let front = world.front("front-1", 1).await;
    let mut heads = front.subscribe("eth", json!(["newHeads"])).await;
    let _second = add_second(&world, &front).await;
    world.stores().feed_is_frozen_for = Some(kestrel_protocol::NodeTag::of("rpc-2"));
    world.stores().append(alice().pay(0, PAYEE, 1));
    world.finalize(&first).await;
    assert_eq!(heads.next().await["number"], hex(1));
    until(async || front.detail("rpcNodes")["rpc-2"] == "stranded").await;

    first.stop().await;
    until(async || front.detail("rpcNodes").get("rpc-1").is_none()).await;
    assert!(front.try_subscribe("eth", json!(["newHeads"])).await.is_none());
    world.stores().feed_is_frozen_for = None;
    world.finalize(&front).await;
    assert_eq!(heads.next().await["number"], hex(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_socket_that_loses_its_subscription_first_answers_the_calls_that_it_has_taken() {
    let (world, rpc) = World::start().await;
    let (front, paid) = (world.front("front-1", 1).await, alice().pay(0, PAYEE, 1));
    let mut heads = front.subscribe("eth", json!(["newHeads"])).await;
    world.stores().loses_replies = true;
    let sending = heads.socket.request::<Value, _>("eth_sendRawTransaction", [&paid.raw]);
    let stopping = async {
        until(async || world.stores().has(paid.hash)).await;
        rpc.stop().await;
    };
    let (answer, ()) = tokio::join!(sending, stopping);
    assert!(matches!(&answer, Err(Error::Call(it)) if it.code() == -32010), "{answer:?}");
    heads.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_also_answers_a_synchronous_send_that_would_be_held_past_its_close() {
    let (world, first) = World::start().await;
    let (front, paid) = (world.front("front-1", 1).await, alice().pay(0, PAYEE, 1));
    let arrivals = front.subscribe("eth", json!(["newPendingTransactions"])).await;
    let second = add_second(&world, &front).await;
    let call = jsonrpsee::rpc_params![&paid.raw, 55_000];
    let sending = arrivals.socket.request::<Value, _>("eth_sendRawTransactionSync", call);
    let stopping = async {
        second.wait_for_status(&paid, "accepted").await;
        first.stop().await;
    };
    let (answer, ()) = tokio::join!(sending, stopping);
    // If the node stopped during the send itself, that is in doubt.
    let codes = [4, -32010];
    assert!(matches!(&answer, Err(Error::Call(it)) if codes.contains(&it.code())), "{answer:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_overtakes_a_long_notification() {
    let world = World::new(kestrel_chain::testing::params()).await;
    let rpc = world.launch_with_injector("rpc-1").await.ready().await;
    let front = world.front("front-1", 1).await;
    (0..20_000).for_each(|nonce| _ = world.stores().append(alice().pay(nonce, PAYEE, 1)));
    assert_eq!(world.finalize(&front).await.txs.len(), 20_000);
    // The block's message is rendered now, and will take six seconds to leave the node.
    let wanted = json!(["outcomes", { "from": "0x1" }]);
    rpc.subscribe("kestrel", wanted.clone()).await.next().await;
    let kbit_s = 2_000.try_into().unwrap();
    let _narrow = rpc.node.net.injector().unwrap().inject(Fault::CappedLink { kbit_s });
    let mut outcomes = front.subscribe("kestrel", wanted).await;
    let reading = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        for _ in 0..2 {
            front.call("eth_blockNumber", json!([])).await;
        }
    };
    tokio::select! {
        () = reading => {}
        _ = outcomes.next() => panic!("the calls waited for the whole notification"),
    }
    assert_eq!(outcomes.next().await["included"].as_str().unwrap().len(), 2 + 64 * 20_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_notification_reaches_a_front_once_for_all_its_subscribers() {
    let world = World::new(kestrel_chain::testing::params()).await;
    let rpc = world.launch_with_injector("rpc-1").await.ready().await;
    let front = world.front("front-1", 1).await;
    (0..20_000).for_each(|nonce| _ = world.stores().append(alice().pay(nonce, PAYEE, 1)));
    world.finalize(&front).await;
    let wanted = json!(["outcomes", { "from": "0x1" }]);
    let long = rpc.subscribe("kestrel", wanted.clone()).await.next().await;
    let mut first = front.subscribe("kestrel", wanted.clone()).await;
    assert_eq!(first.next().await, long);

    // A copy for each would take over twice as long to leave the node as any test waits. A narrower
    // link would also hold up the node's feeds, and the front's session behind them.
    let kbit_s = 2_000.try_into().unwrap();
    let narrow = rpc.node.net.injector().unwrap().inject(Fault::CappedLink { kbit_s });
    let mut others = Vec::new();
    let subscribing = async {
        for _ in 0..24 {
            let before = narrow.sent_bytes();
            let mut other = front.subscribe("kestrel", wanted.clone()).await;
            assert_eq!(other.next().await, long);
            let sent = narrow.sent_bytes() - before;
            assert!(sent < 32 * 20_000, "the node has sent it again, in {sent} bytes");
            others.push(other);
        }
    };
    tokio::time::timeout(crate::world::TIMEOUT, subscribing).await.unwrap();
    drop(narrow);

    (20_000..25_000).for_each(|nonce| _ = world.stores().append(alice().pay(nonce, PAYEE, 1)));
    world.finalize(&front).await;
    let next = first.next().await;
    assert_eq!(next["included"].as_str().unwrap().len(), 2 + 64 * 5_000);
    for other in &mut others {
        assert_eq!(other.next().await, next);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscribers_to_a_block_that_is_too_large_for_all_at_once_take_turns() {
    let world = World::new(kestrel_chain::testing::params()).await;
    let mut node = world.open("rpc-1").await;
    node.limits.replies_mib = 4.try_into().unwrap();
    let _rpc = world.run(node).ready().await;
    let front = world.front("front-1", 1).await;
    let mut subscribers = Vec::new();
    for _ in 0..8 {
        subscribers.push(front.subscribe("kestrel", json!(["outcomes"])).await);
    }
    for first in [0, 20_000] {
        let nonces = first..first + 20_000;
        nonces.for_each(|nonce| _ = world.stores().append(alice().pay(nonce, PAYEE, 1)));
        world.finalize(&front).await;
    }
    subscribers.push(front.subscribe("kestrel", json!(["outcomes", { "from": "0x1" }])).await);
    for subscriber in &mut subscribers {
        for number in ["0x1", "0x2"] {
            let message = subscriber.next().await;
            assert_eq!(message["number"], number);
            assert_eq!(message["included"].as_str().unwrap().len(), 2 + 64 * 20_000);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_overtake_the_answer_to_a_large_batch_of_statuses() {
    let world = World::new(kestrel_chain::testing::params()).await;
    let rpc = world.launch_with_injector("rpc-1").await.ready().await;
    let (front, paid) = (world.front("front-1", 1).await, alice().pay(0, PAYEE, 1));
    world.stores().append(paid.clone());
    world.finalize(&front).await;
    let status = front.call("kestrel_getTransactionStatus", json!([paid.hash])).await;
    let kbit_s = 2_000.try_into().unwrap();
    let _narrow = rpc.node.net.injector().unwrap().inject(Fault::CappedLink { kbit_s });
    // A bad parameter is brief, so it is the answer that takes the link's time.
    let params = |id| if id % 100 == 0 { json!([paid.hash]) } else { json!([0]) };
    let calls = (0..10_000).map(|id| request(id, "kestrel_getTransactionStatus", params(id)));
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    let reading = async {
        loop {
            let asked = Instant::now();
            front.call("eth_blockNumber", json!([])).await;
            longest = longest.max(asked.elapsed());
        }
    };
    let replies = tokio::select! {
        replies = front.post(Value::from_iter(calls).to_string()) => replies,
        () = reading => unreachable!(),
    };
    assert!(longest < began.elapsed() / 2, "a call waited for the whole answer");
    assert_eq!(
        (&replies[9_900]["result"], &replies[9_999]["error"]["code"]),
        (&status, &json!(-32602))
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_of_simulations_ends_no_other_clients_subscription() {
    let world = World::new(kestrel_chain::testing::params()).await;
    let first = world.launch_with_injector("rpc-1").await.ready().await;
    let (front, paid) = (world.front("front-1", 1).await.used_by(2), alice().pay(0, PAYEE, 1));
    let wanted = json!({ "hashes": [paid.hash], "statuses": ["finalized"] });
    let mut statuses = front.subscribe("kestrel", json!(["transactionStatus", wanted])).await;
    let _second = add_second(&world, &front).await;
    // The link stands for a busy node. Its part of the flood takes it far longer than a silence.
    let kbit_s = 96_000.try_into().unwrap();
    let _narrow = first.node.net.injector().unwrap().inject(Fault::CappedLink { kbit_s });
    let call = json!({ "to": PAYEE, "data": format!("0x{}", "00".repeat(10_000)) });
    let payload = json!([{ "blockStateCalls": [{ "calls": [call] }] }]);
    let batch = json!(vec![request(0, "eth_simulateV1", payload); 250]).to_string();
    futures::future::join_all((0..8).map(|_| front.post(batch.clone()))).await;

    world.stores().append(paid.clone());
    world.finalize(&front).await;
    assert_eq!(statuses.next().await["status"], "finalized");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_front_does_not_take_its_own_busy_threads_for_an_rpc_nodes_silence() {
    let (world, _first) = World::start().await;
    let (thread, node) =
        (kestrel_net::threads::single("front").unwrap(), world.open("front-1").await);
    let front = {
        let _inside = thread.enter();
        world.run(node)
    };
    let (front, paid) = (front.ready().await, alice().pay(0, PAYEE, 1));
    let _second = add_second(&world, &front).await;
    let wanted = json!(["transactionStatus", { "hashes": [paid.hash], "statuses": ["finalized"] }]);
    let mut at_both_nodes = Vec::new();
    for _ in 0..8 {
        at_both_nodes.push(front.subscribe("kestrel", wanted.clone()).await);
    }
    for _ in 0..4 {
        thread.spawn(async { std::thread::sleep(Duration::from_millis(600)) }).await.unwrap();
        front.call("eth_blockNumber", json!([])).await;
    }

    world.stores().append(paid.clone());
    world.finalize(&front).await;
    for mut statuses in at_both_nodes {
        assert_eq!(statuses.next().await["status"], "finalized");
    }
}
