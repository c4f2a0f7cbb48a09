//! `kestrel replica add` and `remove`.

use kestrel::client::Client;

use crate::{
    harness::eventually,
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

fn replicas(numbers: [u8; 2]) -> impl Iterator<Item = String> {
    numbers.into_iter().flat_map(|number| ["log", "ledger"].map(|role| format!("{role}-{number}")))
}

#[tokio::test]
async fn both_groups_grow_to_five_outlast_two_hosts_and_shrink_again_under_load() {
    let hosts = Hosts::new().await;
    let three = hosts.init(&HOSTS[..4]).await;
    let mut running = Vec::from_iter(HOSTS[..4].iter().map(|(host, _)| hosts.spawn(&three, host)));
    hosts.run(&["bootstrap"]).await.succeeded();
    let load = Load::start(&Client::new(three).unwrap()).await;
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
    load.verify(&Client::new(rest).unwrap()).await;
    let list = async || Some(hosts.run(&["replica", "list"]).await).filter(|it| it.code == Some(0));
    let listed = eventually("the members", list).await.stdout;
    assert_eq!(listed.lines().count(), 1 + 6, "{listed}");
    let audit = async || Some(hosts.run(&["audit"]).await).filter(|it| it.code != Some(2));
    eventually("an audit", audit).await.succeeded();
}
