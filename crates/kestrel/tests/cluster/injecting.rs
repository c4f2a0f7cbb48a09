//! Which nodes the fault injector reaches, and that its delays reach clients.

use std::time::{Duration, Instant};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_faults::{Control, Fault, Syncs};
use kestrel_protocol::Role;
use serde_json::{Value, json};

use crate::{
    harness::{Devnet, coins, eventually, pay},
    hosts::{Hosts, REPLICAS, WORKERS},
};

const DELAY_MS: u64 = 400;

async fn inject(devnet: &Devnet, role: Role, fault: &Fault) {
    for node in devnet.client.cluster.of_role(role) {
        let control = Control::beside(&node.config);
        control.add("test", fault).unwrap();
        assert!(control.apply().await.unwrap());
    }
}

#[tokio::test]
async fn a_devnet_has_faults_only_while_it_is_started_with_the_flag() {
    let mut devnet = Devnet::start(&["--faults", "--ledgers", "1"]).await;
    inject(&devnet, Role::Rpc, &Fault::SlowLink { delay_ms: DELAY_MS, except: [].into() }).await;
    let started = Instant::now();
    devnet.client.rpc::<Value>("eth_chainId", json!([])).await.unwrap();
    assert!(started.elapsed() >= Duration::from_millis(2 * DELAY_MS));

    let only = Syncs::of("/wal/");
    inject(&devnet, Role::Ledger, &Fault::SlowSync { delay_ms: DELAY_MS / 2, only }).await;
    let started = Instant::now();
    devnet.client.live_allocation(0, 1, coins(1)).await.unwrap();
    assert!(started.elapsed() >= Duration::from_millis(DELAY_MS), "it takes two writes");

    devnet.stop().await;
    devnet.resume(&[]).await;
    assert!(!Control::beside(&devnet.node("rpc-1").config).0.exists());
}

#[tokio::test]
async fn blocks_commit_with_every_verifier_far_away_and_the_provers_near() {
    let devnet = Devnet::start(&["--faults"]).await;
    inject(&devnet, Role::Verifier, &Fault::SlowLink { delay_ms: 500, except: [].into() }).await;
    pay(&devnet.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
}

#[tokio::test]
async fn a_deployment_ignores_a_folder_of_faults() {
    let hosts = Hosts::new().await;
    let cluster = hosts.init(&[("only", &format!("{REPLICAS}\n{WORKERS}"))]).await;
    let controls = cluster.nodes.iter().map(|node| Control::beside(&node.config));
    for control in controls.clone() {
        control.add("test", &Fault::FailSync { only: Syncs::default() }).unwrap();
    }
    let _ready = hosts.start(&cluster, "only").await;
    for control in controls {
        assert!(!control.apply().await.unwrap());
    }
}

#[tokio::test]
async fn sends_and_proofs_pass_a_log_leader_that_their_nodes_cannot_reach_and_status_names_it() {
    let devnet = Devnet::start(&["--faults", "--logs", "3"]).await;
    let leader = devnet.leader(Role::Log).await;
    for role in [Role::Rpc, Role::Prover] {
        inject(&devnet, role, &Fault::cut([&leader])).await;
    }
    pay(&devnet.client, DEV_KEYS[0], Address::repeat_byte(9)).await;
    eventually("the status to name the leader", async || {
        let status = devnet.run(&["status"]).await.stdout;
        let is_named = status.contains(&format!("cannot reach {leader}, the log's leader"));
        // On a busy machine the log may have elected another.
        (is_named || devnet.leader(Role::Log).await != leader).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_prover_that_cannot_reach_the_log_is_not_ready_and_the_other_may_not_stop() {
    let devnet = Devnet::start(&["--faults", "--logs", "1", "--provers", "2"]).await;
    let control = Control::beside(&devnet.node("prover-2").config);
    control.add("test", &Fault::cut(["log-1"])).unwrap();
    assert!(control.apply().await.unwrap());
    devnet.until_status("prover-2", |status| !status.ready).await;
    let ran = devnet.run(&["ok-to-stop", "prover-1", "--timeout", "0s", "--json"]).await;
    assert!(ran.code == Some(1) && ran.stdout.contains("prover-2 to "), "{ran:?}");
    pay(&devnet.client, DEV_KEYS[0], Address::repeat_byte(9)).await;
}
