//! Closed days' statements, from real replicas. `tests/statements` checks them with outside tools.

use std::time::Duration;

use kestrel_archive::{Location, Retention, Settings};
use kestrel_protocol::{Role, ledger::Verdict};
use serde_json::{Value, json};

use crate::{
    archiving::{assert_unavailable, until_only_archived},
    blocks::{CIRCULATION, OPENING_CASH, WALLET},
    group::{Group, TIMEOUT, request, until},
    world::leg,
};

const DAY: &str = "2020-02-28";
const NEXT_DAY: &str = "2020-02-29";

/// Every page, each from another replica.
async fn pages(group: &Group, party: &str, mut params: Value) -> Vec<Value> {
    let mut pages = Vec::new();
    loop {
        pages.push(group.read(party, "getStatement", params.clone()).await);
        params["cursor"] = pages[pages.len() - 1]["cursor"].clone();
        if params["cursor"].is_null() {
            return pages;
        }
    }
}

async fn text(group: &Group, party: &str, params: Value) -> String {
    pages(group, party, params).await.iter().map(|page| page["text"].as_str().unwrap()).collect()
}

async fn refusal(group: &Group, params: Value) -> (Value, Value) {
    let error = group.send(Some("alder"), "getStatement", json!([params])).await.unwrap_err();
    (error["reason"].clone(), error["field"].clone())
}

async fn transfers(group: &Group, count: usize, reference: &str) {
    let terms = json!({ "recipient": "birch", "amount": "0x1", "reference": reference });
    let calls = (0..count).map(|_| request("transfer", json!([group.command(terms.clone())])));
    group.post(Some("alder"), Value::from_iter(calls).to_string()).await.bytes().await.unwrap();
}

async fn withdraw_7(group: &Group) {
    let submission = group.list(&[leg(1, group.live().await, 7)]).await.first_block();
    let ledger = group.builder().group(Role::Ledger);
    assert_eq!(ledger.call(&submission, TIMEOUT).await, Ok(Verdict::Committed));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_withdrawal_is_booked_by_both_banks_and_the_backing_account() {
    let group = Group::start().await;
    withdraw_7(&group).await;
    group.write("operator", "closeDay", json!({ "day": DAY })).await;
    let (cash, wallet) = (OPENING_CASH, json!(WALLET));
    let owners = [
        json!(["withdrawal_repaid", "credit", "operator", wallet, format!("{:#x}", cash + 7)]),
        json!(["withdrawal_paid", "debit", "birch", wallet, format!("{cash:#x}")]),
    ];
    let recipients =
        [json!(["withdrawal_received", "credit", "alder", wallet, format!("{:#x}", cash + 7)])];
    let operators = [json!(["committed", "debit", null, null, format!("{:#x}", CIRCULATION - 7)])];
    for (party, expected) in
        [("alder", &owners[..]), ("birch", &recipients), ("operator", &operators), ("cedar", &[])]
    {
        let pages = pages(&group, party, json!({ "day": DAY, "limit": "0x1" })).await;
        let entries = pages.iter().flat_map(|page| page["entries"].as_array().unwrap());
        let keys = ["kind", "direction", "counterparty", "wallet", "balance"];
        let seen = Vec::from_iter(entries.map(|entry| json!(keys.map(|key| &entry[key]))));
        assert_eq!(seen, expected, "{party}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_statement_has_the_same_bytes_in_any_pages_and_from_the_archive() {
    let home = tempfile::tempdir().unwrap();
    let folder = home.path().join("archive");
    let settings =
        Settings::new(Location::Folder(folder.clone()), Retention(Duration::from_secs(1)));
    let group = Group::configured(|node| node.archive = Some(settings.clone())).await;
    withdraw_7(&group).await;
    for day in [DAY, NEXT_DAY] {
        transfers(&group, 150, "=\"Müller\" <b>").await;
        group.write("operator", "closeDay", json!({ "day": day })).await;
    }
    transfers(&group, 70, "later").await;
    let all = async |limit: &str| {
        let mut texts = Vec::new();
        for (day, format) in [(DAY, "csv"), (NEXT_DAY, "camt.053"), (DAY, "camt.054")] {
            let params = json!({ "day": day, "format": format, "limit": limit, "round": true });
            texts.push(text(&group, "alder", params).await);
        }
        texts
    };
    let whole = all("0x1000").await;
    assert_eq!(whole[0].matches(",birch,,\"'=\"\"Müller\"\" <b>\",").count(), 150);
    assert_eq!(whole[1].matches("<Ustrd>=&quot;Müller&quot; &lt;b&gt;</Ustrd>").count(), 150);
    assert_eq!(all("0x7").await, whole);

    // Only then is there a sealed segment, whose files can be seen to go.
    let lacks_archive =
        |node: &kestrel_node::Node| node.health.status().details.contains_key("archiveProblem");
    until(|| group.nodes.iter().any(lacks_archive)).await;
    std::fs::create_dir(&folder).unwrap();
    until_only_archived(&group, &folder, &("alder", "getStatement", json!({ "day": NEXT_DAY })))
        .await;
    assert_eq!(all("0x40").await, whole);

    std::fs::rename(&folder, home.path().join("away")).unwrap();
    assert_unavailable(&group, &("alder", "getStatement", json!({ "day": DAY }))).await;
    let first = group.read("alder", "listDays", json!({ "limit": "0x1" })).await;
    let rest = group.read("alder", "listDays", json!({ "cursor": first["cursor"] })).await;
    assert_eq!(first["days"][0]["closing"], format!("{:#x}", OPENING_CASH - 150));
    assert_eq!(first["days"][0]["closing"], rest["days"][0]["opening"]);
    assert_eq!((&rest["days"][0]["day"], &rest["cursor"]), (&json!(NEXT_DAY), &Value::Null));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_statement_that_cannot_be_written_says_why() {
    let group = Group::start().await;
    for day in [DAY, NEXT_DAY] {
        transfers(&group, 3, "dust").await;
        group.write("operator", "closeDay", json!({ "day": day })).await;
    }
    let first = group.read("alder", "getStatement", json!({ "day": DAY, "limit": "0x1" })).await;
    let from_a_lost_history = format!("{:#x}", 300_000_000_000_000_u128 << 64 | 1);
    for (params, reason, field) in [
        (json!({ "day": "2020-03-01" }), "day_not_closed", "day"),
        (json!({ "day": "28.02.2020" }), "invalid_params", "day"),
        (json!({ "day": DAY, "format": "pdf" }), "invalid_params", "format"),
        (
            json!({ "day": DAY, "format": "camt.053", "round": false }),
            "amount_too_precise",
            "format",
        ),
        (
            json!({ "day": DAY, "format": "camt.054", "round": false }),
            "amount_too_precise",
            "format",
        ),
        (json!({ "day": NEXT_DAY, "cursor": first["cursor"] }), "invalid_params", "cursor"),
        (json!({ "day": DAY, "cursor": from_a_lost_history }), "history_restored", "cursor"),
    ] {
        assert_eq!(
            refusal(&group, params.clone()).await,
            (json!(reason), json!(field)),
            "{params}"
        );
    }
}
