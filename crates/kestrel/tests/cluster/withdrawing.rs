//! A wallet sends a transaction and waits until it is final or refused.

use alloy_primitives::{Address, B256, U256};
use kestrel::wallet::{DEV_KEYS, address_of};
use kestrel_protocol::Role;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::{Devnet, coins, eventually, outcome, pay};

async fn balance(net: &Devnet, address: Address) -> U256 {
    net.client.rpc("eth_getBalance", json!([address, "latest"])).await.unwrap()
}

async fn free_cash(net: &Devnet, bank: usize) -> U256 {
    let bank = &net.client.cluster.banks[bank];
    let ask = json!({ "bank": bank.name });
    let balance: Value =
        net.client.ledger(&bank.token, "harrowgate_getBalance", ask).await.unwrap();
    serde_json::from_value(balance["free"].clone()).unwrap()
}

/// Withdraws one coin to the second bank, and checks that it was paid exactly that.
async fn withdraw_one(net: &Devnet, allocation: B256) {
    let before = free_cash(net, 1).await;
    let (hash, _) =
        net.client.withdraw(DEV_KEYS[0], allocation, "bank-02", coins(1)).await.unwrap();
    assert_eq!(outcome(&net.client, hash).await.status, "finalized");
    assert_eq!(free_cash(net, 1).await, before + coins(1));
}

#[tokio::test]
async fn the_demo_settles_one_leg_and_refuses_another() {
    let mut net = Devnet::start(&["--demo"]).await;
    eventually("the demo's end", async || {
        assert!(net.process.try_wait().unwrap().is_none(), "{}", net.output());
        net.output().contains("Demo complete").then_some(())
    })
    .await;
    assert!(net.output().contains("allocation_revoked"), "{}", net.output());
    assert_eq!(free_cash(&net, 1).await, free_cash(&net, 2).await + coins(25));
    assert_eq!(balance(&net, address_of(DEV_KEYS[2]).unwrap()).await, coins(10_000));
}

#[tokio::test]
async fn a_refused_withdrawal_costs_nothing_and_frees_its_nonce() {
    let net = Devnet::start(&[]).await;
    let allocation = net.client.live_allocation(0, 1, coins(5)).await.unwrap();
    for (allocation, recipient, amount, reason) in [
        (allocation, "bank-02", 6, "allocation_insufficient"),
        (allocation, "bank-03", 1, "wrong_recipient"),
        (B256::repeat_byte(7), "bank-02", 1, "allocation_missing"),
    ] {
        let (hash, _) =
            net.client.withdraw(DEV_KEYS[0], allocation, recipient, coins(amount)).await.unwrap();
        let end = outcome(&net.client, hash).await;
        assert_eq!((end.status.as_str(), end.reason.as_deref()), ("refused", Some(reason)));
    }
    assert_eq!(balance(&net, address_of(DEV_KEYS[0]).unwrap()).await, coins(10_000));
    withdraw_one(&net, allocation).await;
}

#[tokio::test]
async fn withdrawals_settle_after_losing_a_node_of_every_role() {
    let mut net = Devnet::start(&[]).await;
    let allocation = net.client.live_allocation(0, 1, coins(5)).await.unwrap();
    withdraw_one(&net, allocation).await;

    let leaders = [net.leader(Role::Ledger).await, net.leader(Role::Log).await];
    let lost = [&leaders[0], &leaders[1], "builder-1", "prover-1", "verifier-1", "rpc-1"];
    for name in lost {
        net.kill(name).await;
    }
    withdraw_one(&net, allocation).await;

    for name in lost {
        std::fs::remove_dir_all(&net.node(name).data_dir).unwrap();
        net.restart(name);
    }
    for name in lost {
        net.until_ready(name).await;
    }
    // Now the nodes that came back with empty disks are the only ones of their kind.
    for name in ["builder-2", "prover-2", "prover-3", "verifier-3", "rpc-2"] {
        net.kill(name).await;
    }
    withdraw_one(&net, allocation).await;
}

#[tokio::test]
async fn payments_finalize_past_a_paused_log_leader() {
    let net = Devnet::start(&[]).await;
    let payee = Address::repeat_byte(0xaa);
    pay(&net.client, DEV_KEYS[0], payee).await;
    let leader = net.leader(Role::Log).await;
    net.signal(&leader, Signal::SIGSTOP);
    pay(&net.client, DEV_KEYS[1], payee).await;
    net.signal(&leader, Signal::SIGCONT);
    pay(&net.client, DEV_KEYS[2], payee).await;
    assert_eq!(balance(&net, payee).await, coins(3));
}
