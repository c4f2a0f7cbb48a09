//! Every client can tell that the chain was restored, and access stays shut until it is reviewed.

use std::{fs, time::Duration};

use alloy_primitives::{Address, U64};
use kestrel::{
    client::{Client, ClientError},
    wallet::DEV_KEYS,
};
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{
    Role,
    ledger::GetReview,
    undone::{Findings, Gap, SearchRefusals},
};
use serde_json::{Value, json};

use crate::{
    bootstrapping::stalled_saying,
    harness::{Devnet, coins, eventually, once, outcome, pay},
    load::Load,
};

const ROTATE: [&str; 5] = ["operator", "rotate-token", "bank-01", "--new-token-file", "token"];

/// The result, or the `data` of the error.
pub async fn ask(
    client: &Client,
    token: &str,
    method: &str,
    params: Value,
) -> Result<Value, Value> {
    let answer = async || match client.ledger(token, method, params.clone()).await {
        Ok(result) => Some(Ok(result)),
        Err(ClientError::Refused(error)) => Some(Err(error.data)),
        Err(_) => None,
    };
    eventually(method, answer).await
}

pub async fn updates(client: &Client, token: &str, after: &Value) -> Result<Vec<Value>, Value> {
    let page = ask(client, token, "harrowgate_getUpdates", json!({ "after": after })).await?;
    Ok(page["updates"].as_array().unwrap().clone())
}

/// Only the replicas lose their data. The other nodes must drop theirs by themselves.
pub async fn restore(net: &mut Devnet) {
    restore_without(net, &[Role::Ledger, Role::Log]).await;
}

pub async fn restore_without(net: &mut Devnet, lost: &[Role]) {
    net.stop().await;
    let lost = lost.iter().flat_map(|role| net.client.cluster.of_role(*role));
    lost.for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    for name in ["ledger-2", "log-3"] {
        let config = net.node(name).config.to_str().unwrap();
        net.run(&["restore", "monday", "--config", config]).await.succeeded();
    }
    net.resume(&[]).await;
    stalled_saying(net.home(), ".kestrel", "`kestrel operator reopen`").await;
}

/// `operator reopen` refuses to end a review that began after the command did.
pub async fn until_review_has_begun(cluster: &Cluster) {
    let ledger = cluster.operator_net().unwrap().group(Role::Ledger);
    eventually("the review begin", async || {
        let review = ledger.call(&GetReview, Duration::from_secs(5)).await.ok()?;
        review.filter(|(_, age_ms)| *age_ms > 0)
    })
    .await;
}

/// Reopens a ledger that may still be starting, and whose followers have kept their disks.
pub async fn reopen_without_consent(net: &Devnet) {
    until_review_has_begun(&net.client.cluster).await;
    net.run(&["operator", "reopen", "--confirm-end"]).await.succeeded();
}

/// Reopens a ledger that may still be starting, once every rpc node and the archive have been read.
/// Any sudden stop can leave blocks that no rpc node had recorded, so it consents to those, if there are any.
pub async fn reopen(net: &Devnet) {
    until_review_has_begun(&net.client.cluster).await;
    let attempt = async || {
        let gaps = search(&net.client.cluster).await?.gaps;
        if !gaps.iter().all(|it| matches!(it, Gap::Blocks(_) | Gap::InFlight { .. })) {
            println!("the review waits, since {gaps:?}");
            return None;
        }
        let flag = if gaps.is_empty() { "--confirm-end" } else { "--accept-lost-refusals" };
        let ran = net.run(&["operator", "reopen", flag]).await;
        // A follower that was slow to start may have shown another block since.
        (ran.code == Some(0) || !ran.stderr.contains("some refusals may be lost")).then_some(ran)
    };
    eventually("every source of refusals read", attempt).await.succeeded();
}

/// Reopens a ledger that may still be starting, whatever is missing.
pub async fn reopen_with_consent(net: &Devnet) {
    until_review_has_begun(&net.client.cluster).await;
    net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
}

/// The findings of a search that begins now, unless the leader fails first.
async fn search(cluster: &Cluster) -> Option<Findings> {
    let (ledger, limit) =
        (cluster.operator_net().unwrap().group(Role::Ledger), Duration::from_secs(5));
    let (review, age_ms) = ledger.call(&GetReview, limit).await.ok()??;
    let call = SearchRefusals { review, since_age_ms: age_ms + 1 };
    loop {
        if let Some(findings) = ledger.call(&call, limit).await.ok()? {
            return Some(findings);
        }
    }
}

/// The review shuts a leaked token out, until Harrowgate has ended it because of what the archive shows.
pub async fn until_ended(call: impl AsyncFn() -> Result<Value, Value>) {
    eventually("the leaked token end", async || {
        let reason = call().await.unwrap_err()["reason"].take();
        (reason != "closed_for_review").then(|| assert_eq!(reason, "unauthenticated"))
    })
    .await;
}

/// Replaces the first bank's token. The answer alone must make that outlive a disaster.
pub async fn rotate_leaked_token(net: &Devnet) {
    net.run(&ROTATE).await.succeeded();
}

async fn until_rpc_nodes_have(net: &Devnet, generation: u64) {
    for url in net.client.cluster.rpc.chunks(1) {
        let has_it = async || {
            let told =
                net.client.json_rpc.call(url, None, "kestrel_getGeneration", json!([])).await;
            told.ok().filter(|told: &U64| *told == U64::from(generation))
        };
        eventually("an rpc node follow the restore", has_it).await;
    }
}

pub async fn assert_generation(net: &Devnet, generation: u64) {
    let (cluster, wanted) = (&net.client.cluster, json!(U64::from(generation)));
    let head = ask(&net.client, &cluster.operator_token, "harrowgate_getHead", json!({})).await;
    assert_eq!(head.unwrap()["generation"], wanted);
    assert_eq!(net.client.rpc::<Value>("kestrel_getGeneration", json!([])).await.unwrap(), wanted);
    assert_eq!(net.status_with("generation").await["generation"], generation);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for url in cluster.rpc.iter().chain(&cluster.ledger) {
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "eth_chainId" });
        let response = http.post(url).json(&call).send().await.unwrap();
        assert_eq!(response.headers()["kestrel-generation"], generation.to_string());
    }
}

#[tokio::test]
async fn a_restore_shows_to_every_client_and_stays_shut_until_the_operator_reopens_it() {
    let mut net = Devnet::start(&[]).await;
    let [leaked, payee] = [0, 1].map(|bank| net.client.cluster.banks[bank].token.clone());
    let allocation = net.client.live_allocation(0, 1, coins(10)).await.unwrap();
    let load = Load::start(&net.client).await;
    net.run(&["backup", "monday"]).await.succeeded();
    rotate_leaked_token(&net).await;
    let (lost, _) =
        net.client.withdraw(DEV_KEYS[0], allocation, "bank-02", coins(1)).await.unwrap();
    assert_eq!(outcome(&net.client, lost).await.status, "finalized");
    drop(load);
    let seen = updates(&net.client, &payee, &json!("0x0")).await.unwrap();
    let last_seen = &seen.last().unwrap()["seq"];
    assert_generation(&net, 0).await;

    restore(&mut net).await;
    let balance = async |client| ask(client, &leaked, "harrowgate_getBalance", json!({})).await;
    let client = net.client.clone();
    let top_up = json!({ "commandId": "more", "id": allocation, "amount": "0x1" });
    let top_up =
        async |token| ask(&client, token, "harrowgate_topUpAllocation", top_up.clone()).await;
    tokio::join!(
        until_ended(async || balance(&client).await),
        until_ended(async || top_up(&leaked).await)
    );
    assert_eq!(top_up(&payee).await.unwrap_err()["reason"], "closed_for_review");
    until_rpc_nodes_have(&net, 1).await;
    assert_generation(&net, 1).await;
    assert_eq!(
        updates(&client, &payee, last_seen).await.unwrap_err()["reason"],
        "closed_for_review"
    );

    // A leg that was taken now could settle before the freeze.
    let (hasty, key) = (once(&client), DEV_KEYS[2]);
    let is_shed = async || {
        let sent = hasty.withdraw(key, allocation, "bank-02", coins(2)).await;
        sent.expect_err("it was accepted").to_string().find("closed for review")
    };
    eventually("a send shed", is_shed).await;
    net.run(&ROTATE).await.succeeded();
    net.run(&["audit"]).await.succeeded();
    net.run(&["operator", "freeze", "bank-01"]).await.succeeded();
    net.run(&["operator", "reopen", "--confirm-end"]).await.succeeded();
    let (waiting, _) = client.withdraw(key, allocation, "bank-02", coins(2)).await.unwrap();
    assert_eq!(outcome(&client, waiting).await.reason.as_deref(), Some("bank_frozen"));
    assert_generation(&net, 1).await;
    assert_eq!(balance(&client).await.unwrap_err()["reason"], "unauthenticated");
    net.run(&["operator", "unfreeze", "bank-01"]).await.succeeded();
    let (leg, _) = client.withdraw(DEV_KEYS[3], allocation, "bank-02", coins(3)).await.unwrap();
    assert_eq!(outcome(&client, leg).await.status, "finalized");

    let undone = updates(&client, &payee, last_seen).await.unwrap_err();
    assert_eq!(undone["reason"], "history_restored");
    let kept = undone["resumeAfter"].clone();
    let since = updates(&client, &payee, &kept).await.unwrap();
    assert_eq!((&since[0]["kind"], &since[0]["previous"]), (&json!("restored"), &kept));
    assert!(since.iter().all(|new| seen.iter().all(|old| old["seq"] != new["seq"])));
    let kept = seen.iter().position(|update| update["seq"] == kept).unwrap();
    let whole = updates(&client, &payee, &json!("0x0")).await.unwrap();
    assert_eq!(whole, [&seen[..=kept], &since].concat());
    let statement = net.run(&["bank", "--as", "bank-02", "statement"]).await.succeeded();
    assert_eq!(statement.lines().count(), 1 + whole.len());
    net.run(&["audit"]).await.succeeded();

    // The same backup again, which knows nothing of the first restore.
    restore(&mut net).await;
    net.run(&["operator", "reopen", "--confirm-end"]).await.succeeded();
    pay(&net.client, DEV_KEYS[1], Address::repeat_byte(1)).await;
    assert_generation(&net, 2).await;
    let undone = updates(&net.client, &payee, &since[0]["seq"]).await.unwrap_err();
    assert_eq!(undone["reason"], "history_restored");
    net.status_saying(Some(0), "waiting for").await;
}

#[tokio::test]
async fn the_update_about_a_restore_has_the_restores_time_and_not_the_backups() {
    let mut net = Devnet::start(&[]).await;
    let (client, token) = (net.client.clone(), net.client.cluster.operator_token.clone());
    net.run(&["backup", "monday"]).await.succeeded();
    restore(&mut net).await;
    let acts = ask(&client, &token, "harrowgate_listActs", json!({})).await.unwrap();
    let all = updates(&client, &token, &"0x0".into()).await.unwrap();
    let restored = all.iter().find(|it| it["kind"] == "restored").unwrap();
    assert_eq!(acts["acts"][0]["act"], "restore");
    assert_eq!(restored["time"], acts["acts"][0]["time"]);
}

#[tokio::test]
async fn a_named_consent_covers_no_other_gap_and_no_earlier_end() {
    const ACCEPT: &str = "--accept-lost-refusals";
    let mut net = Devnet::start(&[]).await;
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    net.run(&["backup", "monday"]).await.succeeded();
    restore(&mut net).await;
    until_review_has_begun(&net.client.cluster).await;
    let name_of_gaps = async |net: &Devnet, gap: &str| {
        let name = async || {
            let said = net.run(&["operator", "reopen"]).await.stderr;
            let name = said.rsplit_once(ACCEPT).filter(|_| said.contains(gap))?.1;
            Some(name.split_whitespace().next()?.to_owned())
        };
        eventually(gap, name).await
    };
    // The rpc nodes have then shown all that they know, so only their silence changes the gaps.
    let is_read = |it: &Findings| it.gaps.iter().all(|it| !matches!(it, Gap::Silent { .. }));
    let read = async || search(&net.client.cluster).await.filter(is_read);
    let later = (eventually("a search of every node", read).await.last.0 + 100).to_string();
    net.run(&["operator", "reopen", "--confirm-end", &later])
        .await
        .failed_naming(&["stays closed"]);

    net.kill("rpc-2").await;
    let one = name_of_gaps(&net, "no answer from rpc-2,").await;
    net.kill("rpc-1").await;
    let both = "no answer from rpc-1, rpc-2,";
    net.run(&["operator", "reopen", ACCEPT, &one]).await.failed_naming(&["stays closed"]);
    let reopens = async || {
        let name = name_of_gaps(&net, both).await;
        (net.run(&["operator", "reopen", ACCEPT, &name]).await.code == Some(0)).then_some(())
    };
    eventually("the review end", reopens).await;
}
