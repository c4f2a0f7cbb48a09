//! A sender at its quota can still fill the gap that its transactions wait for.

use alloy_consensus::TxEip1559;
use kestrel_chain::testing;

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
