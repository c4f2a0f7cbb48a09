//! Has the blocks in flight proved while a builder that has restarted is still loading its state.
//!
//! If every process dies, nobody remembers those blocks, and a proof could begin only after the load.
//! So a builder keeps its last post on disk, and repeats it meanwhile. It is only a hint. A block that
//! has been lost since wastes one proof, and the builder later checks each proof as usual.

use std::{fs, path::PathBuf, time::Duration};

use kestrel_follower::write_in_place;
use kestrel_net::{blocking, unix_ms};
use kestrel_node::Node;
use kestrel_protocol::Role;
use kestrel_protocol::jobs::{HEARTBEAT_MS, PostBlocks, Wants};
use kestrel_protocol::ledger::GetHead;
use tokio::sync::watch;

use super::calls::GROUP_LIMIT;

fn path(node: &Node) -> PathBuf {
    node.data_dir.join("last-post")
}

/// Writes in the background, and syncs nothing.
pub struct LastPost(watch::Sender<Option<Wants>>);

impl LastPost {
    pub fn spawn(node: &Node) -> Self {
        let ((newest, mut changes), path) = (watch::channel(None), path(node));
        node.net.spawn(async move {
            while changes.changed().await.is_ok() {
                let bytes = postcard::to_stdvec(&*changes.borrow_and_update());
                let written = write_in_place(path.clone(), bytes.expect("it can be encoded")).await;
                if let Err(error) = written {
                    tracing::debug!(%error, "cannot keep the last post");
                }
            }
        });
        Self(newest)
    }

    /// A builder that is behind posts nothing, which says nothing about the blocks in flight.
    pub fn keep(&self, wants: &Wants) {
        if wants.through > 0 && self.0.borrow().as_ref() != Some(wants) {
            self.0.send_replace(Some(wants.clone()));
        }
    }
}

/// Posts the saved blocks for as long as Harrowgate has yet to commit them.
pub async fn repeat(node: &Node) -> ! {
    let path = path(node);
    let saved = blocking(move || postcard::from_bytes(&fs::read(path).ok()?).ok()?).await;
    let (mut saved, mut leased): (Option<Wants>, _) = (saved, Default::default());
    let (ledger, log) = (node.net.group(Role::Ledger), node.net.group(Role::Log));
    while let Some(wants) = saved.as_mut().filter(|it| !it.blocks.is_empty()) {
        if let Ok(head) = ledger.call(&GetHead, GROUP_LIMIT).await {
            wants.blocks.retain(|block| block.number > head.number);
            let (builder, wants) = (node.name.clone(), wants.clone());
            let post = PostBlocks { builder, sent_ms: unix_ms(), wants, leased };
            leased = log.call(&post, GROUP_LIMIT).await.map_or(post.leased, |it| it.leased);
        }
        tokio::time::sleep(Duration::from_millis(HEARTBEAT_MS)).await;
    }
    std::future::pending().await
}
