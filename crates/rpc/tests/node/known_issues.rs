//! Bugs that are still open. Each test states the promise, and is expected to fail.

use std::future::pending;

use alloy_consensus::Transaction;
use alloy_primitives::{B256, TxKind, hex};
use kestrel_chain::testing::unsigned;
use kestrel_net::{CallError, Caller};
use kestrel_protocol::{Reason, gateway, tx::decode};
use kestrel_rpc::{FetchBlock, Page};
use serde_json::{Value, json};

use crate::{
    cut_off::{PAST_REPEATS, commit_unheard},
    deferring::delegation,
    restarting::some_history,
    world::{PAYEE, World, alice, bob, hex, withdrawal},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a stock client got an old nonce")]
async fn a_node_that_reaches_only_the_log_gives_no_old_nonce() {
    let (world, rpc) = World::start().await;
    rpc.send(&alice().pay(0, PAYEE, 1)).await;
    commit_unheard(&world);
    rpc.wait_for("kestrel_getPipeline", json!([]), |it| it["harrowgateReachable"] == false).await;
    let nonce = rpc.try_call("eth_getTransactionCount", json!([alice().address, "latest"])).await;
    assert!(nonce != Ok(hex(0)), "a stock client got an old nonce");
}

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
#[should_panic(expected = "the earlier attempt was named")]
async fn of_two_senders_attempts_at_a_withdrawal_in_one_block_the_later_one_is_named() {
    let (world, rpc) = World::start().await;
    let attempt = |amount| alice().withdraw(1, B256::ZERO, B256::repeat_byte(9), "bank-02", amount);
    let call = decode(&attempt(5).raw).unwrap();
    // Alice's account passes any call on to the gateway, so Bob can relay her withdrawal.
    let gateway = call.to().unwrap();
    let forwarder =
        [&hex!("60218060095f395ff3365f5f375f5f365f3473")[..], &gateway[..], &hex!("5af100")];
    world.stores().append(bob().sign(unsigned(0, TxKind::Create, 0, forwarder.concat())));
    world.stores().append(delegation(bob(), 1, alice(), 0, bob().address.create(0)));
    world.finalize(&rpc).await;

    let mut relayed = unsigned(2, alice().address.into(), 0, call.input().to_vec());
    relayed.value = call.value();
    // The gateway reverts a withdrawal of nothing.
    let (refused, reverted) = (bob().sign(relayed), attempt(0));
    world.stores().deny(refused.hash, Reason::AllocationMissing);
    world.stores().append(refused.clone());
    world.stores().append(reverted.clone());
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    assert_eq!(rpc.status(&reverted).await["status"], "finalized");
    let id = gateway::withdrawal_id(7447, alice().address, B256::ZERO);
    let named = &rpc.call("kestrel_getWithdrawalStatus", json!([id])).await["transactionHash"];
    assert!(*named != json!(refused.hash), "the earlier attempt was named");
    assert_eq!(*named, json!(reverted.hash));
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
#[should_panic(expected = "the pending nonce missed a creation")]
async fn the_pending_nonce_counts_a_delegated_wallets_creation_behind_an_unjudged_leg() {
    // Deploys code that creates an empty contract.
    let factory = hex!("645f5f5ff0005f526005601bf3");
    let (world, rpc) = World::start().await;
    world.stores().append(bob().sign(unsigned(0, TxKind::Create, 0, factory.into())));
    world.stores().append(delegation(bob(), 1, alice(), 0, bob().address.create(0)));
    world.finalize(&rpc).await;
    // The authorization has spent her nonce 0, and the call that came with it nonce 1.
    world.stores().pause_builder();
    rpc.send(&withdrawal(bob(), 2)).await;
    rpc.send(&alice().sign(unsigned(2, alice().address.into(), 0, Vec::new()))).await;
    let nonce = rpc.try_call("eth_getTransactionCount", json!([alice().address, "pending"])).await;
    assert!(nonce != Ok(hex(3)), "the pending nonce missed a creation");
}
