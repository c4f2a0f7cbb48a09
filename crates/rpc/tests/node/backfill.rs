//! A node that lacks old blocks: what it says meanwhile, and whom it believes.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use kestrel_net::{CallError, Caller};
use kestrel_protocol::{
    gateway,
    result::{Ending, Executed},
};
use kestrel_view::{FetchBlock, Page};
use serde_json::json;

use crate::{
    restarting::{answers, some_history},
    world::{PAYEE, TIMEOUT, World, alice, bob, until},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn missing_history_is_an_error_until_it_is_fetched_from_a_peer() {
    let (world, rpc) = World::start().await;
    let txs = some_history(&world, &rpc).await;
    let before = answers(&rpc, &txs).await.unwrap();
    world.lose_history(rpc).await;

    // The start of the log is out of reach, so the node cannot replay it.
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    for method in
        ["kestrel_getTransactionStatus", "eth_getTransactionReceipt", "debug_traceTransaction"]
    {
        assert_eq!(rpc.error(method, json!([txs[0].hash])).await["code"], -32002);
        assert_eq!(rpc.error(method, json!([bob().pay(7, PAYEE, 1).hash])).await["code"], -32002);
    }
    let id = gateway::withdrawal_id(7447, bob().address, B256::ZERO);
    assert_eq!(rpc.error("kestrel_getWithdrawalStatus", json!([id])).await["code"], -32002);
    // Any of these may be in a missing block: the first two are, and the third only shares a nonce.
    for tx in [&txs[0], &txs[1], &alice().pay(0, PAYEE, 2)] {
        assert_eq!(rpc.try_send(tx).await.unwrap_err()["code"], -32010);
    }
    rpc.send(&bob().pay(0, PAYEE, 1)).await;
    // A later copy is refused, which must not pass for its outcome.
    world.stores().append(txs[0].clone());
    world.finalize(&rpc).await;
    for method in ["kestrel_getTransactionStatus", "eth_getTransactionReceipt"] {
        assert_eq!(rpc.error(method, json!([txs[0].hash])).await["code"], -32002);
    }
    assert_eq!(rpc.error("eth_getBlockByNumber", json!(["0x1", false])).await["code"], -32002);
    assert_eq!(rpc.status(&txs[2]).await["status"], "accepted");
    // A node does not start from a checkpoint that is past its history.
    until(async || world.block_file("rpc-1", 3).exists()).await;
    rpc.stop().await;

    world.stores().hides_start = false;
    let _peer = world.launch("rpc-2").await.ready().await;
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    until(async || answers(&rpc, &txs).await.is_ok()).await;
    assert_eq!(answers(&rpc, &txs).await.unwrap(), before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_that_no_peer_has_is_derived_again_from_the_log() {
    let (world, rpc) = World::start().await;
    let txs = some_history(&world, &rpc).await;
    let before = answers(&rpc, &txs).await.unwrap();
    world.lose_history(rpc).await;

    let rpc = world.launch("rpc-1").await.ready().await;
    until(async || answers(&rpc, &txs).await.is_ok()).await;
    assert_eq!(answers(&rpc, &txs).await.unwrap(), before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recent_blocks_are_fetched_before_old_ones() {
    let (world, rpc) = World::start().await;
    while world.finalize(&rpc).await.header.number < 70 {}
    let txs = some_history(&world, &rpc).await;
    let source = world.launch("rpc-2").await.ready().await;
    let peer = world.open("rpc-3").await;
    let net = peer.net.clone();
    world.lose_history(rpc).await;
    let mut pages = BTreeMap::new();
    for number in 64..=72 {
        let fetch = FetchBlock { number, first: 0 };
        until(async || net.peer("rpc-2").call(&fetch, TIMEOUT).await.is_ok()).await;
        pages.insert(number, net.peer("rpc-2").call(&fetch, TIMEOUT).await.unwrap().result);
    }
    source.stop().await;

    // The only peer has nothing older, and the start of the log is out of reach.
    peer.net.handle(move |_: Caller, FetchBlock { number, .. }| {
        let page = pages.get(&number).map(|result| Page { result: result.clone(), is_last: true });
        std::future::ready(page.ok_or(CallError::Unavailable("no such block".into())))
    });
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    rpc.wait_for_status(&txs[0], "finalized").await;
    assert_eq!(rpc.error("eth_getBlockByNumber", json!(["0x1", false])).await["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_block_that_a_client_asks_for_is_fetched_ahead_of_the_others() {
    let (world, rpc) = World::start().await;
    while world.finalize(&rpc).await.header.number < 5 {}
    let txs = some_history(&world, &rpc).await;
    let peer = world.launch("rpc-2").await.ready().await;
    while world.finalize(&rpc).await.header.number < 12 {}
    world.lose_history(rpc).await;
    let (source, mut pages) = (world.open("rpc-3").await.net.peer("rpc-2"), BTreeMap::new());
    for number in 3..=12 {
        let fetch = FetchBlock { number, first: 0 };
        until(async || source.call(&fetch, TIMEOUT).await.is_ok()).await;
        pages.insert(number, source.call(&fetch, TIMEOUT).await.unwrap().result);
    }

    // The first blocks take as long to arrive as those of a long chain would.
    peer.node.net.handle(move |_: Caller, FetchBlock { number, .. }| {
        let page = pages.get(&number).map(|result| Page { result: result.clone(), is_last: true });
        std::future::ready(page.ok_or(CallError::Unavailable("no such block".into())))
    });
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    rpc.wait_for_status(&txs[0], "finalized").await;
    rpc.wait_for("eth_getBlockByNumber", json!(["0x4", false]), |it| it["number"] == "0x4").await;
    assert_eq!(rpc.error("eth_getBlockByNumber", json!(["0x1", false])).await["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_peer_that_forges_a_block_is_named_and_another_is_asked() {
    let (world, rpc) = World::start().await;
    let txs = some_history(&world, &rpc).await;
    let before = answers(&rpc, &txs).await.unwrap();
    let forger = world.open("rpc-3").await;
    let fetch = FetchBlock { number: 1, first: 0 };
    let peer = forger.net.peer("rpc-1");
    until(async || peer.call(&fetch, TIMEOUT).await.is_ok()).await;
    let mut forged = peer.call(&fetch, TIMEOUT).await.unwrap().result;
    let Ending::DatedInclusion(Executed { success, .. }, _) = &mut forged.outcomes[0].ending else {
        panic!("the payment comes first")
    };
    *success = false;
    forger.net.handle(move |_: Caller, _: FetchBlock| {
        std::future::ready(Ok(Page { result: forged.clone(), is_last: true }))
    });
    world.lose_history(rpc).await;

    // With the start of the log out of reach, only a peer can fill the gap.
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    until(async || rpc.node.net.accused().contains_key("rpc-3")).await;
    assert!(rpc.node.net.accused()["rpc-3"].contains("block 1: its receipts"));
    assert_eq!(rpc.error("eth_getTransactionReceipt", json!([txs[0].hash])).await["code"], -32002);
    world.stores().append(bob().pay(0, PAYEE, 1));
    world.finalize(&rpc).await;
    rpc.wait_for("kestrel_getPipeline", json!([]), |it| it["openTransactions"] == "0x1").await;
    rpc.stop().await;

    world.stores().hides_start = false;
    let _honest = world.launch("rpc-2").await.ready().await;
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    until(async || answers(&rpc, &txs).await.is_ok()).await;
    assert_eq!(answers(&rpc, &txs).await.unwrap(), before);
    assert!(!rpc.node.net.accused().contains_key("rpc-2"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_stopped_while_it_fills_its_history_keeps_its_checkpoint() {
    let (world, rpc) = World::start().await;
    some_history(&world, &rpc).await;
    world.lose_history(rpc).await;
    let (rpc, newest) = (world.launch("rpc-1").await.ready().await, world.block_file("rpc-1", 2));
    until(async || newest.exists()).await;
    rpc.stop().await;
    std::fs::remove_file(newest).unwrap();

    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    assert_eq!(rpc.call("eth_blockNumber", json!([])).await, "0x2");
}
