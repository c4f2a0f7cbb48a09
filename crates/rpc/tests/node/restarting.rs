//! Restarts, with the disk whole, behind or partly gone.

use std::time::Duration;

use kestrel_protocol::{Reason, log::Entry, log::SignedTx};
use serde_json::{Value, json};

use crate::world::{PAYEE, Rpc, World, alice, bob, hex, until, withdrawal};

/// Finalizes a payment and a refusal, and leaves one transaction queued. Returns the three.
async fn some_history(world: &World, rpc: &Rpc) -> [SignedTx; 3] {
    let txs = [alice().pay_token(0, PAYEE, 1), withdrawal(bob(), 0), alice().pay(9, PAYEE, 1)];
    for tx in &txs {
        rpc.send(tx).await;
    }
    world.stores().deny(txs[1].hash, Reason::AllocationRevoked);
    world.finalize(rpc).await;
    txs
}

/// Everything that a node says about `txs` and block 1. An error counts as no answer yet.
async fn answers(rpc: &Rpc, txs: &[SignedTx]) -> Result<Vec<Value>, Value> {
    let mut answers = Vec::new();
    for method in
        ["kestrel_getTransactionStatus", "eth_getTransactionReceipt", "eth_getTransactionByHash"]
    {
        for tx in txs {
            answers.push(rpc.try_call(method, json!([tx.hash])).await?);
        }
    }
    answers.push(rpc.try_call("eth_getBlockByNumber", json!(["0x1", true])).await?);
    answers.push(
        rpc.try_call("eth_getLogs", json!([{ "fromBlock": "0x0", "toBlock": "0x1" }])).await?,
    );
    Ok(answers)
}

/// Makes the log long enough for `rpc` to write a checkpoint of block 2, then stops it and deletes
/// its history. It will restart as if from a snapshot.
async fn lose_history(world: &World, rpc: Rpc) {
    let folder = world.data_dir(&rpc.node.name);
    world.stores().append(alice().pay(1, PAYEE, 1));
    (0..100_000).for_each(|_| world.stores().push(Entry::Cut));
    world.finalize(&rpc).await;
    let is_of_block_2 = |name: &str| name.starts_with(&format!("{:020}.", 2));
    let names = || std::fs::read_dir(folder.join("checkpoints")).into_iter().flatten().flatten();
    until(async || names().any(|file| is_of_block_2(&file.file_name().to_string_lossy()))).await;
    rpc.stop().await;
    std::fs::remove_dir_all(folder.join("history")).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_node_serves_nothing_until_it_has_the_head() {
    let (world, rpc) = World::start().await;
    let txs = some_history(&world, &rpc).await;
    let before = answers(&rpc, &txs).await.unwrap();
    rpc.stop().await;
    world.stores().append(alice().pay(1, PAYEE, 1));
    let block = world.stores().propose();
    world.stores().commit(&block);

    world.stores().ledger_is_down = true;
    let rpc = world.launch("rpc-1").await;
    let early =
        tokio::time::timeout(Duration::from_secs(1), rpc.try_call("eth_blockNumber", json!([])));
    assert!(early.await.is_err() && !rpc.node.health.is_ready());
    world.stores().ledger_is_down = false;
    assert_eq!(rpc.call("eth_blockNumber", json!([])).await, hex(2));
    assert_eq!(answers(&rpc, &txs).await.unwrap(), before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn missing_history_is_an_error_until_it_is_fetched_from_a_peer() {
    let (world, rpc) = World::start().await;
    let txs = some_history(&world, &rpc).await;
    let before = answers(&rpc, &txs).await.unwrap();
    lose_history(&world, rpc).await;

    // The start of the log is out of reach, so the node cannot replay it.
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    for method in ["kestrel_getTransactionStatus", "eth_getTransactionReceipt"] {
        assert_eq!(rpc.error(method, json!([txs[0].hash])).await["code"], -32002);
        assert_eq!(rpc.call(method, json!([bob().pay(7, PAYEE, 1).hash])).await, Value::Null);
    }
    assert_eq!(rpc.error("eth_getBlockByNumber", json!(["0x1", false])).await["code"], -32002);
    assert_eq!(rpc.status(&txs[2]).await["status"], "accepted");
    rpc.stop().await;

    world.stores().hides_start = false;
    let _peer = world.launch("rpc-2").await.ready().await;
    world.stores().hides_start = true;
    let rpc = world.launch("rpc-1").await.ready().await;
    until(async || answers(&rpc, &txs).await.is_ok()).await;
    assert_eq!(answers(&rpc, &txs).await.unwrap(), before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_that_no_peer_has_is_derived_again_from_the_log() {
    let (world, rpc) = World::start().await;
    let txs = some_history(&world, &rpc).await;
    let before = answers(&rpc, &txs).await.unwrap();
    lose_history(&world, rpc).await;

    let rpc = world.launch("rpc-1").await.ready().await;
    until(async || answers(&rpc, &txs).await.is_ok()).await;
    assert_eq!(answers(&rpc, &txs).await.unwrap(), before);
}
