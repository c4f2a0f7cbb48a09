//! A new node uses another's index until it has the old blocks itself.

use std::{
    future::{pending, ready},
    time::Duration,
};

use kestrel_chain::testing;
use kestrel_net::{CallError, Caller};
use kestrel_protocol::log::SignedTx;
use kestrel_view::{FetchBlock, ListParts, Page};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    archived,
    restarting::some_history,
    world::{PAYEE, Rpc, World, alice, bob, until},
};

const LOOKUPS: [&str; 3] =
    ["eth_getTransactionReceipt", "eth_getTransactionByHash", "kestrel_getTransactionStatus"];

async fn launch(world: &World, name: &str, archive: Option<&TempDir>) -> Rpc {
    match archive {
        Some(archive) => archived::launch(world, name, archive.path()).await,
        None => world.launch(name).await.ready().await,
    }
}

/// A chain of 24 blocks, the peer that has them, and three transactions that ended in them. The old
/// blocks will take as long to reach `rpc-1` as those of a long chain would.
async fn long_chain(archive: Option<&TempDir>) -> (World, Rpc, [SignedTx; 3]) {
    let world = World::new(testing::params()).await;
    let rpc = world.launch("rpc-1").await.ready().await;
    let txs = some_history(&world, &rpc).await;
    let peer = launch(&world, "rpc-2", archive).await;
    while world.finalize(&rpc).await.header.number < 22 {}
    world.lose_history(rpc).await;
    // Its turn to upload comes only some blocks later.
    while world.finalize(&peer).await.header.number < 30 {}
    peer.node.net.handle(|_: Caller, _: FetchBlock| pending::<Result<Page, CallError>>());
    world.stores().hides_start = true;
    (world, peer, txs)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_node_says_that_a_hash_is_unknown_before_it_has_checked_every_block() {
    assert_tells_unknown_from_old(Some(&TempDir::new().unwrap())).await;
}

async fn assert_tells_unknown_from_old(archive: Option<&TempDir>) {
    let (world, _peer, txs) = long_chain(archive).await;
    let rpc = launch(&world, "rpc-1", archive).await;
    for method in LOOKUPS {
        rpc.wait_for(method, json!([bob().pay(7, PAYEE, 1).hash]), Value::is_null).await;
        for tx in &txs {
            assert_eq!(rpc.error(method, json!([tx.hash])).await["code"], -32002, "{method}");
        }
    }
    let error = rpc.try_send(&alice().pay(0, PAYEE, 9)).await.unwrap_err();
    assert_eq!(error["data"]["reason"], "nonce_too_low");
    assert_eq!(rpc.try_send(&txs[0]).await.unwrap_err()["code"], -32010);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_node_tells_the_loser_of_a_race_from_a_later_copy_in_the_same_block() {
    let (world, rpc) = World::start().await;
    let [paid, ..] = some_history(&world, &rpc).await;
    let peer = world.launch("rpc-2").await.ready().await;
    let loser = alice().pay(0, PAYEE, 77);
    [&paid, &loser].into_iter().for_each(|tx| _ = world.stores().append(tx.clone()));
    let number = world.finalize(&rpc).await.header.number;
    while world.finalize(&rpc).await.header.number < 22 {}
    world.lose_history(rpc).await;
    while world.finalize(&peer).await.header.number < 30 {}
    let (source, fetch) = (world.open("rpc-3").await.net, FetchBlock { number, first: 0 });
    let block = source.peer("rpc-2").call(&fetch, Duration::from_secs(60)).await.unwrap().result;
    peer.node.net.handle(move |_: Caller, asked: FetchBlock| {
        let page = (asked.number == number).then(|| Page { result: block.clone(), is_last: true });
        ready(page.ok_or(CallError::Unavailable("no such block".into())))
    });
    world.stores().hides_start = true;

    let rpc = world.launch("rpc-1").await.ready().await;
    let status = "kestrel_getTransactionStatus";
    rpc.wait_for(status, json!([loser.hash]), |it| it["reason"] == "nonce_used").await;
    assert_eq!(rpc.error(status, json!([paid.hash])).await["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_peer_whose_index_leaves_out_payments_is_named_and_causes_no_false_null() {
    assert_false_index_is_refused(Some(&TempDir::new().unwrap())).await;
}

async fn assert_false_index_is_refused(archive: Option<&TempDir>) {
    let (world, peer, txs) = long_chain(archive).await;
    let (source, limit) = (world.open("rpc-3").await.net, Duration::from_secs(60));
    let list = async || source.peer("rpc-2").call(&ListParts {}, limit).await.unwrap_or_default();
    until(async || list().await.len() > 2).await;
    let mut stretched = list().await.remove(2);
    stretched.blocks.start = 0;
    // A part's folder is named for its blocks.
    let chain = archive.map(|it| it.path().join(format!("{:x}", peer.node.genesis.hash)));
    let index = chain.unwrap_or(world.data_dir("rpc-2")).join("history/index");
    for name in index.read_dir().unwrap().map(|it| it.unwrap().file_name().into_string().unwrap()) {
        if let Some(rest) = name.strip_prefix("000000000016") {
            std::os::unix::fs::symlink(&name, index.join(format!("000000000000{rest}"))).unwrap();
        }
    }
    peer.node.net.handle(move |_: Caller, ListParts {}| ready(Ok(vec![stretched.clone()])));

    let rpc = launch(&world, "rpc-1", archive).await;
    until(async || rpc.node.net.accused().contains_key("rpc-2")).await;
    for method in LOOKUPS {
        assert_eq!(rpc.error(method, json!([txs[0].hash])).await["code"], -32002, "{method}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_no_archive_a_new_node_says_that_a_hash_is_unknown() {
    assert_tells_unknown_from_old(None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copied_index_that_leaves_out_payments_causes_no_false_null() {
    assert_false_index_is_refused(None).await;
}

/// A peer lends only whole parts of its index, and here has none until after the new node has started.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_no_archive_a_new_node_says_that_a_hash_is_unknown_once_its_peer_has_a_part() {
    let (world, rpc) = World::start().await;
    let [paid, ..] = some_history(&world, &rpc).await;
    let unknown = json!([bob().pay(7, PAYEE, 1).hash]);
    let peer = world.launch("rpc-2").await.ready().await;
    peer.wait_for("eth_getTransactionReceipt", unknown.clone(), Value::is_null).await;
    world.lose_history(rpc).await;

    // The old blocks take as long to arrive as those of a long chain would.
    peer.node.net.handle(|_: Caller, _: FetchBlock| pending::<Result<Page, CallError>>());
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    while world.finalize(&rpc).await.header.number < 7 {}
    rpc.wait_for("eth_getTransactionReceipt", unknown, Value::is_null).await;
    assert_eq!(rpc.error("eth_getTransactionReceipt", json!([paid.hash])).await["code"], -32002);
}
