//! `eth_simulateV1`.

use alloy_primitives::{Address, B256, TxKind, U64, hex as bytes};
use kestrel_chain::testing::unsigned;
use kestrel_protocol::Reason;
use serde_json::{Value, json};

use crate::{
    deferring::delegation,
    estimating::begin_outage,
    overriding::{at, returning, withdraw, word},
    world::{PAYEE, Rpc, World, alice, bob, hex, withdrawal},
};

async fn simulate(rpc: &Rpc, blocks: Value, tag: &str) -> Value {
    let payload = json!({ "blockStateCalls": blocks, "returnFullTransactions": true });
    rpc.call("eth_simulateV1", json!([payload, tag])).await
}

fn each(list: &Value, field: &str) -> Value {
    list.as_array().unwrap().iter().map(|item| item[field].clone()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_real_blocks_transactions_give_its_roots_when_they_are_simulated() {
    let (world, rpc) = World::start().await;
    // It deploys code that adds 1 to slot 0.
    let counter = bytes!("66 5f546001015f55 5f52 6007 6019 f3").to_vec();
    let txs = [
        alice().pay(0, PAYEE, 7),
        alice().pay_token(1, PAYEE, 3),
        withdrawal(alice(), 2),
        bob().sign(unsigned(0, TxKind::Create, 1, counter)),
        bob().sign(unsigned(1, bob().address.create(0).into(), 0, Vec::new())),
        delegation(bob(), 2, alice(), 3, bob().address.create(0)),
        bob().sign(unsigned(3, alice().address.into(), 0, Vec::new())),
        // One reverts, and one writes a slot and destroys itself.
        bob().sign(unsigned(4, TxKind::Create, 0, bytes!("5f5ffd").to_vec())),
        bob().sign(unsigned(5, TxKind::Create, 2, bytes!("60015f5533ff").to_vec())),
    ];
    txs.iter().for_each(|tx| _ = world.stores().append(tx.clone()));
    assert_eq!(world.finalize(&rpc).await.txs.len(), txs.len());
    let real = rpc.call("eth_getBlockByNumber", json!(["0x1", true])).await;
    let overrides = json!({ "time": real["timestamp"], "withdrawals": real["withdrawals"] });
    let blocks = json!([{ "blockOverrides": overrides, "calls": real["transactions"] }]);
    let payload = json!({ "blockStateCalls": blocks, "validation": true, "traceTransfers": true });
    let simulated = &rpc.call("eth_simulateV1", json!([payload, "0x0"])).await[0];
    for (field, value) in real.as_object().unwrap() {
        // A simulated transaction has no signature, and its block no manifest.
        if !["hash", "size", "extraData", "transactions", "transactionsRoot"].contains(&&**field) {
            assert_eq!(simulated[field], *value, "{field}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocks_form_a_chain_with_no_gap_and_keep_what_earlier_ones_wrote() {
    let (_world, rpc) = World::start().await;
    let (counter, reader) = (PAYEE, Address::repeat_byte(0x55));
    let mut state = at(counter, json!({ "code": returning("5f54600101805f55") }));
    state[reader.to_string()] = json!({ "code": returning("5f3540") });
    let hash_of = |number| json!({ "to": reader, "input": word(number) });
    let asked = json!([
        { "stateOverrides": state, "calls": [{ "to": counter }, { "to": counter }] },
        { "blockOverrides": { "number": "0x4" }, "calls": [{ "to": counter }, hash_of(0), hash_of(3), hash_of(4)] },
    ]);
    let blocks = simulate(&rpc, asked, "latest").await;
    let genesis = rpc.call("eth_getBlockByNumber", json!(["0x0", false])).await;
    assert_eq!(each(&blocks, "number"), json!([1, 2, 3, 4].map(hex)));
    let hashes = [&genesis, &blocks[0], &blocks[1], &blocks[2]].map(|block| &block["hash"]);
    assert_eq!(each(&blocks, "parentHash"), json!(hashes));
    assert_eq!(each(&blocks[0]["transactions"], "nonce"), json!([0, 1].map(hex)));
    let outputs = json!([word(3), hashes[0], hashes[3], B256::ZERO]);
    assert_eq!(each(&blocks[3]["calls"], "returnData"), outputs);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_pending_it_follows_what_has_been_accepted() {
    let (_world, rpc) = World::start().await;
    rpc.send(&alice().pay(0, PAYEE, 7)).await;
    let code = at(PAYEE, json!({ "code": returning("47") }));
    let asked = json!([{ "stateOverrides": code, "calls": [{ "to": PAYEE }] }]);
    for (tag, balance) in [("latest", 0), ("pending", 7)] {
        let blocks = simulate(&rpc, asked.clone(), tag).await;
        assert_eq!(blocks[0]["calls"][0]["returnData"], word(balance));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transfers_are_logged_in_their_order_unless_they_were_undone() {
    let (_world, rpc) = World::start().await;
    let [reverter, heir] = [0x55, 0x66].map(Address::with_last_byte);
    let pay = |to: u8| format!("5f5f5f5f600160{to:02x}5af1");
    // LOG0, two payments of 1 wei, and SELFDESTRUCT.
    let mut state =
        at(PAYEE, json!({ "code": format!("0x5f5fa0{}{}6066ff", pay(0x55), pay(0x66)) }));
    state[reverter.to_string()] = json!({ "code": "0x5f5fa05f5ffd" });
    let calls =
        [PAYEE, reverter].map(|to| json!({ "from": alice().address, "to": to, "value": "0x9" }));
    let blocks = json!([{ "stateOverrides": state, "calls": calls }]);
    let payload = json!({ "blockStateCalls": blocks, "traceTransfers": true });
    let block = &rpc.call("eth_simulateV1", json!([payload])).await[0];
    let (logs, reverted) = (&block["calls"][0]["logs"], &block["calls"][1]);
    assert_eq!(each(logs, "data"), json!([word(9), "0x", word(1), word(8)]));
    assert_eq!(each(logs, "logIndex"), json!([0, 1, 2, 3].map(hex)));
    assert_eq!(
        logs[3]["topics"].as_array().unwrap()[1..],
        [PAYEE, heir].map(|it| json!(it.into_word()))
    );
    assert_eq!(
        (&logs[3]["address"], &logs[3]["blockHash"]),
        (&json!(Address::repeat_byte(0xee)), &block["hash"])
    );
    assert_eq!((&reverted["logs"], &reverted["error"]["code"]), (&json!([]), &json!(3)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_that_would_be_refused_leaves_no_trace() {
    let (world, rpc) = World::start().await;
    world.stores().leg_check = Some(Reason::AllocationRevoked);
    let burn = json!({ "from": alice().address, "value": "0x1", "input": "0x30ff" });
    let balance = json!({ "from": alice().address, "input": returning("3331") });
    let asked = json!([{ "calls": [balance, withdraw(1), burn, balance] }]);
    let block = &simulate(&rpc, asked, "latest").await[0];
    let calls = &block["calls"];
    assert_eq!(each(calls, "status"), json!([1, 0, 0, 1].map(hex)));
    assert_eq!(calls[3]["returnData"], calls[0]["returnData"]);
    assert_eq!(block["transactions"][3]["nonce"], hex(1));
    for (call, reason) in [(&calls[1], "allocation_revoked"), (&calls[2], "cash_burnt")] {
        assert_eq!((&call["gasUsed"], &call["logs"]), (&hex(0), &json!([])));
        assert!(call["error"]["message"].as_str().unwrap().contains(reason), "{call}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_simulation_that_cannot_run_has_the_standard_code() {
    let (_world, rpc) = World::start().await;
    let from = alice().address;
    let one = |call: Value| json!([{ "stateOverrides": at(from, json!({ "nonce": "0x1" })), "calls": [call] }]);
    for (blocks, validation, code) in [
        (one(json!({ "from": from, "nonce": "0x0" })), true, -38010),
        (one(json!({ "from": from, "nonce": "0x2" })), true, -38011),
        (one(json!({ "from": from })), true, -32602),
        (one(json!({ "from": from, "gasPrice": "0x7" })), true, -32602),
        (one(json!({ "to": PAYEE, "gas": "0x100" })), false, -38013),
        (one(json!({ "from": PAYEE, "value": "0x1" })), false, -38014),
        (one(json!({ "input": "00".repeat(50_000) })), false, -38025),
        (
            json!([{ "blockOverrides": { "gasLimit": "0x1" }, "calls": [{ "gas": "0x2" }] }]),
            false,
            -38015,
        ),
        (json!([{}, { "blockOverrides": { "number": "0x1" } }]), false, -38020),
        (json!([{ "blockOverrides": { "time": "0x1" } }]), false, -38021),
        (json!([]), false, -32602),
    ] {
        let payload = json!({ "blockStateCalls": blocks, "validation": validation });
        let error = rpc.error("eth_simulateV1", json!([payload])).await;
        assert_eq!(error["code"], code, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_bound_can_be_reached_and_not_passed() {
    let (_world, rpc) = World::start().await;
    let repeat = |code: &'static str| {
        move |count| {
            let calls = vec![json!({ "to": PAYEE }); count];
            json!([{ "stateOverrides": at(PAYEE, json!({ "code": code })), "calls": calls }])
        }
    };
    let bounds: [(&dyn Fn(usize) -> Value, _, _); 6] = [
        (&|count| json!(vec![json!({}); count]), 256, "too many blocks"),
        (
            &|count| json!([{ "blockOverrides": { "number": hex(count as u64) } }]),
            256,
            "too many blocks",
        ),
        (&repeat("0x"), 2_000, "too many calls"),
        // The first uses all its gas, and the second returns 1 MiB.
        (&repeat("0xfe"), 3, "too much gas"),
        (&repeat("0x621000005ff3"), 8, "too much output"),
        (
            &|count| json!([{ "calls": Vec::from_iter((0..count as u8).map(withdraw)) }]),
            64,
            "too many legs",
        ),
    ];
    for (blocks, most, words) in bounds {
        simulate(&rpc, blocks(most), "latest").await;
        let error =
            rpc.error("eth_simulateV1", json!([{ "blockStateCalls": blocks(most + 1) }])).await;
        assert_eq!(error["code"], -38026, "{error}");
        assert!(error["message"].as_str().unwrap().starts_with(words), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_simulation_knows_the_code_and_the_nonces_of_transactions_that_wait_for_harrowgate() {
    let (world, rpc) = World::start().await;
    begin_outage(&world, &rpc, 0).await;
    // It deploys code that reverts.
    let reverter = bytes!("625f5ffd5f526003601df3").to_vec();
    rpc.send(&alice().sign(unsigned(0, TxKind::Create, 0, reverter))).await;
    let run = async |call: Value, validation: bool| {
        let payload = json!({ "blockStateCalls": [{ "calls": [call] }], "validation": validation });
        let reply = rpc.try_call("eth_simulateV1", json!([payload, "pending"])).await;
        reply.map(|it| it[0]["calls"][0]["status"].clone()).map_err(|it| it["code"].clone())
    };
    let payment = json!({ "from": bob().address, "to": alice().address.create(0), "value": "0x1" });
    assert_eq!(run(payment, false).await, Err(json!(-32002)));
    let at_nonce = |nonce| json!({ "from": alice().address, "to": PAYEE, "nonce": hex(nonce), "gasPrice": hex(1 << 40) });
    assert_eq!(run(at_nonce(0), true).await, Err(json!(-38010)));
    assert_eq!(run(at_nonce(1), true).await, Ok(hex(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_that_names_a_price_and_no_gas_is_charged_only_for_what_it_uses() {
    let (_world, rpc) = World::start().await;
    let (wallet, price, coin) = (alice().address, 10u64.pow(10), 10u64.pow(18));
    let run = async |paid: u64| {
        let code = returning(&format!("5f5f5f5f67{paid:016x}73{PAYEE:x}5af1"));
        let mut state = at(wallet, json!({ "balance": hex(coin), "code": code }));
        state[Address::repeat_byte(0x55).to_string()] =
            json!({ "code": returning(&format!("73{wallet:x}31")) });
        let paying = json!({ "from": wallet, "to": wallet, "gasPrice": hex(price) });
        let calls = json!([paying, { "to": Address::repeat_byte(0x55) }]);
        let payload = json!({ "blockStateCalls": [{ "stateOverrides": state, "calls": calls }] });
        rpc.try_call("eth_simulateV1", json!([payload])).await
    };
    let calls = &run(coin / 10 * 9).await.unwrap()[0]["calls"];
    let gas: U64 = serde_json::from_value(calls[0]["gasUsed"].clone()).unwrap();
    assert_eq!(
        each(calls, "returnData"),
        json!([word(1), word(coin / 10 - price * gas.to::<u64>())])
    );
    assert_eq!(run(coin - 1).await.unwrap_err()["code"], -38014);
}

/// viem reads the head's number first when it traces assets.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn legs_are_checked_on_a_block_that_was_just_the_head_unless_they_have_settled_since() {
    let (world, rpc) = World::start().await;
    world.stores().stop_clock();
    world.stores().leg_check = Some(Reason::AllocationRevoked);
    let paid = crate::world::withdrawal(alice(), 0);
    rpc.send(&paid).await;
    let status = async |call: Value| {
        simulate(&rpc, json!([{ "calls": [call] }]), "0x0").await[0]["calls"][0]["status"].take()
    };
    assert_eq!(status(withdraw(1)).await, hex(0));
    world.finalize(&rpc).await;
    assert_eq!(status(withdraw(1)).await, hex(0));
    let sent = rpc.call("eth_getTransactionByHash", json!([paid.hash])).await;
    let replay = ["from", "to", "value", "input"].map(|key| (key, sent[key].clone()));
    assert_eq!(status(Value::from_iter(replay)).await, hex(1));
}
