//! The `debug_` traces of calls and refusals, and their bounds.

use alloy_primitives::Address;
use kestrel_protocol::Reason;
use serde_json::{Value, json};

use crate::{
    deferring::{delegation, delegation_sent_to},
    overriding::{at, returning, withdraw, word},
    world::{PAYEE, World, alice, bob, hex, withdrawal},
};

fn says(value: &Value, words: &str) -> bool {
    value.as_str().is_some_and(|text| text.contains(words))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refused_transactions_trace_says_that_it_was_refused_and_why() {
    let (world, rpc) = World::start().await;
    let (denied, unfunded) = (withdrawal(alice(), 1), bob().pay(0, PAYEE, u128::MAX));
    world.stores().deny(denied.hash, Reason::AllocationRevoked);
    // The nonce that the denied one had is spent later in its block.
    for tx in [alice().pay(0, PAYEE, 1), denied.clone(), unfunded.clone(), alice().pay(1, PAYEE, 1)]
    {
        world.stores().append(tx);
    }
    assert_eq!(rpc.error("debug_traceTransaction", json!([denied.hash])).await["code"], -32001);
    world.finalize(&rpc).await;
    let calls = json!({ "tracer": "callTracer", "tracerConfig": { "withLog": true } });
    for (tx, reason) in [(&denied, "allocation_revoked"), (&unfunded, "insufficient_funds")] {
        let why = format!("refused ({reason})");
        let frame = rpc.call("debug_traceTransaction", json!([tx.hash, calls])).await;
        assert!(says(&frame["error"], &why) && frame["logs"].is_null(), "{frame}");
        assert_eq!((&frame["from"], &frame["gasUsed"]), (&json!(tx.sender), &hex(0)));
        let steps = rpc.call("debug_traceTransaction", json!([tx.hash])).await;
        assert!(says(&steps["error"], &why) && steps["failed"] == true, "{steps}");
        assert_eq!(steps["structLogs"] == json!([]), tx.hash == unfunded.hash);
        let options = json!({ "tracer": "prestateTracer" });
        let error = rpc.error("debug_traceTransaction", json!([tx.hash, options])).await;
        assert!(
            says(&error["message"], &why) && error["data"]["refusalReason"] == reason,
            "{error}"
        );
    }
    let block = rpc.call("debug_traceBlockByNumber", json!(["latest", calls])).await;
    assert_eq!(block.as_array().unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_traced_call_takes_overrides_a_place_in_a_block_and_harrowgates_answer() {
    let (world, rpc) = World::start().await;
    (0..3).for_each(|nonce| _ = world.stores().append(alice().pay(nonce, PAYEE, 1)));
    world.finalize(&rpc).await;
    let state = at(PAYEE, json!({ "code": returning("474301") }));
    let trace = async |block: &str, index: Option<u64>| {
        let options = json!({ "tracer": "callTracer", "stateOverrides": state,
            "blockOverrides": { "number": hex(100) }, "txIndex": index.map(hex) });
        rpc.try_call("debug_traceCall", json!([{ "to": PAYEE }, block, options])).await
    };
    for (block, index, balance) in
        [("0x0", None, 0), ("latest", Some(0), 0), ("0x1", Some(2), 2), ("pending", None, 3)]
    {
        assert_eq!(trace(block, index).await.unwrap()["output"], word(100 + balance));
    }
    assert_eq!(trace("0x1", Some(4)).await.unwrap_err()["data"]["field"], "txIndex");

    let withdrawing = json!([withdraw(1), "latest", { "tracer": "callTracer" }]);
    assert_eq!(rpc.call("debug_traceCall", withdrawing.clone()).await["error"], Value::Null);
    world.stores().leg_check = Some(Reason::AllocationMissing);
    assert!(says(&rpc.call("debug_traceCall", withdrawing).await["error"], "allocation_missing"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trace_that_would_be_too_large_is_given_up_and_a_bad_tracer_is_named() {
    let (_world, rpc) = World::start().await;
    let trace = async |code: &str, mut options: Value| {
        options["stateOverrides"] = at(PAYEE, json!({ "code": code }));
        rpc.try_call("debug_traceCall", json!([{ "to": PAYEE }, "latest", options])).await
    };
    // Each loops for ever: with a megabyte of memory, over new slots, and on calls with that megabyte.
    for (code, options) in [
        ("0x5f62100000525b600656", json!({ "enableMemory": true })),
        ("0x5b5a54505f56", json!({})),
        ("0x5b5f5f621000005f60ff5afa505f56", json!({ "tracer": "callTracer" })),
        // These fail at once, as they ask for the hash of 48 MiB, and of more than any memory holds.
        ("0x63030000005f20", json!({ "tracer": "erc7562Tracer" })),
        ("0x677fffffffffffffff5f20", json!({ "tracer": "erc7562Tracer" })),
    ] {
        assert_eq!(trace(code, options).await.unwrap_err()["code"], -32005, "{code}");
    }
    let first = trace("0x5b5a54505f56", json!({ "limit": 3 })).await.unwrap();
    assert_eq!(first["structLogs"].as_array().unwrap().len(), 3);
    for (options, field) in [
        (json!({ "tracer": "{ result() {} }" }), "tracer"),
        (json!({ "tracer": "callTracer", "tracerConfig": { "withLog": 5 } }), "tracerConfig"),
    ] {
        assert_eq!(trace("0x", options).await.unwrap_err()["data"]["field"], field);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_deepest_calls_can_be_traced() {
    let (_world, rpc) = World::start().await;
    let state = at(PAYEE, json!({ "code": "0x5f5f5f5f305af4" }));
    for tracer in ["callTracer", "flatCallTracer", "erc7562Tracer"] {
        let options = json!({ "tracer": tracer, "stateOverrides": state });
        let call = crate::world::request(
            0,
            "debug_traceCall",
            json!([{ "to": PAYEE }, "latest", options]),
        );
        // It is too deep for serde_json to parse.
        let reply = reqwest::Client::new().post(&rpc.url).json(&call).send().await.unwrap();
        let frames = reply.text().await.unwrap().to_lowercase().matches("delegatecall").count();
        assert!(frames > 450, "{tracer} gave {frames}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trace_lists_no_log_that_a_failure_undid() {
    fn count_logs(frame: &Value) -> usize {
        let calls = frame["calls"].as_array().into_iter().flatten();
        frame["logs"].as_array().map_or(0, Vec::len) + calls.map(count_logs).sum::<usize>()
    }
    let (_world, rpc) = World::start().await;
    let with_log = json!({ "withLog": true });
    // It logs and calls itself, and that call logs and succeeds. Then the outer call ends.
    let logging = "0x5f5fa036600857005b5f5f5f5f5f305af1";
    let (stop, revert, invalid, out_of_gas) = ("00", "5f5ffd", "fe", "63ffffffff51");
    for (ending, kept) in [(stop, 2), (revert, 0), (invalid, 0), (out_of_gas, 0)] {
        let state = at(PAYEE, json!({ "code": format!("{logging}{ending}") }));
        for (tracer, config, path, logs) in [
            ("callTracer", &with_log, "", kept),
            ("callTracer", &json!({ "withLog": true, "onlyTopCall": true }), "", kept / 2),
            ("erc7562Tracer", &with_log, "", kept),
            ("muxTracer", &json!({ "callTracer": with_log }), "/callTracer", kept),
        ] {
            let options =
                json!({ "tracer": tracer, "tracerConfig": config, "stateOverrides": state });
            let params = json!([{ "to": PAYEE, "data": "0x01" }, "latest", options]);
            let trace = rpc.call("debug_traceCall", params).await;
            let frame = trace.pointer(path).unwrap();
            assert_eq!(frame["error"].is_null(), ending == stop, "{tracer}: {frame}");
            assert_eq!(count_logs(frame), logs, "{tracer}: {frame}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_traced_self_destruct_names_its_contract_heir_and_balance() {
    let (_world, rpc) = World::start().await;
    for (code, heir, balance) in [
        ("0x30ff", PAYEE, 1_000),
        ("0x30ff", PAYEE, 0),
        ("0x33ff", alice().address, 1_000),
        ("0x33ff", alice().address, 0),
    ] {
        let state = at(PAYEE, json!({ "code": code, "balance": hex(balance) }));
        let options = json!({ "tracer": "callTracer", "stateOverrides": state });
        let params = json!([{ "from": alice().address, "to": PAYEE }, "latest", options]);
        let frame = &rpc.call("debug_traceCall", params).await["calls"][0];
        let shown = json!(["type", "from", "to", "value"].map(|field| &frame[field]));
        assert_eq!(shown, json!(["SELFDESTRUCT", PAYEE, heir, hex(balance)]), "{code}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_constructors_self_destruct_is_traced() {
    let (_world, rpc) = World::start().await;
    let call = json!({ "from": alice().address, "data": "0x33ff", "value": "0x7" });
    let trace =
        rpc.call("debug_traceCall", json!([call, "latest", { "tracer": "callTracer" }])).await;
    let shown = json!(["type", "to", "value"].map(|field| &trace["calls"][0][field]));
    assert_eq!(shown, json!(["SELFDESTRUCT", alice().address, "0x7"]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_step_has_the_whole_transactions_refund() {
    let (_world, rpc) = World::start().await;
    // It clears a slot, and calls itself to write that again.
    let code = "0x36156012575f5f555f5f5f5f305af45000005b60025f5500";
    let state =
        at(PAYEE, json!({ "code": code, "stateDiff": { word(0).as_str().unwrap(): word(1) } }));
    let params = json!([{ "to": PAYEE, "data": "0x01" }, "latest", { "stateOverrides": state }]);
    let trace = rpc.call("debug_traceCall", params).await;
    let steps = trace["structLogs"].as_array().unwrap().iter();
    let mut refunds = Vec::from_iter(
        steps.map(|it| ["depth", "refund"].map(|key| it[key].as_u64().unwrap_or(0))),
    );
    refunds.dedup();
    assert_eq!(refunds, [[1, 0], [1, 4800], [2, 4800], [2, 0], [1, 0]]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_step_has_the_refund_for_each_authority_that_existed() {
    let (world, rpc) = World::start().await;
    let newcomer = kestrel_chain::testing::Wallet::new(99);
    let gateway = kestrel_protocol::gateway::ADDRESS;
    // The third has a wrong nonce, and by the last the newcomer exists.
    let cases = [(bob(), 0, 12_500), (newcomer, 0, 0), (bob(), 7, 0), (newcomer, 1, 12_500)];
    let txs = Vec::from_iter((0..).zip(cases).map(|(nonce, (authority, its_nonce, refund))| {
        let tx = delegation_sent_to(gateway, alice(), nonce, authority, its_nonce, PAYEE);
        world.stores().append(tx.clone());
        (tx.hash, refund)
    }));
    world.finalize(&rpc).await;
    for (index, (hash, refund)) in txs.into_iter().enumerate() {
        let trace = rpc.call("debug_traceTransaction", json!([hash, {}])).await;
        let first = trace["structLogs"].get(0).expect("the gateway's code runs");
        assert_eq!(first["refund"].as_u64().unwrap_or(0), refund, "transaction {index}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_state_diff_shows_a_revoked_delegation() {
    let (world, rpc) = World::start().await;
    let revocation = delegation(alice(), 1, bob(), 1, Address::ZERO);
    world.stores().append(delegation(alice(), 0, bob(), 0, PAYEE));
    world.stores().append(revocation.clone());
    world.finalize(&rpc).await;
    let diff = json!({ "diffMode": true });
    for (tracer, config, path) in [
        ("prestateTracer", &diff, ""),
        ("muxTracer", &json!({ "prestateTracer": diff }), "/prestateTracer"),
    ] {
        let options = json!({ "tracer": tracer, "tracerConfig": config });
        let trace = rpc.call("debug_traceTransaction", json!([revocation.hash, options])).await;
        let code = |of: Address| trace.pointer(&format!("{path}/post/{of:#x}/code"));
        assert_eq!((code(bob().address), code(alice().address)), (Some(&json!("0x")), None));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blocked_senders_refusals_are_traced_as_never_run() {
    let (world, rpc) = World::start().await;
    world.stores().block_wallet(alice().address);
    world.finalize(&rpc).await;
    let txs = [0, 2].map(|nonce| withdrawal(alice(), nonce));
    txs.iter().for_each(|tx| _ = world.stores().append(tx.clone()));
    world.finalize(&rpc).await;
    for tx in txs {
        let steps = rpc.call("debug_traceTransaction", json!([tx.hash])).await;
        assert!(says(&steps["error"], "wallet_blocked") && steps["structLogs"] == json!([]));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blocked_sender_fails_only_its_own_call_of_a_simulation() {
    let (world, rpc) = World::start().await;
    world.stores().block_wallet(alice().address);
    for _ in 0..2 {
        world.finalize(&rpc).await;
    }
    let calls = [bob(), alice(), bob()]
        .map(|from| json!({ "from": from.address, "to": PAYEE, "maxFeePerGas": "0x77359400" }));
    let plan = json!({ "validation": true, "blockStateCalls": [{ "calls": calls }] });
    let blocks = rpc.call("eth_simulateV1", json!([plan])).await;
    let codes = [0, 1, 2].map(|index| blocks[0]["calls"][index]["error"]["code"].as_i64());
    assert_eq!(codes, [None, Some(-32015), None]);
}
