//! During a review, a token alone can take rights away, and cannot give any.

use kestrel_ledger::rules::{review_pass, token_hash};
use kestrel_protocol::{
    Role, VERSION,
    ledger::{EndReview, GetReview, ReclaimToken, Recovery, SkipLostHistory},
};
use serde_json::json;

use crate::{
    group::{Group, TIMEOUT},
    one_officer::{attempt, deployment, methods},
};

const CLOSED: &str = "closed_for_review";

pub async fn reopen(group: &Group, review: Recovery) {
    let ledger = group.cluster.client("operator", Role::Operator).group(Role::Ledger);
    let newest_keys = Vec::from_iter(crate::blocks::genesis().confirmers);
    ledger
        .call(
            &EndReview { review, is_devnet: false, newest_keys, granted: None, accepted: None },
            TIMEOUT,
        )
        .await
        .unwrap();
}

/// A deployment reopens only once it is told to do without the lost history.
async fn reopen_without_archive(group: &Group, review: Recovery) {
    let ledger = group.cluster.client("operator", Role::Operator).group(Role::Ledger);
    let refusal = ledger
        .call(
            &EndReview {
                review,
                is_devnet: false,
                newest_keys: Vec::new(),
                granted: None,
                accepted: None,
            },
            TIMEOUT,
        )
        .await
        .unwrap_err();
    assert!(refusal.to_string().contains("--without-archive"), "{refusal}");
    ledger.call(&SkipLostHistory(review), TIMEOUT).await.unwrap();
    reopen(group, review).await;
}

pub async fn rejoin_as_officers(group: &Group, review: Recovery) {
    let operator = group.cluster.client("operator", Role::Operator);
    for officer in ["operator", "approver"] {
        assert_eq!(attempt(group, officer, "rejoin", &json!({})).await, CLOSED);
        let message = review_pass(group.nodes[0].genesis.hash, review, token_hash(officer));
        let pass = json!({ "reviewPass": operator.sign(message.as_bytes()) });
        assert_eq!(attempt(group, officer, "rejoin", &pass).await, "done");
    }
}

pub async fn close(group: &Group) -> Recovery {
    group.force_recovery().await;
    let ledger = group.cluster.client("operator", Role::Operator).group(Role::Ledger);
    ledger.call(&GetReview, TIMEOUT).await.unwrap().unwrap().0
}

async fn an_officers_token_only_restricts(version: u32) {
    let group = deployment(version, &["approver"]).await;
    let ledger = group.cluster.client("operator", Role::Operator).group(Role::Ledger);
    ledger.call(&ReclaimToken(token_hash("early")), TIMEOUT).await.unwrap_err();
    let review = close(&group).await;
    for (method, _, terms) in methods() {
        let expected = match method {
            "freezeBank" | "blockWallet" => &["done"][..],
            "removeReadToken" => &["read_token_missing"],
            "appointOfficer" => &["invalid_params"],
            "rejoin" => &[CLOSED, "not_activated"],
            _ => &[CLOSED, "forbidden"],
        };
        let outcome = attempt(&group, "operator", method, &terms).await;
        assert!(expected.contains(&&*outcome), "{method}: {outcome}");
    }
    let thiefs = json!({ "tokenHash": token_hash("thief") });
    assert_eq!(attempt(&group, "approver", "rotateOwnToken", &thiefs).await, CLOSED);

    let earlier = Recovery { forced_s: review.forced_s - 1, ..review };
    for (name, role, review, token, outcome) in [
        ("builder-1", Role::Builder, review, "operator", CLOSED),
        ("operator", Role::Operator, earlier, "operator", CLOSED),
        ("operator", Role::Operator, review, "approver", CLOSED),
        ("operator", Role::Operator, review, "operator", "done"),
    ] {
        let message = review_pass(group.nodes[0].genesis.hash, review, token_hash(token));
        let pass = group.cluster.client(name, role).sign(message.as_bytes());
        let terms = json!({ "bank": "alder", "reviewPass": pass });
        assert_eq!(attempt(&group, "operator", "unfreezeBank", &terms).await, outcome);
    }
    ledger.call(&ReclaimToken(token_hash("new")), TIMEOUT).await.unwrap();
    assert_eq!(group.read("new", "getParty", json!({})).await["party"], "operator");
    group.send(Some("operator"), "getParty", json!([])).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_officers_token_needs_the_certificate_for_all_but_restrictions() {
    an_officers_token_only_restricts(VERSION).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_officers_token_needs_the_certificate_under_version_5_too() {
    an_officers_token_only_restricts(5).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_can_take_back_its_consent_and_its_token_but_give_nothing() {
    let group = deployment(VERSION, &["approver"]).await;
    let id = group.live().await;
    let review = close(&group).await;
    rejoin_as_officers(&group, review).await;
    let (named, amount) = (json!({ "id": id }), json!({ "id": id, "amount": "0x1" }));
    let transfer = json!({ "recipient": "birch", "amount": "0x1" });
    let revoke = json!({ "commandId": "once", "id": id });
    for (bank, method, terms, outcome) in [
        ("alder", "transfer", &transfer, CLOSED),
        ("alder", "topUpAllocation", &amount, CLOSED),
        ("alder", "reduceAllocation", &amount, "done"),
        ("birch", "withdrawAcceptance", &named, "done"),
        ("birch", "acceptAllocation", &named, CLOSED),
    ] {
        assert_eq!(attempt(&group, bank, method, terms).await, outcome, "{method}");
    }
    for _copy in 0..2 {
        let held = group.read("alder", "revokeAllocation", revoke.clone()).await;
        assert_eq!((&held["state"], &held["awaitsApprover"]), (&json!("live"), &json!(true)));
    }
    let new = json!({ "tokenHash": token_hash("new") });
    let request = group.write("alder", "rotateOwnToken", new).await;

    reopen_without_archive(&group, review).await;
    for token in ["alder", "new"] {
        assert_eq!(attempt(&group, token, "transfer", &transfer).await, "unauthenticated");
    }
    group.write("approver", "approve", json!({ "id": request["id"] })).await;
    assert_eq!(group.read("new", "revokeAllocation", revoke).await["state"], "revoked");
    assert_eq!(attempt(&group, "new", "transfer", &transfer).await, "bank_frozen");
    let request = group.write("birch", "rejoin", json!({})).await;
    group.write("approver", "approve", json!({ "id": request["id"] })).await;
    assert_eq!(attempt(&group, "new", "transfer", &transfer).await, "done");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_officers_token_reads_no_banks_business_until_it_has_rejoined() {
    let group = deployment(VERSION, &["approver"]).await;
    let terms = json!({ "name": "auditor", "tokenHash": token_hash("reads") });
    group.write("operator", "addReadToken", terms).await;
    let review = close(&group).await;
    for (token, method) in
        [("operator", "listBanks"), ("reads", "getUpdates"), ("approver", "listActs")]
    {
        let answer = group.send(Some(token), method, json!([])).await;
        assert_eq!(answer.unwrap_err()["reason"], CLOSED);
    }
    let socket = group.socket(Some("operator")).await;
    assert_eq!(crate::sockets::call(&socket, "subscribeUpdates", json!({})).await, Err(-32005));
    group.read("operator", "getHead", json!({})).await;
    group.read("approver", "listRequests", json!({})).await;

    let operator = group.cluster.client("operator", Role::Operator);
    let message = review_pass(group.nodes[0].genesis.hash, review, token_hash("operator"));
    let pass = json!({ "reviewPass": operator.sign(message.as_bytes()) });
    group.read("operator", "listBanks", pass).await;
    operator.group(Role::Ledger).call(&ReclaimToken(token_hash("new")), TIMEOUT).await.unwrap();
    group.read("new", "listBanks", json!({})).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_approvers_token_approves_nothing_until_it_has_rejoined() {
    let group = deployment(VERSION, &["approver"]).await;
    let review = close(&group).await;
    let new = json!({ "tokenHash": token_hash("thief") });
    let request = json!({ "id": group.write("alder", "rotateOwnToken", new).await["id"] });
    assert_eq!(attempt(&group, "approver", "approve", &request).await, CLOSED);
    let ledger = group.cluster.client("operator", Role::Operator).group(Role::Ledger);
    ledger.call(&SkipLostHistory(review), TIMEOUT).await.unwrap();
    assert_eq!(attempt(&group, "approver", "approve", &request).await, CLOSED);
    rejoin_as_officers(&group, review).await;
    assert_eq!(attempt(&group, "approver", "approve", &request).await, "done");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_activation_needs_the_certificate_too() {
    let group = deployment(4, &["approver"]).await;
    let review = close(&group).await;
    let activate = async |terms| group.send(Some("operator"), "activate", json!([terms])).await;
    assert_eq!(activate(json!({})).await.unwrap_err()["reason"], CLOSED);

    let message = review_pass(group.nodes[0].genesis.hash, review, token_hash("operator"));
    let pass = group.cluster.client("operator", Role::Operator).sign(message.as_bytes());
    // It goes on to ask the other nodes, which this group lacks.
    assert_eq!(
        activate(json!({ "reviewPass": pass })).await.unwrap_err()["reason"],
        "nodes_missing"
    );
}
