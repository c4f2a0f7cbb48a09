//! A copy of a ledger's first `keys.json` gives no key that is rotated after the authority is replaced.

use std::fs;

use alloy_primitives::{Address, B256};
use kestrel::wallet::DEV_KEYS;
use kestrel_node::config::Keys;
use kestrel_protocol::{Role, SecretKey};

use crate::{
    banking::field,
    harness::{client_of, eventually, kestrel, pay},
    hosts::{Hosts, REPLICAS, WORKERS},
};

/// Rotates both keys, and says of each whether the `stolen` secrets and a backup give it.
async fn can_follow(hosts: &Hosts, stolen: &[SecretKey; 2], backup: &str) -> [bool; 2] {
    let [ledger, prover] = stolen;
    let rotate = async |key| {
        let said = hosts.run(&["operator", "rotate-key", key]).await.succeeded();
        field(&said, "publicKey").parse::<B256>().unwrap()
    };
    let new = [rotate("ledger").await, rotate("prover").await];
    let back_up = async || hosts.run(&["backup", backup]).await.code.filter(|it| *it == 0);
    eventually("a backup", back_up).await;
    let files = fs::read_dir(hosts.root(backup)).unwrap().map(Result::unwrap);
    let mut files = files.filter(|file| file.file_name().to_str().unwrap().starts_with("ledger"));
    let bytes = fs::read(files.next().unwrap().path()).unwrap();
    let salts = || bytes.windows(32).map(B256::from_slice);
    let public = |secret: &SecretKey, salt| B256::from(secret.derive(Some(salt)).public());
    [
        salts().any(|salt| public(ledger, salt) == new[0]),
        salts().any(|salt| public(prover, ledger.mix("kestrel/prover-salt/4", salt)) == new[1]),
    ]
}

#[tokio::test]
async fn the_first_secrets_and_a_backup_give_no_key_from_after_a_new_authority() {
    let hosts = Hosts::new().await;
    let cluster = hosts.init(&[("all", &format!("{REPLICAS}\n{WORKERS}"))]).await;
    let mut nodes = hosts.start(&cluster, "all").await;
    let (client, payee) = (client_of(cluster.clone()), Address::repeat_byte(1));
    let file = |role| cluster.of_role(role).next().unwrap().config.with_file_name("keys.json");
    let secrets = |role| Keys::read(&file(role)).unwrap().secrets;
    let stolen =
        [secrets(Role::Ledger).ledger_key.unwrap(), secrets(Role::Prover).prover_key.unwrap()];
    assert_eq!(can_follow(&hosts, &stolen, "before").await, [true; 2]);

    kestrel(hosts.home(), &["certificates", "add-authority"]).await.succeeded();
    for step in ["use-authority", "retire-authority"] {
        kestrel(hosts.home(), &["certificates", step, "--timeout", "60s"]).await.succeeded();
    }
    eventually("every node uses its new files", async || {
        let listed = kestrel(hosts.home(), &["certificates", "list", "--json"]).await.succeeded();
        (!listed.contains("false")).then_some(())
    })
    .await;
    assert_eq!(can_follow(&hosts, &stolen, "after").await, [false; 2]);
    pay(&client, DEV_KEYS[0], payee).await;

    // A restore without the new secret costs only another rotation.
    Hosts::kill(&mut nodes).await;
    let mut keys = Keys::read(&file(Role::Ledger)).unwrap();
    keys.secrets.later_secrets = Default::default();
    fs::write(file(Role::Ledger), serde_json::to_vec(&keys).unwrap()).unwrap();
    for node in cluster.of_role(Role::Log).chain(cluster.of_role(Role::Ledger)) {
        fs::remove_dir_all(&node.data_dir).unwrap();
        let restore = ["restore", "after", "--config", node.config.to_str().unwrap()];
        kestrel(hosts.home(), &restore).await.succeeded();
    }
    let _nodes = hosts.spawn(&cluster, "all");
    hosts.run(&["bootstrap"]).await.succeeded();
    let says_so = async || hosts.run(&["status"]).await.stdout.contains("rotate-key").then_some(());
    eventually("status names the remedy", says_so).await;
    let reopen = ["operator", "reopen", "--confirm-end", "--without-archive"];
    hosts.run(&reopen).await.failed_naming(&["rotate-key"]);
    for key in ["ledger", "prover"] {
        let rotate = async || hosts.run(&["operator", "rotate-key", key]).await;
        eventually("a rotation", async || rotate().await.code.filter(|it| *it == 0)).await;
    }
    hosts.run(&reopen).await.succeeded();
    for node in &cluster.nodes {
        crate::harness::until_ready(&client, node).await;
    }
    pay(&client, DEV_KEYS[1], payee).await;
}
