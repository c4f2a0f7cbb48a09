//! Sends under overload. A test that is expected to fail states a promise, and shows a known issue.

use futures::future::join_all;
use kestrel_chain::{Tx, testing};
use serde_json::json;

use crate::world::{PAYEE, World, alice, bob, hex, withdrawal};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_an_overload_a_send_behind_a_missing_nonce_is_turned_away_and_one_in_order_is_not() {
    let (world, rpc) = World::start().await;
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    let first = alice().pay(0, PAYEE, 1);
    world.stores().append(first.clone());
    // This tells it where the log ends.
    rpc.error("kestrel_getTransactionStatus", json!([first.hash])).await;
    rpc.wait_for("kestrel_getPipeline", json!([]), |pipeline| pipeline["busy"] == true).await;
    tokio::time::sleep(std::time::Duration::from_secs(8)).await;
    world.stores().feed_stops_at = None;
    rpc.wait_for("kestrel_getPipeline", json!([]), |pipeline| pipeline["busy"] == false).await;

    let early = alice().pay(2, PAYEE, 1);
    assert_eq!(rpc.resend(&early).await.unwrap_err()["data"]["reason"], "busy");
    assert!(!world.stores().has(early.hash));
    let second = alice().pay(1, PAYEE, 1);
    // The node has yet to read the nonce that it has just accepted when the next one comes.
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    rpc.send(&second).await;
    let resuming = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        world.stores().feed_stops_at = None;
    };
    assert_eq!(tokio::join!(rpc.resend(&early), resuming).0, Ok(json!(early.hash)));
}

/// An overload leaves every rpc node behind a log that is itself well.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "no rpc node answered for a send in doubt")]
async fn some_node_settles_a_send_in_doubt_under_overload() {
    let (world, first) = World::start().await;
    let nodes = [first, world.launch("rpc-2").await.ready().await];
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    world.stores().append(bob().pay(0, PAYEE, 1));
    world.stores().backlog_is_full = true;
    let payment = alice().pay(0, PAYEE, 1);
    assert_eq!(nodes[0].try_send(&payment).await.unwrap_err()["code"], -32010);

    let answers = join_all(nodes.iter().map(async |rpc| {
        let status = rpc.try_call("kestrel_getTransactionStatus", json!([payment.hash]));
        let (resent, status) = tokio::join!(rpc.try_send(&payment), status);
        status.is_ok() || !resent.is_err_and(|error| error["code"] == -32010)
    }));
    assert!(answers.await.contains(&true), "no rpc node answered for a send in doubt");
}

/// It fills a little of the backlog, and scales what the node then holds up to the log's limit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the backlog that the log admits does not fit in an rpc node")]
async fn a_full_backlog_fits_in_the_memory_that_the_manual_gives_an_rpc_node() {
    const NODE_BYTES: u64 = 2 << 30;
    const SENT: u64 = 500;
    let (world, rpc) = World::start().await;
    world.stores().pause_builder();
    world.stores().append(withdrawal(bob(), 0));
    let payments = Vec::from_iter((0..SENT).map(|nonce| alice().pay(nonce, PAYEE, 1)));
    payments.iter().for_each(|payment| _ = world.stores().append(payment.clone()));
    let pipeline = json!([]);
    rpc.wait_for("kestrel_getPipeline", pipeline, |it| it["openTransactions"] == hex(SENT + 1))
        .await;

    let (limits, raw_bytes) = (testing::params().limits, payments[0].raw.len() as u64);
    let admitted = limits.backlog_records.min(limits.backlog_bytes / raw_bytes);
    let least_bytes = admitted * (raw_bytes + size_of::<Tx>() as u64);
    assert!(
        least_bytes <= NODE_BYTES,
        "the backlog that the log admits does not fit in an rpc node: {least_bytes} bytes"
    );
}
