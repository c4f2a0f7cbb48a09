//! A deployment that `kestrel init` lays out, with all its hosts on loopback.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use kestrel_ledger::rules::token_hash;
use kestrel_node::{cluster::Cluster, parent_pipe::ParentPipe, ports::Ports};
use kestrel_protocol::Role;
use tempfile::TempDir;
use tokio::process::Child;

use crate::harness::{
    KESTREL, Ran, client_of, kestrel, new_home, permit, status_saying, until_ready,
};

pub const REPLICAS: &str = "ledgers = 1\nlogs = 1";
pub const WORKERS: &str = "builders = 1\nprovers = 1\nrpcs = 1\nverifiers = ['alder']";

const QUICK_CHAIN: &str =
    "chain = { block_time = '200ms', proof_latency = '300ms', dev_accounts = true }";

pub async fn init(home: &Path, description: &str) -> Cluster {
    fs::write(home.join("hosts.toml"), description).unwrap();
    kestrel(home, &["init", "hosts.toml"]).await.succeeded();
    Cluster::read(&home.join("deployment")).unwrap()
}

/// Dropping it ends every node that it started.
pub struct Hosts {
    parent_pipe: ParentPipe,
    ports: Ports,
    home: TempDir,
    _permit: crate::seats::Seat,
}

impl Hosts {
    pub async fn new() -> Self {
        let (_permit, home) = (permit().await, new_home());
        Self {
            parent_pipe: ParentPipe::new().unwrap(),
            ports: Ports::reserve(34).unwrap(),
            home,
            _permit,
        }
    }

    pub fn home(&self) -> &Path {
        self.home.path()
    }

    /// Keeps the files, and lets another cluster run.
    pub fn into_home(self) -> TempDir {
        self.home
    }

    /// Runs `init` on these hosts, each a name and the rest of its table. It can be called again.
    pub async fn try_init(&self, hosts: &[(&str, &str)], flags: &[&str]) -> Ran {
        let base = self.ports.to_vec()[0];
        let host =
            |(name, rest): &_| format!("[[host]]\nname = '{name}'\nbase_port = {base}\n{rest}\n");
        let hosts: String = hosts.iter().map(host).collect();
        fs::write(self.home().join("hosts.toml"), format!("{QUICK_CHAIN}\n{hosts}")).unwrap();
        kestrel(self.home(), &[&["init", "hosts.toml"], flags].concat()).await
    }

    pub async fn init(&self, hosts: &[(&str, &str)]) -> Cluster {
        self.try_init(hosts, &[]).await.succeeded();
        Cluster::read(&self.home().join("deployment")).unwrap()
    }

    /// Runs a command of the operator's, and approves the request that it makes.
    pub async fn run_as_both(&self, args: &[&str]) -> Ran {
        let asked = self.run(args).await;
        self.approve(&asked, &[]).await.succeeded();
        asked
    }

    /// Has the approver agree to the request that a command printed.
    pub async fn approve(&self, asked: &Ran, flags: &[&str]) -> Ran {
        let (id, token) = (crate::banking::field(&asked.stdout, "id"), "deployment/approver.token");
        self.run(&[&["operator", "approve", id, "--token-file", token], flags].concat()).await
    }

    /// Runs a command on the deployment.
    pub async fn run(&self, args: &[&str]) -> Ran {
        kestrel(self.home(), &[args, &["--cluster", "deployment"]].concat()).await
    }

    pub async fn status_saying(&self, code: Option<i32>, words: &str) -> String {
        status_saying(code, words, async || self.run(&["status"]).await).await
    }

    /// Where [`Hosts::copy_out`] puts a host's files.
    pub fn root(&self, host: &str) -> PathBuf {
        self.home().join(host)
    }

    /// Copies a host's listed files over any that it has. Its nodes in the result run from there.
    pub fn copy_out(&self, cluster: &Cluster, host: &str) -> Cluster {
        let (deployment, root) = (self.home().join("deployment"), self.root(host));
        let list = fs::read_to_string(deployment.join(format!("hosts/{host}.files"))).unwrap();
        fs::create_dir_all(&root).unwrap();
        let mut copy = Command::new("cp");
        copy.current_dir(deployment).args(["-R", "--parents"]).args(list.lines()).arg(&root);
        assert!(copy.status().unwrap().success());
        let mut copied = cluster.clone();
        for node in copied.nodes.iter_mut().filter(|node| node.host == host) {
            node.config = root.join("nodes").join(&node.name).join("config.toml");
        }
        copied
    }

    /// Returns once the processes are gone.
    pub async fn kill(nodes: &mut Vec<Child>) {
        for mut node in nodes.drain(..) {
            node.kill().await.unwrap();
        }
    }

    /// Starts one host's nodes, without waiting for them.
    pub fn spawn(&self, cluster: &Cluster, host: &str) -> Vec<Child> {
        let nodes = cluster.nodes.iter().filter(|node| node.host == host);
        nodes.map(|node| self.parent_pipe.spawn(KESTREL.as_ref(), "node", node).unwrap()).collect()
    }

    /// Starts one host's nodes, and waits for them. If it has the replicas, this bootstraps the chain.
    pub async fn start(&self, cluster: &Cluster, host: &str) -> Vec<Child> {
        let (children, client) = (self.spawn(cluster, host), client_of(cluster.clone()));
        if cluster.of_role(Role::Ledger).any(|node| node.host == host) {
            let folder = cluster.topology.parent().unwrap();
            kestrel(folder, &["bootstrap", "--cluster", "."]).await.succeeded();
        }
        for node in cluster.nodes.iter().filter(|node| node.host == host) {
            until_ready(&client, node).await;
        }
        children
    }
}

/// The lines that a participant which has made its own keys gives the operator.
pub async fn own_keys(participant: &str) -> String {
    let home = TempDir::new().unwrap();
    kestrel(home.path(), &["participant", "make-keys", participant]).await.succeeded()
}

/// The lines that give the approver and the usual 40 banks tokens of their own: each its name.
pub fn own_tokens() -> String {
    let parties = (1..=40).map(|bank| format!("bank-{bank:02}")).chain(["approver".into()]);
    parties.map(|name| format!("token_hashes.{name} = '{}'\n", token_hash(&name))).collect()
}
