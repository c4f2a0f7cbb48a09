//! Banks come and go, and so does their cash.

use std::fs;

use alloy_primitives::B256;
use kestrel::wallet::DEV_KEYS;
use kestrel_ledger::rules::token_hash;
use kestrel_net::files;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    auditing::{broken_by, updates},
    banking::{field, json, run},
    following::ONE_OF_EACH,
    harness::{Devnet, coins, kestrel, outcome, pay},
    hosts::{Hosts, REPLICAS, WORKERS, init},
};

#[tokio::test]
async fn a_bank_is_admitted_collects_the_fees_and_retires_and_every_audit_is_clean() {
    let net = Devnet::start(ONE_OF_EACH).await;
    let (client, cluster) = (&net.client, &net.client.cluster);
    let ok = async |line: &str| run(&net, line).await.succeeded();
    let house = async |line: &str| run(&net, &format!("bank --token-file house {line}")).await;
    ok("audit").await;
    ok("operator add-bank house --new-token-file first").await;
    ok("bank --token-file first rotate-token --new-token-file house").await;
    run(&net, "bank --token-file first balance").await.failed_naming(&["unauthenticated"]);
    for _ in 0..2 {
        ok("operator pay-in house 10 --command-id once").await;
        house("transfer 4 --to bank-01 --reference =Müller --command-id once").await.succeeded();
    }
    let statement = ok("bank --as bank-01 statement").await;
    assert!(statement.contains(",transfer_received,4,1000000004,"), "{statement}");
    assert!(statement.ends_with(",house,bank-01,,,,,'=Müller,\n"), "{statement}");
    ok("audit").await;

    let offered = house(&format!("allocate 1 --to house --drawer {}", cluster.operator)).await;
    let id: B256 = field(&offered.succeeded(), "id").parse().unwrap();
    house(&format!("accept {id}")).await.succeeded();
    for _ in 0..2 {
        pay(client, DEV_KEYS[0], cluster.operator).await;
    }
    let secrets: Value = files::read_json(&cluster.genesis.with_file_name("secrets.json")).unwrap();
    let fee_key = secrets["operatorKey"].as_str().unwrap().parse().unwrap();
    let (hash, _) = client.withdraw(fee_key, id, "house", coins(1)).await.unwrap();
    assert_eq!(outcome(client, hash).await.status, "finalized");

    run(&net, "operator retire-bank house").await.failed_naming(&["bank_has_cash"]);
    run(&net, "operator pay-out house 8").await.failed_naming(&["the 7 available"]);
    ok("operator pay-out house 7").await;
    ok("operator retire-bank house").await;
    assert_eq!(json(&net, "bank --token-file house balance").await["retired"], true);
    run(&net, "bank --as bank-01 transfer 1 --to house").await.failed_naming(&["bank_retired"]);
    ok("audit").await;
    ok("audit --from-genesis").await;

    let from_another = |page: &mut Value| {
        let received = updates(page).filter(|update| update["kind"] == "transfer_received");
        received.for_each(|update| update["owner"] = json!("bank-02"));
    };
    let as_a_pay_in = |page: &mut Value| {
        let received = updates(page).filter(|update| update["kind"] == "transfer_received");
        received.for_each(|update| update["kind"] = json!("paid_in"));
    };
    for lie in [from_another, as_a_pay_in] {
        assert_eq!(broken_by(&net, "harrowgate_getUpdates", lie).await, json!(["cash"]));
    }
}

#[tokio::test]
async fn on_a_deployment_cash_moves_in_and_out_only_with_the_second_officer() {
    let hosts = Hosts::new().await;
    let cluster = hosts.init(&[("all", &format!("{REPLICAS}\n{WORKERS}"))]).await;
    let _nodes = hosts.start(&cluster, "all").await;
    let run = async |line: &str| hosts.run(&Vec::from_iter(line.split(' '))).await;
    let ok = async |line: &str| run(line).await.succeeded();
    let free = async || field(&ok("bank --token-file elm balance").await, "free").to_owned();
    let read = |name| fs::read_to_string(hosts.home().join("deployment").join(name)).unwrap();
    assert!(!read("cluster.json").contains(read("approver.token").trim()));
    let rotate = "operator rotate-token approver --new-token-file second";
    run(rotate).await.failed_naming(&["forbidden"]);
    ok(&format!("{rotate} --token-file deployment/approver.token")).await;
    fs::write(hosts.home().join("elm"), "elm's-own").unwrap();
    let hash = token_hash("elm's-own").to_string();
    let asked = ok(&format!("operator add-bank elm --token-hash {hash}")).await;
    run("operator pay-in elm 1").await.failed_naming(&["unknown_bank"]);
    assert!(ok("operator requests --token-file second").await.contains(&hash));
    ok(&format!("operator approve {} --token-file second", field(&asked, "id"))).await;
    for theft in ["transfer 1 --to elm", "rotate-token --new-token-file stolen"] {
        run(&format!("bank --as bank-01 {theft}")).await.failed_naming(&["first_token"]);
    }

    for (order, before, after) in [("pay-in elm 10", "0", "10"), ("pay-out elm 2.5", "10", "7.5")] {
        // Each officer has its own command IDs.
        let asked = ok(&format!("operator {order} --command-id {before}")).await;
        let id = field(&asked, "id");
        run(&format!("operator approve {id}"))
            .await
            .failed_naming(&["second officer", "forbidden"]);
        assert!(ok("operator requests --token-file second").await.contains(id));
        assert_eq!(free().await, before);
        for _ in 0..2 {
            ok(&format!("operator approve {id} --token-file second --command-id {before}")).await;
            assert_eq!(free().await, after);
        }
    }
    for line in ["pay-in elm 1", "freeze elm", "backing", "updates"] {
        run(&format!("operator {line} --token-file second")).await.failed_naming(&["forbidden"]);
    }
    assert!(ok("operator updates").await.contains("by=approver"));

    // The approver loses its token, and then the operator does.
    let appoint = "operator appoint approver --new-token-file third --secrets";
    run(&format!("{appoint} all")).await.failed_naming(&["--secrets", "secrets.json"]);
    ok(&format!("{appoint} deployment")).await;
    run("operator requests --token-file second").await.failed_naming(&["unauthenticated"]);
    let asked = ok("operator rotate-token elm --new-token-file taken").await;
    assert_eq!(free().await, "7.5");
    ok(&format!("operator approve {} --token-file third", field(&asked, "id"))).await;
    run("bank --token-file elm balance").await.failed_naming(&["unauthenticated"]);
    ok("bank --token-file taken add-read-token auditor --new-token-file auditor").await;
    assert_eq!(field(&ok("bank --token-file auditor balance").await, "free"), "7.5");
    run("bank --token-file auditor transfer 1 --to bank-01").await.failed_naming(&["only read"]);
    ok("audit").await;
    ok("operator appoint operator --new-token-file first --secrets deployment --token-file third")
        .await;
    let acts = ok("operator acts --token-file first").await;
    let last = acts
        .lines()
        .rev()
        .take(5)
        .map(|line| Vec::from_iter(line.split_whitespace())[2..4].join(" "));
    let expected = [
        "approver appointOfficer",
        "elm addReadToken",
        "approver approve",
        "operator rotateToken",
        "operator appointOfficer",
    ];
    assert_eq!(Vec::from_iter(last), expected);
}

#[tokio::test]
async fn init_gives_banks_their_own_names_and_cash() {
    let home = TempDir::new().unwrap();
    let description =
        |chain: &str| format!("[chain]\n{chain}\n[[host]]\nname = 'x'\n{REPLICAS}\n{WORKERS}");
    let refuses = async |chain: &str, words: &[&str]| {
        fs::write(home.path().join("hosts.toml"), description(chain)).unwrap();
        kestrel(home.path(), &["init", "hosts.toml"]).await.failed_naming(words);
    };
    refuses("banks = ['alder']", &["banks must be a number, or a table"]).await;
    refuses("banks = {}", &["banks", "from 1"]).await;
    refuses("banks = { approver = '1' }", &["approver", "has this name"]).await;
    refuses("banks = { 'Müller' = '1' }", &["Müller", "ASCII"]).await;
    refuses("banks = { elm = '1,000' }", &["elm", "not a number of coins"]).await;
    refuses("banks = { elm = '.' }", &["elm", "not a number of coins"]).await;
    refuses("banks = { elm = '0.001' }\ndecimals = 2", &["elm", "decimal places"]).await;
    refuses("currency = 'euro'", &["currency", "three capital letters"]).await;
    refuses("currency = 'EUT'", &["currency", "ISO 4217"]).await;
    refuses("banks = { 'Elm Bank' = '1', 'ELM  BANK' = '1' }", &["Elm Bank", "ELM  BANK"]).await;
    refuses("banks = { Operator = '1' }", &["Operator", "has this name"]).await;
    refuses("banks = { elm = '1' }\nbank_cash = '5'", &["bank_cash"]).await;
    refuses("single_officer = true", &["single_officer"]).await;

    let banks = "banks = { 'North Bank' = '5', elm = '0' }";
    for _ in 0..2 {
        let cluster = init(home.path(), &description(banks)).await;
        let expected = [("North Bank".to_owned(), coins(5)), ("elm".to_owned(), coins(0))];
        assert_eq!(Vec::from_iter(files::read_genesis(&cluster.genesis).unwrap().banks), expected);
        assert_eq!(cluster.banks.len(), 2);
    }
    refuses("banks = { elm = '0' }", &["banks", "cannot change"]).await;
    refuses(&format!("{banks}\nsingle_officer = true"), &["single_officer", "cannot change"]).await;
}
