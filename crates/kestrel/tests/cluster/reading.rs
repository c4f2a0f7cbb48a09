//! What wallets read from rpc nodes that are restarted, wiped, or cut off from Harrowgate.

use alloy_primitives::{Address, B256, Bytes, U64};
use kestrel::wallet::{DEV_KEYS, address_of};
use kestrel_protocol::Role;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::{Devnet, at_once, coins, eventually, outcome, pay};

const PAYEE: Address = Address::repeat_byte(0x77);

/// Asks one rpc node, with no failover.
async fn ask(net: &Devnet, node: usize, method: &str, params: Value) -> Value {
    let url = &net.client.cluster.rpc[node..=node];
    at_once(&net.client).json_rpc.call(url, None, method, params).await.unwrap()
}

async fn head(net: &Devnet, node: usize) -> U64 {
    serde_json::from_value(ask(net, node, "eth_blockNumber", json!([])).await).unwrap()
}

async fn endings(net: &Devnet, hashes: [B256; 2]) -> Vec<Value> {
    let mut endings = Vec::new();
    for hash in hashes {
        endings.push(ask(net, 0, "kestrel_getTransactionStatus", json!([hash])).await);
        endings.push(ask(net, 0, "eth_getTransactionReceipt", json!([hash])).await);
    }
    endings
}

#[tokio::test]
async fn a_restarted_or_wiped_node_gives_its_old_answers_at_once() {
    let mut net = Devnet::start(&[]).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let missing = B256::repeat_byte(7);
    let (refused, _) =
        net.client.withdraw(DEV_KEYS[1], missing, "bank-02", coins(1)).await.unwrap();
    assert_eq!(outcome(&net.client, refused).await.status, "refused");
    let before = endings(&net, [paid, refused]).await;

    for wipes in [false, true] {
        net.kill("rpc-1").await;
        if wipes {
            std::fs::remove_dir_all(&net.node("rpc-1").data_dir).unwrap();
        }
        pay(&net.client, DEV_KEYS[0], PAYEE).await;
        let committed = head(&net, 1).await;
        net.restart("rpc-1");
        net.until_ready("rpc-1").await;
        assert!(head(&net, 0).await >= committed);
        assert_eq!(endings(&net, [paid, refused]).await, before);
    }
}

#[tokio::test]
async fn what_one_node_accepts_the_other_counts_at_once() {
    let net = Devnet::start(&[]).await;
    let sender = address_of(DEV_KEYS[0]).unwrap();
    let mut only_first = at_once(&net.client);
    std::sync::Arc::make_mut(&mut only_first.cluster).rpc.truncate(1);
    for sent in 1..=20 {
        let hash = only_first.send(DEV_KEYS[0], PAYEE, coins(1), Bytes::new()).await.unwrap();
        let (status, nonce) = tokio::join!(
            ask(&net, 1, "kestrel_getTransactionStatus", json!([hash])),
            ask(&net, 1, "eth_getTransactionCount", json!([sender, "pending"])),
        );
        assert!(status["status"].is_string(), "{status}");
        assert_eq!(nonce, json!(U64::from(sent)));
    }
}

#[tokio::test]
async fn while_harrowgate_is_away_a_send_is_accepted_and_its_outcome_is_unknown() {
    let net = Devnet::start(&[]).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let ledgers: Vec<_> =
        net.client.cluster.of_role(Role::Ledger).map(|n| n.name.clone()).collect();
    ledgers.iter().for_each(|name| net.signal(name, Signal::SIGSTOP));
    let status = async |hash| ask(&net, 0, "kestrel_getTransactionStatus", json!([hash])).await;

    let open = at_once(&net.client).send(DEV_KEYS[0], PAYEE, coins(1), Bytes::new()).await.unwrap();
    eventually("unknown", async || (status(open).await["status"] == "unknown").then_some(())).await;
    assert_eq!(status(paid).await["status"], "finalized");
    assert_eq!(ask(&net, 0, "eth_getTransactionReceipt", json!([open])).await, Value::Null);

    ledgers.iter().for_each(|name| net.signal(name, Signal::SIGCONT));
    assert_eq!(outcome(&net.client, open).await.status, "finalized");
}
