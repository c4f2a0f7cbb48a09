//! A devnet's nodes and their ports.

use std::{
    net::{Ipv4Addr, TcpListener},
    num::NonZeroUsize,
};

use anyhow::{Context, ensure};
use kestrel_net::NodeInfo;
use kestrel_node::ports::Ports;
use kestrel_protocol::Role;

use super::settings::Settings;
use crate::deploy::{Placement, Site};

const MAX_NODES: usize = 5_000;

/// The nodes, and a claim on their ports if those were picked. `before` is the folder's last layout.
pub fn place(
    settings: &Settings,
    before: &[NodeInfo],
) -> anyhow::Result<(Vec<Placement>, Option<Ports>)> {
    let mut nodes = nodes(settings)?;
    let count = nodes.iter().map(|node| 2 + usize::from(node.role.is_public())).sum();
    let (ports, claim) = if settings.base_port == 0 {
        // A resumed devnet keeps its endpoints if it can.
        let old: Vec<u16> = before.iter().flat_map(NodeInfo::ports).collect();
        let kept = (old.len() == count).then(|| Ports::reclaim(old).ok()).flatten();
        let claim = kept.map_or_else(|| Ports::reserve(count), Ok).context("no free ports")?;
        (claim.to_vec(), Some(claim))
    } else {
        (fixed_ports(settings, &nodes)?, None)
    };
    let mut ports = ports.into_iter();
    let mut next = || ports.next().context("too few ports");
    for node in &mut nodes {
        (node.port, node.ops_port) = (next()?, next()?);
        node.public_port = node.role.is_public().then(&mut next).transpose()?;
    }
    Ok((nodes, claim))
}

fn nodes(settings: &Settings) -> anyhow::Result<Vec<Placement>> {
    let verifiers = usize::from(settings.confirmers) * usize::from(settings.verifiers);
    let counts = [
        (Role::Ledger, settings.ledgers.into()),
        (Role::Log, settings.logs.into()),
        (Role::Builder, settings.builders.into()),
        (Role::Prover, settings.provers()),
        (Role::Verifier, verifiers),
        (Role::Rpc, settings.rpcs.into()),
        (Role::Front, settings.fronts().into()),
    ];
    let total: usize = counts.iter().map(|(_, count)| count).sum();
    ensure!(
        total <= MAX_NODES,
        "that is {total} nodes ({} provers); a devnet has at most {MAX_NODES}",
        settings.provers()
    );

    // The nodes that execute share this machine's cores, and are rarely all busy at once.
    let cores = std::thread::available_parallelism()?.get();
    let executing = verifiers + usize::from(settings.builders) + usize::from(settings.rpcs);
    let share = (4 * cores / executing).min(cores).max(2);

    let place = |role, index: usize| {
        // Counting participants first lets --verifiers change without renaming any node's owner.
        let participant = index % usize::from(settings.confirmers) + 1;
        let threads = match role {
            // In a larger pool, each thread that wakes also wakes another.
            _ if settings.quick => Some(NonZeroUsize::MIN),
            Role::Verifier => NonZeroUsize::new(share),
            Role::Builder => {
                NonZeroUsize::new(share.max(cores / usize::from(settings.builders).max(4)))
            }
            Role::Rpc => NonZeroUsize::new(share.max(cores / usize::from(settings.rpcs).max(4))),
            Role::Front => {
                NonZeroUsize::new((cores / usize::from(settings.fronts()).max(4)).max(2))
            }
            _ => None,
        };
        Placement {
            own_keys: None,
            name: format!("{role}-{}", index + 1),
            role,
            participant: (role == Role::Verifier).then(|| format!("participant-{participant:02}")),
            at: host(settings, role, index),
            port: 0,
            ops_port: 0,
            public_port: None,
            public_tls: settings.tls && role.serves_wallets(),
            threads,
            provers_per_block: (role == Role::Builder).then_some(settings.provers_per_block),
            reference: (role == Role::Verifier)
                .then_some(participant <= settings.reference_participants.into()),
            past_state: (role == Role::Rpc).then_some(settings.past_state.unwrap_or(true)),
            wallet_index: (role == Role::Rpc).then_some(settings.wallet_index.unwrap_or(true)),
            rests_when_idle: (settings.quick && matches!(role, Role::Log | Role::Rpc))
                .then_some(true),
            archive: role.uses_archive().then(|| settings.archive()),
        }
    };
    Ok(counts
        .into_iter()
        .flat_map(|(role, count)| (0..count).map(move |index| place(role, index)))
        .collect())
}

/// The notional `host-N` has the Nth node of each role, and hosts take turns through the sites.
fn host(settings: &Settings, role: Role, index: usize) -> Site {
    let (sites, participants) =
        (usize::from(settings.sites.unwrap_or(1)), usize::from(settings.confirmers));
    // Each round of verifiers starts one site further on, so a participant's are at different sites.
    let round = (participants - 1).next_multiple_of(sites) + 1;
    let number = match role {
        Role::Verifier => index / participants * round + index % participants,
        _ => index,
    };
    Site {
        host: format!("host-{}", number + 1),
        site: if sites > 1 { format!("site-{}", number % sites + 1) } else { "main".into() },
        address: Ipv4Addr::LOCALHOST.to_string(),
        listen: Ipv4Addr::LOCALHOST.into(),
    }
}

/// Fronts and then rpc nodes from the base port, ledgers from 100 above it, and the rest from 200 above it.
fn fixed_ports(settings: &Settings, nodes: &[Placement]) -> anyhow::Result<Vec<u16>> {
    let base = u32::from(settings.base_port);
    let first_rpc = base + u32::from(settings.fronts());
    let first_ledger = (first_rpc + u32::from(settings.rpcs)).max(base + 100);
    let (mut front, mut rpc) = (base.., first_rpc..);
    let (mut ledger, mut other) = (first_ledger.., first_ledger + 100..);
    let mut ports = Vec::new();
    for node in nodes {
        let public = match node.role {
            Role::Front => front.next(),
            Role::Rpc => rpc.next(),
            Role::Ledger => ledger.next(),
            _ => None,
        };
        for port in [other.next(), other.next(), public].into_iter().flatten() {
            let port =
                u16::try_from(port).ok().context("--base-port is too high for this many nodes")?;
            if let Err(cause) = TcpListener::bind((Ipv4Addr::LOCALHOST, port)) {
                let state = if cause.kind() == std::io::ErrorKind::AddrInUse {
                    "taken"
                } else {
                    "not usable"
                };
                anyhow::bail!(
                    "port {port}, for {}, is {state} ({cause}). Choose another --base-port, or 0 for free ports",
                    node.name
                );
            }
            ports.push(port);
        }
    }
    Ok(ports)
}
