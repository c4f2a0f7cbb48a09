//! The `kestrel_` queries: a transaction's status, a block's, and the whole pipeline's.

use std::{sync::Arc, time::Instant};

use alloy_primitives::U64;
use kestrel_protocol::{BlockHash, TxHash, deadline::Deadlines};
use kestrel_rpc_types::{
    error::{Result, left_behind},
    methods::STATUS,
    status::{Report, StatusReply},
};
use kestrel_view::{
    health::{Reading, stall_after},
    load::Load,
    read::{
        blocks::Blocks,
        live_block::{BlockStage, LiveBlock},
        reach::Source,
    },
    sync::SyncState,
};
use serde_json::{Value, json};

use super::{Api, Args, Methods, Need, Params, Shared};

pub fn register(methods: &mut Methods) {
    methods.add_grouped(STATUS, "transactionHash", transaction_statuses);
    methods.add("kestrel_getBlockStatus", |_| Need::Any, block_status);
    methods.add_plain("kestrel_getPipeline", pipeline);
    methods.add_plain("kestrel_getGeneration", |api| U64::from(api.sync.generation));
    methods.add_plain("kestrel_getRecovery", |api| U64::from(api.sync.data.recovery()));
}

async fn transaction_statuses(
    api: Arc<Api>,
    hashes: Vec<TxHash>,
) -> Vec<Result<Option<StatusReply>>> {
    // Without Harrowgate an open status is `unknown`, which is true even at a node that lacks a block.
    if api.head_check.before_read(&api.request).await.is_err() && !api.sync.is_harrowgate_away() {
        return hashes.iter().map(|_| Err(left_behind())).collect();
    }
    // But a node that has named that block would take back its own word.
    let lacks_named_head = api.sync.lacks_named_head();
    let reply = |status: Result<Option<Report>>| match status? {
        Some(open) if lacks_named_head && !open.status.stage().is_definite() => Err(left_behind()),
        status => Ok(status.map(|status| status.reply(None))),
    };
    api.statuses.statuses(&api.request, &hashes).await.into_iter().map(reply).collect()
}

async fn block_status(api: Arc<Api>, params: Params) -> Result<Option<Value>> {
    let hash = Args::new(&params).required("blockHash")?;
    let (sync, load) = (api.sync.clone(), api.load.clone());
    let known = move |blocks: &Blocks| {
        let status = known_block_status(blocks, &sync, &load, hash)?;
        Ok(status.map(|status| json!({ "status": status })))
    };
    let mut status = api.blocks.read(&api.request, known.clone()).await?;
    if status.is_none() {
        // The client may have heard of the block from a node that is a moment ahead.
        api.barrier.catch_up(&api.request).await?;
        status = api.blocks.read(&api.request, known).await?;
    }
    Ok(status)
}

fn known_block_status(
    blocks: &Blocks,
    sync: &SyncState,
    load: &Load,
    hash: BlockHash,
) -> Result<Option<&'static str>> {
    let view = blocks.view();
    let open = |status| if sync.harrowgate_reachable() { status } else { "unknown" };
    if let Some(live) = view.uncommitted(hash) {
        let is_proved = *live.proving.lock() == BlockStage::Proved;
        return Ok(Some(open(if is_proved { "proved" } else { "proposed" })));
    }
    let superseded = load.pipeline.lock().superseded().find(|block| block.hash == hash).copied();
    Ok(match superseded {
        Some(block) if block.number > view.head_number() => Some(open("superseded")),
        // A block can return to the branch and be committed after all.
        Some(block) if blocks.finalized(&view, block.number)?.id() != block => Some("superseded"),
        _ => blocks.finalized_number(&view, hash.into())?.map(|_| "finalized"),
    })
}

pub fn pipeline(api: &Api) -> Value {
    let Shared { blocks, txs, load, .. } = &**api;
    let view = blocks.view();
    let (reading, blocks_discarded, proofs_ordered) = {
        let health = load.pipeline.lock();
        (health.reading, health.blocks_discarded, health.proofs_ordered)
    };
    let head = view.head();
    let finalized_ms = head.times.lock().finalized_ms;
    // A timestamp is rounded up, so with short blocks it can lie up to a second after the commit.
    let began_ms = head.block.header.timestamp.saturating_sub(1) * 1_000;
    let age_ms = api.sync.progress.unix_ms().saturating_sub(began_ms);
    let is_old =
        head.id().number > 0 && u128::from(age_ms) > stall_after(&blocks.params()).as_millis();
    let is_starting = api.sync.readiness.get().is_none_or(|health| !health.is_ready());
    json!({
        "head": {
            "number": U64::from(head.id().number),
            "hash": head.id().hash,
            "timestamp": U64::from(head.block.header.timestamp * 1_000),
            "finalizedAt": finalized_ms.map(U64::from),
        },
        "blocks": view.in_flight.iter().map(|live| in_flight(live)).collect::<Vec<_>>(),
        "draftTransactions": U64::from(reading.pending_txs),
        "openTransactions": U64::from(txs.open.count_unfinished(&head.block)),
        "blocksDiscarded": U64::from(blocks_discarded),
        "proofsOrdered": U64::from(proofs_ordered),
        "harrowgateReachable": reading.harrowgate_reachable,
        "logReachable": reading.log_reachable,
        "busy": load.is_busy(Instant::now()),
        "stalled": reading.is_stalled(&blocks.params()),
        "checking": finalized_ms.is_none() && (is_old || is_starting),
        "waitingFor": reading.waiting_for(),
        "deadlines": view.deadlines.and_then(|(it, _)| deadlines(it, &reading)),
    })
}

fn deadlines(deadlines: Deadlines, reading: &Reading) -> Option<Value> {
    let Deadlines { limit, misses, left_ms, .. } = deadlines;
    Some(json!({
        "settleWithinMs": U64::from(limit.within_ms?),
        "leftMs": left_ms.map(U64::from),
        "misses": U64::from(misses),
        "expiredBacklog": reading.has_expired_backlog,
    }))
}

fn in_flight(live: &LiveBlock) -> Value {
    let (block, times) = (&live.block, *live.times.lock());
    json!({
        "number": U64::from(block.header.number),
        "hash": block.header.hash(),
        "stage": *live.proving.lock(),
        "transactions": U64::from(block.txs.len()),
        "legs": U64::from(live.leg_count()),
        "refusals": U64::from(live.first_refusal_count()),
        "proposedAt": times.proposed_ms.map(U64::from),
        "provedAt": times.proved_ms.map(U64::from),
    })
}
