//! The log takes any record any number of times, and a hash still has one outcome.

use kestrel_chain::testing;
use kestrel_protocol::{Reason, log::SignedTx};
use serde_json::{Value, json};

use crate::{
    statuses::expect,
    world::{PAYEE, Rpc, World, alice, bob, hex, withdrawal},
};

async fn answers(rpc: &Rpc, txs: &[SignedTx]) -> Vec<Value> {
    let mut answers = Vec::new();
    for tx in txs {
        for method in ["eth_getTransactionReceipt", "eth_getTransactionByHash"] {
            answers.push(rpc.call(method, json!([tx.hash])).await);
        }
        answers.push(rpc.status(tx).await);
    }
    answers
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_copies_change_no_status_receipt_push_or_list() {
    let (world, rpc) = World::start().await;
    let txs = [alice().pay(0, PAYEE, 1), withdrawal(bob(), 0)];
    let mut pushes = rpc.subscribe("kestrel", json!(["transactionStatus"])).await;
    let mut outcomes = rpc.subscribe("kestrel", json!(["outcomes"])).await;
    let arrivals = rpc.call("eth_newPendingTransactionFilter", json!([])).await;
    let append_copies = || txs.iter().for_each(|tx| _ = world.stores().append(tx.clone()));
    world.stores().deny(txs[1].hash, Reason::AllocationRevoked);
    append_copies();
    append_copies();
    assert_eq!(world.finalize(&rpc).await.refusals.len(), 2, "the payment's copy is refused");
    let first = answers(&rpc, &txs).await;
    assert_eq!([&first[2]["status"], &first[5]["status"]], ["finalized", "refused"]);
    assert_eq!(outcomes.next().await["refused"].as_array().unwrap().len(), 1);

    // The leg's copy is skipped while its nonce is unspent, and refused again after that.
    rpc.wait_until_none_is_open().await;
    let filler = bob().pay(0, PAYEE, 1);
    append_copies();
    world.stores().append(filler.clone());
    append_copies();
    assert_eq!(rpc.pending_nonce(bob()).await, hex(1));
    assert_eq!(answers(&rpc, &txs).await, first);
    assert_eq!(world.finalize(&rpc).await.refusals.len(), 3);
    rpc.wait_until_none_is_open().await;
    assert_eq!(answers(&rpc, &txs).await, first);
    assert_eq!(outcomes.next().await["refused"], json!([]));
    let listed = rpc.call("eth_getFilterChanges", json!([arrivals])).await;
    assert_eq!(listed, json!([txs[0].hash, txs[1].hash, filler.hash]));
    let error = rpc.try_send(&txs[1]).await.unwrap_err();
    assert_eq!(error["data"]["refusalReason"], "allocation_revoked");

    let [payment, leg] = &txs;
    let expected = [
        (payment, "accepted"),
        (leg, "accepted"),
        (leg, "refusing"),
        (payment, "proposed"),
        (payment, "finalized"),
        (leg, "refused"),
        (&filler, "accepted"),
        (&filler, "proposed"),
        (&filler, "finalized"),
    ];
    for (tx, status) in expected {
        expect(&mut pushes, tx, status).await;
    }

    rpc.stop().await;
    let rpc = world.launch("rpc-1").await.ready().await;
    assert_eq!(answers(&rpc, &txs).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_that_a_restarted_node_replays_is_not_taken_for_a_copy_of_itself() {
    let (world, rpc) = World::start().await;
    rpc.send(&alice().pay(0, PAYEE, 1)).await;
    world.checkpoint(&rpc).await;
    let rival = alice().pay(0, PAYEE, 2);
    world.stores().append(rival.clone());
    let number = world.finalize(&rpc).await.header.number;
    rpc.wait_until_none_is_open().await;
    rpc.stop().await;

    let rpc = world.launch("rpc-1").await.ready().await;
    let mut outcomes = rpc.subscribe("kestrel", json!(["outcomes", { "from": hex(number) }])).await;
    assert_eq!(outcomes.next().await["refused"][0]["hash"], json!(rival.hash));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_forged_record_does_not_swallow_the_true_transaction() {
    let (world, rpc) = World::start().await;
    let (sent, unsent) = (alice().pay(0, PAYEE, 1), alice().pay(1, PAYEE, 1));
    let other_bytes = alice().pay(1, PAYEE, 2).raw;
    let false_sender = world.stores().append(SignedTx { sender: bob().address, ..sent.clone() });
    let false_hash = world.stores().append(SignedTx { raw: other_bytes, ..unsent.clone() });
    rpc.pending_nonce(bob()).await;

    rpc.send(&sent).await;
    assert_eq!(world.stores().copies(sent.hash), 2);
    world.stores().expose(false_sender);
    world.stores().expose(false_hash);
    world.finalize(&rpc).await;
    let receipt = rpc.call("eth_getTransactionReceipt", json!([sent.hash])).await;
    assert_eq!((&receipt["status"], &receipt["from"]), (&hex(1), &json!(alice().address)));
    assert_eq!(rpc.status(&unsent).await, Value::Null);
    rpc.wait_until_none_is_open().await;
    rpc.send(&unsent).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_forged_record_does_not_reopen_a_finalized_hash() {
    // A leader that does not check signatures can run only below version 6.
    let wallets = [alice().address, bob().address];
    let (genesis, block) = testing::genesis_of_version(5, testing::params(), &wallets);
    let world = World::of(&genesis, block, &wallets).await;
    let rpc = world.launch("rpc-1").await.ready().await;
    let payment = [alice().pay(0, PAYEE, 1)];
    rpc.send(&payment[0]).await;
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    let before = answers(&rpc, &payment).await;
    let mut pushes = rpc.subscribe("kestrel", json!(["transactionStatus"])).await;

    world.stores().append(SignedTx { sender: bob().address, ..payment[0].clone() });
    let next = alice().pay(1, PAYEE, 1);
    rpc.send(&next).await;
    expect(&mut pushes, &next, "accepted").await;
    assert_eq!(answers(&rpc, &payment).await, before);
    crate::repeating::assert_already_known(
        &rpc.resend(&payment[0]).await.unwrap_err(),
        &payment[0],
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_that_was_folded_into_a_price_floor_keeps_its_reason() {
    let mut params = testing::params();
    params.limits.sender_open = 2;
    let (world, rpc) = World::with(params).await;
    let attempt = |extra: u128| {
        let mut tx = testing::unsigned(0, PAYEE.into(), testing::BALANCE, Vec::new());
        tx.max_priority_fee_per_gas += extra;
        tx.max_fee_per_gas += extra;
        alice().sign(tx)
    };
    for extra in 0..4 {
        world.stores().append(attempt(extra));
    }
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    world.stores().append(attempt(0));
    assert_eq!(world.finalize(&rpc).await.refusals[0].reason, Reason::PriceFloor);
    assert_eq!(rpc.status(&attempt(0)).await["reason"], "insufficient_funds");

    let error = rpc.try_send(&alice().pay(0, PAYEE, 1)).await.unwrap_err();
    assert_eq!(error["data"]["reason"], "price_floor");
    assert!(error["message"].as_str().unwrap().ends_with("more than 1000000001"), "{error}");
}
