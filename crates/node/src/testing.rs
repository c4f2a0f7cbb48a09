//! Real nodes on loopback inside one process, for other crates' tests. Failures here panic.

use std::{
    collections::HashMap,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use alloy_primitives::{Address, B256};
use kestrel_faults::Injector;
use kestrel_net::{
    Net, NodeInfo, Topology,
    files::{self, Access},
    tls::Authority,
};
use kestrel_protocol::{Genesis, Params, Role, SecretKey};

use crate::{
    Node, Secrets,
    config::{Config, Keys, PublicConfig, genesis_digest},
    ports::Ports,
};

/// A deployment's files in a folder, from which nodes can be opened, closed and opened again.
pub struct TestCluster {
    dir: PathBuf,
    pub authority: Authority,
    configs: HashMap<String, Config>,
    pub topology: Topology,
    _ports: Ports,
}

impl TestCluster {
    /// Lays out `nodes` in `dir`. Verifiers belong to `participant-01`.
    pub fn new(dir: &Path, genesis: &Genesis, nodes: &[(&str, Role)]) -> Self {
        let ports = Ports::reserve(3 * nodes.len()).expect("free ports");
        let mut free =
            ports.to_vec().into_iter().map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let mut next = || free.next().expect("three ports for each node");
        let mut topology = Topology::new(Vec::new());
        let mut configs = HashMap::new();
        for &(name, role) in nodes {
            let config = Config {
                version: Config::VERSION,
                name: name.into(),
                role,
                data_dir: dir.join(name),
                genesis: dir.join("genesis.json"),
                topology: dir.join("topology.json"),
                keys: dir.join(format!("{name}.keys.json")),
                listen: next(),
                ops_listen: next(),
                threads: None,
                provers_per_block: None,
                reference: None,
                past_state: None,
                wallet_index: None,
                wallet_index_retain: None,
                rests_when_idle: None,
                public: role.is_public().then(|| PublicConfig {
                    listen: next(),
                    tls: None,
                    limits: Default::default(),
                }),
                archive: None,
                drain: Default::default(),
            };
            topology.nodes.push(NodeInfo {
                name: name.into(),
                role,
                host: name.into(),
                site: "main".into(),
                address: config.listen.to_string(),
                ops: format!("http://{}", config.ops_listen),
                url: config.public.as_ref().map(|public| format!("http://{}", public.listen)),
                participant: (role == Role::Verifier).then(|| "participant-01".into()),
            });
            configs.insert(name.to_owned(), config);
        }
        files::write_json(&dir.join("genesis.json"), genesis, Access::Everyone).expect("genesis");
        let authority = Authority::generate().expect("an authority");
        let cluster = Self { dir: dir.into(), authority, configs, topology, _ports: ports };
        cluster.publish_topology();
        cluster
    }

    /// Writes `self.topology`, which open nodes then reload.
    pub fn publish_topology(&self) {
        files::write_json(&self.dir.join("topology.json"), &self.topology, Access::Everyone)
            .expect("topology");
    }

    /// Writes a node's keys and returns its config.
    pub fn config(&self, name: &str, secrets: Secrets) -> Config {
        let config = self.configs[name].clone();
        let identity = self.authority.issue(name, config.role).expect("an identity");
        let genesis_digest = genesis_digest(&config.genesis).expect("genesis");
        let keys = Keys { version: Keys::VERSION, genesis_digest, identity, secrets };
        files::write_json(&config.keys, &keys, Access::Owner).expect("keys");
        config
    }

    /// Opens a node. After `node.net.close()` it can be opened again, on the same ports and folder.
    pub async fn open(&self, name: &str, secrets: Secrets, injector: Option<Injector>) -> Node {
        let config = self.config(name, secrets);
        // A closed node's tasks let go of its ports and folder when they next run.
        for _ in 0..500 {
            match Node::open(&config, injector.clone()) {
                Ok(node) => return node,
                Err(_) => tokio::time::sleep(std::time::Duration::from_millis(10)).await,
            }
        }
        Node::open(&config, injector).expect("the node opens")
    }

    /// A caller with any name and role. Only operators and the topology's nodes are let in.
    pub fn client(&self, name: &str, role: Role) -> Net {
        let identity = self.authority.issue(name, role).expect("an identity");
        Net::client(&identity, self.topology.clone()).expect("a client")
    }
}

/// A genesis with no accounts, and the secrets that suit it for a ledger or a prover.
pub fn empty_genesis() -> (Genesis, Secrets) {
    let key = SecretKey::from(B256::repeat_byte(1));
    let genesis = Genesis {
        single_officer: false,
        own_secrets: false,
        currency: None,
        decimals: None,
        settle_within_ms: None,
        version: kestrel_protocol::VERSION,
        hash: B256::repeat_byte(2),
        params: Params::new(Address::ZERO, key.public(), key.public()),
        confirmers: Default::default(),
        banks: Default::default(),
        accounts: Default::default(),
        wallets: None,
    };
    let secrets = Secrets {
        ledger_key: Some(key.clone()),
        later_secrets: Default::default(),
        token_hashes: Some(Default::default()),
        prover_key: Some(key),
        participant: None,
    };
    (genesis, secrets)
}

/// Has a node that is yet to run use `archive`, whatever place its settings name.
pub fn use_archive(node: &Node, archive: kestrel_archive::Archive) {
    assert!(node.opened_archive.set(Ok(archive)).is_ok(), "it has opened its archive");
}
