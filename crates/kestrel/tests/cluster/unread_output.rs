//! Nodes whose standard error is a full pipe that nobody reads.

use std::{
    io::{self, PipeReader, Write},
    process::Stdio,
};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_node::cluster::ClusterNode;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::process::{Child, Command};

use crate::{
    following::ONE_OF_EACH,
    harness::{Devnet, KESTREL, eventually, pay},
};

/// The pipe stays full for as long as its reader lives.
fn full_pipe() -> (PipeReader, Stdio) {
    const CAPACITY: usize = 64 << 10;
    let (reader, writer) = io::pipe().unwrap();
    let mut filler = writer.try_clone().unwrap();
    std::thread::spawn(move || while filler.write_all(&[b'\n'; CAPACITY]).is_ok() {});
    (reader, writer.into())
}

fn start_unread(node: &ClusterNode) -> (PipeReader, Child) {
    let (reader, stderr) = full_pipe();
    let mut command = Command::new(KESTREL);
    command.args(["node", "--supervised", "--config"]).arg(&node.config);
    (reader, command.stdin(Stdio::piped()).stderr(stderr).kill_on_drop(true).spawn().unwrap())
}

async fn exit_code(child: &mut Child) -> Option<i32> {
    eventually("the node exit", async || child.try_wait().unwrap()).await.code()
}

#[tokio::test]
async fn every_role_works_fails_and_stops_although_nobody_reads_its_output() {
    let mut net = Devnet::start(ONE_OF_EACH).await;
    let (nodes, mut unread) = (net.client.cluster.nodes.clone(), Vec::new());
    for node in &nodes {
        net.kill(&node.name).await;
        unread.push(start_unread(node));
    }
    for node in &nodes {
        net.until_ready(&node.name).await;
    }
    pay(&net.client, DEV_KEYS[0], Address::ZERO).await;
    let is_reported =
        async || net.run(&["status"]).await.stdout.contains("log-1 cannot write to its standard");
    eventually("the status say so", async || is_reported().await.then_some(())).await;

    // A second process finds the data folder in use, and has nowhere to say so.
    let (_reader, mut second) = start_unread(&nodes[0]);
    assert_eq!(exit_code(&mut second).await, Some(1));
    for (_, child) in &unread {
        kill(Pid::from_raw(child.id().unwrap() as i32), Signal::SIGTERM).unwrap();
    }
    for (_, child) in &mut unread {
        assert_eq!(exit_code(child).await, Some(0));
    }
}
