//! Many wallets at once: contracts that they share, batches of sends, and their outcomes.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, TxKind, hex};
use kestrel::client::TxStatus;
use kestrel_chain::testing::{Wallet, unsigned};
use kestrel_protocol::{Role, log::SignedTx};
use nix::sys::signal::Signal;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::harness::{Devnet, eventually};

const BATCH_CALLS: usize = 500;

/// The first transaction of `owner` deploys this runtime code.
pub async fn deploy(net: &Devnet, owner: Wallet, code: &str) -> Address {
    let code = hex::decode(code).unwrap();
    // It returns the bytes that follow its own ten.
    let length = u16::try_from(code.len()).unwrap().to_be_bytes();
    let input = [&hex!("61")[..], &length, &hex!("80 600a 5f 39 5f f3"), &code].concat();
    let mut tx = unsigned(0, TxKind::Create, 0, input);
    tx.gas_limit = 1_000_000;
    let txs = [owner.sign(tx)];
    send(net, &txs).await;
    assert_eq!(outcomes(net, &txs).await, ["succeeded"]);
    owner.address.create(0)
}

/// Makes one call for each transaction, in batches to the first rpc node.
async fn call_each<T: DeserializeOwned>(
    net: &Devnet,
    method: &str,
    txs: &[SignedTx],
    param: fn(&SignedTx) -> Value,
) -> Vec<T> {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let call = |id: usize| json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": [param(&txs[id])] });
    let mut results = BTreeMap::new();
    let answer_all = async || {
        let open = (0..txs.len()).filter(|id| !results.contains_key(id));
        for batch in Vec::from_iter(open.map(call)).chunks(BATCH_CALLS) {
            let reply = http.post(&net.client.cluster.rpc[0]).json(batch).send().await.unwrap();
            for mut reply in reply.json::<Vec<Value>>().await.unwrap() {
                // This settles a send that was in doubt, even while nothing can become final.
                if reply["error"]["message"]
                    .as_str()
                    .is_some_and(|it| it.starts_with("already known"))
                {
                    reply = json!({ "id": reply["id"], "result": reply["error"]["data"] });
                }
                // Only a call that is in doubt, or cannot be answered yet, is made again.
                if !matches!(reply["error"]["code"].as_i64(), Some(-32010 | -32002)) {
                    assert!(reply["error"].is_null(), "{method}: {reply}");
                    let result = serde_json::from_value(reply["result"].take()).unwrap();
                    results.insert(reply["id"].as_u64().unwrap() as usize, result);
                }
            }
        }
        (results.len() == txs.len()).then_some(())
    };
    eventually(&format!("every answer to {method}"), answer_all).await;
    results.into_values().collect()
}

/// Returns once all are accepted, in any order.
pub async fn send(net: &Devnet, txs: &[SignedTx]) {
    call_each::<B256>(net, "eth_sendRawTransaction", txs, |tx| json!(tx.raw)).await;
}

/// Puts the groups in the log in this order, while every node of a role is paused.
pub async fn send_while_paused(net: &Devnet, role: Role, groups: &[&[SignedTx]]) {
    signal_all(net, role, Signal::SIGSTOP);
    for txs in groups {
        send(net, txs).await;
    }
    signal_all(net, role, Signal::SIGCONT);
}

pub fn signal_all(net: &Devnet, role: Role, signal: Signal) {
    net.client.cluster.of_role(role).for_each(|node| net.signal(&node.name, signal));
}

/// Waits until every status is one that `is_done` wants.
pub async fn until_all(net: &Devnet, txs: &[SignedTx], is_done: fn(&TxStatus) -> bool) {
    // Asking about the last one first keeps a long wait cheap.
    for txs in [&txs[txs.len() - 1..], txs] {
        eventually("the statuses", async || {
            let method = "kestrel_getTransactionStatus";
            let statuses = call_each(net, method, txs, |tx| json!(tx.hash)).await;
            statuses.iter().all(is_done).then_some(())
        })
        .await;
    }
}

/// Waits for each final outcome: `succeeded`, `reverted`, or the reason for a refusal.
pub async fn outcomes(net: &Devnet, txs: &[SignedTx]) -> Vec<String> {
    until_all(net, txs, TxStatus::is_final).await;
    let receipts = call_each(net, "eth_getTransactionReceipt", txs, |tx| json!(tx.hash)).await;
    let name = |receipt: &Value| {
        let ran = match receipt["status"].as_str().expect("a final transaction has a receipt") {
            "0x1" => "succeeded",
            _ => "reverted",
        };
        receipt["refusalReason"].as_str().unwrap_or(ran).to_owned()
    };
    receipts.iter().map(name).collect()
}

/// Every transaction ends in this way.
pub async fn assert_all(net: &Devnet, txs: &[SignedTx], expected: &str) {
    let mut others = outcomes(net, txs).await;
    others.retain(|outcome| outcome != expected);
    let (count, first) = (others.len(), others.first());
    assert_eq!(count, 0, "{count} of {} are not {expected}, but such as {first:?}", txs.len());
}
