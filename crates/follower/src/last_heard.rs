//! The latest that a follower has heard from each group, in this process or an earlier one.
//!
//! It is in the node's status, so that `kestrel bootstrap` can tell when the chain got further than
//! what was restored.

use std::path::{Path, PathBuf};

use kestrel_net::checked;
use kestrel_node::{Health, Node, Status};
use kestrel_protocol::{Role, ledger::Heartbeat};
use serde::{Deserialize, Serialize};
use tokio::{fs, sync::watch};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct LastHeard {
    pub generation: u64,
    pub recovery: u64,
    /// The last committed block that the follower knew of then.
    pub head: u64,
    pub time_ms: u64,
}

impl LastHeard {
    pub fn of(group: Role, status: &Status) -> Option<Self> {
        Self::deserialize(status.details.get(status_key(group))?).ok()
    }

    pub(super) fn report_ledger(health: &Health, heartbeat: &Heartbeat) {
        let &Heartbeat { generation, forced_s: recovery, number: head, time_ms, .. } = heartbeat;
        health.set(status_key(Role::Ledger), Self { generation, recovery, head, time_ms });
    }

    /// Reports what an earlier process kept of the log. The file is never synced, so it may be torn.
    pub(super) fn recall_log(node: &Node) {
        let kept = std::fs::read(path(node)).ok().and_then(|it| checked::decode::<Self>(&it).ok());
        node.health.set(status_key(Role::Log), kept.map(|it| it.value));
    }
}

fn status_key(group: Role) -> &'static str {
    if group == Role::Log { "lastHeardLog" } else { "lastHeard" }
}

fn path(node: &Node) -> PathBuf {
    node.data_dir.join("last-heard-log.json")
}

/// Reports what is heard of the log, and writes it to disk without making the caller wait.
pub(super) struct LogKeeper {
    health: Health,
    newest: watch::Sender<Option<LastHeard>>,
}

impl LogKeeper {
    pub fn spawn(node: &Node) -> Self {
        let (newest, mut changes) = watch::channel(LastHeard::of(Role::Log, &node.health.status()));
        let path = path(node);
        node.net.spawn(async move {
            while changes.changed().await.is_ok() {
                let Some(heard) = *changes.borrow_and_update() else { continue };
                keep(&path, checked::encode(&heard).as_bytes()).await;
            }
        });
        Self { health: node.health.clone(), newest }
    }

    /// A follower reads old records again after a restart, and those take nothing back.
    pub fn offer(&self, heard: LastHeard) {
        let is_behind = |known: LastHeard| {
            known.generation != heard.generation
                || (known.recovery, known.time_ms) < (heard.recovery, heard.time_ms)
        };
        if self.newest.borrow().is_none_or(is_behind) {
            self.health.set(status_key(Role::Log), heard);
            self.newest.send_replace(Some(heard));
        }
    }
}

/// Replaces a file of evidence. The node goes on if that fails.
pub(super) async fn keep(path: &Path, bytes: &[u8]) {
    let draft = path.with_extension("new");
    let write = async {
        fs::write(&draft, bytes).await?;
        fs::rename(&draft, path).await
    };
    if let Err(error) = write.await {
        tracing::warn!(%error, path = %path.display(), "cannot keep what this node has heard");
    }
}
