//! `kestrel replica add` and `remove`.

use std::{fs, process::Command, time::Instant};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::Role;
use kestrel_raft::admin::GroupSurvey;
use kestrel_retention::RESTORE_LOSS;
use tokio::process::Child;

use crate::{
    harness::{client_of, eventually, kestrel, pay, until_ready},
    hosts::{Hosts, REPLICAS, WORKERS},
    load::Load,
};

const HOSTS: [(&str, &str); 6] = [
    ("workers", WORKERS),
    ("a", REPLICAS),
    ("b", REPLICAS),
    ("c", REPLICAS),
    ("d", REPLICAS),
    ("e", REPLICAS),
];

async fn members(hosts: &Hosts) -> String {
    let list = async || Some(hosts.run(&["replica", "list"]).await).filter(|it| it.code == Some(0));
    eventually("the members", list).await.stdout
}

fn replicas(numbers: [u8; 2]) -> impl Iterator<Item = String> {
    numbers.into_iter().flat_map(|number| ["log", "ledger"].map(|role| format!("{role}-{number}")))
}

#[tokio::test]
async fn both_groups_grow_to_five_outlast_two_hosts_and_shrink_again_under_load() {
    let hosts = Hosts::new().await;
    let three = hosts.init(&HOSTS[..4]).await;
    let mut running = Vec::from_iter(HOSTS[..4].iter().map(|(host, _)| hosts.spawn(&three, host)));
    hosts.run(&["bootstrap"]).await.succeeded();
    let load = Load::start(&client_of(three)).await;
    hosts.run(&["replica", "remove", "log-1"]).await.failed_naming(&["--allow-unsafe"]);
    hosts.run(&["replica", "add", "log-4"]).await.failed_naming(&["lists no", "log-4"]);

    let five = hosts.init(&HOSTS).await;
    running.extend(["d", "e"].map(|host| hosts.spawn(&five, host)));
    for name in replicas([4, 5]) {
        hosts.run(&["replica", "add", &name]).await.succeeded();
    }
    let again = hosts.run(&["replica", "add", "log-5"]).await.succeeded();
    assert!(again.contains("has 5 voters"), "{again}");

    // The first three could not go on without two of them.
    for host in &mut running[1..3] {
        Hosts::kill(host).await;
    }
    load.progress().await;
    for name in replicas([1, 2]) {
        hosts.run(&["replica", "remove", &name]).await.succeeded();
    }
    let rest = hosts.init(&[&HOSTS[..1], &HOSTS[3..]].concat()).await;
    load.verify(&client_of(rest)).await;
    let listed = members(&hosts).await;
    assert_eq!(listed.lines().count(), 1 + 6, "{listed}");
    let audit = async || Some(hosts.run(&["audit"]).await).filter(|it| it.code != Some(2));
    eventually("an audit", audit).await.succeeded();
}

/// Replaces `ledger-3` with `ledger-4`, while `ledger-1` is stopped, and removes it. Returns the
/// topology from before that, and the processes of the hosts that are left.
async fn replace_unheard(hosts: &Hosts) -> (Cluster, Vec<u8>, [Vec<Child>; 4]) {
    let (workers, ledger) = (format!("{WORKERS}\nlogs = 1"), "ledgers = 1");
    let mut layout = vec![("workers", &*workers), ("a", ledger), ("b", ledger), ("c", ledger)];
    let cluster = hosts.init(&layout).await;
    let [workers, mut a, b, mut c] =
        ["workers", "a", "b", "c"].map(|host| hosts.spawn(&cluster, host));
    hosts.run(&["bootstrap"]).await.succeeded();
    let (first, client) = (fs::read(&cluster.topology).unwrap(), client_of(cluster));
    for node in &client.cluster.nodes {
        until_ready(&client, node).await;
    }
    Hosts::kill(&mut a).await;
    layout.push(("d", ledger));
    let d = hosts.spawn(&hosts.init(&layout).await, "d");
    hosts.run(&["replica", "replace", "ledger-3", "ledger-4"]).await.succeeded();
    Hosts::kill(&mut c).await;
    layout.remove(3);
    (hosts.init(&layout).await, first, [workers, a, b, d])
}

#[tokio::test]
async fn init_refuses_a_topology_that_lacks_a_voter() {
    let hosts = Hosts::new().await;
    let (cluster, first, _running) = replace_unheard(&hosts).await;
    // The nodes read the deployment's own file.
    let mut copy = Command::new("cp");
    let files = fs::read_dir(cluster.folder()).unwrap().map(|entry| entry.unwrap().path());
    let folder = hosts.root("copy");
    fs::create_dir(&folder).unwrap();
    assert!(copy.args(files.filter(|it| it.is_file())).arg(&folder).status().unwrap().success());
    fs::write(folder.join("topology.json"), &first).unwrap();
    let ran = kestrel(hosts.home(), &["init", "hosts.toml", "--dir", "copy"]).await;
    ran.failed_naming(&["ledger-4", "old copy"]);
    assert_eq!(fs::read(folder.join("topology.json")).unwrap(), first);
}

#[tokio::test]
async fn a_recovery_from_a_replica_that_missed_a_replacement_keeps_the_new_voter() {
    let hosts = Hosts::new().await;
    let (cluster, _, mut running) = replace_unheard(&hosts).await;
    for (host, node) in running[2..].iter_mut().zip(cluster.of_role(Role::Ledger).skip(1)) {
        Hosts::kill(host).await;
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    let _ledgers = ["a", "b", "d"].map(|host| hosts.spawn(&cluster, host));
    let net = cluster.operator_net().unwrap();
    let all_run =
        async || (GroupSurvey::take(&net, Role::Ledger).await.present().count() == 3).then_some(());
    eventually("the replicas start", all_run).await;
    hosts.run(&["replica", "recover", "--force"]).await.succeeded();
    let listed = members(&hosts).await;
    assert!(listed.contains("ledger-4") && !listed.contains("ledger-3"), "{listed}");
}

#[tokio::test]
async fn a_restore_gives_a_replaced_replica_no_vote() {
    let hosts = Hosts::new().await;
    let layout = [HOSTS[0], HOSTS[1], ("b", "ledgers = 1")];
    let cluster = hosts.init(&layout[..2]).await;
    let (_workers, mut replicas) =
        tokio::join!(hosts.start(&cluster, layout[0].0), hosts.start(&cluster, layout[1].0));
    let cluster = hosts.init(&layout).await;
    replicas.extend(hosts.spawn(&cluster, "b"));
    hosts.run(&["replica", "replace", "ledger-1", "ledger-2"]).await.succeeded();
    let client = client_of(cluster.clone());
    pay(&client, DEV_KEYS[0], Address::ZERO).await;
    hosts.run(&["backup", "monday"]).await.succeeded();
    Hosts::kill(&mut replicas).await;
    for node in cluster.of_role(Role::Log).chain(cluster.of_role(Role::Ledger)) {
        fs::remove_dir_all(&node.data_dir).unwrap();
        if node.name != "ledger-1" {
            let restore = ["restore", "monday", "--config", node.config.to_str().unwrap()];
            kestrel(hosts.home(), &restore).await.succeeded();
        }
    }
    let _replicas = [layout[1].0, "b"].map(|host| hosts.spawn(&cluster, host));
    hosts.run(&["bootstrap"]).await.succeeded();
    let listed = members(&hosts).await;
    assert!(listed.contains("ledger-2") && !listed.contains("ledger-1"), "{listed}");
}

#[tokio::test]
async fn the_archive_keeps_an_image_of_a_grown_groups_first_host_from_going_on_alone() {
    start_an_image_of_the_first_host(true, "the current topology").await;
}

#[tokio::test]
async fn an_image_of_a_first_member_that_no_witness_reaches_does_not_go_on_alone() {
    start_an_image_of_the_first_host(false, "serves nobody, since it has no lease").await;
}

/// The newer member is down. The image must serve nobody, and say `why`.
async fn start_an_image_of_the_first_host(has_archive: bool, why: &str) {
    let hosts = Hosts::new().await;
    let archive = hosts.root("archive");
    fs::create_dir(&archive).unwrap();
    let workers = format!("{WORKERS}\nlogs = 1\n[archive]\nurl = 'file://{}'", archive.display());
    let layout = [("workers", &*workers), ("a", "ledgers = 1"), ("b", "ledgers = 1")];
    let first = hosts.init(&layout[..2]).await;
    let on_a = hosts.copy_out(&first, "a");
    let (_workers, mut a) = (hosts.spawn(&first, "workers"), hosts.spawn(&on_a, "a"));
    hosts.run(&["bootstrap"]).await.succeeded();
    let client = client_of(first);
    for node in &client.cluster.nodes {
        until_ready(&client, node).await;
    }
    Hosts::kill(&mut a).await;
    let [host, image] = ["a", "image"].map(|name| hosts.root(name));
    assert!(Command::new("cp").arg("-R").args([&host, &image]).status().unwrap().success());

    let grown = hosts.init(&layout).await;
    a = hosts.spawn(&hosts.copy_out(&grown, "a"), "a");
    a.extend(hosts.spawn(&grown, "b"));
    hosts.run(&["replica", "add", "ledger-2", "--allow-unsafe"]).await.succeeded();
    let is_recorded = async || {
        let objects = crate::archiving::files_under(&archive).into_iter();
        let mut records = objects.filter(|it| it.to_str().unwrap().contains("/epochs/voters-"));
        records.find(|it| {
            !it.to_str().unwrap().contains('#')
                && fs::read_to_string(it).is_ok_and(|it| it.contains("ledger-2"))
        })
    };
    eventually("the voters in the archive", is_recorded).await;
    Hosts::kill(&mut a).await;
    fs::remove_dir_all(&host).and_then(|()| fs::rename(image, &host)).unwrap();
    kestrel_raft::admin::erase_mark(&host.join("nodes/ledger-1/data")).unwrap();
    if !has_archive {
        fs::rename(&archive, hosts.root("away")).unwrap();
    }

    let _a = hosts.spawn(&on_a, "a");
    let ledger = client.cluster.of_role(Role::Ledger).next().unwrap();
    let knows = async || {
        kestrel_raft::admin::confirm_time(&client.cluster.operator_net().unwrap()).await;
        let status = client.node_status(ledger).await?;
        assert!(!status.ready, "the group has forked");
        let has_got_that_far = has_archive || status.details.get("leader") == Some(&true.into());
        serde_json::to_string(&status).unwrap().find(why).filter(|_| has_got_that_far)
    };
    eventually("it to say why it waits", knows).await;
    let until = Instant::now() + RESTORE_LOSS;
    eventually("it to go on waiting", async || knows().await.filter(|_| Instant::now() > until))
        .await;
}
