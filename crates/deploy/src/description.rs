//! The file that `kestrel init` reads: hosts, and what runs on each.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    net::{IpAddr, Ipv4Addr},
    num::NonZeroUsize,
    path::Path,
};

use anyhow::{Context, ensure};
use icu_normalizer::ComposingNormalizer;
use kestrel_net::{NodeInfo, Topology, files, topology::TimeSources};
use kestrel_protocol::Role;
use serde::Deserialize;

use super::{ChainSpec, Folder, Placement, Site, TokenHashes, host_address};

const RPC_PORT: u16 = 8545;
const LEDGER_PORT: u16 = 8645;
const NODE_PORT: u16 = 7400;
const MAX_TIME_SOURCES: usize = 5;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    #[serde(default)]
    pub chain: ChainSpec,
    provers_per_block: Option<u8>,
    /// Without it, each verifier keeps what its own config says.
    reference_participants: Option<Vec<String>>,
    #[serde(default, rename = "participant")]
    own_keys: BTreeMap<String, super::participants::OwnKeys>,
    #[serde(default)]
    pub token_hashes: TokenHashes,
    archive: Option<kestrel_archive::Settings>,
    pub time: Option<TimeSources>,
    #[serde(rename = "host")]
    hosts: Vec<Host>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Host {
    name: String,
    /// The name that the host had when `init` last ran. Its nodes stay as they are.
    renamed_from: Option<String>,
    site: Option<String>,
    address: Option<String>,
    listen: Option<IpAddr>,
    base_port: Option<u16>,
    rpc_tls: bool,
    threads: Option<NonZeroUsize>,
    ledgers: u16,
    logs: u16,
    builders: u16,
    provers: u16,
    rpcs: u16,
    fronts: u16,
    /// For its rpc nodes. Without these, each keeps what its own config says.
    past_state: Option<bool>,
    wallet_index: Option<bool>,
    /// One verifier for each participant named.
    verifiers: Vec<String>,
}

impl Host {
    fn site(&self) -> Site {
        let address = self.address.clone().unwrap_or_else(|| Ipv4Addr::LOCALHOST.to_string());
        Site {
            host: self.name.clone(),
            site: self.site.as_deref().unwrap_or("main").trim().to_lowercase(),
            listen: self
                .listen
                .or(host_address::ip(&address))
                .unwrap_or(Ipv4Addr::UNSPECIFIED.into()),
            address,
        }
    }

    fn names(&self) -> impl Iterator<Item = String> {
        [&self.name].into_iter().chain(&self.renamed_from).map(|name| name.to_lowercase())
    }

    /// The same for every spelling of one address, so that hosts which share it get distinct ports.
    fn machine(&self) -> String {
        let address = self.site().address.to_lowercase();
        host_address::ip(&address).map_or(address, |ip| ip.to_string())
    }

    fn nodes(&self) -> impl Iterator<Item = (Role, Option<String>)> {
        [
            (Role::Ledger, self.ledgers),
            (Role::Log, self.logs),
            (Role::Builder, self.builders),
            (Role::Front, self.fronts),
            (Role::Rpc, self.rpcs),
            (Role::Prover, self.provers),
        ]
        .into_iter()
        .flat_map(|(role, count)| std::iter::repeat_n((role, None), count.into()))
        .chain(self.verifiers.iter().map(|name| (Role::Verifier, Some(name.clone()))))
    }

    fn check(&self) -> anyhow::Result<()> {
        const NAME: &str = "must be 1 to 40 letters, digits and hyphens";
        let is_name = |name: &str| {
            (1..=40).contains(&name.len())
                && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '-')
        };
        ensure!(is_name(&self.name), "name: {NAME}");
        ensure!(self.verifiers.iter().all(|name| is_name(name)), "verifiers: each name {NAME}");
        host_address::check(&self.site().address).context("address")?;
        let is_unused = self.rpcs == 0 && self.past_state.or(self.wallet_index).is_some();
        ensure!(!is_unused, "past_state, wallet_index: the host has no rpcs");
        ensure!(self.base_port != Some(0), "base_port: must not be 0");
        Ok(())
    }
}

impl Description {
    /// `is_new` says that the chain has yet to be made.
    pub fn read(path: &Path, is_new: bool) -> anyhow::Result<Self> {
        let description: Self = files::read_toml(path)?;
        description.check(is_new).with_context(|| path.display().to_string())?;
        if is_new {
            check_checksums(&files::read_toml(path)?)
                .with_context(|| path.display().to_string())?;
        }
        Ok(description)
    }

    fn check(&self, is_new: bool) -> anyhow::Result<()> {
        self.chain.check().context("[chain]")?;
        if is_new {
            self.chain.check_new().context("[chain]")?;
            self.check_participants(&[])?;
            self.check_own_tokens().context("[token_hashes]")?;
        }
        ensure!(
            matches!(self.provers_per_block, None | Some(1 | 2)),
            "provers_per_block: must be 1 or 2"
        );
        if let Some(archive) = &self.archive {
            archive.check().map_err(anyhow::Error::msg)?;
            for (key, location) in ["url", "second"].into_iter().zip(archive.locations()) {
                let is_full = location.folder().is_none_or(|path| path.is_absolute());
                ensure!(is_full, "[archive] {key}: a folder is written as file:///PATH");
            }
        }
        self.time.iter().try_for_each(check_time_sources).context("[time]")?;
        for name in self.reference_participants.iter().flatten() {
            let is_known = self.hosts.iter().any(|host| host.verifiers.contains(name));
            ensure!(is_known, "reference_participants: no host has {name:?} among its verifiers");
        }
        self.check_own_keys(is_new)?;
        let mut names = HashSet::new();
        for (index, host) in self.hosts.iter().enumerate() {
            host.check().with_context(|| format!("[[host]] number {}", index + 1))?;
            for name in host.names().collect::<BTreeSet<_>>() {
                let problem = format!("[[host]] name: {name} is listed twice, letter case aside");
                ensure!(names.insert(name), problem);
            }
        }
        for role in
            [Role::Ledger, Role::Log, Role::Builder, Role::Prover, Role::Verifier, Role::Rpc]
        {
            let present = self.hosts.iter().flat_map(Host::nodes).any(|node| node.0 == role);
            ensure!(present, "{role}s: no host has one, and the chain needs at least one");
        }
        self.check_sites(is_new)
    }

    /// Genesis says of all the first secrets at once that they are their holders' own.
    fn check_own_tokens(&self) -> anyhow::Result<()> {
        self.token_hashes.check(&self.chain)?;
        for name in self.hosts.iter().flat_map(|host| &host.verifiers) {
            ensure!(
                self.token_hashes.is_empty() || self.own_keys.contains_key(name),
                "whoever has this folder could confirm blocks for {name}; have it run `kestrel \
                 participant make-keys {name}`, and add the lines that it prints"
            );
        }
        Ok(())
    }

    fn check_own_keys(&self, is_new: bool) -> anyhow::Result<()> {
        for (name, own) in &self.own_keys {
            let is_known = self.hosts.iter().any(|host| host.verifiers.contains(name));
            ensure!(is_known, "[participant.{name}]: no host has it among its verifiers");
            if let Err(problem) = own.key.usable() {
                anyhow::bail!("[participant.{name}] key: {problem}");
            }
            ensure!(
                kestrel_net::tls::is_public_key(&own.tls_key),
                "[participant.{name}] tls_key: is not one that `kestrel participant make-keys` prints"
            );
            let mut others = self.own_keys.iter().filter(|(other, _)| *other != name);
            if let Some((twin, _)) =
                others.find(|(_, it)| it.key == own.key || it.tls_key == own.tls_key)
            {
                anyhow::bail!("[participant.{name}]: {twin} has the same key");
            }
            // Release 0.4.0 printed none.
            ensure!(
                own.check.map_or(!is_new, |check| check == own.checksum()),
                "[participant.{name}] check: is missing or does not match; copy every line that \
                 `kestrel participant make-keys` printed, and nothing from its private files"
            );
        }
        Ok(())
    }

    /// One site under two names would hide that it has most of a group's replicas.
    fn check_sites(&self, is_new: bool) -> anyhow::Result<()> {
        let mut spellings = BTreeMap::<String, String>::new();
        for Site { host, site, .. } in self.hosts.iter().map(Host::site) {
            let plain = ComposingNormalizer::new_nfkc().normalize(&site);
            let letters = plain.replace(|c: char| !c.is_alphanumeric(), "");
            ensure!(!letters.is_empty(), "site: {host}'s has no letter or digit");
            let first = spellings.entry(letters).or_insert_with(|| site.clone());
            ensure!(
                *first == site,
                "site: {first:?} and {site:?} differ only in spaces, punctuation or encoding"
            );
        }
        let replicas = self.hosts.iter().filter(|host| host.ledgers > 0 || host.logs > 0);
        let (named, unnamed): (Vec<_>, Vec<_>) = replicas.partition(|host| host.site.is_some());
        if let (true, [named, ..], [unnamed, ..]) = (is_new, &named[..], &unnamed[..]) {
            let (named, unnamed) = (&named.name, &unnamed.name);
            anyhow::bail!("site: {named} has one, so {unnamed}, which has replicas too, needs one");
        }
        Ok(())
    }

    /// A name in another letter case would be one more participant, with a key of its own.
    fn check_participants(&self, existing: &[NodeInfo]) -> anyhow::Result<()> {
        let mut known: Vec<_> =
            existing.iter().filter_map(|node| node.participant.as_ref()).collect();
        for name in self.hosts.iter().flat_map(|host| &host.verifiers) {
            if known.contains(&name) {
                continue;
            }
            if let Some(twin) = known.iter().find(|known| known.eq_ignore_ascii_case(name)) {
                anyhow::bail!("verifiers: {name} and {twin} differ only in letter case");
            }
            known.push(name);
        }
        Ok(())
    }

    /// Names each node and gives it ports. A node that `folder` already has keeps both, and the name
    /// of one that was removed is never used again.
    pub fn place(&self, folder: &Folder) -> anyhow::Result<Vec<Placement>> {
        let Topology { nodes: mut existing, removed, .. } = folder.topology()?;
        self.check_participants(&existing)?;
        let taken: Vec<_> = existing.iter().map(|node| node.name.clone()).chain(removed).collect();
        let mut used = BTreeMap::<String, BTreeSet<u16>>::new();
        let mut numbers = BTreeMap::<Role, usize>::new();
        let mut wanted = Vec::new();
        for host in &self.hosts {
            for (role, participant) in host.nodes() {
                let same = |old: &NodeInfo| {
                    (old.role, &old.participant) == (role, &participant)
                        && host.names().any(|name| old.host.eq_ignore_ascii_case(&name))
                };
                let old = existing.iter().position(same).map(|index| existing.remove(index));
                used.entry(host.machine())
                    .or_default()
                    .extend(old.iter().flat_map(NodeInfo::ports));
                wanted.push((host, role, participant, old));
            }
        }

        let mut placements = Vec::new();
        for (host, role, participant, old) in wanted {
            let at = host.site();
            let (name, ports) = match old {
                Some(old) => (old.name.clone(), old.ports().collect()),
                None => {
                    let ports = free_ports(host, role, used.entry(host.machine()).or_default())?;
                    (unused_name(folder, &taken, role, numbers.entry(role).or_default()), ports)
                }
            };
            let [port, ops_port, ref public @ ..] = ports[..] else {
                anyhow::bail!("topology.json: {name} has no port in `ops`");
            };
            placements.push(Placement {
                public_tls: match role {
                    Role::Ledger => !at.listen.is_loopback(),
                    _ => role.serves_wallets() && host.rpc_tls,
                },
                public_port: public.first().copied(),
                threads: host.threads,
                provers_per_block: self.provers_per_block.filter(|_| role == Role::Builder),
                reference: (self.reference_participants.as_ref().zip(participant.as_ref()))
                    .map(|(listed, name)| listed.contains(name)),
                own_keys: participant.as_ref().and_then(|name| self.own_keys.get(name)).cloned(),
                past_state: host.past_state.filter(|_| role == Role::Rpc),
                wallet_index: host.wallet_index.filter(|_| role == Role::Rpc),
                rests_when_idle: None,
                archive: self.archive.clone().filter(|_| role.uses_archive()),
                name,
                role,
                participant,
                at,
                port,
                ops_port,
            });
        }
        placements.sort_by_key(|node| (node.role, node.name.len(), node.name.clone()));
        Ok(placements)
    }
}

fn check_time_sources(TimeSources { sources, ca }: &TimeSources) -> anyhow::Result<()> {
    ensure!(
        (1..=MAX_TIME_SOURCES).contains(&sources.len()),
        "sources: list 1 to {MAX_TIME_SOURCES}"
    );
    let mut servers = HashSet::new();
    for (source, number) in sources.iter().zip(1..) {
        let url = source.parse().ok().filter(kestrel_client::is_protected);
        let url = url.with_context(|| format!("sources: number {number} is not an https URL"))?;
        ensure!(
            url.username().is_empty() && url.password().is_none(),
            "sources: number {number} has a login, which every host could read and none needs"
        );
        ensure!(servers.insert(url.origin()), "sources: the server of {url} is listed twice");
    }
    let authorities = reqwest::Certificate::from_pem_bundle(ca.as_bytes()).unwrap_or_default();
    ensure!(ca.is_empty() || !authorities.is_empty(), "ca: must be the text of a PEM certificate");
    Ok(())
}

fn check_checksums(description: &toml::Table) -> anyhow::Result<()> {
    for name in ["accounts", "contracts"] {
        let table = description.get("chain").and_then(|chain| chain.get(name)?.as_table());
        for text in table.into_iter().flat_map(toml::Table::keys) {
            kestrel_client::address::parse(text).with_context(|| format!("[chain.{name}]"))?;
        }
    }
    Ok(())
}

/// It is past every name that is `taken`, since an earlier release kept no list of those in between.
fn unused_name(folder: &Folder, taken: &[String], role: Role, last: &mut usize) -> String {
    let prefix = format!("{role}-");
    let numbers = taken.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok());
    *last = numbers.fold(*last, usize::max);
    loop {
        *last += 1;
        let name = format!("{prefix}{last}");
        if !folder.node_dir(&name).exists() {
            return name;
        }
    }
}

/// Ports for calls and for ops, and a public one if the role has one.
fn free_ports(host: &Host, role: Role, used: &mut BTreeSet<u16>) -> anyhow::Result<Vec<u16>> {
    let public = match role {
        Role::Rpc | Role::Front => Some(RPC_PORT),
        Role::Ledger => Some(LEDGER_PORT),
        _ => None,
    };
    [NODE_PORT, NODE_PORT]
        .into_iter()
        .chain(public)
        .map(|usual| (host.base_port.unwrap_or(usual)..=u16::MAX).find(|&port| used.insert(port)))
        .collect::<Option<_>>()
        .with_context(|| format!("base_port: {} runs out of ports", host.name))
}
