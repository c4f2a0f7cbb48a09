//! The file that `kestrel init` reads: hosts, and what runs on each.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    net::{IpAddr, Ipv4Addr},
    num::NonZeroUsize,
    path::Path,
};

use anyhow::{Context, ensure};
use kestrel_net::{NodeInfo, files};
use kestrel_protocol::Role;
use serde::Deserialize;

use super::{ChainSpec, Folder, Placement, Site};

const RPC_PORT: u16 = 8545;
const LEDGER_PORT: u16 = 8645;
const NODE_PORT: u16 = 7400;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    #[serde(default)]
    pub chain: ChainSpec,
    provers_per_block: Option<u8>,
    #[serde(rename = "host")]
    hosts: Vec<Host>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Host {
    name: String,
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
    /// One verifier for each participant named.
    verifiers: Vec<String>,
}

impl Host {
    fn site(&self) -> Site {
        let address = self.address.clone().unwrap_or_else(|| Ipv4Addr::LOCALHOST.to_string());
        let by_name =
            if address == "localhost" { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        Site {
            host: self.name.clone(),
            site: self.site.as_deref().unwrap_or("main").to_lowercase(),
            listen: self.listen.or(address.parse().ok()).unwrap_or(by_name.into()),
            address,
        }
    }

    fn nodes(&self) -> impl Iterator<Item = (Role, Option<String>)> {
        [
            (Role::Ledger, self.ledgers),
            (Role::Log, self.logs),
            (Role::Builder, self.builders),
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
        let address = self.site().address;
        let valid = match address.parse::<IpAddr>() {
            Ok(ip) => !ip.is_unspecified(),
            Err(_) => address.split('.').all(is_name),
        };
        ensure!(
            valid,
            "address: {address:?} is not an IP address or DNS name that others can dial"
        );
        ensure!(self.base_port != Some(0), "base_port: must not be 0");
        Ok(())
    }
}

impl Description {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let description: Self = files::read_toml(path)?;
        description.check().with_context(|| path.display().to_string())?;
        Ok(description)
    }

    fn check(&self) -> anyhow::Result<()> {
        self.chain.check().context("[chain]")?;
        ensure!(
            matches!(self.provers_per_block, None | Some(1 | 2)),
            "provers_per_block: must be 1 or 2"
        );
        let mut names = HashSet::new();
        for (index, host) in self.hosts.iter().enumerate() {
            host.check().with_context(|| format!("[[host]] number {}", index + 1))?;
            ensure!(names.insert(&host.name), "[[host]] name: {} is listed twice", host.name);
        }
        for role in
            [Role::Ledger, Role::Log, Role::Builder, Role::Prover, Role::Verifier, Role::Rpc]
        {
            let present = self.hosts.iter().flat_map(Host::nodes).any(|node| node.0 == role);
            ensure!(present, "{role}s: no host has one, and the chain needs at least one");
        }
        Ok(())
    }

    /// Names each node and gives it ports. A node that `folder` already has keeps both, and the name
    /// of one that was removed is never used again.
    pub fn place(&self, folder: &Folder) -> anyhow::Result<Vec<Placement>> {
        let mut existing = folder.nodes()?;
        let mut used = BTreeMap::<String, BTreeSet<u16>>::new();
        let mut numbers = BTreeMap::<Role, usize>::new();
        let mut wanted = Vec::new();
        for host in &self.hosts {
            for (role, participant) in host.nodes() {
                let same = |old: &NodeInfo| {
                    (&old.host, old.role, &old.participant) == (&host.name, role, &participant)
                };
                let old = existing.iter().position(same).map(|index| existing.remove(index));
                used.entry(host.site().address)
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
                    let ports =
                        free_ports(host, role, used.entry(at.address.clone()).or_default())?;
                    (unused_name(folder, role, numbers.entry(role).or_default()), ports)
                }
            };
            let [port, ops_port, ref public @ ..] = ports[..] else {
                anyhow::bail!("topology.json: {name} has no port in `ops`");
            };
            placements.push(Placement {
                public_tls: match role {
                    Role::Ledger => !at.listen.is_loopback(),
                    _ => role == Role::Rpc && host.rpc_tls,
                },
                public_port: public.first().copied(),
                threads: host.threads,
                provers_per_block: self.provers_per_block.filter(|_| role == Role::Builder),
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

fn unused_name(folder: &Folder, role: Role, last: &mut usize) -> String {
    loop {
        *last += 1;
        let name = format!("{role}-{last}");
        if !folder.node_dir(&name).exists() {
            return name;
        }
    }
}

/// Ports for calls and for ops, and a public one if the role has one.
fn free_ports(host: &Host, role: Role, used: &mut BTreeSet<u16>) -> anyhow::Result<Vec<u16>> {
    let public = match role {
        Role::Rpc => Some(RPC_PORT),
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
