//! Only the first send of any bytes gets the hash.

use std::time::Duration;

use futures::future::join_all;
use kestrel_protocol::log::SignedTx;
use serde_json::{Value, json};

use crate::world::{PAYEE, Rpc, World, alice, bob, hex, is_in_doubt, request, until};

/// The code and the data are those of a send in doubt, so that no program takes it for a rejection.
#[track_caller]
pub fn assert_already_known(error: &Value, tx: &SignedTx) {
    assert_eq!((&error["code"], &error["data"]), (&json!(-32010), &json!(tx.hash)));
    assert!(error["message"].as_str().unwrap().starts_with("already known"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn equal_sends_succeed_once_at_whichever_nodes_they_arrive() {
    let (world, first) = World::start().await;
    let second = world.launch("rpc-2").await.ready().await;
    for nonce in 0..10 {
        let payment = alice().pay(nonce, PAYEE, 1);
        let sends = [&first, &second, &first, &second].map(|rpc| rpc.try_send(&payment));
        let answers = join_all(sends).await;
        let (successes, errors): (Vec<_>, Vec<_>) = answers.into_iter().partition(Result::is_ok);
        assert_eq!(successes.len(), 1, "{errors:?}");
        errors.into_iter().for_each(|error| assert_already_known(&error.unwrap_err(), &payment));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn equal_sends_in_one_batch_succeed_once_and_a_retry_inside_the_node_is_no_repeat() {
    let (world, rpc) = World::start().await;
    let payment = alice().pay(0, PAYEE, 1);
    let calls = (0..10).map(|id| request(id, "eth_sendRawTransaction", json!([payment.raw])));
    let replies = rpc.post(Value::from_iter(calls).to_string()).await;
    assert_eq!(replies[0]["result"], json!(payment.hash));
    (1..10).for_each(|id| assert_already_known(&replies[id]["error"], &payment));

    let retried = alice().pay(1, PAYEE, 1);
    world.stores().loses_one_reply = true;
    rpc.send(&retried).await;
    assert_eq!(world.stores().copies(retried.hash), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn equal_sends_succeed_once_although_the_node_appends_them_all_twice() {
    let (world, rpc) = World::start().await;
    rpc.send(&alice().pay(0, PAYEE, 1)).await;
    world.stores().loses_one_reply = true;
    let payment = alice().pay(1, PAYEE, 1);
    let calls = (0..3).map(|id| request(id, "eth_sendRawTransaction", json!([payment.raw])));
    let replies = rpc.post(Value::from_iter(calls).to_string()).await;
    assert_eq!(world.stores().copies(payment.hash), 6);
    assert_eq!(replies[0]["result"], json!(payment.hash));
    (1..3).for_each(|id| assert_already_known(&replies[id]["error"], &payment));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn equal_sends_succeed_once_at_a_node_whose_feed_has_stalled() {
    let (world, rpc) = World::start().await;
    let (own, elsewhere) = (alice().pay(0, PAYEE, 1), bob().pay(0, PAYEE, 1));
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    let (first, second) = tokio::join!(rpc.try_send(&own), rpc.try_send(&own));
    assert_already_known(&first.clone().and(second.clone()).unwrap_err(), &own);
    assert_eq!(first.or(second), Ok(json!(own.hash)));

    world.stores().races_next_append = Some(elsewhere.clone());
    assert_already_known(&rpc.try_send(&elsewhere).await.unwrap_err(), &elsewhere);
    assert_eq!(world.stores().copies(elsewhere.hash), 2);

    world.stores().feed_stops_at = None;
    for payment in [&own, &elsewhere] {
        rpc.wait_for_status(payment, "accepted").await;
        assert_already_known(&rpc.resend(payment).await.unwrap_err(), payment);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retried_call_does_not_take_an_equal_sends_copy_for_its_own() {
    let (world, rpc) = World::start().await;
    rpc.send(&bob().pay(0, PAYEE, 1)).await;
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    let payment = alice().pay(0, PAYEE, 1);
    world.stores().delayed = Some(Vec::new());
    let retried = rpc.try_send(&payment);
    let other = async {
        until(async || world.stores().delayed.as_ref().is_some_and(|it| !it.is_empty())).await;
        world.stores().delayed = None;
        world.stores().loses_one_reply = true;
        rpc.try_send(&payment).await
    };
    let (retried, other) = tokio::join!(retried, other);
    assert!(retried.is_ok() != other.is_ok(), "{retried:?} and {other:?}");
}

/// The node's call to the log is sent again without the sends of those who have gone.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sole_send_is_no_repeat_although_others_in_its_call_to_the_log_hang_up() {
    let (world, rpc) = World::start().await;
    let [staying, leaving] =
        [alice(), bob()].map(|it| Vec::from_iter((0..30).map(|nonce| it.pay(nonce, PAYEE, 1))));
    world.stores().loses_replies = true;
    let hanging_up = async {
        let has_both =
            |(a, b): (&SignedTx, &SignedTx)| [a, b].iter().all(|tx| world.stores().has(tx.hash));
        tokio::select! {
            _ = join_all(leaving.iter().map(|tx| rpc.try_send(tx))) => {}
            () = until(async || staying.iter().zip(&leaving).all(has_both)) => {}
        }
        // If the node is slower than this to notice, the test shows nothing.
        tokio::time::sleep(Duration::from_millis(300)).await;
        let stores = &mut *world.stores();
        stores.raise_fence();
        stores.loses_replies = false;
    };
    let sends = join_all(staying.iter().map(|tx| rpc.try_send(tx)));
    for answer in tokio::join!(sends, hanging_up).0 {
        assert!(answer.is_ok() || is_in_doubt(&answer), "{answer:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_equal_payments_only_one_succeeds_however_late_the_second_arrives() {
    let (world, first) = World::start().await;
    let second = world.launch("rpc-2").await.ready().await;
    // The wallet has signed them all with the nonce that it read once.
    let payment = alice().pay(0, PAYEE, 1);
    let repeat = async |rpc: &Rpc| {
        assert_already_known(&rpc.resend(&payment).await.unwrap_err(), &payment);
    };
    first.send(&payment).await;
    for _ in 0..7 {
        tokio::time::sleep(Duration::from_millis(1_200)).await;
        repeat(&first).await;
    }
    world.stores().forget_repeats();
    join_all([&first, &second].map(&repeat)).await;
    for _ in 0..3 {
        world.finalize(&first).await;
        world.stores().forget_repeats();
        join_all([&first, &second].map(&repeat)).await;
    }
    world.lose_history(second).await;
    repeat(&world.launch("rpc-2").await.ready().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_number_of_repeats_gets_a_final_payment_a_second_hash() {
    let (world, first) = World::start().await;
    let front = world.front("front-1", 1).await;
    let payment = alice().pay(0, PAYEE, 1);
    first.send(&payment).await;
    world.finalize(&first).await;
    for _ in 0..13 {
        tokio::time::sleep(Duration::from_millis(1_100)).await;
        for node in [&first, &front] {
            assert_already_known(&node.resend(&payment).await.unwrap_err(), &payment);
        }
    }
    assert_eq!(first.pending_nonce(alice()).await, hex(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_the_node_has_not_read_and_the_log_has_forgotten_is_still_found() {
    let (world, rpc) = World::start().await;
    let (old, new) = (alice().pay(0, PAYEE, 1), [0, 1].map(|nonce| bob().pay(nonce, PAYEE, 1)));
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    world.stores().append(old.clone());
    world.stores().forget_repeats();
    let (repeated, sent) = tokio::join!(rpc.try_send(&old), rpc.try_send(&new[0]));
    assert_already_known(&repeated.unwrap_err(), &old);
    assert_eq!(sent, Ok(json!(new[0].hash)));

    // If the log cannot be searched either, nothing shows that a send is the first.
    world.stores().holds_log_end = true;
    assert!(is_in_doubt(&rpc.try_send(&new[1]).await));
}
