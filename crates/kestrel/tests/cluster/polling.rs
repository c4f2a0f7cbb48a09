//! A filter skips nothing when the node that it is polled at stands still.

use std::time::Duration;

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::{Devnet, coins, eventually, outcome};

#[tokio::test]
async fn a_poll_that_waits_through_a_pause_takes_no_changes() {
    let net = Devnet::start(&["--fronts", "1"]).await;
    let http = reqwest::Client::new();
    for name in ["front-1", "rpc-1"] {
        let call = async |method, params| {
            let body = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
            let request = http.post(net.node(name).url.as_ref().unwrap()).json(&body);
            let mut reply: Value = request.send().await.ok()?.json().await.ok()?;
            Some(reply["result"].take()).filter(|it| !it.is_null())
        };
        let filter =
            eventually("a filter", async || call("eth_newBlockFilter", json!([])).await).await;
        let payee = Address::repeat_byte(1);
        let hash = net.client.send(DEV_KEYS[0], payee, coins(1), Default::default()).await.unwrap();
        outcome(&net.client, hash).await;
        let receipt = async || call("eth_getTransactionReceipt", json!([hash])).await;
        let block = eventually("the receipt", receipt).await["blockHash"].take();

        let poll = async || call("eth_getFilterChanges", json!([filter])).await;
        net.signal(name, Signal::SIGSTOP);
        tokio::time::sleep(Duration::from_secs(1)).await;
        let waking = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            net.signal(name, Signal::SIGCONT);
        };
        // The client stays connected, and drops this reply.
        tokio::join!(poll(), waking);
        let has_block = async || poll().await?.as_array()?.contains(&block).then_some(());
        eventually("the block at the filter", has_block).await;
    }
}
