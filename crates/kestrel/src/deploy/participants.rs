//! What `kestrel init` says of the participants that came after genesis.
//!
//! Only Harrowgate knows whether one confirms, and with which key. If that is the participant's own,
//! advice to register the one that `init` made would let the operator confirm in its name.

use alloy_primitives::B256;
use kestrel_protocol::{Role, SecretKey, ledger::GetConfirmers};

use super::{Folder, voters::ASK_LIMIT};

/// A sentence for each such participant that has a verifier and may still need to be registered.
pub async fn to_register(folder: &Folder) -> anyhow::Result<Vec<String>> {
    let ((secrets, genesis), nodes) = (folder.read_chain()?, folder.nodes()?);
    let mut later = secrets.participants;
    later.retain(|name, _| {
        !genesis.confirmers.contains_key(name)
            && nodes.iter().any(|node| node.participant.as_ref() == Some(name))
    });
    if later.is_empty() {
        return Ok(Vec::new());
    }
    let confirmers =
        folder.operator_net()?.group(Role::Ledger).call(&GetConfirmers, ASK_LIMIT).await;
    let advice = |(name, key): (String, SecretKey)| {
        let key = B256::from(key.public());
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
