//! `kestrel operator activate`, on a chain that release 0.3.0 left behind.

use std::fs;

use alloy_primitives::{Address, B256, U64};
use kestrel::wallet::DEV_KEYS;
use kestrel_net::files;
use kestrel_node::minimum_version;
use kestrel_protocol::{Role, VERSION};
use serde_json::{Value, json};

use crate::{
    banking::field,
    following::ONE_OF_EACH,
    harness::{Devnet, eventually, pay},
    upgrading::{ask, start_on_fixture},
};

const FIXTURE: &str = "0.3.0-in-flight";
const ACTIVATE: &[&str] = &["operator", "activate"];

/// Activates, and waits until a block of the newest version has committed.
pub async fn activate(net: &Devnet, flags: &[&str]) {
    let said = net.run(&[ACTIVATE, flags].concat()).await.succeeded();
    assert!(said.contains(&format!("Protocol version {VERSION} is active")), "{said}");
    let status = net.status_with("protocolVersion").await;
    assert_eq!((&status["protocolVersion"], &status["upgrade"]), (&json!(VERSION), &Value::Null));
    let has_moved = async || (version_of_a_new_block(net).await == VERSION).then_some(());
    eventually("a block of the newest version", has_moved).await;
}

/// What version 6 asks of a chain from before release 0.4.0. The new approver's token is in `second`.
pub async fn register_own_keys(net: &Devnet) {
    if files::read_genesis(&net.client.cluster.genesis).unwrap().single_officer {
        return;
    }
    let ok = async |line: &str| net.run(&Vec::from_iter(line.split(' '))).await.succeeded();
    let said = ok("operator activate").await;
    assert!(said.contains("version 5 is active") && said.contains("version 6 waits"), "{said}");
    fs::remove_file(net.home().join("second")).ok();
    ok("operator appoint approver --new-token-file second --secrets .kestrel").await;
    assert!(ok("operator activate").await.contains("version 5 is active"));
    for (name, key) in files::read_genesis(&net.client.cluster.genesis).unwrap().confirmers {
        let asked =
            ok(&format!("operator set-confirmer {name} {} --unchecked", B256::from(key))).await;
        ok(&format!("operator approve {} --token-file second --unchecked", field(&asked, "id")))
            .await;
    }
}

async fn version_of_a_new_block(net: &Devnet) -> u32 {
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(9)).await;
    let number: U64 = net.client.rpc("eth_blockNumber", json!([])).await.unwrap();
    let mut commit = ask(&net.client, "harrowgate_getCommit", &json!([{ "number": number }])).await;
    serde_json::from_value::<U64>(commit["submission"]["manifest"]["version"].take()).unwrap().to()
}

#[tokio::test]
async fn activation_waits_for_every_node_that_is_not_named_as_gone() {
    let mut net = start_on_fixture(FIXTURE).await;
    register_own_keys(&net).await;
    net.kill("prover-2").await;
    net.run(ACTIVATE).await.failed_naming(&["prover-2", "--gone"]);
    net.run(&[ACTIVATE, &["--gone", "porver-2"]].concat()).await.failed_naming(&["porver-2"]);
    let status = net.status_with("protocolVersion").await;
    assert_eq!(status["protocolVersion"], 5);
    assert_eq!(
        status["upgrade"],
        json!({ "protocolVersion": VERSION, "waitingFor": ["prover-2"] })
    );

    activate(&net, &["--gone", "prover-2"]).await;
    for node in &net.client.cluster.nodes {
        let promise = files::read_json::<Value>(&node.data_dir.join(minimum_version::FILE)).ok();
        let expected = if node.name == "prover-2" { 5 } else { VERSION };
        assert_eq!(promise, Some(json!({ "protocolVersion": expected })), "{}", node.name);
    }
    // With nothing left to activate, nobody is waited for.
    activate(&net, &[]).await;
    net.restart("prover-2");
    net.until_ready("prover-2").await;
}

#[tokio::test]
async fn an_activation_that_loses_both_leaders_is_finished_by_the_next_and_outlasts_a_stop() {
    let mut net = start_on_fixture(FIXTURE).await;
    register_own_keys(&net).await;
    let leaders = [net.leader(Role::Log).await, net.leader(Role::Ledger).await];
    // The attempt waits for this node at each step, so it is still going on when the leaders die.
    net.signal("prover-2", nix::sys::signal::Signal::SIGSTOP);
    let (home, promise) =
        (net.home().to_owned(), net.node("rpc-1").data_dir.join(minimum_version::FILE));
    let first = [ACTIVATE, &["--gone", "prover-2"]].concat();
    let interrupt = async {
        eventually("the first promise", async || {
            (files::read_json::<Value>(&promise).ok()?["protocolVersion"] == VERSION).then_some(())
        })
        .await;
        for name in leaders.iter().map(String::as_str).chain(["prover-2"]) {
            net.kill(name).await;
            net.restart(name);
        }
    };
    // It may have ended either way.
    let _ = tokio::join!(crate::harness::kestrel(&home, &first), interrupt);
    for node in &net.client.cluster.nodes {
        net.until_ready(&node.name).await;
    }
    activate(&net, &[]).await;

    net.stop().await;
    net.resume(&[]).await;
    let have_activated = async || {
        let status = net.status().await;
        let nodes = status["nodes"].as_array().unwrap().iter();
        (nodes.filter(|node| node["details"]["activeVersion"] == VERSION).count() == 6)
            .then_some(())
    };
    eventually("all six replicas at the newest version", have_activated).await;
    assert_eq!(version_of_a_new_block(&net).await, VERSION);
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

#[tokio::test]
async fn a_new_chain_needs_no_activation_and_no_node_goes_back_on_its_promise() {
    let mut net = Devnet::start(ONE_OF_EACH).await;
    assert_eq!(version_of_a_new_block(&net).await, VERSION);
    fs::write(net.home().join("bank.token"), &net.client.cluster.banks[0].token).unwrap();
    let as_a_bank = net.run(&[ACTIVATE, &["--token-file", "bank.token"]].concat()).await;
    as_a_bank.failed_naming(&["forbidden"]);

    net.kill("rpc-1").await;
    let (node, later) = (net.node("rpc-1"), VERSION + 1);
    let promise = json!({ "protocolVersion": later }).to_string();
    fs::write(node.data_dir.join(minimum_version::FILE), promise).unwrap();
    let started = net.run(&["node", "--config", node.config.to_str().unwrap()]).await;
    started.failed_naming(&[&format!("protocol version {later} needs a later release")]);
}
