//! Keeping Harrowgate's signature on its head, and showing it to Harrowgate at each start.
//!
//! A majority that has rebooted on old disks cannot tell that it has lost anything. A follower's alarm
//! stops only that follower, but it also starts the process over. The signature then proves the loss
//! to Harrowgate, which closes for review. A follower that lies can prove nothing.

use std::path::PathBuf;

use kestrel_net::VerifiedUpdate;
use kestrel_node::Node;
use kestrel_protocol::{
    Role,
    ledger::{Recovery, ShowSignedHead, SignedUpdate},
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
    let is_whole = |kept: &SignedUpdate| {
        let key = kept.claims().map(|(_, key)| key.unwrap_or(params.ledger_key.into()));
        key.is_some_and(|key| kept.is_signed_by(params.chain_id, key))
    };
    if let Some(kept) = kept.filter(is_whole) {
        let asker = node.clone();
        node.net.spawn(async move { ask(&asker, Role::Ledger, &ShowSignedHead(kept)).await });
    }
}

/// Writes the newest head to disk, without making the feed wait for that.
pub(super) struct Keeper {
    newest: Option<(Recovery, u64)>,
    to_write: watch::Sender<Vec<u8>>,
}

impl Keeper {
    pub fn spawn(node: &Node) -> Self {
        let ((to_write, mut changes), path) = (watch::channel(Vec::new()), path(node));
        tokio::spawn(async move {
            let draft = path.with_extension("new");
            while changes.changed().await.is_ok() {
                let bytes = changes.borrow_and_update().clone();
                let write = async {
                    fs::write(&draft, bytes).await?;
                    fs::rename(&draft, &path).await
                };
                if let Err(error) = write.await {
                    tracing::warn!(%error, "cannot keep Harrowgate's signed head");
                }
            }
        });
        Self { newest: None, to_write }
    }

    pub fn offer(&mut self, VerifiedUpdate { update, signed }: &VerifiedUpdate) {
        let head = Some((update.heartbeat.recovery(), update.heartbeat.number));
        if head > self.newest && signed.encoded.len() <= MOST_BYTES {
            self.newest = head;
            self.to_write.send_replace(postcard::to_stdvec(signed).expect("it can be encoded"));
        }
    }
}
