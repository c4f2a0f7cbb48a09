//! A pending block that starts again is short of accepted transactions for a while. No read may see
//! that.

use std::cell::Cell;

use futures::future::join_all;
use kestrel_protocol::Reason;
use serde_json::{Value, json};

use crate::{
    statuses::expect,
    world::{PAYEE, World, alice, bob, hex, request, withdrawal},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pending_reads_count_every_accepted_transaction_while_the_pending_block_starts_again() {
    let (world, rpc) = World::start().await;
    let leg = withdrawal(alice(), 0);
    world.stores().append(leg.clone());
    for nonce in 0..60 {
        world.stores().append(bob().pay(nonce, PAYEE, 0));
        world.stores().propose();
    }
    rpc.send(&bob().pay(60, PAYEE, 7)).await;

    // PUSH20 payee BALANCE PUSH0 MSTORE PUSH1 32 PUSH0 RETURN
    let payees_balance = json!({ "input": format!("0x73{PAYEE:x}315f5260205ff3") });
    let reads = [
        (request(0, "eth_getTransactionCount", json!([bob().address, "pending"])), hex(61)),
        (request(0, "eth_call", json!([payees_balance, "pending"])), json!(format!("{:#066x}", 7))),
    ];
    let is_over = Cell::new(false);
    let readers = reads.iter().cycle().take(8).map(async |(read, expected)| {
        while !is_over.get() {
            let replies = rpc.post(json!(vec![read; 100]).to_string()).await;
            // A node that is short of CPU may say that it is busy.
            let mut results = replies.as_array().unwrap().iter().filter_map(|it| it.get("result"));
            assert_eq!(results.find(|result| *result != expected), None, "{read}");
        }
    });
    // Each new reason changes the hold list's first leg, so every block after it is lost.
    let losses = async {
        for reason in [Reason::BankFrozen, Reason::AllocationExpired].into_iter().cycle().take(60) {
            world.stores().deny(leg.hash, reason);
            let is_it = |status: &Value| status["reason"] == reason.code();
            rpc.wait_for("kestrel_getTransactionStatus", json!([leg.hash]), is_it).await;
        }
        is_over.set(true);
    };
    tokio::join!(join_all(readers), losses);
    for (read, expected) in &reads {
        assert_eq!(&rpc.post(read.to_string()).await["result"], expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocks_that_were_committed_while_a_node_was_cut_off_are_not_discarded() {
    let (world, rpc) = World::start().await;
    let (payment, leg) = (bob().pay(0, PAYEE, 1), withdrawal(alice(), 0));
    world.stores().deny(leg.hash, Reason::AllocationRevoked);
    for tx in [&leg, &payment] {
        world.stores().append(tx.clone());
        world.stores().propose();
    }
    rpc.wait_for_status(&payment, "proposed").await;
    let mut pushes = rpc.subscribe("kestrel", json!(["transactionStatus"])).await;

    // It hears at once of these commits, and of a hold list that starts past its own copy's end.
    {
        let mut stores = world.stores();
        stores.propose();
        let last = stores.propose();
        stores.commit(&last);
    }
    expect(&mut pushes, &leg, "refused").await;
    expect(&mut pushes, &payment, "finalized").await;
    rpc.wait_for("eth_blockNumber", json!([]), |head| *head == hex(4)).await;
    assert_eq!(rpc.call("kestrel_getPipeline", json!([])).await["blocksDiscarded"], hex(0));
}
