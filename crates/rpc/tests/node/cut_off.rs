//! A node that has lost one group gives no old answer that a stock client would take for true.

use kestrel_protocol::NodeTag;
use serde_json::json;

use crate::world::{PAYEE, World, alice, hex, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_alone_has_lost_harrowgate_is_not_ready_and_cannot_tell() {
    let (world, healthy) = World::start().await;
    let rpc = world.launch("rpc-2").await.ready().await;
    world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-2"));
    // So far it looks like an outage, and the head is still the newest.
    rpc.wait_for("kestrel_getPipeline", json!([]), |it| it["harrowgateReachable"] == false).await;
    assert_eq!(rpc.call("eth_blockNumber", json!([])).await, hex(0));
    assert!(rpc.node.health.is_ready());

    let payment = alice().pay(0, PAYEE, 1);
    healthy.send(&payment).await;
    world.finalize(&healthy).await;
    until(async || !rpc.node.health.is_ready()).await;
    let nonce = json!([alice().address, "latest"]);
    for (method, params) in [
        ("eth_getTransactionCount", nonce.clone()),
        ("eth_getTransactionReceipt", json!([payment.hash])),
        ("kestrel_getTransactionStatus", json!([payment.hash])),
    ] {
        assert_eq!(rpc.error(method, params).await["code"], -32002, "{method}");
    }
    assert_eq!(rpc.call("eth_syncing", json!([])).await["highestBlock"], hex(1));
    rpc.send(&alice().pay(1, PAYEE, 1)).await;

    world.stores().ledger_is_down_for = None;
    rpc.wait_for("eth_getTransactionCount", nonce, |nonce| *nonce == hex(1)).await;
    until(async || rpc.node.health.is_ready()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_cannot_read_the_log_gives_no_null_for_a_transaction() {
    let (world, rpc) = World::start().await;
    let payment = alice().pay(0, PAYEE, 1);
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    world.stores().append(payment.clone());
    let error = rpc.error("eth_getTransactionByHash", json!([payment.hash])).await;
    assert_eq!(error["code"], -32002);
}
