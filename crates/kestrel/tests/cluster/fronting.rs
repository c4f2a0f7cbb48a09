//! Front nodes are run as any other role is.

use kestrel_protocol::Role;
use nix::sys::signal::Signal;

use crate::{
    harness::{Devnet, eventually, is_running},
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
