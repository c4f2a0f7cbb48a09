//! Rotating the ledger's key, at real replicas.

use alloy_primitives::B256;
use kestrel_protocol::{
    Role, SecretKey,
    ledger::{FollowLedger, GetHead, GetReview, LedgerUpdate, ShowSignedHead, SignedUpdate},
    terms::{GetHandovers, Handover},
};
use serde_json::json;

use crate::{
    blocks::{CHAIN_ID, genesis, key},
    group::{Group, TIMEOUT},
};

/// Whether Harrowgate closes for review when it is shown a head that it lacks, under the last of
/// these keys, each of which has handed over to the next.
async fn believes(group: &Group, keys: &[&str]) -> bool {
    let handovers = keys.windows(2).map(|it| hand_over(it[0], it[1])).collect();
    believes_with(group, &key(keys[keys.len() - 1]), handovers).await
}

fn hand_over(last: &str, next: &str) -> Handover {
    Handover::sign(CHAIN_ID, key(next).public(), &key(last))
}

async fn believes_with(group: &Group, signer: &SecretKey, handovers: Vec<Handover>) -> bool {
    let ledger = group.cluster.client("operator", Role::Operator).group(Role::Ledger);
    let mut heartbeat = ledger.call(&GetHead, TIMEOUT).await.unwrap();
    heartbeat.number += 5;
    let terms = heartbeat.terms.as_mut().unwrap();
    terms.ledger_key = signer.public().into();
    let signed =
        SignedUpdate::sign(CHAIN_ID, &LedgerUpdate { heartbeat, ..Default::default() }, signer);
    ledger.call(&ShowSignedHead { signed, handovers }, TIMEOUT).await.unwrap();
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
    assert!(!believes(&group, &["ledger"]).await);
    assert!(!believes(&group, &["ledger", "thief"]).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_handovers_lead_from_the_key_of_genesis_to_each_later_one() {
    let group = Group::start().await;
    let mut keys = Vec::new();
    for _ in 0..3 {
        let rotated = group.write("operator", "rotateKey", json!({ "key": "ledger" })).await;
        keys.push(serde_json::from_value::<B256>(rotated["publicKey"].clone()).unwrap());
    }
    let ledger = group.builder().group(Role::Ledger);
    let handovers = ledger.call(&GetHandovers {}, TIMEOUT).await.unwrap();
    assert_eq!(Vec::from_iter(handovers.iter().map(|it| B256::from(it.next))), keys);
    for later in &keys {
        assert!(Handover::lead_to(CHAIN_ID, &handovers, key("ledger").public(), *later));
    }
    assert!(!Handover::lead_to(CHAIN_ID, &handovers, handovers[1].next, keys[0]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_has_lost_a_rotation_knows_its_later_head_by_the_handover() {
    let group = Group::start().await;
    assert!(!believes(&group, &["next"]).await);
    assert!(!believes(&group, &["next", "next"]).await);
    assert!(believes(&group, &["ledger", "next"]).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_has_lost_two_rotations_knows_its_later_head() {
    let group = Group::start().await;
    let broken = vec![hand_over("ledger", "second"), hand_over("thief", "third")];
    assert!(!believes_with(&group, &key("third"), broken).await);
    assert!(believes(&group, &["ledger", "second", "third"]).await, "it stayed open");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_between_overlapping_rotations_can_be_shown_each_later_key() {
    let group = Group::start().await;
    // Each command is then signed before any has been committed.
    let slow = group.slow_down_links();
    let rotate = |_| group.write("operator", "rotateKey", json!({ "key": "ledger" }));
    futures::future::join_all((0..6).map(rotate)).await;
    drop(slow);
    let ledger = group.builder().group(Role::Ledger);
    let handovers = ledger.call(&GetHandovers {}, TIMEOUT).await.unwrap();
    for on_disk in &handovers {
        assert!(Handover::lead_to(CHAIN_ID, &handovers, on_disk.next, handovers[5].next.into()));
    }
}
