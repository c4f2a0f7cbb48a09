//! Times the methods about the past, on a new devnet or on `anvil --no-mining`.
//!
//! It sends FIRST transactions for one block, then LATER more, and asks about that block, each time
//! for another of its transactions. Half are payments of coin, and half of the development token.
//!
//! `cargo run --release -p kestrel-rpc --example time_past -- URL WALLETS FIRST LATER`

mod timing;

use std::{ops::Range, time::Duration};

use alloy_primitives::{B256, U64, U256};
use anyhow::{Context, Result, ensure};
use kestrel_chain::{
    testing::{self, Wallet},
    token_balance_slot,
};
use kestrel_protocol::{genesis::BulkWallets, log::SignedTx};
use rayon::prelude::*;
use serde_json::{Value, from_value, json};
use timing::{Node, print_headings, time};

const BATCH: usize = 1_000;
const PAUSE: Duration = Duration::from_millis(50);
/// A node keeps 128 blocks in memory, or as many as have about this many transactions.
const IN_MEMORY: (u64, usize) = (128, 500_000);

struct Chain {
    node: Node,
    wallets: Vec<Wallet>,
    is_anvil: bool,
}

impl Chain {
    /// One in a hundred pays wallet 0, which so has a long history.
    fn tx(&self, index: usize) -> SignedTx {
        let (from, nonce) = (self.wallets[index % self.wallets.len()], index / self.wallets.len());
        let payee = if index % 100 < 1 { 0 } else { index * 7_919 % self.wallets.len() };
        let pay = if (index + nonce).is_multiple_of(2) { Wallet::pay } else { Wallet::pay_token };
        pay(&from, nonce as u64, self.wallets[payee].address, 1)
    }

    /// Repeats each call until it has succeeded.
    async fn call_all(&self, mut calls: Vec<(&str, Value)>) -> Result<()> {
        while !calls.is_empty() {
            let replies = self.node.post_batch(&calls).await?;
            let failed = replies.iter().filter(|reply| !reply["error"].is_null());
            let failed = failed.filter(|it| !it.to_string().contains("already known"));
            let ids = failed.map(|reply| {
                ensure!(
                    [-32005, -32010].map(Value::from).contains(&reply["error"]["code"]),
                    "{reply}"
                );
                Ok(calls[from_value::<usize>(reply["id"].clone())?].clone())
            });
            calls = ids.collect::<Result<_>>()?;
            tokio::time::sleep(PAUSE * calls.len().min(4) as u32).await;
        }
        Ok(())
    }

    /// Gives anvil what a devnet's genesis has.
    async fn fund(&self) -> Result<()> {
        let code = kestrel_chain::StateView::code(
            &*testing::genesis(testing::params(), &[self.wallets[0].address]).1,
            BulkWallets::TOKEN,
        );
        self.node.call("anvil_setCode", json!([BulkWallets::TOKEN, code])).await?;
        let plenty = U256::from(testing::BALANCE);
        for wallets in self.wallets.chunks(BATCH) {
            let calls = wallets.iter().flat_map(|Wallet { address, .. }| {
                let tokens =
                    json!([BulkWallets::TOKEN, token_balance_slot(*address), B256::from(plenty)]);
                [("anvil_setBalance", json!([address, plenty])), ("anvil_setStorageAt", tokens)]
            });
            self.call_all(calls.collect()).await?;
        }
        Ok(())
    }

    async fn head(&self) -> Result<u64> {
        Ok(from_value::<U64>(self.node.call("eth_blockNumber", json!([])).await?)?.to())
    }

    async fn next_block(&self) -> Result<()> {
        let head = self.head().await?;
        if self.is_anvil {
            self.node.call("evm_mine", json!([])).await?;
        }
        while self.head().await? == head {
            tokio::time::sleep(PAUSE / 10).await;
        }
        Ok(())
    }

    /// Starts just after a block if `is_aligned`, and returns the last one's receipt.
    async fn send(&self, indices: Range<usize>, is_aligned: bool) -> Result<Option<Value>> {
        let txs: Vec<_> = indices.into_par_iter().map(|index| self.tx(index)).collect();
        if is_aligned {
            self.next_block().await?;
        }
        for batch in txs.chunks(BATCH) {
            let sends = batch.iter().map(|tx| ("eth_sendRawTransaction", json!([tx.raw])));
            self.call_all(sends.collect()).await?;
        }
        let Some(last) = txs.last().filter(|_| is_aligned || self.is_anvil) else {
            return Ok(None);
        };
        loop {
            self.next_block().await?;
            let receipt = self.node.call("eth_getTransactionReceipt", json!([last.hash])).await?;
            if !receipt.is_null() {
                return Ok(Some(receipt));
            }
        }
    }

    /// `params` gets a transaction of the first block. A method that fails prints its error.
    async fn time(
        &self,
        method: &str,
        note: &str,
        first: usize,
        params: impl Fn(&SignedTx) -> Value,
    ) {
        let mut samples = Vec::from_iter(
            (0..timing::RUNS).map(|_| params(&self.tx(rand::random_range(0..first)))),
        );
        let run =
            async || Ok(self.node.post(method, &samples.pop().context("no sample")?).await?.len());
        // Kestrel paces its checks of Harrowgate's head, and this lets it save up for the next runs.
        tokio::time::sleep(12 * PAUSE).await;
        if let Err(error) = time(method, note, run).await {
            println!("{error}");
        }
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [url, counts @ ..] = &args[..] else { anyhow::bail!("give URL WALLETS FIRST LATER") };
    let counts = counts.iter().map(|it| it.parse()).collect::<Result<Vec<usize>, _>>()?;
    let [wallets, first, later] = counts[..] else { anyhow::bail!("give URL WALLETS FIRST LATER") };
    let node = Node::at(url.clone())?;
    let is_anvil = node.call("web3_clientVersion", json!([])).await?.to_string().contains("anvil");
    let wallets = (0..wallets as u64).into_par_iter().map(Wallet::new).collect();
    let chain = Chain { node, wallets, is_anvil };
    if is_anvil {
        chain.fund().await?;
    }
    let block = chain.send(0..first, true).await?.context("FIRST is 0")?["blockNumber"].take();
    for start in (first..first + later).step_by(first) {
        chain.send(start..(start + first).min(first + later), false).await?;
    }
    chain.send(first + later..first + later + 1, true).await?;
    let number = from_value::<U64>(block.clone())?.to::<u64>();
    while later < IN_MEMORY.1 && chain.head().await? <= number + IN_MEMORY.0 + 1 {
        chain.next_block().await?;
    }
    let count = chain.node.call("eth_getBlockTransactionCountByNumber", json!([block])).await?;
    println!(
        "block {number} of {}, with {} transactions",
        chain.head().await?,
        from_value::<U64>(count)?
    );
    print_headings();
    time_all(&chain, &block, first).await;
    Ok(())
}

async fn time_all(chain: &Chain, block: &Value, first: usize) {
    let transfer = |tx: &SignedTx| {
        let data = format!("0xa9059cbb{:x}{:064x}", chain.wallets[0].address.into_word(), 1);
        json!({ "from": tx.sender, "to": BulkWallets::TOKEN, "data": data })
    };
    let calls = json!({ "tracer": "callTracer" });
    chain.time("eth_getBalance", "", first, |tx| json!([tx.sender, block])).await;
    let slot = |tx: &SignedTx| json!([BulkWallets::TOKEN, token_balance_slot(tx.sender), block]);
    chain.time("eth_getStorageAt", "", first, slot).await;
    chain.time("eth_call", "", first, |tx| json!([transfer(tx), block])).await;
    let simulation =
        |tx: &SignedTx| json!([{ "blockStateCalls": [{ "calls": [transfer(tx)] }] }, block]);
    chain.time("eth_simulateV1", "", first, simulation).await;
    chain
        .time("debug_traceCall", "callTracer", first, |tx| json!([transfer(tx), block, calls]))
        .await;
    for tracer in ["callTracer", "prestateTracer", ""] {
        let options = if tracer.is_empty() { json!({}) } else { json!({ "tracer": tracer }) };
        chain.time("debug_traceTransaction", tracer, first, |tx| json!([tx.hash, options])).await;
    }
    chain.time("debug_traceBlockByNumber", "callTracer", first, |_| json!([block, calls])).await;
    chain
        .time("kestrel_getTransactionsBySender", "", first, |tx| json!([{ "sender": tx.sender }]))
        .await;
    chain.time("kestrel_getTransfers", "", first, |tx| json!([{ "address": tx.sender }])).await;
    let busiest = json!([{ "address": chain.wallets[0].address, "limit": 1_000 }]);
    chain.time("kestrel_getTransfers", "the busiest, 1,000", first, |_| busiest.clone()).await;
}
