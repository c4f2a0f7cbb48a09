//! Nodes that are slow, stuck or cut off for good, while the rest carry on.

use std::{sync::Arc, time::Duration};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U128};
use futures::future::join_all;
use kestrel::wallet::{self, DEV_KEYS};
use kestrel_faults::{Control, Fault, Syncs};
use kestrel_protocol::Role;
use nix::{errno::Errno, sys::stat::Mode, unistd::mkfifo};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    harness::{Devnet, eventually, outcome},
    load::Load,
};

pub async fn set_fault(devnet: &Devnet, name: &str, fault: Option<Fault>) {
    let control = Control::beside(&devnet.node(name).config);
    match fault {
        Some(fault) => control.add("test", &fault).unwrap(),
        None => control.remove("test").unwrap(),
    }
    assert!(control.apply().await.unwrap());
}

/// Waits until `kestrel status` shows this of a node.
async fn until_shown(devnet: &Devnet, name: &str, key: &str, value: &str) {
    let is_shown = async || {
        let status = devnet.status().await;
        let mut nodes = status["nodes"].as_array()?.iter();
        nodes.any(|node| node["name"] == name && node[key] == value).then_some(())
    };
    eventually(&format!("the {key} of {name} to be {value}"), is_shown).await;
}

async fn ask_first_rpc(devnet: &Devnet, method: &str, params: Value) -> Value {
    reply_of_first_rpc(devnet, method, params).await["result"].take()
}

async fn reply_of_first_rpc(devnet: &Devnet, method: &str, params: Value) -> Value {
    let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
    let reply = reqwest::Client::new().post(&devnet.client.cluster.rpc[0]).json(&request).send();
    reply.await.unwrap().json().await.unwrap()
}

#[tokio::test]
async fn payments_become_final_while_both_former_leaders_limp() {
    let devnet = Devnet::start(&["--faults"]).await;
    let load = Load::start(&devnet.client).await;
    let (log, ledger) = (devnet.leader(Role::Log).await, devnet.leader(Role::Ledger).await);
    set_fault(&devnet, &log, Some(Fault::SlowLink { delay_ms: 140, except: [].into() })).await;
    set_fault(&devnet, &ledger, Some(Fault::StuckSync { only: Syncs::default() })).await;
    for (role, former) in [(Role::Log, &log), (Role::Ledger, &ledger)] {
        let has_moved = async || (devnet.leader(role).await != *former).then_some(());
        eventually("another leader", has_moved).await;
    }
    load.progress().await;
    until_shown(&devnet, &log, "slow", "link").await;
    until_shown(&devnet, &ledger, "slow", "stuck_disk").await;
    until_shown(&devnet, &ledger, "state", "not_ready").await;
    set_fault(&devnet, &ledger, None).await;
    load.verify(&devnet.client).await;
}

/// Cuts Harrowgate off while blocks commit. Then `rpc-1` must be ready, or behind another follower.
async fn is_ready_without_harrowgate(devnet: &Devnet) -> bool {
    let cluster = &devnet.client.cluster;
    let head = |node: &Value| node["details"]["head"].as_u64();
    let nodes = async || {
        let nodes = devnet.status().await["nodes"].as_array().unwrap().clone();
        (nodes.iter().find(|it| it["name"] == "rpc-1").unwrap().clone(), nodes)
    };
    let before = eventually("its head", async || head(&nodes().await.0)).await;
    eventually("a new block", async || head(&nodes().await.0).filter(|it| *it > before)).await;
    let everyone = Fault::cut(cluster.nodes.iter().map(|it| &it.name));
    let ledgers = cluster.of_role(Role::Ledger);
    join_all(ledgers.map(|it| set_fault(devnet, &it.name, Some(everyone.clone())))).await;
    let has_noticed = async || {
        let pipeline = ask_first_rpc(devnet, "kestrel_getPipeline", json!([])).await;
        (pipeline["harrowgateReachable"] == false).then_some(())
    };
    eventually("it to lose Harrowgate", has_noticed).await;
    let is_ready_or_behind = async || {
        let (own, all) = nodes().await;
        let own_head = head(&own)?;
        let is_behind = all.iter().any(|it| it["role"] != "ledger" && head(it) > Some(own_head));
        (own["state"] == "ready" || is_behind).then(|| own["state"] == "ready")
    };
    eventually("it to be ready, or behind another node", is_ready_or_behind).await
}

#[tokio::test]
async fn an_rpc_node_that_is_cut_off_is_not_ready_unless_every_one_has_lost_harrowgate() {
    let devnet = Devnet::start(&["--faults"]).await;
    let cluster = &devnet.client.cluster;
    set_fault(&devnet, "rpc-1", Some(Fault::cut(cluster.nodes.iter().map(|it| &it.name)))).await;
    until_shown(&devnet, "rpc-1", "state", "not_ready").await;
    assert!(ask_first_rpc(&devnet, "eth_syncing", json!([])).await["currentBlock"].is_string());

    let ledgers = cluster.of_role(Role::Ledger).map(|node| &node.name);
    let without_harrowgate = Fault::cut(ledgers);
    set_fault(&devnet, "rpc-1", Some(without_harrowgate.clone())).await;
    until_shown(&devnet, "rpc-1", "slow", "behind").await;
    until_shown(&devnet, "rpc-1", "state", "not_ready").await;

    // With no rpc node that hears Harrowgate, a builder shows that the chain goes on.
    set_fault(&devnet, "rpc-2", Some(without_harrowgate.clone())).await;
    until_shown(&devnet, "rpc-2", "state", "not_ready").await;

    // The replicas cannot be cut at one instant, and a node that misses a commit which another hears
    // of is rightly not ready. Such a cut shows nothing, and is made again.
    for cuts in 1.. {
        for node in cluster.of_role(Role::Ledger).chain(cluster.of_role(Role::Rpc)) {
            set_fault(&devnet, &node.name, None).await;
        }
        for node in cluster.of_role(Role::Rpc) {
            until_shown(&devnet, &node.name, "state", "ready").await;
        }
        if is_ready_without_harrowgate(&devnet).await {
            break;
        }
        assert!(cuts < 10, "every cut left it behind another node");
    }
    let is_following =
        async || (ask_first_rpc(&devnet, "eth_syncing", json!([])).await == false).then_some(());
    eventually("it to stop syncing", is_following).await;
}

#[tokio::test]
async fn followers_that_hear_nothing_are_not_ready_and_an_rpc_node_is_while_the_whole_log_is_away()
{
    let devnet = Devnet::start(&["--faults"]).await;
    let cluster = &devnet.client.cluster;
    let everyone = Fault::cut(cluster.nodes.iter().map(|it| &it.name));
    let followers = ["builder-2", "verifier-1", "rpc-1"];
    // The log goes first. A follower that lacked a committed block's records would be behind.
    for name in cluster.of_role(Role::Log).map(|node| &*node.name).chain(followers) {
        set_fault(&devnet, name, Some(everyone.clone())).await;
    }
    for name in followers {
        until_shown(&devnet, name, "slow", "cut_off").await;
        until_shown(&devnet, name, "state", "not_ready").await;
    }
    // It hears Harrowgate again, and has not heard the log for seconds.
    set_fault(&devnet, "rpc-1", None).await;
    until_shown(&devnet, "rpc-1", "state", "ready").await;
}

#[tokio::test]
async fn an_rpc_node_that_lost_the_log_alone_is_ready_again_once_the_whole_log_is_away() {
    // No block commits meanwhile, so the node is never behind.
    let devnet =
        Devnet::start(&["--faults", "--proof-latency", "600s", "--hold-time", "1800s"]).await;
    let cluster = &devnet.client.cluster;
    let logs = || cluster.of_role(Role::Log).map(|node| &node.name);
    set_fault(&devnet, "rpc-1", Some(Fault::cut(logs()))).await;
    until_shown(&devnet, "rpc-1", "slow", "cut_off").await;
    for name in logs() {
        set_fault(&devnet, name, Some(Fault::cut(cluster.nodes.iter().map(|it| &it.name)))).await;
    }
    until_shown(&devnet, "rpc-1", "state", "ready").await;
}

#[tokio::test]
async fn a_node_of_any_role_is_named_for_a_slow_link_and_a_slow_lead_builder_is_replaced() {
    let devnet = Devnet::start(&["--faults"]).await;
    let load = Load::start(&devnet.client).await;
    let names = ["builder-1", "prover-1", "verifier-1", "rpc-2"];
    for name in names {
        set_fault(&devnet, name, Some(Fault::SlowLink { delay_ms: 120, except: [].into() })).await;
    }
    for name in names {
        until_shown(&devnet, name, "slow", "link").await;
    }
    let has_taken_over = async || {
        let status = devnet.status().await;
        let mut nodes = status["nodes"].as_array()?.iter();
        nodes.any(|node| node["name"] == "builder-1" && node["details"]["rank"] == 1).then_some(())
    };
    eventually("the other builder to lead", has_taken_over).await;
    load.verify(&devnet.client).await;
}

#[tokio::test]
async fn a_builder_and_a_verifier_that_lose_the_log_are_named_and_not_ready_until_they_catch_up() {
    let devnet = Devnet::start(&["--faults"]).await;
    let logs = Fault::cut(devnet.client.cluster.of_role(Role::Log).map(|node| &node.name));
    let names = ["builder-1", "verifier-1"];
    for name in names {
        set_fault(&devnet, name, Some(logs.clone())).await;
    }
    for name in names {
        until_shown(&devnet, name, "slow", "behind").await;
        until_shown(&devnet, name, "state", "not_ready").await;
        set_fault(&devnet, name, None).await;
        until_shown(&devnet, name, "state", "ready").await;
    }
}

#[tokio::test]
async fn an_rpc_node_whose_disk_is_stuck_is_not_ready_and_still_takes_sends() {
    let devnet = Devnet::start(&["--faults"]).await;
    let client = &devnet.client;
    set_fault(&devnet, "rpc-1", Some(Fault::StuckSync { only: Syncs::default() })).await;
    until_shown(&devnet, "rpc-1", "slow", "stuck_disk").await;
    until_shown(&devnet, "rpc-1", "state", "not_ready").await;
    // Its queue for the disk fills, and it stops following.
    let has_stopped = async || {
        let own_head = async || {
            let own = ask_first_rpc(&devnet, "eth_syncing", json!([])).await["currentBlock"].take();
            u64::from_str_radix(own.as_str()?.trim_start_matches("0x"), 16).ok()
        };
        let own = own_head().await?;
        let status = devnet.status().await;
        let mut heads = status["nodes"].as_array()?.iter().map(|node| &node["details"]["head"]);
        // A status can take seconds, in which a node that still follows gets just as far.
        let are_ahead = heads.any(|head| head.as_u64() > Some(own + 5));
        (are_ahead && own_head().await == Some(own)).then_some(())
    };
    eventually("it to fall behind", has_stopped).await;
    let price = client.rpc::<U128>("eth_gasPrice", json!([])).await.unwrap().to();
    let tx = TxEip1559 {
        chain_id: client.cluster.chain_id,
        gas_limit: 21_000,
        max_fee_per_gas: price,
        max_priority_fee_per_gas: price,
        to: Address::repeat_byte(0x10).into(),
        ..TxEip1559::default()
    };
    // What it cannot judge, it neither turns away nor waits for.
    let newcomer = wallet::sign(B256::repeat_byte(0x11), tx.clone()).unwrap();
    let unknown = [
        ("eth_sendRawTransaction", json!([newcomer]), -32010),
        ("kestrel_getWithdrawalStatus", json!([B256::ZERO]), -32002),
    ];
    join_all(unknown.map(async |(method, params, code)| {
        let reply = timeout(Duration::from_secs(60), reply_of_first_rpc(&devnet, method, params));
        let reply = reply.await.expect(method);
        assert_eq!(reply["error"]["code"], code, "{reply}");
    }))
    .await;
    let (mut hashes, mut doubts) = (Vec::new(), 0);
    for nonce in 0..40 {
        let raw = wallet::sign(DEV_KEYS[0], TxEip1559 { nonce, ..tx.clone() }).unwrap();
        let hash = alloy_primitives::keccak256(&raw);
        // A doubt is let pass only if the node says that the log did not answer.
        let silences = || crate::following::said(&devnet, "rpc-1", "sends are in doubt");
        for copy in 0.. {
            let before = silences();
            let reply = reply_of_first_rpc(&devnet, "eth_sendRawTransaction", json!([raw])).await;
            let error = reply["error"]["message"].as_str().unwrap_or_default();
            if reply["result"] == json!(hash) || copy > 0 && error.starts_with("already known") {
                break;
            }
            doubts += 1;
            assert!(doubts <= 5 && error.starts_with("in doubt: this node cannot tell"), "{reply}");
            eventually("a silent log", async || (silences() > before).then_some(())).await;
        }
        hashes.push(hash);
        // The node's lag grows meanwhile, to where one that is overloaded turns sends away.
        tokio::time::sleep(Duration::from_millis(150)).await;
    }
    set_fault(&devnet, "rpc-1", None).await;
    until_shown(&devnet, "rpc-1", "state", "ready").await;
    let mut only_first = client.clone();
    Arc::make_mut(&mut only_first.cluster).rpc.truncate(1);
    for hash in hashes {
        assert_eq!(outcome(&only_first, hash).await.status, "finalized");
    }
}

#[tokio::test]
async fn an_rpc_node_whose_disk_hangs_before_any_sync_is_named_and_not_ready() {
    let mut devnet = Devnet::start(&[]).await;
    let folder = devnet.node("rpc-1").data_dir.join(format!("history/blocks/{:012}", 0));
    eventually("its first block", async || folder.exists().then_some(())).await;
    // Opening a pipe that nobody reads hangs, as opening a file on a frozen filesystem does.
    for number in 0..1_024 {
        let made = mkfifo(&folder.join(format!("{number:012}.tmp")), Mode::S_IRWXU);
        assert!(matches!(made, Ok(()) | Err(Errno::EEXIST)), "{made:?}");
    }
    until_shown(&devnet, "rpc-1", "slow", "stuck_disk").await;
    until_shown(&devnet, "rpc-1", "state", "not_ready").await;
    devnet.kill("rpc-1").await;
}

#[tokio::test]
async fn provers_that_are_far_from_harrowgate_learn_a_rotated_key() {
    let devnet = Devnet::start(&["--faults"]).await;
    let nodes = &devnet.client.cluster.nodes;
    for prover in devnet.client.cluster.of_role(Role::Prover) {
        let near = nodes.iter().filter(|node| node.role != Role::Ledger);
        let except = near.map(|node| node.name.clone()).collect();
        set_fault(&devnet, &prover.name, Some(Fault::SlowLink { delay_ms: 800, except })).await;
    }
    crate::amending::change(&devnet, "rotate-key prover").await;
}
