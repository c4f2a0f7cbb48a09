//! Groups that halt while the topology lists a replica that they cannot elect, or while the other stalls.

use std::{fs, time::Duration};

use alloy_primitives::{Address, U256};
use kestrel::{client::Client, wallet::DEV_KEYS};
use kestrel_faults::Fault;
use kestrel_net::Net;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::Role;
use kestrel_raft::{
    Identity,
    admin::{self, Bootstrap, GroupSurvey, Replace, Replacing},
};
use serde_json::json;

use crate::{
    harness::{Devnet, Ran, client_of, coins, eventually, kestrel, pay, until_ready},
    hosts::{Hosts, REPLICAS, WORKERS},
    limping::set_fault,
};

const PAYEE: Address = Address::repeat_byte(0xaa);
const GROUPS: [Role; 2] = [Role::Ledger, Role::Log];
const LIMIT: Duration = Duration::from_secs(30);

async fn run(hosts: &Hosts, args: &[&str]) -> Ran {
    kestrel(hosts.home(), &[args, &["--cluster", "deployment"]].concat()).await
}

fn wipe(cluster: &Cluster, host: &str) {
    for node in cluster.nodes.iter().filter(|node| node.host == host) {
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
}

async fn paid(client: &Client) -> U256 {
    client.rpc("eth_getBalance", json!([PAYEE, "latest"])).await.unwrap()
}

async fn until_all_are_ready(cluster: &Cluster) {
    let client = client_of(cluster.clone());
    for node in &cluster.nodes {
        until_ready(&client, node).await;
    }
}

pub async fn until_halted(net: &Net, role: Role, running: usize) {
    let has_halted = async || {
        let survey = GroupSurvey::take(net, role).await;
        (survey.present().count() == running && !survey.is_running()).then_some(())
    };
    eventually("a group to halt", has_halted).await;
}

/// Waits until the fourth replica has all that any had when this began.
async fn until_the_newcomer_has_everything(net: &Net, role: Role) {
    let ends = async || {
        let survey = GroupSurvey::take(net, role).await;
        let ends = Vec::from_iter(survey.present().filter_map(|(_, replica)| replica.last()));
        (ends.len() == 3).then_some(ends)
    };
    let end = eventually("three logs", ends).await.into_iter().max();
    let has_it = async || (ends().await?.pop() >= end).then_some(());
    eventually("the newcomer to catch up", has_it).await;
}

#[tokio::test]
async fn recover_refuses_to_pass_over_a_newcomers_log_and_the_way_that_it_names_keeps_it() {
    let hosts = Hosts::new().await;
    let mut layout = vec![("a", REPLICAS), ("b", REPLICAS), ("c", REPLICAS), ("workers", WORKERS)];
    let cluster = hosts.init(&layout).await;
    let [mut a, mut b, mut c, mut workers] =
        ["a", "b", "c", "workers"].map(|host| hosts.spawn(&cluster, host));
    run(&hosts, &["bootstrap"]).await.succeeded();
    layout.push(("d", REPLICAS));
    let cluster = hosts.init(&layout).await;
    let (net, client) = (cluster.operator_net().unwrap(), client_of(cluster.clone()));
    for role in GROUPS {
        let first_step = Replace { old: format!("{role}-3"), new: format!("{role}-4") };
        let is_joining = async || {
            let step = net.group(role).call(&first_step, LIMIT).await;
            (step == Ok(Replacing::CatchingUp)).then_some(())
        };
        eventually("a newcomer to be added", is_joining).await;
    }
    let mut d = hosts.spawn(&cluster, "d");
    until_all_are_ready(&cluster).await;
    Hosts::kill(&mut a).await;
    pay(&client, DEV_KEYS[0], PAYEE).await;
    Hosts::kill(&mut workers).await;
    for role in GROUPS {
        until_the_newcomer_has_everything(&net, role).await;
    }
    Hosts::kill(&mut c).await;
    Hosts::kill(&mut b).await;
    wipe(&cluster, "b");
    let mut running = Vec::from_iter(["a", "b"].iter().flat_map(|it| hosts.spawn(&cluster, it)));
    running.append(&mut d);

    for role in GROUPS {
        until_halted(&net, role, 3).await;
    }
    for flags in [&[][..], &["--force"]] {
        let refused = run(&hosts, &[&["replica", "recover"], flags].concat()).await;
        assert!(!refused.stdout.contains("would go on from"), "{refused:#?}");
        assert!(refused.stderr.contains("--without-harrowgate"), "{refused:#?}");
        refused.failed_naming(&["ledger-4", "log-4", "no vote", "--config", "--lost"]);
    }

    Hosts::kill(&mut running).await;
    layout.remove(2);
    hosts.try_init(&layout, &["--lost", "ledger-3,log-3"]).await.succeeded();
    let cluster = Cluster::read(&hosts.home().join("deployment")).unwrap();
    for node in cluster.nodes.iter().filter(|node| node.host == "d") {
        let config = node.config.to_str().unwrap();
        let force = ["replica", "recover", "--config", config, "--force", "--without-harrowgate"];
        kestrel(hosts.home(), &force).await.succeeded();
    }
    for node in cluster.nodes.iter().filter(|node| ["a", "b"].contains(&&*node.host)) {
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    let _running = ["d", "a", "b", "workers"].map(|host| hosts.spawn(&cluster, host));
    let client = client_of(cluster.clone());
    until_all_are_ready(&cluster).await;
    crate::restoring::until_review_has_begun(&cluster).await;
    run(&hosts, &["operator", "reopen", "--confirm-end", "--without-archive"]).await.succeeded();
    pay(&client, DEV_KEYS[1], PAYEE).await;
    assert_eq!(paid(&client).await, coins(2));
}

#[tokio::test]
async fn recover_names_a_replica_of_another_identity_and_goes_on_once_that_is_empty() {
    let mut net = Devnet::start(&[]).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let survivor = net.leader(Role::Ledger).await;
    let others = net.client.cluster.of_role(Role::Ledger).filter(|node| node.name != survivor);
    let [stray, dead] = Vec::from_iter(others.cloned()).try_into().ok().unwrap();
    net.kill(&stray.name).await;
    net.kill(&dead.name).await;
    fs::remove_dir_all(&stray.data_dir).unwrap();
    // With no peer to ask, it takes the identity of a second bootstrap.
    net.kill(&survivor).await;
    net.restart(&stray.name);
    let operator = net.client.cluster.operator_net().unwrap();
    let order = Bootstrap { identity: Identity::random(), from: None };
    admin::bootstrap(&operator, &stray.name, &order).await.unwrap();
    net.restart(&survivor);
    until_halted(&operator, Role::Ledger, 2).await;
    let refused = net.run(&["replica", "recover"]).await;
    refused.failed_naming(&["refuse each other", &stray.name, &order.identity.to_string()]);

    net.kill(&stray.name).await;
    fs::remove_dir_all(&stray.data_dir).unwrap();
    net.restart(&stray.name);
    until_halted(&operator, Role::Ledger, 2).await;
    net.force(&["replica", "recover", "--force"]).await.succeeded();
    crate::restoring::reopen_without_consent(&net).await;
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
    assert_eq!(paid(&net.client).await, coins(2));
}

#[tokio::test]
async fn forcing_a_halted_log_leaves_alone_a_ledger_that_only_stalls() {
    let mut net = Devnet::start(&["--faults", "--ledgers", "3", "--logs", "3"]).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let operator = net.client.cluster.operator_net().unwrap();
    let ledgers = ["ledger-1", "ledger-2", "ledger-3"];
    let survivor = net.leader(Role::Log).await;
    let others = net.client.cluster.of_role(Role::Log).filter(|node| node.name != survivor);
    let [wiped, dead] = Vec::from_iter(others.cloned()).try_into().ok().unwrap();
    for name in [&dead.name, &wiped.name, &survivor] {
        net.kill(name).await;
    }
    fs::remove_dir_all(&wiped.data_dir).unwrap();
    [&wiped.name, &survivor].into_iter().for_each(|name| net.restart(name));
    until_halted(&operator, Role::Log, 2).await;

    for name in ledgers {
        set_fault(&net, name, Some(Fault::cut(ledgers))).await;
    }
    until_halted(&operator, Role::Ledger, 3).await;
    net.force(&["replica", "recover", "--force"]).await.failed_naming(&["both", "--force log"]);
    for name in ledgers {
        set_fault(&net, name, None).await;
    }
    let forced = net.force(&["replica", "recover", "--force", "log"]).await.succeeded();
    assert!(forced.contains("The log group is running again"), "{forced}");
    // A forced ledger would stay closed for review.
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
    assert_eq!(paid(&net.client).await, coins(2));
}
