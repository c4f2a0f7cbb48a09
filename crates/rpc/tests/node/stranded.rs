//! A node that has been left behind keeps no subscriber waiting, since no balancer moves a socket.

use kestrel_protocol::NodeTag;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::world::{PAYEE, Pushes, Rpc, TIMEOUT, World, alice, hex, until};

fn every_kind() -> [(&'static str, Value); 6] {
    [
        ("eth", json!(["newHeads"])),
        ("eth", json!(["logs", {}])),
        ("eth", json!(["newPendingTransactions"])),
        ("kestrel", json!(["outcomes"])),
        ("kestrel", json!(["transactionStatus"])),
        ("kestrel", json!(["transactionStatus", { "hashes": [alice().pay(0, PAYEE, 1).hash] }])),
    ]
}

async fn subscribe_to_all(rpc: &Rpc) -> Vec<Pushes> {
    futures::future::join_all(every_kind().map(|(prefix, params)| rpc.subscribe(prefix, params)))
        .await
}

async fn assert_all_end(subscriptions: Vec<Pushes>) {
    for (mut pushes, (_, kind)) in subscriptions.into_iter().zip(every_kind()) {
        assert!(timeout(TIMEOUT, pushes.end()).await.is_ok(), "{kind} stayed open");
    }
}

async fn takes_subscribers(rpc: &Rpc) -> bool {
    use jsonrpsee::{core::client::ClientT, rpc_params, ws_client::WsClientBuilder};
    let socket = WsClientBuilder::default().build(rpc.url.replace("http", "ws")).await.unwrap();
    socket.request::<Value, _>("eth_subscribe", rpc_params!["newHeads"]).await.is_ok()
}

/// `cut` sets or clears the node that alone has lost a group.
async fn ends_subscriptions_until_it_is_back(cut: fn(&World, Option<NodeTag>)) {
    let (world, rpc) = World::start().await;
    let healthy = world.launch("rpc-2").await.ready().await;
    let subscriptions = subscribe_to_all(&rpc).await;
    let filter = json!([rpc.call("eth_newBlockFilter", json!([])).await]);
    cut(&world, Some(NodeTag::of("rpc-1")));
    world.stores().append(alice().pay(0, PAYEE, 1));
    let block = world.finalize(&healthy).await;

    assert_all_end(subscriptions).await;
    assert!(!takes_subscribers(&rpc).await);
    assert_eq!(rpc.error("eth_getFilterChanges", filter.clone()).await["code"], -32002);

    cut(&world, None);
    until(async || takes_subscribers(&rpc).await).await;
    rpc.wait_for("eth_getFilterChanges", filter, |it| *it == json!([block.hash()])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_alone_has_lost_harrowgate_ends_its_subscriptions() {
    ends_subscriptions_until_it_is_back(|world, node| world.stores().ledger_is_down_for = node)
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_alone_has_lost_the_log_ends_its_subscriptions() {
    ends_subscriptions_until_it_is_back(|world, node| world.stores().feed_is_frozen_for = node)
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_missed_a_recovery_ends_its_subscriptions() {
    let (world, rpc) = World::start().await;
    let _peer = world.launch("rpc-2").await.ready().await;
    let subscriptions = subscribe_to_all(&rpc).await;
    world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-1"));
    world.stores().forced_s = 1;
    assert_all_end(subscriptions).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_subscription_outlasts_an_outage_of_harrowgate() {
    let (world, rpc) = World::start().await;
    let mut heads = rpc.subscribe("eth", json!(["newHeads"])).await;
    world.stores().ledger_is_down = true;
    // A node that was left behind would have ended it by then.
    sleep(std::time::Duration::from_secs(12)).await;
    world.stores().ledger_is_down = false;
    world.finalize(&rpc).await;
    assert_eq!(heads.next().await["number"], hex(1));
}
