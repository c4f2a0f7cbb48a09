//! Statuses of transactions and blocks, by query and by subscription.

use alloy_primitives::B256;
use kestrel_protocol::{Reason, log::SignedTx};
use serde_json::{Value, json};

use crate::world::{PAYEE, Pushes, Rpc, World, alice, bob, hex, request, withdrawal};

pub async fn expect(pushes: &mut Pushes, tx: &SignedTx, status: &str) -> Value {
    let push = pushes.next_status().await;
    assert_eq!((&push["hash"], &push["status"]), (&json!(tx.hash), &json!(status)), "{push}");
    push
}

async fn block_status(rpc: &Rpc, hash: B256) -> Value {
    rpc.call("kestrel_getBlockStatus", json!([hash])).await["status"].clone()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_block_gives_its_transactions_back_and_every_change_is_pushed() {
    let (world, rpc) = World::start().await;
    let (payment, leg) = (alice().pay(0, PAYEE, 1), withdrawal(bob(), 0));
    rpc.send(&payment).await;
    let mut by_hash =
        rpc.subscribe("kestrel", json!(["transactionStatus", { "hashes": [payment.hash] }])).await;
    let mut refusing =
        rpc.subscribe("kestrel", json!(["transactionStatus", { "statuses": ["refusing"] }])).await;
    expect(&mut by_hash, &payment, "accepted").await;
    let mut by_sender =
        rpc.subscribe("kestrel", json!(["transactionStatus", { "senders": [leg.sender] }])).await;
    rpc.send(&leg).await;

    let lost = world.stores().propose();
    assert_eq!(expect(&mut by_hash, &payment, "proposed").await["blockHash"], json!(lost.hash()));
    assert_eq!(block_status(&rpc, lost.hash()).await, "proposed");
    assert_eq!(rpc.call("eth_getTransactionReceipt", json!([payment.hash])).await, Value::Null);
    assert_eq!(rpc.call("eth_getBlockByHash", json!([lost.hash(), false])).await, Value::Null);

    world.stores().pause_builder();
    world.stores().deny(leg.hash, Reason::BankFrozen);
    expect(&mut by_hash, &payment, "accepted").await;
    world.stores().resume_builder();
    let push = expect(&mut refusing, &leg, "refusing").await;
    assert_eq!((&push["reason"], &push["nextNonce"]), (&json!("bank_frozen"), &hex(0)));
    assert_eq!(block_status(&rpc, lost.hash()).await, "superseded");

    let rebuilt = world.stores().tip();
    world.stores().prove(&rebuilt);
    expect(&mut by_hash, &payment, "proposed").await;
    rpc.wait_for("kestrel_getBlockStatus", json!([rebuilt.hash()]), |b| b["status"] == "proved")
        .await;
    rpc.wait_for("kestrel_getPipeline", json!([]), |p| p["waitingFor"] == "confirmations").await;
    assert_eq!(rpc.status(&leg).await["status"], "refusing");

    world.stores().commit(&rebuilt);
    assert_eq!(
        expect(&mut by_hash, &payment, "finalized").await["blockHash"],
        json!(rebuilt.hash())
    );
    assert_eq!(
        rpc.call("eth_getTransactionReceipt", json!([payment.hash])).await["status"],
        hex(1)
    );
    for status in ["accepted", "proposed", "accepted", "refusing", "refused"] {
        expect(&mut by_sender, &leg, status).await;
    }
    assert_eq!(block_status(&rpc, rebuilt.hash()).await, "finalized");
    assert_eq!(block_status(&rpc, lost.hash()).await, "superseded");
    assert_eq!(block_status(&rpc, B256::ZERO).await, Value::Null);
    assert_eq!(rpc.call("kestrel_getPipeline", json!([])).await["blocksDiscarded"], hex(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn while_harrowgate_is_silent_open_transactions_are_unknown_and_final_ones_stay_final() {
    let (world, rpc) = World::start().await;
    let (done, open) = (alice().pay(0, PAYEE, 1), alice().pay(1, PAYEE, 1));
    rpc.send(&done).await;
    world.finalize(&rpc).await;
    rpc.send(&open).await;
    let block = world.stores().propose();
    rpc.wait_for_status(&open, "proposed").await;
    let mut pushes =
        rpc.subscribe("kestrel", json!(["transactionStatus", { "hashes": [open.hash] }])).await;
    expect(&mut pushes, &open, "proposed").await;

    world.stores().ledger_is_down = true;
    expect(&mut pushes, &open, "unknown").await;
    assert_eq!(rpc.status(&open).await, json!({ "status": "unknown" }));
    assert_eq!(block_status(&rpc, block.hash()).await, "unknown");
    assert_eq!(rpc.status(&done).await["status"], "finalized");
    let pipeline = rpc.call("kestrel_getPipeline", json!([])).await;
    assert_eq!(
        (&pipeline["waitingFor"], &pipeline["stalled"]),
        (&json!("harrowgate"), &json!(true))
    );
    rpc.send(&bob().pay(0, PAYEE, 1)).await;

    world.stores().ledger_is_down = false;
    expect(&mut pushes, &open, "proposed").await;
    world.stores().commit(&block);
    expect(&mut pushes, &open, "finalized").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outcomes_resume_from_a_past_block_and_go_on_with_no_gap() {
    let (world, rpc) = World::start().await;
    let (payment, leg) = (alice().pay(0, PAYEE, 1), withdrawal(bob(), 0));
    rpc.send(&payment).await;
    rpc.send(&leg).await;
    world.stores().deny(leg.hash, Reason::AllocationMissing);
    let first = world.finalize(&rpc).await;

    let mut outcomes = rpc.subscribe("kestrel", json!(["outcomes", { "from": "0x1" }])).await;
    let message = outcomes.next().await;
    assert_eq!(
        (&message["hash"], &message["included"]),
        (&json!(first.hash()), &json!(payment.hash))
    );
    assert_eq!(message["gasUsed"], "0x00005208");
    let denied = json!({ "index": "0x0", "caller": leg.sender });
    let refused = json!([
        { "hash": leg.hash, "reason": "allocation_missing", "nextNonce": "0x0", "leg": denied }
    ]);
    assert_eq!(message["refused"], refused);

    rpc.send(&alice().pay(1, PAYEE, 1)).await;
    world.finalize(&rpc).await;
    let message = outcomes.next().await;
    assert_eq!((&message["number"], &message["parentHash"]), (&hex(2), &json!(first.hash())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn early_outcomes_give_a_blocks_lists_once_and_before_its_commit() {
    let (world, rpc) = World::start().await;
    let payments = [0, 1].map(|nonce| alice().pay(nonce, PAYEE, 1));
    rpc.send(&payments[0]).await;
    world.finalize(&rpc).await;
    let (front, options) =
        (world.front("front-1", 1).await, json!({ "from": "0x1", "early": true }));
    let mut plain = rpc.subscribe("kestrel", json!(["outcomes"])).await;
    let mut subscribers = Vec::new();
    for node in [&rpc, &front] {
        let mut early = node.subscribe("kestrel", json!(["outcomes", options])).await;
        assert_eq!(early.next().await["included"], json!(payments[0].hash));
        subscribers.push(early);
    }

    rpc.send(&payments[1]).await;
    let block = world.stores().propose();
    let proposed = json!({ "proposed": {
        "number": "0x2", "hash": block.hash(), "included": payments[1].hash, "gasUsed": "0x00005208"
    } });
    for early in &mut subscribers {
        assert_eq!(early.next().await, proposed);
    }

    world.stores().commit(&block);
    let mut message = plain.next().await;
    for list in ["included", "gasUsed"] {
        assert_eq!(
            message.as_object_mut().unwrap().remove(list).unwrap(),
            proposed["proposed"][list]
        );
    }
    for early in &mut subscribers {
        assert_eq!(early.next().await, message);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hash_that_differs_only_in_its_last_digit_has_no_status() {
    let (world, rpc) = World::start().await;
    let payment = alice().pay(0, PAYEE, 1);
    let other = SignedTx { hash: payment.hash ^ B256::with_last_byte(1), ..payment.clone() };
    rpc.send(&payment).await;
    assert_eq!(rpc.status(&other).await, Value::Null);
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    assert_eq!(rpc.status(&other).await, Value::Null);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_that_shares_its_nonce_with_a_bad_leg_is_never_refusing() {
    let (world, rpc) = World::start().await;
    let (leg, payment) = (withdrawal(alice(), 0), alice().pay(0, PAYEE, 1));
    let filter = json!(["transactionStatus", { "hashes": [payment.hash] }]);
    let mut pushes = rpc.subscribe("kestrel", filter).await;
    world.stores().pause_builder();
    world.stores().append(leg.clone());
    world.stores().append(payment.clone());
    // This read waits for the hold list in vain, so the node has had its chance to guess.
    assert_eq!(rpc.pending_nonce(alice()).await, hex(1));
    expect(&mut pushes, &payment, "accepted").await;

    world.stores().deny(leg.hash, Reason::AllocationRevoked);
    world.stores().resume_builder();
    world.finalize(&rpc).await;
    expect(&mut pushes, &payment, "proposed").await;
    expect(&mut pushes, &payment, "finalized").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_past_a_gap_names_the_missing_nonce_at_once() {
    let (_world, rpc) = World::start().await;
    let txs = [0, 1, 2].map(|nonce| alice().pay(nonce, PAYEE, 1));
    let filter = json!(["transactionStatus", { "senders": [alice().address] }]);
    let mut pushes = rpc.subscribe("kestrel", filter).await;
    let waiting =
        |nonce| json!({ "status": "accepted", "waitingFor": "nonce", "nextNonce": hex(nonce) });
    rpc.send(&txs[2]).await;
    expect(&mut pushes, &txs[2], "accepted").await;
    assert_eq!(expect(&mut pushes, &txs[2], "accepted").await["waitingFor"], "nonce");
    assert_eq!(rpc.status(&txs[2]).await, waiting(0));

    rpc.send(&txs[0]).await;
    rpc.pending_nonce(alice()).await;
    let batch = json!([request(0, "kestrel_getTransactionStatus", json!([txs[2].hash]))]);
    let mut timed = waiting(1);
    timed["acceptedAt"] =
        rpc.call("kestrel_getTransactionStatus", json!([txs[2].hash])).await["acceptedAt"].take();
    assert_eq!(rpc.post(batch.to_string()).await[0]["result"], timed);
    rpc.send(&txs[1]).await;
    assert_eq!(rpc.pending_nonce(alice()).await, hex(3));
    for tx in &txs {
        assert_eq!(rpc.status(tx).await, json!({ "status": "accepted", "result": "success" }));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deferred_transaction_waits_for_capacity_and_counts_in_the_pending_nonce() {
    let (world, rpc) = World::start().await;
    let heavy = alice().heavy(0, 100_000, kestrel_chain::testing::Then::Stop);
    let txs = [heavy, alice().pay(1, PAYEE, 1), alice().pay(3, PAYEE, 1)];
    let filter = json!(["transactionStatus", { "senders": [alice().address] }]);
    let mut pushes = rpc.subscribe("kestrel", filter).await;
    for (tx, wait) in txs.iter().zip(["capacity", "capacity", "nonce"]) {
        rpc.send(tx).await;
        expect(&mut pushes, tx, "accepted").await;
        assert_eq!(expect(&mut pushes, tx, "accepted").await["waitingFor"], wait);
        assert_eq!(rpc.status(tx).await["waitingFor"], wait);
    }
    assert_eq!(rpc.pending_nonce(alice()).await, hex(2));
    (0..2).for_each(|_| drop(world.stores().propose()));
    rpc.wait_for_status(&txs[1], "proposed").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_that_is_only_pending_looks_mined() {
    let (world, rpc) = World::start().await;
    let payment = alice().pay(0, PAYEE, 1);
    rpc.send(&payment).await;
    world.stores().propose();
    rpc.wait_for_status(&payment, "proposed").await;

    let block = rpc.call("eth_getBlockByNumber", json!(["pending", true])).await;
    assert_eq!((&block["number"], block.get("hash")), (&hex(1), Some(&Value::Null)));
    let by_index = rpc.call("eth_getTransactionByBlockNumberAndIndex", json!(["pending", "0x0"]));
    let by_hash = rpc.call("eth_getTransactionByHash", json!([payment.hash]));
    for tx in [&block["transactions"][0], &by_index.await, &by_hash.await] {
        assert_eq!(tx["hash"], json!(payment.hash));
        for field in ["blockHash", "blockNumber", "transactionIndex"] {
            assert_eq!(tx.get(field), Some(&Value::Null), "{tx}");
        }
    }
    assert_eq!(rpc.call("eth_getBlockReceipts", json!(["pending"])).await, Value::Null);
}
