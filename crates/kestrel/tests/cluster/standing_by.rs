//! A participant's second verifier executes nothing until its twin fails.

use std::fs;

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use nix::sys::signal::Signal;

use crate::harness::{Devnet, eventually, pay};

/// With shorter proofs no verifier stands by.
const LONG_PROOFS: &[&str] = &["--block-time", "500ms", "--proof-latency", "6s", "--provers", "14"];

/// Waits until a verifier is ready, and stands by for this twin or for none.
async fn until_standby_for(net: &Devnet, name: &str, twin: Option<&str>) {
    eventually("a verifier take its part", async || {
        let status = net.client.node_statuses(&[net.node(name).clone()]).await.remove(0)?;
        let found = status.details.get("standbyFor").and_then(|twin| twin.as_str());
        (status.ready && found == twin).then_some(())
    })
    .await
}

fn checkpoints(net: &Devnet, name: &str) -> Vec<Vec<u8>> {
    let files = net.node(name).data_dir.join("checkpoints").read_dir().into_iter().flatten();
    let mut files = Vec::from_iter(files.filter_map(|file| fs::read(file.ok()?.path()).ok()));
    files.sort();
    files
}

#[tokio::test]
async fn a_standby_takes_over_from_its_twins_checkpoints_and_stands_by_again() {
    let mut net = Devnet::start(LONG_PROOFS).await;
    // The two participants choose their verifiers on different hosts.
    let pairs = [("verifier-1", "verifier-3"), ("verifier-4", "verifier-2")];
    for (twin, standby) in pairs {
        until_standby_for(&net, standby, Some(twin)).await;
    }
    assert!(net.run(&["status"]).await.succeeded().contains("standing by: verifier-2 verifier-3"));
    let has_copy = async || {
        let copy = checkpoints(&net, "verifier-3");
        (!copy.is_empty() && copy == checkpoints(&net, "verifier-1")).then_some(())
    };
    eventually("a copy of the checkpoints", has_copy).await;

    net.kill("verifier-1").await;
    net.signal("verifier-4", Signal::SIGSTOP);
    pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
    for (_, standby) in pairs {
        until_standby_for(&net, standby, None).await;
    }
    let log = fs::read_to_string(net.node("verifier-3").log_file()).unwrap();
    assert!(log.contains("resuming from a checkpoint"), "{log}");

    net.restart("verifier-1");
    net.signal("verifier-4", Signal::SIGCONT);
    for (twin, standby) in pairs {
        until_standby_for(&net, standby, Some(twin)).await;
    }
    net.run(&["audit"]).await.succeeded();
}
