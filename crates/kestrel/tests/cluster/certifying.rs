//! `kestrel certificates`, and a participant that makes its own keys.

mod stolen_keys;

use std::fs;

use kestrel::client::Client;
use kestrel_net::{Net, Topology};
use kestrel_node::{cluster::Cluster, config::Keys};
use kestrel_protocol::ledger::GetHead;
use serde_json::Value;

use crate::{
    harness::{Ran, client_of, eventually, kestrel},
    hosts::{Hosts, REPLICAS, WORKERS},
    load::Load,
};

const NAMES: [&str; 2] = ["replicas", "workers"];

async fn certificates(hosts: &Hosts, args: &[&str]) -> Ran {
    kestrel(hosts.home(), &[&["certificates"], args].concat()).await
}

async fn copy_out_and_wait(hosts: &Hosts, cluster: &Cluster) {
    NAMES.iter().for_each(|host| drop(hosts.copy_out(cluster, host)));
    eventually("every node uses its new files", async || {
        let listed = certificates(hosts, &["list", "--json"]).await.succeeded();
        let nodes: Vec<Value> = serde_json::from_str(&listed).unwrap();
        assert_eq!(nodes.len(), cluster.nodes.len());
        nodes.iter().all(|node| node["current"] == true).then_some(())
    })
    .await
}

fn client(hosts: &Hosts) -> Client {
    client_of(Cluster::read(&hosts.home().join("deployment")).unwrap())
}

async fn is_answered(net: &Net) -> bool {
    net.peer("ledger-1").call(&GetHead, std::time::Duration::from_secs(20)).await.is_ok()
}

async fn until_well(hosts: &Hosts) {
    let status = async || Some(hosts.run(&["status"]).await).filter(|it| it.code == Some(0));
    let shown = eventually("a good status", status).await.stdout;
    assert!(!shown.contains("certificate") && !shown.contains("signature"), "{shown}");
}

#[tokio::test]
async fn the_authority_is_replaced_under_load_beside_a_participant_that_keeps_its_own_keys() {
    let hosts = Hosts::new().await;
    let make = ["participant", "make-keys", "alder", "--dir", "workers/nodes/verifier-1"];
    let public_halves = kestrel(hosts.home(), &make).await.succeeded();
    let workers = format!("{WORKERS}\nrpc_tls = true\n{public_halves}");
    // Half of all seeds are points on the curve, as this is.
    let seed = kestrel_protocol::SecretKey::from(alloy_primitives::B256::ZERO).public();
    let key = public_halves.lines().find(|line| line.starts_with("key")).unwrap();
    let slip = workers.replace(key, &format!("key = {}", serde_json::json!(seed)));
    let refused = hosts.try_init(&[("replicas", REPLICAS), ("workers", &slip)], &[]).await;
    refused.failed_naming(&["check", "make-keys"]);
    let description = [("replicas", REPLICAS), ("workers", &workers)];
    let cluster = hosts.init(&description).await;
    let _running = NAMES.map(|host| hosts.spawn(&hosts.copy_out(&cluster, host), host));
    hosts.run(&["bootstrap"]).await.succeeded();

    let verifier = Keys::read(&hosts.home().join("deployment/nodes/verifier-1/keys.json")).unwrap();
    assert!(
        verifier.identity.key.is_empty() && verifier.secrets.participant.unwrap().key.is_none()
    );
    let mut stolen = Keys::read(&cluster.operator_keys).unwrap().identity;

    certificates(&hosts, &["use-authority"]).await.failed_naming(&["add-authority"]);
    certificates(&hosts, &["add-authority"]).await.succeeded();
    let both = client(&hosts).cluster.authority.clone();
    certificates(&hosts, &["add-authority"]).await.succeeded();
    assert_eq!(hosts.init(&description).await.authority, both);
    let load = Load::start(&client(&hosts)).await;
    stolen.authority = both;
    let thief = Net::client(&stolen, Topology::read(&cluster.topology).unwrap()).unwrap();

    certificates(&hosts, &["retire-authority"]).await.failed_naming(&["use-authority"]);
    let (secrets, mut old_copy) = (hosts.home().join("deployment/secrets.json"), Vec::new());
    for step in ["use-authority", "retire-authority"] {
        old_copy = fs::read(&secrets).unwrap();
        let early = certificates(&hosts, &[step, "--timeout", "0s"]).await;
        early.failed_naming(&["ledger-1", "verifier-1", "Copy the files out"]);
        copy_out_and_wait(&hosts, &cluster).await;
        eventually("an answer", async || is_answered(&thief).await.then_some(())).await;
        load.progress().await;
        certificates(&hosts, &[step, "--timeout", "60s"]).await.succeeded();
    }
    copy_out_and_wait(&hosts, &cluster).await;
    eventually("a closed connection", async || (!is_answered(&thief).await).then_some(())).await;
    assert!(!is_answered(&thief).await);
    assert_ne!(Keys::read(&cluster.operator_keys).unwrap().identity.key, stolen.key);

    let after = client(&hosts);
    assert!(!after.cluster.authority.contains(&cluster.authority));
    load.progress().await;
    load.verify(&after).await;
    until_well(&hosts).await;
    let audit = async || Some(hosts.run(&["audit"]).await).filter(|it| it.code != Some(2));
    eventually("an audit", audit).await.succeeded();

    fs::write(secrets, old_copy).unwrap();
    certificates(&hosts, &["renew"]).await.failed_naming(&["authority", "old copy"]);
}

#[tokio::test]
async fn certificates_are_warned_of_expire_and_are_renewed_with_no_restart() {
    let hosts = Hosts::new().await;
    let workers = format!("{WORKERS}\nrpc_tls = true");
    let cluster = hosts.init(&[("replicas", REPLICAS), ("workers", &workers)]).await;
    let _running = NAMES.map(|host| hosts.spawn(&hosts.copy_out(&cluster, host), host));
    hosts.run(&["bootstrap"]).await.succeeded();
    until_well(&hosts).await;
    let key = || Keys::read(&cluster.operator_keys).unwrap().identity.key;
    let first_key = key();

    certificates(&hosts, &["renew", "--valid-for", "0s"]).await.failed_naming(&["--valid-for"]);
    certificates(&hosts, &["renew", "--valid-for", "1s"]).await.succeeded();
    let is_refused = async || (!is_answered(&cluster.operator_net().unwrap()).await).then_some(());
    eventually("the operator's certificate expires", is_refused).await;

    let said = certificates(&hosts, &["renew", "--valid-for", "2d"]).await.succeeded();
    let ends = said.split([' ', '.']).find_map(|word| humantime::parse_rfc3339(word).ok());
    let left = ends.expect(&said).duration_since(std::time::SystemTime::now()).unwrap();
    assert_eq!(left.as_secs().div_ceil(3600), 48);
    copy_out_and_wait(&hosts, &cluster).await;
    hosts.status_saying(Some(1), "certificates renew").await;

    // Files that are cut short, or are another node's, leave the last good ones in use.
    let nodes = hosts.root("replicas").join("nodes");
    fs::copy(nodes.join("log-1/keys.json"), nodes.join("ledger-1/keys.json")).unwrap();
    fs::write(nodes.join("log-1/keys.json"), "{").unwrap();
    fs::write(hosts.root("workers").join("nodes/rpc-1/public.pem"), "").unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let fresh = cluster.operator_net().unwrap();
    eventually("an answer", async || is_answered(&fresh).await.then_some(())).await;
    let load = Load::start(&client(&hosts)).await;

    certificates(&hosts, &["renew"]).await.succeeded();
    copy_out_and_wait(&hosts, &cluster).await;
    assert_eq!(key(), first_key);
    load.verify(&client(&hosts)).await;
    until_well(&hosts).await;
}
