//! Rotating the ledger's key, at real replicas.

use alloy_primitives::B256;
use kestrel_protocol::{
    Role, SecretKey,
    ledger::{FollowLedger, GetHead, GetReview, LedgerUpdate, ShowSignedHead, SignedUpdate},
    terms::Handover,
};
use serde_json::json;

use crate::{
    blocks::{CHAIN_ID, genesis, key},
    group::{Group, TIMEOUT},
};

/// Whether Harrowgate closes for review when it is shown a head that it lacks, under `signer`.
async fn believes(group: &Group, signer: &SecretKey, handed_over_by: Option<&SecretKey>) -> bool {
    let ledger = group.cluster.client("operator", Role::Operator).group(Role::Ledger);
    let mut heartbeat = ledger.call(&GetHead, TIMEOUT).await.unwrap();
    heartbeat.number += 5;
    let terms = heartbeat.terms.as_mut().unwrap();
    terms.ledger_key = signer.public().into();
    terms.handover = handed_over_by.map(|last| Handover::sign(CHAIN_ID, terms.ledger_key, last));
    let signed =
        SignedUpdate::sign(CHAIN_ID, &LedgerUpdate { heartbeat, ..Default::default() }, signer);
    ledger.call(&ShowSignedHead(signed), TIMEOUT).await.unwrap();
    ledger.call(&GetReview, TIMEOUT).await.unwrap().is_some()
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_rotation_the_feed_has_the_new_key_and_the_old_one_proves_nothing() {
    let group = Group::start().await;
    let (follower, start) =
        (group.builder(), FollowLedger { commit: 1, holds_epoch: 0, holds_len: 0 });
    let mut feed = follower.ledger_feed(start, &genesis().params);
    assert!(feed.next().await.signed.is_signed_by(CHAIN_ID, key("ledger").public().into()));

    let rotated = group.write("operator", "rotateKey", json!({ "key": "ledger" })).await;
    let new: B256 = serde_json::from_value(rotated["publicKey"].clone()).unwrap();
    let switched = async { while !feed.next().await.signed.is_signed_by(CHAIN_ID, new) {} };
    tokio::time::timeout(TIMEOUT, switched).await.unwrap();
    assert!(!believes(&group, &key("ledger"), None).await);
    assert!(!believes(&group, &key("thief"), Some(&key("ledger"))).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_has_lost_a_rotation_knows_its_later_head_by_the_handover() {
    let group = Group::start().await;
    assert!(!believes(&group, &key("next"), None).await);
    assert!(!believes(&group, &key("next"), Some(&key("next"))).await);
    assert!(believes(&group, &key("next"), Some(&key("ledger"))).await);
}

/// A known issue: a head carries only the last handover.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it stayed open")]
async fn a_ledger_that_has_lost_two_rotations_knows_its_later_head() {
    let group = Group::start().await;
    assert!(believes(&group, &key("third"), Some(&key("second"))).await, "it stayed open");
}
