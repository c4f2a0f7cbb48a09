//! Pushed statuses keep their order, and outlast Harrowgate's silence.

use kestrel_protocol::{Reason, TxHash};
use serde_json::json;

use crate::{
    statuses::expect,
    world::{PAYEE, World, alice, bob, withdrawal},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_status_of_a_listed_hash_is_not_followed_by_an_older_one() {
    let (world, rpc) = World::start().await;
    let leg = withdrawal(bob(), 0);
    world.stores().deny(leg.hash, Reason::AllocationRevoked);
    // The first lookup waits for the log, until the transaction has been accepted and refused.
    world.stores().holds_log_end = true;
    let filter = json!(["transactionStatus", { "hashes": [leg.hash] }]);
    let mut pushes = rpc.subscribe("kestrel", filter).await;
    let mut refusing =
        rpc.subscribe("kestrel", json!(["transactionStatus", { "statuses": ["refusing"] }])).await;
    world.stores().append(leg.clone());
    expect(&mut refusing, &leg, "refusing").await;
    world.stores().holds_log_end = false;

    let first = pushes.next().await;
    if first["status"] == "accepted" {
        expect(&mut pushes, &leg, "refusing").await;
    }
    world.finalize(&rpc).await;
    expect(&mut pushes, &leg, "refused").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn harrowgates_silence_loses_no_arrival_and_no_reason_for_waiting() {
    let (world, rpc) = World::start().await;
    let (early, payment) = (alice().pay(5, PAYEE, 1), bob().pay(0, PAYEE, 1));
    let filter = json!(["transactionStatus", { "senders": [alice().address] }]);
    let mut pushes = rpc.subscribe("kestrel", filter).await;
    let mut arrivals = rpc.subscribe("eth", json!(["newPendingTransactions"])).await;
    rpc.send(&early).await;
    expect(&mut pushes, &early, "accepted").await;
    assert_eq!(expect(&mut pushes, &early, "accepted").await["waitingFor"], "nonce");

    world.stores().ledger_is_down = true;
    expect(&mut pushes, &early, "unknown").await;
    rpc.send(&payment).await;
    assert_eq!(
        [arrivals.next().await, arrivals.next().await],
        [early.hash, payment.hash].map(|it| json!(it))
    );
    world.stores().ledger_is_down = false;
    assert_eq!(expect(&mut pushes, &early, "accepted").await["waitingFor"], "nonce");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_lookups_of_many_subscriptions_leave_room_for_other_queries() {
    let (world, rpc) = World::start().await;
    let hashes =
        Vec::from_iter((0..1_024u64).map(|it| TxHash::left_padding_from(&it.to_be_bytes())));
    let filter = json!(["transactionStatus", { "hashes": hashes }]);
    // So all the lookups that have begun wait together.
    world.stores().holds_log_end = true;
    let subscribing = (0..100).map(|_| rpc.subscribe("kestrel", filter.clone()));
    let _subscriptions = futures::future::join_all(subscribing).await;
    let other = json!([alice().pay(0, PAYEE, 1).hash]);
    let error = rpc.error("kestrel_getTransactionStatus", other.clone()).await;
    assert_eq!(error["code"], -32002, "{error}");
    world.stores().holds_log_end = false;
    rpc.wait_for("kestrel_getTransactionStatus", other, |status| status.is_null()).await;
}
