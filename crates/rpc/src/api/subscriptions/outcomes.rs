//! The `outcomes` subscription: one compact message for each finalized block.

use alloy_primitives::{Bytes, U64};
use kestrel_protocol::{BlockHash, Reason, TxHash};
use serde::Serialize;

use super::{Api, Json, json};
use crate::{
    error::Result,
    history::{Ending, Outcome, Times},
    read::lookup::BlockReader,
};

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
    reason: Reason,
    next_nonce: U64,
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
    let is_head = number == shared.head_number();
    let make = move || render(&shared.finalized(&shared.view(), number)?);
    match is_head {
        true => api.head_outcomes.get(number, make).await,
        false => api.workers.run_patiently(move || json(&make()?)).await,
    }
}

fn render(block: &BlockReader) -> Result<Message> {
    let summary = &block.summary;
    let word =
        |gas: u64, success: bool| (gas as u32 | if success { 0 } else { REVERTED }).to_be_bytes();
    let gas_used = match &block.live {
        Some(live) => live.block.receipts.iter().map(|r| word(r.gas_used, r.success)).collect(),
        None => block.map(|_, outcome| {
            Ok(outcome.ending.executed().map_or([0; 4], |ran| word(ran.gas_used, ran.success)))
        })?,
    };
    let refused = |outcome: Outcome| match outcome.ending {
        Ending::Refused(grounds) => Some(Refused {
            hash: outcome.hash,
            reason: grounds.reason,
            next_nonce: U64::from(grounds.next_nonce),
        }),
        Ending::Included(_) => None,
    };
    let refusals = block.outcomes(summary.included..summary.outcomes())?;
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
        refused: refusals.into_iter().filter_map(refused).collect(),
        times: Timestamps { cut, proposed, proved, finalized },
    })
}
