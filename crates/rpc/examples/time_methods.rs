//! Times every read method of a running rpc node, on the largest of its recent blocks.
//!
//! `cargo run --release -p kestrel-rpc --example time_methods -- http://127.0.0.1:8545`

use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use anyhow::{Context, Result, bail};
use kestrel_protocol::{gateway, genesis::BulkWallets};
use serde_json::{Value, from_value, json};

/// Each method runs this often, or for this long if that is less.
const RUNS: usize = 101;
const TIME: Duration = Duration::from_millis(700);

struct Node {
    url: String,
    http: reqwest::Client,
}

impl Node {
    async fn post(&self, method: &str, params: &Value) -> Result<Vec<u8>> {
        let body = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        Ok(self.http.post(&self.url).json(&body).send().await?.bytes().await?.into())
    }

    async fn call(&self, method: &str, params: Value) -> Result<Value> {
        let mut reply: Value = serde_json::from_slice(&self.post(method, &params).await?)?;
        if let Some(error) = reply.get("error") {
            bail!("{method}: {error}");
        }
        Ok(reply["result"].take())
    }

    async fn time(&self, method: &str, note: &str, params: Value) -> Result<()> {
        let (began, mut times, mut reply) = (Instant::now(), Vec::new(), Vec::new());
        while times.len() < RUNS && (times.len() < 3 || began.elapsed() < TIME) {
            let sent = Instant::now();
            reply = self.post(method, &params).await?;
            times.push(sent.elapsed().as_secs_f64() * 1e3);
        }
        times.sort_by(f64::total_cmp);
        let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
        let start = String::from_utf8_lossy(&reply[..reply.len().min(160)]);
        let failure = if start.contains(r#""error":"#) { &*start } else { "" };
        println!("{method:40} {note:12} {median:9.2} {worst:9.2} {:11} {failure}", reply.len());
        Ok(())
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let url = std::env::args().nth(1).context("give an rpc node's URL")?;
    let node = Node { url, http: reqwest::Client::builder().no_proxy().build()? };
    let head: U64 = from_value(node.call("eth_blockNumber", json!([])).await?)?;
    let mut largest = (U64::ZERO, head);
    for number in (0..=head.to::<u64>()).rev().take(16).map(U64::from) {
        let count = node.call("eth_getBlockTransactionCountByNumber", json!([number])).await?;
        largest = largest.max((from_value(count)?, number));
    }
    let (count, block) = largest;
    let tx = node.call("eth_getTransactionByBlockNumberAndIndex", json!([block, "0x0"])).await?;
    let (hash, from, token) = (&tx["hash"], &tx["from"], BulkWallets::TOKEN);
    let sender = from.as_str().context("the recent blocks have no transaction")?;
    let transfer = format!("0xa9059cbb{:0>64}{:0>64}", &sender[2..], "1");
    let transfer = json!({ "from": from, "to": token, "data": transfer });
    let logs = |topics| json!([{ "fromBlock": block, "toBlock": block, "topics": topics }]);

    println!("block {block} of {head}, with {count} transactions");
    println!("{:53} {:>9} {:>9} {:>11}", "method", "median ms", "worst ms", "reply bytes");
    for (method, note, params) in [
        ("eth_chainId", "", json!([])),
        ("eth_gasPrice", "", json!([])),
        ("kestrel_getPipeline", "", json!([])),
        ("kestrel_getTransactionStatus", "final", json!([hash])),
        ("kestrel_getTransactionStatus", "never sent", json!([B256::ZERO])),
        ("kestrel_getBlockStatus", "", json!([tx["blockHash"]])),
        ("eth_getTransactionReceipt", "", json!([hash])),
        ("eth_getTransactionByHash", "", json!([hash])),
        ("eth_getBalance", "", json!([from, "latest"])),
        ("eth_getTransactionCount", "pending", json!([from, "pending"])),
        ("eth_getCode", "", json!([token, "latest"])),
        ("eth_getStorageAt", "", json!([gateway::ADDRESS, "0x0", "latest"])),
        ("eth_getProof", "", json!([gateway::ADDRESS, ["0x0"], "latest"])),
        ("eth_call", "", json!([transfer, "latest"])),
        ("eth_estimateGas", "pending", json!([transfer])),
        ("eth_feeHistory", "1,024", json!([1024, "latest", [50]])),
        ("eth_getBlockByNumber", "hashes", json!([block, false])),
        ("eth_getBlockByNumber", "full", json!([block, true])),
        ("eth_getBlockReceipts", "", json!([block])),
        ("eth_getLogs", "one sender", logs(json!([null, format!("0x{:0>64}", &sender[2..])]))),
        ("eth_getLogs", "all", logs(json!([]))),
    ] {
        node.time(method, note, params).await?;
    }
    Ok(())
}
