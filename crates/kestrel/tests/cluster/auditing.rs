//! An audit passes on a true history, and names the promise that a falsified record breaks.

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::SolCall;
use axum::{Json, Router, routing::post};
use kestrel::wallet::{DEV_KEYS, address_of};
use kestrel_protocol::gateway;
use serde_json::{Value, json};

use crate::harness::{Devnet, coins, outcome, pay};

/// Changes the result of one method.
type Lie = fn(&mut Value);

/// A payment, a withdrawal, a refused withdrawal and a deposit, each in its own block.
pub async fn chain_with_history(flags: &[&str]) -> Devnet {
    let net = Devnet::start(flags).await;
    let (client, key) = (&net.client, DEV_KEYS[0]);
    pay(client, key, Address::repeat_byte(9)).await;
    let allocation = client.live_allocation(0, 1, coins(5)).await.unwrap();
    for (amount, status) in [(2, "finalized"), (4, "refused")] {
        let (hash, _) = client.withdraw(key, allocation, "bank-02", coins(amount)).await.unwrap();
        assert_eq!(outcome(client, hash).await.status, status);
    }
    let terms = json!({ "wallet": address_of(key).unwrap(), "amount": coins(3) });
    let bank = &client.cluster.banks[2].token;
    let deposit: Value = client.command(bank, "harrowgate_createDeposit", terms).await.unwrap();
    let id = serde_json::from_value(deposit["id"].clone()).unwrap();
    let claim = Bytes::from(gateway::claimCall::new((id, coins(3))).abi_encode());
    let hash = client.send(key, gateway::ADDRESS, U256::ZERO, claim).await.unwrap();
    assert_eq!(outcome(client, hash).await.status, "finalized");
    net
}

/// Serves what `upstream` does, but passes the results of `method` through `lie`.
async fn liar(upstream: String, method: &'static str, lie: Lie) -> String {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let relay = move |mut headers: axum::http::HeaderMap, Json(request): Json<Value>| async move {
        headers.remove("content-length");
        let reply = http.post(upstream).headers(headers).json(&request).send().await.unwrap();
        let mut reply: Value = reply.json().await.unwrap();
        if request["method"] == method {
            lie(&mut reply["result"]);
        }
        Json(reply)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(relay))).into_future());
    url
}

fn updates(page: &mut Value) -> impl Iterator<Item = &mut Value> {
    page["updates"].as_array_mut().unwrap().iter_mut()
}

const LIES: &[(&str, &str, Lie)] = &[
    ("chain", "harrowgate_getCommit", |commit| *commit = Value::Null),
    ("signatures", "harrowgate_getCommit", |commit| {
        commit["submission"]["confirmations"].as_array_mut().unwrap().pop();
    }),
    ("execution", "harrowgate_getCommit", |commit| {
        commit["submission"]["manifest"]["denials"] = json!([]);
    }),
    ("execution", "harrowgate_getCommit", |commit| {
        commit["submission"]["manifest"]["end"] = json!("0xffffff");
    }),
    ("legs", "harrowgate_getCommit", |commit| commit["submission"]["legs"] = json!([])),
    ("settlements", "harrowgate_getUpdates", |page| {
        updates(page)
            .filter(|u| u["kind"] == "settled")
            .for_each(|u| u["blockNumber"] = json!("0x1"))
    }),
    ("allocations", "harrowgate_getUpdates", |page| {
        updates(page)
            .filter(|u| u["kind"] == "accepted")
            .for_each(|u| u["state"] = json!("revoked"))
    }),
    ("cash", "harrowgate_getUpdates", |page| updates(page).for_each(|u| u["free"] = json!("0x1"))),
    ("cash", "harrowgate_getBacking", |backing| backing["balance"] = json!("0x1")),
    ("cash", "harrowgate_listBanks", |listed| listed["banks"][0]["free"] = json!("0x1")),
    ("finality", "eth_getBlockByNumber", |block| block["hash"] = json!(B256::ZERO)),
];

#[tokio::test]
async fn an_audit_passes_and_catches_each_falsified_record() {
    let mut net = chain_with_history(&[]).await;
    let report: Value =
        serde_json::from_str(&net.run(&["audit", "--json"]).await.succeeded()).unwrap();
    let counts = ["included", "refused", "legs"].map(|key| report[key].as_u64().unwrap());
    assert_eq!((counts, &report["unchecked"]), ([3, 1, 2], &json!([])));

    for &(check, method, lie) in LIES {
        let mut cluster = (*net.client.cluster).clone();
        cluster.ledger = vec![liar(cluster.ledger[0].clone(), method, lie).await];
        cluster.rpc = vec![liar(cluster.rpc[0].clone(), method, lie).await];
        std::fs::write(net.home().join("lying.json"), json!(cluster).to_string()).unwrap();
        let ran = net.run(&["audit", "--json", "--cluster", "lying.json"]).await;
        assert_eq!(ran.code, Some(1), "{check}: {ran:#?}");
        let report: Value = serde_json::from_str(&ran.stdout).unwrap();
        assert_eq!(report["broken"], json!([check]), "{report:#}");
    }

    for ledger in ["ledger-1", "ledger-2", "ledger-3"] {
        net.kill(ledger).await;
    }
    assert_eq!(net.run(&["audit"]).await.code, Some(2), "no records is not a finding");
}
