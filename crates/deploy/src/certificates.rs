//! Keeping a deployment's certificates in step with its authorities.
//!
//! `secrets.json` says which authority issues and which are trusted. Every other file is brought in
//! line with it, so a command that was interrupted can be run again.

use std::{
    iter,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::Context;
use kestrel_net::{
    files::{self, Access},
    tls::{self, Certificate, Identity, Subject, TlsFiles},
};
use kestrel_node::{certificates, cluster::Cluster, config::Keys, survey};
use kestrel_protocol::Role;
use rayon::prelude::*;
use serde::Deserialize;

use super::{
    Folder,
    chain::{ChainSecrets, random_key},
    folder::{OPERATOR_KEYS, SECRETS},
};

pub(super) const PUBLIC_CERTIFICATE: &str = "public.pem";
pub(super) const PUBLIC_KEY: &str = "public.key";

/// What the operator asks of the certificates.
#[derive(Clone, Copy, PartialEq)]
pub enum Change {
    /// Every certificate lasts this long from now, and keeps its key.
    Renew(Duration),
    /// A second authority is trusted.
    AddAuthority,
    /// It issues every certificate again.
    UseAuthority,
    /// The first is trusted no more.
    RetireAuthority,
}

/// Decides what each file should hold.
pub(super) struct Issuing<'a> {
    secrets: &'a ChainSecrets,
    authority: String,
    /// Without it, only the certificates that are due are renewed.
    renewed_for: Option<Duration>,
}

impl<'a> Issuing<'a> {
    pub fn new(secrets: &'a ChainSecrets, renewed_for: Option<Duration>) -> anyhow::Result<Self> {
        Ok(Self { secrets, authority: secrets.authority.id()?, renewed_for })
    }

    fn certify(&self, subject: &Subject, public_key: &[u8]) -> anyhow::Result<String> {
        let expires = SystemTime::now() + self.renewed_for.unwrap_or(tls::LIFETIME);
        Ok(self.secrets.authority.certify(subject, public_key, expires)?)
    }

    fn is_current(&self, held: &Certificate, public_key: &[u8]) -> bool {
        self.renewed_for.is_none()
            && (&held.authority, &held.public_key[..]) == (&self.authority, public_key)
            && held.expires > SystemTime::now() + tls::RENEWAL_NOTICE
    }

    /// A new authority gives a new key, since the old keys lay in one folder with the old authority.
    fn update_keys(&self, path: &Path) -> anyhow::Result<()> {
        let mut keys = Keys::read(path)?;
        let held = Certificate::from_pem(&keys.identity.certificate)?;
        let mut identity = Identity { authority: self.secrets.trusted(), ..keys.identity.clone() };
        let participant = keys.secrets.participant.as_ref();
        let public_key = match participant.and_then(|it| self.secrets.own_keys.get(&it.name)) {
            Some(own) => {
                identity.key.clear();
                own.tls_key.to_vec()
            }
            None => {
                if held.authority != self.authority {
                    identity.key = tls::generate_key()?;
                }
                tls::public_half(&identity.key)?
            }
        };
        if !self.is_current(&held, &public_key) {
            identity.certificate = self.certify(&held.subject, &public_key)?;
        }
        if identity != keys.identity {
            keys.identity = identity;
            if keys.secrets.ledger_key.is_some() {
                keys.secrets.later_secrets = self.secrets.later_secrets.clone();
            }
            files::write_json(path, &keys, Access::Owner)?;
        }
        Ok(())
    }

    /// One that the operator has put there from elsewhere stays as it is.
    fn update_public(&self, paths: &TlsFiles) -> anyhow::Result<()> {
        let Some(held) = issued_public(&paths.certificate)? else { return Ok(()) };
        let key = match held.authority == self.authority && paths.key.exists() {
            true => files::read_text(&paths.key)?,
            false => tls::PublicTls::generate_key()?,
        };
        match self.is_current(&held, &tls::public_half(&key)?) {
            true => Ok(()),
            false => self.write_public(paths, &held.subject.name, &key),
        }
    }

    /// The key comes first if it replaces another, so that no later run certifies the old one.
    /// Otherwise the certificate does, by which a later run can tell the files for its own.
    pub fn write_public(&self, paths: &TlsFiles, address: &str, key: &str) -> anyhow::Result<()> {
        let subject = Subject { name: address.into(), role: None };
        let certificate = self.certify(&subject, &tls::public_half(key)?)?;
        let mut writes = [
            (&paths.certificate, &*certificate, Access::Everyone),
            (&paths.key, key, Access::Owner),
        ];
        if paths.key.exists() {
            writes.reverse();
        }
        for (path, text, access) in writes {
            files::write(path, text.as_bytes(), access)?;
        }
        Ok(())
    }
}

/// The certificate at `path`, if there is one and a deployment's authority issued it.
pub(super) fn issued_public(path: &Path) -> anyhow::Result<Option<Certificate>> {
    let text = path.exists().then(|| files::read_text(path)).transpose()?;
    Ok(text.and_then(|text| Certificate::from_pem(&text).ok()).filter(|it| it.is_of_deployment))
}

impl Folder {
    /// Whether `change` would be a step in replacing the authority, and not a repeat of one.
    pub fn is_next_step(&self, change: Change) -> anyhow::Result<bool> {
        let ChainSecrets { next_authority, former_authority, .. } = self.read_chain()?.0;
        Ok(match (change, next_authority, former_authority) {
            (Change::AddAuthority, None, None)
            | (Change::UseAuthority, Some(_), _)
            | (Change::RetireAuthority, None, Some(_)) => true,
            (Change::AddAuthority, _, Some(_)) => {
                anyhow::bail!("the last authority is still trusted: run `retire-authority` first")
            }
            (Change::UseAuthority, None, None) => {
                anyhow::bail!("there is no new authority: run `add-authority` first")
            }
            (Change::RetireAuthority, Some(_), _) => {
                anyhow::bail!("the old authority is still in use: run `use-authority` first")
            }
            _ => false,
        })
    }

    pub fn change_certificates(&self, change: Change) -> anyhow::Result<()> {
        let mut secrets = self.checked_secrets()?;
        let mut renewed_for = None;
        match change {
            Change::Renew(lifetime) => renewed_for = Some(lifetime),
            _ if !self.is_next_step(change)? => {}
            Change::AddAuthority => secrets.next_authority = Some(secrets.authority.successor()?),
            Change::UseAuthority => {
                let next = secrets.next_authority.take().expect("this is the next step");
                let former = std::mem::replace(&mut secrets.authority, next);
                secrets.former_authority = Some(former.certificate);
            }
            Change::RetireAuthority => {
                secrets.former_authority = None;
                secrets.later_secrets.in_use.extend(secrets.later_secrets.next.take());
            }
        }
        files::write_json(&self.path.join(SECRETS), &secrets, Access::Owner)?;
        self.update_certificates(&Issuing::new(&secrets, renewed_for)?)
    }

    /// Draws the secret that the ledger's replicas get with their next certificates. It returns false,
    /// and draws none, unless one shows that protocol version 5 is active: release 0.4.0 refuses such files.
    pub async fn draw_ledger_secret(&self) -> anyhow::Result<bool> {
        let http = reqwest::Client::builder().no_proxy().build()?;
        for node in self.nodes()?.iter().filter(|node| node.role == Role::Ledger) {
            let status = survey::ask(&http, &node.name, &node.ops).await;
            let active = status.and_then(|it| it.details.get("activeVersion")?.as_u64());
            if active >= Some(kestrel_protocol::Fork::LedgerSecretRotates.first_version().into()) {
                let mut secrets = self.checked_secrets()?;
                secrets.later_secrets.next = Some(random_key().into());
                files::write_json(&self.path.join(SECRETS), &secrets, Access::Owner)?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes whatever changes an earlier command left unmade.
    pub fn finish_certificates(&self) -> anyhow::Result<()> {
        self.update_certificates(&Issuing::new(&self.checked_secrets()?, None)?)
    }

    fn checked_secrets(&self) -> anyhow::Result<ChainSecrets> {
        let (secrets, genesis) = self.read_chain()?;
        super::edited_secrets::check(self, &secrets, &genesis).context(SECRETS)?;
        for path in self.key_files()? {
            let shown = path.display();
            anyhow::ensure!(
                path.exists(),
                "{shown} is missing: put it back, or run `kestrel init`"
            );
            let public = path.with_file_name(PUBLIC_CERTIFICATE);
            anyhow::ensure!(
                !public.exists() || files::read_text(&public)?.contains("-END CERTIFICATE-"),
                "{} holds no certificate: put it back, or move it and {PUBLIC_KEY} aside and run \
                 `kestrel init`",
                public.display()
            );
        }
        Ok(secrets)
    }

    pub(super) fn update_certificates(&self, issuing: &Issuing) -> anyhow::Result<()> {
        self.key_files()?.par_iter().try_for_each(|keys| {
            issuing.update_keys(keys).with_context(|| keys.display().to_string())?;
            let [certificate, key] =
                [PUBLIC_CERTIFICATE, PUBLIC_KEY].map(|it| keys.with_file_name(it));
            issuing.update_public(&TlsFiles { certificate, key })
        })?;
        let authority = issuing.secrets.trusted();
        files::write(&self.path.join("authority.pem"), authority.as_bytes(), Access::Everyone)?;
        let monitor = self.path.join("monitor.json");
        for (path, access) in [(self.cluster_file(), Access::Owner), (monitor, Access::Everyone)] {
            let cluster = path.exists().then(|| files::read_json::<Cluster>(&path)).transpose()?;
            let ours =
                cluster.filter(|it| it.authority.contains(&issuing.secrets.authority.certificate));
            if let Some(cluster) = ours.filter(|it| it.authority != authority) {
                let cluster = Cluster { authority: authority.clone(), ..cluster };
                files::write_json(&path, &cluster, access)?;
            }
        }
        Ok(())
    }

    /// The operator's, and each node's.
    fn key_files(&self) -> anyhow::Result<Vec<PathBuf>> {
        let nodes = self.nodes()?.into_iter().map(|it| self.node_dir(&it.name).join("keys.json"));
        Ok(iter::once(self.path.join(OPERATOR_KEYS)).chain(nodes).collect())
    }

    /// Asks each node which certificates it has in use.
    pub async fn survey_certificates(&self) -> anyhow::Result<Vec<NodeCertificates>> {
        let nodes = self.nodes()?;
        let http = reqwest::Client::builder().no_proxy().build()?;
        let ask = async |node: &kestrel_net::NodeInfo| {
            let issued = Keys::read(&self.node_dir(&node.name).join("keys.json"))?.identity;
            let authority = Certificate::from_pem(&issued.certificate)?.authority;
            let status = survey::ask(&http, &node.name, &node.ops).await;
            let shown = status.as_ref().and_then(|it| it.details.get("certificates"));
            let in_use = shown.and_then(|it| certificates::InUse::deserialize(it).ok());
            let is_current = in_use.as_ref().is_some_and(|it| {
                it.digest == certificates::digest(&issued)
                    && it.public_authority.as_ref().is_none_or(|it| *it == authority)
            });
            let expires = in_use.map(|it| it.expires);
            Ok(NodeCertificates { node: node.name.clone(), expires, current: is_current })
        };
        futures::future::try_join_all(nodes.iter().map(ask)).await
    }
}

#[derive(serde::Serialize)]
pub struct NodeCertificates {
    pub node: String,
    /// `None` if it does not answer.
    pub expires: Option<String>,
    /// Whether it uses what the deployment's folder has for it.
    pub current: bool,
}
