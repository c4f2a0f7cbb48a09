//! Times every method of a running development chain's rpc node, on the largest of its recent blocks.
//! It sends some small payments from development wallet 0.
//!
//! `cargo run --release -p kestrel-rpc --example time_methods -- http://127.0.0.1:8545`

mod timing;

use alloy_primitives::{B256, U64};
use anyhow::{Context, Result};
use jsonrpsee::{
    core::client::{ClientT, SubscriptionClientT},
    rpc_params,
    ws_client::WsClientBuilder,
};
use kestrel_chain::testing::Wallet;
use kestrel_protocol::{gateway, genesis::BulkWallets};
use serde_json::{Value, from_value, json};
use timing::{Node, RUNS, print_headings, time};

/// A method, what sets this row apart, and its parameters.
type Row = (&'static str, &'static str, Value);

impl Node {
    async fn time_each(&self, rows: impl IntoIterator<Item = Row>) -> Result<()> {
        for (method, note, params) in rows {
            time(method, note, async || Ok(self.post(method, &params).await?.len())).await?;
        }
        Ok(())
    }

    /// The first transaction of the largest recent block.
    async fn sample(&self) -> Result<Value> {
        let head: U64 = from_value(self.call("eth_blockNumber", json!([])).await?)?;
        let mut largest = (U64::ZERO, head);
        for number in (0..=head.to::<u64>()).rev().take(16).map(U64::from) {
            let count = self.call("eth_getBlockTransactionCountByNumber", json!([number])).await?;
            largest = largest.max((from_value(count)?, number));
        }
        let (count, block) = largest;
        println!("block {block} of {head}, with {count} transactions");
        self.call("eth_getTransactionByBlockNumberAndIndex", json!([block, "0x0"])).await
    }

    async fn time_filters(&self, block: &Value) -> Result<()> {
        let filter = json!([{ "fromBlock": block, "toBlock": block }]);
        let id = json!([self.call("eth_newFilter", filter.clone()).await?]);
        self.time_each([
            ("eth_newFilter", "", filter),
            ("eth_newBlockFilter", "", json!([])),
            ("eth_getFilterChanges", "nothing new", id.clone()),
            ("eth_getFilterLogs", "all of the block", id.clone()),
            ("eth_uninstallFilter", "", id),
        ])
        .await?;
        let pending = async || {
            let id = self.call("eth_newPendingTransactionFilter", json!([])).await?;
            Ok(self.post("eth_uninstallFilter", &json!([id])).await?.len())
        };
        time("eth_newPendingTransactionFilter", "and uninstall", pending).await
    }

    async fn time_subscriptions(&self, tx: &Value) -> Result<()> {
        let socket = WsClientBuilder::new().max_response_size(u32::MAX);
        let socket = socket.build(self.url.replacen("http", "ws", 1)).await?;
        for kind in ["newHeads", "logs", "newPendingTransactions"] {
            let start_and_end = async || {
                let id: Value = socket.request("eth_subscribe", [kind]).await?;
                let _: bool = socket.request("eth_unsubscribe", [id]).await?;
                Ok(0)
            };
            time("eth_subscribe, eth_unsubscribe", kind, start_and_end).await?;
        }
        let (start, end) = ("kestrel_subscribe", "kestrel_unsubscribe");
        for (kind, options) in [
            ("transactionStatus", json!({ "hashes": [tx["hash"]] })),
            ("outcomes", json!({ "from": tx["blockNumber"] })),
        ] {
            let first_message = async || {
                let params = rpc_params![kind, &options];
                let mut pushes = socket.subscribe::<Value, _>(start, params, end).await?;
                let message = pushes.next().await.context("the subscription ended")??;
                pushes.unsubscribe().await?;
                Ok(message.to_string().len())
            };
            time("kestrel_subscribe, kestrel_unsubscribe", kind, first_message).await?;
        }
        Ok(())
    }

    async fn time_sends(&self) -> Result<()> {
        let wallet = Wallet::new(0);
        let next = self.call("eth_getTransactionCount", json!([wallet.address, "pending"])).await?;
        let payments = (from_value::<U64>(next)?.to()..).take(RUNS);
        let mut payments: Vec<_> = payments.map(|n| wallet.pay(n, wallet.address, 1).raw).collect();
        let send = async || {
            Ok(self.post("eth_sendRawTransaction", &json!([payments.remove(0)])).await?.len())
        };
        time("eth_sendRawTransaction", "", send).await
    }
}

fn without_parameters() -> impl Iterator<Item = Row> {
    let methods = "eth_accounts eth_baseFee eth_blobBaseFee eth_blockNumber eth_chainId eth_coinbase \
        eth_gasPrice eth_maxPriorityFeePerGas eth_syncing net_listening net_version \
        web3_clientVersion kestrel_getPipeline kestrel_getOverview";
    methods.split(' ').map(|method| (method, "", json!([])))
}

fn about_a_transaction(tx: &Value) -> [Row; 8] {
    let (hash, block, block_hash) = (&tx["hash"], &tx["blockNumber"], &tx["blockHash"]);
    [
        ("kestrel_getTransactionStatus", "final", json!([hash])),
        ("kestrel_getTransactionStatus", "never sent", json!([B256::ZERO])),
        ("kestrel_getStory", "final", json!([hash])),
        ("kestrel_getStory", "unknown ID", json!([B256::repeat_byte(7)])),
        ("eth_getTransactionReceipt", "", json!([hash])),
        ("eth_getTransactionByHash", "", json!([hash])),
        ("eth_getTransactionByBlockNumberAndIndex", "", json!([block, "0x0"])),
        ("eth_getTransactionByBlockHashAndIndex", "", json!([block_hash, "0x0"])),
    ]
}

fn about_state(sender: &str) -> [Row; 9] {
    let (token, gateway) = (BulkWallets::TOKEN, gateway::ADDRESS);
    let transfer = format!("0xa9059cbb{:0>64}{:0>64}", &sender[2..], "1");
    let transfer = json!({ "from": sender, "to": token, "data": transfer });
    [
        ("eth_getBalance", "", json!([sender, "latest"])),
        ("eth_getTransactionCount", "latest", json!([sender, "latest"])),
        ("eth_getTransactionCount", "pending", json!([sender, "pending"])),
        ("eth_getCode", "", json!([token, "latest"])),
        ("eth_getStorageAt", "", json!([gateway, "0x0", "latest"])),
        ("eth_getProof", "", json!([gateway, ["0x0"], "latest"])),
        ("eth_call", "", json!([transfer, "latest"])),
        ("eth_estimateGas", "pending", json!([transfer])),
        ("eth_createAccessList", "pending", json!([transfer])),
    ]
}

fn about_a_block(tx: &Value, sender: &str) -> [Row; 11] {
    let (block, hash) = (&tx["blockNumber"], &tx["blockHash"]);
    let logs = |topics| json!([{ "fromBlock": block, "toBlock": block, "topics": topics }]);
    [
        ("kestrel_getBlockStatus", "", json!([hash])),
        ("eth_feeHistory", "1,024", json!([1024, "latest", [50]])),
        ("eth_getBlockTransactionCountByNumber", "", json!([block])),
        ("eth_getBlockTransactionCountByHash", "", json!([hash])),
        ("eth_getBlockByNumber", "hashes", json!([block, false])),
        ("eth_getBlockByHash", "hashes", json!([hash, false])),
        ("eth_getBlockByNumber", "full", json!([block, true])),
        ("eth_getBlockByHash", "full", json!([hash, true])),
        ("eth_getBlockReceipts", "", json!([block])),
        ("eth_getLogs", "one sender", logs(json!([null, format!("0x{:0>64}", &sender[2..])]))),
        ("eth_getLogs", "all of the block", logs(json!([]))),
    ]
}

#[tokio::main]
async fn main() -> Result<()> {
    let url = std::env::args().nth(1).context("give an rpc node's URL")?;
    let node = Node::at(url)?;
    let tx = node.sample().await?;
    let sender = tx["from"].as_str().context("the recent blocks have no transaction")?;

    print_headings();
    node.time_each(without_parameters()).await?;
    node.time_each(about_a_transaction(&tx)).await?;
    node.time_each(about_state(sender)).await?;
    node.time_each(about_a_block(&tx, sender)).await?;
    node.time_filters(&tx["blockNumber"]).await?;
    node.time_subscriptions(&tx).await?;
    node.time_sends().await
}
