//! A deployment's folder.
//!
//! ```text
//! secrets.json, operator.keys.json, cluster.json    the operator's
//! bootstrap.json                                    the operator's: whether the chain has started
//! approver.token                                    the second officer's, if `init` made it
//! genesis.json, wallets.bin, topology.json          every host's
//! authority.pem                                     clients', for https endpoints
//! nodes/NAME/{config.toml, keys.json, data/}        that node's host's
//! ```

use std::{
    fs::{self, File},
    net::{IpAddr, SocketAddr},
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use alloy_primitives::B256;
use anyhow::{Context, ensure};
use kestrel_net::{
    Net, NodeInfo, Topology,
    files::{self, Access},
    tls::TlsFiles,
    topology::TimeSources,
};
use kestrel_node::{
    Secrets,
    cluster::{Bank, Cluster, ClusterNode},
    config::{Config, Keys, PublicConfig, genesis_digest},
};
use kestrel_protocol::{Genesis, Role, gateway, genesis::BulkWallets};
use rayon::prelude::*;

use super::{
    bootstrap::Record,
    certificates::{Issuing, PUBLIC_CERTIFICATE, PUBLIC_KEY},
    chain::{ChainSecrets, ChainSpec},
    edited_secrets, node_files,
    participants::OwnKeys,
    tokens::TokenHashes,
};

pub(super) const SECRETS: &str = "secrets.json";
const GENESIS: &str = "genesis.json";
pub(super) const TOPOLOGY: &str = "topology.json";
pub(super) const OPERATOR_KEYS: &str = "operator.keys.json";
const FIRST_OPERATOR: &str = "operator";

/// Where a node runs.
#[derive(Clone, Debug)]
pub struct Site {
    pub host: String,
    pub site: String,
    /// The IP address or DNS name at which others reach it.
    pub address: String,
    pub listen: IpAddr,
}

impl Site {
    fn authority(&self, port: u16) -> String {
        match self.address.parse() {
            Ok(ip) => SocketAddr::new(ip, port).to_string(),
            Err(_) => format!("{}:{port}", self.address),
        }
    }
}

/// One node, as `init` or `devnet` has decided it.
#[derive(Clone, Debug)]
pub struct Placement {
    pub name: String,
    pub role: Role,
    pub participant: Option<String>,
    pub own_keys: Option<OwnKeys>,
    pub at: Site,
    pub port: u16,
    pub ops_port: u16,
    pub public_port: Option<u16>,
    pub public_tls: bool,
    pub threads: Option<NonZeroUsize>,
    pub provers_per_block: Option<u8>,
    pub reference: Option<bool>,
    pub past_state: Option<bool>,
    pub wallet_index: Option<bool>,
    pub rests_when_idle: Option<bool>,
    pub archive: Option<kestrel_archive::Settings>,
}

impl Placement {
    pub(super) fn info(&self) -> NodeInfo {
        let scheme = if self.public_tls { "https" } else { "http" };
        NodeInfo {
            name: self.name.clone(),
            role: self.role,
            host: self.at.host.clone(),
            site: self.at.site.clone(),
            address: self.at.authority(self.port),
            ops: format!("http://{}", self.at.authority(self.ops_port)),
            url: self.public_port.map(|port| format!("{scheme}://{}", self.at.authority(port))),
            participant: self.participant.clone(),
        }
    }

    pub(super) fn config(&self) -> Config {
        let listen = |port| SocketAddr::new(self.at.listen, port);
        let tls = self
            .public_tls
            .then(|| TlsFiles { certificate: PUBLIC_CERTIFICATE.into(), key: PUBLIC_KEY.into() });
        Config {
            version: Config::VERSION,
            name: self.name.clone(),
            role: self.role,
            data_dir: "data".into(),
            genesis: Path::new("../..").join(GENESIS),
            topology: Path::new("../..").join(TOPOLOGY),
            keys: "keys.json".into(),
            listen: listen(self.port),
            ops_listen: listen(self.ops_port),
            drain: Default::default(),
            threads: self.threads,
            provers_per_block: self.provers_per_block,
            reference: self.reference,
            past_state: self.past_state,
            wallet_index: self.wallet_index,
            wallet_index_retain: None,
            rests_when_idle: self.rests_when_idle,
            public: self.public_port.map(|port| PublicConfig {
                listen: listen(port),
                tls,
                limits: Default::default(),
            }),
            archive: self.archive.clone(),
        }
    }
}

/// A deployment's folder, locked against other commands.
pub struct Folder {
    pub path: PathBuf,
    _lock: File,
}

impl Folder {
    pub const APPROVER_TOKEN: &str = "approver.token";

    pub fn lock(path: &Path) -> anyhow::Result<Self> {
        let open = || {
            fs::create_dir_all(path).and_then(|()| Ok((path.canonicalize()?, File::open(path)?)))
        };
        let (path, lock) =
            open().with_context(|| format!("cannot use {} as a folder", path.display()))?;
        ensure!(
            lock.try_lock().is_ok(),
            "{} is in use by another `kestrel devnet` or `kestrel init`",
            path.display()
        );
        Ok(Self { path, _lock: lock })
    }

    pub fn has_chain(&self) -> bool {
        Self::holds_chain(&self.path)
    }

    /// Whether it has the tokens that the banks open with, or will once it has a chain.
    pub fn holds_banks_tokens(&self, hashes: &TokenHashes) -> anyhow::Result<bool> {
        Ok(match self.has_chain() {
            true => self.read_chain()?.0.tokens.own.is_empty(),
            false => hashes.is_empty(),
        })
    }

    pub fn has_operator_keys(&self) -> bool {
        self.path.join(OPERATOR_KEYS).exists()
    }

    pub fn holds_chain(path: &Path) -> bool {
        path.join(GENESIS).exists()
    }

    /// The nodes as last laid out.
    pub fn nodes(&self) -> anyhow::Result<Vec<NodeInfo>> {
        Ok(self.topology()?.nodes)
    }

    pub(super) fn topology(&self) -> anyhow::Result<Topology> {
        let path = self.path.join(TOPOLOGY);
        if path.exists() {
            return Ok(Topology::read(&path)?);
        }
        ensure!(
            !self.has_chain() || Record::read(&self.path)? == Some(Record::New),
            "{} is missing, and only it says which nodes the chain has: copy it back from the host of a running voter",
            path.display()
        );
        Ok(Topology::new(Vec::new()))
    }

    pub fn node_dir(&self, name: &str) -> PathBuf {
        self.path.join("nodes").join(name)
    }

    /// The files that every host needs.
    pub fn shared_files(&self) -> impl Iterator<Item = &'static str> {
        [GENESIS, BulkWallets::FILE, TOPOLOGY]
            .into_iter()
            .filter(|name| self.path.join(name).exists())
    }

    /// Makes the chain if the folder has none, and gives it exactly these nodes.
    pub fn lay_out(
        &self,
        chain: &ChainSpec,
        hashes: &TokenHashes,
        nodes: &[Placement],
    ) -> anyhow::Result<Cluster> {
        if !self.has_chain() {
            self.create_chain(chain, hashes, nodes)?;
        }
        let (mut secrets, genesis) = self.read_chain()?;
        chain.check_unchanged(&secrets.chain).with_context(|| self.path.display().to_string())?;
        edited_secrets::check(self, &secrets, &genesis)
            .with_context(|| self.path.join(SECRETS).display().to_string())?;
        secrets.tokens.check_unchanged(hashes)?;
        secrets.admit_participants(nodes);
        files::write_json(&self.path.join(SECRETS), &secrets, Access::Owner)?;

        let genesis_digest = genesis_digest(&self.path.join(GENESIS))?;
        let mut topology = self.topology()?;
        self.keep_operator_keys(&secrets, genesis_digest, &mut topology)?;
        nodes.par_iter().try_for_each(|node| {
            node_files::write(&self.node_dir(&node.name), &secrets, genesis_digest, node)
        })?;
        let before =
            std::mem::replace(&mut topology.nodes, nodes.iter().map(Placement::info).collect());
        topology.removed.extend(before.into_iter().map(|node| node.name));
        topology.removed.retain(|name| nodes.iter().all(|node| node.name != *name));
        files::write_json(&self.path.join(TOPOLOGY), &topology, Access::Everyone)?;
        self.update_certificates(&Issuing::new(&secrets, None)?)?;
        Ok(self.cluster(secrets, genesis, topology))
    }

    pub fn set_time_sources(&self, time: Option<TimeSources>) -> anyhow::Result<()> {
        let topology = Topology { time, ..self.topology()? };
        Ok(files::write_json(&self.path.join(TOPOLOGY), &topology, Access::Everyone)?)
    }

    /// Issues the operator's certificate if the folder has none. One that replaces another gets a
    /// name of its own, which `topology` then holds, so that nodes shut the earlier ones out.
    fn keep_operator_keys(
        &self,
        secrets: &ChainSecrets,
        genesis_digest: B256,
        topology: &mut Topology,
    ) -> anyhow::Result<()> {
        let path = self.path.join(OPERATOR_KEYS);
        if !path.exists() {
            if !topology.nodes.is_empty() {
                topology.operator = Some(format!("operator-{:016x}", rand::random::<u64>()));
                // This comes first, so that an interrupted run cannot leave the old one good.
                files::write_json(&self.path.join(TOPOLOGY), topology, Access::Everyone)?;
            }
            let name = topology.operator.as_deref().unwrap_or(FIRST_OPERATOR);
            let identity = secrets.authority.issue(name, Role::Operator)?;
            let keys = Keys {
                version: Keys::VERSION,
                genesis_digest,
                identity,
                secrets: Secrets::default(),
            };
            files::write_json(&path, &keys, Access::Owner)?;
        }
        let keys = Keys::read(&path)?;
        ensure!(
            keys.genesis_digest == genesis_digest,
            "{} was edited, and a chain's genesis cannot change: restore it",
            self.path.join(GENESIS).display()
        );
        ensure!(
            keys.identity.subject()?.0 == topology.operator.as_deref().unwrap_or(FIRST_OPERATOR),
            "{} is not the certificate that {TOPOLOGY} names, so one of them is an old copy: put \
             the latest one back",
            path.display()
        );
        Ok(())
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.path.join("cluster.json")
    }

    /// Calls the nodes as the operator.
    pub(super) fn operator_net(&self) -> anyhow::Result<Net> {
        Ok(Cluster::read(&self.cluster_file())?.operator_net()?)
    }

    pub fn publish(&self, cluster: &Cluster) -> anyhow::Result<()> {
        Ok(files::write_json(&self.cluster_file(), cluster, Access::Owner)?)
    }

    pub(super) fn read_chain(&self) -> anyhow::Result<(ChainSecrets, Genesis)> {
        Self::chain_in(&self.path)
    }

    pub(super) fn chain_in(path: &Path) -> anyhow::Result<(ChainSecrets, Genesis)> {
        let secrets = files::read_versioned(&path.join(SECRETS), ChainSecrets::VERSION)?;
        Ok((secrets, files::read_genesis(&path.join(GENESIS))?))
    }

    fn create_chain(
        &self,
        chain: &ChainSpec,
        hashes: &TokenHashes,
        nodes: &[Placement],
    ) -> anyhow::Result<()> {
        let file = |name| self.path.join(name);
        let folder = self.path.display();
        for name in [SECRETS, OPERATOR_KEYS, TOPOLOGY, "nodes"] {
            ensure!(
                !file(name).exists(),
                "{folder} has {name} but no {GENESIS}, and a new chain would replace its keys: \
                 put {GENESIS} back, or use another folder"
            );
        }
        let secrets = ChainSecrets::generate(chain.clone(), hashes, nodes)?;
        let (genesis, wallets) = secrets.genesis()?;
        if !wallets.is_empty() {
            let bytes: Vec<[u8; 20]> = wallets.into_iter().map(Into::into).collect();
            files::write(&file(BulkWallets::FILE), bytes.as_flattened(), Access::Everyone)?;
        }
        if !secrets.tokens.approver.is_empty() {
            let token = format!("{}\n", secrets.tokens.approver);
            files::write(&file(Self::APPROVER_TOKEN), token.as_bytes(), Access::Owner)?;
        }
        Record::New.write(&self.path)?;
        files::write_json(&file(SECRETS), &secrets, Access::Owner)?;
        Ok(files::write_json(&file(GENESIS), &genesis, Access::Everyone)?)
    }

    fn cluster(&self, secrets: ChainSecrets, genesis: Genesis, topology: Topology) -> Cluster {
        let authority = secrets.trusted();
        let urls = |role| topology.of_role(role).filter_map(|node| node.url.clone()).collect();
        let mut banks: Vec<_> =
            secrets.tokens.banks.into_iter().map(|(name, token)| Bank { name, token }).collect();
        banks.sort_by_key(|bank| bank.name.len());
        let nodes = topology.nodes.iter().cloned().map(|node| ClusterNode {
            pid: None,
            data_dir: self.node_dir(&node.name).join("data"),
            config: self.node_dir(&node.name).join("config.toml"),
            name: node.name,
            role: node.role,
            host: node.host,
            ops: node.ops,
            url: node.url,
            participant: node.participant,
        });
        Cluster {
            private: secrets.chain.is_private(),
            version: Cluster::VERSION,
            chain_id: genesis.params.chain_id,
            gateway: gateway::ADDRESS,
            token: genesis.wallets.is_some().then_some(BulkWallets::TOKEN),
            operator: genesis.params.operator,
            wallets: genesis.wallets.map_or(0, |wallets| wallets.count),
            block_interval_ms: genesis.params.block_interval_ms,
            proof_ms: genesis.params.proof_ms,
            confirmers: genesis.confirmers.into_keys().collect(),
            rpc: urls(topology.of_role(Role::Front).next().map_or(Role::Rpc, |front| front.role)),
            ledger: urls(Role::Ledger),
            operator_token: secrets.tokens.operator,
            builder_token: secrets.tokens.builder,
            banks,
            nodes: nodes.collect(),
            authority,
            genesis: self.path.join(GENESIS),
            topology: self.path.join(TOPOLOGY),
            operator_keys: self.path.join(OPERATOR_KEYS),
        }
    }
}
