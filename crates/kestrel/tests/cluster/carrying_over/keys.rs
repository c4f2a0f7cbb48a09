//! No key that the lost history had replaced works once Harrowgate has reopened.

use kestrel::client::Client;
use serde_json::{Value, json};

use super::*;
use crate::{
    harness::{Devnet, pay},
    restoring::{self, ask, until_review_has_begun},
};

/// The ledger's and the provers', as they will be from the next block.
async fn service_keys(client: &Client) -> [Value; 2] {
    let token = &client.cluster.operator_token;
    let params = ask(client, token, "harrowgate_getParams", json!({})).await.unwrap();
    let newest = |key| params["pending"].get(key).unwrap_or(&params[key]).clone();
    ["ledgerKey", "proverKey"].map(newest)
}

async fn as_participant(hosts: &Hosts, config: &str, words: &[&str]) -> String {
    let line = [&["participant"], words, &["--config", config]].concat();
    kestrel(hosts.home(), &line).await.succeeded()
}

/// Makes another key for alder, which its verifier loads. Returns the verifier's config, and that key.
async fn new_key(hosts: &Hosts, cluster: &Cluster, nodes: &mut Vec<Child>) -> (String, String) {
    let config = cluster.of_role(Role::Verifier).next().unwrap().config.display().to_string();
    let key = as_participant(hosts, &config, &["new-key"]).await;
    Hosts::kill(nodes).await;
    *nodes = hosts.spawn(cluster, "all");
    until_all_are_ready(cluster).await;
    (config, key.trim().to_owned())
}

async fn until_all_are_ready(cluster: &Cluster) {
    let client = client_of(cluster.clone());
    for node in &cluster.nodes {
        crate::harness::until_ready(&client, node).await;
    }
}

async fn until_verifier_answers(client: &Client) {
    let verifier = client.cluster.of_role(Role::Verifier).next().unwrap();
    let keys = async || client.node_status(verifier).await?.details.remove("keys");
    eventually("the verifier's keys", keys).await;
}

/// Nothing in the archive shows these replacements.
#[tokio::test]
async fn no_key_works_that_was_replaced_while_the_archive_was_away() {
    let (hosts, cluster, mut nodes) = start().await;
    let client = client_of(cluster.clone());
    let (config, key) = new_key(&hosts, &cluster, &mut nodes).await;
    let leaked = service_keys(&client).await;
    run(&hosts, "backup monday").await.succeeded();
    let put_back = take_archive_away(&hosts).await;
    for _ in ["the change", "its repeat"] {
        let use_key = ["participant", "use-key", &key, "--config", &config];
        kestrel(hosts.home(), &use_key).await.failed_naming(&["has applied", "not_archived"]);
    }
    let token = with_hash("rotate-token builder", 1);
    for line in ["operator rotate-key ledger", "operator rotate-key prover", &token] {
        run(&hosts, line).await.failed_naming(&["not_archived"]);
    }
    Hosts::kill(&mut nodes).await;
    put_back();

    let _nodes = restore_backup(&hosts, &cluster, 1).await;
    until_review_has_begun(&cluster).await;
    until_verifier_answers(&client).await;
    let as_builder = async || {
        let answer = ask(&client, &cluster.builder_token, "harrowgate_getBacking", json!({})).await;
        answer.unwrap_err()["reason"].take()
    };
    assert_eq!(as_builder().await, "closed_for_review");
    // Only genesis says that a chain is a devnet, whatever the operator's folder holds.
    fs::write(cluster.folder().join("devnet.json"), "").unwrap();
    run(&hosts, "operator reopen --confirm-end").await.failed_naming(&["alder", "use-key", &key]);
    as_participant(&hosts, &config, &["use-key", &key]).await;
    run(&hosts, "operator reopen --confirm-end").await.succeeded();
    assert_eq!(as_builder().await, "unauthenticated");
    let present = service_keys(&client).await;
    assert!(present[0] != leaked[0] && present[1] != leaked[1], "{present:?}");
    pay(&client, DEV_KEYS[0], Address::repeat_byte(9)).await;
}

#[tokio::test]
async fn the_removal_of_a_participant_is_answered_only_once_the_archive_has_it() {
    let (hosts, _, _nodes) = start().await;
    let key = B256::from(SecretKey::from(B256::repeat_byte(7)).public());
    let asked = run(&hosts, &format!("operator set-confirmer birch {key} --unchecked")).await;
    hosts.approve(&asked, &["--unchecked"]).await.succeeded();
    let _put_back = take_archive_away(&hosts).await;
    let asked = run(&hosts, "operator remove-confirmer birch").await;
    hosts.approve(&asked, &[]).await.failed_naming(&["not_archived"]);
}

#[tokio::test]
async fn an_account_for_fees_that_only_followers_know_to_be_replaced_must_be_set_again() {
    let (hosts, cluster, mut nodes) = start().await;
    let client = client_of(cluster.clone());
    run(&hosts, "backup monday").await.succeeded();
    let put_back = take_archive_away(&hosts).await;
    let fees = format!("operator rotate-key fees --address {}", wallet(2));
    hosts.approve(&run(&hosts, &fees).await, &[]).await.failed_naming(&["not_archived"]);
    pay(&client, DEV_KEYS[0], Address::repeat_byte(9)).await;
    Hosts::kill(&mut nodes).await;
    put_back();

    let _nodes = restore_backup(&hosts, &cluster, 1).await;
    until_review_has_begun(&cluster).await;
    until_verifier_answers(&client).await;
    let reopen = "operator reopen --accept-lost-refusals";
    run(&hosts, reopen).await.failed_naming(&[&wallet(2), "rotate-key fees"]);
    run_as_both(&hosts, &fees).await;
    run(&hosts, reopen).await.succeeded();
}

#[tokio::test]
async fn reopen_refuses_while_no_verifier_of_a_participant_shows_its_key() {
    let (hosts, cluster, mut nodes) = start().await;
    run(&hosts, "backup monday").await.succeeded();
    Hosts::kill(&mut nodes).await;
    let mut others = cluster.clone();
    others.nodes.retain(|node| node.role != Role::Verifier);
    let _nodes = restore_backup(&hosts, &others, 1).await;
    until_review_has_begun(&cluster).await;
    let reopen = "operator reopen --confirm-end";
    run(&hosts, reopen).await.failed_naming(&["alder", "no verifier"]);
    // Harrowgate takes no caller's word that this is a devnet.
    let (ledger, limit) =
        (cluster.operator_net().unwrap().group(Role::Ledger), Duration::from_secs(30));
    let review = ledger.call(&GetReview, limit).await.unwrap().unwrap().0;
    let end = EndReview {
        review,
        is_devnet: true,
        newest_keys: Vec::new(),
        granted: None,
        accepted: None,
    };
    let refusal = ledger.call(&end, limit).await.unwrap_err();
    assert!(refusal.to_string().contains("no verifier"), "{refusal}");
    others.nodes = cluster.of_role(Role::Verifier).cloned().collect();
    let _verifiers = hosts.spawn(&others, "all");
    run(&hosts, reopen).await.succeeded();
}

/// A ledger that is forced to go on without a block gives every verifier an alarm.
#[tokio::test]
async fn a_verifier_that_has_an_alarm_still_shows_its_key_to_a_review() {
    let (hosts, cluster, mut nodes) = start().await;
    let client = client_of(cluster.clone());
    run(&hosts, "backup monday").await.succeeded();
    Hosts::kill(&mut nodes).await;
    let (mut own, mut others) = (cluster.clone(), cluster.clone());
    (own.nodes, others.nodes) =
        cluster.nodes.iter().cloned().partition(|node| node.role == Role::Verifier);
    let _nodes = restore_backup(&hosts, &others, 1).await;
    until_review_has_begun(&cluster).await;

    // An alarm from before the restore would end with that generation.
    let (verifier, mut running) = (&own.nodes[0], hosts.spawn(&own, "all"));
    let generation = async || client.node_status(verifier).await?.details.remove("generation");
    eventually("the new generation", async || generation().await.filter(|it| *it == 1)).await;
    Hosts::kill(&mut running).await;
    let alarm =
        json!({ "version": 1, "name": "ledger_contradicted", "detail": "A block is lost." });
    fs::write(verifier.data_dir.join("alarm.json"), alarm.to_string()).unwrap();
    let _running = hosts.spawn(&own, "all");
    eventually("the alarm", async || client.node_status(verifier).await?.alarm).await;
    run(&hosts, "operator reopen --accept-lost-refusals").await.succeeded();
}

/// No verifier shows a newer key here, so only the archive can.
async fn replaced_keys_must_be_set_again(damages_a_piece: bool) {
    let (hosts, cluster, mut nodes) = start().await;
    let (config, key) = new_key(&hosts, &cluster, &mut nodes).await;
    run(&hosts, "backup monday").await.succeeded();
    let damaged = until_archived(&hosts).await - 1;
    as_participant(&hosts, &config, &["use-key", &key]).await;
    let fees = format!("operator rotate-key fees --address {}", wallet(2));
    run_as_both(&hosts, &fees).await;
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    if damages_a_piece {
        let piece = &pieces(&hosts)[damaged];
        fs::write(piece, vec![0; fs::read(piece).unwrap().len()]).unwrap();
    }
    fs::remove_file(std::path::Path::new(&config).with_file_name("participant.keys")).unwrap();

    let _nodes = restore(&hosts, &cluster, 1).await;
    let reopen = if damages_a_piece {
        "operator reopen --confirm-end --without-archive"
    } else {
        "operator reopen --confirm-end"
    };
    run(&hosts, reopen).await.failed_naming(&["alder", "set-confirmer"]);
    let asked = run(&hosts, &format!("operator set-confirmer alder {key} --unchecked")).await;
    run(&hosts, reopen).await.failed_naming(&["alder", "set-confirmer"]);
    hosts.approve(&asked, &["--unchecked"]).await.succeeded();
    run(&hosts, reopen).await.failed_naming(&["fees", "rotate-key fees"]);
    run_as_both(&hosts, &fees).await;
    run(&hosts, reopen).await.succeeded();
}

#[tokio::test]
async fn reopen_waits_until_both_officers_have_set_each_replaced_key_again() {
    replaced_keys_must_be_set_again(false).await;
}

#[tokio::test]
async fn keys_that_were_replaced_past_a_lost_piece_must_be_set_again_too() {
    replaced_keys_must_be_set_again(true).await;
}

#[tokio::test]
async fn a_bank_that_had_retired_stays_frozen() {
    let (hosts, cluster, mut nodes) = start().await;
    run_as_both(&hosts, &with_hash("add-bank oak", 1)).await;
    run(&hosts, "backup monday").await.succeeded();
    run(&hosts, "operator retire-bank oak").await.succeeded();
    until_archived(&hosts).await;
    Hosts::kill(&mut nodes).await;
    let _nodes = restore(&hosts, &cluster, 1).await;
    let acts = run(&hosts, "operator acts").await.succeeded();
    let is_freeze = |it: &str| ["carryOver", "frozen", "oak"].iter().all(|word| it.contains(word));
    assert!(acts.lines().any(is_freeze), "{acts}");
}

#[tokio::test]
async fn a_retired_bank_rejoins_to_read_and_a_rotation_that_waits_can_be_repeated() {
    let (hosts, cluster, mut nodes) = start().await;
    run_as_both(&hosts, "operator add-bank oak --new-token-file oak").await;
    run(&hosts, "operator retire-bank oak").await.succeeded();
    run_as_both(&hosts, "operator rotate-token bank-01 --new-token-file old").await;
    run(&hosts, "backup monday").await.succeeded();
    Hosts::kill(&mut nodes).await;
    let _nodes = restore_backup(&hosts, &cluster, 1).await;
    until_review_has_begun(&cluster).await;

    let rotate =
        "bank --as bank-01 --token-file old --command-id one rotate-token --new-token-file new";
    let (first, repeat) = (run(&hosts, rotate).await, run(&hosts, rotate).await);
    assert_eq!(repeat.succeeded(), first.stdout);
    run(&hosts, "bank --token-file new balance").await.failed_naming(&["unauthenticated"]);
    run(&hosts, "bank --token-file new rotate-token --new-token-file newer")
        .await
        .failed_naming(&["unauthenticated"]);

    run(&hosts, "operator reopen --confirm-end").await.succeeded();
    run(&hosts, "bank --token-file oak statement").await.failed_naming(&["bank_in_review"]);
    let asked = run(&hosts, "bank --token-file oak rejoin").await;
    hosts.approve(&asked, &[]).await.succeeded();
    run(&hosts, "bank --token-file oak statement").await.succeeded();
    let transfer = run(&hosts, "bank --token-file oak transfer 1 --to bank-02").await;
    transfer.failed_naming(&["bank_retired"]);
}

#[tokio::test]
async fn a_devnet_keeps_a_bar_and_revives_no_key_that_its_archive_shows_as_replaced() {
    let mut net = Devnet::start(&[]).await;
    let allocation = net.client.live_allocation(0, 1, coins(5)).await.unwrap();
    let leaked = service_keys(&net.client).await;
    net.run(&["backup", "monday"]).await.succeeded();
    crate::forging::hold_falsely(&net, "builder-2", allocation).await;
    let is_barred = async |net: &Devnet| crate::forging::bars(net).await.contains("builder-2");
    eventually("a bar", async || is_barred(&net).await.then_some(())).await;
    // Its answer waits until the archive has the bar too.
    net.run(&["operator", "rotate-key", "ledger"]).await.succeeded();
    restoring::restore(&mut net).await;
    restoring::reopen(&net).await;
    assert!(is_barred(&net).await);
    net.stop().await;
    net.resume(&[]).await;
    let present = service_keys(&net.client).await;
    assert!(present[0] != leaked[0] && present[1] == leaked[1], "{present:?}");
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(9)).await;
}
