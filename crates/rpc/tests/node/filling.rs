//! `eth_fillTransaction`.

use alloy_consensus::{Transaction, TxEnvelope, TypedTransaction};
use alloy_eips::Decodable2718;
use alloy_primitives::{Bytes, U64, keccak256};
use kestrel_chain::testing;
use serde_json::{Value, json};

use crate::world::{PAYEE, Rpc, World, alice, bob, hex};

const FILL: &str = "eth_fillTransaction";

fn payment(more: Value) -> Value {
    let mut request = json!({ "from": alice().address, "to": PAYEE, "value": "0x5" });
    request.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    json!([request])
}

async fn fill(rpc: &Rpc, more: Value) -> TxEnvelope {
    let filled = rpc.call(FILL, payment(more)).await;
    let raw: Bytes = serde_json::from_value(filled["raw"].clone()).unwrap();
    let tx: TxEnvelope = serde_json::from_value(filled["tx"].clone()).unwrap();
    match &tx {
        TxEnvelope::Legacy(signed) => assert_eq!(keccak256(raw), signed.signature_hash()),
        typed => assert_eq!(&TxEnvelope::decode_2718_exact(&raw).unwrap(), typed),
    }
    tx
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filled_transaction_of_each_type_runs_after_those_already_accepted() {
    let (world, rpc) = World::start().await;
    let list = json!([{ "address": PAYEE, "storageKeys": [] }]);
    let delegation = json!([{ "chainId": "0x0", "address": bob().address, "nonce": "0x0" }]);
    let mut sent = Vec::new();
    for (nonce, (more, kind)) in (0..).zip([
        (json!({}), 2),
        (json!({ "type": "0x0" }), 0),
        (json!({ "gasPrice": "0x77359400" }), 0),
        (json!({ "gasPrice": "0x77359400", "accessList": list }), 1),
        (json!({ "maxFeePerGas": "0x3b9aca00" }), 2),
        (json!({ "maxPriorityFeePerGas": "0x77359400", "data": "0x0102" }), 2),
        (json!({ "to": null, "data": "0x5f5ff3" }), 2),
        (json!({ "authorizationList": delegation }), 4),
    ]) {
        let tx = fill(&rpc, more.clone()).await;
        assert_eq!((tx.nonce(), tx.tx_type() as u8), (nonce, kind), "{more}");
        let signed = match tx.into_typed_transaction() {
            TypedTransaction::Legacy(tx) => alice().sign(tx),
            TypedTransaction::Eip2930(tx) => alice().sign(tx),
            TypedTransaction::Eip1559(tx) => alice().sign(tx),
            TypedTransaction::Eip7702(tx) => alice().sign(tx),
            TypedTransaction::Eip4844(_) => unreachable!(),
        };
        rpc.send(&signed).await;
        sent.push(signed);
    }
    world.finalize(&rpc).await;
    for tx in sent {
        assert_eq!(rpc.call("eth_getTransactionReceipt", json!([tx.hash])).await["status"], hex(1));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_named_is_kept_and_what_cannot_be_filled_says_why() {
    let (_world, rpc) = World::start().await;
    let named = json!({
        "nonce": "0x9", "gas": "0x7530", "maxFeePerGas": "0xb2d05e00", "maxPriorityFeePerGas": "0x77359400",
    });
    let filled = json!(fill(&rpc, named.clone()).await);
    named.as_object().unwrap().iter().for_each(|(field, value)| assert_eq!(&filled[field], value));
    assert_eq!(json!(U64::from(fill(&rpc, json!({})).await.gas_limit())), hex(21_000));

    for (more, field) in [
        (json!({ "from": null }), "from"),
        (json!({ "type": "0x3" }), "type"),
        (json!({ "type": "0x4" }), "type"),
        (json!({ "type": "0x0", "maxFeePerGas": "0x77359400" }), "type"),
        (json!({ "gasPrice": "0x77359400", "maxFeePerGas": "0x77359400" }), "gasPrice"),
        (json!({ "chainId": "0x1" }), "chainId"),
        (json!({ "gasPrice": "cheap" }), "transaction"),
    ] {
        assert_eq!(rpc.error(FILL, payment(more)).await["data"]["field"], field);
    }
    assert_eq!(
        rpc.error(FILL, payment(json!({ "to": null, "data": "0x5f5ffd" }))).await["code"],
        3
    );
    let poor = rpc.error(FILL, payment(json!({ "from": PAYEE }))).await;
    assert!(poor["message"].as_str().unwrap().contains("insufficient funds"), "{poor}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gap_is_open_until_it_is_final_and_no_later_refusal_repeats_its_name() {
    let mut params = testing::params();
    params.limits.sender_open = 2;
    let (world, rpc) = World::with(params).await;
    let gap = async || rpc.call(FILL, payment(json!({ "gas": "0x5208" }))).await["gap"].clone();
    assert_eq!(gap().await, Value::Null);
    // The chain remembers only two of these by their hashes.
    let mut names = vec![Value::Null, json!("open")];
    for extra in 0..5 {
        let mut tx = testing::unsigned(0, PAYEE.into(), testing::BALANCE, Vec::new());
        tx.max_priority_fee_per_gas += extra;
        tx.max_fee_per_gas += extra;
        world.stores().append(alice().sign(tx));
        assert_eq!(gap().await, "open");
        world.finalize(&rpc).await;
        let name = gap().await;
        assert!(!names.contains(&name), "{name}");
        world.finalize(&rpc).await;
        assert_eq!(gap().await, name);
        names.push(name);
    }

    rpc.send(&bob().pay(1, PAYEE, 1)).await;
    assert_eq!(rpc.call(FILL, payment(json!({ "from": bob().address }))).await["gap"], "open");
}
