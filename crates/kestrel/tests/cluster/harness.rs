//! Starts `kestrel devnet` for a test, and kills and restarts its nodes.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel::client::{Client, Setback, TxStatus};
use kestrel_net::{Net, Topology};
use kestrel_node::{
    cluster::{Cluster, ClusterNode},
    config::{Config, Keys},
    parent_pipe::ParentPipe,
    ports::Ports,
};
use kestrel_protocol::{Role, genesis::COIN};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::{
    seats::Seat,
    stalls::{excuses_lately, first_look},
};

pub const KESTREL: &str = env!("CARGO_BIN_EXE_kestrel");
pub const OLD_HOSTS_OFF: &str = "--old-hosts-off";

/// No test measures time. This only ends a test that would otherwise hang.
const TIMEOUT: Duration = Duration::from_secs(120);

/// After a stall of the machine, any node may be behind and any group between leaders for a while.
const PATIENCE: Duration = Duration::from_secs(30);

/// What a review finds changes while its followers start.
const MOST_SHOWINGS: usize = 20;

/// The smallest cluster that survives the loss of any one process, with quick blocks.
const SMALL: &[(&str, &str)] = &[
    ("--base-port", "0"),
    ("--ledgers", "3"),
    ("--logs", "3"),
    ("--provers", "3"),
    ("--confirmers", "2"),
    ("--banks", "3"),
    ("--wallets", "10"),
    ("--block-time", "200ms"),
    ("--proof-latency", "300ms"),
];

/// A panic would delete a cluster's folder before `.ci/isolate` can copy it, so there it is kept.
pub fn new_home() -> TempDir {
    let mut home = TempDir::new().unwrap();
    home.disable_cleanup(std::env::var_os("KESTREL_KEEP_HOMES").is_some());
    home
}

pub async fn permit() -> Seat {
    Seat::take().await
}

/// A client that repeats a call for as long as the API says to. Its first definite answer counts.
/// If every node refuses or resets the connection, only a stall of the machine excuses that.
pub fn client_of(cluster: Cluster) -> Client {
    Client::new(cluster).unwrap().repeating_while(|waited, setback| {
        waited < PATIENCE && (setback == Setback::Unsettled || excuses_lately("a lost connection"))
    })
}

/// For a load, or a test that expects no definite answer.
pub fn once(client: &Client) -> Client {
    client.repeating_while(|_, _| false)
}

/// For a test that wants its answer at the first try. Only a stall of the machine excuses that.
pub fn at_once(client: &Client) -> Client {
    client.repeating_while(|waited, _| waited < PATIENCE && excuses_lately("a second try"))
}

pub fn coins(count: u128) -> U256 {
    U256::from(count * COIN)
}

/// Waits until `check` gives a value.
pub async fn eventually<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let wait = async {
        loop {
            match check().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, wait).await.unwrap_or_else(|_| panic!("never saw {what}"))
}

/// What a finished command said.
#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    #[track_caller]
    pub fn succeeded(self) -> String {
        assert_eq!(self.code, Some(0), "{self:#?}");
        self.stdout
    }

    /// It failed without a panic, and its message has each of `words`.
    #[track_caller]
    pub fn failed_naming(self, words: &[&str]) {
        assert!(matches!(self.code, Some(1 | 2)), "{self:#?}");
        assert!(words.iter().all(|word| self.stderr.contains(word)), "{words:?} in {self:#?}");
    }
}

/// `KESTREL_RELEASE` may name another build, but only to write one fixture or to time a restore.
pub fn program() -> String {
    let Ok(release) = std::env::var("KESTREL_RELEASE") else { return KESTREL.into() };
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    let is_timed = test.contains("::long_archive::") && std::env::var("KESTREL_RESTORES").is_ok();
    assert!(
        is_timed || test.starts_with("leaving_version_") && test.ends_with("::write_the_fixture"),
        "KESTREL_RELEASE is set, so {test} would test {release} and not this build; unset it"
    );
    release
}

/// Runs `kestrel ARGS` as an operator would. A consent with no value covers only what `reopen` has
/// shown, so that is run again whenever it asks for nothing else.
pub async fn kestrel(dir: &Path, args: &[&str]) -> Ran {
    for _ in 1..MOST_SHOWINGS {
        let ran = kestrel_once(dir, args).await;
        if !ran.stderr.contains("covers only what the last run had shown") {
            return ran;
        }
    }
    kestrel_once(dir, args).await
}

/// Runs `kestrel ARGS` to its end, in `dir`.
///
/// The kernel shares the cores equally between sessions, so the command has its own. On a busy
/// machine, an audit would otherwise get one thread's share beside the cluster's hundreds.
pub async fn kestrel_once(dir: &Path, args: &[&str]) -> Ran {
    let mut command = Command::new("setsid");
    let run = command.arg(program()).args(args).current_dir(dir).kill_on_drop(true).output();
    let output = tokio::time::timeout(TIMEOUT, run).await.expect("the command ends").unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Ran { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
}

/// A run of `status`, which must say `words` and exit with any `code` given. Just after a stall it
/// may lack any node or leader, and is run again. But one that must fail may never pass.
pub async fn status_saying(code: Option<i32>, words: &str, run: impl AsyncFn() -> Ran) -> String {
    first_look(&format!("a status that says {words:?}"), async || {
        let ran = run().await;
        assert!(code != Some(1) || ran.code == code, "{ran:#?}");
        let is_right = ran.stdout.contains(words) && (code.is_none() || ran.code == code);
        if is_right { Ok(ran.stdout) } else { Err(format!("{ran:#?}")) }
    })
    .await
}

/// Runs a forced recovery as the manual says: with the `--replace` that it prints, if it asks for one.
/// A test's old hosts are off, so it does not wait out their lease.
pub async fn force(dir: &Path, args: &[&str]) -> Ran {
    let args = &[args, &[OLD_HOSTS_OFF]].concat()[..];
    let ran = kestrel(dir, args).await;
    if !ran.stderr.contains("would serve a second chain") {
        return ran;
    }
    let (epochs, _) = ran.stdout.split_once("give --replace ").unwrap().1.split_once(':').unwrap();
    kestrel(dir, &[args, &["--replace", epochs]].concat()).await
}

/// Sends one coin, and waits until that is finalized.
pub async fn pay(client: &Client, key: B256, to: Address) -> B256 {
    let hash = client.send(key, to, coins(1), Bytes::new()).await.unwrap();
    assert_eq!(outcome(client, hash).await.status, "finalized");
    hash
}

/// Waits for a transaction's final status.
pub async fn outcome(client: &Client, hash: B256) -> TxStatus {
    let wait = client.wait_for(hash, TxStatus::is_final);
    tokio::time::timeout(TIMEOUT, wait).await.unwrap_or_else(|_| panic!("{hash} has no outcome"))
}

pub async fn until_ready(client: &Client, node: &ClusterNode) {
    let ready = async || client.node_status(node).await.filter(|status| status.ready);
    eventually(&format!("{} ready", node.name), ready).await;
}

/// A running devnet. Dropping it ends every process, and prints their logs if the test failed.
pub struct Devnet {
    pub client: Client,
    pub process: Child,
    restarted: HashMap<String, Child>,
    /// Keeps other tests off a stopped devnet's ports, since its nodes may be restarted by hand.
    ports: Option<Ports>,
    parent_pipe: ParentPipe,
    home: TempDir,
    _permit: Option<Seat>,
}

impl Devnet {
    /// Starts a small cluster. `flags` add to its flags, or replace them.
    pub async fn start(flags: &[&str]) -> Self {
        Self::start_on(async |_| (), flags).await
    }

    /// Starts a cluster with no flags but these.
    pub async fn start_only_with(flags: &[&str]) -> Self {
        Self::launch(new_home(), flags, Some(permit().await)).await
    }

    /// The same as [`Self::start`], once `prepare` has put what it likes in the home folder.
    pub async fn start_on(prepare: impl AsyncFnOnce(&Path), flags: &[&str]) -> Self {
        let (_permit, home) = (permit().await, new_home());
        prepare(home.path()).await;
        let usual = SMALL.iter().filter(|(flag, _)| !flags.contains(flag));
        let flags: Vec<_> =
            usual.flat_map(|&(flag, value)| [flag, value]).chain(flags.iter().copied()).collect();
        Self::launch(home, &flags, Some(_permit)).await
    }

    /// Runs a second cluster in the same test, from the chain that `prepare` puts in its home folder.
    pub async fn start_beside(&self, prepare: impl AsyncFnOnce(&Path)) -> Self {
        let home = new_home();
        prepare(home.path()).await;
        Self::launch(home, &[], None).await
    }

    async fn launch(home: TempDir, flags: &[&str], _permit: Option<Seat>) -> Self {
        let (process, client) = launch(home.path(), flags).await;
        Self {
            client,
            process,
            restarted: HashMap::new(),
            ports: None,
            parent_pipe: ParentPipe::new().unwrap(),
            home,
            _permit,
        }
    }

    /// The folder that commands run in. The chain is in `.kestrel` there, which is their default.
    pub fn home(&self) -> &Path {
        self.home.path()
    }

    /// All that `kestrel devnet` has printed.
    pub fn output(&self) -> String {
        std::fs::read_to_string(output_file(self.home())).unwrap()
    }

    pub async fn run(&self, args: &[&str]) -> Ran {
        kestrel(self.home(), args).await
    }

    pub async fn force(&self, args: &[&str]) -> Ran {
        force(self.home(), args).await
    }

    pub async fn status(&self) -> Value {
        let ran = self.run(&["status", "--json"]).await;
        let status: Value = serde_json::from_str(&ran.stdout).unwrap();
        let alarmed = status["nodes"].as_array().unwrap().iter().any(|n| n["alarm"].is_object());
        let fails = ["stalled", "degraded", "unrestorable", "leaderUnseen"]
            .iter()
            .any(|it| status[it] == true);
        assert_eq!(ran.code, Some(i32::from(fails || alarmed)), "{ran:#?}");
        status
    }

    /// A status, which must have `key`. One that is taken just after a stall may lack what only a
    /// leader can say, and is taken again.
    pub async fn status_with(&self, key: &str) -> Value {
        first_look(&format!("a status with {key}"), async || {
            let status = self.status().await;
            if status[key].is_null() { Err(status.to_string()) } else { Ok(status) }
        })
        .await
    }

    pub async fn status_saying(&self, code: Option<i32>, words: &str) -> String {
        status_saying(code, words, async || self.run(&["status"]).await).await
    }

    pub fn node(&self, name: &str) -> &ClusterNode {
        self.client.cluster.nodes.iter().find(|node| node.name == name).unwrap()
    }

    /// Makes calls with a node's certificate, as that node could if it were broken.
    pub fn acting_as(&self, name: &str) -> Net {
        let config = Config::read(&self.node(name).config).unwrap();
        let identity = Keys::read(&config.keys).unwrap().identity;
        Net::client(&identity, Topology::read(&config.topology).unwrap()).unwrap()
    }

    pub async fn leader(&self, role: Role) -> String {
        let replicas: Vec<_> = self.client.cluster.of_role(role).cloned().collect();
        eventually("a leader", async || {
            let mut statuses = self.client.node_statuses(&replicas).await.into_iter().flatten();
            statuses
                .find(|status| status.details.get("leader") == Some(&true.into()))
                .map(|s| s.name)
        })
        .await
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        let pid = self.restarted.get(name).map_or(self.node(name).pid, Child::id);
        kill(Pid::from_raw(pid.unwrap() as i32), signal).unwrap();
    }

    /// Kills a node, and returns once its process is gone.
    pub async fn kill(&mut self, name: &str) {
        if let Some(mut child) = self.restarted.remove(name) {
            return child.kill().await.unwrap();
        }
        self.signal(name, Signal::SIGKILL);
        let reaped = async || (!is_running(self.node(name))).then_some(());
        eventually("the process end", reaped).await;
    }

    /// Starts a node that was killed, without waiting for it.
    pub fn restart(&mut self, name: &str) {
        let child = self.parent_pipe.spawn(program().as_ref(), "node", self.node(name)).unwrap();
        self.restarted.insert(name.to_owned(), child);
    }

    /// Starts a group's only replica, and tells it that it is the chain if it waits for that.
    pub async fn restart_as_the_chain(&mut self, name: &str) {
        self.restart(name);
        let serves = async || {
            let status = self.client.node_status(self.node(name)).await?;
            if status.details.contains_key("leaseNeeds") {
                self.run(&["replica", "confirm-epoch", OLD_HOSTS_OFF]).await;
            }
            status.ready.then_some(())
        };
        eventually(&format!("{name} serve"), serves).await;
    }

    /// Waits for a node that was restarted to end.
    pub async fn exit_code(&mut self, name: &str) -> Option<i32> {
        let mut child = self.restarted.remove(name).unwrap();
        eventually("the node exit", async || child.try_wait().unwrap()).await.code()
    }

    pub async fn until_ready(&self, name: &str) {
        until_ready(&self.client, self.node(name)).await;
    }

    /// Stops the devnet as Ctrl-C would.
    pub async fn stop(&mut self) {
        // The rpc nodes go last, so that they have recorded the refusals of every block that was built.
        let (last, first): (Vec<_>, Vec<_>) = std::mem::take(&mut self.restarted)
            .into_iter()
            .partition(|(name, _)| self.node(name).role == Role::Rpc);
        for (_, mut child) in first {
            child.kill().await.unwrap();
        }
        // Waiting would close its input, and so end it before the signal does.
        let _input = self.process.stdin.take();
        kill(Pid::from_raw(self.process.id().unwrap() as i32), Signal::SIGINT).unwrap();
        assert!(self.process.wait().await.unwrap().success());
        for (_, mut child) in last {
            child.kill().await.unwrap();
        }
        let nodes = self.client.cluster.nodes.iter();
        let urls = nodes.flat_map(|node| std::iter::once(&node.ops).chain(&node.url));
        let ports = urls.filter_map(|url| reqwest::Url::parse(url).unwrap().port());
        self.ports = Ports::reclaim(ports.collect()).ok();
    }

    /// Starts a stopped devnet again on the same folder.
    pub async fn resume(&mut self, flags: &[&str]) {
        self.ports = None;
        // A devnet that could not start has already removed it.
        std::fs::remove_file(self.home().join(".kestrel/cluster.json")).ok();
        (self.process, self.client) = launch(self.home.path(), flags).await;
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        if std::thread::panicking() {
            print_logs(&self.client.cluster.nodes);
        }
    }
}

/// Whether the process that the devnet started for this node still exists.
pub fn is_running(node: &ClusterNode) -> bool {
    kill(Pid::from_raw(node.pid.unwrap() as i32), None).is_ok()
}

fn print_logs(nodes: &[ClusterNode]) {
    for node in nodes {
        let log = std::fs::read_to_string(node.log_file()).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        eprintln!("--- {}\n{}", node.name, lines[lines.len().saturating_sub(12)..].join("\n"));
    }
}

fn output_file(home: &Path) -> PathBuf {
    home.join("devnet.log")
}

async fn launch(home: &Path, flags: &[&str]) -> (Child, Client) {
    let output = std::fs::File::create(output_file(home)).unwrap();
    let mut process = Command::new(program())
        .args(["devnet", "--supervised"])
        .args(flags)
        .current_dir(home)
        .stdin(Stdio::piped())
        .stdout(output.try_clone().unwrap())
        .stderr(output)
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let cluster = eventually("cluster.json", async || {
        let said = || std::fs::read_to_string(output_file(home)).unwrap();
        assert!(process.try_wait().unwrap().is_none(), "the devnet ended:\n{}", said());
        Cluster::read(&home.join(".kestrel/cluster.json")).ok()
    })
    .await;
    (process, client_of(cluster))
}
