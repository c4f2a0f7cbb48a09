//! On a chain with deadlines, a payment is final in time or never, and its wallet hears which.
//!
//! A busy machine can expire any payment here, so one that must succeed is signed again until it does.

mod restored_logs;

use std::{fs, time::Duration};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U64, U256};
use kestrel::{client::RpcError, wallet::DEV_KEYS};
use kestrel_chain::testing::{Then, Wallet, unsigned};
use kestrel_faults::{Control, Fault, Syncs};
use kestrel_protocol::{
    Amendment, Position, Role, SecretKey,
    batch::PackedTxs,
    deadline::accept_before_entry,
    ledger::{GetHead, Heartbeat, LedgerUpdate, ShowSignedHead, SignedUpdate},
    log::SignedTx,
    terms::Terms,
    undone::BlockLink,
};
use kestrel_refusals::{Entry, Expiry, Recorder, Sealed, THEN_POSTPONED, journal};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{
    bootstrapping::stalled_saying,
    forcing::{force, lose_all_but, order, start_group},
    forging::{append, append_unchecked},
    harness::{Devnet, Ran, coins, eventually, once, outcome},
    losing_every_disk::{objects, until_archived},
    outlasting::set_fault,
    restoring::{reopen, reopen_without_consent, restore, until_review_has_begun},
};

/// Only payments that must never be made go here.
const NEVER_PAID: Address = Address::repeat_byte(0xaa);
const PAYEE: Address = Address::repeat_byte(0xbb);
const WITHIN: &str = "3s";
const WITHIN_MS: u64 = 3_000;
const ACCEPT: &str = "--accept-lost-refusals";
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

/// No rpc node takes a send behind one that has expired. This one was on its way to the log already.
async fn send_past_the_gate(net: &Devnet, tx: &SignedTx) {
    append(&net.acting_as("rpc-2"), std::slice::from_ref(tx)).await;
}

#[track_caller]
fn assert_expired(answer: Result<Value, RpcError>) {
    let error = answer.unwrap_err();
    assert_eq!((error.code, &error.data["reason"]), (-32003, &json!("expired")), "{error:?}");
}

async fn harrowgates_head(net: &Devnet) -> Heartbeat {
    let ledger = net.client.cluster.operator_net().unwrap().group(Role::Ledger);
    let read = async || ledger.call(&GetHead, Duration::from_secs(5)).await.ok();
    eventually("Harrowgate's head", read).await
}

async fn harrowgates_time_ms(net: &Devnet) -> u64 {
    harrowgates_head(net).await.time_ms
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

/// Pauses a role, and has a payment and a withdrawal expire. Returns whether the withdrawal had a hold.
async fn expire_while_paused(net: &Devnet, role: Role, allocation: B256, round: u64) -> bool {
    let held = async || {
        let shown = operator(net, "harrowgate_getAllocation", json!({ "id": allocation })).await;
        shown["held"] != "0x0"
    };
    pay_in_time(net).await;
    signal_all(net, role, Signal::SIGSTOP);
    let (wallet, reference) = (Wallet::new(2 * round), B256::ZERO);
    let withdrawal = wallet.withdraw(0, reference, allocation, "bank-02", 1);
    let payment = Wallet::new(2 * round + 1).pay(0, NEVER_PAID, 1);
    let held_send = ask(net, "front-1", "eth_sendRawTransactionSync", json!([payment.raw, 55_000]));
    // It goes second, since the payment would be turned away behind one that had expired.
    let withdraw = async {
        let is_taken = async || status(net, "rpc-1", payment.hash).await.is_object().then_some(());
        eventually("the payment in the log", is_taken).await;
        send_past_the_gate(net, &withdrawal).await;
        let is_held_or_over = async || {
            let is_over = status(net, "rpc-1", withdrawal.hash).await["status"] == "expired";
            Some(held().await).filter(|is_held| *is_held || is_over)
        };
        eventually("a hold, or the withdrawal's end", is_held_or_over).await
    };
    let (answer, was_held) = tokio::join!(held_send, withdraw);
    // A send that was repeated after a doubt is not held.
    if !answer.as_ref().is_err_and(|it| it.message.starts_with("already known")) {
        assert_expired(answer);
    }

    for (tx, node) in [(&withdrawal, "rpc-1"), (&payment, "front-1")] {
        let expired = until_status(net, node, tx.hash, "expired").await;
        let final_by_ms = number(&expired["finalBy"]);
        assert_eq!(final_by_ms, number(&expired["acceptedAt"]) + WITHIN_MS);
        assert!(harrowgates_time_ms(net).await > final_by_ms, "it expired early");
        assert_expired(ask(net, node, SEND, json!([tx.raw])).await);
    }
    let id = kestrel_protocol::gateway::withdrawal_id(7447, wallet.address, reference);
    let leg = ask(net, "rpc-1", "kestrel_getWithdrawalStatus", json!([id])).await.unwrap();
    assert_eq!(leg["status"], "expired");
    assert!(!held().await);

    signal_all(net, role, Signal::SIGCONT);
    for tx in [&withdrawal, &payment] {
        assert_eq!(outcome(&net.client, tx.hash).await.reason.as_deref(), Some("expired"));
    }
    was_held
}

#[tokio::test]
async fn wallets_hear_expired_while_every_verifier_builder_or_prover_is_paused() {
    let flags = ["--settle-within", WITHIN, "--fronts", "1", "--wallets", "60"];
    let net = Devnet::start(&flags).await;
    let allocation = net.client.live_allocation(0, 1, coins(10)).await.unwrap();
    let mut rounds = 0..30;
    for role in [Role::Verifier, Role::Builder, Role::Prover] {
        // Only a builder asks for a hold. On a busy machine the time may be up before it has.
        loop {
            let round = rounds.next().expect("a withdrawal has a hold");
            if expire_while_paused(&net, role, allocation, round).await || role == Role::Builder {
                break;
            }
        }
    }
    assert_nothing_was_paid(&net).await;
    let said = net.status_saying(None, "final within 3 s or never").await;
    assert!(!said.contains("so far: 0"), "{said}");
    net.run(&["audit"]).await.succeeded();
}

#[tokio::test]
async fn no_new_send_is_taken_until_a_block_has_refused_what_has_expired() {
    let net = Devnet::start(&["--settle-within", WITHIN, "--fronts", "1"]).await;
    let (expired, new) = (expire_unsealed(&net, 0).await, Wallet::new(1).pay(0, NEVER_PAID, 1));
    for node in ["rpc-1", "rpc-2"] {
        let pipeline = async || ask(&net, node, "kestrel_getPipeline", json!([])).await.unwrap();
        let sheds =
            async || (pipeline().await["deadlines"]["expiredBacklog"] == true).then_some(());
        eventually("an expired backlog", sheds).await;
    }
    for node in ["rpc-1", "front-1"] {
        let url = net.node(node).url.as_ref().unwrap();
        let is_shed = async || {
            let answer =
                net.client.json_rpc.ask::<Value>(url, SEND, json!([new.raw])).await.ok()?;
            answer.unwrap_err().message.contains("yet to refuse").then_some(())
        };
        eventually("a send that is shed", is_shed).await;
        assert_expired(ask(&net, node, SEND, json!([expired.raw])).await);
        // A wallet that resent this would only have it refused, along with all that it signed meanwhile.
        let behind = Wallet::new(0).pay(1, NEVER_PAID, 1);
        let rejection = ask(&net, node, SEND, json!([behind.raw])).await.unwrap_err();
        assert_eq!(rejection.data["reason"], "sender_backoff");
    }
    stalled_saying(net.home(), ".kestrel", "no new one is taken until a block has refused").await;

    signal_all(&net, Role::Builder, Signal::SIGCONT);
    assert_nothing_was_paid(&net).await;
    assert_eq!(status(&net, "rpc-1", new.hash).await, Value::Null);
}

#[tokio::test]
async fn a_withdrawal_id_is_not_expired_while_a_later_transaction_may_settle_it() {
    let net = Devnet::start(&["--settle-within", WITHIN]).await;
    let allocation = net.client.live_allocation(0, 1, coins(10)).await.unwrap();
    let wallet = Wallet::new(0);
    let [early, fresh] = [1, 0].map(|it| wallet.withdraw(it, B256::ZERO, allocation, "bank-02", 1));
    signal_all(&net, Role::Builder, Signal::SIGSTOP);
    send(&net, &early).await;
    until_status(&net, "rpc-1", early.hash, "expired").await;
    send_past_the_gate(&net, &fresh).await;
    let id = kestrel_protocol::gateway::withdrawal_id(7447, wallet.address, B256::ZERO);
    let leg = ask(&net, "rpc-1", "kestrel_getWithdrawalStatus", json!([id])).await.unwrap();
    assert_eq!(leg["transactionHash"], json!(fresh.hash), "{leg}");
}

#[tokio::test]
async fn a_block_that_is_held_up_past_the_mark_never_commits_and_a_timely_one_can_be_repeated() {
    let net =
        Devnet::start(&["--settle-within", "5s", "--proof-latency", "2s", "--provers", "12"]).await;
    let timely = status(&net, "rpc-1", pay_in_time(&net).await).await["blockNumber"].take();

    // The block is proved and confirmed while Harrowgate is frozen.
    let tx = Wallet::new(0).pay(0, NEVER_PAID, 1);
    signal_all(&net, Role::Verifier, Signal::SIGSTOP);
    send(&net, &tx).await;
    net.client.wait_for(tx.hash, |it| it.block_number.is_some() || it.status == "expired").await;
    signal_all(&net, Role::Ledger, Signal::SIGSTOP);
    signal_all(&net, Role::Verifier, Signal::SIGCONT);
    sleep(Duration::from_secs(6)).await;
    signal_all(&net, Role::Ledger, Signal::SIGCONT);
    assert_eq!(outcome(&net.client, tx.hash).await.reason.as_deref(), Some("expired"));

    let commit = operator(&net, "harrowgate_getCommit", json!({ "number": timely })).await;
    let (token, submission) = (&net.client.cluster.builder_token, &commit["submission"]);
    let repeat =
        async || net.client.ledger(token, "harrowgate_commit", submission.clone()).await.ok();
    let verdict: Value = eventually("a verdict", repeat).await;
    assert_eq!(verdict["outcome"], "committed");
    assert_nothing_was_paid(&net).await;
}

#[tokio::test]
async fn a_freeze_and_a_heavy_call_expire_nothing_and_the_survivors_keep_their_order() {
    let net = Devnet::start(&["--settle-within", "10m"]).await;
    let allocation = net.client.live_allocation(0, 1, coins(10)).await.unwrap();
    signal_all(&net, Role::Prover, Signal::SIGSTOP);
    let leg = Wallet::new(0).withdraw(0, B256::ZERO, allocation, "bank-02", 1);
    let heavy = Wallet::new(1).heavy(0, 30_000, Then::Stop);
    let survivors = Vec::from_iter(
        [heavy].into_iter().chain((2..6).map(|it| Wallet::new(it).pay(0, PAYEE, 1))),
    );
    append(&net.acting_as("rpc-2"), &[std::slice::from_ref(&leg), &survivors].concat()).await;
    let places = async || {
        let mut places = Vec::new();
        for tx in &survivors {
            places.push(
                net.client.wait_for(tx.hash, |it| it.block_number.is_some()).await.block_number,
            );
        }
        places
    };
    let before = places().await;
    net.run(&["operator", "freeze", "bank-02"]).await.succeeded();
    signal_all(&net, Role::Prover, Signal::SIGCONT);
    assert_eq!(outcome(&net.client, leg.hash).await.reason.as_deref(), Some("bank_frozen"));
    let mut indexes = Vec::new();
    for tx in &survivors {
        assert_eq!(outcome(&net.client, tx.hash).await.status, "finalized");
        let receipt = ask(&net, "rpc-1", "eth_getTransactionReceipt", json!([tx.hash])).await;
        indexes.push(number(&receipt.unwrap()["transactionIndex"]));
    }
    assert_eq!(places().await, before);
    assert!(indexes[1..].is_sorted(), "{indexes:?}");
    assert!(net.status_saying(None, "so far: ").await.contains("so far: 0"));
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
    sleep(Duration::from_millis(WITHIN_MS + 1_000)).await;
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
    amend(&net, "1day").await.succeeded();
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

/// It returns their names.
async fn destroy_followers(net: &mut Devnet) -> Vec<String> {
    let mut followers = net.client.cluster.nodes.clone();
    followers.retain(|node| Role::FOLLOWERS.contains(&node.role));
    for node in &followers {
        net.kill(&node.name).await;
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    followers.into_iter().map(|node| node.name).collect()
}

async fn empty_followers(net: &mut Devnet) {
    destroy_followers(net).await.iter().for_each(|name| net.restart(name));
}

/// Has a node claim that the head covered the whole log, and so did a child that it heard commit.
async fn lie_about_the_last_block(net: &mut Devnet, name: &str) {
    net.kill(name).await;
    let (head, folder) = (harrowgates_head(net).await, net.node(name).data_dir.clone());
    let (end, timestamp_s) = (Position(1 << 40), head.time_ms / 1000);
    let longer =
        BlockLink { number: head.number, hash: head.hash, parent: head.hash, timestamp_s, end };
    let child = BlockLink { number: head.number + 1, hash: B256::repeat_byte(7), ..longer };
    let (recorder, _running) = Recorder::open(folder.join(journal::FOLDER), None).unwrap();
    let parent = net.client.rpc::<Value>("eth_getBlockByHash", json!([head.hash, false]));
    let parent = serde_json::from_value(parent.await.unwrap()["parentHash"].take()).unwrap();
    for block in [BlockLink { parent, ..longer }, child] {
        let sealed = Sealed { block, history: head.recovery(), epoch: 0 };
        recorder.wait_until_stored(recorder.record(Entry { sealed, refused: Vec::new() })).unwrap();
    }
    let key = SecretKey::from(B256::repeat_byte(1));
    let terms = head.terms.map(|it| Terms { ledger_key: key.public().into(), ..it });
    let heartbeat = Heartbeat { number: child.number, hash: child.hash, end, terms, ..head };
    let signed = SignedUpdate::sign(7447, &LedgerUpdate { heartbeat, ..Default::default() }, &key);
    let kept = postcard::to_stdvec(&ShowSignedHead { signed, handovers: Vec::new() }).unwrap();
    fs::write(folder.join("signed-head"), kept).unwrap();
}

/// The log keeps its records, so every payment of the lost period is executed again.
async fn lose_blocks_of_harrowgate(flags: &[&str], liar: Option<&str>) {
    let mut net = Devnet::start(flags).await;
    pay_in_time(&net).await;
    net.kill("ledger-3").await;
    net.run(&["operator", "amend", "--settle-within", WITHIN]).await.succeeded();
    let paid = [pay_in_time(&net).await, pay_in_time(&net).await];
    // Only the mark can keep it from running.
    let tx = expire_unsealed(&net, 0).await;

    if let Some(name) = liar {
        lie_about_the_last_block(&mut net, name).await;
    }
    force(&mut net, Role::Ledger, "ledger-3").await;
    liar.into_iter().for_each(|name| net.restart(name));
    signal_all(&net, Role::Builder, Signal::SIGCONT);
    until_review_has_begun(&net.client.cluster).await;
    // It fails until the rpc nodes have started over with their alarms, and shown what they had.
    let reopen = async || net.run(&["operator", "reopen", "--confirm-end"]).await;
    eventually("the review end", async || (reopen().await.code == Some(0)).then_some(())).await;
    empty_followers(&mut net).await;
    assert_nothing_was_paid(&net).await;
    assert_eq!(outcome(&net.client, tx.hash).await.reason.as_deref(), Some("expired"));
    for hash in paid {
        assert_eq!(outcome(&net.client, hash).await.status, "finalized");
    }
}

#[tokio::test]
async fn after_a_recovery_what_was_final_runs_again_and_what_had_expired_does_not() {
    lose_blocks_of_harrowgate(&["--settle-within", WITHIN], None).await;
}

#[tokio::test]
async fn a_follower_that_lies_about_the_last_block_has_nothing_run_that_had_expired() {
    lose_blocks_of_harrowgate(&["--settle-within", WITHIN], Some("rpc-2")).await;
}

#[tokio::test]
async fn what_had_expired_stays_so_even_if_a_recovery_undoes_the_limit_itself() {
    lose_blocks_of_harrowgate(&[], None).await;
}

#[tokio::test]
async fn the_archive_alone_keeps_an_expiry_when_a_recovery_undoes_the_limit() {
    let mut net = Devnet::start(&[]).await;
    pay_in_time(&net).await;
    net.kill("ledger-3").await;
    net.run(&["operator", "amend", "--settle-within", WITHIN]).await.succeeded();
    pay_in_time(&net).await;
    let tx = expire_unsealed(&net, 0).await;
    let has_hash = |bytes: Vec<u8>| bytes.windows(32).any(|it| it == tx.hash);
    let is_archived = async || {
        objects(&net, "/history/refusals/").into_iter().find(|it| fs::read(it).is_ok_and(has_hash))
    };
    eventually("the expiry in the archive", is_archived).await;

    let followers = destroy_followers(&mut net).await;
    force(&mut net, Role::Ledger, "ledger-3").await;
    followers.iter().for_each(|name| net.restart(name));
    until_review_has_begun(&net.client.cluster).await;
    let is_listed = |ran: &Ran| ran.stdout.contains("of undone blocks that are kept: 1.");
    let listing = async || Some(net.run(&["operator", "reopen"]).await).filter(is_listed);
    eventually("the expiry on the list", listing).await;
    reopen(&net).await;
    // The log still has it, so the fence refuses it before the list does.
    assert_eq!(outcome(&net.client, tx.hash).await.reason.as_deref(), Some("expired"));
    assert_nothing_was_paid(&net).await;
}

/// Entries show that a block was submitted, and only a later block would show that it was accepted.
#[tokio::test]
async fn the_archive_alone_proves_the_last_commit_and_what_was_in_flight_expires() {
    let mut net = Devnet::start(&["--settle-within", "1h"]).await;
    pay_in_time(&net).await;
    net.kill("ledger-3").await;
    pay_in_time(&net).await;
    signal_all(&net, Role::Builder, Signal::SIGSTOP);
    let in_flight = Wallet::new(0).pay(0, NEVER_PAID, 1);
    send(&net, &in_flight).await;
    until_archived(&net).await;
    let last = harrowgates_head(&net).await.number;
    until_archived(&net).await;

    let followers = destroy_followers(&mut net).await;
    force(&mut net, Role::Ledger, "ledger-3").await;
    followers.iter().for_each(|name| net.restart(name));
    until_review_has_begun(&net.client.cluster).await;
    let granted = format!("Payments up to block {last} stand or run again");
    let asked = async || {
        Some(net.run(&["operator", "reopen"]).await).filter(|it| it.stdout.contains(&granted))
    };
    eventually(&granted, asked).await.failed_naming(&["stays closed"]);
    reopen(&net).await;
    assert_eq!(outcome(&net.client, in_flight.hash).await.reason.as_deref(), Some("expired"));
    assert_nothing_was_paid(&net).await;
}

#[tokio::test]
async fn a_final_call_runs_again_although_an_early_search_saw_it_still_postponed() {
    let mut net = Devnet::start(&["--settle-within", "1h"]).await;
    pay_in_time(&net).await;
    net.kill("ledger-3").await;
    let [archive, away] = ["archive", "away"].map(|it| net.home().join(".kestrel").join(it));
    fs::rename(&archive, &away).unwrap();
    let early = pay_in_time(&net).await;
    until_status(&net, "rpc-2", early, "finalized").await;

    // As far as this node has heard, every block has left the call to its child.
    net.kill("rpc-2").await;
    let call = Wallet::new(0).pay(0, PAYEE, 1);
    let folder = net.node("rpc-2").data_dir.join(journal::FOLDER);
    let entries = Vec::from_iter(journal::entries(&journal::read(&folder, 0).unwrap().unwrap()));
    let (recorder, work) = Recorder::open(folder, None).unwrap();
    for Entry { sealed, .. } in entries {
        recorder.record(Entry { sealed, refused: vec![THEN_POSTPONED, call.hash] });
    }
    drop(recorder);
    work.await.unwrap();
    pay_in_time(&net).await;
    send(&net, &call).await;
    until_status(&net, "rpc-1", call.hash, "finalized").await;
    pay_in_time(&net).await;

    let mut late = net.client.cluster.nodes.clone();
    late.retain(|node| Role::FOLLOWERS.contains(&node.role) && node.name != "rpc-2");
    for node in &late {
        net.kill(&node.name).await;
    }
    lose_all_but(&mut net, Role::Ledger, "ledger-3").await;
    fs::rename(away, archive).unwrap();
    order(&net, "ledger-3", &[]).await.succeeded();
    start_group(&mut net, Role::Ledger).await;
    net.restart("rpc-2");
    until_review_has_begun(&net.client.cluster).await;
    let has_read_it = async || {
        let said = net.run(&["operator", "reopen"]).await.stderr;
        said.contains("no answer from rpc-1, whose").then_some(())
    };
    eventually("a search that reads only rpc-2", has_read_it).await;
    late.iter().for_each(|node| net.restart(&node.name));
    reopen(&net).await;
    empty_followers(&mut net).await;
    assert_eq!(outcome(&net.client, call.hash).await.status, "finalized");
}

/// No block refuses it, since every builder is frozen.
async fn expire_unsealed(net: &Devnet, wallet: u64) -> SignedTx {
    let tx = Wallet::new(wallet).pay(0, NEVER_PAID, 1);
    signal_all(net, Role::Builder, Signal::SIGSTOP);
    send_past_the_gate(net, &tx).await;
    until_status(net, "rpc-1", tx.hash, "expired").await;
    tx
}

async fn assert_a_resend_never_runs(net: &Devnet, tx: &SignedTx) {
    pay_in_time(net).await;
    // With time enough to run, only the record of its refusal can stop it.
    net.run(&["operator", "amend", "--settle-within", "1h"]).await.succeeded();
    // A longer limit holds from 5 s after the change.
    let from_ms = harrowgates_time_ms(net).await + 6_000;
    let holds = async || (harrowgates_time_ms(net).await > from_ms).then_some(());
    eventually("the longer limit", holds).await;
    append(&net.acting_as("rpc-2"), std::slice::from_ref(tx)).await;
    assert_eq!(outcome(&net.client, tx.hash).await.reason.as_deref(), Some("refused_before"));
    assert_nothing_was_paid(net).await;
}

/// The payment's record is on every replica of the log but `log-3`.
async fn expire_what_the_log_will_lose() -> (Devnet, SignedTx) {
    let mut net = Devnet::start(&["--settle-within", WITHIN]).await;
    pay_in_time(&net).await;
    // This takes long enough for the survivor to get all that has committed.
    expire_unsealed(&net, 1).await;
    net.kill("log-3").await;
    let tx = expire_unsealed(&net, 0).await;
    (net, tx)
}

async fn assert_the_chain_goes_on_without(net: &mut Devnet, tx: &SignedTx) {
    let has_reported = async || harrowgates_head(net).await.log_forced_s.filter(|it| *it > 0);
    eventually("the log report", has_reported).await;
    empty_followers(net).await;
    assert_a_resend_never_runs(net, tx).await;
}

async fn assert_blocks_wait_for(net: &Devnet, gap: &str) {
    stalled_saying(net.home(), ".kestrel", gap).await;
    assert_eq!(harrowgates_head(net).await.log_forced_s, None);
}

#[tokio::test]
async fn what_had_expired_stays_so_when_a_forced_log_has_lost_its_record() {
    let (mut net, tx) = expire_what_the_log_will_lose().await;
    force(&mut net, Role::Log, "log-3").await;
    assert_the_chain_goes_on_without(&mut net, &tx).await;
}

#[tokio::test]
async fn after_a_forced_log_blocks_wait_for_each_rpc_nodes_record_of_what_had_expired() {
    let (mut net, tx) = expire_what_the_log_will_lose().await;
    let (folder, aside) = (net.node("rpc-1").data_dir.clone(), net.home().join("aside"));
    net.kill("rpc-1").await;
    force(&mut net, Role::Log, "log-3").await;
    let silent = "no answer from rpc-1";
    assert_blocks_wait_for(&net, silent).await;
    let reopen = ["operator", "reopen", "--confirm-end"];
    net.run(&reopen).await.failed_naming(&[silent, "stays closed", ACCEPT]);

    // An empty folder does not stand in for its own.
    fs::rename(&folder, &aside).unwrap();
    net.restart("rpc-1");
    assert_blocks_wait_for(&net, "the journal of rpc-1").await;
    net.kill("rpc-1").await;
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(&aside, &folder).unwrap();
    net.restart("rpc-1");
    assert_the_chain_goes_on_without(&mut net, &tx).await;
}

#[tokio::test]
async fn after_a_forced_log_more_expiries_than_fit_need_consent_and_the_newest_are_kept() {
    let (mut net, tx) = expire_what_the_log_will_lose().await;
    net.kill("rpc-1").await;
    // A node that restarts puts all that has expired in one entry, in the log's order.
    let head = harrowgates_head(&net).await;
    let (history, end) = (head.recovery(), Position(1 << 40));
    let expiry = Expiry { log_forced_s: 0, end, history, head: (head.number, head.time_ms / 1000) };
    let flood = (0..Amendment::MAX_REFUSED).map(|it| U256::from(it + 1).into());
    let folder = net.node("rpc-1").data_dir.join(journal::FOLDER);
    let (recorder, work) = Recorder::open(folder, None).unwrap();
    recorder.record(Entry { sealed: expiry.into(), refused: flood.chain([tx.hash]).collect() });
    drop(recorder);
    work.await.unwrap();

    force(&mut net, Role::Log, "log-3").await;
    net.restart("rpc-1");
    let overflow = "more refusals than the 262144";
    assert_blocks_wait_for(&net, overflow).await;
    let accepted = net.run(&["operator", "reopen", ACCEPT]).await;
    assert!(accepted.code == Some(0) && accepted.stderr.contains(overflow), "{accepted:?}");
    assert_the_chain_goes_on_without(&mut net, &tx).await;
}

#[tokio::test]
async fn an_rpc_node_that_lags_calls_nothing_expired_once_harrowgate_has_read_its_record() {
    let mut net = Devnet::start(&["--settle-within", WITHIN, "--faults"]).await;
    // It reaches the archive through a mount of its own.
    let mount = net.home().join(".kestrel/mount");
    std::os::unix::fs::symlink("archive", &mount).unwrap();
    let config = fs::read_to_string(&net.node("rpc-1").config).unwrap();
    let edited = config.replace("../../archive", "../../mount");
    assert_ne!(config, edited);
    net.kill("rpc-1").await;
    fs::write(&net.node("rpc-1").config, edited).unwrap();
    net.restart("rpc-1");
    net.until_ready("rpc-1").await;
    pay_in_time(&net).await;
    expire_unsealed(&net, 1).await;

    net.kill("log-3").await;
    net.kill("rpc-2").await;
    fs::remove_file(mount).unwrap();
    let stuck = Fault::StuckSync { only: Syncs::of(journal::FOLDER) };
    set_fault(&net, "rpc-1", Some(stuck)).await;
    // The first one's entry holds the node up, and may be read although it is not synced.
    let txs = [0, 2].map(|wallet| Wallet::new(wallet).pay(0, NEVER_PAID, 1));
    for tx in &txs {
        append(&net.acting_as("rpc-2"), std::slice::from_ref(tx)).await;
        sleep(Duration::from_millis(WITHIN_MS / 2)).await;
    }
    sleep(Duration::from_millis(WITHIN_MS)).await;

    // It would otherwise see the loss, and start over.
    let control = Control::beside(&net.node("rpc-1").config);
    control.add("cut", &Fault::cut(["log-1", "log-2", "log-3"])).unwrap();
    control.apply().await.unwrap();
    force(&mut net, Role::Log, "log-3").await;
    net.restart("rpc-2");
    let has_reported = async || harrowgates_head(&net).await.log_forced_s.filter(|it| *it > 0);
    eventually("the log report", has_reported).await;
    set_fault(&net, "rpc-1", None).await;
    sleep(Duration::from_millis(WITHIN_MS)).await;
    let (url, params) = (net.node("rpc-1").url.as_ref().unwrap(), json!([txs[1].hash]));
    let answer: Result<Result<Value, RpcError>, _> =
        net.client.json_rpc.ask(url, "kestrel_getTransactionStatus", params).await;
    assert!(!matches!(&answer, Ok(Ok(it)) if it["status"] == "expired"), "{answer:?}");
}

/// A recovery of the log could not tell that the node had been removed, or put on an old disk.
#[tokio::test]
async fn an_expiry_shows_only_once_the_archive_has_it_and_nothing_else_waits_for_that() {
    let net = Devnet::start(&["--settle-within", WITHIN, "--faults"]).await;
    pay_in_time(&net).await;
    signal_all(&net, Role::Builder, Signal::SIGSTOP);
    let [archive, away] = ["archive", "away"].map(|it| net.home().join(".kestrel").join(it));
    fs::rename(&archive, &away).unwrap();
    let stuck = Fault::StuckSync { only: Syncs::of(journal::FOLDER) };
    set_fault(&net, "rpc-2", Some(stuck)).await;
    let txs = [0, 1].map(|wallet| Wallet::new(wallet).pay(0, NEVER_PAID, 1));
    for (tx, is_first) in txs.iter().zip([true, false]) {
        append(&net.acting_as("rpc-2"), std::slice::from_ref(tx)).await;
        // Only a node that goes on publishing can give a pending nonce that counts it.
        let pending = json!([tx.sender, "pending"]);
        let is_counted = async || {
            let count = ask(&net, "rpc-2", "eth_getTransactionCount", pending.clone()).await;
            count.ok().filter(|it| *it == "0x1")
        };
        eventually("the pending nonce", is_counted).await;
        let late_ms = harrowgates_time_ms(&net).await + 2 * WITHIN_MS;
        let is_late =
            async || (!is_first || harrowgates_time_ms(&net).await > late_ms).then_some(());
        eventually("the deadline pass", is_late).await;
    }
    assert_ne!(status(&net, "rpc-1", txs[0].hash).await["status"], "expired");

    fs::rename(away, archive).unwrap();
    for (tx, node) in txs.iter().zip(["rpc-1", "rpc-2"]) {
        until_status(&net, node, tx.hash, "expired").await;
    }
}

#[tokio::test]
async fn what_had_expired_stays_so_when_a_restore_has_lost_its_record() {
    let mut net = Devnet::start(&["--settle-within", WITHIN]).await;
    pay_in_time(&net).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let tx = expire_unsealed(&net, 0).await;
    for name in ["builder-1", "builder-2"] {
        net.kill(name).await;
    }
    restore(&mut net).await;
    reopen_without_consent(&net).await;
    assert_a_resend_never_runs(&net, &tx).await;
}

#[tokio::test]
async fn a_final_payment_that_is_sent_again_during_the_review_is_in_doubt_and_runs_afterwards() {
    let mut net = Devnet::start(&["--settle-within", "1h"]).await;
    pay_in_time(&net).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let tx = Wallet::new(0).pay(0, PAYEE, 1);
    send(&net, &tx).await;
    assert_eq!(outcome(&net.client, tx.hash).await.status, "finalized");
    restore(&mut net).await;
    let has_heard = async || {
        let number = ask(&net, "rpc-1", "kestrel_getGeneration", json!([])).await.ok()?;
        (number == "0x1").then_some(())
    };
    eventually("the rpc node follow the restore", has_heard).await;
    let (url, client) = (net.node("rpc-1").url.as_ref().unwrap(), once(&net.client));
    let is_turned_away = async || {
        let answer: Result<Value, RpcError> =
            client.json_rpc.ask(url, SEND, json!([tx.raw])).await.ok()?;
        let error = answer.expect_err("it was accepted during the review");
        format!("{error:?}").contains("closed for review").then_some(())
    };
    eventually("a doubt that names the review", is_turned_away).await;
    reopen(&net).await;
    ask(&net, "rpc-1", SEND, json!([tx.raw])).await.ok();
    assert_eq!(outcome(&net.client, tx.hash).await.status, "finalized");
}

#[tokio::test]
async fn a_forged_record_makes_nothing_expired() {
    let net = Devnet::start(&["--settle-within", WITHIN]).await;
    let [true_one, marker] = [0, 1].map(|index| Wallet::new(index).pay(0, PAYEE, 1));
    let forged = SignedTx { hash: true_one.hash, ..Wallet::new(2).pay(0, NEVER_PAID, 1) };
    // No verifier can say that it is forged.
    signal_all(&net, Role::Verifier, Signal::SIGSTOP);
    append_unchecked(&net, &[("rpc-2", PackedTxs::pack(&[forged]))]).await;
    send_past_the_gate(&net, &marker).await;
    let passed = until_status(&net, "rpc-1", marker.hash, "expired").await;
    assert_eq!(status(&net, "rpc-1", true_one.hash).await, Value::Null);
    // Under a longer limit, sends are taken again.
    net.run(&["operator", "amend", "--settle-within", "1h"]).await.succeeded();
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
