//! A rejection proves that no earlier copy is in the log, or can still get there.

use futures::future::join_all;
use kestrel_chain::testing::{self, Wallet};
use kestrel_protocol::{NodeTag, Params, log::SignedTx};
use serde_json::Value;

use crate::{
    cut_off::commit_unheard,
    repeating::assert_already_known,
    sending::rejection,
    stores::Stores,
    world::{PAYEE, World, alice, bob, hex, is_in_doubt},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_send_is_turned_away_while_the_log_may_yet_commit_a_copy_and_reads_go_on() {
    let mut params = testing::params();
    params.limits.sender_open = 1;
    let (world, rpc) = World::with(params).await;
    rpc.send(&alice().pay(0, PAYEE, 1)).await;
    // Until the node has read that from the log, it would take a rival and leave it to execution.
    assert_eq!(rpc.pending_nonce(alice()).await, hex(1));
    let cases = [
        (alice().pay(0, PAYEE, 2), "nonce_pending"),
        (alice().pay(1, PAYEE, 1), "sender_quota"),
        (Wallet::new(99).pay(0, PAYEE, 1), "insufficient_funds"),
    ];
    world.stores().is_unsettled = true;
    let sends = join_all(cases.iter().map(async |(tx, reason)| {
        let error = rpc.try_send(tx).await.unwrap_err();
        assert_eq!(error["code"], -32010, "{reason}: {error}");
    }));
    let reads = async {
        assert_eq!(rpc.pending_nonce(alice()).await, hex(1));
        assert_eq!(rpc.status(&cases[0].0).await, Value::Null);
    };
    tokio::join!(sends, reads);

    world.stores().is_unsettled = false;
    for (tx, reason) in &cases {
        assert_eq!(rpc.resend(tx).await.unwrap_err()["data"]["reason"], *reason);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_was_in_doubt_cannot_land_late_even_if_the_logs_clock_is_slow() {
    let (world, rpc) = World::start().await;
    world.stores().stop_clock();
    rpc.send(&bob().pay(0, PAYEE, 1)).await;
    let payment = alice().pay(0, PAYEE, 1);
    world.stores().delayed = Some(Vec::new());
    assert_eq!(rpc.try_send(&payment).await.unwrap_err()["code"], -32010);

    let copies = world.stores().delayed.take().unwrap();
    let rival = alice().pay(0, PAYEE, 2);
    world.stores().append(rival.clone());
    rpc.wait_for_status(&rival, "accepted").await;
    assert_eq!(rpc.pending_nonce(alice()).await, hex(1));
    assert_eq!(rejection(&rpc, &payment).await, "nonce_pending");
    assert!(!copies.is_empty());
    copies.into_iter().for_each(|copy| _ = world.stores().take(copy));
    assert!(!world.stores().has(payment.hash));
}

/// Barriers void every attempt, so the node goes on retrying with new marks until the deadline.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_retry_gives_a_new_mark_to_a_send_that_has_been_answered() {
    let (world, rpc) = World::start().await;
    let other = world.launch("rpc-2").await.ready().await;
    world.stores().settles_before_appends_of = Some(NodeTag::of("rpc-1"));
    let payment = alice().pay(0, PAYEE, 1);
    assert!(is_in_doubt(&rpc.try_send(&payment).await));
    assert!(world.stores().append_calls > 1);

    let rival = alice().pay(0, PAYEE, 2);
    other.send(&rival).await;
    other.wait_for_status(&rival, "accepted").await;
    assert_eq!(other.resend(&payment).await.unwrap_err()["data"]["reason"], "nonce_pending");
    world.stores().settles_before_appends_of = None;
    rpc.send(&bob().pay(0, PAYEE, 1)).await;
    assert!(!world.stores().has(payment.hash));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resend_is_not_rejected_for_a_limit_that_was_amended_after_it_was_accepted() {
    type Amend = fn(&mut Params);
    let amendments: [(_, Amend); 3] = [
        ("underpriced", |params| params.min_gas_price *= 1_000),
        ("gas_cap", |params| params.limits.tx_gas = 50_000),
        ("oversized", |params| params.limits.tx_bytes = 500),
    ];
    let call = |nonce| alice().sign(testing::unsigned(nonce, PAYEE.into(), 1, vec![0; 1_000]));
    join_all(amendments.map(async |(reason, amend)| {
        let (world, rpc) = World::start().await;
        let [paid, unread, new] = [0, 1, 2].map(call);
        rpc.send(&paid).await;
        world.finalize(&rpc).await;
        world.stores().amend(amend);
        for _ in 0..3 {
            world.finalize(&rpc).await;
        }
        assert_eq!(rpc.resend(&new).await.unwrap_err()["data"]["reason"], reason);
        assert_already_known(&rpc.resend(&paid).await.unwrap_err(), &paid);

        world.stores().is_unsettled = true;
        assert!(is_in_doubt(&rpc.try_send(&new).await), "{reason}");
        // No parameter can ever have let these bytes in, so they need no log.
        let garbled = SignedTx { raw: new.raw.slice(..100), ..new };
        assert_eq!(rejection(&rpc, &garbled).await, "undecodable");
        world.stores().is_unsettled = false;

        // A node that had yet to see the amendment has taken this one.
        let end = world.stores().end();
        world.stores().feed_stops_at = Some(end);
        world.stores().append(unread.clone());
        assert_eq!(rpc.try_send(&unread).await.unwrap_err()["code"], -32010, "{reason}");
    }))
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_lost_harrowgate_rejects_nothing_by_a_rule_that_has_been_lifted() {
    type Change = fn(&mut Stores);
    let lift: Change = |it| it.amend(|params| *params = testing::params());
    let rules: [(_, Change, Change); 4] = [
        ("underpriced", |it| it.amend(|params| params.min_gas_price *= 1_000), lift),
        ("gas_cap", |it| it.amend(|params| params.limits.tx_gas = 50_000), lift),
        ("oversized", |it| it.amend(|params| params.limits.tx_bytes = 500), lift),
        (
            "wallet_blocked",
            |it| it.block_wallet(alice().address),
            |it| it.unblock_wallet(alice().address),
        ),
    ];
    let call = alice().sign(testing::unsigned(0, PAYEE.into(), 1, vec![0; 1_000]));
    let answers = join_all(rules.map(async |(reason, impose, lift)| {
        let (world, rpc) = World::start().await;
        impose(&mut world.stores());
        for _ in 0..3 {
            world.finalize(&rpc).await;
        }
        assert_eq!(rpc.resend(&call).await.unwrap_err()["data"]["reason"], reason);
        commit_unheard(&world);
        lift(&mut world.stores());
        (0..3).for_each(|_| commit_unheard(&world));
        let answer = rpc.try_send(&call).await;
        world.stores().ledger_is_down_for = None;
        (answer, rpc.resend(&call).await)
    }));
    let answers = answers.await;
    assert!(answers.iter().all(|it| is_in_doubt(&it.0) && it.1.is_ok()), "{answers:?}");
}
