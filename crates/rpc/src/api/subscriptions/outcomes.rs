//! The `outcomes` subscription: one compact message for each finalized block.

use std::sync::Arc;

use alloy_primitives::{Bytes, U64};
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_chain::Refusal;
use kestrel_history::{Place, Times};
use kestrel_protocol::{BlockHash, TxHash, result::Outcome};
use kestrel_rpc_types::{error::Result, status::Cause};
use kestrel_view::read::{
    block_reader::BlockReader,
    index::TxIndex,
    live_block::{LiveBlock, Standing},
    reach::Source,
};
use serde::Serialize;

use super::{
    Api, Json, Sink, finalized, json,
    patience::{SEARCHES, patiently},
};

/// The bit of a `gasUsed` word that marks a reverted transaction.
const REVERTED: u32 = 1 << 31;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Message<'a> {
    number: U64,
    hash: BlockHash,
    parent_hash: BlockHash,
    /// 32 bytes for each included transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    included: Option<&'a Json>,
    /// 4 bytes for each included transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    gas_used: Option<&'a Json>,
    refused: Vec<Refused>,
    times: Timestamps,
}

/// It has no `number` at its top, so neither a client nor a front can take it for a final block.
#[derive(Serialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Announcement<'a> {
    Proposed { number: U64, hash: BlockHash, included: &'a Json, gas_used: &'a Json },
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Refused {
    hash: TxHash,
    #[serde(flatten)]
    cause: Cause,
}

#[derive(Serialize)]
struct Timestamps {
    cut: Option<U64>,
    proposed: Option<U64>,
    proved: Option<U64>,
    finalized: Option<U64>,
}

/// Waits until a block is final, and pushes its message.
///
/// A block of 400,000 transactions takes over half a second to send and read. With `is_early` that is
/// done while it waits for its commit. It is off by default because it adds a kind of message, and is
/// for every client that can read one: see journal/outcomes-before-the-commit.md.
pub async fn push_block(api: &Api, number: u64, is_early: bool, sink: &Sink) -> Result<()> {
    // A commit never waits for this, since the message makes whatever is lacking.
    let announced = tokio::select! {
        biased;
        () = finalized(&api.blocks, number) => None,
        announced = async {
            let live = prepare(api, number).await.filter(|_| is_early)?;
            announce(api, live, sink).await.ok()
        } => announced,
    };
    finalized(&api.blocks, number).await;
    settle_doubts(api, number).await?;
    let _turn = sink.turn().await;
    sink.send(message(api, number, announced).await?).await;
    Ok(())
}

/// Renders nearly all of a block's message, once it has been proposed and is the next to commit.
async fn prepare(api: &Api, number: u64) -> Option<Arc<LiveBlock>> {
    let is_next = |live: &Arc<LiveBlock>| live.id().number == number;
    let mut views = api.blocks.views.subscribe();
    let proposed = views.wait_for(|view| view.in_flight.front().is_some_and(is_next));
    let live = proposed.await.ok()?.in_flight.front()?.clone();
    if live.outcome_lists.get().is_some() {
        return Some(live);
    }
    let render = move || live_lists(&live).map(|_| live.clone());
    api.blocks.workers.run_patiently(&api.request, render).await.ok()
}

/// If it is dropped before it returns, it has sent nothing.
async fn announce(api: &Api, live: Arc<LiveBlock>, sink: &Sink) -> Result<BlockHash> {
    let (number, hash) = (U64::from(live.id().number), live.id().hash);
    let render = move || {
        let [included, gas_used] = live_lists(&live)?;
        json(&Announcement::Proposed { number, hash, included, gas_used })
    };
    let _turn = sink.turn().await;
    sink.send(api.blocks.workers.run_patiently(&api.request, render).await?).await;
    Ok(hash)
}

/// Finds out which of a final block's doubted refusals are first, as its message needs.
async fn settle_doubts(api: &Api, number: u64) -> Result<()> {
    let Some(live) = api.blocks.view().finalized(number).cloned() else { return Ok(()) };
    let settle = |index| {
        let live = live.clone();
        let settle = move |txs: &TxIndex| {
            let is_first = txs.is_first(&live.outcome(index), Place { number, index })?;
            live.set_standing(index, if is_first { Standing::First } else { Standing::Repeat });
            Ok(())
        };
        patiently(move || api.txs.read(&api.request, settle.clone()))
    };
    stream::iter(live.doubts()).map(settle).buffer_unordered(SEARCHES).boxed().try_collect().await
}

/// A block's doubts must be [settled](settle_doubts) first.
async fn message(api: &Api, number: u64, announced: Option<BlockHash>) -> Result<Json> {
    let txs = api.txs.clone();
    let is_head = number == txs.blocks.head_number() && number > txs.blocks.started_from;
    let is_brief =
        txs.blocks.view().finalized(number).is_some_and(|it| Some(it.id().hash) == announced);
    let make = move |txs: &TxIndex| {
        render(txs, &txs.blocks.finalized(&txs.blocks.view(), number)?, is_brief)
    };
    let memo = if is_brief { &api.brief_head_outcomes } else { &api.head_outcomes };
    match is_head {
        true => memo.get(number, move || make(&txs)).await,
        false => patiently(|| txs.work_patiently(&api.request, make)).await,
    }
}

/// `included` and `gasUsed`, from each transaction's hash, gas and success.
fn lists(included: impl Iterator<Item = (TxHash, u64, bool)>) -> Result<[Json; 2]> {
    let word = |gas: u64, success: bool| gas as u32 | if success { 0 } else { REVERTED };
    let (hashes, words): (Vec<_>, Vec<_>) =
        included.map(|(hash, gas, success)| (hash.0, word(gas, success).to_be_bytes())).unzip();
    Ok([json(&Bytes::from(hashes.into_flattened()))?, json(&Bytes::from(words.into_flattened()))?])
}

fn live_lists(live: &LiveBlock) -> Result<&[Json; 2]> {
    if let Some(lists) = live.outcome_lists.get() {
        return Ok(lists);
    }
    let included = live.block.txs.iter().zip(&live.block.receipts);
    let lists = lists(included.map(|(tx, ran)| (tx.hash, ran.gas_used, ran.success)))?;
    Ok(live.outcome_lists.get_or_init(|| lists))
}

fn render(txs: &TxIndex, block: &BlockReader, is_brief: bool) -> Result<Json> {
    let summary = &block.summary;
    let lists = match &block.live {
        Some(live) => live_lists(live)?,
        None => &lists(block.map(|_, it| Ok(included_as(it)))?.into_iter().flatten())?,
    };
    let [included, gas_used] = lists.each_ref().map(|list| (!is_brief).then_some(list));
    let Times { cut_ms, proposed_ms, proved_ms, finalized_ms } = summary.times;
    let [cut, proposed, proved, finalized] =
        [cut_ms, proposed_ms, proved_ms, finalized_ms].map(|time| time.map(U64::from));
    json(&Message {
        number: U64::from(summary.header.number),
        hash: summary.header.hash(),
        parent_hash: summary.header.parent_hash,
        included,
        gas_used,
        refused: first_refusals(txs, block)?,
        times: Timestamps { cut, proposed, proved, finalized },
    })
}

fn included_as(outcome: &Outcome) -> Option<(TxHash, u64, bool)> {
    outcome.ending.executed().map(|ran| (outcome.hash, ran.gas_used, ran.success))
}

/// Leaves out the refusals of later copies, whose hashes already have an outcome.
fn first_refusals(txs: &TxIndex, block: &BlockReader) -> Result<Vec<Refused>> {
    if let Some(live) = &block.live {
        let refused = |it: &Refusal| Refused { hash: it.tx.hash, cause: it.into() };
        return Ok(live.first_refusals().map(refused).collect());
    }
    let (indices, number) = (block.summary.included..block.summary.outcomes(), block.id().number);
    let mut refused = Vec::new();
    for found in block.outcomes(indices) {
        let (index, outcome) = found?;
        if txs.is_first(&outcome, Place { number, index })? {
            let hash = outcome.hash;
            refused.extend(Cause::of(&outcome.ending).map(|cause| Refused { hash, cause }));
        }
    }
    Ok(refused)
}
