//! A batch's sends have the order and the answers that they would have one by one.

use kestrel_chain::testing;
use kestrel_protocol::log::SignedTx;
use serde_json::{Value, json};

use crate::{
    cut_off::commit_unheard,
    overload::send_batch,
    world::{PAYEE, World, alice, bob, hex, is_in_doubt, is_shed, request, until},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_rejects_no_wallet_that_its_earlier_sends_have_funded() {
    let (_world, rpc) = World::start().await;
    rpc.send(&alice().pay(0, PAYEE, 1)).await;
    assert_eq!(rpc.pending_nonce(alice()).await, hex(1));
    let [first, second] = [98, 99].map(testing::Wallet::new);
    let batch = [
        alice().pay(0, PAYEE, 2),
        alice().pay(1, first.address, testing::BALANCE / 4),
        first.pay(0, second.address, testing::BALANCE / 8),
        second.pay(0, PAYEE, 1),
    ];
    let answers = send_batch(&rpc, &batch.each_ref()).await;
    assert!(answers[0].is_err() && answers[1..].iter().all(Result::is_ok), "{answers:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_send_of_a_batch_does_not_change_why_an_earlier_one_is_rejected() {
    let (_world, rpc) = World::start().await;
    let batch = [testing::BALANCE, 1].map(|amount| alice().pay(0, PAYEE, amount));
    let answers = send_batch(&rpc, &batch.each_ref()).await;
    assert_eq!(answers[0].as_ref().unwrap_err()["data"]["reason"], "insufficient_funds");
    assert_eq!(answers[1], Ok(json!(batch[1].hash)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_send_of_a_batch_overtakes_one_that_an_earlier_send_has_funded() {
    let (world, rpc) = World::start().await;
    let new = testing::Wallet::new(99);
    let mut batch = vec![alice().pay(0, new.address, testing::BALANCE / 2), new.pay(0, PAYEE, 1)];
    // They fill several groups.
    batch.extend((0..200).map(|nonce| bob().pay(nonce, PAYEE, 1)));
    assert!(send_batch(&rpc, &Vec::from_iter(&batch)).await.iter().all(Result::is_ok));
    let block = world.finalize(&rpc).await;
    assert!(block.txs.iter().map(|tx| tx.hash).eq(batch.iter().map(|tx| tx.hash)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn plain_and_synchronous_sends_of_one_batch_keep_their_order() {
    let (world, rpc) = World::start().await;
    let txs = Vec::from_iter((0..3).flat_map(|it| [alice(), bob()].map(|w| w.pay(it, PAYEE, 1))));
    let call = |(id, tx): (usize, &SignedTx)| match id % 2 {
        0 => request(id, "eth_sendRawTransaction", json!([tx.raw])),
        _ => request(id, "eth_sendRawTransactionSync", json!([tx.raw, 1])),
    };
    let replies = rpc.post(Value::from_iter(txs.iter().enumerate().map(call)).to_string()).await;
    assert_eq!(
        (&replies[4]["result"], &replies[5]["error"]["code"]),
        (&json!(txs[4].hash), &json!(4))
    );
    let block = world.finalize(&rpc).await;
    assert!(block.txs.iter().map(|tx| tx.hash).eq(txs.iter().map(|tx| tx.hash)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_senders_of_a_long_batch_do_not_overtake_a_slow_append() {
    let wallets = Vec::from_iter((0..40).map(testing::Wallet::new));
    let addresses = Vec::from_iter(wallets.iter().map(|it| it.address));
    let sends_of = |it: &testing::Wallet| Vec::from_iter((0..64).map(|n| it.pay(n, PAYEE, 1)));
    let batch = Vec::from_iter(wallets.iter().flat_map(sends_of));
    for is_at_a_front in [false, true] {
        let (genesis, block) = testing::genesis(testing::params(), &addresses);
        let world = World::of(&genesis, block, &addresses).await;
        let rpc = world.run(world.open("rpc-1").await).ready().await;
        let front = world.front("front-1", 1).await;
        world.stores().is_slow_for = Some((batch[0].hash, 3));
        let node = if is_at_a_front { &front } else { &rpc };
        assert!(send_batch(node, &Vec::from_iter(&batch)).await.iter().all(Result::is_ok));
        let block = world.finalize(&rpc).await;
        assert!(block.txs.iter().map(|tx| tx.hash).eq(batch.iter().map(|tx| tx.hash)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_that_runs_out_of_waits_for_funds_adds_nothing_more_and_a_resend_goes_on() {
    let (world, rpc) = World::start().await;
    let new = Vec::from_iter((100..170).map(testing::Wallet::new));
    let mut batch = Vec::new();
    for (nonce, wallet) in (0..).zip(&new) {
        batch.push(alice().pay(nonce, wallet.address, testing::BALANCE / 100));
        batch.push(wallet.pay(0, PAYEE, 1));
    }
    batch.extend((0..200).map(|nonce| bob().pay(nonce, PAYEE, 1)));
    // These leave first, so that the rest gathers behind them.
    let ahead = Vec::from_iter((0..64).map(|_| batch[0].clone()));
    world.stores().is_slow_for = Some((batch[0].hash, 3));
    let answers = send_batch(&rpc, &Vec::from_iter(ahead.iter().chain(&batch[1..]))).await;
    let rest = Vec::from_iter(answers[64..].iter().skip_while(|answer| answer.is_ok()));
    assert!(rest.len() > 200, "the batch had enough waits");
    assert_eq!(rest.into_iter().find(|answer| !is_in_doubt(answer)), None);

    until(async || {
        send_batch(&rpc, &Vec::from_iter(&batch)).await;
        batch.iter().all(|tx| world.stores().has(tx.hash))
    })
    .await;
    let block = world.finalize(&rpc).await;
    assert!(block.txs.iter().map(|tx| tx.hash).eq(batch.iter().map(|tx| tx.hash)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_that_follows_a_send_in_doubt_is_taken_or_rejected_for_funds() {
    let new = testing::Wallet::new(99);
    let funding = vec![alice().pay(0, new.address, testing::BALANCE / 2), new.pay(0, PAYEE, 1)];
    for batch in [funding, Vec::from_iter((0..2_000).map(|nonce| alice().pay(nonce, PAYEE, 1)))] {
        let (world, rpc) = World::start().await;
        world.stores().is_slow_for = Some((batch[0].hash, usize::MAX));
        let answers = send_batch(&rpc, &Vec::from_iter(&batch)).await;
        assert_eq!(answers.iter().find(|answer| !is_in_doubt(answer)), None);
        assert!(!batch.iter().any(|tx| world.stores().has(tx.hash)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_passes_a_send_that_breaks_a_rule_which_may_have_been_lifted() {
    let new = testing::Wallet::new(99);
    let funding = testing::unsigned(0, new.address.into(), testing::BALANCE / 2, vec![0; 1_000]);
    let batch = [alice().sign(funding), new.pay(0, PAYEE, 1), bob().pay(0, PAYEE, 1)];
    for is_at_a_front in [false, true] {
        let (world, rpc) = World::start().await;
        world.stores().amend(|params| params.limits.tx_bytes = 500);
        for _ in 0..3 {
            world.finalize(&rpc).await;
        }
        let front = world.front("front-1", 1).await;
        let node = if is_at_a_front { &front } else { &rpc };
        assert_eq!(node.resend(&batch[0]).await.unwrap_err()["data"]["reason"], "oversized");
        commit_unheard(&world);
        world.stores().amend(|params| *params = testing::params());
        (0..3).for_each(|_| commit_unheard(&world));
        let answers = send_batch(node, &batch.each_ref()).await;
        assert!(answers.iter().all(is_in_doubt), "{answers:?}");
        assert!(!batch.iter().any(|tx| world.stores().has(tx.hash)));

        world.stores().ledger_is_down_for = None;
        until(async || {
            send_batch(node, &batch.each_ref()).await;
            batch.iter().all(|tx| world.stores().has(tx.hash))
        })
        .await;
        let block = world.finalize(&rpc).await;
        assert!(block.txs.iter().map(|tx| tx.hash).eq(batch.iter().map(|tx| tx.hash)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_passes_a_rejection_until_the_log_has_ruled_out_a_copy() {
    let (world, rpc) = World::start().await;
    let mut short_of_gas = testing::unsigned(0, PAYEE.into(), 1, Vec::new());
    short_of_gas.gas_limit = 20_000;
    world.stores().is_unsettled = true;
    for flawed in [alice().sign(short_of_gas), testing::Wallet::new(99).pay(0, PAYEE, 1)] {
        let next = bob().pay(0, PAYEE, 1);
        let answers = send_batch(&rpc, &[&flawed, &next]).await;
        assert!(answers.iter().all(is_in_doubt) && !world.stores().has(next.hash), "{answers:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_wallets_that_a_batch_funds_are_shed_with_their_funding_when_the_log_is_full() {
    let new = Vec::from_iter((100..500).map(testing::Wallet::new));
    let fund = |(nonce, to): (_, &testing::Wallet)| {
        alice().pay(nonce, to.address, testing::BALANCE / 1_000)
    };
    let payments = new.iter().map(|wallet| wallet.pay(0, PAYEE, 1));
    let payroll = Vec::from_iter((0..).zip(&new).map(fund).chain(payments));
    for is_at_a_front in [false, true] {
        let (world, rpc) = World::start().await;
        let front = world.front("front-1", 1).await;
        let node = if is_at_a_front { &front } else { &rpc };
        world.stores().backlog_is_full = true;
        for (answer, tx) in send_batch(node, &Vec::from_iter(&payroll)).await.iter().zip(&payroll) {
            assert!(is_shed(answer, tx), "{answer:?}");
        }
        world.stores().backlog_is_full = false;
        until(async || {
            let answers = send_batch(node, &Vec::from_iter(&payroll)).await;
            assert!(
                answers.iter().all(|it| it.is_ok() || it.as_ref().unwrap_err()["code"] == -32010)
            );
            payroll.iter().all(|tx| world.stores().has(tx.hash))
        })
        .await;
        assert_eq!(world.finalize(&rpc).await.txs.len(), payroll.len());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_follows_a_large_send_is_shed_with_it_although_the_log_has_room_for_small_ones() {
    let (world, rpc) = World::start().await;
    let new = testing::Wallet::new(99);
    let funding = testing::unsigned(0, new.address.into(), testing::BALANCE / 2, vec![0; 1_000]);
    let batch = [alice().sign(funding), bob().pay(0, PAYEE, 1), new.pay(0, PAYEE, 1)];
    world.stores().backlog_is_full_for = Some(batch[0].hash);
    for (answer, tx) in send_batch(&rpc, &batch.each_ref()).await.iter().zip(&batch) {
        assert!(is_shed(answer, tx) && !world.stores().has(tx.hash), "{answer:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_send_whose_nonce_the_pending_block_has_spent_holds_back_nothing() {
    for is_at_a_front in [false, true] {
        let (world, rpc) = World::start().await;
        let front = world.front("front-1", 1).await;
        let node = if is_at_a_front { &front } else { &rpc };
        rpc.resend(&alice().pay(0, PAYEE, 1)).await.unwrap();
        assert_eq!(rpc.pending_nonce(alice()).await, hex(1));
        // No rejection can be given now.
        world.stores().is_unsettled = true;
        let (rival, next) = (alice().pay(0, PAYEE, 2), bob().pay(0, PAYEE, 1));
        let resending = async {
            loop {
                send_batch(node, &[&rival, &next]).await;
            }
        };
        tokio::select! {
            () = until(async || world.stores().has(next.hash)) => {}
            never = resending => never,
        }
        world.stores().is_unsettled = false;
        assert_eq!(node.resend(&rival).await.unwrap_err()["data"]["reason"], "nonce_pending");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_of_a_thousand_sends_takes_one_trip_to_the_log() {
    let (world, rpc) = World::start().await;
    let wallet = alice();
    let batch = Vec::from_iter((0..1_000).map(|nonce| wallet.pay(nonce, PAYEE, 1)));
    world.stores().delayed = Some(Vec::new());
    // No append is answered, so each is the first of its request. A stall can shed the end of one request.
    let is_whole = || world.stores().delayed.iter().flatten().any(|it| it.1.txs.count == 1_000);
    let resending = async {
        loop {
            send_batch(&rpc, &Vec::from_iter(&batch)).await;
        }
    };
    tokio::select! {
        () = until(async || is_whole()) => {}
        never = resending => never,
    }
}
