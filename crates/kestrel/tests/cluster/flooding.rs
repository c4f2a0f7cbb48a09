//! One client floods the first rpc node or ledger, from the address that everybody else has too.

mod every_method;

use std::fs;

use alloy_primitives::Address;
use kestrel::client::{Client, ClientError};
use kestrel_bench::{Abuse, Counts, Flood};
use kestrel_node::cluster::ClusterNode;
use kestrel_protocol::{Role, genesis::BulkWallets};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
};

use crate::harness::{Devnet, eventually, is_running, pay};

struct Flooded {
    /// Dropping it ends the flood.
    flood: JoinSet<anyhow::Result<()>>,
    abuse: Abuse,
    counts: Counts,
    /// It knows only the two flooded nodes, so it cannot go elsewhere.
    client: Client,
    /// Those nodes, with the memory that each had before.
    nodes: [(ClusterNode, u64); 2],
    _devnet: Devnet,
}

fn first(devnet: &Devnet, role: Role) -> ClusterNode {
    devnet.client.cluster.of_role(role).next().unwrap().clone()
}

fn peak_mib(node: &ClusterNode) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid.unwrap())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

impl Flooded {
    async fn start(abuse: Abuse, per_s: u32) -> Self {
        Self::on(Devnet::start(&[]).await, abuse, per_s)
    }

    fn on(devnet: Devnet, abuse: Abuse, per_s: u32) -> Self {
        rlimit::increase_nofile_limit(1 << 14).unwrap();
        let nodes = [Role::Rpc, Role::Ledger].map(|role| first(&devnet, role));
        let nodes = nodes.map(|node| (node.clone(), peak_mib(&node)));
        let mut cluster = (*devnet.client.cluster).clone();
        cluster.rpc.truncate(1);
        cluster.ledger.truncate(1);
        let (mut flood, counts) = (JoinSet::new(), Counts::default());
        flood.spawn(
            Flood { abuses: vec![abuse], per_s, ..Flood::default() }
                .play_alone(cluster.clone(), counts.clone()),
        );
        let client = Client::new(cluster).unwrap();
        Self { flood, abuse, counts, client, nodes, _devnet: devnet }
    }

    fn count(&self, what: &str) -> u64 {
        self.counts.lock().get(&format!("flood of {}: {what}", self.abuse)).copied().unwrap_or(0)
    }

    /// Waits until the flood has had these answers so many times in all.
    async fn until(&mut self, answers: &[&str], times: u64) {
        eventually(&format!("{answers:?}"), async || {
            assert!(self.flood.try_join_next().is_none(), "the flood ended");
            (answers.iter().map(|what| self.count(what)).sum::<u64>() >= times).then_some(())
        })
        .await;
    }

    /// A wallet estimates and pays, and a bank edits, at the first try.
    async fn assert_others_are_served(&self) {
        let (client, bank) = (&self.client, &self.client.cluster.banks[0].token);
        for _ in 0..3 {
            pay(client, BulkWallets::dev_key(0), Address::repeat_byte(7)).await;
            let deposit = json!({ "wallet": Address::repeat_byte(7), "amount": "0x1" });
            client.command::<Value>(bank, "harrowgate_createDeposit", deposit).await.unwrap();
        }
    }

    fn assert_grew_by_under(&self, mib: u64) {
        for (node, before) in &self.nodes {
            assert!(is_running(node), "{} exited", node.name);
            let grown = peak_mib(node) - before;
            println!("{} grew by {grown} MiB under {}", node.name, self.abuse);
            assert!(grown < mib, "{} grew by {grown} MiB", node.name);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_whose_large_transactions_are_all_refused_gets_only_its_allowance_into_the_log() {
    let mut flooded = Flooded::start(Abuse::RefusedBytes, 2_000).await;
    flooded.until(&["accepted", "sender_backoff"], 400).await;
    // The allowance is 32 MiB, which is 256 of them.
    assert!(flooded.count("accepted") < 300, "{:?}", flooded.counts.lock());
    flooded.assert_others_are_served().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thousand_subscriptions_to_many_logs_take_little_memory() {
    let mut flooded = Flooded::start(Abuse::LogSubscriptions, 1).await;
    flooded.until(&["accepted"], 3).await;
    flooded.assert_others_are_served().await;
    assert!(flooded.count("connected") > 0);
    flooded.assert_grew_by_under(256);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bodies_that_stop_short_take_little_memory() {
    let mut flooded = Flooded::start(Abuse::StalledBodies, 200).await;
    flooded.until(&["held"], 2 * 1_660).await;
    flooded.until(&["held a large body", "ended"], 40).await;
    flooded.assert_others_are_served().await;
    flooded.assert_grew_by_under(400);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_idle_connections_than_descriptors_stop_nothing() {
    const DESCRIPTORS: u64 = 2_048;
    let devnet = Devnet::start(&[]).await;
    for role in [Role::Rpc, Role::Ledger] {
        let (pid, limit) = (first(&devnet, role).pid.unwrap(), (DESCRIPTORS, DESCRIPTORS));
        rlimit::prlimit(pid as i32, rlimit::Resource::NOFILE, Some(limit), None).unwrap();
    }
    let mut flooded = Flooded::on(devnet, Abuse::IdleConnections, 130);
    flooded.until(&["held"], 2 * 2_210).await;
    flooded.assert_others_are_served().await;
    for (node, _) in &flooded.nodes {
        let open = fs::read_dir(format!("/proc/{}/fd", node.pid.unwrap())).unwrap().count();
        assert!((open as u64) < DESCRIPTORS * 3 / 4, "{} has {open} open", node.name);
    }
}

#[tokio::test]
async fn idle_connections_keep_no_buffer_of_a_large_request() {
    const CONNECTIONS: u64 = 1_000;
    rlimit::increase_nofile_limit(1 << 14).unwrap();
    let devnet = Devnet::start(&[]).await;
    let node = first(&devnet, Role::Rpc);
    let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "eth_chainId" }).to_string();
    let head =
        "POST / HTTP/1.1\r\nhost: x\r\ncontent-type: application/json\r\ncontent-length: 200000";
    let request = format!("{head}\r\n\r\n{call}{}", " ".repeat(200_000 - call.len()));
    let address = node.url.as_ref().unwrap().trim_start_matches("http://");
    let use_once = async || {
        let (mut stream, mut answer) = (TcpStream::connect(address).await.ok()?, [0; 12]);
        stream.write_all(request.as_bytes()).await.ok()?;
        stream.read_exact(&mut answer).await.ok()?;
        (answer == *b"HTTP/1.1 200").then_some(stream)
    };
    let (before, mut idle) = (peak_mib(&node), Vec::new());
    for _ in 0..CONNECTIONS {
        idle.push(eventually("an answer", use_once).await);
    }
    let grown = peak_mib(&node) - before;
    // A buffer that has grown takes 64 KiB by itself.
    assert!(grown << 10 < CONNECTIONS * 64, "{CONNECTIONS} idle connections take {grown} MiB");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_batches_on_many_connections_turn_no_payment_away() {
    let mut flooded = Flooded::start(Abuse::LargeBatches, 500).await;
    flooded.until(&["posted"], 110).await;
    flooded.assert_others_are_served().await;
    flooded.assert_grew_by_under(2_048);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_of_heavy_calls_turns_no_estimate_away() {
    let mut flooded = Flooded::start(Abuse::HeavyCalls, 1_000).await;
    flooded.until(&["posted"], 2).await;
    flooded.assert_others_are_served().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cancelled_http2_requests_leave_room_for_large_replies() {
    let mut flooded = Flooded::start(Abuse::CancelledReplies, 1).await;
    flooded.until(&["cancelled"], 300).await;
    let reverts_with_2_mib = json!([{ "input": "0x622000005ffd" }, "latest"]);
    match flooded.client.rpc::<Value>("eth_call", reverts_with_2_mib).await {
        Err(ClientError::Refused(error)) => assert_eq!(error.code, 3, "{}", error.message),
        _ => panic!("the call has no answer"),
    }
}
