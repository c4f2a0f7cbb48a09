//! Starts the scripted stores and real rpc nodes, and talks to those as a wallet would.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use alloy_primitives::{Address, B256};
use jsonrpsee::{
    core::{
        client::{Subscription, SubscriptionClientT},
        params::ArrayParams,
    },
    ws_client::{WsClient, WsClientBuilder},
};
use kestrel_chain::{Block, testing, testing::Wallet};
use kestrel_net::Net;
use kestrel_node::{Node, Secrets, testing::TestCluster};
use kestrel_protocol::{
    Genesis, Params, Role, genesis::BulkWallets, ledger::Recovery, log::SignedTx,
};
use kestrel_view::read::shown::{GetShownHead, ShownHead};
use parking_lot::{Mutex, MutexGuard};
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use crate::stores::{self, Stores};

/// Long enough for a busy machine. No test passes because of it.
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const PAYEE: Address = Address::repeat_byte(0x77);

pub fn alice() -> Wallet {
    Wallet::new(0)
}

pub fn bob() -> Wallet {
    Wallet::new(1)
}

/// A withdrawal, which the test may then have Harrowgate deny.
pub fn withdrawal(wallet: Wallet, nonce: u64) -> SignedTx {
    wallet.withdraw(nonce, B256::with_last_byte(nonce as u8), B256::repeat_byte(9), "bank-02", 5)
}

pub struct World {
    stores: Arc<Mutex<Stores>>,
    cluster: TestCluster,
    folder: tempfile::TempDir,
    pub log: Node,
    ledger: Node,
    /// For each rpc node that has never been opened, one that says that it has shown nothing.
    stand_ins: Mutex<HashMap<String, Net>>,
}

impl World {
    pub async fn start() -> (Self, Rpc) {
        Self::with(testing::params()).await
    }

    pub async fn with(params: Params) -> (Self, Rpc) {
        let world = Self::new(params).await;
        let rpc = world.launch("rpc-1").await.ready().await;
        (world, rpc)
    }

    /// With no rpc node yet.
    pub async fn new(params: Params) -> Self {
        let wallets = [alice().address, bob().address];
        let (genesis, block) = testing::genesis(params, &wallets);
        Self::of(&genesis, block, &wallets).await
    }

    pub async fn of(genesis: &Genesis, block: Arc<Block>, wallets: &[Address]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let addresses = Vec::from_iter(wallets.iter().flat_map(|address| address.0.0));
        std::fs::write(folder.path().join(BulkWallets::FILE), addresses).unwrap();
        let nodes = [
            ("log-1", Role::Log),
            ("ledger-1", Role::Ledger),
            ("builder-1", Role::Builder),
            ("rpc-1", Role::Rpc),
            ("rpc-2", Role::Rpc),
            ("rpc-3", Role::Rpc),
            ("front-1", Role::Front),
            ("front-2", Role::Front),
        ];
        let cluster = TestCluster::new(folder.path(), genesis, &nodes);
        let stores = Arc::new(Mutex::new(Stores::new(block)));

        let log = cluster.open("log-1", Secrets::default(), None).await;
        stores::serve_log(&log.net, &stores);
        let (ledger_key, token_hashes) = (Some(testing::ledger_key()), Some(Default::default()));
        let ledger = cluster
            .open("ledger-1", Secrets { ledger_key, token_hashes, ..Secrets::default() }, None)
            .await;
        stores::serve_ledger(&ledger.net, &stores);

        let stand_ins = cluster.topology.of_role(Role::Rpc).map(|node| {
            let net = cluster.client(&node.name, Role::Rpc);
            let head = ShownHead { recovery: Recovery { generation: 0, forced_s: 0 }, number: 0 };
            net.handle(move |_, GetShownHead| std::future::ready(Ok(head)));
            net.listen(
                kestrel_net::listen::bind(node.address.parse().unwrap(), "listen").unwrap(),
                None,
            );
            (node.name.clone(), net)
        });
        let stand_ins = Mutex::new(stand_ins.collect());
        Self { stores, cluster, folder, log, ledger, stand_ins }
    }

    /// From now on, the rpc node of this name is down until it is launched.
    pub fn take_down(&self, name: &str) {
        self.stand_ins.lock().remove(name).inspect(Net::close);
    }

    pub fn take_down_both_groups(&self) {
        self.log.net.close();
        self.ledger.net.close();
    }

    pub fn stores(&self) -> MutexGuard<'_, Stores> {
        self.stores.lock()
    }

    /// Forces Harrowgate to go on from `block`, which is block 0.
    pub fn undo_all_after(&self, block: Arc<Block>) {
        let mut stores = Stores::new(block);
        stores.forced_s = 1;
        *self.stores() = stores;
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Where a node keeps one of the first 1,024 blocks.
    pub fn block_file(&self, name: &str, number: u64) -> PathBuf {
        self.data_dir(name).join(format!("history/blocks/{:012}/{number:012}", 0))
    }

    /// A node that runs no role until the test gives it one.
    pub async fn open(&self, name: &str) -> Node {
        self.take_down(name);
        self.cluster.open(name, Secrets::default(), None).await
    }

    pub async fn launch(&self, name: &str) -> Rpc {
        self.run(self.open(name).await)
    }

    pub async fn launch_with_injector(&self, name: &str) -> Rpc {
        self.take_down(name);
        self.run(self.cluster.open(name, Secrets::default(), Some(Default::default())).await)
    }

    /// A front that has heard from this many rpc nodes, and has a fault injector.
    pub async fn front(&self, name: &str, rpc_nodes: usize) -> Rpc {
        let front = self.launch_with_injector(name).await.ready().await;
        until(async || front.detail("rpcNodes").as_object().unwrap().len() == rpc_nodes).await;
        front
    }

    pub fn run(&self, node: Node) -> Rpc {
        let url = self.cluster.topology.node(&node.name).unwrap().url.clone().unwrap();
        let running = match node.role {
            Role::Front => tokio::spawn(kestrel_front::run(node.clone())),
            _ => tokio::spawn(kestrel_rpc::run(node.clone())),
        };
        Rpc { node, url, running, http: reqwest::Client::new() }
    }

    /// Puts everything in the log into one block, commits it, and waits until `rpc` shows it.
    pub async fn finalize(&self, rpc: &Rpc) -> Arc<Block> {
        let block = self.stores().propose();
        self.stores().commit(&block);
        rpc.wait_for("eth_blockNumber", json!([]), |head| *head == hex(block.header.number)).await;
        block
    }

    /// Finalizes a block that is long enough for `rpc` to write a checkpoint of it.
    pub async fn checkpoint(&self, rpc: &Rpc) {
        let folder = self.data_dir(&rpc.node.name);
        self.stores().pad(100_000);
        let number = self.finalize(rpc).await.header.number;
        let file = |kind| folder.join(format!("checkpoints/{number:020}.{kind}"));
        until(async || file("delta").exists() || file("image").exists()).await;
    }

    /// Stops the node and deletes its history. It will restart as if from a snapshot.
    pub async fn lose_history(&self, rpc: Rpc) {
        let folder = self.data_dir(&rpc.node.name);
        self.checkpoint(&rpc).await;
        rpc.stop().await;
        std::fs::remove_dir_all(folder.join("history")).unwrap();
    }
}

pub struct Rpc {
    pub node: Node,
    pub url: String,
    running: JoinHandle<anyhow::Result<()>>,
    http: reqwest::Client,
}

impl Rpc {
    pub async fn ready(mut self) -> Self {
        let health = self.node.health.clone();
        tokio::select! {
            ended = &mut self.running => panic!("the node stopped: {ended:?}"),
            () = until(async || health.is_ready()) => self,
        }
    }

    pub fn detail(&self, key: &str) -> Value {
        self.node.health.status().details.remove(key).unwrap_or_default()
    }

    /// Makes its HTTP calls from the loopback address that ends with `number`.
    pub fn used_by(mut self, number: u8) -> Self {
        let address = std::net::IpAddr::from([127, 0, 0, number]);
        self.http = reqwest::Client::builder().local_address(address).build().unwrap();
        self
    }

    /// Stops the node, and waits until it has closed its history.
    pub async fn stop(self) {
        self.running.abort();
        self.running.await.ok();
        self.node.net.close();
    }

    pub async fn post(&self, body: String) -> Value {
        let request = self.http.post(&self.url).header("content-type", "application/json");
        request.body(body).timeout(TIMEOUT).send().await.unwrap().json().await.unwrap()
    }

    /// The result, or the error object.
    pub async fn try_call(&self, method: &str, params: Value) -> Result<Value, Value> {
        let mut reply = self.post(request(0, method, params).to_string()).await;
        reply.get("error").cloned().map_or_else(|| Ok(reply["result"].take()), Err)
    }

    pub async fn call(&self, method: &str, params: Value) -> Value {
        self.try_call(method, params).await.unwrap_or_else(|error| panic!("{method}: {error}"))
    }

    pub async fn error(&self, method: &str, params: Value) -> Value {
        self.try_call(method, params).await.expect_err(method)
    }

    pub async fn wait_for(&self, method: &str, params: Value, is_it: impl Fn(&Value) -> bool) {
        until(async || self.try_call(method, params.clone()).await.is_ok_and(|v| is_it(&v))).await;
    }

    pub async fn try_send(&self, tx: &SignedTx) -> Result<Value, Value> {
        self.try_call("eth_sendRawTransaction", json!([tx.raw])).await
    }

    pub async fn send(&self, tx: &SignedTx) {
        assert_eq!(self.try_send(tx).await, Ok(json!(tx.hash)));
    }

    /// The first answer that is not a doubt, for which the manual says to resend.
    pub async fn resend(&self, tx: &SignedTx) -> Result<Value, Value> {
        let answer = std::cell::RefCell::new(Ok(Value::Null));
        until(async || {
            _ = answer.replace(self.try_send(tx).await);
            !is_in_doubt(&answer.borrow())
        })
        .await;
        answer.into_inner()
    }

    /// Without `acceptedAt`, which every status has.
    pub async fn status(&self, tx: &SignedTx) -> Value {
        let mut status = self.call("kestrel_getTransactionStatus", json!([tx.hash])).await;
        if let Some(fields) = status.as_object_mut() {
            fields.remove("acceptedAt");
        }
        status
    }

    pub async fn wait_for_status(&self, tx: &SignedTx, status: &str) {
        let is_it = |reply: &Value| reply["status"] == status;
        self.wait_for("kestrel_getTransactionStatus", json!([tx.hash]), is_it).await;
    }

    /// Waits until only the history has the finalized transactions.
    /// Final transactions count against their senders until the history has them. A node is idle only then.
    pub async fn wait_until_none_is_open(&self) {
        let has_let_go = |it: &Value| it["waitingFor"] == "transactions" || it["stalled"] == true;
        let is_done = |it: &Value| it["openTransactions"] == hex(0) && has_let_go(it);
        self.wait_for("kestrel_getPipeline", json!([]), is_done).await;
    }

    pub async fn pending_nonce(&self, wallet: Wallet) -> Value {
        self.call("eth_getTransactionCount", json!([wallet.address, "pending"])).await
    }

    /// `prefix` is `eth` or `kestrel`.
    pub async fn subscribe(&self, prefix: &str, params: Value) -> Pushes {
        self.try_subscribe(prefix, params).await.expect("the node takes the subscription")
    }

    pub async fn try_subscribe(&self, prefix: &str, params: Value) -> Option<Pushes> {
        let socket =
            WsClientBuilder::default().build(self.url.replace("http", "ws")).await.unwrap();
        let mut array = ArrayParams::new();
        params.as_array().unwrap().iter().for_each(|param| array.insert(param).unwrap());
        let (start, end) = (format!("{prefix}_subscribe"), format!("{prefix}_unsubscribe"));
        let pushes = socket.subscribe(&start, array, &end).await.ok()?;
        Some(Pushes { pushes, heard_of: HashSet::new(), socket })
    }
}

pub struct Pushes {
    pushes: Subscription<Value>,
    heard_of: HashSet<Value>,
    pub socket: WsClient,
}

impl Pushes {
    /// Waits until the node ends the subscription.
    pub async fn end(&mut self) {
        while self.pushes.next().await.is_some() {}
    }

    /// The next status that does more than add a `result`. Those have tests of their own, since where
    /// they fall among other transactions' statuses depends on timing.
    pub async fn next_status(&mut self) -> Value {
        loop {
            let push = self.next().await;
            let is_first = self.heard_of.insert(push["hash"].clone());
            if is_first || push["status"] != "accepted" || push.get("result").is_none() {
                return push;
            }
        }
    }

    pub async fn next(&mut self) -> Value {
        self.try_next().await.expect("the subscription goes on")
    }

    /// `None` if the node ends the subscription first.
    pub async fn try_next(&mut self) -> Option<Value> {
        tokio::time::timeout(TIMEOUT, self.pushes.next()).await.unwrap().map(Result::unwrap)
    }
}

/// Its members are in an order that a node takes for no library's.
pub fn request(id: usize, method: &str, params: Value) -> Value {
    json!({ "id": id, "jsonrpc": "2.0", "method": method, "params": params })
}

pub fn is_in_doubt(answer: &Result<Value, Value>) -> bool {
    answer.as_ref().is_err_and(|error| {
        error["code"] == -32010 && error["message"].as_str().unwrap().starts_with("in doubt")
    })
}

/// Whether `tx` was turned away for an overload, in the words of the manual.
pub fn is_shed(answer: &Result<Value, Value>, tx: &SignedTx) -> bool {
    answer.as_ref().is_err_and(|error| {
        (&error["code"], &error["data"]) == (&json!(-32010), &json!(tx.hash))
            && error["message"].as_str().unwrap().starts_with("in doubt: overloaded")
    })
}

pub fn hex(number: u64) -> Value {
    json!(format!("{number:#x}"))
}

pub async fn until(is_done: impl AsyncFn() -> bool) {
    let waiting = async {
        while !is_done().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, waiting).await.expect("it happens in the end");
}
