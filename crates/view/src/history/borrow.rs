//! Lets a new node say that a hash is unknown long before it has every block.
//!
//! It asks another rpc node which parts its index has, reads them in the archive, or with none copies
//! them from that node, and checks them against the digests in Harrowgate's commits. That takes 16 bytes
//! and no signature for each transaction.
//!
//! Blocks before protocol version 4 have no digest, so it waits until it has those itself.

use std::{future::ready, sync::Arc, time::Duration};

use alloy_primitives::B256;
use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_follower::{commits, ledger_head};
use kestrel_history::{History, Part};
use kestrel_net::{CallError, Net, blocking};
use kestrel_node::Node;
use kestrel_protocol::{Fork, Manifest, Role, call};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::backfill::PAGE_BYTES;
use crate::read::blocks::{Blocks, Borrowed};

const RETRY_AFTER: Duration = Duration::from_secs(1);
const CALL_TIME: Duration = Duration::from_secs(10);
/// A part is checked only once it is copied, so a peer could fill the disk. One that is larger than
/// these allow is left, since the blocks themselves would be hardly larger.
const BYTES_PER_RECORD: u64 = 128;
const BYTES_PER_BLOCK: u64 = 1_024;
/// An index has up to seven parts of its largest size.
const PARTS_AT_ONCE: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListParts {}
call!(ListParts => Vec<Part>, "/rpc/ListParts", &[Role::Rpc]);

/// Asks for [`PAGE_BYTES`] of one of a part's objects. Fewer are its last.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct FetchPack {
    part: Part,
    pack: u32,
    offset: u32,
}
call!(FetchPack => Bytes, "/rpc/FetchPack", &[Role::Rpc]);

pub fn serve(net: &Net, history: Arc<History>) {
    let listed = history.clone();
    net.handle(move |_, ListParts {}| ready(Ok(listed.lent_parts())));
    net.handle(move |_, FetchPack { part, pack, offset }| {
        let history = history.clone();
        async move {
            let read = blocking(move || history.read_pack(&part, pack, offset, PAGE_BYTES)).await;
            read.map(Bytes::from).map_err(|error| CallError::Unavailable(error.to_string()))
        }
    });
}

/// Returns once the history has no gap, or checked parts cover it.
pub async fn cover_gap(node: &Node, blocks: &Blocks) {
    let (mut parts, mut covered_below, mut from) = (Vec::new(), 1, u64::MAX);
    while blocks.history_gap().is_err() {
        let mut rest = covered_below.max(blocks.history.complete_below())..=blocks.started_from;
        let Some(first) = rest.find(|number| !blocks.history.contains(*number)) else {
            tracing::info!(parts = parts.len(), "this node can now tell that a hash is unknown");
            blocks.borrowed.get_or_init(|| Borrowed { parts, from });
            return;
        };
        let more = borrow_from(node, &blocks.history, first).await.unwrap_or_default();
        match more.last() {
            Some(last) => (covered_below, from) = (last.blocks.end, from.min(first)),
            None => sleep(RETRY_AFTER).await,
        }
        parts.extend(more);
        remove_copies(blocks, parts.clone()).await;
    }
}

pub async fn remove_copies(blocks: &Blocks, kept: Vec<Part>) {
    let history = blocks.history.clone();
    if let Err(error) = blocking(move || history.remove_copies(&kept)).await {
        tracing::warn!(%error, "a copy of a peer's index stays until the next start");
    }
}

/// Some peer's checked parts, which cover the blocks from `first` on for as far as they go.
async fn borrow_from(node: &Node, history: &Arc<History>, first: u64) -> Option<Vec<Part>> {
    manifest_of(node, first).await.filter(|it| it.has(Fork::HashesAreDigested))?;
    let (net, topology) = (&node.net, node.net.topology());
    let peers = topology.of_role(Role::Rpc).map(|it| &it.name);
    let peer = peers.filter(|it| **it != node.name && !net.shuns(it)).choose(&mut rand::rng())?;
    let mut parts =
        timeout(CALL_TIME, net.peer(peer).call(&ListParts {}, CALL_TIME)).await.ok()?.ok()?;
    let (head, mut next) = (ledger_head(node).await.number, first);
    parts.retain(|Part { blocks, .. }| {
        let follows = blocks.contains(&next) && blocks.end <= head + 1;
        follows.then(|| next = blocks.end).is_some()
    });
    let checks = Vec::from_iter(parts.into_iter().map(|part| checked(node, history, peer, part)));
    let checks = stream::iter(checks).buffered(PARTS_AT_ONCE);
    Some(checks.take_while(|part| ready(part.is_some())).filter_map(ready).collect().await)
}

/// `None` unless the part has every transaction of its blocks that a digest covers.
async fn checked(node: &Node, history: &Arc<History>, peer: &str, part: Part) -> Option<Part> {
    // The peer may have yet to learn that a restore has undone its blocks.
    let last = commits(node, part.blocks.end - 1).next().await;
    let last = last.filter(|it| it.header.hash() == part.last_hash)?.manifest;
    let parent = manifest_of(node, part.blocks.start.saturating_sub(1)).await;
    let records = last.end().0.saturating_sub(parent.as_ref().map_or(0, |it| it.end().0));
    let part = match node.archive {
        Some(_) => part,
        None => copied(&node.net, history, peer, part, records).await?,
    };
    let (before, after) = (digest_in(parent), digest_in(Some(last)));
    let (this, read) = (history.clone(), part.clone());
    let found = history.on_archive_thread(move || this.digest_after(&read, before)).await.flatten();
    let found =
        found.inspect_err(|error| tracing::warn!(peer, %error, "cannot read a peer's index"));
    if found.ok()? != Some(after) {
        node.net.accuse(peer, format!("has a false index of blocks {:?}", part.blocks));
        return None;
    }
    Some(part)
}

/// An unchecked copy of the keys of a part, whose blocks span so many `records`.
async fn copied(
    net: &Net,
    history: &Arc<History>,
    peer: &str,
    part: Part,
    records: u64,
) -> Option<Part> {
    let mut room =
        records * BYTES_PER_RECORD + (part.blocks.end - part.blocks.start) * BYTES_PER_BLOCK;
    (u64::from(*part.key_packs().end()) <= room / Part::PACK_BYTES as u64).then_some(())?;
    for pack in part.key_packs() {
        let mut bytes = Vec::new();
        for offset in (0..Part::PACK_BYTES as u32).step_by(PAGE_BYTES) {
            let call = FetchPack { part: part.clone(), pack, offset };
            let page =
                timeout(CALL_TIME, net.peer(peer).call(&call, CALL_TIME)).await.ok()?.ok()?;
            bytes.extend_from_slice(&page);
            if page.len() != PAGE_BYTES {
                break;
            }
        }
        room = room.checked_sub(bytes.len() as u64)?;
        let (history, part) = (history.clone(), part.clone());
        blocking(move || history.copy_pack(&part, pack, &bytes)).await.ok()?;
    }
    Some(part.as_copied())
}

/// Block 0 is no commit.
async fn manifest_of(node: &Node, number: u64) -> Option<Manifest> {
    Some(commits(node, Some(number).filter(|it| *it > 0)?).next().await?.manifest)
}

fn digest_in(manifest: Option<Manifest>) -> B256 {
    manifest.as_ref().and_then(Manifest::v2).map_or(B256::ZERO, |it| it.hashes)
}
