//! Batches of only sends, or only status queries, take a shorter path and must answer the same.

use alloy_primitives::B256;
use kestrel_chain::testing::{self, BALANCE, Wallet};
use kestrel_protocol::log::SignedTx;
use serde_json::{Value, json};

use crate::world::{PAYEE, Rpc, World, alice, bob, request, until};

const SEND: &str = "eth_sendRawTransaction";
const STATUS: &str = "kestrel_getTransactionStatus";

async fn assert_same_as_singly(rpc: &Rpc, calls: Vec<Value>) -> Value {
    let together = rpc.post(json!(calls).to_string()).await;
    assert_eq!(together.as_array().map(Vec::len), Some(calls.len()));
    for (index, call) in calls.iter().enumerate() {
        let alone = rpc.post(call.to_string()).await;
        if call["method"] == SEND && together[index]["result"].is_string() {
            // Only the first send of any bytes gets their hash.
            assert!(alone["error"]["message"].as_str().unwrap().starts_with("already known"));
            assert_eq!(together[index]["result"], alone["error"]["data"], "{call}");
            assert_eq!(together[index]["id"], alone["id"]);
        } else {
            assert_eq!(together[index], alone, "{call}");
        }
    }
    together
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_gets_the_answers_that_its_calls_would_get_singly() {
    let (world, rpc) = World::start().await;
    let old = bob().pay(0, PAYEE, 1);
    rpc.send(&old).await;
    world.finalize(&rpc).await;

    let mut txs: Vec<_> = (0..150).map(|nonce| alice().pay(nonce, PAYEE, 1)).collect();
    let unfunded = Wallet::new(99).pay(0, PAYEE, 1);
    txs.splice(70..70, [old, bob().pay(0, PAYEE, 2), unfunded]);
    let mut sends: Vec<_> =
        (0..).zip(&txs).map(|(id, tx)| request(id, SEND, json!([tx.raw]))).collect();
    sends.push(json!({ "jsonrpc": "2.0", "id": "a \"name\"", "method": SEND, "params": ["0x02"] }));
    let answers = assert_same_as_singly(&rpc, sends).await;
    assert_eq!(answers[152]["result"], json!(txs[152].hash));
    assert_eq!(answers[71]["error"]["data"]["reason"], "nonce_too_low");

    let hashes = txs[68..74].iter().map(|tx| tx.hash).chain([B256::ZERO]);
    let queries = (0..).zip(hashes).map(|(id, hash)| request(id, STATUS, json!([hash]))).collect();
    let statuses = assert_same_as_singly(&rpc, queries).await;
    assert_eq!(statuses[2]["result"]["status"], "finalized");
    assert_eq!(statuses[6].get("result"), Some(&Value::Null));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flawed_call_spoils_only_itself() {
    let (_world, rpc) = World::start().await;
    for (nonce, flawed) in (0..).zip([json!(["0xzz"]), json!([]), json!([7])]) {
        let good = alice().pay(nonce, PAYEE, 1);
        let calls = vec![request(0, SEND, json!([good.raw])), request(1, SEND, flawed)];
        let answers = assert_same_as_singly(&rpc, calls).await;
        assert_eq!(answers[0]["result"], json!(good.hash));
        assert_eq!(answers[1]["error"]["code"], -32602);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn funds_that_the_pending_block_has_spent_are_not_counted() {
    let (_world, rpc) = World::start().await;
    rpc.send(&alice().pay(0, PAYEE, BALANCE / 10 * 9)).await;
    rpc.pending_nonce(alice()).await;
    // Admission gives the benefit of the doubt while the driver is busy, so one try may slip
    // through.
    let mut reasons = Vec::new();
    for extra in 0..20 {
        let sent = rpc.try_send(&alice().pay(1, PAYEE, BALANCE / 5 + extra)).await;
        reasons.extend(sent.err().map(|error| error["data"]["reason"].clone()));
    }
    assert!(!reasons.is_empty() && reasons.iter().all(|reason| reason == "insufficient_funds"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_batch_of_statuses_agrees_with_single_queries_and_needs_the_log_for_a_null() {
    let (world, rpc) = World::start().await;
    let txs = Vec::from_iter((0..200).map(|nonce| alice().pay(nonce, PAYEE, 1)));
    txs[..70].iter().for_each(|tx| _ = world.stores().append(tx.clone()));
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;
    txs[70..100].iter().for_each(|tx| _ = world.stores().append(tx.clone()));
    // They have all run by then, so no status changes between the two ways of asking.
    assert_eq!(rpc.pending_nonce(alice()).await, crate::world::hex(100));
    let ask =
        |(id, tx): (_, &SignedTx)| request(id, "kestrel_getTransactionStatus", json!([tx.hash]));
    let batch = Value::from_iter(txs.iter().enumerate().map(ask)).to_string();

    let replies = rpc.post(batch.clone()).await;
    for (id, status) in [(69, json!("finalized")), (99, json!("accepted")), (199, Value::Null)] {
        assert_eq!(replies[id]["result"]["status"], status);
    }
    for (id, tx) in txs.iter().enumerate() {
        let alone = rpc.call("kestrel_getTransactionStatus", json!([tx.hash])).await;
        assert_eq!(replies[id].get("result"), Some(&alone));
    }
    world.stores().log_is_down = true;
    let replies = rpc.post(batch).await;
    assert_eq!(replies[0]["result"]["status"], "finalized");
    assert_eq!(replies[199]["error"]["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_that_is_too_large_for_the_link_to_the_log_gets_through_when_it_is_resent() {
    let (world, rpc) = World::start().await;
    world.stores().carries_only_single_appends = true;
    let txs = [alice(), bob()].map(|wallet| {
        let mut tx = testing::unsigned(0, PAYEE.into(), 1, vec![0; 100_000]);
        tx.gas_limit = 2_000_000;
        wallet.sign(tx)
    });
    let sends = txs.iter().enumerate().map(|(id, tx)| request(id, SEND, json!([tx.raw])));
    let batch = json!(Vec::from_iter(sends)).to_string();
    let first = rpc.post(batch.clone()).await;
    assert_eq!([0, 1].map(|id| first[id]["error"]["code"].as_i64()), [Some(-32010); 2]);
    until(async || {
        rpc.post(batch.clone()).await;
        txs.iter().all(|tx| world.stores().has(tx.hash))
    })
    .await;
}
