//! The participant's signing keys, and which of them Harrowgate knows.
//!
//! `keys.json` comes from the operator, who may copy it to this host again at any time. So a key
//! that the participant chose is kept in `participant.keys` beside it, which `kestrel init` never writes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use anyhow::Context;
use kestrel_net::files::{self, Access};
use kestrel_node::{Node, Participant};
use kestrel_protocol::ledger::GetConfirmers;
use kestrel_protocol::{PublicKey, Role, SecretKey};
use tokio::sync::watch;

use crate::node::Shared;

const FILE: &str = "participant.keys";
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// Has the verifier sign with whichever of the participant's keys Harrowgate names. The result is false
/// until Harrowgate has answered, and whenever it names a key that this node lacks.
pub fn follow(node: &Node, shared: Arc<Shared>) -> anyhow::Result<watch::Receiver<bool>> {
    let participant = node.secrets.participant.clone().context("a verifier needs a participant")?;
    let in_genesis = node.genesis.confirmers.get(&participant.name);
    let keys = load(&node.keys_dir.join(FILE), &participant, in_genesis)?;
    node.health.set("keys", Vec::from_iter(keys.iter().map(SecretKey::public)));
    let (can_confirm, result) = watch::channel(false);
    let (ledger, health) = (node.net.group(Role::Ledger), node.health.clone());
    node.net.spawn(async move {
        let mut version = shared.confirmers_version.subscribe();
        loop {
            let Ok(confirmers) = ledger.call(&GetConfirmers, CHECK_TIMEOUT).await else {
                tokio::time::sleep(RETRY_PAUSE).await;
                continue;
            };
            let named = confirmers.get(&participant.name).copied();
            let key = keys.iter().find(|key| Some(key.public()) == named);
            key.inspect(|key| shared.verifier.write().set_key((*key).clone()));
            let problem = named.filter(|_| key.is_none()).map(|named| lacking(named, &participant));
            problem.iter().for_each(|problem| tracing::error!("cannot confirm: {problem}"));
            can_confirm.send_replace(problem.is_none());
            health.set("wrongKey", problem);
            version.changed().await.expect("`shared` holds the sender");
        }
    });
    Ok(result)
}

fn lacking(named: PublicKey, participant: &Participant) -> String {
    format!(
        "Harrowgate knows {} by the key {}, whose seed is not in this verifier's keys.json or {FILE}",
        participant.name,
        B256::from(named)
    )
}

/// The seeds in the file, and the one from `keys.json`. That one is added to the file, unless it is
/// the key in genesis, which the operator can always issue again.
fn load(
    path: &Path,
    participant: &Participant,
    in_genesis: Option<&PublicKey>,
) -> anyhow::Result<Vec<SecretKey>> {
    let exists = path.try_exists().with_context(|| path.display().to_string())?;
    let text = if exists { files::read_text(path)? } else { String::new() };
    let lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty());
    let seed = |(line, number): (&str, u32)| {
        let problem = || format!("{}: line {number} is not a 32-byte seed in hex", path.display());
        line.parse::<B256>().ok().with_context(problem)
    };
    let mut seeds = lines.map(seed).collect::<anyhow::Result<Vec<_>>>()?;
    let given = B256::from(participant.key.clone());
    if !seeds.contains(&given) {
        seeds.push(given);
        let text: String = seeds.iter().map(|seed| format!("{seed}\n")).collect();
        if in_genesis != Some(&participant.key.public())
            && let Err(error) = files::write(path, text.as_bytes(), Access::Owner)
        {
            tracing::warn!(%error, "the participant's key is only in keys.json; keep a copy of it");
        }
    }
    Ok(seeds.into_iter().map(SecretKey::from).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_keys_that_cannot_be_examined_is_not_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        std::os::unix::fs::symlink(FILE, &path).unwrap();
        let participant = Participant { name: "one".into(), key: B256::repeat_byte(1).into() };
        let loaded = load(&path, &participant, None);
        assert!(path.is_symlink(), "the file was replaced");
        assert!(loaded.is_err());
    }
}
