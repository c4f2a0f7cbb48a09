//! `kestrel init` holds no secret of a bank, the approver or a participant.

use std::{collections::BTreeSet, fs, path::Path};

use alloy_primitives::{Address, B256};
use kestrel::wallet::DEV_KEYS;
use kestrel_ledger::rules::token_hash;
use kestrel_node::config::Keys;
use kestrel_protocol::Role;
use tempfile::TempDir;

use crate::{
    archiving::files_under,
    banking::field,
    harness::{Ran, client_of, kestrel, pay},
    hosts::{Hosts, REPLICAS, WORKERS, own_keys, own_tokens},
};

const FUNDED: &str =
    "chain.private = false\nchain.accounts.0x00000000000000000000000000000000000000aa = '5'\n";
const REMOTE: &str = "address = '192.0.2.1'";

/// No node runs on what this writes, so its address is never dialled.
async fn init(home: &Path, secrets: &str, address: &str) -> Ran {
    let archive = "[archive]\nurl = 'file:///mnt/archive'";
    let host = format!("[[host]]\nname = 'all'\n{address}\n{REPLICAS}\n{WORKERS}");
    fs::write(home.join("hosts.toml"), format!("{FUNDED}{secrets}\n{archive}\n{host}")).unwrap();
    kestrel(home, &["init", "hosts.toml"]).await
}

#[tokio::test]
async fn beyond_loopback_init_makes_no_token_of_a_bank_or_of_the_approver() {
    let (home, keys) = (TempDir::new().unwrap(), own_keys("alder").await);
    init(home.path(), &keys, REMOTE).await.failed_naming(&["bank's cash", "[token_hashes]"]);
    init(home.path(), &keys, "").await.succeeded();
    init(home.path(), &keys, REMOTE).await.failed_naming(&["bank's cash"]);
    init(home.path(), &(own_tokens() + &keys), "").await.failed_naming(&["cannot change"]);

    let home = TempDir::new().unwrap();
    init(home.path(), &(own_tokens() + &keys), REMOTE).await.succeeded();
    let folder = home.path().join("deployment");
    let known = Keys::read(&folder.join("nodes/ledger-1/keys.json")).unwrap().secrets.token_hashes;
    let texts = Vec::from_iter(files_under(&folder).iter().flat_map(fs::read_to_string));
    let words = texts.iter().flat_map(|text| text.split(|c: char| !c.is_ascii_alphanumeric()));
    let held = BTreeSet::from_iter(words.filter(|it| it.len() >= 32).map(token_hash));
    let (own, others): (Vec<_>, Vec<_>) =
        known.iter().flatten().partition(|it| held.contains(it.1));
    assert_eq!(Vec::from_iter(own.iter().map(|it| it.0)), ["builder", "operator"]);
    assert_eq!(others.len(), 41);
    init(home.path(), &keys, REMOTE).await.succeeded();
}

#[tokio::test]
async fn a_list_of_hashes_that_is_incomplete_or_could_hold_a_secret_is_refused() {
    let (tokens, keys) = (own_tokens(), own_keys("alder").await);
    let hash = token_hash("bank-07").to_string();
    let with = |other: String| tokens.replace(&hash, &other) + &keys;
    for (secrets, why) in [
        (with(hash[2..].into()), "the token itself"),
        (with(hash[..60].into()), "64 hex digits"),
        (with(token_hash("approver").to_string()), "approver has the same hash"),
        (with(token_hash("").to_string()), "bank-07: is not the hash of any token"),
        (with(B256::ZERO.to_string()), "bank-07: is not the hash of any token"),
        (tokens.replace("bank-07", "Bank-07") + &keys, "Bank-07: is neither"),
        (tokens.replace(".approver", ".operator") + &keys, "operator: is neither"),
        (tokens.replace("token_hashes.bank-1", "# ") + &keys, "bank-10 and 9 more have no hash"),
        (tokens.clone(), "could confirm blocks for alder"),
    ] {
        let home = TempDir::new().unwrap();
        init(home.path(), &secrets, "").await.failed_naming(&["token_hashes", why]);
        assert!(!home.path().join("deployment/genesis.json").exists());
    }
}

#[tokio::test]
async fn a_chain_whose_parties_made_their_own_secrets_needs_none_replaced() {
    let hosts = Hosts::new().await;
    let local = async |line: &str| {
        kestrel(hosts.home(), &Vec::from_iter(line.split(' '))).await.succeeded()
    };
    let mut tables = own_tokens().replace("token_hashes.", "");
    for party in ["bank-01", "approver"] {
        let hash = local(&format!("make-token {party}")).await;
        assert_eq!(local(&format!("make-token {party}")).await, hash, "it replaced a token");
        tables = tables.replace(&token_hash(party).to_string(), hash.trim());
    }
    tables += &local("participant make-keys alder").await;
    let all = format!("{REPLICAS}\n{WORKERS}\n[token_hashes]\n{tables}");
    let cluster = hosts.init(&[("all", &all)]).await;
    let verifier = cluster.of_role(Role::Verifier).next().unwrap();
    for file in ["participant.keys", "participant.tls.keys"] {
        fs::copy(hosts.home().join(file), verifier.config.with_file_name(file)).unwrap();
    }
    let _nodes = hosts.start(&cluster, "all").await;
    pay(&client_of(cluster), DEV_KEYS[0], Address::repeat_byte(1)).await;

    let run = async |line: &str| hosts.run(&Vec::from_iter(line.split(' '))).await;
    run("bank --as bank-01 balance").await.failed_naming(&["--token-file"]);
    run("bank --token-file bank-01 transfer 1 --to bank-02").await.succeeded();
    let asked = run("operator pay-in bank-01 1").await.succeeded();
    let id = field(&asked, "id");
    run(&format!("operator approve {id} --token-file approver")).await.succeeded();
    let status = hosts.status_saying(None, "Running").await;
    assert!(!status.contains("`init`"), "{status}");
}
