//! Fills a gap in the history from other rpc nodes, and serves theirs.
//!
//! A node that starts from a snapshot has no blocks before it. It fetches them oldest first, and
//! until it is done it answers with an error, never `null`, for whatever may lie in the gap.

use std::{sync::Arc, time::Duration};

use kestrel_net::{CallError, Caller, Net, Peer};
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::{HistoryError, Outcome, Summary, Times, replay::replay, store::CHUNK};
use crate::{error::Result, shared::Shared};

/// A page ends with the chunk that takes it past this size.
const PAGE_BYTES: usize = 1 << 20;
const FETCH_TIME: Duration = Duration::from_secs(10);
/// The pause after a round in which no peer had the next block.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// After this many such rounds the node derives the blocks itself.
const ROUNDS: u32 = 5;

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
pub async fn fill(node: &Node, shared: &Arc<Shared>) -> anyhow::Result<()> {
    let missing = metrics::gauge!("kestrel_rpc_history_missing_blocks");
    let (mut turn, mut failed_rounds) = (rand::random::<u16>().into(), 0);
    while shared.history_gap().is_err() {
        let number = shared.history.complete_below();
        missing.set((shared.started_from + 1 - number) as f64);
        match fetch_from_any(&node.net, number, &mut turn).await {
            Some(Page { summary, outcomes }) => {
                let (shared, summary) =
                    (shared.clone(), Summary { times: Times::default(), ..summary });
                spawn_blocking(move || shared.history.put(&summary, outcomes.into_iter()))
                    .await??;
                failed_rounds = 0;
            }
            None if failed_rounds == ROUNDS => replay(node, shared).await?,
            None => {
                failed_rounds += 1;
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }
    missing.set(0);
    Ok(())
}

/// Asks each other rpc node once, starting with the one that last helped.
async fn fetch_from_any(net: &Net, number: u64, turn: &mut usize) -> Option<Page> {
    let topology = net.topology();
    let peers: Vec<_> =
        topology.of_role(Role::Rpc).filter(|node| node.name != net.name()).collect();
    for _ in 0..peers.len() {
        if let Some(block) = fetch(net.peer(&peers[*turn % peers.len()].name), number).await {
            return Some(block);
        }
        *turn += 1;
    }
    None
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
