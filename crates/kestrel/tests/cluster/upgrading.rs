//! The folder that an earlier release left behind opens whole, and its chain goes on.
//!
//! Never write a release's fixture again to make this pass. Raise the format's version, and migrate.

use std::{fs, path::Path};

use alloy_primitives::{Address, B256, U256};
use futures::{StreamExt, stream};
use kestrel::{client::Client, wallet::DEV_KEYS};
use kestrel_net::files;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::{
    auditing::chain_with_history,
    following::{FOLLOWERS, ONE_OF_EACH, pay_until_saved, said},
    harness::{Devnet, coins, outcome, pay},
};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

/// What the earlier release said to one call. The operator asks those for Harrowgate.
#[derive(Serialize, Deserialize)]
struct Answer {
    method: String,
    params: Value,
    result: Value,
}

/// Every Harrowgate replica, or every rpc node, must give the same result.
pub async fn ask(client: &Client, method: &str, params: &Value) -> Value {
    let cluster = &client.cluster;
    let is_ledgers = method.starts_with("harrowgate_");
    let token = is_ledgers.then_some(cluster.operator_token.as_str());
    let mut results = Vec::<Value>::new();
    for url in if is_ledgers { &cluster.ledger } else { &cluster.rpc } {
        let answer = client.json_rpc.call(std::slice::from_ref(url), token, method, params.clone());
        results.push(answer.await.unwrap_or_else(|error| panic!("{method} at {url}: {error:?}")));
    }
    // An empty block can lengthen the statement between two replicas' answers.
    if method == "harrowgate_getUpdates" {
        let updates = |result: &Value| result["updates"].as_array().unwrap().clone();
        let common = results.iter().map(|result| updates(result).len()).min().unwrap();
        results.iter_mut().for_each(|it| *it = json!({ "updates": updates(it)[..common] }));
    }
    results.dedup();
    assert_eq!(results.len(), 1, "{method}: {results:#?}");
    results.remove(0)
}

pub async fn assert_answers_as_before(net: &Devnet) {
    let answers: Vec<Answer> = files::read_json(&net.home().join("answers.json")).unwrap();
    assert!(answers.len() > 20);
    // The chain grows meanwhile, and each later audit has to replay it all, so this must be brief.
    let asks =
        answers.into_iter().map(async |it| (ask(&net.client, &it.method, &it.params).await, it));
    let mut asked = stream::iter(asks).buffered(16);
    while let Some((mut answer, Answer { method, params, mut result })) = asked.next().await {
        match method.as_str() {
            // Statements go on, with empty blocks and with a restore.
            "harrowgate_getUpdates" => {
                result = result["updates"].take();
                answer = answer["updates"].take();
                answer.as_array_mut().unwrap().truncate(result.as_array().unwrap().len());
            }
            "harrowgate_getCommit" => {
                let count = answer.as_object_mut().unwrap().remove("legCount").unwrap();
                result.as_object_mut().unwrap().remove("legCount");
                assert_eq!(count, format!("{:#x}", result["legs"].as_array().unwrap().len()));
            }
            // The upgrade replaces the gateway's code, and keeps its cash and its running hash.
            "eth_getProof" => {
                let kept =
                    |proof: &Value| json!([proof["balance"], proof["storageProof"][0]["value"]]);
                (result, answer) = (kept(&result), kept(&answer));
            }
            _ => {}
        }
        assert_eq!(answer, result, "{method} {params}");
    }
}

/// Records this release's answers to the `wanted` methods. `refused` is every denied transaction.
pub async fn save_answers(net: &Devnet, refused: &[B256], wanted: impl Fn(&str) -> bool) {
    let mut answers = Vec::new();
    for (method, params) in
        questions(&net.client, refused).await.into_iter().filter(|(m, _)| wanted(m))
    {
        let result = ask(&net.client, method, &params).await;
        answers.push(Answer { method: method.into(), params, result });
    }
    fs::write(net.home().join("answers.json"), json!(answers).to_string()).unwrap();
}

async fn tar(home: &Path, args: &[&str]) {
    let status = Command::new("tar").current_dir(home).args(args).status().await.unwrap();
    assert!(status.success());
}

/// Packs the chain's folder, its backup, and the JSON `files` beside them.
pub async fn write_fixture(net: &Devnet, name: &str, files: &[&str]) {
    let archive = format!("{FIXTURES}/{name}.tar.gz");
    let options =
        ["--sparse", "--exclude=*.log", "--exclude=cluster.json", "--owner=0", "--group=0"];
    let contents = ["-czf", &archive, ".kestrel", "backup"];
    tar(net.home(), &[&options[..], &contents, files].concat()).await;
}

/// Unpacks these `parts` of a fixture, or with none, all of it.
pub async fn unpack(name: &str, home: &Path, parts: &[&str]) {
    tar(home, &[&["-xzf", &format!("{FIXTURES}/{name}.tar.gz")], parts].concat()).await;
}

pub async fn start_on_fixture(name: &str) -> Devnet {
    Devnet::start_on(async |home: &Path| unpack(name, home, &[]).await, ONE_OF_EACH).await
}

/// Destroys every data folder, and starts again from the fixture's backup.
pub async fn restore_everything(net: &mut Devnet) {
    restore_folders(net).await;
    net.resume(&[]).await;
    reopen_fixture(net).await;
}

/// Only a devnet from before release 0.4.0 reopens without the newest version.
pub async fn reopen_fixture(net: &Devnet) {
    if files::read_genesis(&net.client.cluster.genesis).unwrap().single_officer {
        net.run(&["operator", "activate"]).await.succeeded();
    }
    net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
}

/// As [`restore_everything`], but it starts no node.
pub async fn restore_folders(net: &mut Devnet) {
    net.stop().await;
    net.client.cluster.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    for name in ["log-1", "ledger-1"] {
        let config = net.node(name).config.to_str().unwrap();
        net.run(&["restore", "backup", "--config", config]).await.succeeded();
    }
}

#[tokio::test]
async fn the_folders_and_backups_of_release_0_1_open_whole() {
    let mut net = start_on_fixture("0.1.0").await;
    assert_answers_as_before(&net).await;
    for name in ["log-1", "ledger-1"] {
        let manifest = net.node(name).data_dir.join("raft/manifest.json");
        let manifest: Value = files::read_json(&manifest).unwrap();
        assert_eq!(manifest["replication_format"], 3, "the earlier release must now refuse it");
    }
    for name in FOLLOWERS {
        assert_eq!(said(&net, name, "resuming from a checkpoint"), 1, "{name}");
        assert_eq!(said(&net, name, "discarding") + said(&net, name, "missing blocks"), 0);
    }
    let open = json!([{ "bank": "bank-01", "state": "live" }]);
    let open = ask(&net.client, "harrowgate_listAllocations", &open).await;
    let allocation = serde_json::from_value(open["allocations"][0]["id"].clone()).unwrap();
    let (hash, _) =
        net.client.withdraw(DEV_KEYS[0], allocation, "bank-02", coins(1)).await.unwrap();
    assert_eq!(outcome(&net.client, hash).await.status, "finalized");
    net.run(&["audit"]).await.succeeded();

    restore_everything(&mut net).await;
    assert_answers_as_before(&net).await;
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(9)).await;
}

#[tokio::test]
#[ignore = "writes this release's fixture; run it once, at the release"]
async fn write_the_fixture() {
    let (mut net, refused) = chain_with_history(ONE_OF_EACH).await;
    pay_until_saved(&net, &mut 0).await;
    save_answers(&net, &[refused], |_| true).await;
    net.run(&["backup", "backup"]).await.succeeded();
    net.stop().await;

    // These two come back empty, and so apply every entry of the others' Raft logs.
    for name in ["log-3", "ledger-3"] {
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }
    write_fixture(&net, env!("CARGO_PKG_VERSION"), &["answers.json"]).await;
}

/// Calls that between them read every table.
async fn questions(client: &Client, refused: &[B256]) -> Vec<(&'static str, Value)> {
    let mut questions = vec![
        ("harrowgate_listBanks", json!([])),
        ("harrowgate_getUpdates", json!([])),
        ("eth_getProof", json!([client.cluster.gateway, ["0x0"], "latest"])),
    ];
    for bank in &client.cluster.banks {
        questions.push(("harrowgate_getUpdates", json!([{ "bank": bank.name }])));
        questions.push(("harrowgate_listAllocations", json!([{ "bank": bank.name }])));
    }
    // Only version 1's manifests name a denied transaction, but both versions count them.
    questions.extend(refused.iter().map(|hash| ("kestrel_getTransactionStatus", json!([hash]))));
    let mut denials = 0;
    let head: U256 = client.rpc("eth_blockNumber", json!([])).await.unwrap();
    for number in (1..=head.to()).map(|number: u64| format!("{number:#x}")) {
        let commit = json!([{ "number": number }]);
        let committed = ask(client, "harrowgate_getCommit", &commit).await;
        for leg in committed["legs"].as_array().unwrap() {
            let is_claim = leg["kind"] == "deposit";
            let method =
                if is_claim { "harrowgate_getDeposit" } else { "harrowgate_getWithdrawal" };
            questions.push((method, json!([{ "id": leg["id"] }])));
        }
        denials += committed["submission"]["manifest"]["denials"].as_array().unwrap().len();
        questions.push(("harrowgate_getCommit", commit));
        questions.push(("eth_getBlockByHash", json!([committed["hash"], true])));
        questions.push(("eth_getBlockReceipts", json!([number])));
    }
    assert_eq!(denials, refused.len(), "every refusal must be asked about");
    questions
}
