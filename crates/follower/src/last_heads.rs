//! The last head that this follower heard in each of Harrowgate's latest histories.
//!
//! Nothing in the archive shows that it has lost its newest objects, or never got them. So the review
//! asks the followers how far the lost history went.

use std::path::PathBuf;

use kestrel_net::{
    blocking, checked,
    files::{self, Access},
};
use kestrel_node::Node;
use kestrel_protocol::{
    ledger::SignedUpdate,
    undone::{GetLastHeads, LastHead},
};
use serde::{Deserialize, Serialize};

/// Past this many restores and recoveries, the oldest is forgotten.
const MOST_HISTORIES: usize = 16;

fn path(node: &Node) -> PathBuf {
    node.data_dir.join("earlier-heads.json")
}

#[derive(Serialize, Deserialize)]
struct File {
    /// The oldest first.
    heads: Vec<LastHead>,
}

fn earlier(node: &Node) -> Vec<LastHead> {
    let file = std::fs::read(path(node)).ok();
    file.and_then(|it| checked::decode::<File>(&it).ok()).map_or_else(Vec::new, |it| it.value.heads)
}

pub(super) fn of(signed: &SignedUpdate) -> Option<LastHead> {
    let head = signed.claims()?.0.heartbeat;
    let (number, hash, time_ms) = (head.number, head.hash, head.time_ms);
    Some(LastHead { history: head.recovery(), number, hash, time_ms })
}

/// Keeps the end of a history that the node has left. The node goes on if that fails.
pub(super) async fn keep(node: &Node, last: LastHead) {
    let node = node.clone();
    let write = move || {
        let mut heads = earlier(&node);
        heads.push(last);
        heads.drain(..heads.len().saturating_sub(MOST_HISTORIES));
        files::replace(&path(&node), checked::encode(&File { heads }).as_bytes(), Access::Everyone)
    };
    if let Err(error) = blocking(write).await {
        tracing::warn!(%error, "cannot keep the last head of Harrowgate's earlier history");
    }
}

/// `newest` reads the head of the history that the node heard last.
pub(super) fn serve(node: &Node, newest: fn(&Node) -> Option<LastHead>) {
    let own = node.clone();
    node.net.handle(move |_, GetLastHeads| {
        let node = own.clone();
        // A head is written to the other file before it is replaced, so this order misses none.
        let read = move || Vec::from_iter(newest(&node).into_iter().chain(earlier(&node)));
        async move { Ok(blocking(read).await) }
    });
}
