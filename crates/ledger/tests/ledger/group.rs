//! Three real replicas on loopback, and a plain HTTP client for them.

use std::{
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, UNIX_EPOCH},
};

use alloy_primitives::B256;
use jsonrpsee::ws_client::{HeaderMap, WsClient, WsClientBuilder};
use kestrel_admission::Settings;
use kestrel_faults::{Fault, Injected, Injector};
use kestrel_ledger::rules::token_hash;
use kestrel_net::Net;
use kestrel_node::{Node, Secrets, testing::TestCluster};
use kestrel_protocol::{Answer, Genesis, Leg, Role, VERSION, terms::DeriveProverKey};
use kestrel_raft::admin::GroupSurvey;
use kestrel_retention::epochs::lease::confirm_for_test;
use serde_json::{Value, json};

use crate::{
    blocks::{self, BANKS, key},
    builder::Builder,
    world::World,
};

pub const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];
/// Only ends a test that has hung.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Group {
    injector: Injector,
    pub cluster: TestCluster,
    pub nodes: Vec<Node>,
    _prover: Option<Node>,
    http: reqwest::Client,
    turn: AtomicU64,
}

/// A replica that loses its files ends the whole process, and a checkpoint can outlast its test.
/// So each test has a folder of its own, which only its next run empties.
pub fn folder() -> PathBuf {
    let scratch = option_env!("CARGO_TARGET_TMPDIR").map_or_else(std::env::temp_dir, PathBuf::from);
    scratch.join("ledger-group").join(std::thread::current().name().unwrap())
}

impl Group {
    /// Cuts the replicas off from each other.
    pub fn partition(&self) -> Injected {
        self.injector.inject(Fault::cut(LEDGERS))
    }

    /// Writes that a follower passes on are applied, and it never hears so.
    pub fn lose_leaders_replies(&self) -> Injected {
        let calls = ["/raft/Forward".to_owned()].into();
        self.injector.inject(Fault::DropReplies { calls, share: 1.0 })
    }

    /// Goes on in a new term, as after the loss of a majority's disks.
    pub async fn force_recovery(&self) {
        let operator = self.cluster.client("operator", Role::Operator);
        let (survey, now) =
            (GroupSurvey::take(&operator, Role::Ledger).await, UNIX_EPOCH.elapsed());
        survey.go_on(&operator, now.unwrap().as_secs()).await.unwrap();
        if self.nodes[0].archive.is_some() {
            until(|| self.nodes[0].health.status().details.contains_key("leaseNeeds")).await;
            confirm_for_test(&self.cluster, LEDGERS[0]).await;
        }
        let is_open = async || self.send(Some("alder"), "getHead", json!([])).await.is_ok();
        tokio::time::timeout(TIMEOUT, async { while is_open().await {} }).await.unwrap();
    }

    pub fn slow_down_links(&self) -> Injected {
        self.injector.inject(Fault::SlowLink { delay_ms: 30, except: [].into() })
    }

    /// Each party's token is its name.
    pub async fn start() -> Self {
        Self::with(Settings::default()).await
    }

    pub async fn with(limits: Settings) -> Self {
        Self::configured(|node| node.limits = limits.clone()).await
    }

    /// It has a single officer, as a devnet does.
    pub async fn configured(configure: impl Fn(&mut Node)) -> Self {
        let genesis = Genesis { version: VERSION, single_officer: true, ..blocks::genesis() };
        Self::of(genesis, &[], configure).await
    }

    /// The `officers` get tokens too.
    pub async fn of(
        genesis: Genesis,
        officers: &[&'static str],
        configure: impl Fn(&mut Node),
    ) -> Self {
        let dir = folder();
        std::fs::remove_dir_all(&dir).ok();
        std::fs::create_dir_all(&dir).unwrap();
        let others =
            [("builder-1", Role::Builder), ("rpc-1", Role::Rpc), ("verifier-1", Role::Verifier)];
        let mut layout = [&LEDGERS.map(|name| (name, Role::Ledger))[..], &others].concat();
        // A deployment's review ends with a new key for the provers.
        layout.extend((!genesis.single_officer).then_some(("prover-1", Role::Prover)));
        let cluster = TestCluster::new(&dir, &genesis, &layout);
        let names =
            BANKS.into_iter().chain(["operator", "builder"]).chain(officers.iter().copied());
        let token_hashes = Some(names.map(|name| (name.to_owned(), token_hash(name))).collect());
        let secrets =
            Secrets { ledger_key: Some(key("ledger")), token_hashes, ..Default::default() };
        let (mut nodes, injector) = (Vec::new(), Injector::default());
        for name in LEDGERS {
            let mut node = cluster.open(name, secrets.clone(), Some(injector.clone())).await;
            configure(&mut node);
            tokio::spawn(kestrel_ledger::run(node.clone()));
            nodes.push(node);
        }
        let mut _prover = None;
        if !genesis.single_officer {
            let secrets = Secrets { prover_key: Some(key("prover")), ..Default::default() };
            let prover = cluster.open("prover-1", secrets, None).await;
            let derive = |salt| std::future::ready(Ok(key("prover").derive(Some(salt)).public()));
            prover.net.handle(move |_, DeriveProverKey { salt }| derive(salt));
            _prover = Some(prover);
        }
        kestrel_raft::admin::bootstrap_for_test(&cluster, LEDGERS[0]).await;
        if nodes[0].archive.is_some() {
            confirm_for_test(&cluster, LEDGERS[0]).await;
        }
        until(|| nodes.iter().all(|node| node.health.is_in_service())).await;
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        Self { injector, cluster, nodes, _prover, http, turn: AtomicU64::new(0) }
    }

    pub fn builder(&self) -> Net {
        self.cluster.client("builder-1", Role::Builder)
    }

    /// Opens the first block, and has each of `legs` held in it.
    pub async fn list(&self, legs: &[Leg]) -> Builder {
        let mut builder = World::new().builder;
        builder.version = VERSION;
        let ledger = self.builder().group(Role::Ledger);
        let mut asked = vec![builder.open(0, 2_000)];
        asked.extend(legs.chunks(1).map(|legs| (builder.legs(0, legs), Answer::Held)));
        let call = builder.call(asked);
        let mut reply = ledger.call(&call, TIMEOUT).await.unwrap();
        // A call that was sent twice finds its own entries in the list, and is stale.
        reply.answers = call.predictions.iter().map(|(_, answer)| answer.clone()).collect();
        builder.on_reply(call, &reply);
        builder
    }

    /// What anybody can read on a replica's public port.
    pub async fn metrics(&self) -> String {
        let reply = self.http.get(format!("{}/metrics", self.url())).send().await;
        reply.unwrap().text().await.unwrap()
    }

    /// Each replica in turn, so that every test also shows that any of them will do.
    fn url(&self) -> &str {
        let turn = self.turn.fetch_add(1, Ordering::Relaxed) as usize;
        self.cluster.topology.nodes[turn % LEDGERS.len()].url.as_ref().unwrap()
    }

    pub async fn post(&self, token: Option<&str>, body: String) -> reqwest::Response {
        let mut request = self.http.post(self.url()).header("content-type", "application/json");
        if let Some(token) = token {
            request = request.bearer_auth(token);
        }
        request.body(body).send().await.unwrap()
    }

    /// The result, or the error's `data`. Like a real client, it asks again while in doubt.
    pub async fn send(
        &self,
        token: Option<&str>,
        method: &str,
        params: Value,
    ) -> Result<Value, Value> {
        let body = request(method, params).to_string();
        let answered = async {
            loop {
                let mut reply: Value = self.post(token, body.clone()).await.json().await.unwrap();
                match reply.get("error") {
                    None => return Ok(reply["result"].take()),
                    Some(error) if error["data"]["reason"] == "unavailable" => {}
                    Some(error) => return Err(error["data"].clone()),
                }
            }
        };
        tokio::time::timeout(TIMEOUT, answered).await.unwrap()
    }

    pub async fn read(&self, party: &str, method: &str, params: Value) -> Value {
        self.send(Some(party), method, json!([params])).await.unwrap()
    }

    pub async fn write(&self, party: &str, method: &str, params: Value) -> Value {
        self.read(party, method, self.command(params)).await
    }

    pub fn command(&self, mut params: Value) -> Value {
        params["commandId"] = json!(self.turn.fetch_add(3, Ordering::Relaxed).to_string());
        params
    }

    /// An accepted allocation of 100 from alder to birch.
    pub async fn live(&self) -> B256 {
        let id = self.write("alder", "createAllocation", offer()).await["id"].take();
        self.write("birch", "acceptAllocation", json!({ "id": id })).await;
        serde_json::from_value(id).unwrap()
    }

    pub async fn socket(&self, token: Option<&str>) -> WsClient {
        let mut headers = HeaderMap::new();
        if let Some(token) = token {
            headers.insert("authorization", format!("Bearer {token}").parse().unwrap());
        }
        let builder = WsClientBuilder::default().set_headers(headers);
        builder.build(self.url().replace("http", "ws")).await.unwrap()
    }
}

pub fn offer() -> Value {
    json!({ "recipient": "birch", "amount": "0x64", "drawer": "any" })
}

pub fn request(method: &str, params: Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": 1, "method": format!("harrowgate_{method}"), "params": params })
}

pub async fn until(done: impl Fn() -> bool) {
    let waiting = async {
        while !done() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, waiting).await.unwrap();
}
