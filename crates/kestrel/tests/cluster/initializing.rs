//! Running `kestrel init` again destroys no key and drops no voter.

mod advising;
mod own_secrets;
mod refusing;

use std::{fs, time::Duration};

use alloy_primitives::{Address, B256};
use kestrel::wallet::DEV_KEYS;
use kestrel_net::{Net, Topology, files};
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{Role, SecretKey, ledger::GetHead};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    bootstrapping::stalled_saying,
    harness::{client_of, eventually, kestrel, pay, until_ready},
    hosts::{Hosts, REPLICAS, WORKERS, init},
    load::Load,
};

const PAYEE: Address = Address::repeat_byte(0xaa);

#[tokio::test]
async fn a_participants_own_key_outlives_its_files_being_copied_out_again() {
    let hosts = Hosts::new().await;
    let core = format!("{REPLICAS}\nbuilders = 1\nprovers = 1\nrpcs = 1");
    let layout = [("core", core.as_str()), ("alder", "verifiers = ['alder']")];
    let (home, cluster) = (hosts.home(), hosts.init(&layout).await);
    let copied = hosts.copy_out(&cluster, "alder");
    let verifier = copied.of_role(Role::Verifier).next().unwrap();
    let keys_file = verifier.config.with_file_name("keys.json");
    let (mut keys, seed): (Value, _) =
        (files::read_json(&keys_file).unwrap(), B256::repeat_byte(7));
    keys["secrets"]["participant"]["key"] = json!(seed);
    fs::write(&keys_file, keys.to_string()).unwrap();

    let mut alder = hosts.spawn(&copied, "alder");
    let _core = hosts.start(&cluster, "core").await;
    stalled_saying(home, "deployment", "Harrowgate knows alder by the key").await;
    let public = B256::from(SecretKey::from(seed).public()).to_string();
    let asked = hosts.run(&["operator", "set-confirmer", "alder", &public]).await;
    hosts.approve(&asked, &["--unchecked"]).await.succeeded();
    let client = client_of(cluster.clone());
    let load = Load::start(&client).await;
    pay(&client, DEV_KEYS[0], PAYEE).await;

    hosts.init(&layout).await;
    Hosts::kill(&mut alder).await;
    fs::remove_dir_all(verifier.config.with_file_name("data")).unwrap();
    let _alder = hosts.spawn(&hosts.copy_out(&cluster, "alder"), "alder");
    until_ready(&client, verifier).await;
    pay(&client, DEV_KEYS[0], PAYEE).await;
    load.verify(&client).await;
}

#[tokio::test]
async fn a_voter_leaves_the_topology_only_after_it_is_replaced_or_given_up() {
    let hosts = Hosts::new().await;
    let mut layout = vec![("a", REPLICAS), ("b", REPLICAS), ("c", REPLICAS), ("workers", WORKERS)];
    let (home, cluster) = (hosts.home(), hosts.init(&layout).await);
    let mut running: Vec<_> = layout.iter().map(|(host, _)| hosts.spawn(&cluster, host)).collect();
    kestrel(home, &["bootstrap", "--cluster", "deployment"]).await.succeeded();
    let client = client_of(cluster.clone());
    let load = Load::start(&client).await;
    let addresses = || {
        let nodes = Topology::read(&cluster.topology).unwrap().nodes;
        nodes.into_iter().map(|node| (node.name, node.address)).collect::<Vec<_>>()
    };
    let before = addresses();

    layout[0].0 = "alpha";
    layout[1].0 = "beta";
    let named = ["voting replicas", "ledger-1 on a", "log-2 on b", "renamed_from"];
    hosts.try_init(&layout, &[]).await.failed_naming(&named);
    hosts
        .try_init(&layout, &["--lost", "log-1,log-2,ledger-1,ledger-2"])
        .await
        .failed_naming(&named);
    assert_eq!(addresses(), before);
    let renamed = ["a", "b"].map(|old| format!("{REPLICAS}\nrenamed_from = '{old}'"));
    (layout[0].1, layout[1].1) = (&renamed[0], &renamed[1]);
    hosts.init(&layout).await;
    assert_eq!(addresses(), before);

    layout.push(("d", REPLICAS));
    running.push(hosts.spawn(&hosts.init(&layout).await, "d"));
    for [old, new] in [["log-3", "log-4"], ["ledger-3", "ledger-4"]] {
        kestrel(home, &["replica", "replace", old, new, "--cluster", "deployment"])
            .await
            .succeeded();
    }
    layout.remove(2);
    Hosts::kill(&mut running[2]).await;
    hosts.init(&layout).await;
    load.verify(&client).await;

    for host in &mut running {
        Hosts::kill(host).await;
    }
    layout.pop();
    hosts.try_init(&layout, &[]).await.failed_naming(&["log-4", "does not answer", "--lost"]);
    hosts.try_init(&layout, &["--lost", "log-4,ledger-4"]).await.succeeded();
}

#[tokio::test]
async fn voters_stay_although_the_chain_was_bootstrapped_from_a_copy_of_the_folder() {
    let hosts = Hosts::new().await;
    let mut layout = vec![("a", REPLICAS), ("b", REPLICAS), ("c", REPLICAS), ("workers", WORKERS)];
    let cluster = hosts.init(&layout).await;
    // Replicas that all answer that they are empty come and go freely.
    let mut empty = Vec::from_iter(layout[..3].iter().flat_map(|it| hosts.spawn(&cluster, it.0)));
    layout[0].0 = "first";
    let is_free = async || hosts.try_init(&layout, &[]).await.code.filter(|code| *code == 0);
    eventually("every replica to answer", is_free).await;
    Hosts::kill(&mut empty).await;
    let (home, cluster) = (hosts.home(), hosts.init(&layout).await);
    let copy = std::process::Command::new("cp")
        .current_dir(home)
        .args(["-R", "deployment", "copy"])
        .status();
    assert!(copy.unwrap().success());
    let _running: Vec<_> =
        layout[..3].iter().map(|(host, _)| hosts.spawn(&cluster, host)).collect();
    kestrel(home, &["bootstrap", "--cluster", "copy"]).await.succeeded();

    layout[1].0 = "second";
    hosts.try_init(&layout, &[]).await.failed_naming(&["this would remove", " on b"]);
}

#[tokio::test]
async fn voters_stay_although_the_record_is_old_and_no_replica_can_be_reached() {
    let hosts = Hosts::new().await;
    let mut layout = vec![("a", REPLICAS), ("workers", WORKERS)];
    let (home, cluster) = (hosts.home(), hosts.init(&layout).await);
    let record = home.join("deployment/bootstrap.json");
    let new = fs::read(&record).unwrap();
    let mut running = hosts.spawn(&cluster, "a");
    kestrel(home, &["bootstrap", "--cluster", "deployment"]).await.succeeded();
    Hosts::kill(&mut running).await;
    fs::write(record, new).unwrap();

    layout[0].0 = "first";
    let refused = hosts.try_init(&layout, &[]).await;
    assert_ne!(refused.code, Some(0), "init removed voters");
    refused.failed_naming(&["old copy", "--lost ledger-1,log-1"]);
    hosts.try_init(&layout, &["--lost", "ledger-1,log-1"]).await.succeeded();
}

#[tokio::test]
async fn a_replica_is_replaced_on_its_own_machine_through_a_second_entry_for_that() {
    let (hosts, both) = (Hosts::new().await, format!("{REPLICAS}\n{WORKERS}"));
    let (home, cluster) = (hosts.home(), hosts.init(&[("a", &both)]).await);
    let _running = hosts.start(&cluster, "a").await;
    let _new = hosts.spawn(&hosts.init(&[("a", &both), ("a-2", "logs = 1")]).await, "a-2");
    let replace = ["replica", "replace", "log-1", "log-2", "--cluster", "deployment"];
    kestrel(home, &replace).await.succeeded();
    let rest = format!("ledgers = 1\n{WORKERS}");
    let cluster = hosts.init(&[("a", &rest), ("a-2", "logs = 1")]).await;
    assert_eq!(Vec::from_iter(cluster.of_role(Role::Log).map(|node| &node.name)), ["log-2"]);
    pay(&client_of(cluster), DEV_KEYS[0], PAYEE).await;
}

#[tokio::test]
async fn a_removed_nodes_name_is_not_used_again_although_its_folder_is_gone() {
    let home = TempDir::new().unwrap();
    let first = format!("[[host]]\nname = 'one'\n{REPLICAS}\n{WORKERS}\n");
    let with = |host: &str| format!("{first}[[host]]\nname = '{host}'\nrpcs = 1");
    init(home.path(), &with("two")).await;
    init(home.path(), &first).await;
    fs::remove_dir_all(home.path().join("deployment/nodes/rpc-2")).unwrap();
    init(home.path(), &first).await;
    let cluster = init(home.path(), &with("three")).await;
    let names = Vec::from_iter(cluster.of_role(Role::Rpc).map(|node| &node.name));
    assert_eq!(names, ["rpc-1", "rpc-3"]);
}

#[tokio::test]
async fn a_replaced_operators_certificate_is_shut_out_also_on_an_open_connection() {
    let (hosts, layout) = (Hosts::new().await, [("core", REPLICAS), ("workers", WORKERS)]);
    let cluster = hosts.init(&layout).await;
    let _core = hosts.start(&cluster, "core").await;
    let ask = async |net: &Net| net.peer("ledger-1").call(&GetHead, Duration::from_secs(30)).await;
    let (old, old_keys) = (cluster.operator_net().unwrap(), hosts.home().join("old.keys.json"));
    eventually("the first certificate works", async || ask(&old).await.ok()).await;

    fs::rename(&cluster.operator_keys, &old_keys).unwrap();
    let new = hosts.init(&layout).await.operator_net().unwrap();
    let refusal = async || ask(&old).await.err().filter(|it| it.to_string().contains("topology"));
    eventually("the first certificate is refused", refusal).await;
    eventually("the second certificate works", async || ask(&new).await.ok()).await;

    fs::rename(&old_keys, &cluster.operator_keys).unwrap();
    hosts.try_init(&layout, &[]).await.failed_naming(&["operator.keys.json", "old copy"]);
}

#[tokio::test]
async fn running_it_again_replaces_no_secret() {
    let home = TempDir::new().unwrap();
    let (home, folder) = (home.path(), home.path().join("deployment"));
    let host = |name: &str, rest: &str| format!("[[host]]\nname = '{name}'\n{rest}\n");
    let workers = WORKERS.replace("rpcs = 1", "rpcs = 2\nrpc_tls = true");
    let first = host("one", &format!("{REPLICAS}\n{workers}"));
    init(home, &first).await;
    let read = |file: &str| fs::read_to_string(folder.join(file)).unwrap();
    let old_secrets = read("secrets.json");
    let both = first + &host("two", "verifiers = ['birch']");
    let cluster = init(home, &both).await;

    fs::write(folder.join("nodes/rpc-2/public.pem"), "the operator's own certificate").unwrap();
    let rotated = read("cluster.json").replace(&cluster.operator_token, "rotated");
    fs::write(folder.join("cluster.json"), rotated).unwrap();
    let public = ["rpc-1/public.pem", "rpc-1/public.key", "rpc-2/public.pem", "rpc-2/public.key"];
    let secrets = || public.map(|file| read(&format!("nodes/{file}")));
    let before = secrets();
    assert_eq!(init(home, &both).await.operator_token, "rotated");
    assert_eq!(secrets(), before);

    // A new address needs a new certificate, but only where `init` made the old one.
    let moved = both.replace("'one'\n", "'one'\naddress = 'localhost'\n");
    init(home, &moved).await;
    assert_ne!(secrets()[0], before[0]);
    assert_eq!(secrets()[2..], before[2..]);

    let again = async || kestrel(home, &["init", "hosts.toml"]).await;
    fs::write(home.join("hosts.toml"), moved.replace("birch", "Birch")).unwrap();
    again().await.failed_naming(&["Birch", "letter case"]);
    fs::write(home.join("hosts.toml"), moved).unwrap();
    fs::write(folder.join("secrets.json"), &old_secrets).unwrap();
    again().await.failed_naming(&["secrets.json", "birch", "old copy"]);
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("secrets.json"), &old_secrets).unwrap();
    again().await.failed_naming(&["has secrets.json but no genesis.json"]);
    assert_eq!(read("secrets.json"), old_secrets);
}

#[tokio::test]
async fn a_copy_of_the_operators_files_uses_its_own_and_not_the_originals() {
    let home = TempDir::new().unwrap();
    let original = init(home.path(), &format!("[[host]]\nname = 'x'\n{REPLICAS}\n{WORKERS}")).await;
    fs::copy(original.topology.with_file_name("cluster.json"), home.path().join("cluster.json"))
        .unwrap();
    assert_eq!(Cluster::read(home.path()).unwrap().topology, home.path().join("topology.json"));

    // Release 0.1 named them in full, and the folder may have moved since.
    let gone = Cluster { topology: "/moved/away/topology.json".into(), ..original };
    fs::write(home.path().join("cluster.json"), json!(gone).to_string()).unwrap();
    assert_eq!(Cluster::read(home.path()).unwrap().topology, home.path().join("topology.json"));
}

#[tokio::test]
async fn an_emptied_certificate_and_a_key_that_can_sign_nothing_are_named() {
    let home = TempDir::new().unwrap();
    let home = home.path();
    let workers = WORKERS.replace("rpcs = 1", "rpcs = 1\nrpc_tls = true");
    let first = format!("[[host]]\nname = 'one'\n{REPLICAS}\n{workers}\n");
    init(home, &first).await;

    fs::write(home.join("deployment/nodes/rpc-1/public.pem"), "").unwrap();
    let renewed = kestrel(home, &["certificates", "renew"]).await;
    renewed.failed_naming(&["rpc-1/public.pem", "holds no certificate"]);

    let zeros = "0".repeat(64);
    let second = "[[host]]\nname = 'two'\nverifiers = ['birch']\n[participant.birch]";
    let both = format!("{first}{second}\nkey = '0x{zeros}'\ntls_key = '0x00'\n");
    fs::write(home.join("hosts.toml"), both).unwrap();
    kestrel(home, &["init", "hosts.toml"]).await.failed_naming(&["[participant.birch] key:"]);
}
