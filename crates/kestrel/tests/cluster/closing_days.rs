//! Closed days through a restore, and on a chain from the first release.

use alloy_primitives::{B256, U256};
use kestrel::wallet::DEV_KEYS;
use serde_json::Value;

use crate::{
    activating::{activate, register_own_keys},
    banking::{field, json, run},
    harness::{Devnet, coins, outcome},
    restoring::restore,
    upgrading::start_on_fixture,
};

async fn receive(net: &Devnet, allocation: B256, count: u128) -> B256 {
    let sent = net.client.withdraw(DEV_KEYS[0], allocation, "bank-02", coins(count)).await;
    let (hash, _) = sent.unwrap();
    assert_eq!(outcome(&net.client, hash).await.status, "finalized");
    hash
}

async fn close(net: &Devnet, day: &str) -> String {
    run(net, &format!("operator close-day {day}")).await.succeeded();
    statement(net, day).await
}

async fn statement(net: &Devnet, day: &str) -> String {
    run(net, &format!("operator statement --bank bank-02 --day {day} --format camt.053"))
        .await
        .succeeded()
}

#[tokio::test]
async fn a_restore_keeps_the_days_in_its_backup_and_a_day_that_it_undid_is_closed_anew() {
    let mut net = Devnet::start(&["--currency", "CHF", "--decimals", "2"]).await;
    let allocation = net.client.live_allocation(0, 1, coins(10)).await.unwrap();
    receive(&net, allocation, 1).await;
    let kept = close(&net, "2020-01-01").await;
    let before_backup = receive(&net, allocation, 2).await.to_string();
    net.run(&["backup", "monday"]).await.succeeded();
    let after_backup = receive(&net, allocation, 4).await.to_string();
    let lost = close(&net, "2020-01-02").await;
    assert!(lost.contains(&after_backup) && lost.contains(r#"<Amt Ccy="CHF">1000000007</Amt>"#));
    let seen = json(&net, "bank --as bank-02 days").await;

    restore(&mut net).await;
    assert_eq!(statement(&net, "2020-01-01").await, kept);
    run(&net, "operator statement --day 2020-01-02").await.failed_naming(&["day_not_closed"]);
    let anew = close(&net, "2020-01-02").await;
    assert!(anew.contains(&before_backup) && !anew.contains(&after_backup), "{anew}");
    run(&net, "operator reopen --confirm-end").await.succeeded();
    let days = json(&net, "bank --as bank-02 days").await;
    assert_eq!((&days[0], &days[1]["opening"]), (&seen[0], &seen[1]["opening"]));
    assert_ne!(days[1]["seq"], seen[1]["seq"]);
    assert_eq!(days[1]["closing"], serde_json::json!(coins(1_000_000_003)));
}

#[tokio::test]
async fn a_chain_from_release_0_1_closes_its_whole_past_and_gets_a_currency_and_an_approver() {
    let net = start_on_fixture("0.1.0").await;
    let ok = async |line: &str| run(&net, line).await.succeeded();
    register_own_keys(&net).await;
    activate(&net, &[]).await;
    ok("operator set-currency EUR").await;
    let request = ok("operator pay-in bank-02 5").await;
    ok(&format!("operator approve {} --token-file second", field(&request, "id"))).await;
    ok("operator close-day 2020-01-01").await;

    let amount = |value: &Value| value.as_str().unwrap().parse::<U256>().unwrap();
    let mut kinds = Vec::new();
    for party in ["bank --as bank-01", "bank --as bank-02", "operator"] {
        let day = json(&net, &format!("{party} statement --day 2020-01-01")).await;
        let entries = day["entries"].as_array().unwrap();
        let end = entries.iter().fold(amount(&day["opening"]), |balance, entry| {
            let step = amount(&entry["amount"]);
            if entry["direction"] == "credit" { balance + step } else { balance - step }
        });
        assert_eq!((end, &day["currency"]), (amount(&day["closing"]), &"EUR".into()), "{party}");
        kinds.extend(entries.iter().map(|entry| entry["kind"].clone()));
    }
    for kind in ["withdrawal_received", "withdrawal_paid", "committed", "paid_in"] {
        assert!(kinds.contains(&kind.into()), "{kind} in {kinds:?}");
    }
}

#[tokio::test]
async fn a_cursor_of_days_that_a_restore_undid_is_refused() {
    let mut net = Devnet::start(&[]).await;
    let (client, token) = (net.client.clone(), net.client.cluster.operator_token.clone());
    let page = async |cursor: &serde_json::Value| {
        let params = serde_json::json!({ "limit": "0x1", "cursor": cursor });
        crate::restoring::ask(&client, &token, "harrowgate_listDays", params).await
    };
    run(&net, "operator close-day 2020-01-01").await.succeeded();
    run(&net, "backup monday").await.succeeded();
    run(&net, "operator close-day 2020-01-03").await.succeeded();
    run(&net, "operator close-day 2020-01-04").await.succeeded();
    let kept = page(&().into()).await.unwrap()["cursor"].take();
    let undone = page(&kept).await.unwrap()["cursor"].take();
    crate::restoring::restore(&mut net).await;
    run(&net, "operator close-day 2020-01-02").await.succeeded();
    run(&net, "operator close-day 2020-01-03").await.succeeded();
    assert_eq!(page(&undone).await.unwrap_err()["reason"], "history_restored");
    for cursor in [kept, "2020-01-01".into()] {
        assert_eq!(page(&cursor).await.unwrap()["days"][0]["day"], "2020-01-02");
    }
}
