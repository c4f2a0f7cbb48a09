//! Keeping Harrowgate's signature on its head, and showing it to Harrowgate at each start and new stream.
//!
//! A majority that has rebooted on old disks cannot tell that it has lost anything. A follower's alarm
//! stops only that follower, but it also starts the process over. The signature then proves the loss
//! to Harrowgate, which closes for review. A loss that took no block raises no alarm, but it does break
//! the follower's stream. A follower that lies can prove nothing.
//!
//! The node's status gives the same head as [`LastHeard`], so that `kestrel bootstrap` can tell when
//! the chain got further than the archive from which it was restored.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_primitives::B256;
use kestrel_net::VerifiedUpdate;
use kestrel_node::{Health, Node};
use kestrel_protocol::{
    Role,
    ledger::{Recovery, ShowSignedHead, SignedUpdate},
    terms::{GetHandovers, Handover},
};
use tokio::sync::watch;

use crate::last_heard::{LastHeard, keep};
use crate::watchdog::ask;

/// A larger update is not kept. Heartbeats follow it, with the same head and little else.
const MOST_BYTES: usize = 64 << 10;

/// While no block commits, the head is kept again after this much of Harrowgate's time.
const REFRESH_MS: u64 = 1000;

fn path(node: &Node) -> PathBuf {
    node.data_dir.join("signed-head")
}

/// Shows Harrowgate, in the background, the head that the last process on this data kept, and
/// reports what that process last heard from each group.
pub fn show_signed_head(node: &Node) {
    LastHeard::recall_log(node);
    let params = &node.genesis.params;
    // The file is never synced, so it may be missing or torn.
    let kept = std::fs::read(path(node)).ok().and_then(|it| postcard::from_bytes(&it).ok());
    let is_whole = |ShowSignedHead { signed, .. }: &ShowSignedHead| {
        let key = signed.claims().map(|(_, key)| key.unwrap_or(params.ledger_key.into()));
        key.is_some_and(|key| signed.is_signed_by(params.chain_id, key))
    };
    if let Some(kept) = kept.filter(is_whole) {
        if let Some((update, _)) = kept.signed.claims() {
            LastHeard::report_ledger(&node.health, &update.heartbeat);
        }
        let asker = node.clone();
        node.net.spawn(async move { ask(&asker, Role::Ledger, &kept).await });
    }
}

/// Writes the newest head to disk, without making the feed wait for that.
pub(super) struct Keeper {
    health: Health,
    newest: Option<(Recovery, u64, u64)>,
    /// An update, and the key that signed it unless that is the key of genesis.
    to_write: watch::Sender<Option<(SignedUpdate, Option<B256>)>>,
    /// Whether the feed has begun a new stream since the last head was written.
    has_resumed: Arc<AtomicBool>,
    key_of_genesis: B256,
}

impl Keeper {
    pub fn spawn(node: &Node) -> Self {
        let ((to_write, mut changes), path) = (watch::channel(None), path(node));
        let (health, has_resumed) = (node.health.clone(), Arc::new(AtomicBool::new(false)));
        let must_show = has_resumed.clone();
        let (key_of_genesis, node) = (node.genesis.params.ledger_key.into(), node.clone());
        node.net.clone().spawn(async move {
            let mut handovers = Vec::new();
            let mut last = None::<ShowSignedHead>;
            while changes.changed().await.is_ok() {
                let Some((signed, key)) = changes.borrow_and_update().clone() else { continue };
                if must_show.swap(false, Relaxed)
                    && let Some(last) = &last
                {
                    ask(&node, Role::Ledger, last).await;
                }
                if ending_with(key, &handovers).is_none() {
                    handovers = ask(&node, Role::Ledger, &GetHandovers {}).await;
                }
                // If Harrowgate has lost this key already, the head that is on disk proves more.
                let Some(handovers) = ending_with(key, &handovers).map(Vec::from) else { continue };
                let kept = last.insert(ShowSignedHead { signed, handovers });
                keep(&path, &postcard::to_stdvec(kept).expect("it can be encoded")).await;
            }
        });
        Self { health, newest: None, to_write, has_resumed, key_of_genesis }
    }

    pub fn offer(&mut self, VerifiedUpdate { update, signed }: &VerifiedUpdate, has_resumed: bool) {
        self.has_resumed.fetch_or(has_resumed, Relaxed);
        let heartbeat = &update.heartbeat;
        let head = Some((heartbeat.recovery(), heartbeat.number, heartbeat.time_ms / REFRESH_MS));
        if head > self.newest && signed.encoded.len() <= MOST_BYTES {
            self.newest = head;
            LastHeard::report_ledger(&self.health, heartbeat);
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
