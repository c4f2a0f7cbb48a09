//! Past state, traces and a wallet's history outlast a restart, a lost disk and a restore.

use std::{fs, sync::Arc};

use alloy_primitives::{Address, Bytes, U64, U256, address};
use alloy_sol_types::{SolCall, sol};
use kestrel::client::Client;
use kestrel_chain::{
    Block, CallRequest, ExecutorKind, Rerun, StateView, Tracer, call, derive_with,
    state_at_opening, testing::Wallet,
};
use kestrel_follower::{Replay, load_genesis};
use kestrel_net::files;
use kestrel_protocol::{gateway, genesis::BulkWallets};
use rand::prelude::*;
use serde_json::{Value, from_value, json};

use crate::{
    following::ONE_OF_EACH,
    harness::{Devnet, eventually, once, outcome},
    restoring::restore,
};

const WALLETS: u64 = 4;
const MULTICALL: Address = address!("cA11bde05977b3631167028862bE2a173976CA11");

sol! {
    function aggregate3Value((address, bool, uint256, bytes)[] calls);
}

/// Asks again while the node cannot tell.
async fn ask(client: &Client, method: &str, params: Value) -> Value {
    eventually(method, async || client.rpc(method, params.clone()).await.ok()).await
}

/// The first wallet claims a bank's deposit, and has a contract pay it out to all as salaries.
async fn pay_salaries(client: &Client, rng: &mut StdRng) {
    let salary = |index| {
        (Wallet::new(index).address, false, U256::from(rng.random_range(1..1_000)), Bytes::new())
    };
    let calls = Vec::from_iter((0..WALLETS).map(salary));
    let amount: U256 = calls.iter().map(|call| call.2).sum();
    let terms = json!({ "wallet": Wallet::new(0).address, "amount": amount });
    let bank = &client.cluster.banks[0].token;
    let mut made: Value = client.command(bank, "harrowgate_createDeposit", terms).await.unwrap();
    let claim = gateway::claimCall { deposit: from_value(made["id"].take()).unwrap(), amount };
    for (to, value, input) in [
        (gateway::ADDRESS, U256::ZERO, claim.abi_encode()),
        (MULTICALL, amount, aggregate3ValueCall { calls }.abi_encode()),
    ] {
        let hash = client.send(BulkWallets::dev_key(0), to, value, input.into()).await.unwrap();
        assert_eq!(outcome(client, hash).await.status, "finalized");
        assert_eq!(ask(client, "eth_getTransactionReceipt", json!([hash])).await["status"], "0x1");
    }
}

/// Has the wallets pay each other random amounts of coin and tokens. Returns the head after that.
async fn play(client: &Client, rng: &mut StdRng) -> u64 {
    pay_salaries(client, rng).await;
    for _round in 0..3 {
        let mut hashes = Vec::new();
        for key in (0..WALLETS).map(BulkWallets::dev_key) {
            let to = Wallet::new(rng.random_range(0..WALLETS)).address;
            let amount = U256::from(rng.random_range(1..1_000));
            let transfer =
                [&[0xa9, 0x05, 0x9c, 0xbb], &to.into_word()[..], &amount.to_be_bytes::<32>()];
            let sending = match rng.random() {
                true => client.send(key, to, amount, Bytes::new()),
                false => client.send(key, BulkWallets::TOKEN, U256::ZERO, transfer.concat().into()),
            };
            hashes.push(sending.await.unwrap());
        }
        for hash in hashes {
            assert_eq!(outcome(client, hash).await.status, "finalized");
        }
    }
    from_value::<U64>(ask(client, "eth_blockNumber", json!([])).await).unwrap().to()
}

/// The chain up to block `last`, as the reference executor derives it from the log.
async fn reference(net: &Devnet, last: u64) -> Vec<Arc<Block>> {
    let folder = net.home().join(".kestrel");
    let genesis = files::read_genesis(&folder.join("genesis.json")).unwrap();
    let mut blocks = vec![Arc::new(load_genesis(&genesis, &folder).unwrap())];
    let mut replay = Replay::new(&net.acting_as("rpc-1"), blocks[0].clone());
    for number in 0..last as usize {
        let (parent, next) = (blocks[number].clone(), replay.next().await.unwrap());
        let block =
            derive_with(ExecutorKind::Reference, parent, &next.steps, &next.block.proposal());
        blocks.push(block.unwrap().into());
    }
    blocks
}

/// Waits until block `last` has left the node's memory, and checks all that went before.
async fn check(net: &Devnet, last: u64) {
    let (client, blocks) = (&net.client, reference(net, last).await);
    eventually("the block leave memory", async || {
        let proof = once(client)
            .rpc::<Value>("eth_getProof", json!([Address::ZERO, [], U64::from(last)]))
            .await;
        proof.err().filter(|error| error.to_string().contains("missing trie node"))
    })
    .await;
    let options = json!({ "tracer": "prestateTracer", "tracerConfig": { "diffMode": true } });
    for [parent, block] in blocks.array_windows().filter(|[_, block]| !block.txs.is_empty()) {
        let (opening, number) = (state_at_opening(parent, block), U64::from(block.header.number));
        let mut rerun = Rerun::new(&opening);
        for (index, tx) in (0..).zip(&block.txs) {
            let tracer = Tracer::new(&from_value(options.clone()).unwrap(), usize::MAX).unwrap();
            let trace =
                rerun.trace((tx.hash, tx.sender, &tx.raw), true, (block.hash(), index), tracer);
            let answer = ask(client, "debug_traceTransaction", json!([tx.hash, options])).await;
            assert_eq!(answer, json!(trace.unwrap().0));
            let balance = ask(client, "eth_getBalance", json!([tx.sender, number])).await;
            assert_eq!(balance, json!(block.account(tx.sender).balance));
            let data =
                Bytes::from([&[0x70, 0xa0, 0x82, 0x31], &tx.sender.into_word()[..]].concat());
            let tokens = json!([{ "to": BulkWallets::TOKEN, "data": data }, number]);
            let request = CallRequest { to: Some(BulkWallets::TOKEN), data, ..Default::default() };
            let expected = call(&block.params, &**block, &request).unwrap().output;
            assert_eq!(ask(client, "eth_call", tokens).await, json!(expected));
        }
    }
    for index in 0..WALLETS {
        check_listings(client, Wallet::new(index).address, &blocks).await;
    }
}

/// A wallet's transactions are those in the blocks, and its transfers and fees add up to its balance.
async fn check_listings(client: &Client, wallet: Address, blocks: &[Arc<Block>]) {
    let page = ask(client, "kestrel_getTransactionsBySender", json!([{ "sender": wallet }])).await;
    let listed = page["transactions"].as_array().unwrap();
    let sent = blocks.iter().flat_map(|block| &block.txs).filter(|tx| tx.sender == wallet);
    let hashes = listed.iter().map(|it| it["hash"].clone());
    assert_eq!(Value::from_iter(hashes), Value::from_iter(sent.map(|tx| json!(tx.hash))));

    let page = ask(client, "kestrel_getTransfers", json!([{ "address": wallet }])).await;
    let number = |value: &Value| from_value::<U256>(value.clone()).unwrap();
    let coin = |side: &str| -> U256 {
        let all = page["transfers"].as_array().unwrap().iter();
        let own = all.filter(|it| it["token"].is_null() && it[side] == json!(wallet));
        own.map(|it| number(&it["amount"])).sum()
    };
    let fees: U256 = listed.iter().map(|it| number(&it["fee"])).sum();
    let [first, last] = [0, blocks.len() - 1].map(|at| blocks[at].account(wallet).balance);
    assert_eq!(first + coin("to") - coin("from") - fees, last, "{wallet}");
}

#[tokio::test]
async fn the_past_is_the_reference_executors_after_a_restart_a_wipe_and_a_restore() {
    let quick = ["--block-time", "30ms", "--proof-latency", "30ms"];
    let mut net = Devnet::start(&[ONE_OF_EACH, &quick].concat()).await;
    let rng = &mut StdRng::seed_from_u64(1);
    play(&net.client, rng).await;
    net.run(&["backup", "monday"]).await.succeeded();
    for is_wiped in [false, true] {
        let last = play(&net.client, rng).await;
        net.kill("rpc-1").await;
        if is_wiped {
            fs::remove_dir_all(&net.node("rpc-1").data_dir).unwrap();
        }
        net.restart("rpc-1");
        net.until_ready("rpc-1").await;
        check(&net, last).await;
    }
    // The blocks since the backup are undone, and others take their numbers.
    restore(&mut net).await;
    net.run(&["operator", "reopen", "--confirm-end"]).await.succeeded();
    check(&net, play(&net.client, rng).await).await;
}
