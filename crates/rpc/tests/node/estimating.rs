//! What estimates and reads say in states that a cluster is slow to reach.

use alloy_consensus::TxLegacy;
use alloy_primitives::{B256, Bytes, U128, U256};
use kestrel_chain::testing;
use kestrel_protocol::{gateway, genesis::BulkWallets};
use serde_json::{from_value, json};

use crate::world::{PAYEE, World, alice, bob, hex, withdrawal};

#[tokio::test(flavor = "multi_thread")]
async fn a_price_floor_is_named_by_an_estimate_and_a_send_and_the_suggested_price_clears_it() {
    let mut params = testing::params();
    params.limits.sender_open = 2;
    let (chain_id, minimum) = (Some(params.chain_id), u128::from(params.min_gas_price));
    let (world, rpc) = World::with(params).await;
    let sign = |gas_price, value| {
        let tx = TxLegacy { chain_id, gas_price, gas_limit: 21_000, value, ..Default::default() };
        alice().sign(TxLegacy { to: PAYEE.into(), ..tx })
    };
    for step in 0..4 {
        world.stores().append(sign(minimum + step, U256::from(u128::MAX)));
    }
    world.finalize(&rpc).await;
    rpc.wait_until_none_is_open().await;

    let estimate =
        json!([{ "from": alice().address, "to": PAYEE, "gasPrice": U128::from(minimum) }]);
    assert_eq!(rpc.error("eth_estimateGas", estimate).await["data"]["reason"], "price_floor");
    let rejected = rpc.try_send(&sign(minimum, Default::default())).await.unwrap_err();
    assert_eq!(rejected["data"]["reason"], "price_floor");

    let suggested: U128 = from_value(rpc.call("eth_gasPrice", json!([])).await).unwrap();
    let payment = sign(suggested.to(), Default::default());
    rpc.send(&payment).await;
    world.finalize(&rpc).await;
    assert_eq!(rpc.status(&payment).await["status"], "finalized");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_cannot_reach_harrowgates_head_is_stale_until_it_does() {
    let (world, rpc) = World::start().await;
    let is = |stale: bool| move |check: &serde_json::Value| check["stale"] == stale;
    rpc.wait_for("kestrel_checkHead", json!([]), is(false)).await;
    world.stores().unfed_commits = 1;
    assert_eq!(rpc.call("kestrel_checkHead", json!([])).await["stale"], true);
    assert_eq!(rpc.call("eth_blockNumber", json!([])).await, hex(0));
    rpc.send(&alice().pay(0, PAYEE, 1)).await;

    world.stores().unfed_commits = 0;
    world.finalize(&rpc).await;
    rpc.wait_for("kestrel_checkHead", json!([]), is(false)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_whose_funds_wait_for_the_hold_list_is_not_told_that_it_has_none() {
    let (world, rpc) = World::start().await;
    let newcomer = testing::Wallet::new(99).address;
    world.stores().pause_builder();
    rpc.send(&withdrawal(alice(), 0)).await;
    rpc.send(&alice().pay(1, newcomer, 1_000)).await;
    let paying = |value| json!([{ "from": newcomer, "to": PAYEE, "value": hex(value) }, "pending"]);
    let errors = ["eth_estimateGas", "eth_call"].map(|method| rpc.error(method, paying(1)));
    for error in futures::future::join_all(errors).await {
        assert_eq!(error["code"], -32002, "{error}");
    }

    // A hold list that is only slow costs time.
    let resuming = async {
        tokio::time::sleep(std::time::Duration::from_millis(1_500)).await;
        world.stores().resume_builder();
    };
    assert_eq!(tokio::join!(rpc.call("eth_estimateGas", paying(1)), resuming).0, hex(21_000));
    assert_eq!(rpc.error("eth_estimateGas", paying(1_001)).await["code"], -32000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_the_hold_list_only_what_accepted_transactions_can_change_is_in_doubt() {
    let (world, rpc) = World::start().await;
    let estimate = async |call: &serde_json::Value| {
        let answer = rpc.try_call("eth_estimateGas", json!([call])).await;
        answer.map(drop).map_err(|error| error["code"].as_i64().unwrap())
    };
    world.stores().pause_builder();
    world.stores().propose();
    let reverting = json!({ "from": alice().address, "to": gateway::ADDRESS, "value": "0x1" });
    assert_eq!(estimate(&reverting).await, Err(3), "only a cut waits");

    rpc.send(&alice().pay_token(0, PAYEE, 1)).await;
    let from = |wallet: testing::Wallet, to, data: Vec<u8>, value: u64| json!({ "from": wallet.address, "to": to, "data": Bytes::from(data), "value": hex(value) });
    // `transfer(PAYEE, 1)`
    let transfer =
        [&[0xa9, 0x05, 0x9c, 0xbb], &PAYEE.into_word()[..], &B256::with_last_byte(1)[..]].concat();
    let leg = testing::withdraw_input(B256::ZERO, B256::repeat_byte(9), "bank-02");
    let cases = [
        (from(alice(), BulkWallets::TOKEN, transfer.clone(), 0), Err(-32002)),
        (from(bob(), BulkWallets::TOKEN, transfer, 0), Ok(())),
        (from(alice(), PAYEE, Vec::new(), 1), Ok(())),
        (from(alice(), gateway::ADDRESS, leg, 1), Ok(())),
    ];
    let estimating = futures::future::join_all(cases.iter().map(async |(call, expected)| {
        assert_eq!(estimate(call).await, *expected, "{call}");
    }));
    let reverting = from(bob(), gateway::ADDRESS, Vec::new(), 1);
    let (listed, _) =
        tokio::join!(rpc.error("eth_createAccessList", json!([reverting])), estimating);
    assert_eq!(listed["code"], -32002);

    world.stores().resume_builder();
    assert_eq!(estimate(&cases[0].0).await, Ok(()));
}
