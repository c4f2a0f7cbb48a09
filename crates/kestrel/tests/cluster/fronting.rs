//! Front nodes are run as any other role is.

use std::time::Duration;

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_faults::Fault;
use kestrel_protocol::{Role, ledger::GetHead};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Devnet, coins, eventually, is_running},
    limping::set_fault,
    load::Load,
    restoring::{assert_generation, restore},
};

#[tokio::test]
async fn wallets_use_the_fronts_and_lose_nothing_as_those_and_the_rpc_nodes_stop() {
    let mut net = Devnet::start(&["--fronts", "2"]).await;
    let fronts = net.client.cluster.of_role(Role::Front).flat_map(|node| node.url.clone());
    assert_eq!(net.client.cluster.rpc, Vec::from_iter(fronts));
    let load = Load::start(&net.client).await;
    for (drained, killed) in [("rpc-1", "front-1"), ("front-2", "rpc-2")] {
        net.signal(drained, Signal::SIGTERM);
        net.kill(killed).await;
        eventually("the drain", async || (!is_running(net.node(drained))).then_some(())).await;
        load.progress().await;
        for name in [drained, killed] {
            net.restart(name);
            net.until_ready(name).await;
        }
    }
    let refusal = net.run(&["ok-to-stop", "front-1", "front-2"]).await;
    assert!(refusal.code == Some(1) && refusal.stdout.contains("lack a front"), "{refusal:?}");
    load.verify(&net.client).await;
}

#[tokio::test]
async fn a_front_takes_the_generation_of_a_restored_chain() {
    let mut net = Devnet::start(&["--fronts", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let before = net.status_with("generation").await["generation"].as_u64().unwrap();
    restore(&mut net).await;
    let generation = net.status_with("generation").await["generation"].as_u64().unwrap();
    assert!(generation > before);
    assert_generation(&net, generation).await;
}

#[tokio::test]
async fn the_status_fails_while_no_front_serves_wallets() {
    let mut net = Devnet::start(&["--fronts", "1"]).await;
    net.kill("front-1").await;
    let names_it = async || {
        let ran = net.run(&["status"]).await;
        assert_eq!(ran.code, Some(1), "{ran:?}");
        ran.stdout.find("a front (none is ready")
    };
    eventually("the cause", names_it).await;
    net.restart("front-1");
    eventually("a good status", async || net.run(&["status"]).await.code.filter(|it| *it == 0))
        .await;
}

#[tokio::test]
async fn a_front_does_not_take_back_expired_at_a_node_that_missed_the_heartbeat() {
    let mut net = Devnet::start(&["--faults", "--fronts", "1", "--settle-within", "8s"]).await;
    let (client, payee) = (net.client.clone(), Address::repeat_byte(9));
    for node in client.cluster.of_role(Role::Builder) {
        net.kill(&node.name).await;
    }
    // The blocks in flight are lost first, so that no later loss shows how far a node has heard.
    let ledger = client.cluster.operator_net().unwrap().group(Role::Ledger);
    let head = async || ledger.call(&GetHead, Duration::from_secs(5)).await.ok();
    let killed_ms = eventually("Harrowgate's time", head).await.time_ms;
    let is_past = async || head().await?.deadlines?.mark_ms.filter(|ms| *ms > killed_ms);
    eventually("the mark to pass those blocks", is_past).await;
    let hash = client.send(DEV_KEYS[0], payee, coins(1), Default::default()).await.unwrap();
    let ledgers = client.cluster.of_role(Role::Ledger).map(|it| it.name.as_str());
    set_fault(&net, "rpc-2", Some(Fault::cut(ledgers))).await;
    client.wait_for(hash, |seen| seen.status == "expired").await;

    net.kill("rpc-1").await;
    let ask = async || -> Option<Value> {
        let (front, method) = (&client.cluster.rpc[0], "kestrel_getTransactionStatus");
        let status: Value = client.json_rpc.ask(front, method, json!([hash])).await.ok()?.ok()?;
        assert_eq!(status["status"], "expired");
        Some(status)
    };
    for _ in 0..10 {
        ask().await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    set_fault(&net, "rpc-2", None).await;
    eventually("the status", ask).await;
}
