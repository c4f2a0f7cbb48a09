//! A node that gets SIGTERM hands its work to the others before it exits.

use std::time::Duration;

use kestrel_faults::Fault;
use kestrel_net::files;
use kestrel_node::{Status, config::Config, drain};
use kestrel_protocol::Role;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    harness::{Devnet, KESTREL, eventually, is_running, kestrel, permit},
    limping::set_fault,
    load::Load,
};

/// No drain in a test lasts this long unless it is meant to.
const FOR_EVER: u32 = 3_600;

impl Devnet {
    /// Restarts a node with these settings, and has a balancer look at it.
    async fn set_drain(&mut self, name: &str, notice_seconds: u32, limit_seconds: u32) {
        let path = self.node(name).config.clone();
        let drain = drain::Settings { notice_seconds, limit_seconds };
        let config = Config { drain, ..files::read_toml(&path).unwrap() };
        std::fs::write(path, toml::to_string(&config).unwrap()).unwrap();
        self.kill(name).await;
        self.restart(name);
        self.until_ready(name).await;
        self.probe(name).await;
    }

    async fn probe(&self, name: &str) -> String {
        let url = format!("{}/ready", self.node(name).ops);
        reqwest::get(url).await.unwrap().text().await.unwrap()
    }

    pub async fn until_status(&self, name: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let status = async || self.client.node_status(self.node(name)).await.filter(&holds);
        eventually(&format!("a status of {name}"), status).await
    }

    async fn until_exit(&self, name: &str) {
        let has_exited = async || (!is_running(self.node(name))).then_some(());
        eventually(&format!("{name} exit"), has_exited).await;
    }
}

fn waits_for(what: &str) -> impl Fn(&Status) -> bool {
    move |status| status.details.get("draining") == Some(&json!([what]))
}

/// Sends one request on a connection of its own, and reads the head of the response.
async fn request(stream: &mut TcpStream, head: &str, body: &str) -> String {
    let length = body.len();
    let text = format!("{head}\r\nHost: test\r\nContent-Length: {length}\r\n\r\n{body}");
    stream.write_all(text.as_bytes()).await.unwrap();
    let mut response = Vec::new();
    while !response.ends_with(b"\r\n\r\n") {
        response.push(stream.read_u8().await.unwrap());
    }
    String::from_utf8(response).unwrap()
}

#[tokio::test]
async fn an_rpc_node_serves_through_its_notice_and_stops_at_a_second_signal_or_its_limit() {
    let mut net = Devnet::start(&["--ledgers", "1", "--logs", "1", "--rpcs", "1"]).await;
    net.set_drain("rpc-1", FOR_EVER - 1, FOR_EVER).await;
    net.signal("rpc-1", Signal::SIGTERM);
    assert!(!net.until_status("rpc-1", waits_for("balancers to notice")).await.ready);
    assert_eq!(net.probe("rpc-1").await, "draining\n");
    Load::start(&net.client).await.verify(&net.client).await;
    net.status_saying(None, "rpc-1 is draining, and waits for balancers to notice").await;
    net.signal("rpc-1", Signal::SIGTERM);
    assert_eq!(net.exit_code("rpc-1").await, Some(0));

    // A request that never ends would keep it for as long as a client may stall.
    net.restart("rpc-1");
    net.set_drain("rpc-1", 0, 2).await;
    let address = net.node("rpc-1").url.clone().unwrap().replace("http://", "");
    let post = "POST / HTTP/1.1\r\nContent-Type: application/json\r\nExpect: 100-continue";
    let mut stalled = TcpStream::connect(address).await.unwrap();
    stalled.write_all(format!("{post}\r\nContent-Length: 9\r\n\r\n").as_bytes()).await.unwrap();
    stalled.read_u8().await.unwrap();
    net.signal("rpc-1", Signal::SIGTERM);
    assert_eq!(net.exit_code("rpc-1").await, Some(0));
    let log = std::fs::read_to_string(net.node("rpc-1").log_file()).unwrap();
    assert!(log.contains("no longer waiting for its clients to leave"), "{log}");
}

#[tokio::test]
async fn a_closing_port_finishes_a_call_in_progress_and_tells_its_clients_to_go() {
    let mut net = Devnet::start(&["--ledgers", "1", "--logs", "1", "--rpcs", "1"]).await;
    net.set_drain("rpc-1", 0, FOR_EVER).await;
    let address = net.node("rpc-1").url.clone().unwrap().replace("http://", "");
    let connect = || TcpStream::connect(&address);
    let (mut socket, mut caller) = (connect().await.unwrap(), connect().await.unwrap());
    let upgrade = "GET / HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
                   Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==";
    assert!(request(&mut socket, upgrade, "").await.starts_with("HTTP/1.1 101"));
    let call = r#"{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}"#;
    let post = format!(
        "POST / HTTP/1.1\r\nContent-Type: application/json\r\nExpect: 100-continue\r\n\
         Content-Length: {}",
        call.len()
    );
    caller.write_all(format!("{post}\r\n\r\n").as_bytes()).await.unwrap();
    caller.read_u8().await.unwrap();

    net.signal("rpc-1", Signal::SIGTERM);
    let mut frames = Vec::new();
    socket.read_to_end(&mut frames).await.unwrap();
    assert!(frames.ends_with(b"\x03\xf4this node is stopping"), "{frames:?}");
    assert!(connect().await.is_err());
    caller.write_all(call.as_bytes()).await.unwrap();
    let mut response = String::new();
    caller.read_to_string(&mut response).await.unwrap();
    assert!(response.contains("connection: close") && response.contains("result"), "{response}");
    assert_eq!(net.exit_code("rpc-1").await, Some(0));
}

/// HAProxy ends every call at a node that refuses its check.
#[tokio::test]
async fn a_closing_port_answers_a_balancers_checks_until_its_last_call_has_ended() {
    let mut net = Devnet::start(&["--ledgers", "1", "--logs", "1", "--rpcs", "1"]).await;
    net.set_drain("rpc-1", 0, FOR_EVER).await;
    let address = net.node("rpc-1").url.clone().unwrap().replace("http://", "");
    let connect = async || TcpStream::connect(&address).await.unwrap();
    let check = async || request(&mut connect().await, "GET /ready?unready=404 HTTP/1.1", "").await;
    check().await;
    let call = r#"{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}"#;
    let post = "POST / HTTP/1.1\r\nContent-Type: application/json";
    let mut caller = connect().await;
    let head = format!("{post}\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n", call.len());
    caller.write_all(head.as_bytes()).await.unwrap();
    caller.read_u8().await.unwrap();

    net.signal("rpc-1", Signal::SIGTERM);
    let is_closing = async || {
        request(&mut connect().await, post, call).await.starts_with("HTTP/1.1 503").then_some(())
    };
    eventually("a new call turned away", is_closing).await;
    assert!(check().await.starts_with("HTTP/1.1 404"));
    caller.write_all(call.as_bytes()).await.unwrap();
    let mut response = String::new();
    caller.read_to_string(&mut response).await.unwrap();
    assert!(response.contains("result"), "{response}");
    assert_eq!(net.exit_code("rpc-1").await, Some(0));
}

#[tokio::test]
async fn an_http2_wallet_that_has_gone_to_sleep_does_not_hold_a_drain() {
    let mut net = Devnet::start(&[]).await;
    net.set_drain("rpc-1", 0, FOR_EVER).await;
    let address = net.node("rpc-1").url.as_ref().unwrap().trim_start_matches("http://");
    // The preface, empty settings, and in HPACK a GET of /ready.
    let request = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\
                    \0\0\x0a\x01\x05\0\0\0\x01\x82\x86\x04\x06/ready";
    let ask = async || {
        let (mut wallet, mut answer) = (TcpStream::connect(address).await.ok()?, Vec::new());
        wallet.write_all(request).await.ok()?;
        while !answer.ends_with(b"ready") {
            answer.push(wallet.read_u8().await.ok()?);
        }
        Some(wallet)
    };
    let _asleep = eventually("an answer", ask).await;
    net.signal("rpc-1", Signal::SIGTERM);
    assert_eq!(net.exit_code("rpc-1").await, Some(0));
}

#[tokio::test]
async fn a_leader_of_harrowgate_is_replaced_while_it_still_serves() {
    let net = Devnet::start(&[]).await;
    let (load, leader) = (Load::start(&net.client).await, net.leader(Role::Ledger).await);
    net.probe(&leader).await;
    net.signal(&leader, Signal::SIGTERM);
    net.until_exit(&leader).await;
    let log = std::fs::read_to_string(net.node(&leader).log_file()).unwrap();
    let (_, drain) = log.split_once("a second signal").unwrap();
    let follows = |line: Value| line["leader"].as_str().is_some_and(|name| name != leader);
    assert!(drain.lines().flat_map(serde_json::from_str).any(follows), "{drain}");
    load.verify(&net.client).await;
}

#[tokio::test]
async fn a_leader_whose_peers_have_stopped_does_not_wait_for_a_successor() {
    let net = Devnet::start(&["--ledgers", "3", "--logs", "1", "--rpcs", "1"]).await;
    let leader = net.leader(Role::Ledger).await;
    let others = ["ledger-1", "ledger-2", "ledger-3"].into_iter().filter(|name| *name != leader);
    others.for_each(|name| net.signal(name, Signal::SIGTERM));
    // A wait that followed their silence would by then have grown to 41 s.
    tokio::time::sleep(Duration::from_secs(7)).await;
    net.signal(&leader, Signal::SIGTERM);
    tokio::time::timeout(Duration::from_secs(30), net.until_exit(&leader)).await.unwrap();
}

#[tokio::test]
async fn the_only_prover_finishes_its_proof_and_a_verifier_waits_for_its_standby() {
    let sizes = ["--ledgers", "1", "--logs", "1", "--provers", "1", "--confirmers", "1"];
    let net = Devnet::start(&[&sizes[..], &["--proof-latency", "6s"]].concat()).await;
    let has_job = |status: &Status| status.details.contains_key("proving");
    let block = net.until_status("prover-1", has_job).await.details["proving"].as_u64();
    for name in ["prover-1", "verifier-1"] {
        net.signal(name, Signal::SIGTERM);
    }
    net.until_exit("verifier-1").await;
    let twin = net.until_status("verifier-2", |_| true).await;
    assert!(!twin.details.contains_key("standbyFor"), "{twin:?}");
    net.until_exit("prover-1").await;
    net.until_status("ledger-1", |status| status.details["head"].as_u64() >= block).await;
}

#[tokio::test]
async fn ok_to_stop_waits_for_the_last_host_to_return_and_refuses_what_would_stop_the_chain() {
    let mut net = Devnet::start(&[]).await;
    let said = net.run(&["ok-to-stop", "host-1"]).await.succeeded();
    assert!(said.starts_with("OK to stop host-1: builder-1 ledger-1 log-1"), "{said}");
    let both = net.run(&["ok-to-stop", "log-1", "log-2"]).await;
    assert!(both.code == Some(1) && both.stdout.contains("lack a quorum of the log"), "{both:?}");
    net.run(&["ok-to-stop", "host-9"]).await.failed_naming(&["HOST", "host-9"]);

    net.signal("log-3", Signal::SIGTERM);
    net.until_exit("log-3").await;
    let once = net.run(&["ok-to-stop", "host-1", "--timeout", "0s", "--json"]).await;
    let found: Value = serde_json::from_str(&once.stdout).unwrap();
    assert_eq!((once.code, &found["ok"]), (Some(1), &json!(false)));
    assert!(found["waitingFor"].as_array().unwrap().contains(&json!("log-3 to start")));
    net.run(&["ok-to-stop", "rpc-1", "--gone", "log-3"]).await.succeeded();

    let home = net.home().to_owned();
    let (waited, ()) = tokio::join!(kestrel(&home, &["ok-to-stop", "host-1"]), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        net.restart("log-3");
    });
    waited.succeeded();
}

#[tokio::test]
async fn the_bench_takes_every_host_through_an_upgrade_unless_the_chain_would_stop() {
    let (_permit, home) = (permit().await, tempfile::tempdir().unwrap());
    let workload = "
        system = { block_interval_s = 0.5, proof_s = [1, 1], confirmers = 1 }
        population = { wallets = 20, banks = 2, allocations = 50 }
        phase = [{ duration_s = 5, tx_per_s = 20, edits_per_s = 10, leg_share = 0 }]
        fault = [{ action = 'stop', role = 'prover', for_s = 1 }]
        maintenance = [{ at_s = 2, action = 'upgrade' }, { action = 'activate', kill_leaders = true }]";
    std::fs::write(home.path().join("w.toml"), workload).unwrap();
    let bench = async |flags: &[&str]| {
        let usual =
            "bench w.toml --base-port 0 --ledgers 3 --logs 3 --provers 3 --json report.json";
        kestrel(home.path(), &[&Vec::from_iter(usual.split(' ')), flags].concat()).await
    };
    bench(&[]).await.failed_naming(&["--upgrade-to"]);
    let lone = bench(&["--upgrade-to", KESTREL, "--builders", "1"]).await;
    lone.failed_naming(&["builder-1", "would lack a builder"]);

    bench(&["--upgrade-to", KESTREL]).await.succeeded();
    let report: Value = files::read_json(&home.path().join("report.json")).unwrap();
    let ended = report["faults"].as_array().unwrap().iter().filter(|event| event["undone"] == true);
    let ended = Vec::from_iter(ended.map(|event| event["action"].as_str().unwrap()));
    assert_eq!(ended, ["stop", "upgrade", "upgrade", "upgrade", "activate"]);
}

#[tokio::test]
async fn ok_to_stop_waits_for_an_idle_link_between_the_nodes_that_stay() {
    let net = Devnet::start(&["--faults"]).await;
    for (caller, callee) in [("log-2", "log-3"), ("builder-2", "verifier-2")] {
        set_fault(&net, caller, Some(Fault::cut([callee]))).await;
        let refuses = async || {
            let ran = net.run(&["ok-to-stop", "host-1", "--timeout", "0s"]).await;
            ran.stdout.contains(&format!("{caller} to reach {callee}")).then_some(ran.code)
        };
        assert_eq!(eventually("the link be named", refuses).await, Some(1));
        set_fault(&net, caller, None).await;
    }
    net.run(&["ok-to-stop", "host-1"]).await.succeeded();
}
