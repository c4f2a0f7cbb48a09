//! A front whose rpc nodes are all fit, though one has yet to hear what another has told it.

use futures::future::join_all;
use kestrel_protocol::{NodeTag, Reason};
use serde_json::{Value, json};

use super::start;
use crate::world::{PAYEE, Rpc, World, alice, bob, request, until, withdrawal};

const STATUS: &str = "kestrel_getTransactionStatus";

/// What several new connections are told, so that each rpc node is asked. "Cannot tell" is left out.
async fn answers(front: &Rpc, method: &str, params: &Value, field: &str) -> Vec<Value> {
    let ask = async |_| {
        let asking = reqwest::Client::new().post(&front.url);
        let reply = asking.json(&request(0, method, params.clone())).send().await.unwrap();
        let reply: Value = reply.json().await.unwrap();
        (reply["error"]["code"] != -32002).then(|| json!(reply["result"].pointer(field)))
    };
    join_all((0..4).map(ask)).await.into_iter().flatten().collect()
}

/// Waits until the front shows `expected`, which it must then never take back.
async fn assert_stays(front: &Rpc, method: &str, params: Value, field: &str, expected: &str) {
    let ask = async || answers(front, method, &params, field).await;
    until(async || ask().await.contains(&json!(expected))).await;
    let later = ask().await;
    assert!(!later.is_empty() && later.iter().all(|it| it == expected), "{method}: {later:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_or_a_result_is_not_taken_back_by_a_node_that_has_not_heard_harrowgate() {
    let (world, nodes, front) = start().await;
    let (refused, paid) = (withdrawal(bob(), 0), alice().pay(0, PAYEE, 1));
    world.stores().pause_builder();
    world.stores().deny(refused.hash, Reason::BankFrozen);
    world.stores().append(refused.clone());
    world.stores().append(paid.clone());
    join_all(nodes.iter().map(|node| node.wait_for_status(&paid, "accepted"))).await;
    world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-1"));
    world.stores().resume_builder();
    tokio::join!(
        assert_stays(&front, STATUS, json!([refused.hash]), "/status", "refusing"),
        assert_stays(&front, STATUS, json!([paid.hash]), "/result", "success"),
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_block_or_a_proof_is_not_taken_back_by_a_node_that_has_not_read_the_log() {
    let (world, nodes, front) = start().await;
    let paid = alice().pay(0, PAYEE, 1);
    let earlier = world.stores().propose();
    front.send(&paid).await;
    join_all(nodes.iter().map(|node| node.wait_for_status(&paid, "accepted"))).await;
    world.stores().feed_is_frozen_for = Some(NodeTag::of("rpc-1"));
    world.stores().prove(&earlier);
    world.stores().propose();
    tokio::join!(
        assert_stays(&front, STATUS, json!([paid.hash]), "/status", "proposed"),
        assert_stays(
            &front,
            "kestrel_getBlockStatus",
            json!([earlier.hash()]),
            "/status",
            "proved"
        ),
        assert_stays(&front, "kestrel_getPipeline", json!([]), "/blocks/1/transactions", "0x1"),
    );
    until(async || front.detail("asks") == json!(["rpc-2"])).await;
    world.stores().feed_is_frozen_for = None;
    until(async || front.detail("rpcNodes")["rpc-1"] == "fit").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_do_not_wait_at_a_node_that_has_lost_the_log_while_the_front_appends() {
    let (world, [first, _second], front) = start().await;
    world.stores().log_is_down_for = Some(NodeTag::of("rpc-1"));
    let sending = async {
        for nonce in 0.. {
            front.try_send(&alice().pay(nonce, PAYEE, 1)).await.ok();
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    let reading = async {
        let params = json!([bob().address, "pending"]);
        assert_eq!(answers(&front, "eth_getTransactionCount", &params, "").await, ["0x0"; 4]);
        first.wait_for("kestrel_getPipeline", json!([]), |it| it["logReachable"] == false).await;
    };
    tokio::select! { () = sending => {}, () = reading => {} }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_was_pushed_is_not_taken_back_once_its_node_has_stopped() {
    let (world, first) = World::start().await;
    let (front, paid) = (world.front("front-1", 1).await, alice().pay(0, PAYEE, 1));
    let filter = json!(["transactionStatus", { "hashes": [paid.hash] }]);
    let mut pushes = front.subscribe("kestrel", filter.clone()).await;
    front.send(&paid).await;
    let _second = world.launch("rpc-2").await.ready().await;
    until(async || front.detail("rpcNodes")["rpc-2"] == "fit").await;
    world.stores().feed_is_frozen_for = Some(NodeTag::of("rpc-2"));
    world.stores().propose();
    while pushes.next().await["status"] != "proposed" {}
    first.stop().await;

    assert_eq!(front.error(STATUS, json!([paid.hash])).await["code"], -32002);
    assert!(front.try_subscribe("kestrel", filter.clone()).await.is_none());
    // What is final does not wait for the rest.
    assert_eq!(front.call("eth_getTransactionReceipt", json!([paid.hash])).await, Value::Null);
    world.stores().feed_is_frozen_for = None;
    front.wait_for_status(&paid, "proposed").await;
    assert_eq!(front.subscribe("kestrel", filter).await.next().await["status"], "proposed");
}
