//! A bank and the operator at the command line.

use std::{process::Stdio, time::Duration};

use alloy_primitives::{B256, U256};
use alloy_sol_types::SolCall;
use kestrel::wallet;
use kestrel_protocol::{gateway, genesis::BulkWallets};
use serde_json::Value;

use crate::harness::{Devnet, KESTREL, Ran, coins, outcome, pay};

pub async fn run(devnet: &Devnet, line: &str) -> Ran {
    devnet.run(&line.split(' ').collect::<Vec<_>>()).await
}

pub async fn json(devnet: &Devnet, line: &str) -> Value {
    serde_json::from_str(&run(devnet, &format!("{line} --json")).await.succeeded()).unwrap()
}

/// The value on the line that starts with `key`.
pub fn field<'a>(text: &'a str, key: &str) -> &'a str {
    let line = text.lines().find_map(|line| line.strip_prefix(key));
    line.unwrap_or_else(|| panic!("no {key} in {text}")).trim()
}

#[tokio::test]
async fn a_statement_shows_a_withdrawal_and_a_deposit_as_kestrel_settled_them() {
    let devnet = Devnet::start(&[]).await;
    let (client, key) = (&devnet.client, BulkWallets::dev_key(0));
    let bank = async |line: &str| run(&devnet, &format!("bank --as bank-01 {line}")).await;

    let allocate = "allocate 10.5 --to bank-02 --drawer any --expires 1h --command-id once";
    let offered = bank(allocate).await.succeeded();
    assert_eq!(bank(allocate).await.succeeded(), offered);
    let id: B256 = field(&offered, "id").parse().unwrap();
    run(&devnet, &format!("bank --as bank-02 accept {id}")).await.succeeded();
    let (hash, withdrawal) = client.withdraw(key, id, "bank-02", coins(4)).await.unwrap();
    let block = outcome(client, hash).await.block_number.unwrap().to_string();
    let settled = bank(&format!("withdrawal {withdrawal}")).await.succeeded();
    assert_eq!((field(&settled, "blockNumber"), field(&settled, "amount")), (&*block, "4"));

    let wallet = wallet::address_of(key).unwrap();
    let deposit = bank(&format!("deposit 2 --wallet {wallet}")).await.succeeded();
    let claim = gateway::claimCall::new((field(&deposit, "id").parse().unwrap(), coins(2)));
    let hash = client.send(key, gateway::ADDRESS, U256::ZERO, claim.abi_encode().into()).await;
    assert_eq!(outcome(client, hash.unwrap()).await.status, "finalized");

    bank(&format!("reduce {id} 7")).await.failed_naming(&["6.5", "allocation_insufficient"]);
    assert!(bank("allocations --state live").await.succeeded().contains(&id.to_string()));
    assert_eq!(field(&bank(&format!("revoke {id} --wait")).await.succeeded(), "state"), "revoked");

    let statement = bank("statement").await.succeeded();
    let rows: Vec<Vec<&str>> = statement.lines().map(|row| row.split(',').collect()).collect();
    let expected = [
        ["seq", "kind", "amount", "allocated"],
        ["1", "created", "10.5", "10.5"],
        ["2", "accepted", "0", "10.5"],
        ["3", "settled", "4", "6.5"],
        ["4", "deposit_created", "2", "8.5"],
        ["5", "deposit_claimed", "2", "6.5"],
        ["6", "revoked", "6.5", "0"],
    ];
    assert_eq!(rows.iter().map(|row| [0, 2, 3, 5].map(|i| row[i])).collect::<Vec<_>>(), expected);
    assert_eq!(rows[3][11..13], [withdrawal.to_string(), block]);
    assert_eq!(rows[0][13..], ["reference", "beneficiary"]);
    assert_eq!(rows[6][4], field(&bank("balance").await.succeeded(), "free"));
}

#[tokio::test]
async fn both_banks_statements_show_a_payments_reference_and_beneficiary() {
    let devnet = Devnet::start(&[]).await;
    let offer = "bank --as bank-01 allocate 5 --to bank-02 --drawer any --show-funds";
    let offered = json(&devnet, offer).await;
    assert_eq!(offered["showFunds"], true);
    let id: B256 = offered["id"].as_str().unwrap().parse().unwrap();
    run(&devnet, &format!("bank --as bank-02 accept {id}")).await.succeeded();
    let call = (B256::ZERO, id, "bank-02".into(), "=INV 7".into(), "Smith, Ann".into());
    let call = gateway::withdrawForCall::new(call).abi_encode().into();
    let hash = devnet.client.send(BulkWallets::dev_key(0), gateway::ADDRESS, coins(4), call).await;
    assert_eq!(outcome(&devnet.client, hash.unwrap()).await.status, "finalized");
    for bank in ["bank-01", "bank-02"] {
        let statement = run(&devnet, &format!("bank --as {bank} statement")).await.succeeded();
        assert!(statement.ends_with(",'=INV 7,\"Smith, Ann\"\n"), "{statement}");
    }
}

#[tokio::test]
async fn the_operator_freezes_a_bank_changes_confirmers_and_rotates_a_token() {
    let devnet = Devnet::start(&[]).await;
    let allocate = "bank --as bank-01 allocate 1 --to bank-02 --drawer any --expires 1h";
    run(&devnet, "operator freeze bank-01").await.succeeded();
    run(&devnet, allocate).await.failed_naming(&["bank_frozen"]);
    assert_eq!(json(&devnet, "operator banks").await[0]["frozen"], true);
    run(&devnet, "operator unfreeze bank-01").await.succeeded();
    run(&devnet, allocate).await.succeeded();

    let listed = json(&devnet, "operator confirmers").await;
    let [name, key] = ["participant", "key"].map(|field| listed[0][field].as_str().unwrap());
    pay(&devnet.client, BulkWallets::dev_key(0), Default::default()).await;
    assert_eq!(json(&devnet, &format!("operator remove-confirmer {name}")).await[0], listed[1]);
    pay(&devnet.client, BulkWallets::dev_key(0), Default::default()).await;
    let set = async |rest: String| run(&devnet, &format!("operator set-confirmer {rest}")).await;
    let (others, url) = (listed[1]["key"].as_str().unwrap(), &devnet.client.cluster.ledger[0]);
    set(format!("{name}x {key}")).await.failed_naming(&["lists no verifier", "--unchecked"]);
    set(format!("{name} {others}")).await.failed_naming(&["no running verifier", others]);
    set(format!("{name} {key} --url {url}")).await.failed_naming(&["cannot be checked"]);
    set(format!("extra {key} --unchecked")).await.succeeded();
    run(&devnet, "operator remove-confirmer extra").await.succeeded();
    assert_eq!(json(&devnet, &format!("operator set-confirmer {name} {key}")).await, listed);
    pay(&devnet.client, BulkWallets::dev_key(0), Default::default()).await;

    assert_eq!(json(&devnet, "operator confirmers --block 1").await, listed);
    run(&devnet, "operator confirmers --block 999999").await.failed_naming(&["--block"]);
    assert_eq!(json(&devnet, "operator bars").await, Value::Array(Vec::new()));
    assert_eq!(field(&run(&devnet, "operator params").await.succeeded(), "cap"), "480s");
    let capped =
        run(&devnet, "operator amend --hold-time 90s --hold-time-cap 100s").await.succeeded();
    assert_eq!((field(&capped, "present"), field(&capped, "cap")), ("90s", "100s"));
    run(&devnet, "operator amend --hold-time-cap 80s").await.failed_naming(&["hold_time_over_cap"]);
    run(&devnet, "operator lift-bar builder-1").await.failed_naming(&["not_barred"]);

    run(&devnet, "operator rotate-token bank-01 --new-token-file token").await.succeeded();
    run(&devnet, "bank --as bank-01 balance").await.failed_naming(&["unauthenticated"]);
    let url = &devnet.client.cluster.ledger[0];
    let balance = json(&devnet, &format!("bank --url {url} --token-file token balance")).await;
    assert_eq!(balance["bank"], "bank-01");

    run(&devnet, "bank --as bank-02 --token-file token balance").await.failed_naming(&["bank-01"]);
    run(&devnet, "operator --token-file token banks").await.failed_naming(&["forbidden"]);
    run(&devnet, "operator freeze bank-99").await.failed_naming(&["bank-99", "unknown_bank"]);
    run(&devnet, "bank balance").await.failed_naming(&["--as"]);
}

#[tokio::test]
async fn a_change_that_one_replica_left_in_doubt_is_not_reported_as_refused_by_the_next() {
    let mut urls = Vec::new();
    for code in [-32010, -32005] {
        let reply = serde_json::json!({ "jsonrpc": "2.0", "id": 1, "error": { "code": code, "message": "not now" } });
        let replica = axum::Router::new().fallback(async move || axum::Json(reply));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, replica).into_future());
    }
    let home = tempfile::tempdir().unwrap();
    std::fs::write(home.path().join("token"), "secret").unwrap();
    let (urls, id) = (urls.join(","), B256::ZERO.to_string());
    let top_up = ["bank", "--url", &urls, "--token-file", "token", "top-up", &id, "5"];
    crate::harness::kestrel(home.path(), &top_up).await.failed_naming(&["again with --command-id"]);
}

#[tokio::test]
async fn a_change_that_is_killed_on_its_way_has_already_shown_its_command_id() {
    let (arrived, mut calls) = tokio::sync::mpsc::unbounded_channel();
    let replica = axum::Router::new().fallback(async move |axum::Json(call): axum::Json<Value>| {
        arrived.send(call).unwrap();
        std::future::pending::<()>().await;
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, replica).into_future());
    let mut command = tokio::process::Command::new(KESTREL);
    command.args(["bank", "--url", &url, "top-up", &B256::ZERO.to_string(), "5"]);
    command.env("HARROWGATE_TOKEN", "secret").stderr(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().unwrap();
    let call = tokio::time::timeout(Duration::from_secs(120), calls.recv()).await.unwrap().unwrap();
    child.kill().await.unwrap();
    let said = String::from_utf8(child.wait_with_output().await.unwrap().stderr).unwrap();
    let advice = format!("--command-id {}", call["params"][0]["commandId"]);
    assert!(said.contains(&advice), "it was killed before it showed its ID: {said:?}");
}

#[tokio::test]
async fn a_change_that_was_never_sent_is_not_in_doubt() {
    let mut devnet = Devnet::start(crate::following::ONE_OF_EACH).await;
    let (home, token) = (devnet.home().to_owned(), devnet.client.cluster.banks[0].token.clone());
    let allocate = async |token: &str| {
        let mut command = tokio::process::Command::new(KESTREL);
        command.args("bank allocate 1 --to bank-02 --drawer any".split(' ')).current_dir(&home);
        let output = command.env("HARROWGATE_TOKEN", token).output().await.unwrap();
        (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
    };
    for padded in [format!("{token}\r"), format!("\u{feff}{token}\r\n"), format!(" {token}\u{a0}")]
    {
        assert_eq!(allocate(&padded).await, None);
    }
    for broken in [format!("{token}\n{token}"), "\r".into()] {
        let said = allocate(&broken).await.unwrap();
        assert!(said.contains("HARROWGATE_TOKEN: must hold") && !said.contains(&token), "{said}");
    }

    let cluster = serde_json::to_string(&*devnet.client.cluster).unwrap();
    devnet.stop().await;
    std::fs::write(home.join(".kestrel/cluster.json"), cluster).unwrap();
    let said = allocate(&token).await.unwrap();
    assert!(said.contains("Nothing was sent") && !said.contains("may or may not"), "{said}");
}

/// Runs `bank` with the variables naming a replica that gives these replies in turn.
async fn bank_against(replies: Vec<(&'static str, Value)>, line: &str) -> Ran {
    let replies = std::sync::Arc::new(std::sync::Mutex::new(replies.into_iter()));
    let replica = axum::Router::new().fallback(async move || {
        let (key, value) = replies.lock().unwrap().next().unwrap();
        axum::Json(serde_json::json!({ "jsonrpc": "2.0", "id": 1, key: value }))
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, replica).into_future());
    let mut command = tokio::process::Command::new(KESTREL);
    command.arg("bank").args(line.split(' '));
    let output = command.env("HARROWGATE_URL", url).env("HARROWGATE_TOKEN", "secret").output();
    let (output, text) = (output.await.unwrap(), |bytes| String::from_utf8(bytes).unwrap());
    Ran { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
}

#[tokio::test]
async fn a_repeat_that_is_refused_without_a_record_leaves_the_first_attempt_in_doubt() {
    for is_recorded in [false, true] {
        let data = serde_json::json!({ "reason": "unknown_bank", "recorded": is_recorded });
        let error = serde_json::json!({ "code": -32000, "message": "no", "data": data });
        let ran =
            bank_against(vec![("error", error)], "transfer 1 --to new --command-id once").await;
        assert_eq!(ran.stderr.contains("may or may not have applied"), !is_recorded);
        ran.failed_naming(&["unknown_bank"]);
    }
}

#[tokio::test]
async fn waiting_for_a_cancellation_fails_if_the_deposit_is_claimed() {
    let replies = ["closing", "claimed"].map(|it| ("result", serde_json::json!({ "state": it })));
    let line = format!("cancel-deposit {} --wait", B256::ZERO);
    bank_against(replies.into(), &line).await.failed_naming(&["was claimed"]);
}

#[tokio::test]
async fn a_variable_never_sends_a_change_to_another_chain_than_the_flag_names() {
    let replies = vec![("result", serde_json::json!({}))];
    let ran = bank_against(replies, "transfer 1 --to other --cluster rehearsal").await;
    assert!(ran.code != Some(0) && ran.stderr.contains("HARROWGATE_URL"), "{}", ran.stderr);
}
