//! State and block overrides in calls, estimates and access lists.

use alloy_primitives::{Address, B256, U256};
use alloy_sol_types::SolEvent;
use kestrel_chain::testing;
use kestrel_protocol::{Reason, gateway};
use serde_json::{Value, json};

use crate::world::{PAYEE, World, alice, hex};

pub fn word(number: u64) -> Value {
    json!(B256::from(U256::from(number)))
}

/// Code that returns what these opcodes leave on the stack.
pub fn returning(opcodes: &str) -> String {
    format!("0x{opcodes}5f5260205ff3")
}

pub fn at(address: Address, account: Value) -> Value {
    json!({ address.to_string(): account })
}

pub fn withdraw(reference: u8) -> Value {
    let input = testing::withdraw_input(B256::with_last_byte(reference), B256::ZERO, "bank-02");
    let input = alloy_primitives::Bytes::from(input);
    json!({ "from": alice().address, "to": gateway::ADDRESS, "value": "0x5", "input": input })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_sees_each_field_that_is_overridden_and_the_chain_keeps_none() {
    let (_world, rpc) = World::start().await;
    for tag in ["latest", "pending", "0x0"] {
        for (opcode, field, value) in [
            ("43", "number", hex(77)),
            ("42", "time", hex(77)),
            ("45", "gasLimit", hex(77_000)),
            ("41", "feeRecipient", json!(Address::with_last_byte(77))),
            ("44", "prevRandao", word(77)),
            ("48", "baseFeePerGas", hex(77)),
            ("4a", "blobBaseFee", hex(77)),
        ] {
            let code = at(PAYEE, json!({ "code": returning(opcode) }));
            let seen =
                rpc.call("eth_call", json!([{ "to": PAYEE }, tag, code, { field: value }])).await;
            assert_eq!(seen, word(if field == "gasLimit" { 77_000 } else { 77 }), "{field}");
        }
        let rich = at(PAYEE, json!({ "code": returning("47"), "balance": "0x9" }));
        assert_eq!(rpc.call("eth_call", json!([{ "to": PAYEE }, tag, rich])).await, word(9));
        let creation = json!({ "from": PAYEE, "input": returning("30") });
        let made =
            rpc.call("eth_call", json!([creation, tag, at(PAYEE, json!({ "nonce": "0x5" }))]));
        assert_eq!(made.await, json!(PAYEE.create(5).into_word()));
        assert_eq!(rpc.call("eth_call", json!([{ "to": PAYEE }, tag])).await, "0x");
        assert_eq!(rpc.call("eth_getBalance", json!([PAYEE, tag])).await, hex(0));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn state_replaces_all_of_a_storage_and_a_diff_only_its_slots() {
    let (_world, rpc) = World::start().await;
    let (slot, other) = (B256::from(gateway::RUNNING_HASH_SLOT), B256::repeat_byte(7));
    for (field, read, expected) in [
        ("stateDiff", slot, json!(gateway::GENESIS_RUNNING_HASH)),
        ("stateDiff", other, word(3)),
        ("state", slot, word(0)),
        ("state", other, word(3)),
    ] {
        let code = returning(&format!("7f{read:x}54"));
        let state =
            at(gateway::ADDRESS, json!({ "code": code, field: { other.to_string(): word(3) } }));
        let call = json!([{ "to": gateway::ADDRESS }, "latest", state]);
        assert_eq!(rpc.call("eth_call", call).await, expected, "{field}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_precompile_moves_and_code_takes_its_place() {
    let (_world, rpc) = World::start().await;
    let identity = Address::with_last_byte(4);
    let state =
        at(identity, json!({ "movePrecompileToAddress": PAYEE, "code": returning("6009") }));
    for (to, expected) in [(PAYEE, json!("0xabcd")), (identity, word(9))] {
        let call = json!([{ "to": to, "input": "0xabcd" }, "latest", state]);
        assert_eq!(rpc.call("eth_call", call).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_estimate_and_an_access_list_run_on_their_overrides() {
    let (_world, rpc) = World::start().await;
    let poor = Address::repeat_byte(0x55);
    let payment = json!({ "from": poor, "to": PAYEE, "value": "0x5" });
    assert_eq!(rpc.error("eth_estimateGas", json!([payment])).await["code"], -32000);
    let mut state = at(poor, json!({ "balance": U256::MAX }));
    assert_eq!(rpc.call("eth_estimateGas", json!([payment, "latest", state])).await, hex(21_000));
    // SSTORE(0, 1)
    state[PAYEE.to_string()] = json!({ "code": "0x60015f55" });
    let params = json!([payment, "latest", state]);
    let gas: U256 =
        serde_json::from_value(rpc.call("eth_estimateGas", params.clone()).await).unwrap();
    assert!((43_105..44_000).contains(&gas.to::<u64>()), "{gas}");
    let list = rpc.call("eth_createAccessList", params).await;
    assert_eq!(list["accessList"], json!([{ "address": PAYEE, "storageKeys": [word(0)] }]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_true_gateway_makes_legs() {
    let (world, rpc) = World::start().await;
    world.stores().leg_check = Some(Reason::AllocationMissing);
    let richer = at(gateway::ADDRESS, json!({ "balance": "0x1" }));
    let denied = rpc.error("eth_call", json!([withdraw(1), "latest", richer])).await;
    assert_eq!(denied["data"]["reason"], "allocation_missing");
    // It logs a withdrawal that lacks every field.
    let code = format!("0x7f{:x}5f5fa1", gateway::Withdrawal::SIGNATURE_HASH);
    let mock = json!([withdraw(1), "latest", at(gateway::ADDRESS, json!({ "code": code }))]);
    assert_eq!(rpc.call("eth_call", mock).await, "0x");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bad_override_is_named() {
    let (_world, rpc) = World::start().await;
    let (identity, none) = (Address::with_last_byte(4), Value::Null);
    for (state, block, words) in [
        (at(PAYEE, json!({ "state": {}, "stateDiff": {} })), &none, "has both"),
        (at(PAYEE, json!({ "storage": {} })), &none, "unknown field `storage`"),
        (at(PAYEE, json!({ "movePrecompileToAddress": identity })), &none, "not a precompile"),
        (at(identity, json!({ "movePrecompileToAddress": identity })), &none, "already overridden"),
        (Value::Null, &json!({ "number": U256::MAX }), "number must fit"),
        (Value::Null, &json!({ "withdrawals": [] }), "only eth_simulateV1"),
    ] {
        let field = if block.is_null() { "stateOverrides" } else { "blockOverrides" };
        let error = rpc.error("eth_call", json!([{ "to": PAYEE }, "latest", state, block])).await;
        assert!(
            error["message"].as_str().unwrap().starts_with(&format!("invalid {field}:")),
            "{error}"
        );
        assert!(error["message"].as_str().unwrap().contains(words), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_that_overflows_an_overridden_balance_is_not_called_a_refusal() {
    let (_world, rpc) = World::start().await;
    let mut state = at(PAYEE, json!({ "balance": "0x5", "code": returning("5f5f5f5f47335af1") }));
    state[alice().address.to_string()] = json!({ "balance": U256::MAX });
    let call = json!({ "from": alice().address, "to": PAYEE });
    let error = rpc.error("eth_call", json!([call, "latest", state])).await;
    assert!(error["message"].as_str().unwrap().contains("override it with less"), "{error}");
}
