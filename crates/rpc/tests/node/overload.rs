//! Sends under overload.

use std::{
    cell::{Cell, RefCell},
    time::{Duration, Instant},
};

use futures::future::join_all;
use kestrel_admission::SHEDDING_LASTS;
use kestrel_chain::{Tx, testing};
use kestrel_protocol::log::SignedTx;
use kestrel_rpc_types::limits::SENDS;
use serde_json::{Value, json};

use crate::world::{
    PAYEE, Rpc, World, alice, bob, hex, is_in_doubt, is_shed, request, until, withdrawal,
};

pub async fn send_batch(rpc: &Rpc, txs: &[&SignedTx]) -> Vec<Result<Value, Value>> {
    let call = |(id, tx): (_, &&SignedTx)| request(id, "eth_sendRawTransaction", json!([tx.raw]));
    let replies = rpc.post(Value::from_iter(txs.iter().enumerate().map(call)).to_string()).await;
    let answer = |reply: &Value| reply.get("result").cloned().ok_or_else(|| reply["error"].clone());
    replies.as_array().unwrap().iter().map(answer).collect()
}

/// Stops the log's feed, until the node finds itself so far behind that it takes nothing.
async fn fall_behind(world: &World, rpc: &Rpc, unread: &SignedTx) {
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    world.stores().append(unread.clone());
    // This tells it where the log ends.
    rpc.error("kestrel_getTransactionStatus", json!([unread.hash])).await;
    rpc.wait_for("kestrel_getPipeline", json!([]), |pipeline| pipeline["busy"] == true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shed_send_needs_no_signature_and_no_log_and_denies_no_copy() {
    let (world, rpc) = World::start().await;
    let (unread, new) = (alice().pay(0, PAYEE, 1), bob().pay(0, PAYEE, 1));
    fall_behind(&world, &rpc, &unread).await;
    world.stores().is_unsettled = true;
    let raw = new.raw.slice(..50);
    let garbled = SignedTx { hash: alloy_primitives::keccak256(&raw), raw, ..new.clone() };
    let txs = [&unread, &new, &garbled];
    for (answer, tx) in send_batch(&rpc, &txs).await.iter().zip(txs) {
        assert!(is_shed(answer, tx), "{answer:?}");
    }
    assert_eq!(world.stores().append_calls, 0);

    world.stores().feed_stops_at = None;
    assert_eq!(rpc.resend(&new).await, Ok(json!(new.hash)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_from_a_client_that_was_shed_waits_for_no_rejection_and_is_taken_only_in_order() {
    let (world, rpc) = World::start().await;
    let first = alice().pay(0, PAYEE, 1);
    fall_behind(&world, &rpc, &first).await;
    world.stores().is_unsettled = true;
    let (second, early) = (alice().pay(1, PAYEE, 1), alice().pay(5, PAYEE, 1));
    let unfunded = testing::Wallet::new(99).pay(0, PAYEE, 1);
    assert!(is_shed(&rpc.try_send(&second).await, &second));
    world.stores().feed_stops_at = None;
    assert_eq!(rpc.resend(&second).await, Ok(json!(second.hash)));

    // The node has yet to read the nonce that it has just accepted when the next one comes.
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    let (third, fourth) = (alice().pay(2, PAYEE, 1), alice().pay(3, PAYEE, 1));
    assert_eq!(send_batch(&rpc, &[&third, &early]).await[0], Ok(json!(third.hash)));
    let other = bob().pay(0, PAYEE, 1);
    let answers = send_batch(&rpc, &[&early, &fourth, &unfunded]).await;
    assert!(is_shed(&answers[0], &early) && is_shed(&answers[2], &unfunded), "{answers:?}");
    assert_eq!(answers[1], Ok(json!(fourth.hash)));
    let answers = send_batch(&rpc, &[&unfunded, &other]).await;
    assert!(is_shed(&answers[0], &unfunded) && is_shed(&answers[1], &other), "{answers:?}");
    assert!(!world.stores().has(early.hash) && !world.stores().has(other.hash));

    world.stores().feed_stops_at = None;
    let rpc = rpc.used_by(2);
    assert_eq!(rpc.resend(&early).await, Ok(json!(early.hash)), "another client may be early");
}

/// A wallet's calls can come over any of a proxy's connections, and a phone changes its address.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_send_is_accepted_behind_a_nonce_that_was_just_shed_from_another_address() {
    let (world, mut rpc) = World::start().await;
    fall_behind(&world, &rpc, &alice().pay(0, PAYEE, 1)).await;
    let [shed, behind] = [0, 1].map(|nonce| bob().pay(nonce, PAYEE, 1));
    let mut shed_at = Instant::now();
    assert!(is_shed(&rpc.try_send(&shed).await, &shed));
    world.stores().feed_stops_at = None;
    for address in (2..=255).cycle() {
        rpc = rpc.used_by(address);
        let (asked_at, answer) = (Instant::now(), rpc.try_send(&behind).await);
        if !is_shed(&answer, &behind) {
            // A node forgets a shed send so soon that a starved machine can miss the moment.
            return assert!(shed_at.elapsed() > SHEDDING_LASTS / 2, "{answer:?} follows a gap");
        } else if answer.unwrap_err().to_string().contains("earlier nonces must come first") {
            break;
        }
        shed_at = asked_at;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    for tx in [&shed, &behind] {
        assert_eq!(rpc.resend(tx).await, Ok(json!(tx.hash)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_small_batch_out_of_order_is_taken_beside_a_flood_of_large_ones_from_its_address() {
    let (world, rpc) = World::start().await;
    let flood = alice().pay(0, PAYEE, 1);
    fall_behind(&world, &rpc, &flood).await;
    assert!(is_shed(&send_batch(&rpc, &[&flood; 1_000]).await[0], &flood));
    world.stores().feed_stops_at = None;
    let elsewhere = rpc.used_by(2);
    elsewhere.resend(&alice().pay(1, PAYEE, 1)).await.unwrap();
    let other = elsewhere.used_by(1);
    let shuffled = [1, 0].map(|nonce| bob().pay(nonce, PAYEE, 1));
    assert!(send_batch(&other, &shuffled.each_ref()).await.iter().all(Result::is_ok));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_backlog_of_resends_is_taken_in_any_order_and_passes_no_send_of_its_batch() {
    let (world, rpc) = World::start().await;
    fall_behind(&world, &rpc, &alice().pay(0, PAYEE, 1)).await;
    let wallet = alice();
    let backlog = Vec::from_iter((1..=6_000).rev().map(|nonce| wallet.pay(nonce, PAYEE, 1)));
    let says = |answer: &Result<Value, Value>, words| {
        answer.as_ref().is_err_and(|error| error.to_string().contains(words))
    };
    let resending = async {
        loop {
            send_batch(&rpc, &Vec::from_iter(&backlog)).await;
        }
    };
    let (amount, oldest) = (Cell::new(0), &backlog[0]);
    // A small request is answered at once, so the next comes while the line stands still.
    let new_sends_wait = until(async || {
        amount.update(|it| it + 1);
        let answers = send_batch(&rpc, &[oldest, &bob().pay(0, PAYEE, amount.get())]).await;
        says(&answers[1], "older sends must come first")
    });
    tokio::select! { () = new_sends_wait => {}, never = resending => never }

    world.stores().feed_stops_at = None;
    let first = bob().pay(0, PAYEE, 0);
    let batch = Vec::from_iter([&first].into_iter().chain(&backlog));
    until(async || {
        let answers = send_batch(&rpc, &batch).await;
        assert!(!answers.iter().any(|it| says(it, "earlier nonces must come first")));
        let are_missing = Vec::from_iter(batch.iter().map(|tx| !world.stores().has(tx.hash)));
        assert!(are_missing.is_sorted(), "a send has passed an earlier one of its batch");
        !are_missing[backlog.len()]
    })
    .await;

    // The line must end, though the client goes on sending new payments behind its resends.
    let (wallet, unsent) = (bob(), RefCell::new((1, Vec::new())));
    until(async || {
        let (next, mut txs) = unsent.take();
        txs.extend((next..next + 2_000).map(|nonce| wallet.pay(nonce, PAYEE, 1)));
        let answers = send_batch(&rpc, &Vec::from_iter(&txs)).await;
        txs.retain(|tx| !world.stores().has(tx.hash));
        unsent.replace((next + 2_000, txs));
        answers.last().unwrap().is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resend_that_has_to_be_rejected_does_not_stop_its_clients_line() {
    let (world, rpc) = World::start().await;
    fall_behind(&world, &rpc, &alice().pay(0, PAYEE, 1)).await;
    let (wallet, unfunded) = (alice(), testing::Wallet::new(99).pay(0, PAYEE, 1));
    let backlog = Vec::from_iter((1..=3_000).map(|nonce| wallet.pay(nonce, PAYEE, 1)));
    let batch = Vec::from_iter([&unfunded].into_iter().chain(&backlog));
    for _ in 0..3 {
        assert!(is_shed(&send_batch(&rpc, &batch).await[0], &unfunded));
    }
    world.stores().feed_stops_at = None;
    // The log never has room for this one, which keeps the client among those that are being shed.
    let roomless = bob().pay(0, PAYEE, 1);
    world.stores().backlog_is_full_for = Some(roomless.hash);
    until(async || {
        send_batch(&rpc, &[&roomless]).await;
        let answers = send_batch(&rpc, &batch).await;
        answers[0].as_ref().is_err_and(|it| it["data"]["reason"] == "insufficient_funds")
            && world.stores().has(backlog[backlog.len() - 1].hash)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sends_that_wait_for_the_log_are_bounded_and_the_rest_of_a_batch_is_shed() {
    let (world, rpc) = World::start().await;
    // The log answers nothing, so each send keeps its room.
    world.stores().delayed = Some(Vec::new());
    let payment = alice().pay(0, PAYEE, 1);
    let batch = [&payment; 10_000];
    let mut taken = 0;
    for answers in join_all([(); 6].map(|()| send_batch(&rpc, &batch))).await {
        assert!(answers.iter().all(is_in_doubt));
        assert!(answers.is_sorted_by_key(|answer| is_shed(answer, &payment)));
        taken += answers.iter().filter(|answer| !is_shed(answer, &payment)).count();
    }
    assert!((1..=32_768).contains(&taken), "{taken}");

    world.stores().delayed = None;
    until(async || rpc.call("kestrel_getPipeline", json!([])).await["busy"] == false).await;
    rpc.send(&bob().pay(0, PAYEE, 1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_send_is_not_called_shed_if_an_earlier_attempt_may_have_added_it() {
    let (world, rpc) = World::start().await;
    let payment = alice().pay(0, PAYEE, 1);
    world.stores().loses_replies = true;
    let filling = async {
        until(async || world.stores().has(payment.hash)).await;
        let stores = &mut *world.stores();
        (stores.loses_replies, stores.backlog_is_full) = (false, true);
    };
    let answer = tokio::join!(rpc.try_send(&payment), filling).0;
    assert!(is_in_doubt(&answer) && !is_shed(&answer, &payment), "{answer:?}");
}

/// It gives a node a small part of the default, and scales what that takes up to the whole.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_backlog_fits_in_the_memory_that_the_manual_gives_an_rpc_node() {
    const NODE_BYTES: u64 = 2 << 30;
    const DEFAULT_MIB: u64 = (NODE_BYTES >> 20) / 2;
    let world = World::new(testing::params()).await;
    let mut node = world.open("rpc-1").await;
    node.limits.backlog_mib = Some(1.try_into().unwrap());
    let rpc = world.run(node).ready().await;
    world.stores().pause_builder();
    world.stores().append(withdrawal(bob(), 0));
    let payment = |nonce| alice().pay(nonce, PAYEE, 1);
    let fitting = NODE_BYTES / DEFAULT_MIB / (payment(0).raw.len() + size_of::<Tx>()) as u64;
    let mut taken = 0;
    loop {
        assert!(taken < fitting, "the backlog that is admitted does not fit in an rpc node");
        if is_shed(&rpc.try_send(&payment(taken)).await, &payment(taken)) {
            break;
        }
        (1..100).for_each(|later| _ = world.stores().append(payment(taken + later)));
        taken += 100;
        rpc.wait_for("kestrel_getPipeline", json!([]), |it| {
            it["openTransactions"] == hex(taken + 1)
        })
        .await;
    }
    assert!(taken > 0 && !world.stores().has(payment(taken).hash));

    world.stores().resume_builder();
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    rpc.send(&payment(taken)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_that_is_full_for_a_moment_leaves_no_gap_in_a_batch() {
    // They do not fit in one append.
    let payments = Vec::from_iter((0..5_000).map(|nonce| alice().pay(nonce, PAYEE, 1)));
    for is_at_a_front in [false, true] {
        let (world, rpc) = World::start().await;
        let front = world.front("front-1", 1).await;
        world.stores().backlog_is_full_for = Some(payments[200].hash);
        let node = if is_at_a_front { &front } else { &rpc };
        let answers = send_batch(node, &Vec::from_iter(&payments)).await;
        let taken = answers.iter().take_while(|answer| answer.is_ok()).count();
        assert!(taken <= 200);
        for (answer, payment) in answers.iter().zip(&payments).skip(taken) {
            assert!(is_shed(answer, payment), "{answer:?} follows a gap at {taken}");
        }
        assert!(!world.stores().has(payments[4_999].hash));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_later_nonce_overtakes_a_send_that_is_shed_after_a_second_look() {
    let (world, rpc) = World::start().await;
    let [needy, later] = [bob().pay(0, PAYEE, testing::BALANCE), bob().pay(1, PAYEE, 1)];
    {
        // The node reads of the funds for the first only once it has appended something.
        let mut stores = world.stores();
        (stores.feed_stops_at, stores.feed_resumes_on_append) = (Some(stores.end()), true);
        stores.append(alice().pay(0, bob().address, testing::BALANCE / 2));
        stores.backlog_is_full_for = Some(needy.hash);
    }
    let answers = send_batch(&rpc, &[&alice().pay(1, PAYEE, 1), &needy, &later]).await;
    assert!(answers[0].is_ok() && is_shed(&answers[1], &needy), "{answers:?}");
    assert!(is_shed(&answers[2], &later), "{:?} follows a gap", answers[2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_whose_first_send_is_shed_after_a_second_look_leaves_no_gap() {
    let (world, rpc) = World::start().await;
    let [needy, later] = [bob().pay(0, PAYEE, testing::BALANCE), bob().pay(1, PAYEE, 1)];
    {
        let mut stores = world.stores();
        stores.feed_stops_at = Some(stores.end());
        stores.append(alice().pay(0, bob().address, testing::BALANCE / 2));
        stores.backlog_is_full_for = Some(needy.hash);
    }
    let batch = [&needy, &later, &alice().pay(1, PAYEE, 1)];
    // The node reads of the funds for the first only after it has looked at it once.
    let (answers, ()) = tokio::join!(send_batch(&rpc, &batch), async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        world.stores().feed_stops_at = None;
    });
    assert!(is_shed(&answers[0], &needy), "{answers:?}");
    assert!(is_shed(&answers[1], &later), "{:?} follows a gap", answers[1]);
    assert!(!world.stores().has(later.hash));
    // The last may not overtake the first, so it shares the append that the log turns away.
    assert!(is_shed(&answers[2], batch[2]) && !world.stores().has(batch[2].hash), "{answers:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_is_not_shed_for_sharing_an_append_with_a_large_transaction() {
    let (world, rpc) = World::start().await;
    let large = alice().sign(testing::unsigned(0, PAYEE.into(), 1, vec![0; 1_000]));
    world.stores().backlog_is_full_for = Some(large.hash);
    let answers = send_batch(&rpc, &[&bob().pay(0, PAYEE, 1), &large]).await;
    assert!(answers[0].is_ok() && is_shed(&answers[1], &large), "{answers:?}");

    // A payment of another request shares the append behind it.
    let payment = bob().pay(1, PAYEE, 1);
    let (first, second) = ([&large], [&payment]);
    let (shed, taken) = tokio::join!(send_batch(&rpc, &first), send_batch(&rpc, &second));
    assert!(is_shed(&shed[0], &large) && taken[0].is_ok(), "{shed:?} {taken:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_queues_fill_because_it_is_cut_off_says_so_and_not_that_it_is_overloaded() {
    let (world, rpc) = World::start().await;
    world.take_down_both_groups();
    let tx = alice().pay(0, PAYEE, 1);
    assert!(is_in_doubt(&rpc.try_send(&tx).await));
    until(async || !rpc.node.health.is_in_service()).await;
    // That is more than the gate ever holds.
    let batch = [&tx; 1_000];
    let answers = join_all((0..40).map(|_| send_batch(&rpc, &batch))).await.concat();
    let messages = answers.iter().map(|it| it.as_ref().unwrap_err()["message"].as_str().unwrap());
    let count = |start: &str| messages.clone().filter(|it| it.starts_with(start)).count();
    assert_eq!(count("in doubt: overloaded"), 0);
    assert!(count("in doubt: this node is cut off") > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_catching_up_neither_says_that_it_is_overloaded_nor_answers_at_once() {
    let (world, rpc) = World::start().await;
    fall_behind(&world, &rpc, &alice().pay(0, PAYEE, 1)).await;
    let block = world.stores().propose();
    world.stores().commit(&block);
    until(async || !rpc.node.health.is_in_service()).await;
    // A node that has just been paused gives itself time to read the log, and takes the send.
    let nonce = Cell::new(0);
    until(async || {
        let (tx, asked_at) = (bob().pay(nonce.replace(nonce.get() + 1), PAYEE, 1), Instant::now());
        let Err(error) = rpc.try_send(&tx).await else { return false };
        let message = error["message"].as_str().unwrap();
        assert!(!message.contains("overloaded") && asked_at.elapsed() >= Duration::from_secs(1));
        message.ends_with("to another node")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_sheds_no_sooner_than_it_would_accept() {
    let (world, rpc) = World::start().await;
    world.stores().backlog_is_full = true;
    let tx = bob().pay(0, PAYEE, 1);
    for _ in 0..3 {
        let asked_at = Instant::now();
        assert!(rpc.try_send(&tx).await.is_err() && asked_at.elapsed() >= SENDS.delay / 2);
    }
}
