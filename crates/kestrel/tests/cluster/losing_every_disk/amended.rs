//! The archive brings back what the operator had amended.

use alloy_primitives::{Address, Bytes};
use kestrel::wallet::DEV_KEYS;

use super::{bring_back, destroy, start_small, until_archived};
use crate::{
    amending::{audit, change, keys, rotate_all},
    harness::{coins, outcome},
};

#[tokio::test]
async fn rotated_keys_and_blocked_wallets_come_back_from_the_archive() {
    let (mut net, blocked) = (start_small(&[]).await, Address::repeat_byte(7));
    change(&net, &format!("block-wallet {blocked}")).await;
    let rotated = rotate_all(&net).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;

    let gift = net.client.send(DEV_KEYS[0], blocked, coins(1), Bytes::new()).await.unwrap();
    assert_eq!(outcome(&net.client, gift).await.reason.as_deref(), Some("wallet_blocked"));
    assert_eq!(keys(&net).await, rotated);
    audit(&net).await;
}
