//! A node that is far from the log.

use std::{pin::pin, time::Duration};

use kestrel_chain::testing::Wallet;
use kestrel_net::Caller;
use kestrel_protocol::{
    NodeTag,
    log::{Append, GetLogEnd, SettleLog},
};
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};

use crate::{
    holding::assert_waits,
    sending::rejection,
    world::{PAYEE, World, alice, bob, is_in_doubt, request, until},
};

/// Three round trips of just over a second: to a follower, on to the leader, and to its quorum.
const ANSWER_TIME: Duration = Duration::from_millis(3_300);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_pending_nonce_can_be_read_however_far_away_the_log_is() {
    let (world, rpc) = World::start().await;
    let end = world.stores().end();
    world.log.net.handle(move |_: Caller, GetLogEnd| async move {
        tokio::time::sleep(ANSWER_TIME).await;
        Ok(end)
    });
    for _ in 0..3 {
        let params = json!([alice().address, "pending"]);
        if rpc.try_call("eth_getTransactionCount", params).await.is_ok() {
            return;
        }
    }
    panic!("a log that answers was called unreachable");
}

/// A send has time for two calls to this log, and its node has yet to hear of the last barrier.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_send_to_a_far_log_is_settled_by_resending_it() {
    let (world, rpc) = World::start().await;
    rejection(&rpc, &Wallet::new(99).pay(0, PAYEE, 1)).await;
    let (arrived, mut calls) = mpsc::unbounded_channel();
    world.log.net.handle(move |caller: Caller, call: Append| {
        let (answer, answered) = oneshot::channel();
        arrived.send(((NodeTag::of(&caller.name), call), answer)).unwrap();
        async move {
            let reply = answered.await.unwrap();
            tokio::time::sleep(ANSWER_TIME).await;
            Ok(reply)
        }
    });
    let log = async {
        while let Some((call, answer)) = calls.recv().await {
            answer.send(world.stores().take(call)).ok();
        }
    };
    let txs = [alice(), bob()].map(|wallet| wallet.pay(0, PAYEE, 1));
    let sends = [0, 1].map(|id| request(id, "eth_sendRawTransaction", json!([txs[id].raw])));
    let is_settled = async || {
        let answers = rpc.post(json!(sends).to_string()).await;
        [&answers[0], &answers[1]]
            .iter()
            .all(|it| it["result"].is_string() || it.to_string().contains("already known"))
    };
    tokio::select! {
        () = log => unreachable!(),
        () = until(is_settled) => assert!(txs.iter().all(|tx| world.stores().has(tx.hash))),
    }
}

/// viem gives up on a call after 10 s, and a send with no answer promises nothing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rejection_does_not_wait_for_the_log_until_its_wallet_has_given_up() {
    let (world, rpc) = World::start().await;
    let end = world.stores().end();
    world.stores().is_unsettled = true;
    let settled = tokio::sync::watch::Sender::new(false);
    let waiting = settled.clone();
    world.log.net.handle(move |_: Caller, SettleLog| {
        let mut settled = waiting.subscribe();
        async move { Ok(settled.wait_for(|it| *it).await.map(|_| end).unwrap()) }
    });
    let unfunded = Wallet::new(99).pay(0, PAYEE, 1);
    let (answer, ()) = tokio::join!(rpc.try_send(&unfunded), async {
        tokio::time::sleep(Duration::from_secs(12)).await;
        settled.send_replace(true);
    });
    assert_eq!(answer.unwrap_err()["code"], -32010, "the rejection waited for the log");
    assert_eq!(rpc.resend(&unfunded).await.unwrap_err()["data"]["reason"], "insufficient_funds");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rejection_does_not_outlast_its_wallet_when_a_plain_read_of_the_log_is_slow_too() {
    let (world, rpc) = World::start().await;
    let end = world.stores().end();
    world.stores().is_unsettled = true;
    world.log.net.handle(move |_: Caller, SettleLog| std::future::pending());
    world.log.net.handle(move |_: Caller, _: GetLogEnd| async move {
        tokio::time::sleep(Duration::from_secs(4)).await;
        Ok(end)
    });
    let unfunded = Wallet::new(99).pay(0, PAYEE, 1);
    let answer = tokio::time::timeout(Duration::from_secs(10), rpc.try_send(&unfunded)).await;
    assert!(is_in_doubt(&answer.expect("the wallet gave up first")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_slow_append_does_not_ask_the_log_to_hold_back_rejections() {
    let (world, rpc) = World::start().await;
    let (arrived, mut calls) = mpsc::unbounded_channel();
    world.log.net.handle(move |_: Caller, call: Append| {
        let (answer, answered) = oneshot::channel();
        arrived.send((call, answer)).unwrap();
        async move { Ok(answered.await.unwrap()) }
    });
    let mut longest_ms = 0;
    let log = async {
        let answers_from = tokio::time::Instant::now() + Duration::from_millis(900);
        while let Some((call, answer)) = calls.recv().await {
            longest_ms = call.round_trip_ms.max(longest_ms);
            if world.stores().append_calls > 0 {
                tokio::time::sleep_until(answers_from).await;
            }
            answer.send(world.stores().take((NodeTag::of("rpc-1"), call))).ok();
        }
    };
    let sends = async {
        for nonce in 0..3 {
            rpc.send(&alice().pay(nonce, PAYEE, 1)).await;
        }
    };
    tokio::select! {
        () = log => unreachable!(),
        () = sends => {}
    }
    assert!(longest_ms <= 30, "the node reported {longest_ms} ms");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_held_receipt_checks_the_head_while_it_waits_and_not_again_at_its_end() {
    let (world, rpc) = World::start().await;
    let tx = alice().pay(0, PAYEE, 1);
    rpc.send(&tx).await;
    let body = request(0, "eth_getTransactionReceipt", json!([tx.hash]));
    let mut held =
        pin!(reqwest::Client::new().post(format!("{}/wallet", rpc.url)).json(&body).send());
    assert_waits(&mut held).await;
    // No check can pass from now on.
    world.stores().unfed_commits = 1;
    let (reply, _) = tokio::join!(held, world.finalize(&rpc));
    let reply = reply.unwrap();
    assert!(!reply.headers().contains_key("kestrel-stale"));
    assert_eq!(reply.json::<Value>().await.unwrap()["result"]["status"], "0x1");
}
