//! Restarts with a disk that is behind.

use std::time::Duration;

use kestrel_protocol::{Reason, log::SignedTx};
use serde_json::{Value, json};

use crate::world::{PAYEE, Rpc, World, alice, bob, hex, withdrawal};

/// Finalizes a payment and a refusal, and leaves one transaction queued. Returns the three.
pub async fn some_history(world: &World, rpc: &Rpc) -> [SignedTx; 3] {
    let txs = [alice().pay_token(0, PAYEE, 1), withdrawal(bob(), 0), alice().pay(9, PAYEE, 1)];
    for tx in &txs {
        rpc.send(tx).await;
    }
    world.stores().deny(txs[1].hash, Reason::AllocationRevoked);
    world.finalize(rpc).await;
    txs
}

/// Everything that a node says about `txs` and block 1. An error counts as no answer yet.
pub async fn answers(rpc: &Rpc, txs: &[SignedTx]) -> Result<Vec<Value>, Value> {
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_node_serves_nothing_until_it_has_the_head() {
    let (world, rpc) = World::start().await;
    let txs = some_history(&world, &rpc).await;
    let before = answers(&rpc, &txs).await.unwrap();
    rpc.stop().await;
    world.stores().append(bob().pay(0, PAYEE, 1));
    let block = world.stores().propose();
    world.stores().commit(&block);

    world.stores().ledger_is_down = true;
    let rpc = world.launch("rpc-1").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(reqwest::get(&rpc.url).await.unwrap_err().is_connect() && !rpc.node.health.is_ready());
    world.stores().ledger_is_down = false;
    let rpc = rpc.ready().await;
    assert_eq!(rpc.call("eth_blockNumber", json!([])).await, hex(2));
    assert_eq!(answers(&rpc, &txs).await.unwrap(), before);
}
