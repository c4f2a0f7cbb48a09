//! The `outcomes` subscription: one compact message for each finalized block.

use std::sync::Arc;

use alloy_primitives::{Address, Bytes, U64};
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_chain::Refusal;
use kestrel_history::{Place, Reach, Times};
use kestrel_protocol::{BlockHash, TxHash};
use kestrel_rpc_types::{
    error::Result,
    status::{BlockRef, Cause},
};
use kestrel_view::read::{
    block_reader::BlockReader,
    index::TxIndex,
    live_block::{LiveBlock, Standing},
    reach::{self, Source},
};
use serde::Serialize;

use super::{
    Api, Json, Sink, finalized, json,
    listings::{Listings, Row, live_rows},
    patience::{SEARCHES, patiently},
    senders::Senders,
};

/// What a message has for each included transaction, and at most for each refused one.
const INCLUDED_BYTES: usize = 72;
const REFUSED_BYTES: usize = 256;
/// A message for which no more outcomes than this are looked at need not wait for a worker.
const FEW_OUTCOMES: u32 = 2_048;

#[derive(Clone)]
pub struct Options {
    pub is_early: bool,
    /// `None` lists everybody's.
    pub senders: Option<Arc<Senders>>,
}

impl Options {
    fn wants(&self, sender: &Address) -> bool {
        self.senders.as_ref().is_none_or(|senders| senders.contains(sender))
    }

    fn select<'a>(&'a self, rows: &'a [Row]) -> impl Iterator<Item = Row> + 'a {
        rows.iter().filter(|row| self.wants(&row.sender)).copied()
    }
}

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
    /// How many transactions the whole block includes, if only some senders' are listed.
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction_count: Option<U64>,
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

pub async fn push(api: &Api, from: u64, options: &Options, sink: &Sink) -> Result<()> {
    let pushing = async {
        for number in from..u64::MAX {
            push_block(api, number, options, sink).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = pushing => ended,
        () = api.listings.keep_up(&api.blocks) => Ok(()),
    }
}

/// Waits until a block is final, and pushes its message.
///
/// A block of 400,000 transactions takes over half a second to send and read. With `is_early` that is
/// done while it waits for its commit. It is off by default because it adds a kind of message, and is
/// for every client that can read one: see journal/outcomes-before-the-commit.md.
async fn push_block(api: &Api, number: u64, options: &Options, sink: &Sink) -> Result<()> {
    // A commit never waits for this, since the message makes whatever is lacking.
    let announced = tokio::select! {
        biased;
        () = finalized(&api.blocks, number) => None,
        announced = async {
            let live = prepare(api, number, options).await.filter(|_| options.is_early)?;
            announce(api, live, options, sink).await.ok()
        } => announced,
    };
    finalized(&api.blocks, number).await;
    settle_doubts(api, number).await?;
    let block = patiently(|| super::summary(api, number)).await?;
    let id = BlockRef { number, hash: block.header.hash() };
    let included = if announced == Some(id.hash) { 0 } else { block.included };
    let listed = most_listed(api, id, included as usize, options).await;
    let bytes = listed * INCLUDED_BYTES + block.refused as usize * REFUSED_BYTES;
    let is_small = included + block.refused <= FEW_OUTCOMES;
    sink.make_and_send(bytes, message(api, number, announced, options, is_small)).await
}

/// How many of a block's `included` transactions to find room for.
async fn most_listed(api: &Api, block: BlockRef, included: usize, options: &Options) -> usize {
    let is_worth_counting = options.senders.is_some() && included > FEW_OUTCOMES as usize;
    let Some(rows) = api.listings.get(block).filter(|_| is_worth_counting) else { return included };
    let options = options.clone();
    let count = move || Ok(options.select(&rows).count());
    api.blocks.workers.run_patiently(&api.request, count).await.unwrap_or(included)
}

/// Does what subscribers share of a block's message, once it has been proposed and is the next to commit.
async fn prepare(api: &Api, number: u64, options: &Options) -> Option<Arc<LiveBlock>> {
    let is_next = |live: &Arc<LiveBlock>| live.id().number == number;
    let mut views = api.blocks.views.subscribe();
    let proposed = views.wait_for(|view| view.in_flight.front().is_some_and(is_next));
    let live = proposed.await.ok()?.in_flight.front()?.clone();
    let (workers, listings, block) = (&api.blocks.workers, api.listings.clone(), live.clone());
    match options.senders {
        None if live.outcome_lists.get().is_none() => {
            workers.run_patiently(&api.request, move || live_lists(&block).map(drop)).await.ok()?;
        }
        Some(_) if listings.get(live.id()).is_none() => {
            workers.run_patiently(&api.request, move || Ok(listings.of_live(&block))).await.ok()?;
        }
        _ => {}
    }
    Some(live)
}

/// If it is dropped before it returns, it has sent nothing.
async fn announce(
    api: &Api,
    live: Arc<LiveBlock>,
    options: &Options,
    sink: &Sink,
) -> Result<BlockHash> {
    let (number, hash) = (U64::from(live.id().number), live.id().hash);
    let bytes = most_listed(api, live.id(), live.block.txs.len(), options).await * INCLUDED_BYTES;
    let (listings, options) = (api.listings.clone(), options.clone());
    let render = move || {
        let [included, gas_used] = match options.senders {
            None => live_lists(&live)?,
            Some(_) => &lists(options.select(&listings.of_live(&live)))?,
        };
        json(&Announcement::Proposed { number, hash, included, gas_used })
    };
    sink.make_and_send(bytes, api.blocks.workers.run_patiently(&api.request, render)).await?;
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
async fn message(
    api: &Api,
    number: u64,
    announced: Option<BlockHash>,
    options: &Options,
    is_small: bool,
) -> Result<Json> {
    let (txs, listings, own) = (api.txs.clone(), api.listings.clone(), options.clone());
    let is_head = number == txs.blocks.head_number() && number > txs.blocks.started_from;
    let is_brief =
        txs.blocks.view().finalized(number).is_some_and(|it| Some(it.id().hash) == announced);
    let make = move |txs: &TxIndex| {
        render(txs, &listings, &txs.blocks.finalized(&txs.blocks.view(), number)?, &own, is_brief)
    };
    // No other subscriber can use this one's message.
    if options.senders.is_some() {
        return match is_small.then(|| make(&txs)) {
            Some(Ok(made)) => Ok(made),
            _ => patiently(|| txs.work_patiently(&api.request, make.clone())).await,
        };
    }
    let memo = if is_brief { &api.brief_head_outcomes } else { &api.head_outcomes };
    match is_head {
        true => memo.get(number, move || make(&txs)).await,
        false if is_brief => patiently(|| txs.work_patiently(&api.request, make.clone())).await,
        // A large block takes a second to read back, and subscribers tend to fall behind together.
        false => {
            let memo = api.old_outcomes[number as usize % api.old_outcomes.len()].clone();
            if let Some(made) = memo.if_made(number).await {
                return Ok(made);
            }
            let make = move |txs: &TxIndex| match reach::current() {
                Reach::Disk => memo.get_blocking(number, || make(txs)),
                _ => make(txs),
            };
            patiently(|| txs.work_patiently(&api.request, make.clone())).await
        }
    }
}

/// `included` and `gasUsed`.
fn lists(rows: impl Iterator<Item = Row>) -> Result<[Json; 2]> {
    let (hashes, words): (Vec<_>, Vec<_>) =
        rows.map(|row| (row.hash.0, row.gas.to_be_bytes())).unzip();
    Ok([json(&Bytes::from(hashes.into_flattened()))?, json(&Bytes::from(words.into_flattened()))?])
}

fn live_lists(live: &LiveBlock) -> Result<&[Json; 2]> {
    if let Some(lists) = live.outcome_lists.get() {
        return Ok(lists);
    }
    let lists = lists(live_rows(live))?;
    Ok(live.outcome_lists.get_or_init(|| lists))
}

fn render(
    txs: &TxIndex,
    listings: &Listings,
    block: &BlockReader,
    options: &Options,
    is_brief: bool,
) -> Result<Json> {
    let summary = &block.summary;
    let lists = match (&block.live, &options.senders) {
        _ if is_brief => None,
        (Some(live), None) => Some(live_lists(live)?),
        _ => Some(&lists(options.select(&listings.of(block)?))?),
    };
    let [included, gas_used] = [0, 1].map(|at| lists.map(|lists| &lists[at]));
    let Times { cut_ms, proposed_ms, proved_ms, finalized_ms } = summary.times;
    let [cut, proposed, proved, finalized] =
        [cut_ms, proposed_ms, proved_ms, finalized_ms].map(|time| time.map(U64::from));
    json(&Message {
        number: U64::from(summary.header.number),
        hash: summary.header.hash(),
        parent_hash: summary.header.parent_hash,
        included,
        gas_used,
        transaction_count: options.senders.as_ref().map(|_| U64::from(summary.included)),
        refused: first_refusals(txs, block, options)?,
        times: Timestamps { cut, proposed, proved, finalized },
    })
}

/// Leaves out the refusals of later copies, whose hashes already have an outcome.
fn first_refusals(txs: &TxIndex, block: &BlockReader, options: &Options) -> Result<Vec<Refused>> {
    if let Some(live) = &block.live {
        let refused = |it: &Refusal| Refused { hash: it.tx.hash, cause: it.into() };
        let wanted = live.first_refusals().filter(|it| options.wants(&it.tx.sender));
        return Ok(wanted.map(refused).collect());
    }
    let (indices, number) = (block.summary.included..block.summary.outcomes(), block.id().number);
    let mut refused = Vec::new();
    for found in block.outcomes(indices) {
        let (index, outcome) = found?;
        if options.wants(&outcome.sender) && txs.is_first(&outcome, Place { number, index })? {
            let hash = outcome.hash;
            refused.extend(Cause::of(&outcome.ending).map(|cause| Refused { hash, cause }));
        }
    }
    Ok(refused)
}
