//! Statuses of transactions and blocks, by query and by subscription.

use alloy_primitives::B256;
use kestrel_protocol::{Reason, log::SignedTx};
use serde_json::{Value, json};

use crate::world::{PAYEE, Pushes, Rpc, World, alice, bob, hex, withdrawal};

async fn expect(pushes: &mut Pushes, tx: &SignedTx, status: &str) -> Value {
    let push = pushes.next().await;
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

    world.stores().deny(leg.hash, Reason::BankFrozen);
    expect(&mut by_hash, &payment, "accepted").await;
    let push = expect(&mut refusing, &leg, "refusing").await;
    assert_eq!((&push["reason"], &push["nextNonce"]), (&json!("bank_frozen"), &hex(0)));
    assert_eq!(block_status(&rpc, lost.hash()).await, "superseded");

    let rebuilt = world.stores().propose();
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
    let refused = json!([{ "hash": leg.hash, "reason": "allocation_missing", "nextNonce": "0x0" }]);
    assert_eq!(message["refused"], refused);

    rpc.send(&alice().pay(1, PAYEE, 1)).await;
    world.finalize(&rpc).await;
    let message = outcomes.next().await;
    assert_eq!((&message["number"], &message["parentHash"]), (&hex(2), &json!(first.hash())));
}
