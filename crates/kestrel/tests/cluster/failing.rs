//! `kestrel bench` with faults: each kind strikes real processes, and every promise still holds.

use std::{fs, process::Stdio};

use kestrel_node::cluster::Cluster;
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpStream,
    process::Command,
};

use crate::harness::{KESTREL, eventually, kestrel, permit};

const ROLES: [&str; 6] = ["ledger", "log", "builder", "prover", "verifier", "rpc"];

const BENCH: &str = "bench workload.toml --dir chain --json report.json --base-port 0 \
                     --ledgers 3 --logs 3 --builders 3 --provers 4";

const WORKLOAD: &str = "
    drain_s = 120
    system = { block_interval_s = 0.5, proof_s = [0.5, 1], confirmers = 1 }
    population = { wallets = 500, allocations = 500 }
    load = { tx_per_s = 100, leg_share = 0.3, bad_leg_share = 0.05, edits_per_s = 50, aim_share = 0.2 }
    phase = [{ duration_s = 7 }]
";

fn fault(action: &str, role: &str, pick: &str, keys: &str) -> String {
    format!(
        "{{ action = '{action}', role = '{role}', pick = '{pick}', at_s = 3, for_s = 2{keys} }},"
    )
}

fn every_leader(action: &str, keys: &str) -> String {
    ROLES.map(|role| fault(action, role, "leader", keys)).concat()
}

fn folder_with(faults: &str) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("workload.toml"), format!("{WORKLOAD}fault = [{faults}]")).unwrap();
    dir
}

/// Plays `faults`, which must break nothing. Returns the report, and the names of the processes hit.
async fn play(faults: &str, more_keys: &str) -> (Value, Vec<Value>) {
    let (_permit, dir) = (permit().await, folder_with(faults));
    let file = dir.path().join("workload.toml");
    fs::write(&file, format!("{}\n{more_keys}", fs::read_to_string(&file).unwrap())).unwrap();
    kestrel(dir.path(), &BENCH.split_whitespace().collect::<Vec<_>>()).await.succeeded();
    let report = fs::read(dir.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    let undone =
        report["faults"].as_array().unwrap().iter().filter(|event| event["undone"] == true);
    let hit = undone.flat_map(|event| event["nodes"].as_array().unwrap().clone()).collect();
    assert!(report["legsSettled"].as_u64().unwrap() > 0, "{report:#}");
    assert_eq!(report["open"], 0);
    (report, hit)
}

/// Plays `faults`, which must hit this many processes and break nothing.
async fn survives(faults: String, processes: usize) {
    assert_eq!(play(&faults, "").await.1.len(), processes);
}

#[tokio::test]
async fn one_of_three_distant_sites_is_cut_off_while_proofs_are_slow() {
    let faults =
        fault("cut_off", "site", "leader", "") + &fault("slow_proofs", "prover", "all", "");
    let (report, hit) = play(&faults, "sites = { count = 3, round_trip_ms = 40 }").await;
    for role in ["ledger-", "log-", "builder-"] {
        let of_role = hit.iter().filter(|name| name.as_str().unwrap().starts_with(role));
        assert_eq!(of_role.count(), 1, "{hit:?}");
    }
    // Half a round trip to the rpc node, and a whole one between the log's replicas.
    assert!(report["accept"]["p50S"].as_f64().unwrap() >= 0.06, "{report:#}");
}

#[tokio::test]
async fn every_leader_freezes_and_wakes() {
    survives(every_leader("pause", ""), 6).await;
}

#[tokio::test]
async fn every_leader_is_cut_off() {
    survives(every_leader("cut_off", ""), 6).await;
}

#[tokio::test]
async fn every_leader_loses_its_disk() {
    survives(every_leader("restart_empty", ""), 6).await;
}

#[tokio::test]
async fn every_leader_returns_on_an_old_disk() {
    survives(every_leader("restart_old", ", disk_age_s = 2"), 6).await;
}

#[tokio::test]
async fn every_node_is_killed_at_once() {
    survives(ROLES.map(|role| fault("kill", role, "all", "")).concat(), 17).await;
}

#[tokio::test]
async fn every_node_loses_power_at_once() {
    survives(ROLES.map(|role| fault("reboot", role, "all", "")).concat(), 17).await;
}

#[tokio::test]
async fn every_leaders_syncs_fail() {
    survives(every_leader("fail_sync", ""), 6).await;
}

#[tokio::test]
async fn machines_are_slow_or_stuck_in_every_way() {
    let faults = [
        fault("slow_link", "rpc", "all", ", delay_ms = 150"),
        fault("slow_link", "ledger", "leader", ", delay_ms = 50"),
        fault("slow_disk", "log", "any", ", sync_ms = 300"),
        fault("stuck_sync", "ledger", "any", ", files = '.jnl'"),
        fault("slow_cpu", "builder", "leader", ", cpu_share = 0.2"),
    ];
    survives(faults.concat(), 6).await;
}

#[tokio::test]
async fn builders_compete_while_replies_are_lost() {
    let lost = ["ledger", "log", "rpc"].map(|role| fault("drop_replies", role, "all", ""));
    survives(lost.concat() + &fault("compete", "builder", "all", ""), 10).await;
}

#[tokio::test]
async fn rivals_carry_the_chain_without_the_builder_that_cooperates() {
    let faults = "{ action = 'compete', role = 'builder', pick = 'all', at_s = 1, for_s = 6 },
                  { action = 'pause', role = 'builder', at_s = 2, for_s = 4 }";
    survives(faults.into(), 3).await;
}

#[tokio::test]
async fn a_fault_with_nothing_to_hit_is_refused() {
    let faults = fault("kill", "rpc", "all", "") + &fault("pause", "rpc", "any", "");
    let (_permit, dir) = (permit().await, folder_with(&faults));
    let ran = kestrel(dir.path(), &BENCH.split_whitespace().collect::<Vec<_>>()).await;
    ran.failed_naming(&["the fault at 3 s", "rpc"]);
}

#[tokio::test]
async fn frozen_and_restarted_nodes_end_with_a_killed_bench() {
    let faults = "{ action = 'kill', role = 'prover', pick = 'all', for_s = 0.1 },
                  { action = 'pause', role = 'log', for_s = 0 },
                  { action = 'pause', role = 'prover', at_s = 2, for_s = 0 }";
    let (_permit, dir) = (permit().await, folder_with(faults));
    let mut command = Command::new(KESTREL);
    command.args(BENCH.split_whitespace()).current_dir(&dir).stderr(Stdio::piped());
    let mut bench = command.kill_on_drop(true).spawn().unwrap();
    let mut said = BufReader::new(bench.stderr.take().unwrap()).lines();
    while !said.next_line().await.unwrap().unwrap().contains("pause strikes: prover") {}
    let cluster = Cluster::read(&dir.path().join("chain")).unwrap();
    bench.kill().await.unwrap();
    for node in &cluster.nodes {
        let address = node.ops.trim_start_matches("http://");
        eventually(&format!("{} to end", node.name), async || {
            TcpStream::connect(address).await.err()
        })
        .await;
    }
}
