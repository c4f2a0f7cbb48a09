//! A deployment whose machines have all rebooted goes on only once an outside clock agrees with theirs.

use std::{fs, time::Duration};

use alloy_primitives::Address;
use axum::{Router, http::StatusCode};
use kestrel::{client::Client, wallet::DEV_KEYS};
use kestrel_protocol::Role;
use tokio::{net::TcpListener, process::Child};

use crate::{
    harness::{client_of, eventually, pay, until_ready},
    hosts::{Hosts, REPLICAS, WORKERS},
};

/// Longer than the step that wall clocks may take by themselves.
const OUTAGE: Duration = Duration::from_secs(11);

async fn serve(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

fn with_time(section: &str) -> String {
    format!("{REPLICAS}\n{WORKERS}\n{section}")
}

async fn until_status_says(hosts: &Hosts, words: &str) {
    eventually(words, async || hosts.run(&["status"]).await.stdout.find(words)).await;
}

/// Starts a chain with no time source, and brings it back as after a reboot.
async fn waiting_after_a_reboot(hosts: &Hosts) -> (Client, Vec<Child>) {
    let cluster = hosts.init(&[("all", &with_time(""))]).await;
    let mut running = hosts.start(&cluster, "all").await;
    // A group that has yet to date an entry is new, and takes the wall clocks as they are.
    pay(&client_of(cluster.clone()), DEV_KEYS[1], Address::ZERO).await;
    Hosts::kill(&mut running).await;
    for replica in cluster.of_role(Role::Ledger).chain(cluster.of_role(Role::Log)) {
        fs::write(replica.data_dir.join("raft/clock"), "of another boot").unwrap();
    }
    tokio::time::sleep(OUTAGE).await;
    let running = hosts.spawn(&cluster, "all");
    until_status_says(hosts, "confirm-time").await;
    (client_of(cluster), running)
}

async fn goes_on(client: &Client) {
    for node in &client.cluster.nodes {
        until_ready(client, node).await;
    }
    pay(client, DEV_KEYS[0], Address::ZERO).await;
}

#[tokio::test]
async fn by_default_the_chain_waits_for_the_operator() {
    let hosts = Hosts::new().await;
    let (client, _running) = waiting_after_a_reboot(&hosts).await;
    assert_eq!(hosts.run(&["status"]).await.code, Some(1));
    hosts.run(&["replica", "confirm-time"]).await.succeeded();
    goes_on(&client).await;
}

#[tokio::test]
async fn a_time_source_lets_the_chain_go_on_only_if_it_agrees() {
    let hosts = Hosts::new().await;
    let (client, _running) = waiting_after_a_reboot(&hosts).await;
    let name = async |url: String| {
        hosts.init(&[("all", &with_time(&format!("[time]\nsources = ['{url}']")))]).await;
    };
    let wrong = Router::new().fallback(async || [("date", "Wed, 01 Jan 2020 00:00:00 GMT")]);
    name(serve(wrong).await).await;
    until_status_says(&hosts, "differs from").await;
    until_status_says(&hosts, "confirm-time").await;
    name(serve(Router::new().fallback(async || StatusCode::FORBIDDEN)).await).await;
    goes_on(&client).await;
}

#[tokio::test]
async fn a_source_counts_only_if_its_certificate_is_trusted() {
    let hosts = Hosts::new().await;
    let cluster = hosts.init(&[("all", &with_time("rpc_tls = true"))]).await;
    let _running = hosts.start(&cluster, "all").await;
    let section = format!("rpc_tls = true\n[time]\nsources = ['{}']", cluster.rpc[0]);
    hosts.init(&[("all", &with_time(&section))]).await;
    until_status_says(&hosts, "cannot be read: invalid peer certificate").await;
    hosts.init(&[("all", &with_time(&format!("{section}\nca = {:?}", cluster.authority)))]).await;
    eventually("the source be read", async || {
        let status = hosts.run(&["status"]).await;
        (status.code == Some(0) && !status.stdout.contains("time source")).then_some(())
    })
    .await;
}

/// No node runs here, so no address is dialled.
#[tokio::test]
async fn init_refuses_a_source_that_could_be_forged_or_would_count_twice() {
    let hosts = Hosts::new().await;
    for (keys, why) in [
        ("sources = ['http://time.invalid']", "not an https URL"),
        ("sources = ['time.invalid']", "not an https URL"),
        ("sources = ['https://time.invalid', 'https://TIME.invalid/a']", "twice"),
        ("sources = ['https://me:secret@time.invalid']", "login"),
        ("sources = ['https://time.invalid']\nca = 'ca.pem'", "PEM"),
    ] {
        let section = with_time(&format!("[time]\n{keys}"));
        hosts.try_init(&[("all", &section)], &[]).await.failed_naming(&["[time]", why]);
    }
}
