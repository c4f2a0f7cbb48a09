//! Blocks and their time go on, whatever the log holds and however few the provers are.

use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::{Address, B256, Bytes, U64, U256};
use alloy_sol_types::SolValue;
use kestrel_chain::testing::{Wallet, unsigned};
use kestrel_protocol::{
    Role,
    log::{ControlRecord, Publish, SignedTx},
};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::{
    crowd::{assert_all, deploy, outcomes, send, signal_all},
    harness::{Devnet, eventually},
};

/// Reverts unless the block's time is between the two words of its input, both included.
const WINDOW: &str = concat!(
    "5f354210",   // The time is before the first word,
    "6020354211", // or after the second:
    "17600e5700", // if so jump, and otherwise stop.
    "5b5f5ffd",
);

fn now_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn between(from_s: u64, to_s: u64) -> Vec<u8> {
    (U256::from(from_s), U256::from(to_s)).abi_encode()
}

fn payment(wallet: u64, nonce: u64) -> SignedTx {
    Wallet::new(wallet).pay(nonce, Address::ZERO, 1)
}

async fn head(net: &Devnet) -> u64 {
    net.client.rpc::<U64>("eth_blockNumber", json!([])).await.unwrap().to()
}

#[tokio::test]
async fn on_an_idle_chain_a_time_lock_opens_and_confirmations_go_on() {
    let net = Devnet::start(&[]).await;
    let lock = deploy(&net, Wallet::new(0), WINDOW).await;
    let (last_busy, opens_s) = (head(&net).await, now_s() + 3);
    let estimate = async |from_s| {
        let call = json!([{ "to": lock, "data": Bytes::from(between(from_s, u64::MAX)) }]);
        net.client.rpc::<U64>("eth_estimateGas", call).await.ok()
    };
    eventually("the lock open", async || estimate(opens_s).await).await;
    assert_eq!(estimate(opens_s + 3600).await, None);
    eventually("confirmations", async || (head(&net).await >= last_busy + 2).then_some(())).await;
}

#[tokio::test]
async fn control_records_drain_with_no_transaction_behind_them() {
    // A node may publish about one such batch a second.
    const BATCHES: u64 = 5;
    const RECORDS: u64 = 1000;
    let net = Devnet::start(&[]).await;
    let log = net.acting_as("verifier-1").group(Role::Log);
    let call = Publish(vec![ControlRecord::Forged(Vec::new()); RECORDS as usize]);
    for _ in 0..BATCHES {
        eventually("an append", async || log.call(&call, Duration::from_secs(60)).await.ok()).await;
    }

    let token = &net.client.cluster.operator_token;
    eventually("a commit past them", async || {
        let number = json!({ "number": U64::from(head(&net).await) });
        let commit: Value = net.client.ledger(token, "harrowgate_getCommit", number).await.ok()?;
        let end: U64 =
            serde_json::from_value(commit["submission"]["manifest"]["end"].clone()).ok()?;
        (end >= U64::from(BATCHES * RECORDS)).then_some(())
    })
    .await;
    send(&net, &[payment(0, 0)]).await;
    assert_all(&net, &[payment(0, 0)], "succeeded").await;
}

#[tokio::test]
async fn with_blocks_of_one_second_no_two_share_a_second() {
    let net = Devnet::start(&["--block-time", "1s", "--wallets", "20"]).await;
    let mut ticks = tokio::time::interval(Duration::from_millis(700));
    let mut payments = Vec::new();
    for turn in 0..16 {
        ticks.tick().await;
        let tx = match turn % 4 {
            0 => Wallet::new(turn).withdraw(0, B256::ZERO, B256::ZERO, "bank-02", 1),
            // It is queued, since nonce 0 never comes.
            1 => payment(turn, 1),
            _ => {
                payments.push(payment(turn, 0));
                payment(turn, 0)
            }
        };
        send(&net, &[tx]).await;
    }
    assert_all(&net, &payments, "succeeded").await;

    let mut times = Vec::<U64>::new();
    for number in 0..=head(&net).await {
        let read = net.client.rpc("eth_getBlockByNumber", json!([U64::from(number), false]));
        let mut block: Value = read.await.unwrap();
        times.push(serde_json::from_value(block["timestamp"].take()).unwrap());
    }
    assert!(times.is_sorted_by(|earlier, later| earlier < later), "{times:?}");
}

#[tokio::test]
async fn a_permit_that_had_expired_when_it_was_signed_fails_while_provers_are_paused() {
    let net = Devnet::start(&["--wallets", "40"]).await;
    let permit = deploy(&net, Wallet::new(0), WINDOW).await;
    let sign = |wallet, deadline_s| {
        Wallet::new(wallet).sign(unsigned(0, permit.into(), 0, between(0, deadline_s)))
    };
    signal_all(&net, Role::Prover, Signal::SIGSTOP);
    let mut ticks = tokio::time::interval(Duration::from_millis(200));
    let mut expired = Vec::new();
    for wallet in 2..40 {
        ticks.tick().await;
        expired.push(sign(wallet, now_s() - 2));
        send(&net, &expired[expired.len() - 1..]).await;
    }
    let valid = [sign(1, now_s() + 3600)];
    send(&net, &valid).await;
    signal_all(&net, Role::Prover, Signal::SIGCONT);
    assert_all(&net, &expired, "reverted").await;
    assert_eq!(outcomes(&net, &valid).await, ["succeeded"]);
}
