//! What a sender's refusals and copies do to its later sends.

use alloy_consensus::TxEip1559;
use kestrel_chain::testing;
use kestrel_protocol::{Reason, log::SignedTx};
use serde_json::json;

use crate::world::{PAYEE, Rpc, World, alice, bob, request, withdrawal};

const QUOTA: u32 = 100;

pub async fn start() -> (World, Rpc) {
    let mut params = testing::params();
    params.limits.sender_open = QUOTA;
    World::with(params).await
}

async fn settle(world: &World, rpc: &Rpc) {
    world.finalize(rpc).await;
    rpc.wait_until_none_is_open().await;
}

/// It counts as ten transactions.
pub fn bulky(nonce: u64, serial: u8) -> SignedTx {
    alice().sign(testing::unsigned(nonce, PAYEE.into(), 0, vec![serial; 4_700]))
}

/// How many of one batch are accepted. The others must be told to back off.
async fn accepted_of(rpc: &Rpc, txs: impl Iterator<Item = SignedTx>) -> usize {
    let send = |(id, tx): (_, SignedTx)| request(id, "eth_sendRawTransaction", json!([tx.raw]));
    let replies = rpc.post(json!(txs.enumerate().map(send).collect::<Vec<_>>()).to_string()).await;
    let replies = replies.as_array().unwrap().iter();
    let (accepted, rest): (Vec<_>, Vec<_>) = replies.partition(|it| it["result"].is_string());
    assert!(rest.iter().all(|it| it["error"]["data"]["reason"] == "sender_backoff"), "{rest:?}");
    accepted.len()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sender_that_keeps_being_refused_backs_off_until_it_pays_for_a_transfer() {
    let (world, rpc) = start().await;
    let mut accepted = Vec::new();
    for round in 0..3 {
        let bad_leg = alice().withdraw(0, [round; 32].into(), [9; 32].into(), "bank-02", 5);
        world.stores().deny(bad_leg.hash, Reason::AllocationMissing);
        world.stores().append(bad_leg);
        accepted.push(accepted_of(&rpc, (1..=6).map(|nonce| bulky(nonce, round))).await);
        settle(&world, &rpc).await;
    }
    assert_eq!(accepted, [6, 3, 0]);
    assert!(!world.stores().has(bulky(1, 2).hash));
    rpc.send(&withdrawal(bob(), 0)).await;

    for nonce in 0..2 {
        let transfer = testing::unsigned(nonce, PAYEE.into(), 1, Vec::new());
        rpc.send(&alice().sign(TxEip1559 { gas_limit: 21_000, ..transfer })).await;
        settle(&world, &rpc).await;
    }
    assert_eq!(accepted_of(&rpc, (2..8).map(|nonce| bulky(nonce, 9))).await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_that_reach_the_log_count_as_refused() {
    let (world, rpc) = start().await;
    (0..2 * QUOTA).for_each(|_| _ = world.stores().append(alice().pay(0, PAYEE, 1)));
    settle(&world, &rpc).await;
    assert_eq!(accepted_of(&rpc, [bulky(1, 0)].into_iter()).await, 0);
    rpc.send(&alice().pay(1, PAYEE, 1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_neither_forgets_a_debt_nor_counts_it_twice() {
    for has_checkpoint in [true, false] {
        let (world, rpc) = start().await;
        let bad_leg = withdrawal(alice(), 0);
        world.stores().deny(bad_leg.hash, Reason::AllocationMissing);
        world.stores().append(bad_leg);
        assert_eq!(accepted_of(&rpc, (1..=6).map(|nonce| bulky(nonce, 0))).await, 6);
        settle(&world, &rpc).await;
        if has_checkpoint {
            world.checkpoint(&rpc).await;
        }
        rpc.stop().await;
        let rpc = world.launch("rpc-1").await.ready().await;
        rpc.wait_until_none_is_open().await;
        // Time forgives a little, so a slow machine may have room for more, but not for all.
        let accepted = accepted_of(&rpc, (1..=10).map(|nonce| bulky(nonce, 1))).await;
        assert!((3..10).contains(&accepted), "{accepted} were accepted");
    }
}
