//! An rpc node or a builder that forges is caught and named, and the chain goes on.

use std::time::Duration;

use alloy_primitives::{Address, B256, U256};
use kestrel::{
    client::{Client, RpcError, TxStatus},
    wallet::{DEV_KEYS, address_of},
};
use kestrel_chain::testing::Wallet;
use kestrel_log::Command;
use kestrel_net::{CallError, Net, files};
use kestrel_protocol::{
    Answer, Leg, LegKind, Position, Question, Role, TxLegs,
    batch::PackedTxs,
    call,
    genesis::COIN,
    holds::ExtendHolds,
    ledger::FollowLedger,
    log::{Append, FenceMark, GetLogEnd, SearchLog, SignedTx},
};
use kestrel_raft::{Bytes, FolderState, encode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::harness::{Devnet, coins, eventually, outcome, pay};

const PAYEE: Address = Address::repeat_byte(0xaa);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Puts records in the log without an rpc node's checks.
pub async fn append(rpc: &Net, txs: &[SignedTx]) {
    try_append(rpc, PackedTxs::pack(txs)).await.unwrap();
}

/// Returns the mark of the log's fence that it was taken under, or why the leader turned it away.
async fn try_append(rpc: &Net, txs: PackedTxs) -> Result<FenceMark, String> {
    let call = Append::new(txs, Position(0));
    let log = rpc.group(Role::Log);
    let heard = std::cell::Cell::new(call.heard);
    let append =
        async || match log.call(&Append { heard: heard.get(), ..call.clone() }, TIMEOUT).await {
            Ok(reply) => {
                heard.set(reply.mark);
                reply.answer.map(|_| Ok(reply.mark))
            }
            Err(CallError::Invalid(why)) => Some(Err(why)),
            Err(_) => None,
        };
    eventually("an append", append).await
}

/// Two calls between the log's replicas, as far as these tests need them.
#[derive(Clone, Serialize, Deserialize)]
struct Identify;
call!(Identify => FolderState, "/raft/Identify", &[Role::Log]);

#[derive(Clone, Serialize, Deserialize)]
struct Forward {
    batch: (Vec<Bytes>, Priority),
    forced_s: Option<u64>,
}
call!(Forward => Unread, "/raft/Forward", &[Role::Log]);

#[derive(Clone, Serialize, Deserialize)]
enum Priority {
    Routine,
}

#[derive(Serialize, Deserialize)]
struct Unread {}

/// Puts each node's records in the log without its leader's check, as a leader of release 0.5.0 did.
pub async fn append_unchecked(net: &Devnet, appends: &[(&str, PackedTxs)]) {
    let (rpc, replica) = (net.acting_as("rpc-1"), net.acting_as("log-1"));
    let group = async || replica.peer("log-1").call(&Identify, TIMEOUT).await.ok()?.identity();
    replica.set_group(&eventually("the log's identity", group).await.to_string());
    // Bytes that do not decode are no forgery, and get a refusal that concerns nobody.
    let harmless =
        PackedTxs::pack(&[SignedTx { raw: [0].into(), ..Wallet::new(99).pay(0, PAYEE, 0) }]);
    eventually("an unchecked append", async || {
        let heard = try_append(&rpc, harmless.clone()).await.unwrap();
        let command = |(origin, txs): &(&str, PackedTxs)| {
            let call = Append { heard, ..Append::new(txs.clone(), Position(0)) };
            encode(&Command::append(origin, call).unwrap())
        };
        let batch = (appends.iter().map(command).collect(), Priority::Routine);
        let leader = replica.peer(&net.leader(Role::Log).await);
        leader.call(&Forward { batch, forced_s: Some(0) }, TIMEOUT).await.ok()?;
        let log = rpc.group(Role::Log);
        let among = Position(0)..log.call(&GetLogEnd, TIMEOUT).await.ok()?;
        let search = SearchLog { among, wanted: appends[0].1.fingerprints().collect() };
        log.call(&search, TIMEOUT).await.ok()?.pop()
    })
    .await;
}

pub async fn bars(net: &Devnet) -> String {
    let token = &net.client.cluster.operator_token;
    let bars =
        async || net.client.ledger::<Value>(token, "harrowgate_listBars", json!({})).await.ok();
    eventually("the bars", bars).await.to_string()
}

/// Only this call's own copy in doubt may make it a repeat.
async fn send_as_new(client: &Client, tx: &SignedTx) -> B256 {
    let (rpc, urls) = (&client.json_rpc, &client.cluster.rpc);
    let send = async || rpc.ask(&urls[0], "eth_sendRawTransaction", json!([tx.raw])).await;
    let is_busy = |it: &RpcError| it.code == -32005 && it.message.starts_with("busy");
    let answer = async || Some(send().await).filter(|it| !matches!(it, Ok(Err(it)) if is_busy(it)));
    match eventually("an answer to a send", answer).await {
        Ok(Ok(hash)) => hash,
        Ok(Err(error)) if !error.message.starts_with("in doubt") => panic!("{error:?}"),
        _ => rpc.send_transaction(urls, tx.raw.clone()).await.unwrap(),
    }
}

#[tokio::test]
async fn the_logs_leader_appends_no_forgery_and_names_its_author() {
    let net = Devnet::start(&[]).await;
    let honest = Vec::from_iter((0..300).map(|nonce| Wallet::new(0).pay(nonce, PAYEE, 1)));
    let mut among_many = honest.clone();
    among_many[200].key = Wallet::new(1).pay(0, PAYEE, 1).key;
    let malformed = PackedTxs { count: 299, ..PackedTxs::pack(&honest) };
    let liar = net.acting_as("rpc-2");
    for txs in [PackedTxs::pack(&among_many), PackedTxs::pack(&among_many[200..201]), malformed] {
        assert!(try_append(&liar, txs).await.is_err(), "a forgery was appended");
    }
    let log = liar.group(Role::Log);
    let among = Position(0)..log.call(&GetLogEnd, TIMEOUT).await.unwrap();
    let wanted = PackedTxs::pack(&among_many).fingerprints().collect();
    assert_eq!(log.call(&SearchLog { among, wanted }, TIMEOUT).await, Ok(Vec::new()));
    net.status_saying(None, "rpc-2 tried to append a transaction with a false hash").await;

    append(&liar, &honest).await;
    assert_eq!(outcome(&net.client, honest[299].hash).await.status, "finalized");
}

#[tokio::test]
async fn forged_senders_and_malformed_batches_are_void_and_the_true_copies_still_run() {
    let net = Devnet::start(&[]).await;
    let (client, [thief, victim, other]) = (&net.client, [0, 1, 2].map(Wallet::new));
    let allocation = client.live_allocation(0, 1, coins(5)).await.unwrap();
    let withdrawal = thief.withdraw(0, B256::ZERO, allocation, "bank-02", 5 * COIN);
    let payment = other.pay(0, PAYEE, COIN);
    let forged = SignedTx { key: victim.pay(0, PAYEE, 1).key, ..withdrawal.clone() };
    let whole = PackedTxs::pack(&[payment.clone(), thief.pay(0, PAYEE, 2 * COIN)]);
    let malformed = PackedTxs { count: 300, ..whole };
    append_unchecked(&net, &[("rpc-2", PackedTxs::pack(&[forged])), ("rpc-1", malformed)]).await;

    for tx in [&withdrawal, &payment] {
        assert_eq!(send_as_new(client, tx).await, tx.hash);
    }
    for tx in [&withdrawal, &payment] {
        assert_eq!(outcome(client, tx.hash).await.status, "finalized");
    }
    let read = async |method, of| client.rpc::<U256>(method, json!([of, "latest"])).await.unwrap();
    assert_eq!(read("eth_getTransactionCount", victim.address).await, U256::ZERO);
    assert_eq!(read("eth_getBalance", PAYEE).await, coins(1));

    for liar in ["rpc-1", "rpc-2"] {
        let named = format!("{liar} appended a transaction with a false hash or sender");
        net.status_saying(None, &named).await;
    }
    assert!(!bars(&net).await.contains("builder-"), "the builders only trusted the log");
    net.run(&["audit"]).await.succeeded();
}

/// Holds all of `allocation` for a transaction that does not exist.
pub async fn hold_falsely(net: &Devnet, builder: &str, allocation: B256) {
    let params = files::read_genesis(&net.client.cluster.genesis).unwrap().params;
    let liar = net.acting_as(builder);
    let leg = Leg {
        kind: LegKind::Withdrawal,
        id: B256::repeat_byte(7),
        sender: PAYEE,
        allocation,
        recipient: "bank-02".into(),
        amount: 5 * COIN,
        details: None,
    };
    let legs = TxLegs { tx: B256::ZERO, position: Position(u64::MAX), legs: vec![leg] };
    let predictions = vec![(Question::Legs { legs, timestamp_ms: 0 }, Answer::Held)];
    let mut feed =
        liar.ledger_feed(FollowLedger { commit: 1, holds_epoch: 0, holds_len: 0 }, &params);
    eventually("a false hold", async || {
        let mut holds = feed.next().await.update.holds;
        while let Some(later) = feed.try_next() {
            holds = later.update.holds;
        }
        let after = holds.entries.iter().fold(holds.after, |point, entry| point.then(entry));
        let predictions = predictions.clone();
        let call = ExtendHolds { epoch: holds.epoch, after, predictions, is_caught_up: true };
        let reply = liar.group(Role::Ledger).call(&call, TIMEOUT).await.ok()?;
        (reply.answers == [Answer::Held]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_builder_that_holds_a_false_leg_is_barred_and_the_cash_is_free_again() {
    let net = Devnet::start(&[]).await;
    let client = &net.client;
    let allocation = client.live_allocation(0, 1, coins(5)).await.unwrap();
    hold_falsely(&net, "builder-2", allocation).await;

    let (hash, _) = client.withdraw(DEV_KEYS[0], allocation, "bank-02", coins(5)).await.unwrap();
    let TxStatus { status, .. } = outcome(client, hash).await;
    assert_eq!(status, "finalized");
    let barred = bars(&net).await;
    assert!(barred.contains("builder-2") && !barred.contains("builder-1"), "{barred}");
    net.status_saying(None, "barred").await;

    net.run(&["operator", "lift-bar", "builder-2"]).await.succeeded();
    net.signal("builder-1", nix::sys::signal::Signal::SIGKILL);
    pay(client, DEV_KEYS[0], address_of(DEV_KEYS[1]).unwrap()).await;
    net.run(&["audit"]).await.succeeded();
}
