//! Sends under overload.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use kestrel_chain::{Tx, testing};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::world::{PAYEE, TIMEOUT, World, alice, bob, hex, request, withdrawal};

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
    sleep(Duration::from_secs(8)).await;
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
        sleep(Duration::from_millis(100)).await;
        world.stores().feed_stops_at = None;
    };
    assert_eq!(tokio::join!(rpc.resend(&early), resuming).0, Ok(json!(early.hash)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_whose_sends_find_no_room_is_not_taken_behind_a_missing_nonce() {
    let (world, rpc) = World::start().await;
    // The log answers nothing, so each send keeps its room.
    world.stores().delayed = Some(Vec::new());
    let send = json!([alice().pay(0, PAYEE, 1).raw]);
    let batch = (0..10_000).map(|id| request(id, "eth_sendRawTransaction", send.clone()));
    let batch = Value::from_iter(batch).to_string();
    let flood = async {
        loop {
            join_all([(); 4].map(|()| rpc.post(batch.clone()))).await;
        }
    };
    let early = bob().pay(5, PAYEE, 1);
    // One that comes before the node is crowded waits for the log, so the next does not wait for it.
    let tries = stream::repeat(()).then(|()| sleep(Duration::from_millis(200)));
    let answers = tries.map(|()| rpc.try_send(&early)).buffer_unordered(64);
    let is_told = answers.any(async |answer| {
        answer.is_err_and(|error| error.to_string().contains("earlier nonces"))
    });
    tokio::select! {
        never = flood => never,
        is_told = timeout(TIMEOUT, is_told) => assert_eq!(is_told, Ok(true)),
    }
}

/// An overload leaves every rpc node behind a log that is itself well.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn some_node_settles_a_send_in_doubt_under_overload() {
    let (world, first) = World::start().await;
    let nodes = [first, world.launch("rpc-2").await.ready().await];
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    let (payment, unread) = (alice().pay(0, PAYEE, 1), bob().pay(0, PAYEE, 1));
    world.stores().append(unread.clone());
    world.stores().delayed = Some(Vec::new());
    assert_eq!(nodes[0].try_send(&payment).await.unwrap_err()["code"], -32010);

    world.stores().delayed = None;
    world.stores().backlog_is_full = true;
    join_all(nodes.iter().map(async |rpc| {
        let (lacking, taken) = tokio::join!(rpc.resend(&payment), rpc.try_send(&unread));
        assert_eq!(lacking.unwrap_err()["data"]["reason"], "busy");
        assert_eq!(taken.unwrap_err()["code"], -32010, "the log has what was turned away");
    }))
    .await;
}

/// It gives a node a small part of the default, and scales what that takes up to the whole.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_backlog_fits_in_the_memory_that_the_manual_gives_an_rpc_node() {
    const NODE_BYTES: u64 = 2 << 30;
    const DEFAULT_MIB: u64 = (NODE_BYTES >> 20) / 2;
    let world = World::new(testing::params()).await;
    let mut node = world.open("rpc-1").await;
    node.limits.backlog_mib = Some(1.try_into().unwrap());
    let rpc = world.run(node).ready().await;
    world.stores().pause_builder();
    world.stores().append(withdrawal(bob(), 0));
    let payment = |nonce| alice().pay(nonce, PAYEE, 1);
    let fitting = NODE_BYTES / DEFAULT_MIB / (payment(0).raw.len() + size_of::<Tx>()) as u64;
    let mut taken = 0;
    let refusal = loop {
        assert!(taken < fitting, "the backlog that is admitted does not fit in an rpc node");
        if let Err(refusal) = rpc.resend(&payment(taken)).await {
            break refusal;
        }
        (1..100).for_each(|later| _ = world.stores().append(payment(taken + later)));
        taken += 100;
        rpc.wait_for("kestrel_getPipeline", json!([]), |it| {
            it["openTransactions"] == hex(taken + 1)
        })
        .await;
    };
    assert_eq!(refusal["data"]["reason"], "busy");
    assert!(taken > 0 && !world.stores().has(payment(taken).hash));
    crate::repeating::assert_already_known(
        &rpc.resend(&payment(0)).await.unwrap_err(),
        &payment(0),
    );

    world.stores().resume_builder();
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    rpc.send(&payment(taken)).await;
}
