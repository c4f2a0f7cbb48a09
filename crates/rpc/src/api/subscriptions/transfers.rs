//! A subscription to transfers pushes the pages of `kestrel_getTransfers`, each from the last one's end.

use std::sync::Arc;

use kestrel_admission::jsonrpc::Sink;
use kestrel_past::{Page, Paid};
use kestrel_rpc_types::error::{Error, Result};
use kestrel_view::read::{blocks::Blocks, reach::Source};

use super::{finalized, patience::patiently};
use crate::api::{
    Api, Args, Need, json,
    wallets::{Transfers, await_index, render_transfers},
};

/// With no transfers it sends an empty page after this many blocks, so that its client's cursor does
/// not grow older than all that the index keeps.
const IDLE_BLOCKS: u64 = 64;

pub fn open(args: &mut Args, next_block: u64) -> Result<Transfers> {
    let mut query = Transfers::parse(args)?;
    let listing = &mut query.listing;
    if listing.is_newest_first {
        return Err(Error::param("newestFirst", "a subscription gives the oldest first"));
    }
    listing.from_block = listing.from_block.or(listing.cursor.is_none().then_some(next_block));
    Ok(query)
}

/// A query that would fail gets its error as the reply, so that a front can try another node.
pub async fn check(api: &Arc<Api>, query: &Transfers) -> Result<()> {
    // A node that lags would take a newer cursor for one that has been undone.
    api.await_head(|| Need::Newest).await?;
    let (mut query, head) = (query.clone(), api.blocks.head_number());
    query.listing.limit = 1;
    page(api, &query, head).await.map(drop)
}

pub async fn push(api: &Arc<Api>, mut query: Transfers, sink: &Sink) -> Result<()> {
    let (mut needed, mut due) = (api.blocks.head_number(), 0);
    loop {
        finalized(&api.blocks, needed).await;
        let page = patiently(|| page(api, &query, needed)).await?;
        let through = page.last_block.0;
        needed = through + u64::from(page.cursor.is_none());
        query.listing.cursor = page.end_cursor.clone();
        if !page.entries.is_empty() || through >= due {
            due = through + IDLE_BLOCKS;
            sink.send(json(&render_transfers(page))?).await;
        }
    }
}

async fn page(api: &Arc<Api>, query: &Transfers, needed: u64) -> Result<Page<Paid>> {
    await_index(api, needed).await?;
    let (reader, query) = (api.clone(), query.clone());
    let read = move |_: &Blocks| query.page(&reader, needed);
    Box::pin(api.blocks.work_patiently(&api.request, read)).await
}
