//! Mistakes get an error that names them, and leave the node serving.

use alloy_consensus::TxEip1559;
use kestrel_chain::testing::unsigned;
use serde_json::{Value, json};

use crate::world::{PAYEE, World, alice, hex, request};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bad_parameter_is_named() {
    let (_world, rpc) = World::start().await;
    for (method, params, field) in [
        ("eth_sendRawTransaction", json!([]), "transaction"),
        ("eth_sendRawTransaction", json!(["0xzz"]), "transaction"),
        ("eth_getBalance", json!(["0x12"]), "address"),
        ("eth_getBalance", json!([PAYEE, "soon"]), "block"),
        ("eth_getBalance", json!({ "address": PAYEE }), "address"),
        ("eth_getBlockByHash", json!([7, false]), "blockHash"),
        ("eth_feeHistory", json!(["0x1", "latest", [90, 10]]), "rewardPercentiles"),
        (
            "eth_call",
            json!([{ "to": PAYEE }, "latest", { PAYEE.to_string(): 7 }]),
            "stateOverrides",
        ),
        ("kestrel_getTransactionStatus", json!([null]), "transactionHash"),
    ] {
        let error = rpc.error(method, params).await;
        assert!(error["message"].as_str().unwrap().starts_with(&format!("invalid {field}:")));
        // web3.py takes any error of a call that has `data` for a revert.
        let data = (method != "eth_call").then(|| json!({ "field": field }));
        assert_eq!((&error["code"], error.get("data")), (&json!(-32602), data.as_ref()));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_tried_as_a_type_that_the_chain_does_not_take() {
    let (_world, rpc) = World::start().await;
    for (kind, is_taken) in [(0, true), (2, true), (3, false), (5, false), (0x76, false)] {
        let call = json!({ "type": hex(kind), "from": alice().address, "to": PAYEE });
        for (method, params) in [
            ("eth_estimateGas", json!([call])),
            ("eth_call", json!([call])),
            ("eth_createAccessList", json!([call])),
            ("eth_fillTransaction", json!([call])),
            ("debug_traceCall", json!([call, "latest"])),
            ("eth_simulateV1", json!([{ "blockStateCalls": [{ "calls": [call] }] }])),
        ] {
            let flaw = rpc.try_call(method, params).await.err().map(|it| it["message"].clone());
            let expected = json!("invalid type: Kestrel takes types 0, 1, 2 and 4");
            assert_eq!(flaw, (!is_taken).then_some(expected), "{method} of type {kind}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_invalid_transaction_is_rejected_by_name_and_never_reaches_the_log() {
    let (world, rpc) = World::start().await;
    let good = || unsigned(0, PAYEE.into(), 1, Vec::new());
    for (raw, reason) in [
        (alice().sign(TxEip1559 { max_priority_fee_per_gas: 1, ..good() }).raw, "underpriced"),
        (alice().sign(TxEip1559 { chain_id: 1, ..good() }).raw, "wrong_chain"),
        (vec![3, 0xc0].into(), "blob"),
        (vec![2; 200_000].into(), "oversized"),
        (Default::default(), "undecodable"),
    ] {
        let error = rpc.error("eth_sendRawTransaction", json!([raw])).await;
        assert_eq!((&error["code"], &error["data"]["reason"]), (&json!(-32003), &json!(reason)));
    }
    assert_eq!(world.stores().append_calls, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_nested_and_oversized_requests_are_refused() {
    let (_world, rpc) = World::start().await;
    let nested = format!("{}{}", "[".repeat(100_000), "]".repeat(100_000));
    let nested = format!(
        r#"{{"jsonrpc":"2.0","id":1,"method":"eth_getLogs","params":[{{"topics":{nested}}}]}}"#
    );
    let huge = Value::from_iter((0..10_001).map(|id| request(id, "eth_chainId", json!([]))));
    for body in ["{".to_owned(), "[]".to_owned(), nested, huge.to_string()] {
        let reply = rpc.post(body).await;
        let code = reply["error"]["code"].as_i64().unwrap_or_else(|| panic!("{reply}"));
        assert_ne!(code, -32010, "only a send is ever in doubt");
    }
    let mixed = rpc
        .post(
            json!([request(0, "eth_chainId", json!([])), 7, request(2, "nope", json!([]))])
                .to_string(),
        )
        .await;
    assert_eq!(mixed[0]["result"], hex(7447));
    assert_eq!(
        (&mixed[1]["error"]["code"], &mixed[2]["error"]["code"]),
        (&json!(-32600), &json!(-32601))
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn parameters_with_too_many_values_are_refused_before_they_are_parsed() {
    let (_world, rpc) = World::start().await;
    let many = json!(vec![json!({ "": 0 }); 40_000]);
    for method in ["eth_call", "eth_estimateGas", "eth_getLogs", "eth_getBlockReceipts"] {
        let error = rpc.error(method, json!([{ "to": PAYEE, "unknown": many }])).await;
        assert_eq!(error["code"], -32005, "{method}: {error}");
        assert!(error["message"].as_str().unwrap().contains("32768 values"), "{error}");
    }
    let text = r#"\",{["#.repeat(40_000);
    assert_eq!(rpc.call("eth_call", json!([{ "to": PAYEE, "unknown": text }])).await, "0x");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_busy_nodes_answer_to_a_call_has_no_data_that_a_client_could_take_for_a_revert() {
    let (world, rpc) = World::start().await;
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    world.stores().pad(1);
    for method in ["eth_call", "eth_estimateGas"] {
        let error = rpc.error(method, json!([{ "to": PAYEE }, "pending"])).await;
        assert_eq!((&error["code"], error.get("data")), (&json!(-32005), None), "{error}");
    }
}
