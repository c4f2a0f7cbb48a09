//! Calls that wait for a transaction to be final: receipts at `/wallet`, and synchronous sends.

use std::{pin::pin, sync::Arc, time::Duration};

use alloy_primitives::B256;
use futures::future::join_all;
use jsonrpsee::{
    core::{ClientError, client::ClientT},
    rpc_params,
    ws_client::WsClientBuilder,
};
use kestrel_protocol::{NodeTag, Reason, log::SignedTx};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use crate::{
    results::reverting,
    world::{PAYEE, Rpc, World, alice, bob, hex, request, withdrawal},
};

const RECEIPT: &str = "eth_getTransactionReceipt";
const SYNC: &str = "eth_sendRawTransactionSync";
/// A call that is not held has been answered by then. These tests' clock leaves out a busy machine.
pub const PROMPT: Duration = Duration::from_secs(3);

pub async fn at_wallet_url(rpc: &Rpc, body: Value) -> Value {
    let request = reqwest::Client::new().post(format!("{}/wallet", rpc.url)).json(&body);
    request.send().await.unwrap().json().await.unwrap()
}

pub async fn held_receipt(rpc: &Rpc, tx: &SignedTx) -> Value {
    let reply = at_wallet_url(rpc, request(0, RECEIPT, json!([tx.hash]))).await;
    reply.get("result").unwrap_or_else(|| panic!("{reply}")).clone()
}

pub async fn assert_waits(call: impl Future<Output: std::fmt::Debug>) {
    timeout(PROMPT, call).await.expect_err("it was not held");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_held_receipt_comes_with_the_block_that_ends_its_transaction() {
    let (world, rpc) = World::start().await;
    let (paid, queued, refused) =
        (alice().pay(0, PAYEE, 1), alice().pay(2, PAYEE, 1), withdrawal(bob(), 0));
    world.stores().deny(refused.hash, Reason::BankFrozen);
    // Another node took them.
    for tx in [&paid, &queued, &refused] {
        world.stores().append(tx.clone());
    }
    let mut first = pin!(join_all([&paid, &refused].map(|tx| held_receipt(&rpc, tx))));
    let mut second = pin!(held_receipt(&rpc, &queued));
    assert_waits(async {
        tokio::select! { _ = &mut first => {}, _ = &mut second => {} }
    })
    .await;

    world.finalize(&rpc).await;
    let receipts = timeout(PROMPT, first).await.unwrap();
    assert_eq!(receipts[0], rpc.call(RECEIPT, json!([paid.hash])).await);
    assert_eq!(receipts[0]["status"], hex(1));
    assert_eq!(receipts[1]["refusalReason"], "bank_frozen");
    assert_waits(&mut second).await;

    rpc.send(&alice().pay(1, PAYEE, 1)).await;
    let block = world.finalize(&rpc).await;
    assert_eq!(timeout(PROMPT, second).await.unwrap()["blockHash"], json!(block.hash()));
    assert_eq!(timeout(PROMPT, held_receipt(&rpc, &paid)).await.unwrap(), receipts[0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_request_that_asks_for_it_and_has_nothing_else_to_do_is_held() {
    let (_world, rpc) = World::start().await;
    let tx = alice().pay(0, PAYEE, 1);
    rpc.send(&tx).await;
    let receipt = request(0, RECEIPT, json!([tx.hash]));
    let beside = |method| at_wallet_url(&rpc, json!([receipt, request(1, method, json!([]))]));
    assert_waits(beside("eth_chainId")).await;

    let prompt = async {
        assert_eq!(rpc.call(RECEIPT, json!([tx.hash])).await, Value::Null);
        assert_eq!(beside("eth_blockNumber").await[0]["result"], Value::Null);
        let many = at_wallet_url(&rpc, json!(vec![&receipt; 129])).await;
        assert_eq!(many.as_array().unwrap().len(), 129);
        let unknown = at_wallet_url(&rpc, request(0, RECEIPT, json!([B256::ZERO]))).await;
        assert_eq!(unknown.get("result"), Some(&Value::Null));
        let bad = at_wallet_url(&rpc, request(0, RECEIPT, json!(["0x12"]))).await;
        assert_eq!(bad["error"]["data"]["field"], "transactionHash");
    };
    timeout(PROMPT, prompt).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_hold_ends_while_the_chain_stalls() {
    let (world, rpc) = World::start().await;
    let (polled, sent) = (alice().pay(0, PAYEE, 1), bob().pay(0, PAYEE, 1));
    rpc.send(&polled).await;
    world.stores().ledger_is_down = true;
    let began = Instant::now();
    let sending = async { (rpc.error(SYNC, json!([sent.raw])).await, began.elapsed()) };
    let (receipt, (error, waited)) = tokio::join!(held_receipt(&rpc, &polled), sending);
    assert_eq!(receipt, Value::Null);
    assert!(began.elapsed() < Duration::from_secs(30), "web3.py would have given up");
    assert_eq!((&error["code"], &error["data"]), (&json!(4), &json!(sent.hash)));
    assert!((PROMPT..Duration::from_secs(10)).contains(&waited), "viem would have given up");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_left_behind_lets_its_callers_go() {
    let (world, rpc) = World::start().await;
    let healthy = world.launch("rpc-2").await.ready().await;
    let tx = alice().pay(0, PAYEE, 1);
    let mut sending = pin!(rpc.error(SYNC, json!([tx.raw, 55_000])));
    assert_waits(&mut sending).await;
    world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-1"));
    world.finalize(&healthy).await;
    assert_eq!(timeout(Duration::from_secs(30), sending).await.unwrap()["code"], 4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_draining_node_answers_every_held_call_before_it_ends() {
    let (world, rpc) = World::start().await;
    let (early, late) = (alice().pay(0, PAYEE, 1), bob().pay(1, PAYEE, 1));
    rpc.send(&early).await;
    let receipt = async { (held_receipt(&rpc, &early).await, Instant::now()) };
    let mut calls =
        pin!(async { tokio::join!(receipt, rpc.error(SYNC, json!([late.raw, 55_000]))) });
    assert_waits(&mut calls).await;

    let (began, mut draining) = (Instant::now(), pin!(rpc.node.health.drain().run()));
    assert_waits(&mut draining).await;
    let block = world.stores().propose();
    world.stores().commit(&block);
    let (((receipt, paid_at), error), ()) = tokio::join!(calls, draining);
    assert_eq!((&receipt["status"], &error["code"]), (&hex(1), &json!(4)));
    assert!(paid_at - began < 2 * PROMPT && began.elapsed() < Duration::from_secs(30));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn held_calls_leave_a_socket_room_for_others() {
    let (world, rpc) = World::start().await;
    let tx = alice().pay(0, PAYEE, 1);
    rpc.send(&tx).await;
    let socket = WsClientBuilder::default().max_concurrent_requests(1_024);
    let socket = socket.build(rpc.url.replace("http", "ws") + "/wallet").await.unwrap();
    let ask = |_| socket.request::<Value, _>(RECEIPT, rpc_params![tx.hash]);
    let mut receipts = pin!(join_all(Vec::from_iter((0..300).map(ask))));
    assert_waits(&mut receipts).await;
    let other = socket.request::<Value, _>("eth_blockNumber", rpc_params![]);
    assert_eq!(timeout(PROMPT, other).await.unwrap().unwrap(), hex(0));
    world.finalize(&rpc).await;
    assert!(receipts.await.iter().any(|it| it.as_ref().unwrap()["status"] == hex(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn synchronous_sends_leave_a_socket_room_for_others() {
    let (world, rpc) = World::start().await;
    let socket = WsClientBuilder::default().max_concurrent_requests(1_024);
    let socket = Arc::new(socket.build(rpc.url.replace("http", "ws")).await.unwrap());
    let mut sends = tokio::task::JoinSet::new();
    for tx in (0..300).map(|nonce| alice().pay(nonce, PAYEE, 1)) {
        let (sender, params) = (socket.clone(), rpc_params![tx.raw, 55_000]);
        sends.spawn(async move { sender.request::<Value, _>(SYNC, params).await });
        // Over the same socket, which must still answer.
        let find = || socket.request::<Value, _>("eth_getTransactionByHash", rpc_params![tx.hash]);
        while timeout(4 * PROMPT, find()).await.unwrap().unwrap().is_null() {}
    }
    world.finalize(&rpc).await;
    let mut receipts = 0;
    for answer in sends.join_all().await {
        match answer {
            Err(ClientError::Call(error)) => assert_eq!(error.code(), 4),
            receipt => receipts += usize::from(receipt.unwrap()["status"] == hex(1)),
        }
    }
    assert!((120..=128).contains(&receipts), "{receipts}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_synchronous_send_gives_only_a_final_receipt_and_otherwise_fails_as_a_send() {
    let (world, rpc) = World::start().await;
    let (paid, reverted, refused) = (alice().pay(0, PAYEE, 1), reverting(1), withdrawal(bob(), 0));
    world.stores().deny(refused.hash, Reason::BankFrozen);
    let (hasty, unsent) = (alice().pay(2, PAYEE, 1), alice().pay(3, PAYEE, 1));
    let calls = [
        json!([paid.raw, 50_000]),
        json!([reverted.raw, "0xc350"]),
        json!([refused.raw, u64::MAX]),
        json!([hasty.raw, 1]),
        json!([unsent.raw, "soon"]),
        json!(["0x00"]),
    ];
    let batch =
        Value::from_iter(calls.into_iter().enumerate().map(|(id, it)| request(id, SYNC, it)));
    let mut replies = pin!(rpc.post(batch.to_string()));
    assert_waits(&mut replies).await;
    let block = world.stores().propose();
    world.stores().prove(&block);
    assert_waits(&mut replies).await;
    world.stores().commit(&block);

    let replies = replies.await;
    for (index, (tx, status)) in [(&paid, 1), (&reverted, 0), (&refused, 0)].into_iter().enumerate()
    {
        assert_eq!(replies[index]["result"]["status"], hex(status), "{}", replies[index]);
        assert_eq!(replies[index]["result"], rpc.call(RECEIPT, json!([tx.hash])).await);
    }
    assert_eq!(replies[2]["result"]["refusalReason"], "bank_frozen");
    assert_eq!(replies[3]["error"]["data"], json!(hasty.hash));
    assert_eq!(replies[4]["error"]["data"]["field"], "timeout");
    assert!(world.stores().has(hasty.hash) && !world.stores().has(unsent.hash));
    assert_eq!(replies[5]["error"]["code"], -32003);

    // A second, equal payment with a reused nonce must not be given the first one's receipt.
    let repeat = rpc.error(SYNC, json!([paid.raw])).await;
    assert!(repeat["message"].as_str().unwrap().starts_with("already known"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_socket_that_is_never_quiet_does_not_hold_up_a_drain() {
    let (_world, rpc) = World::start().await;
    let socket = WsClientBuilder::default().build(rpc.url.replace("http", "ws")).await.unwrap();
    let socket = &socket;
    // Each call lasts until several more have begun.
    let send = async |nonce: u64| {
        tokio::time::sleep(Duration::from_millis(250 * nonce)).await;
        let params = rpc_params![alice().pay(nonce, PAYEE, 1).raw, 2_000];
        socket.request::<Value, _>(SYNC, params).await.unwrap_err()
    };
    let mut traffic = pin!(join_all(Vec::from_iter((0..200).map(send))));
    assert_waits(&mut traffic).await;
    tokio::select! {
        () = rpc.node.health.drain().run() => {}
        _ = traffic => panic!("the drain outlasted its client"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_send_that_a_drain_leaves_unanswered_is_not_run() {
    let (world, rpc) = World::start().await;
    let socket = WsClientBuilder::default().build(rpc.url.replace("http", "ws")).await.unwrap();
    let send_until_closed = async {
        for nonce in 0.. {
            let tx = alice().pay(nonce, PAYEE, 1);
            match socket.request::<Value, _>("eth_sendRawTransaction", rpc_params![&tx.raw]).await {
                Ok(_) => assert!(world.stores().has(tx.hash)),
                Err(ClientError::Call(_)) => {}
                Err(_) => return tx,
            }
        }
        unreachable!()
    };
    let ((), unanswered) = tokio::join!(rpc.node.health.drain().run(), send_until_closed);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!world.stores().has(unanswered.hash));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_receipt_is_never_null_once_another_transaction_has_finally_spent_its_nonce() {
    let (world, rpc) = World::start().await;
    let front = world.front("front-1", 1).await;
    let (winner, loser) = (alice().pay(0, PAYEE, 1), alice().pay(0, PAYEE, 2));
    rpc.send(&winner).await;
    world.finalize(&rpc).await;
    // A node that was behind took it, and this one has yet to read it.
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    world.stores().append(loser.clone());
    assert_eq!(rpc.error(RECEIPT, json!([loser.hash])).await["code"], -32002);
    world.stores().feed_stops_at = None;
    rpc.wait_for_status(&loser, "refusing").await;

    let call = request(0, RECEIPT, json!([loser.hash]));
    let ask_everywhere = async || {
        let plain = join_all([&rpc, &front].map(|node| node.post(call.to_string())));
        let patient = join_all([&rpc, &front].map(|node| at_wallet_url(node, call.clone())));
        <[_; 2]>::from(tokio::join!(plain, patient)).concat()
    };
    for reply in ask_everywhere().await {
        assert_eq!(reply["error"]["code"], -32005, "{reply}");
        assert_eq!(reply["error"]["data"]["reason"], "nonce_used");
    }
    let mut replies = pin!(ask_everywhere());
    assert_waits(&mut replies).await;
    world.finalize(&rpc).await;
    for reply in replies.await {
        assert_eq!(reply["result"]["refusalReason"], "nonce_used", "{reply}");
    }
}

/// viem may use a `null` after it has seen a later head, so one that was true is not enough.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn viem_gets_no_null_receipt_while_a_rival_for_the_nonce_may_commit() {
    let (world, rpc) = World::start().await;
    let front = world.front("front-1", 1).await;
    let (winner, loser) = (alice().pay(0, PAYEE, 1), alice().pay(0, PAYEE, 2));
    [&winner, &loser].into_iter().for_each(|tx| _ = world.stores().append(tx.clone()));
    let block = world.stores().propose();
    rpc.wait_for_status(&winner, "proposed").await;
    rpc.wait_for_status(&loser, "refusing").await;

    let ask = async |start: &str, tx: &kestrel_protocol::log::SignedTx| {
        let body = format!(r#"{start},"method":"{RECEIPT}","params":["{}"]}}"#, tx.hash);
        join_all([&rpc, &front].map(|node| node.post(body.clone()))).await
    };
    let (viem, other) = (r#"{"jsonrpc":"2.0","id":0"#, r#"{"id":0,"jsonrpc":"2.0""#);
    for reply in [ask(viem, &winner).await, ask(other, &loser).await].concat() {
        assert_eq!(reply.get("result"), Some(&Value::Null), "{reply}");
    }
    // jsonrpsee writes a call as viem does.
    let socket = WsClientBuilder::default().build(rpc.url.replace("http", "ws")).await.unwrap();
    let receipt = socket.request::<Value, _>(RECEIPT, rpc_params![loser.hash]).await;
    assert_eq!(receipt.unwrap(), Value::Null);
    for reply in ask(viem, &loser).await {
        assert_eq!(reply["error"]["code"], -32005, "{reply}");
        assert_eq!(reply["error"]["data"]["reason"], "has_rival");
    }
    let mut replies = pin!(ask(viem, &loser));
    assert_waits(&mut replies).await;
    world.stores().commit(&block);
    for reply in replies.await {
        assert_eq!(reply["result"]["refusalReason"], "nonce_used", "{reply}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_draining_node_serves_a_socket_for_as_long_as_it_holds_one_of_its_calls() {
    let (_world, rpc) = World::start().await;
    let socket = WsClientBuilder::default().build(rpc.url.replace("http", "ws")).await.unwrap();
    let params = rpc_params![alice().pay(0, PAYEE, 1).raw, 55_000];
    let mut held = pin!(socket.request::<Value, _>(SYNC, params));
    assert_waits(&mut held).await;
    let calling = async {
        // It holds no new call after 5 s, and answers the held one after 10 s.
        tokio::time::sleep(Duration::from_millis(500)).await;
        for pause_ms in [5_100, 0, 0, 0] {
            socket.request::<Value, _>("eth_chainId", rpc_params![]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        }
    };
    let ((), (), held) = tokio::join!(rpc.node.health.drain().run(), calling, held);
    assert!(matches!(held, Err(jsonrpsee::core::client::Error::Call(it)) if it.code() == 4));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_does_not_close_a_connection_just_as_its_next_poll_is_due() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let (_world, rpc) = World::start().await;
    let address = rpc.url.trim_start_matches("http://").trim_end_matches('/');
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let body = request(0, "eth_chainId", json!([])).to_string();
    let head = "POST / HTTP/1.1\r\nhost: rpc\r\ncontent-type: application/json";
    let poll = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let polling = async {
        stream.write_all(poll.as_bytes()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(5_300)).await;
        stream.write_all(poll.as_bytes()).await.unwrap();
    };
    let draining = async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        rpc.node.health.drain().run().await;
    };
    tokio::join!(polling, draining);
    let mut replies = String::new();
    stream.read_to_string(&mut replies).await.ok();
    assert_eq!(replies.matches("200 OK").count(), 2, "{replies}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_synchronous_send_that_is_held_through_a_loss_in_the_log_is_in_doubt() {
    for is_at_a_front in [true, false] {
        let (world, rpc) = World::start().await;
        let front = world.front("front-1", 1).await;
        let url = if is_at_a_front { &front.url } else { &rpc.url }.replace("http", "ws");
        let socket = WsClientBuilder::default().build(url).await.unwrap();
        let lost = alice().pay(0, PAYEE, 1);
        let mut held = pin!(socket.request::<Value, _>(SYNC, rpc_params![&lost.raw, 30_000]));
        assert_waits(&mut held).await;
        rpc.wait_for_status(&lost, "accepted").await;
        if is_at_a_front {
            // As when a second rpc node tells it.
            front.node.data.note_recovery(1);
        } else {
            world.stores().log_is_lost = true;
        }
        let Err(ClientError::Call(error)) = held.await else { panic!("it has no error") };
        assert!(error.message().starts_with("in doubt"), "{error}");
        assert_eq!(error.data().unwrap().get(), json!(lost.hash).to_string());
    }
}
