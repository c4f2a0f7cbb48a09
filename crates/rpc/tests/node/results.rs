//! A status's `result`, from the moment that its transaction has run.

use alloy_primitives::TxKind;
use kestrel_chain::testing::unsigned;
use kestrel_protocol::{Reason, log::SignedTx};
use serde_json::{Value, json};

use crate::world::{PAYEE, Pushes, Rpc, World, alice, bob, withdrawal};

/// A creation whose code is `revert(0, 0)`.
pub fn reverting(nonce: u64) -> SignedTx {
    alice().sign(unsigned(nonce, TxKind::Create, 0, vec![0x5f, 0x5f, 0xfd]))
}

fn brief(status: &Value) -> String {
    let words = ["status", "result"].into_iter().filter_map(|field| status[field].as_str());
    Vec::from_iter(words).join(" ")
}

async fn watch(rpc: &Rpc, tx: &SignedTx) -> Pushes {
    rpc.subscribe("kestrel", json!(["transactionStatus", { "hashes": [tx.hash] }])).await
}

/// A query must already show what has been pushed.
async fn expect(rpc: &Rpc, pushes: &mut Pushes, tx: &SignedTx, expected: &str) {
    assert_eq!(brief(&pushes.next().await), expected);
    assert_eq!(brief(&rpc.status(tx).await), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_result_comes_before_the_block_and_stays_into_the_history() {
    let (world, rpc) = World::start().await;
    for (tx, result) in [(alice().pay(0, PAYEE, 1), "success"), (reverting(1), "reverted")] {
        let mut pushes = watch(&rpc, &tx).await;
        rpc.send(&tx).await;
        let mut first = pushes.next().await;
        if brief(&first) == "accepted" {
            first = pushes.next().await;
        }
        assert_eq!(brief(&first), format!("accepted {result}"));
        assert_eq!(brief(&rpc.status(&tx).await), brief(&first));
        let block = world.stores().propose();
        expect(&rpc, &mut pushes, &tx, &format!("proposed {result}")).await;
        world.stores().commit(&block);
        expect(&rpc, &mut pushes, &tx, &format!("finalized {result}")).await;
        rpc.wait_until_none_is_open().await;
        assert_eq!(brief(&rpc.status(&tx).await), format!("finalized {result}"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leg_has_a_result_only_while_harrowgate_holds_it() {
    let (world, rpc) = World::start().await;
    let (before, leg, after) =
        (alice().pay(0, PAYEE, 1), withdrawal(bob(), 0), alice().pay(1, PAYEE, 1));
    rpc.send(&before).await;
    rpc.wait_for("kestrel_getTransactionStatus", json!([before.hash]), |it| {
        it["result"] == "success"
    })
    .await;
    world.stores().pause_builder();
    let mut watched = Vec::new();
    for tx in [&leg, &after] {
        rpc.send(tx).await;
        watched.push((watch(&rpc, tx).await, tx));
    }
    let mut untouched = watch(&rpc, &before).await;
    let mut expect_both = async |expected: [&str; 2]| {
        for ((pushes, tx), expected) in watched.iter_mut().zip(expected) {
            expect(&rpc, pushes, tx, expected).await;
        }
    };
    expect_both(["accepted"; 2]).await;
    world.stores().resume_builder();
    expect_both(["accepted success"; 2]).await;

    // The pending block is lost from the leg on.
    world.stores().pause_builder();
    world.stores().deny(leg.hash, Reason::BankFrozen);
    expect_both(["accepted"; 2]).await;
    world.stores().resume_builder();
    expect_both(["refusing", "accepted success"]).await;

    world.finalize(&rpc).await;
    for expected in ["accepted success", "proposed success", "finalized success"] {
        assert_eq!(brief(&untouched.next().await), expected);
    }
    assert_eq!(brief(&rpc.status(&leg).await), "refused");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_subscriber_to_accepted_hears_results_and_one_to_new_transactions_hears_each_once() {
    let (world, rpc) = World::start().await;
    let filter = json!(["transactionStatus", { "statuses": ["accepted"] }]);
    let mut accepted = rpc.subscribe("kestrel", filter).await;
    let mut new = rpc.subscribe("eth", json!(["newPendingTransactions"])).await;
    for nonce in 0..2 {
        let tx = alice().pay(nonce, PAYEE, 1);
        world.stores().append(tx.clone());
        assert_eq!(brief(&accepted.next().await), "accepted");
        assert_eq!(brief(&accepted.next().await), "accepted success");
        assert_eq!(new.next().await, json!(tx.hash));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_lags_takes_back_no_result_of_a_transaction_that_had_waited() {
    let (world, rpc) = World::start().await;
    let (gap, early) = (alice().pay(0, PAYEE, 1), alice().pay(1, PAYEE, 1));
    rpc.send(&early).await;
    world.finalize(&rpc).await;
    let mut pushes = watch(&rpc, &early).await;
    rpc.send(&gap).await;
    while brief(&pushes.next().await) != "accepted success" {}

    // It next hears of a hold list that has gone on past its own, and so starts its block again.
    {
        let mut stores = world.stores();
        stores.feed_stops_at = Some(stores.end());
        stores.append(bob().pay(0, PAYEE, 1));
        stores.propose();
        let block = stores.propose();
        stores.commit(&block);
    }
    rpc.wait_for("eth_syncing", json!([]), Value::is_object).await;
    world.stores().feed_stops_at = None;
    for expected in ["proposed success", "finalized success"] {
        assert_eq!(brief(&pushes.next().await), expected);
    }
}
