//! The operator's commands fail, and say why, when they cannot tell that all is well.

use std::fs;

use alloy_primitives::B256;
use kestrel_protocol::{Role, SecretKey};
use serde_json::json;
use tokio::net::TcpSocket;

use crate::{
    banking::field,
    harness::{Devnet, client_of, eventually, kestrel},
    hosts::{Hosts, REPLICAS, WORKERS},
};

#[tokio::test]
async fn reopen_refuses_while_nothing_shows_which_tokens_were_replaced() {
    for has_archive in [false, true] {
        let hosts = Hosts::new().await;
        let (archive, mut all) = (hosts.home().join("archive"), format!("{REPLICAS}\n{WORKERS}"));
        fs::create_dir(&archive).unwrap();
        if has_archive {
            all += &format!("\n[archive]\nurl = 'file://{}'", archive.display());
        }
        let cluster = hosts.init(&[("all", &all)]).await;
        let mut nodes = hosts.start(&cluster, "all").await;
        hosts.run(&["backup", "monday"]).await.succeeded();
        Hosts::kill(&mut nodes).await;
        for chain in fs::read_dir(&archive).unwrap() {
            fs::remove_dir_all(chain.unwrap().path().join("ledger")).ok();
        }
        for node in cluster.of_role(Role::Log).chain(cluster.of_role(Role::Ledger)) {
            fs::remove_dir_all(&node.data_dir).unwrap();
            let restore = ["restore", "monday", "--config", node.config.to_str().unwrap()];
            kestrel(hosts.home(), &restore).await.succeeded();
        }
        let _nodes = hosts.spawn(&cluster, "all");
        let bootstrap =
            &["bootstrap", "--replace", "1", "--old-hosts-off"][..if has_archive { 4 } else { 1 }];
        let started = hosts.run(bootstrap).await;
        let logs = || cluster.nodes.iter().map(|it| fs::read_to_string(it.log_file()).unwrap());
        assert_eq!(started.code, Some(0), "{started:?}\n{}", String::from_iter(logs()));

        // The certificate vouches for the token.
        for read in [&["operator", "banks"][..], &["audit"]] {
            let passes = async || {
                let ran = hosts.run(read).await;
                eprint!("{}", ran.stderr);
                ran.code.filter(|it| *it == 0)
            };
            eventually(read[0], passes).await;
        }
        hosts
            .run(&["operator", "reopen", "--confirm-end"])
            .await
            .failed_naming(&["tokens", "--without-archive"]);
        hosts.run(&["operator", "reopen", "--confirm-end", "--without-archive"]).await.succeeded();
    }
}

#[tokio::test]
async fn a_confirmer_is_not_approved_once_its_verifier_has_gone() {
    let (hosts, core) = (Hosts::new().await, format!("{REPLICAS}\n{WORKERS}"));
    let _core = hosts.start(&hosts.init(&[("core", &core)]).await, "core").await;
    let cluster = hosts.init(&[("core", &core), ("new", "verifiers = ['birch']")]).await;
    let (verifier, seed) = (cluster.of_role(Role::Verifier).last().unwrap(), B256::repeat_byte(7));
    fs::write(verifier.config.with_file_name("participant.keys"), seed.to_string()).unwrap();
    let mut new = hosts.start(&cluster, "new").await;
    let key = B256::from(SecretKey::from(seed).public()).to_string();
    let asked = hosts.run(&["operator", "set-confirmer", "birch", &key]).await.succeeded();
    Hosts::kill(&mut new).await;
    let (id, token) = (field(&asked, "id"), "deployment/approver.token");
    let approve = ["operator", "approve", id, "--token-file", token, "--unchecked"];
    hosts.run(&approve[..5]).await.failed_naming(&["no running verifier of birch"]);
    hosts.run(&approve).await.succeeded();

    let acts = hosts.run(&["operator", "acts"]).await.succeeded();
    let request = acts.lines().find(|line| line.contains("setConfirmer")).unwrap();
    assert!(request.contains("pending"), "{acts}");
}

#[tokio::test]
async fn status_fails_if_it_reaches_no_leader() {
    let net = Devnet::start(&[]).await;
    // A socket that is bound, and does not listen, refuses every connection.
    let closed = TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    for (role, is_listed) in
        [Role::Log, Role::Ledger].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        // An election can bring a leader into reach.
        let failed = eventually("status fails", async || {
            let mut cluster = (*net.client.cluster).clone();
            let leader = net.leader(role).await;
            cluster.nodes.retain(|node| is_listed || node.name != leader);
            if let Some(node) = cluster.nodes.iter_mut().find(|node| node.name == leader) {
                node.ops = format!("http://{}", closed.local_addr().unwrap());
            }
            fs::write(net.home().join(".kestrel/old.json"), json!(cluster).to_string()).unwrap();
            Some(net.run(&["status", "--cluster", ".kestrel/old.json"]).await)
                .filter(|ran| ran.stdout.contains(&format!("No leader of the {role} answers")))
        });
        assert_eq!(failed.await.code, Some(1));
    }
}

#[tokio::test]
async fn status_fails_while_an_rpc_node_cannot_use_the_second_store() {
    let (hosts, mut all) = (Hosts::new().await, format!("{REPLICAS}\n{WORKERS}"));
    all += "\n[archive]\nretain = '30s'";
    for store in ["url", "second"] {
        fs::create_dir(hosts.root(store)).unwrap();
        all += &format!("\n{store} = 'file://{}'", hosts.root(store).display());
    }
    let cluster = hosts.init(&[("all", &all)]).await;
    let rpc = cluster.of_role(Role::Rpc).next().unwrap();
    let config = fs::read_to_string(&rpc.config).unwrap();
    fs::write(&rpc.config, config.replace("/second", "/unmounted")).unwrap();
    let _nodes = hosts.start(&cluster, "all").await;
    let client = client_of(cluster.clone());
    let problem = async || client.node_status(rpc).await?.details.remove("archiveProblem");
    eventually("the rpc node tries the store", problem).await;
    hosts.status_saying(Some(1), "unmounted").await;
}
