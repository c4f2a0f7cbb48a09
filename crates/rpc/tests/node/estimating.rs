//! What estimates and reads say in states that a cluster is slow to reach.

use alloy_consensus::TxLegacy;
use alloy_primitives::{Address, B256, Bytes, TxKind, U64, U128, U256, hex};
use kestrel_chain::testing::{self, Then, Wallet, unsigned};
use kestrel_protocol::{Reason, gateway, genesis::BulkWallets};
use serde_json::{from_value, json};

use crate::{
    deferring::{across_cut, delegation, delegation_sent_to},
    world::{PAYEE, Rpc, World, alice, bob, hex, withdrawal},
};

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
    let block = world.stores().propose();
    world.stores().unfed_commits = 1;
    assert_eq!(rpc.call("kestrel_checkHead", json!([])).await["stale"], true);
    assert_eq!(rpc.call("eth_blockNumber", json!([])).await, hex(0));
    rpc.send(&alice().pay(0, PAYEE, 1)).await;

    world.stores().unfed_commits = 0;
    world.stores().commit(&block);
    let is_current = |check: &serde_json::Value| is(false)(check) && check["number"] == hex(1);
    rpc.wait_for("kestrel_checkHead", json!([]), is_current).await;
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
async fn without_the_hold_list_only_a_failure_behind_waiting_transactions_is_in_doubt() {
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
        (from(alice(), BulkWallets::TOKEN, transfer.clone(), 0), Ok(())),
        (from(bob(), BulkWallets::TOKEN, transfer, 0), Ok(())),
        (from(alice(), PAYEE, Vec::new(), 1), Ok(())),
        (from(bob(), PAYEE, Vec::new(), 1), Ok(())),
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

/// Deploys a factory. Whatever calls that makes a contract which stores 1 in slot 0.
const FACTORY: [u8; 30] = hex!("756c6460015f55005f526005601bf35f52600d60135ff05f526016600af3");

pub async fn with_factory() -> (World, Rpc, Address) {
    let (world, rpc) = World::start().await;
    world.stores().append(bob().sign(unsigned(0, TxKind::Create, 0, FACTORY.into())));
    world.finalize(&rpc).await;
    (world, rpc, bob().address.create(0))
}

pub async fn begin_outage(world: &World, rpc: &Rpc, bobs_nonce: u64) {
    world.stores().pause_builder();
    rpc.send(&withdrawal(bob(), bobs_nonce)).await;
}

/// The gas of Alice's payment, or the error's code.
pub async fn gas_to_pay(rpc: &Rpc, to: Address, data: &str) -> Result<u64, i64> {
    let payment = json!([{ "from": alice().address, "to": to, "value": "0x1", "data": data }]);
    let gas = rpc.try_call("eth_estimateGas", payment).await;
    gas.map(|gas| from_value::<U64>(gas).unwrap().to()).map_err(|it| it["code"].as_i64().unwrap())
}

/// Checks that payments to a contract that a waiting transaction will make are estimated as they
/// are once it has been made.
async fn assert_has_gas_for_its_code(world: &World, rpc: &Rpc, made: Address) {
    let estimate =
        async || [gas_to_pay(rpc, made, "0x").await, gas_to_pay(rpc, made, "0x01").await];
    let foreseen = estimate().await;
    assert!(foreseen.iter().all(|gas| gas.is_ok_and(|gas| gas > 43_000)), "{foreseen:?}");
    world.stores().resume_builder();
    rpc.wait_for("eth_getCode", json!([made, "pending"]), |code| code != "0x").await;
    assert_eq!(foreseen, estimate().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_to_what_its_senders_waiting_call_of_a_factory_will_make_gets_its_gas() {
    let check = async |data: &[u8], is_queued: bool| {
        let (world, rpc, factory) = with_factory().await;
        let making = alice().sign(unsigned(1, factory.into(), 0, data.into()));
        if is_queued {
            rpc.send(&making).await;
            assert_eq!(gas_to_pay(&rpc, PAYEE, "0x").await, Ok(21_000));
        }
        begin_outage(&world, &rpc, 1).await;
        rpc.send(&alice().pay(0, PAYEE, 1)).await;
        if !is_queued {
            rpc.send(&making).await;
        }
        rpc.send(&alice().pay(2, PAYEE, 1)).await;
        assert_has_gas_for_its_code(&world, &rpc, factory.create(1)).await;
    };
    tokio::join!(check(&[1], false), check(&[], false), check(&[], true));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_to_what_a_delegated_wallets_waiting_claim_will_make_gets_its_gas() {
    let (world, rpc, factory) = with_factory().await;
    // The authorization spends her nonce 0, and the call that comes with it nonce 1.
    world.stores().append(delegation(bob(), 1, alice(), 0, factory));
    world.finalize(&rpc).await;
    begin_outage(&world, &rpc, 2).await;
    rpc.send(&alice().claim(2, B256::repeat_byte(7), 1)).await;
    assert_has_gas_for_its_code(&world, &rpc, alice().address.create(3)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_estimate_allows_for_a_waiting_payment_to_a_factory_whose_creation_waits_too() {
    let (world, rpc) = World::start().await;
    begin_outage(&world, &rpc, 0).await;
    rpc.send(&bob().sign(unsigned(1, TxKind::Create, 0, FACTORY.into()))).await;
    let factory = bob().address.create(1);
    rpc.send(&alice().sign(unsigned(0, factory.into(), 0, Vec::new()))).await;
    assert_has_gas_for_its_code(&world, &rpc, factory.create(1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_estimate_allows_for_a_waiting_payment_to_a_wallet_whose_delegation_waits_too() {
    let (world, rpc, factory) = with_factory().await;
    begin_outage(&world, &rpc, 1).await;
    // The authorization spends the wallet's nonce 0, and the call that comes with it nonce 1.
    let wallet = Wallet::new(77);
    rpc.send(&delegation(bob(), 2, wallet, 0, factory)).await;
    rpc.send(&alice().sign(unsigned(0, wallet.address.into(), 0, Vec::new()))).await;
    assert_has_gas_for_its_code(&world, &rpc, wallet.address.create(2)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiting_payment_stays_plain_beside_an_authorization_that_its_payee_has_not_signed() {
    let (world, rpc, factory) = with_factory().await;
    begin_outage(&world, &rpc, 1).await;
    rpc.send(&delegation_sent_to(PAYEE, bob(), 2, Wallet::new(77), 0, factory)).await;
    rpc.send(&alice().pay(0, PAYEE, 1)).await;
    assert_eq!(gas_to_pay(&rpc, PAYEE, "0x").await, Ok(21_000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_is_estimated_behind_its_senders_waiting_payments_and_legs() {
    let (world, rpc, factory) = with_factory().await;
    let making = |nonce| alice().sign(unsigned(nonce, factory.into(), 0, Vec::new()));
    // One call has run already, and the other would run only after the payment.
    rpc.send(&making(0)).await;
    world.finalize(&rpc).await;
    begin_outage(&world, &rpc, 1).await;
    let claim = alice().claim(3, B256::repeat_byte(7), 1);
    for tx in [alice().pay(1, PAYEE, 1), withdrawal(alice(), 2), claim, making(5)] {
        rpc.send(&tx).await;
    }
    assert_eq!(gas_to_pay(&rpc, PAYEE, "0x").await, Ok(21_000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_estimate_allows_for_a_payee_that_another_senders_waiting_call_will_make() {
    let (world, rpc, factory) = with_factory().await;
    begin_outage(&world, &rpc, 1).await;
    rpc.send(&bob().sign(unsigned(2, factory.into(), 0, Vec::new()))).await;
    assert_has_gas_for_its_code(&world, &rpc, factory.create(1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_estimate_allows_for_a_waiting_delegation_that_was_sent_to_another_account() {
    let (world, rpc, factory) = with_factory().await;
    begin_outage(&world, &rpc, 1).await;
    let wallet = Wallet::new(77);
    rpc.send(&delegation_sent_to(PAYEE, bob(), 2, wallet, 0, factory)).await;
    rpc.send(&alice().sign(unsigned(0, wallet.address.into(), 0, Vec::new()))).await;
    assert_has_gas_for_its_code(&world, &rpc, wallet.address.create(1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_estimate_allows_for_a_payee_that_is_made_only_if_a_leg_is_denied() {
    let (world, rpc, factory) = with_factory().await;
    world.stores().deny(withdrawal(bob(), 1).hash, Reason::AllocationRevoked);
    begin_outage(&world, &rpc, 1).await;
    // Another node took this rival for the withdrawal's nonce.
    world.stores().append(bob().sign(unsigned(1, factory.into(), 0, Vec::new())));
    assert_has_gas_for_its_code(&world, &rpc, factory.create(1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_estimate_allows_for_a_deferred_call_that_a_waiting_cut_will_run() {
    let (world, rpc, factory) = with_factory().await;
    rpc.send(&bob().heavy(1, 100_000, Then::Stop)).await;
    rpc.send(&bob().sign(unsigned(2, factory.into(), 0, Vec::new()))).await;
    world.stores().pause_builder();
    world.stores().propose();
    assert_has_gas_for_its_code(&world, &rpc, factory.create(1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_estimate_waits_for_its_senders_call_that_the_forecast_defers() {
    let (world, rpc, factory) = with_factory().await;
    begin_outage(&world, &rpc, 1).await;
    rpc.send(&alice().heavy(0, 100_000, Then::Stop)).await;
    rpc.send(&alice().sign(unsigned(1, factory.into(), 0, Vec::new()))).await;
    let payment = json!([{ "from": alice().address, "to": factory.create(1) }]);
    let gas = across_cut(&world, &rpc, "eth_estimateGas", payment).await;
    assert!(from_value::<U64>(gas).unwrap() > U64::from(43_000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_of_coins_that_a_waiting_transaction_spends_gets_no_estimate() {
    let (world, rpc) = World::start().await;
    begin_outage(&world, &rpc, 0).await;
    let most = testing::BALANCE / 4 * 3;
    rpc.send(&alice().pay(0, PAYEE, most)).await;
    let again = json!([{ "from": alice().address, "to": PAYEE, "value": U128::from(most) }]);
    assert_eq!(rpc.error("eth_estimateGas", again).await["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_pending_nonce_counts_a_waiting_authorization_unless_a_leg_decides_whether_it_runs() {
    let (world, rpc) = World::start().await;
    begin_outage(&world, &rpc, 0).await;
    let (sure, unsure) = (Wallet::new(77), Wallet::new(78));
    rpc.send(&delegation_sent_to(PAYEE, alice(), 0, sure, 0, Address::ZERO)).await;
    rpc.send(&delegation_sent_to(PAYEE, bob(), 1, unsure, 0, PAYEE)).await;
    assert_eq!(rpc.pending_nonce(sure).await, hex(1));
    let error = rpc.error("eth_getTransactionCount", json!([unsure.address, "pending"])).await;
    assert_eq!(error["code"], -32002);
    assert_eq!(rpc.pending_nonce(bob()).await, hex(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_that_delegates_itself_and_then_withdraws_gets_its_nonce_in_an_outage() {
    let (world, rpc) = World::start().await;
    begin_outage(&world, &rpc, 0).await;
    let delegating = crate::deferring::delegation(alice(), 0, alice(), 1, PAYEE);
    for tx in [delegating, withdrawal(alice(), 2), alice().pay(3, PAYEE, 1)] {
        world.stores().append(tx);
    }
    assert_eq!(rpc.pending_nonce(alice()).await, hex(4));
}
