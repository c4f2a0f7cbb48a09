//! Fills a gap in the history from other rpc nodes, and serves theirs.
//!
//! A node that starts from a snapshot has no blocks before it. It fetches them oldest first, and
//! until it is done it answers with an error, never `null`, for whatever may lie in the gap.

use std::{sync::Arc, time::Duration};

use kestrel_net::{CallError, Caller, Net, Peer};
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::{HistoryError, Outcome, Summary, Times, store::CHUNK};
use crate::{error::Result, shared::Shared};

/// A page ends with the chunk that takes it past this size.
const PAGE_BYTES: usize = 1 << 20;
const FETCH_TIME: Duration = Duration::from_secs(10);
/// The pause after a round in which no peer had the next block.
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// Asks for a finalized block's outcomes, from index `first` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct FetchBlock {
    number: u64,
    first: u32,
}
call!(FetchBlock => Page, "/rpc/FetchBlockV1", &[Role::Rpc]);

#[derive(Debug, Serialize, Deserialize)]
struct Page {
    summary: Summary,
    outcomes: Vec<Outcome>,
}

pub fn serve(net: &Net, shared: Arc<Shared>) {
    net.handle(move |_: Caller, request: FetchBlock| {
        let shared = shared.clone();
        async move {
            let unavailable = |error: &dyn ToString| CallError::Unavailable(error.to_string());
            let page = spawn_blocking(move || read_page(&shared, &request)).await;
            page.map_err(|error| unavailable(&error))?.map_err(|error| unavailable(&error))
        }
    });
}

fn read_page(shared: &Shared, request: &FetchBlock) -> Result<Page> {
    let summary = shared.history.summary(request.number)?;
    let (mut outcomes, mut bytes, mut next) = (Vec::new(), 0, request.first);
    while next < summary.outcomes() && bytes < PAGE_BYTES {
        let end = summary.outcomes().min(next + CHUNK);
        let chunk = shared.history.outcomes(request.number, next..end)?;
        bytes += postcard::experimental::serialized_size(&chunk).map_err(HistoryError::from)?;
        outcomes.extend(chunk);
        next = end;
    }
    Ok(Page { summary, outcomes })
}

/// Returns once the history has every block up to the one that this node started from.
pub async fn fill(net: Net, shared: Arc<Shared>) -> anyhow::Result<()> {
    let mut turn = 0;
    while shared.history.complete_below() <= shared.started_from {
        let number = shared.history.complete_below();
        metrics::gauge!("kestrel_rpc_history_missing_blocks")
            .set((shared.started_from + 1 - number) as f64);
        let topology = net.topology();
        let peers: Vec<_> =
            topology.of_role(Role::Rpc).filter(|node| node.name != net.name()).collect();
        let mut fetched = None;
        for _ in 0..peers.len() {
            fetched = fetch(net.peer(&peers[turn % peers.len()].name), number).await;
            if fetched.is_some() {
                break;
            }
            turn += 1;
        }
        let Some(Page { summary, outcomes }) = fetched else {
            tokio::time::sleep(RETRY_AFTER).await;
            continue;
        };
        let shared = shared.clone();
        let summary = Summary { times: Times::default(), ..summary };
        spawn_blocking(move || shared.history.put(&summary, outcomes.into_iter())).await??;
    }
    metrics::gauge!("kestrel_rpc_history_missing_blocks").set(0);
    Ok(())
}

async fn fetch(peer: Peer, number: u64) -> Option<Page> {
    let mut whole = peer.call(&FetchBlock { number, first: 0 }, FETCH_TIME).await.ok()?;
    while whole.outcomes.len() < whole.summary.outcomes() as usize {
        let request = FetchBlock { number, first: whole.outcomes.len() as u32 };
        let page = peer.call(&request, FETCH_TIME).await.ok()?;
        if page.outcomes.is_empty() {
            return None;
        }
        whole.outcomes.extend(page.outcomes);
    }
    let is_whole = whole.outcomes.len() == whole.summary.outcomes() as usize;
    (is_whole && whole.summary.header.number == number).then_some(whole)
}
