//! Pending reads and the checks of a send, while a transaction that they depend on is deferred.

use std::time::Duration;

use alloy_consensus::TxEip7702;
use alloy_eips::eip7702::Authorization;
use alloy_primitives::{Address, B256, TxKind, U256, hex};
use kestrel_chain::testing::{BALANCE, Then, Wallet, unsigned};
use kestrel_protocol::log::SignedTx;
use serde_json::{Value, json};

use crate::world::{PAYEE, Rpc, World, alice, bob, hex, request, withdrawal};

/// Deploys code that stores 1 in slot 0.
const SETTER: [u8; 13] = [0x64, 0x60, 1, 0x5f, 0x55, 0, 0x5f, 0x52, 0x60, 5, 0x60, 27, 0xf3];

/// A node at which Alice's nonce 0 is deferred, and with it whatever she sends next.
async fn with_alice_deferred() -> (World, Rpc) {
    let (world, rpc) = World::start().await;
    let heavy = alice().heavy(0, 100_000, Then::Stop);
    rpc.send(&heavy).await;
    let is_deferred = |status: &Value| status["waitingFor"] == "capacity";
    rpc.wait_for("kestrel_getTransactionStatus", json!([heavy.hash]), is_deferred).await;
    (world, rpc)
}

pub fn delegation(
    sender: Wallet,
    nonce: u64,
    authority: Wallet,
    authority_nonce: u64,
    code: Address,
) -> SignedTx {
    delegation_sent_to(authority.address, sender, nonce, authority, authority_nonce, code)
}

pub fn delegation_sent_to(
    to: Address,
    sender: Wallet,
    nonce: u64,
    authority: Wallet,
    authority_nonce: u64,
    code: Address,
) -> SignedTx {
    let authorization =
        Authorization { chain_id: U256::ZERO, address: code, nonce: authority_nonce };
    let signature = authority.sign_hash(authorization.signature_hash());
    let plain = unsigned(nonce, TxKind::Create, 0, Vec::new());
    sender.sign(TxEip7702 {
        chain_id: plain.chain_id,
        nonce,
        gas_limit: plain.gas_limit,
        max_fee_per_gas: plain.max_fee_per_gas,
        max_priority_fee_per_gas: plain.max_priority_fee_per_gas,
        to,
        authorization_list: vec![authorization.into_signed(signature)],
        ..TxEip7702::default()
    })
}

/// The first answer that is no error. The cut comes only once the read has had time to answer.
pub async fn across_cut(world: &World, rpc: &Rpc, method: &str, params: Value) -> Value {
    let cutting = async {
        loop {
            tokio::time::sleep(Duration::from_millis(500)).await;
            world.stores().propose();
        }
    };
    let reading = async {
        match rpc.try_call(method, params.clone()).await {
            Ok(answer) => answer,
            Err(_) => rpc.call(method, params).await,
        }
    };
    tokio::select! {
        answer = reading => answer,
        () = cutting => unreachable!(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_estimate_waits_for_the_deferred_deployment_that_it_calls_whoever_asks() {
    for caller in [alice(), bob()] {
        let (world, rpc) = with_alice_deferred().await;
        rpc.send(&alice().sign(unsigned(1, TxKind::Create, 0, SETTER.into()))).await;
        let call = json!([{ "from": caller.address, "to": alice().address.create(1) }]);
        let gas = across_cut(&world, &rpc, "eth_estimateGas", call).await;
        let gas = u64::from_str_radix(&gas.as_str().unwrap()[2..], 16).unwrap();
        assert!(gas > 43_000, "{gas} gas cannot store a slot");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_pending_nonce_counts_a_deferred_authorization() {
    for (authority, nonce, next) in [(alice(), 2, 3), (bob(), 0, 1)] {
        let (world, rpc) = with_alice_deferred().await;
        rpc.send(&delegation(alice(), 1, authority, nonce, PAYEE)).await;
        let params = json!([authority.address, "pending"]);
        assert_eq!(across_cut(&world, &rpc, "eth_getTransactionCount", params).await, hex(next));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_fails_while_a_deferred_transaction_does_not_run_and_others_can_still_send() {
    let (_world, rpc) = with_alice_deferred().await;
    let balance = |address: Address| rpc.try_call("eth_getBalance", json!([address, "pending"]));
    assert_eq!(rpc.pending_nonce(bob()).await, hex(0));
    let estimate = json!([{ "from": bob().address, "to": alice().address }]);
    assert_eq!(rpc.call("eth_estimateGas", estimate).await, hex(21_000));
    assert_eq!(balance(alice().address).await.unwrap_err()["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_authorization_that_waits_for_the_hold_list_gives_no_nonce_that_it_will_take() {
    let (world, rpc) = World::start().await;
    rpc.send(&bob().pay(0, PAYEE, 1)).await;
    world.stores().pause_builder();
    rpc.send(&withdrawal(bob(), 1)).await;
    rpc.send(&delegation(alice(), 0, alice(), 1, PAYEE)).await;
    assert_eq!(rpc.pending_nonce(alice()).await, hex(2));
    world.stores().resume_builder();
    let params = json!([alice().address, "pending"]);
    rpc.wait_for("eth_getTransactionCount", params, |nonce| *nonce == hex(2)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_send_is_checked_against_a_transaction_that_a_sealed_block_left_deferred() {
    let (world, rpc) = with_alice_deferred().await;
    world.stores().propose();
    let has_block = |pipeline: &Value| pipeline["blocks"] != json!([]);
    rpc.wait_for("kestrel_getPipeline", json!([]), has_block).await;
    let rival = rpc.try_send(&alice().pay(0, PAYEE, 1)).await.unwrap_err();
    assert_eq!(rival["data"]["reason"], "nonce_pending");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn execution_decides_on_the_funds_of_a_sender_whose_deferred_transaction_may_bring_them() {
    let (_world, rpc) = with_alice_deferred().await;
    rpc.send(&alice().pay(1, PAYEE, BALANCE)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_pending_state_counts_another_senders_deferred_payment_and_call() {
    let (world, rpc) = World::start().await;
    let setter = bob().address.create(0);
    rpc.send(&bob().sign(unsigned(0, TxKind::Create, 0, SETTER.into()))).await;
    world.finalize(&rpc).await;
    rpc.send(&alice().heavy(0, 100_000, Then::Stop)).await;
    rpc.send(&alice().pay(1, PAYEE, 5)).await;
    rpc.send(&alice().sign(unsigned(2, setter.into(), 0, Vec::new()))).await;
    let (balance, slot) = tokio::join!(
        across_cut(&world, &rpc, "eth_getBalance", json!([PAYEE, "pending"])),
        across_cut(&world, &rpc, "eth_getStorageAt", json!([setter, "0x0", "pending"])),
    );
    assert_eq!((balance, slot), (hex(5), json!(B256::with_last_byte(1))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_pending_nonce_counts_what_a_delegated_wallets_deferred_call_creates() {
    // Deploys code that creates an empty contract.
    let factory = [0x64, 0x5f, 0x5f, 0x5f, 0xf0, 0, 0x5f, 0x52, 0x60, 5, 0x60, 27, 0xf3];
    let (world, rpc) = World::start().await;
    world.stores().append(bob().sign(unsigned(0, TxKind::Create, 0, factory.into())));
    world.stores().append(delegation(bob(), 1, alice(), 0, bob().address.create(0)));
    world.finalize(&rpc).await;
    // The authorization has spent her nonce 0, and the call that came with it nonce 1.
    rpc.send(&alice().heavy(2, 100_000, Then::Stop)).await;
    rpc.send(&alice().sign(unsigned(3, alice().address.into(), 0, Vec::new()))).await;
    let params = json!([alice().address, "pending"]);
    assert_eq!(across_cut(&world, &rpc, "eth_getTransactionCount", params).await, hex(5));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_pending_nonce_counts_a_delegated_wallets_creation_behind_an_unjudged_leg() {
    // Deploys code that creates an empty contract.
    let factory = hex!("645f5f5ff0005f526005601bf3");
    let (world, rpc) = World::start().await;
    world.stores().append(bob().sign(unsigned(0, TxKind::Create, 0, factory.into())));
    world.stores().append(delegation(bob(), 1, alice(), 0, bob().address.create(0)));
    world.finalize(&rpc).await;
    // The authorization has spent her nonce 0, and the call that came with it nonce 1.
    world.stores().pause_builder();
    rpc.send(&withdrawal(bob(), 2)).await;
    rpc.send(&alice().sign(unsigned(2, alice().address.into(), 0, Vec::new()))).await;
    let params = json!([alice().address, "pending"]);
    let nonce = rpc.try_call("eth_getTransactionCount", params.clone()).await;
    assert!(nonce != Ok(hex(3)), "the pending nonce missed a creation");
    world.stores().resume_builder();
    rpc.wait_for("eth_getTransactionCount", params, |nonce| *nonce == hex(4)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_delegated_wallet_whose_code_creates_nothing_can_send_behind_an_unjudged_leg() {
    // Deploys code that only pushes the number of CREATE.
    let harmless = hex!("6160f05f526002601ef3");
    let (world, rpc) = World::start().await;
    world.stores().append(bob().sign(unsigned(0, TxKind::Create, 0, harmless.into())));
    world.stores().append(delegation(bob(), 1, alice(), 0, bob().address.create(0)));
    world.finalize(&rpc).await;
    world.stores().pause_builder();
    rpc.send(&withdrawal(bob(), 2)).await;
    rpc.send(&alice().sign(unsigned(1, alice().address.into(), 0, Vec::new()))).await;
    assert_eq!(rpc.pending_nonce(alice()).await, hex(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_that_tries_a_transaction_waits_only_for_its_own_senders_deferred_ones() {
    let (_world, rpc) = with_alice_deferred().await;
    let call = |from: Wallet, nonce| {
        let tx = json!({ "from": from.address, "to": PAYEE, "nonce": hex(nonce) });
        rpc.try_call("eth_call", json!([tx, "pending"]))
    };
    assert_eq!(call(bob(), 0).await, Ok(json!("0x")));
    assert_eq!(call(alice(), 1).await.unwrap_err()["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_pending_nonce_counts_what_the_forecast_defers_behind_an_authorization() {
    for code in [PAYEE, Address::ZERO] {
        let (world, rpc) = World::start().await;
        world.stores().pause_builder();
        rpc.send(&withdrawal(bob(), 0)).await;
        rpc.send(&delegation(alice(), 0, alice(), 1, code)).await;
        rpc.send(&alice().heavy(2, 100_000, Then::Stop)).await;
        let params = json!([alice().address, "pending"]);
        assert_eq!(rpc.error("eth_getTransactionCount", params.clone()).await["code"], -32002);
        assert_eq!(across_cut(&world, &rpc, "eth_getTransactionCount", params).await, hex(3));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_unmarked_read_lacks_a_transaction_that_is_deferred_as_a_stall_ends() {
    let (world, rpc) = World::start().await;
    world.stores().pause_builder();
    rpc.send(&withdrawal(bob(), 0)).await;
    rpc.send(&alice().heavy(0, 100_000, Then::Stop)).await;
    let params = json!([PAYEE, "pending"]);
    rpc.call("eth_getCode", params.clone()).await;
    // Endless loops keep the read from a worker, after it has found nothing deferred.
    let endless = json!([{ "data": "0x5b5f56" }, "latest"]);
    let loops = 1..=8 * std::thread::available_parallelism().unwrap().get();
    let loops = loops.map(|id| request(id, "eth_call", endless.clone()));
    let batch = Value::from_iter(loops.chain([request(0, "eth_getCode", params)]));
    let resuming = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        world.stores().resume_builder();
    };
    let reply = reqwest::Client::new().post(&rpc.url).json(&batch).send();
    let reply = tokio::join!(reply, resuming).0.unwrap();
    let is_stale = reply.headers().contains_key("kestrel-stale");
    let read = reply.json::<Vec<Value>>().await.unwrap().pop().unwrap();
    assert!(is_stale || read["result"].is_null(), "it is unmarked: {read}");
}
