//! The participant's signing keys, and which of them Harrowgate knows.
//!
//! `keys.json` comes from the operator, who may copy it to this host again at any time. So a key
//! that the participant chose is kept in `participant.keys` beside it, which `kestrel init` never writes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use anyhow::Context;
use kestrel_net::files::{self, Access};
use kestrel_node::{Node, Participant};
use kestrel_protocol::ledger::GetConfirmers;
use kestrel_protocol::{Genesis, PublicKey, Role, SecretKey};
use tokio::sync::watch;

use crate::node::Shared;

const FILE: &str = "participant.keys";
const RETRY_PAUSE: Duration = Duration::from_millis(250);

fn show(node: &Node, participant: &Participant, ring: &KeyRing) {
    node.health.set("keys", Vec::from_iter(ring.keys.iter().map(SecretKey::public)));
    node.health.set("newestKey", ring.keys.last().map(SecretKey::public));
    node.health.set("issuedKey", participant.key.as_ref().map(SecretKey::public));
}

/// For a node that has an alarm. A forced ledger gives verifiers one, and its review asks them for their keys.
pub fn show_keys(node: &Node) {
    let Some(participant) = &node.secrets.participant else { return };
    match KeyRing::load(&node.keys_dir, participant, &node.genesis) {
        Ok(ring) => show(node, participant, &ring),
        Err(error) => tracing::warn!(%error, "cannot read the participant's keys"),
    }
}

/// Has the verifier sign with whichever of the participant's keys Harrowgate names. The result is false
/// until Harrowgate has answered, and whenever it names a key that this node lacks.
pub fn follow(
    node: &Node,
    participant: Participant,
    ring: KeyRing,
    shared: Arc<Shared>,
) -> watch::Receiver<bool> {
    show(node, &participant, &ring);
    let (can_confirm, result) = watch::channel(false);
    let (ledger, health) = (node.net.group(Role::Ledger), node.health.clone());
    node.net.spawn(async move {
        let mut version = shared.confirmers_version.subscribe();
        loop {
            let Ok(confirmers) = ledger.call_patiently(&GetConfirmers).await else {
                tokio::time::sleep(RETRY_PAUSE).await;
                continue;
            };
            let named = confirmers.get(&participant.name).copied();
            let key = named.and_then(|named| ring.find(&named));
            key.inspect(|key| shared.verifier.write().set_key((*key).clone()));
            let problem = named
                .filter(|_| key.is_none())
                .map(|named| KeyRing::lacking(&participant.name, named));
            problem.iter().for_each(|problem| tracing::error!("cannot confirm: {problem}"));
            can_confirm.send_replace(problem.is_none());
            health.set("wrongKey", problem);
            version.changed().await.expect("`shared` holds the sender");
        }
    });
    result
}

/// The seeds in `participant.keys`, and the one from `keys.json`.
pub struct KeyRing {
    path: PathBuf,
    /// The oldest first.
    keys: Vec<SecretKey>,
}

impl KeyRing {
    /// The seed from `keys.json` is added to the file, unless it is the key in genesis, which the
    /// operator can always issue again.
    pub fn load(
        keys_dir: &Path,
        participant: &Participant,
        genesis: &Genesis,
    ) -> anyhow::Result<Self> {
        let mut ring = Self::read(keys_dir)?;
        let Some(given) = participant.key.clone() else {
            let (path, name) = (ring.path.display(), &participant.name);
            anyhow::ensure!(
                !ring.keys.is_empty(),
                "{path} is missing or empty: {name} keeps its own keys, so copy that file here"
            );
            return Ok(ring);
        };
        if ring.find(&given.public()).is_some() {
            return Ok(ring);
        }
        if genesis.confirmers.get(&participant.name) == Some(&given.public()) {
            ring.keys.insert(0, given);
        } else if let Err(error) = ring.add(given) {
            tracing::warn!(%error, "the participant's key is only in keys.json; keep a copy of it");
        }
        Ok(ring)
    }

    /// Only what the file in this folder holds, if there is one.
    pub fn read(keys_dir: &Path) -> anyhow::Result<Self> {
        let path = keys_dir.join(FILE);
        let exists = path.try_exists().with_context(|| path.display().to_string())?;
        let text = if exists { files::read_text(&path)? } else { String::new() };
        let lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty());
        let key = |(line, number): (&str, u32)| {
            let problem =
                || format!("{}: line {number} is not a 32-byte seed in hex", path.display());
            line.parse::<B256>().ok().map(SecretKey::from).with_context(problem)
        };
        Ok(Self { keys: lines.map(key).collect::<anyhow::Result<_>>()?, path })
    }

    /// Saves the file with one more seed.
    pub fn add(&mut self, key: SecretKey) -> anyhow::Result<PublicKey> {
        let public = key.public();
        self.keys.push(key);
        let text: String =
            self.keys.iter().map(|key| format!("{}\n", B256::from(key.clone()))).collect();
        files::write(&self.path, text.as_bytes(), Access::Owner)?;
        Ok(public)
    }

    pub fn find(&self, public: &PublicKey) -> Option<&SecretKey> {
        self.keys.iter().find(|key| key.public() == *public)
    }

    /// A ring that was [loaded](Self::load) has one.
    pub(crate) fn first(&self) -> SecretKey {
        self.keys[0].clone()
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Says that a ring has no seed for the key that Harrowgate names.
    pub fn lacking(participant: &str, named: PublicKey) -> String {
        let named = B256::from(named);
        format!(
            "Harrowgate knows {participant} by the key {named}, whose seed is not in this verifier's \
             keys.json or {FILE}"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_keys_that_cannot_be_examined_is_not_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        std::os::unix::fs::symlink(FILE, &path).unwrap();
        let participant =
            Participant { name: "one".into(), key: Some(B256::repeat_byte(1).into()) };
        let genesis = kestrel_node::testing::empty_genesis().0;
        let loaded = KeyRing::load(folder.path(), &participant, &genesis);
        assert!(path.is_symlink(), "the file was replaced");
        assert!(loaded.is_err());
    }
}
