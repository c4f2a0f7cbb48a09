//! A front answers as an rpc node does, and for as long as it reaches any.

pub mod failing;
mod pushing;
mod trailing;

use std::pin::pin;

use futures::future::join_all;
use kestrel_protocol::{Position, Reason};
use serde_json::{Value, json};

use crate::{
    backing_off::{self, bulky},
    filtering::{blocks_of_logs, commit_log, reach},
    holding::{assert_waits, held_receipt},
    large_blocks::many_logs,
    world::{PAYEE, Rpc, World, alice, bob, hex, request, until, withdrawal},
};

/// Two rpc nodes, and a front before them.
async fn start() -> (World, [Rpc; 2], Rpc) {
    let (world, first) = World::start().await;
    let second = world.launch("rpc-2").await.ready().await;
    let front = world.front("front-1", 2).await;
    (world, [first, second], front)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_and_their_errors_are_the_same_as_at_an_rpc_node() {
    let (world, [rpc, _other], front) = start().await;
    let (paid, noisy) = (alice().pay_token(0, PAYEE, 1), many_logs(bob(), 0));
    join_all([&paid, &noisy].map(|tx| front.send(tx))).await;
    // A heavy transaction waits for a later block. Its receipt comes in many pieces.
    while front.status(&noisy).await["status"] != "finalized" {
        world.finalize(&front).await;
    }
    for (method, params) in [
        ("eth_chainId", json!([])),
        ("eth_syncing", Value::Null),
        ("eth_getBalance", json!([alice().address, "pending"])),
        ("eth_getBalance", json!(["nobody"])),
        ("eth_getBlockByNumber", json!(["latest", true])),
        ("eth_getTransactionReceipt", json!([paid.hash])),
        ("eth_getTransactionReceipt", json!([noisy.hash])),
        ("eth_estimateGas", json!([{ "from": alice().address, "to": PAYEE }])),
        ("eth_call", json!([{ "data": "0x60015ffd" }])),
        ("eth_call", json!([{ "data": "0x620400005ffd" }])),
        ("kestrel_getTransactionStatus", json!([paid.hash])),
        ("eth_subscribe", json!(["newHeads"])),
        ("eth_mining", json!([])),
    ] {
        let [expected, found] = [&rpc, &front].map(|node| node.try_call(method, params.clone()));
        assert!(expected.await == found.await, "{method}({params})");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resends_and_rejections_are_the_same_as_at_an_rpc_node() {
    let (world, [rpc, other], front) = start().await;
    let (paid, refused) = (alice().pay(0, PAYEE, 1), withdrawal(bob(), 0));
    world.stores().deny(refused.hash, Reason::BankFrozen);
    join_all([&paid, &refused].map(|tx| front.send(tx))).await;
    join_all([&rpc, &other].map(|node| node.wait_for_status(&refused, "refusing"))).await;
    // A node that has yet to read a transaction appends its resend, and learns of the copy from the log.
    join_all([&rpc, &other].map(|node| node.wait_for_status(&paid, "accepted"))).await;
    let resends = [paid, refused, alice().pay(0, PAYEE, 2), alice().pay(1, PAYEE, u128::MAX)];
    for codes in [[-32010, -32010, -32003, -32003], [-32010, -32003, -32003, -32003]] {
        for (tx, code) in resends.iter().zip(codes) {
            let error = front.resend(tx).await.unwrap_err();
            assert_eq!(
                (&error, &error["code"]),
                (&rpc.resend(tx).await.unwrap_err(), &json!(code))
            );
        }
        world.finalize(&front).await;
    }
    assert_eq!(resends.map(|tx| world.stores().copies(tx.hash)), [1, 1, 0, 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_senders_allowance_is_the_same_through_any_number_of_fronts() {
    let (world, _rpc) = backing_off::start().await;
    let fronts = [world.front("front-1", 1).await, world.front("front-2", 1).await];
    // The rpc node reads none of them, so only what it counts for the fronts can stop the twelfth.
    world.stores().feed_stops_at = Some(Position(0));
    let txs = Vec::from_iter((1..=18).map(|nonce| bulky(nonce, 0)));
    join_all(txs.iter().zip(fronts.iter().cycle()).map(|(tx, front)| front.try_send(tx))).await;
    assert_eq!(txs.iter().filter(|tx| world.stores().has(tx.hash)).count(), 11);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_held_receipt_and_subscriptions_come_with_their_block() {
    let (world, _nodes, front) = start().await;
    let paid = alice().pay(0, PAYEE, 1);
    let mut heads = front.subscribe("eth", json!(["newHeads"])).await;
    let wanted = json!(["transactionStatus", { "hashes": [paid.hash], "statuses": ["finalized"] }]);
    let mut statuses = front.subscribe("kestrel", wanted).await;
    front.send(&paid).await;
    let mut receipt = pin!(held_receipt(&front, &paid));
    assert_waits(&mut receipt).await;
    let block = world.finalize(&front).await;
    assert_eq!(receipt.await["blockHash"], json!(block.hash()));
    assert_eq!(heads.next().await["hash"], json!(block.hash()));
    assert_eq!(statuses.next().await["blockHash"], json!(block.hash()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_subscription_gets_far_more_than_an_rpc_node_sends_ahead() {
    let (world, _nodes, front) = start().await;
    let mut logs = front.subscribe("eth", json!(["logs", {}])).await;
    for first in [0, 500, 1_000] {
        let txs =
            Vec::from_iter((first..first + 500).map(|nonce| alice().pay_token(nonce, PAYEE, 1)));
        txs.iter().for_each(|tx| _ = world.stores().append(tx.clone()));
        world.finalize(&front).await;
        for tx in txs {
            assert_eq!(logs.next().await["transactionHash"], json!(tx.hash));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_that_share_a_question_or_a_check_never_miss_a_block_that_came_before_them() {
    let (world, _nodes, front) = start().await;
    let (http, url) = (reqwest::Client::new(), format!("{}/wallet", front.url));
    // A starved machine can fail a check, and only the mark then promises nothing.
    let read = async |method, params: Value| loop {
        let reply = http.post(&url).json(&request(0, method, params.clone())).send().await.unwrap();
        let is_stale = reply.headers().contains_key("kestrel-stale");
        match reply.json::<Value>().await.unwrap()["result"].take() {
            result if is_stale || result.is_null() => {}
            result => return result,
        }
    };
    let others = async {
        loop {
            join_all((0..8).map(|_| read("eth_blockNumber", json!([])))).await;
        }
    };
    let reading = async {
        for number in 1..=20 {
            world.stores().append(alice().pay(number - 1, PAYEE, 1));
            let block = world.stores().propose();
            world.stores().commit(&block);
            let (head, header, balance) = tokio::join!(
                read("eth_blockNumber", json!([])),
                read("eth_getBlockByNumber", json!(["latest", false])),
                read("eth_getBalance", json!([PAYEE, "latest"])),
            );
            assert_eq!([&head, &header["number"], &balance], [&hex(number); 3]);
        }
    };
    tokio::select! { () = reading => {}, () = others => unreachable!() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_head_is_compressed_and_never_taken_for_the_one_before() {
    let (world, _nodes, front) = start().await;
    for first in [0, 100] {
        (first..first + 100)
            .for_each(|nonce| _ = world.stores().append(alice().pay(nonce, PAYEE, 1)));
        let block = world.finalize(&front).await;
        let head = || front.call("eth_getBlockByNumber", json!(["latest", false]));
        for head in join_all((0..8).map(|_| head())).await {
            assert_eq!(head["transactions"][99], json!(block.txs[99].hash));
        }
    }
    let asking = reqwest::Client::new().post(&front.url).header("accept-encoding", "gzip");
    let reply = asking.json(&request(0, "eth_getBlockByNumber", json!(["latest"]))).send().await;
    assert_eq!(reply.unwrap().headers()["content-encoding"], "gzip");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_gives_each_log_once_whichever_front_polls_it() {
    let (world, nodes, first) = start().await;
    let second = world.front("front-2", 2).await;
    let filters = join_all(nodes.iter().map(|rpc| rpc.call("eth_newFilter", json!([{}])))).await;
    for (number, front) in (1..).zip([&first, &second, &first]) {
        commit_log(&world, number);
        reach(front, number).await;
        for filter in &filters {
            assert_eq!(blocks_of_logs(front, filter).await, [hex(number)]);
            assert!(blocks_of_logs(front, filter).await.is_empty());
        }
    }
    assert_eq!(second.call("eth_uninstallFilter", json!([filters[1]])).await, true);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_finds_the_one_rpc_node_that_keeps_the_index() {
    let (world, _plain) = World::start().await;
    let mut indexing = world.open("rpc-2").await;
    indexing.keeps_wallet_index = true;
    let _indexing = world.run(indexing).ready().await;
    let (mut front, paid) = (world.front("front-1", 2).await, alice().pay(0, PAYEE, 1));
    front.send(&paid).await;
    world.finalize(&front).await;
    // Connections take turns at the rpc nodes.
    for client in 1..=4 {
        front = front.used_by(client);
        let has_it = |page: &Value| page["transactions"][0]["hash"] == json!(paid.hash);
        front
            .wait_for(
                "kestrel_getTransactionsBySender",
                json!([{ "sender": alice().address }]),
                has_it,
            )
            .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_connection_gets_the_pages_figures_from_the_same_rpc_node() {
    let (_world, _nodes, front) = start().await;
    let ask = async |_| {
        let asking = reqwest::Client::new().post(&front.url);
        let reply = asking.json(&request(0, "kestrel_getOverview", json!([]))).send().await;
        reply.unwrap().json::<Value>().await.unwrap()["result"]["node"].take()
    };
    // On a busy machine the front may leave either node for a moment.
    let uses_both = || front.detail("asks") == json!(["rpc-1", "rpc-2"]);
    until(async || uses_both() && join_all((0..8).map(ask)).await == ["rpc-1"; 8] && uses_both())
        .await;
}
