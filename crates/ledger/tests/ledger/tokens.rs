//! What a token gets around the moment at which it stops working.

use futures::future::join_all;
use kestrel_ledger::rules::token_hash;
use serde_json::{Value, json};

use crate::group::{Group, offer, request};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rotated_token_gets_no_commands_result_from_any_replica() {
    let group = Group::start().await;
    let everywhere = async |token: &str, method, params: Value| {
        join_all([(); 3].map(|()| group.send(Some(token), method, params.clone()))).await
    };
    let mut old = "alder".to_owned();
    // A replica trusts a token that it has just seen, so each round is a race against that.
    for round in 0..20 {
        let (new, command) = (format!("token-{round}"), group.command(offer()));
        everywhere(&old, "getHead", json!([])).await;
        let rotation = json!({ "party": "alder", "tokenHash": token_hash(&new) });
        group.write("operator", "rotateToken", rotation).await;
        let made = group.read(&new, "createAllocation", command.clone()).await;
        for answer in everywhere(&old, "createAllocation", json!([command])).await {
            assert_eq!(answer, Err(json!({ "reason": "unauthenticated" })));
        }
        assert_eq!(group.read(&new, "createAllocation", command).await, made);
        old = new;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_who_rotates_its_own_token_is_told_that_it_did() {
    let group = Group::start().await;
    let rotation = json!({ "party": "operator", "tokenHash": token_hash("new") });
    assert_eq!(group.write("operator", "rotateToken", rotation).await["party"], "operator");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_whose_first_reply_was_lost_is_not_told_that_it_changed_nothing() {
    let group = Group::start().await;
    let losing = group.lose_leaders_replies();
    let writes = join_all([(); 3].map(async |()| {
        let body = request("createAllocation", json!([group.command(offer())])).to_string();
        group.post(Some("alder"), body).await.json::<Value>().await.unwrap()
    }));
    // A new term makes the followers try again, by when banks' writes are refused.
    let recover = async {
        while group.read("alder", "getUpdates", json!({})).await["last"] != "0x3" {}
        drop(losing);
        group.force_recovery().await;
    };
    for reply in tokio::join!(biased; writes, recover).0 {
        assert!(reply["result"].is_object() || reply["error"]["code"] == -32010, "{reply}");
    }
}
