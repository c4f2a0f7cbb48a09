//! Keeping Harrowgate's signature on its head, and showing it to Harrowgate at each start.
//!
//! A majority that has rebooted on old disks cannot tell that it has lost anything. A follower's alarm
//! stops only that follower, but it also starts the process over. The signature then proves the loss
//! to Harrowgate, which closes for review. A follower that lies can prove nothing.

use std::path::PathBuf;

use alloy_primitives::B256;
use kestrel_net::VerifiedUpdate;
use kestrel_node::Node;
use kestrel_protocol::{
    Role,
    ledger::{Recovery, ShowSignedHead, SignedUpdate},
    terms::{GetHandovers, Handover},
};
use tokio::{fs, sync::watch};

use crate::watchdog::ask;

/// A larger update is not kept. Heartbeats follow it, with the same head and little else.
const MOST_BYTES: usize = 64 << 10;

fn path(node: &Node) -> PathBuf {
    node.data_dir.join("signed-head")
}

/// Shows Harrowgate, in the background, the head that the last process on this data kept.
pub fn show_signed_head(node: &Node) {
    let params = &node.genesis.params;
    // The file is never synced, so it may be missing or torn.
    let kept = std::fs::read(path(node)).ok().and_then(|it| postcard::from_bytes(&it).ok());
    let is_whole = |ShowSignedHead { signed, .. }: &ShowSignedHead| {
        let key = signed.claims().map(|(_, key)| key.unwrap_or(params.ledger_key.into()));
        key.is_some_and(|key| signed.is_signed_by(params.chain_id, key))
    };
    if let Some(kept) = kept.filter(is_whole) {
        let asker = node.clone();
        node.net.spawn(async move { ask(&asker, Role::Ledger, &kept).await });
    }
}

/// Writes the newest head to disk, without making the feed wait for that.
pub(super) struct Keeper {
    newest: Option<(Recovery, u64)>,
    /// An update, and the key that signed it unless that is the key of genesis.
    to_write: watch::Sender<Option<(SignedUpdate, Option<B256>)>>,
    key_of_genesis: B256,
}

impl Keeper {
    pub fn spawn(node: &Node) -> Self {
        let ((to_write, mut changes), path) = (watch::channel(None), path(node));
        let (key_of_genesis, node) = (node.genesis.params.ledger_key.into(), node.clone());
        node.net.clone().spawn(async move {
            let (draft, mut handovers) = (path.with_extension("new"), Vec::new());
            while changes.changed().await.is_ok() {
                let Some((signed, key)) = changes.borrow_and_update().clone() else { continue };
                if ending_with(key, &handovers).is_none() {
                    handovers = ask(&node, Role::Ledger, &GetHandovers {}).await;
                }
                // If Harrowgate has lost this key already, the head that is on disk proves more.
                let Some(handovers) = ending_with(key, &handovers).map(Vec::from) else { continue };
                let kept = ShowSignedHead { signed, handovers };
                let bytes = postcard::to_stdvec(&kept).expect("it can be encoded");
                let write = async {
                    fs::write(&draft, bytes).await?;
                    fs::rename(&draft, &path).await
                };
                if let Err(error) = write.await {
                    tracing::warn!(%error, "cannot keep Harrowgate's signed head");
                }
            }
        });
        Self { newest: None, to_write, key_of_genesis }
    }

    pub fn offer(&mut self, VerifiedUpdate { update, signed }: &VerifiedUpdate) {
        let head = Some((update.heartbeat.recovery(), update.heartbeat.number));
        if head > self.newest && signed.encoded.len() <= MOST_BYTES {
            self.newest = head;
            let key = update.heartbeat.terms.map(|terms| terms.ledger_key);
            let key = key.filter(|key| *key != self.key_of_genesis);
            self.to_write.send_replace(Some((signed.clone(), key)));
        }
    }
}

/// The handovers up to the one to `key`, if they have it. The key of genesis needs none.
fn ending_with(key: Option<B256>, handovers: &[Handover]) -> Option<&[Handover]> {
    let Some(key) = key else { return Some(&[]) };
    Some(&handovers[..=handovers.iter().rposition(|it| B256::from(it.next) == key)?])
}
