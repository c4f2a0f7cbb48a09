//! What `kestrel init` knows of the participants' keys, and says of those that came after genesis.
//!
//! Only Harrowgate knows whether one confirms, and with which key. If that is the participant's own,
//! advice to register the one that `init` made would let the operator confirm in its name.

use alloy_primitives::{B64, B256, Bytes, keccak256};
use kestrel_protocol::{PublicKey, Role, ledger::GetConfirmers};
use serde::{Deserialize, Serialize};

use super::{Folder, voters::ASK_LIMIT};

/// The public halves of the keys that a participant has made itself: a description's `[participant.NAME]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnKeys {
    /// For confirming blocks.
    pub key: PublicKey,
    /// For its verifiers' certificates.
    pub tls_key: Bytes,
    /// Shows that both were copied from `make-keys`, since a private seed can pass for a public key.
    #[serde(default, skip_serializing)]
    pub check: Option<B64>,
}

impl OwnKeys {
    pub fn checksum(&self) -> B64 {
        let digest = keccak256([&B256::from(self.key)[..], &self.tls_key[..]].concat());
        B64::from_slice(&digest[..B64::len_bytes()])
    }
}

/// A sentence for each such participant that has a verifier and may still need to be registered.
pub async fn to_register(folder: &Folder) -> anyhow::Result<Vec<String>> {
    let ((secrets, genesis), nodes) = (folder.read_chain()?, folder.nodes()?);
    let mut later = secrets.participants_keys();
    later.retain(|name, _| {
        !genesis.confirmers.contains_key(name)
            && nodes.iter().any(|node| node.participant.as_ref() == Some(name))
    });
    if later.is_empty() {
        return Ok(Vec::new());
    }
    let confirmers =
        folder.operator_net()?.group(Role::Ledger).call(&GetConfirmers, ASK_LIMIT).await;
    let advice = |(name, key): (String, PublicKey)| {
        let key = B256::from(key);
        match &confirmers {
            Ok(confirmers) if confirmers.contains_key(&name) => None,
            Ok(_) => {
                Some(format!("{name} confirms nothing until the operator adds its key, {key}"))
            }
            Err(_) => Some(format!(
                "Harrowgate does not answer to say whether {name} confirms. If `kestrel operator \
                 confirmers` lists it, change nothing. Otherwise add its key, {key}"
            )),
        }
    };
    Ok(later.into_iter().filter_map(advice).collect())
}
