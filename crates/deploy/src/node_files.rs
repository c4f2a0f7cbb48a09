//! One node's folder: its keys, its public certificate and its config. No key is replaced here,
//! except that of a public certificate which `init` made for an address that has since changed.

use std::{fs, path::Path};

use alloy_primitives::B256;
use anyhow::{bail, ensure};
use kestrel_net::{
    files::{self, Access},
    tls::{self, TlsFiles},
};
use kestrel_node::{
    Participant, Secrets,
    config::{Config, Keys, PublicConfig},
};
use kestrel_protocol::Role;

use super::{
    Folder, Placement,
    certificates::{Issuing, PUBLIC_CERTIFICATE, PUBLIC_KEY, issued_public},
    chain::ChainSecrets,
};

pub(super) fn write(
    dir: &Path,
    chain: &ChainSecrets,
    genesis_digest: B256,
    node: &Placement,
) -> anyhow::Result<()> {
    let mut config = node.config();
    if !dir.join(&config.keys).exists() {
        let only = |role| node.role == role;
        let secrets = Secrets {
            ledger_key: only(Role::Ledger).then(|| chain.ledger_key.clone()),
            later_secrets: if only(Role::Ledger) {
                chain.later_secrets.clone()
            } else {
                Default::default()
            },
            token_hashes: only(Role::Ledger).then(|| chain.tokens.hashes()),
            prover_key: only(Role::Prover).then(|| chain.prover_key.clone()),
            participant: node
                .participant
                .clone()
                .map(|name| Participant { key: chain.participants.get(&name).cloned(), name }),
        };
        let identity = chain.authority.issue(&node.name, node.role)?;
        let keys = Keys { version: Keys::VERSION, genesis_digest, identity, secrets };
        files::write_json(&dir.join(&config.keys), &keys, Access::Owner)?;
    }
    if let Some(tls) = config.public.as_ref().and_then(|public| public.tls.as_ref()) {
        write_public_certificate(dir, tls, &Issuing::new(chain, None)?, &node.at.address)?;
    }

    let path = dir.join("config.toml");
    if path.exists() {
        let edited: Config = files::read_toml(&path)?;
        config = keep_edits(config, &edited);
        if config == edited {
            return Ok(());
        }
    }
    Ok(files::write(&path, toml::to_string(&config)?.as_bytes(), Access::Everyone)?)
}

/// Fails if the description would replace the archive that a node's config names, or would give a
/// new node none although its peers have one. The archive may have history's only copy.
pub fn check_archives(folder: &Folder, nodes: &[Placement]) -> anyhow::Result<()> {
    const ADVICE: &str = "Nothing was changed. Put the archive that is in use under [archive] in \
                          the description, and move it only with `kestrel archive move`. If the \
                          description is right as it stands, give --change-archive";
    let path = |node: &Placement| folder.node_dir(&node.name).join("config.toml");
    let (old, new): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| path(node).exists());
    for node in old {
        let Some(has) = files::read_toml::<Config>(&path(node))?.archive else { continue };
        let has_text =
            format!("{}'s config keeps {} and archives to {}", node.name, has.retain, has.url);
        let differs =
            |it: &&kestrel_archive::Settings| (&it.url, it.retain) != (&has.url, has.retain);
        if let Some(asked) = node.archive.as_ref().filter(differs) {
            bail!(
                "{has_text}, but the description says {} and {}. {ADVICE}",
                asked.retain,
                asked.url
            );
        }
        if let Some((second, asked)) = has.second.as_ref().zip(node.archive.as_ref())
            && asked.second.as_ref() != Some(second)
        {
            bail!("{has_text} and to {second}, which the description lacks. {ADVICE}");
        }
        if let Some(peer) = new.iter().find(|new| new.role == node.role && new.archive.is_none()) {
            bail!("{has_text}, but {} would have no archive. {ADVICE}", peer.name);
        }
    }
    Ok(())
}

/// Fails if the description would list a node that has the operator's own TLS under an `http` URL.
pub fn check_tls(folder: &Folder, nodes: &[Placement]) -> anyhow::Result<()> {
    for node in nodes.iter().filter(|node| node.role.serves_wallets() && !node.public_tls) {
        let path = folder.node_dir(&node.name).join("config.toml");
        let config = path.exists().then(|| files::read_toml::<Config>(&path)).transpose()?;
        if let Some(tls) = config.and_then(|it| it.public).as_ref().and_then(own_tls) {
            bail!(
                "{}'s config serves TLS with {}, but its host lacks rpc_tls = true. Nothing was \
                 changed. Add that, or take [public.tls] out of the config",
                node.name,
                tls.certificate.display()
            );
        }
    }
    Ok(())
}

/// Files other than those that `init` names by itself.
fn own_tls(public: &PublicConfig) -> Option<&TlsFiles> {
    let is_usual = |it: &TlsFiles| {
        (&*it.certificate, &*it.key) == (Path::new(PUBLIC_CERTIFICATE), Path::new(PUBLIC_KEY))
    };
    public.tls.as_ref().filter(|it| !is_usual(it))
}

fn write_public_certificate(
    dir: &Path,
    paths: &TlsFiles,
    issuing: &Issuing,
    address: &str,
) -> anyhow::Result<()> {
    let (certificate, key) = (dir.join(&paths.certificate), dir.join(&paths.key));
    if certificate.exists() {
        match issued_public(&certificate)? {
            // It is the operator's own.
            None => return Ok(()),
            Some(held) if held.subject.name == address && key.exists() => return Ok(()),
            Some(_) if key.exists() => fs::rename(&key, key.with_added_extension("old"))?,
            Some(_) => {}
        }
    }
    let (shown, missing) = (key.display(), certificate.display());
    ensure!(!key.exists(), "{shown} has no {missing}: put that back, or move the key aside");
    issuing.write_public(&TlsFiles { certificate, key }, address, &tls::PublicTls::generate_key()?)
}

/// Addresses come from the layout. Paths are the operator's to change, and stay as they are.
fn keep_edits(mut fresh: Config, edited: &Config) -> Config {
    if let Some((public, edited)) = fresh.public.as_mut().zip(edited.public.as_ref()) {
        public.limits = edited.limits.clone();
        let own = own_tls(edited).cloned();
        public.tls = own.or(public.tls.take());
    }
    Config {
        listen: fresh.listen,
        ops_listen: fresh.ops_listen,
        public: fresh.public,
        threads: fresh.threads.or(edited.threads),
        provers_per_block: fresh.provers_per_block.or(edited.provers_per_block),
        reference: fresh.reference.or(edited.reference),
        past_state: fresh.past_state.or(edited.past_state).filter(|is_on| *is_on),
        wallet_index: fresh.wallet_index.or(edited.wallet_index).filter(|is_on| *is_on),
        rests_when_idle: fresh.rests_when_idle.or(edited.rests_when_idle),
        archive: fresh.archive.or_else(|| edited.archive.clone()),
        ..edited.clone()
    }
}
