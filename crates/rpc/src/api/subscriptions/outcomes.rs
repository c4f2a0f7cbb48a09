//! The `outcomes` subscription: one compact message for each finalized block.

use alloy_primitives::{Bytes, U64};
use kestrel_chain::Refusal;
use kestrel_history::{Place, Times};
use kestrel_protocol::{BlockHash, TxHash};
use serde::Serialize;

use super::{Api, Json, json};
use crate::{error::Result, read::lookup::BlockReader, shared::Shared, status::Cause};

/// The bit of a `gasUsed` word that marks a reverted transaction.
const REVERTED: u32 = 1 << 31;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Message {
    number: U64,
    hash: BlockHash,
    parent_hash: BlockHash,
    /// 32 bytes for each included transaction.
    included: Bytes,
    /// 4 bytes for each included transaction.
    gas_used: Bytes,
    refused: Vec<Refused>,
    times: Timestamps,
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

pub async fn message(api: &Api, number: u64) -> Result<Json> {
    let shared = api.shared.clone();
    let is_head = number == shared.head_number() && number > shared.started_from;
    let make = move |shared: &Shared| render(shared, &shared.finalized(&shared.view(), number)?);
    match is_head {
        true => api.head_outcomes.get(number, move || make(&shared)).await,
        false => shared.work_patiently(move |shared: &Shared| json(&make(shared)?)).await,
    }
}

fn render(shared: &Shared, block: &BlockReader) -> Result<Message> {
    let summary = &block.summary;
    let word =
        |gas: u64, success: bool| (gas as u32 | if success { 0 } else { REVERTED }).to_be_bytes();
    let gas_used = match &block.live {
        Some(live) => live.block.receipts.iter().map(|r| word(r.gas_used, r.success)).collect(),
        None => block.map(|_, outcome| {
            Ok(outcome.ending.executed().map_or([0; 4], |ran| word(ran.gas_used, ran.success)))
        })?,
    };
    let Times { cut_ms, proposed_ms, proved_ms, finalized_ms } = summary.times;
    let [cut, proposed, proved, finalized] =
        [cut_ms, proposed_ms, proved_ms, finalized_ms].map(|time| time.map(U64::from));
    let included: Vec<[u8; 32]> = block.tx_hashes()?.into_iter().map(|hash| hash.0).collect();
    Ok(Message {
        number: U64::from(summary.header.number),
        hash: summary.header.hash(),
        parent_hash: summary.header.parent_hash,
        included: included.into_flattened().into(),
        gas_used: gas_used.into_flattened().into(),
        refused: first_refusals(shared, block)?,
        times: Timestamps { cut, proposed, proved, finalized },
    })
}

/// Leaves out the refusals of later copies, whose hashes already have an outcome.
fn first_refusals(shared: &Shared, block: &BlockReader) -> Result<Vec<Refused>> {
    if let Some(live) = &block.live {
        let refused = |it: &Refusal| Refused { hash: it.tx.hash, cause: it.into() };
        return Ok(live.first_refusals().map(refused).collect());
    }
    let (indices, number) = (block.summary.included..block.summary.outcomes(), block.id().number);
    let mut refused = Vec::new();
    for (index, outcome) in indices.clone().zip(block.outcomes(indices)?) {
        if shared.is_first(&outcome, Place { number, index })? {
            let hash = outcome.hash;
            refused.extend(Cause::of(&outcome.ending).map(|cause| Refused { hash, cause }));
        }
    }
    Ok(refused)
}
