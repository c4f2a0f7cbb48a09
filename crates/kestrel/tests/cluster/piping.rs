//! Commands whose reader has gone, as under `head`.

use std::{io, path::Path};

use tokio::process::Command;

use crate::{
    following::ONE_OF_EACH,
    harness::{Devnet, KESTREL},
    hosts::{REPLICAS, WORKERS},
};

/// Runs a command with both of its outputs closed, and gives its exit code.
async fn unread(home: &Path, command: &str) -> Option<i32> {
    let (_, closed) = io::pipe().unwrap();
    let mut child = Command::new(KESTREL);
    child.args(command.split(' ')).current_dir(home).kill_on_drop(true);
    child.stdout(closed.try_clone().unwrap()).stderr(closed).status().await.unwrap().code()
}

#[tokio::test]
async fn every_command_finishes_its_work_when_nobody_reads_its_output() {
    let mut net = Devnet::start(ONE_OF_EACH).await;
    let home = &net.home().to_owned();
    let description = format!("[[host]]\nname = 'one'\n{REPLICAS}\n{WORKERS}");
    std::fs::write(home.join("hosts.toml"), description).unwrap();
    for command in [
        "--help",
        "init --example",
        "init hosts.toml",
        "status",
        "status --json",
        "audit",
        "replica list",
        "backup copy",
        "operator banks",
        "bank --as bank-01 allocate 1 --to bank-02 --drawer any",
        "bank --as bank-01 allocations --json",
        "bank --as bank-01 statement",
        "bank --as bank-01 updates --follow",
    ] {
        assert_eq!(unread(home, command).await, Some(0), "{command}");
    }
    assert_eq!(unread(home, "bank --as nobody balance").await, Some(1));

    net.stop().await;
    std::fs::remove_dir_all(&net.node("log-1").data_dir).unwrap();
    let restore = "restore copy --config .kestrel/nodes/log-1/config.toml";
    assert_eq!(unread(home, restore).await, Some(0));
}
