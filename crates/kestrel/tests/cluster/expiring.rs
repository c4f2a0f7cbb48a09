//! On a chain with deadlines, a payment is final in time or never, and its wallet hears which.
//!
//! A busy machine can expire any payment here, so one that must succeed is signed again until it does.

use std::{fs, time::Duration};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U64, U256};
use kestrel::{client::RpcError, wallet::DEV_KEYS};
use kestrel_chain::testing::{Wallet, unsigned};
use kestrel_protocol::{
    Role, batch::PackedTxs, deadline::accept_before_entry, ledger::GetHead, log::SignedTx,
};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::{
    forcing::force,
    forging::{append, append_unchecked},
    harness::{Devnet, coins, eventually, outcome},
    restoring::until_review_has_begun,
};

/// Only payments that must never be made go here.
const NEVER_PAID: Address = Address::repeat_byte(0xaa);
const PAYEE: Address = Address::repeat_byte(0xbb);
const WITHIN: &str = "3s";
const WITHIN_MS: u64 = 3_000;
const SEND: &str = "eth_sendRawTransaction";

fn signal_all(net: &Devnet, role: Role, signal: Signal) {
    net.client.cluster.of_role(role).for_each(|node| net.signal(&node.name, signal));
}

fn number(value: &Value) -> u64 {
    serde_json::from_value::<U64>(value.clone()).unwrap().to()
}

/// The first answer that is not a doubt.
async fn ask(net: &Devnet, node: &str, method: &str, params: Value) -> Result<Value, RpcError> {
    let url = net.node(node).url.as_ref().unwrap();
    let is_clear = |it: &RpcError| it.code != -32002 && !it.message.starts_with("in doubt");
    let once = async || {
        let answer = net.client.json_rpc.ask(url, method, params.clone()).await.ok()?;
        answer.as_ref().err().is_none_or(is_clear).then_some(answer)
    };
    eventually(method, once).await
}

async fn status(net: &Devnet, node: &str, hash: B256) -> Value {
    ask(net, node, "kestrel_getTransactionStatus", json!([hash])).await.unwrap()
}

async fn until_status(net: &Devnet, node: &str, hash: B256, wanted: &str) -> Value {
    let has_it = async || Some(status(net, node, hash).await).filter(|it| it["status"] == wanted);
    eventually(wanted, has_it).await
}

async fn send(net: &Devnet, tx: &SignedTx) {
    net.client.json_rpc.send_transaction(&net.client.cluster.rpc, tx.raw.clone()).await.unwrap();
}

#[track_caller]
fn assert_expired(answer: Result<Value, RpcError>) {
    let error = answer.unwrap_err();
    assert_eq!((error.code, &error.data["reason"]), (-32003, &json!("expired")), "{error:?}");
}

async fn harrowgates_time_ms(net: &Devnet) -> u64 {
    let ledger = net.client.cluster.operator_net().unwrap().group(Role::Ledger);
    let read = async || ledger.call(&GetHead, Duration::from_secs(5)).await.ok();
    eventually("Harrowgate's head", read).await.time_ms
}

async fn operator(net: &Devnet, method: &str, params: Value) -> Value {
    let token = &net.client.cluster.operator_token;
    eventually(method, async || net.client.ledger(token, method, params.clone()).await.ok()).await
}

/// Returns the hash of the attempt that became final.
async fn pay_in_time(net: &Devnet) -> B256 {
    let attempt = async || {
        let value = U256::from(rand::random::<u32>());
        let hash = net.client.send(DEV_KEYS[0], PAYEE, value, Default::default()).await.ok()?;
        (outcome(&net.client, hash).await.status == "finalized").then_some(hash)
    };
    eventually("a payment in time", attempt).await
}

async fn assert_nothing_was_paid(net: &Devnet) {
    pay_in_time(net).await;
    let balance = ask(net, "rpc-1", "eth_getBalance", json!([NEVER_PAID, "latest"])).await;
    assert_eq!(balance.unwrap(), "0x0");
}

#[tokio::test]
async fn wallets_hear_expired_while_every_verifier_builder_or_prover_is_paused() {
    let net = Devnet::start(&["--settle-within", WITHIN, "--fronts", "1"]).await;
    let allocation = net.client.live_allocation(0, 1, coins(10)).await.unwrap();
    for (round, role) in (0..).zip([Role::Verifier, Role::Builder, Role::Prover]) {
        pay_in_time(&net).await;
        signal_all(&net, role, Signal::SIGSTOP);
        let (wallet, reference) = (Wallet::new(2 * round), B256::ZERO);
        let withdrawal = wallet.withdraw(0, reference, allocation, "bank-02", 1);
        let payment = Wallet::new(2 * round + 1).pay(0, NEVER_PAID, 1);
        send(&net, &withdrawal).await;
        let held_send = json!([payment.raw, 55_000]);
        let answer = ask(&net, "front-1", "eth_sendRawTransactionSync", held_send).await;
        // A send that was repeated after a doubt is not held.
        if !answer.as_ref().is_err_and(|it| it.message.starts_with("already known")) {
            assert_expired(answer);
        }

        for (tx, node) in [(&withdrawal, "rpc-1"), (&payment, "front-1")] {
            let expired = until_status(&net, node, tx.hash, "expired").await;
            let final_by_ms = number(&expired["finalBy"]);
            assert_eq!(final_by_ms, number(&expired["acceptedAt"]) + WITHIN_MS);
            assert!(harrowgates_time_ms(&net).await > final_by_ms, "it expired early");
            assert_expired(ask(&net, node, SEND, json!([tx.raw])).await);
        }
        let id = kestrel_protocol::gateway::withdrawal_id(7447, wallet.address, reference);
        let leg = ask(&net, "rpc-1", "kestrel_getWithdrawalStatus", json!([id])).await.unwrap();
        assert_eq!(leg["status"], "expired");
        let shown = operator(&net, "harrowgate_getAllocation", json!({ "id": allocation })).await;
        assert_eq!(shown["held"], "0x0");

        signal_all(&net, role, Signal::SIGCONT);
        for tx in [&withdrawal, &payment] {
            assert_eq!(outcome(&net.client, tx.hash).await.reason.as_deref(), Some("expired"));
        }
    }
    assert_nothing_was_paid(&net).await;
    let said = net.run(&["status"]).await.stdout;
    assert!(said.contains("final within 3 s or never") && !said.contains("so far: 0"), "{said}");
    net.run(&["audit"]).await.succeeded();
}

#[tokio::test]
async fn without_harrowgate_nothing_more_expires_and_what_has_expired_stays_so() {
    let net = Devnet::start(&["--settle-within", WITHIN]).await;
    let [early, late] = [0, 1].map(|index| Wallet::new(index).pay(0, NEVER_PAID, 1));
    signal_all(&net, Role::Prover, Signal::SIGSTOP);
    send(&net, &early).await;
    until_status(&net, "rpc-1", early.hash, "expired").await;

    signal_all(&net, Role::Ledger, Signal::SIGSTOP);
    append(&net.acting_as("rpc-2"), std::slice::from_ref(&late)).await;
    until_status(&net, "rpc-1", late.hash, "unknown").await;
    tokio::time::sleep(Duration::from_millis(WITHIN_MS + 1_000)).await;
    assert_eq!(status(&net, "rpc-1", late.hash).await["status"], "unknown");
    assert_eq!(status(&net, "rpc-1", early.hash).await["status"], "expired");

    signal_all(&net, Role::Ledger, Signal::SIGCONT);
    until_status(&net, "rpc-1", late.hash, "expired").await;
    signal_all(&net, Role::Prover, Signal::SIGCONT);
    assert_nothing_was_paid(&net).await;
}

#[tokio::test]
async fn an_expired_hash_never_runs_after_a_copy_a_restart_or_the_end_of_the_limit() {
    let mut net = Devnet::start(&[]).await;
    let amend =
        async |net: &Devnet, limit| net.run(&["operator", "amend", "--settle-within", limit]).await;
    amend(&net, "700ms").await.failed_naming(&["from 800 ms", "200 ms", "300 ms", "1.5"]);
    amend(&net, "0s").await.failed_naming(&["off"]);
    amend(&net, WITHIN).await.succeeded();
    let slower = net.run(&["operator", "amend", "--proof-latency", "2600ms"]).await;
    slower.failed_naming(&["from 3100 ms", "not 3000 ms"]);
    assert!(net.run(&["operator", "params"]).await.succeeded().contains("settleWithinMs"));
    // The limit holds once the blocks that were in flight have committed.
    let paid = pay_in_time(&net).await;
    let accepted_at = status(&net, "rpc-1", paid).await["acceptedAt"].take();

    let tx = Wallet::new(0).pay(0, NEVER_PAID, 1);
    signal_all(&net, Role::Builder, Signal::SIGSTOP);
    send(&net, &tx).await;
    until_status(&net, "rpc-1", tx.hash, "expired").await;
    amend(&net, "off").await.succeeded();
    amend(&net, "1h").await.succeeded();
    append(&net.acting_as("rpc-2"), std::slice::from_ref(&tx)).await;
    net.kill("rpc-1").await;
    net.restart("rpc-1");
    net.until_ready("rpc-1").await;
    until_status(&net, "rpc-1", tx.hash, "expired").await;
    signal_all(&net, Role::Builder, Signal::SIGCONT);
    assert_eq!(outcome(&net.client, tx.hash).await.reason.as_deref(), Some("expired"));

    net.stop().await;
    net.resume(&[]).await;
    append(&net.acting_as("rpc-2"), std::slice::from_ref(&tx)).await;
    assert_nothing_was_paid(&net).await;
    assert!(number(&accepted_at) > 0);
    assert_eq!(status(&net, "rpc-2", paid).await["acceptedAt"], accepted_at);
}

/// The log keeps its records, so every payment of the lost period is executed again.
async fn lose_blocks_of_harrowgate(flags: &[&str]) {
    let mut net = Devnet::start(flags).await;
    pay_in_time(&net).await;
    net.kill("ledger-3").await;
    net.run(&["operator", "amend", "--settle-within", WITHIN]).await.succeeded();
    let paid = [pay_in_time(&net).await, pay_in_time(&net).await];
    // No block refuses it, so only the mark can keep it from running.
    let tx = Wallet::new(0).pay(0, NEVER_PAID, 1);
    signal_all(&net, Role::Builder, Signal::SIGSTOP);
    send(&net, &tx).await;
    until_status(&net, "rpc-1", tx.hash, "expired").await;

    force(&mut net, Role::Ledger, "ledger-3").await;
    signal_all(&net, Role::Builder, Signal::SIGCONT);
    until_review_has_begun(&net.client.cluster).await;
    // It fails until the rpc nodes have started over with their alarms, and shown what they had.
    let reopen = async || net.run(&["operator", "reopen", "--confirm-end"]).await;
    eventually("the review end", async || (reopen().await.code == Some(0)).then_some(())).await;
    let nodes = net.client.cluster.nodes.clone();
    let followers = nodes.iter().filter(|node| Role::FOLLOWERS.contains(&node.role));
    for node in followers.clone() {
        net.kill(&node.name).await;
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    followers.for_each(|node| net.restart(&node.name));
    assert_nothing_was_paid(&net).await;
    assert_eq!(outcome(&net.client, tx.hash).await.reason.as_deref(), Some("expired"));
    for hash in paid {
        assert_eq!(outcome(&net.client, hash).await.status, "finalized");
    }
}

#[tokio::test]
async fn after_a_recovery_what_was_final_runs_again_and_what_had_expired_does_not() {
    lose_blocks_of_harrowgate(&["--settle-within", WITHIN]).await;
}

#[tokio::test]
async fn what_had_expired_stays_so_even_if_a_recovery_undoes_the_limit_itself() {
    lose_blocks_of_harrowgate(&[]).await;
}

#[tokio::test]
async fn a_forged_record_makes_nothing_expired() {
    let net = Devnet::start(&["--settle-within", WITHIN]).await;
    let [true_one, marker] = [0, 1].map(|index| Wallet::new(index).pay(0, PAYEE, 1));
    let forged = SignedTx { hash: true_one.hash, ..Wallet::new(2).pay(0, NEVER_PAID, 1) };
    // No verifier can say that it is forged.
    signal_all(&net, Role::Verifier, Signal::SIGSTOP);
    append_unchecked(&net, &[("rpc-2", PackedTxs::pack(&[forged]))]).await;
    send(&net, &marker).await;
    let passed = until_status(&net, "rpc-1", marker.hash, "expired").await;
    assert_eq!(status(&net, "rpc-1", true_one.hash).await, Value::Null);
    send(&net, &true_one).await;
    let own = status(&net, "rpc-1", true_one.hash).await;
    assert!(number(&own["acceptedAt"]) > number(&passed["acceptedAt"]), "{own}");
    signal_all(&net, Role::Verifier, Signal::SIGCONT);
    assert_nothing_was_paid(&net).await;
}

fn pay_before(wallet: u64, to: Address, time_ms: u64) -> SignedTx {
    let access_list = vec![accept_before_entry(time_ms)].into();
    Wallet::new(wallet).sign(TxEip1559 { access_list, ..unsigned(0, to.into(), 1, Vec::new()) })
}

#[tokio::test]
async fn a_send_that_comes_after_its_accept_before_is_rejected_or_refused_on_any_chain() {
    let net = Devnet::start(&["--fronts", "1"]).await;
    let now_ms = harrowgates_time_ms(&net).await;
    let (timely, late) =
        (pay_before(0, PAYEE, now_ms + 3_600_000), pay_before(1, NEVER_PAID, now_ms - 60_000));
    send(&net, &timely).await;
    assert_eq!(outcome(&net.client, timely.hash).await.status, "finalized");
    for node in ["rpc-1", "front-1"] {
        assert_expired(ask(&net, node, SEND, json!([late.raw])).await);
        assert_eq!(status(&net, node, late.hash).await, Value::Null);
    }

    // A node that is behind may let it in. It then takes nothing else with it.
    let wallet = Wallet::new(1);
    let [second, first] = [1, 0].map(|nonce| wallet.pay(nonce, PAYEE, 1));
    append(&net.acting_as("rpc-2"), &[second.clone(), late.clone(), first]).await;
    assert_eq!(outcome(&net.client, late.hash).await.reason.as_deref(), Some("expired"));
    assert_eq!(outcome(&net.client, second.hash).await.status, "finalized");

    let list = [accept_before_entry(now_ms)];
    let call = json!([{ "from": wallet.address, "to": PAYEE, "accessList": list }]);
    let made = ask(&net, "rpc-1", "eth_createAccessList", call).await.unwrap();
    assert_eq!((&made["accessList"], number(&made["gasUsed"])), (&json!(list), 23_400));
}
