//! What makes a deployment unsafe, or of no use.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use kestrel_net::NodeInfo;
use kestrel_protocol::Role;

use super::{ChainSpec, Placement, host_address};

const KNOWN_KEYS: &str = "[chain] funds development keys, which everybody knows, and hosts that \
                          listen beyond loopback would let anybody spend their coin";
const OTHERS_TOKENS: &str = "whoever has this folder could spend any bank's cash, and be both \
                             officers; for a new chain, have each bank and the approver run `kestrel \
                             make-token FILE`, and list what it prints under [token_hashes]";

const NO_ARCHIVE: &str = "there is no [archive], so the replicas hold no lease, and hosts that were \
                          replaced or come back from old images could serve as a second chain";

const NO_CHOICE: &str = "[chain] does not say whether it is private, and that can never change; with \
                         `private = false` anybody who reaches an rpc node reads every balance and \
                         payment, and `private = true` is described in docs/private.md";

/// Refuses the hazards that `nodes` would bring in, unless they are `allowed`, and returns the rest as
/// warnings. `before` is empty for a new chain. A chain that has a hazard must stay manageable.
pub fn check(
    chain: &ChainSpec,
    before: &[NodeInfo],
    nodes: &[Placement],
    holds_banks_tokens: bool,
    allowed: bool,
) -> anyhow::Result<Vec<String>> {
    let is_open =
        nodes.iter().any(|node| node.role.serves_wallets() && !node.at.listen.is_loopback());
    let keyless = of_participants(before, nodes);
    let lacks_archive = nodes.iter().all(|node| node.archive.is_none());
    let nodes: Vec<_> = nodes.iter().map(Placement::info).collect();
    let (mut refused, known) = (of_addresses(chain, &nodes)?, of_addresses(chain, before)?);
    let mut warnings: Vec<_> = refused.extract_if(.., |it| known.contains(it)).collect();
    // Neither can be mended in one step later: genesis is fixed, and replicas move one at a time.
    let is_local = nodes.iter().all(is_on_loopback);
    if before.is_empty() { &mut refused } else { &mut warnings }.extend(of_sites(&nodes));
    if is_local && is_open && chain.funds_known_keys()? {
        if before.is_empty() { &mut refused } else { &mut warnings }.push(KNOWN_KEYS.into());
    }
    refused.extend(keyless.filter(|_| !is_local));
    // A chain that is beyond loopback already may have replaced them, which `kestrel status` knows.
    if holds_banks_tokens && !is_local && before.iter().all(is_on_loopback) {
        refused.push(OTHERS_TOKENS.into());
    }
    if lacks_archive && !is_local {
        let was_local = before.iter().all(is_on_loopback);
        if was_local { &mut refused } else { &mut warnings }.push(NO_ARCHIVE.into());
    }
    if chain.private.is_none() && before.is_empty() && (is_open || !is_local) {
        refused.push(NO_CHOICE.into());
    }
    warnings.extend(chain.unfunded_officers().filter(|_| before.is_empty()).map(|officer| {
        format!(
            "the officer {officer} has no coin for gas, and can change no right until it is paid"
        )
    }));
    if !chain.funds_anybody() {
        if before.is_empty() && !is_local { &mut refused } else { &mut warnings }.push(
            "no account is funded, so nobody can ever pay for gas, not even to claim a deposit; a \
             new chain needs an opening balance under [chain.accounts]"
                .into(),
        );
    }
    ensure!(
        allowed || refused.is_empty(),
        "this deployment would be unsafe or unusable:\n- {}\nNothing was changed. If you mean it, \
         give --allow-unsafe.",
        refused.join("\n- ")
    );
    Ok([refused, warnings].concat())
}

fn is_on_loopback(node: &NodeInfo) -> bool {
    let host = node.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
    host_address::ip(host).is_some_and(|ip| ip.is_loopback())
}

fn of_addresses(chain: &ChainSpec, nodes: &[NodeInfo]) -> anyhow::Result<Vec<String>> {
    let (local, remote): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| is_on_loopback(node));
    if remote.is_empty() {
        return Ok(Vec::new());
    }
    let local = BTreeSet::from_iter(local.iter().map(|node| &node.host));
    let unreachable = |host| {
        format!("{host} has no `address` beyond loopback, so the other hosts cannot reach it")
    };
    let mut found: Vec<_> = local.into_iter().map(unreachable).collect();
    if chain.funds_known_keys()? {
        found.push(KNOWN_KEYS.into());
    }
    Ok(found)
}

/// Only a new participant is given a key. One that is there already may have replaced its own since.
fn of_participants(before: &[NodeInfo], nodes: &[Placement]) -> Option<String> {
    let is_new = |node: &&Placement| before.iter().all(|old| old.participant != node.participant);
    let keyless = nodes.iter().filter(is_new).filter(|node| node.own_keys.is_none());
    let names = BTreeSet::from_iter(keyless.filter_map(|node| node.participant.as_deref()));
    (!names.is_empty()).then(|| {
        format!(
            "whoever has this folder could confirm blocks for {}; have each run `kestrel \
             participant make-keys NAME`, and add the lines that it prints",
            Vec::from_iter(names).join(", ")
        )
    })
}

/// A deployment at one site, or a group of under three, makes no claim to outlast a site.
fn of_sites(nodes: &[NodeInfo]) -> Vec<String> {
    let mut found = Vec::new();
    if nodes.iter().all(|node| node.site == nodes[0].site) {
        return found;
    }
    for role in [Role::Ledger, Role::Log] {
        let mut sites = BTreeMap::<&str, usize>::new();
        for node in nodes.iter().filter(|node| node.role == role) {
            *sites.entry(&node.site).or_default() += 1;
        }
        let total: usize = sites.values().sum();
        for (site, here) in sites.into_iter().filter(|(_, here)| total >= 3 && 2 * here > total) {
            found.push(format!(
                "the site {site} has {here} of the {total} {role}s, so losing it would stop the \
                 chain and could lose what was acknowledged"
            ));
        }
    }
    found
}
