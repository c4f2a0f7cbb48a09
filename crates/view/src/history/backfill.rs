//! Fills a gap in the history from other rpc nodes, and serves theirs.
//!
//! A node that starts from a snapshot has no blocks before it. It fetches its window, and then the
//! rest. Until it is done it answers with an error, never `null`, for whatever may lie in the gap.
//!
//! No peer is trusted. Each block is [checked](verify) against the header and manifest in
//! Harrowgate's signed feed. Blocks that no peer has, and those of protocol version 1, whose
//! refusals have no root, are derived here from the log.

pub mod backup;
mod start;

use std::{
    future::pending,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{join_all, join3},
};
use kestrel_chain::Block;
use kestrel_follower::{Replay, archived_state, load_genesis};
use kestrel_history::{HistoryError, Reach, Summary, Times, rlp_length};
use kestrel_net::{CallError, Caller, Net, NodeInfo, blocking};
use kestrel_node::Node;
use kestrel_protocol::{
    Position, Proposal, Role, call,
    genesis::Limits,
    ledger::FollowLedger,
    log::GetLogStart,
    result::{BlockResult, Outcome},
};
use kestrel_rpc_types::error::Result;
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};

pub use self::start::{latest_start, note_start};
use super::{
    asked, borrow,
    recall::recall,
    verify::{Forgery, verify},
    writer::store,
};
use crate::read::{
    blocks::Blocks,
    live_block::{BlockStage, LiveBlock},
};

/// Outcomes are read this many at a time.
const CHUNK: u32 = 128;
/// A page ends with the outcome that takes it past this size.
pub(super) const PAGE_BYTES: usize = 1 << 20;
pub(super) const FETCH_TIME: Duration = Duration::from_secs(10);
/// A call lasts while it moves, but a peer is not trusted to end its page.
const PAGE_TIME: Duration = Duration::from_secs(60);
/// How many peers are asked for block 0, and how long they get.
const GENESIS_PEERS: usize = 8;
const GENESIS_TIME: Duration = Duration::from_secs(2);
/// The pause after a round in which no peer had the next block.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// After this many such rounds the node derives the blocks itself.
const ROUNDS: u32 = 5;
/// The blocks that are worth opening the feed of commits anew, to fetch them or to skip them.
pub(super) const SPAN: u64 = 64;

/// Asks for a finalized block's result, with its outcomes from index `first` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchBlock {
    pub number: u64,
    pub first: u32,
}
call!(FetchBlock => Page, "/rpc/FetchBlock", &[Role::Rpc, Role::Operator]);

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// With only some of its outcomes, which are about a mebibyte unless they are the last.
    pub result: BlockResult,
    pub is_last: bool,
}

pub fn serve(net: &Net, blocks: Arc<Blocks>) {
    asked::serve(net, blocks.history.clone());
    borrow::serve(net, blocks.history.clone());
    net.handle(move |_: Caller, request: FetchBlock| {
        let blocks = blocks.clone();
        async move {
            let unavailable = |error: &dyn ToString| CallError::Unavailable(error.to_string());
            let page = blocks
                .history
                .clone()
                .on_archive_thread(move || read_page(&blocks, &request))
                .await;
            page.map_err(|error| unavailable(&error))?.map_err(|error| unavailable(&error))
        }
    });
}

fn read_page(blocks: &Blocks, request: &FetchBlock) -> Result<Page> {
    let block = blocks.history.block(request.number, Reach::Archive)?;
    let summary = block.summary.clone();
    let (mut outcomes, mut bytes, mut next) = (Vec::new(), 0, request.first);
    while next < summary.outcomes() && bytes < PAGE_BYTES {
        let end = summary.outcomes().min((next / CHUNK + 1) * CHUNK);
        for outcome in blocks.history.first_outcomes(&block, next..end, Reach::Archive)? {
            if bytes < PAGE_BYTES {
                bytes += serialized_size(&outcome).map_err(HistoryError::from)?;
                outcomes.push(outcome);
                next += 1;
            }
        }
    }
    let is_last = next >= summary.outcomes();
    let (header, payout) = (summary.header, summary.payout);
    Ok(Page { result: BlockResult { header, payout, outcomes, state_diff: None }, is_last })
}

fn size_of_outcomes(outcomes: &[Outcome]) -> postcard::Result<usize> {
    outcomes.iter().map(serialized_size).sum()
}

/// Returns once the history has every block up to the one that this node started from.
pub async fn fill(node: &Node, blocks: &Arc<Blocks>) -> anyhow::Result<()> {
    let recalling = recall(node, &blocks.history).await;
    let has_recalled = AtomicBool::new(false);
    let recalling = async { recalling.await.map(|()| has_recalled.store(true, Relaxed)) };
    let filling =
        async { tokio::try_join!(biased; recalling, fill_gap(node, blocks, &has_recalled)) };
    let covering = join3(
        borrow::cover_gap(node, blocks),
        backup::take(node, blocks),
        asked::fetch(node, blocks),
    )
    .then(|_| pending());
    tokio::select! { biased; filled = filling => filled?, never = covering => never };
    borrow::remove_copies(blocks, Vec::new()).await;
    Ok(())
}

async fn fill_gap(
    node: &Node,
    blocks: &Arc<Blocks>,
    has_recalled: &AtomicBool,
) -> anyhow::Result<()> {
    fetch_window(node, blocks).await?;
    while blocks.history_gap().is_err() {
        let number = blocks.history.complete_below();
        let derive_to = match number {
            0 => fetch_genesis(node, blocks).await?,
            _ => fetch_all(node, blocks, number..=blocks.started_from).await?,
        };
        let Some(last) = derive_to else { continue };
        // A replay of records that the log has dropped needs the archive too, and the catalog there
        // may leave only a short one. The peers are asked again meanwhile.
        let log = node.net.group(Role::Log);
        if last == 0
            || has_recalled.load(Relaxed)
            || log.call(&GetLogStart, FETCH_TIME).await == Ok(Position(0))
        {
            derive(node, blocks, last).await?;
        } else {
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
    report_missing(blocks);
    Ok(())
}

/// Clients mostly ask about recent blocks, so a long gap is begun from its end, as far as peers help.
async fn fetch_window(node: &Node, blocks: &Arc<Blocks>) -> anyhow::Result<()> {
    let window = node.archive.as_ref().map(|it| it.retain).unwrap_or_default().0;
    let count = window.as_millis() as u64 / blocks.params().block_interval_ms;
    let (oldest, mut last) = (blocks.started_from.saturating_sub(count), blocks.started_from);
    while last >= oldest && last >= blocks.history.complete_below() + SPAN {
        let first = last - last % SPAN;
        if fetch_all(node, blocks, first..=last).await?.is_some() {
            break;
        }
        last = first - 1;
    }
    Ok(())
}

fn report_missing(blocks: &Blocks) {
    let missing = (blocks.started_from + 1).saturating_sub(blocks.history.complete_below());
    metrics::gauge!("kestrel_rpc_history_missing_blocks").set(missing as f64);
}

/// As [`fetch_all`], for block 0. It has only a header, and deriving that takes a second state.
async fn fetch_genesis(node: &Node, blocks: &Blocks) -> anyhow::Result<Option<u64>> {
    let topology = node.net.topology();
    let ask = async |peer: &NodeInfo| {
        let (peer, request) = (node.net.peer(&peer.name), FetchBlock { number: 0, first: 0 });
        let page = tokio::time::timeout(GENESIS_TIME, peer.call(&request, GENESIS_TIME)).await;
        Some(page.ok()?.ok()?.result.header).filter(|header| header.hash() == node.genesis.hash)
    };
    let peers = topology.of_role(Role::Rpc).filter(|it| it.name != node.name);
    let headers = join_all(Vec::from_iter(peers.take(GENESIS_PEERS).map(ask))).await;
    let Some(header) = headers.into_iter().flatten().next() else { return Ok(Some(0)) };
    let summary = Summary {
        size_bytes: rlp_length(&header, std::iter::empty(), None),
        header,
        end: Position(0),
        included: 0,
        refused: 0,
        times: Times::default(),
        payout: None,
        is_digested: false,
        has_short_chunks: false,
    };
    let history = blocks.history.clone();
    blocking(move || history.put(&summary, std::iter::empty())).await?;
    Ok(None)
}

/// Fetches those of `numbers` that are missing. If it must stop, it says how far to derive instead.
async fn fetch_all(
    node: &Node,
    blocks: &Arc<Blocks>,
    numbers: RangeInclusive<u64>,
) -> anyhow::Result<Option<u64>> {
    let start = FollowLedger { commit: *numbers.start(), holds_epoch: 0, holds_len: 0 };
    let mut feed = node.net.ledger_feed(start, &blocks.params());
    let mut turn = rand::random::<u16>().into();
    loop {
        let update = feed.next().await.update;
        for commit in update.commits {
            let number = commit.header.number;
            if !blocks.history.contains(number) {
                if commit.manifest.v2().is_none() {
                    return Ok(Some(update.heartbeat.first_v2_block.map_or(u64::MAX, |it| it - 1)));
                }
                let fetched =
                    fetch_from_any(&node.net, &blocks.params().limits, &commit, &mut turn).await;
                let Some((summary, outcomes)) = fetched else {
                    tracing::warn!(number, "no peer has this block");
                    return Ok(Some(u64::MAX));
                };
                let history = blocks.history.clone();
                blocking(move || history.put(&summary, outcomes.into_iter())).await?;
                report_missing(blocks);
            }
            // The catalog from the archive can close most of the gap at once.
            if number >= *numbers.end() || blocks.history.complete_below() > number + SPAN {
                return Ok(None);
            }
        }
    }
}

/// A checked block from any other rpc node, starting with the one that last helped.
pub(super) async fn fetch_from_any(
    net: &Net,
    limits: &Limits,
    commit: &Proposal,
    turn: &mut usize,
) -> Option<(Summary, Vec<Outcome>)> {
    let topology = net.topology();
    let peers: Vec<_> = topology.of_role(Role::Rpc).filter(|it| it.name != net.name()).collect();
    for _ in 0..ROUNDS {
        for _ in 0..peers.len() {
            let peer = &peers[*turn % peers.len()].name;
            if !net.shuns(peer)
                && let Some(block) = take_from(net, peer, limits, commit).await
            {
                return Some(block);
            }
            *turn += 1;
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
    None
}

pub(super) async fn take_from(
    net: &Net,
    peer: &str,
    limits: &Limits,
    commit: &Proposal,
) -> Option<(Summary, Vec<Outcome>)> {
    let fetched = fetch(net, peer, commit, limits).await?;
    let (commit, number) = (commit.clone(), commit.header.number);
    let checked = blocking(move || {
        let result = fetched?;
        Ok::<_, Forgery>((verify(&result, &commit)?, result.outcomes))
    });
    let accuse = |it| net.accuse(peer, format!("sent a false result for block {number}: {it}"));
    checked.await.map_err(accuse).ok()
}

/// `None` if the peer does not have the block, or does not answer.
async fn fetch(
    net: &Net,
    peer: &str,
    commit: &Proposal,
    limits: &Limits,
) -> Option<Result<BlockResult, Forgery>> {
    // A block can refuse all that the log may hold. A byte of logs, or of legs, costs over 4 gas.
    // The limits may have been lowered since that block.
    let room = |limits: &Limits| limits.backlog_bytes + limits.block_bytes;
    let most_bytes = room(limits).max(room(&Limits::default())) + commit.header.gas_used / 4;
    let (number, mut outcomes, mut bytes) = (commit.header.number, Vec::new(), 0);
    let source = net.peer(peer);
    loop {
        let request = FetchBlock { number, first: outcomes.len() as u32 };
        let page = tokio::time::timeout(PAGE_TIME, source.call(&request, FETCH_TIME)).await;
        let Page { mut result, is_last } = page.ok()?.ok()?;
        let page_bytes = size_of_outcomes(&result.outcomes).ok()?;
        bytes += page_bytes as u64;
        outcomes.append(&mut result.outcomes);
        if bytes > most_bytes || (page_bytes < PAGE_BYTES && !is_last) {
            return Some(Err(Forgery::Size));
        } else if is_last {
            return Some(Ok(BlockResult { outcomes, ..result }));
        }
    }
}

/// Derives and stores blocks up to `last`, or until the history has no gap. It holds a second copy
/// of the state.
async fn derive(node: &Node, blocks: &Arc<Blocks>, last: u64) -> anyhow::Result<()> {
    let store = async |block| {
        let (live, node) =
            (LiveBlock::new(block, BlockStage::Proved, Times::default()), blocks.clone());
        blocking(move || store(&node.history, &live)).await
    };
    let start = replay_start(node, blocks, blocks.history.complete_below()).await?;
    // Any start but genesis is stored already.
    store(start.clone()).await?;
    // A replay reads the log ahead as soon as it exists.
    if start.header.number >= last {
        return Ok(());
    }
    let mut replay = Replay::new(&node.net, start);
    while replay.head().header.number < last && blocks.history_gap().is_err() {
        store(replay.next().await?.block).await?;
        report_missing(blocks);
    }
    Ok(())
}

/// The last archived state before block `first`, or else genesis.
pub(super) async fn replay_start(
    node: &Node,
    blocks: &Blocks,
    first: u64,
) -> anyhow::Result<Arc<Block>> {
    let archived = match first.checked_sub(1) {
        Some(before @ 1..) => archived_state(&node.net, &blocks.params(), before).await,
        _ => None,
    };
    let (genesis, folder) = (node.genesis.clone(), node.genesis_dir.clone());
    let start = move || archived.map_or_else(|| load_genesis(&genesis, &folder), Ok);
    Ok(Arc::new(blocking(start).await?))
}
