//! A block that no one reply can hold is still within reach.

use std::pin::pin;

use alloy_primitives::{TxKind, hex};
use futures::future::join_all;
use kestrel_chain::testing::{self, Wallet};
use kestrel_protocol::log::SignedTx;
use serde_json::{Value, json};

use crate::{
    holding::assert_waits,
    world::{PAYEE, Rpc, World, alice, bob, hex, request},
};

/// Makes about 40,000 empty logs, which are 15 MB of JSON.
pub fn many_logs(wallet: Wallet, nonce: u64) -> SignedTx {
    logs_for_gas(wallet, nonce, testing::params().limits.tx_gas)
}

pub fn logs_for_gas(wallet: Wallet, nonce: u64, gas: u64) -> SignedTx {
    // JUMPDEST PUSH0 PUSH0 LOG0 PUSH2 1000 GAS GT PUSH0 JUMPI
    let code = hex!("5b 5f 5f a0 6103e8 5a 11 5f 57").to_vec();
    let mut tx = testing::unsigned(nonce, TxKind::Create, 0, code);
    tx.gas_limit = gas;
    wallet.sign(tx)
}

#[track_caller]
fn assert_advises(error: Value, advice: &str) {
    let message = error["message"].as_str().unwrap();
    assert!(error["code"] == -32005 && message.contains(advice), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recent_block_is_compressed_for_those_who_ask_and_never_taken_for_another() {
    let (world, rpc) = World::start().await;
    let mut blocks = Vec::new();
    // More blocks than are kept encoded.
    for first in (0..18).map(|block| block * 100) {
        (first..first + 100)
            .for_each(|nonce| _ = world.stores().append(alice().pay(nonce, PAYEE, 1)));
        blocks.push(world.finalize(&rpc).await);
        for block in [&blocks[0], &blocks[blocks.len() - 1]] {
            let full = rpc.call("eth_getBlockByHash", json!([block.hash(), true])).await;
            assert_eq!(full["transactions"][99]["hash"], json!(block.txs[99].hash));
        }
    }
    for is_full in [false, true] {
        let call = crate::world::request(0, "eth_getBlockByNumber", json!(["latest", is_full]));
        let ask = async |coding| {
            let request = reqwest::Client::new().post(&rpc.url).header("accept-encoding", coding);
            let reply = request.json(&call).send().await.unwrap();
            (reply.headers().contains_key("content-encoding"), reply.bytes().await.unwrap().len())
        };
        let (plain, zipped) = (ask("identity").await, ask("gzip").await);
        assert!(!plain.0 && zipped.0 && zipped.1 < plain.1 * 2 / 3, "{plain:?}, {zipped:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_block_too_large_for_a_reply_gets_advice_that_works_and_no_filter_skips_it() {
    let (world, rpc) = World::start().await;
    let filter = json!([rpc.call("eth_newFilter", json!([{}])).await]);
    world.stores().append(alice().pay_token(0, PAYEE, 1));
    world.finalize(&rpc).await;
    for tx in (0..5).flat_map(|nonce| [many_logs(alice(), nonce + 1), many_logs(bob(), nonce)]) {
        world.stores().append(tx);
    }
    // They are heavy, so they run in the block after the next cut.
    world.finalize(&rpc).await;
    world.finalize(&rpc).await;

    let error = rpc.error("eth_getBlockReceipts", json!(["0x3"])).await;
    assert_advises(error, "eth_getTransactionReceipt");
    let block = rpc.call("eth_getBlockByNumber", json!(["0x3", false])).await;
    let receipt = rpc.call("eth_getTransactionReceipt", json!([block["transactions"][9]])).await;
    assert!(receipt["logs"].as_array().unwrap().len() > 40_000);

    assert_advises(rpc.error("eth_getLogs", json!([{ "fromBlock": "0x1" }])).await, "[0x1, 0x2]");
    let changes = rpc.call("eth_getFilterChanges", filter.clone()).await;
    assert_eq!(changes.as_array().unwrap().len(), 1);
    for _ in 0..2 {
        assert_advises(rpc.error("eth_getFilterChanges", filter.clone()).await, "block 0x3");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_whose_changes_were_withheld_ends_rather_than_skips_them() {
    let (world, rpc) = World::start().await;
    withhold_changes(&world, &rpc, &rpc).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_one_whose_poll_another_node_has_passed_on() {
    let (world, own) = World::start().await;
    withhold_changes(&world, &own, &world.launch("rpc-2").await.ready().await).await;
}

async fn withhold_changes(world: &World, own: &Rpc, rpc: &Rpc) {
    let mut polls = Vec::new();
    for id in 0..66 {
        let filter = own.call("eth_newFilter", json!([{}])).await;
        polls.push(request(id, "eth_getFilterChanges", json!([filter])));
    }
    // PUSH3 0x100000 PUSH0 LOG0 makes 2 MiB of JSON, so a batch has room for 63 of them.
    let mut tx = testing::unsigned(0, TxKind::Create, 0, hex!("62100000 5f a0").to_vec());
    tx.gas_limit = testing::params().limits.tx_gas;
    world.stores().append(alice().sign(tx));
    world.finalize(own).await;
    world.finalize(own).await;

    let replies = rpc.post(json!(polls).to_string()).await;
    let mut withheld = 0;
    for (poll, reply) in polls.iter().zip(replies.as_array().unwrap()) {
        let next = rpc.try_call("eth_getFilterChanges", poll["params"].clone()).await;
        if let Some(logs) = reply["result"].as_array() {
            assert_eq!((logs.len(), next), (1, Ok(json!([]))));
        } else {
            assert_advises(reply["error"].clone(), "the replies of one batch");
            assert_eq!(next.map_err(|error| error["code"].clone()), Err(json!(-32001)));
            withheld += 1;
        }
    }
    assert_eq!(withheld, 3);
}

/// viem and ethers read whole blocks once they have seen their transaction open.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_open_transaction_is_given_only_once_final_while_a_large_block_is_near() {
    const FIND: &str = "eth_getTransactionByHash";
    #[derive(PartialEq, PartialOrd)]
    enum Stage {
        Open,
        Proposed,
        Final,
    }
    for stage in [Stage::Open, Stage::Proposed, Stage::Final] {
        let (world, rpc) = World::start().await;
        let front = world.front("front-1", 1).await;
        let early = bob().pay(0, PAYEE, 1);
        rpc.send(&early).await;
        let prompt = async |tx: &SignedTx, beside: &[Value]| {
            // No library that is known writes a call's members in this order.
            let find = json!({ "id": 0, "jsonrpc": "2.0", "method": FIND, "params": [tx.hash] });
            let calls = [&[find], beside].concat();
            let asking =
                tokio::time::timeout(crate::holding::PROMPT, rpc.post(json!(calls).to_string()));
            assert_eq!(asking.await.expect("it was held")[0]["result"]["hash"], json!(tx.hash));
        };
        prompt(&early, &[]).await;

        for nonce in 0..50 {
            let mut tx = testing::unsigned(nonce, PAYEE.into(), 0, vec![0; 120_000]);
            tx.gas_limit = 1_300_000;
            world.stores().append(alice().sign(tx));
        }
        let mut large = (stage > Stage::Open).then(|| world.stores().propose());
        if let Some(block) = large.take_if(|_| stage == Stage::Final) {
            world.stores().commit(&block);
            let whole = json!([hex(block.header.number), true]);
            let is_whole = |it: &Value| it.to_string().len() > 10 << 20;
            rpc.wait_for("eth_getBlockByNumber", whole, is_whole).await;
        }
        let tx = bob().pay(1, PAYEE, 1);
        rpc.send(&tx).await;
        let mut held = pin!(join_all([&rpc, &front].map(|node| node.call(FIND, json!([tx.hash])))));
        assert_waits(&mut held).await;
        prompt(&tx, &[request(1, "eth_blockNumber", json!([]))]).await;
        if stage == Stage::Proposed {
            // viem would go on to read the block. The rest of its batch must not wait for the chain.
            let as_viem = |id, method, params| {
                format!(r#"{{"jsonrpc":"2.0","id":{id},"method":"{method}","params":{params}}}"#)
            };
            let calls = [as_viem(0, FIND, json!([tx.hash])), as_viem(1, "eth_chainId", json!([]))];
            let batch = format!("[{},{}]", calls.join(","), as_viem(2, "eth_gasPrice", json!([])));
            for replies in join_all([&rpc, &front].map(|node| node.post(batch.clone()))).await {
                let error = &replies[0]["error"];
                assert_eq!(error["code"], -32005, "{replies}");
                assert_eq!(error["data"]["reason"], "still_open");
                assert!(replies[2]["result"].is_string(), "{replies}");
            }
        }

        large.inspect(|block| world.stores().commit(block));
        let number = world.finalize(&rpc).await.header.number;
        for found in held.await {
            assert_eq!(found["blockNumber"], hex(number));
        }
    }
}
