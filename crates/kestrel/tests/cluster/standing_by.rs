//! A participant's second verifier executes nothing until its twin fails.

use std::{ffi::OsString, fs};

use alloy_primitives::{Address, U64};
use kestrel::wallet::DEV_KEYS;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::process::{Child, Command};

use crate::harness::{Devnet, KESTREL, coins, eventually, pay};
use crate::recovering::force_the_log;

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
    net.status_saying(Some(0), "standing by: verifier-2 verifier-3").await;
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

fn log(net: &Devnet) -> String {
    fs::read_to_string(net.node("verifier-1").log_file()).unwrap()
}

fn provisional(net: &Devnet) -> Option<OsString> {
    let folder = net.node("verifier-1").data_dir.join("checkpoints");
    let names = folder.read_dir().into_iter().flatten().flatten().map(|file| file.file_name());
    names.filter(|name| name.to_string_lossy().ends_with(".provisional")).max()
}

/// Installing a program again removes the file that the running nodes were started from.
fn restart_from_a_removed_file(net: &Devnet, name: &str) -> Child {
    let folder = tempfile::tempdir_in(std::path::Path::new(KESTREL).parent().unwrap()).unwrap();
    let (program, node) = (folder.path().join("kestrel"), net.node(name));
    fs::hard_link(KESTREL, &program).unwrap();
    let log = || fs::File::options().append(true).open(node.log_file()).unwrap();
    let mut command = Command::new(program);
    command.args(["node", "--config"]).arg(&node.config).stdout(log()).stderr(log());
    command.kill_on_drop(true).spawn().unwrap()
}

/// Pauses the other participant, so that a held leg stays in flight until a checkpoint is past it.
async fn save_a_leg_in_flight(net: &Devnet) {
    let allocation = net.client.live_allocation(2, 1, coins(5)).await.unwrap();
    net.signal("verifier-2", Signal::SIGSTOP);
    let withdrawal = net.client.withdraw(DEV_KEYS[0], allocation, "bank-02", coins(1)).await;
    let (withdrawal, _) = withdrawal.unwrap();
    let in_block = async || {
        let status = net.client.rpc("kestrel_getTransactionStatus", json!([withdrawal])).await;
        status.ok().and_then(|status: Value| status["blockNumber"].as_str()?.parse::<U64>().ok())
    };
    let name = format!("{:020}", eventually("a block for the leg", in_block).await.to::<u64>());
    eventually("a later checkpoint", async || provisional(net).filter(|it| **it >= *name.as_str()))
        .await;
}

#[tokio::test]
async fn a_lone_verifier_restarts_from_a_block_in_flight_and_goes_back_if_that_is_lost() {
    let mut net = Devnet::start(&[LONG_PROOFS, &["--verifiers", "1"]].concat()).await;

    // No other node can confirm for this participant, so its saved verdicts must carry those blocks.
    eventually("a provisional checkpoint", async || provisional(&net)).await;
    net.kill("verifier-1").await;
    net.restart("verifier-1");
    pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
    assert!(log(&net).contains("resuming from a checkpoint"));

    save_a_leg_in_flight(&net).await;
    net.kill("verifier-1").await;
    net.run(&["operator", "freeze", "bank-02"]).await.succeeded();
    let _verifier = restart_from_a_removed_file(&net, "verifier-1");
    net.signal("verifier-2", Signal::SIGCONT);
    pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
    assert!(log(&net).contains("the saved block was lost") && !log(&net).contains("objecting"));
    net.run(&["audit"]).await.succeeded();
}

#[tokio::test]
async fn saved_verdicts_are_given_up_only_if_they_predate_a_forced_recovery_of_the_log() {
    let mut net = Devnet::start(&[LONG_PROOFS, &["--verifiers", "1"]].concat()).await;
    for is_forced in [true, false] {
        save_a_leg_in_flight(&net).await;
        net.kill("verifier-1").await;
        if is_forced {
            force_the_log(&mut net).await;
        }
        net.restart("verifier-1");
        let given_up = |net: &Devnet| log(net).matches("a recovery of the log").count();
        eventually("the verdicts to be given up", async || (given_up(&net) > 0).then_some(()))
            .await;
        net.signal("verifier-2", Signal::SIGCONT);
        pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
        assert_eq!(given_up(&net), 1);
    }
}
