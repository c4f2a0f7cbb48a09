//! The last head that this follower heard in each of Harrowgate's latest histories.
//!
//! Nothing in the archive shows that it has lost its newest objects, or never got them. So the review
//! asks the followers how far the lost history went.
//!
//! A wallet may read a commit a moment before a given follower hears of it. But no block commits before
//! it is confirmed, so a verifier also keeps the last block that it has confirmed.
//!
//! A false head can only keep more transactions refused. Deadlines are waived for what was final, so
//! for those the review asks for Harrowgate's own signature.

use std::{
    fs,
    io::{self, Write},
    path::PathBuf,
};

use kestrel_net::{
    blocking, checked,
    files::{self, Access},
};
use kestrel_node::Node;
use kestrel_protocol::{
    BlockHash,
    ledger::{Recovery, ShowSignedHead, SignedUpdate},
    undone::{GetLastHeads, GetSignedHeads, LastHead},
};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// Past this the oldest is forgotten. Each history leaves one, or at a verifier two.
const MOST_HEADS: usize = 30;

fn path(node: &Node) -> PathBuf {
    node.data_dir.join("earlier-heads.json")
}

#[derive(Serialize, Deserialize)]
struct File {
    /// The oldest first.
    heads: Vec<LastHead>,
}

fn earlier(node: &Node) -> Vec<LastHead> {
    let file = fs::read(path(node)).ok();
    file.and_then(|it| checked::decode::<File>(&it).ok()).map_or_else(Vec::new, |it| it.value.heads)
}

fn confirmed_path(node: &Node) -> PathBuf {
    node.data_dir.join("last-confirmed")
}

fn confirmed(node: &Node) -> Option<LastHead> {
    postcard::from_bytes(&fs::read(confirmed_path(node)).ok()?).ok()
}

/// Returns a function that takes each block which this verifier confirms, and makes nobody wait.
pub fn keep_last_confirmed(node: &Node) -> impl Fn(u64, BlockHash) + Clone + use<> {
    let ((newest, mut changes), own) = (watch::channel(None::<LastHead>), node.clone());
    node.net.spawn(async move {
        let mut last = confirmed(&own);
        while changes.changed().await.is_ok() {
            let Some(block) = *changes.borrow_and_update() else { continue };
            // Even in a review it may confirm a block, which was in flight in the restored state.
            if let Some(last) = last.replace(block).filter(|it| it.history != block.history) {
                keep(&own, last).await;
            }
            let bytes = postcard::to_stdvec(&block).expect("it can be encoded");
            if let Err(error) = write_in_place(confirmed_path(&own), bytes).await {
                tracing::debug!(%error, "cannot keep the last confirmed block");
            }
        }
    });
    let data = node.data.clone();
    move |number, hash| {
        let history = Recovery { generation: data.generation(), forced_s: data.ledger_forced_s() };
        // It says nothing of how long the verifier went on hearing Harrowgate.
        let block = LastHead { history, number, hash, time_ms: 0 };
        newest.send_if_modified(|last| {
            let is_later = last.is_none_or(|it| it.history != history || it.number <= number);
            is_later && last.replace(block) != Some(block)
        });
    }
}

/// A rename would reach the disk each time. A reader ignores what is left over.
pub async fn write_in_place(path: PathBuf, bytes: Vec<u8>) -> io::Result<()> {
    let open = || fs::File::options().write(true).create(true).truncate(false).open(path);
    blocking(move || open()?.write_all(&bytes)).await
}

pub(super) fn of(signed: &SignedUpdate) -> Option<LastHead> {
    let head = signed.claims()?.0.heartbeat;
    let (number, hash, time_ms) = (head.number, head.hash, head.time_ms);
    Some(LastHead { history: head.recovery(), number, hash, time_ms })
}

fn signed_path(node: &Node) -> PathBuf {
    node.data_dir.join("earlier-signed-heads")
}

/// The newest first.
fn earlier_signed(node: &Node) -> Vec<ShowSignedHead> {
    let file = fs::read(signed_path(node)).ok();
    file.and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or_default()
}

/// Keeps Harrowgate's last word in a history that the node has left.
pub(super) async fn keep_signed(node: &Node, last: ShowSignedHead) {
    let node = node.clone();
    let write = move || {
        let heads = [last].into_iter().chain(earlier_signed(&node));
        let heads = Vec::from_iter(heads.take(GetSignedHeads::MOST - 1));
        let bytes = postcard::to_stdvec(&heads).expect("they can be encoded");
        files::replace(&signed_path(&node), &bytes, Access::Everyone)
    };
    if let Err(error) = blocking(write).await {
        tracing::warn!(%error, "cannot keep the signed head of Harrowgate's earlier history");
    }
}

/// Keeps the end of a history that the node has left. The node goes on if that fails.
pub(super) async fn keep(node: &Node, last: LastHead) {
    let node = node.clone();
    let write = move || {
        static TURN: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let _turn = TURN.lock();
        let mut heads = earlier(&node);
        heads.push(last);
        heads.drain(..heads.len().saturating_sub(MOST_HEADS));
        files::replace(&path(&node), checked::encode(&File { heads }).as_bytes(), Access::Everyone)
    };
    if let Err(error) = blocking(write).await {
        tracing::warn!(%error, "cannot keep the last head of Harrowgate's earlier history");
    }
}

/// `newest` reads the head of the history that the node heard last.
pub(super) fn serve(node: &Node, newest: fn(&Node) -> Option<ShowSignedHead>) {
    let own = node.clone();
    node.net.handle(move |_, GetSignedHeads| {
        let node = own.clone();
        let read = move || Vec::from_iter(newest(&node).into_iter().chain(earlier_signed(&node)));
        async move { Ok(blocking(read).await) }
    });
    let own = node.clone();
    node.net.handle(move |_, GetLastHeads| {
        let node = own.clone();
        // A head is written to the other file before it is replaced, so this order misses none.
        let read = move || {
            let newest = newest(&node).and_then(|it| of(&it.signed));
            Vec::from_iter(newest.into_iter().chain(confirmed(&node)).chain(earlier(&node)))
        };
        async move { Ok(blocking(read).await) }
    });
}
