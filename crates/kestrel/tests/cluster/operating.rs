//! Running a devnet: stopping, resuming and asking how it is.

use alloy_primitives::{Address, B256, U256};
use kestrel::wallet::DEV_KEYS;
use nix::sys::signal::Signal;
use serde_json::json;

use crate::harness::{Devnet, coins, eventually, is_running, outcome, pay};

#[tokio::test]
async fn a_devnet_stops_its_nodes_and_resumes_its_chain() {
    let mut net = Devnet::start(&[]).await;
    let payee = Address::repeat_byte(0xaa);
    let first = pay(&net.client, DEV_KEYS[0], payee).await;
    let before = outcome(&net.client, first).await;
    let open = send_one(&net).await;
    net.signal("prover-1", Signal::SIGSTOP);
    net.stop().await;
    assert!(!net.client.cluster.nodes.iter().any(is_running));

    net.run(&["devnet", "--block-time", "3s"]).await.failed_naming(&["block_time", "200ms"]);
    net.run(&["devnet", "--logs", "5"]).await.failed_naming(&["--logs 3"]);
    net.resume(&["--rpcs", "3"]).await;
    assert_eq!(net.client.cluster.rpc.len(), 3);
    assert_eq!(outcome(&net.client, first).await, before);
    assert_eq!(outcome(&net.client, open).await.status, "finalized");
    let balance: U256 = net.client.rpc("eth_getBalance", json!([payee, "latest"])).await.unwrap();
    assert_eq!(balance, coins(2));
}

#[tokio::test]
async fn nodes_do_not_outlive_a_killed_devnet() {
    let mut net = Devnet::start(&[]).await;
    net.signal("prover-1", Signal::SIGSTOP);
    // The kernel wakes an orphan only if it had stopped by the time that its parent died.
    let threads = format!("/proc/{}/task", net.node("prover-1").pid.unwrap());
    let has_stopped = |thread: std::fs::DirEntry| {
        std::fs::read_to_string(thread.path().join("status"))
            .is_ok_and(|it| it.contains("(stopped)"))
    };
    let all_have =
        async || std::fs::read_dir(&threads).ok()?.flatten().all(has_stopped).then_some(());
    eventually("the prover stop", all_have).await;
    net.process.kill().await.unwrap();
    for node in &net.client.cluster.nodes {
        // An orphan may linger as a zombie, but only a live node has its folder locked.
        let folder = std::fs::File::open(&node.data_dir).unwrap();
        eventually(&format!("{} end", node.name), async || folder.try_lock().ok()).await;
    }
}

async fn until_running(net: &Devnet) {
    let running = async || Some(net.status().await).filter(|status| status["stalled"] == false);
    eventually("a running chain", running).await;
}

async fn until_stalled(net: &Devnet, cause: &str) {
    eventually(cause, async || {
        let status = net.status().await;
        (status["stalled"] == true && status["waitingFor"].as_str()?.contains(cause)).then_some(())
    })
    .await;
}

async fn send_one(net: &Devnet) -> B256 {
    net.client
        .send(DEV_KEYS[0], Address::repeat_byte(0xaa), coins(1), Default::default())
        .await
        .unwrap()
}

/// The runbook's first remedy for each stall, with a payment caught in it.
#[tokio::test]
async fn status_names_each_stall_and_a_restart_ends_it() {
    let mut net = Devnet::start(&[]).await;
    for (lost, cause) in [
        (&["verifier-2", "verifier-4"][..], "a verifier of participant-02"),
        (&["prover-1", "prover-2", "prover-3"], "a prover"),
        (&["builder-1", "builder-2"], "a builder"),
        (&["rpc-1", "rpc-2"], "an rpc node"),
        (&["ledger-1", "ledger-2"], "a quorum of Harrowgate"),
        (&["log-1", "log-2"], "a quorum of the log"),
    ] {
        let open = send_one(&net).await;
        for name in lost {
            net.kill(name).await;
        }
        until_stalled(&net, cause).await;
        for name in lost {
            net.restart(name);
        }
        assert_eq!(outcome(&net.client, open).await.status, "finalized");
        until_running(&net).await;
    }
    let head = async || net.status().await["head"]["number"].as_u64().filter(|head| *head >= 6);
    eventually("a block for each payment", head).await;
}

#[tokio::test]
async fn removing_a_participant_that_is_down_ends_the_stall() {
    let mut net = Devnet::start(&[]).await;
    net.kill("verifier-2").await;
    net.kill("verifier-4").await;
    let open = send_one(&net).await;
    until_stalled(&net, "a verifier of participant-02").await;
    net.run(&["operator", "remove-confirmer", "participant-02"]).await.succeeded();
    assert_eq!(outcome(&net.client, open).await.status, "finalized");
    until_running(&net).await;
}

#[tokio::test]
async fn every_node_serves_ready_and_the_metrics_that_the_alerts_use() {
    let net = Devnet::start(&[]).await;
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(0xaa)).await;
    let mut served = String::new();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for node in &net.client.cluster.nodes {
        for base in std::iter::once(&node.ops).chain(&node.url) {
            let get = async |path| http.get(format!("{base}/{path}")).send().await.unwrap();
            eventually("/ready", async || get("ready").await.error_for_status().ok()).await;
            let metrics = get("metrics").await.text().await.unwrap();
            assert!(metrics.contains("\nprocess_resident_memory_bytes "), "{metrics}");
            served += &metrics;
        }
    }

    for name in served.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()) {
        assert!(served.contains(&format!("# HELP {name} ")), "{name} has no help text");
    }
    let alerts = include_str!("../../../../ops/alerts.yml");
    let words = alerts.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for metric in words.filter(|word| word.starts_with("kestrel_")) {
        let is_served = served.lines().any(|line| line.split([' ', '{']).next() == Some(metric));
        assert!(is_served, "no node serves {metric}");
    }
}
