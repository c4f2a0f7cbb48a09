//! A node's config file and its secrets.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use alloy_primitives::{B256, keccak256};
use kestrel_admission::Settings;
use kestrel_net::{
    SetupError, files,
    tls::{Identity, TlsFiles},
};
use kestrel_protocol::{Role, SecretKey};
use serde::{Deserialize, Serialize};

use crate::drain;

/// The contents of `config.toml`. Relative paths start at the file's folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub version: u32,
    pub name: String,
    pub role: Role,
    pub data_dir: PathBuf,
    pub genesis: PathBuf,
    pub topology: PathBuf,
    /// The node's [`Keys`].
    pub keys: PathBuf,
    /// For calls from other nodes.
    pub listen: SocketAddr,
    /// For `/ready`, `/metrics` and `/status`.
    pub ops_listen: SocketAddr,
    /// The size of each of the node's thread pools. By default it follows from role and cores.
    pub threads: Option<std::num::NonZeroUsize>,
    /// A builder's: 2 (the default) proves each block twice while provers are spare; 1 never does.
    pub provers_per_block: Option<u8>,
    /// A verifier's: true runs only the reference executor and library cryptography, so that it does
    /// not share a bug in the fast ones. It keeps pace with a lower rate: see `journal/cheaper-verifiers.md`.
    pub reference: Option<bool>,
    /// An rpc node's: true serves the state of any block in the window, and traces a transaction
    /// without running its block. It is off by default because the node then runs each block a second
    /// time, and writes what that replaced. Turn it on for the nodes that indexers, forks and
    /// support desks use: see `journal/past-state.md`.
    #[serde(default, skip_serializing_if = "is_off")]
    pub past_state: Option<bool>,
    /// An rpc node's: true lists each wallet's transactions and transfers. It is off by default because
    /// the node then runs each block a second time, and writes rows for each payment. Turn it on for
    /// the nodes that payees and back offices use: see `journal/wallet-index.md`.
    #[serde(default, skip_serializing_if = "is_off")]
    pub wallet_index: Option<bool>,
    /// How long that index keeps a row. By default it never shrinks, and a new node derives the whole
    /// chain for it.
    pub wallet_index_retain: Option<kestrel_archive::Retention>,
    /// For all log and rpc nodes alike: true cuts a block only every 2 s while no transaction is open.
    /// It saves the CPU that empty blocks of a few milliseconds take. It is off by default because
    /// ordinary blocks cost little, and programs may count on one in each interval. `devnet --quick`
    /// turns it on: see `journal/a-quick-devnet.md`.
    #[serde(default, skip_serializing_if = "is_off")]
    pub rests_when_idle: Option<bool>,
    pub public: Option<PublicConfig>,
    /// With none, it keeps everything.
    pub archive: Option<kestrel_archive::Settings>,
    #[serde(default, skip_serializing_if = "drain::Settings::is_default")]
    pub drain: drain::Settings,
}

/// A switch that is off is left out, so that an older release can read the file.
fn is_off(switch: &Option<bool>) -> bool {
    *switch != Some(true)
}

/// The JSON-RPC endpoint of a front, rpc or ledger node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicConfig {
    pub listen: SocketAddr,
    pub tls: Option<TlsFiles>,
    #[serde(default, skip_serializing_if = "Settings::is_default")]
    pub limits: Settings,
}

impl Config {
    /// The most threads that any of the node's pools may have.
    pub fn cores(&self) -> usize {
        self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }

    pub const VERSION: u32 = 1;

    pub fn read(path: &Path) -> Result<Self, SetupError> {
        let mut config: Self = files::read_toml(path)?;
        files::check_version(path, config.version, Self::VERSION)?;
        config.check().map_err(|problem| SetupError::file(path, problem))?;

        let folder = path.parent().unwrap_or(path);
        let tls = config.public.iter_mut().flat_map(|public| &mut public.tls);
        let archive = config.archive.iter_mut().flat_map(|archive| archive.folders_mut());
        [&mut config.data_dir, &mut config.genesis, &mut config.topology, &mut config.keys]
            .into_iter()
            .chain(tls.flat_map(|tls| [&mut tls.certificate, &mut tls.key]))
            .chain(archive)
            .for_each(|path| *path = folder.join(&path));
        Ok(config)
    }

    fn check(&self) -> Result<(), &'static str> {
        let in_clear =
            |public: &PublicConfig| public.tls.is_none() && !public.listen.ip().is_loopback();
        if !matches!(self.provers_per_block, None | Some(1 | 2)) {
            return Err("provers_per_block: must be 1 or 2");
        }
        if self.archive.is_some() && !self.role.uses_archive() {
            return Err("archive: only log, ledger and rpc nodes have this section");
        }
        self.archive.iter().try_for_each(|archive| archive.check())?;
        self.drain.check()?;
        if self.reference.is_some() && self.role != Role::Verifier {
            return Err("reference: only verifiers have this key");
        }
        if self.past_state.or(self.wallet_index).is_some() && self.role != Role::Rpc {
            return Err("past_state, wallet_index: only rpc nodes have these keys");
        }
        if self.wallet_index_retain.is_some() && self.role != Role::Rpc {
            return Err("wallet_index_retain: only rpc nodes have this key");
        }
        if self.rests_when_idle.is_some() && !matches!(self.role, Role::Log | Role::Rpc) {
            return Err("rests_when_idle: only log and rpc nodes have this key");
        }
        match (self.role, &self.public) {
            (Role::Operator, _) => Err("role: no node has the role `operator`"),
            (role, None) if role.is_public() => {
                Err("public: front, rpc and ledger nodes need this section")
            }
            (Role::Ledger, Some(public)) if in_clear(public) => Err(
                "public.tls: needed when public.listen is not loopback, or banks' tokens would \
                 cross the network in clear",
            ),
            (role, Some(_)) if !role.is_public() => {
                Err("public: only front, rpc and ledger nodes have this section")
            }
            _ => Ok(()),
        }
    }
}

/// The contents of `keys.json`: all that a node must keep private.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Keys {
    pub version: u32,
    /// The [`genesis_digest`] of the chain that these keys were issued for.
    pub genesis_digest: B256,
    pub identity: Identity,
    #[serde(default)]
    pub secrets: Secrets,
}

impl Keys {
    pub const VERSION: u32 = 1;

    pub fn read(path: &Path) -> Result<Self, SetupError> {
        files::read_versioned(path, Self::VERSION)
    }
}

/// Covers all that a genesis file says, whatever its layout. Block 0's hash does not cover the banks
/// or the confirmers, and replicas that disagreed about those would diverge in silence.
pub fn genesis_digest(path: &Path) -> Result<B256, SetupError> {
    let mut genesis: serde_json::Value = files::read_json(path)?;
    genesis.sort_all_objects();
    Ok(keccak256(genesis.to_string()))
}

/// What a node needs for its role. [`Node::open`](crate::Node::open) checks that it is there.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Secrets {
    /// A ledger's key at genesis. Those of later rotations are derived from it, as a prover's are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ledger_key: Option<SecretKey>,
    /// A ledger's.
    #[serde(default, skip_serializing_if = "LaterSecrets::is_empty")]
    pub later_secrets: LaterSecrets,
    /// A ledger's: the hash of each party's token at genesis, by the party's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_hashes: Option<BTreeMap<String, B256>>,
    /// A prover's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prover_key: Option<SecretKey>,
    /// A verifier's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub participant: Option<Participant>,
}

/// The ledger's secrets that replacements of the authority have added. Rotated keys are derived from
/// the last, so an earlier copy of `keys.json` cannot give them.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct LaterSecrets {
    /// Oldest first. A backup may need any of them.
    pub in_use: Vec<SecretKey>,
    /// It waits until the old authority is retired, which shuts out every replica that lacks it.
    pub next: Option<SecretKey>,
}

impl LaterSecrets {
    pub fn is_empty(&self) -> bool {
        self.in_use.is_empty() && self.next.is_none()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Participant {
    pub name: String,
    /// `None` if the participant has made all its keys itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<SecretKey>,
}
