//! Finds edits to `secrets.json`. `init` replaces no key, so an edit would reach only the nodes that
//! are added later, and those would then disagree with the chain.

use anyhow::{bail, ensure};
use kestrel_net::{NodeInfo, tls::Certificate};
use kestrel_node::config::Keys;
use kestrel_protocol::Genesis;

use super::{Folder, chain::ChainSecrets};
use kestrel_client::wallet;

/// Fails, naming the field, unless `secrets` are those that genesis and the nodes' keys were made from.
pub(super) fn check(
    folder: &Folder,
    secrets: &ChainSecrets,
    genesis: &Genesis,
) -> anyhow::Result<()> {
    let in_nodes = issued(folder)?.iter().find_map(|(_, keys)| differs_from_node(secrets, keys));
    if let Some(field) = differs_from_genesis(secrets, genesis).or(in_nodes.map(str::to_owned)) {
        bail!(
            "`{field}` was edited, or the file is an old copy, or from another chain than genesis.json. \
             Editing it replaces no key, token or parameter, so nothing was changed: put the \
             original back"
        );
    }
    for name in folder.nodes()?.into_iter().filter_map(|node| node.participant) {
        ensure!(
            secrets.participants.contains_key(&name) || secrets.own_keys.contains_key(&name),
            "it has no key for {name}, so it is an old copy: put the latest one back"
        );
    }
    Ok(())
}

/// A warning for each verifier of a later participant whose `keys.json` has another key than
/// `secrets.json`. Genesis cannot say which file was edited, and the first may rightly have been.
pub fn unused_keys(folder: &Folder) -> anyhow::Result<Vec<String>> {
    let (secrets, genesis) = folder.read_chain()?;
    let unused = |(node, keys): (NodeInfo, Keys)| {
        let held =
            keys.secrets.participant.filter(|it| !genesis.confirmers.contains_key(&it.name))?;
        (secrets.participants.get(&held.name)?.public() != held.key?.public()).then(|| {
            format!(
                "{} keeps the key in its keys.json, which is not the one that secrets.json has for {}",
                node.name, held.name
            )
        })
    };
    Ok(issued(folder)?.into_iter().filter_map(unused).collect())
}

/// The nodes whose `keys.json` is still in the folder.
fn issued(folder: &Folder) -> anyhow::Result<Vec<(NodeInfo, Keys)>> {
    let mut found = Vec::new();
    for node in folder.nodes()? {
        let path = folder.node_dir(&node.name).join("keys.json");
        if path.exists() {
            found.push((node, Keys::read(&path)?));
        }
    }
    Ok(found)
}

fn differs_from_genesis(secrets: &ChainSecrets, genesis: &Genesis) -> Option<String> {
    let (chain, params) = (&secrets.chain, &genesis.params);
    let fields = [
        ("ledgerKey", secrets.ledger_key.public() == params.ledger_key),
        ("proverKey", secrets.prover_key.public() == params.prover_key),
        ("operatorKey", wallet::address_of(secrets.operator_key).ok() == Some(params.operator)),
        ("chain.id", chain.id == params.chain_id),
        ("chain.block_time", chain.block_time.0 == params.block_interval_ms),
        (
            "chain.proof_latency",
            (chain.proof_latency.0.0, chain.proof_latency.1.0) == params.proof_ms,
        ),
        ("chain.hold_time", chain.hold_time.0 == params.hold_ms),
        ("chain.settle_within", chain.settle_within.map(|it| it.0) == genesis.settle_within_ms),
        ("chain.limits", chain.with_limits(params).is_ok_and(|named| named == *params)),
        ("chain.banks", chain.banks.count() == genesis.banks.len()),
        ("chain.single_officer", chain.single_officer == genesis.single_officer),
        ("tokens.own", secrets.tokens.own.is_empty() != genesis.own_secrets),
        ("chain.currency", chain.currency == genesis.currency),
        ("chain.decimals", chain.decimals == genesis.decimals),
    ];
    let field = fields.into_iter().find(|(_, is_same)| !is_same).map(|(field, _)| field.to_owned());
    field.or_else(|| {
        let (name, _) = secrets.participants.iter().find(|(name, key)| {
            genesis.confirmers.get(*name).is_some_and(|first| *first != key.public())
        })?;
        Some(format!("participants.{name}"))
    })
}

fn differs_from_node(secrets: &ChainSecrets, keys: &Keys) -> Option<&'static str> {
    // Both hold after any step of a change of authority, even one that was interrupted. An old copy
    // of the secrets, which would bring a retired authority back, fails one of them.
    let id = |pem: &String| Some(Certificate::from_pem(pem).ok()?.authority);
    let used = || [&secrets.authority.certificate].into_iter().chain(&secrets.former_authority);
    let is_issuer_known = used().any(|it| id(it) == id(&keys.identity.certificate));
    if !is_issuer_known || !used().all(|it| keys.identity.authority.contains(it)) {
        return Some("authority");
    }
    (*keys.secrets.token_hashes.as_ref()? != secrets.tokens.hashes()).then_some("tokens")
}
