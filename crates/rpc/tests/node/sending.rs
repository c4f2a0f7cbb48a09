//! Admission: what each answer to a send promises.

use futures::future::join_all;
use kestrel_chain::testing::{self, BALANCE, Wallet};
use kestrel_protocol::{Reason, log::SignedTx};
use serde_json::{Value, json};

use crate::{
    repeating::assert_already_known,
    world::{PAYEE, Rpc, World, alice, bob, hex, is_shed, request, until, withdrawal},
};

pub async fn rejection(rpc: &Rpc, tx: &SignedTx) -> Value {
    rpc.try_send(tx).await.unwrap_err()["data"]["reason"].clone()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resend_is_already_known_at_every_stage_and_only_a_finalized_nonce_is_too_low() {
    let (world, rpc) = World::start().await;
    let (payment, rival) = (alice().pay(0, PAYEE, 1), alice().pay(0, PAYEE, 2));
    rpc.send(&payment).await;
    assert_eq!(rpc.pending_nonce(alice()).await, hex(1));
    assert_already_known(&rpc.resend(&payment).await.unwrap_err(), &payment);
    let block = world.stores().propose();
    rpc.wait_for_status(&payment, "proposed").await;
    let error = rpc.try_send(&rival).await.unwrap_err();
    let message = error["message"].as_str().unwrap();
    assert!(message.starts_with("replacement transaction underpriced"), "{error}");
    assert_eq!(
        (&error["code"], &error["data"]["reason"]),
        (&json!(-32003), &json!("nonce_pending"))
    );

    world.stores().commit(&block);
    rpc.wait_until_none_is_open().await;
    assert_already_known(&rpc.resend(&payment).await.unwrap_err(), &payment);
    let error = rpc.try_send(&rival).await.unwrap_err();
    assert!(error["message"].as_str().unwrap().starts_with("nonce too low"), "{error}");
    assert_eq!(error["data"]["reason"], "nonce_too_low");
    assert_eq!([&payment, &rival].map(|tx| world.stores().copies(tx.hash)), [1, 0]);
    assert_eq!(rpc.status(&rival).await, Value::Null);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn funds_are_checked_against_what_any_node_has_accepted() {
    let (world, rpc) = World::start().await;
    let newcomer = Wallet::new(99);
    let spending = newcomer.pay(0, PAYEE, BALANCE / 4);
    assert_eq!(rejection(&rpc, &spending).await, "insufficient_funds");

    world.stores().append(alice().pay(0, newcomer.address, BALANCE / 2));
    rpc.send(&spending).await;
    assert_eq!(rpc.pending_nonce(newcomer).await, hex(1));
    let overdraft = newcomer.pay(1, PAYEE, BALANCE / 3);
    // Admission may let this through while the driver has the pending block; execution then refuses
    // it.
    match rpc.try_send(&overdraft).await {
        Err(error) => assert_eq!(error["data"]["reason"], "insufficient_funds"),
        Ok(_) => rpc.wait_for_status(&overdraft, "refusing").await,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refused_transaction_frees_its_nonce_and_can_never_be_sent_again() {
    let (world, rpc) = World::start().await;
    let (leg, later, queued) =
        (withdrawal(alice(), 0), alice().pay(1, PAYEE, 1), bob().pay(5, PAYEE, 1));
    for tx in [&leg, &later, &queued] {
        rpc.send(tx).await;
    }
    assert_eq!(rpc.pending_nonce(alice()).await, hex(2));
    assert_eq!(rpc.pending_nonce(bob()).await, hex(0), "a parked transaction does not count");

    world.stores().deny(leg.hash, Reason::AllocationRevoked);
    rpc.wait_for_status(&leg, "refusing").await;
    assert_eq!(rpc.pending_nonce(alice()).await, hex(0));
    let error = rpc.try_send(&leg).await.unwrap_err();
    assert_already_known(&error, &leg);
    let message = error["message"].as_str().unwrap();
    assert!(message.contains("allocation_revoked") && message.contains("same nonce"), "{error}");
    rpc.send(&alice().pay(0, PAYEE, 7)).await;
    let price = rpc.call("eth_gasPrice", json!([])).await;

    let block = world.finalize(&rpc).await;
    let error = rpc.try_send(&leg).await.unwrap_err();
    assert_eq!(error["data"]["refusalReason"], "allocation_revoked");
    assert!(error["message"].as_str().unwrap().contains("1 wei higher"), "{error}");
    assert_eq!(rejection(&rpc, &later).await, "refused");
    assert_ne!(rpc.call("eth_gasPrice", json!([])).await, price);

    let receipt = rpc.call("eth_getTransactionReceipt", json!([leg.hash])).await;
    assert_eq!((&receipt["status"], &receipt["gasUsed"]), (&hex(0), &hex(0)));
    assert_eq!(receipt["blockHash"], json!(block.hash()));
    assert_eq!(receipt["refusalReason"], "allocation_revoked");
    let listed = rpc.call("eth_getBlockByNumber", json!(["latest", false])).await;
    assert_eq!(listed["transactions"], json!([alice().pay(0, PAYEE, 7).hash]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_not_read_the_log_denies_nothing() {
    let (world, rpc) = World::start().await;
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    let elsewhere = alice().pay(0, PAYEE, 1);
    world.stores().append(elsewhere.clone());
    let (status, nonce) = tokio::join!(
        rpc.error("kestrel_getTransactionStatus", json!([elsewhere.hash])),
        rpc.error("eth_getTransactionCount", json!([alice().address, "pending"])),
    );
    assert_eq!((&status["code"], &nonce["data"]["reason"]), (&json!(-32002), &json!("busy")));

    let block = world.stores().propose();
    world.stores().commit(&block);
    until(async || rpc.call("kestrel_getPipeline", json!([])).await["busy"] == true).await;
    world.stores().backlog_is_full = true;
    let new = bob().pay(0, PAYEE, 1);
    assert_eq!(rpc.try_send(&elsewhere).await.unwrap_err()["code"], -32010);
    // Only the log's own search could show that the new one is not there.
    world.stores().holds_log_end = true;
    for answer in join_all([&elsewhere, &new].map(|tx| rpc.try_send(tx))).await {
        assert_eq!(answer.unwrap_err()["code"], -32010);
    }
    world.stores().holds_log_end = false;
    world.stores().backlog_is_full = false;
    assert!(!world.stores().has(new.hash));
    // For a second after its send, a client would be told the head that Harrowgate has named.
    tokio::time::sleep(std::time::Duration::from_millis(1_100)).await;
    until(async || !rpc.node.health.is_ready()).await;
    assert_eq!(rpc.error("eth_blockNumber", json!([])).await["code"], -32002);
    assert_eq!(
        rpc.error("eth_getTransactionReceipt", json!([elsewhere.hash])).await["code"],
        -32002
    );

    world.stores().feed_stops_at = None;
    rpc.wait_for_status(&elsewhere, "finalized").await;
    rpc.wait_for("kestrel_getPipeline", json!([]), |pipeline| pipeline["busy"] == false).await;
    rpc.send(&new).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_behind_sheds_only_once_no_other_keeps_up() {
    #[derive(Clone, serde::Serialize, serde::Deserialize)]
    struct KeepsUp;
    kestrel_protocol::call!(KeepsUp => bool, "/rpc/KeepsUp", &[kestrel_protocol::Role::Rpc]);
    #[derive(Clone, serde::Serialize, serde::Deserialize)]
    struct Copes;
    kestrel_protocol::call!(Copes => bool, "/rpc/Copes", &[kestrel_protocol::Role::Rpc]);

    let (world, rpc) = World::start().await;
    let peer = world.open("rpc-2").await;
    let asked = tokio::sync::watch::Sender::new(0);
    let count = asked.clone();
    peer.net.handle(move |_, KeepsUp| {
        count.send_modify(|count| *count += 1);
        std::future::ready(Ok(true))
    });
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    let unread = alice().pay(0, PAYEE, 1);
    world.stores().append(unread.clone());
    // This tells it where the log ends.
    rpc.error("kestrel_getTransactionStatus", json!([unread.hash])).await;
    // By then it has lagged for so long that alone it would turn every send away.
    until(async || *asked.borrow() > 25).await;
    let payment = bob().pay(0, PAYEE, 1);
    let _answer = rpc.try_send(&payment).await;
    assert!(world.stores().has(payment.hash));

    peer.net.handle(|_, KeepsUp| std::future::ready(Ok(false)));
    rpc.wait_for("kestrel_getPipeline", json!([]), |pipeline| pipeline["busy"] == true).await;

    // It is so far behind that a peer with a queue of its own excuses it too.
    peer.net.handle(|_, Copes| std::future::ready(Ok(true)));
    rpc.wait_for("kestrel_getPipeline", json!([]), |pipeline| pipeline["busy"] == false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_send_with_no_answer_from_the_log_is_in_doubt_and_never_rejected() {
    let (world, rpc) = World::start().await;
    let (lost, unfunded) = (alice().pay(0, PAYEE, 1), Wallet::new(99).pay(0, PAYEE, 1));
    rpc.send(&bob().pay(0, PAYEE, 1)).await;
    world.stores().loses_replies = true;
    let error = rpc.try_send(&lost).await.unwrap_err();
    assert_eq!((&error["code"], &error["data"]), (&json!(-32010), &json!(lost.hash)));
    assert!(world.stores().has(lost.hash));

    world.stores().log_is_down = true;
    let status = rpc.error("kestrel_getTransactionStatus", json!([unfunded.hash]));
    let (sent, status) = tokio::join!(rpc.try_send(&unfunded), status);
    assert_eq!(sent.unwrap_err()["code"], -32010);
    assert_eq!(status["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_the_log_pending_state_is_an_error_and_the_head_can_still_be_read() {
    let (world, rpc) = World::start().await;
    world.stores().log_is_down = true;
    let (storage, estimate) = tokio::join!(
        rpc.error("eth_getStorageAt", json!([PAYEE, "0x0", "pending"])),
        rpc.error("eth_estimateGas", json!([{ "to": PAYEE }])),
    );
    assert_eq!([&storage["code"], &estimate["code"]], [-32002, -32002]);
    assert_eq!(rpc.call("eth_getCode", json!([PAYEE, "latest"])).await, "0x");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_backlog_and_a_spent_quota_turn_sends_away() {
    let mut params = testing::params();
    params.limits.sender_open = 2;
    let (world, rpc) = World::with(params).await;
    for nonce in 0..2 {
        rpc.send(&alice().pay(nonce, PAYEE, 1)).await;
    }
    assert_eq!(rpc.pending_nonce(alice()).await, hex(2));
    assert_eq!(rejection(&rpc, &alice().pay(2, PAYEE, 1)).await, "sender_quota");

    world.stores().backlog_is_full = true;
    let payment = bob().pay(0, PAYEE, 1);
    assert!(is_shed(&rpc.try_send(&payment).await, &payment));
    world.stores().backlog_is_full = false;
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    rpc.send(&alice().pay(2, PAYEE, 1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_of_sends_shares_appends_and_keeps_the_order_of_its_replies() {
    let (world, rpc) = World::start().await;
    let wallet = alice();
    let txs: Vec<_> = (0..500).map(|nonce| wallet.pay(nonce, PAYEE, 1)).collect();
    let calls = txs
        .iter()
        .enumerate()
        .map(|(id, tx)| request(id, "eth_sendRawTransaction", json!([tx.raw])));
    let replies = rpc.post(Value::from_iter(calls).to_string()).await;
    for (id, tx) in txs.iter().enumerate() {
        assert_eq!((&replies[id]["id"], &replies[id]["result"]), (&json!(id), &json!(tx.hash)));
    }
    assert!(world.stores().append_calls < txs.len() / 2);
    assert_eq!(rpc.pending_nonce(wallet).await, hex(500));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_pending_nonce_counts_what_does_not_fit_in_the_next_block() {
    let mut params = testing::params();
    params.limits.block_gas = params.limits.tx_gas + 30_000;
    let (_world, rpc) = World::with(params).await;
    for nonce in [0, 1, 2, 3, 4, 6] {
        rpc.send(&alice().pay(nonce, PAYEE, 1)).await;
    }
    assert_eq!(rpc.pending_nonce(alice()).await, hex(5));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_transactions_spend_a_quota_sooner_so_one_wallet_cannot_fill_the_backlog() {
    let mut params = testing::params();
    params.limits.sender_open = 100;
    let (_world, rpc) = World::with(params).await;
    let bulky = |nonce| {
        let tx = testing::unsigned(nonce, PAYEE.into(), 0, vec![0; 30_000]);
        alice().sign(tx)
    };
    // With no nonce 0 they will all be refused, and so cost nothing.
    rpc.send(&bulky(1)).await;
    rpc.send(&bulky(2)).await;
    assert_eq!(rpc.pending_nonce(alice()).await, hex(0));
    assert_eq!(rejection(&rpc, &bulky(3)).await, "sender_quota");
}
