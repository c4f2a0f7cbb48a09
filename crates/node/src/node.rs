//! What every role's `run` is given.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use alloy_primitives::keccak256;
use axum::http::HeaderName;
use kestrel_admission::{Clients, Settings};
use kestrel_archive::Archive;
use kestrel_faults::Injector;
use kestrel_net::{Net, SetupError, files, listen, threads, tls, topology};
use kestrel_protocol::{Genesis, Role, terms::Timing, undone::FenceExpiries};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::{
    Health, Secrets, certificates,
    config::{Config, Keys, genesis_digest},
    data_dir::{self, DataIdentity},
    drain, minimum_version, ops, pulse,
};

/// On every response of a public port, so that any client can tell that the chain was restored.
const GENERATION_HEADER: HeaderName = HeaderName::from_static("kestrel-generation");
/// The same for wallets, for a forced recovery too.
const RECOVERY_HEADER: HeaderName = HeaderName::from_static("kestrel-recovery");
/// Each port takes at most this share of the file descriptors. The rest are for files and peers.
const PUBLIC_DESCRIPTOR_SHARE: f64 = 1.0 / 2.0;
const FRONT_DESCRIPTOR_SHARE: f64 = 7.0 / 8.0;
const OPS_DESCRIPTOR_SHARE: f64 = 1.0 / 16.0;

/// A node whose files are checked, whose data folder is locked and whose ports are open.
#[derive(Clone)]
pub struct Node {
    pub name: String,
    pub role: Role,
    /// The role's own, apart from the file `stamp.json`. Whatever a follower keeps here must be
    /// known to `data_dir::open`, which clears it away after a restore.
    pub data_dir: PathBuf,
    pub data: DataIdentity,
    pub genesis: Arc<Genesis>,
    /// The folder of `genesis.json`, where the bulk wallets' file lies.
    pub genesis_dir: PathBuf,
    /// The folder of `keys.json`.
    pub keys_dir: PathBuf,
    pub keys_file: PathBuf,
    pub secrets: Secrets,
    /// Derived from the key of its certificate, so no other node has it, and it outlasts the disk.
    pub own_secret: [u8; 32],
    /// 1 or 2.
    pub provers_per_block: u8,
    /// Whether it runs only the reference executor and library cryptography.
    pub is_reference: bool,
    /// See [`Config::cores`].
    pub cores: usize,
    pub keeps_past_state: bool,
    pub keeps_wallet_index: bool,
    /// `None` keeps it for ever.
    pub wallet_index_retain: Option<std::time::Duration>,
    pub rests_when_idle: bool,
    pub archive: Option<kestrel_archive::Settings>,
    /// Where its config was read from, if from a file. That may have been edited since.
    pub config_file: Option<PathBuf>,
    pub net: Net,
    pub health: Health,
    /// For a log or a ledger, the one thread that serves the other replicas. Tasks that talk to them
    /// belong there too, and must never block.
    pub group_thread: Option<Handle>,
    /// The limits of the public port.
    pub limits: Settings,
    /// What each client has lately used, at the public port or through a front.
    pub clients: Clients,
    /// The latest that an rpc node has been sent. It may come before the role has started.
    pub expiry_fence: Arc<Mutex<Option<FenceExpiries>>>,
    /// What a follower last heard of where the log began its present history.
    pub log_fork: Arc<Mutex<Option<kestrel_protocol::log::LogFork>>>,
    public: Arc<Mutex<Option<PublicListener>>>,
    drain: drain::Settings,
    pub(crate) opened_archive: Arc<OnceLock<Result<Archive, kestrel_archive::Error>>>,
}

struct PublicListener {
    port: listen::Bound,
    tls: Option<TlsAcceptor>,
}

impl Node {
    pub const DRILL_GENERATION: u64 = kestrel_protocol::Recoveries::DRILL_GENERATION;

    /// A drill reads the chain's archive, but must never write to it.
    pub fn is_drill(&self) -> bool {
        self.data.generation() == Self::DRILL_GENERATION
    }

    /// Whether a node of generation `own` must start over once Harrowgate has `found`. A drill has the
    /// highest generation, but any real chain that takes over its hosts comes after it.
    pub fn must_leave(own: u64, found: u64) -> bool {
        found > own || own == Self::DRILL_GENERATION && found != own
    }

    /// The block interval and the proof time, as Harrowgate last gave them.
    pub fn timing(&self) -> Timing {
        self.net.terms().map_or_else(|| self.genesis.params.timing(), |terms| terms.log.timing)
    }

    /// Opens the node and starts its ops endpoints and its server for calls. The data folder stays
    /// locked until the process ends or [`Net::close`] is called.
    pub fn open(config: &Config, injector: Option<Injector>) -> Result<Self, SetupError> {
        let (name, role) = (config.name.clone(), config.role);
        let genesis = files::read_genesis(&config.genesis)?;
        let keys = Keys::read(&config.keys)?;
        if keys.genesis_digest != genesis_digest(&config.genesis)? {
            let keys = config.keys.display();
            let problem = format!("was edited, or is from another chain than {keys}");
            return Err(SetupError::file(&config.genesis, problem));
        }
        check_keys(&keys, config, &genesis)
            .map_err(|problem| SetupError::file(&config.keys, problem))?;
        let topology = topology::watch(config.topology.clone())?;
        if topology.borrow().node(&name).is_none_or(|node| node.role != role) {
            return Err(SetupError::file(
                &config.topology,
                format!("nodes: lists no {role} named {name}"),
            ));
        }
        minimum_version::read(&config.data_dir)?;
        let health = Health::new(&name, role);
        let (lock, data) = data_dir::open(&config.data_dir, genesis.hash, &health)?;
        let health = health.stored_in(&config.data_dir)?;
        // Closed ports send callers elsewhere at once.
        let serves = health.alarm().is_none();

        let calls = listen::bind(config.listen, "listen")?;
        let ops = listen::bind(config.ops_listen, "ops_listen")?;
        let public = config.public.as_ref().filter(|_| serves);
        health.set_awaits_port(public.is_some());
        let public_tls =
            public.and_then(|it| it.tls.clone()).map(tls::PublicTls::watch).transpose()?;
        let public = public.map(|public| {
            let tls = public_tls.as_ref().map(tls::PublicTls::acceptor).transpose()?;
            Ok::<_, SetupError>(PublicListener {
                port: listen::Bound::new(public.listen, "public.listen")?,
                tls,
            })
        });
        let public = Arc::new(Mutex::new(public.transpose()?));

        let identity = certificates::read_identity(&config.keys)?;
        let net = Net::new(&identity, topology, injector)?;
        let (limits, never) =
            ((Settings::default(), OPS_DESCRIPTOR_SHARE), CancellationToken::new());
        let router = ops::router(&health).merge(crate::links::router(net.clone(), role));
        let ops = kestrel_admission::serve((ops, None), router.into(), limits, None, never);
        certificates::follow((&net, &health), (&config.keys, identity.clone()), public_tls)?;
        let group_thread = matches!(role, Role::Log | Role::Ledger).then(threads::for_group);
        let group_thread = group_thread.transpose().map_err(SetupError::Thread)?;
        minimum_version::serve(&net, &config.data_dir);
        // A review asks a follower about the undone blocks that its alarm is about, and may need an activation.
        if serves || Role::FOLLOWERS.contains(&role) {
            net.listen(calls, group_thread.clone().map(|thread| (role, thread)));
        }
        // A replica converts its folder later, once its role has checked its own settings.
        if group_thread.is_none() || !data.is_stored() {
            data.store()?;
        }
        net.spawn(ops::report_peers(net.clone(), health.clone()));
        net.spawn(pulse::run(net.clone(), health.clone()));
        if matches!(role, Role::Rpc | Role::Front | Role::Builder) {
            let health = health.clone();
            net.spawn(net.clone().watch_replicas(move |it| health.set_isolated(it)));
            net.spawn(net.clone().keep_warm(Role::Log));
            net.spawn(net.clone().keep_warm(Role::Ledger));
        }
        net.spawn(async move {
            let _lock = lock;
            ops.await
        });
        Ok(Self {
            name,
            role,
            data_dir: config.data_dir.clone(),
            data,
            genesis: Arc::new(genesis),
            genesis_dir: config.genesis.parent().unwrap_or(Path::new("")).to_owned(),
            keys_file: config.keys.clone(),
            keys_dir: config.keys.parent().unwrap_or(Path::new("")).to_owned(),
            own_secret: keccak256(["kestrel/own-secret/2", &identity.key].concat()).0,
            secrets: keys.secrets,
            provers_per_block: config.provers_per_block.unwrap_or(2),
            cores: config.cores(),
            is_reference: config.reference.unwrap_or(false),
            keeps_past_state: config.past_state.unwrap_or(false),
            rests_when_idle: config.rests_when_idle.unwrap_or(false),
            keeps_wallet_index: config.wallet_index.unwrap_or(false),
            wallet_index_retain: config.wallet_index_retain.map(|it| it.0),
            archive: config.archive.clone(),
            config_file: None,
            expiry_fence: Arc::default(),
            log_fork: Arc::default(),
            opened_archive: Arc::default(),
            net,
            health,
            group_thread,
            limits: config.public.as_ref().map(|public| public.limits.clone()).unwrap_or_default(),
            clients: Clients::default(),
            public,
            drain: config.drain,
        })
    }

    /// Starts serving `site` on the public port, with TLS if configured, and with `/ready` and
    /// `/metrics` added. Until then the port refuses connections, so that clients try another node at
    /// once. It can be called once.
    pub fn serve_public(&self, site: kestrel_admission::Site) -> Result<(), SetupError> {
        let public = self.public.lock().take().ok_or(SetupError::NoPublicListener)?;
        let (data, role) = (self.data.clone(), self.role);
        // Metrics count everybody's payments.
        let probes = if self.genesis.is_private() { ops::readiness } else { ops::probes };
        let site = site.map_router(|router| router.merge(probes(&self.health)));
        let site = site.among(self.clients.clone()).stamped(move |headers| {
            headers.push((GENERATION_HEADER, data.generation().into()));
            if role.serves_wallets() {
                headers.push((RECOVERY_HEADER, data.recovery().into()));
            }
        });
        let injector = self.net.injector().cloned();
        let share =
            if role == Role::Front { FRONT_DESCRIPTOR_SHARE } else { PUBLIC_DESCRIPTOR_SHARE };
        let limits = (self.limits.clone(), share);
        let [calls, checks] = public.port.listen_twice()?.map(|it| (it, public.tls.clone()));
        let (closing, never) = (CancellationToken::new(), CancellationToken::new());
        let port = kestrel_admission::serve(calls, site, limits, injector.clone(), closing.clone());
        let limits = (self.limits.clone(), OPS_DESCRIPTOR_SHARE);
        let site = ops::closing(&self.health).into();
        let checks = kestrel_admission::serve(checks, site, limits, injector, never);
        self.net.spawn(self.health.drain().close_port((port, checks), closing, self.drain));
        self.health.set_awaits_port(false);
        Ok(())
    }
}

fn check_keys(keys: &Keys, config: &Config, genesis: &Genesis) -> Result<(), String> {
    let (name, role) = keys.identity.subject().map_err(|error| format!("identity: {error}"))?;
    if (&name, role) != (&config.name, config.role) {
        return Err(format!(
            "identity: is for the {role} {name}, not the {} {}",
            config.role, config.name
        ));
    }
    let Secrets { ledger_key, token_hashes, prover_key, participant, .. } = &keys.secrets;
    let (ledger_key, prover_key) = (ledger_key.as_ref(), prover_key.as_ref());
    match role {
        Role::Ledger if ledger_key.is_none_or(|key| key.public() != genesis.params.ledger_key) => {
            Err("secrets.ledgerKey: missing, or not the key that genesis names".into())
        }
        Role::Ledger if token_hashes.is_none() => Err("secrets.tokenHashes: missing".into()),
        Role::Prover if prover_key.is_none_or(|key| key.public() != genesis.params.prover_key) => {
            Err("secrets.proverKey: missing, or not the key that genesis names".into())
        }
        Role::Verifier if participant.is_none() => Err("secrets.participant: missing".into()),
        _ => Ok(()),
    }
}
