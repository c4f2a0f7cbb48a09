//! Bugs that are still open. Each test states the promise, and is expected to fail.

use std::future::pending;

use kestrel_chain::testing::{Wallet, unsigned};
use kestrel_net::{CallError, Caller};
use kestrel_rpc::{FetchBlock, Page};
use serde_json::{Value, json};

use crate::{
    cut_off::{PAST_REPEATS, commit_unheard},
    deferring::delegation_sent_to,
    estimating::{begin_outage, gas_to_pay, with_factory},
    restarting::some_history,
    world::{PAYEE, World, alice, bob, until},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "two payments succeeded, and one was made")]
async fn of_two_equal_payments_only_one_succeeds_however_late_the_second_arrives() {
    let (_world, rpc) = World::start().await;
    // The wallet has signed both with the nonce that it read once.
    let (first, second) = (alice().pay(0, PAYEE, 1), alice().pay(0, PAYEE, 1));
    rpc.send(&first).await;
    rpc.wait_for_status(&first, "accepted").await;
    tokio::time::sleep(PAST_REPEATS).await;
    assert!(rpc.try_send(&second).await.is_err(), "two payments succeeded, and one was made");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a new node could not say that a hash is unknown")]
async fn a_new_node_says_that_a_hash_is_unknown_before_it_has_checked_every_block() {
    let (world, rpc) = World::start().await;
    some_history(&world, &rpc).await;
    let unknown = json!([bob().pay(7, PAYEE, 1).hash]);
    let peer = world.launch("rpc-2").await.ready().await;
    peer.wait_for("eth_getTransactionReceipt", unknown.clone(), Value::is_null).await;
    world.lose_history(rpc).await;

    // The old blocks take as long to arrive as those of a long chain would.
    peer.node.net.handle(|_: Caller, _: FetchBlock| pending::<Result<Page, CallError>>());
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    let receipt = rpc.try_call("eth_getTransactionReceipt", unknown).await;
    let cannot_tell = receipt.as_ref().is_err_and(|error| error["code"] == -32002);
    assert!(!cannot_tell, "a new node could not say that a hash is unknown");
    assert_eq!(receipt, Ok(Value::Null));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a payment that was turned away reached the log")]
async fn a_copy_that_was_in_doubt_cannot_land_late_even_if_the_logs_clock_is_slow() {
    let (world, rpc) = World::start().await;
    world.stores().stop_clock();
    rpc.send(&bob().pay(0, PAYEE, 1)).await;
    let payment = alice().pay(0, PAYEE, 1);
    world.stores().delayed = Some(Vec::new());
    assert_eq!(rpc.try_send(&payment).await.unwrap_err()["code"], -32010);

    let copies = world.stores().delayed.take().unwrap();
    world.stores().backlog_is_full = true;
    assert_eq!(rpc.resend(&payment).await.unwrap_err()["code"], -32005);
    world.stores().backlog_is_full = false;
    copies.into_iter().for_each(|copy| _ = world.stores().take(copy));
    assert!(!world.stores().has(payment.hash), "a payment that was turned away reached the log");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "ethers would throw for a payment that was accepted")]
async fn the_head_that_ethers_reads_apart_from_its_send_does_not_fail_at_a_node_that_is_cut_off() {
    let (world, rpc) = World::start().await;
    let _peer = world.launch("rpc-2").await.ready().await;
    commit_unheard(&world);
    until(async || rpc.try_call("eth_blockNumber", json!([])).await.is_err()).await;
    let payment = alice().pay(0, PAYEE, 1);
    let (head, sent) =
        tokio::join!(rpc.try_call("eth_blockNumber", json!([])), rpc.resend(&payment));
    assert_eq!(sent, Ok(json!(payment.hash)));
    assert!(head.is_ok(), "ethers would throw for a payment that was accepted");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a payment to a contract was estimated as a plain one")]
async fn an_estimate_allows_for_a_payee_that_another_senders_waiting_call_will_make() {
    let (world, rpc, factory) = with_factory().await;
    begin_outage(&world, &rpc, 1).await;
    rpc.send(&bob().sign(unsigned(2, factory.into(), 0, Vec::new()))).await;
    let gas = gas_to_pay(&rpc, factory.create(1), "0x").await;
    assert_ne!(gas, Ok(21_000), "a payment to a contract was estimated as a plain one");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a payment to a contract was estimated as a plain one")]
async fn an_estimate_allows_for_a_waiting_delegation_that_was_sent_to_another_account() {
    let (world, rpc, factory) = with_factory().await;
    begin_outage(&world, &rpc, 1).await;
    let wallet = Wallet::new(77);
    rpc.send(&delegation_sent_to(PAYEE, bob(), 2, wallet, 0, factory)).await;
    rpc.send(&alice().sign(unsigned(0, wallet.address.into(), 0, Vec::new()))).await;
    let gas = gas_to_pay(&rpc, wallet.address.create(1), "0x").await;
    assert_ne!(gas, Ok(21_000), "a payment to a contract was estimated as a plain one");
}
