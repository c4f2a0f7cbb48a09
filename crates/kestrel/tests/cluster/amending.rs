//! `operator amend`, `block-wallet` and `rotate-key` on a running chain.

use std::fs;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, Bytes, U64, U256, keccak256};
use kestrel::{
    client::{Client, ClientError},
    wallet::{self, DEV_KEYS},
};
use kestrel_chain::blocked;
use kestrel_faults::{Control, Fault};
use kestrel_protocol::{Role, deadline::accept_before_entry};
use serde_json::{Value, json};

use crate::{
    harness::{Devnet, eventually, outcome, pay},
    load::Load,
    restoring::restore,
};

const GWEI: u128 = 1_000_000_000;
const SHOP: Address = Address::repeat_byte(1);

async fn operator(net: &Devnet, line: &str) -> Value {
    let words = Vec::from_iter(["operator", "--json"].into_iter().chain(line.split(' ')));
    serde_json::from_str(&net.run(&words).await.succeeded()).unwrap()
}

/// Makes a change twice under one ID, and waits until every rpc node has its block.
pub async fn change(net: &Devnet, line: &str) -> Value {
    let line = format!("{line} --command-id {}", rand::random::<u64>());
    let reply = operator(net, &line).await;
    let first: U64 = serde_json::from_value(reply["blockNumber"].clone()).unwrap();
    for url in net.client.cluster.rpc.chunks(1) {
        let head = async || net.client.json_rpc.call(url, None, "eth_blockNumber", json!([])).await;
        eventually("the block", async || head().await.ok().filter(|it: &U64| *it >= first)).await;
    }
    assert_eq!(operator(net, &line).await, reply);
    reply
}

fn signed(key: B256, nonce: u64, change: impl FnOnce(&mut TxEip1559)) -> Bytes {
    let mut tx = TxEip1559 {
        chain_id: 7447,
        nonce,
        gas_limit: 200_000,
        max_fee_per_gas: 3 * GWEI,
        max_priority_fee_per_gas: 3 * GWEI,
        to: SHOP.into(),
        value: U256::ONE,
        ..TxEip1559::default()
    };
    change(&mut tx);
    wallet::sign(key, tx).unwrap()
}

/// The error's code and reason, or `None` for a result or a repeat. A call that is in doubt is repeated.
async fn failure(client: &Client, method: &str, params: Value) -> Option<(i64, String)> {
    let answer = async || match client.rpc::<Value>(method, params.clone()).await {
        Ok(_) => Some(None),
        Err(ClientError::Refused(it)) => {
            Some(Some((it.code, it.data["reason"].as_str().unwrap_or(&it.message).into())))
        }
        Err(ClientError::Unreachable { last, .. }) if last.starts_with("already known") => {
            Some(None)
        }
        Err(_) => None,
    };
    eventually(method, answer).await
}

/// Why it was not accepted, if it was not.
async fn rejection(client: &Client, raw: &Bytes) -> Option<String> {
    let (code, reason) = failure(client, "eth_sendRawTransaction", json!([raw])).await?;
    (code == -32003 && !["refused", "already_known"].contains(&&*reason)).then_some(reason)
}

async fn ending(client: &Client, raw: &Bytes) -> String {
    assert_eq!(rejection(client, raw).await, None);
    let status = outcome(client, keccak256(raw)).await;
    status.reason.unwrap_or(status.status)
}

async fn read(client: &Client, method: &str, params: Value) -> Value {
    eventually(method, async || client.rpc(method, params.clone()).await.ok()).await
}

pub async fn audit(net: &Devnet) {
    let audit = async || Some(net.run(&["audit"]).await).filter(|it| it.code != Some(2));
    eventually("an audit", audit).await.succeeded();
}

#[tokio::test]
async fn amended_limits_turn_away_new_sends_but_never_the_resend_of_a_payment() {
    let net = Devnet::start(&["--min-gas-price", "2000000000"]).await;
    type Flaw = fn(&mut TxEip1559);
    let flaws: [(_, Flaw); 3] = [
        ("underpriced", |tx| tx.max_priority_fee_per_gas = 2 * GWEI),
        ("gas_cap", |tx| tx.gas_limit = 400_001),
        ("oversized", |tx| tx.input = vec![0; 2_000].into()),
    ];
    let cheap = signed(DEV_KEYS[0], 0, |tx| tx.max_priority_fee_per_gas = GWEI);
    assert_eq!(rejection(&net.client, &cheap).await.unwrap(), "underpriced");
    for (key, (_, flaw)) in DEV_KEYS.into_iter().zip(flaws) {
        assert_eq!(ending(&net.client, &signed(key, 0, flaw)).await, "finalized");
    }
    net.run(&["operator", "amend"]).await.failed_naming(&["--min-gas-price"]);
    let halting = ["operator", "amend", "--block-gas", "21000"];
    net.run(&halting).await.failed_naming(&["blockGas", "out_of_range"]);
    let slow = ["operator", "amend", "--proof-latency", "40s"];
    net.run(&slow).await.failed_naming(&["hold_time_too_short"]);

    let limits = "--tx-gas 400000 --tx-bytes 1024 --backlog-records 20000 --bank-open 1";
    change(&net, &format!("amend --min-gas-price 3000000000 {limits} --proof-latency 0s")).await;
    let tip = read(&net.client, "eth_maxPriorityFeePerGas", json!([])).await;
    assert!(serde_json::from_value::<U256>(tip).unwrap() >= U256::from(3 * GWEI));
    for (key, (reason, flaw)) in DEV_KEYS.into_iter().zip(flaws) {
        assert_eq!(ending(&net.client, &signed(key, 0, flaw)).await, "finalized");
        assert_eq!(rejection(&net.client, &signed(key, 1, flaw)).await.unwrap(), reason);
        // A rejection that lasts comes first, since only that lets a client give the payment up.
        let late = signed(key, 1, |tx| {
            flaw(tx);
            tx.access_list.0.push(accept_before_entry(1));
        });
        assert_eq!(rejection(&net.client, &late).await.unwrap(), "expired");
        pay(&net.client, key, SHOP).await;
        let spent = signed(key, 1, flaw);
        let is_spent = async || rejection(&net.client, &spent).await.filter(|it| it != reason);
        assert_eq!(eventually("a lasting rejection", is_spent).await, "nonce_too_low");
    }
    net.client.live_allocation(0, 1, U256::ONE).await.unwrap();
    let refusal = net.client.live_allocation(0, 1, U256::ONE).await.unwrap_err();
    assert!(refusal.to_string().contains("as many open"), "{refusal}");
    for log in net.client.cluster.of_role(Role::Log) {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let has_limit = async || {
            let metrics =
                http.get(format!("{}/metrics", log.ops)).send().await.ok()?.text().await.ok()?;
            metrics.contains("kestrel_log_backlog_limit_records 20000\n").then_some(())
        };
        eventually("the log take its limit", has_limit).await;
    }
    let params = operator(&net, "params").await;
    assert_eq!((&params["longestProofMs"], &params["pending"]), (&json!("0x0"), &Value::Null));
    audit(&net).await;
}

#[tokio::test]
async fn a_blocked_wallet_can_neither_pay_nor_be_paid_until_it_is_unblocked() {
    let mut net = Devnet::start(&["--rpcs", "1"]).await;
    let (client, key) = (net.client.clone(), DEV_KEYS[0]);
    let wallet = wallet::address_of(key).unwrap();
    let [earlier, later] = [0, 1].map(|nonce| signed(key, nonce, |_| ()));
    let gift = signed(DEV_KEYS[1], 0, |tx| tx.to = wallet.into());
    assert_eq!(ending(&client, &earlier).await, "finalized");

    let blocked = change(&net, &format!("block-wallet {wallet}")).await;
    assert_eq!(operator(&net, "blocked-wallets").await, json!([blocked]));
    net.kill("rpc-1").await;
    net.restart("rpc-1");
    net.until_ready("rpc-1").await;
    assert_eq!(ending(&client, &earlier).await, "finalized");
    assert_eq!(rejection(&client, &later).await.unwrap(), "wallet_blocked");
    assert_eq!(ending(&client, &gift).await, "wallet_blocked");
    let call =
        json!({ "from": wallet::address_of(DEV_KEYS[1]).unwrap(), "to": wallet, "value": "0x1" });
    for method in ["eth_call", "eth_estimateGas", "eth_fillTransaction"] {
        let (_, reason) = failure(&client, method, json!([call])).await.expect(method);
        assert!(reason.contains("wallet_blocked"), "{method}: {reason}");
    }
    let tracer = json!({ "tracer": "callTracer" });
    let tried = [
        ("eth_simulateV1", json!([{ "blockStateCalls": [{ "calls": [call] }] }])),
        ("debug_traceCall", json!([call, "latest", tracer])),
        ("debug_traceTransaction", json!([keccak256(&gift), tracer])),
    ];
    for (method, params) in tried {
        let shown = read(&client, method, params).await.to_string();
        assert!(shown.contains("has blocked a wallet"), "{method}: {shown}");
    }

    change(&net, &format!("unblock-wallet {wallet}")).await;
    assert_eq!(ending(&client, &later).await, "finalized");
    assert_eq!(ending(&client, &gift).await, "wallet_blocked");
    pay(&client, DEV_KEYS[1], wallet).await;
    let first: U64 = serde_json::from_value(blocked["blockNumber"].clone()).unwrap();
    for (number, value) in [(first - U64::ONE, 0), (first, 1)] {
        let slot = json!([blocked::ADDRESS, wallet.into_word(), number]);
        assert_eq!(
            read(&client, "eth_getStorageAt", slot).await,
            json!(B256::with_last_byte(value))
        );
        assert_eq!(failure(&client, "eth_call", json!([call, number])).await.is_some(), value == 1);
    }
    audit(&net).await;
}

/// The keys in force.
pub async fn keys(net: &Devnet) -> [Value; 3] {
    let params = operator(net, "params").await;
    ["ledgerKey", "proverKey", "feeAccount"].map(|name| params[name].clone())
}

pub async fn rotate_all(net: &Devnet) -> [Value; 3] {
    let before = keys(net).await;
    for key in ["ledger", "prover", "fees"] {
        change(net, &format!("rotate-key {key}")).await;
    }
    let after = keys(net).await;
    assert!(before.iter().all(|old| !after.contains(old)));
    after
}

#[tokio::test]
async fn rotated_keys_need_no_new_files_even_on_empty_disks_or_after_a_restore() {
    let mut net = Devnet::start(&[]).await;
    let load = Load::start(&net.client).await;
    let at_backup = rotate_all(&net).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let [.., fees] = rotate_all(&net).await;
    for name in ["ledger-1", "prover-1", "prover-2", "prover-3", "builder-1", "rpc-2"] {
        net.kill(name).await;
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
        net.restart(name);
        net.until_ready(name).await;
    }
    load.verify(&net.client).await;
    assert_eq!(read(&net.client, "eth_coinbase", json!([])).await, fees);
    assert_ne!(read(&net.client, "eth_getBalance", json!([fees])).await, "0x0");
    let acts = operator(&net, "acts").await;
    assert_eq!(acts.as_array().unwrap().iter().filter(|it| it["act"] == "rotateKey").count(), 6);
    audit(&net).await;

    restore(&mut net).await;
    assert_eq!(keys(&net).await, at_backup);
    net.run(&["operator", "reopen", "--confirm-end"]).await.failed_naming(&["rotate-key fees"]);
    operator(&net, "rotate-key fees").await;
    net.run(&["operator", "reopen", "--confirm-end"]).await.succeeded();
    pay(&net.client, DEV_KEYS[0], SHOP).await;
    assert!(keys(&net).await.iter().all(|key| !at_backup.contains(key)));
    rotate_all(&net).await;
    pay(&net.client, DEV_KEYS[0], SHOP).await;
    audit(&net).await;
}

/// Returns once `prover-1`, which alone runs and is cut off from Harrowgate, proves under an old key.
async fn miss_a_rotation(provers: &str) -> Devnet {
    let mut net = Devnet::start(&["--faults", "--provers", provers, "--builders", "1"]).await;
    // With no job, neither prover asks Harrowgate for the key.
    net.kill("builder-1").await;
    let first = operator(&net, "rotate-key prover").await["blockNumber"].clone();
    let first = serde_json::from_value::<U64>(first).unwrap().to::<u64>();
    let control = Control::beside(&net.node("prover-1").config);
    let ledgers = net.client.cluster.of_role(Role::Ledger).map(|node| &node.name);
    control.add("test", &Fault::cut(ledgers)).unwrap();
    assert!(control.apply().await.unwrap());
    if provers == "2" {
        net.kill("prover-2").await;
    }
    net.restart("builder-1");
    let has_started = async || {
        let log = fs::read_to_string(net.node("prover-1").log_file()).unwrap();
        let mut lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines.find(|it| it["message"] == "proof started" && it["number"].as_u64() >= Some(first))
    };
    eventually("a proof under the old key", has_started).await;
    net
}

#[tokio::test]
async fn a_block_is_proved_again_once_its_only_prover_hears_of_the_new_key() {
    let net = miss_a_rotation("1").await;
    let log = || fs::read_to_string(net.node("builder-1").log_file()).unwrap();
    eventually("its proof be refused", async || {
        log().contains("a proof does not verify").then_some(())
    })
    .await;
    let control = Control::beside(&net.node("prover-1").config);
    control.remove("test").unwrap();
    assert!(control.apply().await.unwrap());
    pay(&net.client, DEV_KEYS[0], SHOP).await;
}

#[tokio::test]
async fn a_block_is_proved_again_if_its_prover_has_not_heard_of_the_new_key() {
    let mut net = miss_a_rotation("2").await;
    net.restart("prover-2");
    pay(&net.client, DEV_KEYS[0], SHOP).await;
}
