//! Other hosts start on copies of a chain's folders.

use std::process::Command;

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;

use super::{is_final, start_small, until_archived, until_status_says};
use crate::harness::{Devnet, eventually, pay};

const PAYEE: Address = Address::repeat_byte(1);
const REPLICAS: [&str; 2] = ["log-1", "ledger-1"];

/// Stops a chain, and starts other hosts on copies of its folders. With this lease they wait 15 s.
async fn start_on_copies() -> (Devnet, Devnet) {
    let mut old = start_small(&["--logs", "1", "--lease", "60s"]).await;
    until_archived(&old).await;
    old.stop().await;
    let copy = "tar -C \"$0\" -c --exclude=archive --exclude='*.log' --exclude=cluster.json \
        .kestrel | tar -x && ln -s \"$0\"/.kestrel/archive .kestrel";
    let new = old
        .start_beside(async |home| {
            let mut shell = Command::new("sh");
            let copied = shell.args(["-c", copy]).arg(old.home()).current_dir(home).status();
            assert!(copied.unwrap().success());
        })
        .await;
    (old, new)
}

async fn until_it_is_beaten(net: &Devnet, name: &str) {
    let is_beaten = async || {
        let status = net.client.node_status(net.node(name)).await?;
        assert!(!status.ready, "{name} serves beside its copy");
        let problem = status.details.get("leaseProblem")?.as_str()?;
        problem.contains("another cluster runs on copies").then_some(())
    };
    eventually(&format!("{name} to stay stopped"), is_beaten).await;
}

#[tokio::test]
async fn the_originals_serve_nobody_beside_their_copies_and_go_on_at_the_operators_word() {
    let (mut old, mut new) = start_on_copies().await;
    for name in REPLICAS {
        old.restart(name);
    }
    tokio::join!(until_it_is_beaten(&old, REPLICAS[0]), until_it_is_beaten(&old, REPLICAS[1]));
    until_status_says(&old, 1, "another cluster runs on copies").await;
    pay(&new.client, DEV_KEYS[0], PAYEE).await;
    until_status_says(&new, 0, "Epoch 1 in the archive").await;

    new.stop().await;
    let serves = async || {
        old.run(&["replica", "confirm-epoch"]).await;
        let log = old.client.node_status(old.node("log-1")).await?;
        (log.ready && old.client.node_status(old.node("ledger-1")).await?.ready).then_some(())
    };
    eventually("the originals to serve", serves).await;
}

#[tokio::test]
async fn declaring_the_chain_stops_a_log_that_runs_on_a_copy_of_its_folder() {
    let (mut old, new) = start_on_copies().await;
    let paid = pay(&new.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&new).await;
    old.restart("log-1");
    until_it_is_beaten(&old, "log-1").await;

    new.run(&["bootstrap", "--replace", "1"]).await.succeeded();
    let alarm = async || old.client.node_status(old.node("log-1")).await?.alarm;
    let alarm = eventually("the old log to stop", alarm).await.to_string();
    assert!(alarm.contains("superseded") && alarm.contains("a copy"), "{alarm}");
    assert!(is_final(&new, paid).await);
    until_status_says(&new, 0, "Epoch 2 in the archive").await;
}
