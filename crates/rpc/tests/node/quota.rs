//! A sender at its quota can still fill the gap that its transactions wait for.

use alloy_consensus::TxEip1559;
use kestrel_chain::testing;
use kestrel_rpc_types::limits::PAID_BEFORE_GROWTH;

use crate::world::{PAYEE, World, alice, hex};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_plain_transfer_at_the_next_nonce_is_taken_past_the_quota() {
    let mut params = testing::params();
    params.limits.sender_open = 2;
    let (_world, rpc) = World::with(params).await;
    let transfer = |nonce| {
        let tx = testing::unsigned(nonce, PAYEE.into(), 1, Vec::new());
        alice().sign(TxEip1559 { gas_limit: 21_000, ..tx })
    };
    for nonce in [1, 2] {
        rpc.send(&transfer(nonce)).await;
    }
    assert_eq!(rpc.pending_nonce(alice()).await, hex(0));
    let reason = async |tx| rpc.try_send(&tx).await.unwrap_err()["data"]["reason"].take();
    assert_eq!(reason(alice().pay(0, PAYEE, 1)).await, "sender_quota");
    rpc.send(&transfer(0)).await;
    assert_eq!(rpc.pending_nonce(alice()).await, hex(3));
    assert_eq!(reason(transfer(3)).await, "sender_quota");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sender_that_has_paid_for_much_earns_a_larger_quota_up_to_a_limit() {
    let mut params = testing::params();
    params.limits.sender_open = 2;
    let (world, rpc) = World::with(params).await;
    let mut nonce = 0;
    for (paid, quota) in [(PAID_BEFORE_GROWTH - 5, 2), (PAID_BEFORE_GROWTH + 3, 5), (1_100, 16)] {
        (nonce..paid).for_each(|nonce| _ = world.stores().append(alice().pay(nonce, PAYEE, 1)));
        world.finalize(&rpc).await;
        rpc.wait_until_none_is_open().await;
        nonce = paid + quota;
        for nonce in paid..nonce {
            rpc.send(&alice().pay(nonce, PAYEE, 1)).await;
        }
        assert_eq!(rpc.pending_nonce(alice()).await, hex(nonce));
        let error = rpc.try_send(&alice().pay(nonce, PAYEE, 1)).await.unwrap_err();
        assert_eq!(error["data"]["reason"], "sender_quota");
    }
}
